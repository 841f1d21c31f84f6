// Keeps a daemon from returning flows that another with its host id has released. It serves reads
// for kDuration after a write quorum has last shown its ballot, and a newly elected daemon confirms
// no release for that long. See journal/read-lease.md.
#pragma once

#include <deque>

#include "core/peer/peer_clock.h"

namespace coflow {

class ReadLease {
 public:
  static constexpr Duration kDuration = std::chrono::milliseconds(250);

  // No other daemon was elected before this time.
  [[nodiscard]] Time GetConfirmationTime() const { return confirmation_time_; }
  // The lease of every earlier daemon has ended by this time.
  [[nodiscard]] Time GetPredecessorExpiry() const { return predecessor_expiry_; }

  // A write quorum had this daemon's ballot at `time` or later.
  void Renew(Time time) { confirmation_time_ = std::max(confirmation_time_, time); }
  void HandleChange(Time now) { change_times_.push_back(now); }
  // For the oldest uncommitted change.
  void HandleCommit() {
    Renew(change_times_.front());
    change_times_.pop_front();
  }
  void HandleElection(Time now) {
    predecessor_expiry_ = now + Scale(kDuration, 1 / (1 - kClockRateTolerance));
  }

 private:
  Time confirmation_time_ = Time::min();
  Time predecessor_expiry_ = Time::min();
  std::deque<Time> change_times_;
};

}  // namespace coflow
