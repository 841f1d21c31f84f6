// Receives one message, which is a request or a reply, that spans several datagrams.
#pragma once

#include "core/transfer/inbound_transfer.h"

namespace coflow {

class MessageReceiver {
 public:
  // `sender` sends the first `granted_size` bytes without a further grant.
  MessageReceiver(InboundGroup& group, FlowId flow_id, uint64_t size, uint64_t checksum,
                  HostId sender, uint64_t granted_size);

  // Requires a received transfer. Returns null if the bytes do not have the announced checksum.
  PayloadRef TakeVerifiedMessage();

  [[nodiscard]] bool IsStalled() const {
    return transfer_.GetState() == InboundTransferState::kStalled;
  }
  InboundTransfer& GetTransfer() { return transfer_; }

 private:
  InboundTransfer transfer_;
  const uint64_t checksum_;
};

}  // namespace coflow
