// What hosts report about themselves, and how the table of outliers spreads and expires.
#include "core/transcript.h"
#include "gather/gather_fixture.h"
#include "wire/frame_codec.h"

namespace coflow {
namespace {

class OutlierTableTest : public testing::Test {
 protected:
  static constexpr HostId kSubject = 9;

  void Feed(HostId peer, OutlierRecord record) {
    record.lifetime_ms = 600;
    transcript.Feed(peer, OutlierFrame{transcript.GetPeer(peer).GetLocalTime(), {record}});
  }
  uint64_t CountOutliers() { return transcript.GetHost().GetMetrics().known_outliers; }
  // The records that ride on a Pong.
  std::vector<OutlierRecord> ListSentRecords(HostId peer) {
    transcript.Feed(peer,
                    PingFrame{.nonce = 1, .sent_time = transcript.GetPeer(peer).GetLocalTime()});
    std::vector<OutlierRecord> records;
    for (const OutlierFrame& frame : transcript.ListFrames<OutlierFrame>(peer))
      records.insert(records.end(), frame.records.begin(), frame.records.end());
    return records;
  }

  Transcript transcript{{.host_count = 10,
                         .store_kind = StoreKind::kNone,
                         .labels = {{}, {}, {}, {}, {}, {"a"}, {"a"}, {"a"}, {"a"}}}};
};

TEST_F(OutlierTableTest, OnlyThreeLeadsMakeAnOutlierForOthers) {
  for (const HostId witness : {1, 1, 2, 1, 2}) {
    Feed(witness, {.host = kSubject, .witness = witness});
    transcript.RunFor(30ms);
    EXPECT_EQ(CountOutliers(), 0);
  }
  Feed(4, {.host = kSubject, .witness = 3});
  EXPECT_EQ(CountOutliers(), 1);
}

TEST_F(OutlierTableTest, LeadsOfOneRackCountOnce) {
  for (const HostId witness : {5, 6, 7, 8, 1})
    Feed(witness, {.host = kSubject, .witness = witness});
  EXPECT_EQ(CountOutliers(), 0);
  Feed(2, {.host = kSubject, .witness = 2});
  EXPECT_EQ(CountOutliers(), 1);
}

TEST_F(OutlierTableTest, WordOfAnOutlierDoesNotCount) {
  Feed(1, {.host = 1, .delay_ms = 20});
  for (const HostId witness : {1, 2, 3}) Feed(witness, {.host = kSubject, .witness = witness});
  EXPECT_EQ(CountOutliers(), 1);
}

TEST_F(OutlierTableTest, DelayedCopyDoesNotProlongAnEntry) {
  const OutlierFrame frame{transcript.GetPeer(1).GetLocalTime(),
                           {{.host = kSubject, .lifetime_ms = 600}}};
  for (int index = 0; index < 5; ++index) {
    transcript.Feed(1, frame);
    EXPECT_GE(ListSentRecords(2).at(0).age_ms, 110 * index);
    transcript.RunFor(110ms);
  }
  transcript.RunFor(100ms);
  transcript.Feed(1, frame);
  EXPECT_EQ(CountOutliers(), 0);
  EXPECT_THAT(ListSentRecords(2), testing::IsEmpty());
}

TEST_F(OutlierTableTest, ThirdOfTwoThousandHostsIsPassedOn) {
  constexpr HostId kZoneSize = 667;
  for (HostId host = 100; host < 100 + kZoneSize; ++host) Feed(1, {.host = host});
  std::set<HostId> hosts;
  for (int index = 0; index < 20; ++index) {
    for (const OutlierRecord& record : ListSentRecords(2 + index % 2)) hosts.insert(record.host);
  }
  EXPECT_EQ(hosts.size(), kZoneSize);
}

// The host reads every request at once, so only the leads can see that its link is slow.
class SilenceReportTest : public OutlierTableTest {
 protected:
  void FeedSilence(HostId lead) {
    transcript.Feed(lead, GatherStatusFrame{.gather = {.lead = lead},
                                            .status = Status::kMissed,
                                            .targets = {{0, 0}},
                                            .rival_time_us = 100,
                                            .silence_us = 30'000});
  }
  bool IsOutlier() { return transcript.GetHost().GetMetrics().is_outlier != 0; }
};

TEST_F(SilenceReportTest, OnlyLeadsInThreeRacksMakeTheHostReportItself) {
  for (int index = 0; index < 20; ++index) {
    for (const HostId lead : {5, 6, 7, 1}) FeedSilence(lead);
  }
  EXPECT_FALSE(IsOutlier());
  FeedSilence(2);
  EXPECT_TRUE(IsOutlier());
}

TEST_F(SilenceReportTest, EntryOfALastingTroubleLastsForSecondsAndThenExpires) {
  for (int index = 0; index < 200; ++index) {
    FeedSilence(1 + index % 3);
    transcript.RunFor(30ms);
  }
  transcript.RunFor(2s);
  EXPECT_GT(ListSentRecords(4).at(0).lifetime_ms, 3000);
  transcript.RunFor(2s);
  EXPECT_THAT(ListSentRecords(4), testing::IsEmpty());
}

class HostHealthTest : public GatherTest {
 protected:
  void CountOutlierFrames() {
    cluster->GetFabric().SetFilter([this](const SimulatedDatagram& datagram) {
      DecodeFrames(datagram.GetPlaintext(), [&]<typename Message>(const Message& /*frame*/) {
        outlier_frame_count += std::is_same_v<Message, OutlierFrame>;
      });
      return true;
    });
  }
  ServiceReport GetReport(HostId host) {
    cluster->GetHost(host).ConfirmPeers();  // It advances the clock of an idle node.
    return cluster->GetHost(host).GetNode().ListServices().at(0);
  }

  int outlier_frame_count = 0;
};

TEST_F(HostHealthTest, HealthyClusterSendsNoOutlierFrame) {
  Start({.host_count = 61, .fabric = {.link_mbps = 10'000}});
  CountOutlierFrames();
  for (int index = 0; index < 50; ++index)
    ExpectComplete(Launch({.timeout = 100ms, .shards = MakeShards(20, 3)}));
  EXPECT_EQ(outlier_frame_count, 0);
}

TEST_F(HostHealthTest, StalledServiceDeclinesOnlyCallsThatHaveAnotherReplica) {
  worker_count = 1;
  Start({.host_count = 4, .node = {.gather = {.hedge_share = 0, .hedge_burst_count = 0}}});
  handler = [&](HostId, const ServiceCall& call) {
    return Answer{MakeReply(call), call.coflow_id == 1 ? 500ms : 10ms};
  };
  ExpectComplete(Launch({.timeout = 1s, .shards = {{1}}}));
  Launch({.id = 1, .timeout = 1s, .shards = {{1}}}, 3);
  cluster->RunFor(100ms);
  EXPECT_TRUE(GetReport(1).is_stalled);
  for (int index = 0; index < 2; ++index)
    ExpectComplete(Launch({.timeout = 30ms, .shards = {{1, 2}}}));
  EXPECT_EQ(cluster->GetHost(1).GetMetrics().calls_declined, 1);
  EXPECT_TRUE(GetReport(1).is_outlier);
  ExpectComplete(Launch({.timeout = 1s, .shards = {{1}}}));
  cluster->RunFor(1s);
  EXPECT_FALSE(GetReport(1).is_stalled);
  EXPECT_FALSE(GetReport(1).is_outlier);
}

// K2210
TEST_F(HostHealthTest, LongCallThatOccupiesEveryWorkerMakesNoOutlier) {
  worker_count = 1;
  Start({.host_count = 3, .node = {.gather = {.hedge_share = 0, .hedge_burst_count = 0}}});
  handler = [&](HostId, const ServiceCall& call) {
    return Answer{MakeReply(call), call.coflow_id == 1 ? 40ms : 1ms};
  };
  GatherRequest request{.timeout = 200ms, .shards = {{1, 2}}};
  for (int index = 0; index < 20; ++index) ExpectComplete(Launch(request));
  calls.clear();
  Observation& long_gather = Launch({.id = 1, .timeout = 200ms, .shards = {{1, 2}}});
  cluster->RunFor(15ms);
  const HostId busy_host = calls.front().host;
  for (int index = 0; index < 4; ++index) ExpectComplete(Launch(request));
  EXPECT_FALSE(long_gather.HasEnded());
  EXPECT_FALSE(GetReport(busy_host).is_outlier);
  ExpectComplete(long_gather);
  EXPECT_EQ(calls.size(), 5);
  calls.clear();
  for (int index = 0; index < 4; ++index) ExpectComplete(Launch(request));
  EXPECT_EQ(std::ranges::count(calls, busy_host, &ReceivedCall::host), 2);
}

TEST_F(HostHealthTest, HostThatReadsItsSocketLateSaysSoAndRelaysNothing) {
  Start({.host_count = 65, .fabric = {.link_mbps = 10'000}});
  const GatherRequest request{.timeout = 200ms, .shards = MakeShards(64)};
  SimulatedHost& host = cluster->GetHost(1);
  uint64_t relayed_count = 0;
  for (int index = 0; index < 100; ++index) {
    if (index == 10) relayed_count = host.GetMetrics().requests_relayed;
    host.Pause();
    Observation& seen = Launch(request);
    cluster->RunFor(20ms);
    host.Resume();
    ExpectComplete(seen);
  }
  EXPECT_EQ(host.GetMetrics().is_outlier, 1);
  EXPECT_EQ(host.GetMetrics().requests_relayed, relayed_count);
  EXPECT_EQ(cluster->GetHost(64).GetMetrics().known_outliers, 1);
}

TEST_F(HostHealthTest, RelayThatCannotReachAHostIsAvoided) {
  Start({.host_count = 65, .fabric = {.link_mbps = 10'000}});
  cluster->GetFabric().Partition({1}, PartitionDirection::kBoth, {2, 3, 4});
  for (int index = 0; index < 300; ++index)
    ExpectComplete(Launch({.timeout = 100ms, .shards = MakeShards(64)}));
  EXPECT_THAT(GetLeadMetrics().requests_retried, testing::AllOf(testing::Ge(1), testing::Le(12)));
}

TEST_F(HostHealthTest, RelayThatCannotReachAHostStillRelaysToOthers) {
  Start({.host_count = 129, .fabric = {.link_mbps = 10'000}});
  cluster->GetFabric().Partition({1}, PartitionDirection::kBoth, {2, 3, 4});
  for (int index = 0; index < 100; ++index)
    ExpectComplete(Launch({.timeout = 100ms, .shards = MakeShards(64)}));
  ASSERT_GE(GetLeadMetrics().requests_retried, 1);
  const uint64_t relayed_count = cluster->GetHost(1).GetMetrics().requests_relayed;
  std::vector<ReplicaList> shards{{1}};
  for (HostId host = 66; host <= 128; ++host) shards.push_back({host});
  for (int index = 0; index < 100; ++index)
    ExpectComplete(Launch({.timeout = 100ms, .shards = shards}));
  EXPECT_GT(cluster->GetHost(1).GetMetrics().requests_relayed, relayed_count);
}

TEST_F(HostHealthTest, RestartedServiceStartsSlowly) {
  Start({.host_count = 3});
  cluster->GetHost(1).StopClient();
  cluster->RunFor(1ms);
  cluster->GetHost(1).StartClient();
  Serve(1);
  const auto count_calls = [&] {
    calls.clear();
    for (int index = 0; index < 100; ++index) {
      ExpectComplete(Launch({.timeout = 100ms, .shards = {{1, 2}}}));
      cluster->RunFor(4ms);
    }
    return std::ranges::count(calls, 1, &ReceivedCall::host);
  };
  EXPECT_LT(count_calls(), 10);
  count_calls();
  EXPECT_EQ(count_calls(), 50);
}

}  // namespace
}  // namespace coflow
