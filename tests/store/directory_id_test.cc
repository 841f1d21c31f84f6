// A data directory keeps its id exactly while its log has everything that was made durable.
#include "store/directory_id.h"

#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include <filesystem>

#include "store/store_fixture.h"

namespace coflow {
namespace {

void StopCleanly(DiskStore& store, ManualExecutor& executor) {
  bool is_recorded = false;
  store.RecordCleanStop([&](const Result<>& result) { is_recorded = result.has_value(); });
  executor.RunJobs();
  EXPECT_TRUE(is_recorded);
}

class DirectoryIdTest : public StoreTest {
 protected:
  void SetUp() override {
    StoreTest::SetUp();
    first_id = store->GetDirectoryId();
  }
  // Ends after the interval of the last rewrite.
  void CommitRecord(uint64_t key) {
    Append(key, "record");
    ASSERT_TRUE(Sync());
    ASSERT_TRUE(executor.RunUntilIdle());
  }
  // Restarts twice, because only the first start may change the id.
  DirectoryOrigin RestartAndGetOrigin() {
    EXPECT_EQ(Restart(), "");
    const DirectoryOrigin origin = store->GetLogOrigin().directory;
    const uint64_t id = store->GetDirectoryId();
    EXPECT_EQ(id == first_id, origin == DirectoryOrigin::kKept);
    EXPECT_EQ(Restart(), "");
    EXPECT_EQ(store->GetDirectoryId(), id);
    return origin;
  }
  std::vector<std::byte> ReadFile(const std::string& name) {
    const FileRef file = disk->Open(name, OpenMode::kRead).value();
    std::vector<std::byte> bytes(file->GetSize().value());
    EXPECT_TRUE(file->Read(0, bytes));
    return bytes;
  }

