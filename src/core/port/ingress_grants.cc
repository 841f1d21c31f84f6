#include "core/port/ingress.h"

namespace coflow {
namespace {

// The pacer's standing queue delays a more urgent coflow, so it is as short as the wake-ups allow,
// but long enough for grants of several datagrams.
constexpr uint64_t kMinQueueDatagrams = 12;
constexpr Duration kMaxQueueTime = 4ms;
constexpr double kMaxMemoryUse = 3;
// Below this share of the port, bursts beyond the configured port buffer are tried.
constexpr double kMinUsableShare = 0.85;
constexpr uint32_t kShuffleFlowCount = 64;
// Smaller grants would cost more CPU time than they gain.
constexpr uint64_t kMinShuffleDatagrams = 8;
// A flow with 6% more bytes left than the mean may have twice its share outstanding.
constexpr double kLagGain = 16;
constexpr double kMaxLagFactor = 3;
constexpr size_t kMaxResendRanges = 32;
// Lower queues share the port buffer, so they get less of it for this long after deadline traffic.
constexpr Duration kForegroundMemory = 100ms;

using LostRanges = absl::InlinedVector<Range, 4>;

// The next `size` bytes, at most, that are missing in the flow's resend_range.
LostRanges FindLostRanges(const InboundFlow& flow, uint64_t size) {
  LostRanges ranges;
  const uint64_t end = std::min(flow.resend_range.end, flow.granted_size);
  for (uint64_t offset = flow.resend_range.begin; size > 0 && ranges.size() < kMaxResendRanges;) {
    const Range gap = flow.reassembly.GetRanges().FindGap(offset, end);
    if (gap.begin == gap.end) break;
    offset = std::min(gap.end, gap.begin + size);
    size -= offset - gap.begin;
    ranges.push_back({gap.begin, offset});
  }
  return ranges;
}

}  // namespace

Ingress::Limits Ingress::ComputeLimits() const {
  const NodeOptions& options = context_.options;
  constexpr uint64_t kReferenceBytes = 1 << 20;
  const auto get_bytes = [rate = kReferenceBytes /
                                 static_cast<double>(GetPortTime(kReferenceBytes).count())](
                             Duration time) { return static_cast<uint64_t>(time.count() * rate); };
  const uint64_t minimum = 2 * (options.mtu + kFramingBytes);
  const uint64_t buffer_size = std::min(options.port_buffer_bytes, options.socket_buffer_bytes);
  const uint64_t excess_size =
      std::max(minimum, static_cast<uint64_t>(buffer_size * options.transport.window_buffer_share));
  // Everything granted can end up in the socket while the daemon is descheduled.
  const uint64_t socket_size = std::max(minimum, options.socket_buffer_bytes * 3 / 4);
  const uint64_t wake_up_size = get_bytes(std::min(context_.GetWakeUpAllowance(), kMaxQueueTime));
  const bool is_shared = context_.now < foreground_time_ + kForegroundMemory;
  const std::vector<PlannedCoflow*>& coflows = planner_.GetCoflows();
  if (coflows.size() == 1) {
    // One sender cannot outrun this port, so only the socket bounds its window.
    const auto& coflow = static_cast<const InboundCoflow&>(*coflows.front());
    if (coflow.list.size() == 1 && !coflow.flows.empty() &&
        !(is_shared && IsBackground(coflow.lane)) &&
        context_.GetLinkMbps(coflow.flows.begin()->second->sender) <=
            context_.GetLinkMbps(options.host)) {
      const uint64_t size = std::min(socket_size, std::max(excess_size, 2 * wake_up_size));
      const uint64_t window_size =
          std::min(socket_size, size + get_bytes(GetRtt().GetUpperBound()));
      return {size, window_size, window_size, window_size};
    }
  }
  const uint64_t path_size = get_bytes(GetRtt().GetBase());
  const auto max_burst_size = static_cast<uint64_t>(excess_size * burst_limit_.GetFactor());
  const uint64_t burst_size = std::clamp(wake_up_size, excess_size, max_burst_size);
  const uint64_t window_size = std::min(path_size + burst_size, socket_size);
  const uint64_t queue_size =
      std::min(std::max<uint64_t>(wake_up_size, kMinQueueDatagrams * options.mtu), burst_size);
  return {.queue_size = queue_size,
          .flow_size = std::min(path_size + queue_size, window_size),
          .window_size = window_size,
          .background_window_size =
              is_shared ? std::max({minimum, buffer_size / 3, window_size / 3}) : window_size,
          .is_burst_limited = wake_up_size > max_burst_size};
}

InboundFlow* Ingress::GetNextFlow(InboundCoflow& coflow, const Limits& limits) {
  auto& queue = coflow.grant_queue;
  // The first bytes of waiting coflows can fill the quota; they must not block the one being
  // served.
  const bool can_buffer = limits.memory_use < (IsBackground(coflow.lane) ? 1 : kMaxMemoryUse);
  for (size_t skipped_count = 0; skipped_count < queue.size();) {
    InboundFlow* flow = queue.front();
    if (!flow->is_offered || flow->is_stalled ||
        (flow->granted_size == flow->size && !flow->needs_resend)) {
      flow->is_queued = false;
      queue.pop_front();
    } else if (flow->size > kMaxLoggedFlowBytes && !limits.can_write_blobs) {
      return nullptr;
    } else if (!can_buffer && flow->granted_size == 0) {
      queue.pop_front();
      queue.push_back(flow);
      ++skipped_count;
    } else {
      return flow;
    }
  }
  return nullptr;
}

void Ingress::UpdatePacer() {
  meter_.Advance(context_.now, port_idle_time_);
  const Duration unscheduled_work = std::exchange(unscheduled_work_, {});
  planner_.NoteOverhead(unscheduled_work);
  const Time latest_time = context_.now + GetPortTime(context_.options.port_buffer_bytes);
  // One datagram may be in transmission, so only a longer gap shows that the port was idle.
  const Duration idle_time = std::max(
      context_.now - GetPortTime(context_.options.mtu + kFramingBytes) - arrival_clock_, {});
  arrival_clock_ = std::min(arrival_clock_ + idle_time, latest_time);
  if (GetChargedSize() == 0) return;
  // Unscheduled bytes delayed the granted bytes queued at the port. An idle port means that granted
  // bytes wait at busy senders; they count as unscheduled when they arrive. On a path that
  // holds about as much as the port buffer, grants in their place could overflow it.
  const bool is_short_path = context_.now + 2 * GetRtt().GetBase() < latest_time;
  const Duration refund = is_short_path ? idle_time : Duration::zero();
  port_idle_time_ =
      std::clamp(port_idle_time_ + unscheduled_work - refund, context_.now, latest_time);
}

void Ingress::Poll(double memory_use, bool can_write_blobs) {
  UpdatePacer();
  planner_.PlanIfDue();
  pacer_timer_.Stop();
  if (planner_.GetCoflows().empty()) return bulk_rtt_.reset();
  Limits limits = ComputeLimits();
  burst_limit_.Advance(context_.now,
                       limits.is_burst_limited && meter_.GetUsableShare() < kMinUsableShare);
  limits.memory_use = memory_use;
  limits.can_write_blobs = can_write_blobs;
  if (context_.policy.GetFlowOrder() == FlowOrder::kByCoflow) {
    ServeByCoflow(limits);
  } else {
    ServeByFlow(limits);
  }
}

void Ingress::ServeByCoflow(const Limits& limits) {
  for (const Lane lane :
       {Lane::kProtected, Lane::kDeadline, Lane::kDemoted, Lane::kBulk, Lane::kScavenger}) {
    for (PlannedCoflow* coflow : planner_.GetCoflows()) {
      // Beyond its share, protected bulk is ordinary bulk.
      const bool is_in_lane =
          coflow->lane == lane || (coflow->lane == Lane::kProtected && lane == Lane::kBulk);
      if (is_in_lane && !ServeCoflow(static_cast<InboundCoflow&>(*coflow), lane, limits)) return;
    }
  }
}

bool Ingress::IsCongestionControlled(const InboundFlow& flow) const {
  return flow.coflow.view != nullptr &&
         context_.UsesCongestionControl(flow.coflow.view->spec, flow.sender);
}

bool Ingress::ServeCoflow(InboundCoflow& coflow, Lane lane, const Limits& limits) {
  while (InboundFlow* flow = GetNextFlow(coflow, limits)) {
    if (lane == Lane::kProtected && !planner_.CheckProtectedShare()) return true;
    if (IsCongestionControlled(*flow) &&
        !planner_.GetCongestionControl(coflow).CheckRoom(context_.GetCongestionMode(lane))) {
      return true;
    }
    if (!Grant(*flow, lane, limits)) return false;
  }
  return PullFlows(coflow, lane, limits);
}

void Ingress::ServeByFlow(const Limits& limits) {
  const bool is_shortest_first = context_.policy.GetFlowOrder() == FlowOrder::kShortestFirst;
  const auto get_key = [&](const InboundFlow* flow) {
    return std::pair(flow->coflow.lane, is_shortest_first
                                            ? static_cast<int64_t>(flow->remaining_wire_bytes)
                                            : flow->data_time.time_since_epoch().count());
  };
  while (true) {
    InboundFlow* best = nullptr;
    for (PlannedCoflow* planned : planner_.GetCoflows()) {
      auto& coflow = static_cast<InboundCoflow&>(*planned);
      if (coflow.lane == Lane::kBlocked || coflow.grant_queue.empty()) continue;
      if (is_shortest_first) {
        std::iter_swap(coflow.grant_queue.begin(),
                       std::ranges::min_element(coflow.grant_queue, {}, get_key));
      }
      InboundFlow* flow = GetNextFlow(coflow, limits);
      if (flow != nullptr && (best == nullptr || get_key(flow) < get_key(best))) best = flow;
    }
    if (best == nullptr || !Grant(*best, best->coflow.lane, limits)) return;
  }
}

void Ingress::Uncharge(WindowCharge& charge, uint64_t size) {
  charge.size -= size;
  (charge.is_background ? background_size_ : foreground_size_) -= size;
}

bool Ingress::TryCharge(WindowCharge& charge, uint64_t size, Lane lane, const Limits& limits) {
  const bool is_background = IsBackground(lane);
  const uint64_t used_size =
      foreground_size_ +
      (is_background ? background_size_ : std::min(background_size_, limits.window_size / 3));
  if (used_size > 0 &&
      used_size + size > (is_background ? limits.background_window_size : limits.window_size)) {
    if (!is_background) meter_.NoteBacklog();
    return false;
  }
  const Duration work = GetPayloadTime(size);
  const Time grant_time =
      port_idle_time_ + work -
      GetPortTime(is_background ? limits.queue_size * 3 / 4 : limits.queue_size);
  if (grant_time > context_.now && port_idle_time_ > context_.now) {
    if (!is_background) meter_.NoteBacklog();
    // Waking for a quarter of the queue at a time lets grants share wake-ups.
    pacer_timer_.Set(std::max(std::min(grant_time, port_idle_time_),
                              port_idle_time_ - GetPortTime(limits.queue_size * 3 / 4)));
    return false;
  }
  port_idle_time_ = std::max(port_idle_time_, context_.now) + work;
  if (lane == Lane::kProtected) planner_.ChargeProtectedShare(work);
  if (!is_background) {
    foreground_time_ = context_.now;
    bulk_rtt_.reset();
  }
  const uint64_t charged_size = charge.size + size;
  Uncharge(charge, charge.size);
  charge = {charged_size, is_background};
  (is_background ? background_size_ : foreground_size_) += charged_size;
  return true;
}

uint64_t Ingress::ComputeFlowLimit(const InboundFlow& flow, uint64_t window_size,
                                   const Limits& limits) const {
  const InboundCoflow& coflow = flow.coflow;
  const CoflowSpec& spec = coflow.view->spec;
  const auto divide = [&](uint64_t size, uint32_t max_flow_count) {
    return std::min(limits.flow_size,
                    size / std::clamp(coflow.unreceived_count, 1U, max_flow_count));
  };
  if (!IsBulk(spec)) return divide(window_size, context_.options.transport.overcommit_flow_count);
  const uint64_t bulk_limit = divide(window_size, 2);
  if (!HasSeveralReceivers(spec)) return bulk_limit;
  // The senders also serve other receivers. With little more than its share of the path, a flow
  // whose sender is busy leaves the next grants to other flows. See journal/shuffle-grants.md.
  const uint64_t share = divide(std::min(window_size, limits.flow_size * 3 / 2), kShuffleFlowCount);
  // But the shuffle ends with its last flow, so one that lags gets enough for a slow sender.
  const double lag = static_cast<double>(flow.remaining_wire_bytes) * coflow.unreceived_count /
                         std::max<uint64_t>(coflow.remaining_wire_bytes, 1) -
                     1;
  return std::min<uint64_t>(bulk_limit,
                            std::max(share, kMinShuffleDatagrams * context_.options.mtu) *
                                std::clamp(1 + kLagGain * lag, 1.0, kMaxLagFactor));
}

bool Ingress::Grant(InboundFlow& flow, Lane lane, const Limits& limits) {
  InboundCoflow& coflow = flow.coflow;
  const bool is_background = IsBackground(lane);
  const uint64_t capacity = GetDataCapacity(context_.GetMaxPlaintextSize(), flow.id, flow.size);
  const uint64_t window_size = is_background ? limits.background_window_size : limits.window_size;
  const uint64_t flow_limit = std::max(2 * capacity, ComputeFlowLimit(flow, window_size, limits));
  const uint64_t quantum =
      context_.policy.GetFlowOrder() == FlowOrder::kRoundRobin
          ? capacity
          : std::max(capacity, std::min({flow_limit, limits.queue_size / 2, window_size / 2}) /
                                   capacity * capacity);
  const uint64_t outstanding_size = flow.GetOutstandingSize();
  const bool is_resend = flow.needs_resend;
  uint64_t size = std::min(flow.size - flow.granted_size, quantum);
  LostRanges lost_ranges;
  if (is_resend) {
    lost_ranges = FindLostRanges(flow, quantum);
    size = 0;
    for (const Range range : lost_ranges) size += range.end - range.begin;
  } else if (size + outstanding_size > flow_limit) {
    size = std::min(size, std::max(capacity, (flow_limit - std::min(flow_limit, outstanding_size)) /
                                                 capacity * capacity));
  }

  const bool is_pacer_empty = port_idle_time_ <= context_.now + GetRtt().GetBase() / 4;
  if (!TryCharge(flow.charge, size, lane, limits)) return false;
  burst_limit_.NoteGrant(size, is_resend);

  coflow.grant_queue.pop_front();
  flow.is_queued = false;
  flow.was_granted = true;
  if (outstanding_size == 0 || is_resend) {
    flow.data_time = flow.advance_time = context_.now;
  }
  // A grant measures the path only if it meets an empty pacer, and no queue at a shuffle's sender.
  // A bulk flow always has bytes outstanding, so a port with nothing else samples it all the same.
  const bool is_representative =
      is_background
          ? IsBulk(coflow.view->spec) && context_.now >= foreground_time_ + kForegroundMemory
          : outstanding_size == 0 || !HasSeveralReceivers(coflow.view->spec);
  if (is_pacer_empty && is_representative && !flow.sample && !is_resend &&
      flow.sender != context_.options.host) {
    flow.sample = {flow.granted_size, context_.now};
    if (is_background && !bulk_rtt_) bulk_rtt_ = context_.rtt;
  }
  if (IsCongestionControlled(flow)) {
    CongestionControl& congestion = planner_.GetCongestionControl(coflow);
    // Bytes after the last one that arrived may only be waiting at their sender.
    if (!lost_ranges.empty() && lost_ranges.back().end < flow.reassembly.GetRanges().GetEnd()) {
      congestion.NoteLoss(size);
    }
    if (const auto ping = congestion.AddBytes(context_.GetCongestionMode(lane), size)) {
      transmitter_.Post(flow.sender, *ping);
    }
  }
  if (is_resend) {
    for (const Range range : lost_ranges) {
      PostGrant(flow, range, lane);
      flow.resend_range.begin = range.end;
    }
    flow.needs_resend = !FindLostRanges(flow, 1).empty();
    flow.is_probed = true;
  } else {
    PostGrant(flow, {flow.granted_size, flow.granted_size + size}, lane);
    flow.granted_size += size;
  }
  flow.refill_size = flow_limit - std::min(quantum, flow_limit / 2);
  if (!flow.retry.IsRunning())
    flow.retry.Start(flow.sender, GetStallTimeout(flow.charge), Urgency::kUrgent);
  Enqueue(flow);
  return true;
}

void Ingress::PostGrant(InboundFlow& flow, Range range, Lane lane) {
  if (range.begin == range.end) return;
  const InboundCoflow& coflow = flow.coflow;
  ++context_.metrics.grants_sent;
  flow.needs_receipt = flow.needs_acknowledgement = false;
  transmitter_.Post(flow.sender, GrantFrame{coflow.key, flow.id, range, lane, coflow.outcome,
                                            coflow.view->deadline - context_.now});
}

}  // namespace coflow
