// Delays answers from this host's own tables until its voters have shown that no other daemon with
// its host id has changed them. All waiting answers share one ballot check at a time.
#pragma once

#include "core/replication/fact_log.h"

namespace coflow {

class ReadBarrier {
 public:
  ReadBarrier(NodeServices& services, FactLog& facts)
      : services_(services), facts_(facts), timer_(services.timers, [this] { Advance(); }) {}

  // Whether no other daemon was elected before `time`.
  [[nodiscard]] bool IsConfirmed(Time time) const {
    return facts_.GetLease().GetConfirmationTime() >= time;
  }
  // For an answer that only a release can make wrong: the time to confirm, if it is given now.
  [[nodiscard]] Time GetLeaseStart() const { return services_.now - ReadLease::kDuration; }
  // Calls `callback` from a timer once IsConfirmed(time), or with an error that names the silent
  // hosts and the remedy. `time` is not in the future.
  void WaitUntilConfirmed(Time time, std::function<void(Result<>)> callback);

 private:
  struct Waiter {
    Time time;
    Time expiry;
    std::function<void(Result<>)> callback;
  };

  void Advance();
  [[nodiscard]] Error ExplainTimeout() const;

  NodeServices& services_;
  FactLog& facts_;
  std::deque<Waiter> waiters_;
  // Of the ballot checks since the last confirmation.
  Time first_check_time_ = Time::min();
  Time next_check_time_ = Time::min();
  Timer timer_;
};

}  // namespace coflow
