#include "core/gather/cost_estimate.h"

#include "core/gather/gather_tuning.h"
#include "core/services.h"

namespace coflow {
namespace {

uint32_t ComputeSampleSize(uint32_t shard_count) {
  return shard_count < kGatherTuning.cost.min_sampled_shard_count
             ? 0
             : std::clamp(shard_count / kGatherTuning.cost.shards_per_sample_call, 1U,
                          kGatherTuning.cost.max_sample_size);
}

HandlerCost MakeHandlerCost(CostSource source, Duration handler_time) {
  return {source, static_cast<uint32_t>(std::min(handler_time, kMaxGatherTimeout) / 1us + 1)};
}

}  // namespace

bool IsSampleCall(CoflowKey key, uint16_t shard_index, uint32_t shard_count) {
  return (key % shard_count + shard_index) % shard_count < ComputeSampleSize(shard_count);
}

CostEstimate::CostEstimate(const GatherRequest& request, uint32_t shard_count)
    : shard_count_(shard_count) {
  if (request.expected_handler_time > Duration::zero()) {
    sent_cost_ = cost_ = MakeHandlerCost(CostSource::kHint, request.expected_handler_time);
  }
}

uint32_t CostEstimate::GetQuorum() const {
  return std::max(1U, (ComputeSampleSize(shard_count_) + 1) / 2);
}

void CostEstimate::AddReply(uint16_t shard_index, Duration handler_time) {
  AddObservation({shard_index, handler_time});
  ++reply_count_;
}

void CostEstimate::AddOverrun(uint16_t shard_index, Duration handler_time) {
  has_overrun_ = true;
  AddObservation({shard_index, Scale(handler_time, kGatherTuning.cost.overrun_factor)});
}

// The first replies are the cheapest. Senders correct that bias, which is constant because later
// replies do not count.
void CostEstimate::AddObservation(Observation observation) {
  if (reply_count_ >= GetQuorum() || cost_.source == CostSource::kHint) return;
  auto* found =
      std::ranges::find(observations_, observation.shard_index, &Observation::shard_index);
  (found == observations_.end() ? observations_.emplace_back() : *found) = observation;
  if (observations_.size() < GetQuorum()) return;
  Duration sum{};
  for (const Observation& entry : observations_) sum += entry.handler_time;
  cost_ = MakeHandlerCost(CostSource::kReplies, sum / observations_.size());
}

bool CostEstimate::TakeUpdate() {
  const auto [low, high] = std::minmax(cost_.time_us, sent_cost_.time_us);
  if (!has_overrun_ || high <= low * kGatherTuning.cost.min_cost_change) return false;
  sent_cost_ = cost_;
  return true;
}

}  // namespace coflow
