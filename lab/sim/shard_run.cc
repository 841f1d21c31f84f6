#include "sim/shard_run.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <numeric>

#include "base/check.h"
#include "sim/frame_format.h"
#include "sim/shard_fleet.h"
#include "sim/version_tree_job.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

constexpr const char* kAggregatorService = "aggregate";
constexpr Duration kShardQueryPeriod = 8s;
constexpr Duration kShardQueryInterval = 20ms;
constexpr Duration kShardQueryTimeout = 200ms;
// From the last fault and the last change until every query must succeed again.
constexpr Duration kShardRecoveryTime = 5s;
constexpr int kRecoveryQueryCount = 20;

SimulatedClusterOptions DrawShardCluster(uint64_t seed, Sampler& sampler) {
  SimulatedClusterOptions options{.host_count = 4 + sampler.DrawIndex(21),
                                  .seed = seed,
                                  .fabric = {.link_mbps = 1000},
                                  .store_kind = StoreKind::kNone};
  options.fabric.rtt = Duration(std::llround(sampler.DrawLogUniform(5e4, 2e6)));
  if (sampler.DrawIndex(4) == 0) options.fabric.mtu = 576;
  if (sampler.DrawIndex(2) == 0) options.max_clock_skew = 100e-6;
  if (sampler.DrawIndex(2) == 0) options.node.gather.min_relayed_datagram_count = 3;
  if (sampler.DrawIndex(2) == 0) {
    for (size_t host = 0; host < options.host_count; ++host)
      options.labels.push_back({.zone = fmt::format("zone{}", host % 3)});
  }
  if (seed % 8 < 4) options.joiner_count = 2 + sampler.DrawIndex(options.host_count - 3);
  return options;
}

// Consecutive, or as long as hashes.
std::vector<uint64_t> DrawShardIds(Sampler& sampler) {
  const bool are_hashes = sampler.DrawIndex(2) == 0;
  std::vector<uint64_t> ids(8 + sampler.DrawIndex(57));
  for (size_t index = 0; index < ids.size(); ++index)
    ids[index] = are_hashes ? HashValues(index, ids.size()) : index;
  return ids;
}

std::string_view GetReplyText(const ShardResult& shard) {
  const Bytes bytes = (*shard.result)->GetResidentBytes();
  const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  return text.substr(0, text.find(' '));
}

class ShardRun final : private SimulatedJob, private EventSink {
 public:
  ShardRun(uint64_t seed, std::ostream* log)
      : log_(log),
        sampler_(HashValues(seed, 1)),
        report_{.seed = seed},
        cluster_(DrawShardCluster(seed, sampler_)),
        shard_ids_(DrawShardIds(sampler_)),
        fleet_(cluster_, shard_ids_, sampler_.DrawIndex(2) * 4000, report_.violations) {
    for (size_t index = 0; index < 2 * partition_count_; ++index)
      aggregator_hosts_.push_back(DrawHost());
    for (HostId host = 0; host < cluster_.GetOptions().host_count; ++host) HandleClientStart(host);
    cluster_.GetFabric().SetFilter([this](const SimulatedDatagram& datagram) {
      InspectDatagram(datagram);
      return true;
    });
  }

  SeedReport Run() {
    cluster_.RunUntil([&] { return !fleet_.IsChanging(); });
    cluster_.RunFor(1s);
    const std::vector<Fault> faults = report_.seed % 4 == 0 ? std::vector<Fault>() : DrawFaults();
    report_.fault_count = faults.size();
    PrepareRestarts(faults);
    const SimulatedFaultInjector injector(cluster_, faults, *this, {&fleet_, &trees_, this});
    replay_share_ = faults.empty() ? 0 : sampler_.DrawLogUniform(0.001, 0.1);
    fleet_.StartChanges(cluster_.GetTime() + kShardQueryPeriod);
    RunQueries(kShardQueryPeriod / kShardQueryInterval, /*must_succeed=*/faults.empty(),
               /*runs_trees=*/true);
    trees_.SettleVersions();
    replay_share_ = 0;
    cluster_.RunUntil([&] { return !fleet_.IsChanging(); }, 10min);
    cluster_.RunFor(kShardRecoveryTime);
    RunQueries(kRecoveryQueryCount, /*must_succeed=*/true, /*runs_trees=*/false);
    for (int count = 0; count < kRecoveryQueryCount; count += 2) {
      trees_.StartQuery(/*must_succeed=*/true);
      cluster_.RunFor(2 * kShardQueryInterval);
    }
    if (report_.seed % 4 == 3) RestartAllHosts();
    cluster_.RunFor(3 * kShardQueryTimeout);
    CheckJoinerIds();
    if (const uint64_t count = cluster_.SumMetrics().running_gathers; count != 0)
      report_.violations.Add("leak", fmt::format("{} gathers have not ended", count));
    const FabricCounters& counters = cluster_.GetFabric().GetCounters();
    report_.datagram_count = counters.data_datagrams + counters.control_datagrams;
    return report_;
  }

