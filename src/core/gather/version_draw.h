// Draws a version by weight among those that cover a gather's shards best; see docs/shards.md.
#pragma once

#include "core/directory/shard_index.h"
#include "core/gather/replica_selector.h"

namespace coflow {

// The registrations that answer for one version: its own, and those of kAnyVersion.
class VersionReplicas {
 public:
  // `service` may be null.
  VersionReplicas(const ServiceEntry* service, std::string_view version);

  // Sorted, and possibly more than kMaxReplicaCount.
  [[nodiscard]] ReplicaList FindHosts(uint64_t shard_id) const;
  [[nodiscard]] size_t CountShards() const;

 private:
  const VersionEntry* own_ = nullptr;
  const VersionEntry* any_ = nullptr;
};

std::string DrawVersion(NodeServices& services, ReplicaSelector& selector,
                        const ServiceEntry& service, const GatherRequest& request);

}  // namespace coflow
