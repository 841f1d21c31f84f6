#include "protocol/ingress.h"

#include <cmath>

namespace coflow {
namespace {

// The pacer's standing queue delays a more urgent coflow, so it is as short as the wake-ups allow,
// but long enough for grants of several datagrams.
constexpr uint64_t kMinQueueDatagrams = 12;
constexpr Duration kMaxQueueTime = 4ms;
// Bounds the reassembly buffers behind a hole.
constexpr uint64_t kMaxSpanBytes = 8 << 20;
constexpr size_t kMaxResendRanges = 32;
// Lower queues share the port buffer, so they get less of it for this long after deadline traffic.
constexpr Duration kForegroundMemory = 100ms;
// Demotion is final, so unannounced sizes are estimated this many standard errors below the mean.
constexpr double kEstimateMargin = 1;
constexpr size_t kMinEstimateSamples = 4;

bool IsBackground(Lane lane) { return lane > Lane::kDeadline; }

}  // namespace

Ingress::Ingress(Context& context, Transmitter& transmitter, Follower& follower)
    : context_(context),
      transmitter_(transmitter),
      follower_(follower),
      planner_(context, PortSide::kIngress, *this),
      pacer_timer_(context.timers, [] {}) {}

Duration Ingress::GetPortTime(uint64_t wire_bytes) const {
  const Duration link_time = context_.GetWireTime(wire_bytes);
  const double limit_mbps = context_.options.ingress_limit_mbps;
  return limit_mbps > 0 ? std::max(link_time, ComputeWireTime(wire_bytes, limit_mbps)) : link_time;
}

void Ingress::UpdateRemainingBytes(InboundFlow& flow) {
  InboundCoflow& coflow = flow.coflow;
  const uint64_t wire_bytes =
      GetWireBytes(context_.GetMaxPlaintextSize(), flow.size - flow.reassembly.GetReceivedSize());
  coflow.remaining_wire_bytes += wire_bytes - flow.remaining_wire_bytes;
  coflow.unreceived_count += int{wire_bytes > 0} - int{flow.remaining_wire_bytes > 0};
  flow.remaining_wire_bytes = wire_bytes;
}

void Ingress::AddFlow(InboundFlow& flow) {
  InboundCoflow& coflow = flow.coflow;
  const uint64_t wire_bytes = GetWireBytes(context_.GetMaxPlaintextSize(), flow.size);
  coflow.total_wire_bytes += wire_bytes;
  coflow.squared_wire_bytes += std::pow(static_cast<double>(wire_bytes), 2);
  UpdateRemainingBytes(flow);
  if (coflow.IsAccepting()) planner_.Add(coflow);
}

void Ingress::RemoveFlow(InboundFlow& flow) {
  InboundCoflow& coflow = flow.coflow;
  Uncharge(flow, flow.charged_size);
  if (flow.is_queued) std::erase(coflow.grant_queue, &flow);
  const uint64_t wire_bytes = GetWireBytes(context_.GetMaxPlaintextSize(), flow.size);
  coflow.total_wire_bytes -= wire_bytes;
  coflow.squared_wire_bytes -= std::pow(static_cast<double>(wire_bytes), 2);
  coflow.remaining_wire_bytes -= flow.remaining_wire_bytes;
  coflow.unreceived_count -= flow.remaining_wire_bytes > 0;
}

void Ingress::RestartFlow(InboundFlow& flow, uint64_t unscheduled_size) {
  Uncharge(flow, flow.charged_size);
  UpdateRemainingBytes(flow);
  flow.granted_size = std::max(flow.granted_size, flow.reassembly.GetReceivedSize());
  flow.needs_resend = flow.GetOutstandingSize() > 0;
  flow.granted_size = std::max(flow.granted_size, unscheduled_size);
  flow.is_stalled = flow.is_probed = flow.has_answered_probe = false;
  flow.data_time = flow.advance_time = context_.now;
  flow.retry.Stop();
  if (flow.IsReceived() || !flow.is_offered) return;
  if (flow.coflow.IsAccepting()) planner_.Add(flow.coflow);
  flow.refill_size = flow.GetOutstandingSize();
  Enqueue(flow);
  if (flow.GetOutstandingSize() > 0) {
    flow.retry.Start(flow.sender, context_.GetRetransmissionTimeout(), Urgency::kUrgent);
  }
}

void Ingress::UpdateCoflow(InboundCoflow& coflow) {
  const bool has_work =
      coflow.unreceived_count > 0 || (coflow.has_list && coflow.flows.size() < coflow.list.size());
  if (coflow.IsAccepting() && has_work) {
    planner_.Add(coflow);
  } else {
    planner_.Remove(coflow);
  }
  if (coflow.view == nullptr || !coflow.outcome.IsFailure(coflow.view->spec)) return;
  for (auto& [id, flow] : coflow.flows) {
    Uncharge(*flow, flow->charged_size);
    flow->retry.Stop();
    flow->is_queued = false;
  }
  coflow.grant_queue.clear();
}

void Ingress::Enqueue(InboundFlow& flow) {
  const bool can_take_more =
      flow.granted_size < flow.size && flow.GetOutstandingSize() <= flow.refill_size &&
      flow.granted_size - flow.reassembly.GetRanges().GetPrefixLength() < kMaxSpanBytes;
  if (flow.is_queued || !flow.is_offered || flow.is_stalled ||
      !(can_take_more || flow.needs_resend)) {
    return;
  }
  flow.is_queued = true;
  // Bulk flows finish a few at a time, which bounds buffers and open files. Others advance
  // together, so that the end of the coflow does not depend on a few senders.
  const InboundCoflow& coflow = flow.coflow;
  if (flow.reassembly.GetReceivedSize() > kMaxLoggedFlowBytes / 16 && coflow.view != nullptr &&
      IsBulk(coflow.view->spec) && context_.policy.GetFlowOrder() == FlowOrder::kByCoflow) {
    flow.coflow.grant_queue.push_front(&flow);
  } else {
    flow.coflow.grant_queue.push_back(&flow);
  }
}

void Ingress::Uncharge(InboundFlow& flow, uint64_t size) {
  flow.charged_size -= size;
  (flow.is_background ? background_size_ : foreground_size_) -= size;
}

void Ingress::NoteDatagram(size_t plaintext_size) {
  unscheduled_wire_bytes_ += plaintext_size + kDatagramOverheadBytes;
}

void Ingress::NoteData(InboundFlow& flow, uint64_t new_size, bool has_advanced) {
  const uint64_t charged_size = std::min(new_size, flow.charged_size);
  Uncharge(flow, charged_size);
  if (flow.sender != context_.options.host) {
    unscheduled_wire_bytes_ -= GetWireBytes(context_.GetMaxPlaintextSize(), charged_size);
  }
  if (flow.sample && flow.reassembly.GetReceivedSize() > flow.sample->offset) {
    context_.rtt.AddSample(context_.now - flow.sample->time);
    flow.sample.reset();
  }
  flow.data_time = context_.now;
  if (has_advanced) flow.advance_time = context_.now;
  flow.is_stalled = false;
  flow.has_answered_probe |= std::exchange(flow.is_probed, false);
  UpdateRemainingBytes(flow);
  planner_.NoteProgress();
  if (flow.GetOutstandingSize() == 0) {
    Uncharge(flow, flow.charged_size);
    flow.retry.Stop();
    flow.needs_resend = flow.has_answered_probe = false;
  } else if (flow.retry.GetAttemptCount() > 0) {
    flow.retry.Start(flow.sender, GetStallTimeout(flow), Urgency::kUrgent);
  }
  if (!flow.IsReceived()) {
    Enqueue(flow);
  } else if (flow.coflow.unreceived_count == 0 &&
             flow.coflow.flows.size() >= flow.coflow.list.size()) {
    planner_.Remove(flow.coflow);
  }
}

Duration Ingress::GetStallTimeout(const InboundFlow& flow) const {
  const Duration timeout = std::max(2 * context_.rtt.GetBase(), context_.rtt.GetSmoothed()) +
                           GetPortTime(ComputeLimits().queue_size * 3 / 2);
  return flow.is_background ? 2 * timeout : timeout;
}

void Ingress::HandleFlowTimeout(InboundFlow& flow) {
  InboundCoflow& coflow = flow.coflow;
  if (!coflow.IsAccepting()) return;
  const Duration stall_timeout = GetStallTimeout(flow);
  // A low queue can hold bytes for long without losing them, and so can a sender that has many
  // receivers and decides their order itself.
  const bool may_be_queued = IsBackground(coflow.lane) || coflow.is_sent_by_lead;
  const Duration loss_timeout =
      stall_timeout + context_.GetRetransmissionTimeout() * (may_be_queued ? 4 : 1);
  const Time stall_time = flow.data_time + stall_timeout;
  const Time loss_time = flow.advance_time + loss_timeout;
  if (context_.now >= stall_time) {
    Uncharge(flow, flow.charged_size);
    flow.is_stalled = true;
    flow.sample.reset();
  }
  if (context_.now < loss_time) {
    const Time time = flow.is_stalled ? loss_time : std::min(stall_time, loss_time);
    flow.retry.Start(flow.sender, time - context_.now,
                     IsBulk(coflow.view->spec) ? Urgency::kBackground : Urgency::kUrgent);
    return;
  }
  ++context_.metrics.resend_requests_sent;
  if (flow.data_time > flow.advance_time || flow.has_answered_probe) {
    // Later bytes arrived, so the missing ones are lost: they are granted again in their turn.
    // No timer runs until then, so a charge that stayed could block the window forever.
    Uncharge(flow, flow.charged_size);
    flow.is_stalled = flow.has_answered_probe = false;
    flow.needs_resend = true;
    flow.sample.reset();
    flow.retry.Stop();
    Enqueue(flow);
    return;
  }
  // The sender may only be busy or cut off: one datagram tests that without risking an incast.
  const Range gap = flow.reassembly.GetRanges().FindGap(0, flow.granted_size);
  const size_t capacity = GetDataCapacity(context_.GetMaxPlaintextSize(), flow.id, flow.size);
  flow.is_probed = true;
  PostGrant(flow, {gap.begin, std::min(gap.end, gap.begin + capacity)},
            std::min(coflow.lane, Lane::kScavenger));
}

PortJob Ingress::DescribeJob(PlannedCoflow& planned) {
  const auto& coflow = static_cast<InboundCoflow&>(planned);
  const size_t sample_count = coflow.flows.size();
  uint64_t estimated_bytes = 0;
  if (sample_count < coflow.list.size()) {
    double flow_bytes = kDatagramOverheadBytes;
    if (sample_count >= kMinEstimateSamples) {
      const double mean = static_cast<double>(coflow.total_wire_bytes) / sample_count;
      const double variance = std::max(0.0, coflow.squared_wire_bytes / sample_count - mean * mean);
      const size_t unannounced_count = coflow.list.size() - sample_count;
      const double error = std::sqrt(variance / (sample_count - 1) + variance / unannounced_count);
      flow_bytes = std::max(flow_bytes, mean - kEstimateMargin * error);
    }
    estimated_bytes = static_cast<uint64_t>(flow_bytes * (coflow.list.size() - sample_count));
  }
  const CoflowView& view = *coflow.view;
  PortJob job{.key = coflow.key,
              .spec = &view.spec,
              .deadline = view.deadline - context_.GetCompletionDelay(view.spec),
              .total_work = GetPortTime(coflow.total_wire_bytes + estimated_bytes),
              .remaining_work = GetPortTime(coflow.remaining_wire_bytes + estimated_bytes),
              .announced_work = GetPortTime(coflow.remaining_wire_bytes),
              .status = coflow.outcome.decision};
  if (coflow.outcome.HasEnded() || coflow.outcome.is_orphaned) job.status = Status::kDemoted;
  return job;
}

void Ingress::ApplyJob(PlannedCoflow& planned, const PortJob& job) {
  auto& coflow = static_cast<InboundCoflow&>(planned);
  coflow.lane = coflow.IsRecovering() ? Lane::kDemoted : job.lane;
  coflow.order = job.order;
  CoflowView& view = *coflow.view;
  if (job.status != Status::kPending) return;
  if (job.propose_demotion && !view.state.proposal) {
    follower_.ProposeDemotion(view, planner_.ExplainDemotion(job));
  } else if (job.propose_admission && !view.state.is_ingress_ready &&
             (!coflow.is_sent_by_lead || IsBulk(view.spec))) {
    view.state.is_ingress_ready = true;
    follower_.Publish(view, Follower::Delivery::kLazy);
  }
}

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
          std::min(socket_size, size + get_bytes(context_.rtt.GetUpperBound()));
      return {size, window_size, window_size, window_size};
    }
  }
  const uint64_t path_size = get_bytes(context_.rtt.GetBase());
  const uint64_t window_size = std::min(path_size + excess_size, socket_size);
  const uint64_t queue_size =
      std::min(std::max<uint64_t>(wake_up_size, kMinQueueDatagrams * options.mtu), excess_size);
  return {.queue_size = queue_size,
          .flow_size = std::min(path_size + queue_size, window_size),
          .window_size = window_size,
          .background_window_size =
              is_shared ? std::max({minimum, buffer_size / 3, window_size / 3}) : window_size};
}

