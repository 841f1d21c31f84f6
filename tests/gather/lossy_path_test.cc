// Gathers over a path that loses most of its datagrams.
#include <random>

#include "gather/gather_fixture.h"

namespace coflow {
namespace {

using LossyPathTest = GatherTest;

// K2201. The losses look like congestion. At first, the other ports deliver nothing.
TEST_F(LossyPathTest, IsLeftOnceAnotherPortWorks) {
  Start({.host_count = 2, .fabric = {.link_mbps = 1000}});
  reply_size = 200'000;
  std::mt19937 random;
  uint8_t port_index = 0;
  for (const bool do_other_ports_work : {false, true}) {
    ASSERT_EQ(port_index, 0);
    cluster->GetFabric().SetFilter([&, do_other_ports_work](const SimulatedDatagram& datagram) {
      if (datagram.source == 0) return true;
      if (datagram.has_payload) port_index = datagram.port_index;
      return datagram.port_index == 0 ? random() % 100 >= 60 : do_other_ports_work;
    });
    for (int count = 0; count < 200; ++count) {
      Launch({.timeout = 300ms, .shards = {{1}}});
      cluster->RunFor(33ms);
    }
  }
  cluster->GetFabric().SetFilter(nullptr);
  EXPECT_NE(port_index, 0);
}

}  // namespace
}  // namespace coflow
