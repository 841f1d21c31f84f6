// Receives one reply that spans several datagrams.
//
// Most replies are granted whole by their request, and arrive in order within microseconds. Such a
// *direct* reply is only copied into the gather's arena, and counts as unannounced until its last
// byte. It gets a transfer, with its timer and its position in the port's plan, only once a
// datagram overtakes another or the rest is overdue.
#pragma once

#include "base/reply_arena.h"
#include "core/gather/message_receiver.h"
#include "wire/gather_frames.h"

namespace coflow {

// What the receivers of one gather share.
struct ReplyReceivers {
  NodeServices& services;
  InboundGroup& group;
  ReplyArena arena;
  uint32_t direct_count = 0;  // Of the direct replies that lack bytes.
};

class ReplyReceiver {
 public:
  // It does not take the frame's payload.
  ReplyReceiver(ReplyReceivers& shared, HostId sender, const ReplyFrame& frame);
  ReplyReceiver(const ReplyReceiver&) = delete;
  ReplyReceiver& operator=(const ReplyReceiver&) = delete;
  ~ReplyReceiver() { EndDirectReceiving(); }

  // See InboundTransfer::AcceptData.
  uint64_t AcceptData(uint64_t offset, Bytes bytes);
  // Gives a direct reply its transfer, which checks for a stall at once.
  void StartTransfer();
  void FreeBuffersIfStalled() {
    if (message_) message_->GetTransfer().FreeBuffersIfStalled();
  }
  // Requires IsReceived. Returns null if the bytes do not have the announced checksum.
  PayloadRef TakeVerifiedReply();

  [[nodiscard]] bool IsDirect() const { return !message_; }
  [[nodiscard]] bool IsReceived() const { return GetReceivedSize() == size_; }
  [[nodiscard]] bool IsStalled() const { return message_ && message_->IsStalled(); }
  // The transfer has sent a GrantFrame.
  [[nodiscard]] bool WasGranted() const { return message_ && message_->GetTransfer().WasGranted(); }
  [[nodiscard]] HostId GetSender() const { return sender_; }
  [[nodiscard]] uint64_t GetChecksum() const { return checksum_; }
  [[nodiscard]] uint64_t GetSize() const { return size_; }
  [[nodiscard]] uint64_t GetReceivedSize() const {
    return message_ ? message_->GetTransfer().GetReceivedSize() : direct_size_;
  }
  // Granted, and not yet received.
  [[nodiscard]] uint64_t GetOutstandingSize() const {
    return message_ ? message_->GetTransfer().GetOutstandingSize() : size_ - direct_size_;
  }

 private:
  void CreateTransfer(uint64_t granted_size);
  // Returns the buffer of a direct reply, which then no longer counts in the memory budget.
  PayloadRef EndDirectReceiving();

  ReplyReceivers& shared_;
  std::unique_ptr<MessageReceiver> message_;  // Null while the reply is direct.
  PayloadRef buffer_;
  std::byte* bytes_ = nullptr;  // Of `buffer_`.
  Time data_time_;              // Of the last direct bytes.
  const uint64_t checksum_;
  const uint32_t size_;
  uint32_t direct_size_ = 0;  // The prefix that is in `buffer_`.
  const HostId sender_;
  const uint16_t shard_index_;
};

}  // namespace coflow
