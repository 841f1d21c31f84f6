// A full disk recovers by itself once its data is dropped.
#include <algorithm>
#include <array>
#include <numeric>
#include <random>

#include "store/store_fixture.h"

namespace coflow {
namespace {

constexpr uint64_t kTombstoneKeyOffset = 1'000'000;

class FullDiskTest : public StoreTest {
 protected:
  void AppendExpected(uint64_t key, const std::string& record, const std::string& payload = "") {
    Append(key, record, payload);
    expected_[key].push_back(record + payload);
  }

  void DropExpected(uint64_t key) {
    store->Drop({key});
    expected_.erase(key);
  }

  // Appends groups 0, 1, ... until a write fails, and returns their count.
  uint64_t FillDisk(uint64_t batch_size, const std::function<void(uint64_t key)>& append_group) {
    disk->SetCapacity(kCapacity);
    uint64_t group_count = 0;
    do {
      for (uint64_t index = 0; index < batch_size; ++index) append_group(group_count++);
    } while (Sync());
    EXPECT_EQ(store->GetWriteError().value_or(Error{}).code, ErrorCode::kResourceExhausted);
    return group_count;
  }

  // Models another process that takes every free byte.
  void TakeFreeSpace() { disk->SetCapacity(disk->GetUsedBytes()); }

  void RunTick() {
    executor.FireTimers();
    executor.RunJobs();
  }

  void ExpectRecovery(uint64_t seed = 1) {
    executor.RunUntilIdle();
    ASSERT_FALSE(store->GetWriteError());
    ASSERT_EQ(store->GetDurableSequence(), store->GetAppendedSequence());
    EXPECT_TRUE(RecoverFromPowerLoss(seed) == expected_);
  }

  static constexpr uint64_t kCapacity = 4 << 20;

