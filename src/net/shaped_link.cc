#include "net/shaped_link.h"

namespace coflow {
namespace {

constexpr size_t kMaxDelayedBytes = 64 << 20;
constexpr size_t kDelayedOverheadBytes = 128;

// Egress bursts reach a peer's ingress port all at once, so they are kept to a fraction of its
// buffer. The ingress port uses the same quantum, so that it adds little to the RTT of a fast link.
ReleaseTiming ComputeEgressTiming(const ShapingOptions& options, uint32_t mtu) {
  const double link_mbps = options.egress.link_mbps;
  const Duration max_lag = ComputeWireTime(options.ingress.buffer_bytes / 4, link_mbps);
  const Duration quantum = std::min(options.release_quantum, max_lag / 2);
  return {quantum, std::min(quantum, ComputeWireTime(mtu - kIpUdpBytes + kFramingBytes, link_mbps)),
          max_lag};
}

}  // namespace

ShapedLink::ShapedLink(std::unique_ptr<UdpLink> link, const ShapingOptions& options, uint32_t mtu)
    : link_(std::move(link)),
      reserved_(mtu - kIpUdpBytes - kEnvelopeBytes),
      egress_(options.egress, ComputeEgressTiming(options, mtu)),
      ingress_(options.ingress, {.quantum = ComputeEgressTiming(options, mtu).quantum}),
      impairments_(options.seed) {
  ApplyImpairments(options.impairments);
}

void ShapedLink::ApplyImpairments(const Impairments& impairments) {
  impairments_.SetImpairments(impairments);
  egress_.OverrideRate(impairments.path_mbps);
  ingress_.OverrideRate(impairments.path_mbps);
}

// The ingress port runs on the kernel's arrival times, so its queues and drops do not depend on
// when this process runs. While it is backlogged its timer wakes the loop, and arrivals need not.
void ShapedLink::Receive(Time now, Time end_time, std::span<const epoll_event> events,
                         Handler handler) {
  const auto release = [&](ReceivedDatagram datagram, Bytes plaintext) {
    datagram.plaintext = plaintext;
    link_->Dispatch(datagram, handler);
  };
  const auto submit = [&](const ReceivedDatagram& datagram) {
    if (impairments_.IsSourceBlocked(datagram.peer)) {
      ++impairment_drop_count_;
    } else {
      ingress_.Submit(datagram.arrival, link_->GetClassSelector(datagram.dscp), datagram,
                      datagram.plaintext, release);
    }
  };
  if (!link_->HasOwnEvent(events) && !link_->HasUndelivered() && now < ingress_.GetTimeout())
    return;
  const bool is_drained =
      link_->ReceiveInline(end_time, link_->HasQuerySocketEvent(events), submit);
  if (is_drained) ingress_.Advance(now, release);
  link_->SetSocketWatched(!is_drained || ingress_.GetTimeout() == kNever);
}

void ShapedLink::CommitDatagram(const DatagramHeader& header, size_t size) {
  const Time now = Clock::now();
  const Route route = link_->GetRoute(header);
  egress_.Submit(now, ConvertQueueToDscp(header.queue), route, Bytes(reserved_).first(size),
                 [&](const Route& released, Bytes bytes) { Transmit(now, released, bytes); });
}

void ShapedLink::Transmit(Time now, const Route& route, Bytes plaintext) {
  const ImpairmentVerdict verdict =
      impairments_.JudgeOutgoing(route.peer, plaintext.size() + kEnvelopeBytes);
  if (verdict.copy_count == 0) ++impairment_drop_count_;
  for (int index = 0; index < verdict.copy_count; ++index) {
    const std::optional<uint32_t> corrupted_bit = index == 0 ? verdict.corrupted_bit : std::nullopt;
    if (verdict.delays[index] == Duration::zero()) {
      link_->SendCopy(route, plaintext, corrupted_bit);
    } else if (delayed_bytes_ >= kMaxDelayedBytes) {
      ++impairment_drop_count_;
    } else {
      delayed_bytes_ += plaintext.size() + kDelayedOverheadBytes;
      delayed_.emplace(now + verdict.delays[index],
                       DelayedDatagram{route, {plaintext.begin(), plaintext.end()}, corrupted_bit});
    }
  }
}

Time ShapedLink::Flush(Time now) {
  egress_.Advance(now, [&](const Route& route, Bytes bytes) { Transmit(now, route, bytes); });
  while (!delayed_.empty() && delayed_.begin()->first <= now) {
    const DelayedDatagram& datagram = delayed_.begin()->second;
    link_->SendCopy(datagram.route, datagram.plaintext, datagram.corrupted_bit);
    delayed_bytes_ -= datagram.plaintext.size() + kDelayedOverheadBytes;
    delayed_.erase(delayed_.begin());
  }
  link_->Flush(now);
  return std::min({egress_.GetTimeout(), ingress_.GetTimeout(),
                   delayed_.empty() ? kNever : delayed_.begin()->first});
}

Result<> ShapedLink::SetImpairments(const Impairments& impairments) {
  return ValidateImpairments(impairments).map([&] { ApplyImpairments(impairments); });
}

LinkCounters ShapedLink::GetCounters() const {
  LinkCounters counters = link_->GetCounters();
  counters.link_egress_port_drops = egress_.GetDropCount();
  counters.link_ingress_port_drops = ingress_.GetDropCount();
  counters.link_impairment_drops = impairment_drop_count_;
  return counters;
}

}  // namespace coflow
