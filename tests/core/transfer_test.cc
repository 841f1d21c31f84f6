#include "core/scenario.h"
#include "sim/frame_format.h"

namespace coflow {
namespace {

using testing::ElementsAre;
using testing::SizeIs;
using TransferTest = ScenarioTest;

TEST_F(TransferTest, FanInOfEachSizeCompletes) {
  for (const uint64_t size : {0, 1, 1400, 1426, 1427, 70'000, 1'048'576, 1'048'577}) {
    const Coflow coflow = Launch(0, {.timeout = 900ms, .flows = MakeFanIn(0, 1, 3)}, size);
    ExpectOnTime(coflow);
    EXPECT_THAT(ReadVerified(coflow, 0, size), ElementsAre(0, 1, 2));
  }
}

TEST_F(TransferTest, EveryShapeCompletes) {
  std::vector<ExpectedFlow> all_to_all;
  for (HostId index = 0; index < 16; ++index) {
    all_to_all.push_back({index, static_cast<HostId>(index / 4), static_cast<HostId>(index % 4)});
  }
  const std::vector<std::vector<ExpectedFlow>> shapes{
      {{0, 1, 0}, {1, 2, 0}, {2, 3, 0}}, {{0, 1, 2}, {1, 3, 4}}, all_to_all, {}};
  for (const auto& flows : shapes) {
    const Coflow coflow = Launch(0, {.timeout = 200ms, .flows = flows}, 9000);
    ExpectOnTime(coflow);
    size_t count = 0;
    for (HostId host = 0; host < 5; ++host) count += ReadVerified(coflow, host, 9000).size();
    EXPECT_EQ(count, flows.size());
  }
}

TEST_F(TransferTest, SendMayPrecedeOpen) {
  Coflow coflow = Create(0, {.timeout = 900ms, .flows = MakeFanIn(1, 2, 3)});
  for (const ExpectedFlow& flow : coflow.flows) Send(coflow, flow, 5000);
  cluster->RunFor(500ms);
  Open(coflow);
  ExpectOnTime(coflow);
}

TEST_F(TransferTest, OpenAfterTheDeadlineMisses) {
  Coflow coflow = Create(0, {.timeout = 20ms, .flows = MakeFanIn(0, 1, 1)});
  Send(coflow, coflow.flows[0], 100);
  cluster->RunFor(21ms);
  Open(coflow);
  EXPECT_EQ(GetStatuses(coflow.watch).back(), Status::kMissed);
  EXPECT_EQ(GetError(coflow.sends[0]), ErrorCode::kMissed);
}

TEST_F(TransferTest, MissNamesLateFlowsAndKeepsPartialResults) {
  Coflow coflow = Create(0, {.timeout = 50ms, .flows = MakeFanIn(0, 1, 3)});
  Open(coflow);
  Send(coflow, coflow.flows[0], 3000);
  Send(coflow, coflow.flows[2], 3000);
  EXPECT_THAT(GetStatuses(coflow.watch), ElementsAre(Status::kDemoted, Status::kMissed));
  EXPECT_LT(coflow.watch->times.front(), coflow.deadline);
  EXPECT_THAT(coflow.watch->GetLast<StatusUpdate>()->late_flows, ElementsAre(coflow.flows[1]));
  EXPECT_THAT(ReadVerified(coflow, 0, 3000), ElementsAre(0, 2));
  EXPECT_EQ(GetError(coflow.sends[0]), ErrorCode::kMissed);
}

TEST_F(TransferTest, ReceiverDemotesTheLargeCoflowToSaveTwoSmallOnes) {
  const Coflow large = Launch(0, {.timeout = 100ms, .flows = MakeFanIn(0, 1, 7)}, 140'000);
  const Coflow first = Launch(0, {.timeout = 105ms, .flows = MakeFanIn(0, 1, 7)}, 60'000);
  const Coflow second = Launch(0, {.timeout = 110ms, .flows = MakeFanIn(0, 1, 7)}, 60'000);
  ExpectOnTime(first);
  ExpectOnTime(second);
  EXPECT_THAT(GetStatuses(large.watch), ElementsAre(Status::kDemoted, Status::kMissed));
  EXPECT_LT(large.watch->times.front(), large.deadline - 80ms);
}

TEST_F(TransferTest, WeightChoosesTheVictim) {
  const Coflow heavy =
      Launch(0, {.timeout = 100ms, .weight = 10, .flows = MakeFanIn(0, 1, 7)}, 140'000);
  const Coflow light = Launch(0, {.timeout = 101ms, .flows = MakeFanIn(0, 1, 7)}, 60'000);
  ExpectOnTime(heavy);
  EXPECT_EQ(GetStatuses(light.watch).front(), Status::kDemoted);
}

TEST_F(TransferTest, OverloadedSenderProposesTheDemotion) {
  const Coflow large = Launch(1, {.timeout = 100ms, .flows = MakeFanIn(1, 0, 1)}, 900'000);
  const Coflow small = Launch(2, {.timeout = 101ms, .flows = MakeFanIn(2, 0, 1)}, 500'000);
  ExpectOnTime(small);
  const Log list = GetHost(1).Submit(ListRequest{{large.spec.id}});
  const auto cause = Finish(list).GetLast<ReportList>()->reports.at(0).demotion_cause;
  ASSERT_TRUE(cause);
  EXPECT_EQ(cause->host, 0);
  EXPECT_EQ(cause->side, PortSide::kEgress);
  EXPECT_THAT(cause->competitors, ElementsAre(small.spec.id));
}

TEST_F(TransferTest, LateShuffleFinishesAndStaysMissed) {
  const Coflow coflow =
      Launch(0, {.timeout = 20ms, .finish_late = true, .flows = MakeFanIn(1, 2, 2)}, 2'000'000);
  EXPECT_EQ(GetStatuses(coflow.watch).back(), Status::kMissed);
  EXPECT_TRUE(coflow.watch->GetLast<StatusUpdate>()->finished_late);
  EXPECT_EQ(GetError(coflow.sends[0]), std::nullopt);
  EXPECT_THAT(ReadVerified(coflow, 1, 2'000'000), SizeIs(2));
}

TEST_F(TransferTest, CancelFromASenderEndsTheCoflow) {
  const Coflow coflow = Launch(0, {.timeout = 60s, .flows = MakeFanIn(0, 1, 2)}, 50'000'000);
  cluster->RunFor(50ms);
  const Log cancel = GetHost(1).Submit(CancelRequest{coflow.spec});
  EXPECT_EQ(Finish(cancel).GetLast<StatusUpdate>()->miss_reason, MissReason::kCancelled);
  EXPECT_EQ(GetError(coflow.sends[1]), ErrorCode::kMissed);
}

TEST_F(TransferTest, OneAttemptIsAcceptedAndItsDuplicateSucceeds) {
  Coflow coflow = Create(0, {.timeout = 100ms, .flows = MakeFanIn(0, 1, 2)});
  Open(coflow);
  Send(coflow, coflow.flows[0], 20'000);
  cluster->RunFor(1ms);
  const Log other =
      GetHost(5).Submit(MakeSendRequest(coflow.spec, 0, {.phase = 5, .size = 20'000}));
  const Log stray = GetHost(5).Submit(MakeSendRequest(coflow.spec, 99, {.size = 10}));
  Send(coflow, {0, 0, 6}, 20'000);
  Send(coflow, coflow.flows[1], 20'000);
  ExpectOnTime(coflow);
  EXPECT_EQ(GetError(other), ErrorCode::kConflict);
  EXPECT_EQ(GetError(stray), ErrorCode::kInvalidArgument);
  EXPECT_THAT(ReadVerified(coflow, 0, 20'000), ElementsAre(0, 1));
}

TEST_F(TransferTest, BytesThatDoNotMatchTheChecksumAreNeverDelivered) {
  Coflow coflow = Create(0, {.timeout = 100ms, .flows = MakeFanIn(0, 1, 1)});
  Open(coflow);
  SendRequest request = MakeSendRequest(coflow.spec, 0, {.size = 5000});
  ++request.checksum;
  EXPECT_EQ(GetError(GetHost(1).Submit(request)), ErrorCode::kDataLoss);
  EXPECT_EQ(GetStatuses(coflow.watch).back(), Status::kMissed);
}

// K1101. The sender's own copy shows that the source has changed.
TEST_F(TransferTest, LargeSourceThatDoesNotMatchTheChecksumIsSentOnlyOnce) {
  Coflow coflow = Create(0, {.timeout = 60s, .flows = MakeFanIn(0, 1, 1)});
  Open(coflow);
  SendRequest request = MakeSendRequest(coflow.spec, 0, {.size = 3'000'000});
  ++request.checksum;
  EXPECT_EQ(GetError(GetHost(1).Submit(request)), ErrorCode::kDataLoss);
  EXPECT_EQ(GetHost(0).GetMetrics().checksum_failures, 1U);
  EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], 3'000'000)), std::nullopt);
  EXPECT_THAT(ReadVerified(coflow, 0, 3'000'000), SizeIs(1));
}

TEST_F(TransferTest, AnotherUserIsDenied) {
  const Coflow coflow = Launch(0, {.timeout = 100ms, .flows = MakeFanIn(0, 1, 1)}, 100);
  GetHost(0).SetUid(kSimulatedUid + 1);
  EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), ErrorCode::kPermissionDenied);
  EXPECT_EQ(GetError(GetHost(0).Submit(CancelRequest{coflow.spec})), ErrorCode::kPermissionDenied);
  const Log list = GetHost(0).Submit(ListRequest{});
  EXPECT_THAT(Finish(list).GetLast<ReportList>()->reports, SizeIs(0));
}

TEST_F(TransferTest, FullQuotaRefusesUntilTheRelease) {
  Start({.host_count = 2, .node = {.storage_quota_bytes = 10'000, .user_quota_share = 1}});
  const CoflowOptions options{.timeout = 100ms, .flows = MakeFanIn(0, 1, 1)};
  const Coflow stored = Launch(0, options, 10'000);
  ExpectOnTime(stored);
  EXPECT_EQ(GetError(Launch(0, options, 100).watch), ErrorCode::kResourceExhausted);
  Finish(GetHost(0).Submit(ReleaseRequest{stored.spec}));
  ExpectOnTime(Launch(0, options, 100));
}

// A heartbeat stores no value, requests no sync and starts no scan.
template <typename Message>
bool IsHeartbeat([[maybe_unused]] const Message& frame) {
  if constexpr (std::is_same_v<Message, WitnessWriteFrame>) {
    return !frame.sync_delay && frame.changes.size() == 1 && frame.changes.front().value.empty();
  } else {
    return std::is_same_v<Message, WitnessOpenFrame> ||
           std::is_same_v<Message, WitnessStateFrame> || std::is_same_v<Message, WitnessAckFrame>;
  }
}

TEST_F(TransferTest, ReleaseFreesEverythingAndLeavesOnlyWitnessHeartbeats) {
  const Coflow coflow = Launch(0, {.timeout = 100ms, .flows = MakeFanIn(0, 0, 5)}, 5000);
  ExpectOnTime(coflow);
  Finish(GetHost(0).Submit(ReleaseRequest{coflow.spec}));
  EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), ErrorCode::kNotFound);
  cluster->RunFor(5s);
  EXPECT_EQ(cluster->SumMetrics().held_copies + cluster->SumMetrics().stored_bytes, 0U);
  // The witnesses keep the status and the release for retry_period.
  cluster->RunFor(60s);
  const uint64_t datagram_count = cluster->SumMetrics().control_datagrams_sent;
  std::vector<std::string> other_frames;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    DecodeFrames(datagram.GetPlaintext(), [&]<typename Message>(const Message& frame) {
      if (!IsHeartbeat(frame))
        other_frames.push_back(FormatFrames(datagram.GetPlaintext()).front());
    });
    return true;
  });
  cluster->RunFor(70s);
  const NodeMetrics metrics = cluster->SumMetrics();
  // Any traffic makes a port probe its queue now and then: here each of the 8 hosts twice.
  EXPECT_THAT(other_frames, testing::Each(testing::StartsWith("QueueProbeFrame")));
  EXPECT_LE(other_frames.size(), 4U * 8);
  // Host 0 has one exchange with each of its 7 voters every 3 s, and the others every 9 s.
  EXPECT_LE(metrics.control_datagrams_sent - datagram_count,
            7U * 2 * (24 + 7 * 8) + other_frames.size());
  EXPECT_EQ(metrics.lead_coflows + metrics.inbound_coflows + metrics.outbound_coflows, 0U);
  EXPECT_EQ(metrics.own_facts + metrics.witness_facts, 0U);
  EXPECT_EQ(metrics.stored_bytes + metrics.copy_memory_bytes + metrics.granted_bytes, 0U);
}

}  // namespace
}  // namespace coflow
