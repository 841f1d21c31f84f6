#include "core/port/fabric_estimator.h"

namespace coflow {
namespace {

constexpr const PortTuning::Fabric& kFabric = kPortTuning.fabric;

uint64_t ComputeMinSpacing(const NodeOptions& options) {
  return std::max(
      std::min(options.port_buffer_bytes, options.socket_buffer_bytes) / kFabric.probes_per_buffer,
      kPortTuning.ingress.min_queue_datagrams * options.mtu);
}

// A probe travels in the measured queue in the direction of its port, and otherwise in the control
// queue.
void SendProbeFrame(Transmitter& transmitter, HostId peer, const QueueProbeFrame& frame) {
  const bool is_measured =
      frame.role == (frame.side == PortSide::kIngress ? ProbeRole::kResponse : ProbeRole::kRequest);
  transmitter.SendWithPayload(peer, is_measured ? frame.queue : kControlQueue, frame, {});
}

Duration ComputeBufferTime(const NodeOptions& options, double mbps) {
  return std::max(ComputeWireTime(options.port_buffer_bytes, mbps), kFabric.min_buffer_time);
}

}  // namespace

FabricEstimator::FabricEstimator(NodeServices& services, Transmitter& transmitter,
                                 const Peers& peers, const CpuMeter& cpu)
    : services_(services),
      transmitter_(transmitter),
      peers_(peers),
      cpu_(cpu),
      min_spacing_bytes_(ComputeMinSpacing(services.options)),
      base_rtt_(services.options.initial_rtt),
      withheld_timer_(services.timers, [this] { SendProbe(PortSide::kIngress, kQueryQueue); }),
      loss_limit_(services.now),
      demoted_window_bytes_(min_spacing_bytes_),
      demoted_response_timer_(services.timers,
                              [this] {
                                demoted_window_bytes_ = min_spacing_bytes_;
                                demoted_bytes_ = 0;
                              }),
      demoted_pause_timer_(services.timers, [] {}) {}

void FabricEstimator::NoteDatagrams(HostId sender, PortWork work) {
  const Time now = services_.now;
  last_sender_ = sender;
  received_bytes_ += work.wire_bytes;
  if (now - services_.socket_delay >= backlog_time_) {
    backlog_time_ = now;
    backlog_bytes_ = 0;
  }
  backlog_bytes_ += work.wire_bytes;
  if (backlog_bytes_ > services_.options.socket_buffer_bytes / 2) full_socket_time_ = now;
  if (loss_limit_.AddDatagrams(now, work.wire_bytes, work.datagram_count)) EndLossInterval();
}

double FabricEstimator::GetLinkMbps(PortSide side) const {
  const double link_mbps = services_.GetLinkMbps(services_.options.host);
  const double limit_mbps = side == PortSide::kIngress ? services_.options.ingress_limit_mbps : 0;
  return limit_mbps > 0 ? std::min(link_mbps, limit_mbps) : link_mbps;
}

std::optional<double> FabricEstimator::GetPathMbps(PortSide side) const {
  const std::optional<double> mbps = GetPort(side).rate.GetMbps();
  const std::optional<double> limit =
      side == PortSide::kIngress ? loss_limit_.GetMbps() : std::nullopt;
  return limit && !(mbps && *mbps < *limit) ? limit : mbps;
}

double FabricEstimator::ComputeMbps(PortSide side, double gain) const {
  double mbps = GetLinkMbps(side);
  if (const auto path_mbps = GetPort(side).rate.GetMbps()) mbps = std::min(mbps, *path_mbps * gain);
  if (side == PortSide::kEgress) return mbps;
  return std::min(mbps / shared_link_.GetSlowdown(services_.now),
                  loss_limit_.GetMbps().value_or(mbps));
}

// A responder is assumed to wake up about as late as this host does.
Duration FabricEstimator::GetMaxUnqueuedRtt() const {
  return Scale(base_rtt_.Get(), kFabric.unqueued_rtt_multiple) + 4 * services_.timer_lateness;
}

void FabricEstimator::SendProbe(PortSide side, uint8_t queue, std::optional<HostId> peer) {
  // A random host is seldom one of the port's busy peers, whose queues are not this port's.
  if (!peer) peer = peers_.ChooseProbedPeer();
  if (!peer) return;
  ++services_.metrics.queue_probes_sent;
  SendProbeFrame(
      transmitter_, *peer,
      {.side = side, .queue = queue, .sent_time = services_.now, .byte_count = GetByteCount(side)});
}

void FabricEstimator::ProbeIfDue(PortSide side, uint8_t queue) {
  Port& port = GetPort(side);
  const uint64_t byte_count = GetByteCount(side);
  if (byte_count - port.probed_bytes < min_spacing_bytes_) return;
  uint64_t spacing = port.spacing_multiple;
  if (side == PortSide::kIngress && queue == kQueryQueue)
    spacing = std::min(spacing, kFabric.max_query_spacing);
  if (port.rate.GetMbps() || (side == PortSide::kIngress && GetOverloadLevel() > 0))
    spacing = std::min(spacing, kFabric.max_congested_spacing);
  if (cpu_.IsBusy()) spacing = kFabric.max_spacing;
  if (byte_count - port.probed_bytes < min_spacing_bytes_ * spacing) return;
  port.probed_bytes = byte_count;
  has_probed_ = true;
  SendProbe(side, queue);
}

// A base that is too low makes the path look congested, and a port that is paced too slowly may
// never be idle again. So a limited port also probes while it is busy.
void FabricEstimator::SetPortBusy(PortSide side, bool is_busy) {
  const bool has_changed = std::exchange(GetPort(side).is_busy, is_busy) != is_busy;
  if (!has_probed_) {
    if (base_probe_time_ == Time::min()) base_rtt_ = BaseRtt(transmitter_.GetRtt().GetBase());
    return;
  }
  // An ingress queue is empty after the port's last byte, and an egress queue before its first.
  const bool is_ingress = side == PortSide::kIngress;
  const bool is_idle = has_changed && is_busy != is_ingress &&
                       !GetPort(is_ingress ? PortSide::kEgress : PortSide::kIngress).is_busy;
  const bool is_limited = GetPathMbps(side).has_value();
  if (!is_idle && !(is_busy && is_limited)) return;
  const Duration interval =
      base_rtt_.IsStarting() || is_limited ? kFabric.probe_interval : kFabric.memory;
  // A response must return before the next probe replaces `base_probe_time_`.
  if (services_.now < base_probe_time_ + std::max(interval, 2 * base_rtt_.Get())) return;
  has_probed_ = false;
  base_probe_time_ = services_.now;
  was_idle_ = is_idle;
  const size_t count = is_idle && base_rtt_.IsStarting() ? BaseRtt::kMinSampleCount : 1;
  for (size_t index = 0; index < count; ++index) SendProbe(side, kControlQueue);
}

void FabricEstimator::HandleProbe(HostId peer, QueueProbeFrame frame) {
  frame.hold_time = std::min<Duration>(frame.hold_time, 1h) + services_.socket_delay;
  if (frame.role == ProbeRole::kRequest) return RespondToProbe(peer, frame);
  if (frame.sent_time > services_.now || frame.sent_time < services_.now - 10s) return;
  if (frame.queue == kControlQueue) return HandleBaseResponse(frame);
  const bool is_ingress = frame.side == PortSide::kIngress;
  if (is_ingress && frame.queue == kDemotedQueue) return HandleDemotedResponse(frame);
  if (frame.is_responder_busy) return;
  const bool is_port_queue = frame.role == ProbeRole::kResponse && MeasurePortQueue(frame);
  if (is_ingress && frame.queue == kQueryQueue) MeasureSharedQueue(peer, frame, is_port_queue);
}

void FabricEstimator::RespondToProbe(HostId peer, QueueProbeFrame frame) {
  const bool has_reference = frame.side == PortSide::kIngress && frame.queue == kQueryQueue;
  frame.role = ProbeRole::kResponse;
  const Duration ignored_delay = Scale(
      ComputeBufferTime(services_.options, services_.GetLinkMbps(peer)), kFabric.ignored_fill);
  frame.is_responder_busy =
      has_reference && (transmitter_.GetQueryBacklog() > ignored_delay ||
                        services_.environment.HasQueuedDatagrams(kQueryQueue));
  SendProbeFrame(transmitter_, peer, frame);
  if (!has_reference) return;
  // The reference leaves second, so that only a switch queue can make it arrive first.
  frame.role = ProbeRole::kReference;
  SendProbeFrame(transmitter_, peer, frame);
}

void FabricEstimator::HandleBaseResponse(const QueueProbeFrame& frame) {
  if (frame.sent_time != base_probe_time_) return;
  const Duration rtt = services_.now - frame.sent_time - frame.hold_time;
  const Duration previous_rtt = base_rtt_.Get();
  // A delay that comes with losses is a full queue, however long it lasts.
  if (rtt > previous_rtt && loss_limit_.IsLossy()) return base_rtt_.RestartSeries();
  was_idle_ ? base_rtt_.AddIdleSample(rtt) : base_rtt_.AddBusySample(rtt, GetMaxUnqueuedRtt());
  // The estimates have taken a part of the new base for a queue.
  for (Port& port : ports_) port.rate.CheckBaseRtt(base_rtt_.Get());
}

bool FabricEstimator::MeasurePortQueue(const QueueProbeFrame& frame) {
  const Time now = services_.now;
  const bool is_ingress = frame.side == PortSide::kIngress;
  Port& port = GetPort(frame.side);
  const uint64_t passed_bytes = is_ingress ? received_bytes_ : frame.byte_count;
  // A response that a later one has overtaken waited at its responder.
  if (frame.sent_time < port.last.sent_time || frame.byte_count > GetByteCount(frame.side) ||
      passed_bytes < port.last.passed_bytes) {
    return false;
  }
  const Duration rtt = now - frame.sent_time - frame.hold_time;
  const bool is_delayed = !cpu_.IsBusy() && rtt > GetMaxUnqueuedRtt();
  // A wait in a socket would make the rates of one bottleneck disagree.
  const Observation current{frame.sent_time,
                            now - (is_ingress ? services_.socket_delay : frame.hold_time),
                            passed_bytes, is_delayed ? rtt - base_rtt_.Get() : Duration::zero()};
  const std::optional<RateSample> sample = FindBusySample(frame, current);
  const Observation last = std::exchange(port.last, current);
  const double link_mbps = services_.GetLinkMbps(services_.options.host);
  // The next probe may be the second in one queue, which an egress sample needs.
  const bool is_suspect =
      sample ? port.rate.GetMbps() || sample->GetMbps() < kFabric.max_link_share * link_mbps
             : !is_ingress && current.queue_delay > services_.GetWireTime(min_spacing_bytes_);
  port.spacing_multiple = is_suspect ? 1 : std::min(2 * port.spacing_multiple, kFabric.max_spacing);
  if (!sample) {
    if (last.sent_time == Time::min()) return false;
    port.rate.AddIdleSample(
        {passed_bytes - last.passed_bytes, std::max(current.time - last.time, Duration::zero())},
        link_mbps, min_spacing_bytes_);
    return false;
  }
  const double previous_mbps = port.rate.GetMbps().value_or(link_mbps);
  const size_t agreeing_count =
      port.rate.AddBusySample(*sample, link_mbps, min_spacing_bytes_,
                              base_rtt_.Get() * 3 / 2 + services_.GetWakeUpAllowance());
  if (is_ingress && port.rate.IsMeasured()) {
    port_queue_time_ = now;
    // Until the estimate had followed a fall of the rate, the port's queue seemed to be upstream.
    if (previous_mbps > *port.rate.GetMbps() * kFabric.max_sample_ratio) shared_link_.Clear();
  }
  return agreeing_count >= kFabric.series_length / 2 && is_suspect;
}

std::optional<RateSample> FabricEstimator::FindBusySample(const QueueProbeFrame& frame,
                                                          const Observation& current) const {
  if (current.queue_delay == Duration::zero()) return std::nullopt;
  const Observation& last = GetPort(frame.side).last;
  RateSample sample{current.passed_bytes - last.passed_bytes, current.time - last.time};
  // Two probes that waited for as long as they were apart have met the same queue.
  const bool is_same_queue = last.queue_delay > Duration::zero() &&
                             current.sent_time - last.sent_time <= 2 * last.queue_delay;
  if (!is_same_queue) {
    // A sender cannot see what passes its path, but a receiver has seen what preceded the probe.
    if (frame.side == PortSide::kEgress) return std::nullopt;
    sample = {current.passed_bytes - frame.byte_count, current.time - current.sent_time};
  }
  if (current.queue_delay <
      ComputeWireTime(min_spacing_bytes_ * 3 / 4, std::max(sample.GetMbps(), 1e-3)))
    return std::nullopt;
  // A pause ends with a burst of late responses, so the rate must be below the link's as well.
  sample.has_long_queue = is_same_queue &&
                          std::min(last.queue_delay, current.queue_delay) > kFabric.probe_timeout &&
                          sample.GetMbps() < services_.GetLinkMbps(services_.options.host);
  return sample;
}

// The time between the two copies was spent in switch queues, whatever delayed the responder. The
// part of it in which this port was idle was spent further upstream.
void FabricEstimator::MeasureSharedQueue(HostId peer, const QueueProbeFrame& frame,
                                         bool is_port_queue) {
  const Time arrival_time = services_.now - services_.socket_delay;
  const auto* first = std::ranges::find(first_copies_, frame.sent_time, &FirstCopy::sent_time);
  if (first == first_copies_.end()) {
    if (first_copies_.size() == first_copies_.capacity())
      first_copies_.erase(first_copies_.begin());
    return first_copies_.push_back({frame.sent_time, arrival_time, received_bytes_});
  }
  const double port_mbps = std::min(GetLinkMbps(PortSide::kIngress),
                                    GetPort(PortSide::kIngress).rate.GetMbps().value_or(HUGE_VAL));
  const Duration gap = arrival_time - first->arrival_time - services_.GetWakeUpAllowance();
  const Duration port_time = ComputeWireTime(received_bytes_ - first->received_bytes, port_mbps);
  first_copies_.erase(first);
  // A reference precedes all payload, so its whole delay is jitter, even if this port was busy.
  const bool is_reference = frame.role == ProbeRole::kReference;
  if (is_reference) shared_link_.NoteJitter(gap);
  const Duration buffer_time = ComputeBufferTime(services_.options, port_mbps);
  // A busy port hides a part of the upstream delay, and a shared buffer can overflow within a few
  // widely spaced probes. So a wait in any queue restores the least spacing.
  if (shared_link_.IsQueueDelay(gap, buffer_time)) GetPort(PortSide::kIngress).spacing_multiple = 1;
  if (is_port_queue) return;
  shared_link_.AddSample(services_.now, peer, is_reference ? 0s : gap - port_time, buffer_time);
}

void FabricEstimator::EndLossInterval() {
  const Time now = services_.now;
  const Time start_time = loss_limit_.GetStartTime();
  loss_limit_.EndInterval(now, fresh_losses_.TakeLostCount(peers_.GetFreshMissingCount()));
  const double lost_count = all_losses_.TakeLostCount(peers_.GetMissingCount());
  // The rate of a port with a queue is already known. What a full socket has dropped may come to
  // light only in the next interval.
  const bool is_local =
      port_queue_time_ > start_time || full_socket_time_ > start_time - kFabric.loss_interval;
  const bool is_shared =
      !is_local && !GetPort(PortSide::kIngress).rate.GetMbps() && shared_link_.IsFull(now);
  shared_link_.SetLostShare(is_shared ? loss_limit_.ComputeLostShare(lost_count) : 0);
  loss_limit_.Update(now, /*has_other_cause=*/is_local || is_shared,
                     GetLinkMbps(PortSide::kIngress));
}

bool FabricEstimator::CheckDemotedRoom() {
  if (shared_link_.IsFull(services_.now)) {
    if (!withheld_timer_.IsSet()) withheld_timer_.Set(services_.now + kFabric.probe_interval);
    return false;
  }
  return (demoted_bytes_ < demoted_window_bytes_ || !demoted_response_timer_.IsSet()) &&
         !demoted_pause_timer_.IsSet();
}

void FabricEstimator::ChargeDemoted(uint64_t size) {
  if (last_sender_ == kUnknownHost) return;
  demoted_bytes_ += size;
  if (demoted_response_timer_.IsSet()) return;
  if (services_.now > demoted_probe_time_ + kFabric.probe_timeout)
    demoted_window_bytes_ = min_spacing_bytes_;
  if (demoted_bytes_ < demoted_window_bytes_ / 2) return;
  probed_demoted_bytes_ = demoted_bytes_;
  demoted_probe_time_ = services_.now;
  demoted_response_timer_.Set(services_.now + kFabric.probe_timeout);
  SendProbe(PortSide::kIngress, kDemotedQueue, last_sender_);
}

void FabricEstimator::HandleDemotedResponse(const QueueProbeFrame& frame) {
  if (!demoted_response_timer_.IsSet() || frame.sent_time != demoted_probe_time_) return;
  demoted_response_timer_.Stop();
  demoted_bytes_ -= probed_demoted_bytes_;
  const Duration port_time =
      ComputeWireTime(received_bytes_ - std::min(frame.byte_count, received_bytes_),
                      GetPacingMbps(PortSide::kIngress));
  const Duration idle_time = services_.now - frame.sent_time - frame.hold_time - port_time;
  if (idle_time < GetMaxUnqueuedRtt() + port_time / 4) {
    demoted_window_bytes_ =
        std::min(2 * demoted_window_bytes_,
                 std::max(min_spacing_bytes_, services_.options.socket_buffer_bytes));
    return;
  }
  demoted_window_bytes_ = min_spacing_bytes_;
  demoted_bytes_ = 0;
  demoted_pause_timer_.Set(services_.now +
                           std::min(idle_time * kFabric.pause_per_delay, kFabric.probe_timeout));
}

}  // namespace coflow
