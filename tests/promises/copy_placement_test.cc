// The two copies of a flow are in different racks.
#include <fmt/format.h>

#include "core/scenario.h"

namespace coflow {
namespace {

class CopyPlacementTest : public ScenarioTest {
 protected:
  static constexpr HostId kRackSize = 4;
  static constexpr uint64_t kSmallBytes = 3000;
  static constexpr uint64_t kBlobBytes = 400'000;

  void SetUp() override {}
  // Consecutive hosts share a rack. Host 0 receives.
  static std::vector<HostLabels> MakeLabels(size_t rack_count) {
    std::vector<HostLabels> labels;
    labels.reserve(rack_count * kRackSize);
    for (size_t host = 0; host < rack_count * kRackSize; ++host)
      labels.push_back({fmt::format("rack{}", host / kRackSize)});
    return labels;
  }
  void StartRacks(size_t rack_count, bool has_labels = true) {
    SimulatedClusterOptions options{.host_count = rack_count * kRackSize};
    if (has_labels) options.labels = MakeLabels(rack_count);
    Start(std::move(options));
    cluster->RunFor(1s);
  }
  Coflow StoreFlows(HostId lead, std::vector<ExpectedFlow> flows, uint64_t size,
                    Duration timeout = 20s) {
    Coflow coflow = Launch(lead, {.timeout = timeout, .flows = std::move(flows)}, size);
    ExpectOnTime(coflow);
    return coflow;
  }
  // Of the running hosts.
  std::vector<uint64_t> CountCopiesByRack() {
    std::vector<uint64_t> counts(cluster->GetOptions().host_count / kRackSize);
    for (size_t host = 0; host < cluster->GetOptions().host_count; ++host)
      counts[host / kRackSize] += GetHost(static_cast<HostId>(host)).GetMetrics().held_copies;
    return counts;
  }
  void LoseHost(HostId host) {
    GetHost(host).Kill();
    GetHost(host).GetFileSystem().Wipe();
  }
  void ExpectFlowsAfterRackLoss(const Coflow& coflow, uint64_t size) {
    EXPECT_EQ(CountCopiesByRack()[0], 0);
    EXPECT_EQ(cluster->SumMetrics().rack_exposed_flows, 0);
    for (HostId host = 0; host < kRackSize; ++host) LoseHost(host);
    for (HostId host = 0; host < kRackSize; ++host) ASSERT_TRUE(GetHost(host).Start());
    EXPECT_EQ(ReadVerified(coflow, 0, size).size(), coflow.flows.size());
  }
};

TEST_F(CopyPlacementTest, FlowsWithinARackAreCopiedToAnother) {
  for (const auto& [lead, size, timeout] :
       {std::tuple<HostId, uint64_t, Duration>{0, kSmallBytes, 100ms},
        {1, kBlobBytes, 20s},
        {5, kSmallBytes, 20s}}) {
    StartRacks(4);
    // The Sends must succeed long before the deadline, although their hosts are no holders.
    const Coflow coflow = StoreFlows(lead, MakeFanIn(0, 0, kRackSize), size, timeout);
    for (const Log& send : coflow.sends) EXPECT_LT(send->times.back(), coflow.deadline);
    EXPECT_EQ(CountCopiesByRack()[0], 0);
    EXPECT_EQ(cluster->SumMetrics().held_copies, kRackSize);
    ExpectFlowsAfterRackLoss(coflow, size);
    EXPECT_EQ(GetError(GetHost(0).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
    EXPECT_TRUE(cluster->RunUntil([&] { return cluster->SumMetrics().held_copies == 0; }));
  }
}

TEST_F(CopyPlacementTest, TheCopiesOfAShuffleAreSpreadOverItsSenders) {
  constexpr HostId kHostCount = 4 * kRackSize;
  StartRacks(4);
  std::vector<ExpectedFlow> flows;
  for (HostId sender = 0; sender < kHostCount; ++sender) {
    for (HostId receiver = 0; receiver < kHostCount; ++receiver) {
      if (sender != receiver) flows.push_back({flows.size(), receiver, sender});
    }
  }
  StoreFlows(0, flows, kSmallBytes);
  EXPECT_EQ(cluster->SumMetrics().held_copies, flows.size());
  for (HostId host = 0; host < kHostCount; ++host)
    EXPECT_LT(GetHost(host).GetMetrics().held_copies, 3 * kHostCount / 2) << host;
}

TEST_F(CopyPlacementTest, HostsWithDifferentLabelsStillKeepTheRule) {
  StartRacks(4, /*has_labels=*/false);
  Membership labelled = GetHost(0).GetMembership();
  labelled.domains = FailureDomains(MakeLabels(4));
  for (const HostId host : {0, 5})
    GetHost(host).GetNode().SetMembership(GetHost(host).GetLocalTime(),
                                          std::make_shared<Membership>(labelled));
  // Host 1 makes a copy that does not count, and host 5 makes none although it is the holder.
  const Coflow coflow = StoreFlows(8, {{0, 0, 1}, {1, 4, 5}}, kSmallBytes);
  for (const Log& send : coflow.sends) EXPECT_LT(send->times.back(), coflow.deadline - 19s);
  EXPECT_EQ(GetHost(1).GetMetrics().held_copies, 1);
  EXPECT_GE(GetHost(5).GetMetrics().held_copies, 1);
  EXPECT_EQ(cluster->SumMetrics().held_copies, 3);

  cluster->SetLabels(MakeLabels(4));
  cluster->RunFor(15s);
  EXPECT_EQ(GetHost(1).GetMetrics().held_copies, 0);
  EXPECT_EQ(cluster->SumMetrics().held_copies, 2);
}

TEST_F(CopyPlacementTest, NewLabelsMoveTheCopiesAFewAtATime) {
  constexpr size_t kFlowCount = 120;
  StartRacks(4, /*has_labels=*/false);
  std::vector<ExpectedFlow> flows;
  flows.reserve(kFlowCount);
  for (size_t id = 0; id < kFlowCount; ++id)
    flows.push_back({id, 0, static_cast<HostId>(1 + id % 3)});
  const Coflow coflow = StoreFlows(8, flows, kSmallBytes);
  cluster->SetLabels(MakeLabels(4));
  EXPECT_EQ(GetHost(0).GetMetrics().rack_exposed_flows, kFlowCount);
  EXPECT_TRUE(cluster->RunUntil([&] {
    const uint64_t copy_count = cluster->SumMetrics().held_copies;
    EXPECT_GE(copy_count, kFlowCount);
    EXPECT_LE(copy_count, kFlowCount + 3 * 4);
    return CountCopiesByRack()[0] == 0;
  }));
  cluster->RunFor(15s);
  EXPECT_EQ(cluster->SumMetrics().orphaned_flows, 0);
  ExpectFlowsAfterRackLoss(coflow, kSmallBytes);
}

// The moves take the receiver's egress port for seconds.
TEST_F(CopyPlacementTest, TheMovesCostNoQuery) {
  constexpr size_t kFlowCount = 24;
  constexpr uint64_t kLargeBytes = 1'500'000;
  Start({.host_count = size_t{4} * kRackSize, .fabric = {.link_mbps = 100}});
  std::vector<ExpectedFlow> flows;
  flows.reserve(kFlowCount);
  for (size_t id = 0; id < kFlowCount; ++id)
    flows.push_back({id, 0, static_cast<HostId>(1 + id % 3)});
  StoreFlows(8, flows, kLargeBytes);
  cluster->SetLabels(MakeLabels(4));
  std::vector<Coflow> queries;
  while (cluster->SumMetrics().copies_rebuilt < kFlowCount) {
    ASSERT_LT(queries.size(), 2000);
    // Host 0 receives one query, and sends a flow of another.
    queries.push_back(Launch(0, {.timeout = 50ms, .flows = MakeFanIn(0, 1, 8)}, kSmallBytes));
    queries.push_back(Launch(5, {.timeout = 50ms, .flows = MakeFanIn(5, 0, 4)}, kSmallBytes));
    cluster->RunFor(40ms);
  }
  for (const Coflow& query : queries) ExpectOnTime(query);
  EXPECT_GT(queries.size(), 100);
}

TEST_F(CopyPlacementTest, AMisplacedCopyStaysUntilItsSuccessorIsCommitted) {
  StartRacks(4, /*has_labels=*/false);
  const Coflow coflow = StoreFlows(8, {{0, 0, 1}}, kSmallBytes);
  cluster->RunFor(5s);
  DropFrames<WitnessAckFrame>(INT_MAX);
  cluster->SetLabels(MakeLabels(4));
  cluster->RunFor(3s);
  EXPECT_EQ(cluster->SumMetrics().held_copies, 2);
  cluster->GetFabric().SetFilter(nullptr);
  EXPECT_TRUE(cluster->RunUntil([&] { return CountCopiesByRack()[0] == 0; }));
  cluster->RunFor(15s);
  ExpectFlowsAfterRackLoss(coflow, kSmallBytes);
}

TEST_F(CopyPlacementTest, RepairsAndDrainsChooseOtherRacks) {
  constexpr size_t kFlowCount = 40;
  StartRacks(3);
  std::vector<ExpectedFlow> flows;
  flows.reserve(kFlowCount);
  for (size_t id = 0; id < kFlowCount; ++id)
    flows.push_back({id, 0, static_cast<HostId>(4 + id % 2)});
  StoreFlows(8, flows, kSmallBytes);
  const auto run_until = [&](const std::function<bool()>& condition) {
    return cluster->RunUntil([&] {
      EXPECT_EQ(CountCopiesByRack()[0], 0);
      return condition() && cluster->SumMetrics().held_copies == kFlowCount;
    });
  };
  LoseHost(4);
  EXPECT_TRUE(run_until([] { return true; }));
  for (const HostId host : {5, 6, 7}) GetHost(host).SetDraining(true);
  EXPECT_TRUE(run_until([&] { return CountCopiesByRack()[1] == 0; }));
}

TEST_F(CopyPlacementTest, TheMirrorOfALostReceiverIsInAnotherRackThanItsHolder) {
  constexpr size_t kFlowCount = 40;
  StartRacks(3);
  std::vector<ExpectedFlow> flows(kFlowCount, {0, 0, 4});
  for (size_t id = 0; id < kFlowCount; ++id) flows[id].id = id;
  StoreFlows(8, flows, kSmallBytes);
  LoseHost(0);
  cluster->RunFor(30s);
  EXPECT_EQ(CountCopiesByRack()[1], kFlowCount);
  EXPECT_EQ(cluster->SumMetrics().held_copies, 2 * kFlowCount);
}

TEST_F(CopyPlacementTest, OneRackWithDataDirectoriesKeepsBothCopies) {
  for (const size_t rack_count : {1, 2}) {
    Start({.host_count = rack_count * kRackSize, .labels = MakeLabels(rack_count)});
    for (size_t id = kRackSize; id < rack_count * kRackSize; ++id) {
      GetHost(static_cast<HostId>(id)).SetStoreKind(StoreKind::kNone);
      Restart(static_cast<HostId>(id));
    }
    cluster->RunFor(1s);
    StoreFlows(0, MakeFanIn(0, 0, kRackSize), kSmallBytes, 100ms);
    cluster->RunFor(20s);
    EXPECT_EQ(cluster->SumMetrics().held_copies, kRackSize);
    EXPECT_EQ(cluster->SumMetrics().copies_rebuilt, 0);
    EXPECT_EQ(GetHost(0).GetMetrics().rack_exposed_flows, kRackSize);
  }
}

TEST_F(CopyPlacementTest, FlowsAreExposedWhileOneOfTwoRacksHasTheQuorum) {
  StartRacks(2);
  StoreFlows(0, {{0, 0, 1}}, kSmallBytes);
  EXPECT_THAT(CountCopiesByRack(), testing::ElementsAre(0, 1));
  EXPECT_EQ(GetHost(0).GetMetrics().rack_exposed_flows, 1);
}

TEST_F(CopyPlacementTest, NoFlowIsAcknowledgedInOneRackBecauseTheOthersAreFull) {
  Start({.host_count = size_t{2} * kRackSize,
         .node = {.storage_quota_bytes = 9 * kBlobBytes / 2, .user_quota_share = 1},
         .labels = MakeLabels(2)});
  cluster->RunFor(1s);
  for (HostId sender = kRackSize; sender < 2 * kRackSize; ++sender) {
    for (const HostId receiver : {1, 2, 3}) StoreFlows(0, {{0, receiver, sender}}, kBlobBytes);
  }
  const Coflow coflow = Launch(0, {.timeout = 20s, .flows = {{0, 0, 1}}}, 2 * kBlobBytes);
  EXPECT_EQ(GetError(coflow.sends[0]), ErrorCode::kMissed);
  EXPECT_EQ(Finish(coflow.watch).GetLast<StatusUpdate>()->miss_reason, MissReason::kRefused);
}

class UnusedCopyTest : public CopyPlacementTest {
 protected:
  // Host 0 stores two flows of a coflow whose third is never sent, and is lost.
  Coflow LoseReceiverOfRunningCoflow() {
    StartRacks(4);
    Coflow coflow = Create(8, {.timeout = 30s, .flows = {{0, 0, 1}, {1, 0, 5}, {2, 0, 6}}});
    Open(coflow);
    Send(coflow, coflow.flows[0], kSmallBytes);
    Send(coflow, coflow.flows[1], kSmallBytes);
    cluster->RunFor(1s);
    GetHost(0).Kill();
    cluster->RunFor(20s);
    EXPECT_EQ(cluster->SumMetrics().held_copies, 4);
    return coflow;
  }
};

TEST_F(UnusedCopyTest, AMissFreesTheHoldersAndTheMirrorsWhileTheReceiverIsDown) {
  const Coflow coflow = LoseReceiverOfRunningCoflow();
  EXPECT_EQ(GetError(coflow.sends[0]), ErrorCode::kMissed);
  cluster->RunFor(5s);
  EXPECT_EQ(cluster->SumMetrics().held_copies, 0);
}

TEST_F(UnusedCopyTest, AMoveFreesThemToo) {
  Coflow coflow = LoseReceiverOfRunningCoflow();
  EXPECT_EQ(GetError(GetHost(8).Submit(MoveRequest{coflow.spec, 0, 12})), std::nullopt);
  cluster->RunFor(5s);
  EXPECT_EQ(cluster->SumMetrics().held_copies, 0);
}

TEST_F(UnusedCopyTest, PartnersDoNotMirrorErasedCopiesBackToEachOther) {
  StartRacks(2);
  std::vector<Coflow> coflows;
  for (int count = 0; count < 12; ++count) {
    Coflow& coflow = coflows.emplace_back(Create(4, {.timeout = 60s, .flows = MakeFanIn(0, 0, 4)}));
    Open(coflow);
    for (const ExpectedFlow& flow : std::span(coflow.flows).first(3))
      Send(coflow, flow, kSmallBytes);
  }
  cluster->RunFor(2s);
  LoseHost(0);
  for (const Coflow& coflow : coflows) GetHost(4).Submit(CancelRequest{coflow.spec});
  cluster->RunFor(15s);
  const uint64_t rebuilt_count = cluster->SumMetrics().copies_rebuilt;
  EXPECT_EQ(cluster->SumMetrics().held_copies, 0);
  cluster->RunFor(15s);
  EXPECT_EQ(cluster->SumMetrics().copies_rebuilt, rebuilt_count);
}

TEST_F(UnusedCopyTest, TheMissOfARestartedLeadIsNoEvidence) {
  const Coflow coflow = LoseReceiverOfRunningCoflow();
  Restart(8);
  EXPECT_EQ(GetError(coflow.sends[1]), ErrorCode::kMissed);
  cluster->RunFor(10s);
  EXPECT_GE(cluster->SumMetrics().held_copies, 3);
  ASSERT_TRUE(GetHost(0).Start());
  EXPECT_TRUE(cluster->RunUntil([&] { return cluster->SumMetrics().held_copies == 0; }, 200s));
}

TEST_F(UnusedCopyTest, TheCopiesOfASuccessStayAndCauseNoFurtherQueries) {
  StartRacks(4);
  const Coflow coflow = StoreFlows(8, {{0, 0, 1}, {1, 0, 5}}, kSmallBytes);
  LoseHost(0);
  cluster->RunFor(20s);
  DropFrames<ReportFrame>(INT_MAX);
  cluster->RunFor(120s);
  EXPECT_EQ(dropped_count, 0);
  EXPECT_EQ(cluster->SumMetrics().held_copies, 4);
  cluster->GetFabric().SetFilter(nullptr);
  ASSERT_TRUE(GetHost(0).Start());
  EXPECT_EQ(ReadVerified(coflow, 0, kSmallBytes).size(), 2);
}

TEST_F(CopyPlacementTest, ForwardedCopyResumesAfterItsReceiversRestart) {
  constexpr uint64_t kFlowBytes = 24 << 20;
  for (const Duration downtime : {0s, 12s, 27s}) {
    StartRacks(4);
    // The other senders are the candidates for the holder.
    std::vector<ExpectedFlow> flows = MakeFanIn(0, 4, 12);
    flows.insert(flows.begin(), {12, 0, 1});
    Coflow coflow = Create(2, {.timeout = 120s, .flows = flows});
    Open(coflow);
    for (const ExpectedFlow& flow : flows) Send(coflow, flow, flow.id == 12 ? kFlowBytes : 1);
    const auto count_forwarded_bytes = [&] {
      uint64_t byte_count = 0;
      for (HostId host = kRackSize; host < 4 * kRackSize; ++host)
        byte_count += GetHost(host).GetMetrics().payload_bytes_received;
      return byte_count;
    };
    while (count_forwarded_bytes() < kFlowBytes * 3 / 4) cluster->RunFor(1ms);
    GetHost(0).Kill();
    cluster->RunFor(downtime);
    ASSERT_TRUE(GetHost(0).Start());
    for (const Log& send : coflow.sends) EXPECT_EQ(GetError(send), std::nullopt);
    EXPECT_LT(count_forwarded_bytes(), kFlowBytes * 5 / 4) << downtime.count();
    Restart(0, /*wipe_disk=*/true);
    EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), std::nullopt);
  }
}

// K1941.
TEST_F(CopyPlacementTest, UnfinishedCopyOfALostReceiverFreesItsQuota) {
  constexpr uint64_t kFlowBytes = 9 << 20;
  for (const bool is_removed : {false, true}) {
    SCOPED_TRACE(is_removed);
    SimulatedClusterOptions options{.host_count = 5};
    options.node.storage_quota_bytes = kFlowBytes * 5 / 2;
    Start(std::move(options));
    Launch(1, {.timeout = 1h, .flows = {{0, 0, 0}}}, kFlowBytes);
    ASSERT_TRUE(cluster->RunUntil(
        [&] { return GetHost(1).GetMetrics().payload_bytes_received > kFlowBytes / 10; }));
    GetHost(0).Kill();
    if (is_removed) cluster->SetMembers({0}, /*is_member=*/false);
    cluster->RunFor(is_removed ? 11s : NodeOptions().host_loss_timeout + 1s);
    const Coflow coflow = Launch(1, {.timeout = 20s, .flows = {{0, 2, 1}}}, kFlowBytes);
    EXPECT_EQ(GetError(coflow.sends[0]), std::nullopt);
  }
}

}  // namespace
}  // namespace coflow
