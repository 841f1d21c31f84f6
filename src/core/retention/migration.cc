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

ConvertedLog Migration::DescribeLog() const {
  if (coflows_.empty()) return {last_sequence_};
  const auto& [key, coflow] = *std::ranges::min_element(
      coflows_, {}, [](const auto& entry) { return entry.second.first_sequence; });
  return {last_sequence_, key, coflow.first_sequence};
}

// Only a log that continues every converted one is known to be no backup. Any other can be from an
// earlier disk of this host.
LogSequence Migration::FindBackupLimit(const ConversionRecord& record) const {
  LogSequence limit = 0;
  for (const ConvertedLog& log : record.GetLogs()) {
    const auto oldest = coflows_.find(log.oldest_key);
    if (oldest == coflows_.end() || oldest->second.first_sequence != log.oldest_sequence)
      return UINT64_MAX;
    limit = std::max(limit, log.last_sequence);
  }
  return limit;
}

bool Migration::ReplacesOtherReceiver(CoflowKey key, const Coflow& coflow) const {
  const auto fact = facts_.ReadFact<ReceiverFact>({key, FactKind::kReceiver, 0});
  const Holding* holding = inventory_.FindHolding(key);
  return fact && fact->quarantine == Quarantine::kOtherReceiver && !fact->is_released &&
         !coflow.tombstone && holding != nullptr && holding->manifest->GetDigest() != fact->digest;
}

void Migration::WriteFacts(bool is_first_merge) {
  // Later formats always keep a record of the witness set.
  if (coflows_.empty() && (last_sequence_ == 0 || has_new_record_)) return;
  ConversionRecord record(facts_);
  const bool is_record_complete = is_first_merge || record.IsComplete();
  const LogSequence backup_limit = is_record_complete ? FindBackupLimit(record) : UINT64_MAX;
  std::vector<CoflowKey> keys;
  for (const auto& [key, coflow] : coflows_) {
    if (coflow.inbound && ReplacesOtherReceiver(key, coflow)) {
      WriteReceiverFacts(key, *coflow.inbound, coflow, Quarantine::kNone);
    } else if (record.Contains(key)) {
      // The coflow was released after a rollback.
      const FactId id{key, FactKind::kReceiver, 0};
      auto fact = coflow.tombstone ? facts_.ReadFact<ReceiverFact>(id) : std::nullopt;
      if (fact && !std::exchange(fact->is_released, true)) facts_.WriteFact(id, *fact);
      continue;
    } else if (coflow.first_sequence > backup_limit) {
      WriteCoflowFacts(key, coflow);
    } else {
      if (has_caught_up_ || !coflow.inbound || coflow.tombstone ||
          HasFact(key, FactKind::kReceiver)) {
        continue;
      }
      WriteReceiverFacts(key, *coflow.inbound, coflow, Quarantine::kMayBeReleased);
      if (!HasFact(key, FactKind::kReceiver)) continue;
      services_.environment.LogWarning(
          MakeQuarantineError(coflow.inbound->spec, Quarantine::kMayBeReleased).message);
    }
    // A coflow that was still receiving can complete after a rollback, and is converted then.
    if (!coflow.inbound || HasFact(key, FactKind::kReceiver)) keys.push_back(key);
  }
  // The runtime refuses a log with another lead's record, so any such record identifies the host.
  if (!keys.empty() && std::ranges::none_of(coflows_, [](const auto& entry) {
        return entry.second.lead.has_value();
      })) {
    owner_check_.DeferReads();
  }
  const bool is_new_log = record.GetLogs().empty() || !has_new_record_;
  if (!keys.empty() || (is_record_complete && is_new_log))
    record.AddKeys(keys, is_record_complete ? DescribeLog() : ConvertedLog{});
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
    WriteReceiverFacts(key, *coflow.inbound, coflow, Quarantine::kNone);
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
                                   const Coflow& coflow, Quarantine quarantine) {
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
  facts_.WriteFact({key, FactKind::kReceiver, 0},
                   ReceiverFact{.spec = record.spec,
                                .outcome = outcome.GetStatuses(),
                                .digest = digest.value_or(manifest.GetDigest()),
                                .is_sealed = digest.has_value(),
                                .is_released = is_replica,
                                .quarantine = quarantine});
}

}  // namespace coflow
