#include "harness/conditions.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <cmath>

#include "base/error.h"

namespace coflow {

Result<TimedValue> ParseTimedValue(std::string_view option, const std::string& text) {
  const size_t separator = text.find('@');
  double value = 0;
  double time_s = 0;
  if (!absl::SimpleAtod(text.substr(0, separator), &value) ||
      (separator != std::string::npos && !absl::SimpleAtod(text.substr(separator + 1), &time_s)) ||
      !(time_s >= 0 && time_s <= ToSeconds(kMaxTraceStart))) {
    return MakeError(ErrorCode::kInvalidArgument, "{} must be NUMBER or NUMBER@SECONDS, got \"{}\"",
                     option, text);
  }
  return TimedValue{value, ToDuration(time_s)};
}

Result<> ValidateConditions(const RunConditions& conditions, uint32_t host_count) {
  if (!(conditions.loss >= 0 && conditions.loss < 1)) {
    return MakeError(ErrorCode::kInvalidArgument, "loss must be at least 0 and below 1, got {}",
                     conditions.loss);
  }
  for (const auto& [mbps, time] : conditions.path_rates) {
    if (mbps >= 1 && mbps <= 1e6 && mbps == std::floor(mbps)) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "path_mbps must be an integer from 1 to 1000000, got {}", mbps);
  }
  for (const auto& [host, time] : conditions.killed_hosts) {
    if (host >= 0 && host < host_count && host == std::floor(host) &&
        std::ranges::count(conditions.killed_hosts, host, &TimedValue::value) == 1) {
      continue;
    }
    return MakeError(ErrorCode::kInvalidArgument,
                     "kill must name distinct hosts from 0 to {}, got {}", host_count - 1, host);
  }
  return {};
}

std::vector<Fault> ListKillFaults(const RunConditions& conditions, const Trace& trace) {
  std::vector<Fault> faults;
  faults.reserve(conditions.killed_hosts.size());
  for (const auto& [host, time] : conditions.killed_hosts) {
    faults.push_back({.kind = FaultKind::kKill,
                      .start = time,
                      .duration = std::max(trace.GetLastDeadline() - time, Duration(1)),
                      .hosts = {static_cast<HostId>(host)}});
  }
  std::ranges::stable_sort(faults, {}, &Fault::start);
  return faults;
}

}  // namespace coflow
