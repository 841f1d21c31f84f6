// A watch on another host than the lead, which starts shortly before the deadline.
#include "core/scenario.h"

namespace coflow {
namespace {

class LateWatchTest : public ScenarioTest {
 protected:
  // The coflow's flow is never sent, and 50 ms of its 800 ms are left.
  Coflow OpenOldCoflow() {
    cluster->RunFor(1s);
    Restart(3);
    cluster->RunFor(10s);
    Coflow coflow = Create(0, {.timeout = 800ms, .flows = {{0, 1, 2}}});
    Open(coflow);
    cluster->RunFor(750ms);
    return coflow;
  }
};

TEST_F(LateWatchTest, NoticePrecedesTheDeadlineAlthoughTheLeadIsUnreachable) {
  const Coflow coflow = OpenOldCoflow();
  cluster->GetFabric().Partition({0});
  const Log watch = GetHost(3).Submit(WatchRequest{coflow.spec});
  cluster->RunFor(1s);
  ASSERT_EQ(watch->replies.size(), 1U);
  EXPECT_TRUE(watch->GetLast<StatusUpdate>()->at_risk);
  EXPECT_LT(watch->times.front(), coflow.deadline);
}

TEST_F(LateWatchTest, ResponseOfTheLeadPrecedesAnyNotice) {
  const Coflow coflow = OpenOldCoflow();
  const Log watch = GetHost(3).Submit(WatchRequest{coflow.spec});
  cluster->RunFor(5ms);
  ASSERT_EQ(watch->replies.size(), 1U);
  EXPECT_FALSE(watch->GetLast<StatusUpdate>()->at_risk);
  EXPECT_TRUE(watch->GetLast<StatusUpdate>()->deadline);
}

TEST_F(LateWatchTest, NoticePrecedesTheDeadlineWithoutAReadingOfTheLeadsClock) {
  const Coflow coflow = OpenOldCoflow();
  cluster->GetFabric().Partition({0});
  Restart(3);
  cluster->RunFor(10ms);
  const Log watch = GetHost(3).Submit(WatchRequest{coflow.spec});
  cluster->RunFor(1s);
  ASSERT_EQ(watch->replies.size(), 1U);
  EXPECT_TRUE(watch->GetLast<StatusUpdate>()->at_risk);
  EXPECT_LT(watch->times.front(), coflow.deadline);
}

TEST_F(LateWatchTest, KnownDeadlineDoesNotHideThatTheLeadIsDown) {
  Coflow coflow = Create(0, {.timeout = 60s, .flows = {{0, 1, 2}}});
  Open(coflow);
  GetHost(1).Submit(WatchRequest{coflow.spec});
  cluster->RunFor(1s);
  const Log answered_watch = GetHost(1).Submit(WatchRequest{coflow.spec});
  cluster->RunFor(5s);
  GetHost(0).Kill();
  const Log watch = GetHost(1).Submit(WatchRequest{coflow.spec});
  cluster->RunFor(3s);
  ASSERT_NE(watch->GetLast<StatusUpdate>(), nullptr);
  EXPECT_TRUE(watch->GetLast<StatusUpdate>()->at_risk);
  EXPECT_FALSE(answered_watch->GetLast<StatusUpdate>()->at_risk);
}

}  // namespace
}  // namespace coflow
