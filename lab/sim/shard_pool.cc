#include "sim/shard_pool.h"

#include <algorithm>

namespace coflow {
namespace {

// Most waits end sooner than a sleeping thread wakes up.
constexpr std::chrono::microseconds kSpinTime(500);

// Returns the new value.
uint32_t WaitForChange(const std::atomic<uint32_t>& value, uint32_t old_value) {
  const auto spin_end = std::chrono::steady_clock::now() + kSpinTime;
  while (value == old_value && std::chrono::steady_clock::now() < spin_end) {
    std::this_thread::yield();
  }
  value.wait(old_value);
  return value;
}

}  // namespace

ShardPool::ShardPool(size_t shard_count, size_t thread_count, std::function<void(size_t)> run_shard)
    : thread_count_(std::clamp<size_t>(thread_count, 1, shard_count)),
      run_shard_(std::move(run_shard)),
      claimed_rounds_(shard_count) {
  for (size_t index = 1; index < thread_count_; ++index) {
    workers_.emplace_back([this, index] { RunWorker(index); });
  }
}

ShardPool::~ShardPool() {
  is_stopping_ = true;
  ++round_.value;
  round_.value.notify_all();
}

void ShardPool::RunRound() {
  unfinished_count_.value = claimed_rounds_.size();
  const uint32_t round = ++round_.value;
  round_.value.notify_all();
  RunUnclaimedShards(0, round);
  for (uint32_t count = unfinished_count_.value; count != 0;) {
    count = WaitForChange(unfinished_count_.value, count);
  }
}

void ShardPool::RunWorker(size_t thread_index) {
  for (uint32_t round = WaitForChange(round_.value, 0); !is_stopping_;
       round = WaitForChange(round_.value, round)) {
    RunUnclaimedShards(thread_index, round);
  }
}

// A worker that is late for `round` claims nothing, because no shard is still at the round before.
void ShardPool::RunUnclaimedShards(size_t thread_index, uint32_t round) {
  const size_t shard_count = claimed_rounds_.size();
  const auto run_if_unclaimed = [&](size_t shard) {
    std::atomic<uint32_t>& claimed_round = claimed_rounds_[shard].value;
    uint32_t previous = round - 1;
    if (claimed_round != previous || !claimed_round.compare_exchange_strong(previous, round))
      return;
    run_shard_(shard);
    if (--unfinished_count_.value == 0) unfinished_count_.value.notify_one();
  };
  const size_t begin = thread_index * shard_count / thread_count_;
  const size_t end = (thread_index + 1) * shard_count / thread_count_;
  for (size_t shard = begin; shard < end; ++shard) run_if_unclaimed(shard);
  // Backward, since their own threads go forward.
  for (size_t distance = 1; distance <= shard_count - (end - begin); ++distance) {
    run_if_unclaimed((begin + shard_count - distance) % shard_count);
  }
}

}  // namespace coflow
