// The timing of one host's disk.
#pragma once

#include <deque>

#include "sim/event_queue.h"
#include "store/executor.h"

namespace coflow {

struct DiskOptions {
  Duration sync_latency = std::chrono::microseconds(200);
  double bytes_per_second = 2e9;
};

// Runs each job's work when its modelled time has passed, so a crash loses the job in progress.
class DiskModel final : public Executor, private SimulatedEventHandler {
 public:
  // `on_completion` runs when RunCompletions has something to do.
  DiskModel(EventQueue& queue, const DiskOptions& options, std::function<void()> on_completion)
      : queue_(queue), options_(options), on_completion_(std::move(on_completion)) {}

  void Submit(IoLane lane, Job job) override;
  void StartTimer(Duration delay, std::function<void()> callback) override;

  void RunCompletions();
  // Applies to jobs that start later.
  void SetOptions(const DiskOptions& options) { options_ = options; }
  // Runs the work of each lane's current job, without its completion: a crash inside a job.
  void RunCurrentWork();
  // Discards every job and timer, as in a crash.
  void Reset();

 private:
  void StartJob(size_t lane_index);
  void HandleEvent(uint64_t argument) override;

  EventQueue& queue_;
  DiskOptions options_;
  std::function<void()> on_completion_;
  uint64_t generation_ = 0;
  Time transfer_end_;  // The lanes share the bandwidth, and transfer their bytes in turn.
  std::array<std::deque<Job>, kIoLaneCount> jobs_;
  std::vector<std::function<void()>> completions_;
};

}  // namespace coflow
