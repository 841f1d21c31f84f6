#include "core/transfer/outbound_transfer.h"

#include "base/check.h"

namespace coflow {
namespace {

// A flow keeps the port for at most this many bytes: one segmentation offload call.
constexpr uint64_t kBurstBytes = 64 << 10;
// A timer costs a wake-up, which takes about this long. A host whose timers are late spreads its
// announcements by that much without one.
constexpr Duration kMinAnnouncementDelay = 30us;
// With a longer backlog, the link is busy with other flows.
constexpr uint64_t kBusyLinkBytes = 4096;

// The payload that fits in one datagram with `announcement`.
size_t ComputeAnnouncementRoom(const Transmitter& transmitter, HostId receiver, Bytes announcement,
                               uint64_t granted_size) {
  const size_t room = transmitter.GetMaxPlaintextSize(receiver) - announcement.size();
  // If a second datagram follows anyway, the first leaves room for the frames that precede it.
  return granted_size > room ? room - std::min(room, transmitter.GetDueSize(receiver)) : room;
}

// Sends the payload of `frame` in datagrams of `capacity` bytes, or else in full ones.
void SendDataFrames(Transmitter& transmitter, HostId receiver, uint8_t queue, DataFrame frame,
                    std::optional<size_t> capacity) {
  const size_t max_size = transmitter.GetMaxPlaintextSize(receiver);
  for (Bytes rest = std::exchange(frame.payload, {}); !rest.empty();) {
    const size_t size = std::min(
        capacity.value_or(GetDataCapacity(max_size, frame.flow_id, frame.offset)), rest.size());
    transmitter.SendWithPayload(receiver, queue, frame, rest.first(size));
    frame.offset += size;
    rest = rest.subspan(size);
  }
}

}  // namespace

size_t TrySendWholeFlow(Ports& ports, HostId receiver, const CoflowSpec& spec, Time deadline,
                        Bytes announcement, DataFrame flow) {
  Transmitter& transmitter = ports.GetTransmitter();
  const Bytes bytes = flow.payload;
  flow.offset = std::min(
      bytes.size(), ComputeAnnouncementRoom(transmitter, receiver, announcement, bytes.size()));
  flow.payload = bytes.subspan(flow.offset);
  const size_t capacity =
      GetDataCapacity(transmitter.GetMaxPlaintextSize(receiver), flow.flow_id, bytes.size());
  const size_t datagram_count = 1 + (flow.payload.size() + capacity - 1) / capacity;
  if (flow.payload.size() > kBurstBytes || !ports.GetEgress().CanSendAtOnce(datagram_count))
    return 0;
  const uint8_t queue = GetPayloadQueue(spec, flow.status);
  transmitter.SendPayloadBytes(receiver, queue, announcement, bytes.first(flow.offset));
  // Only datagrams of equal size share a segmented send, and the encoding of the offset grows.
  SendDataFrames(transmitter, receiver, queue, flow, std::nullopt);
  ports.GetEgress().RecordUnplannedQuery(spec, deadline, flow.status, bytes.size(), datagram_count);
  return datagram_count;
}

OutboundTransfer::OutboundTransfer(OutboundGroup& group, FlowId flow_id, HostId receiver,
                                   PayloadRef payload)
    : group_(group),
      flow_id_(flow_id),
      receiver_(receiver),
      size_(payload->GetSize()),
      payload_(std::move(payload)),
      delay_timer_(GetServices().timers, [this] { Enqueue(/*keeps_position=*/false); }) {
  ++group_.flow_count_;
  group_.total_work_ += ComputePayloadWork(GetServices(), size_);
  CountWork(/*is_unfinished=*/true);
}

uint8_t OutboundTransfer::GetQueue() const {
  return GetPayloadQueue(group_.GetSpec(), group_.GetTerms().status);
}

size_t OutboundTransfer::GetDatagramCapacity() const {
  return GetDataCapacity(GetTransmitter().GetMaxPlaintextSize(receiver_), flow_id_, size_);
}

void OutboundTransfer::CountWork(bool is_unfinished) {
  const bool was_unfinished = counted_work_.has_value();
  if (was_unfinished) {
    COFLOW_CHECK(group_.remaining_work_.Covers(*counted_work_));
    group_.remaining_work_ -= *std::exchange(counted_work_, std::nullopt);
  }
  if (is_unfinished) {
    counted_work_ = ComputePayloadWork(GetServices(), size_ - sent_size_);
    group_.remaining_work_ += *counted_work_;
  }
  if (is_unfinished == was_unfinished) return;
  group_.unfinished_count_ += is_unfinished ? 1 : -1;
  uint32_t& receiver_count = group_.unfinished_counts_[receiver_];
  receiver_count += is_unfinished ? 1 : -1;
  if (receiver_count == 0) group_.unfinished_counts_.erase(receiver_);
  if (is_unfinished || group_.unfinished_count_ == 0) group_.SetHasWork(is_unfinished);
}

void OutboundTransfer::SetIdle() {
  if (state_ == OutboundTransferState::kQueued) {
    group_.queue_.erase(queue_key_);
    group_.UpdateNextTurn();
  }
  delay_timer_.Stop();
  SetState(state_, OutboundTransferState::kIdle);
}

void OutboundTransfer::Stop() {
  SetIdle();
  pending_.Clear();
  needs_announcement_ = false;
  reader_.reset();
  CountWork(/*is_unfinished=*/false);
}

void OutboundTransfer::Enqueue(bool keeps_position) {
  Ports& ports = group_.ports_;
  const int64_t sequence = ports.TakeSequence();
  const int64_t position = keeps_position ? std::get<2>(queue_key_) : sequence;
  // The receiver cannot plan without the size, so the announcement of a flow that needs further
  // grants does not wait for its turn.
  const bool is_urgent = needs_announcement_ && pending_.GetEnd() < size_;
  std::optional<ServiceClass>& queued_class = std::get<0>(queue_key_);
  const bool keeps_class = is_urgent ? !queued_class : queued_class == granted_class_;
  if (state_ == OutboundTransferState::kQueued && keeps_class) return;
  SetIdle();
  SetState(state_, OutboundTransferState::kQueued);
  queue_key_ = {granted_class_,
                ports.GetPolicy().ComputeFlowOrder({size_ - sent_size_, sequence, position}),
                position};
  if (is_urgent) queued_class.reset();
  group_.queue_.emplace(queue_key_, this);
  group_.turn_time_ = GetServices().now;
  group_.UpdateNextTurn();
}

void OutboundTransfer::Announce(const InitialGrant& grant) {
  needs_announcement_ = true;
  pending_.Add({0, std::min(grant.size, size_)});
  granted_class_ = grant.service_class;
  grant_expiry_ = grant.expiry;
  if (IsFinished() && sent_size_ < size_) CountWork(/*is_unfinished=*/true);
  const NodeServices& services = GetServices();
  if (grant.delay <= kMinAnnouncementDelay + 2 * services.timer_lateness) {
    return Enqueue(/*keeps_position=*/state_ == OutboundTransferState::kQueued);
  }
  SetIdle();
  SetState(state_, OutboundTransferState::kDelayed);
  delay_timer_.Set(services.now + grant.delay);
}

// The same bytes are lost twice, or over a third of all bytes are, for a while.
bool OutboundTransfer::NoteGrantedRange(Range range) {
  const uint64_t size = range.end - range.begin;
  if (range.begin >= sent_size_) {
    excess_resend_size_ -= std::min(excess_resend_size_, size / 2);
    return false;
  }
  excess_resend_size_ = std::min(excess_resend_size_ + size, kBurstBytes);
  return std::exchange(last_resend_offset_, range.begin) == range.begin ||
         excess_resend_size_ == kBurstBytes;
}

void OutboundTransfer::HandleGrant(const GrantFrame& frame, Time expiry) {
  group_.MergeStatus(frame.status);
  group_.ports_.NotePeerPath(receiver_, frame.path_mbps);
  const Range range = frame.range;
  if (range.begin == range.end || range.end > size_) return;
  const bool is_repeated = pending_.FindGap(range.begin, range.end).begin == range.end;
  if (is_repeated && !needs_announcement_ && IsBulk(group_.GetSpec())) {
    GetTransmitter().SendWithPayload(
        receiver_, kControlQueue,
        DataFrame{group_.GetKey(), flow_id_, range.end, group_.GetTerms().status}, {});
  } else if (NoteGrantedRange(range)) {
    group_.ports_.GetPeers().CheckPathMtu(receiver_);
  }
  pending_.Add(range);
  granted_class_ = frame.service_class;
  grant_expiry_ = expiry;
  if (IsFinished() && sent_size_ < size_) CountWork(/*is_unfinished=*/true);
  Enqueue(/*keeps_position=*/state_ == OutboundTransferState::kQueued);
}

void OutboundTransfer::Send() {
  SetIdle();
  const bool is_expired = GetServices().now > grant_expiry_;
  if (needs_announcement_) {
    if (is_expired) pending_.Clear();
    SendAnnouncement();
  }
  if (state_ == OutboundTransferState::kAwaitingSource) return;
  if (!is_expired && !pending_.IsEmpty()) SendData();
  const bool has_bytes_left = sent_size_ < size_ || !pending_.IsEmpty();
  if (!has_bytes_left) reader_.reset();
  if (!IsFinished()) CountWork(/*is_unfinished=*/has_bytes_left);
  if (is_expired || pending_.IsEmpty() || state_ != OutboundTransferState::kIdle) return;
  // The flow keeps its position: its receiver is waiting for the rest of the grant. But a bulk
  // coflow has one window, which a single congested receiver must not fill.
  const CongestionControl* congestion = group_.FindCongestionControl(receiver_);
  Enqueue(/*keeps_position=*/congestion == nullptr || !congestion->IsCongested());
}

void OutboundTransfer::SendAnnouncement() {
  Transmitter& transmitter = GetTransmitter();
  const EgressPort& port = group_.ports_.GetEgress();
  // An announcement that goes ahead of other flows takes no payload with it.
  const bool is_overtaking =
      pending_.GetEnd() < size_ && port.HasQueuedDemands() &&
      transmitter.GetLinkBacklog() > transmitter.GetPacingTime(kBusyLinkBytes);
  if (is_overtaking && sent_size_ == 0) pending_.Clear();
  const uint64_t granted_size = pending_.GetPrefixLength();
  const size_t max_size = transmitter.GetMaxPlaintextSize(receiver_);
  const std::optional<Bytes> bytes = ReadRange({0, std::min<uint64_t>(granted_size, max_size)});
  if (!bytes) return;
  needs_announcement_ = false;
  const Bytes frame = group_.EncodeAnnouncement(*this, granted_size);
  const size_t size =
      std::min(bytes->size(), ComputeAnnouncementRoom(transmitter, receiver_, frame, granted_size));
  NoteSent({0, size});
  transmitter.SendPayloadBytes(receiver_, size == 0 ? kControlQueue : GetQueue(), frame,
                               bytes->first(size));
  // An announcement costs its receiver's event loop at least as much as a full datagram does.
  ChargeWindow(max_size, /*is_resend=*/false);
}

void OutboundTransfer::SendData() {
  Transmitter& transmitter = GetTransmitter();
  const uint32_t mtu = GetServices().options.mtu;
  const size_t capacity = GetDatagramCapacity();
  const uint64_t datagram_count = std::clamp<int64_t>(
      transmitter.GetLinkRoom() / transmitter.GetPacingTime(mtu), 1,
      std::min<int64_t>(kBurstBytes / mtu, group_.ports_.GetPolicy().GetMaxTurnDatagrams()));
  const Range range = pending_.PeekFront(datagram_count * capacity);
  const std::optional<Bytes> bytes = ReadRange(range);
  if (!bytes) return;
  const bool is_resend = range.end <= sent_size_;
  NoteSent(range);
  SendDataFrames(transmitter, receiver_, GetQueue(),
                 {group_.GetKey(), flow_id_, range.begin, group_.GetTerms().status, *bytes},
                 capacity);
  // The datagram of a small flow costs its receiver's event loop about as much as a full one.
  ChargeWindow(size_ < capacity ? capacity : bytes->size(), is_resend);
}

void OutboundTransfer::ChargeWindow(uint64_t size, bool is_resend) {
  CongestionControl* congestion = group_.FindCongestionControl(receiver_);
  if (congestion == nullptr) return;
  if (is_resend) congestion->NoteLoss(size);
  const bool has_queries = group_.ports_.GetQueryMonitor().HasRecentQueries();
  if (const auto ping = congestion->AddBytes(size, has_queries))
    GetTransmitter().Post(receiver_, *ping);
}

std::optional<Bytes> OutboundTransfer::ReadRange(Range range) {
  const size_t size = range.end - range.begin;
  if (size == 0) return Bytes();
  if (const Bytes resident = payload_->GetResidentBytes(); !resident.empty()) {
    return resident.subspan(range.begin, size);
  }
  if (!reader_) {
    reader_ = std::make_unique<PayloadReader>(GetServices(), payload_, [this] {
      if (state_ == OutboundTransferState::kAwaitingSource) Enqueue(/*keeps_position=*/true);
    });
  }
  std::optional<Result<Bytes>> bytes = reader_->TryRead(range.begin, size);
  if (bytes && *bytes) return **bytes;
  if (bytes) {
    group_.events_.source_failures.push_back(
        {group_.GetKey(), flow_id_, receiver_, std::move(bytes->error())});
    Stop();
  } else {
    SetState(state_, OutboundTransferState::kAwaitingSource);
  }
  return std::nullopt;
}

void OutboundTransfer::NoteSent(Range range) {
  const uint64_t size = range.end - range.begin;
  if (size > 0) pending_.TakeFront(size);
  NodeMetrics& metrics = GetServices().metrics;
  metrics.payload_bytes_sent += size;
  metrics.payload_bytes_retransmitted +=
      std::clamp(sent_size_, range.begin, range.end) - range.begin;
  sent_size_ = std::max(sent_size_, range.end);
}

}  // namespace coflow
