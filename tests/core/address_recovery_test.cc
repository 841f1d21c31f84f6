// Peers whose addresses have changed.
#include "core/peer/peers.h"
#include "core/transcript.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;
using testing::Not;

TEST(AddressRecoveryTest, HandshakesContinueUntilThePeerResponds) {
  Transcript node({.host_count = 2, .store_kind = StoreKind::kNone});
  node.GetHost().Kill();
  ASSERT_TRUE(node.GetHost().Start());
  node.RunFor(10min);
  node.RunFor(5s);
  const std::vector<PingFrame> pings = node.ListFrames<PingFrame>(1);
  ASSERT_THAT(pings, Not(IsEmpty()));
  EXPECT_LE(pings.size(), 2);
  EXPECT_EQ(node.GetHost().GetMetrics().unreachable_peers, 0);
  node.Feed(1, PongFrame{.nonce = pings.back().nonce});
  EXPECT_EQ(node.GetHost().GetMetrics().verified_peers, 1);
  node.RunFor(1min);
  EXPECT_THAT(node.ListOutput(), IsEmpty());
}

TEST(AddressRecoveryTest, HandshakesResumeAfterAPeerHasShutDown) {
  Transcript node({.host_count = 2, .store_kind = StoreKind::kNone});
  node.Feed(1, ShutdownFrame{});
  node.RunFor(10min);
  node.RunFor(5s);
  EXPECT_THAT(node.ListFrames<PingFrame>(1), testing::SizeIs(testing::AnyOf(1, 2)));
}

TEST(AddressRecoveryTest, HandshakesContinueWhileAPeerHasAnOldAddress) {
  Transcript node({.host_count = 2, .store_kind = StoreKind::kNone});
  node.GetHost().Kill();
  ASSERT_TRUE(node.GetHost().Start());
  for (const bool has_other_address : {true, true, false}) {
    node.RunFor(10min);
    node.RunFor(5s);
    const std::vector<PingFrame> pings = node.ListFrames<PingFrame>(1);
    ASSERT_THAT(pings, testing::SizeIs(testing::AnyOf(1, 2)));
    node.Feed(1, PongFrame{.nonce = pings.back().nonce, .has_other_address = has_other_address});
  }
  node.RunFor(1min);
  EXPECT_THAT(node.ListOutput(), IsEmpty());
}

// Host 0, with a peer whose address has been adopted from a handshake.
class AdoptedAddressTest : public testing::Test, public Environment {
 protected:
  PongFrame MakePong() {
    services_.now += 1ms;
    const PingFrame ping = peers_.MakePing(1);
    return {.nonce = ping.nonce, .ping_time = ping.sent_time};
  }
  void HandlePong(const PongFrame& pong) { peers_.HandlePong({.peer = 1, .boot_id = 7}, pong); }

  NodeServices services_{
      {.host = 0, .membership = std::make_shared<Membership>(Membership{.link_mbps = {100, 100}})},
      *this,
      Time(1h)};
  RttEstimator rtt_{services_};
  Transmitter transmitter_{services_, rtt_};
  Peers peers_{services_, transmitter_, [](HostId /*peer*/, bool /*has_restarted*/) {}};
  PingFrame configured_ping_;
  int adoption_count_ = 0;
  int restoration_count_ = 0;
  int port_probe_count_ = 0;
  int configured_datagram_count_ = 0;

 private:
  MutableBytes ReserveDatagram() override { return buffer_; }
  void CommitDatagram(const DatagramHeader& header, size_t size) override {
    configured_datagram_count_ += header.to_configured_address;
    DecodeFrames(std::span(buffer_).first(size), [&]<typename Message>(const Message& frame) {
      port_probe_count_ += std::is_same_v<Message, PortProbeFrame>;
      if constexpr (std::is_same_v<Message, PingFrame>) {
        if (header.to_configured_address) configured_ping_ = frame;
      }
    });
  }
  void AdoptSourceAddress(HostId /*peer*/) override { ++adoption_count_; }
  void RestoreConfiguredAddress(HostId /*peer*/) override { ++restoration_count_; }
  bool RefreshAddress(HostId /*peer*/) override { return true; }
  void SendReply(RequestHandle /*handle*/, NodeReply /*reply*/) override {}
  void StartPayloadRead(const std::shared_ptr<PayloadRead>& /*read*/) override {}

  std::array<std::byte, 1500> buffer_{};
};

TEST_F(AdoptedAddressTest, ConfiguredAddressIsTriedAfterUnansweredPings) {
  for (int count = 0; count < 10; ++count) HandlePong(MakePong());
  EXPECT_EQ(adoption_count_, 1);
  EXPECT_EQ(configured_datagram_count_, 0);
  for (int count = 0; count < 3; ++count) MakePong();
  const PongFrame pong = MakePong();
  EXPECT_EQ(configured_datagram_count_, 1);
  HandlePong({.nonce = pong.nonce + 1, .ping_time = pong.ping_time});
  EXPECT_EQ(adoption_count_, 1);
  for (int count = 0; count < 2; ++count) HandlePong(pong);
  EXPECT_EQ(adoption_count_, 2);
  EXPECT_EQ(restoration_count_, 0);
}

TEST_F(AdoptedAddressTest, OtherSourcePortIsNotAdopted) {
  PongFrame pong = MakePong();
  pong.is_from_other_port = true;
  HandlePong(pong);
  EXPECT_EQ(peers_.GetBootId(1), 7);
  EXPECT_EQ(adoption_count_, 0);
}

TEST_F(AdoptedAddressTest, PingFromAnotherPortDoesNotShowANat) {
  HandlePong(MakePong());
  transmitter_.SetSourcePort(1, 3);
  PongFrame pong = MakePong();
  transmitter_.SetSourcePort(1, 0);
  pong.has_other_address = true;
  HandlePong(pong);
  EXPECT_FALSE(peers_.HasAdoptedOwnAddress(1));
}

TEST_F(AdoptedAddressTest, PeerWithoutTheCapabilityGetsNoPortProbes) {
  HandlePong(MakePong());
  for (int count = 0; count < 200; ++count) MakePong();
  EXPECT_EQ(port_probe_count_, 0);
}

TEST_F(AdoptedAddressTest, ResponseToTheConfiguredAddressRestoresIt) {
  HandlePong(MakePong());
  for (int count = 0; count < 4; ++count) MakePong();
  for (int count = 0; count < 2; ++count)
    HandlePong({.nonce = configured_ping_.nonce, .ping_time = configured_ping_.sent_time});
  EXPECT_EQ(adoption_count_, 1);
  EXPECT_EQ(restoration_count_, 1);
}

}  // namespace
}  // namespace coflow
