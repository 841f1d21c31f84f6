#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <random>
#include <semaphore>

#include "store/blob_file.h"
#include "store/direct_file.h"
#include "store/store_fixture.h"
#include "store/threaded_executor.h"

namespace coflow {
namespace {

namespace fs = std::filesystem;

class PosixTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(root.data()), nullptr); }
  void TearDown() override { fs::remove_all(root); }

  std::string root = testing::TempDir() + "coflow-store-XXXXXX";
};

TEST_F(PosixTest, LocksTheDirectory) {
  auto first = OpenPosixFileSystem(root);
  ASSERT_TRUE(first);
  const auto second = OpenPosixFileSystem(root);
  ASSERT_FALSE(second);
  EXPECT_THAT(second.error().message, testing::HasSubstr("locked by another process"));
  *first = nullptr;
  EXPECT_TRUE(OpenPosixFileSystem(root));
}

TEST_F(PosixTest, RestrictsAnExistingDirectoryUnlessItIsSticky) {
  for (const auto& [mode, expected_mode] :
       {std::pair(0755, 0700), std::pair(0777, 0700), std::pair(01777, 01777)}) {
    ASSERT_EQ(chmod(root.c_str(), mode), 0);
    ASSERT_TRUE(OpenPosixFileSystem(root));
    EXPECT_EQ(static_cast<int>(fs::status(root).permissions()), expected_mode);
  }
}

TEST_F(PosixTest, RecognizesACopyThatPreservesTheModificationTime) {
  const std::shared_ptr<FileSystem> disk = OpenPosixFileSystem(root).value();
  const FileRef file = disk->Open("file", OpenMode::kCreate).value();
  struct statx status {};
  ASSERT_EQ(statx(AT_FDCWD, disk->GetPath("file").c_str(), 0, STATX_BTIME, &status), 0);
  if ((status.stx_mask & STATX_BTIME) == 0) GTEST_SKIP() << "the file system has no birth times";
  EXPECT_FALSE(disk->IsUnmodifiedCopy("file"));
  const fs::path path = disk->GetPath("file");
  fs::last_write_time(path, fs::last_write_time(path) - std::chrono::seconds(1));
  EXPECT_TRUE(disk->IsUnmodifiedCopy("file"));
  ASSERT_TRUE(file->Write(0, std::array{AsBytes("text")}));
  EXPECT_FALSE(disk->IsUnmodifiedCopy("file"));
}

