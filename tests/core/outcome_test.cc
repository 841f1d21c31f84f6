// What receivers keep, release and answer while the outcome is late, unknown or contradicted.
#include "core/scenario.h"

namespace coflow {
namespace {

using testing::ElementsAre;

// Host 0 leads, hosts 1 to 3 are its witnesses, and host 4 receives.
class OutcomeTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kFlowSize = 30'000;

  void DropDatagrams(HostId source, HostId destination) {
    cluster->GetFabric().SetFilter([=](const SimulatedDatagram& datagram) {
      return datagram.source != source || datagram.destination != destination;
    });
  }
  void HealNetwork() { cluster->GetFabric().SetFilter(nullptr); }
  std::optional<ErrorCode> GetReadError(HostId host, bool allow_unknown_status = false) {
    return GetError(GetHost(host).Submit(ReadRequest{coflow.spec, {}, allow_unknown_status}));
  }
  void ReleaseFlows(std::vector<FlowId> flow_ids) {
    EXPECT_EQ(GetError(GetHost(4).Submit(ReleaseRequest{coflow.spec, std::move(flow_ids)})),
              std::nullopt);
  }
  // Opens the coflow, and sends its first `sent_count` flows.
  void StartCoflow(CoflowOptions options, size_t sent_count) {
    coflow = Create(0, std::move(options));
    Open(coflow);
    for (const ExpectedFlow& flow : std::span(coflow.flows).first(sent_count))
      Send(coflow, flow, kFlowSize);
    cluster->RunFor(1s);
  }
  void ReleaseWhileLeadIsSilent(std::vector<FlowId> flow_ids) {
    DropDatagrams(0, 4);
    ReleaseFlows(std::move(flow_ids));
    HealNetwork();
    cluster->RunFor(2s);
  }
  void ExpectSendResults(std::optional<ErrorCode> expected) {
    coflow.sends.clear();
    for (const ExpectedFlow& flow : coflow.flows) Send(coflow, flow, kFlowSize);
    for (const Log& send : coflow.sends) EXPECT_EQ(GetError(send), expected);
  }

  Coflow coflow;
};

TEST_F(OutcomeTest, RebootDuringAnOutageDoesNotShortenRetention) {
  StartCoflow({.timeout = 2s, .flows = {{0, 4, 1}}, .retention = 80s}, 1);
  cluster->RunFor(2s);
  GetHost(4).LosePower();
  for (const HostId witness : {5, 6}) GetHost(witness).Kill();
  ASSERT_TRUE(GetHost(4).Start());
  cluster->RunFor(45s);
  for (const HostId witness : {5, 6}) ASSERT_TRUE(GetHost(witness).Start());
  cluster->RunFor(20s);
  EXPECT_THAT(ReadVerified(coflow, 4, kFlowSize), ElementsAre(0));
  cluster->RunFor(80s);
  EXPECT_EQ(GetHost(4).GetMetrics().stored_bytes, 0U);
}

TEST_F(OutcomeTest, PartialReleaseDoesNotStartRetention) {
  StartCoflow({.timeout = 2s,
               .finish_late = true,
               .flows = {{0, 4, 1}, {1, 4, 1}, {2, 5, 1}},
               .retention = 20s},
              2);
  ReleaseWhileLeadIsSilent({0});
  cluster->RunFor(30s);
  ExpectSendResults(std::nullopt);
  EXPECT_THAT(ReadVerified(coflow, 4, kFlowSize), ElementsAre(1));
}

TEST_F(OutcomeTest, PartialReleaseOfARunningCoflowSurvivesRestarts) {
  enum class Fault : uint8_t { kNone, kRestart, kEmptyDisk };
  for (const size_t sent_count : {2, 3}) {
    for (const Fault fault : {Fault::kNone, Fault::kRestart, Fault::kEmptyDisk}) {
      SCOPED_TRACE(testing::Message() << sent_count << " sent, fault " << static_cast<int>(fault));
      Start({.host_count = 8});
      StartCoflow({.timeout = 2s,
                   .finish_late = true,
                   .flows = {{0, 4, 1}, {1, 4, 1}, {2, 4, 1}, {3, 5, 1}}},
                  sent_count);
      ReleaseWhileLeadIsSilent({0});
      for (int count = 0; count < 2 && fault != Fault::kNone; ++count) {
        Restart(4, fault == Fault::kEmptyDisk);
        cluster->RunFor(3s);
      }
      ExpectSendResults(std::nullopt);
      EXPECT_THAT(ReadVerified(coflow, 4, kFlowSize), ElementsAre(1, 2));
    }
  }
}

TEST_F(OutcomeTest, FlowThatIsLostBesideAReleasedOneCanBeSentAgain) {
  StartCoflow({.timeout = 2s, .finish_late = true, .flows = {{0, 4, 4}, {1, 4, 1}}}, 0);
  // Local flow 0 gets no second copy, and the lead is silent.
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return !HasFrame<CopyOfferFrame>(datagram) &&
           (datagram.source != 0 || datagram.destination != 4);
  });
  for (const ExpectedFlow& flow : coflow.flows) Send(coflow, flow, kFlowSize);
  ReleaseFlows({1});
  HealNetwork();
  for (int count = 0; count < 2; ++count) {
    Restart(4, /*wipe_disk=*/true);
    cluster->RunFor(3s);
  }
  ExpectSendResults(std::nullopt);
  EXPECT_THAT(ReadVerified(coflow, 4, kFlowSize), ElementsAre(0));
}

