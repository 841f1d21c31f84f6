#include "store/directory_monitor.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include "store/log_format.h"
#include "store/try.h"

namespace coflow {
namespace {

// Checking a segment takes about 2 us, so these bounds limit the checks to 2% of the log's time and
// to 2 ms for one sync.
constexpr Duration kSegmentCheckInterval = std::chrono::microseconds(100);
constexpr size_t kMaxCheckedSegmentCount = 1024;

}  // namespace

// Asking for no timestamp keeps the next write from updating one; see "multigrain timestamps" in
// the kernel's documentation.
Result<DirectoryMonitor::FileState> DirectoryMonitor::LoadState(int descriptor,
                                                                const std::string& path,
                                                                bool needs_time) {
  struct statx status {};
  if (statx(descriptor, path.c_str(), AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW,
            STATX_INO | STATX_SIZE | (needs_time ? STATX_MTIME : 0), &status) != 0) {
    return MakeError(ErrorCode::kDataLoss, "{}", std::generic_category().message(errno));
  }
  return FileState{
      makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino, status.stx_size,
      needs_time
          ? std::optional(std::pair(int64_t{status.stx_mtime.tv_sec}, status.stx_mtime.tv_nsec))
          : std::nullopt};
}

void DirectoryMonitor::AddFileIfUnknown(const std::string& name, int descriptor) {
  const Result<FileState> state = LoadState(descriptor, "", ParseSegmentName(name).has_value());
  const std::lock_guard lock(mutex_);
  // Without a state, the next check of the file fails.
  expected_states_.try_emplace(name, state.value_or(FileState{}));
}

void DirectoryMonitor::RaiseExpectedSize(const std::string& name, uint64_t size) {
  const std::lock_guard lock(mutex_);
  const auto found = expected_states_.find(name);
  if (found == expected_states_.end()) return;
  found->second.size = std::max(found->second.size, size);
  found->second.modification_time.reset();
  if (name != last_written_segment_ && ParseSegmentName(name)) last_written_segment_ = name;
}

void DirectoryMonitor::LowerExpectedSize(const std::string& name, uint64_t size) {
  const std::lock_guard lock(mutex_);
  const auto found = expected_states_.find(name);
  if (found != expected_states_.end()) found->second.size = std::min(found->second.size, size);
}

void DirectoryMonitor::ForgetFile(const std::string& name) {
  const std::lock_guard lock(mutex_);
  expected_states_.erase(name);
}

Result<> DirectoryMonitor::CheckSize(const std::string& name, uint64_t actual_size) {
  const uint64_t expected_size = FindExpectedState(name).value_or(FileState{}).size;
  if (actual_size >= expected_size) return {};
  return MakeInterferenceError(
      name, fmt::format("was truncated from {} to {} bytes", expected_size, actual_size));
}

Result<> DirectoryMonitor::CheckPaths(const std::string& name) {
  COFLOW_STORE_TRY(CheckPath(name));
  return ParseSegmentName(name) ? CheckSegments() : Result<>();
}

Result<> DirectoryMonitor::CheckSegments() {
  for (const std::string& segment : SelectSegmentsToCheck()) {
    // After a failure, the next call starts with the same segment.
    COFLOW_STORE_TRY(CheckPath(segment));
    const std::lock_guard lock(mutex_);
    last_checked_segment_ = segment;
  }
  return {};
}

Result<> DirectoryMonitor::VerifyModifiedSegments(const SegmentVerifier& verifier) {
  std::unique_lock lock(mutex_);
  for (const auto& [index, count] : std::map(modification_counts_)) {
    lock.unlock();
    COFLOW_STORE_TRY(verifier(index));
    lock.lock();
    const auto found = modification_counts_.find(index);
    if (found != modification_counts_.end() && found->second == count)
      modification_counts_.erase(found);
  }
  return {};
}

std::optional<DirectoryMonitor::FileState> DirectoryMonitor::FindExpectedState(
    const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto found = expected_states_.find(name);
  return found == expected_states_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<std::string> DirectoryMonitor::SelectSegmentsToCheck() {
  const std::lock_guard lock(mutex_);
  const Time now = Clock::now();
  const size_t count = std::clamp<size_t>((now - last_check_time_) / kSegmentCheckInterval, 1,
                                          kMaxCheckedSegmentCount);
  last_check_time_ = now;
  const auto begin = expected_states_.lower_bound(FormatSegmentName(0));
  const auto end = expected_states_.upper_bound(FormatSegmentName(UINT64_MAX));
  const auto next =
      last_checked_segment_.empty() ? begin : expected_states_.upper_bound(last_checked_segment_);
  std::vector<std::string> names;
  for (auto [entry, last] : {std::pair(next, end), std::pair(begin, next)}) {
    for (; entry != last && names.size() < count; ++entry) names.push_back(entry->first);
  }
  return names;
}

Result<> DirectoryMonitor::CheckPath(const std::string& name) {
  const std::optional<FileState> expected = FindExpectedState(name);
  if (!expected) return {};
  std::unique_lock lock(mutex_);
  // The log itself verifies the segment that it writes.
  const std::optional<uint64_t> index = ParseSegmentName(name);
  const bool is_sealed = index && name != last_written_segment_;
  lock.unlock();
  const Result<FileState> actual = LoadState(AT_FDCWD, directory_ + "/" + name, is_sealed);
  if (FindExpectedState(name) != expected) return {};  // Another thread of the store changed it.
  if (!actual) {
    return MakeInterferenceError(name, fmt::format("is gone ({})", actual.error().message));
  }
  if (actual->device != expected->device || actual->inode != expected->inode) {
    return MakeInterferenceError(name, "was replaced by another file");
  }
  // NFS and FUSE also change the time at write-back, so a change only causes a verification.
  if (is_sealed && actual->modification_time != expected->modification_time) {
    lock.lock();
    if (expected->modification_time) ++modification_counts_[index.value_or(0)];
    if (const auto found = expected_states_.find(name); found != expected_states_.end())
      found->second.modification_time = actual->modification_time;
    lock.unlock();
  }
  return actual->size >= expected->size ? Result<>() : CheckSize(name, actual->size);
}

tl::unexpected<Error> DirectoryMonitor::MakeInterferenceError(const std::string& name,
                                                              const std::string& cause) const {
  return MakeError(ErrorCode::kDataLoss,
                   "{}/{} {}, so a restart would not find new data. Undo the change or restart the "
                   "daemon",
                   directory_, name, cause);
}

}  // namespace coflow
