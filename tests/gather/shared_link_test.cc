// Probes that say nothing about the present state of an uplink do not slow the ingress port.
#include "core/transcript.h"
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

class SharedLinkTest : public testing::Test {
 protected:
  // Feeds one copy of the response to the probe that left at `sent_time`.
  void FeedCopy(ProbeRole role, Time sent_time) {
    transcript.Feed(responder, QueueProbeFrame{.role = role, .sent_time = sent_time});
  }
  // Feeds a response whose copy in the query queue is `delay` later than its reference.
  void FeedResponse(Duration delay) {
    const Time sent_time = transcript.GetHost().GetLocalTime();
    FeedCopy(ProbeRole::kReference, sent_time);
    transcript.RunFor(delay);
    FeedCopy(ProbeRole::kResponse, sent_time);
  }
  void FeedOverload() {
    for (int count = 0; count < 6; ++count) {
      responder = 1 + count % 2;
      FeedResponse(10ms);
    }
    ASSERT_LT(GetCapacity(), link_capacity / 2);
  }
  uint64_t GetCapacity() {
    return transcript.GetHost().GetMetrics().ingress_capacity_bytes_per_second;
  }

  Transcript transcript{
      {.host_count = 3, .fabric = {.link_mbps = 100}, .store_kind = StoreKind::kNone}};
  const uint64_t link_capacity = GetCapacity();
  HostId responder = 1;
};

TEST_F(SharedLinkTest, QueueThatOnlyOneResponderMeetsIsNotShared) {
  for (int count = 0; count < 20; ++count) FeedResponse(10ms);
  EXPECT_EQ(GetCapacity(), link_capacity);
}

TEST_F(SharedLinkTest, ProbeWithoutAQueueDoesNotRestoreAnExpiredSlowdown) {
  FeedOverload();
  transcript.RunFor(1100ms);
  FeedResponse(0ms);
  EXPECT_EQ(GetCapacity(), link_capacity);
}

TEST_F(SharedLinkTest, LostProbesDoNotSlowThePort) {
  for (int count = 0; count < 20; ++count) {
    responder = 1 + count % 2;
    FeedCopy(ProbeRole::kReference, transcript.GetHost().GetLocalTime());
    transcript.RunFor(20ms);
    FeedResponse(0ms);
    ASSERT_EQ(GetCapacity(), link_capacity);
  }
}

TEST_F(SharedLinkTest, OldLossesDoNotIncreaseTheSlowdown) {
  FeedOverload();
  for (int count = 0; count < 6; ++count)
    FeedCopy(ProbeRole::kReference, transcript.GetHost().GetLocalTime());
  for (int count = 0; count < 5; ++count) FeedResponse(0ms);
  const uint64_t capacity = GetCapacity();
  transcript.RunFor(500ms);
  FeedResponse(0ms);
  EXPECT_GT(GetCapacity(), capacity);
}

TEST_F(SharedLinkTest, WaitInTheSocketIsNoQueue) {
  SimulatedHost& host = transcript.GetHost();
  for (int count = 0; count < 6; ++count) {
    responder = 1 + count % 2;
    const Time sent_time = host.GetLocalTime();
    host.GetNode().NoteSocketDelay(sent_time, 0ms);
    FeedCopy(ProbeRole::kReference, sent_time);
    transcript.RunFor(10ms);
    host.GetNode().NoteSocketDelay(host.GetLocalTime(), 10ms);
    FeedCopy(ProbeRole::kResponse, sent_time);
  }
  EXPECT_EQ(GetCapacity(), link_capacity);
}

using BusyResponderTest = GatherTest;

TEST_F(BusyResponderTest, QueueAtItsOwnPortIsNoOverloadedUplink) {
  Start({.host_count = 4, .fabric = {.link_mbps = 1000}});
  cluster->SetConfiguredMbps(1, 20);
  cluster->GetFabric().SetImpairments(1, {.path_mbps = 20});
  reply_size = 1'500'000;
  const uint64_t link_capacity = GetLeadMetrics().ingress_capacity_bytes_per_second;
  const Observation& slow = Launch({.timeout = 1s, .shards = {{1}}}, 3);
  Observation& fast = Launch({.timeout = 1s, .shards = std::vector<ReplicaList>(40, {2})});
  while (!slow.HasEnded()) {
    cluster->RunFor(1ms);
    ASSERT_EQ(GetLeadMetrics().ingress_capacity_bytes_per_second, link_capacity);
  }
  ExpectComplete(fast);
}

}  // namespace
}  // namespace coflow
