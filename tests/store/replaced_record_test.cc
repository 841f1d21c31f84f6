// Store::MarkReplaced frees a record only once its replacement is durable.
#include "store/store_fixture.h"

namespace coflow {
namespace {

class ReplacedRecordTest : public StoreTest {
 protected:
  void ReplaceRecord(const std::string& payload) {
    Append(1, "", payload);
    if (sequence != 0) store->MarkReplaced({1}, sequence);
    sequence = store->GetAppendedSequence();
  }

  LogSequence sequence = 0;
};

TEST_F(ReplacedRecordTest, RecordStaysLiveWhileItsReplacementCannotBeWritten) {
  ReplaceRecord("first");
  ASSERT_TRUE(Sync());
  disk->SetCapacity(0);
  Append(2, "", MakeText(100'000, 1));
  ASSERT_FALSE(Sync());
  ReplaceRecord(MakeText(2 << 20, 2));
  disk->SetCapacity(1 << 20);
  executor.RunUntilIdle(5);
  ASSERT_EQ(store->GetDurableSequence(), sequence - 1);
  store->Drop({2});
  executor.RunUntilIdle(20);
  EXPECT_THAT(RecoverFromPowerLoss()[1], testing::ElementsAre("first"));
}

TEST_F(ReplacedRecordTest, DropCoversAReplacedRecordInASegmentThatStays) {
  ReplaceRecord("first");
  Append(2, "", MakeText(200'000, 1));
  for (uint64_t seed = 0; seed < 200; ++seed) {
    ASSERT_TRUE(Sync());
    ReplaceRecord(MakeText(50'000, seed));
  }
  executor.RunUntilIdle();
  EXPECT_LT(store->GetMetrics().live_log_bytes, 260'000U);
  EXPECT_LT(store->GetMetrics().log_disk_bytes, 2'000'000U);
  store->Drop({1});
  executor.RunUntilIdle();
  EXPECT_THAT(RecoverFromPowerLoss(), testing::ElementsAre(testing::Key(2)));
}

}  // namespace
}  // namespace coflow
