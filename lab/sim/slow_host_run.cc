#include "sim/slow_host_run.h"

#include "base/check.h"
#include "core/services.h"
#include "sim/worker_pool.h"

namespace coflow {
namespace {

constexpr const char* kMatrixService = "search";
constexpr Duration kFaultStart = 1500ms;

class SlowHostRun {
 public:
  SlowHostRun(const SlowHostLoad& load, const HostFault& fault, SimulatedClusterOptions options)
      : load_(load),
        fault_(fault),
        workload_(load),
        sampler_(load.seed),
        cluster_(CompleteOptions(std::move(options))),
        fault_ends_(workload_.GetTotalHostCount()),
        datagram_counts_(workload_.GetTotalHostCount()) {
    result_.run_counts.resize(load.host_count);
    for (HostId host = 0; host < workload_.GetTotalHostCount(); ++host) {
      if (host < load.host_count) Serve(host);
      if (workload_.IsLead(host)) ScheduleQuery(host);
    }
    for (int64_t phase = 0; phase < fault.phase_count; ++phase) SchedulePhase(phase);
    cluster_.GetFabric().SetFilter([this](const SimulatedDatagram& datagram) {
      datagram_counts_[datagram.destination] += IsDuringFault();
      return !IsCut(datagram.source, datagram.destination, /*is_sent=*/true) &&
             !IsCut(datagram.destination, datagram.source, /*is_sent=*/false);
    });
  }

  SimulatedSlowHostResult Run() {
    cluster_.RunFor(GetLastStart().time_since_epoch() + load_.max_timeout + 100ms);
    for (HostId host = 0; host < load_.host_count; ++host) {
      if (host < fault_.victim_count) {
        result_.victim_datagram_count += 1.0 * datagram_counts_[host] / fault_.victim_count;
      } else {
        result_.other_datagram_count +=
            1.0 * datagram_counts_[host] / (load_.host_count - fault_.victim_count);
      }
    }
    result_.metrics = cluster_.SumMetrics();
    return result_;
  }

 private:
  struct Query : SlowHostQuery {
    bool is_counted = false;
  };

  SimulatedClusterOptions CompleteOptions(SimulatedClusterOptions options) const {
    options.host_count = workload_.GetTotalHostCount();
    options.seed = load_.seed;
    options.store_kind = StoreKind::kNone;
    const uint32_t zone_size = load_.host_count / 3;
    const uint32_t rack_size = std::max(zone_size / SlowHostLoad::kRacksPerZone, 1U);
    for (HostId host = 0; host < load_.host_count; ++host)
      options.labels.push_back(
          {std::to_string(host / rack_size), std::to_string(host / zone_size)});
    return options;
  }
  [[nodiscard]] Time GetLastStart() const {
    return Time(kFaultStart + fault_.duration + HostFault::kAftermath);
  }
  [[nodiscard]] bool IsDuringFault() const {
    const Duration offset = cluster_.GetTime() - Time(kFaultStart);
    return offset >= Duration::zero() && offset < fault_.duration;
  }
  [[nodiscard]] bool HasFault(HostId host, HostFaultKind kind) const {
    return fault_.kind == kind && cluster_.GetTime() < fault_ends_[host];
  }
  [[nodiscard]] bool IsFirstHalfOfCycle() const {
    return (cluster_.GetTime() - Time(kFaultStart)) % fault_.cycle_time < fault_.cycle_time / 2;
  }
  // Whether a datagram that `victim` sends to `other`, or else receives from it, is dropped.
  bool IsCut(HostId victim, HostId other, bool is_sent) {
    using enum HostFaultKind;
    if (HasFault(victim, kCutPairs) || (HasFault(victim, kOneWayCuts) && is_sent))
      return HashValues(load_.seed, victim, other) % 3 == 0;
    if (HasFault(victim, kLossyLink))
      return HashValues(load_.seed, ++lossy_datagram_count_) % 10 < 3;
    return HasFault(victim, kFlappingLink) && IsFirstHalfOfCycle();
  }

  void Serve(HostId host) {
    SimulatedWorkerPool& pool =
        pools_.emplace_back(cluster_.GetQueue(), cluster_.GetHost(host), load_.worker_count);
    ServeRequest request{kMatrixService};
    pool.DescribeWorkers(request.options);
    cluster_.GetHost(host).Submit(std::move(request), [this, host, &pool](const NodeReply& reply) {
      if (const auto* call = std::get_if<ServiceCall>(&reply))
        pool.AddCall(*call, MakeTask(host, *call));
      if (const auto* cancelled = std::get_if<CallCancelled>(&reply))
        pool.CancelCall(cancelled->call_id);
    });
  }
  [[nodiscard]] FlowContent GetReply(const Query& query, uint32_t shard_index) const {
    return {HashValues(query.seed, shard_index), load_.reply_bytes};
  }
  HandlerTask MakeTask(HostId host, const ServiceCall& call) {
    const Query& query = queries_[call.coflow_id];
    Duration time = workload_.GetHandlerTime(query.seed, query.shard_ids[call.shard_index]);
    if (HasFault(host, HostFaultKind::kSlow) ||
        (HasFault(host, HostFaultKind::kSlowBursts) && IsFirstHalfOfCycle())) {
      time = Scale(time, fault_.factor);
    }
    if (HasFault(host, HostFaultKind::kStuck) ||
        (HasFault(host, HostFaultKind::kPartlyStuck) &&
         HashValues(query.seed, host, call.shard_index) % 4 == 0)) {
      time += fault_ends_[host] - cluster_.GetTime();
    }
    const bool fails = HasFault(host, HostFaultKind::kFailing);
    result_.run_counts[host] += IsDuringFault();
    return {.work_time = time,
            .fill_answer = [this, &query, fails,
                            reply = GetReply(query, call.shard_index)](AnswerRequest& answer) {
              result_.run_count += query.is_counted;
              answer.checksum = reply.ComputeChecksum();
              answer.result = reply.MakePayload();
              if (fails) answer.result = tl::unexpected(Error{ErrorCode::kInternal, "failed"});
            }};
  }

