// The parts of a shard's latency, in simulated time.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

class ReplyTimingTest : public GatherTest {
 protected:
  ReplyTimingTest() { worker_count = 1; }

  Observation& LaunchTimedGather(std::vector<ReplicaList> shards) {
    return Launch({.timeout = 1s, .shards = std::move(shards), .reports_timings = true});
  }
  // Also expects that the parts of the last shard add up to the gather's latency.
  ReplyTiming GetLastTiming(Observation& seen, uint32_t shard_index) {
    const ShardTiming& timing = Finish(seen).results.at(shard_index).timing;
    EXPECT_LE(timing.GetLatency(), seen.update_delays.back());
    return timing.Expand(seen.update_delays.back());
  }
};

TEST_F(ReplyTimingTest, SeparatesTheQueueFromTheHandlerAndTheNetwork) {
  Start({.host_count = 2});
  handler = [&](HostId /*host*/, const ServiceCall& call) { return Answer{MakeReply(call), 20ms}; };
  Observation& first = LaunchTimedGather({{1}});
  cluster->RunFor(5ms);
  const ReplyTiming timing = GetLastTiming(LaunchTimedGather({{1}}), 0);
  EXPECT_EQ(first.results.at(0).timing.queue_time_us, 0U);
  EXPECT_EQ(timing.handler_time, 20ms);
  EXPECT_THAT(timing.queue_time, testing::AllOf(testing::Gt(14ms), testing::Lt(16ms)));
  EXPECT_THAT(timing.network_time, testing::AllOf(testing::Gt(0ms), testing::Lt(1ms)));
  EXPECT_EQ(timing.host_delay, 0ms);
  EXPECT_LT(timing.callback_delay, 1ms);
  EXPECT_EQ(timing.attempt_count, 1U);
}

TEST_F(ReplyTimingTest, TheNetworkTimeIncludesTheTransferOfALargeReply) {
  Start({.host_count = 2});
  reply_size = 4 << 20;
  Observation& seen = LaunchTimedGather({{1}});
  const ReplyTiming timing = GetLastTiming(seen, 0);
  EXPECT_GT(timing.network_time, seen.update_delays.back() * 9 / 10);
}

TEST_F(ReplyTimingTest, AFailoverCountsAsAnAttemptAndDelaysTheRequest) {
  Start({.host_count = 3});
  handler = [&](HostId /*host*/, const ServiceCall& call) {
    if (calls.size() > 1) return Answer{MakeReply(call), 2ms};
    return Answer{tl::unexpected(Error{ErrorCode::kUnavailable, "loading"}), 10ms};
  };
  const ReplyTiming timing = GetLastTiming(LaunchTimedGather({{1, 2}}), 0);
  EXPECT_EQ(timing.attempt_count, 2U);
  EXPECT_GT(timing.request_delay, 10ms);
  EXPECT_EQ(timing.handler_time, 2ms);
  EXPECT_LT(timing.network_time, 1ms);
}

TEST_F(ReplyTimingTest, AHedgeIsTimedFromItsOwnRequest) {
  Start({.host_count = 3});
  handler = [&](HostId /*host*/, const ServiceCall& call) {
    return Answer{MakeReply(call), calls.size() == 1 ? 900ms : 2ms};
  };
  Observation& seen = LaunchTimedGather({{1, 2}});
  const ReplyTiming timing = GetLastTiming(seen, 0);
  ASSERT_EQ(seen.results.at(0).host, calls.at(1).host);
  EXPECT_EQ(timing.attempt_count, 2U);
  EXPECT_GT(timing.request_delay, calls[1].time - calls[0].time - 1ms);
  EXPECT_LT(timing.network_time, 1ms);
}

TEST_F(ReplyTimingTest, AnErrorHasTheCallTimesOnlyIfAHandlerReturnedIt) {
  Start({.host_count = 2});
  handler = [](HostId /*host*/, const ServiceCall& /*call*/) {
    return Answer{tl::unexpected(Error{ErrorCode::kInvalidArgument, "syntax"}), 7ms};
  };
  EXPECT_EQ(GetLastTiming(LaunchTimedGather({{1}}), 0).handler_time, 7ms);
  const ReplyTiming timing = GetLastTiming(
      Launch({.service = "absent", .timeout = 1s, .shards = {{1}}, .reports_timings = true}), 0);
  EXPECT_EQ(timing.attempt_count, 1U);
  EXPECT_EQ(timing.handler_time, std::nullopt);
  EXPECT_EQ(timing.queue_time, std::nullopt);
  EXPECT_EQ(timing.network_time, std::nullopt);
}

TEST_F(ReplyTimingTest, AClientOf060GetsNone) {
  Start({.host_count = 2});
  const ReplyTiming timing = GetLastTiming(Launch({.timeout = 1s, .shards = {{1}}}), 0);
  EXPECT_EQ(timing.attempt_count, 0U);
  EXPECT_EQ(timing.request_delay, std::nullopt);
}

// K1791
TEST_F(ReplyTimingTest, ACallToTheOwnHostHasNoSocketDelay) {
  Start({.host_count = 2});
  cluster->GetHost(0).Pause();
  Launch({.timeout = 1s, .shards = {{0}}}, /*caller_host=*/1);
  cluster->RunFor(500ms);
  cluster->GetHost(1).Kill();
  cluster->GetHost(0).Resume();
  cluster->RunFor(10ms);
  EXPECT_LT(GetLastTiming(LaunchTimedGather({{0}}), 0).host_delay, 1ms);
}

}  // namespace
}  // namespace coflow
