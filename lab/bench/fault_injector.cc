#include "bench/fault_injector.h"

#include <algorithm>
#include <thread>

#include "base/error.h"

namespace coflow {

FaultInjector::FaultInjector(const std::vector<Fault>& faults, Time origin, Action action,
                             EventSink& sink)
    : waiting_faults_(faults.begin(), faults.end()),
      origin_(origin),
      action_(std::move(action)),
      sink_(sink) {}

Result<> FaultInjector::Poll() {
  for (auto active = active_faults_.begin(); active != active_faults_.end();) {
    if (active->result.wait_for(Duration::zero()) != std::future_status::ready) {
      ++active;
    } else if (const auto result = active->result.get(); !result) {
      return MakeError(result.error().code, "fault {} on host {}: {}", GetName(active->fault.kind),
                       active->fault.hosts.front(), result.error().message);
    } else {
      active = active_faults_.erase(active);
    }
  }
  for (auto fault = waiting_faults_.begin();
       fault != waiting_faults_.end() && origin_ + fault->start <= Clock::now();) {
    const auto shares_host = [&](const ActiveFault& active) {
      return std::ranges::find_first_of(active.fault.hosts, fault->hosts) !=
             active.fault.hosts.end();
    };
    if (std::ranges::any_of(active_faults_, shares_host)) {
      ++fault;
      continue;
    }
    active_faults_.push_back(
        {*fault, std::async(std::launch::async, &FaultInjector::RunFault, this, *fault)});
    fault = waiting_faults_.erase(fault);
  }
  return {};
}

Result<> FaultInjector::RunFault(const Fault& fault) {
  // A real daemon is paused while its disk is copied.
  const Fault pause{.kind = FaultKind::kPause, .hosts = fault.hosts};
  sink_.RecordFault(Clock::now() - origin_, DisruptsAtBegin(fault.kind) ? fault : pause);
  if (auto begun = action_(fault, true); !begun) return begun;
  if (!DisruptsAtBegin(fault.kind)) sink_.RecordHeal(Clock::now() - origin_, pause);
  std::this_thread::sleep_for(fault.duration);
  if (!DisruptsAtBegin(fault.kind)) sink_.RecordFault(Clock::now() - origin_, fault);
  return action_(fault, false).map([&] { sink_.RecordHeal(Clock::now() - origin_, fault); });
}

}  // namespace coflow
