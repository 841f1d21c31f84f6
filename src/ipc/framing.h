// Frames on a nonblocking Unix stream socket, and on its SharedChannel if it has one.
//
// A frame is a 32-bit little-endian body size, a type byte and the body. If the top bit of the type
// byte is set, one descriptor (SCM_RIGHTS) travels with the frame's first byte.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "base/codec.h"
#include "ipc/descriptor.h"
#include "ipc/shared_channel.h"

namespace coflow::ipc {

inline constexpr size_t kFrameHeaderBytes = 5;
// Holds an Open of kMaxFlowCount flows.
inline constexpr size_t kMaxFrameBodyBytes = 32 << 20;
// A FrameWriter copies a smaller part of a payload.
inline constexpr size_t kMinReferencedBytes = 2048;
// See FrameWriter::IsAtDescriptorLimit.
inline constexpr Duration kDescriptorRetryDelay = std::chrono::milliseconds(1);

enum class FrameType : uint8_t {
  kHello = 1,
  kRequest,
  kReply,
  kAdminRequest,
  kAdminReply,
  kFlowChunks,
  kFlowFile,
  kChannel,
};

struct Frame {
  FrameType type{};
  Bytes body;
  // Owns `body`. If it is null, `body` is valid only during the handler.
  std::shared_ptr<const void> owner;
  // Absent if the frame has none; closed if this process had no free descriptor for it.
  std::optional<Descriptor> descriptor;
  // This process had no memory for the body, so `body` has only its start, with the request id.
  bool is_truncated = false;
};

// The output queue of one socket.
class FrameWriter {
 public:
  // An empty queue frees a buffer that is larger than this.
  void SetRetainedCapacity(size_t capacity) { retained_capacity_ = capacity; }

  void SetChannel(std::shared_ptr<SharedChannel> channel) { channel_ = std::move(channel); }

  // Returns the encoder of the frame's body. `descriptor_owner` keeps `descriptor` open.
  Encoder BeginFrame(FrameType type, int descriptor = -1, PayloadRef descriptor_owner = nullptr);
  // Appends raw bytes of `payload` to the frame, by reference if that is cheaper than a copy.
  // After an error, call AbortFrame.
  Result<> AppendPayload(const PayloadRef& payload, uint64_t offset, size_t size);
  [[nodiscard]] size_t GetBodySize() const;
  void EndFrame();
  void AbortFrame();
  // Queues the frames of `later`, which must not have been flushed.
  void Append(FrameWriter later);

  // Writes until the queue is empty or the socket is full.
  Result<> Flush(int socket);
  // Writes a short frame with `descriptor` now, or else discards it and returns false. The queue
  // must be empty.
  bool TrySendFrame(int socket, FrameType type, Bytes body, int descriptor);
  // True if the last Flush stopped because this user's processes together have RLIMIT_NOFILE
  // descriptors in transit. No event reports the end of that, and the socket stays writable, so
  // call Flush again after kDescriptorRetryDelay.
  [[nodiscard]] bool IsAtDescriptorLimit() const { return is_at_descriptor_limit_; }
  [[nodiscard]] uint64_t GetQueuedBytes() const {
    return buffer_.size() - sent_size_ + referenced_bytes_;
  }
  // A position counts the bytes of all frames. This one follows the last frame.
  [[nodiscard]] uint64_t GetEndPosition() const { return flushed_bytes_ + GetQueuedBytes(); }
  // The peer has read at least the bytes before this one.
  [[nodiscard]] uint64_t FindReadPosition(int socket) const;
  // The memory that the queue itself holds, which excludes referenced payloads.
  [[nodiscard]] uint64_t GetBufferedBytes() const {
    return buffer_.size() - sent_size_ + references_.size() * sizeof(Reference);
  }

 private:
  // Bytes, or a descriptor, that go before the buffer's byte at `position`.
  struct Reference {
    size_t position = 0;
    Bytes bytes;
    int descriptor = -1;
    PayloadRef owner;
  };

  bool TryFlushToChannel();
  void Consume(size_t size);
  void Compact();

  std::vector<std::byte> buffer_;
  size_t retained_capacity_ = 64 << 10;
  size_t sent_size_ = 0;
  std::deque<Reference> references_;
  uint64_t referenced_bytes_ = 0;
  uint64_t flushed_bytes_ = 0;
  bool is_at_descriptor_limit_ = false;
  std::shared_ptr<SharedChannel> channel_;
  uint64_t frame_count_ = 0;  // See FrameReader::frame_count_.
  uint64_t socket_frame_count_ =
      0;  // Up to the last frame that has gone, or must go, to the socket.
  // The state at BeginFrame.
  size_t frame_position_ = 0;
  size_t frame_reference_count_ = 0;
  uint64_t frame_referenced_bytes_ = 0;
};

// Splits the input of one socket into frames. It holds memory only for a partial frame.
class FrameReader {
 public:
  using Handler = absl::FunctionRef<Result<>(Frame&)>;

  // A handler may call it.
  void SetChannel(std::shared_ptr<SharedChannel> channel) { channel_ = std::move(channel); }
  // Null without one. After each Receive, see SharedChannel::ScheduleRead.
  [[nodiscard]] SharedChannel* GetChannel() const { return channel_.get(); }

  // Reads once, about `scratch.size()` bytes at most beyond the current frame, and handles each
  // complete frame. Fails at the end of the stream, on a malformed frame, or if `handler` does.
  Result<> Receive(int socket, MutableBytes scratch, Handler handler);
  // The same for only the channel, and about `max_size` bytes.
  Result<> ReceiveFromChannel(size_t max_size, Handler handler);
  // The same for bytes that are already in memory.
  Result<> Parse(Bytes input, Handler handler);
  // The body size of the frame that has arrived in part, or 0.
  [[nodiscard]] size_t GetPartialFrameSize() const { return partial_frame_size_; }

 private:
  // Returns the size of the frame at the start of `input`, which the peer can change meanwhile.
  Result<size_t> DispatchSharedFrame(Bytes input, Handler handler);
  Result<> Dispatch(Frame frame, Handler handler);
  Result<> AdvancePartialBody(size_t size, Handler handler);

  std::array<std::byte, kFrameHeaderBytes> header_{};
  size_t header_size_ = 0;
  size_t partial_frame_size_ = 0;
  std::shared_ptr<MemoryPayload> partial_body_;
  std::array<std::byte, 16> truncated_body_{};  // Replaces a `partial_body_` without memory.
  size_t partial_size_ = 0;
  std::vector<Descriptor> descriptors_;
  std::shared_ptr<SharedChannel> channel_;
  // The frames after the hello, which a client exchanges through another reader and writer.
  uint64_t frame_count_ = 0;
};

}  // namespace coflow::ipc
