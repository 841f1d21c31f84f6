// A fixture for protocol scenarios on the simulator.
#pragma once

#include <gmock/gmock.h>

#include "sim/cluster.h"
#include "sim/recovery_operator.h"
#include "wire/frame_codec.h"
#include "wire/key.h"

namespace coflow {

using namespace std::chrono_literals;

class ScenarioTest : public testing::Test {
 protected:
  using Log = std::shared_ptr<const ReplyLog>;
  struct Coflow {
    CoflowSpec spec;
    std::vector<ExpectedFlow> flows;
    Time deadline;
    Log watch;
    std::vector<Log> sends;
  };

  // A host's voters are the next ids, so that a test can name them.
  void Start(SimulatedClusterOptions options) {
    options.node.is_hash_order_enabled = false;
    StartInHashOrder(std::move(options));
  }
  void StartInHashOrder(SimulatedClusterOptions options) {
    cluster = std::make_unique<SimulatedCluster>(std::move(options));
  }
  void SetUp() override { Start({.host_count = 8}); }
  SimulatedHost& GetHost(HostId host) { return cluster->GetHost(host); }

  static std::vector<ExpectedFlow> MakeFanIn(HostId receiver, HostId first_sender, size_t count) {
    std::vector<ExpectedFlow> flows;
    flows.reserve(count);
    for (size_t index = 0; index < count; ++index) {
      flows.push_back({index, receiver, static_cast<HostId>(first_sender + index)});
    }
    return flows;
  }
  static FlowContent MakeContent(FlowId flow_id, uint64_t size) { return {flow_id * 1009, size}; }

  Coflow Create(HostId lead, CoflowOptions options) {
    options.id = ++last_id_;
    return {*GetHost(lead).CreateSpec(options), options.flows,
            cluster->GetTime() + options.timeout};
  }
  void Open(Coflow& coflow) {
    coflow.watch = GetHost(coflow.spec.lead).Submit(OpenRequest{coflow.spec, coflow.flows, true});
  }
  Log Send(Coflow& coflow, const ExpectedFlow& flow, uint64_t size) {
    return coflow.sends.emplace_back(
        GetHost(flow.sender)
            .Submit(
                MakeSendRequest(coflow.spec, flow.id, MakeContent(flow.id, size), flow.receiver)));
  }
  Coflow Launch(HostId lead, CoflowOptions options, uint64_t flow_size) {
    Coflow coflow = Create(lead, std::move(options));
    Open(coflow);
    for (const ExpectedFlow& flow : coflow.flows) Send(coflow, flow, flow_size);
    return coflow;
  }

  const ReplyLog& Finish(const Log& log) {
    EXPECT_TRUE(cluster->RunUntilFinished(*log, 600s));
    return *log;
  }
  std::optional<ErrorCode> GetError(const Log& log) {
    const auto* error = Finish(log).GetLast<Error>();
    return error == nullptr ? std::nullopt : std::optional(error->code);
  }
  // The distinct statuses after pending, in order.
  std::vector<Status> GetStatuses(const Log& log) {
    std::vector<Status> statuses;
    for (const NodeReply& reply : Finish(log).replies) {
      const auto* update = std::get_if<StatusUpdate>(&reply);
      if (update != nullptr && update->status != Status::kPending &&
          (statuses.empty() || statuses.back() != update->status)) {
        statuses.push_back(update->status);
      }
    }
    return statuses;
  }
  // Reads on `host`, checks every byte, and returns the sorted ids.
  std::vector<FlowId> ReadVerified(const Coflow& coflow, HostId host, uint64_t flow_size,
                                   bool allow_unknown_status = false) {
    const Log log = GetHost(host).Submit(ReadRequest{coflow.spec, {}, allow_unknown_status});
    const auto* data = Finish(log).GetLast<FlowData>();
    std::vector<FlowId> ids;
    for (const StoredFlow& flow : data == nullptr ? std::vector<StoredFlow>() : data->flows) {
      std::vector<std::byte> bytes(flow.payload->GetSize());
      EXPECT_TRUE(flow.payload->Read(0, bytes));
      EXPECT_EQ(bytes.size(), flow_size);
      EXPECT_TRUE(MakeContent(flow.id, flow_size).MatchesBytes(0, bytes));
      ids.push_back(flow.id);
    }
    std::ranges::sort(ids);
    return ids;
  }
  void ExpectOnTime(const Coflow& coflow) {
    EXPECT_THAT(GetStatuses(coflow.watch), testing::ElementsAre(testing::_, Status::kComplete));
    EXPECT_LT(coflow.watch->times.back(), coflow.deadline);
    for (const Log& send : coflow.sends) EXPECT_EQ(GetError(send), std::nullopt);
  }

