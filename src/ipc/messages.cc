#include "ipc/messages.h"

#include "base/available_memory.h"
#include "ipc/gather_codec.h"
#include "ipc/payloads.h"
#include "ipc/time_namespace.h"

namespace coflow::ipc {
namespace {

constexpr size_t kMaxAdminRequestBytes = 1 << 20;
// A GatherProgress is divided into frames of about this size. The client can then handle the first
// results while the others are in transit, and a result that it keeps pins little other memory.
constexpr size_t kProgressFrameBytes = 64 << 10;
// A daemon of 0.5.0 closes the connection at an unknown request. So a PendingReleaseRequest is
// written as the StatusRequest of a shed coflow, which that daemon answers at once and without any
// effect. Its request id is this flag plus the flow count.
constexpr uint64_t kPendingReleaseFlag = uint64_t{1} << 60;

template <typename Codec>
void SerializeBody(Codec& codec, OpenRequest& request) {
  codec(request.spec, request.watch, request.flows);
}

// The payload's size follows, and then its bytes or its offset in the frame's descriptor.
template <typename Codec>
void SerializeBody(Codec& codec, SendRequest& request) {
  codec(request.spec, request.flow_id, request.receiver, Fixed64{request.checksum});
}

template <typename Codec, typename SpecRequest>
requires std::same_as<SpecRequest, CancelRequest> || std::same_as<SpecRequest, StatusRequest>
void SerializeBody(Codec& codec, SpecRequest& request) { codec(request.spec); }

template <typename Codec>
void SerializeBody(Codec& codec, WatchRequest& request) {
  codec(request.spec, request.start_time);
}

template <typename Codec>
void SerializeBody(Codec& codec, ReadRequest& request) {
  codec(request.spec, request.flow_ids);
  SerializeFlags(codec, request.allow_unknown_status, request.verify_storage);
}

template <typename Codec>
void SerializeBody(Codec& codec, ReleaseRequest& request) {
  codec(request.spec, request.force_sync, request.flow_ids);
}

// See kPendingReleaseFlag.
template <typename Codec>
void SerializeBody(Codec& codec, PendingReleaseRequest& /*request*/) {
  codec.Require(false);
}

template <typename Codec>
void SerializeBody(Codec& codec, ListRequest& request) {
  CoflowFilter& filter = request.filter;
  codec(filter.id, filter.owner_uid, filter.min_age, filter.is_running_only, request.first_key);
}

template <typename Codec>
void SerializeBody(Codec& codec, MoveRequest& request) {
  codec(request.spec, request.from_host, request.to_host);
}

template <typename Codec>
void SerializeBody(Codec& /*codec*/, Done& /*done*/) {}

template <typename Codec>
void SerializeBody(Codec& codec, StatusUpdate& update) {
  SerializeFlags(codec, update.at_risk, update.finished_late);
  codec(update.status, update.miss_reason, update.deadline, update.late_flows,
        update.unreachable_host);
  codec.Require(update.status <= Status::kMissed);
}

template <typename Codec>
void SerializeBody(Codec& codec, FlowData& data) {
  codec(data.status, data.missing_flows);
  codec.Require(data.status <= Status::kMissed);
}

template <typename Codec>
void SerializeBody(Codec& codec, AdmissionLimits& limits) {
  codec(limits.owner_uid, limits.expiry, limits.thresholds);
}

template <typename Codec>
void SerializeBody(Codec& codec, ReportList& list) {
  uint64_t report_count = list.reports.size();
  codec(report_count, list.next_key);
  for (uint64_t index = 0; index < report_count; ++index) {
    if constexpr (Codec::kIsDecoder) {
      if (!codec.IsValid()) return;
      list.reports.emplace_back();
    }
    CoflowReport& report = list.reports[index];
    SerializeBody(codec, report.update);
    SerializeFlags(codec, report.is_lead, report.outcome_unknown);
    codec(report.spec, report.inbound_flow_count, report.verified_flow_count,
          report.announced_bytes, report.received_bytes, report.outbound_flow_count,
          report.outbound_bytes, report.sent_bytes, report.opened_after, report.admitted_after,
          report.demoted_after, report.finished_after, report.demotion_cause, report.age);
    if (report.demotion_cause) codec(report.demotion_cause->bottleneck);
    auto receiver_count = static_cast<uint8_t>(report.late_receivers.size());
    codec(receiver_count);
    report.late_receivers.resize(receiver_count);
    for (LateReceiver& receiver : report.late_receivers) codec(receiver.host, receiver.stage);
  }
}

// An alternative's index is its tag, so a change of either variant needs a new kProtocolVersion,
// unless it appends an alternative that no older peer gets.
static_assert(std::variant_size_v<ClientRequest> == 17 && std::variant_size_v<NodeReply> == 10);

template <typename Variant>
void EncodeVariant(FrameEncoder& encoder, const Variant& value) {
  encoder(value.index());
  std::visit([&](auto& alternative) { SerializeBody(encoder, alternative); },
             const_cast<Variant&>(value));  // An Encoder only reads.
}

template <typename Variant, size_t kIndex = 0>
void DecodeAlternative(FrameDecoder& decoder, uint64_t index, Variant& value) {
  if constexpr (kIndex == std::variant_size_v<Variant>) {
    decoder.Require(false);
  } else if (index == kIndex) {
    SerializeBody(decoder, value.template emplace<kIndex>());
  } else {
    DecodeAlternative<Variant, kIndex + 1>(decoder, index, value);
  }
}

template <typename Variant>
void DecodeVariant(FrameDecoder& decoder, Variant& value) {
  uint64_t index = 0;
  decoder(index);
  DecodeAlternative(decoder, index, value);
}

Result<> DecodeVersion(Decoder& decoder) {
  uint32_t version = 0;
  decoder(version);
  if (version == kProtocolVersion) return {};
  return MakeError(ErrorCode::kInvalidArgument, "client protocol version must be {}, got {}",
                   kProtocolVersion, version);
}

Result<PayloadRef> AdoptPayload(Descriptor file, uint64_t offset, uint64_t size, uid_t uid,
                                const std::shared_ptr<const void>& descriptor_token) {
  if (!file.IsOpen() || descriptor_token == nullptr) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "coflowd holds too many files; release flows or raise its RLIMIT_NOFILE");
  }
  return AdoptDescriptor(std::move(file), offset, size, uid, descriptor_token);
}

