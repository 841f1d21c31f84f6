#include "core/retention/recorded_holding.h"

namespace coflow {

std::optional<RecordedHolding> RecordedHolding::Load(FactLog& facts, CoflowKey key) {
  auto fact = facts.ReadFact<ReceiverFact>({key, FactKind::kReceiver, 0});
  if (!fact) return std::nullopt;
  return RecordedHolding(facts, key, std::move(*fact));
}

RecordedHolding::RecordedHolding(FactLog& facts, CoflowKey key, ReceiverFact fact)
    : facts_(facts), key_(key), fact_(std::move(fact)) {
  FactId id{key, FactKind::kReceiver, 1};
  for (size_t flow_count = 0; flow_count < fact_.digest.flow_count; ++id.index) {
    auto part = facts.ReadFact<std::vector<ManifestEntry>>(id);
    if (!part) break;
    flow_count += part->size();
    parts_.push_back(std::move(*part));
  }
}

absl::btree_set<FlowId> RecordedHolding::ListReleasedFlows() const {
  absl::btree_set<FlowId> flow_ids;
  for (const std::vector<ManifestEntry>& part : parts_) {
    for (const ManifestEntry& entry : part) {
      if (entry.is_released) flow_ids.insert(entry.attempt.flow_id);
    }
  }
  return flow_ids;
}

bool RecordedHolding::IsReplacedBy(const ReceiverFact& logged, const Manifest& manifest,
                                   bool was_converted) const {
  const bool has_other_flows = !fact_.is_released && logged.digest != fact_.digest;
  if (fact_.quarantine == Quarantine::kOtherReceiver) return has_other_flows;
  if (!MayBeAcknowledged(logged)) return false;
  if (!MayBeAcknowledged(fact_)) {
    const bool is_released_success =
        fact_.is_released && fact_.outcome.IsSuccess() && !fact_.is_moved;
    return !was_converted && !is_released_success;
  }
  // Both manifests are sealed. Those of one receiver have the same flow ids.
  const bool is_other_receiver = !parts_.empty() && !parts_[0].empty() &&
                                 manifest.FindFlow(parts_[0][0].attempt.flow_id) == nullptr;
  return has_other_flows && !is_other_receiver &&
         (logged.outcome.IsSuccess() || (!was_converted && !fact_.outcome.IsSuccess()));
}

void RecordedHolding::MergeChanges(const ReceiverFact& logged,
                                   const absl::btree_set<FlowId>& released_flows) {
  if (fact_.is_released) return;
  FactId id{key_, FactKind::kReceiver, 0};
  for (std::vector<ManifestEntry>& part : parts_) {
    ++id.index;
    bool is_changed = false;
    for (ManifestEntry& entry : part) {
      if (released_flows.contains(entry.attempt.flow_id))
        is_changed |= !std::exchange(entry.is_released, true);
    }
    if (is_changed) facts_.WriteFact(id, part);
  }
  if (!MayBeAcknowledged(fact_)) return;
  fact_.is_released =
      !released_flows.empty() && ListReleasedFlows().size() == fact_.digest.flow_count;
  const bool gains_success =
      logged.outcome.IsSuccess() && !fact_.outcome.IsSuccess() && logged.digest == fact_.digest;
  if (gains_success) fact_.outcome = logged.outcome;
  if (gains_success || fact_.is_released) facts_.WriteFact({key_, FactKind::kReceiver, 0}, fact_);
}

}  // namespace coflow