TEST_F(OutcomeTest, PartialReleaseSurvivesDiskLossesWhileTheManifestIsRewritten) {
  CoflowOptions options{.timeout = 2s, .finish_late = true};
  std::vector<FlowId> released_ids;
  std::vector<FlowId> unreleased_ids;
  for (FlowId id = 0; id < 120; ++id) {
    options.flows.push_back({id, 4, 1});
    (id % 3 == 1 ? released_ids : unreleased_ids).push_back(id);
  }
  StartCoflow(options, 119);
  ReleaseWhileLeadIsSilent(released_ids);
  for (Duration delay = 1ms; delay < 2s; delay = delay * 3 / 2) {
    Restart(4, /*wipe_disk=*/true);
    cluster->RunFor(delay);
  }
  ExpectSendResults(std::nullopt);
  EXPECT_EQ(ReadVerified(coflow, 4, kFlowSize), unreleased_ids);
}

TEST_F(OutcomeTest, StatusOfASilentLeadDoesNotReturnToANonFinalMiss) {
  StartCoflow({.timeout = 2s, .finish_late = true, .flows = {{0, 4, 1}}}, 0);
  const Log watch = GetHost(6).Submit(WatchRequest{coflow.spec});
  cluster->RunFor(3s);
  ExpectSendResults(std::nullopt);
  ASSERT_TRUE(Finish(watch).GetLast<StatusUpdate>()->finished_late);
  DropDatagrams(0, 6);
  // The Read keeps a view until the lead counts as silent.
  GetHost(6).Submit(ReadRequest{coflow.spec});
  cluster->RunFor(3s);
  EXPECT_EQ(GetError(GetHost(6).Submit(StatusRequest{coflow.spec})), ErrorCode::kOutcomeUnknown);
  HealNetwork();
  const Log status = GetHost(6).Submit(StatusRequest{coflow.spec});
  ASSERT_EQ(GetError(status), std::nullopt);
  EXPECT_TRUE(status->GetLast<StatusUpdate>()->finished_late);
}

TEST_F(OutcomeTest, NewHostWithTheIdOfAMovedReceiverLearnsOfTheMove) {
  for (const bool restarts_lead : {false, true}) {
    Start({.host_count = 8});
    StartCoflow({.timeout = 20s, .flows = {{0, 4, 1}, {1, 5, 1}}}, 1);
    GetHost(4).Kill();
    GetHost(4).GetFileSystem().Wipe();
    ASSERT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, 4, 6})), std::nullopt);
    coflow.flows[0].receiver = 6;
    ExpectSendResults(std::nullopt);
    cluster->SetMembers({4}, false);
    cluster->RunFor(200s);
    if (restarts_lead) Restart(0);
    cluster->RunFor(200s);
    cluster->SetMembers({4}, true);
    ASSERT_TRUE(GetHost(4).Start());
    EXPECT_EQ(GetReadError(4, /*allow_unknown_status=*/true), ErrorCode::kNotFound);
    cluster->RunFor(10s);
    EXPECT_EQ(GetHost(4).GetMetrics().stored_bytes, 0U);
  }
}