InboundFlow* Ingress::GetNextFlow(InboundCoflow& coflow, const Limits& limits) {
  auto& queue = coflow.grant_queue;
  for (size_t skipped_count = 0; skipped_count < queue.size();) {
    InboundFlow* flow = queue.front();
    if (!flow->is_offered || flow->is_stalled ||
        (flow->granted_size == flow->size && !flow->needs_resend)) {
      flow->is_queued = false;
      queue.pop_front();
    } else if (flow->size > kMaxLoggedFlowBytes && !limits.can_write_blobs) {
      return nullptr;
    } else if (!limits.can_buffer && flow->granted_size == 0) {
      queue.pop_front();
      queue.push_back(flow);
      ++skipped_count;
    } else {
      return flow;
    }
  }
  return nullptr;
}

InboundFlow* Ingress::SelectFlow(size_t& first_index, const Limits& limits) {
  const std::vector<PlannedCoflow*>& coflows = planner_.GetCoflows();
  const FlowOrder flow_order = context_.policy.GetFlowOrder();
  const auto get_key = [&](const InboundFlow* flow) {
    return flow_order == FlowOrder::kShortestFirst
               ? static_cast<int64_t>(flow->remaining_wire_bytes)
               : flow->data_time.time_since_epoch().count();
  };
  InboundFlow* best = nullptr;
  for (size_t index = first_index; index < coflows.size(); ++index) {
    auto& coflow = static_cast<InboundCoflow&>(*coflows[index]);
    if (coflow.lane == Lane::kBlocked || (best != nullptr && coflow.lane != best->coflow.lane))
      break;
    if (coflow.lane == Lane::kProtected) continue;
    if (flow_order == FlowOrder::kShortestFirst && !coflow.grant_queue.empty()) {
      std::iter_swap(coflow.grant_queue.begin(),
                     std::ranges::min_element(coflow.grant_queue, {}, get_key));
    }
    InboundFlow* flow = GetNextFlow(coflow, limits);
    if (flow == nullptr) continue;
    if (flow_order == FlowOrder::kByCoflow) {
      first_index = index;
      return flow;
    }
    if (best == nullptr || get_key(flow) < get_key(best)) best = flow;
  }
  return best;
}

