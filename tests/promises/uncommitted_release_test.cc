// A release frees the second copies only once it survives the loss of the receiver's disk.
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

TEST_F(QuorumTest, DiskLossDuringALazyReleaseIsNoDataLoss) {
  for (const Duration delay : {5ms, 20ms, 100ms, 400ms, 3000ms}) {
    for (const bool drops_writes : {false, true}) {
      SCOPED_TRACE(testing::Message() << delay / 1ms << " " << drops_writes);
      StartCluster(6);
      const Coflow coflow = StoreCoflow();
      cluster->RunFor(5s);
      if (drops_writes) DropFrames<WitnessWriteFrame>(INT_MAX);
      GetHost(0).Submit(ReleaseRequest{.spec = coflow.spec, .force_sync = false});
      cluster->RunFor(delay);
      GetHost(0).LosePower();
      GetHost(0).GetFileSystem().Wipe();
      cluster->GetFabric().SetFilter(nullptr);
      StartHosts({0});
      cluster->RunFor(10s);
      EXPECT_THAT(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})),
                  testing::AnyOf(std::nullopt, ErrorCode::kNotFound));
      EXPECT_EQ(GetHost(0).GetMetrics().flows_lost, 0U);
    }
  }
}

}  // namespace
}  // namespace coflow
