#pragma once

#include <atomic>
#include <functional>
#include <thread>
#include <vector>

namespace coflow {

// Runs a task for each shard, round after round, on the calling thread and on workers. A thread
// takes the same shards first in each round, which keeps them in its cache, and then any that are
// left, so a round does not wait for a worker that has no core.
class ShardPool {
 public:
  // `thread_count` includes the caller.
  ShardPool(size_t shard_count, size_t thread_count, std::function<void(size_t)> run_shard);
  ShardPool(const ShardPool&) = delete;
  ShardPool& operator=(const ShardPool&) = delete;
  ~ShardPool();

  // Returns when every shard's task has returned.
  void RunRound();

 private:
  static constexpr size_t kCacheLineBytes = 64;
  struct alignas(kCacheLineBytes) Counter {
    std::atomic<uint32_t> value = 0;
  };

  void RunWorker(size_t thread_index);
  void RunUnclaimedShards(size_t thread_index, uint32_t round);

  size_t thread_count_;
  std::function<void(size_t)> run_shard_;
  std::atomic<bool> is_stopping_ = false;
  Counter round_;
  Counter unfinished_count_;
  std::vector<Counter> claimed_rounds_;  // By shard.
  std::vector<std::jthread> workers_;
};

}  // namespace coflow
