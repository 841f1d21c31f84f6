// Shared memory that carries a connection's frames past its socket. See journal/daemon-exchange.md.
//
// Each side has one region, which only it can write: its positions, and a buffer of whole frames.
// The socket still takes whatever does not fit or has a descriptor, and reports the peer's end. A
// writer uses the buffer only once the peer has handled every frame on the socket, and a reader
// empties the buffer before it handles bytes from the socket. So the frames keep their order.
//
// A writer signals the peer's wake descriptor only if the peer had read all earlier frames.
//
// The peer is not trusted. Its region can change at any time, but cannot shrink or lose a page, and
// no operation on the channel can block.
#pragma once

#include <atomic>

#include "base/payload.h"
#include "ipc/descriptor.h"

namespace coflow::ipc {

// One thread at a time may write, and one may read.
class SharedChannel {
 public:
  struct Positions {
    // A position counts the bytes of all frames that have been in a buffer.
    std::atomic<uint64_t> write_position;
    std::atomic<uint64_t> buffer_position;      // Of the first byte of this region's buffer.
    std::atomic<uint64_t> read_position;        // In the peer's buffer.
    std::atomic<uint64_t> handled_frame_count;  // See FrameReader::frame_count_.
  };
  static constexpr size_t kRegionBytes = 128 << 10;
  static constexpr size_t kBufferBytes = kRegionBytes - sizeof(Positions);
  struct Region {
    Positions positions;
    std::array<std::byte, kBufferBytes> buffer;
  };

  // Creates this side's region, and returns its memfd for the peer.
  Result<Descriptor> CreateRegion();
  // Fails unless `file` is sealed as by CreateRegion.
  Result<> MapPeerRegion(int file);
  // The daemon creates both wake descriptors, because it cannot verify one of the client.
  static Descriptor CreateWakeDescriptor();
  // It signals `own`, and fails if the kernel does not support that.
  Result<> SetWakeDescriptors(Descriptor own, Descriptor peer);

  // The remaining methods need both regions and both descriptors.

  // Watch it edge-triggered, and never read it.
  [[nodiscard]] int GetWakeDescriptor() const { return own_wake_.Get(); }
  [[nodiscard]] int GetPeerWakeDescriptor() const { return peer_wake_.Get(); }

  // Returns `size` bytes of the buffer, or null if they must go to the socket instead.
  // `socket_frame_count` is the number of frames up to the last one on the socket.
  std::byte* ReserveOutput(size_t size, uint64_t socket_frame_count);
  void CommitOutput(size_t size);
  [[nodiscard]] uint64_t GetUnreadOutputBytes() const {
    return write_position_ - peer_region_->positions.read_position;
  }

  // The unread frames. Copy a byte before using it.
  Result<Bytes> PeekInput() const;
  void ConsumeInput(size_t size, uint64_t handled_frame_count);
  [[nodiscard]] bool HasInput() const {
    return peer_region_->positions.write_position != read_position_;
  }
  // A reader that leaves input unread must call it, because the peer will not signal again.
  void ScheduleRead() const;

 private:
  struct RegionUnmapper {
    void operator()(const Region* region) const;
  };

  std::unique_ptr<Region, RegionUnmapper> own_region_;
  std::unique_ptr<const Region, RegionUnmapper> peer_region_;
  Descriptor own_wake_;
  Descriptor peer_wake_;
  uint64_t write_position_ = 0;
  uint64_t buffer_position_ = 0;
  uint64_t read_position_ = 0;
};

}  // namespace coflow::ipc
