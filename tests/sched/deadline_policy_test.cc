#include <gtest/gtest.h>

#include "sched/policy.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

constexpr CoflowSpec kQuery{.timeout = 100ms};
constexpr CoflowSpec kShuffle{.timeout = 100s};

PortJob MakeJob(const CoflowSpec& spec, Duration time_left, Duration total, Duration remaining) {
  return {.spec = &spec,
          .deadline = Time(time_left),
          .total_work = total,
          .remaining_work = remaining,
          .announced_work = remaining};
}

PortPlan Plan(std::span<PortJob> jobs) {
  return CreateDeadlinePolicy()->PlanPort(0, PortSide::kIngress, Time(), jobs);
}

TEST(DeadlinePolicyTest, DemotesTheLargerOfTwoThatDoNotFit) {
  std::array jobs{MakeJob(kQuery, 50ms, 40ms, 40ms), MakeJob(kQuery, 55ms, 20ms, 20ms)};
  Plan(jobs);
  EXPECT_TRUE(jobs[0].propose_demotion);
  EXPECT_EQ(jobs[0].lane, Lane::kDemoted);
  EXPECT_FALSE(jobs[1].propose_demotion);
  EXPECT_EQ(jobs[1].lane, Lane::kDeadline);
}

TEST(DeadlinePolicyTest, AdmitsOnlyOnceMostWorkIsDoneAndAllIsAnnounced) {
  std::array jobs{MakeJob(kQuery, 90ms, 20ms, 19ms), MakeJob(kQuery, 91ms, 20ms, 2ms),
                  MakeJob(kQuery, 92ms, 20ms, 2ms)};
  jobs[2].announced_work = 1ms;
  Plan(jobs);
  EXPECT_FALSE(jobs[0].propose_admission);
  EXPECT_TRUE(jobs[1].propose_admission);
  EXPECT_FALSE(jobs[2].propose_admission);
}

TEST(DeadlinePolicyTest, BulkOnScheduleUsesOnlyLeftoverBandwidth) {
  std::array jobs{MakeJob(kShuffle, 85s, 10s, 10s)};
  EXPECT_EQ(Plan(jobs).protected_share, 0);
  EXPECT_EQ(jobs[0].lane, Lane::kBulk);
  EXPECT_TRUE(jobs[0].propose_admission);
}

TEST(DeadlinePolicyTest, BulkBehindScheduleIsProtectedWithinItsShare) {
  std::array jobs{MakeJob(kShuffle, 50s, 10s, 10s)};
  const PortPlan plan = Plan(jobs);
  EXPECT_EQ(jobs[0].lane, Lane::kProtected);
  EXPECT_GE(plan.protected_share, 0.2);
  EXPECT_LE(plan.protected_share, PolicyOptions().bulk_share);
}

TEST(DeadlinePolicyTest, BulkBeyondItsShareStaysPendingOnLeftoverBandwidth) {
  std::array jobs{MakeJob(kShuffle, 80s, 70s, 70s)};
  EXPECT_EQ(Plan(jobs).protected_share, 0);
  EXPECT_EQ(jobs[0].lane, Lane::kBulk);
  EXPECT_FALSE(jobs[0].propose_demotion);
  EXPECT_FALSE(jobs[0].propose_admission);
}

TEST(DeadlinePolicyTest, BulkIsAdmittedOnceItsRemainingWorkFitsInItsShare) {
  std::array jobs{MakeJob(kShuffle, 50s, 70s, 20s)};
  Plan(jobs);
  EXPECT_TRUE(jobs[0].propose_admission);
}

TEST(DeadlinePolicyTest, BulkBeyondTheWholePortIsDemoted) {
  std::array jobs{MakeJob(kShuffle, 99s, 40s, 40s), MakeJob(kShuffle, 100s, 70s, 70s)};
  Plan(jobs);
  EXPECT_FALSE(jobs[0].propose_demotion);
  EXPECT_TRUE(jobs[1].propose_demotion);
}

TEST(DeadlinePolicyTest, PrefersTheVictimThatUsesMorePorts) {
  constexpr CoflowSpec kWideQuery{.timeout = 100ms, .flow_count = 90};
  std::array jobs{MakeJob(kWideQuery, 50ms, 20ms, 20ms), MakeJob(kWideQuery, 55ms, 40ms, 40ms)};
  jobs[0].flow_count = 10;
  jobs[1].flow_count = 90;
  Plan(jobs);
  EXPECT_TRUE(jobs[0].propose_demotion);
  EXPECT_FALSE(jobs[1].propose_demotion);
}

TEST(DeadlinePolicyTest, AdmitsAJobWithoutSlackOnlyAtItsDecisionDeadline) {
  std::array jobs{MakeJob(kQuery, 10ms, 40ms, 5ms)};
  jobs[0].decision_deadline = Time(2ms);
  EXPECT_EQ(Plan(jobs).expiry, Time(2ms));
  EXPECT_FALSE(jobs[0].propose_admission);
  jobs[0].decision_deadline = Time();
  Plan(jobs);
  EXPECT_TRUE(jobs[0].propose_admission);
  jobs[0].has_silent_peers = true;
  Plan(jobs);
  EXPECT_FALSE(jobs[0].propose_admission);
}

TEST(DeadlinePolicyTest, ShortJobPastItsDecisionDeadlineIsStillAdmitted) {
  std::array jobs{MakeJob(kQuery, 10ms, 1ms, 1ms)};
  jobs[0].decision_deadline = Time();
  Plan(jobs);
  EXPECT_TRUE(jobs[0].propose_admission);
  EXPECT_FALSE(jobs[0].propose_demotion);
}

}  // namespace
}  // namespace coflow
