// A simulated cluster in which processes register shard ids, and reply with the shard's id and
// their version.
#pragma once

#include <numeric>

#include "gather/gather_fixture.h"

namespace coflow {

class ShardIdTest : public GatherTest {
 protected:
  struct Process {
    HostId host = 0;
    uint64_t request_id = 0;
    std::optional<Result<>> result;  // Of the registration or the last update.
    Duration handler_time{};
    uint64_t call_count = 0;
    // Replaces the default reply. It must call SendAnswer.
    std::function<void(const ServiceCall&)> handler;
  };

  // No host serves anything. Host i is in zone i % zone_count.
  void StartCluster(SimulatedClusterOptions options, size_t zone_count = 0) {
    options.store_kind = StoreKind::kNone;
    for (size_t host = 0; zone_count > 0 && host < options.host_count; ++host)
      options.labels.push_back({.zone = "zone" + std::to_string(host % zone_count)});
    cluster = std::make_unique<SimulatedCluster>(std::move(options));
    cluster->RunFor(1s);
  }
  Process& Register(HostId host, ServeOptions options, std::string service = kTestService) {
    Process& process = processes_.emplace_back(Process{host});
    if (options.concurrency == 0) options.concurrency = worker_count;
    process.request_id = cluster->GetHost(host).Submit(
        ServeRequest{std::move(service), std::move(options)},
        [this, &process](const NodeReply& reply) {
          RecordResult(process, reply);
          const auto* call = std::get_if<ServiceCall>(&reply);
          if (call == nullptr) return;
          ++process.call_count;
          if (process.handler) return process.handler(*call);
          cluster->GetQueue().Schedule(
              cluster->GetTime() + process.handler_time, [this, &process, call = *call] {
                SendAnswer(process, call, FormatReply(call.shard_id, call.version));
              });
        });
    WaitForResult(process);
    return process;
  }
  Result<> Update(Process& process, ServiceUpdate update) {
    cluster->GetHost(process.host)
        .Submit(ServiceUpdateRequest{process.request_id, std::move(update)},
                [&process](const NodeReply& reply) { RecordResult(process, reply); });
    return WaitForResult(process);
  }
  void SendAnswer(const Process& process, const ServiceCall& call, std::string_view text,
                  const std::optional<TreeVersion>& remote_tree_version = std::nullopt) {
    SimulatedHost& host = cluster->GetHost(process.host);
    const PayloadRef payload = MemoryPayload::Copy(AsBytes(text));
    host.Submit(AnswerRequest{call.call_id, host.GetLocalTime() - process.handler_time,
                              ComputePayloadChecksum(payload), payload, host.GetLocalTime(),
                              /*is_declined=*/false, remote_tree_version},
                nullptr);
  }

  static std::string FormatReply(std::optional<uint64_t> shard_id, std::string_view version) {
    return (shard_id ? std::to_string(*shard_id) : "none") + "@" + std::string(version);
  }
  // The reply, or the error's message.
  static std::string GetText(const ShardResult& shard) {
    return shard.result ? std::string(AsText((*shard.result)->GetResidentBytes()))
                        : shard.result.error().message;
  }
  static GatherRequest MakeRequest(std::vector<uint64_t> shard_ids,
                                   std::optional<std::string> version = std::nullopt) {
    return {.timeout = 100ms,
            .shard_ids = std::move(shard_ids),
            .version = std::move(version),
            .reports_versions = true};
  }
  static std::vector<uint64_t> ListIds(uint64_t begin, uint64_t end) {
    std::vector<uint64_t> ids(end - begin);
    std::iota(ids.begin(), ids.end(), begin);
    return ids;
  }
  // Expects a complete gather whose replies have `shard_ids` and the version that it returns.
  std::string ExpectReplies(Observation& seen, const std::vector<uint64_t>& shard_ids) {
    EXPECT_EQ(Finish(seen).error, std::nullopt);
    if (seen.error) return "";
    EXPECT_EQ(seen.updates.back().status, Status::kComplete);
    for (const auto& [index, result] : seen.results)
      EXPECT_EQ(GetText(result), FormatReply(shard_ids[index], seen.updates.back().version));
    return seen.updates.back().version;
  }
  std::string GatherShards(const std::vector<uint64_t>& shard_ids,
                           std::optional<std::string> version = std::nullopt) {
    return ExpectReplies(Launch(MakeRequest(shard_ids, std::move(version))), shard_ids);
  }

 private:
  static void RecordResult(Process& process, const NodeReply& reply) {
    if (std::holds_alternative<Done>(reply)) process.result.emplace();
    if (const auto* error = std::get_if<Error>(&reply)) process.result = tl::unexpected(*error);
  }
  Result<> WaitForResult(Process& process) {
    process.result.reset();
    EXPECT_TRUE(cluster->RunUntil([&] { return process.result.has_value(); }));
    return process.result.value_or(Result<>());
  }

  std::deque<Process> processes_;
};

}  // namespace coflow
