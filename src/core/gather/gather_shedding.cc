#include "core/gather/gather_shedding.h"

namespace coflow {
namespace {

// A handler that runs for this long costs as much as a call's datagrams.
constexpr std::chrono::duration<double> kHandlerTimePerFlowCost = 100us;
// An error after this share of the timeout is an expiry: a nested gather ends at 90% of it.
constexpr double kLateErrorShare = 0.85;

// Whether the lead's port granted most shards nothing before `time`. A call that has moved to
// another replica was granted earlier.
bool WereGrantsWithheld(const ShardTable& table, Time time) {
  const size_t count = std::ranges::count_if(table.GetShards(), [&](const Shard& shard) {
    return shard.state <= ShardState::kUngranted ||
           (shard.host == shard.first_host && shard.grant_time > time);
  });
  return 2 * count > table.GetSize();
}

std::vector<HostDelay> ListHostDelays(Ports& ports, const Query& query,
                                      const GatherRequest& request, const ShardTable& table,
                                      bool has_failed) {
  const Time now = ports.GetServices().now;
  std::vector<HostDelay> delays;
  delays.reserve(table.GetSize());
  const Duration lead_delay = query.age + request.callback_delay;
  const Duration transport_offset = query.age - ports.GetBaseRtt();
  for (const Shard& shard : table.GetShards()) {
    if (shard.HasResult() || shard.receiver) {
      const Duration handler_time = shard.handler_time - shard.optional_wait;
      const Duration delay = lead_delay + shard.lateness + handler_time;
      const bool is_error = shard.state == ShardState::kFailed;
      const bool is_late_error =
          is_error && has_failed && shard.lateness > Scale(request.timeout, kLateErrorShare);
      delays.push_back(
          {.host = shard.host,
           .delay = std::min(delay, request.timeout),
           .has_expired = is_late_error || delay >= request.timeout,
           .handler_time = handler_time,
           .lead_time = lead_delay + shard.socket_delay,
           .transport_delay = is_error ? Duration::zero() : transport_offset + shard.lateness});
    } else if (has_failed && now >= request.deadline && shard.state > ShardState::kUngranted &&
               // A dead host is no sign of an overload.
               (ports.GetPeers().IsResponsive(shard.host, request.deadline - request.timeout) ||
                table.GetHostDelay(shard) > Duration::zero())) {
      const Duration lateness = now - shard.GetDueTime({});
      const bool has_responded = shard.last_progress != CallProgress::kUnknown;
      delays.push_back(
          {.host = shard.host,
           .delay = std::clamp<Duration>(lead_delay + lateness, 0s, request.timeout),
           .has_expired = true,
           .lead_time = lead_delay,
           .transport_delay = has_responded ? Duration::zero() : transport_offset + lateness});
    }
  }
  return delays;
}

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
      .timeout = request.timeout,
      .callback_delay = request.callback_delay};
}

std::optional<DemotionCause> CheckGather(LoadShedder& shedder, ReplicaSelector& selector,
                                         Query& query, const GatherRequest& request) {
  if (auto cause = shedder.CheckQuery(query)) return cause;
  const uint32_t shard_count = request.shards.size();
  if (!query.host_thresholds.empty()) {
    const ServiceKey service =
        ComputeServiceKey(request.service_owner_uid.value_or(query.uid), request.service,
                          request.served_version.value_or(""));
    uint32_t spare_count = shard_count - CountRequiredReplies(request, shard_count);
    for (const ReplicaList& replicas : request.shards) {
      const auto is_overloaded = [&](HostId host) { return query.CheckHost(host).has_value(); };
      const auto overloaded = std::ranges::find_if(replicas, is_overloaded);
      const bool is_blocked =
          overloaded != replicas.end() && std::ranges::all_of(replicas, [&](HostId host) {
            // A replica that is only late may still answer in time.
            const Duration delay = selector.GetDelay(service, host);
            return is_overloaded(host) || (selector.IsOutlier(service, host) &&
                                           (delay == kNoAnswer || delay >= request.timeout));
          });
      if (is_blocked && spare_count-- == 0) return query.CheckHost(*overloaded);
    }
  }
  shedder.RecordFlows(query.uid, shard_count);
  return std::nullopt;
}

