// One user takes at most user_quota_share of each table of a receiver, and what a release frees.
#include "core/scenario.h"

namespace coflow {
namespace {

// Host 4 receives.
class ReceiverQuotaTest : public ScenarioTest {
 protected:
  static constexpr uint32_t kHeavyUid = 2001;
  static constexpr uint32_t kLightUid = 2002;

  // The jobs run as root, and so can act for either user.
  void StartCluster(NodeOptions options) {
    Start({.host_count = 8, .node = std::move(options)});
    for (HostId host = 0; host < 8; ++host) GetHost(host).SetUid(0);
  }
  Coflow CreateFor(uint32_t owner_uid, HostId lead, size_t flow_count, Duration timeout = 600s) {
    CoflowOptions options{.timeout = timeout};
    for (FlowId id = 0; id < flow_count; ++id) options.flows.push_back({id, 4, lead});
    Coflow coflow = Create(lead, std::move(options));
    coflow.spec.owner_uid = owner_uid;
    return coflow;
  }
  // Returns the error of the last Send.
  std::optional<ErrorCode> RunCoflow(Coflow& coflow, uint64_t flow_size = 1) {
    Open(coflow);
    for (const ExpectedFlow& flow : coflow.flows) Send(coflow, flow, flow_size);
    return GetError(coflow.sends.back());
  }
  void ExpectRoomForAnotherUser(size_t flow_count = 1, uint64_t flow_size = 1) {
    Coflow coflow = CreateFor(kLightUid, 7, flow_count, 5s);
    EXPECT_EQ(RunCoflow(coflow, flow_size), std::nullopt);
  }
  void Release(const Coflow& coflow) {
    EXPECT_EQ(GetError(GetHost(4).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
  }
};

TEST_F(ReceiverQuotaTest, LateOfferOfARefusedCoflowLeavesNoEntry) {
  StartCluster({.max_flow_count = 8});
  Coflow running = CreateFor(kHeavyUid, 7, 6);
  Open(running);
  cluster->RunFor(1s);
  Coflow coflow = Create(0, {.timeout = 30ms, .flows = MakeFanIn(4, 0, 4)});
  DropFrames<OfferFrame>(INT_MAX);
  Open(coflow);
  const Log send = Send(coflow, coflow.flows[1], 1);
  // The pending requests keep the view of the coflow beyond the receiver's first entry.
  for (Duration elapsed{}; elapsed < 300ms; elapsed += 10ms) {
    GetHost(4).Submit(ReleaseRequest{coflow.spec, {0}});
    cluster->RunFor(10ms);
    if (elapsed != 60ms) continue;
    ASSERT_EQ(GetHost(4).GetMetrics().coflows_refused, 1U);
    ASSERT_EQ(GetHost(4).GetMetrics().receiving_coflows, 1U);
    cluster->GetFabric().SetFilter(nullptr);
  }
  EXPECT_EQ(GetError(send), ErrorCode::kMissed);
  cluster->RunFor(10s);
  EXPECT_EQ(GetHost(4).GetMetrics().receiving_coflows, 1U);
}

TEST_F(ReceiverQuotaTest, SendsOfUnopenedCoflows) {
  StartCluster({.max_coflow_count = 20});
  for (int index = 0; index < 30; ++index) {
    Coflow coflow = CreateFor(kHeavyUid, index % 2, 1);
    Send(coflow, coflow.flows[0], 1);
    cluster->RunFor(10ms);
  }
  cluster->RunFor(8s);
  EXPECT_EQ(GetHost(4).GetMetrics().receiving_coflows, 15U);
  ExpectRoomForAnotherUser();
}

TEST_F(ReceiverQuotaTest, ReleasesOfRefusedCoflows) {
  StartCluster({.max_coflow_count = 8});
  for (int index = 0; index < 100; ++index) {
    Coflow coflow = CreateFor(kHeavyUid, index % 4, 1, 100ms);
    RunCoflow(coflow);
    Release(coflow);
  }
  cluster->RunFor(2s);
  ExpectRoomForAnotherUser();
}

TEST_F(ReceiverQuotaTest, ListsOfRunningCoflows) {
  StartCluster({.max_flow_count = 400});
  for (const HostId lead : {0, 1, 2, 3}) {
    Coflow coflow = CreateFor(kHeavyUid, lead, 99);
    Open(coflow);
  }
  cluster->RunFor(1s);
  ExpectRoomForAnotherUser(100);
}

TEST_F(ReceiverQuotaTest, ListsThatGrowByMoves) {
  StartCluster({.max_flow_count = 400});
  for (const HostId lead : {0, 1, 2, 3}) {
    CoflowOptions options{.timeout = 600s, .flows = {{0, 4, lead}}};
    for (FlowId id = 1; id < 99; ++id) options.flows.push_back({id, lead, lead});
    Coflow coflow = Create(lead, std::move(options));
    coflow.spec.owner_uid = kHeavyUid;
    Open(coflow);
    cluster->RunFor(100ms);
    EXPECT_EQ(GetError(GetHost(lead).Submit(MoveRequest{coflow.spec, lead, 4})), std::nullopt);
  }
  cluster->RunFor(1s);
  ExpectRoomForAnotherUser(100);
}

TEST_F(ReceiverQuotaTest, BytesOfOneCoflow) {
  StartCluster({.storage_quota_bytes = 400'000});
  Coflow large = CreateFor(kHeavyUid, 0, 4);
  large.flows[0].sender = 1;  // One sender would exceed its own share of second copies.
  EXPECT_EQ(RunCoflow(large, 100'000), ErrorCode::kMissed);
  ExpectRoomForAnotherUser(1, 100'000);
  Release(large);
  Coflow small = CreateFor(kHeavyUid, 0, 3);
  EXPECT_EQ(RunCoflow(small, 100'000), std::nullopt);
}

TEST_F(ReceiverQuotaTest, ManifestsOfUnreleasedEmptyFlows) {
  StartCluster({.max_flow_count = 40});
  std::vector<Coflow> stored;
  for (int index = 0; index < 20; ++index) {
    Coflow coflow = CreateFor(kHeavyUid, 0, 30, 2s);
    if (!RunCoflow(coflow, 0)) stored.push_back(coflow);
    cluster->RunFor(1s);
    if (index == 4) Restart(4);
    cluster->RunFor(1s);
  }
  ASSERT_EQ(stored.size(), 10U);
  ExpectRoomForAnotherUser();
  Release(stored.front());
  cluster->RunFor(30s);
  Coflow coflow = CreateFor(kHeavyUid, 0, 30);
  EXPECT_EQ(RunCoflow(coflow, 0), std::nullopt);
}

TEST_F(ReceiverQuotaTest, ReleaseFreesALargeManifestBeforeTheDeadline) {
  for (const bool restarts : {false, true}) {
    StartCluster({});
    Coflow coflow = CreateFor(kHeavyUid, 0, 5000, 1h);
    ASSERT_EQ(RunCoflow(coflow), std::nullopt);
    Release(coflow);
    if (restarts) Restart(4);
    cluster->RunFor(30s);
    EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], 1)), std::nullopt);
    cluster->RunFor(40s);
    EXPECT_LT(GetHost(5).GetMetrics().witness_facts, 5U);
    EXPECT_EQ(GetError(Send(coflow, coflow.flows[1], 1)), ErrorCode::kOutcomeUnknown);
    Restart(4);
    EXPECT_EQ(GetError(GetHost(4).Submit(ReadRequest{coflow.spec})), ErrorCode::kNotFound);
  }
}

}  // namespace
}  // namespace coflow
