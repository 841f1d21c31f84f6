#include "core/gather/cost_estimate.h"

#include "core/services.h"

namespace coflow {
namespace {

// The sample of a demoted gather is wasted, so it is a small part of the calls.
constexpr uint32_t kMinSampledShardCount = 8;
constexpr uint32_t kShardsPerSampleCall = 32;
constexpr uint32_t kMaxSampleSize = 4;
// If the sample takes longer than this share of the timeout, the cost is taken to be a multiple of
// that time.
constexpr double kSampleTimeoutShare = 0.1;
constexpr double kLateSampleFactor = 3;
// A call that waited for this share of its timeout shows that the workers are contended.
constexpr double kContendedQueueShare = 0.02;
// An estimate is sent again only if it has changed by this factor.
constexpr double kMinCostChange = 1.5;

uint32_t ComputeSampleSize(uint32_t shard_count) {
  return shard_count < kMinSampledShardCount
             ? 0
             : std::clamp(shard_count / kShardsPerSampleCall, 1U, kMaxSampleSize);
}

}  // namespace

bool IsSampleCall(CoflowKey key, uint16_t shard_index, uint32_t shard_count) {
  return (key % shard_count + shard_index) % shard_count < ComputeSampleSize(shard_count);
}

CostEstimate::CostEstimate(const GatherRequest& request, uint32_t shard_count, Duration rtt,
                           QueueTimeAverage& queue_time)
    : timeout_(request.timeout),
      shard_count_(shard_count),
      queue_time_(queue_time),
      is_contended_(queue_time.GetTimeoutShare() > kContendedQueueShare) {
  if (request.expected_handler_time > Duration::zero()) {
    SetTime(request.expected_handler_time);
    cost_.source = CostSource::kHint;
    sent_cost_ = cost_;
  } else if (ComputeSampleSize(shard_count) > 0 && (is_contended_ || !queue_time.HasSamples())) {
    sample_due_time_ = request.deadline - timeout_ + rtt + Scale(timeout_, kSampleTimeoutShare);
  }
}

void CostEstimate::SetTime(Duration handler_time) {
  cost_ = {CostSource::kReplies,
           static_cast<uint32_t>(std::min(handler_time, kMaxGatherTimeout) / 1us + 1)};
}

void CostEstimate::AddReply(Duration handler_time, Duration queue_time) {
  is_contended_ |= queue_time > Scale(timeout_, kContendedQueueShare);
  queue_time_.AddSample(queue_time, timeout_, shard_count_);
  handler_time_sum_ += handler_time;
  // The first replies are the cheapest. Senders correct that bias, as long as it is constant.
  if (++reply_count_ != std::max(1U, (ComputeSampleSize(shard_count_) + 1) / 2) ||
      cost_.source == CostSource::kHint) {
    return;
  }
  sample_due_time_ = kNever;
  SetTime(handler_time_sum_ / reply_count_);
}

void CostEstimate::RecordRejection() { is_contended_ = true; }

void CostEstimate::HandleTimeout() {
  sample_due_time_ = kNever;
  is_contended_ = true;
  SetTime(Scale(timeout_, kSampleTimeoutShare * kLateSampleFactor));
}

bool CostEstimate::TakeUpdate() {
  const auto [low, high] = std::minmax(cost_.time_us, sent_cost_.time_us);
  if (!is_contended_ || high <= low * kMinCostChange) return false;
  sent_cost_ = cost_;
  return true;
}

}  // namespace coflow
