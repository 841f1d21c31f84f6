#include "store/blob_file.h"
#include "store/store_fixture.h"

namespace coflow {
namespace {

using BlobTest = StoreTest;

constexpr Group kGroup{1};

TEST_F(BlobTest, ResumesFromTheDurablePrefixAfterPowerLoss) {
  constexpr uint64_t kChunkBytes = 1 << 20;
  const std::string text = MakeText(40 * kChunkBytes, 1);
  Append(1, "record");
  ASSERT_TRUE(Sync());
  auto writer = store->OpenBlob(kGroup, 7, text.size(), 0);
  for (uint64_t index = 0; index < 32; ++index) {
    writer->Append(MakePayload(text.substr(index * kChunkBytes, kChunkBytes)));
  }
  const uint64_t version = store->GetBlobVersion();
  executor.RunJobs();
  EXPECT_NE(store->GetBlobVersion(), version);
  const BlobState state = writer->GetState();
  EXPECT_GT(state.durable_bytes, 0);
  EXPECT_EQ(state.buffered_bytes, 0);
  EXPECT_FALSE(state.checksum);
  writer = nullptr;

  RecoverFromPowerLoss();
  writer = store->OpenBlob(kGroup, 7, text.size(), state.durable_bytes);
  writer->Append(MakePayload(text.substr(state.durable_bytes)));
  executor.RunJobs();
  EXPECT_EQ(writer->GetState().checksum, ComputeChecksum(AsBytes(text)));
  writer = nullptr;
  RecoverFromPowerLoss();
  EXPECT_TRUE(ReadText(*store->GetBlob(kGroup, 7, text.size())) == text);
}

TEST_F(BlobTest, ChecksumCoversChunksOfAnySizeOnce) {
  const std::string text = MakeText(1'000'000, 1);
  const auto writer = store->OpenBlob(kGroup, 7, text.size(), 0);
  size_t offset = 0;
  for (const size_t size : {1000, 200'000, 500'000, 99'000, 200'000}) {
    writer->Append(MakePayload(text.substr(offset, size)));
    offset += size;
  }
  executor.RunJobs();
  EXPECT_EQ(writer->GetState().checksum, ComputeChecksum(AsBytes(text)));
}

TEST_F(BlobTest, GathersTheChunksOfALargeBlobUntilItsEnd) {
  const std::string prefix(kCachedPrefixBytes, '\0');
  const auto writer = store->OpenBlob(kGroup, 7, prefix.size() + 6, 0);
  writer->Append(MakePayload(prefix));
  writer->Append(MakePayload("abc"));
  executor.RunJobs();
  EXPECT_EQ(writer->GetState().buffered_bytes, 3);
  writer->Append(MakePayload("def"));
  executor.RunJobs();
  EXPECT_EQ(writer->GetState().durable_bytes, prefix.size() + 6);
  EXPECT_EQ(writer->GetState().checksum, ComputeChecksum(AsBytes(prefix + "abcdef")));
}

TEST_F(BlobTest, ReportsAMissingPrefixOrAFailedSyncAsLost) {
  auto writer = store->OpenBlob(kGroup, 7, 8, 4);
  executor.RunJobs();
  EXPECT_TRUE(writer->GetState().is_lost);
  writer = store->OpenBlob(kGroup, 7, 8, 0);
  disk->FailNextSync();
  writer->Append(MakePayload("12345678"));
  executor.RunJobs();
  EXPECT_TRUE(writer->GetState().is_lost);
  EXPECT_EQ(writer->GetState().durable_bytes, 0);
}

TEST_F(BlobTest, YieldingBlobIsSyncedAfterEachPart) {
  const std::string part(kYieldingBlobWriteBytes, 'x');
  store->SetBlobsYielding(true);
  const auto writer = store->OpenBlob(kGroup, 7, 100 * part.size(), 0);
  for (int index = 0; index < 3; ++index) writer->Append(MakePayload(part));
  ASSERT_TRUE(executor.RunUntilIdle());
  EXPECT_EQ(writer->GetState().durable_bytes, 3 * part.size());
}

TEST_F(BlobTest, RetriesOnAFullDisk) {
  disk->SetCapacity(disk->GetUsedBytes() + 4);
  const auto writer = store->OpenBlob(kGroup, 7, 8, 0);
  writer->Append(MakePayload("12345678"));
  executor.RunUntilIdle(3);
  EXPECT_TRUE(store->GetWriteError());
  EXPECT_EQ(writer->GetState().durable_bytes, 0);
  disk->SetCapacity(MemoryFileSystem::kUnlimited);
  ASSERT_TRUE(executor.RunUntilIdle());
  EXPECT_FALSE(store->GetWriteError());
  EXPECT_EQ(writer->GetState().checksum, ComputeChecksum(AsBytes("12345678")));
}

TEST_F(BlobTest, DropKeepsReadersAndSparesAReusedName) {
  auto writer = store->OpenBlob(kGroup, 7, 3, 0);
  writer->Append(MakePayload("old"));
  executor.RunJobs();
  const PayloadRef old_payload = store->GetBlob(kGroup, 7, 3);
  store->Drop(kGroup);
  writer = store->OpenBlob(kGroup, 7, 3, 0);
  writer->Append(MakePayload("new"));
  executor.RunJobs();
  EXPECT_EQ(ReadText(*old_payload), "old");
  EXPECT_EQ(ReadText(*store->GetBlob(kGroup, 7, 3)), "new");
  EXPECT_EQ(store->GetMetrics().blob_disk_bytes, 3);
  writer = nullptr;

  RecoverFromPowerLoss();  // The group has no record.
  const Result<std::string> text = ReadText(*store->GetBlob(kGroup, 7, 3));
  ASSERT_FALSE(text);
  EXPECT_EQ(text.error().code, ErrorCode::kDataLoss);
}

TEST_F(BlobTest, ResumesAbove4GiB) {
  constexpr uint64_t kPrefixBytes = (uint64_t{4} << 30) + 1;
  // A sparse prefix.
  ASSERT_TRUE(
      disk->Open(FormatBlobName({kGroup, 7}), OpenMode::kCreate).value()->Truncate(kPrefixBytes));
  const auto writer = store->OpenBlob(kGroup, 7, kPrefixBytes + 4, kPrefixBytes);
  writer->Append(MakePayload("tail"));
  executor.RunJobs();
  EXPECT_EQ(writer->GetState().durable_bytes, kPrefixBytes + 4);
  EXPECT_TRUE(writer->GetState().checksum);
  std::string tail(4, '\0');
  ASSERT_TRUE(store->GetBlob(kGroup, 7, kPrefixBytes + 4)
                  ->Read(kPrefixBytes, std::as_writable_bytes(std::span(tail))));
  EXPECT_EQ(tail, "tail");
}

}  // namespace
}  // namespace coflow
