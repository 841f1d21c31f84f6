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
  void AddRead(const CoflowSpec& spec, uint64_t request_id) {
    reads_.emplace(GetIdentity(spec), request_id);
  }
  // Returns false if the Release need not wait.
  bool DeferRelease(const CoflowSpec& spec, uint64_t request_id) {
    const Entry release{GetIdentity(spec), request_id};
    return HasEarlierRead(release) && releases_.insert(release).second;
  }
  // Removes a Read or a Release, and returns the ids of the Releases that no longer wait.
  std::vector<uint64_t> RemoveRequest(const CoflowSpec& spec, uint64_t request_id) {
    const Identity coflow = GetIdentity(spec);
    reads_.erase({coflow, request_id});
    releases_.erase({coflow, request_id});
    std::vector<uint64_t> release_ids;
    auto release = releases_.lower_bound({coflow, 0});
    while (release != releases_.end() && release->first == coflow && !HasEarlierRead(*release)) {
      release_ids.push_back(release->second);
      release = releases_.erase(release);
    }
    return release_ids;
  }

  // Removes the Releases that wait for the Read `request_id`, and returns their ids.
  std::vector<uint64_t> TakeLaterReleases(const CoflowSpec& spec, uint64_t request_id) {
    const Identity coflow = GetIdentity(spec);
    std::vector<uint64_t> release_ids;
    auto release = releases_.upper_bound({coflow, request_id});
    for (; release != releases_.end() && release->first == coflow;
         release = releases_.erase(release))
      release_ids.push_back(release->second);
    return release_ids;
  }

 private:
  using Identity = std::tuple<CoflowId, HostId, BootId, uint64_t>;
  using Entry = std::pair<Identity, uint64_t>;  // With the request id.

  static Identity GetIdentity(const CoflowSpec& spec) {
    return {spec.id, spec.lead, spec.lead_boot_id, spec.rank};
  }
  [[nodiscard]] bool HasEarlierRead(const Entry& release) const {
    const auto read = reads_.lower_bound({release.first, 0});
    return read != reads_.end() && *read < release;
  }

  absl::btree_set<Entry> reads_;
  absl::btree_set<Entry> releases_;
};

}  // namespace coflow
