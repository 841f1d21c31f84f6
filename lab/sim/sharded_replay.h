// Replays a trace on a cluster whose hosts are divided among shards. Hosts affect each other only
// through datagrams, which take at least half the RTT, so the shards run concurrently in rounds of
// that length.
#pragma once

#include "sim/shard_pool.h"
#include "sim/trace_job.h"

namespace coflow {

struct ShardTotals {
  uint64_t event_count = 0;
  uint64_t handler_call_count = 0;
  Duration work_time{};
  FabricCounters fabric;
  NodeMetrics metrics;
  Duration busiest_cpu_time{};
};

class ShardedReplay {
 public:
  struct Shard {
    Shard(ShardId id, const SimulatedClusterOptions& cluster_options, const Trace& trace,
          const ReplayOptions& replay_options, EventSink& sink);

    SimulatedCluster cluster;
    TraceJob job;
  };

  // Makes one shard for each sink. Shards can share a sink only if `thread_count` is 1. Faults and
  // a policy that is shared between hosts need a single shard.
  ShardedReplay(const SimulatedClusterOptions& cluster_options, const Trace& trace,
                const ReplayOptions& replay_options, const std::vector<EventSink*>& sinks,
                size_t thread_count);

  Shard& GetShard(size_t index) { return shards_[index]; }
  [[nodiscard]] Time GetTime() const { return shards_.front().cluster.GetTime(); }
  [[nodiscard]] bool IsIdle() const;
  ShardTotals SumCounters();
  void RunFor(Duration duration);

 private:
  void PrepareSpecs();
  void RunShard(size_t index);

  const Trace& trace_;
  Duration max_round_time_;
  std::deque<Shard> shards_;
  std::vector<Fabric*> fabrics_;
  CoflowIndex next_coflow_ = 0;
  Time round_end_;
  std::vector<CoflowSpec> round_specs_;  // Of the coflows that start in this round.
  ShardPool pool_;
};

}  // namespace coflow