Result<> ValidateLimit(std::string_view name, uint64_t value, uint64_t limit) {
  if (value <= limit) return {};
  return MakeError(ErrorCode::kInvalidArgument, "{} must be at most {}, got {}", name, limit,
                   value);
}

}  // namespace

Result<> FinishDecoding(const Frame& frame, FrameType type, const Decoder& decoder) {
  if (frame.is_truncated) return tl::unexpected(MakeOutOfMemoryError());
  if (frame.type == type && decoder.IsValid() && decoder.GetRemainingSize() == 0) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "expected a well-formed frame of type {}, got type {} with {} bytes",
                   static_cast<int>(type), static_cast<int>(frame.type), frame.body.size());
}

void WriteClientHello(FrameWriter& writer) {
  writer.BeginFrame(FrameType::kHello)(kProtocolVersion);
  writer.EndFrame();
}

Result<> DecodeClientHello(const Frame& frame) {
  Decoder decoder(frame.body);
  return DecodeVersion(decoder).and_then(
      [&] { return FinishDecoding(frame, FrameType::kHello, decoder); });
}

void WriteDaemonHello(FrameWriter& writer, const LeadIdentity& identity) {
  auto offset_ns = static_cast<uint64_t>(identity.clock_offset.count());
  Encoder encoder = writer.BeginFrame(FrameType::kHello);
  if (identity.supports_shard_ids) {
    static_assert(kProtocolVersion < 0x80);
    encoder.PutRaw(std::array{std::byte{kProtocolVersion | 0x80}, std::byte{0}});
  } else {
    encoder(kProtocolVersion);
  }
  encoder(identity.host, identity.boot_id, identity.owner_uid, Fixed64{offset_ns});
  writer.EndFrame();
}

Result<LeadIdentity> DecodeDaemonHello(const Frame& frame) {
  // A daemon that refuses the connection sends an error instead.
  if (const auto message = DecodeReply(frame)) {
    if (const auto* error = std::get_if<Error>(&message->reply)) return tl::unexpected(*error);
  }
  Decoder decoder(frame.body);
  if (auto valid = DecodeVersion(decoder); !valid) return tl::unexpected(valid.error());
  LeadIdentity identity{.supports_shard_ids = decoder.GetRemainingSize() + 1 < frame.body.size()};
  uint64_t offset_ns = 0;
  decoder(identity.host, identity.boot_id, identity.owner_uid, Fixed64{offset_ns});
  const Result<Duration> own_offset = ReadTimeNamespaceOffset();
  if (!own_offset) return tl::unexpected(own_offset.error());
  identity.clock_offset = Duration(static_cast<int64_t>(offset_ns - own_offset->count()));
  return FinishDecoding(frame, FrameType::kHello, decoder).map([&] { return identity; });
}

Result<> ValidateRequest(const ClientRequest& request) {
  return std::visit(
      [](const auto& body) {
        Result<> valid;
        if constexpr (requires { Validate(body); }) {
          valid = Validate(body);
        } else if constexpr (requires { body.flows; }) {
          valid = ValidateLimit("the size of flows", body.flows.size(), kMaxFlowCount);
        } else if constexpr (requires { body.flow_ids; }) {
          valid = ValidateLimit("the size of flow_ids", body.flow_ids.size(), kMaxFlowCount);
        } else if constexpr (requires { body.payload; }) {
          valid = ValidateLimit("the flow size", body.payload->GetSize(), kMaxFlowBytes);
        }
        if constexpr (requires { body.spec; }) {
          if (valid) valid = ValidateSpec(body.spec);
        }
        return valid;
      },
      request);
}

