// A simulated cluster in which every host serves one service, and host 0 calls it.
#pragma once

#include <gmock/gmock.h>

#include <map>

#include "sim/cluster.h"
#include "wire/frames.h"
#include "wire/tagged.h"

namespace coflow {

using namespace std::chrono_literals;

inline constexpr const char* kTestService = "search";

// `size` bytes that differ for each `seed`.
inline PayloadRef MakeTestPayload(uint64_t seed, uint64_t size) {
  return FlowContent{seed * 1009, size}.MakePayload();
}

inline uint64_t ComputePayloadChecksum(const PayloadRef& payload) {
  return ComputeChecksum((*MakeResident(payload))->GetResidentBytes());
}

class GatherTest : public testing::Test {
 protected:
  // What a handler does with one call.
  struct Answer {
    Result<PayloadRef> result;
    Duration delay{};
  };
  struct ReceivedCall {
    HostId host;
    Time time;
    ServiceCall call;
  };
  // What the caller of one gather saw.
  struct Observation {
    uint64_t request_id = 0;
    std::map<uint32_t, ShardResult> results;
    std::vector<GatherUpdate> updates;
    std::vector<Duration> update_delays;
    std::optional<ErrorCode> error;

    [[nodiscard]] bool HasEnded() const {
      return error || (!updates.empty() && IsTerminal(updates.back().status));
    }
  };

  void Start(SimulatedClusterOptions options) {
    options.store_kind = StoreKind::kNone;
    cluster = std::make_unique<SimulatedCluster>(std::move(options));
    for (HostId host = 0; host < cluster->GetOptions().host_count; ++host) Serve(host);
    cluster->RunFor(1ms);
  }
  void Serve(HostId host, ServeOptions options = {}) {
    options.concurrency = worker_count;
    cluster->GetHost(host).Submit(ServeRequest{kTestService, std::move(options)},
                                  [this, host](const NodeReply& reply) {
                                    if (const auto* call = std::get_if<ServiceCall>(&reply))
                                      HandleCall(host, *call);
                                    if (std::holds_alternative<CallCancelled>(reply))
                                      cancelled_hosts.push_back(host);
                                  });
  }
  [[nodiscard]] PayloadRef MakeReply(const ServiceCall& call) const {
    return MakeTestPayload(call.shard_index, reply_size);
  }

  // Shard i is on host i + 1, and each further replica is `count` hosts after the last.
  static std::vector<ReplicaList> MakeShards(size_t count, size_t replica_count = 1) {
    std::vector<ReplicaList> shards(count);
    for (size_t index = 0; index < count * replica_count; ++index) {
      shards[index % count].push_back(index + 1);
    }
    return shards;
  }
  Observation& Launch(GatherRequest request, HostId caller_host = 0) {
    SimulatedHost& caller = cluster->GetHost(caller_host);
    if (request.service.empty()) request.service = kTestService;
    if (request.requests.empty()) request.requests = {MakeTestPayload(0, 200)};
    request.deadline = caller.GetLocalTime() + request.timeout;
    Observation& seen = observations_.emplace_back();
    seen.request_id = caller.Submit(
        std::move(request), [this, &seen, start_time = cluster->GetTime()](const NodeReply& reply) {
          if (const auto* error = std::get_if<Error>(&reply)) seen.error = error->code;
          const auto* progress = std::get_if<GatherProgress>(&reply);
          if (progress == nullptr) return;
          for (const ShardResult& result : progress->results) {
            EXPECT_TRUE(seen.results.emplace(result.shard_index, result).second);
          }
          if (!progress->update) return;
          seen.updates.push_back(*progress->update);
          seen.update_delays.push_back(cluster->GetTime() - start_time);
        });
    return seen;
  }
  Observation& Finish(Observation& seen) {
    EXPECT_TRUE(cluster->RunUntil([&] { return seen.HasEnded(); }));
    return seen;
  }
  Observation& RunGather(GatherRequest request) { return Finish(Launch(std::move(request))); }
  // Expects a complete gather whose replies are those of MakeReply.
  void ExpectComplete(Observation& seen) {
    ASSERT_EQ(Finish(seen).error, std::nullopt);
    ASSERT_EQ(seen.updates.back().status, Status::kComplete);
    for (const auto& [index, result] : seen.results) {
      EXPECT_TRUE(
          (FlowContent{uint64_t{index} * 1009, reply_size}.MatchesPayload(**result.result)));
    }
  }
  [[nodiscard]] NodeMetrics GetLeadMetrics() const { return cluster->GetHost(0).GetMetrics(); }
  [[nodiscard]] const FabricCounters& GetFabricCounters() const {
    return cluster->GetFabric().GetCounters();
  }

  uint64_t reply_size = 1000;
  uint32_t worker_count = 1000;  // Of each host.
  std::function<Answer(HostId, const ServiceCall&)> handler =
      [this](HostId /*host*/, const ServiceCall& call) { return Answer{MakeReply(call)}; };
  std::vector<ReceivedCall> calls;
  std::vector<HostId> cancelled_hosts;
  std::unique_ptr<SimulatedCluster> cluster;

 private:
  void HandleCall(HostId host, const ServiceCall& call) {
    calls.push_back({host, cluster->GetTime(), call});
    const auto [result, delay] = handler(host, call);
    SimulatedHost& server = cluster->GetHost(host);
    const AnswerRequest answer{call.call_id, server.GetLocalTime(),
                               result ? ComputePayloadChecksum(*result) : 0, result,
                               server.GetLocalTime() + delay};
    cluster->GetQueue().Schedule(cluster->GetTime() + delay,
                                 [&server, answer] { server.Submit(answer, nullptr); });
  }

  std::deque<Observation> observations_;
};

}  // namespace coflow
