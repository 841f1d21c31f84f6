// Different attempts of one flow: only the accepted one is ever read, and it is never replaced.
#include "core/scenario.h"

namespace coflow {
namespace {

using testing::ElementsAre;
using ConflictingAttemptTest = ScenarioTest;

constexpr uint64_t kLocalSize = 200'000;
constexpr uint64_t kRemoteSize = 200'001;

TEST_F(ConflictingAttemptTest, AttemptThatIsBeingCopiedIsNotRefusedForALaterOne) {
  Coflow coflow = Create(0, {.timeout = 500ms, .flows = MakeFanIn(0, 0, 1)});
  Open(coflow);
  const Log local = Send(coflow, {0, 0, 0}, kLocalSize);
  cluster->RunFor(1ms);
  EXPECT_EQ(GetError(Send(coflow, {0, 0, 1}, kRemoteSize)), ErrorCode::kConflict);
  EXPECT_EQ(GetError(local), std::nullopt);
  Restart(0, /*wipe_disk=*/true);
  EXPECT_THAT(ReadVerified(coflow, 0, kLocalSize), ElementsAre(0));
}

TEST_F(ConflictingAttemptTest, AttemptIsNotCopiedWhileAnEarlierOneArrives) {
  Coflow coflow = Create(0, {.timeout = 500ms, .flows = MakeFanIn(0, 1, 1)});
  Open(coflow);
  const Log remote = Send(coflow, {0, 0, 1}, kRemoteSize);
  cluster->RunFor(5ms);
  EXPECT_EQ(GetError(Send(coflow, {0, 0, 0}, 1000)), ErrorCode::kConflict);
  EXPECT_EQ(GetError(remote), std::nullopt);
  GetHost(1).Kill();
  Restart(0, /*wipe_disk=*/true);
  EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), ErrorCode::kUnavailable);
}

TEST_F(ConflictingAttemptTest, AcknowledgedBlobIsNotReplacedWhileItIsReadBack) {
  constexpr uint64_t kBlobSize = 8 << 20;
  Coflow coflow = Launch(0, {.timeout = 5s, .flows = MakeFanIn(1, 2, 1)}, kBlobSize);
  ExpectOnTime(coflow);
  // The receiver has not synced the outcome, and the sender's copy is gone.
  GetHost(1).LosePower();
  GetHost(2).Kill();
  const Log conflicting = Send(coflow, {0, 1, 3}, 1000);
  cluster->RunFor(10ms);
  ASSERT_TRUE(GetHost(1).Start());
  EXPECT_THAT(ReadVerified(coflow, 1, kBlobSize), ElementsAre(0));
  EXPECT_EQ(GetError(conflicting), ErrorCode::kConflict);
}

TEST_F(ConflictingAttemptTest, StaleOfferOfARefusedAttemptDoesNotRefuseTheAcceptedOne) {
  constexpr uint64_t kAcceptedSize = 900'000;
  Coflow coflow = Create(0, {.timeout = 10s, .flows = MakeFanIn(0, 1, 1)});
  Open(coflow);
  Send(coflow, {0, 0, 1}, kAcceptedSize);
  cluster->RunFor(10ms);
  std::vector<SimulatedDatagram> conflicting_datagrams;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    if (datagram.source == 2) conflicting_datagrams.push_back(datagram);
    return true;
  });
  ASSERT_EQ(GetError(Send(coflow, {0, 0, 2}, kRemoteSize)), ErrorCode::kConflict);

  cluster->GetFabric().SetFilter(
      [](const SimulatedDatagram& datagram) { return datagram.destination != 2; });
  GetHost(1).LosePower();
  ASSERT_TRUE(GetHost(1).Start());
  cluster->RunFor(20ms);
  for (const SimulatedDatagram& datagram : conflicting_datagrams) {
    cluster->GetFabric().Inject(cluster->GetTime(), datagram);
  }
  cluster->RunFor(1ms);
  const Log repeated = Send(coflow, {0, 0, 1}, kAcceptedSize);
  cluster->RunFor(5ms);
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& /*datagram*/) { return true; });
  EXPECT_EQ(GetError(repeated), std::nullopt);
  EXPECT_THAT(ReadVerified(coflow, 0, kAcceptedSize), ElementsAre(0));
}

