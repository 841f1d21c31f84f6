#include "core/retention/pending_releases.h"

namespace coflow {

void PendingReleases::SetFlowCount(ClientId client, CoflowKey key, uint32_t flow_count) {
  auto& flow_counts = flow_counts_[client];
  if (!flow_counts.contains(key) &&
      entry_count_ >= kIdleCoflowMultiple * options_.max_coflow_count) {
    return;
  }
  entry_count_ -= flow_counts.size();
  coflows_[key].flow_count += uint64_t{flow_count} - std::exchange(flow_counts[key], flow_count);
  if (flow_count == 0) flow_counts.erase(key);
  entry_count_ += flow_counts.size();
  HandleChange(key);
}

void PendingReleases::HandleDisconnect(ClientId client) {
  const auto flow_counts = flow_counts_.extract(client);
  if (!flow_counts) return;
  entry_count_ -= flow_counts.mapped().size();
  for (const auto& [key, flow_count] : flow_counts.mapped()) {
    coflows_.at(key).flow_count -= flow_count;
    HandleChange(key);
  }
}

void PendingReleases::HandleChange(CoflowKey key) {
  const auto found = coflows_.find(key);
  if (found == coflows_.end()) return;
  Coflow& coflow = found->second;
  StorageRefund refund;
  // Storage is freed only with the last flow of a holding.
  if (const Holding* holding = inventory_.FindHolding(key);
      holding != nullptr && holding->HasOutcome() && coflow.flow_count > 0 &&
      coflow.flow_count + holding->manifest->CountFlows(FlowState::kReleased) >=
          holding->manifest->GetFlows().size()) {
    coflow.owner_uid = holding->spec.owner_uid;
    refund = {holding->charged_bytes, holding->charged_flow_count};
  }
  if (refund != coflow.refund) {
    has_refund_change_ |= coflow.refund != StorageRefund{};
    StorageRefund& total = refunds_[coflow.owner_uid];
    total.byte_count += refund.byte_count - coflow.refund.byte_count;
    total.flow_count += refund.flow_count - coflow.refund.flow_count;
    coflow.refund = refund;
  }
  if (coflow.flow_count == 0) coflows_.erase(found);
}

StorageRefund PendingReleases::GetRefund(uint32_t owner_uid) const {
  const auto found = refunds_.find(owner_uid);
  return found == refunds_.end() ? StorageRefund{} : found->second;
}

}  // namespace coflow
