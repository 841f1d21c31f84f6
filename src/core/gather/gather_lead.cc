#include "core/gather/gather_lead.h"

#include "base/error.h"
#include "core/port/overload_tuning.h"

namespace coflow {
namespace {

constexpr size_t kMaxServiceHistoryCount = 4096;
// Of memory_quota_bytes, for the requests of one user's running gathers.
constexpr uint64_t kRequestQuotaMultiple = 4;

}  // namespace

GatherLead::GatherLead(Ports& ports, RequestRouter& router, OutlierTable& outliers,
                       Directory& directory)
    : services_(ports.GetServices()),
      directory_(directory),
      resources_{ports, router, {ports, outliers, directory}, {.keeps_whole_flows = true}} {}

Result<> GatherLead::CheckRequest(uint32_t uid, GatherRequest& request) const {
  const NodeOptions& options = services_.options;
  for (size_t index = 0; index < request.shards.size(); ++index) {
    // Callers learn of a host's removal late, and the other replicas can still answer.
    ReplicaList& replicas = request.shards[index];
    const HostId first_host = replicas.front();
    const auto* const found = std::ranges::find_if(
        replicas, [&](HostId host) { return directory_.MayContainHost(host); });
    const HostId possible_host = found != replicas.end() ? *found : kUnknownHost;
    replicas.erase(std::remove_if(replicas.begin(), replicas.end(),
                                  [&](HostId host) { return !directory_.ContainsHost(host); }),
                   replicas.end());
    if (replicas.empty() && possible_host != kUnknownHost) replicas.push_back(possible_host);
    if (!replicas.empty()) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "shards[{}] lists host {}, which is not in the cluster, and no other that is",
                     index, first_host);
  }
  if (gathers_.size() >= options.max_coflow_count ||
      shard_counts_.GetTotal() + request.GetShardCount() > options.max_flow_count) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "host {} already runs {} gathers of {} shards; the limits are {} and {}",
                     options.host, gathers_.size(), shard_counts_.GetTotal(),
                     options.max_coflow_count, options.max_flow_count);
  }
  if (auto share = gather_counts_.CheckShare(options, uid, options.max_coflow_count); !share)
    return share;
  if (auto share = shard_counts_.CheckShare(options, uid, options.max_flow_count); !share)
    return share;
  if (const auto usage = request_bytes_by_uid_.find(uid);
      usage != request_bytes_by_uid_.end() &&
      usage->second / kRequestQuotaMultiple >= options.memory_quota_bytes) {
    return MakeError(
        ErrorCode::kResourceExhausted,
        "the running gathers of uid {} on host {} have {} bytes of requests; the limit "
        "is {} times memory_quota_bytes {}",
        uid, options.host, usage->second, kRequestQuotaMultiple, options.memory_quota_bytes);
  }
  return {};
}

std::shared_ptr<ServiceHistory> GatherLead::GetHistory(ServiceNameView name) {
  if (const auto found = histories_.find(name); found != histories_.end()) return found->second;
  if (histories_.size() >= kMaxServiceHistoryCount) histories_.clear();
  return histories_[ServiceName(name)] = std::make_shared<ServiceHistory>(services_.options.gather);
}

// The time before a client's first gather reached this node was spent in no queue: the client was
// not connected. A gather that has lost much of its timeout in that way gives no sample.
Duration GatherLead::MeasureAge(ClientId client, const GatherRequest& request) {
  const Time start_time = request.deadline - request.timeout;
  const Time first_time = first_gather_times_.try_emplace(client, services_.now).first->second;
  if (first_time - start_time > Scale(request.timeout, kOverloadTuning.max_counted_age))
    return request.timeout;
  return services_.now - std::max(start_time, first_time);
}

Result<> GatherLead::Start(RequestHandle handle, uint32_t uid, GatherRequest request,
                           const Call* parent, std::shared_ptr<SharedTree> parent_version) {
  if (auto checked = CheckRequest(uid, request); !checked) {
    if (checked.error().code == ErrorCode::kResourceExhausted)
      RecordRefusedGather(services_, handle, uid, request);
    return checked;
  }
  if (gathers_by_handle_.contains({handle.client, handle.request_id})) {
    return MakeError(ErrorCode::kConflict, "request_id {} names a running gather",
                     handle.request_id);
  }
  for (PayloadRef& payload : request.requests) {
    auto resident = MakeResident(std::move(payload));
    if (!resident) return tl::unexpected(resident.error());
    payload = std::move(*resident);
  }
  request.service_owner_uid = request.service_owner_uid.value_or(uid);
  request.sibling_count = parent != nullptr ? parent->tree_call_count : 1;
  request.deadline = std::min(request.deadline, services_.now + request.timeout);
  Result<GatherVersion> version = Resolve(handle, uid, request, std::move(parent_version));
  if (!version) return tl::unexpected(std::move(version.error()));
  const GatherId id{services_.options.host, services_.options.boot_id, ++last_sequence_};
  Query query = DescribeQuery(request, uid, id.GetKey());
  query.age = MeasureAge(handle.client, request);
  if (const auto cause =
          CheckGather(resources_.ports.GetShedder(), resources_.model.selector, query, request)) {
    ReportShedGather(services_, handle, query, request, *cause);
    return {};
  }
  request.shedding_rank = query.rank;
  request.parent_call_id = parent != nullptr ? parent->call_id : 0;
  if (parent != nullptr) request.is_hedge = parent->spare_reason == SpareReason::kHedge;
  request.failover_count = parent != nullptr ? parent->failover_count : 0;
  AddGather(id, handle, query, std::move(request), std::move(*version),
            /*is_parent_demoted=*/parent != nullptr && parent->status == Status::kDemoted);
  return {};
}

