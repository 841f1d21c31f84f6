// Chooses the one version of its service that a gather by shard id uses; see docs/shards.md.
#pragma once

#include "core/directory/shard_index.h"
#include "core/gather/replica_selector.h"

namespace coflow {

// Returns the version whose registrations answer `request`, and records it in `tree_version`. That
// is the caller's, the one to which the tree binds the service, or else one that is drawn by weight
// among those that cover the most shards. A gather by id fails if no host serves it. `service` is
// null if no host serves any, and `key` is its versionless key.
Result<std::string> ChooseVersion(NodeServices& services, ReplicaSelector& selector,
                                  const ServiceEntry* service, ServiceKey key,
                                  const GatherRequest& request, TreeVersion& tree_version);

}  // namespace coflow
