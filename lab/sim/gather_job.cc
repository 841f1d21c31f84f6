#include "sim/gather_job.h"

namespace coflow {

SimulatedGatherJob::SimulatedGatherJob(SimulatedCluster& cluster, HostId host, const Trace& trace,
                                       const ReplayOptions& options, EventSink& sink)
    : queue_(cluster.GetQueue()),
      host_(cluster.GetHost(host)),
      host_id_(host),
      trace_(trace),
      options_(options),
      caller_(trace, options, host, *this, sink) {
  host_.Submit(ServeRequest{kReplayService, {.allow_all_users = true}},
               [this](const NodeReply& reply) {
                 if (const auto* call = std::get_if<ServiceCall>(&reply)) {
                   HandleCall(*call);
                 } else if (const auto* cancelled = std::get_if<CallCancelled>(&reply)) {
                   HandleCancellation(cancelled->call_id);
                 }
               });
  caller_.Start(Time(), queue_.GetTime().time_since_epoch());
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
                        .requests = {MemoryPayload::Copy(payload)}};
  // On a slow clock the timeout would end after the trace's deadline.
  request.deadline =
      std::min(request.deadline, host_.ConvertToLocalTime(GetTime() + options.timeout));
  for (const auto& replicas : options.shards) {
    request.shards.emplace_back(replicas.begin(), replicas.end());
  }
  host_.Submit(std::move(request), [on_result = std::move(on_result),
                                    on_update = std::move(on_update)](const NodeReply& reply) {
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
  ++call_count_;
  const auto plan = PlanReply(trace_, options_, host_id_, call.coflow_id, call.shard_index,
                              call.payload->GetResidentBytes());
  if (!plan) return FailCall(call.call_id, plan.error());
  if (!options_.job.handler.is_serial) return RunHandler({call.call_id, *plan});
  queued_calls_.push_back({call.call_id, *plan});
  live_call_ids_.insert(call.call_id);
  if (!is_handler_running_) RunQueuedCall();
}

void SimulatedGatherJob::HandleCancellation(uint64_t call_id) {
  if (call_id == kAllCalls) live_call_ids_.clear();
  live_call_ids_.erase(call_id);
}

void SimulatedGatherJob::RunHandler(const Call& call) {
  RunAt(GetTime() + call.plan.handler_time + call.plan.ready_time,
        [this, call, start_time = host_.GetLocalTime()] {
          host_.Submit(AnswerRequest{call.id, start_time, call.plan.content.ComputeChecksum(),
                                     call.plan.content.MakePayload()},
                       nullptr);
        });
}

void SimulatedGatherJob::RunQueuedCall() {
  is_handler_running_ = false;
  while (!is_handler_running_ && !queued_calls_.empty()) {
    const Call call = queued_calls_.front();
    queued_calls_.pop_front();
    if (live_call_ids_.erase(call.id) == 0) {
      FailCall(call.id, {ErrorCode::kMissed, "the call was cancelled in the handler's queue"});
      continue;
    }
    is_handler_running_ = true;
    RunHandler(call);
    RunAt(GetTime() + call.plan.handler_time, [this] { RunQueuedCall(); });
  }
}

void SimulatedGatherJob::FailCall(uint64_t call_id, Error error) {
  host_.Submit(AnswerRequest{.call_id = call_id,
                             .start_time = host_.GetLocalTime(),
                             .result = tl::unexpected(std::move(error))},
               nullptr);
}

}  // namespace coflow
