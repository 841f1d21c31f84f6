#include "core/directory/record_transport.h"

namespace coflow {
namespace {

// A record's parts are sent together, so few are incomplete unless datagrams are lost.
constexpr size_t kMaxPartialRecordCount = 32;
constexpr size_t kRecordFrameOverheadBytes = 24;
// Of the 515 bytes of plaintext in a packet of 576, this leaves room for a Ping or a page's end.
constexpr size_t kMaxSmallDatagramBytes = 480;

constexpr size_t CountParts(size_t size) {
  return std::max<size_t>(1, (size + kRecordPartBytes - 1) / kRecordPartBytes);
}
static_assert(CountParts(kMaxRecordBytes) < 64);

}  // namespace

void RecordTransport::PostRecord(HostId peer, HostId host, const StoredRecord& record,
                                 SentSize& sent, const RecordOptions& options) {
  const Bytes bytes =
      record.IsLive() || options.includes_lost_bytes ? Bytes(record.bytes) : Bytes();
  RecordFrame frame{host, record.version};
  if (record.membership_end_time > services_.now)
    frame.membership_seconds = (record.membership_end_time - services_.now) / 1s;
  PostParts(peer, frame, bytes, sent, options);
}

void RecordTransport::PostRenewals(HostId peer, HostId host, const RenewalTable::Entry& entry,
                                   SentSize& sent, const RecordOptions& options) {
  const auto time_left_ms =
      static_cast<uint64_t>(std::max(entry.expiry - services_.now, Duration::zero()) / 1ms);
  PostParts(peer, {host, {.sequence = time_left_ms, .state = RecordState::kAwaited}},
            Encode(entry.registrations), sent, options);
}

void RecordTransport::PostParts(HostId peer, RecordFrame frame, Bytes bytes, SentSize& sent,
                                const RecordOptions& options) {
  frame.request_id = options.request_id;
  frame.size = static_cast<uint32_t>(bytes.size());
  for (; frame.part_index < CountParts(bytes.size()); ++frame.part_index) {
    const size_t offset = frame.part_index * kRecordPartBytes;
    frame.part = bytes.subspan(offset, std::min(bytes.size() - offset, kRecordPartBytes));
    const size_t frame_size = kRecordFrameOverheadBytes + frame.part.size();
    if (!options.may_fill_datagrams &&
        transmitter_.GetDueSize(peer) + frame_size > kMaxSmallDatagramBytes)
      transmitter_.FlushPosted();
    PostFrame(peer, frame);
    ++sent.frame_count;
    sent.byte_count += frame_size;
  }
}

std::optional<std::vector<std::byte>> RecordTransport::AssembleRecord(const RecordFrame& frame) {
  if (frame.part.size() == frame.size) return std::vector(frame.part.begin(), frame.part.end());
  auto partial = std::ranges::find_if(partial_records_, [&](const PartialRecord& record) {
    return record.host == frame.host && record.version == frame.version &&
           record.bytes.size() == frame.size;
  });
  if (partial == partial_records_.end()) {
    if (partial_records_.size() == kMaxPartialRecordCount) partial_records_.pop_back();
    partial_records_.push_front({frame.host, frame.version, std::vector<std::byte>(frame.size),
                                 (uint64_t{1} << CountParts(frame.size)) - 1});
    partial = partial_records_.begin();
  }
  CopyBytes(frame.part, partial->bytes.data() + frame.part_index * kRecordPartBytes);
  partial->missing_parts &= ~(uint64_t{1} << frame.part_index);
  if (partial->missing_parts != 0) return std::nullopt;
  std::vector<std::byte> bytes = std::move(partial->bytes);
  partial_records_.erase(partial);
  return bytes;
}

}  // namespace coflow
