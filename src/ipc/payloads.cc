#include "ipc/payloads.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <system_error>
#include <thread>

namespace coflow::ipc {
namespace {

constexpr int kRequiredSeals = F_SEAL_SHRINK | F_SEAL_WRITE;
constexpr uint64_t kReadAheadBytes = 2 << 20;
// Bounds the address space that one flow can take in the daemon.
constexpr uint64_t kMaxMappedBytes = uint64_t{1} << 30;
// Freeing this many bytes of pages takes milliseconds, which an event loop does not have.
constexpr uint64_t kMinBackgroundReleaseBytes = 16 << 20;

tl::unexpected<Error> MakeTruncationError(uint64_t expected_size, uint64_t actual_size) {
  return MakeError(ErrorCode::kDataLoss, "the source is truncated: expected {} bytes, found {}",
                   expected_size, actual_size);
}

class BorrowedPayload final : public Payload {
 public:
  BorrowedPayload(Bytes bytes, std::shared_ptr<const void> owner)
      : bytes_(bytes), owner_(std::move(owner)) {}

  [[nodiscard]] uint64_t GetSize() const override { return bytes_.size(); }
  [[nodiscard]] Bytes GetResidentBytes() const override { return bytes_; }
  Result<> Read(uint64_t offset, MutableBytes destination) const override {
    if (offset > bytes_.size() || destination.size() > bytes_.size() - offset) {
      return MakeTruncationError(offset + destination.size(), bytes_.size());
    }
    CopyBytes(bytes_.subspan(offset, destination.size()), destination.data());
    return {};
  }

 private:
  Bytes bytes_;
  std::shared_ptr<const void> owner_;
};

class FilePayload final : public Payload {
 public:
  FilePayload(Descriptor file, uint64_t size, bool is_on_disk, std::shared_ptr<const void> owner)
      : file_(std::move(file)), size_(size), is_on_disk_(is_on_disk), owner_(std::move(owner)) {}

  [[nodiscard]] uint64_t GetSize() const override { return size_; }
  [[nodiscard]] bool IsOnDisk() const override { return is_on_disk_; }
  [[nodiscard]] std::optional<FileRegion> GetFileRegion() const override {
    return FileRegion{file_.Get(), 0};
  }
  Result<> Read(uint64_t offset, MutableBytes destination) const override {
    if (offset > size_ || destination.size() > size_ - offset) {
      return MakeTruncationError(offset + destination.size(), size_);
    }
    StartReadAhead(offset);
    while (!destination.empty()) {
      const ssize_t size =
          pread(file_.Get(), destination.data(), destination.size(), static_cast<off_t>(offset));
      if (size < 0 && errno == EINTR) continue;
      if (size < 0) {
        const Error cause = MakeSystemError(errno, "pread").value();
        return MakeError(ErrorCode::kDataLoss, "cannot read the source at offset {}: {}", offset,
                         cause.message);
      }
      if (size == 0) {
        return MakeTruncationError(size_, GetRegularFileSize(file_.Get()).value_or(offset));
      }
      destination = destination.subspan(size);
      offset += size;
    }
    return {};
  }

 private:
  // On entering a window, asks the kernel for the next one, so that pread finds it in memory.
  void StartReadAhead(uint64_t offset) const {
    const uint64_t next_window = offset / kReadAheadBytes + 1;
    if (!is_on_disk_ || next_window <= requested_window_.load(std::memory_order_relaxed)) return;
    requested_window_.store(next_window, std::memory_order_relaxed);
    posix_fadvise(file_.Get(), static_cast<off_t>(next_window * kReadAheadBytes), kReadAheadBytes,
                  POSIX_FADV_WILLNEED);
  }

