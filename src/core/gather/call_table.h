// Holds this host's calls until their deadlines, and counts them in their users' quotas.
//
// A call whose reply has left only holds memory. It has no timer, and expires together with the
// others whose deadlines are in the same interval, in a wake-up that usually has another cause.
// See journal/run-to-completion.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <map>

#include "core/gather/call.h"
#include "core/gather/expired_calls.h"

namespace coflow {

// What the calls of one user, or of all users, take of a host's limits.
struct CallUsage {
  uint64_t call_count = 0;
  uint64_t unanswered_count = 0;
  uint64_t memory_bytes = 0;
  uint64_t unanswered_bytes = 0;  // A part of `memory_bytes`.
};

class CallTable {
 public:
  // The memory of a call's entries in the tables of this class and of MessageSender.
  static constexpr uint64_t kCallOverheadBytes = 2048;
  // The allocator's size classes, or a container's spare capacity, add up to a quarter.
  static constexpr uint64_t EstimateMemoryBytes(uint64_t payload_size) {
    return payload_size + payload_size / 4;
  }

  explicit CallTable(NodeServices& services) : services_(services) {}

  [[nodiscard]] Call* Find(CallKey key) const {
    const auto found = calls_.find(key);
    return found == calls_.end() ? nullptr : found->second.get();
  }
  // See ExpiredCalls::Contains.
  [[nodiscard]] bool HasExpired(const GatherId& gather, Time deadline) const {
    return expired_calls_.Contains(gather, deadline);
  }
  // Prefetches what Find, HasExpired and Add need.
  void PrefetchNewCall(HostId lead, CallKey key) const;
  // Adds a waiting call. The caller must set its deadline, and then call Schedule.
  Call& Add(CallKey key, const CoflowSpec& spec, PayloadRef request);
  void SetPayload(Call& call, PayloadRef payload);
  // Leaves kWaiting or kRunning, and drops the request.
  void Finish(Call& call, CallState state);
  // Requires a finished call without a transfer.
  void Erase(Call& call);

  // Call after each change of the call's state, deadline, ack time or transfer.
  void Schedule(Call& call);
  // Returns a call that has reached its ack time or its deadline, or null. It needs Schedule or
  // Erase afterwards.
  Call* TakeDueCall();
  // When to call TakeDueCall at the latest.
  [[nodiscard]] Time GetNextTimeout() const;

  // The finished call that is the next candidate for an eviction, or null.
  [[nodiscard]] Call* GetEvictionCandidate() const { return finished_calls_.GetFront(); }
  void SkipEvictionCandidate() { finished_calls_.MoveToBack(*finished_calls_.GetFront()); }
  // A call whose reply may not have left, or null. Once skipped, it returns only after a Schedule.
  [[nodiscard]] Call* GetSendingCall() const { return sending_calls_.GetFront(); }
  void SkipSendingCall() { sending_calls_.GetFront()->retention_link.Unlink(); }

  [[nodiscard]] const CallUsage& GetUsage() const { return total_usage_; }
  [[nodiscard]] CallUsage GetUsage(uint32_t uid) const;
  [[nodiscard]] const absl::node_hash_map<uint32_t, CallUsage>& GetUsages() const {
    return usages_;
  }
  [[nodiscard]] uint64_t GetPayloadBytes() const { return payload_bytes_; }
  void ListHotState(CacheLineList& list) const;

 private:
  CallUsage& GetOrCreateUsage(uint32_t uid);
  // Replaces `old_share` of the call in the usages with `new_share`.
  void ChangeUsage(Call& call, const CallUsage& old_share, const CallUsage& new_share);

  NodeServices& services_;
  TimerQueue timers_;
  Call* due_call_ = nullptr;  // Set by a timer.
  IntrusiveList<Call, &Call::eviction_link> finished_calls_;
  IntrusiveList<Call, &Call::retention_link> sending_calls_;
  // By the end of the interval of their deadlines. A list can be empty.
  std::map<Time, IntrusiveList<Call, &Call::retention_link>> retained_calls_;
  CallUsage total_usage_;
  uint64_t payload_bytes_ = 0;
  // The entry of `usages_` that was last used. It stays while its user has no call.
  std::pair<const uint32_t, CallUsage>* last_usage_ = nullptr;
  absl::flat_hash_map<CallKey, std::unique_ptr<Call>> calls_;
  std::vector<std::unique_ptr<Call>> spare_calls_;
  ExpiredCalls expired_calls_;
  absl::node_hash_map<uint32_t, CallUsage> usages_;  // By uid.
};

}  // namespace coflow