Result<GatherVersion> GatherLead::Resolve(RequestHandle handle, uint32_t uid,
                                          GatherRequest& request,
                                          std::shared_ptr<SharedTree> tree) {
  ++services_.metrics.gathers_started;
  Result<GatherVersion> version = resources_.model.resolver.Resolve(request, std::move(tree));
  if (!version) RecordUnsentGather(services_, handle, uid, request, MissReason::kShardFailed);
  return version;
}

void GatherLead::AddGather(const GatherId& id, RequestHandle handle, const Query& query,
                           GatherRequest request, GatherVersion version, bool is_parent_demoted) {
  for (size_t index = 0; !request.IsById() && index < request.shards.size(); ++index) {
    if (const HostId host = request.shards[index].front(); !directory_.ContainsHost(host))
      unknown_shards_[id.GetKey()].emplace_back(index, host);
  }
  const uint32_t uid = query.uid;
  gather_counts_.Add(uid);
  shard_counts_.Add(uid, request.shards.size());
  auto history = GetHistory({request.service_owner_uid.value_or(uid), request.service});
  auto gather = std::make_unique<Gather>(resources_, id, handle, query, std::move(request),
                                         std::move(history), std::move(version));
  request_bytes_by_uid_[uid] += gather->SumRequestBytes();
  gathers_by_handle_[{handle.client, handle.request_id}] = gather.get();
  deadlines_.insert(gather->GetDeadline());
  if (gather->GetParentCallId() != 0)
    nested_gathers_.emplace(gather->GetParentCallId(), id.GetKey());
  if (is_parent_demoted) gather->DemoteWithParent();
  if (!gather->IsHeld()) waiting_gathers_.emplace(uid, gather->GetDeadline(), id.GetKey());
  gathers_.emplace(id.GetKey(), std::move(gather));
  ActivateGathers();
}

void GatherLead::RestartGathers() {
  for (auto& [handle, query, request, tree, is_parent_demoted] :
       std::exchange(resources_.restarts, {})) {
    Result<GatherVersion> version = Resolve(handle, query.uid, request, std::move(tree));
    if (!version) {
      services_.environment.SendReply(handle, std::move(version.error()));
      continue;
    }
    AddGather({services_.options.host, services_.options.boot_id, ++last_sequence_}, handle, query,
              std::move(request), std::move(*version), is_parent_demoted);
  }
}

void GatherLead::FailUnknownShards(Gather& gather) {
  const auto found = unknown_shards_.find(gather.GetKey());
  if (found == unknown_shards_.end()) return;
  std::erase_if(found->second, [&](const auto& shard) {
    const auto [index, host] = shard;
    if (!gather.NeedsReply(host, index)) return false;
    const std::string message =
        fmt::format("host {} is not in the directory of host {}: it is down, cut off or no member",
                    host, services_.options.host);
    gather.HandleProgress(host, {gather.GetKey(), index, CallProgress::kFailed,
                                 ErrorCode::kUnavailable, AsBytes(message)});
    return true;
  });
}

void GatherLead::UpdateNestedGathers(const ParentUpdate& update) {
  std::for_each(nested_gathers_.lower_bound({update.call_id, 0}),
                nested_gathers_.upper_bound({update.call_id, UINT64_MAX}), [&](const auto& entry) {
                  Gather& gather = *gathers_.at(entry.second);
                  update.is_demoted ? gather.DemoteWithParent() : gather.PromoteHedge();
                });
}

NestedCost GatherLead::GetNestedCost(uint64_t parent_call_id) const {
  NestedCost cost;
  std::for_each(nested_gathers_.lower_bound({parent_call_id, 0}),
                nested_gathers_.upper_bound({parent_call_id, UINT64_MAX}),
                [&](const auto& entry) { cost.Merge(gathers_.at(entry.second)->GetNestedCost()); });
  return cost;
}

// A full plan still takes the most urgent gathers of each user, since the port may serve them
// first.
bool GatherLead::HasPlanSlot(uint32_t uid, Time deadline) {
  const size_t max_count = services_.options.gather.max_planned_count;
  if (resources_.planned_count < max_count) return true;
  const size_t urgent_count = max_count / 4;
  const auto& planned = resources_.planned_gathers[uid];
  return planned.size() < urgent_count ||
         (urgent_count > 0 && planned.size() < max_count + urgent_count &&
          deadline < std::next(planned.begin(), static_cast<ptrdiff_t>(urgent_count) - 1)->first);
}

