// P3 for a retransmission that waits at its sender's port behind a more urgent coflow, or whose
// grant is delayed.
#include "core/scenario.h"

namespace coflow {
namespace {

class QueuedResendTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kFlowBytes = 100'000;

  // Withholds the last datagram of flow 0, and then fills the port of its sender for 500 ms.
  Coflow StartTransfers() {
    Start({.host_count = 8, .fabric = {.link_mbps = 100}});
    cluster->GetFabric().SetFilter([this](const SimulatedDatagram& datagram) {
      if (datagram.destination != 0 || !datagram.has_payload) return true;
      payload_time = cluster->GetTime();
      const bool is_last = HasFrame<DataFrame>(datagram, [](const DataFrame& frame) {
        return frame.offset + frame.payload.size() == kFlowBytes;
      });
      if (!is_last || last_datagram.size > 0) return true;
      last_datagram = datagram;
      return false;
    });
    Coflow coflow = Create(0, {.timeout = 1s, .flows = MakeFanIn(0, 1, 2)});
    Open(coflow);
    Send(coflow, coflow.flows[0], kFlowBytes);
    EXPECT_TRUE(cluster->RunUntil([&] { return last_datagram.size > 0; }));
    for (const HostId receiver : {4, 5, 6})
      Launch(receiver, {.timeout = 800ms, .flows = MakeFanIn(receiver, 1, 1)}, 2'000'000);
    return coflow;
  }

  SimulatedDatagram last_datagram;
  Time payload_time;
};

TEST_F(QueuedResendTest, ResendOfAStoredFlowExpires) {
  StartTransfers();
  cluster->RunFor(80ms);
  const Time arrival_time = cluster->GetTime();
  cluster->GetFabric().Inject(arrival_time, last_datagram);
  cluster->RunFor(1s);
  EXPECT_LT(payload_time - arrival_time, 200ms);
}

TEST_F(QueuedResendTest, ResendOfALostDatagramOutlastsTheWait) {
  Coflow coflow = StartTransfers();
  Send(coflow, coflow.flows[1], kFlowBytes);
  ExpectOnTime(coflow);
}

// A receiver relays no demotion to the sender of a stored flow.
TEST_F(QueuedResendTest, DelayedGrantOfAStoredFlowReleasesNoBytes) {
  std::optional<SimulatedDatagram> delayed_grant;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    if (datagram.source == 1 && datagram.has_payload) payload_time = cluster->GetTime();
    if (delayed_grant || datagram.destination != 1 || !HasFrame<GrantFrame>(datagram)) return true;
    delayed_grant = datagram;
    return false;
  });
  Coflow coflow = Create(3, {.timeout = 10s, .flows = MakeFanIn(0, 1, 2)});
  Open(coflow);
  Send(coflow, coflow.flows[0], kFlowBytes);
  ASSERT_TRUE(cluster->RunUntil([&] { return GetHost(0).GetMetrics().flows_verified == 1; }));
  cluster->RunFor(900ms);
  const Time arrival_time = cluster->GetTime();
  cluster->GetFabric().Inject(arrival_time, delayed_grant.value());
  cluster->RunFor(1s);
  EXPECT_LT(payload_time, arrival_time);
  Send(coflow, coflow.flows[1], kFlowBytes);
  ExpectOnTime(coflow);
}

TEST_F(QueuedResendTest, LostDatagramIsResentAlthoughEveryGrantIsDelayed) {
  bool is_delaying = false;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    if (is_delaying && datagram.destination == 1 && HasFrame<GrantFrame>(datagram)) {
      cluster->GetFabric().Inject(cluster->GetTime() + 900ms, datagram);
      return false;
    }
    return !HasFrame<DataFrame>(datagram, [](const DataFrame& frame) {
      return frame.offset + frame.payload.size() == kFlowBytes;
    }) || std::exchange(is_delaying, true);
  });
  ExpectOnTime(Launch(3, {.timeout = 10s, .flows = MakeFanIn(0, 1, 1)}, kFlowBytes));
  EXPECT_TRUE(is_delaying);
}

}  // namespace
}  // namespace coflow
