#include "sim/fabric.h"

#include <gmock/gmock.h>

namespace coflow {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Pair;

// At 100 Mbps, a datagram of 1,250 wire bytes takes 100 us on each port.
class FabricTest : public testing::Test, public FabricEndpoint {
 protected:
  static constexpr HostId kHostCount = 8;

  explicit FabricTest(uint32_t rack_size = 0)
      : fabric_(queue_, kHostCount,
                {.link_mbps = 100, .port_buffer_bytes = 5000, .rack_size = rack_size}, 1) {
    for (HostId host = 0; host < kHostCount; ++host) fabric_.Attach(host, *this);
  }
  void Receive(SimulatedDatagram* datagram) override {
    arrivals_.emplace_back(queue_.GetTime().time_since_epoch(), datagram->queue);
    fabric_.Free(datagram);
  }
  void Send(HostId source, HostId destination, uint8_t queue) {
    SimulatedDatagram* datagram = fabric_.Allocate();
    datagram->source = source;
    datagram->destination = destination;
    datagram->boot_id = 1;
    datagram->queue = queue;
    datagram->size = 1250 - kEnvelopeBytes - kFramingBytes;
    fabric_.Send(datagram);
  }
  void RunEvents() {
    while (queue_.RunNext(queue_.GetTime() + 1s)) {
    }
  }

  EventQueue queue_;
  Fabric fabric_;
  std::vector<std::pair<Duration, int>> arrivals_;
};

TEST_F(FabricTest, SerializesTwiceAndServesHigherQueuesFirst) {
  Send(0, 1, 0);
  Send(0, 1, 1);
  Send(0, 1, 7);
  RunEvents();
  EXPECT_THAT(arrivals_, ElementsAre(Pair(225us, 0), Pair(325us, 7), Pair(425us, 1)));
}

TEST_F(FabricTest, DropsIncastBeyondThePortBuffer) {
  for (HostId source = 1; source < kHostCount; ++source) Send(source, 0, 0);
  RunEvents();
  EXPECT_EQ(arrivals_.size(), 4);
  EXPECT_EQ(fabric_.GetCounters().port_drops, 3);
}

TEST_F(FabricTest, OneWayPartitionPassesTheOtherDirectionUntilHealed) {
  fabric_.Partition({0}, PartitionDirection::kOutbound);
  Send(0, 1, 1);
  Send(1, 0, 2);
  RunEvents();
  fabric_.HealPartitions();
  Send(0, 1, 3);
  RunEvents();
  EXPECT_THAT(arrivals_, ElementsAre(Pair(testing::_, 2), Pair(testing::_, 3)));
}

TEST_F(FabricTest, ChargedAndCorruptedDatagramsUseTheLinkButAreNotDelivered) {
  fabric_.SetImpairments(2, {.corruption = 1});
  Send(2, 3, 5);
  fabric_.ChargeControlDatagram(0, 1, 1250 - kEnvelopeBytes - kFramingBytes);
  Send(0, 1, 0);
  RunEvents();
  EXPECT_THAT(arrivals_, ElementsAre(Pair(325us, 0)));
}

TEST_F(FabricTest, PathRateOverridesTheLinkRateUntilItIsCleared) {
  fabric_.SetImpairments(1, {.path_mbps = 25});
  Send(0, 1, 0);
  RunEvents();
  fabric_.SetImpairments(1, {});
  const Duration start = queue_.GetTime().time_since_epoch();
  Send(0, 1, 0);
  RunEvents();
  EXPECT_THAT(arrivals_, ElementsAre(Pair(525us, 0), Pair(start + 225us, 0)));
}

// Four hosts share an uplink with the rate of one host's port.
class RackFabricTest : public FabricTest {
 protected:
  RackFabricTest() : FabricTest(/*rack_size=*/4) {}
};

TEST_F(RackFabricTest, OnlyTrafficBetweenRacksSharesTheUplink) {
  Send(0, 4, 1);
  Send(1, 5, 1);
  Send(2, 3, 2);
  RunEvents();
  EXPECT_THAT(arrivals_, ElementsAre(Pair(225us, 2), Pair(425us, 1), Pair(525us, 1)));
}

}  // namespace
}  // namespace coflow