// POSIX_FADV_DONTNEED skips a mapped page, as it skips a folio that is larger than its range.
TEST_F(PosixTest, ReadFromDeviceBypassesPagesThatCannotBeEvicted) {
  const std::shared_ptr<FileSystem> disk = OpenPosixFileSystem(root).value();
  const std::string text = MakeText(20'001, 1);
  const FileRef file = disk->Open("blob", OpenMode::kCreate).value();
  ASSERT_TRUE(file->Write(0, std::array{AsBytes(text)}) && file->Sync());
  const PayloadRef blob = MakeBlobPayload(std::make_shared<SharedFile>(disk, "blob"), text.size());
  const auto count_device_reads = [&] {
    rusage before{};
    rusage after{};
    std::string suffix(text.size() - 5000, '\0');
    getrusage(RUSAGE_THREAD, &before);
    EXPECT_TRUE(blob->ReadFromDevice(5000, std::as_writable_bytes(std::span(suffix))));
    getrusage(RUSAGE_THREAD, &after);
    EXPECT_TRUE(text.ends_with(suffix));
    return after.ru_inblock - before.ru_inblock;
  };
  file->EvictCache(0, 1 << 20);
  if (count_device_reads() == 0) GTEST_SKIP() << root << " is not on a block device";
  void* mapping =
      mmap(nullptr, text.size(), PROT_READ, MAP_SHARED | MAP_POPULATE, file->GetDescriptor(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  EXPECT_GT(count_device_reads(), 0);
  munmap(mapping, text.size());
}

TEST_F(PosixTest, BlobThatIsDamagedWhileItIsWrittenIsLost) {
  const std::shared_ptr<FileSystem> disk = OpenPosixFileSystem(root).value();
  const fs::path path = disk->GetPath("blob");
  const std::vector<std::function<void()>> damages{[&] { fs::remove(path); },
                                                   [&] { fs::resize_file(path, 1); },
                                                   [&] { fs::rename(path, root + "/other"); },
                                                   [&] {
                                                     fs::rename(path, root + "/other");
                                                     fs::copy_file(root + "/other", path);
                                                   }};
  for (const bool is_synced : {false, true}) {
    for (const auto& damage_file : damages) {
      BlobFile blob(disk, "blob", 0);
      ASSERT_TRUE(blob.AppendChunks({MakePayload("first")}, 0));
      ASSERT_TRUE(!is_synced || blob.Sync());
      damage_file();
      const Result<> result =
          blob.AppendChunks({MakePayload("last")}, 0).and_then([&] { return blob.Sync(); });
      ASSERT_FALSE(result);
      EXPECT_EQ(result.error().code, ErrorCode::kDataLoss);
    }
  }
}

// The log's pattern: a write starts at the end, or overwrites the marker or unsynced frames.
TEST_F(PosixTest, DirectAppendsKeepEveryEarlierByte) {
  const std::shared_ptr<FileSystem> disk = OpenPosixFileSystem(root).value();
  const FileRef file = WrapForDirectAppends(disk->Open("log", OpenMode::kCreate).value());
  const FileRef reader = disk->Open("log", OpenMode::kRead).value();
  std::mt19937_64 random(1);
  std::string expected;
  for (int step = 0; step < 60; ++step) {
    const std::array<size_t, 4> rewound_sizes{0, 56, 5000, 5'000'000};
    expected.resize(expected.size() - std::min(expected.size(), rewound_sizes[random() % 4]));
    for (uint64_t piece_count = 1 + random() % 3; piece_count-- > 0;) {
      const std::string piece = MakeText(random() % (step % 12 == 0 ? 6'000'000 : 9000), random());
      const std::array parts{AsBytes(piece)};
      ASSERT_TRUE(piece_count > 0 ? file->WritePiece(expected.size(), parts)
                                  : file->Write(expected.size(), parts));
      expected += piece;
    }
    std::string actual(expected.size(), '\0');
    ASSERT_TRUE(reader->Read(0, std::as_writable_bytes(std::span(actual))));
    ASSERT_TRUE(actual == expected) << "step " << step;
  }
}

TEST_F(PosixTest, StoresPrivateFilesOnThreads) {
  const std::string directory = root + "/parent/data/";
  const std::shared_ptr<FileSystem> disk = OpenPosixFileSystem(directory).value();
  std::counting_semaphore<> wake_count(0);
  ThreadedExecutor executor([&] { wake_count.release(); });
  const auto wait_until = [&](const auto& is_done) {
    for (; !is_done(); executor.RunCompletions()) wake_count.acquire();
  };
  auto store = OpenStore(disk, executor, {.cache_bytes = 0}).value();
  Contents expected;
  for (uint64_t key = 0; key < 30; ++key) {
    expected[key] = {MakeText(key * 10'000, key)};
    store->Append({key}, {}, MakePayload(expected[key][0]));
  }
  auto writer = store->OpenBlob({1}, 1, 4, 0);
  writer->Append(MakePayload("blob"));
  wait_until([&] { return store->GetDurableSequence() == 30 && writer->GetState().checksum; });
  executor.Stop();
  writer = nullptr;

  ManualExecutor idle_executor;
  store = OpenStore(disk, idle_executor, {}).value();
  EXPECT_TRUE(ReplayContents(*store) == expected);
  const PayloadRef blob = store->GetBlob({1}, 1, 4);
  const FileRegion region = blob->GetFileRegion().value_or(FileRegion{});
  std::string text(4, '\0');
  EXPECT_EQ(pread(region.descriptor, text.data(), 4, region.offset), 4);
  EXPECT_EQ(text, "blob");
  EXPECT_EQ(write(region.descriptor, "x", 1), -1);
  EXPECT_EQ(fs::status(directory).permissions(), fs::perms::owner_all);
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    EXPECT_EQ(entry.status().permissions(), fs::perms::owner_read | fs::perms::owner_write);
  }
}

}  // namespace
}  // namespace coflow
