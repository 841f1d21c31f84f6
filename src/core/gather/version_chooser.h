// Chooses the version of its service that a gather asks for; see docs/shards.md.
#pragma once

#include "core/gather/shared_tree.h"
#include "core/gather/version_draw.h"

namespace coflow {

struct VersionChoice {
  // Absent for a gather by host in a tree that has a version, if neither the tree nor the directory
  // says whether the service has versions. Each host then decides, and its reply says how.
  std::optional<std::string> version;
  bool is_bound = false;        // The tree has recorded it. Otherwise the first reply does that.
  bool skips_versions = false;  // It is "" in a tree without a version, but the service has some.
  // It is "" for a nested gather, although nothing forbids a version of the service, and the
  // directory does not show that each of them lacks shards.
  bool could_use_version = false;
};

// The version is the caller's, the one to which `tree` binds the service, or else a drawn one. It
// is recorded in `tree` unless the gather has no replica to ask. A gather by id fails if no host
// serves the version that it needs. `service` is null if no host serves any, and `key` is its
// versionless key.
Result<VersionChoice> ChooseVersion(NodeServices& services, const Directory& directory,
                                    ReplicaSelector& selector, const ServiceEntry* service,
                                    ServiceKey key, const GatherRequest& request, SharedTree& tree);

// For a gather of a service that has versions. Fails if its tree cannot learn what it has used.
Result<> CheckTracked(const GatherRequest& request);

}  // namespace coflow
