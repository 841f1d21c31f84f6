#include <dirent.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <filesystem>

#include "base/background.h"
#include "base/descriptor_limit.h"
#include "base/fork_guard.h"
#include "store/blob_file.h"
#include "store/directory_monitor.h"
#include "store/file_system.h"
#include "store/try.h"

namespace coflow {
namespace {

tl::unexpected<Error> MakeSystemError(const char* operation, const std::string& path,
                                      int number = errno) {
  ErrorCode code = ErrorCode::kUnavailable;
  if (number == ENOSPC || number == EDQUOT || number == EFBIG) code = ErrorCode::kResourceExhausted;
  if (number == EMFILE || number == ENFILE || number == ENOMEM)
    code = ErrorCode::kResourceExhausted;
  if (number == ENOENT) code = ErrorCode::kNotFound;
  if (number == EACCES || number == EPERM) code = ErrorCode::kPermissionDenied;
  return MakeError(code, "cannot {} {}: {}", operation, path,
                   std::generic_category().message(number));
}

class PosixFile final : public File {
 public:
  PosixFile(int descriptor, std::string name, std::string path,
            std::shared_ptr<DirectoryMonitor> monitor, size_t read_alignment)
      : descriptor_(descriptor),
        read_alignment_(read_alignment),
        name_(std::move(name)),
        path_(std::move(path)),
        monitor_(std::move(monitor)) {}
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  // The event loop can hold the last reference, and closing a removed file frees all its blocks.
  ~PosixFile() override {
    fork_guard_.Reset();
    struct statx status {};
    if (statx(descriptor_, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_NLINK, &status) == 0 &&
        status.stx_nlink > 0) {
      close(descriptor_);
    } else {
      RunInBackground(kReleaseQueue, [descriptor = descriptor_] { close(descriptor); });
    }
  }

  Result<> Read(uint64_t offset, MutableBytes destination) const override {
    if (read_alignment_ == 0) return ReadAtLeast(offset, destination.size(), destination);
    // The address, the offset and the size of a direct read must be aligned.
    struct alignas(kDirectIoAlignment) AlignedBlock {
      std::array<std::byte, kDirectIoAlignment> bytes;
    };
    const size_t prefix_size = offset % read_alignment_;
    const size_t size = prefix_size + destination.size();
    const size_t padded_size = (size + read_alignment_ - 1) / read_alignment_ * read_alignment_;
    std::vector<AlignedBlock> blocks(padded_size / kDirectIoAlignment);
    const MutableBytes buffer = std::as_writable_bytes(std::span(blocks));
    return ReadAtLeast(offset - prefix_size, size, buffer).map([&] {
      CopyBytes(buffer.subspan(prefix_size, destination.size()), destination.data());
    });
  }

  Result<> Write(uint64_t offset, std::span<const Bytes> parts) override {
    COFLOW_STORE_TRY(CheckSize());
    std::vector<iovec> vectors;
    vectors.reserve(parts.size());
    for (const Bytes part : parts) {
      if (!part.empty()) vectors.push_back({const_cast<std::byte*>(part.data()), part.size()});
    }
    for (std::span<iovec> rest = vectors; !rest.empty();) {
      const ssize_t count =
          pwritev(descriptor_, rest.data(), std::min<size_t>(rest.size(), IOV_MAX), offset);
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) return MakeSystemError("write", path_);
      offset += count;
      monitor_->RaiseExpectedSize(name_, offset);
      for (size_t remaining = count; remaining > 0;) {
        iovec& first = rest.front();
        const size_t step = std::min(remaining, first.iov_len);
        first = {static_cast<std::byte*>(first.iov_base) + step, first.iov_len - step};
        remaining -= step;
        if (first.iov_len == 0) rest = rest.subspan(1);
      }
    }
    return {};
  }

  // A file system can refuse O_DIRECT, or need a larger alignment; the page cache is then used.
  Result<> WriteUncached(uint64_t offset, std::span<const Bytes> parts) override {
    uint64_t bits = offset;
    for (const Bytes part : parts) bits |= reinterpret_cast<uintptr_t>(part.data()) | part.size();
    if (bits % kDirectIoAlignment == 0 && fcntl(descriptor_, F_SETFL, O_DIRECT) == 0) {
      const bool is_written = Write(offset, parts).has_value();
      if (fcntl(descriptor_, F_SETFL, 0) != 0) return MakeSystemError("clear O_DIRECT of", path_);
      if (is_written) return {};
    }
    return Write(offset, parts);
  }

  Result<> Sync() override {
    if (fdatasync(descriptor_) != 0) return MakeSystemError("sync", path_);
    return monitor_->CheckPaths(name_);
  }

