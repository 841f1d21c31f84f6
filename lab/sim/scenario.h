// The cluster, workload and faults that one seed of the fault campaign selects.
#pragma once

#include "harness/content.h"
#include "harness/faults.h"
#include "sim/cluster_options.h"
#include "sim/job_source.h"
#include "sim/scripted_gather.h"

namespace coflow {

// One request. Its delay counts from the creation of the spec.
struct ScriptedStep {
  enum class Action : uint8_t { kOpen, kWatch, kSend, kCancel, kGetStatus, kRead, kRelease, kMove };

  Action action = Action::kOpen;
  HostId host = 0;
  Duration delay{};
  // An index in ScriptedCoflow::options.flows. Absent for a read or a release of all flows.
  std::optional<FlowId> flow_id;
  FlowContent content;              // For kSend.
  bool is_file = false;             // For kSend: the source is a file, not memory.
  bool is_to_old_receiver = false;  // See ScriptedCoflow::old_receiver.
  bool is_after_move = false;       // The delay counts from the reply to the kMove step instead.
  bool needs_move = false;  // With is_after_move: the step is omitted if the move has failed.
  // For kSend: what the job does to its source after the result, or `change_delay` after the call.
  SourceChange source_change = SourceChange::kOverwrite;
  std::optional<Duration> change_delay;
};

// A coflow that uses the parts of the API that a trace cannot express.
struct ScriptedCoflow {
  CoflowOptions options;
  HostId lead = 0;
  Duration start{};
  Duration release_delay{};                   // From a receiver's last read.
  Duration reread_delay{};                    // From its release.
  std::optional<FlowId> first_released_flow;  // Released by itself, before the others.
  bool is_retained = false;                   // Released only in the audit.
  bool allows_unknown_status = false;         // In all reads but a receiver's first.
  // The coflow is opened with this host in the place of `new_receiver`, until its kMove step.
  HostId old_receiver = kUnknownHost;
  HostId new_receiver = kUnknownHost;
  bool must_complete = false;
  std::vector<ScriptedStep> steps;
};

// A period in which a host refuses new coflows. It is no fault, and exempts nothing.
struct Drain {
  HostId host = 0;
  Duration start{};
  Duration end{};
};

struct MembershipChange {
  enum class Kind : uint8_t {
    kAdd,                 // All of `hosts` at once.
    kRemove,              // They are stopped, and deleted from the cluster file.
    kDrainAndRemove,      // One after the other, each as soon as its drain has ended.
    kDrainAndRemoveLate,  // One host, which is removed exactly kDrainTimeout later.
  };
  static constexpr Duration kDrainTimeout = std::chrono::seconds(30);

  Kind kind = Kind::kAdd;
  Duration time{};
  std::vector<HostId> hosts;
};

enum class FaultMix : uint8_t {
  kStandard,  // Every kind of fault, within the fault model.
  // Disks are slow, and all hosts lose power at once, again and again. No copy in memory survives,
  // so only what was synced in time does.
  kPowerLoss,
  // Several hosts lose their disks at once. Requests may then fail, but no answer may be wrong.
  kManyDisks,
  // Some faults last up to 100 s, which is longer than the protocol's timeouts. Some clusters have
  // only two hosts.
  kLongOutages,
  // The standard faults, and then those of membership_phase.h.
  kMembership,
  // The standard faults on hosts with labels. Each disk fault strikes a whole rack, and some
  // partitions cut off a zone. No flow may be lost.
  kRackLoss,
  // These have no Scenario; see durability_run.h, failure_domain_run.h, operations_run.h and
  // shard_run.h.
  kDurability,
  kFailureDomains,
  kShards,
  kOperations,
};

// A scenario has three phases. First, coflows arrive while faults overlap. Then, in some scenarios,
// hosts lose their disks one by one. Last comes the audit, in which every receiver reads again.
struct Scenario {
  // Each request of a phase must end within this time after the phase's faults.
  static constexpr Duration kCompletionTimeout = std::chrono::seconds(50);
  // Of a coflow that must complete while hosts are lost.
  static constexpr Duration kProgressCheckTimeout = std::chrono::seconds(10);

  SimulatedClusterOptions cluster;
  Trace trace;
  std::vector<ScriptedCoflow> scripted_coflows;
  std::vector<ScriptedGather> gathers;
  std::vector<ScriptedRegistration> registrations;  // A host with none has unlimited workers.
  FaultMix fault_mix = FaultMix::kStandard;
  std::vector<Fault> faults;
  std::vector<Drain> drains;
  std::vector<HostId> initially_absent_hosts;  // Not in the cluster file.
  std::vector<MembershipChange> membership_changes;
  // If false, removed_host_ids omits each host that has drained while no other had a fault.
  bool declares_every_removal = true;
  Duration last_heal{};  // Of the first phase.
  Duration audit_time{};
  Duration repair_time{};  // The limit for rebuilding a lost copy.
  // The share of the datagrams that arrive again later, of those sent before last_heal.
  double replay_share = 0;
  bool has_early_operator = false;  // See RecoveryOperatorOptions.

  [[nodiscard]] bool HasFaultBetween(Time start_time, Time end_time) const;
};

Scenario GenerateScenario(uint64_t seed, FaultMix fault_mix = FaultMix::kStandard);

}  // namespace coflow
