// What a stopping node asks in each iteration must not depend on the size of its tables.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

using StoppingTest = GatherTest;

// With a scan for each query, this many take hours.
constexpr int kQueryCount = 5'000'000;

// K1806
TEST_F(StoppingTest, FindsUnfinishedCallsWithoutVisitingRetainedOnes) {
  Start({.host_count = 2, .fabric = {.link_mbps = 100}});
  reply_size = 10;
  for (int count = 0; count < 10; ++count)
    RunGather({.timeout = 60s, .shards = std::vector<ReplicaList>(1000, {1})});
  Node& node = cluster->GetHost(1).GetNode();
  for (int count = 0; count < kQueryCount; ++count) ASSERT_FALSE(node.HasUnfinishedCalls());

  reply_size = 1'000'000;
  handler = [this](HostId /*host*/, const ServiceCall& call) {
    return Answer{MakeReply(call), 50ms};
  };
  Observation& seen = Launch({.timeout = 60s, .shards = {{1}}});
  cluster->RunFor(20ms);
  EXPECT_TRUE(node.HasUnfinishedCalls()) << "the handler runs";
  cluster->RunFor(60ms);
  EXPECT_TRUE(node.HasUnfinishedCalls()) << "the reply is being sent";
  ExpectComplete(seen);
  EXPECT_FALSE(node.HasUnfinishedCalls());
}

// K1806
TEST_F(StoppingTest, FindsTheLatestDeadlineWithoutVisitingEveryGather) {
  Start({.host_count = 2});
  cluster->GetHost(1).Kill();
  SimulatedHost& lead = cluster->GetHost(0);
  const Time start_time = lead.GetLocalTime();
  const uint64_t latest_id = Launch({.timeout = 20s, .shards = {{1}}}).request_id;
  for (int count = 0; count < 5000; ++count) Launch({.timeout = 10s, .shards = {{1}}});
  cluster->RunFor(10ms);
  EXPECT_EQ(lead.GetNode().GetLatestGatherDeadline(), start_time + 20s);
  lead.Stop(latest_id);
  cluster->RunFor(10ms);
  for (int count = 0; count < kQueryCount; ++count)
    ASSERT_TRUE(lead.GetNode().GetLatestGatherDeadline() == start_time + 10s);
}

}  // namespace
}  // namespace coflow
