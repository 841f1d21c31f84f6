// A short coflow of many hosts sends few datagrams, also to a slow host, and recovers from losses.
// See journal/stored-flow-cost.md.
#include "core/scenario.h"

namespace coflow {
namespace {

class WideCoflowTest : public ScenarioTest {
 protected:
  static constexpr HostId kLeafCount = 100;
  static constexpr HostId kFirstLeaf = 8;
  static constexpr HostId kLastLeaf = kFirstLeaf + kLeafCount - 1;
  static constexpr HostId kShuffleReceiverCount = 3;
  static constexpr uint64_t kFlowSize = 1000;

  void SetUp() override {
    SimulatedClusterOptions options{.host_count = kFirstLeaf + kLeafCount,
                                    .fabric = {.link_mbps = 10'000, .port_buffer_bytes = 1 << 20}};
    options.node.initial_rtt = options.fabric.rtt = 4ms;
    options.store_kind = StoreKind::kTiming;
    options.disk.sync_latency = 2ms;
    Start(options);
    cluster->RunFor(1s);
  }
  template <typename Message>
  void RecordDatagrams(const std::function<bool(const SimulatedDatagram&)>& predicate = nullptr) {
    cluster->GetFabric().SetFilter([this, predicate](const SimulatedDatagram& datagram) {
      if (HasFrame<Message>(datagram) && (!predicate || predicate(datagram)))
        datagram_times.push_back(cluster->GetTime());
      return true;
    });
  }
  // Those of the witnesses do not count.
  void RecordDatagramsTo(HostId host) {
    cluster->GetFabric().SetFilter([this, host](const SimulatedDatagram& datagram) {
      if (datagram.destination == host && !HasFrame<WitnessWriteFrame>(datagram))
        datagram_times.push_back(cluster->GetTime());
      return true;
    });
  }
  Coflow CreateFanOut(Duration timeout = 200ms) {
    std::vector<ExpectedFlow> flows;
    for (HostId index = 0; index < kLeafCount; ++index)
      flows.push_back({index, static_cast<HostId>(kFirstLeaf + index), 0});
    return Create(0, {.timeout = timeout, .flows = flows});
  }
  static std::vector<ExpectedFlow> ListShuffleFlows() {
    std::vector<ExpectedFlow> flows;
    for (HostId receiver = 0; receiver < kShuffleReceiverCount; ++receiver) {
      for (const ExpectedFlow& flow : MakeFanIn(receiver, kFirstLeaf, kLeafCount))
        flows.push_back({flows.size(), receiver, flow.sender});
    }
    return flows;
  }
  Coflow CreateShuffle(Duration timeout = 200ms) {
    return Create(0, {.timeout = timeout, .flows = ListShuffleFlows()});
  }
  Coflow StartCoflow(Coflow coflow, HostId absent_sender = kUnknownHost) {
    Open(coflow);
    for (const ExpectedFlow& flow : coflow.flows) {
      if (flow.sender != absent_sender) Send(coflow, flow, kFlowSize);
    }
    return coflow;
  }
  void ExpectMiss(const Coflow& coflow) {
    EXPECT_EQ(GetStatuses(coflow.watch).back(), Status::kMissed);
    for (const Log& send : coflow.sends) EXPECT_EQ(GetError(send), ErrorCode::kMissed);
  }
  // No host serves it.
  void StartGather(HostId lead) {
    GetHost(lead).Submit(GatherRequest{.service = "search",
                                       .id = 1000,
                                       .deadline = GetHost(lead).GetLocalTime() + 20ms,
                                       .timeout = 20ms,
                                       .shards = {{kFirstLeaf - 1}},
                                       .requests = {MemoryPayload::Allocate(0)}});
  }

  std::vector<Time> datagram_times;
};

TEST_F(WideCoflowTest, ShuffleThatWaitsForASenderAcknowledgesNoOffer) {
  RecordDatagrams<ReceiptFrame>();
  GetHost(kLastLeaf).Pause();
  const Coflow coflow = StartCoflow(CreateShuffle());
  cluster->RunFor(120ms);
  EXPECT_THAT(datagram_times, testing::IsEmpty());
  GetHost(kLastLeaf).Resume();
  ExpectOnTime(coflow);
  EXPECT_EQ(cluster->SumMetrics().offers_retransmitted, 0);
}

TEST_F(WideCoflowTest, ReceiverRequestsAnOfferThatIsLostRepeatedly) {
  DropFrames<OfferFrame>(5, [](const OfferFrame& frame) { return frame.attempt.flow_id == 7; });
  ExpectOnTime(StartCoflow(CreateShuffle(400ms)));
  EXPECT_EQ(dropped_count, 5);
}

TEST_F(WideCoflowTest, ReceiversRequestTheOffersIfAllAreLost) {
  DropFrames<OfferFrame>(kShuffleReceiverCount * kLeafCount);
  ExpectOnTime(StartCoflow(CreateShuffle()));
}

// K2070 and K2072.
TEST_F(WideCoflowTest, ShuffleCompletesSoonAfterAnOutageOfOneHost) {
  for (const HostId host : {HostId{0}, HostId{1}, kFirstLeaf}) {
    for (const Duration outage : {60ms, 130ms, 240ms}) {
      cluster->GetFabric().Partition({host});
      const Coflow coflow = StartCoflow(CreateShuffle(400ms));
      cluster->RunFor(outage);
      cluster->GetFabric().HealPartitions();
      SCOPED_TRACE(testing::Message() << "host " << host << ", " << outage / 1ms << " ms");
      ExpectOnTime(coflow);
      cluster->RunFor(2s);
    }
  }
}

TEST_F(WideCoflowTest, FanOutCompletesSoonAfterAnOutageOfAReceiver) {
  for (const Duration outage : {60ms, 180ms, 300ms}) {
    cluster->GetFabric().Partition({kFirstLeaf});
    const Coflow coflow = StartCoflow(CreateFanOut(400ms));
    cluster->RunFor(outage);
    cluster->GetFabric().HealPartitions();
    ExpectOnTime(coflow);
    cluster->RunFor(2s);
  }
}

// K2071. One of these hosts has no other flow, and the other has listed ones.
TEST_F(WideCoflowTest, HostThatSendsInPlaceOfTheListedSenderRepeatsItsOffer) {
  for (const HostId sender : {HostId{kFirstLeaf - 1}, kLastLeaf}) {
    Coflow coflow = CreateShuffle();
    dropped_count = 0;
    DropFrames<OfferFrame>(1, [](const OfferFrame& frame) { return frame.attempt.flow_id == 7; });
    Open(coflow);
    for (ExpectedFlow flow : coflow.flows) {
      if (flow.id == 7) flow.sender = sender;
      Send(coflow, flow, kFlowSize);
    }
    ExpectOnTime(coflow);
    EXPECT_EQ(dropped_count, 1);
  }
}

// K2073. Only the response to its Offer tells an unlisted sender of a demotion.
TEST_F(WideCoflowTest, UnansweredOfferIsRepeatedAsOftenAsP3Requires) {
  std::vector<ExpectedFlow> flows = MakeFanIn(0, kFirstLeaf, kLeafCount);
  flows[0].sender = kUnknownHost;
  Coflow coflow = Create(0, {.timeout = 1s, .flows = flows});
  Open(coflow);
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    if (HasFrame<OfferFrame>(datagram)) datagram_times.push_back(cluster->GetTime());
    return !HasFrame<GrantFrame>(datagram) && !HasFrame<ReceiptFrame>(datagram);
  });
  Send(coflow, {0, 0, kFirstLeaf}, 200'000);
  cluster->RunFor(900ms);
  datagram_times.push_back(cluster->GetTime());
  for (size_t index = 1; index < datagram_times.size(); ++index)
    EXPECT_LT(datagram_times[index] - datagram_times[index - 1], 200ms);
}

// K2074.
TEST_F(WideCoflowTest, SendWhoseReceiptIsLostEndsSoonAfterTheDeadline) {
  DropFrames<ReceiptFrame>(1, [](const ReceiptFrame& frame) { return frame.outcome.IsSuccess(); });
  const Coflow coflow = StartCoflow(Create(0, {.timeout = 200ms, .flows = {{0, 1, 0}, {1, 2, 0}}}));
  ExpectOnTime(coflow);
  EXPECT_EQ(dropped_count, 1);
  EXPECT_LT(cluster->GetTime(), coflow.deadline + 150ms);
}

TEST_F(WideCoflowTest, SenderThatIsNotListedRepeatsItsOffer) {
  std::vector<ExpectedFlow> flows = ListShuffleFlows();
  flows[7].sender = kUnknownHost;
  Coflow coflow = Create(0, {.timeout = 200ms, .flows = flows});
  DropFrames<OfferFrame>(1, [](const OfferFrame& frame) { return frame.attempt.flow_id == 7; });
  Open(coflow);
  for (const ExpectedFlow& flow : ListShuffleFlows()) Send(coflow, flow, kFlowSize);
  ExpectOnTime(coflow);
  EXPECT_EQ(dropped_count, 1);
}

TEST_F(WideCoflowTest, OneDatagramTellsEachSenderOfAMissAndFreesItsCopies) {
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    if (datagram.destination >= kFirstLeaf &&
        (HasFrame<ReceiptFrame>(datagram) ||
         HasFrame<StatusFrame>(
             datagram, [](const StatusFrame& frame) { return frame.listed_flow_sum == 0; }))) {
      datagram_times.push_back(cluster->GetTime());
    }
    return true;
  });
  const Coflow coflow = StartCoflow(CreateShuffle(), /*absent_sender=*/kLastLeaf);
  ExpectMiss(coflow);
  EXPECT_LT(cluster->GetTime(), coflow.deadline + 10ms);
  EXPECT_EQ(cluster->SumMetrics().held_copies, 0);
  for (HostId receiver = 0; receiver < kShuffleReceiverCount; ++receiver) {
    EXPECT_EQ(ReadVerified(coflow, receiver, kFlowSize).size(), kLeafCount - 1);
    GetHost(receiver).Submit(ReleaseRequest{coflow.spec});
  }
  cluster->RunFor(2s);
  // The receivers also tell the absent sender of the demotion.
  EXPECT_LE(datagram_times.size(), kLeafCount + kShuffleReceiverCount);
}

TEST_F(WideCoflowTest, SendersAskForAMissWhoseAnnouncementIsLost) {
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    return datagram.destination < kFirstLeaf || !HasFrame<StatusFrame>(datagram);
  });
  const Coflow coflow = StartCoflow(CreateShuffle(), /*absent_sender=*/kLastLeaf);
  ExpectMiss(coflow);
  EXPECT_LT(cluster->GetTime(), coflow.deadline + 500ms);
  EXPECT_EQ(cluster->SumMetrics().held_copies, 0);
}

