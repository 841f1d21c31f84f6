#include "core/gather/reply_receiver.h"

#include "base/prefetch.h"

namespace coflow {

static_assert(kMaxReplyBytes <= UINT32_MAX);

ReplyReceiver::ReplyReceiver(ReplyReceivers& shared, HostId sender, const ReplyFrame& frame)
    : shared_(shared),
      checksum_(frame.checksum),
      size_(frame.size),
      sender_(sender),
      shard_index_(frame.shard_index) {
  MemoryBudget& memory = shared.services.memory;
  if (frame.ungranted_size > 0 || size_ > kMaxLoggedFlowBytes || !memory.HasUnreservedRoom()) {
    CreateTransfer(size_ - frame.ungranted_size);
    return;
  }
  ReplyArena::Buffer buffer = shared.arena.Allocate(size_, shared.group.GetUnannouncedCount());
  buffer_ = std::move(buffer.payload);
  bytes_ = buffer.bytes.data();
  data_time_ = shared.services.now;
  memory.unreserved_bytes += size_;
  ++shared.direct_count;
}

void ReplyReceiver::CreateTransfer(uint64_t granted_size) {
  message_ = std::make_unique<MessageReceiver>(shared_.group, shard_index_, size_, checksum_,
                                               sender_, granted_size);
}

PayloadRef ReplyReceiver::EndDirectReceiving() {
  if (buffer_) {
    shared_.services.memory.unreserved_bytes -= size_;
    --shared_.direct_count;
  }
  return std::move(buffer_);
}

void ReplyReceiver::StartTransfer() {
  const PayloadRef buffer = EndDirectReceiving();
  CreateTransfer(size_);
  message_->GetTransfer().AcceptPrefix({bytes_, direct_size_}, data_time_);
}

uint64_t ReplyReceiver::AcceptData(uint64_t offset, Bytes bytes) {
  if (IsDirect()) {
    if (offset + bytes.size() <= direct_size_ || offset + bytes.size() > size_) return 0;
    if (offset == direct_size_) {
      std::byte* const end = CopyBytes(bytes, bytes_ + offset);
      direct_size_ += bytes.size();
      PrefetchForWriting({end, std::min<size_t>(bytes.size(), size_ - direct_size_)});
      data_time_ = shared_.services.now;
      return bytes.size();
    }
    StartTransfer();
  }
  return message_->GetTransfer().AcceptData(offset, bytes);
}

PayloadRef ReplyReceiver::TakeVerifiedReply() {
  if (message_) return message_->TakeVerifiedMessage();
  shared_.group.AddWholeFlow(size_);
  PayloadRef reply = EndDirectReceiving();
  return ComputeChecksum({bytes_, size_}) == checksum_ ? std::move(reply) : nullptr;
}

}  // namespace coflow
