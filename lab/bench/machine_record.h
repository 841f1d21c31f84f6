// What one machine's replay observed, in a form that is small enough to collect and merge.
#pragma once

#include "harness/result.h"

namespace coflow {

struct MachineRecord {
  HistoryHeader header;
  double start_at = 0;  // Unix seconds; identifies a run across machines.
  std::string machine;
  std::vector<HostId> hosts;
  RunSummary summary;
  TransportTotals totals;
  Duration duration{};
  Duration replay_cpu{};
  uint64_t stamp_count = 0;
  double cpu_busy_share = 0;  // After a merge: the most of any machine.
  double cpu_busy_share_peak = 0;
  Duration clock_error{};  // The bound on the offset from the run time of the reference machine.
  uint32_t machine_count = 1;
  uint32_t unsynchronized_count = 0;  // Machines that had only their wall clocks.

  // Fails if `other` is of another run, or has one of `hosts`.
  Result<> Merge(const MachineRecord& other);
};

// Returns `first` + `sign` * `second`.
TransportTotals AddTotals(const TransportTotals& first, const TransportTotals& second,
                          int sign = 1);

// Drops runs of normal stamps that are shorter than 50 ms, unless this machine also stamped the
// coflow demoted. That cannot hide a breach of P3, whose limit is 200 ms.
Result<> WriteMachineRecord(const MachineRecord& record, const std::filesystem::path& path);
Result<MachineRecord> ReadMachineRecord(const std::filesystem::path& path);

// Hosts without a record count as lost for the whole run. `record` must match `trace`.
nlohmann::ordered_json BuildBenchResult(const Trace& trace, MachineRecord record);

}  // namespace coflow
