// What an operator sees of a host's history of facts, and the results of `coflow init` and
// `coflow recover`. docs/state-machines.md defines the terms.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/options.h"
#include "base/spec.h"

namespace coflow {

enum class HistoryState : uint8_t {
  kReady,     // The host has caught up, and does not know of a lost quorum. Also without a store.
  kStarting,  // It searches or catches up, and nothing is overdue.
  // No responding host knows a witness set, and `missing_hosts` are silent.
  kNeedsInit,
  // No other host has a data directory, and allow_single_copy is false.
  kNeedsSecondHost,
  // The witness set has no quorum without `missing_hosts`. This ends if they return.
  kNeedsRecovery,
  // Two histories exist. Only `coflow recover` ends this.
  kConflicting,
  // Another daemon has replaced this one, or a second history has appeared after the catch-up. The
  // daemon must be restarted.
  kFenced,
};

struct HistoryStatus {
  HistoryState state = HistoryState::kReady;
  // Some of the hosts that are silent, or have another data directory than the witness set names.
  std::vector<HostId> missing_hosts;
  std::string message;  // The cause and the remedy; empty for kReady.
  // The voters of the newest witness set that the host knows. Only Node sets these.
  std::vector<HostId> witnesses;
  std::vector<HostId> spares;
  // The recovery_id of that set, and the one in the cluster file; 0 if absent. Only Node sets
  // these.
  RecoveryId recovery_id = 0;
  RecoveryId configured_recovery_id = 0;
};

struct RecoverySummary {
  // False if the host had a quorum, so that nothing was changed.
  bool is_new_history = false;
  // False too if the host was running with a current table, which it has kept.
  bool is_quarantined = false;
  uint64_t fact_count = 0;
  std::vector<HostId> source_hosts;  // Whose replicas were inherited; this host can be one.
  std::vector<HostId> silent_hosts;  // Some of those that did not respond.
  std::vector<HostId> witnesses;
};

using InitializationCallback = std::function<void(Result<>)>;
using RecoveryCallback = std::function<void(Result<RecoverySummary>)>;

}  // namespace coflow
