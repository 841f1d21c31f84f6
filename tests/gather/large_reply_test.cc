// The grants for replies that are larger than the windows of a lead's port.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

// The lead polls less often than its port's buffer drains.
class StreamTest : public GatherTest {
 protected:
  static constexpr size_t kShardCount = 8;
  static constexpr Duration kReplyTime = 1740us;  // On the wire.

  StreamTest() {
    Start({.host_count = 2 * kShardCount + 1,
           .fabric = {.link_mbps = 10'000},
           .poll_interval = 150us});
    reply_size = 2'000'000;
    ExpectComplete(LaunchLargeGather());  // The lead measures the lateness of its timers.
  }
  Observation& LaunchLargeGather() {
    return Launch({.timeout = 1s, .shards = MakeShards(kShardCount)});
  }
};

TEST_F(StreamTest, LateLeadFillsItsPortWithFewGrantsAndNoLoss) {
  const uint64_t earlier_grant_count = GetLeadMetrics().grants_sent;
  const uint64_t earlier_drop_count = GetFabricCounters().port_drops;
  constexpr int kGatherCount = 4;  // The last ones know the size in advance.
  for (int index = 0; index < kGatherCount; ++index) {
    Observation& seen = LaunchLargeGather();
    ExpectComplete(seen);
    EXPECT_LT(seen.update_delays.back(), 1.2 * kShardCount * kReplyTime);
  }
  EXPECT_LT(GetLeadMetrics().grants_sent - earlier_grant_count, 200 * kGatherCount);
  EXPECT_EQ(GetFabricCounters().port_drops, earlier_drop_count);
}

TEST_F(StreamTest, ReplyOfTwoBuffersNeedsOneGrantAndLosesNothing) {
  constexpr size_t kReplyCount = 64;
  reply_size = 260'000;
  std::vector<ReplicaList> shards;
  for (size_t index = 0; index < kReplyCount; ++index)
    shards.push_back({static_cast<HostId>(1 + index % (2 * kShardCount))});
  const GatherRequest request{.timeout = 1s, .shards = shards};
  for (int index = 0; index < 20; ++index) ExpectComplete(Launch(request));
  const uint64_t earlier_grant_count = GetLeadMetrics().grants_sent;
  const uint64_t earlier_drop_count = GetFabricCounters().port_drops;
  ExpectComplete(Launch(request));
  EXPECT_LT(GetLeadMetrics().grants_sent - earlier_grant_count, 1.25 * kReplyCount);
  EXPECT_EQ(GetFabricCounters().port_drops, earlier_drop_count);
}

TEST_F(StreamTest, RepliesEndOneByOne) {
  Observation& seen = LaunchLargeGather();
  cluster->RunFor(kShardCount / 2 * kReplyTime + 2ms);
  EXPECT_GE(seen.results.size(), kShardCount / 2 - 1);
  ExpectComplete(seen);
}

TEST_F(StreamTest, HandlersOfRepliesKnownToBeLargeRunConcurrently) {
  handler = [this](HostId /*host*/, const ServiceCall& call) {
    return Answer{MakeReply(call), 100us};
  };
  for (int index = 0; index < 3; ++index) ExpectComplete(LaunchLargeGather());
  calls.clear();
  ExpectComplete(LaunchLargeGather());
  EXPECT_LT(calls.back().time - calls.front().time, 500us);
}

TEST_F(StreamTest, PausedSenderDelaysOnlyItsOwnReply) {
  for (HostId host = 1; host <= kShardCount; ++host) {
    Observation& seen = LaunchLargeGather();
    cluster->RunFor(1500us);
    cluster->GetHost(host).Pause();
    cluster->RunFor(40ms);
    EXPECT_EQ(seen.results.size(), kShardCount - 1) << host;
    cluster->GetHost(host).Resume();
    ExpectComplete(seen);
  }
}

TEST_F(StreamTest, GatherThatEndsDuringAStreamLeavesNothingGranted) {
  reply_size = 8'000'000;
  Observation& stopped =
      Launch({.timeout = 1s, .min_reply_count = 1, .shards = MakeShards(kShardCount)});
  EXPECT_EQ(Finish(stopped).updates.back().miss_reason, MissReason::kEnoughReplies);
  cluster->RunFor(10ms);
  EXPECT_EQ(GetLeadMetrics().granted_bytes, 0);
  reply_size = 2'000'000;
  EXPECT_LT(Finish(LaunchLargeGather()).update_delays.back(), 1.2 * kShardCount * kReplyTime);
}

TEST_F(StreamTest, UrgentGatherOvertakesAStream) {
  handler = [](HostId host, const ServiceCall& call) {
    return Answer{MakeTestPayload(call.shard_index, host <= kShardCount ? 8'000'000 : 50'000)};
  };
  Observation& large = LaunchLargeGather();
  cluster->RunFor(3ms);
  std::vector<ReplicaList> shards;
  for (HostId host = kShardCount + 1; host <= 2 * kShardCount; ++host) shards.push_back({host});
  const Observation& urgent = RunGather({.timeout = 20ms, .shards = shards});
  EXPECT_EQ(urgent.updates.back().status, Status::kComplete);
  EXPECT_LT(urgent.update_delays.back(), 3ms);
  EXPECT_EQ(Finish(large).updates.back().status, Status::kComplete);
}

// The jitter makes the reply window much larger than what the port carries in a round trip.
class LargeSampleTest : public GatherTest {
 protected:
  static constexpr size_t kShardCount = 200;

  LargeSampleTest() {
    SimulatedClusterOptions options{.host_count = kShardCount + 1,
                                    .fabric = {.link_mbps = 10'000, .mtu = 9000}};
    options.fabric.rtt = 200us;
    options.fabric.jitter = 500us;
    Start(std::move(options));
    for (const uint64_t size : {200, 3000, 500, 8000, 1000, 300, 2000, 600}) RunWithSize(size);
  }
  void RunWithSize(uint64_t size) {
    reply_size = size;
    ExpectComplete(Launch({.timeout = 200ms, .shards = MakeShards(kShardCount)}));
    cluster->RunFor(200ms);
  }
};

TEST_F(LargeSampleTest, LargeGatherAfterSmallOnesNeedsNoSecondGrants) {
  const uint64_t earlier_count = GetLeadMetrics().grants_sent;
  RunWithSize(20'000);
  EXPECT_LT(GetLeadMetrics().grants_sent - earlier_count, kShardCount / 10);
}

TEST_F(LargeSampleTest, RequestsDoNotWaitForASampleWhoseHandlersAreSlow) {
  handler = [this](HostId /*host*/, const ServiceCall& call) {
    return Answer{MakeReply(call), 50ms};
  };
  calls.clear();
  const Time start_time = cluster->GetTime();
  RunWithSize(1000);
  ASSERT_EQ(calls.size(), kShardCount);
  EXPECT_LT(calls.back().time - start_time, 15ms);
}

}  // namespace
}  // namespace coflow
