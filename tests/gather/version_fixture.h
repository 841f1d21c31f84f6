// Trees of gathers over two services, "search" and "documents". Host 0 is the root, the aggregator
// of partition i is on host i + 1, and a leaf replies with "VERSION;".
#pragma once

#include <absl/strings/str_split.h>

#include "base/request_prefix.h"
#include "gather/shard_id_fixture.h"
#include "wire/frame_codec.h"

namespace coflow {

class VersionTest : public ShardIdTest {
 protected:
  static constexpr const char* kDocuments = "documents";
  static constexpr const char* kError = "error";
  static constexpr HostId kLeafHost = 3;
  static constexpr HostId kOtherLeafHost = 4;
  static constexpr HostId kRemoteHost = 5;

  // What a query has got: for each leaf its version, or kError.
  struct QueryResult {
    std::vector<std::string> versions;
    std::string reported_version;
  };
  // One nested gather of an aggregator.
  struct Step {
    GatherRequest request;
    bool is_remote = false;       // It runs on kRemoteHost.
    bool is_later_phase = false;  // It passes the version that the previous step has reported.
  };

  void SetUp() override { StartCluster({.host_count = 6}); }
  Process& StartLeaf(HostId host, ServeOptions options, std::string service = kTestService) {
    const bool serves_any = options.version == kAnyVersion;
    Process& process = Register(host, std::move(options), std::move(service));
    process.handler = [this, &process, serves_any](const ServiceCall& call) {
      const std::string text = (serves_any ? kAnyVersion : call.version) + ";";
      cluster->GetQueue().Schedule(cluster->GetTime() + process.handler_time,
                                   [=, this, &process] { SendAnswer(process, call, text); });
    };
    return process;
  }
  // Each runs the steps of `list_steps` in turn, and replies with all of their results.
  std::vector<Process*> StartAggregators(const std::string& version = kAnyVersion) {
    std::vector<Process*> processes;
    for (const uint64_t id : {0, 1}) {
      Process& process = Register(id + 1, {.shard_ids = {id}, .version = version}, "aggregate");
      process.handler = [this, &process, id](const ServiceCall& call) {
        RunSteps(process, call, list_steps(id), {});
      };
      processes.push_back(&process);
    }
    cluster->RunFor(2s);
    return processes;
  }
  // From now on, `hosts` get no record of the directory.
  void BlockRecords(std::vector<HostId> hosts) {
    cluster->GetFabric().SetFilter([hosts = std::move(hosts)](const SimulatedDatagram& datagram) {
      bool has_record = false;
      DecodeFrames(datagram.GetPlaintext(), [&]<typename Message>(const Message& /*frame*/) {
        has_record |=
            std::is_same_v<Message, RecordFrame> || std::is_same_v<Message, RecordPageFrame>;
      });
      return !has_record || std::ranges::count(hosts, datagram.destination) == 0;
    });
  }

  static GatherRequest MakeServiceRequest(std::string service, std::vector<uint64_t> shard_ids,
                                          std::optional<std::string> version = std::nullopt) {
    GatherRequest request = MakeRequest(std::move(shard_ids), std::move(version));
    request.service = std::move(service);
    request.service_owner_uid = kSimulatedUid;
    request.requests = {MakeTestPayload(0, 10)};
    return request;
  }
  // Asks for the same shards on `host`.
  static GatherRequest AddressByHost(GatherRequest request, HostId host = kLeafHost) {
    request.requests = {MemoryPayload::Copy(EncodeRequestHeader({}, request.shard_ids))};
    request.shards.assign(std::exchange(request.shard_ids, {}).size(), {host});
    return request;
  }
  QueryResult RunQuery(GatherRequest request) {
    const Observation& seen = RunGather(std::move(request));
    if (seen.error) return {{kError}};
    std::string text;
    for (const auto& [index, result] : seen.results) text += FormatResult(result);
    QueryResult result{absl::StrSplit(text, ';'), seen.updates.back().version};
    result.versions.pop_back();
    return result;
  }
  QueryResult RunTree(std::optional<std::string> version = std::nullopt) {
    return RunQuery(MakeServiceRequest("aggregate", {0, 1}, std::move(version)));
  }

  std::function<std::vector<Step>(uint64_t partition)> list_steps = [](uint64_t partition) {
    return std::vector<Step>{{MakeServiceRequest(kTestService, {partition})}};
  };
  std::vector<std::string> nested_versions;  // What each nested gather has reported.

 private:
  struct StepResults {
    std::string text;
    std::string version;
    std::optional<TreeVersion> remote_version;
  };

  static std::string FormatResult(const ShardResult& shard) {
    return shard.result ? GetText(shard) : std::string(kError) + ";";
  }
  void RunSteps(const Process& process, const ServiceCall& call, std::vector<Step> steps,
                StepResults results) {
    if (steps.empty()) return SendAnswer(process, call, results.text, results.remote_version);
    auto [request, is_remote, is_later_phase] = std::move(steps.front());
    steps.erase(steps.begin());
    SimulatedHost& host = cluster->GetHost(is_remote ? kRemoteHost : process.host);
    request.timeout = (call.deadline - cluster->GetHost(process.host).GetLocalTime()) * 9 / 10;
    request.deadline = host.GetLocalTime() + request.timeout;
    if (request.timeout <= 0s) return SendAnswer(process, call, results.text);
    if (is_later_phase) request.version = results.version;
    if (is_remote) results.remote_version.emplace(call.version).ForbidChoice();
    InheritPriority(call, request);
    host.Submit(request, [=, this, &process](const NodeReply& reply) mutable {
      if (const auto* progress = std::get_if<GatherProgress>(&reply)) {
        for (const ShardResult& result : progress->results) results.text += FormatResult(result);
        if (!progress->update || !IsTerminal(progress->update->status)) return;
        nested_versions.push_back(results.version = progress->update->version);
      } else {
        results.text += std::string(kError) + ";";
        std::erase_if(steps, [](const Step& step) { return step.is_later_phase; });
      }
      RunSteps(process, call, steps, results);
    });
  }
};

}  // namespace coflow
