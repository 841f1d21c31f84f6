#include <random>
#include <set>

#include "core/peer/replay_window.h"
#include "core/transcript.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class HandshakeTest : public testing::Test {
 protected:
  void Restart() {
    node_.GetHost().Kill();
    ASSERT_TRUE(node_.GetHost().Start());
    node_.RunFor(1ms);
  }
  DatagramOrigin TakeOrigin(BootId boot_id) { return {1, boot_id, node_.TakeOrigin(1).sequence}; }
  // Plays the start of incarnation `boot_id` of host 1. Returns the node's first Pong.
  PongFrame ShakeHands(BootId boot_id) {
    node_.Feed(TakeOrigin(boot_id), PingFrame{.nonce = 5});
    const PongFrame pong = node_.ListFrames<PongFrame>(1).at(0);
    node_.Feed(TakeOrigin(boot_id), PongFrame{.nonce = pong.ping.value().nonce});
    return pong;
  }
  NodeMetrics GetMetrics() { return node_.GetHost().GetMetrics(); }

  Transcript node_{{.host_count = 3}};
};

TEST_F(HandshakeTest, TakesThreeDatagramsAndThenStops) {
  Restart();
  EXPECT_THAT(node_.ListOutput(), testing::IsSupersetOf({"PingFrame to 1", "PingFrame to 2"}));
  node_.Feed(1, PongFrame{.nonce = node_.ListFrames<PingFrame>(1).at(0).nonce,
                          .ping = PingFrame{.nonce = 9}});
  const PongFrame pong = node_.ListFrames<PongFrame>(1).at(0);
  EXPECT_EQ(pong.nonce, 9);
  EXPECT_FALSE(pong.ping);
  EXPECT_EQ(GetMetrics().verified_peers, 1);
}

TEST_F(HandshakeTest, FirstBootIdCountsOnlyWithTheNonce) {
  Restart();
  node_.Feed(1, PongFrame{.nonce = node_.ListFrames<PingFrame>(1).at(0).nonce + 1});
  EXPECT_EQ(GetMetrics().verified_peers, 0);
}

TEST_F(HandshakeTest, DuplicateDatagramIsDropped) {
  node_.RunFor(std::chrono::milliseconds(1));
  const DatagramOrigin origin = node_.TakeOrigin(1);
  node_.Feed(origin, PingFrame{.nonce = 5});
  EXPECT_THAT(node_.ListOutput(), ElementsAre("PongFrame to 1"));
  node_.Feed(origin, PingFrame{.nonce = 5});
  EXPECT_THAT(node_.ListOutput(), IsEmpty());
}

TEST_F(HandshakeTest, DatagramForAnEarlierIncarnationIsDropped) {
  const DatagramOrigin origin = node_.TakeOrigin(1);
  Restart();
  node_.Feed(1, PongFrame{.nonce = node_.ListFrames<PingFrame>(1).at(0).nonce});
  node_.Feed(origin, PingFrame{.nonce = 5});
  EXPECT_THAT(node_.ListFrames<PongFrame>(1), IsEmpty());
  EXPECT_EQ(GetMetrics().replayed_datagrams, 1);
}

TEST_F(HandshakeTest, EarlierDatagramOfAFirstContactIsAccepted) {
  Restart();
  const DatagramOrigin origin = node_.TakeOrigin(1);
  node_.Feed(
      1, PongFrame{.nonce = node_.ListFrames<PingFrame>(1).at(0).nonce, .is_first_contact = true});
  node_.Feed(origin, PingFrame{.nonce = 5});
  EXPECT_THAT(node_.ListFrames<PongFrame>(1), SizeIs(1));
}

TEST_F(HandshakeTest, RestartedNodeRepeatsUntilThePeerKnowsIt) {
  Restart();
  node_.Feed(1, PongFrame{.nonce = node_.ListFrames<PingFrame>(1).at(0).nonce,
                          .has_other_incarnation = true,
                          .ping = PingFrame{.nonce = 9}});
  EXPECT_TRUE(node_.ListFrames<PongFrame>(1).at(0).ping);
  node_.RunFor(50ms);
  EXPECT_THAT(node_.ListFrames<PingFrame>(1), testing::Not(IsEmpty()));
}

TEST_F(HandshakeTest, TwoRunningNodesWithOneIdAreReportedToThem) {
  ShakeHands(100);
  EXPECT_FALSE(ShakeHands(200).is_host_duplicated);
  EXPECT_EQ(GetMetrics().duplicate_host_reports, 0);
  ShakeHands(100);
  EXPECT_EQ(GetMetrics().duplicate_host_reports, 1);
  EXPECT_TRUE(ShakeHands(200).is_host_duplicated);
}

TEST(HandshakePacerTest, UnansweredHandshakesDelayLaterOnes) {
  Transcript node({.host_count = 200});
  node.GetHost().Kill();
  ASSERT_TRUE(node.GetHost().Start());
  node.RunFor(90ms);
  std::set<HostId> peers;
  for (const SimulatedDatagram& datagram : node.GetDatagrams()) peers.insert(datagram.destination);
  const HandshakeOptions options;
  EXPECT_GE(peers.size(), options.burst_size + options.window_size);
  // The search for the witness set has its own window. Its first hosts are among these.
  EXPECT_LE(peers.size(), options.burst_size + 2 * options.window_size);
}

TEST(ReplayWindowTest, AcceptsEachNumberOnceInAnyOrder) {
  std::mt19937_64 random(1);
  ReplayWindow window(10);
  std::set<uint64_t> seen;
  for (int index = 0; index < 5000; ++index) {
    const uint64_t sequence = random() % 1500;
    EXPECT_EQ(window.Accept(Time(), sequence), sequence >= 10 && seen.insert(sequence).second);
  }
}

TEST(ReplayWindowTest, AcceptsAnOvertakenDatagramUntilItsGapExpires) {
  ReplayWindow window;
  for (uint64_t sequence = 2; sequence < 100'000; ++sequence)
    ASSERT_TRUE(window.Accept(Time(), sequence));
  EXPECT_TRUE(window.Accept(Time(1s), 0));
  EXPECT_FALSE(window.Accept(Time(ReplayWindow::kGapLifetime), 1));
}

TEST(ReplayWindowTest, ForgetsTheOldestGapsAtItsBound) {
  ReplayWindow window;
  const uint64_t end = 4 * ReplayWindow::kMaxGapCount;
  for (uint64_t sequence = 1; sequence < end; sequence += 2)
    ASSERT_TRUE(window.Accept(Time(), sequence));
  EXPECT_FALSE(window.Accept(Time(), 0));
  EXPECT_TRUE(window.Accept(Time(), end - 2));
}

}  // namespace
}  // namespace coflow
