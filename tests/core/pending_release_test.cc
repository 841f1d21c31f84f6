// A coflow that needs the storage of a deferred Release waits for it instead of being refused.
#include "core/scenario.h"

namespace coflow {
namespace {

// Host 0 leads and receives. The parameter is the size of a flow, of which its quota holds two.
class PendingReleaseTest : public ScenarioTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr ClientId kReadingClient = 1000;

  void SetUp() override {
    FillQuota({.storage_quota_bytes = 2 * GetParam() + 1, .user_quota_share = 1});
  }
  void FillQuota(NodeOptions options) {
    Start({.host_count = 8, .node = std::move(options)});
    stored = Launch(0, {.timeout = 60s, .flows = MakeFanIn(0, 1, 2)}, GetParam());
    ExpectOnTime(stored);
  }
  void SetPendingFlowCount(uint32_t flow_count) {
    GetHost(0).GetNode().HandleRequest(GetHost(0).GetLocalTime(), {kReadingClient, 0}, 0,
                                       PendingReleaseRequest{stored.spec, flow_count});
    GetHost(0).Wake();
  }
  Coflow LaunchNextCoflow(Duration timeout = 60s) {
    Coflow coflow = Launch(0, {.timeout = timeout, .flows = MakeFanIn(0, 3, 2)}, GetParam());
    cluster->RunFor(timeout / 3);
    EXPECT_EQ(GetHost(0).GetMetrics().stored_bytes, 2 * GetParam());
    return coflow;
  }
  void ExpectCompletionAfterRelease(Duration timeout) {
    SetPendingFlowCount(kMaxFlowCount);
    const Coflow coflow = LaunchNextCoflow(timeout);
    EXPECT_FALSE(coflow.watch->is_finished);
    const Time release_time = cluster->GetTime();
    GetHost(0).Submit(ReleaseRequest{stored.spec});
    ExpectOnTime(coflow);
    EXPECT_LT(coflow.watch->times.back(), release_time + 100ms);
    EXPECT_THAT(ReadVerified(coflow, 0, GetParam()), testing::ElementsAre(0, 1));
  }
  void ExpectRefusal(const Coflow& coflow) {
    cluster->RunFor(100ms);
    ASSERT_TRUE(coflow.watch->is_finished);
    const auto* update = coflow.watch->GetLast<StatusUpdate>();
    ASSERT_NE(update, nullptr);
    EXPECT_EQ(update->miss_reason, MissReason::kRefused);
  }

  Coflow stored;
};

TEST_P(PendingReleaseTest, BulkCoflowWaits) { ExpectCompletionAfterRelease(60s); }

TEST_P(PendingReleaseTest, ShortCoflowWaits) { ExpectCompletionAfterRelease(300ms); }

TEST_P(PendingReleaseTest, OpenWaitsIfTheQuotaIsExactlyFull) {
  FillQuota({.storage_quota_bytes = 2 * GetParam(), .user_quota_share = 1});
  ExpectCompletionAfterRelease(3s);
}

TEST_P(PendingReleaseTest, WithdrawalRefusesTheCoflow) {
  SetPendingFlowCount(2);
  const Coflow coflow = LaunchNextCoflow();
  EXPECT_FALSE(coflow.watch->is_finished);
  SetPendingFlowCount(0);
  ExpectRefusal(coflow);
}

TEST_P(PendingReleaseTest, DisconnectionRefusesTheCoflowAndFreesNothing) {
  SetPendingFlowCount(kMaxFlowCount);
  const Coflow coflow = LaunchNextCoflow();
  EXPECT_FALSE(coflow.watch->is_finished);
  GetHost(0).GetNode().HandleDisconnect(kReadingClient);
  GetHost(0).Wake();
  ExpectRefusal(coflow);
  EXPECT_THAT(ReadVerified(stored, 0, GetParam()), testing::ElementsAre(0, 1));
}

TEST_P(PendingReleaseTest, ReleaseThatLeavesAFlowDelaysNoRefusal) {
  SetPendingFlowCount(1);
  ExpectRefusal(LaunchNextCoflow());
}

INSTANTIATE_TEST_SUITE_P(FlowSizes, PendingReleaseTest, testing::Values(100, 50'000, 300'000));

}  // namespace
}  // namespace coflow
