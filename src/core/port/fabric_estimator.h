// Estimates what the network delivers to and from this host, which can be less than link_mbps.
//
// It has two signals. A *probe* to a random host waits in the same switch queue as payload, and a
// gap in a peer's sequence numbers is a lost datagram. Neither depends on when a handler ends. Each
// delay and each loss is assigned to one cause, and only the loop of that cause reacts:
//
// | Cause       | Evidence                                              | Reaction                |
// |-------------|-------------------------------------------------------|-------------------------|
// | A host      | A wait in a socket or behind the responder's own      | None                    |
// |             | payload, or a saturated event loop                    |                         |
// | Distance    | A delay that idle ports have too                      | BaseRtt                 |
// | This port   | Bytes passed at one steady rate while probes waited   | PathRate                |
// | Shared link | A probe waited while this port was idle               | SharedLink              |
// | A policer   | Loss without a queue, which ends at a lower rate      | LossLimit               |
// | Chance      | Any other delay or loss                               | None                    |
//
// See journal/fabric-estimator.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include "core/peer/peers.h"
#include "core/port/base_rtt.h"
#include "core/port/cpu_meter.h"
#include "core/port/loss_limit.h"
#include "core/port/path_rate.h"
#include "core/port/shared_link.h"

namespace coflow {

class FabricEstimator {
 public:
  FabricEstimator(NodeServices& services, Transmitter& transmitter, const Peers& peers,
                  const CpuMeter& cpu);

  // Call for every datagram from the network.
  void NoteDatagrams(HostId sender, PortWork work);
  // Call in each Poll of a port, before it serves its work.
  void SetPortBusy(PortSide side, bool is_busy);
  // Sends a probe of switch queue `queue`, if one is due. Probes are spaced by the port's bytes, so
  // an idle port sends none.
  void ProbeIfDue(PortSide side, uint8_t queue);
  // Responds to a peer's probe, or takes the response to one of this host.
  void HandleProbe(HostId peer, QueueProbeFrame frame);

  // Whether demoted queries may be granted more bytes; if not, a Poll follows when they may.
  bool CheckDemotedRoom();
  void ChargeDemoted(uint64_t size);

  // The configured rate of a port.
  [[nodiscard]] double GetLinkMbps(PortSide side) const;
  // Absent while the port's own path is not known to be slower than its link.
  [[nodiscard]] std::optional<double> GetPathMbps(PortSide side) const;
  // The rate with which the port plans, and that at which it paces. They differ a little, so that
  // the estimate can adapt.
  [[nodiscard]] double GetMbps(PortSide side) const { return ComputeMbps(side, /*gain=*/1); }
  [[nodiscard]] double GetPacingMbps(PortSide side) const {
    return ComputeMbps(side, GetPort(side).rate.GetPacingGain());
  }
  [[nodiscard]] double GetOverloadLevel() const { return shared_link_.GetLevel(services_.now); }
  [[nodiscard]] Duration GetBaseRtt() const { return base_rtt_.Get(); }

 private:
  // A port at the time of a response.
  struct Observation {
    Time sent_time = Time::min();
    Time time;
    uint64_t passed_bytes = 0;  // The total that had passed the port before the probe.
    Duration queue_delay{};
  };
  struct Port {
    PathRate rate;
    uint64_t probed_bytes = 0;  // The port's total at the last probe.
    uint64_t spacing_multiple = 1;
    Observation last;
    bool is_busy = false;
  };
  // The responder of an ingress probe of the query queue sends a second copy in the control queue.
  // This is the copy that has arrived first.
  struct FirstCopy {
    Time sent_time;
    Time arrival_time;
    uint64_t received_bytes = 0;
  };

  Port& GetPort(PortSide side) { return ports_[static_cast<size_t>(side)]; }
  [[nodiscard]] const Port& GetPort(PortSide side) const {
    return ports_[static_cast<size_t>(side)];
  }
  [[nodiscard]] uint64_t GetByteCount(PortSide side) const {
    return side == PortSide::kIngress ? received_bytes_ : transmitter_.GetSentBytes();
  }
  [[nodiscard]] double ComputeMbps(PortSide side, double gain) const;
  [[nodiscard]] Duration GetMaxUnqueuedRtt() const;

  void SendProbe(PortSide side, uint8_t queue, std::optional<HostId> peer = std::nullopt);
  void RespondToProbe(HostId peer, QueueProbeFrame frame);
  void HandleBaseResponse(const QueueProbeFrame& frame);
  void HandleDemotedResponse(const QueueProbeFrame& frame);
  // Returns true if the probe has waited in the port's own queue.
  bool MeasurePortQueue(const QueueProbeFrame& frame);
  // The bytes that passed while the port was certainly busy, if the probe has met a queue.
  [[nodiscard]] std::optional<RateSample> FindBusySample(const QueueProbeFrame& frame,
                                                         const Observation& current) const;
  void MeasureSharedQueue(HostId peer, const QueueProbeFrame& frame, bool is_port_queue);
  void EndLossInterval();

  NodeServices& services_;
  Transmitter& transmitter_;
  const Peers& peers_;
  const CpuMeter& cpu_;
  const uint64_t min_spacing_bytes_;  // Of probes. A queue counts if it holds most of that.
  uint64_t received_bytes_ = 0;
  HostId last_sender_ = kUnknownHost;

  BaseRtt base_rtt_;
  Time base_probe_time_ = Time::min();
  bool was_idle_ = false;    // At that time.
  bool has_probed_ = false;  // A port, since that time. A host with less traffic needs no base.

  std::array<Port, 2> ports_;           // By PortSide.
  Time port_queue_time_ = Time::min();  // When the rate of the ingress port was last measured.

  SharedLink shared_link_;
  absl::InlinedVector<FirstCopy, 8> first_copies_;
  Timer withheld_timer_;  // A port that withholds its grants receives no bytes to space probes by.

  // The datagrams that arrived before `backlog_time_`, and were read since, were in the socket at
  // once.
  Time backlog_time_ = Time::min();
  uint64_t backlog_bytes_ = 0;
  Time full_socket_time_ = Time::min();

  LossLimit loss_limit_;
  // Without a queue as evidence, only fresh losses show the present state of the path.
  LossCounter all_losses_;
  LossCounter fresh_losses_;

  // Demoted bytes can starve on a shared link, and then fill the buffer of the higher queues. So a
  // probe follows them through their queue, and only its response makes room for more.
  uint64_t demoted_window_bytes_;
  uint64_t demoted_bytes_ = 0;
  uint64_t probed_demoted_bytes_ = 0;  // The part of those that precedes the awaited probe.
  Time demoted_probe_time_;
  Timer demoted_response_timer_;
  Timer demoted_pause_timer_;
};

}  // namespace coflow
