// A Send that is repeated after its receiver has forgotten the accepted attempt.
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

using RepeatedSendTest = QuorumTest;

TEST_F(RepeatedSendTest, EndsAlthoughARepeatedReleaseHasRecordedTheSuccessAgain) {
  // The lead remembers a success until it is acknowledged.
  DropFrames<StatusFrame>(INT_MAX, [](const StatusFrame& frame) { return !frame.query_time; });
  Coflow coflow = Launch(0, {.timeout = 5s, .flows = {{0, 4, sender}}}, kFlowBytes);
  ASSERT_EQ(GetError(coflow.sends[0]), std::nullopt);
  cluster->RunFor(1s);
  ASSERT_EQ(GetError(GetHost(4).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
  cluster->RunFor(70s);
  ASSERT_EQ(GetError(GetHost(4).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
  const Log send = Send(coflow, coflow.flows[0], kFlowBytes);
  cluster->RunFor(10s);
  ASSERT_NE(send->GetLast<Error>(), nullptr);
  EXPECT_EQ(GetError(send), ErrorCode::kOutcomeUnknown);
  EXPECT_TRUE(cluster->RunUntil([&] { return cluster->SumMetrics().held_copies == 0; }, 600s));
}

}  // namespace
}  // namespace coflow
