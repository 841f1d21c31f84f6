// What a host lists for a coflow that has ended, after a restart.
#include "core/scenario.h"

namespace coflow {
namespace {

class HolderListingTest : public ScenarioTest {
 protected:
  CoflowReport GetReport(HostId host) {
    const Log log = GetHost(host).Submit(ListRequest{});
    return Finish(log).GetLast<ReportList>()->reports.at(0);
  }
};

TEST_F(HolderListingTest, CompleteCoflowIsNeverPendingAfterARestart) {
  ExpectOnTime(Launch(0, {.timeout = 2s, .flows = MakeFanIn(0, 1, 1)}, 1000));
  cluster->GetFabric().Partition({0});
  Restart(1);
  cluster->RunFor(1s);
  EXPECT_TRUE(GetReport(1).outcome_unknown);
  cluster->GetFabric().HealPartitions();
  cluster->RunFor(3s);
  EXPECT_FALSE(GetReport(1).outcome_unknown);
  EXPECT_EQ(GetReport(1).update.status, Status::kComplete);
}

TEST_F(HolderListingTest, RestartAfterARebootKeepsTheAge) {
  ExpectOnTime(Launch(0, {.timeout = 2s, .flows = MakeFanIn(0, 1, 1)}, 1000));
  cluster->RunFor(5s);
  for (HostId host = 0; host < 8; ++host) GetHost(host).LosePower();
  for (HostId host = 0; host < 8; ++host) ASSERT_TRUE(GetHost(host).Start());
  cluster->RunFor(10s);
  Restart(0);
  cluster->RunFor(1s);
  EXPECT_GT(GetReport(0).age, 10s);
}

}  // namespace
}  // namespace coflow
