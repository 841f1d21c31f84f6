#include "core/retention/copy_store.h"

#include "core/retention/payload_verifier.h"
#include "core/status/timing.h"
#include "core/transfer/reassembly.h"

namespace coflow {
namespace {

// Most copies are released before this age, and so cost no heartbeat.
constexpr Duration kIdleCopyAge = 1s;

}  // namespace

CopyStore::CopySet::CopySet(CopyStore& store, CoflowKey key, HostId receiver,
                            const CoflowSpec& coflow_spec)
    : spec(coflow_spec), idle_timer(store.services_.timers, [&store, key, receiver] {
        store.MarkIdle(key, receiver);
      }) {}

CopyStore::CopySet* CopyStore::FindSet(CoflowKey key, HostId receiver) {
  const auto coflow = sets_.find(key);
  if (coflow == sets_.end()) return nullptr;
  const auto set = coflow->second.find(receiver);
  return set == coflow->second.end() ? nullptr : &set->second;
}

CopyStore::Copy* CopyStore::FindCopy(const CopyId& id) {
  CopySet* set = FindSet(id.key, id.receiver);
  if (set == nullptr) return nullptr;
  const auto found = set->copies.find({id.flow_id, id.checksum});
  return found == set->copies.end() ? nullptr : &found->second;
}

void CopyStore::InsertCopy(CoflowKey key, const CopyRecord& record, Copy copy) {
  CopySet& set = sets_[key]
                     .try_emplace(record.receiver, *this, key, record.receiver, record.spec)
                     .first->second;
  if (set.copies.empty()) {
    keys_by_receiver_.emplace(record.receiver, key);
    set.is_unconfirmed_send = is_sending_(key);
  }
  set.change_time = services_.now;
  set.generation = std::min(set.generation, record.generation);
  set.idle_timer.SetIfEarlier(RoundUpToSecond(services_.now + kIdleCopyAge));
  const CopyId id = MakeCopyId(key, record.receiver, record.attempt);
  CancelReservation(id);
  ++addition_counts_[id.receiver];
  const auto [entry, is_new] = set.copies.try_emplace({id.flow_id, id.checksum});
  if (is_new) {
    set.total_size += copy.size;
    services_.metrics.held_copy_bytes += copy.size;
    ++copy_counts_[id.receiver];
    ++services_.metrics.held_copies;
    user_copy_counts_.Add(set.spec.owner_uid);
    user_byte_counts_.Add(set.spec.owner_uid, copy.size);
    if (IsOrphaned(key, id.receiver))
      orphans_.SetSize({key, id.receiver}, set.copies.size(), set.total_size);
  } else {
    suspects_.erase(id);
    blobs_.erase(id);
    copy.partners = entry->second.partners;
    log_.WaitUntilDurable(kLazySync,
                          [this, group_key = entry->second.group_key] { ReleaseGroup(group_key); });
  }
  // For the scrubber, an id with this host as the receiver is that of a holding's flow.
  if (!copy.payload && id.receiver != services_.options.host) blobs_.insert(id);
  entry->second = std::move(copy);
}

bool CopyStore::ShouldRestore(const CopyId& id, const Payload& payload) {
  return FindCopy(id) == nullptr ||
         (!HasChecksum(*FindPayload(id), id.checksum) && HasChecksum(payload, id.checksum));
}

void CopyStore::RestoreCopy(const CopyRecord& record, Group group, PayloadRef payload) {
  const CopyId id = MakeCopyId(ComputeKey(record.spec), record.receiver, record.attempt);
  const uint64_t size = record.attempt.size;
  if (const Copy* existing = FindCopy(id); existing != nullptr && existing->group_key == group.key)
    return;
  if (ShouldRestore(id, payload ? *payload : *log_.GetStore().GetBlob(group, id.flow_id, size))) {
    InsertCopy(id.key, record, {size, std::move(payload), group.key});
  } else {
    duplicate_groups_.push_back(group);
  }
}

bool CopyStore::RestoreSuspect(const CopyRecord& record, Group group) {
  const CopyId id = MakeCopyId(ComputeKey(record.spec), record.receiver, record.attempt);
  Copy* copy = FindCopy(id);
  if (record.attempt.size == 0) return false;
  // A small copy is never a blob, so its replacement was restored instead.
  if (copy == nullptr || copy->group_key != group.key)
    return record.attempt.size <= kMaxLoggedFlowBytes;
  copy->is_logged_as_suspect = true;
  restored_suspects_.insert(id);
  return true;
}

void CopyStore::RestoreIntact(const CopyId& id, Group group) {
  if (Copy* copy = FindCopy(id); copy != nullptr && copy->group_key == group.key)
    copy->is_logged_as_suspect = false;
}

void CopyStore::LogIntact(const CopyId& id) {
  Copy& copy = *FindCopy(id);
  if (std::exchange(copy.is_logged_as_suspect, false))
    log_.AppendRecord(MakeGroup(copy.group_key, GroupKind::kCopy), IntactRecord{id});
}

void CopyStore::LogSuspect(const CopyId& id) {
  Copy& copy = *FindCopy(id);
  if (copy.size == 0 || std::exchange(copy.is_logged_as_suspect, true)) return;
  log_.AppendRecord(
      MakeGroup(copy.group_key, GroupKind::kCopy),
      CopyRecord{
          FindSet(id.key, id.receiver)->spec, id.receiver, {id.flow_id, copy.size, id.checksum}});
  log_.GetStore().RequestSync();
}

bool CopyStore::InsertBatch(CoflowKey key, const CopyBatchRecord& record, Group group,
                            const PayloadRef& payload, LogSequence sequence) {
  PayloadSlicer slicer(record.attempts.size());
  uint64_t offset = 0;
  for (const Attempt& attempt : record.attempts) {
    const CopyId id = MakeCopyId(key, record.receiver, attempt);
    PayloadRef slice = slicer.Slice(payload, offset, attempt.size);
    if (sequence == 0 ? ShouldRestore(id, *slice) : RenewCopy(id) == CopyState::kAbsent) {
      InsertCopy(key, {record.spec, record.receiver, attempt, record.generation},
                 {attempt.size, std::move(slice), group.key, sequence});
      ++batch_copy_counts_[group.key];
    }
    offset += attempt.size;
  }
  return batch_copy_counts_.contains(group.key);
}

void CopyStore::RestoreBatch(const CopyBatchRecord& record, Group group,
                             const PayloadRef& payload) {
  if (!InsertBatch(ComputeKey(record.spec), record, group, payload, 0))
    duplicate_groups_.push_back(group);
}

void CopyStore::AddBatch(CoflowKey key, CopyBatchRecord record, PayloadRef payload) {
  record.generation = continuity_.GetGenerationOfNewCopy(record.receiver);
  Store& store = log_.GetStore();
  const Group group = CreateGroup();
  payload = log_.AppendRecord(group, record, std::move(payload));
  if (!InsertBatch(key, record, group, payload, store.GetAppendedSequence())) store.Drop(group);
}

void CopyStore::FinishReplay() {
  for (const auto& [receiver, key] : keys_by_receiver_) InsertIdleKey(key, receiver);
  for (const Group group : std::exchange(duplicate_groups_, {})) log_.GetStore().Drop(group);
}

std::vector<CopyId> CopyStore::ListMissingBlobs() {
  std::vector<CopyId> ids(restored_suspects_.begin(), restored_suspects_.end());
  restored_suspects_.clear();
  std::erase_if(ids, [&](const CopyId& id) { return !FindCopy(id)->is_logged_as_suspect; });
  for (const CopyId& id : blobs_) {
    const Copy& copy = *FindCopy(id);
    const Group group = MakeGroup(copy.group_key, GroupKind::kCopy);
    if (!copy.is_logged_as_suspect && log_.GetStore().IsBlobMissing(group, id.flow_id, copy.size))
      ids.push_back(id);
  }
  return ids;
}

Group CopyStore::CreateGroup() {
  return MakeGroup(ComputeFingerprint(++group_count_, services_.options.boot_id), GroupKind::kCopy);
}

void CopyStore::AddCopy(CoflowKey key, CopyRecord record, Group group, PayloadRef payload,
                        bool is_current) {
  Store& store = log_.GetStore();
  if (RenewCopy(MakeCopyId(key, record.receiver, record.attempt)) != CopyState::kAbsent) {
    if (!payload) store.Drop(group);
    return;
  }
  record.generation = is_current ? continuity_.GetGenerationOfNewCopy(record.receiver) : 0;
  payload = log_.AppendRecord(group, record, std::move(payload));
  InsertCopy(key, record,
             {record.attempt.size, std::move(payload), group.key, store.GetAppendedSequence()});
  if (services_.options.membership->IsRemoved(record.receiver) && !is_sending_(key))
    ApplyRemoval(key, record.receiver);
}

CopyState CopyStore::GetState(const CopyId& id) {
  const Copy* copy = FindCopy(id);
  if (copy == nullptr || copy->integrity != Integrity::kIntact) return CopyState::kAbsent;
  return copy->sequence <= log_.GetStore().GetDurableSequence() ? CopyState::kSynced
                                                                : CopyState::kUnsynced;
}

std::optional<Integrity> CopyStore::FindIntegrity(const CopyId& id) {
  const Copy* copy = FindCopy(id);
  return copy == nullptr ? std::nullopt : std::optional(copy->integrity);
}

void CopyStore::SetIntegrity(const CopyId& id, Integrity integrity) {
  FindCopy(id)->integrity = integrity;
  suspects_.erase(id);
  if (integrity == Integrity::kSuspect) suspects_.insert(id);
  if (integrity == Integrity::kIntact) ++addition_counts_[id.receiver];
}

uint64_t CopyStore::CountAdditions(HostId receiver) const {
  const auto found = addition_counts_.find(receiver);
  return found == addition_counts_.end() ? 0 : found->second;
}

CopyPartners CopyStore::GetPartners(const CopyId& id) {
  CopyPartners partners;
  if (const Copy* copy = FindCopy(id))
    std::ranges::remove_copy(copy->partners, std::back_inserter(partners), kUnknownHost);
  return partners;
}

void CopyStore::SetPartners(const CopyId& id, const CopyPartners& partners) {
  std::array<HostId, 2>& hosts = FindCopy(id)->partners;
  COFLOW_CHECK(partners.size() <= hosts.size());
  hosts.fill(kUnknownHost);
  std::ranges::copy(partners, hosts.begin());
}

void CopyStore::NoteSource(const CopyId& id, HostId source) {
  Copy* copy = source == id.receiver ? nullptr : FindCopy(id);
  if (copy != nullptr && copy->partners[0] == kUnknownHost) copy->partners[0] = source;
}

CopyState CopyStore::RenewCopy(const CopyId& id) {
  if (CopySet* set = FindSet(id.key, id.receiver)) {
    set->change_time = services_.now;
    if (IsOrphaned(id.key, id.receiver) && !services_.options.membership->IsRemoved(id.receiver)) {
      orphans_.RemoveEntry({id.key, id.receiver});
      QueueCheck(id.key, id.receiver);
    }
  }
  return GetState(id);
}

void CopyStore::MarkIdle(CoflowKey key, HostId receiver) {
  InsertIdleKey(key, receiver);
  QueueCheck(key, receiver);
}

void CopyStore::InsertIdleKey(CoflowKey key, HostId receiver) {
  if (!idle_sets_.contains(receiver)) monitor_.AddHost(receiver);
  idle_sets_[receiver].keys.insert(key);
  heartbeat_timer_.SetIfEarlier(services_.now + services_.AddJitter(kIdleCopyAge));
}

PayloadRef CopyStore::FindPayload(const CopyId& id) {
  const Copy* copy = FindCopy(id);
  if (copy == nullptr) return nullptr;
  if (copy->payload) return copy->payload;
  return log_.GetStore().GetBlob(MakeGroup(copy->group_key, GroupKind::kCopy), id.flow_id,
                                 copy->size);
}

std::optional<CopyId> CopyStore::FindNextCopy(const CopyId& id) const {
  for (auto coflow = sets_.lower_bound(id.key); coflow != sets_.end(); ++coflow) {
    const auto& [key, sets] = *coflow;
    for (auto set = key == id.key ? sets.lower_bound(id.receiver) : sets.begin(); set != sets.end();
         ++set) {
      const auto& copies = set->second.copies;
      const auto next = key == id.key && set->first == id.receiver
                            ? copies.upper_bound({id.flow_id, id.checksum})
                            : copies.begin();
      if (next != copies.end())
        return CopyId{key, set->first, next->first.first, next->first.second};
    }
  }
  return std::nullopt;
}

std::optional<CopyRecord> CopyStore::TakeNextCopy(HostId receiver, Position& position) {
  for (auto entry = keys_by_receiver_.lower_bound({receiver, position.key});
       entry != keys_by_receiver_.end() && entry->first == receiver; ++entry) {
    const CoflowKey key = entry->second;
    const CopySet& set = *FindSet(key, receiver);
    const auto next = key == position.key && position.last_copy
                          ? set.copies.upper_bound(*position.last_copy)
                          : set.copies.begin();
    if (next == set.copies.end()) continue;
    position = {key, next->first};
    return CopyRecord{
        set.spec, receiver, {next->first.first, next->second.size, next->first.second}};
  }
  return std::nullopt;
}

void CopyStore::VisitSets(
    HostId receiver, CoflowKey first_key,
    absl::FunctionRef<bool(CoflowKey, const CoflowSpec&, const Outcome&)> visit) {
  for (auto entry = keys_by_receiver_.lower_bound({receiver, first_key});
       entry != keys_by_receiver_.end() && entry->first == receiver; ++entry) {
    const CopySet& set = *FindSet(entry->second, receiver);
    if (!visit(entry->second, set.spec, set.outcome)) return;
  }
}

const CoflowSpec* CopyStore::FindSpec(CoflowKey key) const {
  const auto coflow = sets_.find(key);
  return coflow == sets_.end() ? nullptr : &coflow->second.begin()->second.spec;
}

std::vector<HostId> CopyStore::ListReceivers(CoflowKey key) const {
  std::vector<HostId> receivers;
  if (const auto coflow = sets_.find(key); coflow != sets_.end()) {
    for (const auto& [receiver, set] : coflow->second) receivers.push_back(receiver);
  }
  return receivers;
}

void CopyStore::MergeOutcome(CoflowKey key, HostId receiver, const Outcome& outcome) {
  if (CopySet* set = FindSet(key, receiver)) set->outcome.Merge(outcome);
}

void CopyStore::ReleaseGroup(uint64_t group_key) {
  const auto batch = batch_copy_counts_.find(group_key);
  if (batch != batch_copy_counts_.end() && --batch->second > 0) return;
  batch_copy_counts_.erase(group_key);
  log_.GetStore().Drop(MakeGroup(group_key, GroupKind::kCopy));
}

void CopyStore::EraseCopy(const CopyId& id) {
  const auto [key, receiver, flow_id, checksum] = id;
  CopySet* set = FindSet(key, receiver);
  if (set == nullptr) return;
  const auto entry = set->copies.extract({flow_id, checksum});
  if (entry.empty()) return;
  const Copy& copy = entry.mapped();
  ReleaseGroup(copy.group_key);
  if (copy.integrity == Integrity::kSuspect) suspects_.erase(id);
  if (!copy.payload) blobs_.erase(id);
  if (--copy_counts_[receiver] == 0) copy_counts_.erase(receiver);
  --services_.metrics.held_copies;
  user_copy_counts_.Remove(set->spec.owner_uid);
  user_byte_counts_.Remove(set->spec.owner_uid, copy.size);
  services_.metrics.held_copy_bytes -= copy.size;
  set->total_size -= copy.size;
  if (IsOrphaned(key, receiver)) {
    set->copies.empty() ? orphans_.RemoveEntry({key, receiver})
                        : orphans_.SetSize({key, receiver}, set->copies.size(), set->total_size);
  }
  if (!set->copies.empty()) return;
  keys_by_receiver_.erase({receiver, key});
  deferred_removals_.erase({receiver, key});
  sets_[key].erase(receiver);
  if (sets_[key].empty()) sets_.erase(key);
  if (const auto idle = idle_sets_.find(receiver); idle != idle_sets_.end()) {
    idle->second.keys.erase(key);
    idle->second.unchecked_keys.erase(key);
    if (!idle->second.keys.empty()) return;
    idle_sets_.erase(idle);
    monitor_.RemoveHost(receiver);
  }
}

void CopyStore::EraseFlow(CoflowKey key, HostId receiver, FlowId flow_id) {
  while (const CopySet* set = FindSet(key, receiver)) {
    const auto copy = set->copies.lower_bound({flow_id, 0});
    if (copy == set->copies.end() || copy->first.first != flow_id) return;
    EraseCopy({key, receiver, flow_id, copy->first.second});
  }
}

std::optional<uint64_t> CopyStore::FindSizeForOtherReceiver(const CopyId& id) const {
  if (const auto coflow = sets_.find(id.key); coflow != sets_.end()) {
    for (const auto& [receiver, set] : coflow->second) {
      const auto copy = set.copies.lower_bound({id.flow_id, 0});
      if (receiver != id.receiver && copy != set.copies.end() && copy->first.first == id.flow_id)
        return copy->second.size;
    }
  }
  for (auto first = reservations_.lower_bound({id.key});
       first != reservations_.end() && first->first.key == id.key;) {
    const HostId receiver = first->first.receiver;
    const auto entry = reservations_.lower_bound({id.key, receiver, id.flow_id});
    first = reservations_.upper_bound({id.key, receiver, UINT64_MAX, UINT64_MAX});
    if (receiver != id.receiver && entry != first && entry->first.flow_id == id.flow_id)
      return entry->second.second;
  }
  return std::nullopt;
}

Outcome CopyStore::FindSuccess(CoflowKey key) const {
  if (const auto coflow = sets_.find(key); coflow != sets_.end()) {
    for (const auto& [receiver, set] : coflow->second) {
      if (set.has_success_receipt) return set.outcome.GetStatuses();
    }
  }
  return {};
}

bool CopyStore::IsMirrorRequested(HostId receiver) const {
  const auto idle = idle_sets_.find(receiver);
  return idle != idle_sets_.end() && idle->second.needs_mirror;
}

bool CopyStore::HasRoom(const CopyId& id, uint64_t size) {
  const NodeOptions& options = services_.options;
  return FindCopy(id) != nullptr || reservations_.contains(id) ||
         (user_byte_counts_.GetTotal() + size <= options.storage_quota_bytes &&
          user_copy_counts_.GetTotal() < kIdleCoflowMultiple * options.max_flow_count);
}

Result<> CopyStore::CheckRoom(const CopyId& id, uint32_t uid, uint64_t size) {
  if (FindCopy(id) != nullptr || reservations_.contains(id)) return {};
  const NodeOptions& options = services_.options;
  return user_byte_counts_.CheckRoom(options, uid, size, options.storage_quota_bytes).and_then([&] {
    return user_copy_counts_.CheckRoom(options, uid, 1,
                                       kIdleCoflowMultiple * options.max_flow_count);
  });
}

void CopyStore::ReserveCopy(const CopyId& id, uint32_t uid, uint64_t size) {
  if (FindCopy(id) != nullptr || !reservations_.try_emplace(id, uid, size).second) return;
  user_copy_counts_.Add(uid);
  user_byte_counts_.Add(uid, size);
}

void CopyStore::CancelReservation(const CopyId& id) {
  const auto found = reservations_.find(id);
  if (found == reservations_.end()) return;
  const auto [uid, size] = found->second;
  user_copy_counts_.Remove(uid);
  user_byte_counts_.Remove(uid, size);
  reservations_.erase(found);
}

void CopyStore::Describe(CoflowListing& listing) const {
  if (listing.IsRunningOnly()) return;
  listing.VisitTable(sets_, [&](CoflowKey key, const std::map<HostId, CopySet>& sets) {
    if (is_sending_(key)) return;  // The sender reports those flows.
    CoflowReport* report = listing.AddReport(key, sets.begin()->second.spec);
    if (report == nullptr) return;
    for (const auto& [receiver, set] : sets) {
      if (set.outcome.HasEnded()) report->update = set.outcome.ToUpdate();
      report->outbound_flow_count += set.copies.size();
      report->outbound_bytes += set.total_size;
      report->sent_bytes += set.total_size;
    }
    // A restart forgets the outcome, until the receiver responds to a heartbeat.
    report->outcome_unknown = !IsTerminal(report->update.status);
  });
}

}  // namespace coflow
