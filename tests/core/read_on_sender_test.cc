// A Read on a host that only sends, and learns of the success from its Receipt.
#include "core/scenario.h"

namespace coflow {
namespace {

class ReadOnSenderTest : public ScenarioTest {
 protected:
  static constexpr HostId kLead = 0;
  static constexpr HostId kSender = 1;

  Log LaunchWithPendingRead(bool is_recomputable = false, Duration timeout = 500ms) {
    cluster->RunFor(1s);
    Coflow coflow = Create(kLead, {.timeout = timeout,
                                   .flows = MakeFanIn(kLead, kSender, 1),
                                   .recomputable = is_recomputable});
    Log read = GetHost(kSender).Submit(ReadRequest{coflow.spec});
    cluster->RunFor(10ms);
    Open(coflow);
    Send(coflow, coflow.flows[0], 1000);
    ExpectOnTime(coflow);
    return read;
  }
  void DropFlowCounts(int count) {
    DropFrames<StatusFrame>(count, [](const StatusFrame& frame) { return frame.flow_count == 0U; });
  }
  void ExpectEmptySuccess(const Log& read) {
    ASSERT_EQ(GetError(read), std::nullopt);
    const auto* data = read->GetLast<FlowData>();
    ASSERT_NE(data, nullptr);
    EXPECT_EQ(data->status, Status::kComplete);
    EXPECT_TRUE(data->flows.empty());
  }
};

TEST_F(ReadOnSenderTest, ReturnsNoFlows) { ExpectEmptySuccess(LaunchWithPendingRead()); }

TEST_F(ReadOnSenderTest, ReturnsNoFlowsOfRecomputableCoflow) {
  ExpectEmptySuccess(LaunchWithPendingRead(/*is_recomputable=*/true));
}

TEST_F(ReadOnSenderTest, StatusThatTheLeadsReceiverRelaysDoesNotEndTheQuery) {
  DropFlowCounts(3);
  ExpectEmptySuccess(LaunchWithPendingRead(/*is_recomputable=*/false, /*timeout=*/30s));
}

TEST_F(ReadOnSenderTest, RepeatsQueryAfterLostResponses) {
  DropFlowCounts(3);
  ExpectEmptySuccess(LaunchWithPendingRead());
  EXPECT_EQ(dropped_count, 3);
}

TEST_F(ReadOnSenderTest, TimesOutWithoutFlowCount) {
  DropFlowCounts(1'000'000);
  EXPECT_EQ(GetError(LaunchWithPendingRead()), ErrorCode::kOutcomeUnknown);
}

}  // namespace
}  // namespace coflow
