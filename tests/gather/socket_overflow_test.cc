// A lead grants no more than its socket holds, because its event loop can be slower than its link.
#include "gather/gather_fixture.h"
#include "wire/frame_codec.h"

namespace coflow {
namespace {

class SocketOverflowTest : public GatherTest {
 protected:
  void StartFastLink(Duration datagram_cpu_time) {
    Start({.host_count = 101,
           .fabric = {.link_mbps = 100'000, .port_buffer_bytes = 4 << 20},
           .node = {.socket_buffer_bytes = 1 << 20},
           .datagram_cpu_time = datagram_cpu_time,
           .last_slow_host = 0});
    reply_size = 20'000;
  }
  // Returns the time that `count` concurrent gathers of 2 MB take.
  Duration RunTogether(size_t count) {
    const Time start_time = cluster->GetTime();
    std::vector<Observation*> gathers(count);
    for (Observation*& seen : gathers) seen = &Launch({.timeout = 1s, .shards = MakeShards(100)});
    for (Observation* seen : gathers) ExpectComplete(*seen);
    return cluster->GetTime() - start_time;
  }
};

TEST_F(SocketOverflowTest, LeadThatIsSlowerThanItsLinkLosesNoReply) {
  StartFastLink(1us);
  for (int round = 0; round < 20; ++round) RunTogether(4);
  EXPECT_EQ(GetFabricCounters().socket_drops, 0);
  EXPECT_EQ(GetLeadMetrics().requests_retried, 0);
}

// A repeated probe for bytes that wait in the socket would start a PathMtuProber at their sender.
TEST_F(SocketOverflowTest, LeadThatReadsItsRepliesLateDrawsNoPings) {
  Start({.host_count = 101,
         .fabric = {.link_mbps = 10'000, .port_buffer_bytes = 4 << 20},
         .node = {.socket_buffer_bytes = 16 << 20},
         .datagram_cpu_time = 20us,
         .last_slow_host = 0});
  size_t ping_count = 0;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    DecodeFrames(datagram.GetPlaintext(), [&]<typename Message>(const Message& /*frame*/) {
      ping_count += std::is_same_v<Message, PingFrame> && datagram.destination == 0;
    });
    return true;
  });
  reply_size = 50'000;
  for (int round = 0; round < 5; ++round) RunTogether(1);
  EXPECT_EQ(ping_count, 0);
}

TEST_F(SocketOverflowTest, SlowHandlersRunConcurrently) {
  StartFastLink(0us);
  handler = [this](HostId host, const ServiceCall& call) {
    return Answer{MakeReply(call), 20ms + host * 50us};
  };
  for (int round = 0; round < 8; ++round) EXPECT_LT(RunTogether(4), 45ms);
}

TEST_F(SocketOverflowTest, GrantsToDeadHostsDelayOtherGathersOnlyBriefly) {
  StartFastLink(0us);
  for (int round = 0; round < 4; ++round) RunTogether(1);
  std::vector<ReplicaList> dead_shards(200, {100});
  cluster->GetHost(100).Kill();
  Launch({.timeout = 2s, .shards = dead_shards});
  for (int round = 0; round < 20; ++round) {
    const Time start_time = cluster->GetTime();
    ExpectComplete(Launch({.timeout = 5s, .shards = MakeShards(99)}));
    EXPECT_LT(cluster->GetTime() - start_time, 20ms);
  }
}

}  // namespace
}  // namespace coflow
