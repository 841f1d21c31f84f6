// An error that allows no failover, while another replica has the call too.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

// The parameter is whether the hedge returns the error, and not the first call.
class FinalErrorTest : public GatherTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(FailingCall, FinalErrorTest, testing::Bool());

TEST_P(FinalErrorTest, CancelsTheCallOfTheOtherReplica) {
  Start({.host_count = 3});
  const GatherRequest request{.timeout = 10s, .shards = MakeShards(1, 2)};
  for (int index = 0; index < 100; ++index) ExpectComplete(Launch(request));
  calls.clear();
  handler = [this](HostId /*host*/, const ServiceCall& call) {
    if (call.is_hedge != GetParam()) return Answer{MakeReply(call), 5s};
    return Answer{tl::unexpected(Error{ErrorCode::kInvalidArgument, "invalid request"}), 100ms};
  };
  EXPECT_EQ(RunGather(request).updates.back().miss_reason, MissReason::kShardFailed);
  cluster->RunFor(10ms);
  ASSERT_EQ(calls.size(), 2);
  EXPECT_THAT(cancelled_hosts, testing::ElementsAre(calls[GetParam() ? 0 : 1].host));
}

}  // namespace
}  // namespace coflow
