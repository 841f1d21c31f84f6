// Measures the round trip of the fabric without queues, against which the ports judge delays.
//
// A minimum of all round trips would select a daemon on the same machine, and under a lasting
// overload it would include the queue. So the base is the median of the last probes to random hosts
// at moments when both ports were idle. Until then it is the estimate from the handshakes.
//
// A base that is too low makes the path look congested, and a port that is paced too slowly may
// never be idle again. So a limited port also probes while it is busy. Its pacer keeps draining any
// real queue, so a delay that every probe of a series meets belongs to the base. See
// journal/base-round-trip.md.
#pragma once

#include <array>

#include "core/peer/transmitter.h"
#include "core/port/port_tuning.h"

namespace coflow {

class BaseRttMeter {
 public:
  BaseRttMeter(NodeServices& services, Transmitter& transmitter)
      : services_(services), transmitter_(transmitter), rtt_(services.options.initial_rtt) {}

  // Call in each Poll of a port, before it serves its work. `is_path_limited`: the port is paced
  // below its link rate, which a base that is too low could cause.
  void SetPortBusy(PortSide side, bool is_busy, bool is_path_limited);
  // Call when a port probes its queue. A host with less traffic than that needs no estimate.
  void RequestSample() { is_sample_requested_ = true; }
  void HandleResponse(const QueueProbeFrame& frame);

  [[nodiscard]] Duration GetRtt() const { return rtt_; }
  // The longest round trip of a probe that meets no queue. A responder is assumed to wake up about
  // as late as this host does.
  [[nodiscard]] Duration GetMaxUnqueuedRtt() const {
    return Scale(rtt_, kPortTuning.unqueued_rtt_multiple) + 4 * services_.timer_lateness;
  }

 private:
  void SendProbes(size_t count, bool is_idle);
  void AddIdleSample(Duration rtt);
  void AddBusySample(Duration rtt);

  NodeServices& services_;
  Transmitter& transmitter_;
  Duration rtt_;
  std::array<Duration, 7> samples_{};
  size_t sample_count_ = 0;
  // Of the current series of probes from a busy port.
  size_t busy_sample_count_ = 0;
  Duration min_busy_rtt_{};
  std::array<bool, 2> is_port_busy_{};  // By PortSide.
  Time probe_time_ = Time::min();
  bool was_idle_ = false;  // At probe_time_.
  bool is_sample_requested_ = false;
};

}  // namespace coflow
