// Usage: store_bench NEW_DIRECTORY. Compares ways to commit a batch, and measures the store.
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <ctime>
#include <filesystem>
#include <mutex>
#include <utility>

#include "store/disk_store.h"
#include "store/threaded_executor.h"

namespace coflow {
namespace {

constexpr int kCommitCount = 200;
constexpr size_t kMaxBatchBytes = size_t{1} << 20;

double GetSecondsSince(Time start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

void MeasureCommits(std::string_view label, size_t size, const std::function<void(int)>& commit) {
  std::vector<double> latencies;
  for (int index = 0; index < kCommitCount; ++index) {
    const Time start = Clock::now();
    commit(index);
    latencies.push_back(GetSecondsSince(start) * 1e6);
  }
  std::ranges::sort(latencies);
  fmt::print("{:32} {:8} B  p50 {:6.0f} us  p99 {:6.0f} us\n", label, size,
             latencies[kCommitCount / 2], latencies[kCommitCount * 99 / 100]);
}

void CheckCall(bool is_successful) {
  if (!is_successful) throw std::system_error(errno, std::generic_category());
}

enum class Allocation : uint8_t { kAppend, kFallocate, kPrewrite };

void MeasureRawCommits(const std::string& path, std::string_view label, size_t size,
                       Allocation allocation, int flags) {
  alignas(4096) static std::array<char, kMaxBatchBytes> buffer;
  buffer.fill('x');
  const int descriptor = open(path.c_str(), O_CREAT | O_EXCL | O_WRONLY | flags, 0600);
  CheckCall(descriptor >= 0);
  const auto write_batch = [&](int index) {
    CheckCall(pwrite(descriptor, buffer.data(), size, index * size) == static_cast<ssize_t>(size));
  };
  if (allocation == Allocation::kFallocate) {
    CheckCall(fallocate(descriptor, 0, 0, kCommitCount * size) == 0);
  }
  for (int index = 0; allocation == Allocation::kPrewrite && index < kCommitCount; ++index) {
    write_batch(index);
  }
  CheckCall(fsync(descriptor) == 0);
  MeasureCommits(label, size, [&](int index) {
    write_batch(index);
    if ((flags & O_DSYNC) == 0) CheckCall(fdatasync(descriptor) == 0);
  });
  close(descriptor);
  unlink(path.c_str());
}

PayloadRef MakePayload(size_t size) {
  return MemoryPayload::Copy(std::vector<std::byte>(size, std::byte{'x'}));
}

class StoreBench {
 public:
  explicit StoreBench(const std::string& directory)
      : store_(OpenStore(OpenPosixFileSystem(directory).value(), executor_, {}).value()) {}
  ~StoreBench() { executor_.Stop(); }

  void MeasureLatency(size_t size) {
    const PayloadRef payload = MakePayload(4096);
    const auto commit = [&](int /*index*/) {
      for (size_t count = 0; count < size / 4096; ++count) store_->Append({1}, record_, payload);
      store_->RequestSync();
      WaitUntil([&] { return store_->GetDurableSequence() == store_->GetAppendedSequence(); });
      store_->Drop({1});
    };
    for (int index = 0; index < kCommitCount; ++index) commit(index);
    MeasureCommits("store", size, commit);
  }

  // Coflows of 100 flows, each dropped once durable and replaced by a tombstone.
  void MeasureThroughput() {
    constexpr uint64_t kFlowBytes = 4000;
    const PayloadRef payload = MakePayload(kFlowBytes);
    const Time start = Clock::now();
    const std::clock_t cpu_start = std::clock();
    uint64_t key = 100;
    for (; GetSecondsSince(start) < 3; ++key) {
      for (int flow = 0; flow < 100; ++flow) store_->Append({key}, record_, payload);
      store_->RequestSync();
      store_->Append({key, 1}, record_, nullptr);
      store_->Drop({key - 20});
      executor_.RunCompletions();
      WaitUntil([&] { return store_->GetUnsyncedBytes() < (4 << 20); });
    }
    const double flow_count = (key - 100) * 100.0;
    fmt::print("log: {:.0f} flows/s, {} MiB on disk, ", flow_count / GetSecondsSince(start),
               store_->GetMetrics().log_disk_bytes >> 20);
    PrintRate(flow_count * kFlowBytes, start, cpu_start);
  }

  void MeasureBlob() {
    constexpr uint64_t kBlobBytes = uint64_t{2} << 30;
    const PayloadRef chunk = MakePayload(256 << 10);
    const Time start = Clock::now();
    const std::clock_t cpu_start = std::clock();
    const auto writer = store_->OpenBlob({2}, 0, kBlobBytes, 0);
    for (uint64_t offset = 0; offset < kBlobBytes; offset += chunk->GetSize()) {
      writer->Append(chunk);
      WaitUntil([&] { return writer->GetState().buffered_bytes < (16 << 20); });
    }
    WaitUntil([&] { return writer->GetState().checksum.has_value(); });
    fmt::print("blob: ");
    PrintRate(kBlobBytes, start, cpu_start);
  }

 private:
  static void PrintRate(double byte_count, Time start, std::clock_t cpu_start) {
    const double seconds = GetSecondsSince(start);
    fmt::print("{:.0f} MB/s, {:.2f} cores\n", byte_count / seconds / 1e6,
               static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC / seconds);
  }

  void WaitUntil(const std::function<bool()>& is_done) {
    for (; !is_done(); executor_.RunCompletions()) {
      if (const auto error = store_->GetWriteError()) throw std::runtime_error(error->message);
      std::unique_lock lock(mutex_);
      woken_.wait(lock, [&] { return std::exchange(is_woken_, false); });
    }
  }

  std::array<std::byte, 32> record_{};
  std::mutex mutex_;
  std::condition_variable woken_;
  bool is_woken_ = false;
  ThreadedExecutor executor_{[this] {
    const std::lock_guard lock(mutex_);
    is_woken_ = true;
    woken_.notify_one();
  }};
  std::unique_ptr<DiskStore> store_;
};

void RunBenchmarks(const std::string& directory) {
  StoreBench bench(directory);
  const std::string path = directory + "/raw";
  for (const size_t size : {size_t{4096}, size_t{128} << 10, kMaxBatchBytes}) {
    MeasureRawCommits(path, "append, fdatasync", size, Allocation::kAppend, 0);
    MeasureRawCommits(path, "fallocate, fdatasync", size, Allocation::kFallocate, 0);
    MeasureRawCommits(path, "prewritten, fdatasync", size, Allocation::kPrewrite, 0);
    MeasureRawCommits(path, "prewritten, O_DSYNC", size, Allocation::kPrewrite, O_DSYNC);
    MeasureRawCommits(path, "prewritten, O_DIRECT | O_DSYNC", size, Allocation::kPrewrite,
                      O_DIRECT | O_DSYNC);
    bench.MeasureLatency(size);
  }
  bench.MeasureThroughput();
  bench.MeasureBlob();
}

}  // namespace
}  // namespace coflow

int main(int argc, char** argv) try {
  if (argc != 2 || !std::filesystem::create_directory(argv[1])) {
    std::fputs("usage: store_bench NEW_DIRECTORY\n", stderr);
    return 2;
  }
  coflow::RunBenchmarks(argv[1]);
  std::filesystem::remove_all(argv[1]);
} catch (const std::exception& error) {
  std::fprintf(stderr, "store_bench: %s\n", error.what());
  return 1;
}
