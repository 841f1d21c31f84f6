// The evidence of a run of real processes.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "client/cpu_ticks.h"
#include "cluster/local_cluster.h"
#include "harness/ledger.h"
#include "ipc/descriptor.h"

namespace coflow {

// Passes events to a Ledger and, optionally, to a history file. Thread-safe.
class Recorder final : public EventSink {
 public:
  explicit Recorder(const Trace& trace) : trace_(trace), ledger_(trace) {}

  // With `append`, loads and returns the events that an earlier process wrote.
  Result<std::vector<Event>> OpenHistory(const std::filesystem::path& path,
                                         const HistoryHeader& header, bool append);
  void Record(const Event& event) override { RecordBatch({&event, 1}); }
  // Returns once the events are in the history file, where they survive this process.
  void RecordBatch(std::span<const Event> events);
  // Returns the count of stamps since `origin`.
  uint64_t ImportStamps(HostId host, const std::vector<StampLog>& logs, Time origin);
  Result<RunSummary> Finish(Duration end_time);

 private:
  const Trace& trace_;
  std::mutex mutex_;
  Ledger ledger_;
  std::unique_ptr<HistoryWriter> writer_;
};

// Records the times in which this whole process did not run.
class StallMonitor {
 public:
  StallMonitor(EventSink& sink, Time origin);

 private:
  std::jthread thread_;
};

// The CPU use of the whole machine.
class CpuMonitor {
 public:
  CpuMonitor();
  // Call a few times a second.
  void Sample();
  [[nodiscard]] double GetBusyShare() const { return ComputeBusyShare(first_, last_); }
  [[nodiscard]] double GetPeakBusyShare() const { return peak_busy_share_; }

 private:
  static double ComputeBusyShare(CpuTicks from, CpuTicks to);

  CpuTicks first_;
  CpuTicks last_;
  double peak_busy_share_ = 0;
};

}  // namespace coflow
