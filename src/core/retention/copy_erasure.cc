// How a CopyStore learns that copies are obsolete, and which evidence lets it erase them.
#include "core/retention/copy_store.h"

namespace coflow {
namespace {

constexpr size_t kKeysPerHeartbeat = 40;

}  // namespace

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
  on_heartbeat_(receiver);
}

std::vector<CoflowKey> CopyStore::TakeRoutineKeys(HostId receiver, size_t max_count) {
  IdleSets& idle = idle_sets_.at(receiver);
  std::vector<CoflowKey> keys;
  auto key = idle.keys.lower_bound(idle.next_key);
  while (keys.size() < std::min(idle.keys.size(), max_count)) {
    if (key == idle.keys.end()) key = idle.keys.begin();
    keys.push_back(*key++);
  }
  const CoflowKey first_key = std::exchange(idle.next_key, keys.back() + 1);
  // A receiver calls the copies of an unknown coflow obsolete, and an Offer may yet rely on them.
  std::erase_if(keys, is_sending_);
  // Each response costs the receiver a commit, and orphans can stay for days. They are named often
  // enough to find the record of a release.
  if (keys.empty() || !std::ranges::all_of(keys, [&](CoflowKey idle_key) {
        return IsOrphaned(idle_key, receiver);
      })) {
    return keys;
  }
  if (services_.now < idle.next_orphan_time) {
    idle.next_key = first_key;
    return {};
  }
  idle.next_orphan_time = services_.now + services_.options.retry_period / 8;
  return keys;
}

void CopyStore::SendHeldCopies(HostId receiver) {
  IdleSets& idle = idle_sets_.at(receiver);
  continuity_.LogDuePositions(receiver);
  if (!services_.options.membership->Contains(receiver)) {
    if (!services_.options.membership->IsRemoved(receiver)) return;
    // The review has skipped these, because this host was sending them.
    for (const CoflowKey key : ListUncheckedKeys(receiver, kSliceSize / 4))
      ApplyRemoval(key, receiver);
    return;
  }
  const std::vector<CoflowKey> unchecked_keys = ListUncheckedKeys(receiver, kKeysPerHeartbeat - 1);
  HeldCopiesFrame frame{.time = services_.now,
                        .keys = unchecked_keys.empty()
                                    ? TakeRoutineKeys(receiver, kKeysPerHeartbeat)
                                    : unchecked_keys,
                        .needs_mirror = idle.needs_mirror};
  if (frame.keys.empty()) return;
  // A response identifies its heartbeat only by the time.
  if (idle.heartbeat_time == services_.now && !idle.heartbeat_unchecked_keys.empty()) return;
  idle.heartbeat_unchecked_keys = unchecked_keys;
  idle.heartbeat_time = services_.now;
  idle.heartbeat_boot_id = peers_.GetBootId(receiver);
  for (size_t index = 0; index < frame.keys.size(); ++index) {
    const CopySet& set = *FindSet(frame.keys[index], receiver);
    const bool needs_outcome =
        !set.outcome.IsFinal(set.spec) && !IsOrphaned(frame.keys[index], receiver);
    frame.unknown_outcome_mask |= uint64_t{needs_outcome} << index;
  }
  if (!unchecked_keys.empty()) frame.keys.push_back(kSentinelKey);
  frame.evidence.positions = continuity_.ListEarlierPositions(receiver);
  transmitter_.Post(receiver, frame);
}

// The declaration may be a mistake, and can be undone. By then the receiver's witnesses may have
// erased its manifests.
void CopyStore::ApplyRemoval(CoflowKey key, HostId receiver) {
  const auto orphan = orphans_.GetEntries().find({key, receiver});
  if (services_.options.membership->IsRemoved(receiver)) {
    if (IsInCurrentGeneration(key, receiver)) continuity_.EndGeneration(receiver);
    MarkOrphaned(key, receiver, OrphanCause::kReceiverRemoved);
  } else if (orphan != orphans_.GetEntries().end() &&
             orphan->second.cause == OrphanCause::kReceiverRemoved) {
    orphans_.RemoveEntry({key, receiver});
  }
}

