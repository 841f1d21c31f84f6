// Queries with the costs, timeouts and reply sizes of the `compute` workload, for fewer hosts.
#pragma once

#include "coflow/types.h"
#include "shard.pb.h"

namespace coflow::bridge_benchmark {

inline constexpr uint32_t kWorkerCount = 4;
inline constexpr uint32_t kReplicaCount = 3;

struct WorkloadOptions {
  uint32_t host_count = 12;  // Shard i is on hosts i, i + 1 and i + 2.
  uint32_t aggregator_count = 4;
  double utilization = 1.05;  // The offered work, as a share of all workers' time.
  double duration_s = 10;
  uint64_t seed = 1;
  // If nonzero, this many queries start each second, and their handlers do no work.
  double rate = 0;
  uint32_t call_count = 100;   // Of each such query.
  uint32_t reply_bytes = 100;  // Of each such call.
};

struct ShardCall {
  uint32_t shard = 0;
  bridge_bench::SearchRequest request;
};

struct Query {
  Duration start{};
  Duration timeout{};
  Duration cost_hint{};  // The median cost of its calls, with a log-normal error of 0.4.
  uint32_t aggregator = 0;
  std::vector<ShardCall> calls;
};

std::vector<Query> GenerateQueries(const WorkloadOptions& options);
std::string BuildHits(const bridge_bench::SearchRequest& request);

}  // namespace coflow::bridge_benchmark