TEST_F(OutcomeTest, ReleaseOfAFlowThatCanStillArriveFailsUntilTheEnd) {
  StartCoflow({.timeout = 2s, .finish_late = true, .flows = {{0, 4, 1}, {1, 4, 1}}}, 1);
  DropDatagrams(0, 4);
  EXPECT_EQ(GetError(GetHost(4).Submit(ReleaseRequest{coflow.spec, {0, 1}})),
            ErrorCode::kOutcomeUnknown);
  HealNetwork();
  cluster->RunFor(2s);
  ExpectSendResults(std::nullopt);
  ReleaseFlows({1});
  EXPECT_THAT(ReadVerified(coflow, 4, kFlowSize), ElementsAre(0));
}

TEST_F(OutcomeTest, ReleaseLastsWhileTheCoflowCanFinishLate) {
  StartCoflow({.timeout = 2s, .finish_late = true, .flows = {{0, 4, 1}, {1, 4, 1}}}, 1);
  ReleaseWhileLeadIsSilent({});
  GetHost(4).LosePower();
  ASSERT_TRUE(GetHost(4).Start());
  cluster->RunFor(90s);
  for (const ExpectedFlow& flow : coflow.flows) Send(coflow, flow, kFlowSize);
  cluster->RunFor(2s);
  EXPECT_EQ(GetReadError(4), ErrorCode::kNotFound);
  ExpectSendResults(ErrorCode::kMissed);
}

TEST_F(OutcomeTest, RetentionStartsAtTheDeclaredRemovalOfTheLead) {
  StartCoflow({.timeout = 4s, .flows = {{0, 4, 1}, {1, 5, 1}}, .retention = 20s}, 1);
  GetHost(0).Kill();
  cluster->OmitMembers({0});
  cluster->RunFor(60s);
  cluster->SetMembers({0}, /*is_member=*/false);
  cluster->RunFor(15s);
  EXPECT_EQ(GetHost(4).GetMetrics().stored_bytes, kFlowSize);
  cluster->RunFor(15s);
  EXPECT_EQ(cluster->SumMetrics().stored_bytes, 0U);
}

TEST_F(OutcomeTest, OmittedReceiverStillLearnsOfTheSuccess) {
  StartCoflow({.timeout = 5s, .flows = {{0, 4, 1}, {1, 5, 2}}}, 1);
  GetHost(4).Kill();
  EXPECT_EQ(GetError(Send(coflow, coflow.flows[1], kFlowSize)), std::nullopt);
  cluster->OmitMembersAt(0, {4});
  cluster->RunFor(20s);
  cluster->OmitMembersAt(0, {});
  cluster->RunFor(90s);
  ASSERT_TRUE(GetHost(4).Start());
  EXPECT_THAT(ReadVerified(coflow, 4, kFlowSize), ElementsAre(0));
  cluster->RunFor(30s);
  EXPECT_EQ(GetHost(0).GetMetrics().lead_coflows, 0U);
}

TEST_F(OutcomeTest, ReleaseWaitsForAnEarlierReadOfItsClient) {
  StartCoflow({.timeout = 2s, .flows = {{0, 4, 1}}}, 1);
  const Log read = GetHost(4).Submit(ReadRequest{.spec = coflow.spec, .verify_storage = true});
  ReleaseFlows({});
  const auto* data = Finish(read).GetLast<FlowData>();
  ASSERT_NE(data, nullptr);
  EXPECT_EQ(data->flows.size(), 1U);
}

TEST_F(OutcomeTest, ReleasedFlowOnAnOldDiskIsNotReportedAsLost) {
  StartCoflow({.timeout = 600s, .flows = {{0, 4, 1}}}, 1);
  GetHost(4).Kill();
  const auto snapshot = GetHost(4).GetFileSystem().TakeSnapshot();
  ASSERT_TRUE(GetHost(4).Start());
  ReleaseFlows({});
  // The record of the release lasts until retry_period after the deadline.
  for (const Duration delay : {70s, 600s}) {
    cluster->RunFor(delay);
    GetHost(4).Kill();
    GetHost(4).GetFileSystem().Restore(snapshot);
    ASSERT_TRUE(GetHost(4).Start());
    cluster->RunFor(5s);
    EXPECT_EQ(GetReadError(4), delay == 70s ? ErrorCode::kNotFound : ErrorCode::kOutcomeUnknown);
  }
}

TEST_F(OutcomeTest, ReadOfAMissWithoutTheListFailsWithEitherOption) {
  GetHost(4).Kill();
  StartCoflow({.timeout = 2s, .flows = {{0, 4, 1}}}, 0);
  cluster->RunFor(2s);
  ASSERT_TRUE(GetHost(4).Start());
  EXPECT_EQ(GetReadError(4, /*allow_unknown_status=*/true), ErrorCode::kMissed);
}