  void ScheduleQuery(HostId lead) {
    const Time time = cluster_.GetTime() + workload_.DrawInterval(sampler_);
    if (time > GetLastStart()) return;
    cluster_.GetQueue().Schedule(time, [this, lead] {
      StartQuery(lead);
      ScheduleQuery(lead);
    });
  }
  void StartQuery(HostId lead) {
    SimulatedHost& host = cluster_.GetHost(lead);
    const Query& query = queries_.emplace_back(
        Query{workload_.DrawQuery(sampler_),
              fault_.CountsGather(lead, cluster_.GetTime() - Time(kFaultStart), load_.host_count)});
    if (!host.IsRunning()) return;
    GatherRequest request{.service = kMatrixService,
                          .id = queries_.size() - 1,
                          .deadline = host.GetLocalTime() + query.timeout,
                          .timeout = query.timeout,
                          .requests = {FlowContent{.size = 200}.MakePayload()}};
    for (const uint32_t id : query.shard_ids) {
      const std::vector<HostId> replicas = workload_.ListReplicas(id);
      request.shards.emplace_back(replicas.begin(), replicas.end());
    }
    result_.gather_count += query.is_counted;
    result_.call_count += query.is_counted ? query.shard_ids.size() : 0;
    host.Submit(std::move(request), [this, &query](const NodeReply& reply) {
      const auto* progress = std::get_if<GatherProgress>(&reply);
      if (progress == nullptr || !query.is_counted) return;
      for (const ShardResult& shard : progress->results) {
        result_.corrupt_count +=
            shard.result && !GetReply(query, shard.shard_index).MatchesPayload(**shard.result);
      }
      if (!progress->update) return;
      result_.on_time_count += progress->update->status == Status::kComplete;
      result_.shed_count += progress->update->miss_reason == MissReason::kRefused;
    });
  }

  void SchedulePhase(int64_t phase) {
    const Time start = Time(kFaultStart + phase * fault_.GetPhaseTime());
    const Time end = start + fault_.GetPhaseTime();
    const double active_share = fault_.kind == HostFaultKind::kShortPauses ? 0.3
                                : fault_.kind == HostFaultKind::kStarved   ? 0.95
                                                                           : 1;
    const Duration cycle_time = active_share < 1 ? fault_.cycle_time : fault_.GetPhaseTime();
    const Duration active_time = Scale(cycle_time, active_share);
    EventQueue& queue = cluster_.GetQueue();
    for (const HostId host : fault_.ListVictims(phase, load_.host_count)) {
      queue.Schedule(start, [this, host, end] { fault_ends_[host] = end; });
      for (Time time = start; time < end; time += cycle_time) {
        queue.Schedule(time, [this, host] { SetFault(host, true); });
        queue.Schedule(time + active_time, [this, host] { SetFault(host, false); });
      }
    }
  }
  void SetFault(HostId id, bool is_active) {
    using enum HostFaultKind;
    SimulatedHost& host = cluster_.GetHost(id);
    Impairments impairments;
    if (fault_.kind == kKilled) {
      if (is_active) return host.Kill();
      COFLOW_CHECK(host.Start().has_value());
    } else if (fault_.kind == kPaused || fault_.kind == kShortPauses || fault_.kind == kStarved) {
      is_active ? host.Pause() : host.Resume();
    } else if (fault_.kind == kSlowCpu) {
      host.SetCpuFactor(is_active ? fault_.factor : 1);
    } else if (fault_.kind == kDelayedLink && is_active) {
      impairments.delay = Scale(3ms, fault_.factor);
    } else if (fault_.kind == kNarrowLink && is_active) {
      impairments.path_mbps = 10;
    } else if (fault_.kind != kDelayedLink && fault_.kind != kNarrowLink) {
      return;
    }
    cluster_.GetFabric().SetImpairments(id, impairments);
  }

  const SlowHostLoad load_;
  const HostFault fault_;
  const SlowHostWorkload workload_;
  Sampler sampler_;
  uint64_t lossy_datagram_count_ = 0;
  SimulatedCluster cluster_;
  std::deque<SimulatedWorkerPool> pools_;
  std::deque<Query> queries_;
  std::vector<Time> fault_ends_;  // By host.
  std::vector<uint64_t> datagram_counts_;
  SimulatedSlowHostResult result_;
};

}  // namespace

SimulatedSlowHostResult SimulateSlowHosts(const SlowHostLoad& load, const HostFault& fault,
                                          SimulatedClusterOptions options) {
  return SlowHostRun(load, fault, std::move(options)).Run();
}

SimulatedClusterOptions MakeSlowHostClusterOptions() {
  return {.fabric = {.link_mbps = 10'000, .rtt = 200us, .jitter = 100us},
          .datagram_cpu_time = 10us};
}

}  // namespace coflow
