// A lead's drain waits for a moved receiver only until that host has recorded the move.
#include "core/scenario.h"

namespace coflow {
namespace {

class MovedReceiverDrainTest : public ScenarioTest {
 protected:
  void SetUp() override {
    Start({.host_count = 8});
    coflow_ = Create(0, {.timeout = 300s, .flows = {{0, 5, 1}}});
    Open(coflow_);
    Send(coflow_, coflow_.flows[0], 100 << 20);
    cluster->RunFor(10ms);
  }
  void MoveFlow() {
    ASSERT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow_.spec, 5, 2})), std::nullopt);
    cluster->RunFor(1s);
  }
  void CompleteCoflow() {
    ASSERT_EQ(GetError(Send(coflow_, {0, 2, 1}, 100)), std::nullopt);
    cluster->RunFor(10s);
  }
  uint64_t CountUnrecordedOutcomes() { return GetHost(0).GetMetrics().unrecorded_outcomes; }

 private:
  Coflow coflow_;
};

TEST_F(MovedReceiverDrainTest, HostThatHasRecordedTheMoveMayLeave) {
  MoveFlow();
  GetHost(5).Kill();
  cluster->OmitMembers({5});
  Restart(0);
  CompleteCoflow();
  EXPECT_EQ(CountUnrecordedOutcomes(), 0U);
}

TEST_F(MovedReceiverDrainTest, HostThatCannotCommitTheMoveIsAwaitedUntilItsRemoval) {
  cluster->GetFabric().Partition({5}, PartitionDirection::kBoth, {1, 2, 3, 4, 6, 7});
  MoveFlow();
  GetHost(5).Kill();
  cluster->GetFabric().HealPartitions();
  CompleteCoflow();
  EXPECT_EQ(CountUnrecordedOutcomes(), 1U);
  cluster->SetMembers({5}, false);
  cluster->RunFor(1s);
  EXPECT_EQ(CountUnrecordedOutcomes(), 0U);
}

// Release 0.5.0 sends the same acknowledgement before its commit.
TEST_F(MovedReceiverDrainTest, AcknowledgementWithoutACommitDoesNotRecordTheMove) {
  GetHost(5).Kill();
  MoveFlow();
  GetHost(5).SetStoreKind(StoreKind::kNone);
  ASSERT_TRUE(GetHost(5).Start());
  cluster->RunFor(5s);
  CompleteCoflow();
  EXPECT_EQ(CountUnrecordedOutcomes(), 1U);
  GetHost(5).SetStoreKind(StoreKind::kDisk);
  Restart(5);
  cluster->RunFor(10s);
  EXPECT_EQ(CountUnrecordedOutcomes(), 0U);
}

}  // namespace
}  // namespace coflow
