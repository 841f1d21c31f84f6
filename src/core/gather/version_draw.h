// Draws a version by weight among those that cover a gather's shards best; see docs/shards.md.
#pragma once

#include "core/directory/directory.h"
#include "core/gather/replica_selector.h"

namespace coflow {

bool HasUnsuspectedHost(const Directory& directory, const VersionEntry& version);

// The registrations that answer for one version: its own, and those of kAnyVersion on the
// hosts that match them with it.
class VersionReplicas {
 public:
  // `service` may be null.
  VersionReplicas(const PublishedHosts& hosts, const ServiceEntry* service,
                  std::string_view version);

  // Sorted, and possibly more than kMaxReplicaCount.
  [[nodiscard]] ReplicaList FindHosts(uint64_t shard_id) const;
  [[nodiscard]] size_t CountShards() const;

 private:
  [[nodiscard]] bool MatchesAnyVersion(HostId host) const;

  const PublishedHosts& hosts_;
  const VersionEntry* own_ = nullptr;
  const VersionEntry* any_ = nullptr;
};

// The versions of one service, as one gather by id sees them.
class VersionDraw {
 public:
  struct Outcome {
    std::string version;
    VersionFinality finality = VersionFinality::kFinal;
  };

  VersionDraw(NodeServices& services, const Directory& directory, ReplicaSelector& selector,
              const ServiceEntry& service, const GatherRequest& request);

  [[nodiscard]] Outcome Draw() const;
  // The distinct shards of the gather that `version` has on hosts that respond.
  [[nodiscard]] size_t GetReachableCount(std::string_view version) const;

 private:
  // Only the versions with the highest coverage take part in the draw.
  struct Coverage {
    // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison.
    auto operator<=>(const Coverage&) const = default;

    bool has_weight = false;
    // `reachable_count`, and as many of the version's other shards as the siblings probably need.
    size_t tree_count = 0;
    // These three are of the gather's distinct shards.
    size_t reachable_count = 0;  // Some host has not been found silent.
    size_t served_count = 0;
    size_t verified_count = 0;  // Such a host has also had a handshake.
    // These two are only for a nested gather.
    size_t total_count = 0;
    bool is_propagated = false;
  };
  struct Candidate {
    const std::string* name = nullptr;
    const VersionEntry* entry = nullptr;
    Coverage coverage;
  };

  [[nodiscard]] const Candidate& FindBest() const {
    return *std::ranges::max_element(candidates_, {}, &Candidate::coverage);
  }
  void AddSiblingCoverage(size_t sibling_shard_count);

  NodeServices& services_;
  const GatherRequest& request_;
  std::vector<Candidate> candidates_;
};

}  // namespace coflow