void CopyStore::HandleObsoleteCopies(HostId receiver, const ObsoleteCopiesFrame& frame) {
  const auto idle = idle_sets_.find(receiver);
  // The positions of a heartbeat were chosen for one incarnation.
  if (idle == idle_sets_.end() || frame.time != idle->second.heartbeat_time ||
      idle->second.heartbeat_boot_id != peers_.GetBootId(receiver)) {
    return;
  }
  idle->second.needs_mirror = frame.needs_mirror;
  // The receiver has recovered since its last Pong, and the next one starts a generation.
  if (const uint64_t continuity_id = frame.evidence.continuity_id;
      continuity_id != 0 && receiver != services_.options.host &&
      continuity_id != peers_.GetContinuityId(receiver)) {
    return peers_.ProbePeer(receiver, 0s);
  }
  continuity_.HandleResponse(receiver, frame);
  for (const auto& [key, outcome] : frame.outcomes) MergeOutcome(key, receiver, outcome);
  bool has_finished_checks = false;
  if (std::ranges::count(frame.keys, kSentinelKey) > 0) {
    for (const CoflowKey key : std::exchange(idle->second.heartbeat_unchecked_keys, {})) {
      if (std::ranges::count(frame.keys, key) == 0)
        has_finished_checks |= idle->second.unchecked_keys.erase(key) > 0;
    }
  }
  // After an outage, more are likely to be obsolete.
  const bool has_applied_verdicts = ApplyVerdicts(receiver, frame);
  if (idle_sets_.contains(receiver) &&
      (has_applied_verdicts || (has_finished_checks && HasUncheckedSets(receiver)))) {
    SendHeldCopies(receiver);
  }
}

bool CopyStore::ApplyVerdicts(HostId receiver, const ObsoleteCopiesFrame& frame) {
  size_t count = 0;
  uint64_t key_bit = 1;
  for (const CoflowKey key : frame.keys) {
    const uint64_t bit = std::exchange(key_bit, key_bit << 1);
    const CopySet* set = FindSet(key, receiver);
    if (set == nullptr || set->change_time >= frame.time || count >= kSliceSize) continue;
    const bool is_pending = (frame.pending_release_mask & bit) != 0;
    const bool is_released = is_pending || (frame.evidence.release_mask & bit) != 0;
    // A copy for this host itself is no second copy; see SentCoflow::HasTemporaryCopy.
    if (is_released || receiver == services_.options.host ||
        ((frame.evidence.orphan_mask & bit) == 0 && IsInCurrentGeneration(key, receiver))) {
      count += EraseSetSlice(key, receiver, kSliceSize - count, /*needs_tombstones=*/is_pending);
    } else if (const HostId lead = set->spec.lead;
               MayRepeatLostSend(*set) && lead != services_.options.host &&
               services_.options.membership->Contains(lead) &&
               peers_.GetLastHeardTime(lead) <= set->change_time) {
      peers_.ProbePeer(lead, 1s);  // It may have restarted before it created the spec.
      if (services_.now > set->change_time + services_.options.host_loss_timeout)
        FinishCheck(key, receiver);
    } else if (!IsOrphaned(key, receiver)) {
      count += MarkOrphaned(key, receiver, OrphanCause::kUnknownToReceiver);
    }
  }
  return count > 0;
}

size_t CopyStore::EraseSetSlice(CoflowKey key, HostId receiver, size_t max_count,
                                bool needs_tombstones) {
  size_t count = 0;
  for (const CopySet* set = FindSet(key, receiver); set != nullptr && count < max_count;
       set = FindSet(key, receiver), ++count) {
    const auto& [copy_key, copy] = *set->copies.begin();
    if (needs_tombstones) tombstones_.LogTombstone({receiver, key}, copy.group_key);
    EraseCopy({key, receiver, copy_key.first, copy_key.second});
  }
  return count;
}

