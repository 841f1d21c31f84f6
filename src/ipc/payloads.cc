#include "ipc/payloads.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "base/available_memory.h"
#include "base/background.h"

namespace coflow::ipc {
namespace {

constexpr int kRequiredSeals = F_SEAL_SHRINK | F_SEAL_WRITE;
// Bounds the address space that one flow can take in the daemon.
constexpr uint64_t kMaxMappedBytes = uint64_t{1} << 30;
// Freeing this many bytes of pages takes milliseconds, which an event loop does not have.
constexpr uint64_t kMinBackgroundReleaseBytes = 16 << 20;

class BorrowedPayload final : public Payload {
 public:
  BorrowedPayload(Bytes bytes, std::shared_ptr<const void> owner, bool fills_owner)
      : bytes_(bytes), owner_(std::move(owner)), fills_owner_(fills_owner) {}

  [[nodiscard]] uint64_t GetSize() const override { return bytes_.size(); }
  [[nodiscard]] Bytes GetResidentBytes() const override { return bytes_; }
  [[nodiscard]] bool IsPartOfLargerOwner() const override { return owner_ && !fills_owner_; }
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
  bool fills_owner_;
};

PayloadRef ReleaseInBackgroundIfLarge(PayloadRef payload) {
  if (payload->GetSize() < kMinBackgroundReleaseBytes) return payload;
  const Payload* pointer = payload.get();
  return {pointer, [owner = std::move(payload)](const Payload* /*pointer*/) mutable {
            ReleaseInBackground(std::move(owner));
          }};
}

// FUSE without allow_other lets another user read from a descriptor, but reveals only the device of
// its file. A file that is too short, or is not regular, then fails at a read.
Result<PayloadRef> AdoptWithoutStatus(Descriptor file, uint64_t offset, uint64_t size,
                                      std::shared_ptr<const void> owner) {
  struct statx status {};
  if (statx(file.Get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, /*mask=*/0, &status) != 0)
    return MakeSystemError(errno, "statx");
  constexpr uint64_t kMaxFileBytes = INT64_MAX;
  if (size > kMaxFileBytes || offset > kMaxFileBytes - size)
    return MakeTruncationError(UINT64_MAX, kMaxFileBytes);
  const uint64_t device = makedev(status.stx_dev_major, status.stx_dev_minor);
  return MakeFilePayload(MakeSourceFile({std::move(file), device, true, std::move(owner)}), offset,
                         size);
}

}  // namespace

PayloadRef BorrowBytes(Bytes bytes, std::shared_ptr<const void> owner, bool fills_owner) {
  return std::make_shared<BorrowedPayload>(bytes, std::move(owner), fills_owner);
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
  return MakeFilePayload(MakeSourceFile({.descriptor = std::move(file), .is_on_disk = false}), 0,
                         size);
}

Result<PayloadRef> AdoptDescriptor(Descriptor file, uint64_t offset, uint64_t size, uid_t uid,
                                   std::shared_ptr<const void> owner) {
  // Seals are never removed, so a size that is read after them cannot decrease.
  const int seals = fcntl(file.Get(), F_GET_SEALS);
  const auto status = GetFileStatus(file.Get(), StatusSource::kKernelCache);
  if (!status && status.error().code != ErrorCode::kPermissionDenied)
    return tl::unexpected(status.error());
  if (status && (offset > status->size || size > status->size - offset)) {
    return MakeTruncationError(offset + size, status->size);
  }
  const int flags = fcntl(file.Get(), F_GETFL);
  if ((flags & O_ACCMODE) == O_WRONLY || (flags & O_PATH) != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "the source must be open for reading");
  }
  if (!status) return AdoptWithoutStatus(std::move(file), offset, size, std::move(owner));

  struct statfs file_system {};
  // A fault in a hugetlbfs mapping can raise SIGBUS, and one in a hole would allocate memory.
  const bool is_anonymous = seals >= 0 && status->is_unlinked;
  const bool is_mappable =
      is_anonymous && (seals & kRequiredSeals) == kRequiredSeals && offset == 0 && size > 0 &&
      size <= kMaxMappedBytes && status->allocated_size >= status->size &&
      fstatfs(file.Get(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
  if (is_mappable) return MapFile(file.Get(), size, std::move(owner));
  return MakeFilePayload(
      ShareSourceFile({std::move(file), status->device, !is_anonymous, std::move(owner)}, *status,
                      uid),
      offset, size);
}

std::shared_ptr<MemoryPayload> TryAllocatePayload(size_t size) try {
  constexpr size_t kMinReservedBytes = 256 << 10;  // A smaller block fits in the margin.
  const auto reservation = size < kMinReservedBytes ? MemoryReservation() : ReserveHeap(size);
  return reservation ? MemoryPayload::Allocate(size) : nullptr;
} catch (const std::bad_alloc&) {
  return nullptr;
}

}  // namespace coflow::ipc
