// S25: a path that drops large datagrams does not stop gathers.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

using GatherPathMtuTest = GatherTest;

TEST_F(GatherPathMtuTest, ShardsProbeAlthoughTheLeadSwitchesReplicas) {
  Start({.host_count = 7, .fabric = {.link_mbps = 10'000}});
  cluster->GetFabric().SetFilter(
      [](const SimulatedDatagram& datagram) { return datagram.GetPlaintext().size() < 1300; });
  reply_size = 1350;
  ExpectComplete(Launch({.timeout = 2s, .shards = MakeShards(3, 2)}));
}

}  // namespace
}  // namespace coflow
