#include "core/retention/legacy_copy_collector.h"

namespace coflow {
namespace {

// Each load of new holdings visits all the facts, so manifests are written together.
constexpr Duration kLegacyManifestDelay = 100ms;

}  // namespace

bool LegacyCopyCollector::MayCollect(CoflowKey key) {
  const ConversionRecord& record = GetRecord();
  return inventory_.FindHolding(key) == nullptr && record.IsComplete() && !record.HasAnyLog() &&
         !record.Contains(key);
}

void LegacyCopyCollector::HandleReport(HostId holder, const LegacyCopiesFrame& frame) {
  if (!inventory_.IsRecovered() || facts_.GetWriteError()) return;
  const CoflowKey key = ComputeKey(frame.spec);
  // A restart before the commit of the resulting quarantine offers the flows again.
  if (frame.other_receiver) {
    return transmitter_.Post(
        holder, LegacyCopiesFrame{
                    .spec = frame.spec, .is_ack = true, .other_receiver = frame.other_receiver});
  }
  if (MayCollect(key)) {
    if (collections_.size() >= kIdleCoflowMultiple * services_.options.max_coflow_count &&
        !collections_.contains(key)) {
      return;
    }
    Collection& collection = collections_[key];
    collection.spec = frame.spec;
    collection.outcome = frame.outcome;
    if (frame.digest) collection.expected_digest = frame.digest;
    for (const Attempt& attempt : frame.attempts) {
      if (collection.entries.size() < frame.spec.flow_count &&
          collection.entries.try_emplace(attempt.flow_id, ManifestEntry{attempt, holder}).second) {
        collection.digest.Add(attempt);
      }
    }
    if (collection.expected_digest == collection.digest)
      timer_.SetIfEarlier(services_.now + kLegacyManifestDelay);
    return;
  }
  collections_.erase(key);
  Holding* holding = inventory_.FindHolding(key);
  if (holding != nullptr && holding->state == HoldingState::kSealed &&
      frame.digest.value_or(holding->digest) == holding->digest) {
    inventory_.RecordOutcome(*holding, frame.outcome);
  }
  // Without a quorum, the repeated reports would queue without end.
  if (!acknowledged_ids_.emplace(key, holder).second) return;
  facts_.WaitUntilCommitted(kLazyDelay, [this, key, holder, spec = frame.spec,
                                         outcome = frame.outcome] {
    acknowledged_ids_.erase({key, holder});
    transmitter_.Post(holder, LegacyCopiesFrame{.spec = spec, .outcome = outcome, .is_ack = true});
  });
}

void LegacyCopyCollector::WriteManifests() {
  if (!inventory_.IsRecovered()) return;
  std::vector<CoflowKey> keys;
  for (const auto& [key, collection] : collections_) {
    if (collection.expected_digest != collection.digest || !MayCollect(key)) continue;
    Manifest manifest(facts_, holder_monitor_, key, /*is_recomputable=*/false);
    manifest.StopMonitoring();
    for (const auto& [flow_id, entry] : collection.entries)
      manifest.AddFlow({entry.attempt, {}, entry.holder, FlowState::kMissing});
    while (!manifest.WriteParts(/*includes_last_part=*/true)) {
    }
    ReceiverFact fact{collection.spec, collection.outcome, collection.digest, /*is_sealed=*/true};
    // The record of an earlier conversion can be among the lost facts.
    if (inventory_.GetRecoveryMarker().IsSet()) fact.quarantine = Quarantine::kRecovered;
    facts_.WriteFact({key, FactKind::kReceiver, 0}, fact);
    keys.push_back(key);
  }
  if (keys.empty()) return;
  for (const CoflowKey key : keys) collections_.erase(key);
  GetRecord().AddKeys(keys);
  load_holdings_();
}

}  // namespace coflow
