// The protocol's part of the field failures. The README here lists the tests of each one.
#include "core/scenario.h"

namespace coflow {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

class FieldFailureTest : public ScenarioTest {
 protected:
  void RunUntilReceived(uint64_t size) {
    while (GetHost(0).GetMetrics().payload_bytes_received < size) {
      ASSERT_LT(cluster->GetTime(), Time(60s));
      cluster->RunFor(1ms);
    }
  }
};

TEST_F(FieldFailureTest, CappedSocketBufferBoundsGrantedBytes) {
  constexpr uint64_t kSocketBufferBytes = 208 << 10;
  Start({.host_count = 401,
         .fabric = {.link_mbps = 10'000, .rtt = 1ms, .port_buffer_bytes = 4 << 20},
         .store_kind = StoreKind::kTiming,
         .node = {.socket_buffer_bytes = kSocketBufferBytes, .initial_rtt = 1ms}});
  const Coflow coflow = Launch(0, {.timeout = 900ms, .flows = MakeFanIn(0, 1, 400)}, 70'000);
  uint64_t max_granted_bytes = 0;
  cluster->RunUntil([&] {
    max_granted_bytes = std::max(max_granted_bytes, GetHost(0).GetMetrics().granted_bytes);
    return coflow.watch->is_finished;
  });
  ExpectOnTime(coflow);
  EXPECT_GT(max_granted_bytes, kSocketBufferBytes / 2);
  EXPECT_LE(max_granted_bytes, kSocketBufferBytes);
}

TEST_F(FieldFailureTest, PathBelowTheSmallestMtuIsNamedAndDemotedInTime) {
  std::string warnings;
  Start({.on_warning = [&](Time, HostId, std::string_view message) { warnings += message; }});
  cluster->GetFabric().SetImpairments(1, {.path_mtu = 400});
  const Coflow coflow = Launch(0, {.timeout = 900ms, .flows = MakeFanIn(0, 1, 1)}, 200'000);
  EXPECT_THAT(GetStatuses(coflow.watch), ElementsAre(Status::kDemoted, Status::kMissed));
  EXPECT_LT(coflow.watch->times.front(), coflow.deadline);
  EXPECT_EQ(GetError(coflow.sends[0]), ErrorCode::kMissed);
  EXPECT_THAT(warnings, HasSubstr("using an MTU of 576"));
}

TEST_F(FieldFailureTest, ClockOffsetAndSkewNeverMakeALateCoflowComplete) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Start({.seed = seed, .max_clock_skew = 500e-6});
    Coflow coflow = Create(0, {.timeout = 100ms, .flows = MakeFanIn(1, 2, 1)});
    const Time deadline = GetHost(0).ConvertToSimulatedTime(Time(Duration(coflow.spec.rank)));
    Open(coflow);
    const Log watch = GetHost(3).Submit(WatchRequest{coflow.spec});
    cluster->RunFor(deadline - cluster->GetTime());
    const auto* notice = watch->GetLast<StatusUpdate>();
    ASSERT_TRUE(notice != nullptr && notice->deadline);
    EXPECT_GE(notice->status, Status::kDemoted);
    EXPECT_LE(GetHost(3).ConvertToSimulatedTime(notice->deadline.value_or(kNever)), deadline);
    EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], 100)), ErrorCode::kMissed);
    EXPECT_EQ(GetStatuses(watch).back(), Status::kMissed);
  }
}

TEST_F(FieldFailureTest, ExpiredDeadlineFailsAtOnceWithoutSendingData) {
  Coflow coflow = Create(0, {.timeout = 1ms, .flows = {{0, 0, 0}, {1, 1, 0}}});
  cluster->RunFor(2ms);
  Open(coflow);
  for (const ExpectedFlow& flow : coflow.flows) Send(coflow, flow, 5000);
  for (const Log& send : coflow.sends) EXPECT_EQ(GetError(send), ErrorCode::kMissed);
  EXPECT_EQ(GetStatuses(coflow.watch).back(), Status::kMissed);
  EXPECT_LT(cluster->GetTime(), Time(3ms));
  cluster->RunFor(1s);
  EXPECT_EQ(cluster->SumMetrics().payload_bytes_sent, 0U);
}

TEST_F(FieldFailureTest, NewCoflowSucceedsAtOnceAfterALongPartition) {
  cluster->GetFabric().Partition({1, 2});
  const Coflow stalled = Launch(0, {.timeout = 60s, .flows = MakeFanIn(0, 1, 4)}, 5000);
  cluster->RunFor(30s);
  cluster->GetFabric().HealPartitions();
  ExpectOnTime(Launch(0, {.timeout = 20ms, .flows = MakeFanIn(0, 1, 4)}, 5000));
  ExpectOnTime(stalled);
  EXPECT_LT(stalled.watch->times.back(), Time(30s + 200ms));
}

TEST_F(FieldFailureTest, EmptyFlowsCompleteAmongOthers) {
  std::vector<ExpectedFlow> flows;
  for (FlowId id = 0; id < 300; ++id) flows.push_back({id, 0, static_cast<HostId>(1 + id % 7)});
  Coflow coflow = Create(0, {.timeout = 300ms, .flows = flows});
  Open(coflow);
  for (const ExpectedFlow& flow : flows) Send(coflow, flow, flow.id % 5 < 2 ? 0 : 2000);
  ExpectOnTime(coflow);
  const Log read = GetHost(0).Submit(ReadRequest{coflow.spec});
  const std::vector<StoredFlow>& stored = Finish(read).GetLast<FlowData>()->flows;
  ASSERT_THAT(stored, SizeIs(300));
  for (const StoredFlow& flow : stored) {
    EXPECT_EQ(flow.payload->GetSize(), flow.id % 5 < 2 ? 0U : 2000U);
  }
}

