#include "ipc/framing.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <bit>

#include "ipc/payloads.h"

namespace coflow::ipc {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr uint8_t kDescriptorFlag = 0x80;
constexpr size_t kMaxVectorCount = 256;
// That of the partial frame, and that of the frame after it.
constexpr size_t kMaxPendingDescriptorCount = 2;

// Has room for two descriptors, because of padding.
struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(sizeof(int))> bytes{};
};

void AttachDescriptor(msghdr& message, ControlBuffer& control, int descriptor) {
  message.msg_control = control.bytes.data();
  message.msg_controllen = control.bytes.size();
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  header->cmsg_len = CMSG_LEN(sizeof descriptor);
  header->cmsg_level = SOL_SOCKET;
  header->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(header), &descriptor, sizeof descriptor);
}

void CollectDescriptors(msghdr& message, std::vector<Descriptor>& descriptors) {
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  size_t count = 0;
  if (header != nullptr && header->cmsg_level == SOL_SOCKET && header->cmsg_type == SCM_RIGHTS) {
    count = (header->cmsg_len - CMSG_LEN(0)) / sizeof(int);
  }
  for (size_t index = 0; index < count; ++index) {
    int descriptor = -1;
    std::memcpy(&descriptor, CMSG_DATA(header) + index * sizeof descriptor, sizeof descriptor);
    descriptors.emplace_back(descriptor).SetCloseInBackground();
  }
  // The kernel discards a descriptor that exceeds RLIMIT_NOFILE.
  if (count == 0 && (message.msg_flags & MSG_CTRUNC) != 0) descriptors.emplace_back();
}

}  // namespace

Encoder FrameWriter::BeginFrame(FrameType type, int descriptor, PayloadRef descriptor_owner) {
  frame_position_ = buffer_.size();
  frame_reference_count_ = references_.size();
  frame_referenced_bytes_ = referenced_bytes_;
  auto type_byte = static_cast<uint8_t>(type);
  if (descriptor >= 0) {
    type_byte |= kDescriptorFlag;
    references_.push_back({frame_position_, {}, descriptor, std::move(descriptor_owner)});
  }
  buffer_.resize(frame_position_ + kFrameHeaderBytes);
  buffer_.back() = std::byte{type_byte};
  return Encoder(buffer_);
}

Result<> FrameWriter::AppendPayload(const PayloadRef& payload, uint64_t offset, size_t size) {
  if (size == 0) return {};
  const Bytes resident = payload->GetResidentBytes();
  if (resident.empty()) {
    if (const PayloadRef copy = payload->FindCachedCopy()) return AppendPayload(copy, offset, size);
    buffer_.resize(buffer_.size() + size);
    return payload->Read(offset, std::span(buffer_).last(size));
  }
  const Bytes bytes = resident.subspan(offset, size);
  if (size < kMinReferencedBytes) {
    buffer_.insert(buffer_.end(), bytes.begin(), bytes.end());
  } else {
    references_.push_back({buffer_.size(), bytes, -1, payload});
    referenced_bytes_ += size;
  }
  return {};
}

size_t FrameWriter::GetBodySize() const {
  return buffer_.size() - frame_position_ - kFrameHeaderBytes + referenced_bytes_ -
         frame_referenced_bytes_;
}

void FrameWriter::EndFrame() {
  const auto body_size = static_cast<uint32_t>(GetBodySize());
  std::memcpy(&buffer_[frame_position_], &body_size, sizeof body_size);
  const auto type = static_cast<FrameType>(buffer_[frame_position_ + sizeof body_size]);
  if (type != FrameType::kHello) ++frame_count_;
}

void FrameWriter::AbortFrame() {
  buffer_.resize(frame_position_);
  references_.resize(frame_reference_count_);
  referenced_bytes_ = frame_referenced_bytes_;
}

