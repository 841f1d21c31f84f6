#include "base/available_memory.h"

#include <fcntl.h>
#include <malloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <exception>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <string>

#include "base/cgroup.h"
#include "base/process_local.h"

namespace coflow {
namespace {

// What a mapping leaves for the heap. It exceeds every heap margin.
constexpr uint64_t kPageMarginBytes = 4 << 20;
// A new thread's arena, which malloc creates at its first call.
constexpr uint64_t kThreadHeapBytes = 256 << 10;

std::atomic<uint64_t> heap_margin_bytes = 512 << 10;

struct ReservedMemory {
  std::mutex check_mutex;  // Held from a check until its reservation exists.
  std::atomic<uint64_t> size = 0;
};

// The number after the word `name`, or the first word if `name` is empty.
std::optional<uint64_t> ReadStatistic(const std::filesystem::path& path, std::string_view name) {
  std::ifstream file(path);
  for (std::string word; word != name && file >> word;) {
  }
  uint64_t value = 0;
  return file >> value ? std::optional(value) : std::nullopt;
}

// Page cache can be reclaimed, so `usage_names` exclude it.
uint64_t ComputeCgroupHeadroom(const std::filesystem::path& directory, std::string_view limit_file,
                               std::initializer_list<std::string_view> usage_names) {
  const std::optional<uint64_t> limit = ReadStatistic(directory / limit_file, "");
  if (!limit) return UINT64_MAX;
  uint64_t used_size = 0;
  for (const std::string_view name : usage_names)
    used_size += ReadStatistic(directory / "memory.stat", name).value_or(0);
  return *limit - std::min(*limit, used_size);
}

uint64_t EstimatePhysicalMemory() {
  const std::optional<uint64_t> kibibytes = ReadStatistic("/proc/meminfo", "MemAvailable:");
  return std::min(kibibytes ? *kibibytes << 10 : UINT64_MAX,
                  EstimateCgroupMemory("/proc/self/cgroup", "/sys/fs/cgroup"));
}

// Returns the bytes of the address space, and those of the data and the main stack. It allocates
// nothing, because it must work when no memory is left.
std::pair<uint64_t, uint64_t> ReadMappedSizes() {
  std::array<char, 256> text{};
  if (const int file = open("/proc/self/statm", O_RDONLY | O_CLOEXEC); file >= 0) {
    std::ignore = read(file, text.data(), text.size() - 1);
    close(file);
  }
  std::array<uint64_t, 6> page_counts{};
  char* position = text.data();
  for (uint64_t& count : page_counts) count = std::strtoull(position, &position, 10);
  return {page_counts.front() * getpagesize(), page_counts.back() * getpagesize()};
}

uint64_t ComputeResourceLimitHeadroom() {
  rlimit total_limit{RLIM_INFINITY};
  rlimit data_limit{RLIM_INFINITY};
  getrlimit(RLIMIT_AS, &total_limit);
  getrlimit(RLIMIT_DATA, &data_limit);
  if (total_limit.rlim_cur == RLIM_INFINITY && data_limit.rlim_cur == RLIM_INFINITY)
    return UINT64_MAX;
  const auto [total_size, data_size] = ReadMappedSizes();
  return std::min(total_limit.rlim_cur - std::min(total_limit.rlim_cur, total_size),
                  data_limit.rlim_cur - std::min(data_limit.rlim_cur, data_size));
}

// A reservation ends after its allocation, so it must be read before the usage.
uint64_t GetReservedSize() { return GetProcessLocal<ReservedMemory>().size; }

// Whether malloc can supply `size` bytes without growing the process. The probe must not fail other
// threads' allocations, so it leaves them a part of the freed heap, and stops once the heap grows.
bool HasFreedHeap(uint64_t size) {
  constexpr uint64_t kBlockBytes = 16 << 10;
  constexpr uint64_t kGrowthCheckIntervalBytes = 128 << 10;
  // The statistics are zero if the job has another allocator.
  if (const auto heap = mallinfo2(); heap.arena != 0 && heap.fordblks < size + GetHeapMargin())
    return false;
  const uint64_t headroom = ComputeResourceLimitHeadroom();
  void* volatile last_block = nullptr;  // Each block starts with the address of the previous one.
  uint64_t probed_size = 0;
  while (probed_size < size) {
    void* block = malloc(kBlockBytes);
    if (block == nullptr) break;
    *static_cast<void**>(block) = last_block;
    last_block = block;
    const uint64_t next_size = probed_size + kBlockBytes;
    if ((next_size % kGrowthCheckIntervalBytes == 0 || next_size >= size) &&
        ComputeResourceLimitHeadroom() < headroom) {
      break;
    }
    probed_size = next_size;
  }
  for (void* block = last_block; block != nullptr;)
    free(std::exchange(block, *static_cast<void**>(block)));
  return probed_size >= size;
}

std::optional<MemoryReservation> ReserveWithinLimits(uint64_t size, uint64_t margin,
                                                     bool counts_freed_heap) {
  const std::lock_guard lock(GetProcessLocal<ReservedMemory>().check_mutex);
  const uint64_t required_size = GetReservedSize() + size + margin;
  const uint64_t headroom = ComputeResourceLimitHeadroom();
  if (headroom < required_size && !(counts_freed_heap && HasFreedHeap(required_size - headroom)))
    return std::nullopt;
  return MemoryReservation(size);
}

std::optional<MemoryReservation> ReservePages(uint64_t size) {
  return ReserveWithinLimits(size, kPageMarginBytes, /*counts_freed_heap=*/false);
}

uint64_t GetDefaultStackSize() {
  size_t size = 0;
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_getstacksize(&attributes, &size);
  pthread_attr_destroy(&attributes);
  return size;
}

}  // namespace

MemoryReservation::MemoryReservation(uint64_t size) : size_(size) {
  GetProcessLocal<ReservedMemory>().size += size_;
}

MemoryReservation::~MemoryReservation() {
  if (size_ != 0) GetProcessLocal<ReservedMemory>().size -= size_;
}

uint64_t EstimateCgroupMemory(const std::filesystem::path& membership_path,
                              const std::filesystem::path& mount_path) {
  uint64_t size = UINT64_MAX;
  for (const auto& [directory, is_version_2] : ListCgroups(membership_path, mount_path, "memory")) {
    size = std::min(size, is_version_2
                              ? ComputeCgroupHeadroom(directory, "memory.max", {"anon", "shmem"})
                              : ComputeCgroupHeadroom(directory, "memory.limit_in_bytes",
                                                      {"total_rss", "total_shmem"}));
  }
  return size;
}

uint64_t EstimateAvailableMemory() {
  const uint64_t reserved_size = GetReservedSize();
  const uint64_t size = std::min(EstimatePhysicalMemory(), ComputeResourceLimitHeadroom());
  return size - std::min(size, reserved_size);
}

bool HasPhysicalMemory(uint64_t size) {
  const uint64_t physical_size = EstimatePhysicalMemory();
  return physical_size >= size || physical_size + mallinfo2().fordblks >= size;
}

uint64_t GetHeapMargin() { return heap_margin_bytes; }

void SetHeapMargin(uint64_t size) { heap_margin_bytes = size; }

std::optional<MemoryReservation> ReserveHeap(uint64_t size) {
  return ReserveWithinLimits(size, GetHeapMargin(), /*counts_freed_heap=*/true);
}

std::shared_ptr<void> AllocatePages(size_t size) {
  const std::optional<MemoryReservation> reservation = ReservePages(size);
  if (!reservation) return nullptr;
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return nullptr;
  madvise(address, size, MADV_HUGEPAGE);  // Only a hint. Every page is about to be written.
  return {address, [size](void* start) { munmap(start, size); }};
}

std::thread StartThreadWithinLimits(std::function<void()> function) {
  const std::optional<MemoryReservation> stack = ReservePages(GetDefaultStackSize());
  std::optional<MemoryReservation> heap = ReservePages(kThreadHeapBytes);
  if (!stack || !heap) throw std::bad_alloc();
  return std::thread([function = std::move(function), heap = std::move(heap)]() mutable {
    AllocateExceptionState();
    heap.reset();
    function();
  });
}

void AllocateExceptionState() {
  [[maybe_unused]] const volatile int exception_count = std::uncaught_exceptions();
}

}  // namespace coflow
