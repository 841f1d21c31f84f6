#include "core/transfer/inbound_transfer.h"

#include "base/check.h"

namespace coflow {
namespace {

// Bounds the reassembly buffers behind a hole.
constexpr uint64_t kMaxSpanBytes = 8 << 20;
constexpr uint32_t kMinBusyFlowCount = 16;
constexpr Duration kMaxShuffleResponseTimeout = 250ms;
constexpr double kTailProbeTimeShare = 1.0 / 32;  // Of the time left.
constexpr Duration kMaxSampledSocketDelay = 20ms;
constexpr size_t kMaxResendRanges = 32;
constexpr Duration kStalledBufferTimeout = 1s;

}  // namespace

InboundTransfer::InboundTransfer(InboundGroup& group, FlowId flow_id, uint64_t size)
    : group_(group),
      flow_id_(flow_id),
      size_(size),
      reassembly_(size, allocated_bytes_, group.buffers_.keeps_whole_flows),
      retry_(group.ports_.GetPeers(), [this] { HandleTimeout(); }) {
  group_.AddAnnouncedFlow(size);
  UpdateRemainingWork();
}

InboundTransfer::~InboundTransfer() {
  if (IsReceived()) {
    reassembly_.Reset(size_);
    UpdateMemoryBudget();
    return;
  }
  Reset(size_);
  group_.RemoveAnnouncedFlow(size_);
}

uint64_t InboundTransfer::GetDatagramCapacity() const {
  return GetDataCapacity(GetServices().GetMaxPlaintextSize(), flow_id_, size_);
}

void InboundTransfer::UpdateRemainingWork() {
  const PortWork work = ComputePayloadWork(GetServices(), size_ - GetReceivedSize());
  const PortWork previous = std::exchange(remaining_work_, work);
  COFLOW_CHECK(group_.remaining_work_.Covers(previous));
  group_.remaining_work_ += work - previous;
  if (work.wire_bytes == 0) {
    ChangeState(InboundTransferState::kReceived);
    Dequeue();
    SetReservation(false);
  }
  if ((work.wire_bytes > 0) == (previous.wire_bytes > 0)) return;
  group_.unreceived_count_ += work.wire_bytes > 0 ? 1 : -1;
  if (work.wire_bytes > 0 || group_.unreceived_count_ == 0) group_.UpdateHasWork();
}

void InboundTransfer::ChangeState(InboundTransferState state) {
  if (state_ == InboundTransferState::kReceiving) {
    --group_.receiving_count_;
    group_.activity_time_ = GetServices().now;
  }
  SetState(state_, state);
  if (state_ == InboundTransferState::kReceiving) ++group_.receiving_count_;
}

void InboundTransfer::SetProbe(Probe probe) {
  group_.probed_count_ += int{probe == Probe::kSent} - int{probe_ == Probe::kSent};
  probe_ = probe;
}

uint64_t InboundTransfer::GetReservationSize() const { return reassembly_.GetChunkSize(); }

void InboundTransfer::SetReservation(bool has_reservation) {
  if (std::exchange(has_reservation_, has_reservation) == has_reservation) return;
  has_reservation ? group_.AddReservation(*this) : group_.RemoveReservation(*this);
  UpdateMemoryBudget();
  if (queue_ == nullptr) return;
  Dequeue();
  Enqueue();
}

void InboundTransfer::UpdateMemoryBudget() {
  // A flow that exceeds the quota by itself must not stop the small flows of other groups.
  const bool is_counted = !is_over_quota_ && !group_.buffers_.is_reserved_by_owner;
  const uint64_t reserved_bytes =
      is_counted && has_reservation_ ? std::max(allocated_bytes_, GetReservationSize()) : 0;
  const uint64_t unreserved_bytes = is_counted && !has_reservation_ ? allocated_bytes_ : 0;
  MemoryBudget& memory = GetServices().memory;
  memory.reserved_bytes += reserved_bytes - std::exchange(reserved_bytes_, reserved_bytes);
  memory.unreserved_bytes += unreserved_bytes - std::exchange(unreserved_bytes_, unreserved_bytes);
}

PayloadRef InboundTransfer::TakeChunk() {
  PayloadRef chunk = reassembly_.TakeChunk();
  if (chunk) UpdateMemoryBudget();
  return chunk;
}

void InboundTransfer::StopAwaiting() {
  GetPort().Uncharge(charge_);
  retry_.Stop();
  resend_range_.reset();
  sample_.reset();
  SetProbe(Probe::kNone);
}

void InboundTransfer::Detach() {
  if (IsReceived()) return;
  StopAwaiting();
  GetPort().UpdateStream(charge_, /*outstanding_size=*/0);
  Dequeue();
  SetReservation(false);
  ChangeState(InboundTransferState::kDetached);
}

void InboundTransfer::Reset(uint64_t prefix_size) {
  ChangeState(InboundTransferState::kDetached);
  Detach();
  reassembly_.Reset(prefix_size);
  UpdateMemoryBudget();
  granted_size_ = prefix_size;
  UpdateRemainingWork();
}

void InboundTransfer::FreeBuffersIfStalled() {
  const bool awaits_turn = state_ == InboundTransferState::kReceiving && !group_.IsPaused() &&
                           !group_.ports_.GetPeers().IsUnreachable(sender_);
  if (IsReceived() || awaits_turn || !reassembly_.HasBuffers() ||
      GetServices().now < data_time_ + kStalledBufferTimeout) {
    return;
  }
  const bool has_sender = state_ != InboundTransferState::kDetached;
  Reset(reassembly_.GetTakenSize());
  if (has_sender) Start(sender_, 0);
}

void InboundTransfer::Start(HostId sender, uint64_t granted_size) {
  if (IsReceived()) return;
  Detach();
  ChangeState(InboundTransferState::kReceiving);
  sender_ = group_.last_sender_ = sender;
  if (GetOutstandingSize() > 0) resend_range_ = {0, granted_size_};
  granted_size_ = std::max(granted_size_, std::min({granted_size, size_, kMaxSpanBytes}));
  data_time_ = advance_time_ = GetServices().now;
  refill_size_ = GetOutstandingSize();
  Enqueue();
  if (GetOutstandingSize() > 0) {
    retry_.Start(sender_, group_.ports_.GetTransmitter().GetRtt().GetRetransmissionTimeout(),
                 GetRetryUrgency());
  }
}

// A bulk flow recovers from a single loss as fast as any other, but can be starved for minutes.
// Behind a queue, losses are not single.
Urgency InboundTransfer::GetRetryUrgency() const {
  const Urgency urgency = GetUrgency(group_.GetSpec(), group_.GetTerms().deadline);
  const Time end = data_time_ + kMaxUrgentBackoff;
  return end <= urgency.end || group_.ports_.GetPeers().GetQueueDelay(sender_) > 0s ? urgency
                                                                                    : Urgency{end};
}

void InboundTransfer::Enqueue() {
  const bool can_take_more =
      granted_size_ < size_ && GetOutstandingSize() <= refill_size_ &&
      granted_size_ - reassembly_.GetRanges().GetPrefixLength() < kMaxSpanBytes;
  if (queue_ != nullptr || !(can_take_more || resend_range_)) return;
  const int64_t sequence = group_.ports_.TakeSequence();
  // A random first position keeps the receivers of a shuffle from choosing the same senders.
  const CoflowSpec& spec = group_.GetSpec();
  const bool is_random =
      !has_had_turn_ && (!group_.IsScheduled() || IsBulk(spec) || HasSeveralReceivers(spec));
  const int64_t position =
      is_random ? -static_cast<int64_t>(GetServices().random() >> 1) : sequence;
  // A stream keeps its turn, so flows end one by one, and each is consumed while the next arrives.
  const int64_t flow_order = group_.ports_.GetPolicy().ComputeFlowOrder(
      {.remaining_size = size_ - GetReceivedSize(),
       .sequence = sequence,
       .default_flow_order = has_streamed_ ? INT64_MIN + 1 : position});
  queue_ = has_reservation_ ? &group_.started_queue_ : &group_.unstarted_queue_;
  queue_key_ = {flow_order, sequence};
  queue_->emplace(queue_key_, this);
}

void InboundTransfer::Dequeue() {
  if (queue_ != nullptr) std::exchange(queue_, nullptr)->erase(queue_key_);
}

bool InboundTransfer::HasUrgentGap() const {
  const RangeSet& ranges = reassembly_.GetRanges();
  return ranges.GetEnd() > ranges.GetPrefixLength() && !IsBulk(group_.GetSpec());
}

uint64_t InboundTransfer::AcceptData(uint64_t offset, Bytes bytes) {
  if (state_ == InboundTransferState::kDetached || IsReceived() ||
      offset + bytes.size() > granted_size_) {
    return 0;
  }
  if (bytes.empty()) {
    if (offset > reassembly_.GetRanges().GetPrefixLength()) HandleSenderQueue();
    return 0;
  }
  const ReceiveBuffers& buffers = group_.buffers_;
  const bool is_full = buffers.is_paused ||
                       !(buffers.is_reserved_by_owner || GetServices().memory.HasUnreservedRoom());
  if (is_full && !reassembly_.HasBuffers() && !has_had_turn_) {
    // The bytes are granted in their turn. If they stayed outstanding, the flow would stall, and
    // the response to each probe would be dropped again.
    Reset(reassembly_.GetTakenSize());
    Start(sender_, 0);
    return 0;
  }
  const bool has_advanced = offset <= reassembly_.GetRanges().GetPrefixLength();
  const bool had_gap = HasUrgentGap();
  const uint64_t new_size = reassembly_.Insert(offset, bytes, granted_size_);
  if (new_size == 0) return 0;
  UpdateMemoryBudget();
  NodeServices& services = GetServices();
  services.metrics.payload_bytes_received += new_size;
  group_.buffers_.drain.NoteReceived(new_size);
  GetPort().NoteArrival(charge_, sender_, new_size);
  GetPort().UpdateStream(charge_, GetOutstandingSize());
  if (sample_ && GetReceivedSize() > sample_->offset) {
    // A longer wait in the socket was a pause of this host, and is no part of the path.
    if (services.socket_delay < kMaxSampledSocketDelay)
      GetPort().AddRttSample(services.now - sample_->time, IsBulk(group_.GetSpec()));
    sample_.reset();
  }
  data_time_ = services.now;
  if (has_advanced) advance_time_ = services.now;
  ChangeState(InboundTransferState::kReceiving);
  if (probe_ == Probe::kSent) SetProbe(Probe::kAnswered);
  if (GetOutstandingSize() == 0) {
    StopAwaiting();
  } else if (!had_gap && HasUrgentGap()) {
    retry_.Start(sender_, GetPort().GetStallTimeout(charge_) / 2, GetRetryUrgency());
  } else if (retry_.GetAttemptCount() > 0) {
    retry_.Start(sender_, GetPort().GetStallTimeout(charge_), GetRetryUrgency());
  }
  UpdateRemainingWork();
  Enqueue();
  return new_size;
}

void InboundTransfer::AcceptPrefix(Bytes bytes, Time data_time) {
  AcceptData(0, bytes);
  if (GetOutstandingSize() == 0) return;
  data_time_ = advance_time_ = data_time;
  retry_.Start(sender_, Duration::zero(), GetRetryUrgency());
}

// The sender's port is busy or throttled, so the next probe waits for a multiple of the time that
// the bytes have waited. The other flows of the coflow probably wait as long.
void InboundTransfer::HandleSenderQueue() {
  if (probe_ != Probe::kSent) return;
  SetProbe(Probe::kNone);
  group_.activity_time_ = GetServices().now;
  group_.RecordSenderDelay(GetServices().now - advance_time_);
  retry_.Start(sender_, group_.GetSenderTimeout(), GetRetryUrgency());
}

// The next `max_size` bytes, at most, that are missing in `resend_range_`.
InboundTransfer::LostRanges InboundTransfer::FindLostRanges(uint64_t max_size) const {
  LostRanges ranges;
  for (uint64_t offset = resend_range_->begin; max_size > 0 && ranges.size() < kMaxResendRanges;) {
    const Range gap = reassembly_.GetRanges().FindGap(offset, resend_range_->end);
    if (gap.begin == gap.end) break;
    offset = std::min(gap.end, gap.begin + max_size);
    max_size -= offset - gap.begin;
    ranges.push_back({gap.begin, offset});
  }
  return ranges;
}

bool InboundTransfer::CanStream(ServiceClass service_class) const {
  const IngressPort& port = GetPort();
  return group_.buffers_.keeps_whole_flows && !IsBackground(service_class) && !resend_range_ &&
         (has_streamed_ || size_ - granted_size_ > port.GetLimits().queue_size) &&
         port.CanStream(group_, charge_, sender_);
}

bool InboundTransfer::Grant(ServiceClass service_class) {
  IngressPort& port = GetPort();
  const Time now = GetServices().now;
  const uint64_t capacity = GetDatagramCapacity();
  const auto round_to_datagrams = [&](uint64_t size) {
    return std::max(capacity, size / capacity * capacity);
  };
  const IngressPort::Limits& limits = port.GetLimits();
  const bool is_stream = CanStream(service_class);
  const uint64_t flow_limit =
      is_stream ? limits.stream_size
                : std::max(2 * capacity, group_.ComputeFlowLimit(remaining_work_, service_class));
  const uint64_t max_grant_size =
      is_stream ? limits.stream_size / 4
                : std::min(limits.queue_size, limits.GetWindowSize(service_class)) / 2;
  const uint64_t quantum = round_to_datagrams(std::min(
      {flow_limit, max_grant_size, group_.ports_.GetPolicy().GetMaxTurnDatagrams() * capacity}));
  const uint64_t outstanding_size = GetOutstandingSize();
  const bool is_resend = resend_range_.has_value();
  const uint64_t new_size =
      std::min({size_ - granted_size_, quantum,
                size_ - GetReceivedSize() <= flow_limit
                    ? flow_limit
                    : round_to_datagrams(flow_limit - std::min(flow_limit, outstanding_size))});
  const LostRanges ranges =
      is_resend ? FindLostRanges(quantum) : LostRanges{{granted_size_, granted_size_ + new_size}};
  uint64_t size = 0;
  for (const Range range : ranges) size += range.end - range.begin;

  // A grant that queues at a shuffle's sender does not measure the path.
  const bool is_rtt_sample =
      !sample_ && !is_resend && sender_ != GetServices().options.host &&
      port.CanSampleRtt(service_class) &&
      (IsBackground(service_class)
           ? IsBulk(group_.GetSpec())
           : outstanding_size == 0 || !HasSeveralReceivers(group_.GetSpec()));
  const bool has_room = is_stream ? port.TryChargeStream(charge_, size, service_class)
                                  : port.TryCharge(charge_, sender_, size, service_class);
  if (!has_room) return false;
  if (!is_resend) has_streamed_ = is_stream;
  Dequeue();
  has_had_turn_ = true;
  SetReservation(!group_.buffers_.is_reserved_by_owner &&
                 !group_.ports_.GetPeers().IsUnreachable(sender_));
  if (outstanding_size == 0 || is_resend) data_time_ = advance_time_ = now;
  if (is_rtt_sample) sample_ = {granted_size_, now};
  if (CongestionControl* congestion = group_.FindCongestionControl(sender_)) {
    // Bytes after the last one that arrived may only be waiting at their sender.
    if (size > 0 && ranges.back().end < reassembly_.GetRanges().GetEnd())
      congestion->NoteLoss(size);
    if (const auto ping =
            congestion->AddBytes(size, group_.ports_.GetQueryMonitor().HasRecentQueries())) {
      group_.ports_.GetTransmitter().Post(sender_, *ping);
    }
  }
  for (const Range range : ranges) PostGrant(range, service_class);
  if (is_resend) {
    if (size > 0) resend_range_->begin = ranges.back().end;
    if (FindLostRanges(1).empty()) resend_range_.reset();
    SetProbe(Probe::kSent);
  } else {
    granted_size_ += size;
    COFLOW_CHECK(GetReceivedSize() <= granted_size_ && granted_size_ <= size_);
  }
  refill_size_ = flow_limit - std::min(quantum, flow_limit / 2);
  if (!retry_.IsRunning()) retry_.Start(sender_, port.GetStallTimeout(charge_), GetRetryUrgency());
  Enqueue();
  return true;
}

void InboundTransfer::PostGrant(Range range, ServiceClass service_class) {
  const DemandTerms& terms = group_.GetTerms();
  ++GetServices().metrics.grants_sent;
  group_.ports_.GetTransmitter().Post(
      sender_,
      GrantFrame{group_.GetKey(), flow_id_, range, service_class, terms.status,
                 terms.deadline - GetServices().now,
                 static_cast<uint32_t>(GetPort().GetCapacity().GetPathMbps().value_or(0))});
}

void InboundTransfer::HandleTimeout() {
  const Time now = GetServices().now;
  const CoflowSpec& spec = group_.GetSpec();
  const Duration stall_timeout = GetPort().GetStallTimeout(charge_);
  // A low queue can hold bytes for long without losing them, and so can a sender that has many
  // receivers and decides their order itself.
  const bool may_be_queued =
      IsBackground(group_.GetServiceClass()) || (spec.max_fan_in <= 1 && HasSeveralReceivers(spec));
  // But bytes that later ones have overtaken are in no queue.
  const bool has_later_bytes =
      data_time_ > advance_time_ || (HasUrgentGap() && probe_ == Probe::kNone);
  const bool is_overtaken = has_later_bytes && probe_ != Probe::kSent;
  Duration response_timeout =
      group_.ports_.GetTransmitter().GetRtt().GetRetransmissionTimeout() * (may_be_queued ? 4 : 1);
  // In a bulk shuffle, bytes often wait that long for their sender's window. Other flows keep the
  // port busy meanwhile, so a loss is not urgent.
  if (IsBulk(spec) && HasSeveralReceivers(spec) && group_.unreceived_count_ > kMinBusyFlowCount) {
    response_timeout =
        std::max(response_timeout, std::min(spec.timeout / 256, kMaxShuffleResponseTimeout));
  }
  // Only a timeout reveals the loss of the last datagram. Near the deadline, a needless probe costs
  // less than a late one.
  const Duration time_left = group_.GetTerms().deadline - now;
  if (!may_be_queued && !HasSeveralReceivers(spec) && group_.IsScheduled() &&
      GetPort().HasSpareTime(time_left)) {
    response_timeout = std::min(response_timeout, Scale(time_left, kTailProbeTimeShare));
  }
  response_timeout = std::max(response_timeout, group_.GetSenderTimeout());
  const Time stall_time = data_time_ + stall_timeout;
  const Time loss_time =
      advance_time_ + (is_overtaken ? stall_timeout / 2 : stall_timeout + response_timeout);
  if (now >= stall_time && state_ == InboundTransferState::kReceiving) {
    ChangeState(InboundTransferState::kStalled);
    GetPort().Uncharge(charge_);
    Dequeue();
    sample_.reset();
  }
  const bool is_stalled = state_ == InboundTransferState::kStalled;
  // The bytes may be waiting in this host's socket.
  if (const Time read_time = GetServices().GetReadTime(); read_time < loss_time) {
    if (is_stalled) return retry_.AwaitAnswer(sender_, loss_time - read_time, GetRetryUrgency());
    return retry_.Start(sender_, std::min(stall_time - now, loss_time - read_time),
                        GetRetryUrgency());
  }
  if (group_.IsScheduled()) ++GetServices().metrics.resend_requests_sent;
  if (has_later_bytes || probe_ == Probe::kAnswered || !group_.IsScheduled()) {
    // Later bytes arrived, so the missing ones are lost: they are granted again in their turn.
    // No timer runs until then, so a charge that stayed could block the window forever.
    StopAwaiting();
    // While data still arrives, the bytes after the last one are in flight.
    resend_range_ = {0, is_stalled ? granted_size_ : reassembly_.GetRanges().GetEnd()};
    ChangeState(InboundTransferState::kReceiving);
    return Enqueue();
  }
  // The sender may only be busy or cut off: one datagram tests that without risking an incast.
  const Range gap = reassembly_.GetRanges().FindGap(0, granted_size_);
  // A sender that has ignored a probe may be dead, and must not keep other flows from starting.
  if (probe_ == Probe::kSent) SetReservation(false);
  SetProbe(Probe::kSent);
  PostGrant({gap.begin, std::min(gap.end, gap.begin + GetDatagramCapacity())},
            group_.GetServiceClass());
}

}  // namespace coflow
