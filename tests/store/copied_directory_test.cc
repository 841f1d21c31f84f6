// A restore copies a data directory without syncing it.
#include <array>

#include "store/store_fixture.h"

namespace coflow {
namespace {

using CopiedDirectoryTest = StoreTest;

TEST_F(CopiedDirectoryTest, StartMakesSegmentsAndBlobsDurable) {
  const std::string blob_text = MakeText(100'000, 1);
  for (uint64_t key = 1; key <= 30; ++key) {
    Append(key, "record", MakeText(100'000, key));
    ASSERT_TRUE(Sync());
  }
  {
    const auto writer = store->OpenBlob({1}, 0, blob_text.size(), 0);
    writer->Append(MakePayload(blob_text));
    executor.RunUntilIdle();
  }
  ASSERT_EQ(Restart(), "");
  const Contents expected_contents = ReplayContents(*store);
  const auto copy = std::make_shared<MemoryFileSystem>();
  const std::vector<FileInfo> files = disk->ListFiles().value();
  for (const FileInfo& info : files) {
    std::vector<std::byte> bytes(info.size);
    ASSERT_TRUE(disk->Open(info.name, OpenMode::kRead).value()->Read(0, bytes));
    ASSERT_TRUE(
        copy->Open(info.name, OpenMode::kCreate).value()->Write(0, std::array{Bytes(bytes)}));
  }
  disk = copy;
  ASSERT_EQ(Restart(), "");

  ASSERT_TRUE(RecoverFromPowerLoss() == expected_contents);
  EXPECT_TRUE(ReadText(*store->GetBlob({1}, 0, blob_text.size())) == blob_text);
}

}  // namespace
}  // namespace coflow