TEST_F(ConflictingAttemptTest, ReceiverWithoutTheListRefusesNoAttempt) {
  Coflow coflow = Create(0, {.timeout = 500ms, .flows = MakeFanIn(1, 2, 1)});
  Open(coflow);
  // The sender hears nothing, and the receiver loses its disk once the coflow is complete.
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return datagram.source != 1 || datagram.destination != 2;
  });
  const Log accepted = Send(coflow, {0, 1, 2}, 100);
  ASSERT_THAT(GetStatuses(coflow.watch), testing::Contains(Status::kComplete));
  GetHost(0).Pause();
  GetHost(2).Pause();
  Restart(1, /*wipe_disk=*/true);
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& /*datagram*/) { return true; });
  const Log conflicting = Send(coflow, {0, 1, 3}, 101);
  cluster->RunFor(10ms);
  GetHost(2).Resume();
  cluster->RunFor(200ms);
  GetHost(0).Resume();
  EXPECT_THAT(ReadVerified(coflow, 1, 100), ElementsAre(0));
  EXPECT_EQ(GetError(accepted), std::nullopt);
  EXPECT_EQ(GetError(conflicting), ErrorCode::kConflict);
}

TEST_F(ConflictingAttemptTest, SecondCopyPrevailsOverAnAttemptSentAfterTheDiskWasLost) {
  Coflow coflow = Create(0, {.timeout = 500ms, .flows = MakeFanIn(0, 0, 1)});
  Open(coflow);
  Send(coflow, coflow.flows[0], 100);
  ASSERT_THAT(GetStatuses(coflow.watch), testing::Contains(Status::kComplete));
  cluster->RunFor(10ms);
  cluster->GetFabric().Partition({0});
  GetHost(0).LosePower();
  GetHost(0).GetFileSystem().Wipe();
  ASSERT_TRUE(GetHost(0).Start());
  cluster->RunFor(600ms);
  // Only the attempt that this host has just sent is heard of at first.
  cluster->GetFabric().SetFilter(
      [&](const SimulatedDatagram& datagram) { return !HasFrame<CopyOfferFrame>(datagram); });
  cluster->GetFabric().HealPartitions();
  Send(coflow, coflow.flows[0], 101);
  cluster->RunFor(200ms);
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& /*datagram*/) { return true; });
  EXPECT_THAT(ReadVerified(coflow, 0, 100), ElementsAre(0));
}

TEST_F(ConflictingAttemptTest, AttemptSentAfterTheReceiversCopyWasLostIsNotRead) {
  for (const Duration timeout : {Duration(500ms), Duration(5s)}) {
    for (const HostId conflicting_host : {0, 2}) {
      Coflow coflow = Launch(0, {.timeout = timeout, .flows = MakeFanIn(0, 1, 1)}, 100);
      ExpectOnTime(coflow);
      Restart(1);
      Restart(0, /*wipe_disk=*/true);
      cluster->RunFor(100ms);
      const Log conflicting = Send(coflow, {0, 0, conflicting_host}, 101);
      cluster->RunFor(50ms);
      EXPECT_THAT(ReadVerified(coflow, 0, 100), testing::ElementsAre(0));
      EXPECT_EQ(GetError(conflicting), ErrorCode::kConflict);
    }
  }
}

TEST_F(ConflictingAttemptTest, AttemptSentAfterBothCopiesWereLostIsNotRead) {
  for (const Duration timeout : {Duration(500ms), Duration(5s)}) {
    for (const HostId conflicting_host : {0, 2}) {
      Coflow coflow = Launch(0, {.timeout = timeout, .flows = MakeFanIn(0, 1, 1)}, 100);
      ExpectOnTime(coflow);
      Restart(1, /*wipe_disk=*/true);
      Restart(0, /*wipe_disk=*/true);
      cluster->RunFor(100ms);
      const Log conflicting = Send(coflow, {0, 0, conflicting_host}, 101);
      cluster->RunFor(50ms);
      EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), ErrorCode::kDataLoss);
      EXPECT_EQ(GetError(conflicting), ErrorCode::kConflict);
    }
  }
}

}  // namespace
}  // namespace coflow