TEST_F(WideCoflowTest, SyncedReceiversOfAMissedFanOutSendNothingToTheLead) {
  GetHost(kLastLeaf).Pause();
  const Coflow coflow = StartCoflow(CreateFanOut());
  cluster->RunFor(150ms);
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    if (HasFrame<ReportFrame>(datagram) || HasFrame<ReceiptFrame>(datagram) ||
        HasFrame<StatusAckFrame>(datagram)) {
      datagram_times.push_back(cluster->GetTime());
    }
    return true;
  });
  ExpectMiss(coflow);
  for (HostId host = kFirstLeaf; host < kLastLeaf; ++host)
    GetHost(host).Submit(ReleaseRequest{coflow.spec});
  cluster->RunFor(2s);
  EXPECT_THAT(datagram_times, testing::IsEmpty());
  EXPECT_EQ(GetHost(0).GetMetrics().held_copies, 0);
}

TEST_F(WideCoflowTest, ReadOfAMissedFanOutNeedsNoSecondCommit) {
  GetHost(kLastLeaf).Pause();
  const Coflow coflow = StartCoflow(CreateFanOut(100ms));
  const Log read = GetHost(kFirstLeaf).Submit(ReadRequest{coflow.spec});
  cluster->RunFor(50ms);
  RecordDatagrams<WitnessWriteFrame>(
      [](const SimulatedDatagram& datagram) { return datagram.source == kFirstLeaf; });
  const auto* data = Finish(read).GetLast<FlowData>();
  ASSERT_NE(data, nullptr);
  EXPECT_EQ(data->status, Status::kMissed);
  EXPECT_EQ(data->flows.size(), 1);
  EXPECT_THAT(datagram_times, testing::IsEmpty());
}