TEST_F(OutcomeTest, ReadOfAMissThatWasNeverCommittedOmitsNoFlow) {
  Start({.host_count = 3});
  cluster->RunFor(1s);
  GetHost(2).Kill();
  Restart(1);
  StartCoflow({.timeout = 900ms, .flows = {{0, 1, 0}, {1, 1, 0}}}, 1);
  cluster->RunFor(3s);
  Restart(1);
  ASSERT_TRUE(GetHost(2).Start());
  const Log read = GetHost(1).Submit(ReadRequest{coflow.spec});
  if (const auto* data = Finish(read).GetLast<FlowData>()) {
    EXPECT_EQ(data->flows.size() + data->missing_flows.size(), 2U);
  } else {
    EXPECT_EQ(GetError(read), ErrorCode::kMissed);
  }
}

TEST_F(OutcomeTest, MissWithEveryFlowButNoSecondCopyIsReadable) {
  DropFrames<CopyOfferFrame>(INT_MAX);
  StartCoflow({.timeout = 2s, .flows = {{0, 4, 4}}}, 1);
  EXPECT_EQ(GetError(coflow.sends[0]), ErrorCode::kMissed);
  EXPECT_THAT(ReadVerified(coflow, 4, kFlowSize), ElementsAre(0));
  cluster->RunFor(2s);
  Restart(4);
  EXPECT_THAT(ReadVerified(coflow, 4, kFlowSize), ElementsAre(0));
}

TEST_F(OutcomeTest, MovedReceiverLearnsOfTheMoveHoweverLateItReturns) {
  for (const bool completes : {true, false}) {
    Start({.host_count = 8});
    StartCoflow({.timeout = 6s, .flows = {{0, 4, 1}, {1, 5, 1}}}, 1);
    GetHost(4).Kill();
    EXPECT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, 4, 5})), std::nullopt);
    coflow.flows[0].receiver = 5;
    if (completes) ExpectSendResults(std::nullopt);
    cluster->RunFor(90s);
    Restart(0);
    cluster->RunFor(90s);
    ASSERT_TRUE(GetHost(4).Start());
    EXPECT_EQ(GetReadError(4, /*allow_unknown_status=*/true), ErrorCode::kNotFound);
    cluster->RunFor(30s);
    EXPECT_EQ(GetHost(4).GetMetrics().stored_bytes, 0U);
    EXPECT_EQ(GetHost(0).GetMetrics().lead_coflows, 0U);
  }
}

TEST_F(OutcomeTest, MoveRepeatedAfterARestartWaitsForTheNewReceiver) {
  StartCoflow({.timeout = 60s, .flows = {{0, 4, 1}, {1, 5, 1}}}, 0);
  DropDatagrams(0, 5);
  const MoveRequest move{coflow.spec, 4, 5};
  EXPECT_EQ(GetError(GetHost(0).Submit(move)), ErrorCode::kUnavailable);
  Restart(0);
  cluster->RunFor(2s);
  EXPECT_EQ(GetError(GetHost(0).Submit(move)), ErrorCode::kUnavailable);
  HealNetwork();
  EXPECT_EQ(GetError(GetHost(0).Submit(move)), std::nullopt);
  coflow.flows[0].receiver = 5;
  ExpectSendResults(std::nullopt);
}

TEST_F(OutcomeTest, SendAfterAMoveAndAMissFailsAsMissed) {
  StartCoflow({.timeout = 3s, .flows = {{0, 4, 1}, {1, 5, 1}}}, 0);
  EXPECT_EQ(GetError(Send(coflow, {0, 5, 6}, kFlowSize)), ErrorCode::kInvalidArgument);
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return datagram.source != 0 || datagram.destination < 5;
  });
  EXPECT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, 4, 5})), std::nullopt);
  const Log send = Send(coflow, {0, 5, 7}, kFlowSize);
  cluster->RunFor(200ms);
  HealNetwork();
  EXPECT_EQ(GetError(send), ErrorCode::kMissed);
}