  Result<> Truncate(uint64_t size) override {
    COFLOW_STORE_TRY(CheckSize());
    monitor_->LowerExpectedSize(name_, size);
    if (ftruncate(descriptor_, size) != 0) return MakeSystemError("truncate", path_);
    return {};
  }

  [[nodiscard]] Result<uint64_t> GetSize() const override {
    const off_t size = lseek(descriptor_, 0, SEEK_END);
    if (size < 0) return MakeSystemError("get the size of", path_);
    return size;
  }

  // Without a WAIT flag this does not consume a write-back error, so Sync still reports it.
  void StartWriteBack(uint64_t offset, uint64_t size) override {
    if (size > 0) sync_file_range(descriptor_, offset, size, SYNC_FILE_RANGE_WRITE);
  }

  void StartReadAhead(uint64_t offset, uint64_t size) override {
    if (size > 0) posix_fadvise(descriptor_, offset, size, POSIX_FADV_WILLNEED);
  }

  void EvictCache(uint64_t offset, uint64_t size) override {
    if (size > 0) posix_fadvise(descriptor_, offset, size, POSIX_FADV_DONTNEED);
  }

  [[nodiscard]] int GetDescriptor() const override { return descriptor_; }

 private:
  Result<> ReadAtLeast(uint64_t offset, size_t min_size, MutableBytes buffer) const {
    for (size_t size = 0; size < min_size;) {
      const ssize_t count =
          pread(descriptor_, buffer.data() + size, buffer.size() - size, offset + size);
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) {
        return MakeError(ErrorCode::kDataLoss, "{}",
                         MakeSystemError("read", path_).value().message);
      }
      if (count == 0) {
        return MakeError(ErrorCode::kDataLoss, "expected {} bytes, {} has {}", offset + min_size,
                         path_, GetSize().value_or(0));
      }
      size += count;
    }
    return {};
  }

  [[nodiscard]] Result<> CheckSize() const {
    return GetSize().and_then([&](uint64_t size) { return monitor_->CheckSize(name_, size); });
  }

  int descriptor_;
  size_t read_alignment_;  // Of the offset and the size, with O_DIRECT. Otherwise 0.
  ForkGuard fork_guard_{descriptor_};
  std::string name_;
  std::string path_;
  std::shared_ptr<DirectoryMonitor> monitor_;
};

using DirectoryHandle = std::shared_ptr<DIR>;

Result<DirectoryHandle> OpenDirectory(const std::string& path) {
  DIR* directory = opendir(path.c_str());
  if (directory == nullptr) return MakeSystemError("open", path);
  return DirectoryHandle(directory, closedir);
}

Result<> SyncMetadata(const DirectoryHandle& directory, const std::string& path) {
  if (fsync(dirfd(directory.get())) != 0) return MakeSystemError("sync", path);
  return {};
}

// On btrfs an overwrite needs free space, so the log's reserve would be useless on a full disk.
// Files that are created in a directory with this flag are overwritten in place. Other file systems
// refuse the flag, and do not need it. See journal/full-disk.md.
void DisableCopyOnWrite(int directory) {
  int flags = 0;
  if (ioctl(directory, FS_IOC_GETFLAGS, &flags) != 0) return;
  flags |= FS_NOCOW_FL;
  ioctl(directory, FS_IOC_SETFLAGS, &flags);
}

// The kernels that do not report it, before 6.1, support no sector larger than a page.
size_t GetDirectAlignment(int descriptor) {
  struct statx status {};
  statx(descriptor, "", AT_EMPTY_PATH, STATX_DIOALIGN, &status);
  return std::max<size_t>(status.stx_dio_offset_align, kDirectIoAlignment);
}

// A mounted disk brings the mode of its own root. Only the owner can change that, and a sticky
// directory such as /tmp is shared on purpose. The files have mode 0600 in any case.
void RestrictToOwner(int directory) {
  struct stat status {};
  if (fstat(directory, &status) == 0 && (status.st_mode & S_ISVTX) == 0 &&
      (status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    fchmod(directory, status.st_mode & S_IRWXU);
  }
}

// Creates `path` and its missing ancestors, durably.
Result<> CreateDirectory(const std::filesystem::path& path) {
  if (access(path.c_str(), F_OK) == 0) return {};
  if (errno != ENOENT) return MakeSystemError("access", path);
  COFLOW_STORE_TRY(CreateDirectory(path.parent_path()));
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) return MakeSystemError("create", path);
  return OpenDirectory(path.parent_path()).and_then([&](const DirectoryHandle& parent) {
    return SyncMetadata(parent, path.parent_path());
  });
}

