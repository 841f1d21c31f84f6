#include "sim/scripted_gather_job.h"

#include <algorithm>

#include "sim/scripted_job.h"

namespace coflow {
namespace {

using Behavior = ScriptedShard::Behavior;

constexpr std::string_view kScriptedService = "scripted";
constexpr std::string_view kUnlimitedService = "scripted-unlimited";

}  // namespace

ScriptedGatherJob::ScriptedGatherJob(SimulatedCluster& cluster, const Scenario& scenario,
                                     Trace& checked_trace, EventSink& sink)
    : cluster_(cluster),
      scenario_(scenario),
      checked_trace_(checked_trace),
      sink_(sink),
      first_index_(checked_trace.coflows.size()),
      unfinished_count_(scenario.gathers.size()) {
  for (uint32_t host = 0; host < checked_trace.host_count; ++host) HandleClientStart(host);
  for (const ScriptedGather& script : scenario.gathers) {
    const Event result{.kind = EventKind::kGatherResult,
                       .host = script.caller,
                       .coflow = static_cast<CoflowIndex>(checked_trace.coflows.size())};
    Gather& gather =
        gathers_.emplace_back(Gather{script, std::vector<Shard>(script.shards.size()), result});
    std::vector<TraceFlow> flows;
    flows.reserve(script.shards.size());
    for (const ScriptedShard& shard : script.shards) {
      flows.push_back({.sender = shard.replicas.front(), .receiver = script.caller});
    }
    checked_trace.AddCoflow(script.start, script.timeout, script.weight, flows);
    TraceCoflow& entry = checked_trace.coflows.back();
    entry.is_gather = true;
    entry.lead = script.caller;
    entry.receiver_count = 1;
    ScheduleOnClient(cluster, script.caller, Time(script.start),
                     [this, &gather] { StartGather(gather); });
  }
}

std::vector<CoflowIndex> ScriptedGatherJob::ListRequiredCoflows() const {
  std::vector<CoflowIndex> indices;
  for (const Gather& gather : gathers_) {
    if (gather.script.must_complete) indices.push_back(gather.result.coflow);
  }
  return indices;
}

Event ScriptedGatherJob::MakeEvent(const Gather& gather, EventKind kind, HostId host) const {
  return {cluster_.GetTime().time_since_epoch(), kind, host, gather.result.coflow};
}

void ScriptedGatherJob::HandleClientStop(HostId host) {
  for (Gather& gather : gathers_) {
    if (gather.script.caller == host && gather.is_running) EndGather(gather);
  }
  for (Registration& registration : registrations_) {
    registration.has_job &= registration.script.host != host;
  }
  std::erase_if(calls_, [host](const auto& entry) {
    if (entry.first.first != host) return false;
    entry.second.run.repetition_time = {};
    return true;
  });
}

void ScriptedGatherJob::HandleClientStart(HostId host) {
  const size_t earlier_count = registrations_.size();
  for (const ScriptedRegistration& script : scenario_.registrations) {
    if (script.host == host) Register(kScriptedService, script);
  }
  if (registrations_.size() == earlier_count) Register(kScriptedService, {.host = host});
  Register(kUnlimitedService, {.host = host});
}

void ScriptedGatherJob::Register(std::string_view service, const ScriptedRegistration& script) {
  const ServeRequest request{std::string(service), script.options};
  Registration& registration =
      registrations_.emplace_back(Registration{script, request.GetWorkerCount()});
  SimulatedHost& host = cluster_.GetHost(script.host);
  const uint64_t request_id = host.Submit(request, [this, &registration](const NodeReply& reply) {
    if (const auto* call = std::get_if<ServiceCall>(&reply)) {
      HandleCall(registration, *call);
    } else if (const auto* cancelled = std::get_if<CallCancelled>(&reply)) {
      CancelCalls(registration, cancelled->call_id);
    }
    StartQueuedCalls(registration);
  });
  if (!script.lifetime) return;
  cluster_.GetQueue().Schedule(cluster_.GetTime() + *script.lifetime,
                               [&registration, &host, request_id] {
                                 if (registration.has_job) host.Stop(request_id);
                               });
}

void ScriptedGatherJob::CancelCalls(Registration& registration, uint64_t call_id) {
  const HostId host = registration.script.host;
  for (auto call = calls_.lower_bound({host, 0});
       call != calls_.end() && call->first.first == host;) {
    const bool is_own = &call->second.registration == &registration;
    const CallKey key = (call++)->first;
    if (is_own && (call_id == kAllCalls || call_id == key.second)) {
      AnswerCall(key, /*is_cancelled=*/true);
    }
  }
}

void ScriptedGatherJob::StartGather(Gather& gather) {
  const ScriptedGather& script = gather.script;
  SimulatedHost& caller = cluster_.GetHost(script.caller);
  GatherRequest request{
      .service = std::string(script.has_own_workers ? kUnlimitedService : kScriptedService),
      .id = gather.result.coflow,
      .deadline = caller.GetLocalTime() + script.timeout,
      .timeout = script.timeout,
      .weight = script.weight,
      .min_reply_count = script.min_reply_count,
      .required_reply_count = script.required_reply_count};
  for (const ScriptedShard& shard : script.shards) {
    request.shards.emplace_back(shard.replicas.begin(), shard.replicas.end());
  }
  for (const FlowContent& content : script.requests)
    request.requests.push_back(content.MakePayload());

  TraceCoflow& entry = checked_trace_.coflows[gather.result.coflow];
  entry.start = cluster_.GetTime().time_since_epoch();
  entry.timeout = caller.ConvertToSimulatedTime(request.deadline) - cluster_.GetTime();
  Event event = MakeEvent(gather, EventKind::kGather, script.caller);
  event.value = entry.GetDeadline().count();
  sink_.Record(event);
  gather.is_running = true;
  const uint64_t request_id =
      caller.Submit(std::move(request),
                    [this, &gather](const NodeReply& reply) { HandleGatherReply(gather, reply); });
  if (!script.cancel_delay) return;
  cluster_.GetQueue().Schedule(cluster_.GetTime() + *script.cancel_delay,
                               [&gather, &caller, request_id] {
                                 gather.is_cancelled = true;
                                 if (gather.is_running) caller.Stop(request_id);
                               });
}

void ScriptedGatherJob::HandleGatherReply(Gather& gather, const NodeReply& reply) {
  Event event = MakeEvent(gather, EventKind::kUpdate, gather.script.caller);
  if (const auto* progress = std::get_if<GatherProgress>(&reply)) {
    for (const ShardResult& result : progress->results) VerifyShardResult(gather, result);
    if (!progress->update) return;
    const GatherUpdate& update = *progress->update;
    event.status = update.status;
    event.value = static_cast<uint64_t>(update.miss_reason);
    event.SetFlagIf(kAtRiskFlag, update.at_risk);
    if (!IsTerminal(update.status)) return sink_.Record(event);
    gather.result.SetFlagIf(kWrongResultFlag, !MatchesReplies(gather, update));
  } else {
    event.error = std::get<Error>(reply).code;
  }
  event.flags |= kFinalFlag;
  sink_.Record(event);
  gather.result.time = event.time;
  gather.result.status = event.status;
  gather.result.error = event.error;
  gather.result.SetFlagIf(kAllFlowsFlag, gather.result.value == gather.shards.size());
  sink_.Record(gather.result);
  EndGather(gather);
}

// A reply must be the whole answer of one run on the host that the result names.
void ScriptedGatherJob::VerifyShardResult(Gather& gather, const ShardResult& result) {
  Shard& shard = gather.shards.at(result.shard_index);
  gather.result.SetFlagIf(kDuplicateFlag, shard.state != ShardState::kAbsent);
  shard.state = result.result ? ShardState::kReplied : ShardState::kFailed;
  if (!result.result) return;
  ++gather.result.value;
  const bool was_sent = std::ranges::any_of(shard.runs, [&](const HandlerRun& run) {
    return run.host == result.host && run.reply && run.reply->MatchesPayload(**result.result) &&
           run.reply->ComputeChecksum() == result.checksum;
  });
  gather.result.SetFlagIf(kWrongBytesFlag, !was_sent);
}

bool ScriptedGatherJob::MatchesReplies(const Gather& gather, const GatherUpdate& update) {
  std::vector<uint32_t> absent_shards;
  for (uint32_t index = 0; index < gather.shards.size(); ++index) {
    if (gather.shards[index].state != ShardState::kReplied) absent_shards.push_back(index);
  }
  if (update.absent_shards != absent_shards || update.reply_count != gather.result.value)
    return false;
  switch (update.miss_reason) {
    case MissReason::kNone:
      return update.status == Status::kComplete;
    case MissReason::kCancelled:
      return gather.is_cancelled;
    case MissReason::kEnoughReplies:
      return update.reply_count == gather.script.min_reply_count;
    case MissReason::kShardFailed:
      return std::ranges::count(gather.shards, ShardState::kFailed, &Shard::state) > 0;
    default:
      return update.status == Status::kMissed;
  }
}

void ScriptedGatherJob::EndGather(Gather& gather) {
  gather.is_running = false;
  --unfinished_count_;
}

void ScriptedGatherJob::HandleCall(Registration& registration, const ServiceCall& call) {
  const HostId host_id = registration.script.host;
  const SimulatedHost& host = cluster_.GetHost(host_id);
  Gather& gather = gathers_.at(call.coflow_id - first_index_);
  const ScriptedGather& script = gather.script;
  const ScriptedShard& shard = script.shards.at(call.shard_index);
  std::deque<HandlerRun>& runs = gather.shards[call.shard_index].runs;
  Event event = MakeEvent(gather, EventKind::kHandlerRun, host_id);
  event.value = call.shard_index;
  event.SetFlagIf(
      kWrongBytesFlag,
      !script.requests[call.shard_index % script.requests.size()].MatchesPayload(*call.payload) ||
          call.caller_host != script.caller || std::ranges::count(shard.replicas, host_id) == 0);
  const uint64_t eviction_count = host.GetMetrics().calls_evicted;
  event.SetFlagIf(kDuplicateFlag, std::ranges::any_of(runs, [&](const HandlerRun& run) {
                    return run.boot_id == host.GetBootId() &&
                           run.eviction_count == eviction_count &&
                           cluster_.GetTime() < run.repetition_time;
                  }));
  sink_.Record(event);

  runs.push_back(
      {host_id, host.GetBootId(), host.ConvertToSimulatedTime(call.deadline), eviction_count});
  const CallKey key(host_id, call.call_id);
  calls_.emplace(key, Call{registration, gather, call.shard_index, runs.back()});
  registration.queued_calls.push_back(key);
}

void ScriptedGatherJob::StartQueuedCalls(Registration& registration) {
  SimulatedHost& host = cluster_.GetHost(registration.script.host);
  while (registration.free_worker_count > 0 && !registration.queued_calls.empty()) {
    const CallKey key = registration.queued_calls.front();
    registration.queued_calls.pop_front();
    const auto entry = calls_.find(key);
    if (entry == calls_.end()) continue;  // It was cancelled.
    Call& call = entry->second;
    call.start_time = host.GetLocalTime();
    if (registration.script.defers_answers) {
      host.Submit(DeferRequest{key.second}, nullptr);
    } else {
      --registration.free_worker_count;
    }
    const ScriptedShard& shard = call.gather.script.shards[call.shard_index];
    if (shard.behavior == Behavior::kFirstReplicaStalls && key.first == shard.replicas.front()) {
      continue;
    }
    cluster_.GetQueue().Schedule(cluster_.GetTime() + shard.handler_time,
                                 [this, key, &registration] {
                                   AnswerCall(key, /*is_cancelled=*/false);
                                   StartQueuedCalls(registration);
                                 });
  }
}

void ScriptedGatherJob::AnswerCall(CallKey key, bool is_cancelled) {
  const auto entry = calls_.extract(key);
  if (!entry) return;
  const auto& [registration, gather, shard_index, run, start_time] = entry.mapped();
  if (start_time && !registration.script.defers_answers) ++registration.free_worker_count;
  const Time now = cluster_.GetHost(run.host).GetLocalTime();
  const ScriptedShard& shard = gather.script.shards[shard_index];
  AnswerRequest answer{
      .call_id = key.second, .start_time = start_time.value_or(now), .end_time = now};
  if (is_cancelled || shard.behavior == Behavior::kFails ||
      (shard.behavior == Behavior::kFirstReplicaFails && run.host == shard.replicas.front())) {
    answer.result = tl::unexpected(
        Error{is_cancelled ? ErrorCode::kMissed : ErrorCode::kNotFound, "scripted failure"});
  } else {
    FlowContent content = shard.reply;
    const uint64_t hash = HashValues(key.first, key.second);
    if (shard.behavior == Behavior::kVariesBytes) content.phase = hash % kContentPeriod;
    if (shard.behavior == Behavior::kVariesSize)
      content = {hash % kContentPeriod, hash % (2 * content.size + 1)};
    run.reply = content;
    answer.checksum = content.ComputeChecksum();
    answer.result = content.MakePayload();
    Event event = MakeEvent(gather, EventKind::kHandlerReply, run.host);
    event.value = shard_index;
    event.detail = answer.checksum;
    sink_.Record(event);
  }
  cluster_.GetHost(run.host).Submit(std::move(answer), nullptr);
}

}  // namespace coflow
