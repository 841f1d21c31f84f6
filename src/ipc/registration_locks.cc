#include "ipc/registration_locks.h"

#include <fcntl.h>

#include "base/payload.h"

namespace coflow::ipc {
namespace {

// From its highest bits, an offset has a hash of the socket's file name, the kind of the
// registration, and the low bits of the boot id.
constexpr int kLockNameBitCount = 28;
constexpr int kLockKindBitCount = 2;
constexpr off_t kLockRangeSize = off_t{1} << 32;

class SocketDirectory {
 public:
  // Clients can reach one socket through different symbolic links.
  explicit SocketDirectory(const std::filesystem::path& socket_path) {
    std::error_code error;
    std::filesystem::path path = std::filesystem::weakly_canonical(socket_path, error);
    if (error) path = socket_path;
    const std::string name = path.filename();
    name_hash_ = static_cast<off_t>(ComputeChecksum(std::as_bytes(std::span(name))) >>
                                    (64 - kLockNameBitCount));
    descriptor_ =
        Descriptor(open(path.replace_filename(".").c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    descriptor_.SetCloseOnFork();
  }

  [[nodiscard]] off_t GetOffset(PendingRenewals kind, BootId boot_id) const {
    return (name_hash_ << kLockKindBitCount | static_cast<off_t>(kind)) * kLockRangeSize +
           static_cast<uint32_t>(boot_id);
  }
  [[nodiscard]] bool TryLock(off_t offset) const {
    struct flock lock = {.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
    return fcntl(descriptor_.Get(), F_OFD_SETLK, &lock) == 0;
  }
  [[nodiscard]] bool HasLock(off_t begin, off_t end) const {
    struct flock lock = {
        .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = begin, .l_len = end - begin};
    return begin < end && fcntl(descriptor_.Get(), F_OFD_GETLK, &lock) == 0 &&
           lock.l_type != F_UNLCK;
  }
  Descriptor TakeDescriptor() { return std::move(descriptor_); }

 private:
  Descriptor descriptor_;
  off_t name_hash_ = 0;
};

}  // namespace

Descriptor AcquireRegistrationLocks(const std::filesystem::path& socket_path,
                                    const RegistrationLocks& locks) {
  if (locks.empty()) return Descriptor();
  SocketDirectory directory(socket_path);
  for (const auto& [kind, boot_id] : locks) {
    if (!directory.TryLock(directory.GetOffset(kind, boot_id))) return Descriptor();
  }
  return directory.TakeDescriptor();
}

PendingRenewals FindPendingRenewals(const std::filesystem::path& socket_path, BootId boot_id) {
  const SocketDirectory directory(socket_path);
  for (const auto kind : {PendingRenewals::kWithShardIds, PendingRenewals::kWithoutShardIds}) {
    const off_t begin = directory.GetOffset(kind, 0);
    const off_t own_offset = directory.GetOffset(kind, boot_id);
    if (directory.HasLock(begin, own_offset) ||
        directory.HasLock(own_offset + 1, begin + kLockRangeSize)) {
      return kind;
    }
  }
  return PendingRenewals::kNone;
}

}  // namespace coflow::ipc