void Ingress::Poll(bool can_buffer, bool can_write_blobs) {
  if (unscheduled_wire_bytes_ > 0) {
    // These bytes have already passed the port; they delayed the granted bytes queued there.
    const Time limit = context_.now + GetPortTime(context_.options.port_buffer_bytes);
    const Duration delay = GetPortTime(unscheduled_wire_bytes_);
    if (GetChargedSize() > 0) {
      port_idle_time_ = std::min(std::max(port_idle_time_ + delay, context_.now), limit);
    }
  }
  unscheduled_wire_bytes_ = 0;
  planner_.PlanIfDue();
  pacer_timer_.Stop();
  if (planner_.GetCoflows().empty()) return;
  Limits limits = ComputeLimits();
  limits.can_buffer = can_buffer;
  limits.can_write_blobs = can_write_blobs;

  const auto grant_protected = [&](Lane lane) {
    for (PlannedCoflow* planned : planner_.GetCoflows()) {
      if (planned->lane != Lane::kProtected) continue;
      while (InboundFlow* flow = GetNextFlow(static_cast<InboundCoflow&>(*planned), limits)) {
        if (lane == Lane::kProtected && !planner_.CheckProtectedShare()) return true;
        if (!Grant(*flow, lane, limits)) return false;
      }
    }
    return true;
  };
  if (!grant_protected(Lane::kProtected)) return;
  size_t first_index = 0;
  bool has_passed_bulk = false;
  while (InboundFlow* flow = SelectFlow(first_index, limits)) {
    if (flow->coflow.lane >= Lane::kBulk && !std::exchange(has_passed_bulk, true) &&
        !grant_protected(Lane::kBulk)) {
      return;
    }
    if (!Grant(*flow, flow->coflow.lane, limits)) return;
  }
  grant_protected(Lane::kBulk);
}

