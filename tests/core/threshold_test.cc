#include <gmock/gmock.h>

#include "core/port/overload_detector.h"
#include "core/port/threshold_controller.h"

namespace coflow {
namespace {

constexpr Duration kThresholdStep = 5ms;

// Runs an overload of one second, in which user i offers `flow_counts[i]` flows in each step.
std::vector<uint32_t> ListShedUsers(const std::vector<double>& flow_counts,
                                    double bulk_flow_count = 0, const Membership& membership = {},
                                    const UsualRates* rates = nullptr) {
  ThresholdController controller;
  for (int step = 0; step < 200; ++step) {
    for (uint32_t uid = 0; uid < flow_counts.size(); ++uid) {
      controller.NoteQuery({.owner_uid = uid}, flow_counts[uid], membership, /*is_shed=*/false);
    }
    controller.NoteOtherWork(bulk_flow_count);
    controller.Update(kThresholdStep, /*pressure=*/4, /*is_overloaded=*/true, rates);
  }
  std::vector<uint32_t> uids;
  controller.VisitThresholds([&](uint32_t uid, double threshold) {
    if (threshold < 0) uids.push_back(uid);
  });
  controller.Update(1s, /*pressure=*/0, /*is_overloaded=*/false, rates);
  EXPECT_FALSE(controller.HasThresholds());
  return uids;
}

TEST(ThresholdTest, OnlyTheUsersWithTheLargestSharesAreShed) {
  EXPECT_THAT(ListShedUsers({10, 100}), testing::ElementsAre(1));
  EXPECT_THAT(ListShedUsers({100, 100}), testing::ElementsAre(0, 1));
  EXPECT_THAT(ListShedUsers({10, 100}, 0, {.share_weights = {{1, 100}}}), testing::ElementsAre(0));
}

TEST(ThresholdTest, QueriesAreNotShedForTheLoadOfBulk) {
  EXPECT_THAT(ListShedUsers({10}, 100), testing::IsEmpty());
}

TEST(ThresholdTest, UserAtItsUsualRateIsNotShed) {
  UsualRates rates;
  for (int step = 0; step < 1000; ++step) {
    rates.NoteFlows(0, 10);
    rates.Update(kThresholdStep, /*is_calm=*/true);
  }
  EXPECT_THAT(ListShedUsers({10}, 0, {}, &rates), testing::IsEmpty());
  rates.NoteFlows(0, 10'000);
  EXPECT_THAT(ListShedUsers({10}, 0, {}, &rates), testing::ElementsAre(0));
}

TEST(OverloadDetectorTest, GrowingQueueIsAnOverloadButADrainingOneIsNot) {
  for (const bool is_growing : {false, true}) {
    OverloadDetector detector;
    bool was_overloaded = false;
    for (int index = 0; index < 80; ++index) {
      const Time now(1s + index * 1ms);
      detector.AddSample(now, 1.1 + (is_growing ? index : 80 - index) / 10.0);
      was_overloaded |= detector.IsOverloaded(now, /*min_pressure=*/1);
    }
    EXPECT_EQ(was_overloaded, is_growing);
  }
}

}  // namespace
}  // namespace coflow
