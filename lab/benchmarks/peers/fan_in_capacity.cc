#include "fan_in_capacity.h"

#include <cmath>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

namespace coflow {
namespace {

constexpr int kMaxTrialCount = 12;
constexpr double kRateStep = 1.6;
constexpr double kRateResolution = 1.11;
constexpr double kMinOnTimeShare = 0.99;
// After an overload, coflow's admission thresholds last for 600 ms.
constexpr Duration kRecoveryTime = std::chrono::milliseconds(650);
constexpr int kMaxRecoveryRoundCount = 200;

class TrialRunner {
 public:
  TrialRunner(const FanIn& fan_in, FanInTransport& transport)
      : fan_in_(fan_in),
        transport_(transport),
        timeout_(std::chrono::milliseconds(fan_in.GetOptions().timeout_ms)),
        random_(fan_in.GetOptions().seed) {}

  // Returns the share of `round_count` rounds that are on time, counted from their arrivals.
  double RunTrial(uint32_t round_count, Duration duration) {
    if (next_round_ + round_count > fan_in_.GetRoundCount())
      ExitWithError(fmt::format("the search needs over {} rounds", fan_in_.GetRoundCount()));
    std::vector<Duration> offsets(round_count);
    for (Duration& offset : offsets) offset = Duration(random_() % (duration.count() + 1));
    std::ranges::sort(offsets);
    const uint32_t first_round = std::exchange(next_round_, next_round_ + round_count);
    const Time origin = Clock::now();
    for (uint32_t index = 0; index < round_count; ++index) {
      std::this_thread::sleep_until(origin + offsets[index]);
      const Duration time_left = origin + offsets[index] + timeout_ - Clock::now();
      if (time_left > std::chrono::milliseconds(1))
        transport_.StartRound(first_round + index, time_left);
    }
    std::this_thread::sleep_until(origin + duration + timeout_);
    uint32_t on_time_count = 0;
    for (uint32_t index = 0; index < round_count; ++index) {
      const Time finish = fan_in_.GetFinishTime(first_round + index);
      if (finish != Time{} && finish <= origin + offsets[index] + timeout_) ++on_time_count;
    }
    return static_cast<double>(on_time_count) / round_count;
  }

  void WaitUntilIdle() {
    for (int count = 0; RunTrial(1, {}) < 1; ++count) {
      if (count == kMaxRecoveryRoundCount) ExitWithError("no single round is on time");
    }
    std::this_thread::sleep_for(kRecoveryTime);
  }

 private:
  const FanIn& fan_in_;
  FanInTransport& transport_;
  Duration timeout_;
  std::mt19937_64 random_;
  uint32_t next_round_ = 0;
};

}  // namespace

nlohmann::json FindCapacity(const FanIn& fan_in, FanInTransport& transport,
                            std::span<const pid_t> aggregator_ids,
                            std::span<const pid_t> sender_ids) {
  const FanInOptions& options = fan_in.GetOptions();
  TrialRunner runner(fan_in, transport);
  runner.WaitUntilIdle();
  nlohmann::json result{{"rounds_per_second", 0}};
  nlohmann::json trials;
  double passing_rate = 0;
  double failing_rate = HUGE_VAL;
  double rate = options.rounds_per_second;
  for (int count = 0; count < kMaxTrialCount && failing_rate > passing_rate * kRateResolution;
       ++count) {
    const auto round_count = static_cast<uint32_t>(std::ceil(rate * options.duration_seconds));
    const double aggregator_seconds = GetCpuSeconds(aggregator_ids);
    const double sender_seconds = GetCpuSeconds(sender_ids);
    const double share = runner.RunTrial(round_count, FromSeconds(options.duration_seconds));
    trials.push_back({std::lround(rate), std::round(share * 1000) / 1000});
    if (share >= kMinOnTimeShare) {
      passing_rate = rate;
      const double scale = 1e6 / round_count / options.sender_count;
      result = {
          {"rounds_per_second", std::lround(rate)},
          {"aggregator_us_per_flow", (GetCpuSeconds(aggregator_ids) - aggregator_seconds) * scale},
          {"sender_us_per_flow", (GetCpuSeconds(sender_ids) - sender_seconds) * scale}};
    } else {
      failing_rate = rate;
      runner.WaitUntilIdle();
    }
    rate = std::isinf(failing_rate) ? rate * kRateStep
           : passing_rate == 0      ? rate / kRateStep
                                    : std::sqrt(passing_rate * failing_rate);
  }
  result["trials"] = trials;
  return result;
}

}  // namespace coflow
