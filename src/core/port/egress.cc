#include "core/port/egress.h"

#include "core/status/notice_time.h"

namespace coflow {
namespace {

// The fields of a first Offer, at most, beyond those of a Data frame.
constexpr size_t kOfferExtraBytes = 11;
// A flow keeps the port for at most this many bytes: one segmentation offload call.
constexpr uint64_t kBurstBytes = 64 << 10;
// A larger flow sends nothing before its grant, so the receiver allocates its buffer only then.
constexpr uint64_t kMaxUnscheduledFlowBytes = 64 << 10;
// Any coflow may use this much port time without grants: a round trip would cost it as much.
constexpr Duration kMinUnscheduledTime = 700us;
// A shuffle takes this time from more urgent coflows at each of its receivers.
constexpr Duration kMinShuffleUnscheduledTime = 300us;
constexpr size_t kTypicalControlFrameBytes = 30;
constexpr double kMaxSpreadPortShare = 0.9;

// The flow's position among those of its coflow, from 0 to 1. Multiples of the golden ratio spread
// consecutive flow ids evenly, and others like a hash.
double GetPosition(const OutboundFlow& flow) {
  constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
  return static_cast<double>(flow.coflow.key + flow.id * kGoldenRatio) * 0x1p-64;
}

// Only then does the lead's decision depend on the egress port's agreement.
bool IsSoleSender(const OutboundCoflow& coflow) {
  return coflow.view != nullptr && coflow.flows.size() == coflow.spec.flow_count;
}

}  // namespace

Egress::Egress(Context& context, Transmitter& transmitter, Follower& follower,
               FailureCallback on_source_failure, OfferCallback on_first_offer)
    : context_(context),
      transmitter_(transmitter),
      follower_(follower),
      on_source_failure_(std::move(on_source_failure)),
      on_first_offer_(std::move(on_first_offer)),
      planner_(context, PortSide::kEgress, *this) {}

uint64_t Egress::GetRemainingWireBytes(const OutboundFlow& flow) const {
  return GetWireBytes(context_.GetMaxPlaintextSize(), flow.size - flow.sent_size);
}

void Egress::AddFlow(OutboundFlow& flow) {
  OutboundCoflow& coflow = flow.coflow;
  context_.NoteFlow(coflow.spec);
  flow.is_finished = false;
  ++coflow.unfinished_count;
  coflow.total_wire_bytes += GetRemainingWireBytes(flow);
  coflow.remaining_wire_bytes += GetRemainingWireBytes(flow);
  planner_.Add(coflow);
}

void Egress::FinishFlow(OutboundFlow& flow) {
  OutboundCoflow& coflow = flow.coflow;
  Dequeue(flow);
  flow.pending.Clear();
  if (!flow.is_finished) {
    flow.is_finished = true;
    coflow.remaining_wire_bytes -= GetRemainingWireBytes(flow);
    if (--coflow.unfinished_count == 0) {
      planner_.Remove(coflow);
      coflow.deadline_timer.Stop();
    }
  }
}

uint64_t Egress::GetUnscheduledSize(const OutboundFlow& flow) const {
  const CoflowSpec& spec = flow.coflow.spec;
  const TransportOptions& transport = context_.options.transport;
  if (flow.size > kMaxUnscheduledFlowBytes) return 0;
  if (flow.is_pulled) return flow.size;
  const auto buffer_bytes = static_cast<double>(context_.options.port_buffer_bytes);
  const Duration budget_time = std::max<Duration>(
      Scale(std::min(spec.timeout, kBulkTimeout), transport.unscheduled_timeout_share),
      HasSeveralReceivers(spec) ? kMinShuffleUnscheduledTime
                                : std::max(kMinUnscheduledTime, context_.rtt.GetBase()));
  const double budget = std::min(
      static_cast<double>(budget_time.count()) * context_.GetLinkMbps(flow.receiver) / 8000,
      buffer_bytes * transport.unscheduled_buffer_count);
  // A sole sender cannot cause an incast, and its own port already orders the bytes.
  const auto allowance = static_cast<uint64_t>(
      spec.max_fan_in <= 1 ? buffer_bytes / 4
                           : std::min(budget / spec.max_fan_in, buffer_bytes / 4));
  const size_t capacity =
      GetDataCapacity(transmitter_.GetMaxPlaintextSize(flow.receiver), flow.id, flow.size);
  const size_t offer_capacity = capacity - kOfferExtraBytes;
  // A grant and a second datagram would cost more than the bytes that exceed the allowance.
  const uint64_t stretched = std::min(allowance + 2 * kDatagramOverheadBytes, offer_capacity);
  if (flow.size <= std::max(allowance, stretched)) return flow.size;
  // The remainder leaves only full datagrams to grant.
  const uint64_t remainder = flow.size % capacity;
  return remainder <= stretched ? remainder : std::min(allowance, offer_capacity);
}

Duration Egress::GetSpreadingDelay(const OutboundFlow& flow) const {
  const CoflowSpec& spec = flow.coflow.spec;
  const TransportOptions& transport = context_.options.transport;
  // The other senders are assumed to resemble this one.
  const uint64_t incast_bytes =
      spec.max_fan_in *
      (GetWireBytes(context_.GetMaxPlaintextSize(), GetUnscheduledSize(flow) + kOfferExtraBytes));
  if (spec.max_fan_in <= 1 || incast_bytes <= context_.options.port_buffer_bytes / 8) return {};
  const Duration incast_time = ComputeWireTime(incast_bytes, context_.GetLinkMbps(flow.receiver));
  const Duration window = std::clamp(
      Scale(spec.timeout, transport.spread_timeout_share),
      Scale(incast_time, 1 / kMaxSpreadPortShare),
      Scale(incast_time, 1 / std::min(transport.spread_port_share, kMaxSpreadPortShare)));
  return Scale(window, GetPosition(flow));
}

bool Egress::CanDefer(const OutboundFlow& flow) const {
  const CoflowSpec& spec = flow.coflow.spec;
  return flow.size <= kMaxPulledFlowBytes && context_.UsesPulls(spec, flow.receiver) &&
         GetPosition(flow) * spec.max_fan_in >= context_.options.transport.sampled_flow_count;
}

Lane Egress::GetLane(const OutboundFlow& flow) {
  const Lane planned = flow.coflow.lane;
  const bool is_protected = flow.granted_lane == Lane::kProtected && planned == Lane::kBulk;
  if (is_protected || planned == Lane::kProtected) return Lane::kProtected;
  return std::max(planned, flow.granted_lane);
}

void Egress::Dequeue(OutboundFlow& flow) {
  if (flow.queue_key) queue_.erase(*flow.queue_key);
  flow.queue_key.reset();
}

void Egress::Enqueue(OutboundFlow& flow) {
  Enqueue(flow, flow.queue_key ? flow.queue_key->sequence : next_sequence_++);
}

void Egress::Enqueue(OutboundFlow& flow, uint64_t sequence) {
  OutboundFlow::QueueKey key{GetLane(flow), flow.coflow.order, sequence};
  const FlowOrder flow_order = context_.policy.GetFlowOrder();
  if (flow_order != FlowOrder::kByCoflow) {
    key.order = flow_order == FlowOrder::kRoundRobin ? 0 : flow.size - flow.sent_size;
  }
  // The receiver cannot plan without the size, so such an Offer does not wait for its turn.
  if (!flow.is_offered && !flow.is_pulled &&
      (key.lane == Lane::kBlocked || GetUnscheduledSize(flow) < flow.size)) {
    key.lane = Lane::kProtected;
    key.order = std::numeric_limits<int64_t>::min();
  }
  if (flow.queue_key == key) return;
  Dequeue(flow);
  flow.queue_key = key;
  queue_.emplace(key, &flow);
}

PortJob Egress::DescribeJob(PlannedCoflow& planned) {
  const auto& coflow = static_cast<OutboundCoflow&>(planned);
  const Duration remaining_work = context_.GetWireTime(coflow.remaining_wire_bytes);
  const bool is_decided = coflow.outcome.HasEnded() || coflow.outcome.is_orphaned;
  const Time decision_deadline =
      IsSoleSender(coflow) ? GetLastProposalTime(context_, coflow.spec, coflow.deadline) : kNever;
  const auto is_queued = [](const auto& entry) { return entry.second->queue_key.has_value(); };
  return {.key = coflow.key,
          .spec = &coflow.spec,
          .deadline = coflow.deadline - context_.GetCompletionDelay(coflow.spec) -
                      context_.rtt.GetBase() / 2,
          .decision_deadline = decision_deadline,
          .flow_count = static_cast<uint32_t>(coflow.flows.size()),
          .total_work = context_.GetWireTime(coflow.total_wire_bytes),
          .remaining_work = remaining_work,
          .announced_work = remaining_work,
          .status = is_decided ? Status::kDemoted : coflow.outcome.decision,
          .has_silent_peers =
              context_.now >= decision_deadline && std::ranges::none_of(coflow.flows, is_queued)};
}

void Egress::ApplyJob(PlannedCoflow& planned, const PortJob& job) {
  auto& coflow = static_cast<OutboundCoflow&>(planned);
  if (coflow.lane != job.lane || coflow.order != job.order) {
    coflow.lane = job.lane;
    coflow.order = job.order;
    for (auto& [key, flow] : coflow.flows) {
      if (flow->queue_key) Enqueue(*flow);
    }
  }
  if (job.propose_demotion) {
    // The lead has decided by the notice, so a later proposal is only load.
    if (context_.now >= GetNoticeTime(context_, coflow.spec, coflow.deadline)) return;
    if (coflow.view == nullptr) coflow.view = &follower_.Acquire(coflow.spec, coflow.key);
    if (!coflow.view->state.proposal) {
      follower_.ProposeDemotion(*coflow.view, planner_.ExplainDemotion(job));
    }
  } else if (job.propose_admission && IsSoleSender(coflow) && !coflow.view->state.is_egress_ready) {
    coflow.view->state.is_egress_ready = true;
    follower_.Publish(*coflow.view, Follower::Delivery::kLazy);
  }
}

bool Egress::IsCongestionControlled(const OutboundFlow& flow) const {
  return flow.is_offered && context_.UsesCongestionControl(flow.coflow.spec, flow.receiver);
}

bool Egress::CheckWindowRoom(const OutboundFlow& flow, Lane lane) {
  return !IsCongestionControlled(flow) ||
         planner_.GetCongestionControl(flow.coflow).CheckRoom(context_.GetCongestionMode(lane));
}

OutboundFlow* Egress::SelectFlow(Lane& lane) {
  OutboundFlow* unprotected_flow = nullptr;
  for (auto entry = queue_.begin(); entry != queue_.end() && entry->first.lane != Lane::kBlocked;) {
    const OutboundFlow::QueueKey key = entry->first;
    OutboundFlow* flow = entry->second;
    if (unprotected_flow != nullptr && key.lane >= Lane::kBulk) break;
    lane = key.lane;
    if (lane == Lane::kProtected && flow->is_offered && !planner_.CheckProtectedShare()) {
      // Beyond its share, protected bulk is ordinary bulk.
      if (unprotected_flow == nullptr && CheckWindowRoom(*flow, Lane::kBulk))
        unprotected_flow = flow;
    } else if (CheckWindowRoom(*flow, lane)) {
      return flow;
    }
    // The flows of a coflow have the same order, so this skips them all.
    entry = queue_.upper_bound({key.lane, key.order, std::numeric_limits<uint64_t>::max()});
  }
  lane = Lane::kBulk;
  return unprotected_flow;
}

void Egress::Poll() {
  const uint64_t control_count = context_.metrics.control_datagrams_sent;
  planner_.NoteOverhead(
      context_.GetWireTime((control_count - std::exchange(control_datagram_count_, control_count)) *
                           (kDatagramOverheadBytes + kTypicalControlFrameBytes)));
  planner_.PlanIfDue();
  while (!queue_.empty() && transmitter_.CheckLinkRoom()) {
    Lane lane{};
    OutboundFlow* flow = SelectFlow(lane);
    if (flow == nullptr) return;
    const uint64_t sequence = flow->queue_key->sequence;
    Dequeue(*flow);
    if (!flow->is_offered) {
      uint64_t unscheduled_size = GetUnscheduledSize(*flow);
      const bool is_overtaking = unscheduled_size < flow->size && !queue_.empty() &&
                                 transmitter_.GetLinkBacklog() > context_.GetWireTime(4096);
      if (is_overtaking || flow->coflow.lane == Lane::kBlocked) unscheduled_size = 0;
      // A fan-out keeps the link backlogged, so in a higher queue its flows would starve the
      // granted bytes of a more urgent coflow in this host's own egress queue.
      flow->uses_lane_queue =
          flow->is_pulled || (unscheduled_size == flow->size && flow->coflow.spec.max_fan_in <= 1 &&
                              GetLane(*flow) == Lane::kDeadline);
      flow->is_offered = true;
      flow->is_deferred = false;
      on_first_offer_(*flow);
      if (!SendOffer(*flow, unscheduled_size, /*is_repeated=*/false)) continue;
      lane = GetLane(*flow);
    }
    if (!SendData(*flow, lane)) continue;
    if (!flow->pending.IsEmpty()) {
      // The flow keeps its position: its receiver is waiting for the rest of the grant. But a bulk
      // coflow has one window, which a single congested receiver must not fill.
      const bool is_round_robin = context_.policy.GetFlowOrder() == FlowOrder::kRoundRobin ||
                                  (IsCongestionControlled(*flow) &&
                                   planner_.GetCongestionControl(flow->coflow).IsCongested());
      Enqueue(*flow, is_round_robin ? next_sequence_++ : sequence);
    } else if (flow->sent_size == flow->size) {
      FinishFlow(*flow);
    }
    planner_.NoteProgress();
  }
}

bool Egress::RepeatOffer(OutboundFlow& flow, bool with_payload) {
  ++context_.metrics.offers_retransmitted;
  return SendOffer(flow, with_payload && !flow.is_acknowledged ? GetUnscheduledSize(flow) : 0,
                   /*is_repeated=*/true);
}

bool Egress::SendOffer(OutboundFlow& flow, uint64_t unscheduled_size, bool is_repeated) {
  OutboundCoflow& coflow = flow.coflow;
  OfferFrame frame{.key = coflow.key,
                   .flow_id = flow.id,
                   .size = flow.size,
                   .checksum = flow.checksum,
                   .unscheduled_size = unscheduled_size,
                   .is_demoted = coflow.outcome.IsDemoted(),
                   .is_poll = flow.is_acknowledged,
                   .was_stored = flow.was_stored,
                   .is_pulled = flow.is_pulled && !is_repeated,
                   .is_fresh = flow.is_fresh};
  if (is_repeated) frame.detail = {coflow.spec, coflow.outcome.ToEvidence(), flow.manifest};
  const size_t room =
      transmitter_.GetMaxPlaintextSize(flow.receiver) - transmitter_.EncodeFrame(frame).size();
  // If a second datagram follows anyway, the first leaves room for the receiver's flow list.
  const size_t due_size = unscheduled_size > room ? transmitter_.GetDueSize(flow.receiver) : 0;
  const Range range{0, std::min<uint64_t>(unscheduled_size, room - std::min(room, due_size))};
  if (is_repeated) frame.unscheduled_size = range.end;
  const std::optional<Bytes> bytes = ReadRange(flow, range);
  if (!bytes) return false;
  const uint8_t queue =
      flow.uses_lane_queue && !is_repeated ? GetQueue(GetLane(flow)) : kUnscheduledQueue;
  transmitter_.SendWithPayload(flow.receiver, queue, frame, *bytes);
  NoteSent(flow, range);
  flow.pending.Add({range.end, frame.unscheduled_size});
  return true;
}

bool Egress::SendData(OutboundFlow& flow, Lane lane) {
  OutboundCoflow& coflow = flow.coflow;
  const size_t capacity =
      GetDataCapacity(transmitter_.GetMaxPlaintextSize(flow.receiver), flow.id, flow.size);
  // Unscheduled bytes stay in their Offer's queue, so that they cannot overtake it.
  const uint8_t queue =
      flow.is_acknowledged || flow.uses_lane_queue ? GetQueue(lane) : kUnscheduledQueue;
  if (flow.pending.IsEmpty()) return true;
  const uint64_t datagram_count =
      context_.policy.GetFlowOrder() == FlowOrder::kRoundRobin
          ? 1
          : std::clamp<int64_t>(
                transmitter_.GetLinkRoom() / context_.GetWireTime(context_.options.mtu), 1,
                kBurstBytes / context_.options.mtu);
  const Range range = flow.pending.TakeFront(datagram_count * capacity);
  const std::optional<Bytes> bytes = ReadRange(flow, range);
  if (!bytes) return false;
  const uint64_t sent_bytes = bytes->size();
  for (uint64_t offset = 0; offset < sent_bytes; offset += capacity) {
    transmitter_.SendWithPayload(
        flow.receiver, queue,
        DataFrame{coflow.key, flow.id, range.begin + offset, coflow.outcome.IsDemoted()},
        bytes->subspan(offset, std::min<uint64_t>(capacity, sent_bytes - offset)));
  }
  if (IsCongestionControlled(flow)) {
    CongestionControl& congestion = planner_.GetCongestionControl(coflow);
    if (range.end <= flow.sent_size) congestion.NoteLoss(sent_bytes);
    if (const auto ping = congestion.AddBytes(context_.GetCongestionMode(lane), sent_bytes)) {
      transmitter_.Post(flow.receiver, *ping);
    }
  }
  NoteSent(flow, range);
  if (lane == Lane::kProtected) planner_.ChargeProtectedShare(context_.GetWireTime(sent_bytes));
  return true;
}

std::optional<Bytes> Egress::ReadRange(OutboundFlow& flow, Range range) {
  const size_t size = range.end - range.begin;
  if (size == 0) return Bytes();
  if (const Bytes resident = flow.payload->GetResidentBytes(); !resident.empty()) {
    return resident.subspan(range.begin, size);
  }
  if (read_buffer_.size() < size) read_buffer_.resize(size);
  const MutableBytes bytes = MutableBytes(read_buffer_).first(size);
  if (const auto read = flow.payload->Read(range.begin, bytes); !read) {
    on_source_failure_(flow, read.error());
    return std::nullopt;
  }
  return bytes;
}

void Egress::NoteSent(OutboundFlow& flow, Range range) {
  context_.metrics.payload_bytes_sent += range.end - range.begin;
  context_.metrics.payload_bytes_retransmitted +=
      std::clamp(flow.sent_size, range.begin, range.end) - range.begin;
  if (range.end <= flow.sent_size) return;
  const uint64_t previous_wire_bytes = GetRemainingWireBytes(flow);
  flow.sent_size = range.end;
  if (!flow.is_finished) {
    flow.coflow.remaining_wire_bytes -= previous_wire_bytes - GetRemainingWireBytes(flow);
  }
}

}  // namespace coflow
