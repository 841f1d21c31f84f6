// How a CopyStore finds all its orphans after a start, a reload or a new generation. The routine
// heartbeats would take minutes to name every coflow.
#include "core/retention/copy_store.h"

namespace coflow {

void CopyStore::HandleMembership() {
  const std::set<HostId>& removed_hosts = services_.options.membership->removed_hosts;
  for (const auto& [receiver, copy_count] : copy_counts_) {
    if (!applied_removed_hosts_ ||
        applied_removed_hosts_->contains(receiver) != removed_hosts.contains(receiver)) {
      StartReview(receiver);
    }
  }
  applied_removed_hosts_ = removed_hosts;
}

void CopyStore::HandleNewGeneration(HostId receiver) {
  // The end of the removal starts a review.
  if (copy_counts_.contains(receiver) && !services_.options.membership->IsRemoved(receiver))
    StartReview(receiver);
}

void CopyStore::StartReview(HostId receiver) {
  if (receiver == services_.options.host) return;
  review_cursors_[receiver] = 0;
  review_timer_.SetIfEarlier(services_.now);
}

void CopyStore::ReviewSlice() {
  for (size_t count = 0; !review_cursors_.empty(); ++count) {
    if (count == kSliceSize / 4) return review_timer_.Set(services_.now + kSliceInterval);
    const auto [receiver, cursor] = *review_cursors_.begin();
    const auto entry = keys_by_receiver_.lower_bound({receiver, cursor});
    if (entry == keys_by_receiver_.end() || entry->first != receiver ||
        entry->second == kSentinelKey) {
      review_cursors_.erase(receiver);
      if (peers_.GetBootId(receiver) != 0 && HasUncheckedSets(receiver)) SendHeldCopies(receiver);
      continue;
    }
    const CoflowKey key = entry->second;
    review_cursors_[receiver] = key + 1;
    deferred_removals_.erase({receiver, key});
    if (!is_sending_(key) || IsOrphaned(key, receiver)) {
      ApplyRemoval(key, receiver);
    } else if (services_.options.membership->IsRemoved(receiver)) {
      deferred_removals_.emplace(receiver, key);
    }
    QueueCheck(key, receiver);
  }
}

void CopyStore::QueueCheck(CoflowKey key, HostId receiver) {
  const auto idle = idle_sets_.find(receiver);
  if (idle == idle_sets_.end() || receiver == services_.options.host) return;
  if ((services_.options.membership->IsRemoved(receiver) ||
       !IsInCurrentGeneration(key, receiver)) &&
      !IsOrphaned(key, receiver) && idle->second.keys.contains(key)) {
    idle->second.unchecked_keys.insert(key);
  }
}

void CopyStore::FinishCheck(CoflowKey key, HostId receiver) {
  if (const auto idle = idle_sets_.find(receiver); idle != idle_sets_.end())
    idle->second.unchecked_keys.erase(key);
}

std::vector<CoflowKey> CopyStore::ListUncheckedKeys(HostId receiver, size_t max_count) const {
  std::vector<CoflowKey> keys;
  const auto idle = idle_sets_.find(receiver);
  if (idle == idle_sets_.end()) return keys;
  for (const CoflowKey key : idle->second.unchecked_keys) {
    if (keys.size() == max_count) break;
    if (!is_sending_(key)) keys.push_back(key);
  }
  return keys;
}

std::vector<HostId> CopyStore::ListReceiversInReview() const {
  std::vector<HostId> receivers;
  for (const auto& [receiver, copy_count] : copy_counts_) {
    const bool expects_verdicts =
        services_.options.membership->IsRemoved(receiver) || !monitor_.IsSilent(receiver);
    // The first contact can start a generation.
    const bool awaits_contact = receiver != services_.options.host &&
                                services_.options.membership->Contains(receiver) &&
                                idle_sets_.contains(receiver) && peers_.GetBootId(receiver) == 0;
    const auto deferred = deferred_removals_.lower_bound({receiver, 0});
    if (review_cursors_.contains(receiver) ||
        (deferred != deferred_removals_.end() && deferred->first == receiver) ||
        (expects_verdicts && (awaits_contact || HasUncheckedSets(receiver)))) {
      receivers.push_back(receiver);
    }
  }
  return receivers;
}

}  // namespace coflow