  uint64_t first_id = 0;
};

TEST_F(DirectoryIdTest, EmptyDirectoryGetsANewId) {
  EXPECT_NE(first_id, 0);
  EXPECT_EQ(store->GetLogOrigin().directory, DirectoryOrigin::kCreated);
  EXPECT_EQ(RestartAndGetOrigin(), DirectoryOrigin::kKept);
  disk->Wipe();
  EXPECT_EQ(RestartAndGetOrigin(), DirectoryOrigin::kCreated);
}

TEST_F(DirectoryIdTest, SurvivesACrashAtAnyPointOfARewrite) {
  for (uint64_t seed = 0; seed < 400; ++seed) {
    disk->FailAfterOperations(seed % 40);
    if (Restart().empty()) {
      Append(seed, "record");
      executor.RunJobs();
      executor.FireTimers();
      executor.RunJobs();
      store->RecordCleanStop([](const Result<>& /*result*/) {});
      executor.RunJobs();
    }
    disk->FailAfterOperations(MemoryFileSystem::kUnlimited);
    if (seed % 3 > 0) disk->LosePower(seed);
    ASSERT_EQ(Restart(), "");
    ASSERT_EQ(store->GetDirectoryId(), first_id) << seed;
  }
}

TEST_F(DirectoryIdTest, SurvivesTheCompactionOfEveryRecord) {
  for (uint64_t key = 1; key <= 30; ++key) Append(key, "record", MakeText(100'000, key));
  ASSERT_TRUE(Sync());
  for (uint64_t key = 1; key <= 30; ++key) store->Drop({key});
  ASSERT_TRUE(executor.RunUntilIdle());
  EXPECT_EQ(RestartAndGetOrigin(), DirectoryOrigin::kKept);
}

// A lower sequence would look like a rollback to the holders of this host's flows.
TEST_F(DirectoryIdTest, LastSequenceSurvivesTheCompactionOfItsEntry) {
  for (uint64_t count = 1; count <= 8; ++count) {
    for (uint64_t key = 1; key <= count; ++key) Append(key, "record", MakeText(100'000, key));
    for (uint64_t key = 1; key <= count; ++key) store->Drop({key});
    ASSERT_TRUE(Sync());
    ASSERT_TRUE(executor.RunUntilIdle());
    const LogSequence sequence = store->GetDurableSequence();
    ASSERT_EQ(Restart(), "");
    EXPECT_EQ(store->GetAppendedSequence(), sequence) << count;
  }
}

TEST_F(DirectoryIdTest, RestoredFilesGetANewIdAndKeepTheirRecords) {
  CommitRecord(1);
  disk->RestoreFiles(disk->TakeSnapshot());
  EXPECT_EQ(RestartAndGetOrigin(), DirectoryOrigin::kReplaced);
  EXPECT_EQ(ReplayContents(*store).size(), 1);
}

TEST_F(DirectoryIdTest, CopyInPlaceGetsANewIdAfterOneCommit) {
  CommitRecord(1);
  const auto backup = disk->TakeSnapshot();
  Append(2, "record");
  ASSERT_TRUE(Sync());
  disk->OverwriteFiles(backup);
  EXPECT_EQ(RestartAndGetOrigin(), DirectoryOrigin::kReplaced);
}

TEST_F(DirectoryIdTest, CopyInPlaceFromWithinAnIntervalGetsANewIdAfterIt) {
  Append(1, "record");
  ASSERT_TRUE(Sync());
  const auto backup = disk->TakeSnapshot();
  CommitRecord(2);
  disk->OverwriteFiles(backup);
  EXPECT_EQ(RestartAndGetOrigin(), DirectoryOrigin::kReplaced);
}

// U3 is open, so the expectation fails; see journal/undetectable-rollbacks.md.
TEST_F(DirectoryIdTest, CopyInPlaceAfterACrashWithinTheIntervalGetsANewId) {
  Append(1, "record");
  ASSERT_TRUE(Sync());
  const auto backup = disk->TakeSnapshot();
  Append(2, "record");
  ASSERT_TRUE(Sync());
  disk->OverwriteFiles(backup);
  const bool is_detected = RestartAndGetOrigin() == DirectoryOrigin::kReplaced;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_detected), "is_detected");
}

// `rsync` skips the unchanged id file, and replaces the segment by a rename.
TEST_F(DirectoryIdTest, ReplacedSegmentGetsANewIdWithinAnInterval) {
  Append(1, "record");
  ASSERT_TRUE(Sync());
  const std::vector<std::byte> id_file = ReadFile(kDirectoryIdFileName);
  const std::vector<std::byte> segment = ReadFile(FormatSegmentName(1));
  Append(2, "record");
  ASSERT_TRUE(Sync());
  ASSERT_EQ(ReadFile(kDirectoryIdFileName), id_file);
  ASSERT_TRUE(disk->Open("copy", OpenMode::kCreate).value()->Write(0, std::array{Bytes(segment)}));
  ASSERT_TRUE(disk->Rename("copy", FormatSegmentName(1)));
  EXPECT_EQ(RestartAndGetOrigin(), DirectoryOrigin::kReplaced);
  EXPECT_EQ(ReplayContents(*store).size(), 1);
}

TEST_F(DirectoryIdTest, OlderLogBesideTheCurrentIdFileGetsANewId) {
  CommitRecord(1);
  const std::vector<std::byte> segment = ReadFile(FormatSegmentName(1));
  CommitRecord(2);
  ASSERT_TRUE(disk->Open(FormatSegmentName(1), OpenMode::kReadWrite)
                  .value()
                  ->Write(0, std::array{Bytes(segment)}));
  EXPECT_EQ(RestartAndGetOrigin(), DirectoryOrigin::kReplaced);
}

TEST_F(DirectoryIdTest, RestoredBlocksKeepTheIdUntilItsFileIsDeleted) {
  const auto image = disk->TakeSnapshot();
  CommitRecord(1);
  disk->Restore(image);
  EXPECT_EQ(RestartAndGetOrigin(), DirectoryOrigin::kKept);
  ASSERT_TRUE(disk->Remove(kDirectoryIdFileName));
  EXPECT_EQ(RestartAndGetOrigin(), DirectoryOrigin::kReplaced);
}

TEST_F(DirectoryIdTest, AnyCorruptByteGivesANewId) {
  for (uint64_t offset = 0; disk->CorruptByte(kDirectoryIdFileName, offset); ++offset) {
    ASSERT_EQ(RestartAndGetOrigin(), DirectoryOrigin::kReplaced) << offset;
    first_id = store->GetDirectoryId();
  }
}

TEST_F(DirectoryIdTest, UnreadableFileFailsTheStartAndNamesTheRemedy) {
  disk->DamageInode(kDirectoryIdFileName);
  EXPECT_THAT(Restart(), testing::HasSubstr("delete it"));
}

TEST_F(DirectoryIdTest, FullDiskKeepsTheIdAndStoresANewOne) {
  CommitRecord(1);
  disk->SetCapacity(0);
  EXPECT_EQ(RestartAndGetOrigin(), DirectoryOrigin::kKept);
  StopCleanly(*store, executor);
  disk->RestoreFiles(disk->TakeSnapshot());
  EXPECT_EQ(RestartAndGetOrigin(), DirectoryOrigin::kReplaced);
}

TEST_F(DirectoryIdTest, IdWithoutAFileIsStoredOnceTheDiskHasSpace) {
  ASSERT_TRUE(disk->Remove(kDirectoryIdFileName));
  disk->SetCapacity(0);
  ASSERT_EQ(Restart(), "");
  first_id = store->GetDirectoryId();
  EXPECT_FALSE(executor.RunUntilIdle(3));
  disk->SetCapacity(MemoryFileSystem::kUnlimited);
  ASSERT_TRUE(executor.RunUntilIdle());
  EXPECT_EQ(RestartAndGetOrigin(), DirectoryOrigin::kKept);
}

TEST_F(DirectoryIdTest, IdWithoutAFreeBlockSurvivesRestartsButNoCopy) {
  ASSERT_TRUE(disk->Remove(kDirectoryIdFileName));
  disk->SetCapacity(0);
  EXPECT_EQ(RestartAndGetOrigin(), DirectoryOrigin::kReplaced);
  first_id = store->GetDirectoryId();
  disk->LosePower(1);
  EXPECT_EQ(RestartAndGetOrigin(), DirectoryOrigin::kKept);
  disk->RestoreFiles(disk->TakeSnapshot());
  ASSERT_EQ(Restart(), "");
  EXPECT_NE(store->GetDirectoryId(), first_id);
}

TEST_F(DirectoryIdTest, AdoptionKeepsTheIdOfACleanlyStoppedDirectory) {
  CommitRecord(1);
  StopCleanly(*store, executor);
  disk->RestoreFiles(disk->TakeSnapshot());
  EXPECT_EQ(AdoptDirectory(*disk), first_id);
  EXPECT_EQ(RestartAndGetOrigin(), DirectoryOrigin::kKept);
}

TEST_F(DirectoryIdTest, AdoptionRefusesAnyOtherDirectory) {
  StopCleanly(*store, executor);
  ASSERT_EQ(Restart(), "");
  disk->RestoreFiles(disk->TakeSnapshot());
  EXPECT_EQ(AdoptDirectory(*disk).error().code, ErrorCode::kConflict);
  ASSERT_TRUE(disk->Remove(kDirectoryIdFileName));
  EXPECT_EQ(AdoptDirectory(*disk).error().code, ErrorCode::kNotFound);
}

struct DirectoryOperation {
  const char* name;
  // Runs beside `data`, its copy `backup` and its hard links in `links`, which are both one commit
  // older.
  const char* command;
  bool keeps_id;
};

void PrintTo(const DirectoryOperation& operation, std::ostream* stream) {
  *stream << operation.name;
}

// TEST_TMPDIR selects the file system.
class PosixDirectoryIdTest : public testing::TestWithParam<DirectoryOperation> {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(root_.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(root_); }

  [[nodiscard]] int RunShell(const std::string& command) const {
    // NOLINTNEXTLINE(cert-env33-c, concurrency-mt-unsafe): the operator's tools are under test.
    return std::system(fmt::format("cd '{}' && {}", root_, command).c_str());
  }
  [[nodiscard]] bool HasGenerations() const {
    return OpenPosixFileSystem(root_).value()->GetInodeIdentity(".").value().generation != 0;
  }
  // Returns the directory's id.
  uint64_t StartAndCommit() {
    ManualExecutor executor;
    const auto store =
        OpenStore(OpenPosixFileSystem(root_ + "/data").value(), executor, {.seed = ++seed_})
            .value();
    store->Append({seed_}, AsBytes("record"), nullptr);
    EXPECT_TRUE(executor.RunUntilIdle());
    StopCleanly(*store, executor);
    return store->GetDirectoryId();
  }

 private:
  std::string root_ = testing::TempDir() + "coflow-directory-id-XXXXXX";
  uint64_t seed_ = 0;
};

INSTANTIATE_TEST_SUITE_P(
    Operations, PosixDirectoryIdTest,
    testing::ValuesIn<DirectoryOperation>({
        {"Backup", "tar -cf data.tar data && cp -a data copy", true},
        {"Rename", "mv data moved && mv moved data", true},
        {"Attributes", "chown -R $(id -u) data && chmod -R g+r data && touch data/*", true},
        {"Swap", "rm -r data && mv backup data", false},
        {"CopyAfterRemoval", "rm -r data && cp -a backup data", false},
        {"CopyInPlace", "cp -a backup/. data", false},
        {"CopyInPlaceWithoutAttributes", "cp backup/* data", false},
        {"CopyOfTheLogAlone", "cp -a backup/log-* data", false},
        {"HardLinks", "rm -r data && mv links data", false},
        {"Tar", "tar -cf - -C backup . | tar -xf - -C data", false},
        {"TarInPlace", "tar -cf - -C backup . | tar -xf - --overwrite -C data", false},
        {"Rsync", "rsync -ac --delete backup/ data", false},
        {"RsyncInPlace", "rsync -ac --inplace --delete backup/ data", false},
    }));

TEST_P(PosixDirectoryIdTest, KeepsTheIdOnlyIfNothingIsRestored) {
  if (!HasGenerations()) GTEST_SKIP() << "the file system cannot tell a copy from the original";
  const uint64_t id = StartAndCommit();
  ASSERT_EQ(RunShell("cp -a data backup && cp -al data links"), 0);
  ASSERT_EQ(StartAndCommit(), id);
  ASSERT_EQ(RunShell(GetParam().command), 0);
  EXPECT_EQ(StartAndCommit() == id, GetParam().keeps_id);
}

}  // namespace
}  // namespace coflow
