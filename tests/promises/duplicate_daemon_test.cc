// Two machines run a daemon with the id of host 0, in turns.
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

using DuplicateDaemonTest = QuorumTest;

TEST_F(DuplicateDaemonTest, ResumedDaemonErasesNothingThatItsReplacementCommittedWhileCatchingUp) {
  StoreCoflow();
  cluster->RunFor(10s);
  DropFrames<WitnessPageFrame>(INT_MAX, [](const auto& frame) { return frame.owner == 0; });
  GetHost(0).SwapMachine();
  StartHosts({0});
  cluster->RunFor(100ms);
  const Coflow coflow = StoreCoflow();
  GetHost(0).Kill();
  GetHost(0).SwapMachine();
  for (int count = 0; count < 4; ++count) {
    Launch(4, {.timeout = 900ms, .flows = {{0, 0, sender}}}, kFlowBytes);
    cluster->RunFor(500ms);
  }
  cluster->GetFabric().SetFilter(nullptr);
  cluster->RunFor(20s);
  Restart(0);
  EXPECT_TRUE(IsReadable(coflow));
}

TEST_F(DuplicateDaemonTest, ReportOfADaemonDoesNotCountAfterAnotherHasHadTheList) {
  StoreCoflow();
  Coflow coflow = Create(4, {.timeout = 60s, .flows = {{0, 0, sender}}});
  Open(coflow);
  cluster->RunFor(10s);
  DropFrames<WitnessOpenFrame>(INT_MAX, [](const auto& frame) { return frame.owner == 0; });
  GetHost(0).SwapMachine();
  StartHosts({0});
  cluster->RunFor(1s);
  ASSERT_EQ(GetHost(0).GetMetrics().inbound_coflows, 1U);
  GetHost(0).SwapMachine();
  cluster->GetFabric().SetFilter(nullptr);
  const Log send = Send(coflow, coflow.flows[0], kFlowBytes);
  cluster->RunFor(5s);
  GetHost(0).Kill();
  GetHost(0).SwapMachine();
  cluster->RunFor(10s);
  Restart(0);
  ASSERT_EQ(GetError(send), std::nullopt);
  EXPECT_TRUE(IsReadable(coflow));
}

}  // namespace
}  // namespace coflow
