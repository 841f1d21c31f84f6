#pragma once

#include "core/port/port_planner.h"

namespace coflow {

// When the lead demotes a coflow that is still pending, so that its job learns of it before the
// client raises at_risk. `deadline` is on this host's clock. On another host than the lead this is
// an estimate, from that host's own delays.
inline Time GetNoticeTime(const Context& context, const CoflowSpec& spec, Time deadline) {
  // Covers the timer and the client's wake-up.
  constexpr Duration kMinGuard = 1500us;
  constexpr Duration kBulkGuard = 100ms;
  constexpr Duration kDeliveryAllowance = 500us;
  const Duration lateness = 2 * context.timer_lateness;
  const Duration guard = IsBulk(spec) ? kBulkGuard : kMinGuard + lateness + context.rtt.GetBase();
  const Duration client_guard = GetMinRiskGuard(spec.timeout) + kDeliveryAllowance + lateness;
  return deadline - std::max(context.GetCompletionDelay(spec) + std::min(guard, spec.timeout / 4),
                             std::min(client_guard, spec.timeout / 4));
}

// The last time at which a port's proposal to admit a coflow reaches the lead before the notice.
inline Time GetLastProposalTime(const Context& context, const CoflowSpec& spec, Time deadline) {
  const Duration delay = kMinPlanExpiry + context.GetWakeUpAllowance() + context.rtt.GetBase();
  return GetNoticeTime(context, spec, deadline) - std::min(delay, spec.timeout / 4);
}

}  // namespace coflow
