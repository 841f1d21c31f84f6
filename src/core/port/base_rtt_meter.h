// Measures the round trip of the fabric without queues, against which the ports judge delays.
//
// A minimum of all round trips would select a daemon on the same machine, and under a lasting
// overload it would include the queue. So the meter probes random hosts at a moment when both
// ports are idle, and takes the median of the last responses. See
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

  // The option initial_rtt, until the first responses.
  [[nodiscard]] Duration GetRtt() const { return rtt_; }
  // The longest round trip of a probe that meets no queue. A responder is assumed to wake up about
  // as late as this host does.
  [[nodiscard]] Duration GetMaxUnqueuedRtt() const {
    return Scale(rtt_, kPortTuning.unqueued_rtt_multiple) + 4 * services_.timer_lateness;
  }

 private:
  NodeServices& services_;
  Transmitter& transmitter_;
  Duration rtt_;
  std::array<Duration, 7> samples_{};
  size_t sample_count_ = 0;
  std::array<bool, 2> is_port_busy_{};  // By PortSide.
  Time probe_time_ = Time::min();
  bool is_sample_requested_ = false;
};

}  // namespace coflow
