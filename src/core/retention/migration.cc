#include "core/retention/migration.h"

#include "core/retention/recorded_holding.h"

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

Migration::Coflow& Migration::GetCoflow(CoflowKey key) {
  return coflows_.try_emplace(key, Coflow{log_.GetStore().GetReplaySequence()}).first->second;
}

void Migration::Restore(CoflowKey key, const legacy::InboundRecord& record) {
  Coflow& coflow = GetCoflow(key);
  if (!coflow.inbound) coflow.first_inbound_sequence = log_.GetStore().GetReplaySequence();
  coflow.inbound = record;
  // An unsealed holding is not converted, and writes its first fact itself.
  if (Holding* holding = inventory_.FindHolding(key))
    holding->legacy_sequence = coflow.first_inbound_sequence;
  owner_check_.AddCoflow(key, record.manifest);
}

void Migration::Restore(CoflowKey key, const legacy::ReleaseRecord& record) {
  GetCoflow(key).released_flows.insert(record.flow_ids.begin(), record.flow_ids.end());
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

void Migration::FinishReplay() {
  has_caught_up_ = facts_.GetTable().GetWatermark().epoch > 0;
  if (last_sequence_ > 0 && !has_new_record_ &&
      (!coflows_.empty() || IsLegacyLog(log_.GetStore().GetLogOrigin())))
    log_.AppendRecord(kUpgradeGroup, upgrade_.emplace(UpgradeRecord{last_sequence_}));
  // The runtime refuses a log with another lead's record, so any such record identifies the host.
  const auto has_lead = [](const auto& entry) { return entry.second.lead.has_value(); };
  if (upgrade_ && !coflows_.empty() && std::ranges::none_of(coflows_, has_lead))
    owner_check_.DeferReads();
}

ConvertedLog Migration::DescribeLog() const {
  const LogSequence last_sequence = upgrade_ ? upgrade_->last_sequence : last_sequence_;
  if (coflows_.empty()) return {last_sequence};
  const auto& [key, coflow] = *std::ranges::min_element(
      coflows_, {}, [](const auto& entry) { return entry.second.first_sequence; });
  return {last_sequence, key, coflow.first_sequence};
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

void Migration::WriteFacts(bool is_first_merge) {
  if (coflows_.empty() && !upgrade_) return;
  ConversionRecord record(facts_);
  const bool is_record_complete = is_first_merge || record.IsComplete();
  const LogSequence backup_limit = is_record_complete ? FindBackupLimit(record) : UINT64_MAX;
  std::vector<CoflowKey> keys;
  for (const auto& [key, coflow] : coflows_) {
    const bool is_new = coflow.first_sequence > backup_limit;
    if (has_caught_up_ && !is_new) continue;
    for (const std::optional<CoflowKey> entry : {MergeLeadFacts(key, coflow, record, is_new),
                                                 MergeReceiverFacts(key, coflow, record, is_new)}) {
      if (entry && !record.Contains(*entry)) keys.push_back(*entry);
    }
  }
  if (upgrade_) QuarantineAbsentCoflows(record, upgrade_->last_sequence);
  const bool is_new_log = record.GetLogs().empty() || (upgrade_ && !has_caught_up_);
  if (!keys.empty() || (is_record_complete && is_new_log))
    record.AddKeys(keys, is_record_complete ? DescribeLog() : ConvertedLog{});
}

void Migration::DropRecords() {
  if (!facts_.IsCaughtUp()) return;
  has_caught_up_ = true;
  coflows_.clear();
  if (upgrade_ && !owner_check_.DefersReads()) {
    upgrade_.reset();
    obsolete_groups_.insert(kUpgradeGroup);
  }
  for (const Group group : std::exchange(obsolete_groups_, {})) log_.GetStore().Drop(group);
}

std::optional<CoflowKey> Migration::MergeLeadFacts(CoflowKey key, const Coflow& coflow,
                                                   const ConversionRecord& record, bool is_new) {
  if (!coflow.lead) return std::nullopt;
  const legacy::LeadRecord& lead = *coflow.lead;
  const Outcome outcome = lead.decided.GetStatuses();
  const FactId id{key, FactKind::kLead, 0};
  std::optional<LeadFact> current = facts_.ReadFact<LeadFact>(id);
  const auto entry = outcome.IsSuccess() ? std::optional(~key) : std::nullopt;
  // Only a success may contradict an erased fact, because Sends have relied on it.
  const bool is_later = entry
                            ? !record.Contains(*entry) && !(current && current->outcome.IsSuccess())
                            : is_new && !current;
  if (!is_later) {
    if (current && !entry && !current->outcome.IsFinal(lead.spec) &&
        current->outcome.Merge(outcome))
      facts_.WriteFact(id, *current);
    return entry;
  }
  uint32_t index = 0;
  for (const legacy::HostManifest& receiver : coflow.receivers)
    facts_.WriteFact({key, FactKind::kLead, ++index}, std::vector<HostId>{receiver.host});
  LeadFact fact{.spec = lead.spec,
                .outcome = outcome,
                .flow_list_digest = lead_.ComputeRestoredListDigest(lead.spec),
                .deadline = {lead.deadline}};
  for (const legacy::WitnessAnchor& witness : lead.witnesses) {
    if (witness.deadline) fact.deadline.push_back(*witness.deadline);
  }
  facts_.WriteFact(id, fact);
  return entry;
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
          .is_released = record.spec.owner_uid == kLegacyReplicaUid,
          .legacy_sequence = coflow.first_inbound_sequence};
}

std::optional<CoflowKey> Migration::MergeReceiverFacts(CoflowKey key, const Coflow& coflow,
                                                       const ConversionRecord& record,
                                                       bool is_new) {
  if (coflow.tombstone) return MergeTombstone(key, *coflow.tombstone, is_new);
  const Holding* holding = inventory_.FindHolding(key);
  if (!coflow.inbound || holding == nullptr || holding->state != HoldingState::kRestored)
    return std::nullopt;
  Manifest& manifest = *holding->manifest;
  ReceiverFact fact = MakeReceiverFact(*coflow.inbound, coflow, manifest);
  const CoflowKey entry = fact.outcome.IsSuccess() ? key : ComputeFingerprint(key, fact.digest.sum);
  const bool was_converted = record.Contains(key) || record.Contains(entry);
  absl::btree_set<FlowId> released_flows = coflow.released_flows;
  bool may_be_released = !is_new;
  if (auto current = RecordedHolding::Load(facts_, key)) {
    if (!current->IsReplacedBy(fact, manifest, was_converted)) {
      current->MergeChanges(fact, released_flows);
      return entry;
    }
    released_flows.merge(current->ListReleasedFlows());
    may_be_released = current->GetFact().quarantine != Quarantine::kOtherReceiver &&
                      (may_be_released || current->GetFact().is_released);
  } else if (was_converted || !(fact.is_sealed || fact.outcome.HasEnded() || fact.is_released ||
                                !released_flows.empty())) {
    return std::nullopt;
  }
  for (const FlowId flow_id : released_flows) {
    const ManifestFlow* flow = manifest.FindFlow(flow_id);
    if (flow != nullptr && flow->state == FlowState::kStored)
      manifest.SetFlowState(*flow, FlowState::kReleased);
  }
  while (!manifest.WriteParts(/*includes_last_part=*/true)) {
  }
  if (may_be_released && !fact.is_released) fact.quarantine = Quarantine::kMayBeReleased;
  WriteReceiverFact(key, fact);
  return entry;
}

std::optional<CoflowKey> Migration::MergeTombstone(CoflowKey key,
                                                   const legacy::TombstoneRecord& tombstone,
                                                   bool is_new) {
  // A tombstone has no spec, and a released holding needs none.
  const ReceiverFact release{
      .spec = {.lead = services_.options.host, .lead_boot_id = 1, .timeout = 1s},
      .outcome = tombstone.outcome,
      .is_released = true};
  // The flows of any other tombstone may have expired.
  const bool is_release =
      tombstone.outcome.IsSuccess() || (tombstone.was_whole && !tombstone.outcome.HasEnded());
  auto fact = facts_.ReadFact<ReceiverFact>({key, FactKind::kReceiver, 0});
  if (!fact) {
    if (is_new) WriteReceiverFact(key, release);
  } else if (!fact->is_released) {
    fact->is_released = is_release || !MayBeAcknowledged(*fact);
    if (fact->quarantine != Quarantine::kOtherReceiver) fact->quarantine = Quarantine::kAbsent;
    WriteReceiverFact(key, *fact);
  }
  return is_release ? std::optional(key) : std::nullopt;
}

void Migration::QuarantineAbsentCoflows(const ConversionRecord& record, LogSequence last_sequence) {
  const bool exceeds_converted_logs = std::ranges::all_of(
      record.GetLogs(), [&](const ConvertedLog& log) { return log.last_sequence < last_sequence; });
  for (std::optional<CoflowKey> cursor = kConversionKey + 1; cursor;) {
    const std::optional<CoflowKey> key = facts_.TakeNextKey(cursor);
    if (!key || inventory_.FindHolding(*key) != nullptr) continue;
    auto fact = facts_.ReadFact<ReceiverFact>({*key, FactKind::kReceiver, 0});
    if (!fact || fact->is_released || fact->quarantine > Quarantine::kMayBeReleased) continue;
    const LogSequence sequence = fact->GetLegacySequence();
    const bool may_have_had_coflow = sequence == kSequenceAfterConvertedLogs
                                         ? exceeds_converted_logs
                                         : sequence > 0 && sequence <= last_sequence;
    if (!may_have_had_coflow) continue;
    fact->quarantine = Quarantine::kAbsent;
    WriteReceiverFact(*key, *fact);
  }
}

void Migration::WriteReceiverFact(CoflowKey key, const ReceiverFact& fact) {
  facts_.WriteFact({key, FactKind::kReceiver, 0}, fact);
  if (fact.quarantine != Quarantine::kNone && !fact.is_released)
    services_.environment.LogWarning(MakeQuarantineError(fact.spec, fact.quarantine).message);
}

}  // namespace coflow
