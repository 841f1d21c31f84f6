// Checks the promises P1 to P4 against the summary of a history. The simulator, its fault campaigns
// and the benchmark all use this one checker. docs/promise-checks.md lists its checks.
#pragma once

#include "harness/fault_timeline.h"
#include "harness/ledger.h"

namespace coflow {

// Why a read of an acknowledged flow has failed, according to the contents of the disks.
enum class ReadFailureCause : uint8_t {
  kNone,          // The read had to succeed.
  kDestroyed,     // Faults have destroyed every copy.
  kDeclaredLost,  // Only hosts in the receiver's removed_host_ids have a copy.
  kLostHistory,   // The receiver or the lead has had to start a new history without its record.
  kErased,        // A daemon has erased the last copy.
};

struct CheckOptions {
  // Too little progress: a smaller share of the coflows completed, of all or of those that started
  // after the last heal. Applies to sets of at least 20 coflows.
  double min_complete_share = 0.02;
  double min_complete_share_with_faults = 0.1;
  std::vector<CoflowIndex> required_coflows;  // Each of these must complete.
  RepairLimits repair;
  // A restarted job reads the coflows of its predecessor, so none may remain unread.
  bool do_jobs_resume = false;
  // Only the simulator can set this. `checksum` is that of the accepted attempt, if it is known.
  std::function<ReadFailureCause(const FailedRead&, FlowId, std::optional<uint64_t> checksum)>
      find_failure_cause;
  // Faults may destroy every copy of a flow, whatever time the repair has had.
  bool may_destroy_flows = false;
};

struct CheckResult {
  Violations violations;
  std::optional<Duration> convergence_max;  // From a heal to one priority; absent without faults.
  Duration split_priority_max{};            // The same, also from a demotion.
  uint64_t stalled_watcher_count = 0;       // Late notices to jobs that were stopped.
  uint64_t exempt_read_failure_count = 0;   // Right errors: a flow or its record was lost.
  uint64_t unread_complete_count = 0;       // Complete, but a failed receiver's job never read it.
  std::vector<bool> touches_fault;          // By CoflowIndex: a host failed during its lifetime.
};

CheckResult CheckPromises(const Trace& trace, const RunSummary& summary,
                          const CheckOptions& options = {});

}  // namespace coflow
