#include "sim/sharded_replay.h"

namespace coflow {
namespace {

SimulatedClusterOptions AddStampSink(SimulatedClusterOptions options, EventSink& sink) {
  options.on_stamp = [&sink](Time time, HostId host, const Stamp& stamp) {
    sink.RecordStamp(time.time_since_epoch(), host, stamp);
  };
  return options;
}

ReplayOptions SelectLocalHosts(ReplayOptions options, ShardId shard, size_t host_count) {
  for (size_t host = 0; host < host_count; ++host) {
    options.local_hosts.push_back(shard.Contains(host));
  }
  return options;
}

}  // namespace

ShardedReplay::Shard::Shard(ShardId id, const SimulatedClusterOptions& cluster_options,
                            const Trace& trace, const ReplayOptions& replay_options,
                            EventSink& sink)
    : cluster(AddStampSink(cluster_options, sink), id),
      job(cluster, trace, SelectLocalHosts(replay_options, id, cluster_options.host_count), sink) {}

ShardedReplay::ShardedReplay(const SimulatedClusterOptions& cluster_options, const Trace& trace,
                             const ReplayOptions& replay_options,
                             const std::vector<EventSink*>& sinks, size_t thread_count)
    : trace_(trace),
      max_round_time_(cluster_options.fabric.rtt / 2),
      pool_(sinks.size(), thread_count, [this](size_t index) { RunShard(index); }) {
  for (EventSink* sink : sinks) {
    Shard& shard = shards_.emplace_back(ShardId{shards_.size(), sinks.size()}, cluster_options,
                                        trace, replay_options, *sink);
    fabrics_.push_back(&shard.cluster.GetFabric());
  }
}

bool ShardedReplay::IsIdle() const {
  return std::ranges::all_of(shards_, [](const Shard& shard) { return shard.job.IsIdle(); });
}

ShardTotals ShardedReplay::SumCounters() {
  ShardTotals totals;
  for (Shard& shard : shards_) {
    const FabricCounters& fabric = shard.cluster.GetFabric().GetCounters();
    totals.event_count += shard.cluster.GetQueue().GetEventCount();
    totals.handler_call_count += shard.job.CountHandlerCalls();
    totals.work_time += shard.job.SumWorkTime();
    totals.fabric.data_datagrams += fabric.data_datagrams;
    totals.fabric.control_datagrams += fabric.control_datagrams;
    totals.fabric.port_drops += fabric.port_drops;
    totals.fabric.socket_drops += fabric.socket_drops;
    AddMetrics(shard.cluster.SumMetrics(), totals.metrics);
  }
  for (uint32_t host = 0; host < trace_.host_count; ++host) {
    const Duration cpu_time = shards_[host % shards_.size()].cluster.GetHost(host).GetCpuTime();
    totals.busiest_cpu_time = std::max(totals.busiest_cpu_time, cpu_time);
  }
  return totals;
}

void ShardedReplay::RunFor(Duration duration) {
  if (shards_.size() == 1) return shards_.front().cluster.RunFor(duration);
  for (const Time end = round_end_ + duration; round_end_ < end;) {
    round_end_ = std::min(end, round_end_ + max_round_time_);
    PrepareSpecs();
    pool_.RunRound();
  }
}

void ShardedReplay::PrepareSpecs() {
  round_specs_.clear();
  for (; next_coflow_ < trace_.coflows.size(); ++next_coflow_) {
    const TraceCoflow& coflow = trace_.coflows[next_coflow_];
    if (Time(coflow.start) > round_end_) return;
    if (coflow.is_gather) continue;
    const auto spec = shards_[coflow.lead % shards_.size()].job.PrepareSpec(next_coflow_);
    if (spec) round_specs_.push_back(*spec);
  }
}

void ShardedReplay::RunShard(size_t index) {
  Shard& shard = shards_[index];
  shard.cluster.GetFabric().StartRound(fabrics_);
  for (const CoflowSpec& spec : round_specs_) shard.job.HandleSpec(spec);
  shard.cluster.RunFor(round_end_ - shard.cluster.GetTime());
}

}  // namespace coflow
