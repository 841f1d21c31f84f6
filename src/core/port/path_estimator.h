// Measures the rate of the path at one port, which can be lower than link_mbps.
//
// The rate at which bytes pass a port is its capacity only while more bytes are queued behind them;
// otherwise it is merely the offered load. Late bytes do not prove a queue, since their senders may
// be busy or still computing. So the port sends *probes* to random hosts. A probe waits in the same
// switch queue as payload. If it is delayed, the bytes that passed while it waited are a sample of
// the rate. Jitter delays probes too, but its samples vary with the offered load, whereas those of
// a bottleneck agree. So only a series of samples that agree sets the estimate. The exception
// is a queue too long for jitter, whose bottleneck may have an unsteady rate.
//
// While probes find no queue, the port is paced above the estimate, which follows the rate that is
// then delivered. Probes are sent after a number of bytes, so an idle port sends none, and a port
// that runs at its link rate sends few. See journal/measured-capacity.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include "core/port/base_rtt_meter.h"
#include "wire/port_frames.h"

namespace coflow {

class PathEstimator {
 public:
  PathEstimator(const NodeServices& services, const BaseRttMeter& base_rtt, PortSide side)
      : services_(services), base_rtt_(base_rtt), side_(side) {}

  // `byte_count` is the total of the wire bytes that this host has received, or has sent. Returns
  // true if a probe should be sent now. `max_spacing` is a multiple of the least spacing of probes.
  // While `is_cpu_busy`, probes are rare, and their delay does not count.
  bool StartProbe(uint64_t byte_count, uint64_t max_spacing, bool is_cpu_busy);
  void HandleResponse(const QueueProbeFrame& frame, uint64_t byte_count, bool is_cpu_busy);

  // Absent while the path is not known to be slower than the link. An estimate is void once the
  // base round trip has risen by half, because that delay was taken for a queue.
  [[nodiscard]] std::optional<double> GetMbps() const {
    return base_rtt_.GetRtt() < max_base_rtt_ ? mbps_ : std::nullopt;
  }
  // The multiple of the estimate at which to pace: below 1 to drain a queue, and above 1 to find
  // out whether the path has become faster.
  [[nodiscard]] double GetPacingGain() const { return pacing_gain_; }

 private:
  // The port at the time of a response.
  struct Observation {
    Time sent_time = Time::min();
    Time time;
    uint64_t passed_bytes = 0;  // The total that had passed the port before the probe.
    Duration queue_delay{};
  };
  struct Sample {
    [[nodiscard]] double GetMbps() const;

    uint64_t bytes = 0;
    Duration time{};
    bool has_long_queue = false;
  };
  struct Series {
    Sample total;
    size_t count = 0;
  };

  [[nodiscard]] uint64_t GetMinProbeSpacing() const;
  // The bytes that passed while the port was certainly busy, if the probe met a queue.
  [[nodiscard]] std::optional<Sample> FindBusySample(const QueueProbeFrame& frame,
                                                     const Observation& current) const;
  // The longest series of the last busy samples whose rates agree.
  [[nodiscard]] Series FindAgreeingSeries() const;
  void HandleBusySample(Sample sample);
  void HandleIdleSample(Sample sample);
  // `sample` has passed the port without evidence of a bottleneck.
  void RaiseEstimate(Sample sample);
  void SetMbps(double mbps);

  const NodeServices& services_;
  const BaseRttMeter& base_rtt_;
  const PortSide side_;
  std::optional<double> mbps_;
  Duration max_base_rtt_{};
  double pacing_gain_ = 1;

  uint64_t probed_bytes_ = 0;  // The byte count at the last probe.
  uint64_t spacing_multiple_ = 1;
  Observation last_;
  // Of the last consecutive probes that were delayed.
  absl::InlinedVector<Sample, kPortTuning.path.max_series_length> busy_samples_;
  Sample delivered_;  // Since the estimate was last measured or raised.
};

}  // namespace coflow