void FrameWriter::Append(FrameWriter later) {
  for (Reference& reference : later.references_) {
    reference.position += buffer_.size();
    references_.push_back(std::move(reference));
  }
  buffer_.insert(buffer_.end(), later.buffer_.begin(), later.buffer_.end());
  referenced_bytes_ += later.referenced_bytes_;
  frame_count_ += later.frame_count_;
}

bool FrameWriter::TryFlushToChannel() {
  const auto has_descriptor = [](const Reference& reference) { return reference.descriptor >= 0; };
  const size_t size = GetQueuedBytes();
  std::byte* output = channel_ ? channel_->ReserveOutput(size, socket_frame_count_) : nullptr;
  if (output == nullptr || std::ranges::any_of(references_, has_descriptor)) return false;
  size_t position = sent_size_;
  for (const Reference& reference : references_) {
    output = CopyBytes(Bytes(buffer_).subspan(position, reference.position - position), output);
    output = CopyBytes(reference.bytes, output);
    position = reference.position;
  }
  CopyBytes(Bytes(buffer_).subspan(position), output);
  channel_->CommitOutput(size);
  Consume(size);
  return true;
}

bool FrameWriter::TrySendFrame(int socket, FrameType type, Bytes body, int descriptor) {
  BeginFrame(type, descriptor).PutRaw(body);
  EndFrame();
  std::ignore = Flush(socket);
  if (references_.empty()) return true;
  AbortFrame();
  socket_frame_count_ = --frame_count_;
  is_at_descriptor_limit_ = false;
  return false;
}

Result<> FrameWriter::Flush(int socket) {
  if (GetQueuedBytes() > 0 && !TryFlushToChannel()) socket_frame_count_ = frame_count_;
  while (GetQueuedBytes() > 0) {
    std::array<iovec, kMaxVectorCount> vectors;
    msghdr message{.msg_iov = vectors.data()};
    ControlBuffer control;
    size_t offered_size = 0;
    const auto add_vector = [&](Bytes bytes) {
      if (bytes.empty()) return;
      vectors[message.msg_iovlen++] = {const_cast<std::byte*>(bytes.data()), bytes.size()};
      offered_size += bytes.size();
    };

    // A descriptor goes only at the start of a write, so that it cannot precede its frame.
    size_t position = sent_size_;
    size_t end = buffer_.size();
    for (const Reference& reference : references_) {
      const bool has_descriptor = reference.descriptor >= 0;
      const bool is_at_start = offered_size == 0 && reference.position == sent_size_;
      if ((has_descriptor && !is_at_start) || message.msg_iovlen + 3 > kMaxVectorCount) {
        end = reference.position;
        break;
      }
      if (has_descriptor) AttachDescriptor(message, control, reference.descriptor);
      add_vector(std::span(buffer_).subspan(position, reference.position - position));
      add_vector(reference.bytes);
      position = reference.position;
    }
    add_vector(std::span(buffer_).subspan(position, end - position));

    const ssize_t size = sendmsg(socket, &message, MSG_NOSIGNAL | MSG_DONTWAIT);
    is_at_descriptor_limit_ = size < 0 && errno == ETOOMANYREFS;
    if (is_at_descriptor_limit_ || (size < 0 && errno == EAGAIN)) break;
    if (size < 0) return MakeSystemError(errno, "cannot write to the client socket");
    if (message.msg_control != nullptr) references_.pop_front();
    Consume(size);
    if (static_cast<size_t>(size) < offered_size) break;
  }
  Compact();
  return {};
}

// For a Unix socket, SIOCOUTQ is the kernel's memory for the writes that have an unread byte.
uint64_t FrameWriter::FindReadPosition(int socket) const {
  int socket_bytes = 0;
  ioctl(socket, SIOCOUTQ, &socket_bytes);
  const uint64_t unread_bytes = socket_bytes + (channel_ ? channel_->GetUnreadOutputBytes() : 0);
  return flushed_bytes_ - std::min(flushed_bytes_, unread_bytes);
}

