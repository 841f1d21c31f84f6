#pragma once

#include <memory>
#include <optional>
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
  [[nodiscard]] Duration GetJobTime(IoLane lane) const override;

  // Runs finished jobs' completions and expired timers. Returns how many ran.
  size_t RunCompletions();
  // Waits for the running jobs and discards the rest. Call it before destroying the store. A job
  // that outlasts `timeout` is left to its thread, which destroys it without running its
  // completion.
  void Stop(std::optional<Duration> timeout = std::nullopt);

 private:
  struct State;

  std::shared_ptr<State> state_;      // Shared with the threads.
  std::vector<std::thread> threads_;  // Those of the lanes come first, in order.
};

}  // namespace coflow
