#include "harness/gather_replay.h"

#include <algorithm>

#include "base/error.h"
#include "harness/preemption_meter.h"
#include "harness/random.h"

namespace coflow {
namespace {

FlowContent SelectRequest(const ReplayOptions& options, CoflowIndex coflow) {
  return FlowContent::Select(options.seed, coflow, /*flow_id=*/kMaxFlowCount,
                             options.job.request_bytes);
}

bool IsReplica(const Trace& trace, HostId sender, HostId host) {
  for (uint32_t index = 0; index < trace.replica_count; ++index) {
    if (trace.GetReplica(sender, index) == host) return true;
  }
  return false;
}

Duration DrawCostHint(const Trace& trace, uint64_t seed, CoflowIndex coflow) {
  constexpr double kErrorSigma = 0.4;
  const auto flows = trace.GetFlows(coflow);
  double work_us = 0;
  for (const TraceFlow& flow : flows) work_us += flow.work_us;
  const double error = Sampler(HashValues(seed, coflow, ~0ULL)).DrawLogNormal(kErrorSigma);
  return ToDuration(error * work_us / 1e6 / static_cast<double>(flows.size()));
}

}  // namespace

std::optional<uint32_t> GetWorkerCount(const Trace& trace, const JobOptions& job) {
  if (job.handler.is_serial) return 1;
  return trace.has_work ? std::optional(job.handler.worker_count) : std::nullopt;
}

double GetSlowdown(const HandlerOptions& handler, uint64_t seed, HostId host) {
  const bool is_slow = ConvertHashToShare(HashValues(host, seed, ~1ULL)) < handler.slow_host_share;
  return is_slow ? handler.slow_host_factor : 1;
}

Result<ReplyPlan> PlanReply(const Trace& trace, const ReplayOptions& options, HostId host,
                            CoflowId id, uint32_t shard_index, Bytes request) {
  const bool is_known = id < trace.coflows.size() + trace.nested_gathers.size() &&
                        shard_index < trace.GetCoflow(id).flow_count;
  if (!is_known || !IsReplica(trace, trace.GetFlows(id)[shard_index].sender, host) ||
      request.size() != options.job.request_bytes ||
      !SelectRequest(options, id).MatchesBytes(0, request)) {
    return MakeError(ErrorCode::kDataLoss, "host {} got a wrong request for shard {} of gather {}",
                     host, shard_index, id);
  }
  const TraceFlow& flow = trace.GetFlows(id)[shard_index];
  const HandlerOptions& handler = options.job.handler;
  const uint64_t hash = HashValues(~options.seed, id, uint64_t{shard_index} << 16 | host);
  const bool is_stalled = ConvertHashToShare(hash) < handler.stall_share;
  const double work_ms = flow.work_us / 1e3 * GetSlowdown(handler, options.seed, host);
  ReplyPlan plan{
      FlowContent::Select(options.seed, id, shard_index, flow.bytes),
      ToDuration((work_ms + handler.time_ms + (is_stalled ? handler.stall_ms : 0)) / 1e3),
      std::chrono::microseconds(flow.ready_us)};
  if (flow.nested_number != 0) plan.nested_gather = trace.coflows.size() + flow.nested_number - 1;
  return plan;
}

struct GatherCaller::Progress {
  CoflowIndex coflow = 0;
  std::vector<bool> has_result;  // By shard.
  uint32_t verified_count = 0;
  Duration last_reply_time{};                       // Set once every shard has a verified reply.
  uint16_t flags = 0;                               // kWrongBytesFlag and kDuplicateFlag.
  std::optional<PreemptionMeter> preemption_meter;  // Started at `last_reply_time`.
  // A standby thread can deliver the notice before StartGather has recorded the gather. Each of the
  // two threads sets this flag, and the second to do so records `early_notice`.
  std::atomic<bool> has_start_or_notice = false;
  Event early_notice;
};

void GatherCaller::Start(Time origin, Duration first_start) {
  origin_ = origin;
  const auto first = std::ranges::lower_bound(trace_.coflows, first_start, {}, &TraceCoflow::start);
  ScheduleGather(first - trace_.coflows.begin());
}

void GatherCaller::ScheduleGather(CoflowIndex first_candidate) {
  for (CoflowIndex coflow = first_candidate; coflow < trace_.coflows.size(); ++coflow) {
    const TraceCoflow& entry = trace_.coflows[coflow];
    if (entry.lead != host_ || !entry.is_gather) continue;
    ++unfinished_count_;
    return client_.RunAt(origin_ + entry.start, [this, coflow] {
      ScheduleGather(coflow + 1);
      StartGather(coflow);
    });
  }
}

std::shared_ptr<GatherCaller::Progress> GatherCaller::PrepareGather(CoflowIndex coflow) {
  const auto flows = trace_.GetFlows(coflow);
  GatherOptions& options = gather_options_;
  options.service = flows.front().nested_number == 0 ? kReplayService : kNestingService;
  options.id = coflow;
  options.weight = trace_.GetCoflow(coflow).weight;
  if (options_.job.has_cost_hints) {
    options.expected_handler_time = DrawCostHint(trace_, options_.seed, coflow);
  }
  const uint32_t next_replica = (host_ + started_count_++) % trace_.replica_count;
  options.shards.resize(flows.size());
  for (size_t shard = 0; shard < flows.size(); ++shard) {
    const HostId sender = flows[shard].sender;
    std::vector<HostId>& replicas = options.shards[shard];
    switch (options_.job.replica_choice) {
      case ReplicaChoice::kAll:
        replicas.resize(trace_.replica_count);
        for (uint32_t index = 0; index < replicas.size(); ++index) {
          replicas[index] = trace_.GetReplica(sender, index);
        }
        break;
      case ReplicaChoice::kSender:
        replicas = {sender};
        break;
      case ReplicaChoice::kRoundRobin:
        replicas = {trace_.GetReplica(sender, next_replica)};
        break;
    }
  }
  auto progress = std::make_shared<Progress>();
  progress->coflow = coflow;
  progress->has_result.resize(flows.size());
  return progress;
}

void GatherCaller::SubmitGather(const std::shared_ptr<Progress>& progress,
                                Callback<GatherUpdate> on_update) {
  client_.Gather(
      gather_options_, SelectRequest(options_, progress->coflow).GetChunk(),
      [this, progress](uint32_t shard_index, const Result<Bytes>& result) {
        VerifyResult(*progress, shard_index, result);
      },
      std::move(on_update));
}

void GatherCaller::StartNestedGather(CoflowIndex coflow, Duration timeout, Callback<> on_end) {
  const auto progress = PrepareGather(coflow);
  gather_options_.timeout = timeout;
  SubmitGather(progress, [progress,
                          on_end = std::move(on_end)](const Result<GatherUpdate>& update) {
    if (update && !IsTerminal(update->status)) return;
    const bool is_complete = update && update->status == Status::kComplete;
    if (progress->flags != 0 ||
        (is_complete && progress->verified_count != progress->has_result.size())) {
      return on_end(
          MakeError(ErrorCode::kDataLoss, "gather {} had wrong replies", progress->coflow));
    }
    on_end(is_complete ? Result<>()
                       : MakeError(ErrorCode::kMissed, "gather {} was missed", progress->coflow));
  });
}

// A gather whose deadline has passed by now counts as offered and not on time.
void GatherCaller::StartGather(CoflowIndex coflow) {
  const auto progress = PrepareGather(coflow);
  GatherOptions& options = gather_options_;
  const Duration start = client_.GetTime() - origin_;
  options.timeout = trace_.coflows[coflow].GetDeadline() - start;
  if (options.timeout <= Duration::zero()) {
    --unfinished_count_;
    return;
  }
  SubmitGather(progress, [this, progress](const Result<GatherUpdate>& update) {
    RecordUpdate(*progress, update);
  });
  // The library starts the timeout at some time during the call, so this bounds its deadline.
  const Duration deadline = client_.GetTime() - origin_ + options.timeout;
  sink_.Record({start, EventKind::kGather, host_, coflow, static_cast<uint64_t>(deadline.count())});
  if (progress->has_start_or_notice.exchange(true)) sink_.Record(progress->early_notice);
}

void GatherCaller::VerifyResult(Progress& progress, uint32_t shard_index,
                                const Result<Bytes>& result) const {
  const auto flows = trace_.GetFlows(progress.coflow);
  if (shard_index >= flows.size() || (!result && result.error().code == ErrorCode::kDataLoss)) {
    progress.flags |= kWrongBytesFlag;
    return;
  }
  if (progress.has_result[shard_index]) {
    progress.flags |= kDuplicateFlag;
    return;
  }
  progress.has_result[shard_index] = true;
  if (!result) return;
  const auto content =
      FlowContent::Select(options_.seed, progress.coflow, shard_index, flows[shard_index].bytes);
  if (result->size() == content.size && content.MatchesBytes(0, *result)) {
    if (++progress.verified_count == flows.size()) {
      progress.preemption_meter.emplace();
      progress.last_reply_time = client_.GetTime() - origin_;
    }
  } else {
    progress.flags |= kWrongBytesFlag;
  }
}

// A thread can lose its CPU after the library has read the clock. No simulated time passes then.
void GatherCaller::RecordPreemption(const Progress& progress, Duration update_time) {
  if (!progress.preemption_meter || update_time == progress.last_reply_time ||
      update_time <= trace_.coflows[progress.coflow].GetDeadline()) {
    return;
  }
  const Duration time = progress.preemption_meter->MeasurePreemptedTime();
  sink_.Record({.time = update_time,
                .kind = EventKind::kStall,
                .host = host_,
                .coflow = progress.coflow,
                .value = static_cast<uint64_t>(time.count()),
                .flags = kFinalFlag});
}

void GatherCaller::RecordUpdate(Progress& progress, const Result<GatherUpdate>& update) {
  Event event{client_.GetTime() - origin_, EventKind::kUpdate, host_, progress.coflow};
  DescribeUpdate(update, event);
  if (event.status == Status::kComplete) {
    event.value = static_cast<uint64_t>(progress.last_reply_time.count());
    RecordPreemption(progress, event.time);
  }
  if (!progress.has_start_or_notice && !event.HasFlag(kFinalFlag)) {
    progress.early_notice = event;
    if (!progress.has_start_or_notice.exchange(true)) return;
  }
  sink_.Record(event);
  if (!event.HasFlag(kFinalFlag)) return;
  event.kind = EventKind::kGatherResult;
  event.value = progress.verified_count;
  event.flags = progress.flags;
  const size_t shard_count = progress.has_result.size();
  event.SetFlagIf(kAllFlowsFlag, progress.verified_count == shard_count);
  event.SetFlagIf(kWrongResultFlag,
                  update && (update->reply_count != progress.verified_count ||
                             update->reply_count + update->absent_shards.size() != shard_count));
  sink_.Record(event);
  --unfinished_count_;
}

}  // namespace coflow
