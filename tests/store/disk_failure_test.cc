// Failed and stalled disks, and directories that were changed from outside.
#include <future>

#include "base/error.h"
#include "store/directory_identity.h"
#include "store/log_format.h"
#include "store/store_fixture.h"
#include "store/threaded_executor.h"

namespace coflow {
namespace {

using DiskFailureTest = StoreTest;

TEST_F(DiskFailureTest, RepeatedWriteErrorsAreAFailureUntilAWriteSucceeds) {
  disk->FailAfterOperations(0);
  Append(1, "record");
  ASSERT_FALSE(Sync());
  EXPECT_FALSE(store->GetDiskFailure());
  executor.FireTimers();
  ASSERT_FALSE(Sync());
  EXPECT_TRUE(store->GetDiskFailure());
  disk->FailAfterOperations(MemoryFileSystem::kUnlimited);
  executor.FireTimers();
  ASSERT_TRUE(Sync());
  EXPECT_FALSE(store->GetDiskFailure());
}

TEST_F(DiskFailureTest, ReadErrorDuringTheReplayFailsThatStartOnly) {
  Append(1, "record ", "payload");
  ASSERT_TRUE(Sync());
  ASSERT_EQ(Restart(), "");
  const std::vector<FileInfo> files = disk->ListFiles().value();
  for (const FileInfo& file : files) ASSERT_TRUE(disk->Rename(file.name, file.name + ".hidden"));
  EXPECT_EQ(ReplayContents(*store), (Contents{{1, {"record unreadable"}}}));
  EXPECT_TRUE(store->GetDiskFailure());
  for (const FileInfo& file : files) ASSERT_TRUE(disk->Rename(file.name + ".hidden", file.name));
  store->Drop({1});  // What a node concludes from an incomplete replay.
  EXPECT_FALSE(Sync());
  ASSERT_EQ(Restart(), "");
  EXPECT_EQ(ReplayContents(*store), (Contents{{1, {"record payload"}}}));
  EXPECT_FALSE(store->GetDiskFailure());
}

TEST_F(DiskFailureTest, FullDiskIsNoFailure) {
  disk->SetCapacity(disk->GetUsedBytes());
  Append(1, "", MakeText(500'000, 1));
  for (int count = 0; count < 5; ++count) {
    ASSERT_FALSE(Sync());
    EXPECT_FALSE(store->GetDiskFailure());
    executor.FireTimers();
  }
}

TEST_F(DiskFailureTest, FailedBlobSyncIsReportedAndDelaysTheNextAttempt) {
  const auto write_blob = [&] {
    auto writer = store->OpenBlob({1}, 0, 1000, 0);
    writer->Append(MakePayload(MakeText(1000, 1)));
    executor.RunJobs();
    return writer;
  };
  disk->FailNextSync();
  ASSERT_TRUE(write_blob()->GetState().is_lost);
  EXPECT_TRUE(store->GetWriteError());
  const auto writer = write_blob();
  EXPECT_EQ(writer->GetState().durable_bytes, 0);
  executor.FireTimers();
  executor.RunJobs();
  EXPECT_FALSE(store->GetWriteError());
  EXPECT_EQ(writer->GetState().durable_bytes, 1000);
}

TEST_F(DiskFailureTest, BlobsWithoutALogAreKeptAndRefuseTheStart) {
  Append(1, "record");
  auto writer = store->OpenBlob({1}, 0, 4, 0);
  writer->Append(MakePayload("blob"));
  ASSERT_TRUE(Sync());
  writer = nullptr;
  ASSERT_TRUE(disk->Remove(FormatSegmentName(1)));
  EXPECT_THAT(Restart(), testing::HasSubstr("every segment is missing"));
  EXPECT_EQ(disk->GetUsedBytes(), 4 + GetIdFileSize());
}

TEST_F(DiskFailureTest, PayloadInADeletedSegmentIsDataLoss) {
  const PayloadRef payload = Append(1, "", MakeText(2 * options.cache_bytes, 1));
  ASSERT_TRUE(Sync());
  ASSERT_TRUE(disk->Remove(FormatSegmentName(1)));
  const Result<std::string> text = ReadText(*payload);
  ASSERT_FALSE(text);
  EXPECT_EQ(text.error().code, ErrorCode::kDataLoss);
}

TEST_F(DiskFailureTest, DamagedRecordFailsNoWriteAndKeepsOnlyItsOwnSegment) {
  constexpr uint64_t kSegmentCount = 20;
  for (uint64_t key = 0; key < 2 * kSegmentCount; key += 2) {
    Append(key, "", MakeText(1000, key));
    Append(key + 1, "", MakeText(60'000, key));
    ASSERT_TRUE(Sync());
    executor.RunUntilIdle();
  }
  ASSERT_TRUE(disk->CorruptByte(FormatSegmentName(1), 500));
  ASSERT_EQ(Restart(), "");
  for (uint64_t key = 1; key < 2 * kSegmentCount; key += 2) store->Drop({key});
  for (int tick = 0; tick < 300; ++tick) {
    Append(2 * kSegmentCount, "record");
    executor.FireTimers();
    executor.RunJobs();
    ASSERT_FALSE(store->GetWriteError()) << tick;
  }
  EXPECT_LT(disk->GetUsedBytes(), 6 * options.min_segment_bytes);
  EXPECT_THAT(RecoverFromPowerLoss()[0], testing::ElementsAre("unreadable"));
}

TEST_F(DiskFailureTest, LogOfAnotherHostIsRefused) {
  options.host_id = 2;
  EXPECT_THAT(Restart(), testing::HasSubstr("belongs to the host with id 0"));
  options.host_id = 0;
  EXPECT_EQ(Restart(), "");
}

TEST_F(DiskFailureTest, DamagedLastCommitIsNeverDiscardedSilently) {
  Append(1, "record");
  ASSERT_TRUE(Sync());
  const auto unchecked_disk = disk->TakeSnapshot();
  executor.FireTimers();
  store->StartDiskCheck();
  executor.RunJobs();
  for (const auto& snapshot : {unchecked_disk, disk->TakeSnapshot()}) {
    for (uint64_t seed = 0; seed < 16; ++seed) {
      executor.DiscardAll();
      store = nullptr;
      disk->Restore(snapshot);
      disk->LosePower(seed);
      ASSERT_TRUE(disk->CorruptByte(FormatSegmentName(1), kSegmentHeaderBytes + kFrameHeaderBytes));
      if (!Restart().empty()) continue;
      EXPECT_EQ(snapshot, unchecked_disk) << seed;
      EXPECT_TRUE(store->GetRecoveryWarning()) << seed;
    }
  }
}

TEST_F(DiskFailureTest, DamagedHeaderOfTheLastCommitIsNeverDiscardedSilently) {
  Append(1, "record");
  ASSERT_TRUE(Sync());
  const auto snapshot = disk->TakeSnapshot();
  for (uint64_t index = 0; index < 4 * kFrameHeaderBytes; ++index) {
    executor.DiscardAll();
    store = nullptr;
    disk->Restore(snapshot);
    disk->LosePower(/*seed=*/index);
    ASSERT_TRUE(
        disk->CorruptByte(FormatSegmentName(1), kSegmentHeaderBytes + index % kFrameHeaderBytes));
    EXPECT_TRUE(!Restart().empty() || store->GetRecoveryWarning()) << index;
  }
}

TEST_F(DiskFailureTest, IdentityKeepsTheFingerprintsOfEarlierKeys) {
  ASSERT_TRUE(SaveDirectoryIdentity(*disk, {0, "a", {1}}));
  ASSERT_TRUE(SaveDirectoryIdentity(*disk, {0, "a", {2}}));
  EXPECT_TRUE(CheckDirectoryIdentity(*disk, {0, "a", {1}}));
  EXPECT_TRUE(CheckDirectoryIdentity(*disk, {0, "a", {2}}));
  EXPECT_FALSE(CheckDirectoryIdentity(*disk, {0, "a", {3}}));
}

TEST_F(DiskFailureTest, StalledBlobWriteIsAFailure) {
  struct StalledExecutor final : Executor {
    void Submit(IoLane /*lane*/, Job /*job*/) override {}
    void StartTimer(Duration /*delay*/, std::function<void()> /*callback*/) override {}
    [[nodiscard]] Duration GetJobTime(IoLane lane) const override {
      return lane == IoLane::kBlob ? job_time : Duration::zero();
    }
    Duration job_time{};
  } stalled_executor;
  const auto stalled_store =
      OpenStore(std::make_shared<MemoryFileSystem>(), stalled_executor, options).value();
  stalled_executor.job_time = options.write_timeout;
  EXPECT_TRUE(stalled_store->GetWriteError() && stalled_store->GetDiskFailure());
  stalled_executor.job_time = {};
  EXPECT_FALSE(stalled_store->GetWriteError());
}

TEST(StalledExecutorTest, TimesAStalledJobAndStopsWithoutIt) {
  std::promise<void> resumed;
  const auto started = std::make_shared<std::promise<void>>();
  const std::future<void> start = started->get_future();
  {
    ThreadedExecutor executor([] {});
    executor.Submit(IoLane::kBlob, {.work = [started, resume = resumed.get_future().share()] {
                      started->set_value();
                      resume.wait();
                    }});
    start.wait();
    EXPECT_GT(executor.GetJobTime(IoLane::kBlob), Duration::zero());
    EXPECT_EQ(executor.GetJobTime(IoLane::kLog), Duration::zero());
    executor.Stop(Duration::zero());
  }
  resumed.set_value();
}

TEST_F(DiskFailureTest, UnreadableSegmentHeaderIsNotCalledCorrupt) {
  struct UnreadableFile final : File {
    [[nodiscard]] Result<> Read(uint64_t /*offset*/, MutableBytes /*destination*/) const override {
      return MakeError(ErrorCode::kDataLoss, "Input/output error");
    }
    Result<> Write(uint64_t /*offset*/, std::span<const Bytes> /*parts*/) override { return {}; }
    Result<> Sync() override { return {}; }
    Result<> Truncate(uint64_t /*size*/) override { return {}; }
    [[nodiscard]] Result<uint64_t> GetSize() const override { return size; }
    uint64_t size = kSegmentHeaderBytes;
  } file;
  EXPECT_EQ(ReadSegmentHeader(file, "path", 1, 0).error().message, "Input/output error");
  --file.size;
  EXPECT_THAT(ReadSegmentHeader(file, "path", 1, 0).error().message,
              testing::HasSubstr("is corrupt"));
}

TEST_F(DiskFailureTest, ChecksFindADamagedFrameInEverySegment) {
  for (uint64_t key = 0; key < 20; ++key) {
    Append(key, "record", MakeText(20'000, key));
    ASSERT_TRUE(Sync());
    executor.RunUntilIdle();
    if (key == 10) {
      ASSERT_EQ(Restart(), "");
    }
  }
  const auto count_failed_checks = [&] {
    int failure_count = 0;
    for (int count = 0; count < 150; ++count) {
      store->StartDiskCheck();
      executor.RunJobs();
      failure_count += store->GetDiskFailure().has_value();
    }
    return failure_count;
  };
  int segment_count = 0;
  const std::vector<FileInfo> files = disk->ListFiles().value();
  for (const FileInfo& info : files) {
    const FileRef file = disk->Open(info.name, OpenMode::kRead).value();
    const auto salt = ReadSegmentHeader(*file, "", ParseSegmentName(info.name).value_or(0), 0);
    if (!salt || !ReadFrame(*file, *salt, kSegmentHeaderBytes, info.size).value()) continue;
    ++segment_count;
    ASSERT_TRUE(disk->CorruptByte(info.name, kSegmentHeaderBytes + 10));
    EXPECT_GT(count_failed_checks(), 50) << info.name;
    ASSERT_TRUE(disk->CorruptByte(info.name, kSegmentHeaderBytes + 10));
    EXPECT_EQ(count_failed_checks(), 0) << info.name;
  }
  EXPECT_GT(segment_count, 1);
}

}  // namespace
}  // namespace coflow
