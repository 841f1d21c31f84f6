#include "core/port/ingress.h"

#include <cmath>

#include "core/status/notice_time.h"

namespace coflow {
namespace {

// Bounds the reassembly buffers behind a hole.
constexpr uint64_t kMaxSpanBytes = 8 << 20;
// Demotion is final, so unannounced sizes are estimated this many standard errors below the mean.
constexpr double kEstimateMargin = 0.5;
constexpr size_t kMinEstimateSamples = 10;
constexpr size_t kMinSmallFlowSamples = 4;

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

Duration Ingress::GetPayloadTime(uint64_t size) const {
  return GetPortTime(GetWireBytes(context_.GetMaxPlaintextSize(), size));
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
  if (flow.size <= kMaxPulledFlowBytes) {
    ++coflow.small_count;
    coflow.small_wire_bytes += wire_bytes;
  }
  NotePullAnswer(flow);
  if (coflow.IsAccepting()) planner_.Add(coflow);
}

void Ingress::RemoveCoflow(InboundCoflow& coflow) {
  planner_.Remove(coflow);
  Uncharge(coflow.pull_charge, coflow.pull_charge.size);
  coflow.pulled_count = 0;
  coflow.pull_timer.Stop();
}

void Ingress::RemoveFlow(InboundFlow& flow) {
  InboundCoflow& coflow = flow.coflow;
  Uncharge(flow.charge, flow.charge.size);
  if (flow.is_queued) std::erase(coflow.grant_queue, &flow);
  const uint64_t wire_bytes = GetWireBytes(context_.GetMaxPlaintextSize(), flow.size);
  coflow.total_wire_bytes -= wire_bytes;
  coflow.squared_wire_bytes -= std::pow(static_cast<double>(wire_bytes), 2);
  coflow.remaining_wire_bytes -= flow.remaining_wire_bytes;
  coflow.unreceived_count -= flow.remaining_wire_bytes > 0;
}

void Ingress::RestartFlow(InboundFlow& flow, uint64_t unscheduled_size) {
  Uncharge(flow.charge, flow.charge.size);
  UpdateRemainingBytes(flow);
  flow.granted_size = std::max(flow.granted_size, flow.reassembly.GetReceivedSize());
  flow.needs_resend = flow.GetOutstandingSize() > 0;
  flow.resend_range = {0, flow.granted_size};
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
    RemoveCoflow(coflow);
  }
  if (coflow.view == nullptr || !coflow.outcome.IsFailure(coflow.view->spec)) return;
  for (auto& [id, flow] : coflow.flows) {
    Uncharge(flow->charge, flow->charge.size);
    flow->retry.Stop();
    flow->is_queued = false;
  }
  coflow.grant_queue.clear();
}

// Enough flows to cover the path and a busy sender. A restart loses the unsynced bytes of all of
// them, which a slow port takes long to receive again. See journal/bulk-after-faults.md.
size_t Ingress::GetBulkWorkingSetSize() const {
  constexpr Duration kSenderDelay = 400us;
  constexpr uint64_t kBytesPerFlow = 6000;
  return std::clamp<size_t>((GetRtt().GetBase() + kSenderDelay) / GetPortTime(kBytesPerFlow), 3,
                            16);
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
  // Flows advance together, so that the port never depends on a few senders. Bulk flows do so in
  // sets, which bounds the buffers and what a restart loses.
  InboundCoflow& coflow = flow.coflow;
  auto& queue = coflow.grant_queue;
  size_t index = queue.size();
  if (context_.policy.GetFlowOrder() == FlowOrder::kByCoflow) {
    const CoflowSpec* spec = coflow.view == nullptr ? nullptr : &coflow.view->spec;
    const bool is_bulk = flow.size > kMaxLoggedFlowBytes && spec != nullptr && IsBulk(*spec);
    // A random first position keeps the receivers of a shuffle from choosing the same senders.
    if (!flow.was_granted && (is_bulk || spec == nullptr || HasSeveralReceivers(*spec))) {
      index = context_.random() % (index + 1);
    } else if (is_bulk) {
      index = std::min(index, GetBulkWorkingSetSize());
    }
  }
  queue.insert(queue.begin() + index, &flow);
}

void Ingress::NoteDatagram(size_t plaintext_size) {
  const Duration work = GetPortTime(plaintext_size + kDatagramOverheadBytes);
  unscheduled_work_ += work;
  arrival_clock_ += work;
}

void Ingress::NoteData(InboundFlow& flow, uint64_t new_size, bool has_advanced) {
  const uint64_t charged_size = std::min(new_size, flow.charge.size);
  Uncharge(flow.charge, charged_size);
  if (flow.sender != context_.options.host) {
    unscheduled_work_ -= GetPayloadTime(charged_size);
    // Granted bytes that come late delay the pacer, but they are part of the plan.
    if (flow.was_granted && new_size > charged_size)
      planner_.NoteOverhead(-GetPayloadTime(new_size - charged_size));
  }
  if (flow.sample && flow.reassembly.GetReceivedSize() > flow.sample->offset) {
    const Duration rtt = context_.now - flow.sample->time;
    if (!IsCongestionControlled(flow)) {
      context_.rtt.AddSample(rtt);
    } else if (bulk_rtt_) {
      bulk_rtt_->AddSample(rtt);
    }
    flow.sample.reset();
  }
  flow.data_time = context_.now;
  if (has_advanced) flow.advance_time = context_.now;
  flow.is_stalled = false;
  flow.has_answered_probe |= std::exchange(flow.is_probed, false);
  UpdateRemainingBytes(flow);
  planner_.NoteProgress();
  if (flow.GetOutstandingSize() == 0) {
    Uncharge(flow.charge, flow.charge.size);
    flow.retry.Stop();
    flow.needs_resend = flow.has_answered_probe = false;
  } else if (flow.retry.GetAttemptCount() > 0) {
    flow.retry.Start(flow.sender, GetStallTimeout(flow.charge), Urgency::kUrgent);
  }
  if (!flow.IsReceived()) {
    Enqueue(flow);
  } else if (flow.coflow.unreceived_count == 0 &&
             flow.coflow.flows.size() >= flow.coflow.list.size()) {
    RemoveCoflow(flow.coflow);
  }
}

// The mean size of the flows that have not announced themselves, less `margin` standard errors.
uint64_t Ingress::EstimateFlowWireBytes(const InboundCoflow& coflow, double margin) const {
  const size_t sample_count = coflow.flows.size();
  if (sample_count < kMinEstimateSamples) return kDatagramOverheadBytes;
  double mean = static_cast<double>(coflow.total_wire_bytes) / sample_count;
  const double variance = std::max(0.0, coflow.squared_wire_bytes / sample_count - mean * mean);
  const double relative_error =
      std::sqrt(variance / (sample_count - 1) + variance / (coflow.list.size() - sample_count)) /
      std::max(mean, 1.0);
  // Where flows are pulled, the large ones all announce themselves, and so are over-represented.
  if (context_.UsesPulls(coflow.view->spec, context_.options.host)) {
    if (coflow.small_count >= kMinSmallFlowSamples) {
      mean = static_cast<double>(coflow.small_wire_bytes) / coflow.small_count;
    } else if (sample_count < 2 * context_.options.transport.sampled_flow_count) {
      return kDatagramOverheadBytes;
    }
  }
  return std::max<double>(kDatagramOverheadBytes, mean * (1 - margin * relative_error));
}

PortJob Ingress::DescribeJob(PlannedCoflow& planned) {
  const auto& coflow = static_cast<InboundCoflow&>(planned);
  const size_t announced_count = coflow.flows.size();
  const uint64_t estimated_bytes =
      announced_count < coflow.list.size()
          ? EstimateFlowWireBytes(coflow, kEstimateMargin) * (coflow.list.size() - announced_count)
          : 0;
  const CoflowView& view = *coflow.view;
  context_.NoteFlow(view.spec);
  PortJob job{.key = coflow.key,
              .spec = &view.spec,
              .deadline = view.deadline - context_.GetCompletionDelay(view.spec),
              .decision_deadline = GetLastProposalTime(context_, view.spec, view.deadline),
              .flow_count = static_cast<uint32_t>(coflow.list.size()),
              .total_work = GetPortTime(coflow.total_wire_bytes + estimated_bytes),
              .remaining_work = GetPortTime(coflow.remaining_wire_bytes + estimated_bytes),
              .announced_work = GetPortTime(coflow.remaining_wire_bytes),
              .status = coflow.outcome.decision};
  // Flows before pull_index that are neither announced nor awaited have missed their pull.
  const size_t unpulled_count =
      HasUnpulledFlows(coflow) ? coflow.list.size() - coflow.pull_index : 0;
  job.has_silent_peers =
      announced_count + unpulled_count + coflow.pulled_count < coflow.list.size() ||
      announced_count == 0;
  if (context_.now >= job.decision_deadline && job.status == Status::kPending) {
    job.has_silent_peers |= std::ranges::any_of(
        coflow.flows, [](const auto& entry) { return entry.second->is_probed; });
  }
  job.available_share = meter_.GetUsableShare();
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

}  // namespace coflow
