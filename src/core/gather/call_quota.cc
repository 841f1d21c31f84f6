#include "core/gather/call_quota.h"

#include "base/error.h"

namespace coflow {
namespace {

// Sent replies leave the rest of memory_quota to the rest of the process and to free heap pages.
constexpr double kRetainedQuotaShare = 0.75;
// Other roles do not displace this share while it fits, so that a lost reply can be sent again.
constexpr double kMinRetainedQuotaShare = 0.125;
// Bounds the work of EvictFinishedCalls when many replies are still being sent. It skips more calls
// for more bytes, so that it has seen every call before the rest of the quota is used up.
constexpr uint64_t kMinSkippedCallCount = 64;
constexpr uint64_t kBytesPerSkippedCall = CallTable::kCallOverheadBytes / 4;

}  // namespace

Result<> CallQuota::CheckUnansweredShare(uint32_t uid) const {
  const NodeOptions& options = services_.options;
  const auto is_below_share = [&](const CallUsage& usage) {
    return usage.unanswered_count == 0 ||
           usage.unanswered_count < options.user_quota_share * options.max_coflow_count;
  };
  if (is_below_share(calls_.GetUsage()) || is_below_share(calls_.GetUsage(uid))) return {};
  return MakeError(
      ErrorCode::kResourceExhausted,
      "host {} has {} unanswered calls of uid {}, which is its user_quota_share {} of the limit {}",
      options.host, calls_.GetUsage(uid).unanswered_count, uid, options.user_quota_share,
      options.max_coflow_count);
}

Result<> CallQuota::MakeRoomForCall(uint32_t uid, uint64_t request_size) {
  if (MakeRoom(uid, 1, request_size)) return {};
  return MakeError(ErrorCode::kResourceExhausted,
                   "host {} already has {} unfinished calls with {} bytes, and uses {} of "
                   "memory_quota_bytes {}; the calls and requests of uid {} take {} bytes, and "
                   "user_quota_share is {}",
                   services_.options.host, calls_.GetUsage().call_count, calls_.GetPayloadBytes(),
                   services_.memory.GetUsedBytes(), services_.memory.quota_bytes, uid,
                   GetUserBytes(uid), services_.options.user_quota_share);
}

Result<> CallQuota::MakeRoomForReply(uint32_t uid, uint64_t reply_size) {
  if (MakeRoom(uid, 0, reply_size)) return {};
  return MakeError(ErrorCode::kResourceExhausted,
                   "a reply of {} bytes exceeds what memory_quota leaves on host {}, which holds "
                   "{} bytes of other calls",
                   reply_size, services_.options.host, calls_.GetPayloadBytes());
}

void CallQuota::Poll() {
  if (services_.memory.GetReassemblyBytes() > 0) MakeRoom(/*uid=*/0, /*call_count=*/0, /*size=*/0);
  const Call* candidate = calls_.GetEvictionCandidate();
  services_.memory.can_evict_calls = candidate != nullptr && !responder_.IsUnfinished(*candidate);
}

bool CallQuota::IsUncontended(size_t call_count, uint64_t new_bytes) const {
  const NodeOptions& options = services_.options;
  const MemoryBudget& memory = services_.memory;
  return calls_.GetUsage().call_count + call_count <= options.max_coflow_count &&
         memory.GetUsedBytes() + new_bytes <
             std::min(kRetainedQuotaShare, options.user_quota_share) * memory.quota_bytes;
}

bool CallQuota::MakeRoom(uint32_t uid, size_t call_count, uint64_t size) {
  const uint64_t new_bytes =
      CallTable::EstimateMemoryBytes(size) + call_count * CallTable::kCallOverheadBytes;
  return IsUncontended(call_count, new_bytes) ||
         EvictFinishedCalls(uid, call_count, size, new_bytes);
}

[[gnu::noinline]] bool CallQuota::EvictFinishedCalls(uint32_t uid, size_t call_count, uint64_t size,
                                                     uint64_t new_bytes) {
  const NodeOptions& options = services_.options;
  const MemoryBudget& memory = services_.memory;
  const CallUsage& total = calls_.GetUsage();
  const auto fits = [&] {
    return total.call_count + call_count <= options.max_coflow_count && memory.HasRoom(new_bytes);
  };
  const auto can_retain = [&] {
    return memory.GetUsedBytes() + new_bytes <= kRetainedQuotaShare * memory.quota_bytes ||
           memory.call_bytes + new_bytes <= kMinRetainedQuotaShare * memory.quota_bytes;
  };
  const uint64_t max_skipped_count = kMinSkippedCallCount + size / kBytesPerSkippedCall;
  const uint64_t share_bytes = GetUserLimit(options, memory.quota_bytes);
  // Only replies may exceed the share, because those can be evicted for another user.
  if (call_count > 0 &&
      calls_.GetUsage(uid).unanswered_bytes + router_.GetDownloadBytes(uid) >= share_bytes) {
    return false;
  }
  const auto exceeds_user_limit = [&] {
    // Reassembly evicts no unsent reply, so it keeps a quarter of the rest.
    const uint64_t max_user_bytes = memory.quota_bytes - (memory.quota_bytes - share_bytes) / 4;
    return GetUserBytes(uid) >= share_bytes && GetUserBytes(uid) + new_bytes > max_user_bytes;
  };
  // An evicted call may have to run again, so an unsent reply only makes room for a refused one.
  const auto can_evict = [&](const Call& call) {
    if (!responder_.IsUnfinished(call)) return true;
    return new_bytes > 0 && (!fits() || exceeds_user_limit()) &&
           (call.spec.owner_uid == uid || GetUserBytes(uid) < share_bytes) &&
           responder_.IsAbandoned(call);
  };
  for (uint64_t skipped_count = 0; !fits() || !can_retain();) {
    if (skipped_count >= std::min(total.call_count - total.unanswered_count, max_skipped_count)) {
      if (new_bytes == 0) return fits();
      if (exceeds_user_limit()) return false;
      router_.EvictRelayedPayloads(new_bytes);
      const bool is_below_count_share =
          calls_.GetUsage(uid).call_count < GetUserLimit(options, options.max_coflow_count);
      if (GetUserBytes(uid) < share_bytes)
        EvictExcessReplies(is_below_count_share ? call_count : 0, new_bytes);
      return fits();
    }
    if (Call& call = *calls_.GetEvictionCandidate(); can_evict(call)) {
      EvictCall(call);
    } else {
      ++skipped_count;
      calls_.SkipEvictionCandidate();
    }
  }
  return true;
}

void CallQuota::EvictExcessReplies(size_t call_count, uint64_t size) {
  const NodeOptions& options = services_.options;
  const uint64_t share_bytes = GetUserLimit(options, services_.memory.quota_bytes);
  const uint64_t share_count = GetUserLimit(options, options.max_coflow_count);
  const auto has_excess = [&](uint32_t uid) {
    const CallUsage usage = calls_.GetUsage(uid);
    const bool has_excess_bytes =
        !services_.memory.HasRoom(size) && GetUserBytes(uid) > share_bytes;
    const bool has_excess_calls =
        calls_.GetUsage().call_count + call_count > options.max_coflow_count &&
        usage.call_count > share_count;
    return (has_excess_bytes || has_excess_calls) && usage.call_count > usage.unanswered_count;
  };
  while (std::ranges::any_of(calls_.GetUsages(),
                             [&](const auto& entry) { return has_excess(entry.first); })) {
    Call& call = *calls_.GetEvictionCandidate();
    if (!has_excess(call.spec.owner_uid)) {
      calls_.SkipEvictionCandidate();
      continue;
    }
    if (responder_.IsUnfinished(call)) {
      responder_.SendError(
          call.spec.lead, call.key,
          {ErrorCode::kResourceExhausted,
           fmt::format(
               "host {} evicted the reply for another user, because the calls of uid {} exceed "
               "user_quota_share {} of memory_quota_bytes {} or max_coflow_count {}",
               options.host, call.spec.owner_uid, options.user_quota_share,
               services_.memory.quota_bytes, options.max_coflow_count)});
    }
    EvictCall(call);
  }
}

void CallQuota::EvictCall(Call& call) {
  if (services_.now < call.deadline) ++services_.metrics.calls_evicted;
  responder_.RemoveTransfer(call);
  calls_.Erase(call);
}

}  // namespace coflow
