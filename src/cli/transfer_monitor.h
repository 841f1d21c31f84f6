#pragma once

#include <atomic>
#include <future>

#include "cli/connection.h"
#include "cli/progress.h"

namespace coflow {

// Prints a watcher's warnings. A watch that starts after the deadline, or after a restart of the
// local lead, gets at_risk before the daemon can answer, even if the coflow ended long ago. So an
// early at_risk is held, and dropped if a later update replaces it. Thread-safe.
class WarningPrinter {
 public:
  WarningPrinter(const CoflowSpec& spec, const Output& output,
                 std::shared_ptr<ProgressDisplay> progress);

  void HandleUpdate(const StatusUpdate& update);
  void ReleaseHeldWarning();

 private:
  void PrintWarning(std::string_view warning) const;

  const CoflowSpec spec_;
  const Output output_;
  const std::shared_ptr<ProgressDisplay> progress_;
  const Time release_time_;
  std::atomic<bool> is_at_risk_held_ = false;
  bool has_reported_miss_ = false;
};

// Shows this host's progress in a coflow, and announces on stderr that its deadline is in doubt.
class TransferMonitor {
 public:
  TransferMonitor(const Connection& connection, const CoflowSpec& spec, PortSide side,
                  const Output& output);

  template <typename T>
  T WaitFor(std::future<T> future) {
    while (future.wait_for(std::chrono::milliseconds(200)) != std::future_status::ready) {
      warnings_->ReleaseHeldWarning();
      UpdateProgress();
    }
    progress_->Clear();
    return future.get();
  }

 private:
  void UpdateProgress();

  const Connection& connection_;
  const CoflowSpec spec_;
  const PortSide side_;
  // Shared with the watch, which lasts as long as the client.
  const std::shared_ptr<ProgressDisplay> progress_;
  const std::shared_ptr<WarningPrinter> warnings_;
  // The first sample with a nonzero byte count, from which the rate is measured.
  Time first_sample_time_;
  uint64_t first_sample_bytes_ = 0;
};

}  // namespace coflow