// A restore can have created or renamed `path` and its ancestors. The daemon's user need not be
// able to read them.
void SyncAncestors(std::filesystem::path path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return;
  for (const dev_t device = status.st_dev; path.has_relative_path();) {
    path = path.parent_path();
    if (stat(path.c_str(), &status) != 0 || status.st_dev != device) return;
    if (const auto directory = OpenDirectory(path)) std::ignore = SyncMetadata(*directory, path);
  }
}

// Others, such as FUSE, FAT, SMB and overlayfs, can number their inodes anew at each mount.
bool HasPersistentInodeNumbers(const struct statfs& file_system) {
  constexpr uint32_t kZfsMagic = 0x2fc12fc1;
  constexpr std::array<uint32_t, 7> kTypes{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,
                                           F2FS_SUPER_MAGIC, TMPFS_MAGIC,     NFS_SUPER_MAGIC,
                                           kZfsMagic};
  return std::ranges::count(kTypes, static_cast<uint32_t>(file_system.f_type)) > 0;
}

// The handle of a deleted file never matches a new one with the same inode number; see
// name_to_handle_at(2). Returns 0 if the file system or a system call filter offers no handles.
uint64_t HashFileHandle(int directory, const std::string& name) {
  alignas(file_handle) std::array<std::byte, sizeof(file_handle) + MAX_HANDLE_SZ> buffer{};
  auto* handle = reinterpret_cast<file_handle*>(buffer.data());
  handle->handle_bytes = MAX_HANDLE_SZ;
  int mount_id = 0;
  if (name_to_handle_at(directory, name.c_str(), handle, &mount_id, 0) != 0) return 0;
  return ComputeChecksum(buffer);
}

