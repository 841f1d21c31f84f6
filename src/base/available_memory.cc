#include "base/available_memory.h"

#include <malloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <optional>
#include <string>

namespace coflow {
namespace {

// What a large allocation leaves for small ones, whose failure would abort the process.
constexpr uint64_t kMinHeadroomBytes = 1 << 20;

// The number after the word `name`, or the first word if `name` is empty.
std::optional<uint64_t> ReadStatistic(const std::filesystem::path& path, std::string_view name) {
  std::ifstream file(path);
  for (std::string word; word != name && file >> word;) {
  }
  uint64_t value = 0;
  return file >> value ? std::optional(value) : std::nullopt;
}

// Each ancestor can have a limit. Page cache can be reclaimed, so `usage_names` exclude it.
uint64_t FindSmallestHeadroom(const std::filesystem::path& mount_path, std::filesystem::path cgroup,
                              std::string_view limit_file,
                              std::initializer_list<std::string_view> usage_names) {
  for (uint64_t size = UINT64_MAX;; cgroup = cgroup.parent_path()) {
    const std::filesystem::path directory = mount_path / cgroup;
    if (const std::optional<uint64_t> limit = ReadStatistic(directory / limit_file, "")) {
      uint64_t used_size = 0;
      for (const std::string_view name : usage_names)
        used_size += ReadStatistic(directory / "memory.stat", name).value_or(0);
      size = std::min(size, *limit - std::min(*limit, used_size));
    }
    if (!cgroup.has_relative_path()) return size;
  }
}

uint64_t EstimatePhysicalMemory() {
  const std::optional<uint64_t> kibibytes = ReadStatistic("/proc/meminfo", "MemAvailable:");
  return std::min(kibibytes ? *kibibytes << 10 : UINT64_MAX,
                  EstimateCgroupMemory("/proc/self/cgroup", "/sys/fs/cgroup"));
}

uint64_t ComputeResourceLimitHeadroom() {
  uint64_t size = UINT64_MAX;
  for (const auto& [resource, name] :
       {std::pair(RLIMIT_DATA, "VmData:"), std::pair(RLIMIT_AS, "VmSize:")}) {
    rlimit limit{};
    if (getrlimit(resource, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) continue;
    const uint64_t used_size = ReadStatistic("/proc/self/status", name).value_or(0) << 10;
    size = std::min(size, limit.rlim_cur - std::min(limit.rlim_cur, used_size));
  }
  return size;
}

}  // namespace

uint64_t EstimateCgroupMemory(const std::filesystem::path& membership_path,
                              const std::filesystem::path& mount_path) {
  constexpr std::string_view kVersion2Prefix = "0::/";
  constexpr std::string_view kVersion1Controller = ":memory:/";
  uint64_t size = UINT64_MAX;
  std::ifstream cgroups(membership_path);
  for (std::string line; std::getline(cgroups, line);) {
    if (line.starts_with(kVersion2Prefix)) {
      size = std::min(size, FindSmallestHeadroom(mount_path, line.substr(kVersion2Prefix.size()),
                                                 "memory.max", {"anon", "shmem"}));
    } else if (const size_t index = line.find(kVersion1Controller); index != std::string::npos) {
      size =
          std::min(size, FindSmallestHeadroom(
                             mount_path / "memory", line.substr(index + kVersion1Controller.size()),
                             "memory.limit_in_bytes", {"total_rss", "total_shmem"}));
    }
  }
  return size;
}

uint64_t EstimateAvailableMemory() {
  return std::min(EstimatePhysicalMemory(), ComputeResourceLimitHeadroom());
}

// A resource limit makes malloc fail, but a lack of physical memory does not.
bool CanAllocateBlocks(uint64_t size, uint64_t block_size) {
  const uint64_t physical_size = EstimatePhysicalMemory();
  if (physical_size < size && physical_size + mallinfo2().fordblks < size) return false;
  // A probe that fails takes all memory for a moment, and so fails other threads' allocations. The
  // statistics are zero if the job has another allocator.
  const uint64_t missing_size = size - std::min(size, ComputeResourceLimitHeadroom());
  if (const auto heap = mallinfo2(); heap.arena != 0 && heap.fordblks < missing_size) return false;
  std::array<void* volatile, 128> blocks{};
  block_size = std::max(block_size, size / blocks.size() + 1);
  bool has_failed = false;
  for (size_t index = 0; index * block_size < size && !has_failed; ++index) {
    blocks[index] = malloc(block_size);
    has_failed = blocks[index] == nullptr;
  }
  for (void* block : blocks) free(block);
  return !has_failed;
}

std::shared_ptr<void> AllocatePages(size_t size) {
  if (size + kMinHeadroomBytes > ComputeResourceLimitHeadroom()) return nullptr;
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return nullptr;
  madvise(address, size, MADV_HUGEPAGE);  // Only a hint. Every page is about to be written.
  return {address, [size](void* start) { munmap(start, size); }};
}

bool HasMemoryForThread() {
  uint64_t headroom = ComputeResourceLimitHeadroom();
  size_t stack_size = 0;
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_getstacksize(&attributes, &stack_size);
  pthread_attr_destroy(&attributes);
  // Otherwise the thread reuses the stack of an earlier one, or does not start.
  if (headroom >= stack_size) headroom -= stack_size;
  return headroom >= kMinHeadroomBytes;
}

}  // namespace coflow