void FrameWriter::Consume(size_t size) {
  flushed_bytes_ += size;
  while (size > 0) {
    const size_t end = references_.empty() ? buffer_.size() : references_.front().position;
    const size_t buffered_size = std::min(size, end - sent_size_);
    sent_size_ += buffered_size;
    size -= buffered_size;
    if (size == 0) return;
    Bytes& bytes = references_.front().bytes;
    const size_t referenced_size = std::min(size, bytes.size());
    bytes = bytes.subspan(referenced_size);
    referenced_bytes_ -= referenced_size;
    size -= referenced_size;
    if (bytes.empty()) references_.pop_front();
  }
}

void FrameWriter::Compact() {
  if (sent_size_ * 2 < buffer_.size()) return;
  buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<ptrdiff_t>(sent_size_));
  for (Reference& reference : references_) reference.position -= sent_size_;
  sent_size_ = 0;
  if (buffer_.empty() && buffer_.capacity() > retained_capacity_) buffer_.shrink_to_fit();
}

Result<size_t> FrameReader::DispatchSharedFrame(Bytes input, Handler handler) {
  uint32_t body_size = 0;
  if (input.size() >= kFrameHeaderBytes) {
    CopyBytes(input.first(kFrameHeaderBytes), header_.data());
    std::memcpy(&body_size, header_.data(), sizeof body_size);
  }
  if (kFrameHeaderBytes + body_size > input.size()) {
    return MakeError(ErrorCode::kInvalidArgument, "a channel's last {} bytes are not a whole frame",
                     input.size());
  }
  // The payloads of a large body refer to its copy, and those of a small one are copied again.
  std::array<std::byte, kMinReferencedBytes> small_body;
  const auto owner = body_size > small_body.size() ? TryAllocatePayload(body_size) : nullptr;
  MutableBytes body = owner ? owner->GetMutableBytes() : small_body;
  body = body.first(std::min<size_t>(body.size(), body_size));
  CopyBytes(input.subspan(kFrameHeaderBytes, body.size()), body.data());
  return Dispatch({.body = body, .owner = owner, .is_truncated = body.size() < body_size}, handler)
      .map([&] { return kFrameHeaderBytes + body_size; });
}

Result<> FrameReader::ReceiveFromChannel(size_t max_size, Handler handler) {
  const Result<Bytes> input = channel_->PeekInput();
  if (!input) return tl::unexpected(input.error());
  if (!input->empty() && (header_size_ != 0 || partial_frame_size_ != 0))
    return MakeError(ErrorCode::kInvalidArgument, "a channel's frame interrupts one on the socket");
  size_t size = 0;
  while (size < std::min(input->size(), max_size)) {
    const Result<size_t> frame_size = DispatchSharedFrame(input->subspan(size), handler);
    if (!frame_size) return tl::unexpected(frame_size.error());
    size += *frame_size;
  }
  channel_->ConsumeInput(size, frame_count_);
  return {};
}