 private:
  // The result of one gather. `entries` has "SHARD_ID@VERSION" for each shard of the search that
  // has replied.
  struct GatherResult {
    std::vector<std::string> entries;
    std::vector<HostId> hosts;
    std::set<uint32_t> replied_indexes;
    std::map<uint64_t, Error> errors;  // By shard id.
    std::string version;
    std::string failure;  // Empty if it is complete.
  };
  using ResultCallback = std::function<void(const GatherResult&)>;

  HostId DrawHost() { return sampler_.DrawIndex(cluster_.GetOptions().host_count); }

  // They overlap in time, but not on a host, and no two are partitions.
  std::vector<Fault> DrawFaults() {
    using enum FaultKind;
    constexpr std::array kKinds{kKill,
                                kKill,
                                kPowerLoss,
                                kPause,
                                kClientRestart,
                                kPartition,
                                kLoss,
                                kDuplication,
                                kReordering,
                                kPartitionOutbound,
                                kPartitionInbound};
    std::vector<Fault> faults;
    for (uint64_t count = 1 + sampler_.DrawIndex(24); count > 0; --count) {
      Fault fault{.kind = kKinds[sampler_.DrawIndex(kKinds.size())],
                  .duration = Duration(std::llround(sampler_.DrawLogUniform(1e6, 3e9))),
                  .hosts = {DrawHost()},
                  .intensity = sampler_.DrawLogUniform(0.01, 0.5)};
      // Joiners that start together can pick the same id.
      if (fault.kind == kKill && sampler_.DrawIndex(4) == 0) AddJoiners(fault.hosts);
      fault.start = cluster_.GetTime().time_since_epoch() +
                    Duration(sampler_.DrawIndex((kShardQueryPeriod - fault.duration).count()));
      const auto conflicts = [&](const Fault& other) {
        return fault.start <= other.start + other.duration &&
               other.start <= fault.start + fault.duration &&
               (std::ranges::find_first_of(other.hosts, fault.hosts) != other.hosts.end() ||
                (IsPartition(fault.kind) && IsPartition(other.kind)));
      };
      if (std::ranges::none_of(faults, conflicts)) faults.push_back(fault);
    }
    return faults;
  }

  // Makes half of the kills planned restarts, after which the clients repeat their gathers. Also
  // notes the hosts whose processes do not run throughout.
  void PrepareRestarts(const std::vector<Fault>& faults) {
    using enum FaultKind;
    for (const Fault& fault : faults) {
      if (fault.kind == kPowerLoss || fault.kind == kClientRestart)
        restarted_hosts_.insert(fault.hosts.begin(), fault.hosts.end());
      if (fault.kind != kKill || fault.duration.count() % 2 != 0) continue;
      cluster_.GetQueue().Schedule(Time(fault.start), [this, hosts = fault.hosts] {
        for (const HostId host : hosts) {
          if (cluster_.GetHost(host).IsRunning()) cluster_.GetHost(host).AnnounceRestart();
        }
      });
    }
  }

