#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "store/executor.h"

namespace coflow {

// One thread per lane, and one for timers.
class ThreadedExecutor final : public Executor {
 public:
  // `wake` is called from a background thread when RunCompletions has new work; typically it
  // writes to an eventfd.
  explicit ThreadedExecutor(std::function<void()> wake);
  ThreadedExecutor(const ThreadedExecutor&) = delete;
  ThreadedExecutor& operator=(const ThreadedExecutor&) = delete;
  ~ThreadedExecutor() override;

  void Submit(IoLane lane, Job job) override;
  void StartTimer(Duration delay, std::function<void()> callback) override;

  // Runs finished jobs' completions and expired timers. Returns how many ran.
  size_t RunCompletions();
  // Waits for the running jobs and discards the rest. Call it before destroying the store.
  void Stop();

 private:
  struct LaneQueue {
    std::deque<Job> jobs;
    std::condition_variable changed;
  };

  void RunLane(LaneQueue& lane);
  void RunTimers();
  void PostFinished(Job job, std::unique_lock<std::mutex>& lock);

  std::function<void()> wake_;
  std::mutex mutex_;
  std::array<LaneQueue, kIoLaneCount> lanes_;
  std::multimap<Time, std::function<void()>> timers_;
  std::condition_variable timers_changed_;
  std::vector<Job> finished_;
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace coflow
