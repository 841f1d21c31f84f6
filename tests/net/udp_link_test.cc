#include <netinet/udp.h>
#include <poll.h>

#include <map>
#include <set>
#include <thread>

#include "net/test_host.h"
#include "net/udp_socket.h"

namespace coflow {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::SizeIs;

bool IsSegmented(const msghdr& header) { return header.msg_controllen > CMSG_SPACE(sizeof(int)); }

uint16_t GetPort(const msghdr& header) {
  return ntohs(static_cast<const sockaddr_in*>(header.msg_name)->sin_port);
}

// Fails messages as sendmmsg does: only the first message's error is reported.
struct FaultyCalls : SocketCalls {
  int SendMessages(int descriptor, mmsghdr* messages, unsigned count) override {
    last_descriptor = descriptor;
    if (descriptor == full_descriptor) {
      errno = EAGAIN;
      return -1;
    }
    for (unsigned index = 0; index < count; ++index) {
      if (const int error = get_error(messages[index].msg_hdr); error != 0) {
        errno = error;
        return index == 0 ? -1 : static_cast<int>(index);
      }
      if (SocketCalls::SendMessages(descriptor, messages + index, 1) != 1) {
        return index == 0 ? -1 : static_cast<int>(index);
      }
      segmented_count += IsSegmented(messages[index].msg_hdr) ? 1 : 0;
    }
    return static_cast<int>(count);
  }

  int SetOption(int descriptor, int level, int name, int value) override {
    if (level == SOL_SOCKET && name == SO_REUSEPORT && !can_share_port) return -1;
    if (level == SOL_UDP && !has_offloads) return -1;
    if (level == SOL_SOCKET && name == SO_RCVBUF) value = std::min(value, rmem_max);
    return SocketCalls::SetOption(descriptor, level, name, value);
  }

  uid_t GetUserId() override { return 0; }

  std::function<int(const msghdr&)> get_error = [](const msghdr&) { return 0; };
  int last_descriptor = -1;
  int full_descriptor = -1;
  int segmented_count = 0;
  int rmem_max = INT32_MAX;
  bool has_offloads = true;
  bool can_share_port = true;
};

class UdpLinkTest : public ::testing::Test {
 protected:
  UdpLinkTest() { sender.AddPeer(receiver); }

