#include "base/admission_limits.h"

#include <algorithm>

#include "base/error.h"

namespace coflow {

SheddingRank ComputeSheddingRank(const CoflowSpec& spec) {
  return ComputeSheddingRank((spec.lead_boot_id + spec.rank) ^ (spec.id << 32), spec.flow_count,
                             spec.weight);
}

std::optional<HostId> FindOverloadedHost(const AdmissionLimits& limits, const CoflowSpec& spec,
                                         std::span<const ExpectedFlow> flows, Time now) {
  if (now >= limits.expiry || limits.owner_uid != spec.owner_uid || !CanShed(spec)) {
    return std::nullopt;
  }
  const int32_t rank = ComputeSheddingRank(spec).value;
  const auto is_overloaded = [&](HostId host) {
    const auto entry = std::ranges::lower_bound(limits.thresholds, host, {}, &HostThreshold::host);
    return entry != limits.thresholds.end() && entry->host == host && rank > entry->threshold;
  };
  if (is_overloaded(spec.lead)) return spec.lead;
  for (const ExpectedFlow& flow : flows) {
    for (const HostId host : {flow.receiver, flow.sender}) {
      if (is_overloaded(host)) return host;
    }
  }
  return std::nullopt;
}

Error MakeShedError(const CoflowSpec& spec) {
  return MakeError(ErrorCode::kMissed,
                   "coflow {} is missed: its lead, host {}, shed it because of an overload",
                   spec.id, spec.lead)
      .value();
}

StatusUpdate MakeShedUpdate(HostId lead, std::vector<ExpectedFlow> flows) {
  for (ExpectedFlow& flow : flows) {
    if (flow.receiver == kUnknownHost) flow.receiver = lead;
  }
  return {.status = Status::kMissed,
          .miss_reason = MissReason::kRefused,
          .late_flows = std::move(flows)};
}

}  // namespace coflow