  Descriptor file_;
  uint64_t size_;
  bool is_on_disk_;
  std::shared_ptr<const void> owner_;
  mutable std::atomic<uint64_t> requested_window_ = 0;
};

PayloadRef ReleaseInBackgroundIfLarge(PayloadRef payload) {
  if (payload->GetSize() < kMinBackgroundReleaseBytes) return payload;
  const Payload* pointer = payload.get();
  return {pointer, [owner = std::move(payload)](const Payload* /*pointer*/) mutable {
            try {
              std::thread([owner = std::move(owner)] {}).detach();
            } catch (const std::system_error&) {  // This thread has released it.
            }
          }};
}

}  // namespace

PayloadRef BorrowBytes(Bytes bytes, std::shared_ptr<const void> owner) {
  return std::make_shared<BorrowedPayload>(bytes, std::move(owner));
}

PayloadRef WrapFile(Descriptor file, uint64_t size, bool is_on_disk,
                    std::shared_ptr<const void> owner) {
  return ReleaseInBackgroundIfLarge(
      std::make_shared<FilePayload>(std::move(file), size, is_on_disk, std::move(owner)));
}

Result<PayloadRef> MapFile(int file, uint64_t size, std::shared_ptr<const void> owner) {
  // Before Linux 6.7, a write-sealed memfd can only be mapped privately.
  void* address = mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file, 0);
  if (address == MAP_FAILED) return MakeSystemError(errno, "cannot map a flow");
  std::shared_ptr<void> mapping(
      address, [size, owner = std::move(owner)](void* start) { munmap(start, size); });
  return ReleaseInBackgroundIfLarge(
      BorrowBytes({static_cast<const std::byte*>(address), size}, std::move(mapping)));
}

Result<PayloadRef> CreateSharedMemory(uint64_t size, absl::FunctionRef<Result<>(int)> fill) {
  Descriptor file(memfd_create("coflow", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file.IsOpen() || ftruncate(file.Get(), static_cast<off_t>(size)) != 0) {
    return MakeSystemError(errno, "cannot create shared memory");
  }
  if (auto filled = fill(file.Get()); !filled) return tl::unexpected(filled.error());
  // A concurrent fork can leave a writable mapping behind, and sealing then fails. The daemon reads
  // an unsealed memfd like any other file.
  fcntl(file.Get(), F_ADD_SEALS, kRequiredSeals);
  return WrapFile(std::move(file), size, false);
}

Result<uint64_t> GetRegularFileSize(int file) {
  struct stat status {};
  if (fstat(file, &status) != 0) return MakeSystemError(errno, "fstat");
  if (!S_ISREG(status.st_mode)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the source must be a regular file, got mode {:o}", status.st_mode);
  }
  return status.st_size;
}

Result<PayloadRef> AdoptDescriptor(Descriptor file, uint64_t size,
                                   std::shared_ptr<const void> owner) {
  // Seals are never removed, so a size that is read after them cannot decrease.
  const int seals = fcntl(file.Get(), F_GET_SEALS);
  const auto actual_size = GetRegularFileSize(file.Get());
  if (!actual_size) return tl::unexpected(actual_size.error());
  if (*actual_size < size) return MakeTruncationError(size, *actual_size);
  const int flags = fcntl(file.Get(), F_GETFL);
  if ((flags & O_ACCMODE) == O_WRONLY || (flags & O_PATH) != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "the source must be open for reading");
  }

  struct stat status {};
  struct statfs file_system {};
  // A fault in a hugetlbfs mapping can raise SIGBUS, and one in a hole would allocate memory.
  const bool is_anonymous = seals >= 0 && fstat(file.Get(), &status) == 0 && status.st_nlink == 0;
  const bool is_mappable = is_anonymous && (seals & kRequiredSeals) == kRequiredSeals && size > 0 &&
                           size <= kMaxMappedBytes && status.st_blocks * 512 >= status.st_size &&
                           fstatfs(file.Get(), &file_system) == 0 &&
                           file_system.f_type == TMPFS_MAGIC;
  if (is_mappable) return MapFile(file.Get(), size, std::move(owner));
  return WrapFile(std::move(file), size, !is_anonymous, std::move(owner));
}

}  // namespace coflow::ipc
