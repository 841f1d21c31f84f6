// Detects that queries overload a link that this host shares with others, such as a rack's uplink.
//
// The responder of a probe sends two copies, one in the control queue and one in the query queue.
// The time between their arrivals was spent in switch queues, whatever delayed the responder. The
// part of it in which this host's own port was idle was spent further upstream. A responder that
// has a queue at its own port says so, and its response is no sample.
//
// The port reacts in two ways. It slows down at once, which keeps the queue short. But slowing
// every coflow makes those with tight deadlines miss, however small they are. So it also lowers a
// limit on the work of a query until the queue is gone. All hosts behind the link see the same
// queue, and so they sacrifice their largest coflows without exchanging a message. See
// journal/shared-uplinks.md.
//
// Few probes cross any one uplink, and a full one drops most of those. Its lost bytes are granted
// again at once, which keeps it full. So after any probe has met a long queue, the port also slows
// down by the share of its grants that are resends.
#pragma once

#include <absl/container/inlined_vector.h>

#include "core/port/port_capacity.h"

namespace coflow {

class UplinkMonitor {
 public:
  UplinkMonitor(NodeServices& services, const PortCapacity& capacity)
      : services_(services),
        capacity_(capacity),
        probe_timer_(services.timers, [this] { is_probe_due_ = true; }) {}

  // The delay of a response that the monitor of `host` never takes for a queue.
  [[nodiscard]] static Duration ComputeIgnoredDelay(const NodeServices& services, HostId host);

  // Call for either copy. `received_bytes` is the port's total.
  void HandleResponse(const QueueProbeFrame& frame, uint64_t received_bytes);
  // Call for each grant of the port.
  void RecordGrant(uint64_t size, bool is_resend);

  // From 0, without an overload. Each unit halves the largest query that the port keeps.
  [[nodiscard]] double GetOverloadLevel() const;
  // The multiple of its usual time that the pacer allows for each byte.
  [[nodiscard]] double GetSlowdown() const;

  // Whether the uplink has bandwidth left for demoted queries; if not, schedules a Poll.
  bool CheckDemotedRoom();
  // Probes are spaced by received bytes, so a port that withholds its grants gets no samples, and
  // would keep a level that only jitter has caused. Returns true if it must probe now, for that
  // reason or to confirm a sample.
  bool TakeProbeRequest();

 private:
  // A probe whose second copy has not yet arrived.
  struct FirstCopy {
    Time sent_time;
    Time arrival_time;
    uint64_t received_bytes;
    bool is_reference;
  };

  // `fill` is the upstream delay as a share of the time that a full buffer takes.
  void AddSample(double fill);

  const NodeServices& services_;
  const PortCapacity& capacity_;
  Timer probe_timer_;
  bool is_probe_due_ = false;
  absl::InlinedVector<FirstCopy, 8> first_copies_;
  std::array<double, 2> last_fills_{};
  double mean_fill_ = 0;
  std::optional<double> path_mbps_;  // At the last sample.
  Duration jitter_{};                // A decaying maximum of the delays of the references.
  double level_ = 0;
  // A large rise by one sample, which counts only if the next ones meet a queue too.
  double unconfirmed_rise_ = 0;
  int missing_confirmation_count_ = 0;
  bool is_confirmation_due_ = false;
  Time sample_time_;
  Time queue_time_;                       // Of the last sample that raised the level.
  Time long_queue_expiry_ = Time::min();  // Resends count until then.
  // Sums with exponential forgetting, as of `grant_time_`.
  double granted_bytes_ = 0;
  double resent_bytes_ = 0;
  Time grant_time_;
};

}  // namespace coflow
