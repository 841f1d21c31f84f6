// Stores the statuses of other hosts' bulk coflows, so that a lead that returns with an old disk
// cannot contradict what it announced.
#pragma once

#include "core/context.h"
#include "core/peer/transmitter.h"

namespace coflow {

class Witness {
 public:
  Witness(Context& context, Transmitter& transmitter)
      : context_(context), transmitter_(transmitter) {}

  void HandleRequest(HostId peer, const WitnessRequestFrame& frame);
  void Restore(CoflowKey key, const WitnessRecord& record);

 private:
  struct Entry {
    Entry(Witness& owner, CoflowKey key);

    uint32_t epoch = 0;
    Outcome outcome;
    Timer expiry_timer;
  };

  Context& context_;
  Transmitter& transmitter_;
  std::unordered_map<CoflowKey, Entry> entries_;
};

}  // namespace coflow