void WriteRequest(FrameWriter& writer, uint64_t request_id, const ClientRequest& request) {
  if (const auto* pending = std::get_if<PendingReleaseRequest>(&request)) {
    StatusRequest status{pending->spec};
    status.spec.is_shed = true;
    return WriteRequest(writer, kPendingReleaseFlag | pending->flow_count, status);
  }
  const auto* send = std::get_if<SendRequest>(&request);
  const auto region = send != nullptr ? send->payload->GetFileRegion() : std::nullopt;
  FrameEncoder encoder{
      region ? writer.BeginFrame(FrameType::kRequest, region->descriptor, send->payload)
             : writer.BeginFrame(FrameType::kRequest),
      writer};
  encoder(request_id);
  EncodeVariant(encoder, request);
  if (send != nullptr) encoder(send->payload->GetSize());
  if (region) encoder(region->offset);
  // Appending resident bytes cannot fail.
  if (send != nullptr && !region) writer.AppendPayload(send->payload, 0, send->payload->GetSize());
  writer.EndFrame();
}

Result<RequestMessage> DecodeRequest(Frame& frame,
                                     const std::shared_ptr<const void>& descriptor_token,
                                     uid_t uid) {
  FrameDecoder decoder(frame);
  RequestMessage message;
  decoder(message.request_id);
  DecodeVariant(decoder, *message.request);
  auto* send = std::get_if<SendRequest>(&*message.request);
  uint64_t size = 0;
  uint64_t file_offset = 0;
  Bytes inline_bytes;
  if (send != nullptr) decoder(size);
  if (send != nullptr && frame.descriptor) decoder(file_offset);
  if (send != nullptr && !frame.descriptor) inline_bytes = decoder.GetRaw(size);
  if (auto valid = FinishDecoding(frame, FrameType::kRequest, decoder); !valid) {
    return tl::unexpected(valid.error());
  }

  if (const auto* status = std::get_if<StatusRequest>(&*message.request);
      status != nullptr && status->spec.is_shed &&
      (message.request_id & kPendingReleaseFlag) != 0) {
    PendingReleaseRequest pending{status->spec, static_cast<uint32_t>(message.request_id)};
    pending.spec.is_shed = false;
    message.request = pending;
  } else if (send != nullptr && frame.descriptor) {
    auto payload =
        AdoptPayload(std::move(*frame.descriptor), file_offset, size, uid, descriptor_token);
    if (!payload) {
      message.request = MakeError(payload.error().code, "flow {} of coflow {}: {}", send->flow_id,
                                  send->spec.id, payload.error().message);
      return message;
    }
    send->payload = std::move(*payload);
  } else if (send != nullptr) {
    send->payload = decoder.RetainBytes(inline_bytes);
  }
  if (auto valid = ValidateRequest(*message.request); !valid) {
    message.request = tl::unexpected(valid.error());
  }
  return message;
}

void WriteProgress(FrameWriter& writer, uint64_t request_id, GatherProgress progress) {
  std::vector<ShardResult>& results = progress.results;
  auto first = results.begin();
  size_t frame_size = 0;
  for (auto shard = first; shard != results.end(); ++shard) {
    if (frame_size >= kProgressFrameBytes) {
      WriteReply(writer, request_id,
                 GatherProgress{.results = {std::move_iterator(first), std::move_iterator(shard)},
                                .versions = std::exchange(progress.versions, std::nullopt)});
      first = shard;
      frame_size = 0;
    }
    frame_size +=
        shard->result ? (*shard->result)->GetSize() : shard->result.error().message.size();
  }
  results.erase(results.begin(), first);
  WriteReply(writer, request_id, std::move(progress));
}

void WriteReply(FrameWriter& writer, uint64_t request_id, const NodeReply& reply) {
  FrameEncoder encoder{writer.BeginFrame(FrameType::kReply), writer};
  encoder(request_id);
  EncodeVariant(encoder, reply);
  const size_t size = writer.GetBodySize();
  if (size <= kMaxFrameBodyBytes) return writer.EndFrame();
  writer.AbortFrame();
  WriteReply(writer, request_id,
             MakeError(ErrorCode::kResourceExhausted, "the reply has {} bytes; the limit is {}",
                       size, kMaxFrameBodyBytes)
                 .value());
}

Result<ReplyMessage> DecodeReply(const Frame& frame) {
  FrameDecoder decoder(frame);
  ReplyMessage message;
  decoder(message.request_id);
  DecodeVariant(decoder, message.reply);
  if (auto valid = FinishDecoding(frame, FrameType::kReply, decoder); !valid) {
    return tl::unexpected(valid.error());
  }
  return message;
}

void WriteAdminMessage(FrameWriter& writer, FrameType type, const AdminMessage& message) {
  writer.BeginFrame(type)(message.request_id, message.command, message.json);
  writer.EndFrame();
}

Result<AdminMessage> DecodeAdminMessage(const Frame& frame, FrameType type) {
  Decoder decoder(frame.body);
  decoder.Require(type == FrameType::kAdminReply || frame.body.size() <= kMaxAdminRequestBytes);
  AdminMessage message;
  decoder(message.request_id, message.command, message.json);
  return FinishDecoding(frame, type, decoder).map([&] { return std::move(message); });
}

}  // namespace coflow::ipc
