// In a cluster of three, a deputy that cannot be elected leaves the owner's session intact.
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

class DeputyBallotTest : public QuorumTest {
 protected:
  void SetUp() override {
    StartCluster(3);
    sender = 1;
    coflow = StoreCoflow();
    cluster->RunFor(2s);
  }
  void CutLinkOfOwnerAndHost2() {
    cluster->GetFabric().SetImpairments(2, {.blocked_destinations = {0}, .blocked_sources = {0}});
  }
  void PauseOwner() {
    GetHost(0).Pause();
    cluster->RunFor(17s);
    GetHost(0).Resume();
    cluster->RunFor(4s);
  }
  void ExpectCommits() {
    EXPECT_EQ(ReleaseCoflow(coflow), std::nullopt);
    coflow = StoreCoflow();
  }

  Coflow coflow;
};

TEST_F(DeputyBallotTest, WitnessReceivesNothing) {
  cluster->GetFabric().SetImpairments(2, {.blocked_sources = {0, 1}});
  cluster->RunFor(40s);
  ExpectCommits();
  cluster->GetFabric().SetImpairments(2, {});
  cluster->RunFor(5s);
  ExpectCommits();
  EXPECT_EQ(CountLaggingWitnesses(), 0U);
}

TEST_F(DeputyBallotTest, WitnessHasNoLinkToTheOwner) {
  CutLinkOfOwnerAndHost2();
  cluster->RunFor(40s);
  ExpectCommits();
}

TEST_F(DeputyBallotTest, WitnessHasNoLinkToAnOwnerWithoutFacts) {
  StartCluster(3);
  sender = 1;
  CutLinkOfOwnerAndHost2();
  cluster->RunFor(100s);
  coflow = StoreCoflow();
  ExpectCommits();
}

TEST_F(DeputyBallotTest, OwnerPausesWhileAWitnessIsIsolated) {
  cluster->GetFabric().SetImpairments(2,
                                      {.blocked_destinations = {0, 1}, .blocked_sources = {0, 1}});
  PauseOwner();
  ExpectCommits();
  // The search that host 1 began during the pause would now get its last response.
  CutLinkOfOwnerAndHost2();
  cluster->RunFor(20s);
  ExpectCommits();
}

TEST_F(DeputyBallotTest, OwnerPausesWhileAWitnessIsOmittedByTheOther) {
  GetHost(2).Kill();
  cluster->OmitMembersAt(1, {2});
  PauseOwner();
  ExpectCommits();
}

}  // namespace
}  // namespace coflow
