#include "client/bulk_send_queue.h"

#include <gmock/gmock.h>

#include "base/payload.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class BulkSendQueueTest : public testing::Test {
 protected:
  static ClientRequest MakeSend(Duration timeout) {
    return SendRequest{{.timeout = timeout}, 0, 0, 0, MemoryPayload::Allocate(1 << 20)};
  }
  void AddSends(uint64_t count, Duration timeout) {
    for (uint64_t id = 1; id <= count; ++id) queue_.AddRequest(id, MakeSend(timeout));
  }

  const Time start_time_{10s};
  BulkSendQueue queue_;
};

TEST_F(BulkSendQueueTest, QueuesBulkSendsOnlyBesideRecentQueries) {
  queue_.RecordRequest(start_time_, MakeSend(60s));
  EXPECT_FALSE(queue_.ShouldQueue(start_time_, MakeSend(60s)));
  queue_.RecordRequest(start_time_, AnswerRequest{});
  EXPECT_TRUE(queue_.ShouldQueue(start_time_, MakeSend(60s)));
  EXPECT_FALSE(queue_.ShouldQueue(start_time_, MakeSend(100ms)));
  EXPECT_FALSE(queue_.ShouldQueue(start_time_, ListRequest{}));
  EXPECT_FALSE(queue_.ShouldQueue(start_time_ + 2s, MakeSend(60s)));
}

TEST_F(BulkSendQueueTest, OnlyQueriesOvertakeQueuedSends) {
  AddSends(1, 60s);
  EXPECT_TRUE(queue_.ShouldQueue(start_time_, MakeSend(60s)));
  EXPECT_TRUE(queue_.ShouldQueue(start_time_, ListRequest{}));
  EXPECT_FALSE(queue_.ShouldQueue(start_time_, AnswerRequest{}));
  EXPECT_FALSE(queue_.ShouldQueue(start_time_, MakeSend(100ms)));
}

TEST_F(BulkSendQueueTest, PauseIsProportionalToTheWriteTime) {
  AddSends(5, 300s);
  EXPECT_THAT(queue_.TakeBurst(start_time_), ElementsAre(1, 2));
  queue_.EndBurst(start_time_ + 1ms);
  EXPECT_THAT(queue_.TakeBurst(start_time_ + 15ms), IsEmpty());
  EXPECT_THAT(queue_.TakeBurst(start_time_ + 16ms), ElementsAre(3, 4));
  queue_.EndBurst(start_time_ + 26ms);
  EXPECT_EQ(queue_.GetNextBurstTime(), start_time_ + 176ms);
}

TEST_F(BulkSendQueueTest, PausesTakeASmallShareOfTheTimeout) {
  AddSends(1024, 2s);
  Duration total_pause{};
  for (Time now = start_time_; !queue_.TakeBurst(now).empty();) {
    queue_.EndBurst(now += 10ms);
    if (queue_.GetNextBurstTime() == kNever) break;
    total_pause += queue_.GetNextBurstTime() - now;
    now = queue_.GetNextBurstTime();
  }
  EXPECT_FALSE(queue_.IsActive());
  EXPECT_LT(total_pause, 300ms);
}

}  // namespace
}  // namespace coflow
