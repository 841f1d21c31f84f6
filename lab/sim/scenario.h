// The cluster, workload and faults that one seed of the fault campaign selects.
#pragma once

#include "harness/content.h"
#include "harness/faults.h"
#include "sim/cluster_options.h"

namespace coflow {

// Scripted coflows have ids from here on; lower ids are indices in the trace.
inline constexpr CoflowId kFirstScriptedId = CoflowId{1} << 32;

// One request. Its delay counts from the creation of the spec.
struct ScriptedStep {
  enum class Action : uint8_t { kOpen, kWatch, kSend, kCancel, kGetStatus, kRead, kRelease };

  Action action = Action::kOpen;
  HostId host = 0;
  Duration delay{};
  FlowId flow_id = 0;   // kSend: also the index in ScriptedCoflow::options.flows.
  FlowContent content;  // kSend.
};

// A coflow that uses the parts of the API that a trace cannot express.
struct ScriptedCoflow {
  CoflowOptions options;
  HostId lead = 0;
  Duration start{};
  Duration release_delay{};  // From a receiver's last read.
  bool must_complete = false;
  std::vector<ScriptedStep> steps;
};

struct Scenario {
  SimulatedClusterOptions cluster;
  Trace trace;
  std::vector<ScriptedCoflow> scripted_coflows;
  std::vector<Fault> faults;
  Duration last_heal{};
  double replay_share =
      0;  // Of the datagrams sent before last_heal, those that arrive again later.
};

Scenario GenerateScenario(uint64_t seed);

}  // namespace coflow
