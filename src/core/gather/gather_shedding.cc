#include "core/gather/gather_shedding.h"

namespace coflow {
namespace {

// A handler that runs for this long costs as much as a call's datagrams.
constexpr std::chrono::duration<double> kHandlerTimePerFlowCost = 100us;
constexpr int kMaxProbeCount = 2;  // For each expired gather.
// An error after this share of the timeout is an expiry: a nested gather ends at 90% of it.
constexpr double kLateErrorShare = 0.85;

}  // namespace

uint32_t CountRequiredReplies(const GatherRequest& request, uint32_t shard_count) {
  for (const uint32_t count : {request.required_reply_count, request.min_reply_count}) {
    if (count > 0) return std::min(count, shard_count);
  }
  return shard_count;
}

Query DescribeQuery(const GatherRequest& request, uint32_t caller_uid, CoflowKey key) {
  const double cost =
      request.shards.size() * (1 + request.expected_handler_time / kHandlerTimePerFlowCost);
  return {
      .uid = caller_uid,
      .service = HashServiceName(request.service_owner_uid.value_or(caller_uid), request.service),
      .rank = request.shedding_rank ? *request.shedding_rank
                                    : ComputeSheddingRank(key, cost, request.weight),
      .timeout = request.timeout};
}

std::optional<DemotionCause> CheckGather(LoadShedder& shedder, Query& query,
                                         GatherRequest& request) {
  if (auto cause = shedder.CheckQuery(query)) return cause;
  if (!shedder.HasThresholds()) return std::nullopt;
  const uint32_t shard_count = request.shards.size();
  uint32_t spare_count = shard_count - CountRequiredReplies(request, shard_count);
  for (ReplicaList& replicas : request.shards) {
    std::optional<DemotionCause> cause;
    ReplicaList usable_replicas;
    for (const HostId host : replicas) {
      cause = shedder.CheckHost(query, host);
      if (!cause) usable_replicas.push_back(host);
    }
    if (!usable_replicas.empty()) {
      replicas = std::move(usable_replicas);
    } else if (spare_count-- == 0) {
      return cause;
    }
  }
  shedder.RecordFlows(query.uid, shard_count);
  return std::nullopt;
}

void ReportShedGather(NodeServices& services, RequestHandle handle, const Query& query,
                      const GatherRequest& request, const DemotionCause& cause) {
  ++services.metrics.gathers_shed;
  ++services.metrics.gathers_demoted;
  ++services.metrics.gathers_stopped;
  for (const GatherUpdate& update :
       {GatherUpdate{.status = Status::kDemoted},
        GatherUpdate{.status = Status::kMissed, .miss_reason = MissReason::kRefused}}) {
    services.environment.SendReply(handle, GatherProgress{.update = update});
  }
  const Duration age = services.now - (request.deadline - request.timeout);
  services.environment.RecordOutcome({.id = request.id,
                                      .owner_uid = query.uid,
                                      .service = request.service,
                                      .timeout = request.timeout,
                                      .weight = request.weight,
                                      .status = Status::kMissed,
                                      .miss_reason = MissReason::kRefused,
                                      .finished_after = age,
                                      .demoted_after = age,
                                      .demotion_cause = &cause,
                                      .flow_count = static_cast<uint32_t>(request.shards.size())});
}

void RecordGatherDelays(Ports& ports, const Query& query, const GatherRequest& request,
                        const ShardTable& table, const std::optional<DemotionCause>& cause) {
  const NodeServices& services = ports.GetServices();
  const bool has_failed =
      table.GetCount(ShardState::kDelivered) < CountRequiredReplies(request, table.GetSize());
  const Time start_time = request.deadline - request.timeout;
  const Duration age = services.now - start_time;
  if (cause) {
    if (has_failed) ports.GetShedder().RecordDemotedMiss(query, cause->host);
    return;
  }
  Peers& peers = ports.GetPeers();
  int probe_count = 0;
  std::vector<HostDelay> delays;
  delays.reserve(table.GetSize());
  for (const Shard& shard : table.GetShards()) {
    const HostId host = shard.state == ShardState::kHeld ? services.options.host : shard.host;
    if (shard.state == ShardState::kFailed && has_failed &&
        shard.response_delay > Scale(request.timeout, kLateErrorShare)) {
      delays.push_back({host, kExpiredDelay});
    } else if (shard.HasResult() || shard.receiver) {
      const Duration delay =
          query.age + shard.response_delay - shard.optional_wait + request.callback_delay;
      delays.push_back({host, delay < request.timeout ? delay : kExpiredDelay,
                        shard.handler_time - shard.optional_wait});
    } else if (has_failed && age >= request.timeout) {
      if (peers.IsResponsive(host, start_time)) delays.push_back({host, kExpiredDelay});
      // A host whose calls all expire sends nothing, so only a Ping tells it from a dead one.
      if (peers.GetLastDatagramTime(host) <= start_time && probe_count++ < kMaxProbeCount) {
        peers.ProbePeer(host, request.timeout / 2);
      }
    }
  }
  if (delays.empty()) return;
  ports.GetShedder().RecordGatherDelays(query, delays);
}

}  // namespace coflow