  FaultyCalls calls;
  TestHost sender{0, {.io_thread_count = 0, .socket_calls = &calls}};
  TestHost receiver{1};
};

TEST_F(UdpLinkTest, ReceiveYieldsAtItsEndTimeAndLosesNothing) {
  // Increasing sizes are not coalesced.
  for (uint32_t sequence = 0; sequence < 100; ++sequence)
    sender.Commit({1}, sequence, 10 + sequence);
  sender.link->Flush(Clock::now());
  receiver.receive_end_time = Time::min();
  ASSERT_TRUE(receiver.PollUntil([&] { return !receiver.sequences.empty(); }));
  EXPECT_LT(receiver.sequences.size(), 50);
  EXPECT_EQ(receiver.TakeSequences(100), MakeSequence(100));
}

TEST_F(UdpLinkTest, DeliversIdentitySizeAndDscp) {
  TestHost ordered_receiver(1, {.dscp_map = kSingleSocketDscpMap});
  sender.AddPeer(ordered_receiver);
  const std::vector<size_t> sizes = {1439, 1439, 700, 1439, 5, 5, 900, 900};
  ordered_receiver.on_datagram = [&](const ReceivedDatagram& datagram) {
    const uint32_t sequence = ordered_receiver.sequences.back();
    EXPECT_EQ(datagram.peer, 0);
    EXPECT_EQ(datagram.boot_id, 100);
    EXPECT_EQ(datagram.plaintext.size(), sizes[sequence % 8]);
    EXPECT_EQ(datagram.dscp, sequence / 7 * 8);
  };
  for (uint32_t sequence = 0; sequence < 56; ++sequence) {
    sender.Commit({1, static_cast<uint8_t>(sequence / 7)}, sequence, sizes[sequence % 8]);
  }
  EXPECT_EQ(sender.link->Flush(Clock::now()), kNever);
  EXPECT_EQ(ordered_receiver.TakeSequences(56), MakeSequence(56));
  EXPECT_EQ(sender.link->GetCounters().link_send_calls, 1);
}

TEST_F(UdpLinkTest, NamesTheSendersOfABatchBeforeItsFirstDatagram) {
  std::vector<HostId> senders;
  TestHost lead(2, {.prefetch_peer = [&](HostId peer) { senders.push_back(peer); }});
  for (TestHost* shard : {&sender, &receiver}) {
    shard->AddPeer(lead);
    shard->SendSequence(2, 1);
  }
  lead.on_datagram = [&](const ReceivedDatagram&) { EXPECT_THAT(senders, ElementsAre(0, 1)); };
  EXPECT_THAT(lead.TakeSequences(2), SizeIs(2));
}

TEST_F(UdpLinkTest, SegmentsRunsWithinTheKernelLimits) {
  sender.SendSequence(1, 50);
  EXPECT_EQ(receiver.TakeSequences(50), MakeSequence(50));
  EXPECT_EQ(calls.segmented_count, 2);
  sender.SendSequence(1, 200, 10);
  EXPECT_EQ(receiver.TakeSequences(200), MakeSequence(200));
  EXPECT_EQ(calls.segmented_count, 2 + 4);
}

TEST_F(UdpLinkTest, WorksOnAKernelWithoutOffloads) {
  calls.has_offloads = false;
  TestHost plain(2, {.socket_calls = &calls});
  plain.AddPeer(plain);
  plain.SendSequence(2, 20);
  EXPECT_EQ(plain.TakeSequences(20), MakeSequence(20));
  EXPECT_EQ(calls.segmented_count, 0);
}

TEST_F(UdpLinkTest, FailedSegmentationIsDisabledAndResentAtOnce) {
  for (const int error : {EIO, EINVAL}) {
    int failure_count = 0;
    calls.get_error = [&](const msghdr& header) {
      failure_count += IsSegmented(header) ? 1 : 0;
      return IsSegmented(header) ? error : 0;
    };
    TestHost host(2, {.socket_calls = &calls});
    host.AddPeer(receiver);
    for (int round = 0; round < 2; ++round) {
      host.SendSequence(1, 20);
      EXPECT_EQ(receiver.TakeSequences(20), MakeSequence(20));
    }
    EXPECT_EQ(failure_count, 1);
    EXPECT_THAT(host.GetWarnings("segmentation offload"), SizeIs(1));
  }
}

TEST_F(UdpLinkTest, OversizeDatagramsAreCountedAndKeepSegmentationEnabled) {
  calls.get_error = [](const msghdr& header) {
    if (header.msg_iov->iov_len + kIpUdpBytes <= 1280) return 0;
    return IsSegmented(header) ? EINVAL : EMSGSIZE;
  };
  for (uint32_t sequence = 0; sequence < 5; ++sequence) sender.Commit({1}, sequence);
  sender.Commit({1}, 5, 100);
  sender.link->Flush(Clock::now());
  EXPECT_THAT(receiver.TakeSequences(1), ElementsAre(5));
  EXPECT_EQ(sender.link->GetCounters().link_oversize_errors, 5);
  EXPECT_THAT(sender.GetWarnings("1500-byte IP packet"), SizeIs(1));

  sender.SendSequence(1, 3, 100);
  EXPECT_EQ(receiver.TakeSequences(3), MakeSequence(3));
  EXPECT_EQ(calls.segmented_count, 1);
}

TEST_F(UdpLinkTest, ErrorForOneDestinationDoesNotAffectOthers) {
  TestHost unreachable(2);
  sender.AddPeer(unreachable);
  const uint16_t port = unreachable.link->GetBoundAddress().GetPort();
  for (const int error : {EPERM, ENETUNREACH}) {
    calls.get_error = [&](const msghdr& header) { return GetPort(header) == port ? error : 0; };
    for (uint32_t sequence = 0; sequence < 10; ++sequence) {
      sender.Commit({1}, sequence);
      sender.Commit({2}, sequence);
    }
    sender.link->Flush(Clock::now());
    EXPECT_EQ(receiver.TakeSequences(10), MakeSequence(10));
    EXPECT_THAT(sender.GetWarnings(std::strerror(error)), ElementsAre(HasSubstr("host 2")));
  }
  EXPECT_EQ(sender.link->GetCounters().link_send_errors, 20);
}

TEST_F(UdpLinkTest, FullSendBufferIsRetriedOnceThenDrops) {
  int failure_count = 1;
  calls.get_error = [&](const msghdr&) { return failure_count-- > 0 ? EAGAIN : 0; };
  sender.SendSequence(1, 10);
  EXPECT_EQ(receiver.TakeSequences(10), MakeSequence(10));

  failure_count = 1000;
  sender.SendSequence(1, 10);
  EXPECT_EQ(failure_count, 998);
  EXPECT_EQ(sender.link->GetCounters().link_socket_send_drops, 10);

  failure_count = 0;
  sender.SendSequence(1, 3);
  EXPECT_EQ(receiver.TakeSequences(3), MakeSequence(3));
}

TEST_F(UdpLinkTest, CappedBufferIsReportedAndHoldsItsStatedCapacity) {
  calls.rmem_max = 100'000;
  TestHost capped(2, {.socket_buffer_bytes = 8 << 20, .socket_calls = &calls});
  EXPECT_THAT(capped.GetWarnings("net.core.rmem_max"),
              ElementsAre(::testing::AllOf(HasSubstr("100000"), HasSubstr("8388608"))));
  sender.AddPeer(capped);
  const auto send_separately = [&](size_t count) {
    for (size_t index = 0; index < count; ++index) sender.SendSequence(2, 1);
  };
  const size_t capacity = capped.link->GetReceiveCapacity() / 1538;
  EXPECT_GE(capacity, 50);
  send_separately(capacity);
  EXPECT_THAT(capped.TakeSequences(capacity), SizeIs(capacity));
  EXPECT_EQ(capped.link->GetCounters().link_socket_receive_drops, 0);

  send_separately(400);
  EXPECT_TRUE(capped.PollUntil([&] {
    return capped.sequences.size() + capped.link->GetCounters().link_socket_receive_drops == 400;
  }));
  EXPECT_GT(capped.link->GetCounters().link_socket_receive_drops, 0);
}

TEST_F(UdpLinkTest, DatagramUnderAnotherKeyOnlyIncrementsACounter) {
  sender.peers.keyring.keys[0].secret = {8};
  sender.link->SetPeers(sender.peers);
  sender.SendSequence(1, 5);
  EXPECT_TRUE(receiver.PollUntil(
      [&] { return receiver.link->GetCounters().link_unauthenticated_datagrams == 5; }));
  EXPECT_THAT(receiver.sequences, IsEmpty());
}

TEST_F(UdpLinkTest, SourceAddressIsUsedOnlyOnRequestAndSurvivesAReload) {
  receiver.AddPeer(sender);
  TestHost moved(0, {.boot_id = 555});
  moved.AddPeer(receiver);
  receiver.on_datagram = [&](const ReceivedDatagram&) {
    receiver.Commit({.peer = 0, .to_source_address = true}, 1);
    receiver.Commit({0}, 2);
    receiver.link->AdoptSourceAddress(0);
    receiver.Commit({0}, 3);
  };
  moved.SendSequence(1, 1);
  receiver.TakeSequences(1);
  EXPECT_THAT(sender.TakeSequences(1), ElementsAre(2));
  EXPECT_THAT(moved.TakeSequences(2), ElementsAre(1, 3));

  receiver.link->SetPeers(receiver.peers);
  receiver.SendSequence(0, 1);
  EXPECT_THAT(moved.TakeSequences(1), ElementsAre(0));
}

TEST_F(UdpLinkTest, ConfiguredAddressIsUsedOnRequestAfterAnAdoption) {
  receiver.AddPeer(sender);
  EXPECT_FALSE(receiver.link->RefreshAddress(0));
  TestHost moved(0, {.boot_id = 555});
  moved.AddPeer(receiver);
  receiver.on_datagram = [&](const ReceivedDatagram&) {
    receiver.link->AdoptSourceAddress(0);
    EXPECT_FALSE(receiver.link->IsFromConfiguredAddress(0));
    receiver.Commit({.peer = 0, .to_configured_address = true}, 1);
    receiver.Commit({0}, 2);
  };
  moved.SendSequence(1, 1);
  receiver.TakeSequences(1);
  EXPECT_TRUE(receiver.link->RefreshAddress(0));
  EXPECT_THAT(sender.TakeSequences(1), ElementsAre(1));
  EXPECT_THAT(moved.TakeSequences(1), ElementsAre(2));
  receiver.link->RestoreConfiguredAddress(0);
  EXPECT_FALSE(receiver.link->RefreshAddress(0));
  receiver.on_datagram = [&](const ReceivedDatagram&) {
    EXPECT_TRUE(receiver.link->IsFromConfiguredAddress(0));
  };
  sender.SendSequence(1, 1);
  receiver.TakeSequences(1);
}

TEST_F(UdpLinkTest, FullSendSocketIsReplacedOnTheSamePort) {
  receiver.AddPeer(sender);
  receiver.on_datagram = [&](const ReceivedDatagram& datagram) {
    EXPECT_EQ(datagram.source, sender.link->GetBoundAddress());
  };
  for (int round = 0; round < 20; ++round) {
    calls.full_descriptor = calls.last_descriptor;
    sender.SendSequence(1, 3);
    EXPECT_EQ(receiver.TakeSequences(3), MakeSequence(3));
    // The kernel would otherwise choose among the port's sockets by a hash of the source port.
    TestHost other(2);
    other.AddPeer(sender);
    other.SendSequence(0, 1);
    EXPECT_EQ(sender.TakeSequences(1), MakeSequence(1));
  }
}

// K1861
TEST_F(UdpLinkTest, FullSendSocketIsReplacedAfterSetuid) {
  calls.can_share_port = false;
  receiver.on_datagram = [&](const ReceivedDatagram& datagram) {
    EXPECT_EQ(datagram.source, sender.link->GetBoundAddress());
  };
  for (int round = 0; round < 100; ++round) {
    calls.full_descriptor = calls.last_descriptor;
    sender.SendSequence(1, 3);
    ASSERT_EQ(receiver.TakeSequences(3), MakeSequence(3));
  }
}

TEST_F(UdpLinkTest, EachPortIndexKeepsItsOwnSourcePort) {
  std::map<uint32_t, std::set<uint16_t>> ports_by_index;
  receiver.on_datagram = [&](const ReceivedDatagram& datagram) {
    ports_by_index[receiver.sequences.back()].insert(datagram.source.GetPort());
  };
  for (int round = 0; round < 2; ++round) {
    for (uint8_t index = 0; index < kSourcePortCount; ++index)
      sender.Commit({.peer = 1, .port_index = index}, index);
    sender.link->Flush(Clock::now());
    EXPECT_EQ(receiver.TakeSequences(kSourcePortCount), MakeSequence(kSourcePortCount));
    calls.full_descriptor = calls.last_descriptor;
  }
  EXPECT_THAT(ports_by_index[0], ElementsAre(sender.link->GetBoundAddress().GetPort()));
  std::set<uint16_t> all_ports;
  for (const auto& [index, ports] : ports_by_index) {
    EXPECT_THAT(ports, SizeIs(1));
    all_ports.insert(*ports.begin());
  }
  EXPECT_THAT(all_ports, SizeIs(kSourcePortCount));
}

TEST_F(UdpLinkTest, HeaderCanForbidSegmentation) {
  for (uint32_t sequence = 0; sequence < 10; ++sequence)
    sender.Commit({.peer = 1, .may_be_segmented = false}, sequence);
  sender.link->Flush(Clock::now());
  EXPECT_EQ(receiver.TakeSequences(10), MakeSequence(10));
  EXPECT_EQ(calls.segmented_count, 0);
}

TEST_F(UdpLinkTest, IcmpErrorsOfAClosedPortCostOtherPeersNothing) {
  {
    const TestHost stopped(2);
    sender.AddPeer(stopped);
  }
  for (int round = 0; round < 20; ++round) {
    sender.SendSequence(2, 1);
    sender.SendSequence(1, 1);
    EXPECT_EQ(receiver.TakeSequences(1), MakeSequence(1));
  }
  EXPECT_EQ(sender.link->GetCounters().link_send_errors, 0);
}

TEST_F(UdpLinkTest, AnotherWireVersionIsNamedOnce) {
  const int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
  const SocketAddress address = receiver.link->GetBoundAddress();
  const std::array<uint8_t, 64> datagram{0x10, 3, 0, 7};
  for (int index = 0; index < 2; ++index)
    sendto(descriptor, datagram.data(), datagram.size(), 0, address.GetSockaddr(),
           address.GetSize());
  close(descriptor);
  EXPECT_TRUE(receiver.PollUntil(
      [&] { return receiver.link->GetCounters().link_version_mismatches == 2; }));
  EXPECT_THAT(receiver.GetWarnings("version 1, but this node uses version 3"),
              ElementsAre(HasSubstr("host 3")));
}

TEST_F(UdpLinkTest, Ipv6CarriesFullDatagramsAndTheConfiguredDscp) {
  const SocketAddress loopback(in6addr_loopback, 0);
  if (!OpenLink({.boot_id = 1, .bind_address = loopback, .peers = sender.peers}))
    GTEST_SKIP() << "the machine has no IPv6 loopback address";
  TestHost first(2, {.bind_address = loopback, .dscp_map = {{46}}});
  TestHost second(3, {.bind_address = loopback});
  first.AddPeer(second);
  second.on_datagram = [&](const ReceivedDatagram& datagram) {
    EXPECT_EQ(datagram.dscp, 46);
    EXPECT_EQ(datagram.source, first.link->GetBoundAddress());
  };
  for (uint32_t sequence = 0; sequence < 20; ++sequence) first.Commit({3}, sequence);
  first.link->Flush(Clock::now());
  EXPECT_EQ(second.TakeSequences(20), MakeSequence(20));
}

TEST_F(UdpLinkTest, NameThatResolvesLaterGetsItsAddress) {
  TestHost named(2);
  const Endpoint endpoint{"localhost", named.link->GetBoundAddress().GetPort()};
  sender.peers.resolver =
      std::make_shared<NameResolver>(std::map<HostId, Endpoint>{{2, endpoint}}, AF_INET, nullptr);
  sender.link->SetPeers(sender.peers);
  sender.peers.resolver->WaitUntilIdle(std::chrono::seconds(30));
  sender.Poll();
  sender.SendSequence(2, 1);
  EXPECT_EQ(named.TakeSequences(1), MakeSequence(1));
}

TEST_F(UdpLinkTest, PeerWithoutAnAddressIsCounted) {
  sender.SendSequence(3, 1);
  sender.SendSequence(999, 1);
  EXPECT_EQ(sender.link->GetCounters().link_send_errors, 2);
}

TEST_F(UdpLinkTest, OpenNamesTheAddressInUse) {
  const SocketAddress address = receiver.link->GetBoundAddress();
  const auto link = OpenLink({.boot_id = 1, .bind_address = address, .peers = sender.peers});
  ASSERT_FALSE(link);
  EXPECT_THAT(link.error().message, HasSubstr("cannot bind UDP socket " + FormatAddress(address)));
}

// Alternates between load and silence, so that both directions move to threads and back, and
// rotates the key under load.
TEST(BusyLinkTest, HandOffsKeepOrderAndLoseNothing) {
  constexpr uint32_t kWindow = 80;
  TestHost sender(0);
  TestHost receiver(1);
  sender.AddPeer(receiver);
  uint32_t next_sequence = 0;
  for (uint8_t phase = 1; phase <= 3; ++phase) {
    receiver.peers.keyring.keys.push_back({.id = phase, .secret = {phase}});
    for (int round = 0; round < 300; ++round) {
      if (round == 200) {
        receiver.link->SetPeers(receiver.peers);
        sender.peers.keyring = {receiver.peers.keyring.keys, phase};
        sender.link->SetPeers(sender.peers);
      }
      // Rising sizes prevent segmentation, which makes each datagram count toward the load.
      for (uint32_t index = 0; index < kWindow; ++index) {
        sender.Commit({1}, next_sequence++, 1000 + index);
      }
      sender.link->Flush(Clock::now());
      ASSERT_TRUE(receiver.PollUntil([&] { return receiver.sequences.size() == next_sequence; }));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(80));
  }
  EXPECT_EQ(receiver.sequences, MakeSequence(next_sequence));
}

// K1851. A child process holds every descriptor until its exec.
TEST(UdpSocketStartTest, ReceivesAlthoughAChildHeldItsDescriptorsDuringTheStart) {
  struct DuplicatingCalls : SocketCalls {
    int SetOption(int descriptor, int level, int name, int value) override {
      duplicates.push_back(dup(descriptor));
      return SocketCalls::SetOption(descriptor, level, name, value);
    }
    std::vector<int> duplicates;
  } calls;
  const auto receiver =
      UdpSocket::Open({.bind_address = {INADDR_LOOPBACK, 0}, .socket_calls = &calls}).value();
  for (const int descriptor : calls.duplicates) close(descriptor);
  const SocketAddress address = receiver->GetBoundAddress();
  const int sender = socket(address.GetFamily(), SOCK_DGRAM | SOCK_CLOEXEC, 0);
  ASSERT_EQ(sendto(sender, "x", 1, 0, address.GetSockaddr(), address.GetSize()), 1);
  close(sender);
  pollfd request{.fd = receiver->GetDescriptor(), .events = POLLIN};
  EXPECT_EQ(poll(&request, 1, /*timeout=*/10'000), 1);
}

}  // namespace
}  // namespace coflow
