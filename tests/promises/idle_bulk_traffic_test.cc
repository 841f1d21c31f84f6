// What open bulk coflows without any Send cost their lead.
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

using IdleBulkTrafficTest = QuorumTest;

// With this round trip, the lead needs 20 s to measure the rates of its witnesses' clocks.
TEST_F(IdleBulkTrafficTest, CorrectionsOfDeadlinesShareDatagrams) {
  Start({.host_count = 3, .fabric = {.rtt = 40ms}});
  for (int count = 0; count < 900; ++count) {
    const Coflow coflow = Create(1, {.timeout = 3600s, .flows = {{0, 0}}});
    GetHost(1).Submit(OpenRequest{coflow.spec, coflow.flows});
    cluster->RunFor(5ms);
  }
  cluster->RunFor(3s);
  int datagram_count = 0;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& /*datagram*/) {
    ++datagram_count;
    return true;
  });
  cluster->RunFor(5s);
  cluster->GetFabric().SetFilter(nullptr);
  EXPECT_LT(datagram_count / 5, 500);
}

}  // namespace
}  // namespace coflow
