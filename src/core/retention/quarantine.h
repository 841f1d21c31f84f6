// What `coflow recover` does to coflows, and how a quarantine is reported and lifted.
//
// A recovered table can lack any later commit: a release, a move or an outcome. So its manifests
// are quarantined, and its lead's facts are kept only where no later commit can contradict them.
#pragma once

#include "core/retention/inventory.h"

namespace coflow {

// The error of a Read, which names the remedy. `host` is the receiver.
Error MakeQuarantineError(const CoflowSpec& spec, HostId host, Quarantine quarantine);

// The value with which a recovered history starts in place of `fact`, or null for none.
PayloadRef InheritFact(const FactChange& fact, bool assume_current);

// Lifts every quarantine for which CanBeLifted holds, a slice for each commit.
class QuarantineLifter {
 public:
  using Callback = std::function<void(Result<>)>;

  QuarantineLifter(NodeServices& services, FactLog& facts, Inventory& inventory)
      : services_(services), facts_(facts), inventory_(inventory) {}

  // Calls `on_result` once the changes are committed, or have made no progress for a timeout.
  void LiftAll(Callback on_result);
  // Call once the holdings are loaded.
  void HandleRecovery() { LiftSlice(0); }

 private:
  void LiftSlice(CoflowKey first_key);
  void RestartTimeout();
  void HandleTimeout();
  void Finish(const Result<>& result);

  NodeServices& services_;
  FactLog& facts_;
  Inventory& inventory_;
  std::vector<Callback> callbacks_;
  uint64_t pass_count_ = 0;  // A commit for an earlier pass does not continue the current one.
  Timer timer_{services_.timers, [this] { HandleTimeout(); }};
};

}  // namespace coflow
