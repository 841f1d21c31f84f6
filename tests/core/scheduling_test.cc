// The order in which ports serve competing coflows, on the simulator's clock.
#include "core/scenario.h"

namespace coflow {
namespace {

class SchedulingTest : public ScenarioTest {
 protected:
  static constexpr HostId kHostCount = 102;

  void SetUp() override { Start({.host_count = kHostCount}); }
};

TEST_F(SchedulingTest, FanOutDoesNotStarveAnUrgentFlowOfItsSender) {
  std::vector<ExpectedFlow> fan_out;
  for (HostId host = 2; host < kHostCount; ++host) fan_out.push_back({host, host, 0});
  const Coflow long_coflow = Launch(0, {.timeout = 300ms, .flows = fan_out}, 20'000);
  cluster->RunFor(5ms);
  const Coflow urgent_coflow = Launch(1, {.timeout = 20ms, .flows = MakeFanIn(1, 0, 1)}, 70'000);
  ExpectOnTime(urgent_coflow);
  ExpectOnTime(long_coflow);
}

TEST_F(SchedulingTest, BulkThatNeedsMostOfAnIdlePortIsAdmitted) {
  const Coflow coflow = Launch(0, {.timeout = 2s, .flows = MakeFanIn(0, 1, 4)}, 4'500'000);
  ExpectOnTime(coflow);
  EXPECT_EQ(GetStatuses(coflow.watch).front(), Status::kAdmitted);
}

TEST_F(SchedulingTest, FanOutToADeadReceiverIsDemoted) {
  GetHost(1).Kill();
  const Coflow coflow = Launch(0, {.timeout = 200ms, .flows = MakeFanIn(1, 0, 1)}, 70'000);
  EXPECT_THAT(GetStatuses(coflow.watch), testing::ElementsAre(Status::kDemoted, Status::kMissed));
}

}  // namespace
}  // namespace coflow
