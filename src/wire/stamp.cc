#include "wire/stamp.h"

#include "base/queues.h"
#include "wire/frame_codec.h"

namespace coflow {
namespace {

constexpr Duration kStampInterval = std::chrono::milliseconds(1);

// This is the only part of the promise checker that depends on the frames and the queues.
template <typename Message>
std::optional<Stamp> DecodeStamp(const Message& frame, HostId destination, uint8_t queue) {
  if constexpr (std::is_same_v<Message, DataFrame> || std::is_same_v<Message, OfferFrame> ||
                std::is_same_v<Message, ReplyFrame>) {
    if (frame.payload.empty()) return std::nullopt;
    const bool is_demoted = queue == kDemotedQueue;
    return Stamp{is_demoted ? StampKind::kDemoted : StampKind::kNormal, frame.key, queue};
  } else if constexpr (std::is_same_v<Message, CopyOfferFrame>) {
    return Stamp{StampKind::kCopy, ComputeKey(frame.spec), frame.attempt.flow_id, destination};
  } else if constexpr (std::is_same_v<Message, RequestFrame>) {
    if (frame.body) return Stamp{StampKind::kId, frame.gather.GetKey(), frame.body->coflow_id};
  }
  return std::nullopt;
}

template <typename Visitor>
void VisitStamps(HostId destination, uint8_t queue, Bytes plaintext, Visitor visit) {
  DecodeFrames(plaintext, [&](const auto& frame) {
    if (const auto stamp = DecodeStamp(frame, destination, queue)) visit(*stamp);
  });
}

}  // namespace

void StampDecoder::DecodeSent(Time now, HostId destination, uint8_t queue, Bytes plaintext) {
  VisitStamps(destination, queue, plaintext, [&](const Stamp& stamp) { EmitStamp(now, stamp); });
}

void StampDecoder::DecodeReceived(Time now, uint8_t dscp, Bytes plaintext) {
  VisitStamps(kUnknownHost, kControlQueue, plaintext, [&](const Stamp& stamp) {
    if (stamp.kind == StampKind::kId) EmitStamp(now, stamp);
    if (stamp.kind == StampKind::kNormal) EmitStamp(now, {StampKind::kArrival, stamp.key, dscp});
  });
}

void StampDecoder::EmitStamp(Time now, const Stamp& stamp) {
  RecentStamp& recent =
      recent_stamps_[(stamp.key + static_cast<size_t>(stamp.kind)) % recent_stamps_.size()];
  if (recent.stamp == stamp && now < recent.time + kStampInterval) return;
  recent = {stamp, now};
  handler_(now, stamp);
}

}  // namespace coflow
