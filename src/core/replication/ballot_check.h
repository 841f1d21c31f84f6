// Asks an owner's voters whether they still store its ballot. Another daemon with the owner's id
// needs most of the witnesses and most of the voters for its election, so half of either show that
// there was none. Unlike a commit, this writes nothing, and so works on a full disk.
#pragma once

#include <deque>

#include "core/replication/witness_group.h"

namespace coflow {

class BallotCheck {
 public:
  BallotCheck(NodeServices& services, Transmitter& transmitter, const WitnessGroup& group)
      : services_(services), transmitter_(transmitter), group_(group) {}

  // Calls `on_confirmed` once enough voters have responded. It repeats nothing, and drops the
  // oldest checks if too many wait. While the paths have queues, calls share their requests.
  void StartCheck(bool asks_spares, std::function<void()> on_confirmed);
  void HandleResponse(HostId peer, const WitnessStateFrame& frame);

 private:
  struct Check {
    uint64_t request_id = 0;
    Ballot ballot;
    std::vector<HostDirectory> confirming_directories;
    std::vector<std::function<void()>> callbacks;
  };

  void SendRequests();
  void FinishIfConfirmed(const std::deque<Check>::iterator& check);

  NodeServices& services_;
  Transmitter& transmitter_;
  const WitnessGroup& group_;
  std::deque<Check> checks_;
  // For the next check, which starts no earlier than `next_send_time_`.
  std::vector<std::function<void()>> next_callbacks_;
  bool next_asks_spares_ = false;
  Time next_send_time_;
  Timer timer_{services_.timers, [this] { SendRequests(); }};
};

}  // namespace coflow
