// The part of the Ledger that folds stamps (wire/stamp.h) into the evidence for the promise P3: for
// each coflow, the queues that it used, and the periods in which a sender used the normal priority.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "harness/run_summary.h"

namespace coflow {

inline constexpr Duration kConvergenceLimit = std::chrono::milliseconds(200);

class StampLedger {
 public:
  // The references must outlive the ledger.
  StampLedger(const Trace& trace, RunSummary& summary);

  // A host's kSend event must come before its stamps of later times.
  void RecordSend(const Event& event);
  // `event.coflow` must be set.
  void RecordStamp(const Event& event);
  // The node on `host` stopped, and the next one knows none of its priorities.
  void EndIncarnation(HostId host);

 private:
  struct SenderStamps {
    std::optional<Interval> normal;  // From the first to the latest stamp of the current period.
    bool is_demoted = false;
  };
  struct HostStamps {
    absl::flat_hash_map<CoflowIndex, SenderStamps> coflows;
    absl::flat_hash_map<CoflowIndex, std::vector<Duration>> late_send_times;
    size_t pruned_size = 0;  // The size of `coflows` after PruneCoflows.
  };

  [[nodiscard]] bool HasSendSince(const Event& event, Duration since) const;
  [[nodiscard]] bool IsListed(CoflowIndex coflow, HostId host) const;
  void ClosePeriod(CoflowIndex coflow, HostId host, SenderStamps& stamps);
  void PruneCoflows(HostId host, Duration max_deadline);

  const Trace& trace_;
  RunSummary& summary_;
  std::vector<HostStamps> hosts_;
};

}  // namespace coflow
