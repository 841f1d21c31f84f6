#include "load.h"

#include <algorithm>
#include <thread>

#include "benchmarks/peers/support.h"

namespace coflow {
namespace {

constexpr size_t kReplyOffsetCount = 4096;

// It is filled before the processes fork, so they share its pages.
const std::string kReplyPool = [] {
  std::string pool(kMaxBenchReplyBytes + kReplyOffsetCount, '\0');
  std::ranges::generate(
      pool, [random = std::mt19937(1)]() mutable { return static_cast<char>(random()); });
  return pool;
}();

}  // namespace

std::string_view BenchQuery::GetReply(uint32_t shard_index) const {
  // 16 quantiles of a log-normal distribution with a mean of 1 and a sigma of 0.5.
  static constexpr std::array kShares{.35, .46, .53,  .60,  .66, .72,  .78,  .85,
                                      .92, .99, 1.08, 1.18, 1.3, 1.46, 1.71, 2.41};
  const uint64_t hash = (seed + shard_index) * 0x9E3779B97F4A7C15;
  const size_t size = has_varied_sizes != 0
                          ? static_cast<size_t>(1 + mean_reply_bytes * kShares[hash >> 60])
                          : mean_reply_bytes;
  return std::string_view(kReplyPool)
      .substr((hash >> 40) % kReplyOffsetCount, std::min<size_t>(size, kMaxBenchReplyBytes));
}

Duration LoadSource::DrawGap() {
  const double rate = options_.rate / (options_.aggregator_count != 0 ? options_.aggregator_count
                                                                      : options_.shard_host_count);
  return FromSeconds(options_.is_periodic ? 1 / rate
                                          : std::exponential_distribution(rate)(random_));
}

std::optional<BenchGather> LoadSource::DrawGather(Time start_time) {
  if (start_time >= state_.end_time.load()) return std::nullopt;
  state_.offered_count += state_.IsMeasured(start_time);
  BenchGather gather{.query = {random_(), options_.reply_bytes},
                     .shard_count = options_.shard_count,
                     .first_host_index = static_cast<uint32_t>(random_() >> 40),
                     .start_time = start_time,
                     .deadline = start_time + FromSeconds(options_.timeout_ms / 1e3)};
  if (options_.shard_count == 0) gather.shard_count = 100 + random_() % 301;
  if (options_.reply_bytes != 0) return gather;
  std::uniform_real_distribution uniform;
  gather.query.mean_reply_bytes =
      static_cast<uint32_t>(5e4 * std::pow(100, uniform(random_)) / gather.shard_count);
  gather.query.has_varied_sizes = 1;
  gather.deadline = start_time + FromSeconds(0.02 + 0.28 * uniform(random_));
  return gather;
}

void LoadSource::RecordCompletion(const BenchGather& gather) {
  const Time now = Clock::now();
  if (now > gather.deadline || !state_.IsMeasured(gather.start_time)) return;
  state_.latencies[state_.on_time_count++ % state_.latencies.size()] = now - gather.start_time;
  state_.flow_count += gather.shard_count;
  state_.byte_count += uint64_t{gather.query.mean_reply_bytes} * gather.shard_count;
}

void WaitForStart(BenchState& state, uint32_t host_count) {
  state.ready_count += host_count;
  while (state.start_time.load() == Time()) std::this_thread::sleep_for(FromSeconds(0.05));
  std::this_thread::sleep_until(state.start_time.load());
}

}  // namespace coflow
