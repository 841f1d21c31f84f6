// The bodies of frames. docs/architecture.md describes the exchange.
#pragma once

#include "base/requests.h"
#include "base/spec.h"
#include "ipc/admin.h"
#include "ipc/framing.h"

namespace coflow::ipc {

inline constexpr uint32_t kProtocolVersion = 3;

// Each side's first frame starts with kProtocolVersion. The daemon's adds the caller's identity,
// and the offset of its time namespace. A client of 0.6.0 refuses any further field, so a daemon
// shows `supports_shard_ids` by encoding kProtocolVersion in two bytes.
void WriteClientHello(FrameWriter& writer);
Result<> DecodeClientHello(const Frame& frame);
// `identity.clock_offset` is the daemon's ReadTimeNamespaceOffset.
void WriteDaemonHello(FrameWriter& writer, const LeadIdentity& identity);
Result<LeadIdentity> DecodeDaemonHello(const Frame& frame);

// Checks the limits that the encoding and the daemon rely on.
Result<> ValidateRequest(const ClientRequest& request);

// A Send's payload must be resident and at most kMaxInlineBytes, or else a file region.
void WriteRequest(FrameWriter& writer, uint64_t request_id, const ClientRequest& request);

struct RequestMessage {
  uint64_t request_id = 0;
  Result<ClientRequest> request;  // An error for a well-formed frame with an unusable request.
};
// A payload that is made from the frame's descriptor holds `descriptor_token`; if that is null, the
// request fails with kResourceExhausted. Payloads of one `uid` and file share a descriptor.
Result<RequestMessage> DecodeRequest(Frame& frame,
                                     const std::shared_ptr<const void>& descriptor_token,
                                     uid_t uid = 0);

// Omits the flows of a FlowData, which precede it; see flow_stream.h. A reply that exceeds the
// frame limit is replaced by an error.
void WriteReply(FrameWriter& writer, uint64_t request_id, const NodeReply& reply);
// Writes as many replies as the size of the results requires. The last one has the update.
void WriteProgress(FrameWriter& writer, uint64_t request_id, GatherProgress progress);

struct ReplyMessage {
  uint64_t request_id = 0;
  NodeReply reply;
};
Result<ReplyMessage> DecodeReply(const Frame& frame);

struct AdminMessage {
  uint64_t request_id = 0;
  AdminCommand command{};
  std::string json;  // The arguments or the result.
};
// `type` is kAdminRequest or kAdminReply. A failure is an ordinary reply, with an Error.
void WriteAdminMessage(FrameWriter& writer, FrameType type, const AdminMessage& message);
Result<AdminMessage> DecodeAdminMessage(const Frame& frame, FrameType type);

// Fails unless `frame` has `type` and `decoder` has consumed exactly its body.
Result<> FinishDecoding(const Frame& frame, FrameType type, const Decoder& decoder);

}  // namespace coflow::ipc
