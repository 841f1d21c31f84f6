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
  EXPECT_EQ(jobs[0].service_class, ServiceClass::kDemoted);
  EXPECT_FALSE(jobs[1].propose_demotion);
  EXPECT_EQ(jobs[1].service_class, ServiceClass::kDeadline);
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
  EXPECT_EQ(jobs[0].service_class, ServiceClass::kBulk);
  EXPECT_TRUE(jobs[0].propose_admission);
}

TEST(DeadlinePolicyTest, BulkBehindScheduleIsProtectedWithinItsShare) {
  std::array jobs{MakeJob(kShuffle, 50s, 10s, 10s)};
  const PortPlan plan = Plan(jobs);
  EXPECT_EQ(jobs[0].service_class, ServiceClass::kProtected);
  EXPECT_GE(plan.protected_share, 0.2);
  EXPECT_LE(plan.protected_share, PolicyOptions().bulk_admission_share);
}

// Its 80 queries a second have a weight of 1 each.
constexpr PortUser kBusyUser{
    .recent_service = 800ms, .query_load = 0.8, .query_weight_per_second = 80};

TEST(DeadlinePolicyTest, WeightDecidesWhetherBulkIsProtected) {
  constexpr CoflowSpec kHeavyShuffle{.timeout = 100s, .weight = 10'000};
  std::array jobs{MakeJob(kHeavyShuffle, 80s, 50s, 50s)};
  jobs[0].user = &kBusyUser;
  EXPECT_GT(Plan(jobs).protected_share, 50.0 / 80);
  EXPECT_EQ(jobs[0].service_class, ServiceClass::kProtected);
  EXPECT_FALSE(jobs[0].propose_admission);

  jobs[0].spec = &kShuffle;
  EXPECT_EQ(Plan(jobs).protected_share, 0);
  EXPECT_EQ(jobs[0].service_class, ServiceClass::kBulk);
  EXPECT_FALSE(jobs[0].propose_demotion);
  EXPECT_FALSE(jobs[0].propose_admission);
}

TEST(DeadlinePolicyTest, BulkOfAnyWeightLeavesOtherUsersTheirShare) {
  constexpr CoflowSpec kHeavyShuffle{.timeout = 100s, .weight = kMaxWeight};
  std::array jobs{MakeJob(kHeavyShuffle, 80s, 70s, 70s)};
  jobs[0].max_user_share = 0.5;
  EXPECT_EQ(Plan(jobs).protected_share, 0.5);
}

TEST(DeadlinePolicyTest, VictimBelongsToTheUserWithTheLargerShare) {
  constexpr CoflowSpec kHeavyQuery{.timeout = 100ms, .weight = kMaxWeight};
  for (const double share_weight : {1.0, 0.1}) {
    const PortUser light_user{.share_weight = share_weight, .recent_service = 100ms};
    std::array jobs{MakeJob(kHeavyQuery, 50ms, 20ms, 20ms), MakeJob(kQuery, 55ms, 40ms, 40ms)};
    jobs[0].user = &kBusyUser;
    jobs[1].user = &light_user;
    Plan(jobs);
    EXPECT_EQ(jobs[0].propose_demotion, share_weight == 1);
    EXPECT_EQ(jobs[1].propose_demotion, share_weight != 1);
  }
}

TEST(DeadlinePolicyTest, SlowConsumerLimitsOnlyTheJobsThatUseIt) {
  std::array jobs{MakeJob(kQuery, 50ms, 1ms, 1ms), MakeJob(kQuery, 55ms, 1ms, 1ms),
                  MakeJob(kQuery, 56ms, 50ms, 50ms)};
  jobs[0].drain_work = 40ms;
  jobs[1].drain_work = 20ms;
  Plan(jobs);
  EXPECT_TRUE(jobs[0].propose_demotion);
  EXPECT_FALSE(jobs[1].propose_demotion);
  EXPECT_FALSE(jobs[2].propose_demotion);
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

TEST(DeadlinePolicyTest, OverloadedUplinkLimitsOnlyTheWorkThatIsDueSoon) {
  constexpr CoflowSpec kGather{.timeout = kBulkTimeout};
  constexpr PortUser kUser{.query_load = 0.1, .query_weight_per_second = 100};
  std::array jobs{MakeJob(kGather, 1s, 10ms, 10ms), MakeJob(kGather, 12s, 10ms, 10ms)};
  for (PortJob& job : jobs) {
    job.user = &kUser;
    job.uplink_overload_level = 2;
  }
  Plan(jobs);
  EXPECT_TRUE(jobs[0].propose_demotion);
  EXPECT_FALSE(jobs[1].propose_demotion);
}

}  // namespace
}  // namespace coflow