TEST_F(WideCoflowTest, LeadOfAFanOutRecoversALostReport) {
  DropFrames<ReportFrame>(3,
                          [](const ReportFrame& frame) { return frame.state.synced_flow_count; });
  ExpectOnTime(StartCoflow(CreateFanOut(100ms)));
  EXPECT_EQ(dropped_count, 3);
}

TEST_F(WideCoflowTest, ReceiverRepeatsAReportThatFollowsItsAcknowledgement) {
  GetHost(kFirstLeaf).GetDisk().SetOptions({.sync_latency = 50ms});
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    return datagram.source != kFirstLeaf || !HasFrame<ReportFrame>(datagram) || dropped_count++ > 0;
  });
  ExpectOnTime(StartCoflow(CreateFanOut()));
}

TEST_F(WideCoflowTest, PausedReceiverOfAShuffleGetsFewDatagramsFromEachSender) {
  GetHost(1).Pause();
  RecordDatagramsTo(1);
  const Coflow coflow = StartCoflow(CreateShuffle());
  cluster->RunFor(1s);
  EXPECT_LT(datagram_times.size(), 3 * kLeafCount / 2);
  ExpectMiss(coflow);
}

TEST_F(WideCoflowTest, PausedLeadOfAFanOutGetsFewDatagramsFromEachReceiver) {
  const Coflow coflow = StartCoflow(CreateFanOut());
  cluster->RunFor(6ms);
  GetHost(0).Pause();
  RecordDatagramsTo(0);
  cluster->RunFor(250ms);
  EXPECT_LT(datagram_times.size(), 3 * kLeafCount / 2);
  GetHost(0).Resume();
  Finish(coflow.watch);
}

