// The caller's side of gathers: the table of running gathers, and what they learn from each other.
#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "core/gather/gather.h"
#include "core/gather/service_name.h"
#include "core/user_counts.h"

namespace coflow {

class GatherLead {
 public:
  GatherLead(Ports& ports, RequestRouter& router, OutlierTable& outliers, Directory& directory);

  // `parent` is the running call that the gather is nested in, or null.
  Result<> Start(RequestHandle handle, uint32_t uid, GatherRequest request, const Call* parent,
                 std::shared_ptr<SharedTree> parent_version);
  void UpdateNestedGathers(const ParentUpdate& update);
  std::vector<NestedDemotion> TakeNestedDemotions() {
    return std::exchange(resources_.nested_demotions, {});
  }
  // Cancels one gather of `client`, or all of them when it disconnects.
  void Cancel(ClientId client, std::optional<uint64_t> request_id);
  // The time that the gathers of `client` have waited so far is no sign of an overload.
  void RestartAges(ClientId client) { first_gather_times_.erase(client); }
  void SetClientSlow(ClientId client, bool is_slow);
  void HandleShutdown(HostId peer);
  // Tells the sender of a queued reply if no gather needs it, or if the caller is paused.
  void HandleProgress(HostId peer, const CallProgressFrame& frame);
  Gather* Find(CoflowKey key) {
    const auto found = gathers_.find(key);
    return found == gathers_.end() ? nullptr : found->second.get();
  }
  // Call it after each Poll of the ingress port. Returns true if that port needs another Poll.
  bool Poll();

  std::vector<NestedEnd> TakeNestedEnds() { return std::exchange(resources_.nested_ends, {}); }
  // Of the running gathers that are nested in the call.
  [[nodiscard]] NestedCost GetNestedCost(uint64_t parent_call_id) const;

  // What Poll and GetNestedCost read while no gather runs.
  void ListHotState(CacheLineList& list) const {
    list.AddMembers(resources_.proposals, nested_gathers_);
  }
  [[nodiscard]] size_t GetGatherCount() const { return gathers_.size(); }
  [[nodiscard]] std::optional<Time> GetLatestDeadline() const;
  [[nodiscard]] Time GetEarliestStartTime() const;

 private:
  // Also removes the replicas that are not in the cluster. A shard keeps one if all are unknown.
  [[nodiscard]] Result<> CheckRequest(uint32_t uid, GatherRequest& request) const;
  // Counts the gather as started, and records its outcome if it has no version.
  Result<GatherVersion> Resolve(RequestHandle handle, uint32_t uid, GatherRequest& request,
                                std::shared_ptr<SharedTree> tree);
  void AddGather(const GatherId& id, RequestHandle handle, const Query& query,
                 GatherRequest request, GatherVersion version, bool is_parent_demoted);
  void RestartGathers();
  std::shared_ptr<ServiceHistory> GetHistory(ServiceNameView name);
  // For Query::age.
  Duration MeasureAge(ClientId client, const GatherRequest& request);
  // Fails those shards of `unknown_shards_` that `gather` has requested.
  void FailUnknownShards(Gather& gather);
  // Moves waiting gathers into the port's plan while it has room.
  void ActivateGathers();
  [[nodiscard]] bool HasPlanSlot(uint32_t uid, Time deadline);

  NodeServices& services_;
  const Directory& directory_;
  GatherResources resources_;
  std::map<ServiceName, std::shared_ptr<ServiceHistory>, ServiceNameLess> histories_;
  absl::flat_hash_map<CoflowKey, std::unique_ptr<Gather>> gathers_;
  absl::btree_map<std::pair<ClientId, uint64_t>, Gather*> gathers_by_handle_;
  absl::btree_multiset<Time> deadlines_;
  absl::btree_set<std::tuple<uint32_t, Time, CoflowKey>> waiting_gathers_;  // By uid and deadline.
  absl::btree_set<std::pair<uint64_t, CoflowKey>> nested_gathers_;  // By their parent's call id.
  absl::flat_hash_map<uint32_t, uint64_t> request_bytes_by_uid_;
  absl::flat_hash_map<ClientId, Time> first_gather_times_;
  // The shard indexes and hosts of the gathers that name hosts without a record.
  absl::flat_hash_map<CoflowKey, std::vector<std::pair<uint16_t, HostId>>> unknown_shards_;
  UserCounts gather_counts_{"running gathers"};
  UserCounts shard_counts_{"shards of running gathers"};
  uint64_t last_sequence_ = 0;
};

}  // namespace coflow
