// A sender keeps the sources of its Sends within 16 times memory_quota_bytes, without refusing work
// that fits on its disk.
#include "core/scenario.h"

namespace coflow {
namespace {

constexpr uint64_t kQuotaBytes = 1 << 20;
constexpr uint64_t kFlowBytes = 2 << 20;
constexpr FlowId kFlowCount = 12;

class SenderMemoryTest : public ScenarioTest {
 protected:
  void SetUp() override { Start({.host_count = 5, .node = {.memory_quota_bytes = kQuotaBytes}}); }

  static SendRequest MakeMemorySend(const Coflow& coflow, const ExpectedFlow& flow,
                                    uint64_t size = kFlowBytes) {
    SendRequest request =
        MakeSendRequest(coflow.spec, flow.id, MakeContent(flow.id, size), flow.receiver);
    const auto payload = MemoryPayload::Allocate(size);
    EXPECT_TRUE(request.payload->Read(0, payload->GetMutableBytes()));
    request.payload = payload;
    return request;
  }
  // Host 1 sends all flows but the last, one after the other.
  Coflow SendEarlyFlows(HostId receiver, bool is_recomputable = false) {
    CoflowOptions options{.timeout = 60s};
    options.recomputable = is_recomputable;
    for (FlowId id = 0; id < kFlowCount; ++id) options.flows.push_back({id, receiver, 1});
    Coflow coflow = Create(0, options);
    Open(coflow);
    for (FlowId id = 0; id + 1 < kFlowCount; ++id) {
      coflow.sends.push_back(GetHost(1).Submit(MakeMemorySend(coflow, coflow.flows[id])));
      cluster->RunFor(300ms);
    }
    return coflow;
  }
  void ExpectCompletion(Coflow& coflow) {
    coflow.sends.push_back(GetHost(1).Submit(MakeMemorySend(coflow, coflow.flows.back())));
    ExpectOnTime(coflow);
    EXPECT_THAT(ReadVerified(coflow, coflow.flows[0].receiver, kFlowBytes),
                testing::SizeIs(kFlowCount));
  }
};

TEST_F(SenderMemoryTest, LocalFlowsDoNotBlockLaterSends) {
  Coflow coflow = SendEarlyFlows(1);
  Restart(1);
  cluster->RunFor(1s);
  ExpectCompletion(coflow);
}

TEST_F(SenderMemoryTest, ReceivedLocalFlowTakesItsSpaceOnlyOnce) {
  constexpr uint64_t kLargeBytes = 14 * kQuotaBytes;
  Coflow coflow = Create(0, {.timeout = 60s, .flows = {{0, 1, 1}, {1, 2, 3}}});
  Open(coflow);
  coflow.sends.push_back(GetHost(1).Submit(MakeMemorySend(coflow, coflow.flows[0], kLargeBytes)));
  ASSERT_TRUE(cluster->RunUntil([&] { return GetHost(1).GetMetrics().held_copies == 1; }));
  ASSERT_TRUE(cluster->RunUntil([&] { return GetHost(1).GetMetrics().flows_verified == 1; }));
  cluster->RunFor(100ms);
  EXPECT_EQ(GetHost(1).GetMetrics().held_copy_bytes, 0U);
  EXPECT_EQ(GetHost(1).GetMetrics().copy_memory_bytes, 0U);
  Send(coflow, coflow.flows[1], 1000);
  ExpectOnTime(coflow);
  Restart(1, /*wipe_disk=*/true);
  EXPECT_THAT(ReadVerified(coflow, 1, kLargeBytes), testing::SizeIs(1));
}

TEST_F(SenderMemoryTest, LargeLocalFlowDoesNotBlockOtherSendsWhileItIsTransferred) {
  constexpr uint64_t kLargeBytes = 14 * kQuotaBytes;
  for (const bool restarts : {false, true}) {
    SetUp();
    Coflow large = Create(0, {.timeout = 60s, .flows = {{0, 1, 1}}});
    Open(large);
    large.sends.push_back(GetHost(1).Submit(MakeMemorySend(large, large.flows[0], kLargeBytes)));
    cluster->RunFor(300ms);
    if (restarts) Restart(1);
    cluster->RunFor(300ms);
    ExpectOnTime(Launch(0, {.timeout = 200ms, .flows = {{0, 2, 1}}}, 1000));
    ASSERT_FALSE(large.sends[0]->is_finished);
    ExpectOnTime(large);
    // The copy on the sender's own disk is not the second one.
    EXPECT_EQ(GetHost(1).GetMetrics().held_copy_bytes, 1000U);
    Restart(1, /*wipe_disk=*/true);
    EXPECT_THAT(ReadVerified(large, 1, kLargeBytes), testing::SizeIs(1));
  }
}

TEST_F(SenderMemoryTest, RecomputableFlowsAreSentAgainFromTheDisk) {
  Coflow coflow = SendEarlyFlows(2, /*is_recomputable=*/true);
  Restart(2);
  cluster->RunFor(1s);
  ExpectCompletion(coflow);
  EXPECT_EQ(GetHost(1).GetMetrics().held_copies, 0U);
}

TEST_F(SenderMemoryTest, SendsThatAreRepeatedAfterARestartUseTheirCopies) {
  Coflow coflow = SendEarlyFlows(2);
  Restart(1);
  cluster->RunFor(1s);
  ExpectCompletion(coflow);
}

TEST_F(SenderMemoryTest, SendsThatAJobRepeatsUseTheirCopies) {
  Coflow coflow = SendEarlyFlows(2);
  for (FlowId id = 0; id + 1 < kFlowCount; ++id)
    coflow.sends.push_back(GetHost(1).Submit(MakeMemorySend(coflow, coflow.flows[id])));
  ExpectCompletion(coflow);
}

TEST_F(SenderMemoryTest, StalledDiskDoesNotKeepTheSourcesOfEndedSends) {
  cluster->RunFor(1s);
  GetHost(1).GetDisk().SetOptions({.bytes_per_second = 1e6});
  std::vector<std::weak_ptr<const Payload>> sources;
  for (int count = 0; count < 20; ++count) {
    Coflow coflow = Create(4, {.timeout = 50ms, .flows = {{0, 4, 1}, {1, 4, 2}}});
    Open(coflow);
    SendRequest request = MakeMemorySend(coflow, coflow.flows[0]);
    sources.push_back(request.payload);
    EXPECT_EQ(GetError(GetHost(1).Submit(std::move(request))), ErrorCode::kMissed);
  }
  EXPECT_LE(std::ranges::count(sources, false, &std::weak_ptr<const Payload>::expired) * kFlowBytes,
            4 * kQuotaBytes);

  GetHost(1).GetDisk().SetOptions({});
  cluster->RunFor(60s);
  Coflow coflow = SendEarlyFlows(2);
  ExpectCompletion(coflow);
  EXPECT_EQ(GetHost(1).GetMetrics().held_copies, kFlowCount);
}

}  // namespace
}  // namespace coflow
