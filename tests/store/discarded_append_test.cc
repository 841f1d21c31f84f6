// While writes fail, the log omits the queued records of dropped groups. A crash must not show
// that.
#include "store/store_fixture.h"

namespace coflow {
namespace {

class DiscardedAppendTest : public StoreTest {
 protected:
  static constexpr uint64_t kCapacity = 1 << 20;
  static constexpr Group kFirstGroup{1, 8};
  static constexpr Group kSecondGroup{1, 9};

  void FailWrite() {
    disk->SetCapacity(0);
    Append(2, "", MakeText(100'000, 1));
    ASSERT_FALSE(Sync());
  }
  void AppendOversizedRecord() { Append(3, "", MakeText(2 * kCapacity, 1)); }
  void WriteFittingPrefix() {
    disk->SetCapacity(kCapacity);
    executor.RunUntilIdle(5);
    ASSERT_TRUE(store->GetWriteError());
  }
};

TEST_F(DiscardedAppendTest, RecordIsNotDurableBeforeItsDrop) {
  store->Append(kFirstGroup, AsBytes("old vote"), nullptr);
  ASSERT_TRUE(Sync());
  FailWrite();
  store->Append(kFirstGroup, AsBytes("new vote"), nullptr);
  const LogSequence vote_sequence = store->GetAppendedSequence();
  AppendOversizedRecord();
  store->Append(kSecondGroup, AsBytes("newest vote"), nullptr);
  store->Drop(kFirstGroup);
  WriteFittingPrefix();
  ASSERT_GE(store->GetDurableSequence(), vote_sequence - 1);
  const bool is_durable = store->GetDurableSequence() >= vote_sequence;
  const std::vector<std::string> votes = RecoverFromPowerLoss()[kFirstGroup.key];
  ASSERT_FALSE(votes.empty());
  EXPECT_FALSE(is_durable && votes.back() == "old vote");
}

TEST_F(DiscardedAppendTest, DropDoesNotOutlastTheRecordThatReplacesItsGroup) {
  store->Append(kFirstGroup, AsBytes("first vote"), nullptr);
  ASSERT_TRUE(Sync());
  FailWrite();
  store->Append(kSecondGroup, AsBytes("second vote"), nullptr);
  store->Drop(kFirstGroup);
  AppendOversizedRecord();
  store->Append(kFirstGroup, AsBytes("third vote"), nullptr);
  store->Drop(kSecondGroup);
  WriteFittingPrefix();
  EXPECT_THAT(RecoverFromPowerLoss()[kFirstGroup.key], testing::SizeIs(1));
}

TEST_F(DiscardedAppendTest, ReclaimingFrameDropsTheRecordsThatItTakesAlong) {
  for (int count = 0; count < 8; ++count) {
    store->Append(kFirstGroup, AsBytes("flow"), MakePayload(MakeText(1000, count)));
    ASSERT_TRUE(Sync());
  }
  Append(4, "", MakeText(50'000, 1));
  ASSERT_TRUE(Sync());
  Append(5, "record in the next segment");
  ASSERT_TRUE(Sync());
  disk->SetCapacity(disk->GetUsedBytes());
  AppendOversizedRecord();
  ASSERT_FALSE(Sync());
  store->Append(kSecondGroup, AsBytes("record"), nullptr);
  for (const Group group : {kFirstGroup, kSecondGroup, Group{4}}) store->Drop(group);
  WriteFittingPrefix();
  EXPECT_THAT(RecoverFromPowerLoss(), testing::ElementsAre(testing::Key(5)));
}

TEST_F(DiscardedAppendTest, EverythingIsDurableOnceTheDiskHasSpace) {
  FailWrite();
  store->Append(kFirstGroup, AsBytes("vote"), nullptr);
  AppendOversizedRecord();
  store->Drop(kFirstGroup);
  WriteFittingPrefix();
  disk->SetCapacity(MemoryFileSystem::kUnlimited);
  executor.RunUntilIdle();
  EXPECT_EQ(store->GetDurableSequence(), store->GetAppendedSequence());
  EXPECT_THAT(RecoverFromPowerLoss(), testing::ElementsAre(testing::Key(2), testing::Key(3)));
}

}  // namespace
}  // namespace coflow
