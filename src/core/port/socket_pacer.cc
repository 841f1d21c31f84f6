#include "core/port/socket_pacer.h"

namespace coflow {

// Each further burst waits for a timer.
Duration SocketPacer::GetMaxBacklog() const {
  return std::max(kPortTuning.ingress.max_queue_time,
                  DelaysCalls() ? services_.timer_lateness : Duration::zero());
}

// The cost that was measured in saturation is too high for a loop that has become idle.
Duration SocketPacer::GetTime(PortWork work) const {
  const Duration unsaturated_time = ComputeWireTime(work.wire_bytes, unsaturated_mbps_);
  if (DelaysCalls()) return std::max(capacity_.GetCpuBurstTime(work), unsaturated_time);
  const Duration time = capacity_.IsCpuBusy() ? capacity_.GetCpuTime(work) : Duration::zero();
  return time > Duration::zero() ? time : unsaturated_time;
}

Duration SocketPacer::ComputeBurstTime() const {
  constexpr double kMinQueuedShare = 1e-3;
  const auto size = static_cast<uint64_t>(services_.options.socket_buffer_bytes *
                                          kPortTuning.ingress.burst_socket_share);
  const PortWork work{size, size / services_.options.mtu};
  const Duration time = std::max<Duration>(GetTime(work), 1ns);
  const double queued_share = 1 - 1.0 * capacity_.GetPacingTime(work) / time;
  const Duration burst_time = Scale(time, 1 / std::max(queued_share, kMinQueuedShare));
  return DelaysCalls() ? std::min(burst_time, GetMaxBacklog()) : burst_time;
}

double SocketPacer::ComputeRoom() const {
  const PortWork work = ComputePayloadWork(services_, 1 << 20);
  const Duration backlog = std::max(idle_time_ - services_.now, Duration::zero());
  return 1.0 * work.wire_bytes * (ComputeBurstTime() - backlog) / GetTime(work);
}

void SocketPacer::Update(PortWork arrived, PortWork reserved) {
  // The busy time does not yet include the iteration that has read `arrived`.
  if (arrived.datagram_count > 0 && period_bytes_ >= services_.options.socket_buffer_bytes) {
    // An unsaturated loop has small batches, so it can read at least this fast.
    const Duration busy_time =
        services_.busy_time - std::exchange(period_start_, services_.busy_time);
    const double mbps =
        8.0 * std::exchange(period_bytes_, 0) * 1us / std::max<Duration>(busy_time, 1us);
    unsaturated_mbps_ = std::max(mbps, kPortTuning.ingress.initial_read_mbps);
  }
  period_bytes_ += arrived.wire_bytes;
  if (reserved.wire_bytes == 0) {
    idle_time_ = Time();
    return;
  }
  // The socket's delay corrects a rate that is too high, and the arrivals one that is too low.
  if (arrived.datagram_count > 0 && services_.now + services_.socket_delay > idle_time_) {
    idle_time_ =
        std::max(idle_time_, services_.now + std::min(services_.socket_delay, ComputeBurstTime()));
  }
  idle_time_ = std::min(idle_time_, services_.now + GetTime(reserved));
}

// No more urgent reply overtakes the bytes in the socket, so their time is limited too.
std::optional<Time> SocketPacer::FindWaitEnd(PortWork work) const {
  if (idle_time_ <= services_.now) return std::nullopt;
  const Duration max_backlog =
      std::clamp(ComputeBurstTime() - GetTime(work), Duration::zero(), GetMaxBacklog());
  if (idle_time_ <= services_.now + max_backlog) return std::nullopt;
  return idle_time_ - max_backlog / 2;
}

}  // namespace coflow
