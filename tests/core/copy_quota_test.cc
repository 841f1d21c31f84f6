// storage_quota_bytes and user_quota_share, as they apply to second copies.
#include "core/scenario.h"

namespace coflow {
namespace {

// A user's share of a host's copies is 60,000 bytes.
class CopyQuotaTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kFlowBytes = 10'000;

  void SetUp() override {
    Start({.host_count = 4, .node = {.storage_quota_bytes = 80'000}});
    SetUser(1);
    cluster->RunFor(1s);
  }
  void SetUser(uint32_t uid) {
    for (HostId host = 0; host < 4; ++host) GetHost(host).SetUid(uid);
  }
  // From `sender` to the other hosts in turn.
  static std::vector<ExpectedFlow> MakeFanOut(HostId sender, size_t flow_count) {
    std::vector<ExpectedFlow> flows;
    for (FlowId id = 0; id < flow_count; ++id)
      flows.push_back({id, static_cast<HostId>((sender + 1 + id % 3) % 4), sender});
    return flows;
  }
  std::optional<ErrorCode> StoreFlow(HostId sender, HostId receiver, uint64_t size) {
    return GetError(
        Launch(receiver, {.timeout = 2s, .flows = {{0, receiver, sender}}}, size).sends[0]);
  }
  static size_t CountRefusals(const Coflow& coflow) {
    return std::ranges::count_if(coflow.sends, [](const Log& send) {
      const auto* error = send->GetLast<Error>();
      return error != nullptr && error->code == ErrorCode::kResourceExhausted;
    });
  }
  // Host 0 sends all of `flows` but the last, restarts, and sends them again.
  void ExpectRepeatedSendsToSucceed(const std::vector<ExpectedFlow>& flows) {
    Coflow coflow = Create(1, {.timeout = 60s, .flows = flows});
    Open(coflow);
    for (const ExpectedFlow& flow : std::span(flows).first(flows.size() - 1))
      Send(coflow, flow, kFlowBytes);
    cluster->RunFor(2s);
    ASSERT_EQ(GetHost(0).GetMetrics().held_copy_bytes, 60'000U);
    Restart(0);
    coflow.sends.clear();
    for (const ExpectedFlow& flow : flows) Send(coflow, flow, kFlowBytes);
    for (const Log& send : coflow.sends) EXPECT_EQ(GetError(send), std::nullopt);
  }
};

TEST_F(CopyQuotaTest, RepeatedSendNeedsNoRoomForItsCopy) {
  std::vector<ExpectedFlow> flows = MakeFanOut(0, 6);
  flows.push_back({6, 2, 1});
  ExpectRepeatedSendsToSucceed(flows);
}

TEST_F(CopyQuotaTest, LocalFlowNeedsNoRoomAtItsSender) {
  std::vector<ExpectedFlow> flows = MakeFanOut(0, 6);
  flows.insert(flows.end(), {{6, 0, 0}, {7, 2, 1}});
  ExpectRepeatedSendsToSucceed(flows);
}

TEST_F(CopyQuotaTest, ConcurrentSendsStayWithinTheShareAndTheQuota) {
  // The second round shows that the failed Sends have returned their room.
  for (int round = 0; round < 2; ++round) {
    std::vector<Coflow> coflows;
    for (const uint32_t uid : {1, 2}) {
      SetUser(uid);
      coflows.push_back(Launch(0, {.timeout = 5s, .flows = MakeFanOut(0, 9)}, kFlowBytes));
    }
    cluster->RunFor(1s);
    EXPECT_EQ(CountRefusals(coflows[0]), 3U);
    EXPECT_EQ(CountRefusals(coflows[1]), 7U);
    EXPECT_EQ(GetHost(0).GetMetrics().held_copy_bytes, 80'000U);
    cluster->RunFor(30s);
  }
}

TEST_F(CopyQuotaTest, FlowThatWouldExceedTheShareIsRefused) {
  EXPECT_EQ(StoreFlow(0, 1, 50'000), std::nullopt);
  EXPECT_EQ(StoreFlow(0, 2, 50'000), ErrorCode::kResourceExhausted);
  EXPECT_EQ(StoreFlow(0, 2, 10'000), std::nullopt);
  SetUser(2);
  EXPECT_EQ(StoreFlow(0, 3, 20'000), std::nullopt);
}

TEST_F(CopyQuotaTest, ConcurrentCopiesOfLocalFlowsStayWithinTheShare) {
  const Coflow coflow =
      Launch(0, {.timeout = 5s, .flows = {{0, 1, 1}, {1, 2, 2}, {2, 3, 3}}}, 30'000);
  ExpectOnTime(coflow);
  EXPECT_EQ(GetHost(0).GetMetrics().held_copy_bytes, 60'000U);
}

TEST_F(CopyQuotaTest, CopiesForANewReceiverReplaceThoseForTheMovedOne) {
  Coflow coflow = Create(1, {.timeout = 60s, .flows = {{0, 2, 0}, {1, 2, 0}, {2, 1, 3}}});
  Open(coflow);
  for (const FlowId id : {0, 1}) Send(coflow, coflow.flows[id], 30'000);
  cluster->RunFor(2s);
  GetHost(2).Kill();
  GetHost(0).StopClient();
  Restart(0);
  GetHost(0).StartClient();
  ASSERT_EQ(GetError(GetHost(1).Submit(MoveRequest{coflow.spec, 2, 3})), std::nullopt);
  coflow.sends.clear();
  for (const FlowId id : {0, 1}) Send(coflow, {id, 3, 0}, 30'000);
  cluster->RunFor(1s);
  EXPECT_EQ(GetHost(0).GetMetrics().held_copy_bytes, 60'000U);
  Send(coflow, coflow.flows[2], 0);
  for (const Log& send : coflow.sends) EXPECT_EQ(GetError(send), std::nullopt);
}

TEST_F(CopyQuotaTest, LocalFlowWhoseCopyFitsNowhereIsRefused) {
  std::vector<Coflow> coflows;
  for (const HostId sender : {1, 2, 3}) {
    const auto receiver = static_cast<HostId>(sender % 3 + 1);
    coflows.push_back(Launch(sender, {.timeout = 2s, .flows = {{0, receiver, sender}}}, 40'000));
    ExpectOnTime(coflows.back());
  }
  const Coflow refused = Launch(0, {.timeout = 60s, .flows = {{0, 0, 0}}}, 40'000);
  EXPECT_EQ(GetError(refused.sends[0]), ErrorCode::kResourceExhausted);
  EXPECT_EQ(Finish(refused.watch).GetLast<StatusUpdate>()->miss_reason, MissReason::kRefused);
  ASSERT_EQ(GetError(GetHost(2).Submit(ReleaseRequest{coflows[0].spec})), std::nullopt);
  cluster->RunFor(90s);
  EXPECT_EQ(StoreFlow(0, 0, 40'000), std::nullopt);
}

TEST_F(CopyQuotaTest, LocalFlowWaitsForARestartingHostThatHasRoom) {
  ASSERT_EQ(StoreFlow(1, 2, 40'000), std::nullopt);
  ASSERT_EQ(StoreFlow(2, 1, 40'000), std::nullopt);
  GetHost(3).Kill();
  const Coflow coflow = Launch(0, {.timeout = 60s, .flows = {{0, 0, 0}}}, 40'000);
  cluster->RunFor(3s);
  ASSERT_TRUE(GetHost(3).Start());
  EXPECT_EQ(GetError(coflow.sends[0]), std::nullopt);
}

TEST_F(CopyQuotaTest, HandoverMayExceedTheShare) {
  ASSERT_EQ(StoreFlow(0, 3, 1000), std::nullopt);
  ASSERT_EQ(StoreFlow(1, 2, 60'000), std::nullopt);
  ASSERT_EQ(StoreFlow(2, 1, 60'000), std::nullopt);
  GetHost(0).SetDraining(true);
  cluster->RunFor(20s);
  EXPECT_EQ(GetHost(0).GetMetrics().held_copies, 0U);
  EXPECT_EQ(cluster->SumMetrics().held_copies, 3U);
}

TEST_F(CopyQuotaTest, LocalFlowIsRefusedIfTheOnlyHostWithRoomStaysUnable) {
  enum class Fault : uint8_t { kSilence, kNoStore, kWriteError };
  for (const Fault fault : {Fault::kSilence, Fault::kNoStore, Fault::kWriteError}) {
    for (const Duration timeout : {10s, 500s}) {
      SCOPED_TRACE(testing::Message() << static_cast<int>(fault) << " " << timeout / 1s);
      SetUp();
      ASSERT_EQ(StoreFlow(1, 2, 40'000), std::nullopt);
      ASSERT_EQ(StoreFlow(2, 1, 40'000), std::nullopt);
      GetHost(3).Kill();
      if (fault == Fault::kNoStore) GetHost(3).SetStoreKind(StoreKind::kNone);
      ASSERT_TRUE(fault == Fault::kSilence || GetHost(3).Start());
      if (fault == Fault::kWriteError) GetHost(3).GetFileSystem().FailAfterOperations(0);
      cluster->RunFor(3s);
      const Time start_time = cluster->GetTime();
      const Coflow coflow = Launch(0, {.timeout = timeout, .flows = {{0, 0, 0}}}, 40'000);
      EXPECT_EQ(GetError(coflow.sends[0]), ErrorCode::kResourceExhausted);
      EXPECT_GT(cluster->GetTime() - start_time, std::min<Duration>(timeout * 2 / 3, 24s));
      EXPECT_LT(cluster->GetTime() - start_time, 35s);
    }
  }
}

TEST_F(CopyQuotaTest, LongTransferDoesNotShortenTheWaitForARestartingHost) {
  ASSERT_EQ(StoreFlow(1, 2, 40'000), std::nullopt);
  ASSERT_EQ(StoreFlow(2, 1, 40'000), std::nullopt);
  GetHost(3).Kill();
  const Coflow coflow = Launch(0, {.timeout = 500s, .flows = {{0, 0, 0}}}, 40'000);
  cluster->RunFor(19s);
  DropFrames<DataFrame>(INT_MAX);
  ASSERT_TRUE(GetHost(3).Start());
  cluster->RunFor(6s);
  GetHost(3).Kill();
  cluster->GetFabric().SetFilter(nullptr);
  cluster->RunFor(3s);
  ASSERT_TRUE(GetHost(3).Start());
  EXPECT_EQ(GetError(coflow.sends[0]), std::nullopt);
}

}  // namespace
}  // namespace coflow
