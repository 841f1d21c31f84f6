#include "store/log_format.h"
#include "store/store_fixture.h"

namespace coflow {
namespace {

using testing::HasSubstr;
using LogTest = StoreTest;

const std::string kFirstSegment = FormatSegmentName(1);

TEST_F(LogTest, CommitsABatchWithOneSync) {
  for (uint64_t key = 0; key < 10; ++key) Append(key, "record", "payload");
  EXPECT_GT(store->GetUnsyncedBytes(), 0);
  ASSERT_TRUE(Sync());
  EXPECT_EQ(store->GetMetrics().log_sync_count, 1);
  EXPECT_EQ(store->GetUnsyncedBytes(), 0);
  EXPECT_EQ(RecoverFromPowerLoss().size(), 10);
}

TEST_F(LogTest, FlushesWithoutARequestAndThenStopsItsTimer) {
  Append(1, "lazy");
  executor.FireTimers();
  executor.RunJobs();
  EXPECT_EQ(store->GetDurableSequence(), 1);
  EXPECT_TRUE(executor.RunUntilIdle());
}

TEST_F(LogTest, KeepsAnEmptyPayloadDistinctFromNone) {
  ASSERT_NE(store->Append({1}, {}, MakePayload("")), nullptr);
  ASSERT_EQ(store->Append({1}, {}, nullptr), nullptr);
  ASSERT_TRUE(Sync());
  ASSERT_EQ(Restart(), "");
  std::vector<bool> has_payload;
  store->Replay([&](Group, Bytes, const PayloadRef& payload) { has_payload.push_back(!!payload); });
  EXPECT_THAT(has_payload, testing::ElementsAre(true, false));
}

TEST_F(LogTest, DiscardsATornTail) {
  Append(1, "synced");
  ASSERT_TRUE(Sync());
  const MemoryFileSystem::Snapshot snapshot = disk->TakeSnapshot();
  for (uint64_t seed = 0; seed < 20; ++seed) {
    disk->Restore(snapshot);
    ASSERT_EQ(Restart(), "");
    const std::string payload = MakeText(20'000, seed);
    Append(2, "", payload);
    disk->FailAfterOperations(1);  // The write succeeds and the sync does not.
    ASSERT_FALSE(Sync());
    Contents contents = RecoverFromPowerLoss(seed);
    EXPECT_THAT(contents[1], testing::ElementsAre("synced"));
    EXPECT_TRUE(contents[2].empty() || contents[2] == std::vector{payload});
  }
}

TEST_F(LogTest, ReportsCorruptionOfEverySyncedByte) {
  Append(1, "first", "payload");
  ASSERT_TRUE(Sync());
  const uint64_t second_offset = kSegmentHeaderBytes + store->GetMetrics().log_written_bytes;
  Append(1, "last", "payload");
  ASSERT_TRUE(Sync());
  const uint64_t end = kSegmentHeaderBytes + store->GetMetrics().log_written_bytes;
  for (uint64_t offset = 0; offset < end; ++offset) {
    const uint64_t frame_offset = offset < second_offset ? kSegmentHeaderBytes : second_offset;
    ASSERT_TRUE(disk->CorruptByte(kFirstSegment, offset));
    const bool is_in_first_frame = offset < second_offset;
    if (offset + ComputeStoredSize(7) >= (is_in_first_frame ? second_offset : end)) {
      ASSERT_EQ(Restart(), "");
      EXPECT_THAT(ReplayContents(*store)[1],
                  testing::ElementsAre(is_in_first_frame ? "firstunreadable" : "firstpayload",
                                       is_in_first_frame ? "lastpayload" : "lastunreadable"));
    } else {
      EXPECT_THAT(Restart(),
                  HasSubstr(kFirstSegment + " is corrupt at offset " +
                            std::to_string(offset < kSegmentHeaderBytes ? 0 : frame_offset)));
    }
    disk->CorruptByte(kFirstSegment, offset);
  }
  EXPECT_EQ(Restart(), "");
}

TEST_F(LogTest, ReportsACorruptOrMissingSealedSegment) {
  const PayloadRef first = Append(0, "", MakeText(40'000, 0));
  for (uint64_t key = 1; key < 10; ++key) {
    ASSERT_TRUE(Sync());
    Append(key, "", MakeText(40'000, key));
  }
  ASSERT_TRUE(disk->CorruptByte(kFirstSegment, 1000));
  const Result<std::string> text = ReadText(*first);
  ASSERT_FALSE(text);
  EXPECT_EQ(text.error().code, ErrorCode::kDataLoss);
  ASSERT_TRUE(disk->CorruptByte(kFirstSegment, kSegmentHeaderBytes + kFrameHeaderBytes));
  EXPECT_THAT(Restart(), HasSubstr(kFirstSegment + " is corrupt at offset 40"));
  ASSERT_TRUE(disk->Remove(kFirstSegment));
  EXPECT_THAT(Restart(), HasSubstr("the file is missing"));
}

TEST_F(LogTest, VerifiesSyncedPayloadsOnlyWhenTheyAreRead) {
  Contents expected;
  for (uint64_t key = 0; key < 10; ++key) {
    expected[key] = {MakeText(40'000, key)};
    Append(key, "", expected[key][0]);
    ASSERT_TRUE(Sync());
  }
  ASSERT_TRUE(disk->CorruptByte(kFirstSegment, 1000));
  expected[0] = {"unreadable"};
  EXPECT_TRUE(RecoverFromPowerLoss() == expected);
  ASSERT_TRUE(disk->CorruptByte(kFirstSegment, kSegmentHeaderBytes + kFrameHeaderBytes));
  EXPECT_THAT(Restart(), HasSubstr(kFirstSegment + " is corrupt at offset 40"));
}

// The history's length decides whether the next write is a segment's first, or follows a restart.
TEST_F(LogTest, CommitsNothingAfterItsFilesAreOverwritten) {
  for (uint64_t record_count = 0; record_count < 12; ++record_count) {
    executor.DiscardAll();
    store = nullptr;
    disk->Wipe();
    ASSERT_EQ(Restart(), "");
    for (uint64_t key = 0; key < record_count; ++key) {
      Append(key, "", MakeText(20'000, key));
      ASSERT_TRUE(Sync());
    }
    ASSERT_EQ(record_count % 4 == 1 ? Restart() : "", "");
    for (const auto files = disk->ListFiles().value(); const FileInfo& file : files) {
      const uint64_t begin = record_count == 0 ? 0 : kSegmentHeaderBytes;
      ASSERT_TRUE(
          WriteZeros(*disk->Open(file.name, OpenMode::kReadWrite).value(), begin, file.size));
    }
    Append(1, "new");
    EXPECT_FALSE(Sync()) << record_count;
  }
}

// Each large record is written early, so each sync has no frame of its own.
TEST_F(LogTest, DoesNotMistakeARecycledSegmentForAnOverwrittenOne) {
  for (int index = 0; index < 4; ++index) {
    Append(1, "", MakeText(40'000, 1));
    ASSERT_TRUE(Sync());
  }
  for (uint64_t key = 2; key < 40; ++key) {
    store->Drop({key - 1});
    Append(key, "", MakeText(300'000, key));
    executor.RunJob(IoLane::kLog);
    ASSERT_TRUE(Sync()) << store->GetWriteError().value_or(Error{}).message;
  }
}

TEST_F(LogTest, ReportsAStalledWriteUntilItFinishes) {
  Append(1, "record");
  store->RequestSync();
  for (Duration time{}; time <= options.write_timeout; time += options.flush_delay) {
    ASSERT_FALSE(store->GetWriteError());
    executor.FireTimers();
  }
  EXPECT_THAT(store->GetWriteError().value_or(Error{}).message, HasSubstr("the disk is stalled"));
  EXPECT_TRUE(Sync());
  EXPECT_FALSE(store->GetWriteError());
}

TEST_F(LogTest, RewritesDataAfterAFailedSync) {
  const std::string payload = MakeText(30'000, 1);
  Append(1, "", payload);
  disk->FailNextSync();
  store->RequestSync();
  ASSERT_TRUE(
      executor.RunJob(IoLane::kLog));  // Only the first attempt; a retry may follow at once.
  EXPECT_EQ(store->GetDurableSequence(), 0);
  EXPECT_TRUE(store->GetWriteError());
  ASSERT_TRUE(executor.RunUntilIdle());
  EXPECT_FALSE(store->GetWriteError());
  EXPECT_TRUE(RecoverFromPowerLoss() == (Contents{{1, {payload}}}));
}

TEST_F(LogTest, DropFreesSpaceOnAFullDisk) {
  disk->SetCapacity(4 << 20);
  uint64_t key = 0;
  do {
    Append(1'000'000, "tombstone");
    Append(++key, "", MakeText(50'000, 1));
  } while (Sync());
  const Error error = store->GetWriteError().value_or(Error{});
  EXPECT_EQ(error.code, ErrorCode::kResourceExhausted);
  EXPECT_THAT(error.message, HasSubstr("No space left"));
  executor.RunUntilIdle(5);
  Append(++key, "", MakeText(200'000, 1));
  EXPECT_FALSE(Sync());

  // The oldest data and the blocked appends stay live.
  for (uint64_t dropped = 10; dropped < key - 10; ++dropped) store->Drop({dropped});
  ASSERT_TRUE(executor.RunUntilIdle());
  EXPECT_FALSE(store->GetWriteError());
  EXPECT_EQ(store->GetDurableSequence(), store->GetAppendedSequence());
  Contents contents = RecoverFromPowerLoss();
  EXPECT_EQ(contents.size(), 9 + 11 + 1);
  EXPECT_EQ(contents[1'000'000].size(), key - 1);
}

TEST_F(LogTest, DiskUseLevelsOffAndShrinksAroundLiveRecords) {
  const std::string payload = MakeText(100'000, 1);
  const PayloadRef dropped = Append(2, "", payload);
  store->Drop({2});
  std::vector<std::string> tombstones;
  for (int index = 0; index < 500; ++index) {
    Append(1, tombstones.emplace_back(std::to_string(index)));
    Append(3, "", payload);
    ASSERT_TRUE(Sync());
    store->Drop({3});
    ASSERT_LT(disk->GetUsedBytes(), 10 << 20);
  }
  ASSERT_TRUE(executor.RunUntilIdle());
  EXPECT_LT(disk->GetUsedBytes(), 2 << 20);
  EXPECT_EQ(store->GetMetrics().log_disk_bytes + GetIdFileSize(), disk->GetUsedBytes());
  EXPECT_GT(store->GetMetrics().relocated_bytes, 0);
  EXPECT_TRUE(ReadText(*dropped) == payload);
  EXPECT_EQ(RecoverFromPowerLoss(), (Contents{{1, tombstones}}));
  store->Drop({1});
  ASSERT_TRUE(executor.RunUntilIdle());
  EXPECT_LT(disk->GetUsedBytes(), 1 << 20);
}

TEST_F(LogTest, BoundsCachedPayloads) {
  std::vector<PayloadRef> payloads;
  payloads.reserve(20);
  for (uint64_t key = 0; key < 20; ++key)
    payloads.push_back(Append(key, "", MakeText(70'000, key)));
  ASSERT_TRUE(Sync());
  EXPECT_EQ(store->GetMetrics().cached_bytes, 70'000);
  for (uint64_t key = 0; key < 20; ++key) {
    EXPECT_TRUE(ReadText(*payloads[key]) == MakeText(70'000, key));
  }
}

TEST_F(LogTest, ATruncatedSourceFailsItsReadsWithoutBlockingTheLog) {
  const PayloadRef stored = store->Append({1}, {}, store->GetBlob({9}, 9, 1000));
  ASSERT_TRUE(Sync());
  EXPECT_FALSE(ReadText(*stored));
  EXPECT_EQ(RecoverFromPowerLoss(), (Contents{{1, {"unreadable"}}}));
}

TEST_F(LogTest, RejectsInvalidOptions) {
  options.min_segment_bytes = 100;
  EXPECT_THAT(Restart(), HasSubstr("min_segment_bytes is 100"));
}

}  // namespace
}  // namespace coflow
