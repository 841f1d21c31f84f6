// Does what docs/operations.md tells a person to do when a host's errors name a remedy.
#pragma once

#include "harness/random.h"
#include "sim/disk_history.h"

namespace coflow {

struct RecoveryOperatorOptions {
  // An early operator applies a remedy within seconds, also during a partition or while the missing
  // hosts are only down. Any other first waits until those are back.
  bool is_early = false;
  // Whether all hosts have been running and connected since the given time.
  std::function<bool(Time)> is_healthy_since;
  std::function<void(std::string_view)> log;
  // Gets the recoveries, and the restarts as faults.
  EventSink* sink = nullptr;
};

class RecoveryOperator {
 public:
  // The references must outlive the operator.
  RecoveryOperator(SimulatedCluster& cluster, DiskHistory& disks, RecoveryOperatorOptions options);

  // Whether some host needed a remedy at some time from `start_time` to `end_time`, and got it.
  [[nodiscard]] bool HasIntervened(Time start_time = {}, Time end_time = kNever) const;
  [[nodiscard]] size_t GetRemedyCount() const { return remedies_.size(); }
  // Reports each remedy that a healthy cluster needed, unless an early one can have caused that.
  void ReportRemedies(Violations& violations) const;
  [[nodiscard]] const std::set<HostId>& GetRecoveredHosts() const { return recovered_hosts_; }

 private:
  struct Remedy {
    Time stall_time;
    Time time;
    std::string description;
  };
  struct HostState {
    Time stall_time;  // The host has had a quorum at least until then.
    Time error_time = kNever;
    Time next_remedy_time;
    bool needs_restart = false;  // The error of `coflow recover` has asked for that.
    std::optional<RecoveryId> requested_recovery_id;  // By that error.
  };

  void PollHosts();
  void ApplyRemedy(HostId id, const HistoryStatus& status);
  void RecoverHost(HostId id);
  void InitializeHost(HostId id);
  void RestartHost(HostId id);

  SimulatedCluster& cluster_;
  DiskHistory& disks_;
  RecoveryOperatorOptions options_;
  Sampler sampler_;
  std::vector<HostState> hosts_;
  std::vector<Remedy> remedies_;
  std::set<HostId> recovered_hosts_;
  Alarm poll_alarm_;
};

// Whether `error` says that its request waits for `coflow init` or `coflow recover`.
bool NamesRemedy(const Error& error);
// The recovery_id that an error of `coflow recover` asks the operator to set.
std::optional<RecoveryId> ParseRequestedRecoveryId(const Error& error);

}  // namespace coflow