  // True if `datagram` has a frame of this type that satisfies `predicate`, if there is one.
  template <typename Message>
  static bool HasFrame(const SimulatedDatagram& datagram,
                       const std::function<bool(const Message&)>& predicate = nullptr) {
    bool has_frame = false;
    DecodeFrames(datagram.GetPlaintext(), [&]<typename Actual>(const Actual& frame) {
      if constexpr (std::is_same_v<Actual, Message>) has_frame |= !predicate || predicate(frame);
    });
    return has_frame;
  }
  // Drops the first `count` datagrams that have such a frame.
  template <typename Message>
  void DropFrames(int count, std::function<bool(const Message&)> predicate = nullptr) {
    cluster->GetFabric().SetFilter([this, count, predicate](const SimulatedDatagram& datagram) {
      if (!HasFrame<Message>(datagram, predicate) || dropped_count == count) return true;
      ++dropped_count;
      return false;
    });
  }
  void Restart(HostId host, bool wipe_disk = false) {
    GetHost(host).Kill();
    if (wipe_disk) GetHost(host).GetFileSystem().Wipe();
    ASSERT_TRUE(GetHost(host).Start());
  }

  std::vector<OrphanReport> ListOrphans(HostId host) {
    std::vector<OrphanReport> orphans;
    for (std::optional<CopyId> after;; after = orphans.back().id) {
      const auto page = GetHost(host).GetNode().ListOrphans(GetHost(host).GetLocalTime(), after);
      if (page.empty()) return orphans;
      EXPECT_LE(page.size(), kMaxOrphanPageSize);
      orphans.insert(orphans.end(), page.begin(), page.end());
    }
  }
  // Checks the gauges, and every byte of flows 0 to `flow_count` - 1.
  void ExpectOrphans(HostId host, const Coflow& coflow, size_t flow_count, uint64_t size,
                     OrphanCause cause) {
    std::set<FlowId> flow_ids;
    for (const OrphanReport& orphan : ListOrphans(host)) {
      EXPECT_TRUE(flow_ids.insert(orphan.id.flow_id).second);
      EXPECT_EQ(orphan.id.key, ComputeKey(coflow.spec));
      EXPECT_EQ(orphan.cause, cause);
      ASSERT_EQ(orphan.size, size);
      const Result<PayloadRef> payload = GetHost(host).GetNode().GetOrphanPayload(orphan.id);
      std::vector<std::byte> bytes(size);
      ASSERT_TRUE(payload && (*payload)->Read(0, bytes));
      EXPECT_EQ(ComputeChecksum(bytes), orphan.id.checksum);
      EXPECT_TRUE(MakeContent(orphan.id.flow_id, size).MatchesBytes(0, bytes));
    }
    EXPECT_EQ(flow_ids.size(), flow_count);
    EXPECT_EQ(GetHost(host).GetMetrics().orphaned_flows, flow_count);
    EXPECT_EQ(GetHost(host).GetMetrics().orphaned_bytes, flow_count * size);
  }

  // Runs `coflow init` on `host`, and returns its error.
  std::optional<ErrorCode> InitializeHistory(HostId host) {
    std::optional<Result<>> result;
    GetHost(host).GetNode().InitializeHistory(GetHost(host).GetLocalTime(),
                                              [&](Result<> value) { result = std::move(value); });
    GetHost(host).Wake();
    EXPECT_TRUE(cluster->RunUntil([&] { return result.has_value(); }, 600s));
    return result && !*result ? std::optional(result->error().code) : std::nullopt;
  }
  // Sets the recovery_id that `result` of `coflow recover` requests, and returns whether it does.
  bool ApplyRecoveryId(HostId host, const Result<RecoverySummary>& result) {
    const auto id = result ? std::nullopt : ParseRequestedRecoveryId(result.error());
    if (id) cluster->SetRecoveryId(host, *id);
    return id.has_value();
  }
  // Runs `coflow recover` on `host`, and repeats it with the recovery_id that its error requests.
  Result<RecoverySummary> RecoverHistory(HostId host, bool assume_current = false) {
    const Result<RecoverySummary> result = RunRecoverCommand(host, assume_current);
    return ApplyRecoveryId(host, result) ? RunRecoverCommand(host, assume_current) : result;
  }
  Result<RecoverySummary> RunRecoverCommand(HostId host, bool assume_current = false) {
    std::optional<Result<RecoverySummary>> result;
    GetHost(host).GetNode().RecoverHistory(
        GetHost(host).GetLocalTime(), assume_current,
        [&](Result<RecoverySummary> value) { result = std::move(value); });
    GetHost(host).Wake();
    EXPECT_TRUE(cluster->RunUntil([&] { return result.has_value(); }, 600s));
    return result.value_or(MakeError(ErrorCode::kUnavailable, "recover has not ended"));
  }

  std::unique_ptr<SimulatedCluster> cluster;
  int dropped_count = 0;

 private:
  CoflowId last_id_ = 0;
};

}  // namespace coflow