void GatherLead::ActivateGathers() {
  for (const auto& batch : resources_.batcher.TakeReleasedBatches()) {
    for (const Gather* gather : batch->members)
      waiting_gathers_.emplace(gather->GetCallerUid(), gather->GetDeadline(), gather->GetKey());
  }
  for (auto entry = waiting_gathers_.begin(); entry != waiting_gathers_.end();) {
    const auto [uid, deadline, key] = *entry;
    if (HasPlanSlot(uid, deadline)) {
      gathers_.at(key)->Activate();
      entry = waiting_gathers_.erase(entry);
    } else {
      entry = waiting_gathers_.upper_bound({uid, kNever, UINT64_MAX});
    }
  }
  auto& displaced = resources_.displaced_gathers;
  while (!displaced.empty() &&
         resources_.planned_count < services_.options.gather.max_planned_count / 2) {
    gathers_.at(displaced.extract(displaced.begin()).value().second)->Activate();
  }
}

void GatherLead::Cancel(ClientId client, std::optional<uint64_t> request_id) {
  if (!request_id) first_gather_times_.erase(client);
  std::for_each(gathers_by_handle_.lower_bound({client, request_id.value_or(0)}),
                gathers_by_handle_.upper_bound({client, request_id.value_or(UINT64_MAX)}),
                [](const auto& entry) { entry.second->Stop(MissReason::kCancelled); });
}

void GatherLead::SetClientSlow(ClientId client, bool is_slow) {
  const bool has_changed = is_slow ? resources_.slow_clients.insert(client).second
                                   : resources_.slow_clients.erase(client) > 0;
  if (!has_changed) return;
  std::for_each(gathers_by_handle_.lower_bound({client, 0}),
                gathers_by_handle_.upper_bound({client, UINT64_MAX}),
                [](const auto& entry) { entry.second->RequestPoll(); });
}

void GatherLead::HandleShutdown(HostId peer) {
  for (const auto& [handle, gather] : gathers_by_handle_) gather->HandleShutdown(peer);
}

void GatherLead::HandleProgress(HostId peer, const CallProgressFrame& frame) {
  Gather* gather = Find(frame.key);
  const bool is_needed = gather != nullptr && gather->NeedsReply(peer, frame.shard_index);
  if (is_needed) {
    gather->HandleProgress(peer, frame);
    if (!resources_.slow_clients.contains(gather->GetHandle().client)) return;
  }
  if (frame.progress != CallProgress::kQueued) return;
  if (is_needed) gather->RecordPauseNotice(peer, frame.shard_index);
  // A cancellation needs only the key, so this also names a gather of an earlier incarnation.
  const BootId boot_id = services_.options.boot_id;
  resources_.ports.GetTransmitter().Post(
      peer, GatherStatusFrame{.gather = {services_.options.host, boot_id, frame.key - boot_id},
                              .status = is_needed ? Status::kPending : Status::kMissed,
                              .targets = {{peer, frame.shard_index}},
                              .issue_time = services_.now,
                              .is_caller_paused = is_needed});
}

std::optional<Time> GatherLead::GetLatestDeadline() const {
  return deadlines_.empty() ? std::nullopt : std::optional(*deadlines_.rbegin());
}

Time GatherLead::GetEarliestStartTime() const {
  Time earliest = kNever;
  for (const auto& [key, gather] : gathers_) earliest = std::min(earliest, gather->GetStartTime());
  return earliest;
}

bool GatherLead::Poll() {
  for (Proposal& proposal : resources_.proposals) {
    Gather& gather = *gathers_.at(proposal.key);
    proposal.status == Status::kAdmitted ? gather.Admit()
                                         : gather.Demote(std::move(proposal.cause));
  }
  resources_.proposals.clear();
  for (const CoflowKey key : resources_.changed_keys) {
    const auto found = gathers_.find(key);
    Gather& gather = *found->second;
    if (!unknown_shards_.empty()) FailUnknownShards(gather);
    if (gather.Poll()) continue;
    unknown_shards_.erase(key);
    gather_counts_.Remove(gather.GetCallerUid());
    shard_counts_.Remove(gather.GetCallerUid(), gather.GetShardCount());
    request_bytes_by_uid_[gather.GetCallerUid()] -= gather.SumRequestBytes();
    gathers_by_handle_.erase({gather.GetHandle().client, gather.GetHandle().request_id});
    deadlines_.erase(deadlines_.find(gather.GetDeadline()));
    waiting_gathers_.erase({gather.GetCallerUid(), gather.GetDeadline(), key});
    resources_.displaced_gathers.erase({gather.GetDeadline(), key});
    nested_gathers_.erase({gather.GetParentCallId(), key});
    gathers_.erase(found);
  }
  resources_.changed_keys.clear();
  if (!resources_.restarts.empty()) RestartGathers();
  ActivateGathers();
  return std::exchange(resources_.has_new_demands, false);
}

}  // namespace coflow
