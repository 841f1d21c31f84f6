#include "runtime/straggler_counter.h"

#include <algorithm>

namespace coflow {
namespace {

// A shard is late if it takes twice the time of the typical one, and at least this much more.
constexpr Duration kMinStragglerDelay = std::chrono::milliseconds(2);

// The part in which `timing` exceeds `typical` most. Absent if that is the wait for the request,
// for which the lead or an earlier replica is responsible.
std::optional<LateReason> FindExcessPart(const ShardTiming& timing, const ShardTiming& typical) {
  using enum LateReason;
  std::optional<LateReason> part;
  int64_t max_excess = int64_t{timing.request_delay_us} - typical.request_delay_us;
  for (const auto& [reason, member] : {std::pair(kNetwork, &ShardTiming::network_time_us),
                                       {kHostDelay, &ShardTiming::host_delay_us},
                                       {kQueue, &ShardTiming::queue_time_us},
                                       {kHandler, &ShardTiming::handler_time_us}}) {
    if (const int64_t excess = int64_t{timing.*member} - typical.*member; excess > max_excess) {
      max_excess = excess;
      part = reason;
    }
  }
  return part;
}

std::optional<LateReason> ConvertStage(FlowStage stage) {
  switch (stage) {
    case FlowStage::kNoResponse:
      return LateReason::kNoResponse;
    case FlowStage::kQueuedForWorker:
      return LateReason::kQueue;
    case FlowStage::kHandlerRunning:
      return LateReason::kHandler;
    case FlowStage::kQueuedAtSender:
    case FlowStage::kTransferring:
      return LateReason::kNetwork;
    case FlowStage::kFailed:
      return LateReason::kError;
    default:
      return std::nullopt;
  }
}

LateReason ConvertOutcome(ReplicaOutcome outcome) {
  switch (outcome) {
    case ReplicaOutcome::kOverloaded:
      return LateReason::kQueue;
    case ReplicaOutcome::kFailed:
      return LateReason::kError;
    default:
      return LateReason::kNoResponse;
  }
}

int64_t ComputeMedianNanoseconds(std::vector<Duration>& times) {
  if (times.empty()) return 0;
  const auto middle = times.begin() + std::ssize(times) / 2;
  std::ranges::nth_element(times, middle);
  return middle->count();
}

}  // namespace

void StragglerCounter::AddGather(Duration age, const OutcomeRecord& record,
                                 std::span<const SlowFlow> slow_flows) {
  ++summary_.gather_count;
  summary_.period_ns = std::max(summary_.period_ns, age.count());
  summary_.max_shard_count = std::max(summary_.max_shard_count, record.flow_count);
  summary_.failure_count += !IsSuccess(record) && record.miss_reason != MissReason::kCancelled;
  callback_delays_.push_back(record.callback_delay);
  if (record.miss_reason == MissReason::kRefused) {
    ++summary_.refused_count;
    return;
  }
  latencies_.push_back(record.finished_after);
  const ShardTiming typical = record.typical_reply.value_or(TimedReply{}).timing;
  if (record.typical_reply) typical_latencies_.push_back(typical.GetLatency());
  for (const SlowFlow& flow : slow_flows) {
    const bool is_last_reply = flow.stage == FlowStage::kDelivered && record.last_reply;
    const Duration delay =
        (is_last_reply ? record.last_reply->timing.GetLatency() : record.finished_after) -
        typical.GetLatency();
    if (delay < std::max(typical.GetLatency(), kMinStragglerDelay) &&
        flow.stage != FlowStage::kFailed) {
      continue;
    }
    AddStraggler(flow.sender,
                 is_last_reply ? FindExcessPart(record.last_reply->timing, typical)
                               : ConvertStage(flow.stage),
                 delay);
    for (const auto [host, outcome] : flow.other_replicas) {
      // A hedge that has lost to the first replica has held up nothing.
      if (!is_last_reply || host == flow.first_host)
        AddStraggler(host, ConvertOutcome(outcome), delay);
    }
  }
}

void StragglerCounter::AddStraggler(HostId host, std::optional<LateReason> reason, Duration delay) {
  if (!reason || host == kUnknownHost) return;
  Count& count = counts_[{host, *reason}];
  if (std::exchange(count.last_gather_number, summary_.gather_count) == summary_.gather_count)
    return;
  ++count.gather_count;
  count.total_delay += std::max(delay, Duration::zero());
}

StragglerSummary StragglerCounter::TakeSummary() {
  summary_.latency_ns = ComputeMedianNanoseconds(latencies_);
  summary_.typical_reply_ns = ComputeMedianNanoseconds(typical_latencies_);
  summary_.callback_delay_ns = ComputeMedianNanoseconds(callback_delays_);
  for (const auto& [key, count] : counts_)
    summary_.stragglers.push_back(
        {key.first, key.second, count.gather_count, count.total_delay.count()});
  return std::move(summary_);
}

}  // namespace coflow
