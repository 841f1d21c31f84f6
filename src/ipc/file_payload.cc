#include "ipc/file_payload.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <map>
#include <mutex>

#include "base/process_local.h"

namespace coflow::ipc {
namespace {

constexpr uint64_t kReadAheadBytes = 2 << 20;

class FilePayload final : public Payload {
 public:
  FilePayload(SourceFileRef file, uint64_t offset, uint64_t size)
      : file_(std::move(file)), offset_(offset), size_(size) {}

  [[nodiscard]] uint64_t GetSize() const override { return size_; }
  [[nodiscard]] bool IsOnDisk() const override { return file_->is_on_disk; }
  [[nodiscard]] uint64_t GetSourceDevice() const override { return file_->device; }
  [[nodiscard]] std::optional<FileRegion> GetFileRegion() const override {
    return FileRegion{file_->descriptor.Get(), offset_};
  }
  Result<> Read(uint64_t offset, MutableBytes destination) const override {
    if (offset > size_ || destination.size() > size_ - offset) {
      return MakeTruncationError(offset + destination.size(), size_);
    }
    StartReadAhead(offset);
    return ReadFileRange(file_->descriptor.Get(), offset_ + offset, destination, offset_ + size_);
  }
  // A file system that cannot promise not to wait, such as FUSE or NFS, refuses the flag.
  [[nodiscard]] bool TryReadCached(uint64_t offset, MutableBytes destination) const override {
    const iovec vector{destination.data(), destination.size()};
    return offset <= size_ && destination.size() <= size_ - offset &&
           preadv2(file_->descriptor.Get(), &vector, 1, static_cast<off_t>(offset_ + offset),
                   RWF_NOWAIT) == std::ssize(destination);
  }

 private:
  // On entering a window, asks the kernel for the next one, so that pread finds it in memory.
  void StartReadAhead(uint64_t offset) const {
    const uint64_t begin = (offset / kReadAheadBytes + 1) * kReadAheadBytes;
    if (!file_->is_on_disk || begin >= size_ ||
        begin <= read_ahead_offset_.load(std::memory_order_relaxed)) {
      return;
    }
    read_ahead_offset_.store(begin, std::memory_order_relaxed);
    posix_fadvise(file_->descriptor.Get(), static_cast<off_t>(offset_ + begin),
                  static_cast<off_t>(std::min(kReadAheadBytes, size_ - begin)),
                  POSIX_FADV_WILLNEED);
  }

  SourceFileRef file_;
  uint64_t offset_;
  uint64_t size_;
  mutable std::atomic<uint64_t> read_ahead_offset_ = 0;
};

class SourceFileTable {
 public:
  using Key = std::tuple<uint64_t, uint64_t, uid_t>;  // Device, inode and user.

  SourceFileRef FindOrInsert(const Key& key, const SourceFileRef& file) {
    const std::lock_guard lock(mutex_);
    if (files_.size() >= cleanup_size_) {
      std::erase_if(files_, [](const auto& entry) { return entry.second.expired(); });
      cleanup_size_ = 2 * files_.size() + 1;
    }
    std::weak_ptr<const SourceFile>& entry = files_[key];
    if (SourceFileRef existing = entry.lock()) return existing;
    entry = file;
    return file;
  }

 private:
  std::mutex mutex_;
  std::map<Key, std::weak_ptr<const SourceFile>> files_;
  size_t cleanup_size_ = 0;
};

}  // namespace

Result<FileStatus> GetFileStatus(int file, StatusSource source) {
  struct statx status {};
  const int flags = source == StatusSource::kKernelCache ? AT_STATX_DONT_SYNC : 0;
  if (statx(file, "", AT_EMPTY_PATH | flags, STATX_BASIC_STATS, &status) != 0) {
    return MakeSystemError(errno, "statx");
  }
  if (!S_ISREG(status.stx_mode)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the source must be a regular file, got mode {:o}", status.stx_mode);
  }
  return FileStatus{.device = makedev(status.stx_dev_major, status.stx_dev_minor),
                    .inode = status.stx_ino,
                    .size = status.stx_size,
                    .allocated_size = status.stx_blocks * 512,
                    .modification_time = std::chrono::seconds(status.stx_mtime.tv_sec) +
                                         Duration(status.stx_mtime.tv_nsec),
                    .is_unlinked = status.stx_nlink == 0};
}

SourceFileRef MakeSourceFile(SourceFile file) {
  file.descriptor.SetCloseInBackground();
  return std::make_shared<const SourceFile>(std::move(file));
}

SourceFileRef ShareSourceFile(SourceFile file, const FileStatus& status, uid_t uid) {
  return GetProcessLocal<SourceFileTable>().FindOrInsert({status.device, status.inode, uid},
                                                         MakeSourceFile(std::move(file)));
}

PayloadRef MakeFilePayload(SourceFileRef file, uint64_t offset, uint64_t size) {
  return std::make_shared<FilePayload>(std::move(file), offset, size);
}

Result<> ReadFileRange(int file, uint64_t offset, MutableBytes destination,
                       uint64_t expected_size) {
  while (!destination.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(
        pread(file, destination.data(), destination.size(), static_cast<off_t>(offset)));
    if (size < 0) {
      const Error cause = MakeSystemError(errno, "pread").value();
      return MakeError(ErrorCode::kDataLoss, "cannot read the source at offset {}: {}", offset,
                       cause.message);
    }
    if (size == 0) {
      const auto status = GetFileStatus(file);
      return MakeTruncationError(expected_size, status ? std::min(status->size, offset) : offset);
    }
    destination = destination.subspan(size);
    offset += size;
  }
  return {};
}

tl::unexpected<Error> MakeTruncationError(uint64_t expected_size, uint64_t actual_size) {
  return MakeError(ErrorCode::kDataLoss, "the source is truncated: expected {} bytes, found {}",
                   expected_size, actual_size);
}

}  // namespace coflow::ipc
