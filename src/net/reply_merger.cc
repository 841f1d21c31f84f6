#include "net/reply_merger.h"

#include "base/prefetch.h"
#include "wire/frame_codec.h"

namespace coflow {
namespace {

// A gather's blocks double in size from this many replies.
constexpr uint32_t kFirstBlockReplyCount = 4;
constexpr size_t kMaxPrefetchBytes = 2048;

// The size of a part with a header cannot grow.
bool HasOpenLastPart(Bytes plaintext) {
  while (!plaintext.empty() && plaintext.front() == kPartMarker) TakePart(plaintext);
  return !plaintext.empty();
}

template <typename Message>
struct LastFrame {
  Message message;
  Bytes preceding_frames;
};

// Returns the frame whose payload ends `plaintext`, if that is a `Message`.
template <typename Message>
std::optional<LastFrame<Message>> DecodeLastFrame(Bytes plaintext) {
  EncodedFrame last;
  const bool is_valid = SplitFrames(plaintext, [&](const EncodedFrame& frame) {
    last = frame;
    return true;
  });
  if (!is_valid || last.type != kTagOf<Frame, Message> || last.tail.empty() ||
      !HasOpenLastPart(plaintext)) {
    return std::nullopt;
  }
  Decoder decoder(last.fields, last.tail);
  LastFrame<Message> frame{.preceding_frames = {plaintext.data(), last.start}};
  decoder(frame.message);
  return decoder.IsValid() ? std::optional(frame) : std::nullopt;
}

void PrefetchStart(Bytes space) {
  PrefetchForWriting(space.first(std::min(space.size(), kMaxPrefetchBytes)));
}

}  // namespace

void ReplyMerger::MergeDatagram(const ReceivedDatagram& datagram, Link::Handler handler) {
  for (OpenReply& reply : open_replies_) {
    if (reply.datagram.peer != datagram.peer) continue;
    const bool is_same_incarnation = reply.datagram.boot_id == datagram.boot_id;
    const uint64_t index = datagram.sequence - reply.datagram.sequence;
    // A duplicate could open the reply again, and the core would drop all of that as a replay.
    if (is_same_incarnation && index < reply.datagram.datagram_count) return;
    if (is_same_incarnation && index == reply.datagram.datagram_count &&
        TryAppend(reply, datagram, handler)) {
      return;
    }
    CloseReply(reply, handler);
    break;
  }
  if (!TryOpenReply(datagram, handler)) handler(datagram);
}

bool ReplyMerger::TryOpenReply(const ReceivedDatagram& datagram, Link::Handler handler) {
  if (datagram.plaintext.size() < kMinFirstDatagramBytes) return false;
  const auto last = DecodeLastFrame<ReplyFrame>(datagram.plaintext);
  if (!last) return false;
  const ReplyFrame& frame = last->message;
  if (frame.payload.size() == frame.size || frame.ungranted_size > 0 || frame.size > kMaxReplySize)
    return false;
  if (open_replies_.size() == kMaxOpenReplyCount) CloseReply(open_replies_.front(), handler);
  GatherArena& gather = arenas_[frame.key % arenas_.size()];
  if (gather.key != frame.key) gather = {.key = frame.key};
  const size_t header_size = datagram.plaintext.size() - frame.payload.size();
  OpenReply& reply = open_replies_.emplace_back(
      OpenReply{.datagram = datagram,
                .buffer = gather.arena.Allocate(
                    frame.size, std::max(gather.reply_count++, kFirstBlockReplyCount), header_size),
                .key = frame.key,
                .flow_id = frame.shard_index,
                .checksum = frame.checksum,
                .received_size = frame.payload.size()});
  std::byte* const start = reply.buffer.bytes.data() - header_size;
  reply.datagram.plaintext = {start, CopyBytes(datagram.plaintext, start)};
  PrefetchStart(reply.buffer.bytes.subspan(reply.received_size));
  return true;
}

bool ReplyMerger::TryAppend(OpenReply& reply, const ReceivedDatagram& datagram,
                            Link::Handler handler) {
  const auto last = DecodeLastFrame<DataFrame>(datagram.plaintext);
  if (!last) return false;
  const DataFrame& frame = last->message;
  const MutableBytes space = reply.buffer.bytes.subspan(reply.received_size);
  if (frame.key != reply.key || frame.flow_id != reply.flow_id ||
      frame.offset != reply.received_size || frame.payload.size() > space.size()) {
    return false;
  }
  std::byte* const end = CopyBytes(frame.payload, space.data());
  PrefetchStart(space.subspan(frame.payload.size()));
  reply.received_size += frame.payload.size();
  reply.datagram.plaintext = {reply.datagram.plaintext.data(), end};
  reply.datagram.arrival = datagram.arrival;
  if (last->preceding_frames.empty()) {
    ++reply.datagram.datagram_count;
    if (frame.payload.size() == space.size()) CloseReply(reply, handler);
    return true;
  }
  // The frames that ride with the payload keep the datagram's sequence number.
  CloseReply(reply, handler);
  ReceivedDatagram rest = datagram;
  rest.plaintext = last->preceding_frames;
  handler(rest);
  return true;
}

// The replies are in the order of their first datagrams.
Time ReplyMerger::FlushOverdue(Time now, Link::Handler handler) {
  while (!open_replies_.empty() && open_replies_.front().flush_time <= now)
    CloseReply(open_replies_.front(), handler);
  for (OpenReply& reply : open_replies_)
    reply.flush_time = std::min(reply.flush_time, now + kMaxHoldTime);
  return open_replies_.empty() ? kNever : open_replies_.front().flush_time;
}

// The core finds a wrong checksum itself, and knows what to do about it.
void ReplyMerger::CloseReply(OpenReply& reply, Link::Handler handler) {
  if (reply.received_size == reply.buffer.bytes.size() &&
      ComputeChecksum(reply.buffer.bytes) == reply.checksum) {
    reply.datagram.verified_reply = &reply.buffer.payload;
  }
  handler(reply.datagram);
  open_replies_.erase(open_replies_.begin() + (&reply - open_replies_.data()));
}

}  // namespace coflow
