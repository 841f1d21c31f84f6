#include "core/retention/receive_limits.h"

#include "base/error.h"

namespace coflow {

std::optional<Error> ReceiveLimits::GetRefusal(const CoflowSpec& spec, size_t flow_count,
                                               StorageRefund refund) const {
  // The list of a coflow that this host opened can arrive just after the drain has begun.
  if (is_draining_ && (flow_count == 0 || spec.lead != options_.host)) {
    return MakeError(ErrorCode::kUnavailable, "host {} is draining", options_.host).value();
  }
  if (auto error = GetListRefusal(spec.owner_uid, flow_count, refund)) return error;
  return inventory_.GetRefusal(spec.owner_uid, refund);
}

std::optional<Error> ReceiveLimits::GetListRefusal(uint32_t owner_uid, size_t flow_count,
                                                   StorageRefund refund) const {
  if (flow_count == 0) return std::nullopt;
  const auto found = flow_counts_.find(owner_uid);
  const size_t user_count = found == flow_counts_.end() ? 0 : found->second;
  if (flow_count_ + flow_count > options_.max_flow_count ||
      user_count + flow_count > GetUserLimit(options_, options_.max_flow_count)) {
    return MakeError(
               ErrorCode::kResourceExhausted,
               "host {} is receiving {} flows, {} of them for uid {}, and {} more would exceed "
               "max_flow_count {} or user_quota_share {} of it",
               options_.host, flow_count_, user_count, owner_uid, flow_count,
               options_.max_flow_count, options_.user_quota_share)
        .value();
  }
  return inventory_.GetManifestRefusal(owner_uid,
                                       flow_count - std::min(flow_count, refund.flow_count));
}

bool ReceiveLimits::HasRoomForEntry(CoflowKey key, uint32_t owner_uid) const {
  if (entry_owners_.contains(key)) return true;
  const auto count = entry_counts_.find(owner_uid);
  return entry_owners_.size() < options_.max_coflow_count &&
         (count == entry_counts_.end() ||
          count->second < GetUserLimit(options_, options_.max_coflow_count));
}

void ReceiveLimits::AddEntry(CoflowKey key, uint32_t owner_uid) {
  if (entry_owners_.emplace(key, owner_uid).second) ++entry_counts_[owner_uid];
}

void ReceiveLimits::RemoveEntry(CoflowKey key) {
  waiting_keys_.erase(key);
  const auto entry = entry_owners_.extract(key);
  if (entry && --entry_counts_[entry.mapped()] == 0) entry_counts_.erase(entry.mapped());
}

void ReceiveLimits::ChangeFlowCount(uint32_t owner_uid, size_t previous_count, size_t flow_count) {
  flow_count_ += flow_count - previous_count;
  if ((flow_counts_[owner_uid] += flow_count - previous_count) == 0) flow_counts_.erase(owner_uid);
}

}  // namespace coflow
