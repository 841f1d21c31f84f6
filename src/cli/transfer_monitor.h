#pragma once

#include <future>

#include "cli/connection.h"
#include "cli/progress.h"

namespace coflow {

// Shows this host's progress in a coflow, and announces on stderr that its deadline is in doubt.
class TransferMonitor {
 public:
  TransferMonitor(const Connection& connection, const CoflowSpec& spec, PortSide side,
                  const Output& output);

  template <typename T>
  T WaitFor(std::future<T> future) {
    while (future.wait_for(std::chrono::milliseconds(200)) != std::future_status::ready) {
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
  // The first sample with a nonzero byte count, from which the rate is measured.
  Time first_sample_time_;
  uint64_t first_sample_bytes_ = 0;
};

}  // namespace coflow