bool Ingress::Grant(InboundFlow& flow, Lane lane, const Limits& limits) {
  InboundCoflow& coflow = flow.coflow;
  const bool is_background = IsBackground(lane);
  const uint64_t capacity = GetDataCapacity(context_.GetMaxPlaintextSize(), flow.id, flow.size);
  const uint64_t window_size = is_background ? limits.background_window_size : limits.window_size;
  const uint32_t sharing_count =
      std::clamp(coflow.unreceived_count, 1U,
                 IsBulk(coflow.view->spec) ? 2U : context_.options.transport.overcommit_flow_count);
  const uint64_t flow_limit =
      std::max(2 * capacity, std::min(window_size / sharing_count, limits.flow_size));
  const uint64_t quantum =
      context_.policy.GetFlowOrder() == FlowOrder::kRoundRobin
          ? capacity
          : std::max(capacity, std::min({flow_limit, limits.queue_size / 2, window_size / 2}) /
                                   capacity * capacity);
  const uint64_t outstanding_size = flow.GetOutstandingSize();
  uint64_t size =
      std::min(flow.needs_resend ? outstanding_size : flow.size - flow.granted_size, quantum);
  if (!flow.needs_resend && size + outstanding_size > flow_limit) {
    size = std::min(size, std::max(capacity, (flow_limit - std::min(flow_limit, outstanding_size)) /
                                                 capacity * capacity));
  }

  const uint64_t used_size =
      foreground_size_ +
      (is_background ? background_size_ : std::min(background_size_, limits.window_size / 3));
  if (used_size > 0 && used_size + size > window_size) return false;
  const Duration work = GetPortTime(GetWireBytes(context_.GetMaxPlaintextSize(), size));
  const Time grant_time =
      port_idle_time_ + work -
      GetPortTime(is_background ? limits.queue_size * 3 / 4 : limits.queue_size);
  if (grant_time > context_.now && port_idle_time_ > context_.now) {
    // Waking for a quarter of the queue at a time lets grants share wake-ups.
    pacer_timer_.Set(std::max(std::min(grant_time, port_idle_time_),
                              port_idle_time_ - GetPortTime(limits.queue_size * 3 / 4)));
    return false;
  }

  coflow.grant_queue.pop_front();
  flow.is_queued = false;
  if (outstanding_size == 0 || flow.needs_resend) {
    flow.data_time = flow.advance_time = context_.now;
  }
  // Only a grant that meets an empty pacer measures the path.
  if (!flow.sample && !flow.needs_resend && flow.sender != context_.options.host &&
      port_idle_time_ <= context_.now + context_.rtt.GetBase() / 4) {
    flow.sample = {flow.granted_size, context_.now};
  }
  port_idle_time_ = std::max(port_idle_time_, context_.now) + work;
  if (lane == Lane::kProtected) planner_.ChargeProtectedShare(work);
  if (!is_background) foreground_time_ = context_.now;
  const uint64_t charged_size = flow.needs_resend ? size : flow.charged_size + size;
  Uncharge(flow, flow.charged_size);
  flow.is_background = is_background;
  flow.charged_size = charged_size;
  (is_background ? background_size_ : foreground_size_) += charged_size;

  if (std::exchange(flow.needs_resend, false)) {
    Range gap;
    for (size_t count = 0; count < kMaxResendRanges && size > 0; ++count) {
      gap = flow.reassembly.GetRanges().FindGap(gap.end, flow.granted_size);
      gap.end = std::min(gap.end, gap.begin + size);
      size -= gap.end - gap.begin;
      PostGrant(flow, gap, lane);
    }
    flow.is_probed = true;
  } else {
    PostGrant(flow, {flow.granted_size, flow.granted_size + size}, lane);
    flow.granted_size += size;
  }
  flow.refill_size = flow_limit - std::min(quantum, flow_limit / 2);
  if (!flow.retry.IsRunning())
    flow.retry.Start(flow.sender, GetStallTimeout(flow), Urgency::kUrgent);
  Enqueue(flow);
  return true;
}

void Ingress::PostGrant(InboundFlow& flow, Range range, Lane lane) {
  if (range.begin == range.end) return;
  const InboundCoflow& coflow = flow.coflow;
  ++context_.metrics.grants_sent;
  flow.needs_receipt = false;
  transmitter_.Post(flow.sender, GrantFrame{coflow.key, flow.id, range, lane, coflow.outcome,
                                            coflow.view->deadline - context_.now});
}

}  // namespace coflow