 private:
  Contents expected_;
};

TEST_F(FullDiskTest, ReclaimsWithMoreDropsThanTheReserveHolds) {
  const uint64_t group_count =
      FillDisk(100, [&](uint64_t key) { AppendExpected(key, "", MakeText(100, key)); });
  TakeFreeSpace();
  for (uint64_t key = 0; key < group_count; ++key) DropExpected(key);
  ExpectRecovery();
}

TEST_F(FullDiskTest, RetiresSegmentsWithSmallLivePayloads) {
  const uint64_t group_count = FillDisk(1, [&](uint64_t key) {
    AppendExpected(kTombstoneKeyOffset + key, "tombstone", MakeText(32, key));
    AppendExpected(key, "", MakeText(50'000, key));
  });
  TakeFreeSpace();
  AppendExpected(group_count, "", MakeText(1 << 20, 1));
  for (uint64_t key = 0; key < group_count; ++key) DropExpected(key);
  ExpectRecovery();
}

TEST_F(FullDiskTest, DropsThatFreeNothingKeepTheReserve) {
  const uint64_t group_count =
      FillDisk(10, [&](uint64_t key) { AppendExpected(key, "", MakeText(500, key)); });
  TakeFreeSpace();
  AppendExpected(group_count, "", MakeText(1 << 20, 1));
  for (uint64_t key = 0; key < group_count; key += 3) {
    DropExpected(key);
    Sync();
  }
  for (uint64_t key = 0; key < group_count; ++key) DropExpected(key);
  ExpectRecovery();
}

TEST_F(FullDiskTest, DeletesABlobBehindABacklogOfRecords) {
  constexpr uint64_t kBlobBytes = 2 << 20;
  AppendExpected(kTombstoneKeyOffset, "blob");
  auto writer = store->OpenBlob({kTombstoneKeyOffset}, 1, kBlobBytes, 0);
  writer->Append(MakePayload(MakeText(kBlobBytes, 1)));
  ASSERT_TRUE(Sync());
  writer = nullptr;
  TakeFreeSpace();
  for (uint64_t key = 0; key < 1000; ++key) AppendExpected(key, MakeText(500, key));
  ASSERT_FALSE(Sync());
  DropExpected(kTombstoneKeyOffset);
  ExpectRecovery();
}

TEST_F(FullDiskTest, ReclaimsWhileAnotherProcessTakesTheFreedSpace) {
  const uint64_t group_count = FillDisk(1, [&](uint64_t key) {
    AppendExpected(kTombstoneKeyOffset + key, "tombstone", MakeText(32, key));
    AppendExpected(key, "", MakeText(20'000, key));
  });
  AppendExpected(group_count, "", MakeText(kCapacity, 1));
  disk->SetCapacity(0);
  for (uint64_t key = 0; key < group_count; ++key) {
    DropExpected(key);
    RunTick();
  }
  EXPECT_LT(disk->GetUsedBytes(), kCapacity / 8);
  disk->SetCapacity(2 * kCapacity);
  ExpectRecovery();
}

TEST_F(FullDiskTest, WritesThePrefixOfTheBacklogThatFits) {
  TakeFreeSpace();
  AppendExpected(1, "", MakeText(100'000, 1));
  ASSERT_FALSE(Sync());
  AppendExpected(2, "", MakeText(kCapacity, 2));
  disk->SetCapacity(kCapacity / 4);
  RunTick();
  EXPECT_EQ(store->GetDurableSequence(), 1);
  EXPECT_TRUE(store->GetWriteError());
  DropExpected(2);
  ExpectRecovery();
}

TEST_F(FullDiskTest, IdleLogKeepsTheReserveForItsLargestSegment) {
  constexpr uint64_t kGroupCount = 190;
  options.max_segment_bytes = 4 << 20;
  ASSERT_EQ(Restart(), "");
  // The first groups only raise the segments' size. Of the others, 3% stay live.
  for (uint64_t key = 0; key < 2 * kGroupCount; ++key) {
    AppendExpected(key, "", MakeText(128'000, key));
    if (key >= kGroupCount) AppendExpected(kTombstoneKeyOffset + key, "", MakeText(4000, key));
    ASSERT_TRUE(Sync());
    if (key < kGroupCount) DropExpected(key);
  }
  ASSERT_TRUE(executor.RunUntilIdle());
  const uint64_t used_bytes = disk->GetUsedBytes();
  disk->SetCapacity(0);
  AppendExpected(2 * kGroupCount, "", MakeText(1 << 20, 1));
  ASSERT_FALSE(Sync());
  for (uint64_t key = kGroupCount; key < 2 * kGroupCount; ++key) DropExpected(key);
  executor.RunUntilIdle();
  ASSERT_LT(disk->GetUsedBytes(), used_bytes / 2);
  disk->SetCapacity(used_bytes);
  ExpectRecovery();
}

// The parameter is the free space at which the load continues.
class ManySegmentsTest : public FullDiskTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(ManySegmentsTest, DropsFreeAFullDisk) {
  uint64_t group_count = 0;
  const auto append_group = [&] {
    AppendExpected(group_count++, "", std::string(4000, 'x'));
    Sync();
    if (group_count % 16 == 0) RunTick();
  };
  while (group_count < 14'000) append_group();
  disk->SetCapacity(disk->GetUsedBytes() + GetParam());
  while (!store->GetWriteError()) append_group();
  for (uint64_t key = 0; key < group_count; ++key) DropExpected(key);
  ExpectRecovery();
}

INSTANTIATE_TEST_SUITE_P(FreeBytes, ManySegmentsTest, testing::Values(18'000, 24'000, 90'000));

class RandomFullDiskTest : public FullDiskTest, public testing::WithParamInterface<int> {
 protected:
  uint64_t Draw(uint64_t bound) { return random_() % bound; }

  // Returns the keys to drop, in random order. Groups span segments.
  std::vector<uint64_t> FillWithMixedRecords() {
    if (GetParam() % 2 == 1) options.min_direct_segment_bytes = 0;
    EXPECT_EQ(Restart(), "");
    const uint64_t size_limit = std::array{4000, 30'000, 200'000}[Draw(3)];
    std::vector<uint64_t> keys(FillDisk(1 + Draw(8), [&](uint64_t key) {
      AppendExpected(key, MakeText(1 + Draw(60), key), MakeText(Draw(size_limit), key));
      AppendExpected(key - Draw(std::min<uint64_t>(key, 20) + 1), MakeText(1 + Draw(60), key));
      if (Draw(4) == 0) AppendExpected(kTombstoneKeyOffset + key, "t", MakeText(8 + Draw(32), key));
    }));
    TakeFreeSpace();
    std::iota(keys.begin(), keys.end(), 0);
    std::ranges::shuffle(keys, random_);
    return keys;
  }

  void RunRandomJobs() {
    if (Draw(2) == 0) store->RequestSync();
    if (Draw(2) == 0) executor.RunJob(IoLane::kLog);
    if (Draw(2) == 0) executor.RunJob(IoLane::kBlob);
    if (Draw(10) == 0) executor.FireTimers();
  }

 private:
  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
};

TEST_P(RandomFullDiskTest, EverythingBecomesDurable) {
  const std::vector<uint64_t> keys = FillWithMixedRecords();
  AppendExpected(keys.size(), "", MakeText(Draw(kCapacity / 2), 1));
  for (const uint64_t key : keys) {
    AppendExpected(2 * kTombstoneKeyOffset + key, "t", MakeText(8 + Draw(32), key));
    DropExpected(key);
    RunRandomJobs();
  }
  ExpectRecovery(GetParam());
}

TEST_P(RandomFullDiskTest, PowerLossKeepsOrDeletesEachDroppedGroupWhole) {
  std::vector<uint64_t> keys = FillWithMixedRecords();
  Contents durable = RecoverFromPowerLoss();
  TakeFreeSpace();
  Append(keys.size(), "", MakeText(kCapacity, 1));
  keys.resize(keys.size() - Draw(keys.size() / 4));
  for (const uint64_t key : keys) {
    store->Drop({key});
    RunRandomJobs();
  }
  disk->FailAfterOperations(Draw(30));
  RunTick();
  const Contents actual = RecoverFromPowerLoss(GetParam());
  for (const uint64_t key : keys) {
    if (!actual.contains(key)) durable.erase(key);
  }
  EXPECT_TRUE(actual == durable);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFullDiskTest, testing::Range(0, 30));

}  // namespace
}  // namespace coflow
