#include "core/retention/copy_store.h"

#include "core/status/timing.h"

namespace coflow {
namespace {

// Most copies are released before this age, and so cost no heartbeat.
constexpr Duration kIdleCopyAge = 1s;
// A copy is spilled at this age, or at the former one if the memory quota is exceeded.
constexpr Duration kSpillAge = 10s;
constexpr size_t kKeysPerHeartbeat = 40;

}  // namespace

Group GetCopyGroup(CoflowKey key, HostId receiver, const Attempt& attempt) {
  const std::array<uint64_t, 4> fields{key, attempt.flow_id, receiver, attempt.checksum};
  return MakeGroup(HashFields(fields), GroupKind::kCopy);
}

CopyStore::CopySet::CopySet(CopyStore& store, CoflowKey key, HostId receiver,
                            const CoflowSpec& coflow_spec)
    : spec(coflow_spec), timer(store.services_.timers, [&store, key, receiver] {
        store.HandleTimeout(key, receiver);
      }) {}

CopyStore::CopySet* CopyStore::FindSet(CoflowKey key, HostId receiver) {
  const auto coflow = sets_.find(key);
  if (coflow == sets_.end()) return nullptr;
  const auto set = coflow->second.find(receiver);
  return set == coflow->second.end() ? nullptr : &set->second;
}

std::pair<CopyStore::Copy&, bool> CopyStore::InsertCopy(CoflowKey key, const CopyRecord& record) {
  CopySet& set = sets_[key]
                     .try_emplace(record.receiver, *this, key, record.receiver, record.spec)
                     .first->second;
  set.change_time = services_.now;
  set.spill_cursor = {};
  set.timer.SetIfEarlier(RoundUpToSecond(services_.now + kIdleCopyAge));
  const Attempt& attempt = record.attempt;
  const auto [entry, is_new] =
      set.copies.try_emplace({attempt.flow_id, attempt.checksum}, Copy{attempt.size});
  services_.metrics.held_copies += is_new;
  if (is_new) set.total_size += attempt.size;
  return {entry->second, is_new};
}

void CopyStore::AddSentCopy(CoflowKey key, const CopyRecord& record, PayloadRef payload) {
  const auto [copy, is_new] = InsertCopy(key, record);
  if (!is_new) return;
  if (!payload->IsOnDisk()) services_.metrics.copy_memory_bytes += copy.size;
  copy.payload = std::move(payload);
}

void CopyStore::AddLoggedCopy(CoflowKey key, const CopyRecord& record, Group group,
                              PayloadRef payload) {
  Copy& copy = InsertCopy(key, record).first;
  if (copy.group_key) return;
  if (copy.payload && !copy.payload->IsOnDisk()) services_.metrics.copy_memory_bytes -= copy.size;
  copy.payload = std::move(payload);
  copy.group_key = group.key;
  logged_bytes_ += copy.size;
}

PayloadRef CopyStore::SpillCopy(CoflowKey key, const CopyRecord& record, PayloadRef payload) {
  AddSentCopy(key, record, std::move(payload));
  Spill(key, record, InsertCopy(key, record).first);
  return FindPayload(key, record.receiver, record.attempt);
}

void CopyStore::Spill(CoflowKey key, const CopyRecord& record, Copy& copy) {
  if (copy.group_key || copy.payload->IsOnDisk() || log_.GetStore().GetWriteError()) return;
  const Group group = GetCopyGroup(key, record.receiver, record.attempt);
  copy.payload = log_.AppendRecord(group, record, std::move(copy.payload));
  copy.group_key = group.key;
  logged_bytes_ += copy.size;
  services_.metrics.copy_memory_bytes -= copy.size;
  ++services_.metrics.copies_spilled;
}

bool CopyStore::SpillSlice(CoflowKey key, HostId receiver, CopySet& set) {
  constexpr uint64_t kSpillSliceBytes = 1 << 20;
  const uint64_t end_bytes = logged_bytes_ + kSpillSliceBytes;
  auto entry = set.copies.lower_bound(set.spill_cursor);
  for (size_t count = 0;
       entry != set.copies.end() && count < kSliceSize / 4 && logged_bytes_ < end_bytes;
       ++entry, ++count) {
    auto& [id, copy] = *entry;
    Spill(key, {set.spec, receiver, {id.first, copy.size, id.second}}, copy);
  }
  set.spill_cursor = entry == set.copies.end() ? std::pair<FlowId, uint64_t>() : entry->first;
  return entry == set.copies.end();
}

void CopyStore::SpillAllCopies() {
  for (auto& [key, sets] : sets_) {
    for (auto& [receiver, set] : sets) {
      while (!SpillSlice(key, receiver, set)) {
      }
    }
  }
}

void CopyStore::HandleTimeout(CoflowKey key, HostId receiver) {
  // Spilled bytes delay the syncs that coflows wait for, so only a few are unsynced at a time.
  constexpr uint64_t kMaxUnsyncedSpillBytes = 2 << 20;
  constexpr Duration kSpillRetryDelay = 20ms;
  CopySet& set = *FindSet(key, receiver);
  const Time now = services_.now;
  if (!idle_sets_.contains(receiver)) monitor_.AddHost(receiver);
  idle_sets_[receiver].keys.insert(key);
  heartbeat_timer_.SetIfEarlier(now + services_.AddJitter(kIdleCopyAge));
  Store& store = log_.GetStore();
  const bool is_due = now >= set.change_time + kSpillAge ||
                      services_.metrics.copy_memory_bytes > services_.options.memory_quota_bytes;
  if (!is_due) return set.timer.Set(RoundUpToSecond(set.change_time + kSpillAge));
  if (store.GetWriteError()) return set.timer.Set(RoundUpToSecond(now + kSpillAge));
  if (store.GetUnsyncedBytes() > kMaxUnsyncedSpillBytes) {
    store.RequestSync();
    return set.timer.Set(now + services_.AddJitter(kSpillRetryDelay + sets_.size() * 10us));
  }
  if (!SpillSlice(key, receiver, set)) set.timer.Set(now + kSliceInterval);
}

PayloadRef CopyStore::FindPayload(CoflowKey key, HostId receiver, const Attempt& attempt) {
  const CopySet* set = FindSet(key, receiver);
  if (set == nullptr) return nullptr;
  const auto found = set->copies.find({attempt.flow_id, attempt.checksum});
  if (found == set->copies.end() || found->second.size != attempt.size) return nullptr;
  if (found->second.payload) return found->second.payload;
  return log_.GetStore().GetBlob(GetCopyGroup(key, receiver, attempt), attempt.flow_id,
                                 attempt.size);
}

std::optional<CopyRecord> CopyStore::TakeNextIdleCopy(HostId receiver, Position& position) {
  const auto idle = idle_sets_.find(receiver);
  if (idle == idle_sets_.end()) return std::nullopt;
  for (auto key = idle->second.keys.lower_bound(position.key); key != idle->second.keys.end();
       ++key) {
    const CopySet& set = *FindSet(*key, receiver);
    const auto next = *key == position.key && position.last_copy
                          ? set.copies.upper_bound(*position.last_copy)
                          : set.copies.begin();
    if (next == set.copies.end()) continue;
    position = {*key, next->first};
    return CopyRecord{
        set.spec, receiver, {next->first.first, next->second.size, next->first.second}};
  }
  return std::nullopt;
}

void CopyStore::EraseCopy(CoflowKey key, HostId receiver, FlowId flow_id, uint64_t checksum) {
  CopySet* set = FindSet(key, receiver);
  if (set == nullptr) return;
  const auto entry = set->copies.extract({flow_id, checksum});
  if (entry.empty()) return;
  const Copy& copy = entry.mapped();
  if (copy.group_key) {
    log_.GetStore().Drop(MakeGroup(*copy.group_key, GroupKind::kCopy));
    logged_bytes_ -= copy.size;
  } else if (!copy.payload->IsOnDisk()) {
    services_.metrics.copy_memory_bytes -= copy.size;
  }
  --services_.metrics.held_copies;
  set->total_size -= copy.size;
  if (!set->copies.empty()) return;
  sets_[key].erase(receiver);
  if (sets_[key].empty()) sets_.erase(key);
  if (const auto idle = idle_sets_.find(receiver); idle != idle_sets_.end()) {
    idle->second.keys.erase(key);
    if (!idle->second.keys.empty()) return;
    idle_sets_.erase(idle);
    monitor_.RemoveHost(receiver);
  }
}

void CopyStore::HandleReceipt(HostId receiver, const ReceiptFrame& frame) {
  if (frame.is_released) return EraseCopy(frame.key, receiver, frame.flow_id, frame.checksum);
  if (CopySet* set = FindSet(frame.key, receiver)) set->outcome.Merge(frame.outcome);
}

// The receivers take turns, so that each gets one heartbeat in an interval.
void CopyStore::SendHeartbeat() {
  if (idle_sets_.empty()) return;
  const size_t count = idle_sets_.size();
  heartbeat_timer_.Set(services_.now +
                       ComputeHeartbeatInterval(count, services_.options.host_loss_timeout) * 3 /
                           4 / count);
  const auto next = idle_sets_.lower_bound(next_receiver_);
  const HostId receiver = (next == idle_sets_.end() ? idle_sets_.begin() : next)->first;
  next_receiver_ = receiver + 1;
  SendHeldCopies(receiver);
}

void CopyStore::SendHeldCopies(HostId receiver) {
  IdleSets& idle = idle_sets_.at(receiver);
  idle.heartbeat_time = services_.now;
  HeldCopiesFrame frame{services_.now};
  auto key = idle.keys.lower_bound(idle.next_key);
  while (frame.keys.size() < std::min(idle.keys.size(), kKeysPerHeartbeat)) {
    if (key == idle.keys.end()) key = idle.keys.begin();
    frame.keys.push_back(*key++);
  }
  idle.next_key = frame.keys.back() + 1;
  if (services_.options.membership->Contains(receiver)) return transmitter_.Post(receiver, frame);
  // The cluster file may be wrong, so the copies of a removed receiver are not freed at once.
  EraseSets(receiver, frame.keys, services_.now - services_.options.copy_retention);
}

void CopyStore::HandleObsoleteCopies(HostId receiver, const ObsoleteCopiesFrame& frame) {
  const auto idle = idle_sets_.find(receiver);
  if (idle == idle_sets_.end() || frame.time != idle->second.heartbeat_time) return;
  // After an outage, more are likely to be obsolete.
  if (EraseSets(receiver, frame.keys, frame.time) && idle_sets_.contains(receiver))
    SendHeldCopies(receiver);
}

bool CopyStore::EraseSets(HostId receiver, std::span<const CoflowKey> keys, Time max_change_time) {
  size_t count = 0;
  for (const CoflowKey key : keys) {
    for (const CopySet* set = FindSet(key, receiver);
         set != nullptr && set->change_time < max_change_time && count < kSliceSize;
         set = FindSet(key, receiver), ++count) {
      const auto [flow_id, checksum] = set->copies.begin()->first;
      EraseCopy(key, receiver, flow_id, checksum);
    }
  }
  return count > 0;
}

bool CopyStore::IsFull() const {
  return logged_bytes_ >= services_.options.storage_quota_bytes ||
         services_.metrics.held_copies >= kIdleCoflowMultiple * services_.options.max_flow_count;
}

void CopyStore::Describe(CoflowListing& listing) const {
  if (listing.IsRunningOnly()) return;
  listing.VisitTable(sets_, [&](CoflowKey key, const std::map<HostId, CopySet>& sets) {
    CoflowReport* report = listing.AddReport(key, sets.begin()->second.spec);
    if (report == nullptr) return;
    for (const auto& [receiver, set] : sets) {
      if (set.outcome.HasEnded()) report->update = set.outcome.ToUpdate();
      report->outbound_flow_count += set.copies.size();
      report->outbound_bytes += set.total_size;
      report->sent_bytes += set.total_size;
    }
  });
}

}  // namespace coflow
