#include "ipc/shared_channel.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/timerfd.h>
#include <sys/vfs.h>
#include <unistd.h>

namespace coflow::ipc {
namespace {

static_assert(sizeof(SharedChannel::Region) == SharedChannel::kRegionBytes);
static_assert(std::atomic<uint64_t>::is_always_lock_free);

// F_SEAL_FUTURE_WRITE leaves the creator's mapping writable, and forbids punching holes.
constexpr int kRegionSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_FUTURE_WRITE;
// One huge page. A file can have pages beyond its end, which its last user must free.
constexpr int kMaxRegionBlockCount = (2 << 20) / 512;
// TFD_IOC_SET_TICKS, whose header conflicts with <fcntl.h>.
constexpr auto kSetTicksRequest = _IOW('T', 0, uint64_t);

// A wake descriptor is a timerfd without a timer; see timerfd_create(2). An eventfd would let the
// peer block this call, by filling the counter and clearing O_NONBLOCK.
bool SignalWakeDescriptor(const Descriptor& descriptor) {
  const uint64_t tick_count = 1;
  return ioctl(descriptor.Get(), kSetTicksRequest, &tick_count) == 0;
}

// Allocates every page now, where a lack of memory is an error instead of SIGBUS.
Result<SharedChannel::Region*> MapRegion(int file, int protection) {
  constexpr size_t kSize = SharedChannel::kRegionBytes;
  void* address = mmap(nullptr, kSize, protection, MAP_SHARED, file, 0);
  if (address == MAP_FAILED) return MakeSystemError(errno, "cannot map shared memory");
  if (madvise(address, kSize, MADV_POPULATE_READ) == 0 &&
      madvise(address, kSize, MADV_DONTFORK) == 0)
    return static_cast<SharedChannel::Region*>(address);
  const int error_number = errno;
  munmap(address, kSize);
  return MakeSystemError(error_number, "cannot populate shared memory");
}

}  // namespace

void SharedChannel::RegionUnmapper::operator()(const Region* region) const {
  munmap(const_cast<Region*>(region), kRegionBytes);
}

Result<Descriptor> SharedChannel::CreateRegion() {
  Descriptor file(memfd_create("coflow-channel", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file.IsOpen() || ftruncate(file.Get(), kRegionBytes) != 0)
    return MakeSystemError(errno, "cannot create shared memory");
  const Result<Region*> region = MapRegion(file.Get(), PROT_READ | PROT_WRITE);
  if (!region) return tl::unexpected(region.error());
  own_region_.reset(*region);
  if (fcntl(file.Get(), F_ADD_SEALS, kRegionSeals | F_SEAL_SEAL) != 0)
    return MakeSystemError(errno, "cannot seal shared memory");
  return file;
}

Result<> SharedChannel::MapPeerRegion(int file) {
  // Only a file in memory has seals, so the later calls wait for no file server.
  const int seals = fcntl(file, F_GET_SEALS);
  struct statfs file_system {};
  struct stat status {};
  if (seals < 0 || (seals & kRegionSeals) != kRegionSeals || fstatfs(file, &file_system) != 0 ||
      file_system.f_type != TMPFS_MAGIC || fstat(file, &status) != 0 ||
      status.st_size != kRegionBytes || status.st_blocks > kMaxRegionBlockCount) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a channel's region must be a sealed memfd of {} bytes", kRegionBytes);
  }
  return MapRegion(file, PROT_READ).map([this](const Region* region) {
    peer_region_.reset(region);
  });
}

Descriptor SharedChannel::CreateWakeDescriptor() {
  return Descriptor(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK));
}

Result<> SharedChannel::SetWakeDescriptors(Descriptor own, Descriptor peer) {
  own_wake_ = std::move(own);
  peer_wake_ = std::move(peer);
  if (peer_wake_.IsOpen() && SignalWakeDescriptor(own_wake_)) return {};
  return MakeError(ErrorCode::kUnavailable, "a channel needs two timerfds with TFD_IOC_SET_TICKS");
}

std::byte* SharedChannel::ReserveOutput(size_t size, uint64_t socket_frame_count) {
  const Positions& peer = peer_region_->positions;
  if (peer.handled_frame_count < socket_frame_count) return nullptr;
  // An empty buffer restarts at its first bytes, which are probably still in the CPU's cache.
  if (peer.read_position == write_position_) {
    buffer_position_ = write_position_;
    own_region_->positions.buffer_position.store(buffer_position_, std::memory_order_relaxed);
  }
  const size_t offset = write_position_ - buffer_position_;
  return size <= kBufferBytes - offset ? own_region_->buffer.data() + offset : nullptr;
}

// Each side stores its position before it loads the other's. So either the writer sees that the
// reader had finished, or the reader sees the new frames in HasInput.
void SharedChannel::CommitOutput(size_t size) {
  const uint64_t start_position = write_position_;
  own_region_->positions.write_position = write_position_ += size;
  if (peer_region_->positions.read_position == start_position) SignalWakeDescriptor(peer_wake_);
}

Result<Bytes> SharedChannel::PeekInput() const {
  const uint64_t size = peer_region_->positions.write_position - read_position_;
  if (size == 0) return Bytes();
  const uint64_t offset = read_position_ - peer_region_->positions.buffer_position;
  if (offset <= kBufferBytes && size <= kBufferBytes - offset)
    return Bytes(peer_region_->buffer).subspan(offset, size);
  return MakeError(ErrorCode::kInvalidArgument,
                   "a channel's {} bytes at offset {} exceed its buffer of {} bytes", size, offset,
                   kBufferBytes);
}

void SharedChannel::ConsumeInput(size_t size, uint64_t handled_frame_count) {
  Positions& positions = own_region_->positions;
  positions.handled_frame_count.store(handled_frame_count, std::memory_order_release);
  positions.read_position = read_position_ += size;
}

void SharedChannel::ScheduleRead() const { SignalWakeDescriptor(own_wake_); }

}  // namespace coflow::ipc
