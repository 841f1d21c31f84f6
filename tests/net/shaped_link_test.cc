// The shaped link over real sockets. Rates are tested in virtual time, in port_test.cc.
#include <linux/filter.h>
#include <sys/socket.h>

#include <thread>

#include "base/queues.h"
#include "net/test_host.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

// A full datagram takes two minutes, so nothing drains until the test advances the clock.
constexpr PortOptions kStalledPort{.link_mbps = 1e-4, .buffer_bytes = 4 * 1538};

void CommitOneDatagramPerQueue(TestHost& sender) {
  for (uint8_t queue = 0; queue < kQueueCount; ++queue) sender.Commit({1, queue}, queue);
  sender.link->Flush(Clock::now());
}

TEST(ShapedLinkTest, IngressPortOrdersByTheDscpOnTheWireAndDropsTheTail) {
  TestHost sender(0);
  TestHost receiver(1, {.shaping = ShapingOptions{.ingress = kStalledPort}});
  sender.AddPeer(receiver);
  CommitOneDatagramPerQueue(sender);
  ASSERT_TRUE(receiver.PollUntil([&] {
    const epoll_event event{.data = {.u64 = TestHost::kFirstToken}};
    receiver.link->Receive(Clock::now(), kNever, std::span(&event, 1),
                           [&](const auto&) { receiver.sequences.push_back(0); });
    return receiver.link->GetCounters().link_ingress_port_drops == 4;
  }));
  EXPECT_THAT(receiver.TakeSequences(1), SizeIs(1));
  receiver.clock_offset = 1h;
  EXPECT_THAT(receiver.TakeSequences(3), ElementsAre(3, 2, 1));
  EXPECT_EQ(receiver.link->Flush(Clock::now()), kNever);
}

// K2100. Until a starting link has attached its filter, the kernel can choose any of its sockets.
TEST(ShapedLinkTest, ReadsADatagramThatReachedTheQuerySocket) {
  TestHost sender(0);
  TestHost receiver(1, {.shaping = ShapingOptions{}});
  sender.AddPeer(receiver);
  sock_filter select_query_socket = BPF_STMT(BPF_RET | BPF_K, 1);
  const sock_fprog program{.len = 1, .filter = &select_query_socket};
  // The filter belongs to the port, so any of its sockets can replace it.
  const int descriptor = socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  const int is_enabled = 1;
  const SocketAddress address = receiver.link->GetBoundAddress();
  ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_REUSEPORT, &is_enabled, sizeof is_enabled), 0);
  ASSERT_EQ(bind(descriptor, address.GetSockaddr(), address.GetSize()), 0);
  ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program),
            0);
  close(descriptor);
  sender.Commit({1, 0}, 7);
  sender.link->Flush(Clock::now());
  EXPECT_THAT(receiver.TakeSequences(1), ElementsAre(7));
}

TEST(ShapedLinkTest, EgressPortOrdersByQueueAndDropsTheTail) {
  TestHost sender(0, {.shaping = ShapingOptions{kStalledPort, kStalledPort}});
  TestHost receiver(1, {.dscp_map = kSingleSocketDscpMap});
  sender.AddPeer(receiver);
  CommitOneDatagramPerQueue(sender);
  EXPECT_EQ(sender.link->GetCounters().link_datagrams_sent, 1);
  EXPECT_EQ(sender.link->GetCounters().link_egress_port_drops, 4);
  EXPECT_TRUE(sender.link->HasQueuedDatagrams(kQueryQueue));
  for (Time timeout = Clock::now(); timeout != kNever;) timeout = sender.link->Flush(timeout);
  EXPECT_FALSE(sender.link->HasQueuedDatagrams(kQueryQueue));
  EXPECT_THAT(receiver.TakeSequences(4), ElementsAre(0, 3, 2, 1));
}

TEST(ShapedLinkTest, LateReaderSeesNoDropsFromTrafficBelowLineRate) {
  TestHost sender(0);
  TestHost receiver(1, {.shaping = ShapingOptions{.ingress = {100, 4 * 1538}}});
  sender.AddPeer(receiver);
  // The kernel enables receive timestamps asynchronously.
  Time arrival;
  receiver.on_datagram = [&](const ReceivedDatagram& datagram) { arrival = datagram.arrival; };
  bool has_timestamps = false;
  for (int attempt = 0; attempt < 1000 && !has_timestamps; ++attempt) {
    sender.SendSequence(1, 1);
    std::this_thread::sleep_for(2ms);
    const Time read_time = Clock::now();
    receiver.TakeSequences(1);
    has_timestamps = arrival < read_time;
  }
  ASSERT_TRUE(has_timestamps);

  for (uint32_t sequence = 0; sequence < 40; ++sequence) {
    sender.Commit({1}, sequence);
    sender.link->Flush(Clock::now());
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_EQ(receiver.TakeSequences(40), MakeSequence(40));
  EXPECT_EQ(receiver.link->GetCounters().link_ingress_port_drops, 0);
}

class ImpairedLinkTest : public ::testing::Test {
 protected:
  ImpairedLinkTest() { sender.AddPeer(receiver); }

  TestHost sender{0, {.shaping = ShapingOptions{}}};
  TestHost receiver{1, {.shaping = ShapingOptions{}}};

  void SendOne(const Impairments& impairments, uint32_t sequence) {
    ASSERT_TRUE(sender.link->SetImpairments(impairments));
    sender.Commit({1}, sequence);
    std::this_thread::sleep_for(1ms);
    sender.link->Flush(Clock::now());
  }
};

TEST_F(ImpairedLinkTest, ImpairmentsChangeAtRunTime) {
  SendOne({.loss = 1}, 0);
  SendOne({.path_mtu = 1280}, 1);
  SendOne({.blocked_destinations = {1}}, 2);
  SendOne({.corruption = 1}, 3);
  SendOne({.delay = 60s}, 4);
  SendOne({.duplication = 1}, 5);
  SendOne({}, 6);
  EXPECT_THAT(receiver.TakeSequences(3), ElementsAre(5, 5, 6));
  sender.link->Flush(sender.link->Flush(Clock::now()));
  EXPECT_THAT(receiver.TakeSequences(1), ElementsAre(4));
  EXPECT_EQ(sender.link->GetCounters().link_impairment_drops, 3);
  EXPECT_EQ(receiver.link->GetCounters().link_unauthenticated_datagrams, 1);
}

TEST_F(ImpairedLinkTest, BlockedSourceIsAOneWayPartition) {
  ASSERT_TRUE(receiver.link->SetImpairments({.blocked_sources = {0}}));
  SendOne({}, 0);
  EXPECT_TRUE(
      receiver.PollUntil([&] { return receiver.link->GetCounters().link_impairment_drops == 1; }));
  EXPECT_THAT(receiver.sequences, IsEmpty());
  receiver.AddPeer(sender);
  receiver.SendSequence(0, 1);
  EXPECT_THAT(sender.TakeSequences(1), ElementsAre(0));
}

TEST_F(ImpairedLinkTest, InvalidOrUnshapedImpairmentsAreRefused) {
  EXPECT_FALSE(sender.link->SetImpairments({.loss = 2}));
  EXPECT_FALSE(TestHost(2).link->SetImpairments({}));
}

}  // namespace
}  // namespace coflow