TEST_F(OutcomeTest, MoveKeepsAFlowThatTheNewReceiverIsFetching) {
  StartCoflow({.timeout = 120s, .flows = {{0, 4, 1}, {1, 5, 2}}}, 0);
  constexpr uint64_t kBlobSize = 3'000'000;
  Send(coflow, coflow.flows[0], kBlobSize);
  cluster->RunFor(2s);
  DropFrames<CopyRequestFrame>(INT_MAX);
  MemoryFileSystem& files = GetHost(4).GetFileSystem();
  const std::vector<FileInfo> listing = *files.ListFiles();
  for (const FileInfo& file : listing) {
    if (!file.name.starts_with("blob-")) continue;
    ASSERT_TRUE(files.Remove(file.name));
  }
  ASSERT_TRUE(cluster->RunUntil([&] { return dropped_count > 0; }));
  EXPECT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, 5, 4})), std::nullopt);
  cluster->RunFor(1s);
  HealNetwork();
  EXPECT_EQ(GetError(Send(coflow, {1, 4, 2}, kBlobSize)), std::nullopt);
  EXPECT_THAT(ReadVerified(coflow, 4, kBlobSize), ElementsAre(0, 1));
}

TEST_F(OutcomeTest, MovedReceiverAcknowledgesAMissOnlyOnceItHasRecordedTheMove) {
  StartCoflow({.timeout = 6s, .flows = {{0, 4, 1}, {1, 1, 2}}}, 1);
  GetHost(4).Kill();
  EXPECT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, 4, 1})), std::nullopt);
  cluster->RunFor(90s);
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return datagram.destination != 4 || datagram.source == 0;
  });
  ASSERT_TRUE(GetHost(4).Start());
  cluster->RunFor(90s);
  HealNetwork();
  Restart(4);
  EXPECT_EQ(GetReadError(4, /*allow_unknown_status=*/true), ErrorCode::kNotFound);
}

TEST_F(OutcomeTest, RebootsKeepTheElapsedPartOfARetention) {
  StartCoflow({.timeout = 2s, .flows = {{0, 4, 1}}, .retention = 200s}, 1);
  for (int count = 0; count < 3; ++count) {
    cluster->RunFor(65s);
    GetHost(4).LosePower();
    ASSERT_TRUE(GetHost(4).Start());
  }
  EXPECT_THAT(ReadVerified(coflow, 4, kFlowSize), ElementsAre(0));
  cluster->RunFor(45s);
  EXPECT_EQ(GetHost(4).GetMetrics().stored_bytes, 0U);
}

TEST_F(OutcomeTest, TwoRebootsInARowKeepTheElapsedPartOfARetention) {
  StartCoflow({.timeout = 2s, .flows = {{0, 4, 1}}, .retention = 100s}, 1);
  cluster->RunFor(75s);
  for (int count = 0; count < 2; ++count) {
    GetHost(4).LosePower();
    ASSERT_TRUE(GetHost(4).Start());
    cluster->RunFor(3s);
  }
  cluster->RunFor(18s);
  EXPECT_THAT(ReadVerified(coflow, 4, kFlowSize), ElementsAre(0));
  cluster->RunFor(25s);
  EXPECT_EQ(GetHost(4).GetMetrics().stored_bytes, 0U);
}

TEST_F(OutcomeTest, RestartsAfterARebootDoNotProlongRetention) {
  StartCoflow({.timeout = 2s, .flows = {{0, 4, 1}}, .retention = 40s}, 1);
  cluster->RunFor(2s);
  GetHost(4).LosePower();
  ASSERT_TRUE(GetHost(4).Start());
  for (int count = 0; count < 3; ++count) {
    cluster->RunFor(15s);
    Restart(4);
  }
  cluster->RunFor(5s);
  EXPECT_EQ(GetHost(4).GetMetrics().stored_bytes, 0U);
}

TEST_F(OutcomeTest, FlowThatIsReleasedBeforeItsSecondCopyDoesNotBlockTheCoflow) {
  DropFrames<CopyOfferFrame>(INT_MAX);
  StartCoflow({.timeout = 2s, .finish_late = true, .flows = {{0, 4, 4}, {1, 4, 1}}}, 1);
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return !HasFrame<CopyOfferFrame>(datagram) &&
           (datagram.source != 0 || datagram.destination != 4);
  });
  ReleaseFlows({0});
  HealNetwork();
  cluster->RunFor(2s);
  ExpectSendResults(std::nullopt);
  EXPECT_THAT(ReadVerified(coflow, 4, kFlowSize), ElementsAre(1));
}

}  // namespace
}  // namespace coflow
