// The order in which a link passes on the datagrams of its main socket and of its query socket.
#include <thread>

#include "net/datagram_receiver.h"
#include "net/test_host.h"

namespace coflow {
namespace {

constexpr uint32_t kBacklogCount = 60;

// Lets a test send just before each read of either socket.
struct InterleavingCalls : SocketCalls {
  int ReceiveMessages(int descriptor, mmsghdr* messages, unsigned count) override {
    if (before_receive) before_receive();
    return SocketCalls::ReceiveMessages(descriptor, messages, count);
  }

  std::function<void()> before_receive;
};

// Each datagram has a send of its own, so the kernel coalesces none.
void SendSeparately(TestHost& sender, uint8_t queue, uint32_t first_sequence, uint32_t count = 1) {
  for (uint32_t sequence = first_sequence; sequence < first_sequence + count; ++sequence) {
    sender.Commit({1, queue}, sequence, 100);
    sender.link->Flush(Clock::now());
  }
}

// The kernel starts to timestamp arrivals only some time after the machine's first socket asks.
void ConnectWithTimestamps(TestHost& sender, TestHost& receiver) {
  sender.AddPeer(receiver);
  Time arrival = kNever;
  receiver.on_datagram = [&](const ReceivedDatagram& datagram) { arrival = datagram.arrival; };
  EXPECT_TRUE(receiver.PollUntil([&] {
    SendSeparately(sender, kControlQueue, 0);
    const Time sent_time = Clock::now();
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    receiver.TakeSequences(1);
    return arrival < sent_time + std::chrono::microseconds(500);
  }));
  receiver.on_datagram = nullptr;
}

void ExpectControlOvertakesQueries(const LinkOptions& sender_options,
                                   const LinkOptions& receiver_options) {
  TestHost sender(0, sender_options);
  TestHost receiver(1, receiver_options);
  sender.peers.addresses[1] =
      sender_options.bind_address.WithPort(receiver.link->GetBoundAddress().GetPort());
  sender.link->SetPeers(sender.peers);
  SendSeparately(sender, kQueryQueue, 1, kBacklogCount);
  SendSeparately(sender, kControlQueue, 0);
  const std::vector<uint32_t> sequences = receiver.TakeSequences(kBacklogCount + 1);
  EXPECT_EQ(sequences, MakeSequence(kBacklogCount + 1));
}

TEST(QuerySocketTest, RequestOvertakesABacklogOfReplies) {
  LinkOptions options{.bind_address = {INADDR_LOOPBACK, 0}};
  ExpectControlOvertakesQueries(options, options);
  options.dscp_map.values[kQueryQueue] = 35;
  ExpectControlOvertakesQueries(options, options);
}

TEST(QuerySocketTest, RequestOvertakesRepliesOfBothFamiliesAtAnIpv6Socket) {
  const LinkOptions ipv6_options{.bind_address = {in6addr_loopback, 0}};
  if (!OpenLink(
          {.boot_id = 1, .bind_address = ipv6_options.bind_address, .peers = TestHost(0).peers}))
    GTEST_SKIP() << "the machine has no IPv6 loopback address";
  const LinkOptions receiver_options{.bind_address = {in6addr_any, 0}};
  ExpectControlOvertakesQueries(ipv6_options, receiver_options);
  ExpectControlOvertakesQueries({.bind_address = {INADDR_LOOPBACK, 0}}, receiver_options);
}

// Each even sequence is a control datagram that announces the next, which is payload.
TEST(QuerySocketTest, PayloadNeverOvertakesAnEarlierControlDatagram) {
  for (const uint32_t initial_count : {2U, 2 * kBacklogCount}) {
    InterleavingCalls calls;
    TestHost sender(0);
    TestHost receiver(1, {.socket_calls = &calls});
    ConnectWithTimestamps(sender, receiver);
    uint32_t sent_count = 0;
    calls.before_receive = [&] {
      if (sent_count == 3 * kBacklogCount) return;
      SendSeparately(sender, kControlQueue, sent_count++);
      SendSeparately(sender, kQueryQueue, sent_count++);
    };
    while (sent_count < initial_count) calls.before_receive();
    uint32_t announced_count = 0;
    for (const uint32_t sequence : receiver.TakeSequences(size_t{3} * kBacklogCount)) {
      announced_count += sequence % 2 == 0 ? 1 : 0;
      EXPECT_LT(sequence / 2, announced_count);
    }
  }
}

// The core judges losses by the arrival of an iteration's last datagram.
TEST(QuerySocketTest, IterationEndsWithADatagramThatPrecedesAllUnreadOnes) {
  for (const auto& [first_queue, second_queue] :
       {std::pair(kQueryQueue, kControlQueue), std::pair(kControlQueue, kQueryQueue)}) {
    TestHost sender(0);
    TestHost receiver(1);
    ConnectWithTimestamps(sender, receiver);
    SendSeparately(sender, first_queue, 0, kBacklogCount);
    SendSeparately(sender, second_queue, kBacklogCount, 3);
    receiver.receive_end_time = Time::min();
    std::vector<uint32_t> unread = MakeSequence(kBacklogCount + 3);
    while (!unread.empty()) {
      const std::vector<uint32_t> sequences = receiver.TakeSequences(1);
      ASSERT_FALSE(sequences.empty());
      for (const uint32_t sequence : sequences) std::erase(unread, sequence);
      if (!unread.empty()) {
        EXPECT_LT(sequences.back(), unread.front());
      }
    }
  }
}

TEST(QuerySocketTest, FloodOfControlDatagramsStarvesNoReply) {
  InterleavingCalls calls;
  TestHost sender(0);
  TestHost receiver(1, {.io_thread_count = 0, .socket_calls = &calls});
  ConnectWithTimestamps(sender, receiver);
  SendSeparately(sender, kControlQueue, 1, kBacklogCount);
  SendSeparately(sender, kQueryQueue, 0);
  calls.before_receive = [&] {
    SendSeparately(sender, kControlQueue, 1, DatagramReceiver::kMessageCount);
  };
  EXPECT_THAT(receiver.TakeSequences(size_t{2} * kBacklogCount), testing::Contains(0));
}

}  // namespace
}  // namespace coflow
