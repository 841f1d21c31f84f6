#include "sched/moore_hodgson.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <random>

namespace coflow {
namespace {

std::vector<DeadlineJob> DrawJobs(std::mt19937& random, uint32_t max_weight) {
  std::vector<DeadlineJob> jobs(random() % 11);
  for (DeadlineJob& job : jobs) {
    job = {.work = Duration(random() % 40),
           .time_left = Duration(random() % 120),
           .weight = static_cast<double>(1 + random() % max_weight)};
  }
  std::ranges::sort(jobs, {}, &DeadlineJob::time_left);
  return jobs;
}

bool IsFeasible(const std::vector<DeadlineJob>& jobs, uint32_t mask) {
  Duration finish{};
  for (size_t index = 0; index < jobs.size(); ++index) {
    if ((mask >> index & 1) == 0) continue;
    finish += jobs[index].work;
    if (finish > jobs[index].time_left) return false;
  }
  return true;
}

uint32_t SelectJobs(std::vector<DeadlineJob> jobs) {
  RunMooreHodgson(jobs);
  uint32_t mask = 0;
  for (size_t index = 0; index < jobs.size(); ++index) {
    mask |= uint32_t{!jobs[index].is_rejected} << index;
  }
  return mask;
}

TEST(MooreHodgsonTest, KeepsAsManyJobsAsBruteForce) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 3000; ++trial) {
    const std::vector<DeadlineJob> jobs = DrawJobs(random, 1);
    int best_count = 0;
    for (uint32_t mask = 0; mask < 1U << jobs.size(); ++mask) {
      if (IsFeasible(jobs, mask)) best_count = std::max(best_count, std::popcount(mask));
    }
    const uint32_t mask = SelectJobs(jobs);
    ASSERT_TRUE(IsFeasible(jobs, mask)) << "trial " << trial;
    ASSERT_EQ(std::popcount(mask), best_count) << "trial " << trial;
  }
}

TEST(MooreHodgsonTest, WeightedSelectionIsFeasible) {
  std::mt19937 random(2);
  for (int trial = 0; trial < 3000; ++trial) {
    const std::vector<DeadlineJob> jobs = DrawJobs(random, 20);
    ASSERT_TRUE(IsFeasible(jobs, SelectJobs(jobs))) << "trial " << trial;
  }
}

TEST(MooreHodgsonTest, EvictsTheMostWorkPerUnitOfWeight) {
  EXPECT_EQ(SelectJobs({{Duration(8), Duration(10), 4}, {Duration(5), Duration(11), 1}}), 0b01U);
  EXPECT_EQ(SelectJobs({{Duration(8), Duration(10), 1}, {Duration(5), Duration(11), 1}}), 0b10U);
}

TEST(MooreHodgsonTest, NeverEvictsAnAdmittedJob) {
  EXPECT_EQ(SelectJobs({{Duration(2), Duration(5)}, {Duration(9), Duration(10), 1, false}}), 0b10U);
}

TEST(MooreHodgsonTest, InfeasibleHeavyJobEvictsNothing) {
  EXPECT_EQ(SelectJobs({{Duration(2), Duration(5)}, {Duration(20), Duration(10), 1000}}), 0b01U);
}

}  // namespace
}  // namespace coflow
