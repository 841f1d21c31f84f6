// Defers each Release until the client's earlier Reads of its coflow have finished. The node cannot
// do that alone: a Read that it has answered is repeated if the reply is lost or fails its
// checksums.
#pragma once

#include <absl/container/btree_set.h>

#include <tuple>
#include <vector>

#include "coflow/types.h"

namespace coflow {

// Requests are ordered by their ids.
class ReleaseQueue {
 public:
  // Returns true if the Read must wait, so that it does not overtake a deferred Release.
  bool AddRead(const CoflowSpec& spec, uint64_t request_id) {
    const Entry read{GetIdentity(spec), request_id};
    reads_.insert(read);
    awaited_reads_.insert(read);
    return HasEarlierEntry(deferred_, read) && deferred_.insert(read).second;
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
  absl::btree_set<Entry> awaited_reads_;  // Those of `reads_` that are not abandoned.
  absl::btree_set<Entry> deferred_;       // Releases, and the Reads that follow them.
};

}  // namespace coflow
