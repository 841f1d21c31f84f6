#include "ipc/spool_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <mutex>

#include "base/available_memory.h"
#include "base/process_local.h"

namespace coflow::ipc {
namespace {

// A file is larger for a larger flow, and smaller if space is short.
constexpr uint64_t kSpoolFileBytes = 256 << 20;
// Without space in the temporary directory, the files are in memory up to this total size.
constexpr uint64_t kMaxMemorySpoolBytes = 2 * kSpoolFileBytes;

class SpoolAllocator {
 public:
  Result<SpoolRange> ReserveRange(uint64_t size) {
    const auto page_size = static_cast<uint64_t>(sysconf(_SC_PAGESIZE));
    size = (size + page_size - 1) / page_size * page_size;
    const std::lock_guard lock(mutex_);
    SourceFileRef file = current_file_.lock();
    if (!file || size > file_size_ - next_offset_) {
      Result<SourceFileRef> created = CreateLargestFile(size, /*is_in_memory=*/false);
      if (!created) {
        if (auto memory_file = CreateLargestFile(size, /*is_in_memory=*/true))
          created = *memory_file;
      }
      if (!created) return tl::unexpected(created.error());
      current_file_ = file = *created;
      next_offset_ = 0;
    }
    return SpoolRange{file, file_size_, std::exchange(next_offset_, next_offset_ + size)};
  }

 private:
  // Sets `file_size_` if it succeeds.
  Result<SourceFileRef> CreateLargestFile(uint64_t min_size, bool is_in_memory) {
    for (uint64_t size = kSpoolFileBytes;; size /= 2) {
      Result<SourceFileRef> created = CreateFile(std::max(size, min_size), is_in_memory);
      if (created) file_size_ = std::max(size, min_size);
      if (created || size <= min_size) return created;
    }
  }

  Result<SourceFileRef> CreateFile(uint64_t size, bool is_in_memory) {
    const char* variable = std::getenv("TMPDIR");
    const char* directory = variable != nullptr && *variable != 0 ? variable : "/var/tmp";
    const std::string operation =
        fmt::format("cannot create a temporary file of {} bytes in {}", size, directory);
    if (is_in_memory && total_size_ + size > kMaxMemorySpoolBytes)
      return MakeSystemError(ENOSPC, operation);
    // Exceeding this limit would raise SIGXFSZ.
    if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) == 0 && size > limit.rlim_cur)
      return MakeSystemError(EFBIG, operation);
    Descriptor file(is_in_memory ? memfd_create("spool", MFD_CLOEXEC)
                                 : open(directory, O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
    struct statfs status {};
    if (!file.IsOpen() || fstatfs(file.Get(), &status) != 0 ||
        ftruncate(file.Get(), static_cast<off_t>(size)) != 0) {
      return MakeSystemError(errno, operation);
    }
    uint64_t free_size = is_in_memory ? UINT64_MAX : status.f_bavail * status.f_frsize;
    // The pages of tmpfs are charged to the job.
    if (status.f_type == TMPFS_MAGIC) free_size = std::min(free_size, EstimateAvailableMemory());
    if (free_size < 2 * total_size_ + 3 * size) return MakeSystemError(ENOSPC, operation);
    total_size_ += size;
    const auto refund_size = [size](SpoolAllocator* allocator) { allocator->total_size_ -= size; };
    return MakeSourceFile({.descriptor = std::move(file), .owner = {this, refund_size}});
  }

  std::mutex mutex_;
  std::weak_ptr<const SourceFile> current_file_;
  uint64_t file_size_ = 0;
  uint64_t next_offset_ = 0;
  std::atomic<uint64_t> total_size_ = 0;
};

}  // namespace

Result<> SpoolRange::WriteBytes(uint64_t relative_offset, Bytes bytes) const {
  while (!bytes.empty()) {
    const ssize_t size =
        TEMP_FAILURE_RETRY(pwrite(file->descriptor.Get(), bytes.data(), bytes.size(),
                                  static_cast<off_t>(offset + relative_offset)));
    if (size < 0) return MakeSystemError(errno, "cannot write to a temporary file");
    bytes = bytes.subspan(size);
    relative_offset += size;
  }
  return {};
}

Result<SpoolRange> AllocateSpoolRange(uint64_t size) {
  Result<SpoolRange> range = GetProcessLocal<SpoolAllocator>().ReserveRange(size);
  if (!range) return range;
  const int error_number = posix_fallocate(
      range->file->descriptor.Get(), static_cast<off_t>(range->offset), static_cast<off_t>(size));
  if (error_number != 0) return MakeSystemError(error_number, "cannot extend a temporary file");
  return range;
}

}  // namespace coflow::ipc
