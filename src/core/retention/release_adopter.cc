#include "core/retention/release_adopter.h"

namespace coflow {

void ReleaseAdopter::AddFact(const FactChange& fact) {
  if (!fact.value || fact.id.kind != FactKind::kReceiver) return;
  facts_.push_back(fact);
  timer_.SetIfEarlier(services_.now);
}

bool ReleaseAdopter::AdoptTombstone(CoflowKey key) {
  if (!inventory_.IsRecovered()) return false;
  Holding* holding = inventory_.FindHolding(key);
  if (holding == nullptr) return true;
  if (!holding->NeedsCopies() || !holding->was_sealed) return !holding->is_release_pending;
  if (holding->manifest->CountAbsentFlows() == 0) return true;
  if (holding->manifest->CountFlows(FlowState::kLost) > 0)
    inventory_.ReleaseHolding(holding->spec, key, holding->outcome);
  return false;
}

void ReleaseAdopter::AdoptSlice() {
  if (!inventory_.IsRecovered()) return;
  for (size_t count = 0; count < kSliceSize / 4 && !tombstone_keys_.empty(); ++count) {
    AdoptOwnTombstone(tombstone_keys_.back());
    tombstone_keys_.pop_back();
  }
  for (size_t count = 0; count < kSliceSize / 4 && !facts_.empty(); ++count, facts_.pop_front()) {
    const FactChange& fact = facts_.front();
    Holding* holding = inventory_.FindHolding(fact.id.key);
    if (holding == nullptr || holding->state < HoldingState::kSealed ||
        holding->state == HoldingState::kReleased) {
      continue;
    }
    const Bytes value = fact.value->GetResidentBytes();
    fact.id.index == 0 ? AdoptRelease(*holding, value) : AdoptFlowReleases(*holding, value);
  }
  if (!facts_.empty() || !tombstone_keys_.empty()) timer_.Set(services_.now + kSliceInterval);
}

void ReleaseAdopter::AdoptOwnTombstone(CoflowKey key) {
  Holding* holding = inventory_.FindHolding(key);
  if (holding == nullptr || !holding->was_sealed) return inventory_.DropTombstone(key);
  holding->has_tombstone = true;
  if (holding->state != HoldingState::kReleased)
    inventory_.ReleaseHolding(holding->spec, key, holding->outcome);
}

// Without a success, the release can be an expiry after which the flows were received again.
void ReleaseAdopter::AdoptRelease(Holding& holding, Bytes value) {
  const auto fact = DecodeValue<ReceiverFact>(value);
  if (!fact || !fact->is_released || fact->is_moved) return;
  if (fact->digest != holding.digest) return;
  if ((fact->is_sealed && fact->outcome.IsSuccess()) ||
      (fact->outcome.IsFailure(holding.spec) && holding.outcome.IsFailure(holding.spec))) {
    inventory_.ReleaseHolding(holding.spec, holding.key, fact->outcome);
  }
}

void ReleaseAdopter::AdoptFlowReleases(Holding& holding, Bytes value) {
  const auto entries = DecodeValue<std::vector<ManifestEntry>>(value);
  if (!entries) return;
  std::vector<FlowId> flow_ids;
  for (const ManifestEntry& entry : *entries) {
    const ManifestFlow* flow = holding.manifest->FindFlow(entry.attempt.flow_id);
    if (entry.is_released && flow != nullptr && flow->attempt == entry.attempt &&
        flow->state != FlowState::kReleased) {
      flow_ids.push_back(entry.attempt.flow_id);
    }
  }
  if (flow_ids.empty()) return;
  inventory_.ReleaseFlows(holding, flow_ids);
  while (!inventory_.WriteReleases(holding)) {
  }
}

}  // namespace coflow
