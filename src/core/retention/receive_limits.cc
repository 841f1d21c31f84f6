#include "core/retention/receive_limits.h"

#include "base/error.h"

namespace coflow {

std::optional<Error> ReceiveLimits::GetRefusal(const CoflowSpec& spec, size_t flow_count) const {
  // The list of a coflow that this host opened can arrive just after the drain has begun.
  if (is_draining_ && (flow_count == 0 || spec.lead != options_.host)) {
    return MakeError(ErrorCode::kUnavailable, "host {} is draining", options_.host).value();
  }
  if (flow_count > 0 && flow_count_ + flow_count > options_.max_flow_count) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "host {} is receiving {} flows, and {} more would exceed max_flow_count {}",
                     options_.host, flow_count_, flow_count, options_.max_flow_count)
        .value();
  }
  const auto exceeds_share = [&](size_t count, size_t limit) {
    return static_cast<double>(count) >= options_.user_quota_share * static_cast<double>(limit);
  };
  if (const auto usage = usage_.find(spec.owner_uid);
      flow_count > 0 && usage != usage_.end() &&
      (exceeds_share(usage->second.coflow_count, options_.max_coflow_count) ||
       exceeds_share(usage->second.flow_count, options_.max_flow_count))) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "host {} is receiving {} flows of {} coflows of uid {}, which is its "
                     "user_quota_share {} of max_flow_count or max_coflow_count",
                     options_.host, usage->second.flow_count, usage->second.coflow_count,
                     spec.owner_uid, options_.user_quota_share)
        .value();
  }
  return inventory_.GetRefusal(spec.owner_uid);
}

void ReceiveLimits::ChangeFlowCount(uint32_t owner_uid, size_t previous_count, size_t flow_count) {
  flow_count_ += flow_count - previous_count;
  Usage& usage = usage_[owner_uid];
  usage.flow_count += flow_count - previous_count;
  usage.coflow_count += previous_count == 0;
  if (flow_count == 0 && --usage.coflow_count == 0) usage_.erase(owner_uid);
}

}  // namespace coflow