  // The processes keep running, some renew late, and no host remembers their records.
  void RestartAllHosts() {
    cluster_.RunFor(1s);
    fleet_.RecordStableShards();
    restarted_hosts_.clear();
    for (HostId host = 0; host < cluster_.GetOptions().host_count; ++host) {
      cluster_.GetHost(host).Kill();
      if (sampler_.DrawIndex(3) == 0)
        cluster_.GetHost(host).DelayNextConnection(Duration(sampler_.DrawIndex(5'000'000'000)));
      const Duration downtime(std::llround(sampler_.DrawLogUniform(1e6, 5e8)));
      cluster_.GetQueue().Schedule(cluster_.GetTime() + downtime,
                                   [this, host] { COFLOW_CHECK(cluster_.GetHost(host).Start()); });
    }
    RunQueries(kShardRecoveryTime / kShardQueryInterval, /*must_succeed=*/false,
               /*runs_trees=*/false);
    cluster_.RunFor(kShardRecoveryTime);
    RunQueries(kRecoveryQueryCount, /*must_succeed=*/true, /*runs_trees=*/false);
  }

  // `error` is that of a shard of the search.
  void CheckShardAbsence(uint64_t shard_id, std::string_view version, const Error& error) {
    if (error.code == ErrorCode::kNotFound && fleet_.HasStableReplica(shard_id, version))
      AddViolation("shards/false-absence", error.message);
  }

  // `error` is that of the aggregator of `partition`.
  void CheckAbsence(uint64_t partition, const Error& error) {
    if (error.code != ErrorCode::kNotFound) return;
    for (size_t index = partition; index < aggregator_hosts_.size(); index += partition_count_) {
      const HostId host = aggregator_hosts_[index];
      const std::string refusal =
          fmt::format("does not serve shard {} of {:?} on host {}", partition, kAggregatorService,
                      cluster_.GetHost(host).GetNodeId());
      if (!error.message.starts_with("no host serves") && !error.message.ends_with(refusal))
        continue;
      if (!restarted_hosts_.contains(host) && cluster_.GetHost(host).GetIdConflictCount() == 0)
        return AddViolation("shards/false-absence",
                            fmt::format("{}, but host {} does", error.message, host));
    }
  }

  void AddJoiners(std::vector<HostId>& hosts) {
    for (HostId host = 0; host < cluster_.GetOptions().host_count; ++host) {
      if (host != hosts.front() && cluster_.GetHost(host).IsJoiner() && sampler_.DrawIndex(3) != 0)
        hosts.push_back(host);
    }
  }

  void CheckJoinerIds() {
    std::set<HostId> ids;
    uint64_t conflict_count = 0;
    for (HostId index = 0; index < cluster_.GetOptions().host_count; ++index) {
      const SimulatedHost& host = cluster_.GetHost(index);
      conflict_count += host.GetIdConflictCount();
      if (!ids.insert(host.GetNodeId()).second)
        AddViolation("progress", fmt::format("two joiners still have id {}", host.GetNodeId()));
    }
    Log(fmt::format("joiners have given up {} ids", conflict_count));
  }

  [[nodiscard]] std::vector<uint64_t> ListPartition(uint64_t partition) const {
    std::vector<uint64_t> ids;
    for (size_t index = partition; index < shard_ids_.size(); index += partition_count_)
      ids.push_back(shard_ids_[index]);
    return ids;
  }

  void HandleClientStop(HostId /*host*/) override {}
  void HandleClientStart(HostId host) override {
    for (size_t index = 0; index < aggregator_hosts_.size(); ++index) {
      if (aggregator_hosts_[index] != host) continue;
      const ServeOptions options{.concurrency = 1024,
                                 .shard_ids = {index % partition_count_},
                                 .version = aggregator_version_};
      cluster_.GetHost(host).Submit(ServeRequest{kAggregatorService, options},
                                    [this, host](const NodeReply& reply) {
                                      if (const auto* call = std::get_if<ServiceCall>(&reply))
                                        Aggregate(host, *call);
                                    });
    }
  }

  // Answers with the replies that arrive, even if some shards are absent.
  void Aggregate(HostId id, const ServiceCall& call) {
    SimulatedHost& host = cluster_.GetHost(id);
    GatherRequest request{.service = ShardFleet::kService,
                          .id = call.coflow_id,
                          .timeout = (call.deadline - host.GetLocalTime()) * 9 / 10,
                          .requests = {call.payload},
                          .shard_ids = ListPartition(call.shard_id.value_or(0))};
    if (request.timeout <= Duration::zero())
      return AnswerWithText(host, call, fmt::format("{}:", call.coflow_id));
    InheritPriority(call, request);
    StartGather(id, std::move(request), [&host, call](const GatherResult& result) {
      AnswerWithText(host, call,
                     fmt::format("{}:{}", call.coflow_id, fmt::join(result.entries, ",")));
    });
  }

  void RunQueries(int count, bool must_succeed, bool runs_trees) {
    for (; count > 0; --count) {
      StartQuery(DrawHost(), must_succeed);
      if (runs_trees && count % 4 == 0) trees_.ChangeVersion();
      if (runs_trees && count % 2 == 0) trees_.StartQuery(/*must_succeed=*/false);
      cluster_.RunFor(kShardQueryInterval);
    }
  }

  void StartQuery(HostId host, bool must_succeed) {
    if (!cluster_.GetHost(host).IsClientRunning()) return;
    const uint64_t number = ++report_.coflow_count;
    const bool is_flat = sampler_.DrawIndex(4) == 0;
    const uint64_t request_size = sampler_.DrawIndex(10) == 0 ? 5000 : 100;
    GatherRequest request{.service = is_flat ? ShardFleet::kService : kAggregatorService,
                          .id = number,
                          .timeout = kShardQueryTimeout,
                          .requests = {FlowContent{number, request_size}.MakePayload()},
                          .shard_ids = shard_ids_};
    if (!is_flat) {
      request.shard_ids.resize(partition_count_);
      std::iota(request.shard_ids.begin(), request.shard_ids.end(), 0);
    }
    const auto finish = [this, number, must_succeed](const std::string& failure) {
      report_.complete_count += failure.empty();
      if (failure.empty()) return;
      Log(fmt::format("query {} fails: {}", number, failure));
      if (must_succeed) AddViolation("progress", fmt::format("query {}: {}", number, failure));
    };
    StartGather(host, request, [=, this](const GatherResult& first) {
      if (first.entries.size() < shard_ids_.size()) {
        return finish(fmt::format("{} of {} shards replied. {}", first.entries.size(),
                                  shard_ids_.size(), first.failure));
      }
      GatherRequest fetch = request;
      fetch.version = first.version;
      fetch.preferred_hosts = first.hosts;
      // Aggregators without a version cannot be asked for one.
      if (is_flat || aggregator_version_.empty()) {
        fetch.service = ShardFleet::kService;
        fetch.shard_ids = ListPartition(number % partition_count_);
      }
      StartGather(host, fetch, [finish](const GatherResult& second) { finish(second.failure); });
    });
  }

  void StartGather(HostId id, GatherRequest request, ResultCallback on_result) {
    SimulatedHost& host = cluster_.GetHost(id);
    request.deadline = host.GetLocalTime() + request.timeout;
    request.reports_versions = true;
    host.Submit(request, [this, request, on_result = std::move(on_result),
                          result = GatherResult()](const NodeReply& reply) mutable {
      if (const auto* error = std::get_if<Error>(&reply)) {
        if (request.service == ShardFleet::kService && request.version)
          CheckShardAbsence(request.shard_ids.front(), *request.version, *error);
        return on_result({.failure = error->message});
      }
      const auto& progress = std::get<GatherProgress>(reply);
      for (const ShardResult& shard : progress.results) AddReply(request, shard, result);
      if (!progress.update || !IsTerminal(progress.update->status)) return;
      CheckResult(request, *progress.update, result);
      result.version = progress.update->version;
      if (progress.update->status != Status::kComplete)
        result.failure += fmt::format("missed: {}", GetName(progress.update->miss_reason));
      on_result(result);
    });
  }

  void AddReply(const GatherRequest& request, const ShardResult& shard, GatherResult& result) {
    if (!shard.result) {
      result.failure += shard.result.error().message + "; ";
      if (request.service == kAggregatorService)
        CheckAbsence(request.shard_ids[shard.shard_index], shard.result.error());
      result.errors.emplace(request.shard_ids[shard.shard_index], shard.result.error());
      return;
    }
    result.replied_indexes.insert(shard.shard_index);
    result.hosts.push_back(shard.host);
    const uint64_t id = request.shard_ids[shard.shard_index];
    const std::vector<uint64_t> expected_ids =
        request.service == kAggregatorService ? ListPartition(id) : std::vector{id};
    std::string text(GetReplyText(shard));
    if (std::stoull(text) != request.id)
      AddViolation("shards/wrong-query",
                   fmt::format("query {} has the reply {}", request.id, text));
    text.erase(0, text.find(':') + 1);
    for (const absl::string_view entry : absl::StrSplit(text, ',', absl::SkipEmpty())) {
      const std::string& added = result.entries.emplace_back(entry);
      if (std::ranges::count(expected_ids, std::stoull(added)) == 0) {
        AddViolation("shards/wrong-shard",
                     fmt::format("shard {} of {} has the reply {}", id, request.service, added));
      }
    }
  }

  void CheckResult(const GatherRequest& request, const GatherUpdate& update,
                   const GatherResult& result) {
    const std::string expected = request.version.value_or(update.version);
    for (const std::string& entry : result.entries) {
      if (entry.substr(entry.find('@') + 1) == expected && update.version == expected) continue;
      AddViolation("shards/wrong-version",
                   fmt::format("a gather of {} reports version {:?}, expected {:?}, and has the "
                               "reply {}",
                               request.service, update.version, expected, entry));
    }
    for (const auto& [shard_id, error] : result.errors) {
      if (request.service == ShardFleet::kService) CheckShardAbsence(shard_id, expected, error);
    }
    std::vector<uint32_t> absent;
    for (uint32_t index = 0; index < request.shard_ids.size(); ++index) {
      if (!result.replied_indexes.contains(index)) absent.push_back(index);
    }
    if (absent != update.absent_shards) {
      AddViolation(
          "shards/unreported-absence",
          fmt::format("a gather of {} lacks the shards {}, and reports {}", request.service,
                      fmt::join(absent, ","), fmt::join(update.absent_shards, ",")));
    }
  }

  void InspectDatagram(const SimulatedDatagram& datagram) {
    if (log_ != nullptr) {
      for (const std::string& frame : FormatFrames(datagram.GetPlaintext()))
        Log(fmt::format("{} > {} {}", datagram.source, datagram.destination, frame));
    }
    if (replay_share_ == 0 || sampler_.DrawUniform() >= replay_share_) return;
    const Duration delay(std::llround(sampler_.DrawLogUniform(1e5, 3e9)));
    cluster_.GetFabric().Inject(cluster_.GetTime() + delay, datagram);
  }

  void Record(const Event& event) override {
    if (event.kind != EventKind::kFault && event.kind != EventKind::kHeal) return;
    Log(fmt::format("fault {} {} on host {}", GetName(static_cast<FaultKind>(event.value)),
                    event.kind == EventKind::kFault ? "begins" : "heals", event.host));
  }
  void AddViolation(const std::string& check, const std::string& text) {
    report_.violations.Add(check, fmt::format("at {:.3f} ms, {}",
                                              cluster_.GetTime().time_since_epoch() / 1.0ms, text));
  }
  void Log(std::string_view text) {
    if (log_ == nullptr) return;
    *log_ << fmt::format("{:10.3f} ms {}\n", cluster_.GetTime().time_since_epoch() / 1.0ms, text);
  }

  std::ostream* log_;
  Sampler sampler_;
  SeedReport report_;
  SimulatedCluster cluster_;
  const std::vector<uint64_t> shard_ids_;
  ShardFleet fleet_;
  VersionTreeJob trees_{cluster_, report_.violations};
  const size_t partition_count_ = 2 + sampler_.DrawIndex(4);
  const std::string aggregator_version_ = sampler_.DrawIndex(2) == 0 ? kAnyVersion : "";
  std::vector<HostId> aggregator_hosts_;  // Those of partition i are at i modulo the count.
  std::set<HostId> restarted_hosts_;
  double replay_share_ = 0;
};

}  // namespace

SeedReport RunShardSeed(uint64_t seed, std::ostream* log) {
  return std::make_unique<ShardRun>(seed, log)->Run();
}

}  // namespace coflow