TEST_F(WideCoflowTest, MissIsNotRepeatedToAPausedReceiverAtTheRateOfADemotion) {
  GetHost(kLastLeaf).Pause();
  const Coflow coflow = StartCoflow(CreateFanOut());
  ExpectMiss(coflow);
  RecordDatagrams<PingFrame>([](const SimulatedDatagram& datagram) {
    return datagram.source == 0 && datagram.destination == kLastLeaf;
  });
  cluster->RunFor(2s);
  EXPECT_LE(datagram_times.size(), 2);
}

TEST_F(WideCoflowTest, ReceiptsLeaveSlowlyWhileTheReceiverHasGathers) {
  StartGather(0);
  RecordDatagrams<ReceiptFrame>(
      [](const SimulatedDatagram& datagram) { return datagram.source == 0; });
  ExpectOnTime(StartCoflow(CreateShuffle()));
  ASSERT_EQ(datagram_times.size(), kLeafCount);
  constexpr size_t kBatchSize = 16;
  for (size_t index = 0; index + 2 * kBatchSize < datagram_times.size(); ++index)
    ASSERT_GE(datagram_times[index + 2 * kBatchSize] - datagram_times[index], 3ms);
}

TEST_F(WideCoflowTest, ReceiverOfAFanOutWithGathersReportsTheSuccessWithTheRelease) {
  StartGather(kFirstLeaf);
  RecordDatagrams<ReceiptFrame>([](const SimulatedDatagram& datagram) {
    return datagram.source == kFirstLeaf && !HasFrame<ReportFrame>(datagram);
  });
  const Coflow coflow = StartCoflow(CreateFanOut());
  Finish(GetHost(kFirstLeaf).Submit(ReadRequest{coflow.spec}));
  GetHost(kFirstLeaf).Submit(ReleaseRequest{.spec = coflow.spec, .force_sync = true});
  ExpectOnTime(coflow);
  cluster->RunFor(2s);
  EXPECT_EQ(datagram_times.size(), 1);
}

}  // namespace
}  // namespace coflow
