// Times the recovery of a large log from a cold page cache, with and without each optimization.
#include <fmt/format.h>

#include <filesystem>
#include <thread>

#include "store/disk_store.h"
#include "store/threaded_executor.h"

namespace coflow {
namespace {

// One commit for each query of 40 flows of 2 KB.
constexpr uint64_t kCommitBytes = 80'000;

void WriteLog(const std::shared_ptr<FileSystem>& disk, uint64_t size) {
  ThreadedExecutor executor([] {});
  const auto store = OpenStore(disk, executor, {}).value();
  const PayloadRef payload = MemoryPayload::Copy(std::vector(kCommitBytes, std::byte{1}));
  for (uint64_t key = 0; key < size / kCommitBytes && !store->GetWriteError(); ++key) {
    store->Append({key}, {}, payload);
    store->RequestSync();
    while (store->GetUnsyncedBytes() > 0 && !store->GetWriteError()) {
      if (executor.RunCompletions() == 0) std::this_thread::yield();
    }
  }
  executor.Stop();
  if (const auto error = store->GetWriteError()) throw std::runtime_error(error->message);
}

void TimeRecovery(const std::shared_ptr<FileSystem>& disk, const StoreOptions& options) {
  const std::vector<FileInfo> files = disk->ListFiles().value();
  for (const FileInfo& file : files)
    disk->Open(file.name, OpenMode::kRead).value()->EvictCache(0, file.size);
  ThreadedExecutor executor([] {});
  const Time start = Clock::now();
  const auto store = OpenStore(disk, executor, options).value();
  fmt::print("{} threads: {:.2f} s\n", options.recovery_thread_count,
             std::chrono::duration<double>(Clock::now() - start).count());
  executor.Stop();
}

}  // namespace
}  // namespace coflow

int main(int argc, char** argv) try {
  if (argc != 3 || !std::filesystem::create_directory(argv[1])) {
    std::fputs("usage: recovery_bench NEW_DIRECTORY LOG_GIB\n", stderr);
    return 2;
  }
  const uint64_t size = std::stoull(argv[2]) << 30;
  const auto disk = coflow::OpenPosixFileSystem(argv[1]).value();
  coflow::WriteLog(disk, size);
  for (int repeat = 0; repeat < 3; ++repeat) {
    for (const size_t thread_count : {0, 16})
      coflow::TimeRecovery(disk, {.recovery_thread_count = thread_count});
  }
  std::filesystem::remove_all(argv[1]);
} catch (const std::exception& error) {
  std::fprintf(stderr, "recovery_bench: %s\n", error.what());
  return 1;
}
