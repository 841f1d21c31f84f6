#pragma once

#include <string>

namespace coflow::bridge_benchmark {

// Serves shard.proto until the process is killed. kWorkerCount threads take the calls in order of
// arrival, skip those that are cancelled or expired, and sleep for `work_us`. With
// `is_interruptible`, a cancellation or the deadline also ends a sleep.
void RunShardServer(const std::string& address, bool is_interruptible);

}  // namespace coflow::bridge_benchmark
