#include "client/gather_queue.h"

#include <gtest/gtest.h>

namespace coflow {
namespace {

using namespace std::chrono_literals;

// A job and a node that reads 50 gathers in each step of 1 ms.
class GatherQueueTest : public testing::Test {
 protected:
  static constexpr size_t kCapacity = 50;

  struct Outcome {
    size_t sent_count = 0;
    size_t refused_count = 0;
    Duration max_wait{};
  };

  bool Submit(uint32_t weight = 1) {
    const GatherRequest gather{.deadline = now_ + 200ms, .timeout = 200ms, .weight = weight};
    if (queue_.ShouldRefuse(gather)) return false;
    queue_.RecordSubmission(now_, /*was_sent=*/false);
    queue_.AddEntry(now_, {++last_id_, now_, gather});
    queue_.RecordAcceptance(now_, /*was_sent=*/false);
    return true;
  }
  Outcome RunSteps(int step_count, size_t submitted_count, size_t room = kCapacity) {
    Outcome outcome;
    for (int step = 0; step < step_count; ++step, now_ += 1ms) {
      for (size_t count = 0; count < submitted_count; ++count) outcome.refused_count += !Submit();
      if (queue_.IsEmpty()) continue;
      const GatherQueue::Batch batch = queue_.TakeBatch(now_, GatherQueue::kWindowSize, room);
      outcome.sent_count += batch.due_entries.size();
      outcome.refused_count += batch.refused_ids.size();
      for (const GatherQueue::Entry& entry : batch.due_entries)
        outcome.max_wait = std::max(outcome.max_wait, now_ - entry.queue_time);
    }
    return outcome;
  }

  GatherQueue queue_;
  Time now_{1h};
  uint64_t last_id_ = 0;
};

TEST_F(GatherQueueTest, OverloadKeepsTheNodeBusyWithFreshGathers) {
  RunSteps(300, 10 * kCapacity);
  const Outcome outcome = RunSteps(100, 10 * kCapacity);
  EXPECT_EQ(outcome.sent_count, 100 * kCapacity);
  EXPECT_LE(outcome.max_wait, 15ms);
}

TEST_F(GatherQueueTest, OverloadAdmitsAHigherWeight) {
  RunSteps(300, 10 * kCapacity);
  while (Submit()) continue;
  EXPECT_TRUE(Submit(/*weight=*/2));
}

TEST_F(GatherQueueTest, BurstsAfterAnOverloadAreNotRefused) {
  RunSteps(300, 10 * kCapacity);
  RunSteps(24, 0);
  for (int burst = 0; burst < 5; ++burst) {
    EXPECT_EQ(RunSteps(1, 80 * kCapacity).refused_count, 0);
    EXPECT_EQ(RunSteps(99, 0).refused_count, 0);
  }
}

TEST_F(GatherQueueTest, BurstIsNotJudgedByTheRateOfAnEarlierOverload) {
  RunSteps(2000, 2, /*room=*/1);
  RunSteps(2000, 0);
  EXPECT_EQ(RunSteps(1, 40 * kCapacity).refused_count, 0);
}

TEST_F(GatherQueueTest, AcceptedGathersDoNotAgeTheWaitingOnes) {
  queue_.RecordSubmission(now_, /*was_sent=*/false);
  for (int step = 0; step < 1000; ++step, now_ += 1ms) {
    queue_.RecordSubmission(now_, /*was_sent=*/false);
    queue_.RecordAcceptance(now_ - 1ms, /*was_sent=*/false);
  }
  for (size_t count = 0; count < GatherQueue::kWindowSize; ++count)
    queue_.RecordSubmission(now_, /*was_sent=*/false);
  EXPECT_TRUE(Submit());
}

// K2220
TEST_F(GatherQueueTest, SentGathersDoNotCountAsWaiting) {
  for (size_t count = 0; count < GatherQueue::kWindowSize; ++count)
    queue_.RecordSubmission(now_, /*was_sent=*/true);
  now_ += 1s;
  EXPECT_FALSE(queue_.CanBypass());
  EXPECT_TRUE(Submit());
}

TEST_F(GatherQueueTest, ShortPauseOfTheNodeRefusesNothing) {
  RunSteps(1, 40 * kCapacity);
  EXPECT_EQ(RunSteps(100, kCapacity / 2).refused_count, 0);
  EXPECT_EQ(RunSteps(60, kCapacity / 2, /*room=*/0).refused_count, 0);
  EXPECT_EQ(RunSteps(200, kCapacity / 2).refused_count, 0);
  EXPECT_TRUE(queue_.CanBypass());
}

}  // namespace
}  // namespace coflow
