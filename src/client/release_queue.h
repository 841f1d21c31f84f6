// Defers each Release until the client's earlier Reads of its coflow have finished. The node cannot
// do that alone: a Read that it has answered is repeated if the reply is lost or fails its
// checksums.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>
#include <tuple>
#include <vector>

#include "coflow/types.h"

namespace coflow {

// Requests are ordered by their ids.
class ReleaseQueue {
 public:
  // Returns true if the Read must wait, so that it does not overtake a deferred Release.
  bool AddRead(const CoflowSpec& spec, uint64_t request_id, bool can_wait) {
    const Entry read{GetIdentity(spec), request_id};
    reads_.insert(read);
    awaited_reads_.insert(read);
    return can_wait && HasEarlierEntry(deferred_, read) && deferred_.insert(read).second;
  }
  // Returns false if the Release need not wait.
  bool DeferRelease(const CoflowSpec& spec, uint64_t request_id) {
    const Entry release{GetIdentity(spec), request_id};
    return HasEarlierEntry(awaited_reads_, release) && deferred_.insert(release).second;
  }
  // The job no longer wants the result of this Read, so a later Release need not wait for it. One
  // that is already deferred was issued in the expectation of that result, and goes on waiting.
  void AbandonRead(const CoflowSpec& spec, uint64_t request_id) {
    const Entry read{GetIdentity(spec), request_id};
    awaited_reads_.erase(read);
    const auto next = deferred_.lower_bound(read);
    if (next == deferred_.end() || next->first != read.first) reads_.erase(read);
  }
  // Removes a Read or a Release, and returns the ids of the requests that no longer wait.
  std::vector<uint64_t> RemoveRequest(const CoflowSpec& spec, uint64_t request_id) {
    const Identity coflow = GetIdentity(spec);
    reads_.erase({coflow, request_id});
    awaited_reads_.erase({coflow, request_id});
    deferred_.erase({coflow, request_id});
    std::vector<uint64_t> request_ids;
    auto next = deferred_.lower_bound({coflow, 0});
    while (next != deferred_.end() && next->first == coflow &&
           (reads_.contains(*next) || !HasEarlierEntry(reads_, *next))) {
      request_ids.push_back(next->second);
      next = deferred_.erase(next);
    }
    return request_ids;
  }

  // Removes the Releases that wait for the Read `request_id`, and returns their ids.
  std::vector<uint64_t> TakeLaterReleases(const CoflowSpec& spec, uint64_t request_id) {
    const Identity coflow = GetIdentity(spec);
    std::vector<uint64_t> release_ids;
    auto next = deferred_.upper_bound({coflow, request_id});
    for (; next != deferred_.end() && next->first == coflow; ++next) {
      if (!reads_.contains(*next)) release_ids.push_back(next->second);
    }
    for (const uint64_t release_id : release_ids) deferred_.erase({coflow, release_id});
    return release_ids;
  }

  // A Release is *pending* from its deferral until its result.
  void AddPendingRelease(const CoflowSpec& spec, uint64_t request_id, uint64_t flow_count) {
    pending_releases_[{GetIdentity(spec), request_id}] = flow_count;
    pending_flow_counts_[GetIdentity(spec)] += flow_count;
  }
  // Returns false if the request was not a pending Release.
  bool RemovePendingRelease(const CoflowSpec& spec, uint64_t request_id) {
    const Identity coflow = GetIdentity(spec);
    const auto release = pending_releases_.extract({coflow, request_id});
    if (!release) return false;
    if ((pending_flow_counts_[coflow] -= release.mapped()) == 0) pending_flow_counts_.erase(coflow);
    return true;
  }
  [[nodiscard]] uint64_t GetPendingFlowCount(const CoflowSpec& spec) const {
    const auto found = pending_flow_counts_.find(GetIdentity(spec));
    return found == pending_flow_counts_.end() ? 0 : found->second;
  }
  // The id of the coflow's last pending Release before `request_id`.
  [[nodiscard]] std::optional<uint64_t> FindPendingRelease(const CoflowSpec& spec,
                                                           uint64_t request_id) const {
    const Identity coflow = GetIdentity(spec);
    auto found = pending_releases_.lower_bound({coflow, request_id});
    if (found == pending_releases_.begin() || (--found)->first.first != coflow) return std::nullopt;
    return found->first.second;
  }

 private:
  using Identity = std::tuple<CoflowId, HostId, BootId, uint64_t>;
  using Entry = std::pair<Identity, uint64_t>;  // With the request id.

  static Identity GetIdentity(const CoflowSpec& spec) {
    return {spec.id, spec.lead, spec.lead_boot_id, spec.rank};
  }
  static bool HasEarlierEntry(const absl::btree_set<Entry>& entries, const Entry& entry) {
    const auto first = entries.lower_bound({entry.first, 0});
    return first != entries.end() && *first < entry;
  }

  absl::btree_set<Entry> reads_;
  absl::btree_set<Entry> awaited_reads_;               // Those of `reads_` that are not abandoned.
  absl::btree_set<Entry> deferred_;                    // Releases, and the Reads that follow them.
  absl::btree_map<Entry, uint64_t> pending_releases_;  // With their flow counts.
  absl::btree_map<Identity, uint64_t> pending_flow_counts_;
};

}  // namespace coflow
