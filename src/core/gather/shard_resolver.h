// Finds the replicas of the shards of a gather by id, in this host's copy of the directory.
#pragma once

#include "core/directory/directory.h"
#include "core/gather/replica_selector.h"

namespace coflow {

class ShardResolver {
 public:
  ShardResolver(NodeServices& services, Directory& directory, ReplicaSelector& selector)
      : services_(services), directory_(directory), selector_(selector) {}

  // Fills in the `served_version` of `request` and, if it is by id, its `shards` and `preferences`.
  // `service_owner_uid` must be set. Returns the version of the gather's tree, which is
  // `tree_version` unless the caller has named another.
  //
  // A shard that no host serves gets this host as its replica, which refuses the call. So it takes
  // the path of any other failed shard, which includes AddNewReplicas.
  Result<std::shared_ptr<TreeVersion>> Resolve(GatherRequest& request,
                                               std::shared_ptr<TreeVersion> tree_version);
  // Appends the replicas that the shard has got since Resolve, as far as `replicas` has room.
  void AddNewReplicas(const GatherRequest& request, size_t shard_index, ReplicaList& replicas);
  // Succeeds if the gather is by host, or some host serves the shard.
  Result<> CheckServed(const GatherRequest& request, size_t shard_index);

 private:
  const VersionEntry* FindVersion(const GatherRequest& request);
  std::span<const HostId> FindReplicas(const GatherRequest& request, size_t shard_index);
  void ListReplicas(const VersionEntry* version, GatherRequest& request);
  // Chooses kMaxReplicaCount of the more numerous `hosts`.
  ReplicaList SampleReplicas(std::span<const HostId> hosts, const GatherRequest& request);

  NodeServices& services_;
  Directory& directory_;
  ReplicaSelector& selector_;
};

}  // namespace coflow
