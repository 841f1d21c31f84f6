#include "core/retention/migration.h"

#include "base/error.h"

namespace coflow {
namespace {

// These formats kept the second copy of a flow within one host as a coflow of this owner. The
// flow's host makes a new copy.
constexpr uint32_t kLegacyReplicaUid = ~uint32_t{0};
constexpr Group kUpgradeGroup = MakeGroup(0, GroupKind::kUpgrade);

// A start that fails can raise the version and write nothing else. The kinds then still show it.
bool IsLegacyLog(const LogOrigin& origin) {
  constexpr uint32_t kLastLegacyVersion = 2;
  const auto has_kind = [&](GroupKind kind) {
    return origin.group_kinds[static_cast<size_t>(kind)];
  };
  return origin.min_format_version <= kLastLegacyVersion || has_kind(GroupKind::kLegacyTombstone) ||
         has_kind(GroupKind::kLegacyLead) || has_kind(GroupKind::kLegacyWitness);
}

}  // namespace

void Migration::NoteRecord(Bytes record) {
  has_new_record_ |= DecodeValue<size_t>(record) >= kTagOf<Record, SpecRecord>;
}

void Migration::Restore(CoflowKey key, const legacy::InboundRecord& record) {
  coflows_[key].inbound = record;
  owner_check_.AddCoflow(key, record.manifest);
}

void Migration::Restore(CoflowKey key, const legacy::ReleaseRecord& record) {
  coflows_[key].released_flows.insert(record.flow_ids.begin(), record.flow_ids.end());
}

void Migration::Restore(CoflowKey key, const legacy::TombstoneRecord& record) {
  coflows_[key].tombstone = record;
  obsolete_groups_.insert(MakeGroup(key, GroupKind::kLegacyTombstone));
}

void Migration::Restore(CoflowKey key, const legacy::LeadRecord& record,
                        const PayloadRef& payload) {
  Coflow& coflow = coflows_[key];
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

void Migration::FinishReplay() {
  if (last_sequence_ > 0 && !has_new_record_ &&
      (!coflows_.empty() || IsLegacyLog(log_.GetStore().GetLogOrigin())))
    log_.AppendRecord(kUpgradeGroup, upgrade_.emplace(UpgradeRecord{last_sequence_}));
}

void Migration::WriteFacts(bool is_first_merge) {
  if (coflows_.empty() && !upgrade_) return;
  ConversionRecord record(facts_);
  const LogSequence last_sequence = upgrade_ ? upgrade_->last_sequence : last_sequence_;
  // An unchanged backup of the converted directory is an old disk like any other.
  if (record.HasLog(last_sequence)) return;
  // Without an UpgradeRecord, an earlier release has already started on the directory.
  if (!is_first_merge && !upgrade_) return;
  if (!is_first_merge &&
      NeedsHeartbeats(facts_.GetTable(), facts_.GetWitnessGroup().GetWitnessSet())) {
    return RefuseDirectory();
  }
  // The runtime refuses a log with another lead's record, so any such record identifies the host.
  const auto has_lead = [](const auto& entry) { return entry.second.lead.has_value(); };
  const Quarantine quarantine = std::ranges::any_of(coflows_, has_lead) || !owner_check_.HasPeers()
                                    ? Quarantine::kNone
                                    : Quarantine::kUnconfirmedDirectory;
  for (const auto& [key, coflow] : coflows_) {
    ConvertLeadRecord(key, coflow);
    ConvertReceiverRecords(key, coflow, quarantine);
  }
  record.AddLog(last_sequence);
}

void Migration::RefuseDirectory() {
  refusal_ = MakeError(ErrorCode::kUnavailable,
                       "the data directory was last written by release 0.3.0 or earlier, but host "
                       "{} has already run a later release, and a rollback is not supported; start "
                       "it with its upgraded directory, or with an empty one, once `coflow orphans "
                       "export` has saved the flows that it has received",
                       services_.options.host)
                 .value();
  services_.environment.ReportDiskFailure(*refusal_);
  for (const auto& [key, coflow] : coflows_) {
    Holding* holding = inventory_.FindHolding(key);
    if (holding == nullptr || holding->state != HoldingState::kRestored) continue;
    holding->is_refused = holding->is_orphaned = true;
    inventory_.NoteChange(key);
  }
}

void Migration::DropRecords() {
  coflows_.clear();
  if (std::exchange(upgrade_, std::nullopt)) obsolete_groups_.insert(kUpgradeGroup);
  for (const Group group : std::exchange(obsolete_groups_, {})) log_.GetStore().Drop(group);
}

void Migration::ConvertLeadRecord(CoflowKey key, const Coflow& coflow) {
  const FactId id{key, FactKind::kLead, 0};
  if (!coflow.lead || facts_.ReadFact<LeadFact>(id)) return;
  const legacy::LeadRecord& lead = *coflow.lead;
  uint32_t index = 0;
  for (const legacy::HostManifest& receiver : coflow.receivers)
    facts_.WriteFact({key, FactKind::kLead, ++index}, std::vector<HostId>{receiver.host});
  LeadFact fact{.spec = lead.spec,
                .outcome = lead.decided.GetStatuses(),
                .flow_list_digest = lead_.ComputeRestoredListDigest(lead.spec),
                .deadline = {lead.deadline}};
  for (const legacy::WitnessAnchor& witness : lead.witnesses) {
    if (witness.deadline) fact.deadline.push_back(*witness.deadline);
  }
  facts_.WriteFact(id, fact);
}

ReceiverFact Migration::MakeReceiverFact(const legacy::InboundRecord& record, const Coflow& coflow,
                                         const Manifest& manifest) const {
  // The lead's own flows are described by its record, which follows them in the log.
  Outcome outcome = record.outcome;
  if (coflow.lead) outcome.Merge(coflow.lead->decided);
  std::optional<ManifestDigest> digest = record.manifest;
  for (const legacy::HostManifest& receiver : coflow.receivers) {
    if (receiver.host == services_.options.host) digest = receiver.manifest;
  }
  const bool has_outcome = digest ? outcome.IsFinal(record.spec) : outcome.IsFailure(record.spec);
  return {.spec = record.spec,
          .outcome = has_outcome ? outcome.GetStatuses() : Outcome{},
          .digest = digest.value_or(manifest.GetDigest()),
          .is_sealed = digest.has_value(),
          .is_released = record.spec.owner_uid == kLegacyReplicaUid};
}

void Migration::ConvertReceiverRecords(CoflowKey key, const Coflow& coflow, Quarantine quarantine) {
  const FactId id{key, FactKind::kReceiver, 0};
  if (facts_.ReadFact<ReceiverFact>(id)) return;
  if (coflow.tombstone) {
    // A tombstone has no spec, and a released holding needs none.
    return facts_.WriteFact(
        id, ReceiverFact{.spec = {.lead = services_.options.host, .lead_boot_id = 1, .timeout = 1s},
                         .outcome = coflow.tombstone->outcome,
                         .is_released = true});
  }
  const Holding* holding = inventory_.FindHolding(key);
  if (!coflow.inbound || holding == nullptr || holding->state != HoldingState::kRestored) return;
  Manifest& manifest = *holding->manifest;
  ReceiverFact fact = MakeReceiverFact(*coflow.inbound, coflow, manifest);
  // The holding of a running coflow writes its first fact itself.
  if (!fact.is_sealed && !fact.outcome.HasEnded() && !fact.is_released &&
      coflow.released_flows.empty()) {
    return;
  }
  for (const FlowId flow_id : coflow.released_flows) {
    const ManifestFlow* flow = manifest.FindFlow(flow_id);
    if (flow != nullptr && flow->state == FlowState::kStored)
      manifest.SetFlowState(*flow, FlowState::kReleased);
  }
  while (!manifest.WriteParts(/*includes_last_part=*/true)) {
  }
  if (fact.is_sealed && !fact.is_released) fact.quarantine = quarantine;
  facts_.WriteFact(id, fact);
}

}  // namespace coflow
