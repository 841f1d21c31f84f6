// Gathers between two hosts whose path fails for their own source ports.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

// The parameter has a bit for each host whose path fails.
class GatherPathTest : public GatherTest, public testing::WithParamInterface<int> {};

TEST_P(GatherPathTest, FailedPathIsLeftUntilThePairIsIdle) {
  Start({.host_count = 2});
  bool has_failed = true;
  int other_port_count = 0;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    other_port_count += datagram.port_index != 0 ? 1 : 0;
    return !has_failed || datagram.port_index != 0 || (GetParam() >> datagram.source & 1) == 0;
  });
  ExpectComplete(Launch({.timeout = 300ms, .shards = MakeShards(1)}));
  EXPECT_GT(other_port_count, 0);
  has_failed = false;
  cluster->RunFor(1min);
  other_port_count = 0;
  ExpectComplete(Launch({.timeout = 300ms, .shards = MakeShards(1)}));
  EXPECT_EQ(other_port_count, 0);
  cluster->GetFabric().SetFilter(nullptr);
}

INSTANTIATE_TEST_SUITE_P(Directions, GatherPathTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace coflow
