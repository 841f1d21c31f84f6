// Converts work to time at one port. The option link_mbps is only an upper bound of the port's
// rate, which is the least of what the link, the fabric and the CPU deliver now.
#pragma once

#include "core/port/host_meters.h"

namespace coflow {

class PortCapacity {
 public:
  PortCapacity(HostMeters& meters, PortSide side)
      : cpu_(meters.cpu), fabric_(meters.fabric), side_(side) {}

  [[nodiscard]] PortSide GetSide() const { return side_; }
  [[nodiscard]] std::optional<double> GetPathMbps() const { return fabric_.GetPathMbps(side_); }
  // The time that `work` takes at the configured rate.
  [[nodiscard]] Duration GetLinkTime(PortWork work) const {
    return ComputeWireTime(work.wire_bytes, fabric_.GetLinkMbps(side_));
  }
  // The same at the rate of the fabric or of the CPU, whichever is slower.
  [[nodiscard]] Duration GetTime(PortWork work) const {
    return std::max(GetFabricTime(work), cpu_.GetTime(work));
  }
  [[nodiscard]] Duration GetCpuTime(PortWork work) const { return cpu_.GetTime(work); }
  [[nodiscard]] Duration GetCpuBurstTime(PortWork work) const { return cpu_.GetBurstTime(work); }
  [[nodiscard]] bool IsCpuBusy() const { return cpu_.IsBusy(); }
  // The time that a pacer allows for `work`. It leaves out the CPU: slower pacing would make the
  // batches smaller, and so the CPU slower still.
  [[nodiscard]] Duration GetPacingTime(PortWork work) const {
    return ComputeWireTime(work.wire_bytes, fabric_.GetPacingMbps(side_));
  }
  // Probes also wait in the socket of a saturated loop, so a path that is about as slow is that
  // loop.
  [[nodiscard]] Bottleneck GetBottleneck(PortWork work) const {
    const Duration link_time = GetLinkTime(work);
    const Duration path_time = GetFabricTime(work);
    if (cpu_.GetTime(work) > std::max(link_time, path_time * 3 / 4)) return Bottleneck::kCpu;
    return path_time > link_time ? Bottleneck::kPath : Bottleneck::kLink;
  }

  void NoteDatagrams(PortWork work) { cpu_.NoteDatagrams(work); }
  void NoteSocketDelay() { cpu_.NoteSocketDelay(); }

 private:
  [[nodiscard]] Duration GetFabricTime(PortWork work) const {
    return ComputeWireTime(work.wire_bytes, fabric_.GetMbps(side_));
  }

  CpuMeter& cpu_;
  const FabricEstimator& fabric_;
  const PortSide side_;
};

}  // namespace coflow
