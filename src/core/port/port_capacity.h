// Converts work to time at one port. The option link_mbps is only an upper bound of the port's
// rate, which is the least of what the link, the path and the CPU deliver now.
#pragma once

#include "core/port/host_meters.h"
#include "core/port/path_estimator.h"

namespace coflow {

class PortCapacity {
 public:
  PortCapacity(NodeServices& services, Transmitter& transmitter, HostMeters& meters, PortSide side)
      : services_(services),
        transmitter_(transmitter),
        cpu_(meters.cpu),
        base_rtt_(meters.base_rtt),
        side_(side),
        path_(services, meters.base_rtt, side) {}

  [[nodiscard]] PortSide GetSide() const { return side_; }
  [[nodiscard]] std::optional<double> GetPathMbps() const { return path_.GetMbps(); }
  // The time that `work` takes at the configured rate.
  [[nodiscard]] Duration GetLinkTime(PortWork work) const;
  // The same at the rate of the path, which is at most that.
  [[nodiscard]] Duration GetPathTime(PortWork work) const;
  // The same at the rate of the path or of the CPU, whichever is slower.
  [[nodiscard]] Duration GetTime(PortWork work) const;
  [[nodiscard]] Duration GetCpuTime(PortWork work) const { return cpu_.GetTime(work); }
  [[nodiscard]] bool IsCpuBusy() const { return cpu_.IsBusy(); }
  // The time that a pacer allows for `work`. It differs a little from the path's, so that the
  // estimate can adapt. It leaves out the CPU: slower pacing would make the batches smaller, and so
  // the CPU slower still.
  [[nodiscard]] Duration GetPacingTime(PortWork work) const;
  [[nodiscard]] Bottleneck GetBottleneck(PortWork work) const;

  // See UplinkMonitor::GetSlowdown. It applies to the plan and to the pacer alike.
  void SetUplinkSlowdown(double factor) { uplink_slowdown_ = factor; }
  void NoteDatagrams(PortWork work) { cpu_.NoteDatagrams(work); }
  // Sends a probe of switch queue `queue`, if one is due. See PathEstimator for the other
  // parameters.
  void ProbeIfDue(uint64_t byte_count, uint8_t queue, uint64_t max_spacing = UINT64_MAX);
  void SendProbe(uint64_t byte_count, uint8_t queue);
  void HandleProbeResponse(const QueueProbeFrame& frame, uint64_t byte_count) {
    path_.HandleResponse(frame, byte_count, cpu_.IsBusy());
  }

 private:
  NodeServices& services_;
  Transmitter& transmitter_;
  CpuMeter& cpu_;
  BaseRttMeter& base_rtt_;
  const PortSide side_;
  PathEstimator path_;
  double uplink_slowdown_ = 1;
};

}  // namespace coflow
