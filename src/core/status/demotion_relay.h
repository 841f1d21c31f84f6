// Repeats a demotion to each sender until it is acknowledged. It outlives the receiver's state of
// the coflow, because a job releases a cancelled or refused coflow before its senders have heard.
#pragma once

#include "core/context.h"
#include "core/peer/peers.h"

namespace coflow {

class DemotionRelay {
 public:
  DemotionRelay(Context& context, Transmitter& transmitter, Peers& peers)
      : context_(context), transmitter_(transmitter), peers_(peers) {}

  // Does nothing while `sender` has an unacknowledged one.
  void Send(CoflowKey key, HostId sender, const Outcome& outcome);
  void SendOnce(CoflowKey key, HostId sender, const Outcome& outcome);
  void Acknowledge(CoflowKey key, HostId sender);
  // Gives up on the coflow's senders at `time`.
  void StopAt(CoflowKey key, Time time);

 private:
  struct Demotion {
    Demotion(DemotionRelay& relay, CoflowKey key)
        : timer(relay.context_.timers, [&relay, key] { relay.demotions_.erase(CoflowKey{key}); }) {}

    Outcome outcome;
    std::unordered_map<HostId, Retry> retries;
    Timer timer;
  };

  Context& context_;
  Transmitter& transmitter_;
  Peers& peers_;
  std::unordered_map<CoflowKey, Demotion> demotions_;
};

}  // namespace coflow