// Names are resolved in the locked directory, never in another one that has taken over its path.
class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem(std::string path, DirectoryHandle directory)
      : path_(std::move(path)), directory_(std::move(directory)) {}

  Result<FileRef> Open(const std::string& name, OpenMode mode) override {
    const bool is_writable = mode == OpenMode::kReadWrite || mode == OpenMode::kCreate;
    // The job of an embedded node can close its standard error at any time.
    ReserveStandardDescriptors();
    const int descriptor = openat(GetDirectoryDescriptor(), name.c_str(),
                                  (is_writable ? O_RDWR : O_RDONLY) | O_CLOEXEC | O_NOFOLLOW |
                                      (mode == OpenMode::kCreate ? O_CREAT : 0),
                                  0600);
    if (descriptor < 0) {
      const int error_number = errno;
      return MakeSystemError("open", GetPath(name), error_number);
    }
    if (mode == OpenMode::kCreate) monitor_->ForgetFile(name);
    if (is_writable) monitor_->AddFileIfUnknown(name, descriptor);
    // A file system without a device, such as tmpfs, can refuse O_DIRECT.
    const bool is_direct =
        mode == OpenMode::kReadUncached && fcntl(descriptor, F_SETFL, O_DIRECT) == 0;
    return std::make_shared<PosixFile>(descriptor, name, GetPath(name), monitor_,
                                       is_direct ? GetDirectAlignment(descriptor) : 0);
  }

  Result<std::vector<FileInfo>> ListFiles() override {
    std::vector<FileInfo> files;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path_, error), end; !error && entry != end;
         entry.increment(error)) {
      struct stat status {};
      if (lstat(entry->path().c_str(), &status) != 0) {
        if (errno == ENOENT) continue;
        // A blob with a damaged inode is fetched again, like one with damaged bytes.
        if (!ParseBlobName(entry->path().filename())) return MakeSystemError("stat", entry->path());
        status = {.st_mode = S_IFREG};
      }
      if (!S_ISREG(status.st_mode)) continue;
      files.push_back({entry->path().filename(), static_cast<uint64_t>(status.st_size)});
    }
    if (error) return MakeSystemError("list", path_, error.value());
    std::ranges::sort(files, {}, &FileInfo::name);
    return files;
  }

  Result<> Rename(const std::string& from, const std::string& to) override {
    const std::string source = GetPath(from);
    const int directory = GetDirectoryDescriptor();
    for (const std::string& name : {from, to}) monitor_->ForgetFile(name);
    if (renameat(directory, from.c_str(), directory, to.c_str()) != 0) {
      return MakeSystemError("rename", source);
    }
    return {};
  }

  Result<> Remove(const std::string& name) override {
    const std::string path = GetPath(name);
    monitor_->ForgetFile(name);
    if (unlinkat(GetDirectoryDescriptor(), name.c_str(), 0) != 0 && errno != ENOENT) {
      return MakeSystemError("remove", path);
    }
    return {};
  }

  Result<> SyncDirectory() override { return SyncMetadata(directory_, path_); }

  // statx(2) may put a dummy value in a field that `stx_mask` lacks.
  Result<InodeIdentity> GetInodeIdentity(const std::string& name) override {
    const std::string path = GetPath(name);
    struct statfs file_system {};
    struct statx status {};
    if (fstatfs(GetDirectoryDescriptor(), &file_system) != 0 ||
        statx(GetDirectoryDescriptor(), name.c_str(), AT_SYMLINK_NOFOLLOW, STATX_INO | STATX_BTIME,
              &status) != 0) {
      return MakeSystemError("stat", path);
    }
    const bool is_persistent = HasPersistentInodeNumbers(file_system);
    InodeIdentity identity;
    if (is_persistent && (status.stx_mask & STATX_INO) != 0) identity.number = status.stx_ino;
    if ((status.stx_mask & STATX_BTIME) != 0) {
      identity.generation = static_cast<uint64_t>(status.stx_btime.tv_sec) * std::nano::den +
                            status.stx_btime.tv_nsec;
    } else if (is_persistent) {
      identity.generation = HashFileHandle(GetDirectoryDescriptor(), name);
    }
    return identity;
  }

  bool IsUnmodifiedCopy(const std::string& name) override {
    constexpr unsigned kMask = STATX_MTIME | STATX_BTIME;
    struct statx status {};
    return statx(GetDirectoryDescriptor(), name.c_str(), AT_SYMLINK_NOFOLLOW, kMask, &status) ==
               0 &&
           (status.stx_mask & kMask) == kMask &&
           std::pair(status.stx_btime.tv_sec, status.stx_btime.tv_nsec) >
               std::pair(status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec);
  }

  // On FUSE, syncfs does not reach the server.
  bool SyncAllFiles() override {
    struct statfs status {};
    return fstatfs(GetDirectoryDescriptor(), &status) == 0 && status.f_type != FUSE_SUPER_MAGIC &&
           syncfs(GetDirectoryDescriptor()) == 0;
  }

  Result<> CheckSegments() override { return monitor_->CheckSegments(); }
  Result<> VerifyModifiedSegments(const SegmentVerifier& verifier) override {
    return monitor_->VerifyModifiedSegments(verifier);
  }

  // A FUSE file system without a statfs operation reports no blocks at all.
  [[nodiscard]] uint64_t GetAvailableBytes() const override {
    struct statvfs status {};
    const bool is_known = fstatvfs(GetDirectoryDescriptor(), &status) == 0 && status.f_blocks > 0;
    if (!is_known) return UINT64_MAX;
    // Root can use the reserved blocks too, but for up to this many that ext4 keeps for itself.
    constexpr uint64_t kMaxInternalBlockCount = 4096;
    const uint64_t root_block_count =
        status.f_bfree - std::min(status.f_bfree, kMaxInternalBlockCount);
    return std::max(status.f_bavail, geteuid() == 0 ? root_block_count : 0) * status.f_frsize;
  }

  [[nodiscard]] std::string GetPath(const std::string& name) const override {
    return path_ + "/" + name;
  }

 private:
  [[nodiscard]] int GetDirectoryDescriptor() const { return dirfd(directory_.get()); }

  std::string path_;
  DirectoryHandle directory_;  // Holds the lock.
  std::shared_ptr<DirectoryMonitor> monitor_ = std::make_shared<DirectoryMonitor>(path_);
  ForkGuard fork_guard_{GetDirectoryDescriptor()};  // The descriptor holds the lock.
};

}  // namespace

Result<std::shared_ptr<FileSystem>> OpenPosixFileSystem(const std::string& directory) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::absolute(directory, error);
  if (error) return MakeSystemError("resolve data directory", directory, error.value());
  COFLOW_STORE_TRY(CreateDirectory(path));
  const Result<DirectoryHandle> handle = OpenDirectory(path);
  COFLOW_STORE_TRY(handle);
  if (flock(dirfd(handle->get()), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return MakeSystemError("lock", path);
    return MakeError(ErrorCode::kUnavailable, "data directory {} is locked by another process",
                     path.string());
  }
  SyncAncestors(std::filesystem::canonical(path, error));
  RestrictToOwner(dirfd(handle->get()));
  DisableCopyOnWrite(dirfd(handle->get()));
  return std::make_shared<PosixFileSystem>(path, *handle);
}

}  // namespace coflow
