#include "runtime/log_rate_limiter.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace coflow {
namespace {

TEST(LogRateLimiterTest, LimitsEachKindOfLineAndCountsTheSuppressedOnes) {
  LogRateLimiter limiter;
  const Time start(std::chrono::hours(1));
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(
        limiter.AdmitLine(start, "link", fmt::format("host {} is unreachable", index)).has_value(),
        index < LogRateLimiter::kBurstLineCount);
  }
  EXPECT_EQ(limiter.AdmitLine(start, "link", "the socket failed"), 0);
  EXPECT_EQ(
      limiter.AdmitLine(start + LogRateLimiter::kLineInterval, "link", "host 1 is unreachable"),
      100 - LogRateLimiter::kBurstLineCount);
}

}  // namespace
}  // namespace coflow
