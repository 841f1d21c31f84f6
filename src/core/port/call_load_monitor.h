// Judges whether the calls of one user and service overload the host that serves them.
//
// To a lead, a host that is often descheduled looks like one with a queue, and shedding helps only
// the second. The host can tell them apart, because it sees all of its calls and knows how much of
// its time it works. So it starts its own threshold, and raises it while it has spare capacity.
// See journal/needless-shedding.md.
#pragma once

#include "core/port/overload_controller.h"

namespace coflow {

struct CallSample {
  uint32_t uid = 0;
  uint32_t service = 0;  // See HashServiceName.
  HostId lead = kUnknownHost;
  DelaySample time;         // Of the call on its host, without `planned_wait`.
  Duration planned_wait{};  // For a worker or for the egress port.
};

class CallLoadMonitor {
 public:
  // `loaded_time` is that of the CpuMeter, and `threshold` this host's present controller, if it
  // sheds. Returns the controller that replaces it.
  std::optional<OverloadController> AddCall(Time now, const CallSample& call, Duration loaded_time,
                                            const OverloadController* threshold);

 private:
  OverloadController controller_{HostRole::kParticipant};
  MaxRank max_rank_;
  Duration loaded_time_{};  // At the last call.
  // Moving averages.
  double utilization_ = 0;
  Duration mean_delay_{};
  Duration mean_planned_wait_{};
};

}  // namespace coflow
