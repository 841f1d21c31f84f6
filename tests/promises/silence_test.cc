// A host counts as silent only while it is, and only by the time in which its observer runs.
#include "core/scenario.h"

namespace coflow {
namespace {

using SilenceTest = ScenarioTest;

TEST_F(SilenceTest, EachOutageOfAReceiverIsAnnounced) {
  Coflow coflow = Create(0, {.timeout = 60s, .flows = MakeFanIn(4, 5, 1)});
  Open(coflow);
  const Log remote_watch = GetHost(6).Submit(WatchRequest{coflow.spec});
  const auto count_notices = [](const Log& watch) {
    return std::ranges::count_if(watch->replies, [](const NodeReply& reply) {
      return std::get<StatusUpdate>(reply).unreachable_host == 4;
    });
  };
  for (const int outage_count : {1, 2}) {
    cluster->RunFor(1s);
    GetHost(4).Pause();
    cluster->RunFor(7s);
    EXPECT_EQ(count_notices(coflow.watch), outage_count);
    EXPECT_EQ(count_notices(remote_watch), outage_count);
    GetHost(4).Resume();
    cluster->RunFor(1s);
    const Log status = GetHost(0).Submit(StatusRequest{coflow.spec});
    EXPECT_EQ(Finish(status).GetLast<StatusUpdate>()->unreachable_host, kUnknownHost);
  }
}

TEST_F(SilenceTest, OutageUntilTheDeadlineIsAnnouncedOnce) {
  Coflow coflow = Create(0, {.timeout = 20s, .flows = MakeFanIn(4, 5, 1)});
  Open(coflow);
  const Log watch = GetHost(6).Submit(WatchRequest{coflow.spec});
  DropFrames<DataFrame>(INT_MAX, [](const auto& frame) { return frame.offset > 500'000; });
  Send(coflow, coflow.flows[0], 1'000'000);
  cluster->RunFor(1s);
  GetHost(4).Kill();
  EXPECT_EQ(std::ranges::count_if(Finish(watch).replies,
                                  [](const NodeReply& reply) {
                                    const auto& update = std::get<StatusUpdate>(reply);
                                    return update.at_risk && update.unreachable_host == 4;
                                  }),
            1);
}

TEST_F(SilenceTest, ReceiverThatGaveUpOnTheLeadRecordsALateMiss) {
  Coflow coflow = Create(0, {.timeout = 500ms, .flows = MakeFanIn(4, 5, 2)});
  Open(coflow);
  Send(coflow, coflow.flows[0], 3000);
  cluster->RunFor(200ms);
  cluster->GetFabric().Partition({0}, PartitionDirection::kBoth, {4});
  cluster->RunFor(5s);
  DropFrames<StatusFrame>(INT_MAX, [](const auto& frame) { return frame.needs_ack; });
  cluster->GetFabric().HealPartitions();
  const Log status = GetHost(4).Submit(StatusRequest{coflow.spec});
  ASSERT_EQ(GetError(status), std::nullopt);
  ASSERT_EQ(status->GetLast<StatusUpdate>()->status, Status::kMissed);
  const Log read = GetHost(4).Submit(ReadRequest{coflow.spec});
  ASSERT_EQ(GetError(read), std::nullopt);
  EXPECT_EQ(read->GetLast<FlowData>()->status, Status::kMissed);
  EXPECT_THAT(read->GetLast<FlowData>()->missing_flows, testing::ElementsAre(1));
}

TEST_F(SilenceTest, EachOfTwoSilentReceiversIsNamedOnce) {
  Coflow coflow = Create(0, {.timeout = 60s, .flows = {{0, 4, 6}, {1, 5, 6}}});
  Open(coflow);
  cluster->RunFor(1s);
  for (const HostId host : {4, 5}) GetHost(host).Kill();
  cluster->RunFor(20s);
  std::vector<HostId> hosts;
  for (const NodeReply& reply : coflow.watch->replies)
    hosts.push_back(std::get<StatusUpdate>(reply).unreachable_host);
  std::erase(hosts, kUnknownHost);
  EXPECT_THAT(hosts, testing::UnorderedElementsAre(4, 5));
}

TEST_F(SilenceTest, HostThatLeftTheClusterFileIsNotCountedAsUnreachable) {
  Coflow coflow = Create(0, {.timeout = 3600s, .flows = {{0, 7, 6}}});
  Open(coflow);
  cluster->RunFor(1s);
  Finish(GetHost(0).Submit(CancelRequest{coflow.spec}));
  GetHost(7).SetDraining(true);
  cluster->RunFor(10s);
  GetHost(7).Kill();
  cluster->OmitMembers({7});
  Restart(0);
  cluster->RunFor(100s);
  EXPECT_EQ(GetHost(0).GetMetrics().unreachable_peers, 0U);
}

TEST_F(SilenceTest, PausedLeadDoesNotCallItselfSilent) {
  CoflowOptions options{.timeout = 2s, .flows = MakeFanIn(0, 1, 1)};
  options.finish_late = true;
  Coflow coflow = Create(0, options);
  Open(coflow);
  cluster->RunFor(1s);
  GetHost(0).Pause();
  cluster->RunFor(10s);
  GetHost(0).Resume();
  EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], 100)), std::nullopt);
  EXPECT_EQ(GetError(coflow.watch), std::nullopt);
}

TEST_F(SilenceTest, MissAfterAStallOfTheLeadIsNotUnknown) {
  Coflow coflow = Create(0, {.timeout = 100s, .flows = MakeFanIn(0, 1, 1)});
  Open(coflow);
  cluster->RunFor(99s);
  GetHost(0).Pause();
  cluster->RunFor(10s);
  GetHost(0).Resume();
  EXPECT_THAT(GetStatuses(coflow.watch), testing::Contains(Status::kMissed));
}

}  // namespace
}  // namespace coflow
