// Conditions of the network and the hosts that the nodes' configuration does not reveal. `sim` and
// `bench` both apply them.
#pragma once

#include <string>

#include "harness/faults.h"

namespace coflow {

// A number that takes effect at a run time. Its text form is VALUE or VALUE@SECONDS.
struct TimedValue {
  double value = 0;
  Duration time{};
};

struct RunConditions {
  double loss = 0;  // The probability that any datagram is lost.
  // The real rate of every port, in Mbit/s, from each time on. Until the first, it is link_mbps.
  std::vector<TimedValue> path_rates;
  std::vector<TimedValue> killed_hosts;  // Each stays down until the last deadline has passed.
};

// `option` names the parameter in the error.
Result<TimedValue> ParseTimedValue(std::string_view option, const std::string& text);
Result<> ValidateConditions(const RunConditions& conditions, uint32_t host_count);
// The faults that carry out `conditions.killed_hosts`, sorted by start.
std::vector<Fault> ListKillFaults(const RunConditions& conditions, const Trace& trace);

}  // namespace coflow
