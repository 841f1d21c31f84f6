#include "core/status/stored_shedding.h"

#include <absl/container/flat_hash_map.h>

#include "base/error.h"
#include "base/overloaded.h"
#include "core/replication/log_writer.h"
#include "core/status/timing.h"

namespace coflow {
namespace {

// A client gets new limits after each Open, and otherwise this often while there are any.
constexpr Duration kLimitsInterval = 50ms;
// So that no message has to end the limits of a node that has become idle.
constexpr Duration kLimitsLifetime = 300ms;
constexpr Duration kSubscriptionTime = 60s;

// The lead, and then the hosts of the first slice of `list` if any host has a threshold.
std::vector<HostId> ListCheckedHosts(const LoadShedder& shedder, const CoflowSpec& spec,
                                     const FlowList& list) {
  std::vector<HostId> hosts{spec.lead};
  if (!shedder.HasThresholds()) return hosts;
  for (const auto& [receiver, flows] : list.receivers) {
    hosts.push_back(receiver);
    for (const ListedFlow& flow : flows) {
      if (hosts.size() >= kSliceSize) return hosts;
      hosts.push_back(flow.sender);
    }
  }
  return hosts;
}

}  // namespace

void StoredShedder::Subscribe(ClientId client, uint32_t uid) {
  Subscriber& subscriber = subscribers_[{client, uid}];
  subscriber.query_time = services_.now;
  due_time_ = std::min(due_time_, subscriber.due_time);
}

void StoredShedder::RecordOpen(ClientId client, const CoflowSpec& spec) {
  if (!CanShed(spec) || spec.lead != services_.options.host) return;
  Subscriber& subscriber = subscribers_[{client, spec.owner_uid}];
  due_time_ = subscriber.due_time = subscriber.query_time = services_.now;
}

void StoredShedder::HandleDisconnect(ClientId client) {
  subscribers_.erase(subscribers_.lower_bound({client, 0}),
                     subscribers_.upper_bound({client, UINT32_MAX}));
}

void StoredShedder::SendLimits() {
  const Time now = services_.now;
  if (now < due_time_) return;
  due_time_ = kNever;
  absl::erase_if(subscribers_, [&](const auto& entry) {
    return now > entry.second.query_time + kSubscriptionTime;
  });
  absl::flat_hash_map<uint32_t, std::vector<HostThreshold>> thresholds_by_uid;
  for (auto& [id, subscriber] : subscribers_) {
    if (now >= subscriber.due_time) {
      const auto [client, uid] = id;
      const auto [thresholds, is_new] = thresholds_by_uid.try_emplace(uid);
      if (is_new) thresholds->second = shedder_.ListStoredThresholds(uid);
      AdmissionLimits limits{uid, now + kLimitsLifetime, thresholds->second};
      const bool has_limits = now < subscriber.expiry;
      subscriber.expiry = limits.thresholds.empty() ? Time::min() : limits.expiry;
      // Subscribers that are due together share one list.
      subscriber.due_time = now + kLimitsInterval - now.time_since_epoch() % kLimitsInterval;
      if (has_limits || !limits.thresholds.empty()) {
        services_.environment.SendReply({client, kAdmissionNoticeId}, std::move(limits));
      }
    }
    due_time_ = std::min(due_time_, subscriber.due_time);
  }
}

NodeReply StoredShedder::AnswerRequest(const ClientRequest& request) {
  return std::visit(
      Overloaded{[&](const OpenRequest& open) { return AnswerOpen(open); },
                 [](const SendRequest& send) -> NodeReply { return MakeShedError(send.spec); },
                 [](const MoveRequest& move) -> NodeReply { return MakeShedError(move.spec); },
                 [](const ReadRequest& read) -> NodeReply {
                   if (read.flow_ids.empty()) return MakeShedError(read.spec);
                   return FlowData{.status = Status::kMissed, .missing_flows = read.flow_ids};
                 },
                 [](const ReleaseRequest& /*release*/) -> NodeReply { return Done{}; },
                 [](const auto& /*status_request*/) -> NodeReply { return MakeShedUpdate(); }},
      request);
}

NodeReply StoredShedder::AnswerOpen(const OpenRequest& request) {
  const CoflowSpec& spec = request.spec;
  if (IsCurrentLead(services_, spec)) {
    const Time now = services_.now;
    const Duration age = now - (Time(Duration(spec.rank)) - spec.timeout);
    StartStoredQuery(shedder_, spec, age);
    ++services_.metrics.coflows_opened;
    ++services_.metrics.coflows_shed;
    ++services_.metrics.coflows_missed;
    const AdmissionLimits limits{spec.owner_uid, kNever,
                                 shedder_.ListStoredThresholds(spec.owner_uid)};
    const DemotionCause cause{
        .host = FindOverloadedHost(limits, spec, request.flows, now).value_or(spec.lead),
        .bottleneck = Bottleneck::kUnplanned};
    services_.environment.RecordOutcome({.id = spec.id,
                                         .rank = spec.rank,
                                         .owner_uid = spec.owner_uid,
                                         .timeout = spec.timeout,
                                         .weight = spec.weight,
                                         .status = Status::kMissed,
                                         .miss_reason = MissReason::kRefused,
                                         .demotion_cause = &cause,
                                         .flow_count = spec.flow_count});
  }
  if (!request.watch) return Done{};
  return MakeShedUpdate(spec.lead, request.flows);
}

std::optional<Query> StartStoredQuery(LoadShedder& shedder, const CoflowSpec& spec, Duration age) {
  if (!CanShed(spec)) return std::nullopt;
  Query query{.uid = spec.owner_uid,
              .rank = ComputeSheddingRank(spec),
              .timeout = spec.timeout,
              .age = age};
  std::ignore = shedder.CheckQuery(query);  // CreateSpec has decided.
  if (!spec.is_shed) shedder.RecordFlows(query.uid, spec.flow_count);
  return query;
}

void RecordCompleteQuery(LoadShedder& shedder, const Query& query, const CoflowSpec& spec,
                         const FlowList& list, Duration delay) {
  std::vector<HostDelay> delays;
  for (const HostId host : ListCheckedHosts(shedder, spec, list)) delays.push_back({host, delay});
  shedder.RecordDelays(query, HostDelay{.delay = delay}, delays);
}

void RecordMissedQuery(LoadShedder& shedder, Peers& peers, const Query& query, Time start_time,
                       HostId lead, const OutcomeRecord& record) {
  if (record.demotion_cause != nullptr) {
    return shedder.RecordDemotedMiss(query, record.demotion_cause->host);
  }
  std::vector<HostDelay> delays;
  for (const SlowFlow& flow : record.slow_flows) {
    const bool is_fan_in = flow.receiver == lead && flow.sender != kUnknownHost;
    const HostId host = is_fan_in ? flow.sender : flow.receiver;
    if (peers.IsResponsive(host, start_time))
      delays.push_back({host, query.timeout, /*has_expired=*/true});
  }
  // With no flow absent, the coflow waited for a sync or for its commit. As in a gather, the lead
  // answers for its median flow.
  const bool is_general = record.slow_flows.empty() ||
                          (!delays.empty() && 2 * record.delivered_flow_count < record.flow_count);
  const HostDelay lead_delay{.delay = query.timeout, .has_expired = true};
  shedder.RecordDelays(query, is_general ? std::optional(lead_delay) : std::nullopt, delays);
}

}  // namespace coflow
