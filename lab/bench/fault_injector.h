// Applies a fault schedule to a local cluster, and records when each fault really began and healed.
#pragma once

#include <future>
#include <list>

#include "harness/history.h"

namespace coflow {

class FaultInjector {
 public:
  // Begins or heals a fault. Runs on a thread of its own for each fault.
  using Action = std::function<Result<>(const Fault& fault, bool is_begin)>;

  // `sink` must be thread-safe.
  FaultInjector(const std::vector<Fault>& faults, Time origin, Action action, EventSink& sink);

  // Begins the faults that are due. A fault waits while an earlier one holds one of its hosts.
  Result<> Poll();
  [[nodiscard]] bool IsFinished() const {
    return waiting_faults_.empty() && active_faults_.empty();
  }

 private:
  struct ActiveFault {
    Fault fault;
    std::future<Result<>> result;
  };

  Result<> RunFault(const Fault& fault);

  std::list<Fault> waiting_faults_;
  Time origin_;
  Action action_;
  EventSink& sink_;
  std::list<ActiveFault> active_faults_;
};

}  // namespace coflow
