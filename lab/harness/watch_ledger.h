// The part of the Ledger that follows each watcher of a status, for the promise P2. The caller of a
// gather is a watcher too.
//
// A notice is an update with `complete`, `demoted`, `missed` or `at_risk`; an error is not one.
// Each watcher needs a notice before the deadline. There are two exemptions. A request that is
// refused with its first reply never became a watch. And a host other than the lead learns the
// deadline only from the lead, so a watch there is allowed the library's documented wait for the
// lead's answer.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "harness/run_summary.h"

namespace coflow {

class WatchLedger {
 public:
  // The references must outlive the ledger.
  WatchLedger(const Trace& trace, RunSummary& summary);

  void RecordWatch(const Event& event);
  // Returns false if the update belongs to no watcher.
  bool RecordUpdate(const Event& event);
  void RecordStall(const Event& event);
  // The job on `host` stopped at `time`, so it needs no later notices.
  void StopWatchers(HostId host, Duration time);
  // Sets LateNotice::stall. Call it after the last event.
  void MeasureStalls();

 private:
  struct Watcher {
    Duration start{};
    Duration deadline{};
    Duration notice_due_time{};
    Duration preempted_time{};  // Between a gather's last reply callback and its completion.
    Status status = Status::kPending;
    bool is_lead = false;
    bool started_after_end = false;  // Some client had already seen a terminal status.
    bool needs_notice = true;
    bool has_update = false;  // Since `start`.
    // `status` is what the job saw before its restart, so it is that of another observer.
    bool is_status_inherited = false;
  };
  using WatcherKey = std::pair<CoflowIndex, uint64_t>;  // With the watcher's id.
  struct HostWatchers {
    absl::flat_hash_map<WatcherKey, Watcher> watchers;
    std::vector<Interval> stalls;
  };

  void CheckStatus(Watcher& watcher, const Event& event, Status status);
  // Only such a lead can make a restarted job see an earlier status, beyond the fault model.
  [[nodiscard]] bool HasLeadLostDisk(CoflowIndex coflow) const;
  void CheckError(Watcher& watcher, const Event& event, ErrorCode error);
  void RecordNotice(Watcher& watcher, const Event& event);

  const Trace& trace_;
  RunSummary& summary_;
  std::vector<HostWatchers> hosts_;
  std::vector<Interval> process_stalls_;
};

}  // namespace coflow
