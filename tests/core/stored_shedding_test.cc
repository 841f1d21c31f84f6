// Stored coflows that CreateSpec sheds.
#include "core/scenario.h"

namespace coflow {
namespace {

class StoredSheddingTest : public ScenarioTest {
 protected:
  static constexpr HostId kSenderCount = 7;

  Coflow CreateShed() {
    Coflow coflow = Create(0, {.timeout = 200ms, .flows = MakeFanIn(0, 1, kSenderCount)});
    coflow.spec.is_shed = true;
    return coflow;
  }
  uint64_t CountDatagrams() {
    uint64_t count = 0;
    for (HostId host = 0; host <= kSenderCount; ++host) {
      count += GetHost(host).GetMetrics().datagrams_received;
    }
    return count;
  }
  void ExpectShedStatus(const Log& log) {
    EXPECT_EQ(GetStatuses(log), std::vector{Status::kMissed});
    EXPECT_EQ(log->GetLast<StatusUpdate>()->miss_reason, MissReason::kRefused);
  }
};

TEST_F(StoredSheddingTest, ShedCoflowCostsNoDatagramAndNoRecord) {
  cluster->RunFor(5s);
  const uint64_t datagram_count = CountDatagrams();
  Coflow coflow = CreateShed();
  Open(coflow);
  for (const ExpectedFlow& flow : coflow.flows) {
    EXPECT_EQ(GetError(Send(coflow, flow, 10'000)), ErrorCode::kMissed);
  }
  ExpectShedStatus(coflow.watch);
  EXPECT_EQ(coflow.watch->GetLast<StatusUpdate>()->late_flows, coflow.flows);
  EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), ErrorCode::kMissed);
  EXPECT_EQ(GetError(GetHost(0).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
  cluster->RunFor(1s);
  EXPECT_EQ(CountDatagrams(), datagram_count);
  const NodeMetrics metrics = GetHost(0).GetMetrics();
  EXPECT_EQ(metrics.coflows_shed, 1);
  EXPECT_EQ(metrics.lead_coflows + metrics.inbound_coflows, 0);
}

TEST_F(StoredSheddingTest, EveryHostKnowsTheStatusWithoutTheLead) {
  const Coflow coflow = CreateShed();
  GetHost(0).LosePower();
  ExpectShedStatus(GetHost(1).Submit(WatchRequest{coflow.spec}));
  ExpectShedStatus(GetHost(2).Submit(StatusRequest{coflow.spec}));
  ExpectShedStatus(GetHost(3).Submit(CancelRequest{coflow.spec}));
  const Log read = GetHost(4).Submit(ReadRequest{coflow.spec, {3}});
  EXPECT_EQ(Finish(read).GetLast<FlowData>()->missing_flows, std::vector<FlowId>{3});
  ASSERT_TRUE(GetHost(0).Start());
  ExpectShedStatus(GetHost(0).Submit(OpenRequest{coflow.spec, coflow.flows, true}));
}

TEST_F(StoredSheddingTest, EncodedSpecKeepsTheVerdict) {
  const CoflowSpec spec = CreateShed().spec;
  EXPECT_TRUE(DecodeSpec(EncodeSpec(spec))->is_shed);
}

TEST_F(StoredSheddingTest, ThresholdAffectsOnlyTheQueriesThatInvolveItsHost) {
  const std::vector<ExpectedFlow> flows = MakeFanIn(1, 2, 3);
  const CoflowSpec spec = Create(0, {.timeout = 200ms, .flows = flows}).spec;
  const int32_t rank = ComputeSheddingRank(spec).value;
  const auto find_host = [&](const CoflowSpec& checked, HostThreshold threshold, Time now = {}) {
    return FindOverloadedHost({spec.owner_uid, Time(1s), {threshold}}, checked, flows, now);
  };
  for (const HostId host : {0, 1, 4}) {
    EXPECT_EQ(find_host(spec, {host, rank - 1}), host);
    EXPECT_EQ(find_host(spec, {host, rank}), std::nullopt);
  }
  EXPECT_EQ(find_host(spec, {5, INT32_MIN}), std::nullopt);
  EXPECT_EQ(find_host(spec, {0, INT32_MIN}, /*now=*/Time(1s)), std::nullopt);
  EXPECT_EQ(find_host(Create(0, {.timeout = 2s, .flows = flows}).spec, {0, INT32_MIN}),
            std::nullopt);
}

}  // namespace
}  // namespace coflow
