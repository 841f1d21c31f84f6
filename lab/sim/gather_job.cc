#include "sim/gather_job.h"

namespace coflow {
namespace {

// As in the client library: the share of its parent's remaining time that a nested gather gets.
constexpr double kNestedTimeoutShare = 0.9;

void FillReply(const FlowContent& content, AnswerRequest& answer) {
  answer.checksum = content.ComputeChecksum();
  answer.result = content.MakePayload();
}

}  // namespace

SimulatedGatherJob::SimulatedGatherJob(SimulatedCluster& cluster, HostId host, const Trace& trace,
                                       const ReplayOptions& options, EventSink& sink)
    : queue_(cluster.GetQueue()),
      host_(cluster.GetHost(host)),
      host_id_(host),
      trace_(trace),
      options_(options),
      caller_(trace, options, host, *this, sink),
      workers_(queue_, host_, GetWorkerCount(trace, options.job),
               options.job.handler.worker_policy) {
  ServeRequest request{kReplayService, {.allow_all_users = true}};
  workers_.DescribeWorkers(request.options);
  Serve(std::move(request));
  if (!trace.nested_gathers.empty()) {
    Serve({kNestingService, {.allow_all_users = true, .concurrency = kMaxConcurrency}});
  }
  caller_.Start(Time(), queue_.GetTime().time_since_epoch());
}

void SimulatedGatherJob::Serve(ServeRequest request) {
  host_.Submit(std::move(request), [this](const NodeReply& reply) {
    if (const auto* call = std::get_if<ServiceCall>(&reply)) {
      HandleCall(*call);
    } else if (const auto* cancelled = std::get_if<CallCancelled>(&reply)) {
      HandleCancellation(cancelled->call_id);
    }
  });
}

void SimulatedGatherJob::Stop() {
  is_stopped_ = true;
  workers_.Stop();
}

Duration SimulatedGatherJob::GetWorkTime() const {
  return ToDuration(ToSeconds(workers_.GetBusyTime()) /
                    GetSlowdown(options_.job.handler, options_.seed, host_id_));
}

void SimulatedGatherJob::RunAt(Time time, std::function<void()> callback) {
  queue_.Schedule(time, [this, callback = std::move(callback)] {
    if (!is_stopped_) callback();
  });
}

void SimulatedGatherJob::Gather(GatherOptions& options, Bytes payload, ResultCallback on_result,
                                Callback<GatherUpdate> on_update) {
  GatherRequest request{.service = options.service,
                        .service_owner_uid = kSimulatedUid,
                        .id = options.id,
                        .deadline = host_.GetLocalTime() + options.timeout,
                        .timeout = options.timeout,
                        .weight = options.weight,
                        .requests = {MemoryPayload::Copy(payload)},
                        .expected_handler_time = options.expected_handler_time};
  if (parent_call_ != nullptr) InheritPriority(*std::exchange(parent_call_, nullptr), request);
  // On a slow clock the timeout would end after the trace's deadline.
  request.deadline =
      std::min(request.deadline, host_.ConvertToLocalTime(GetTime() + options.timeout));
  for (const auto& replicas : options.shards) {
    request.shards.emplace_back(replicas.begin(), replicas.end());
  }
  last_gather_id_ = host_.Submit(
      std::move(request),
      [on_result = std::move(on_result), on_update = std::move(on_update)](const NodeReply& reply) {
        const auto* progress = std::get_if<GatherProgress>(&reply);
        if (progress == nullptr) return on_update(tl::unexpected(std::get<Error>(reply)));
        for (const ShardResult& shard : progress->results) {
          on_result(shard.shard_index, shard.result.map([](const PayloadRef& payload) {
            return payload->GetResidentBytes();
          }));
        }
        if (progress->update) on_update(*progress->update);
      });
}

void SimulatedGatherJob::HandleCall(const ServiceCall& call) {
  const auto plan = PlanReply(trace_, options_, host_id_, call.coflow_id, call.shard_index,
                              call.payload->GetResidentBytes());
  if (!plan) {
    return workers_.AddCall(call, {.fill_answer = [error = plan.error()](AnswerRequest& answer) {
                              answer.result = tl::unexpected(error);
                            }});
  }
  if (plan->nested_gather) return RunNestedGather(call, *plan);
  workers_.AddCall(
      call, {plan->handler_time, plan->ready_time, std::bind_front(FillReply, plan->content)});
}

void SimulatedGatherJob::HandleCancellation(uint64_t call_id) {
  workers_.CancelCall(call_id);
  if (call_id == kAllCalls) {
    for (const auto& [parent, id] : std::exchange(nested_gathers_, {})) host_.Stop(id);
  } else if (const auto entry = nested_gathers_.extract(call_id)) {
    host_.Stop(entry.mapped());
  }
}

void SimulatedGatherJob::RunNestedGather(const ServiceCall& call, const ReplyPlan& plan) {
  const Time start_time = host_.GetLocalTime();
  const auto answer_call = [this, call_id = call.call_id, start_time,
                            content = plan.content](const Result<>& result) {
    nested_gathers_.erase(call_id);
    AnswerRequest answer{
        .call_id = call_id, .start_time = start_time, .end_time = host_.GetLocalTime()};
    if (result) {
      FillReply(content, answer);
    } else {
      answer.result = tl::unexpected(result.error());
    }
    host_.Submit(std::move(answer), nullptr);
  };
  const Duration timeout = ToDuration(kNestedTimeoutShare * ToSeconds(call.deadline - start_time));
  if (timeout <= Duration::zero()) {
    return answer_call(tl::unexpected(Error{ErrorCode::kMissed, "the request has expired"}));
  }
  parent_call_ = &call;
  caller_.StartNestedGather(*plan.nested_gather, timeout, answer_call);
  nested_gathers_[call.call_id] = last_gather_id_;
}

}  // namespace coflow
