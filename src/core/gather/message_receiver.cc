#include "core/gather/message_receiver.h"

#include "base/check.h"

namespace coflow {

MessageReceiver::MessageReceiver(InboundGroup& group, FlowId flow_id, uint64_t size,
                                 uint64_t checksum, HostId sender, uint64_t granted_size)
    : transfer_(group, flow_id, size), checksum_(checksum) {
  transfer_.Start(sender, granted_size);
}

PayloadRef MessageReceiver::TakeVerifiedMessage() {
  PayloadRef message = transfer_.TakeChunk();
  COFLOW_CHECK(transfer_.IsReceived() && message != nullptr);
  return ComputeChecksum(message->GetResidentBytes()) == checksum_ ? message : nullptr;
}

}  // namespace coflow