void CopyStore::HandleReceipt(HostId receiver, const ReceiptFrame& frame) {
  CopySet* set = FindSet(frame.key, receiver);
  if (set == nullptr) return;
  const CopyId id{frame.key, receiver, frame.flow_id, frame.checksum};
  const bool is_accepted = frame.result == AttemptResult::kAccepted;
  if (frame.is_released) {
    if (is_accepted || frame.result == AttemptResult::kMoved) return EraseCopy(id);
    // Only the response to a heartbeat shows that a receiver without a record has lost none.
    if (frame.result != AttemptResult::kPending || frame.outcome.IsFailure(set->spec))
      EraseUnusedCopy(id);
    return;
  }
  set->outcome.Merge(frame.outcome);
  set->has_success_receipt |= frame.outcome.IsSuccess();
  if (!is_accepted) return;
  ConfirmCopies(frame.key, receiver);
  continuity_.AddPosition(receiver, frame.log_sequence);
}

void CopyStore::HandleHandover(HostId receiver, const CopyHandoverFrame& frame) {
  const CopySet* set = FindSet(frame.key, receiver);
  if (set == nullptr || set->change_time >= frame.time) return;
  const CopyId id = MakeCopyId(frame.key, receiver, frame.attempt);
  if (frame.has_evidence) return EraseCopy(id);
  if (IsInCurrentGeneration(frame.key, receiver)) return EraseUnusedCopy(id);
  MarkOrphaned(frame.key, receiver, OrphanCause::kUnknownToReceiver);
}

void CopyStore::EraseUnusedCopy(const CopyId& id) {
  if (IsInCurrentGeneration(id.key, id.receiver) &&
      continuity_.ListEarlierPositions(id.receiver).empty()) {
    EraseCopy(id);
  }
}

size_t CopyStore::EraseUnusedSlice(CoflowKey key, HostId receiver, size_t max_count) {
  if (!IsReceiverContinuous(key, receiver) || FindSet(key, receiver)->outcome.IsSuccess()) return 0;
  return EraseSetSlice(key, receiver, max_count);
}

bool CopyStore::IsReceiverContinuous(CoflowKey key, HostId receiver) {
  return IsInCurrentGeneration(key, receiver) && continuity_.ExportState(receiver) &&
         continuity_.ListEarlierPositions(receiver).empty();
}

bool CopyStore::MayRepeatLostSend(const CopySet& set) const {
  return set.is_unconfirmed_send && continuity_.MayPrecedeDirectory(set.spec);
}

bool CopyStore::IsInCurrentGeneration(CoflowKey key, HostId receiver) {
  const CopySet* set = FindSet(key, receiver);
  return set != nullptr && set->generation == continuity_.GetGeneration(receiver) &&
         !MayRepeatLostSend(*set);
}

bool CopyStore::IsFirstSetInCurrentGeneration(HostId receiver) {
  return IsInCurrentGeneration(keys_by_receiver_.lower_bound({receiver, 0})->second, receiver);
}

void CopyStore::ConfirmCopies(CoflowKey key, HostId receiver) {
  CopySet* set = FindSet(key, receiver);
  if (set == nullptr) return;
  set->generation = continuity_.GetGeneration(receiver);
  set->is_unconfirmed_send = false;
  FinishCheck(key, receiver);
  if (IsOrphaned(key, receiver)) orphans_.RemoveEntry({key, receiver});
}

void CopyStore::MarkUnconfirmed(CoflowKey key, HostId receiver) {
  if (CopySet* set = FindSet(key, receiver)) set->is_unconfirmed_send = true;
}

bool CopyStore::MarkOrphaned(CoflowKey key, HostId receiver, OrphanCause cause) {
  CopySet* set = receiver == services_.options.host ? nullptr : FindSet(key, receiver);
  if (set == nullptr) return false;
  if (cause == OrphanCause::kUnknownToReceiver) set->generation = 0;
  FinishCheck(key, receiver);
  deferred_removals_.erase({receiver, key});
  orphans_.AddEntry({key, receiver}, cause);
  orphans_.SetSize({key, receiver}, set->copies.size(), set->total_size);
  return true;
}

// The partner evaluates MayRepeatLostSend itself, because a contact with the lead can end that
// doubt.
std::optional<ReceiverState> CopyStore::ExportReceiverState(CoflowKey key, HostId receiver) {
  const CopySet* set = FindSet(key, receiver);
  if (set == nullptr || set->generation != continuity_.GetGeneration(receiver)) return std::nullopt;
  return continuity_.ExportState(receiver);
}

}  // namespace coflow
