// The hosts of data_path_bench on coflow's public API, with default options.
#include <unistd.h>

#include <cstring>
#include <deque>
#include <thread>

#include "benchmarks/peers/support.h"
#include "coflow/client.h"
#include "load.h"

namespace coflow {
namespace {

constexpr const char* kBenchService = "search";

std::unique_ptr<Client> OpenClient(const DataPathOptions& options, uint32_t host, bool has_daemon) {
  const std::filesystem::path socket_path = options.directory / fmt::format("{}.sock", host);
  if (!has_daemon) {
    return CheckResult(Client::StartEmbedded({.cluster_file = options.directory / "cluster.toml",
                                              .host = std::to_string(host),
                                              .socket_path = socket_path}),
                       "StartEmbedded");
  }
  for (const Time end = Clock::now() + FromSeconds(30);;) {
    auto client = Client::Connect(socket_path);
    if (client || Clock::now() > end) return CheckResult(std::move(client), "Connect");
    std::this_thread::sleep_for(FromSeconds(0.02));
  }
}

void SpinFor(Duration time) {
  for (const Time end_time = Clock::now() + time; Clock::now() < end_time;) continue;
}

class CoflowHost {
 public:
  CoflowHost(const DataPathOptions& options, BenchState& state, uint32_t host, bool has_daemon)
      : options_(options),
        state_(state),
        source_(options, state, host),
        client_(OpenClient(options, host, has_daemon)) {
    if (!options.IsShard(host)) return;
    const auto handler = [](const Request& request) {
      BenchQuery query;
      std::memcpy(&query, request.GetPayload().GetBytes().data(), sizeof query);
      request.Reply(query.GetReply(request.GetShardIndex()));
    };
    CheckResult(client_->Serve(kBenchService, handler), "Serve");
  }

  void StartLoad() {
    if (!source_.IsClosedLoop()) {
      client_->RunAt(Clock::now(), [this] { ScheduleGather(Clock::now()); });
      return;
    }
    for (uint32_t index = 0; index < options_.depth; ++index) RepeatGather(Clock::now());
  }

 private:
  void ScheduleGather(Time previous_time) {
    const Time now = Clock::now();
    Time time = previous_time + source_.DrawGap();
    for (; time <= now && time < state_.end_time.load(); time += source_.DrawGap())
      StartGather(time);
    if (time >= state_.end_time.load()) return;
    client_->RunAt(time, [this, time] {
      StartGather(time);
      ScheduleGather(time);
    });
  }

  void RepeatGather(Time time) {
    client_->RunAt(time, [this] { StartGather(Clock::now()); });
  }

  void StartGather(Time start_time) {
    const std::optional<BenchGather> gather = source_.DrawGather(start_time);
    if (!gather) return;
    std::string request(kBenchRequestBytes, '\0');
    std::memcpy(request.data(), &gather->query, sizeof gather->query);
    gather_options_.request = std::move(request);
    gather_options_.shards.resize(gather->shard_count);
    for (uint32_t index = 0; index < gather->shard_count; ++index) {
      gather_options_.shards[index].assign(
          1, options_.aggregator_count +
                 (gather->first_host_index + index) % options_.shard_host_count);
    }
    gather_options_.timeout = std::max(gather->deadline - Clock::now(), FromSeconds(1e-6));
    client_->GatherAsync(
        gather_options_,
        [this, query = gather->query](const Reply& reply) {
          if (options_.callback_us > 0) SpinFor(FromSeconds(options_.callback_us / 1e6));
          if (!reply.error && reply.payload.GetText() != query.GetReply(reply.shard_index))
            ExitWithError(fmt::format("the reply of shard {} has other bytes", reply.shard_index));
        },
        [this, gather = *gather](const Result<GatherUpdate>& update) {
          if (!update || IsTerminal(update->status)) EndGather(gather, update);
        });
  }

  void EndGather(const BenchGather& gather, const Result<GatherUpdate>& update) {
    if (update && update->status == Status::kComplete) {
      source_.RecordCompletion(gather);
      if (source_.IsClosedLoop()) StartGather(Clock::now());
      return;
    }
    state_.refused_count += update && update->miss_reason == MissReason::kRefused &&
                            state_.IsMeasured(gather.start_time);
    if (source_.IsClosedLoop()) RepeatGather(Clock::now() + FromSeconds(1e-3));
  }

  const DataPathOptions& options_;
  BenchState& state_;
  LoadSource source_;
  GatherOptions gather_options_{.service = kBenchService};
  const std::unique_ptr<Client> client_;
};

}  // namespace

void RunCoflowHosts(const DataPathOptions& options, BenchState& state, uint32_t first_host,
                    uint32_t host_count, bool has_daemon) {
  std::deque<CoflowHost> hosts;
  for (uint32_t index = 0; index < host_count; ++index)
    hosts.emplace_back(options, state, first_host + index, has_daemon);
  WaitForStart(state, host_count);
  if (options.IsLead(first_host)) {
    for (CoflowHost& host : hosts) host.StartLoad();
  }
  while (true) pause();
}

}  // namespace coflow
