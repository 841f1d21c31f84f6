#include "base/working_set.h"

#include <cstring>

namespace coflow {
namespace {

constexpr size_t kPageBytes = 4096;
constexpr size_t kUsedStackBytes = 16 << 10;
constexpr uint64_t kMaxUpdateInterval = 256;
// A CPU drops a prefetch while its queue of misses is full, and a repeated one that hits is cheap.
constexpr int kPassCount = 2;

// The stack is written before it is read, so only its pages' translations are worth a prefetch.
void AddThreadState(CacheLineList& list) {
  const auto* frame = static_cast<const std::byte*>(__builtin_frame_address(0));
  for (size_t offset = kPageBytes; offset <= kUsedStackBytes; offset += kPageBytes)
    list.AddRange(frame - offset, 1);
}

}  // namespace

void CacheLineList::AddRange(const void* address, size_t size) {
  const auto start = reinterpret_cast<uintptr_t>(address);
  for (uintptr_t line = start - start % kCacheLineBytes; size > 0 && line < start + size;
       line += kCacheLineBytes) {
    lines_.push_back(line);
  }
}

// A word that is no address costs only a prefetch. Counts and flags are in the first pages.
void CacheLineList::AddHandle(std::span<const std::byte> handle) {
  constexpr uintptr_t kMinAddress = 1 << 22;
  AddBytes(handle);
  for (; handle.size() >= sizeof(void*); handle = handle.subspan(sizeof(void*))) {
    const void* word = nullptr;
    std::memcpy(&word, handle.data(), sizeof word);
    if (reinterpret_cast<uintptr_t>(word) >= kMinAddress) AddRange(word, kCacheLineBytes / 2);
  }
}

std::vector<uintptr_t> CacheLineList::TakeDistinctLines() {
  std::ranges::sort(lines_);
  lines_.erase(std::unique(lines_.begin(), lines_.end()), lines_.end());
  return std::move(lines_);
}

void WorkingSet::Update(absl::FunctionRef<void(CacheLineList&)> list_state) {
  update_count_ = sleep_count_ + std::min(sleep_count_, kMaxUpdateInterval);
  CacheLineList list;
  AddThreadState(list);
  list_state(list);
  const std::vector<uintptr_t> lines = list.TakeDistinctLines();
  line_count_ = std::min(lines.size(), kMaxLineCount);
  std::copy_n(lines.begin(), line_count_, lines_.begin());
}

void WorkingSet::Prefetch() const {
  PrefetchForReading(std::as_bytes(std::span(lines_).first(kUsualLineCount)));
  for (int pass = 0; pass < kPassCount; ++pass) {
    for (const uintptr_t line : std::span(lines_).first(line_count_))
      __builtin_prefetch(reinterpret_cast<const void*>(line));
  }
}

}  // namespace coflow
