// Finds the replicas of the shards of a gather by id, in this host's copy of the directory.
#pragma once

#include "core/directory/directory.h"
#include "core/gather/gather_version.h"
#include "core/gather/replica_selector.h"

namespace coflow {

class ShardResolver {
 public:
  ShardResolver(NodeServices& services, Directory& directory, ReplicaSelector& selector)
      : services_(services), directory_(directory), selector_(selector) {}

  // Fills in the `served_version` of `request` and, if it is by id, its `shards` and `preferences`.
  // `service_owner_uid` must be set. The gather belongs to `tree`,
  // unless the caller has named another version.
  //
  // A shard that no host serves gets this host as its replica, which refuses the call. So it takes
  // the path of any other failed shard, which includes ShardTable::AddNewReplicas.
  Result<GatherVersion> Resolve(GatherRequest& request, std::shared_ptr<SharedTree> tree);
  // The error for a shard whose last replica has failed it with `error` and run no
  // handler.
  Error ExplainFailure(const GatherRequest& request, size_t shard_index, Error error);
  // The hosts that serve the shard now, with the gather's version or with kAnyVersion.
  ReplicaList FindReplicas(const GatherRequest& request, size_t shard_index);

 private:
  void ListReplicas(const ServiceEntry* service, GatherRequest& request);
  // Chooses kMaxReplicaCount of the more numerous `hosts`.
  ReplicaList SampleReplicas(std::span<const HostId> hosts, const GatherRequest& request);

  NodeServices& services_;
  Directory& directory_;
  ReplicaSelector& selector_;
};

}  // namespace coflow
