// The gauge of unreachable peers in a cluster that runs only gathers.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

// The parameter is the number of replicas, of which host 1 is cut off.
class UnreachablePeerTest : public GatherTest, public testing::WithParamInterface<size_t> {
 protected:
  // Runs gathers for about `duration`, and returns the gauge's value after each.
  std::vector<uint64_t> SampleGauge(Duration duration) {
    std::vector<uint64_t> samples;
    for (const Time end = cluster->GetTime() + duration; cluster->GetTime() < end;) {
      RunGather({.timeout = 200ms, .shards = MakeShards(1, GetParam())});
      cluster->RunFor(50ms);
      samples.push_back(cluster->GetHost(0).GetMetrics().unreachable_peers);
    }
    return samples;
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, UnreachablePeerTest, testing::Values(1, 2));

TEST_P(UnreachablePeerTest, GaugeCountsThePeerUntilThePartitionHeals) {
  Start({.host_count = 4});
  EXPECT_THAT(SampleGauge(2s), testing::Each(0));
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return datagram.source != 1 && datagram.destination != 1;
  });
  SampleGauge(5s);
  EXPECT_THAT(SampleGauge(60s), testing::Each(1));
  cluster->GetFabric().SetFilter(nullptr);
  SampleGauge(2s);
  EXPECT_THAT(SampleGauge(2s), testing::Each(0));
}

}  // namespace
}  // namespace coflow
