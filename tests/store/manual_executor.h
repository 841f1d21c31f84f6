#pragma once

#include <array>
#include <deque>
#include <utility>

#include "store/executor.h"

namespace coflow {

// Runs jobs and timers only when told to.
class ManualExecutor final : public Executor {
 public:
  void Submit(IoLane lane, Job job) override {
    lanes_[static_cast<int>(lane)].push_back(std::move(job));
  }
  void StartTimer(Duration /*delay*/, std::function<void()> callback) override {
    timers_.push_back(std::move(callback));
  }

  // False if the lane is idle.
  bool RunJob(IoLane lane) {
    std::deque<Job>& jobs = lanes_[static_cast<int>(lane)];
    if (jobs.empty()) return false;
    const Job job = std::move(jobs.front());
    jobs.pop_front();
    job.work();
    job.completion();
    return true;
  }
  void RunJobs() {
    while (RunJob(IoLane::kLog) || RunJob(IoLane::kBlob) || RunJob(IoLane::kDirectoryId)) {
    }
  }
  void FireTimers() {
    for (const auto& callback : std::exchange(timers_, {})) callback();
  }
  // False if timers are still being started after `round_count` rounds.
  bool RunUntilIdle(int round_count = 100) {
    for (RunJobs(); !timers_.empty() && round_count > 0; --round_count) {
      FireTimers();
      RunJobs();
    }
    return timers_.empty();
  }
  void DiscardAll() {
    lanes_ = {};
    timers_.clear();
  }

 private:
  std::array<std::deque<Job>, kIoLaneCount> lanes_;
  std::deque<std::function<void()>> timers_;
};

}  // namespace coflow
