#include "core/port/burst_limit.h"

#include <gtest/gtest.h>

namespace coflow {
namespace {

using namespace std::chrono_literals;

class BurstLimitTest : public testing::Test {
 protected:
  // Returns the factor after `duration` of 1 MB of grants in each millisecond.
  double Run(Duration duration, bool is_limiting, uint64_t resent_size = 0) {
    for (const Time end = now_ + duration; now_ < end; now_ += 1ms) {
      limit_.NoteGrant(1'000'000, /*is_resend=*/false);
      limit_.NoteGrant(resent_size, /*is_resend=*/true);
      limit_.Advance(now_, is_limiting);
    }
    return limit_.GetFactor();
  }

 private:
  BurstLimit limit_;
  Time now_{1s};
};

TEST_F(BurstLimitTest, RisesToABoundOnlyWhileItLimitsThePort) {
  EXPECT_EQ(Run(1s, /*is_limiting=*/false), 1);
  EXPECT_EQ(Run(1s, /*is_limiting=*/true), 16);
}

TEST_F(BurstLimitTest, ReturnsToTheConfiguredBufferAtLossesAndPauses) {
  Run(1s, /*is_limiting=*/true);
  EXPECT_EQ(Run(90ms, /*is_limiting=*/true, /*resent_size=*/10'000), 1);
  EXPECT_EQ(Run(50ms, /*is_limiting=*/true), 1);
  EXPECT_GT(Run(100ms, /*is_limiting=*/true), 1);
}

}  // namespace
}  // namespace coflow
