#include "core/retention/inventory_loader.h"

#include "core/transfer/reassembly.h"

namespace coflow {

void InventoryLoader::RestoreMissingFlows(CoflowKey key, const PayloadRef& payload) {
  auto list = LoadValue<MissingFlowList>(payload);
  Holding* holding = inventory_.FindHolding(key);
  if (!list || holding == nullptr) return;
  holding->missing_flows = std::move(list->flow_ids);
  origins_[key].missing_list_digest = list->digest;
}

void InventoryLoader::RestoreSpec(CoflowKey key, const CoflowSpec& spec) {
  if (spec.recomputable) return unsynced_keys_.push_back(key);
  inventory_.GetHolding(spec, key)->storage.MarkLogged();
  origins_[key].first_sequence = inventory_.log_.GetStore().GetReplaySequence();
}

void InventoryLoader::FinishReplay() {
  inventory_.incarnations_.FinishReplay();
  for (auto& [key, origin] : origins_) {
    const FactChange change =
        inventory_.facts_.GetTable().GetCurrentValue({key, FactKind::kReceiver, 0});
    const auto fact =
        change.value ? DecodeValue<ReceiverFact>(change.value->GetResidentBytes()) : std::nullopt;
    if (fact ? fact->is_sealed : change.version != FactVersion{})
      origin.manifest_version = change.version;
  }
  for (const CoflowKey key : std::exchange(unsynced_keys_, {})) {
    inventory_.log_.GetStore().Drop(MakeGroup(key, GroupKind::kInbound));
  }
}

void InventoryLoader::RestoreFlows(CoflowKey key, std::span<const FlowRecord> flows,
                                   const PayloadRef& payload) {
  Holding* holding = inventory_.FindHolding(key);
  if (holding == nullptr || flows.empty()) return;
  FlowLocation location;
  if (flows.front().attempt.size <= kMaxLoggedFlowBytes) {
    location.record_index = holding->storage.RestorePayload(payload);
  }
  for (const FlowRecord& flow : flows) {
    const CopyId id = MakeCopyId(key, inventory_.services_.options.host, flow.attempt);
    if (const ManifestFlow* stored =
            flow.durable_size == 0 ? holding->manifest->FindFlow(id.flow_id) : nullptr;
        stored != nullptr && stored->attempt == flow.attempt) {
      suspect_flows_.insert(id);
      holding->has_suspect_flows = true;
      continue;
    }
    suspect_flows_.erase(id);
    holding->manifest->RemoveFlow(flow.attempt.flow_id);
    holding->storage.RestoreProgress(flow);
    if (flow.durable_size < flow.attempt.size) continue;
    holding->manifest->AddFlow({flow.attempt, location, flow.sender});
    location.offset += flow.attempt.size;
  }
  inventory_.SetCharge(*holding, holding->manifest->GetTotalSize());
}

std::vector<CopyId> InventoryLoader::TakeSuspectFlows(Holding& holding) {
  std::vector<CopyId> ids;
  if (holding.state <= HoldingState::kSuspended) return ids;
  holding.has_suspect_flows = false;
  for (auto id = suspect_flows_.lower_bound({holding.key});
       id != suspect_flows_.end() && id->key == holding.key; id = suspect_flows_.erase(id)) {
    ids.push_back(*id);
  }
  return ids;
}

void InventoryLoader::RemoveFlow(CoflowKey key, FlowId flow_id) {
  if (Holding* holding = inventory_.FindHolding(key)) {
    holding->manifest->RemoveFlow(flow_id);
    holding->storage.TakeProgress({flow_id});
  }
}

void InventoryLoader::StartRecovery(std::function<void()> on_recovered) {
  on_recovered_ = std::move(on_recovered);
  LoadSlice();
}

void InventoryLoader::ResetRecovery() {
  timer_.Stop();
  cursor_ = 0;
  manifest_.reset();
  inventory_.is_recovered_ = false;
}

// Visits every key that has facts or a holding.
void InventoryLoader::LoadSlice() {
  for (size_t work = 0; cursor_ && work < kSliceSize;) {
    std::optional<CoflowKey> fact_cursor = cursor_;
    std::optional<CoflowKey> key = inventory_.facts_.TakeNextKey(fact_cursor);
    const auto holding = inventory_.holdings_.lower_bound(*cursor_);
    if (holding != inventory_.holdings_.end() && (!key || holding->first < *key))
      key = holding->first;
    cursor_ = key;
    if (!key || !LoadHolding(*key)) break;
    manifest_.reset();
    const Holding* loaded = inventory_.FindHolding(*key);
    work += 4 + (loaded != nullptr ? loaded->manifest->GetFlows().size() : 0);
    cursor_ = *key == kEndFactId.key ? std::nullopt : std::optional(*key + 1);
  }
  if (cursor_) return timer_.Set(inventory_.services_.now + kSliceInterval);
  inventory_.is_recovered_ = true;
  origins_.clear();
  on_recovered_();
}

bool InventoryLoader::IsOnlyEvidenceOfManifest(CoflowKey key) const {
  const auto origin = origins_.find(key);
  const Holding* holding = inventory_.FindHolding(key);
  return origin != origins_.end() && origin->second.manifest_version &&
         !inventory_.incarnations_.IsInherited(origin->second.first_sequence) &&
         holding != nullptr && holding->state == HoldingState::kRestored;
}

// A refusal applies to all holdings, and makes orphans of them at once.
bool InventoryLoader::HasUnloadedHoldings() const {
  if (origins_.empty()) return false;
  const Holding* holding = inventory_.FindHolding(origins_.begin()->first);
  return holding == nullptr || !holding->is_refused;
}

bool InventoryLoader::MayHaveLostManifest(CoflowKey key, bool has_fact) const {
  const auto origin = origins_.find(key);
  if (origin == origins_.end()) return false;
  const auto& [first_sequence, version, missing_list_digest] = origin->second;
  const bool is_inherited = inventory_.incarnations_.IsInherited(first_sequence);
  // Only a directory that was never restored shows that there has been no manifest.
  if (!version) return is_inherited;
  FactLog& facts = inventory_.facts_;
  if (GetHistoryId(version->epoch) != facts.GetWitnessGroup().GetWitnessSet().GetHistory())
    return true;
  // The witnesses of a removed host erase its manifests, and so does a release. But the release
  // would be in this log, unless the directory is from before it.
  if (!is_inherited) return !has_fact;
  return !facts.WasErasedByWriter(*version);
}

void InventoryLoader::SuspendHolding(Holding& holding) {
  SetState(holding.state, HoldingState::kSuspended);
  holding.manifest->StopMonitoring();
  holding.missing_flows.reset();
  inventory_.NoteChange(holding.key);
}

bool InventoryLoader::LoadHolding(CoflowKey key) {
  if (key == kConversionKey) return true;
  FactLog& facts = inventory_.facts_;
  Holding* holding = inventory_.FindHolding(key);
  if (holding != nullptr && holding->state != HoldingState::kRestored) {
    inventory_.CheckCreationTime(*holding);
    return true;
  }
  const auto fact = facts.ReadFact<ReceiverFact>({key, FactKind::kReceiver, 0});
  if (fact) holding = inventory_.GetHolding(fact->spec, key).get();
  if (holding == nullptr) {
    facts.EraseFacts(key, FactKind::kReceiver);
    return true;
  }
  // The catch-up has committed the facts at the witnesses, but does not wait for a full disk.
  if (!manifest_ && !facts.AreFactsDurable(key, FactKind::kReceiver))
    facts.WaitUntilDurable(inventory_.CountUncommittedRelease(*holding));
  if (!manifest_) manifest_ = inventory_.CreateManifest(*holding);
  if (fact && (!fact->is_released || fact->digest.flow_count > kSliceSize)) {
    manifest_->Reserve(std::min(fact->digest.flow_count, kMaxFlowCount));
    if (!manifest_->ReadParts(fact->digest.flow_count, *holding->manifest)) return false;
  }
  // Parts that do not match the digest stem from an attempt to seal that was never committed, or
  // from a holding that was opened again.
  const bool has_manifest = fact && manifest_->GetDigest() == fact->digest;
  // An unsealed holding of a running coflow has a fact only for a move, a partial release or a
  // Read.
  const bool was_open =
      fact && !fact->is_sealed && !fact->is_released && fact->outcome == Outcome{};
  if (fact) {
    holding->assigned_flow_count = fact->assigned_flow_count;
    holding->early_delivery = fact->early_delivery;
    inventory_.RestoreQuarantine(*holding, fact->quarantine);
  }
  if (was_open || !has_manifest) holding->NoteRemovedFlows();
  if (!fact || was_open ||
      !(has_manifest || fact->is_released || fact->outcome.IsFinal(fact->spec))) {
    if (fact && !has_manifest) {
      manifest_ = inventory_.CreateManifest(*holding);
      manifest_->ReadReleasedFlows(*holding->manifest);
    }
    if (manifest_->CountFlows(FlowState::kReleased) > 0) {
      holding->manifest = std::move(manifest_);
      holding->digest = fact->digest;
    } else if (holding->assigned_flow_count == 0 && holding->quarantine == Quarantine::kNone &&
               holding->early_delivery == EarlyDelivery::kNone) {
      facts.EraseFacts(key, FactKind::kReceiver);
    }
    holding->is_orphaned |= MayHaveLostManifest(key, fact.has_value());
    SuspendHolding(*holding);
    return true;
  }
  // The witnesses can have got the fact of an orphaned holding before this disk got its record.
  holding->is_orphaned |= MayHaveLostManifest(key, /*has_fact=*/true);
  holding->is_orphaned &= !fact->is_sealed && !fact->is_released && fact->digest.flow_count == 0;
  inventory_.DiscardManifest(*holding);
  if (has_manifest) holding->manifest = std::move(manifest_);
  holding->digest = fact->digest;
  // The list can be from before the holding was resumed, or its manifest discarded.
  const auto origin = origins_.find(key);
  if (!has_manifest || (origin != origins_.end() && origin->second.missing_list_digest.value_or(
                                                        fact->digest) != fact->digest)) {
    holding->missing_flows.reset();
  }
  holding->outcome = fact->outcome;
  holding->was_sealed = fact->is_sealed;
  holding->is_moved = fact->is_moved;
  holding->is_abandoned = fact->is_abandoned;
  holding->has_expired_unsealed = fact->has_expired_unsealed;
  // A conversion through other hosts' clocks could end the retention early.
  const NodeServices& services = inventory_.services_;
  const auto end_time =
      std::ranges::find(fact->end_time, services.options.clock_id, &ClockTime::clock_id);
  const bool has_rebooted = end_time == fact->end_time.end();
  holding->end_time = has_rebooted ? services.now : end_time->time;
  if (has_rebooted && !fact->end_time.empty() && !fact->is_released && fact->outcome.IsSuccess())
    holding->end_time = inventory_.retention_clock_.ConvertTime(fact->end_time.front());
  holding->unreleased_end_time = std::min(holding->end_time, services.now);
  // An upper bound, so that the record of a release outlasts the deadline.
  holding->deadline = std::max(holding->deadline, holding->end_time + fact->spec.timeout);
  if (has_rebooted && fact->is_released && !fact->outcome.IsSuccess())
    holding->end_time = holding->deadline;
  if (has_manifest && !holding->is_orphaned)
    inventory_.SetCharge(*holding, holding->manifest->GetTotalSize());
  HoldingState state = HoldingState::kExpiring;
  if (fact->is_released) {
    state = HoldingState::kReleased;
  } else if (fact->is_sealed && !fact->outcome.IsFailure(fact->spec)) {
    state = fact->outcome.IsSuccess() ? HoldingState::kRetained : HoldingState::kSealed;
  }
  holding->reported_state = state;
  inventory_.EnterState(*holding, state);
  if (const auto entry = released_missing_flows_.extract(key))
    holding->ReleaseMissingFlows(entry.mapped());
  // The age serves the retention, and the filters of `list` and `prune`.
  if (has_rebooted && (holding->expiry_timer.IsSet() || state == HoldingState::kRetained))
    inventory_.WriteFact(*holding);
  return true;
}

}  // namespace coflow
