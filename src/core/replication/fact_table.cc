#include "core/replication/fact_table.h"

#include "core/replication/witness_set.h"

namespace coflow {
namespace {

constexpr Duration kWatermarkSaveInterval = 5s;

Group GetFactGroup(HostId owner, const FactId& id) {
  return MakeGroup(id.key ^ ComputeFingerprint(owner, 0),
                   id.kind == FactKind::kLead ? GroupKind::kLeadFacts : GroupKind::kReceiverFacts);
}

}  // namespace

void SortChanges(std::vector<FactChange>& changes) {
  std::ranges::stable_sort(changes, {}, [](const FactChange& change) {
    return std::pair(!change.value, change.version);
  });
}

FactTable::FactTable(NodeServices& services, LogWriter& log, HostId owner)
    : services_(services),
      log_(log),
      record_{.owner = owner},
      watermark_timer_(services.timers, [this] { SaveWatermark(); }) {}

void FactTable::Restore(const FactRecord& record, const PayloadRef& payload) {
  if (!payload) return void(EraseFromMemory(record.id));
  const Result<PayloadRef> value = LoadPayload(payload);
  if (!value) read_error_ = value.error();
  ReplaceEntry(record.id, facts_[record.id],
               {record.version, value.value_or(nullptr), log_.GetStore().GetReplaySequence()});
}

void FactTable::ReplaceEntry(const FactId& id, Entry& entry, Entry replacement) {
  if (entry.log_sequence != 0)
    log_.GetStore().MarkReplaced(GetFactGroup(record_.owner, id), entry.log_sequence);
  entry = std::move(replacement);
  fact_epoch_ = std::max(fact_epoch_, entry.version.epoch);
}

// The facts of one coflow depend on each other, so they are discarded together. Under the
// watermark they would look erased.
void FactTable::DiscardUnreadableFacts() {
  // Without a recorded id, an owner counts unless it is renewed, and a witness if it has a
  // watermark.
  if (std::exchange(is_unchecked_, false) && IsUnrecordedCopy()) {
    RenewDirectoryId(/*keeps_watermark=*/record_.owner == services_.options.host);
    log_.GetStore().RequestSync();
  }
  const std::optional<Error> error = std::exchange(read_error_, std::nullopt);
  if (!error) return;
  absl::btree_set<CoflowKey> keys;
  for (const auto& [id, entry] : facts_) {
    if (!entry.value) keys.insert(id.key);
  }
  if (keys.empty()) return;  // Later records have replaced the unreadable ones.
  absl::erase_if(facts_, [&](const auto& fact) { return keys.contains(fact.first.key); });
  const std::string message =
      fmt::format("the statuses or manifests of {} coflows of host {} are unreadable ({})",
                  keys.size(), record_.owner, error->message);
  if (record_.owner == services_.options.host && GetWitnesses().current.witnesses.empty()) {
    return services_.environment.ReportDiskFailure(
        {ErrorCode::kDataLoss, message + ", and no other host has them"});
  }
  services_.environment.LogWarning(message + "; they are fetched from the other replicas");
  RenewDirectoryId();
  log_.WaitUntilDurable(0s, [this, keys = std::move(keys)] {
    for (const CoflowKey key : keys) {
      for (const FactKind kind : {FactKind::kLead, FactKind::kReceiver}) {
        if (HasFacts(key, kind)) continue;
        NotifyErasure({key, kind});
        log_.GetStore().Drop(GetFactGroup(record_.owner, {key, kind}));
      }
    }
  });
}

void FactTable::NotifyErasure(const FactId& id) {
  if (erasure_observer_) erasure_observer_(id, GetFactGroup(record_.owner, id));
}

bool FactTable::IsUnrecordedCopy() const {
  const HostId host = services_.options.host;
  const WitnessSet& set = record_.witnesses;
  return log_.GetStore().GetLogOrigin().directory == DirectoryOrigin::kReplaced && set.Exists() &&
         HoldsForEitherSide(set, [&](const Voters& voters) {
           return (record_.owner == host || std::ranges::count(voters.witnesses, host) > 0) &&
                  FindDirectoryId(voters, host) == 0;
         });
}

bool FactTable::HasFacts(CoflowKey key, FactKind kind) const {
  const auto next = facts_.lower_bound({key, kind, 0});
  return next != facts_.end() && next->first.key == key && next->first.kind == kind;
}

void FactTable::Restore(GroupKind kind, const ReplicaRecord& record) {
  if (record.number < record_.number) return;
  ReplaceRecord(kind, log_.GetStore().GetReplaySequence());
  record_ = record;
  is_unchecked_ = true;
  watermark_ = record.watermark;
  synced_version_ = record.synced_version.value_or(record.watermark);
}

void FactTable::ReplaceRecord(GroupKind kind, LogSequence sequence) {
  if (kind == record_kind_ && record_sequence_ != 0)
    log_.GetStore().MarkReplaced(MakeGroup(record_.owner, kind), record_sequence_);
  record_kind_ = kind;
  record_sequence_ = sequence;
}

void FactTable::Restore(GroupKind kind, const legacy::ReplicaRecord& record) {
  Restore(kind, ReplicaRecord{record.owner, record.number, Ballot{record.epoch},
                              WitnessSet{{record.epoch, 0}, {record.witnesses}}, record.watermark});
}

bool FactTable::EraseFromMemory(const FactId& id) {
  if (id.index != FactId::kAllIndexes) return facts_.erase(id) > 0;
  const size_t count = facts_.size();
  facts_.erase(facts_.lower_bound({id.key, id.kind, 0}), facts_.lower_bound(id));
  return facts_.size() < count;
}

void FactTable::ApplyChange(const FactId& id, FactVersion version, PayloadRef value) {
  const Group group = GetFactGroup(record_.owner, id);
  const FactRecord record{record_.owner, id, version};
  if (value) {
    Entry& entry = facts_[id];
    if (entry.value && entry.version == version) return;
    log_.AppendRecord(group, record, value);
    ReplaceEntry(id, entry, {version, std::move(value), log_.GetStore().GetAppendedSequence()});
  } else if (EraseFromMemory(id)) {
    NotifyErasure(id);
    if (HasFacts(id.key, id.kind)) {
      log_.AppendRecord(group, record);
    } else {
      log_.GetStore().Drop(group);
    }
  }
}

std::vector<FactId> FactTable::EraseSlice() {
  std::vector<FactId> ids;
  while (ids.size() < kSliceSize && !facts_.empty()) {
    const FactId first = facts_.begin()->first;
    ids.push_back({first.key, first.kind, FactId::kAllIndexes});
    ApplyChange(ids.back(), {}, nullptr);
  }
  return ids;
}

FactChange FactTable::GetCurrentValue(const FactId& id) const {
  const auto found = facts_.find(id);
  if (found == facts_.end()) return {.id = id};
  return {id, found->second.version, found->second.value};
}

bool FactTable::MergeFact(const FactChange& fact, FactVersion own_watermark,
                          FactVersion other_watermark) {
  const FactChange own = GetCurrentValue(fact.id);
  const bool is_newer = fact.value ? fact.version > (own.value ? own.version : own_watermark)
                                   : own.value && own.version <= other_watermark;
  if (is_newer) ApplyChange(fact.id, fact.version, fact.value);
  return is_newer;
}

uint64_t FactTable::ComputeDigest(const FactId& begin, const FactId& end) const {
  uint64_t digest = 0;
  size_t count = 0;
  // An owner's ranges are shorter than a slice, so a longer one differs from it anyway.
  for (auto fact = facts_.lower_bound(begin);
       fact != facts_.end() && fact->first < end && count < kSliceSize; ++fact, ++count) {
    const auto& [id, entry] = *fact;
    const std::array<uint64_t, 5> fields{id.key, static_cast<uint64_t>(id.kind), id.index,
                                         entry.version.epoch, entry.version.sequence};
    digest += ComputeChecksum(std::as_bytes(std::span(fields)));
  }
  return digest;
}

void FactTable::AdvanceWatermark(FactVersion watermark) {
  if (watermark <= watermark_) return;
  watermark_ = watermark;
  ScheduleSave();
}

void FactTable::SetSyncedVersion(FactVersion version) {
  if (std::exchange(synced_version_, version) != version) ScheduleSave();
}

void FactTable::ScheduleSave() {
  if (!watermark_timer_.IsSet()) {
    watermark_timer_.Set(RoundUpToSecond(services_.now + kWatermarkSaveInterval));
  }
}

// A watermark that became durable before its facts would make them look erased.
void FactTable::SaveWatermark() {
  log_.WaitUntilDurable(kLazySync, [this, watermark = watermark_, count = watermark_reset_count_] {
    if (count != watermark_reset_count_) return SaveWatermark();
    StoreWatermark(watermark);
    StoreSyncedVersion();
  });
}

void FactTable::StoreSyncedVersion() {
  if (record_.owner != services_.options.host &&
      record_.synced_version.value_or(record_.watermark) != synced_version_) {
    AppendReplicaRecord();
  }
}

void FactTable::StoreWatermark(FactVersion watermark) {
  if (watermark <= record_.watermark) return;
  record_.watermark = watermark;
  AppendReplicaRecord();
}

void FactTable::StoreVote(const Ballot& ballot, const WitnessSet& witnesses) {
  const bool is_newer = IsNewerSet(witnesses, record_.witnesses);
  if (is_newer) record_.witnesses = witnesses;
  if (std::exchange(record_.ballot, ballot) != ballot || is_newer) AppendReplicaRecord();
}

void FactTable::ResetWatermark() {
  watermark_timer_.Stop();
  ++watermark_reset_count_;
  if (watermark_ == FactVersion{}) return;
  record_.watermark = watermark_ = {};
  AppendReplicaRecord();
}

void FactTable::ReplaceHistory(const WitnessSet& witnesses) {
  watermark_timer_.Stop();
  ++watermark_reset_count_;
  record_.watermark = watermark_ = synced_version_ = {};
  fact_epoch_ = 0;
  record_.ballot = {};
  record_.has_conflict = false;
  record_.witnesses = witnesses;
  AppendReplicaRecord();
}

void FactTable::DiscardFacts() {
  ResetWatermark();
  while (!facts_.empty()) EraseSlice();
}

void FactTable::RenewDirectoryId(bool keeps_watermark) {
  watermark_timer_.Stop();
  ++watermark_reset_count_;
  if (!keeps_watermark) record_.watermark = {};
  watermark_ = record_.watermark;
  record_.directory_salt = services_.random() | 1;
  AppendReplicaRecord();
}

void FactTable::StoreConflict() {
  record_.has_conflict = true;
  AppendReplicaRecord();
}

// Earlier releases have alternated between two groups, so the last record can be in either.
void FactTable::AppendReplicaRecord() {
  ++record_.number;
  // The owner's own watermark is a valid synced version.
  const bool is_needed =
      record_.owner != services_.options.host && synced_version_ != record_.watermark;
  record_.synced_version = is_needed ? std::optional(synced_version_) : std::nullopt;
  log_.AppendRecord(MakeGroup(record_.owner, record_kind_), record_);
  ReplaceRecord(record_kind_, log_.GetStore().GetAppendedSequence());
}

}  // namespace coflow
