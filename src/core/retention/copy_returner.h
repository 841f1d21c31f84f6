// A holder's side of a CopySearch. It offers the receiver every copy that it holds for it, of which
// the receiver takes those that it lacks, and then acknowledges the search.
#pragma once

#include "core/retention/copy_pass.h"

namespace coflow {

class CopyReturner {
 public:
  CopyReturner(NodeServices& services, Transmitter& transmitter, CopyStore& copies,
               CopySender& copy_sender)
      : services_(services),
        transmitter_(transmitter),
        copies_(copies),
        copy_sender_(copy_sender) {}

  void HandleSearch(HostId receiver, const CopySearchFrame& frame);
  void HandleResult(HostId receiver, const CopyResultFrame& frame);
  // A copy for `receiver` that the last search missed has arrived, or is intact after all.
  void RepeatSearch(HostId receiver);

 private:
  struct Search {
    Search(CopyReturner& returner, HostId receiver)
        : pass(returner.copies_, returner.copy_sender_, receiver),
          timer(returner.services_.timers,
                [&returner, receiver] { returner.AdvancePass(receiver); }) {}

    uint64_t id = 0;
    CopyPass pass;
    bool needs_repetition = false;
    Timer timer;
  };

  void AdvancePass(HostId receiver);

  NodeServices& services_;
  Transmitter& transmitter_;
  CopyStore& copies_;
  CopySender& copy_sender_;
  std::map<HostId, Search> searches_;  // The last of each receiver, in case it is repeated.
};

}  // namespace coflow