void RecordUnsentGather(NodeServices& services, RequestHandle handle, uint32_t uid,
                        const GatherRequest& request, MissReason reason,
                        const DemotionCause* shedding_cause) {
  ++services.metrics.gathers_stopped;
  const bool is_shed = shedding_cause != nullptr;
  const Duration age = services.now - (request.deadline - request.timeout);
  services.environment.RecordOutcome({.id = request.id,
                                      .owner_uid = uid,
                                      .service = request.service,
                                      .timeout = request.timeout,
                                      .weight = request.weight,
                                      .status = Status::kMissed,
                                      .miss_reason = reason,
                                      .finished_after = age,
                                      .demoted_after = is_shed ? std::optional(age) : std::nullopt,
                                      .demotion_cause = shedding_cause,
                                      .flow_count = static_cast<uint32_t>(request.GetShardCount()),
                                      .client_id = handle.client,
                                      .callback_delay = request.callback_delay});
}

void RecordRefusedGather(NodeServices& services, RequestHandle handle, uint32_t uid,
                         const GatherRequest& request) {
  ++services.metrics.gathers_started;
  RecordUnsentGather(services, handle, uid, request, MissReason::kRefused);
}

void ReportShedGather(NodeServices& services, RequestHandle handle, const Query& query,
                      const GatherRequest& request, const DemotionCause& cause) {
  ++services.metrics.gathers_shed;
  ++services.metrics.gathers_demoted;
  for (const GatherUpdate& update :
       {GatherUpdate{.status = Status::kDemoted},
        GatherUpdate{.status = Status::kMissed, .miss_reason = MissReason::kRefused}}) {
    services.environment.SendReply(handle, GatherProgress{.update = update});
  }
  RecordUnsentGather(services, handle, query.uid, request, MissReason::kRefused, &cause);
}

void RecordGatherDelays(Ports& ports, const Query& query, const GatherRequest& request,
                        const ShardTable& table, const std::optional<DemotionCause>& cause) {
  const NodeServices& services = ports.GetServices();
  LoadShedder& shedder = ports.GetShedder();
  const bool has_failed =
      table.GetCount(ShardState::kDelivered) < CountRequiredReplies(request, table.GetSize());
  if (cause && !has_failed) return;
  // A demotion delays the responses at a port, but not at the lead's CPU.
  if (cause && (cause->host != services.options.host || cause->bottleneck != Bottleneck::kCpu))
    return shedder.RecordDemotedMiss(query, cause->host);
  const std::vector<HostDelay> delays = ListHostDelays(ports, query, request, table, has_failed);
  // A plan that overestimates its port's capacity has victims that it has not demoted.
  if (cause || (has_failed && services.now >= request.deadline &&
                WereGrantsWithheld(table, request.deadline - request.timeout / 2))) {
    return shedder.RecordDemotedMiss(query, services.options.host, delays);
  }
  if (!delays.empty()) shedder.RecordGatherDelays(query, delays);
}

void RecordCallDelay(Ports& ports, const Call& call) {
  const Duration queue_time = call.queue_time_us * 1us;
  const Duration delay = ports.GetServices().now - call.arrival_time + call.socket_delay -
                         queue_time - call.nested_cost.optional_wait;
  const bool is_port_busy = ports.GetEgress().HasOtherQueuedDemand(call.key.first);
  ports.GetShedder().RecordCall(
      {.uid = call.spec.owner_uid,
       .service = call.service_hash,
       .lead = call.spec.lead,
       .time = {.delay = std::clamp(delay, Duration::zero(), call.timeout),
                .has_expired = call.IsUnanswered(),
                .timeout = call.timeout,
                .rank_bound = call.shedding_rank.upper_bound / kRankScale,
                .handler_time = call.handler_time_us * 1us,
                .transport_delay = call.socket_delay},
       .planned_wait = is_port_busy ? call.timeout : queue_time});
}

void RecordExpiredRequest(Ports& ports, const RequestFrame& frame) {
  const RequestBody& body = *frame.body;
  ports.GetShedder().RecordCall(
      {.uid = body.caller_uid,
       .service = HashServiceName(body.service_owner_uid, AsText(body.service)),
       .lead = frame.gather.lead,
       .time = {.delay = std::min(ports.GetServices().socket_delay, body.timeout),
                .has_expired = true,
                .timeout = body.timeout,
                .rank_bound = body.shedding_rank.upper_bound / kRankScale,
                .transport_delay = ports.GetServices().socket_delay}});
}

}  // namespace coflow