// The timing store keeps no bytes, only their checksum.
TEST_F(FieldFailureTest, FlowAbove4GiBResumesAfterASenderCrash) {
  constexpr uint64_t kSize = (uint64_t{4} << 30) + 1;
  Start({.host_count = 2,
         .fabric = {.link_mbps = 10'000, .port_buffer_bytes = 1 << 20, .mtu = 9000},
         .store_kind = StoreKind::kTiming});
  Coflow coflow = Create(0, {.timeout = 60s, .flows = MakeFanIn(0, 1, 1)});
  Open(coflow);
  SendRequest request = MakeSendRequest(coflow.spec, 0, {.size = kSize});
  request.payload = FlowContent{.size = kSize}.MakePayload(/*is_on_disk=*/true);
  coflow.sends.push_back(GetHost(1).Submit(request));
  RunUntilReceived(uint64_t{3} << 30);
  Restart(1);
  ExpectOnTime(coflow);
  EXPECT_EQ(GetHost(0).GetMetrics().payload_bytes_received, kSize);
  EXPECT_LT(cluster->SumMetrics().payload_bytes_sent, kSize + kSize / 20);
}

// A receiver loses at most one sync interval and one progress interval, whatever the flow's size.
TEST_F(FieldFailureTest, LargeFlowResumesAfterItsReceiverLosesPower) {
  constexpr uint64_t kSize = (128 << 20) + 1;
  Start({.fabric = {.link_mbps = 1000, .mtu = 9000}});
  const Coflow coflow = Launch(2, {.timeout = 60s, .flows = MakeFanIn(0, 1, 1)}, kSize);
  RunUntilReceived(kSize * 3 / 4);
  GetHost(0).LosePower();
  ASSERT_TRUE(GetHost(0).Start());
  ExpectOnTime(coflow);
  EXPECT_LT(cluster->SumMetrics().payload_bytes_sent, kSize + (44 << 20));
  const Log read = GetHost(0).Submit(ReadRequest{coflow.spec});
  std::vector<std::byte> bytes(kSize);
  ASSERT_TRUE(Finish(read).GetLast<FlowData>()->flows.at(0).payload->Read(0, bytes));
  EXPECT_TRUE(MakeContent(0, kSize).MatchesBytes(0, bytes));
}

TEST_F(FieldFailureTest, FullDiskAcknowledgesNothingAndRecoversWithoutARestart) {
  const CoflowOptions options{.timeout = 120s, .flows = MakeFanIn(0, 1, 1)};
  const Coflow stored = Launch(0, options, 1000);
  ExpectOnTime(stored);
  GetHost(0).GetFileSystem().SetCapacity(1);
  const Coflow logged = Launch(2, options, 900'000);
  const Coflow blob = Launch(2, options, 2'000'000);
  cluster->RunFor(60s);
  EXPECT_FALSE(logged.sends[0]->is_finished || blob.sends[0]->is_finished);
  const Coflow refused = Launch(0, options, 1000);
  ASSERT_EQ(GetError(refused.watch), ErrorCode::kResourceExhausted);
  EXPECT_THAT(refused.watch->GetLast<Error>()->message, HasSubstr("No space left"));
  EXPECT_THAT(GetStatuses(GetHost(0).Submit(StatusRequest{stored.spec})),
              ElementsAre(Status::kComplete));
  EXPECT_THAT(ReadVerified(stored, 0, 1000), SizeIs(1));

  GetHost(0).GetFileSystem().SetCapacity(MemoryFileSystem::kUnlimited);
  ExpectOnTime(logged);
  ExpectOnTime(blob);
  ExpectOnTime(Launch(0, options, 1000));
}

TEST_F(FieldFailureTest, ByteCorruptedOnDiskBeforeAResumeIsSentAgain) {
  constexpr uint64_t kSize = 40 << 20;
  Start({.fabric = {.link_mbps = 1000, .mtu = 9000}});
  const Coflow coflow = Launch(2, {.timeout = 60s, .flows = MakeFanIn(0, 1, 1)}, kSize);
  RunUntilReceived(36 << 20);
  GetHost(0).Kill();
  MemoryFileSystem& disk = GetHost(0).GetFileSystem();
  const std::vector<FileInfo> files = disk.ListFiles().value();
  for (const FileInfo& file : files) {
    if (file.name.starts_with("blob-")) disk.CorruptByte(file.name, 12345);
  }
  ASSERT_TRUE(GetHost(0).Start());
  ExpectOnTime(coflow);
  EXPECT_EQ(GetHost(0).GetMetrics().checksum_failures, 1U);
  EXPECT_THAT(ReadVerified(coflow, 0, kSize), SizeIs(1));
}

TEST_F(FieldFailureTest, ByteCorruptedBelowTheEnvelopeIsSentAgain) {
  bool has_corrupted = false;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    if (datagram.size < 1000 || std::exchange(has_corrupted, true)) return true;
    SimulatedDatagram corrupted = datagram;
    corrupted.buffer[datagram.size - 1] ^= std::byte{1};
    cluster->GetFabric().Inject(cluster->GetTime() + 1ms, corrupted);
    return false;
  });
  const Coflow coflow = Launch(0, {.timeout = 900ms, .flows = MakeFanIn(0, 1, 1)}, 100'000);
  ExpectOnTime(coflow);
  EXPECT_EQ(GetHost(0).GetMetrics().checksum_failures, 1U);
  EXPECT_THAT(ReadVerified(coflow, 0, 100'000), SizeIs(1));
}

}  // namespace
}  // namespace coflow