Result<> FrameReader::Receive(int socket, MutableBytes scratch, Handler handler) {
  // The socket stays readable meanwhile.
  if (channel_ && channel_->HasInput()) return ReceiveFromChannel(scratch.size(), handler);
  MutableBytes rest_of_body;
  if (partial_body_) rest_of_body = partial_body_->GetMutableBytes().subspan(partial_size_);
  std::array vectors{iovec{rest_of_body.data(), rest_of_body.size()},
                     iovec{scratch.data(), scratch.size()}};
  // Holds the kernel's SCM_MAX_FD. It would close the descriptors that do not fit on this thread,
  // which can block.
  constexpr size_t kMaxMessageDescriptorCount = 253;
  struct alignas(cmsghdr) {
    std::array<char, CMSG_SPACE(kMaxMessageDescriptorCount * sizeof(int))> bytes{};
  } control;
  msghdr message{.msg_iov = vectors.data(),
                 .msg_iovlen = vectors.size(),
                 .msg_control = control.bytes.data(),
                 .msg_controllen = control.bytes.size()};
  const ssize_t size = recvmsg(socket, &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  const int error_number = errno;
  if (size < 0 && error_number == EAGAIN) return {};
  if (size > 0) CollectDescriptors(message, descriptors_);
  // Frames that have reached the channel since the check precede these bytes, or the end.
  if (auto handled = channel_ ? ReceiveFromChannel(SIZE_MAX, handler) : Result<>(); !handled)
    return handled;
  if (size < 0) return MakeSystemError(error_number, "cannot read from the client socket");
  if (size == 0) return MakeError(ErrorCode::kUnavailable, "the client socket was closed");

  if (descriptors_.size() > kMaxPendingDescriptorCount) {
    return MakeError(ErrorCode::kInvalidArgument, "{} descriptors arrived without their frames",
                     descriptors_.size());
  }
  const size_t body_size = std::min<size_t>(size, rest_of_body.size());
  if (partial_body_) {
    if (auto handled = AdvancePartialBody(body_size, handler); !handled) return handled;
  }
  return Parse(scratch.first(size - body_size), handler).map([this] {
    if (channel_) channel_->ConsumeInput(0, frame_count_);
  });
}

Result<> FrameReader::Parse(Bytes input, Handler handler) {
  while (!input.empty()) {
    if (partial_frame_size_ > 0) {
      const MutableBytes body = partial_body_ ? partial_body_->GetMutableBytes() : truncated_body_;
      const size_t size = std::min(input.size(), partial_frame_size_ - partial_size_);
      if (partial_size_ < body.size())
        std::memcpy(&body[partial_size_], input.data(),
                    std::min(size, body.size() - partial_size_));
      input = input.subspan(size);
      if (auto handled = AdvancePartialBody(size, handler); !handled) return handled;
      continue;
    }
    const size_t size = std::min(input.size(), kFrameHeaderBytes - header_size_);
    std::memcpy(&header_[header_size_], input.data(), size);
    input = input.subspan(size);
    header_size_ += size;
    if (header_size_ < kFrameHeaderBytes) break;

    uint32_t body_size = 0;
    std::memcpy(&body_size, header_.data(), sizeof body_size);
    if (body_size > kMaxFrameBodyBytes) {
      return MakeError(ErrorCode::kInvalidArgument, "frame size must be at most {}, got {}",
                       kMaxFrameBodyBytes, body_size);
    }
    if (body_size > input.size()) {
      partial_body_ = TryAllocatePayload(body_size);
      partial_frame_size_ = body_size;
      partial_size_ = 0;
      continue;
    }
    if (auto handled = Dispatch({.body = input.first(body_size)}, handler); !handled)
      return handled;
    input = input.subspan(body_size);
  }
  return {};
}

Result<> FrameReader::AdvancePartialBody(size_t size, Handler handler) {
  partial_size_ += size;
  if (partial_size_ < partial_frame_size_) return {};
  partial_frame_size_ = 0;
  if (!partial_body_) return Dispatch({.body = truncated_body_, .is_truncated = true}, handler);
  const Bytes body = partial_body_->GetResidentBytes();
  return Dispatch({.body = body, .owner = std::exchange(partial_body_, nullptr)}, handler);
}

Result<> FrameReader::Dispatch(Frame frame, Handler handler) {
  header_size_ = 0;
  const auto type_byte = static_cast<uint8_t>(header_.back());
  frame.type = static_cast<FrameType>(type_byte & ~kDescriptorFlag);
  if (frame.type != FrameType::kHello) ++frame_count_;
  if ((type_byte & kDescriptorFlag) != 0) {
    if (descriptors_.empty()) {
      return MakeError(ErrorCode::kInvalidArgument, "a frame arrived without its descriptor");
    }
    frame.descriptor = std::move(descriptors_.front());
    descriptors_.erase(descriptors_.begin());
  }
  return handler(frame);
}

}  // namespace coflow::ipc
