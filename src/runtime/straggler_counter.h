// Counts, over the outcomes of recent gathers, the hosts that have held them up, and why.
#pragma once

#include "core/outcome_record.h"
#include "doctor/service_reports.h"

namespace coflow {

class StragglerCounter {
 public:
  // The gather ended `age` ago, and `slow_flows` replaces those of `record`.
  void AddGather(Duration age, const OutcomeRecord& record, std::span<const SlowFlow> slow_flows);
  [[nodiscard]] uint32_t GetGatherCount() const { return summary_.gather_count; }
  StragglerSummary TakeSummary();

 private:
  struct Count {
    uint32_t last_gather_number = 0;  // A host with several shards counts once for a gather.
    uint32_t gather_count = 0;
    Duration total_delay{};
  };

  void AddStraggler(HostId host, std::optional<LateReason> reason, Duration delay);

  StragglerSummary summary_;
  std::map<std::pair<HostId, LateReason>, Count> counts_;
  std::vector<Duration> latencies_;
  std::vector<Duration> typical_latencies_;
  std::vector<Duration> callback_delays_;
};

}  // namespace coflow
