#include "core/retention/migration.h"

namespace coflow {
namespace {

// These formats kept the second copy of a flow within one host as a coflow of this owner. The
// flow's host makes a new copy.
constexpr uint32_t kLegacyReplicaUid = ~uint32_t{0};

}  // namespace

void Migration::NoteRecord(Bytes record) {
  has_new_record_ |= DecodeValue<size_t>(record) >= kTagOf<Record, SpecRecord>;
}

Migration::Coflow& Migration::GetCoflow(CoflowKey key) {
  return coflows_.try_emplace(key, Coflow{log_.GetStore().GetReplaySequence()}).first->second;
}

void Migration::Restore(CoflowKey key, const legacy::ReleaseRecord& record) {
  std::vector<FlowId>& flow_ids = GetCoflow(key).released_flows;
  flow_ids.insert(flow_ids.end(), record.flow_ids.begin(), record.flow_ids.end());
}

void Migration::Restore(CoflowKey key, const legacy::TombstoneRecord& record) {
  GetCoflow(key).tombstone = record;
  obsolete_groups_.insert(MakeGroup(key, GroupKind::kLegacyTombstone));
}

void Migration::Restore(CoflowKey key, const legacy::LeadRecord& record,
                        const PayloadRef& payload) {
  Coflow& coflow = GetCoflow(key);
  coflow.lead = record;
  if (auto receivers = LoadValue<std::vector<legacy::HostManifest>>(payload)) {
    coflow.receivers = std::move(*receivers);
  } else if (payload) {
    services_.environment.ReportDiskFailure(receivers.error());  // No other host has the list.
  }
  obsolete_groups_.insert(MakeGroup(key, GroupKind::kLegacyLead));
}

void Migration::Restore(CoflowKey key, const legacy::WitnessRecord& /*record*/) {
  obsolete_groups_.insert(MakeGroup(key, GroupKind::kLegacyWitness));
}

bool Migration::HasFact(CoflowKey key, FactKind kind) const {
  return facts_.GetTable().GetFacts().contains({key, kind, 0});
}

// A backup is a prefix of the log that was converted, so a coflow that the record lacks was
// released in between. A later one is from a return to the earlier release.
void Migration::WriteFacts(bool is_first_merge) {
  // Later formats always keep a record of the witness set.
  if (coflows_.empty() && (last_sequence_ == 0 || has_new_record_)) return;
  ConversionRecord record(facts_);
  if (!is_first_merge && !record.IsComplete()) return;
  std::vector<CoflowKey> keys;
  for (const auto& [key, coflow] : coflows_) {
    if (record.Contains(key) || coflow.first_sequence <= record.GetLogSequence()) continue;
    WriteCoflowFacts(key, coflow);
    keys.push_back(key);
  }
  if (!keys.empty() || record.GetLogSequence() == 0) record.AddKeys(keys, last_sequence_);
}

void Migration::WriteCoflowFacts(CoflowKey key, const Coflow& coflow) {
  if (coflow.lead && !HasFact(key, FactKind::kLead)) WriteLeadFacts(key, *coflow.lead, coflow);
  if (HasFact(key, FactKind::kReceiver)) return;
  if (coflow.tombstone) {
    // A tombstone has no spec, and a released holding needs none.
    const CoflowSpec spec{.lead = services_.options.host, .lead_boot_id = 1, .timeout = 1s};
    facts_.WriteFact(
        {key, FactKind::kReceiver, 0},
        ReceiverFact{.spec = spec, .outcome = coflow.tombstone->outcome, .is_released = true});
  } else if (coflow.inbound) {
    WriteReceiverFacts(key, *coflow.inbound, coflow);
  }
}

void Migration::DropRecords() {
  coflows_.clear();
  for (const Group group : std::exchange(obsolete_groups_, {})) log_.GetStore().Drop(group);
}

void Migration::WriteLeadFacts(CoflowKey key, const legacy::LeadRecord& record,
                               const Coflow& coflow) {
  FactId id{key, FactKind::kLead, 0};
  for (const legacy::HostManifest& receiver : coflow.receivers) {
    ++id.index;
    facts_.WriteFact(id, std::vector<HostId>{receiver.host});
  }
  LeadFact fact{.spec = record.spec,
                .outcome = record.decided.GetStatuses(),
                .flow_list_digest = lead_.ComputeRestoredListDigest(record.spec),
                .deadline = {record.deadline}};
  for (const legacy::WitnessAnchor& witness : record.witnesses) {
    if (witness.deadline) fact.deadline.push_back(*witness.deadline);
  }
  facts_.WriteFact({key, FactKind::kLead, 0}, fact);
}

void Migration::WriteReceiverFacts(CoflowKey key, const legacy::InboundRecord& record,
                                   const Coflow& coflow) {
  Holding& holding = *inventory_.FindHolding(key);
  if (holding.state != HoldingState::kRestored) return;
  // The lead's own flows are described by its record, which follows them in the log.
  Outcome outcome = record.outcome;
  if (coflow.lead) outcome.Merge(coflow.lead->decided);
  std::optional<ManifestDigest> digest = record.manifest;
  for (const legacy::HostManifest& receiver : coflow.receivers) {
    if (receiver.host == services_.options.host) digest = receiver.manifest;
  }
  const bool is_replica = record.spec.owner_uid == kLegacyReplicaUid;
  if (!outcome.IsFinal(record.spec)) outcome = {};
  if (!digest && !outcome.IsFailure(record.spec) && !is_replica) return;

  Manifest& manifest = *holding.manifest;
  for (const FlowId flow_id : coflow.released_flows) {
    const ManifestFlow* flow = manifest.FindFlow(flow_id);
    if (flow != nullptr && flow->state == FlowState::kStored)
      manifest.SetFlowState(*flow, FlowState::kReleased);
  }
  while (!manifest.WriteParts(/*includes_last_part=*/true)) {
  }
  facts_.WriteFact(
      {key, FactKind::kReceiver, 0},
      ReceiverFact{record.spec, outcome.GetStatuses(), digest.value_or(manifest.GetDigest()),
                   /*is_sealed=*/digest.has_value(), /*is_released=*/is_replica});
}

}  // namespace coflow
