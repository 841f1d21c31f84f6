// Bounds the share of a lead's time that the checks of one user's shards take, whatever the number
// and the width of that user's gathers. Wide gathers wait only for each other.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/units.h"

namespace coflow {

class CheckPacer {
 public:
  // Returns when a check of `shard_count` shards may run, which is `now` at the earliest.
  Time ReserveCheck(Time now, uint32_t uid, uint32_t shard_count) {
    const bool is_wide = shard_count >= kMinWideShardCount;
    Time& idle_time = idle_times_[{uid, is_wide}];
    const Time start_time = std::max(idle_time, now - kMaxBurstTime);
    idle_time =
        start_time + (shard_count + kFixedCostShardCount) * kTimePerShard * (is_wide ? 2 : 1);
    return std::max(start_time, now);
  }

 private:
  // A shard's check takes about a sixth of this. Those of a wide gather also miss the CPU's cache.
  static constexpr Duration kTimePerShard = std::chrono::nanoseconds(500);
  static constexpr uint32_t kFixedCostShardCount = 4;
  static constexpr Duration kMaxBurstTime = std::chrono::milliseconds(8);
  static constexpr uint32_t kMinWideShardCount = 1024;

  // When the reserved checks end, by uid and by whether they are wide.
  absl::flat_hash_map<std::pair<uint32_t, bool>, Time> idle_times_;
};

}  // namespace coflow
