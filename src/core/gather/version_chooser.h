// Chooses the one version of its service that a gather by shard id uses; see docs/shards.md.
#pragma once

#include "core/directory/shard_index.h"
#include "core/gather/replica_selector.h"

namespace coflow {

// Returns the version whose registrations answer `request`: the caller's, that of `tree_version`,
// or one that is drawn by weight among those that cover the most shards. Fails if a version is
// given that no host serves. `service` is null if no host serves any, and `key` is its versionless
// key.
Result<std::string> ChooseVersion(NodeServices& services, ReplicaSelector& selector,
                                  const ServiceEntry* service, ServiceKey key,
                                  const GatherRequest& request, const TreeVersion& tree_version);

}  // namespace coflow
