// Requests and replies of one Poll share datagrams.
#include <gmock/gmock.h>

#include <map>
#include <random>

#include "core/peer/peers.h"

namespace coflow {
namespace {

using testing::ElementsAre;

// Host 0. Hosts 1 and 2 can take coalesced datagrams, and host 3 runs release 0.6.0.
class CoalescingTest : public testing::Test, public Environment {
 protected:
  static constexpr HostId kOldPeer = 3;
  static constexpr uint32_t kMtu = 9000;

  struct SentDatagram {
    HostId peer = 0;
    uint8_t queue = 0;
    std::vector<CoflowKey> keys;  // Of its frames.

    bool operator==(const SentDatagram&) const = default;
  };

  CoalescingTest() {
    for (const HostId peer : {1, 2, 3}) {
      const PingFrame ping = peers_.MakePing(peer);
      peers_.HandlePong({.peer = peer, .boot_id = 7},
                        {.nonce = ping.nonce,
                         .ping_time = ping.sent_time,
                         .capabilities = peer == kOldPeer ? 0 : kOwnCapabilities});
    }
    TakeDatagrams();
  }

  static std::vector<std::byte> MakePayload(CoflowKey key, size_t size) {
    return {size, static_cast<std::byte>(key)};
  }
  void SendShardReply(HostId peer, CoflowKey key, size_t size, uint8_t queue = kQueryQueue) {
    transmitter_.SendWithPayload(peer, queue, ReplyFrame{.key = key, .size = size},
                                 MakePayload(key, size));
  }
  std::vector<SentDatagram> TakeDatagrams() {
    transmitter_.FlushPosted();
    return std::exchange(datagrams_, {});
  }

  NodeServices services_{[] {
                           NodeOptions options{.host = 0,
                                               .membership = std::make_shared<Membership>(
                                                   Membership{.link_mbps = {1e4, 1e4, 1e4, 1e4}})};
                           options.mtu = kMtu;
                           return options;
                         }(),
                         *this, Time(1h)};
  RttEstimator rtt_{services_};
  Transmitter transmitter_{services_, rtt_};
  Peers peers_{services_, transmitter_, [](HostId /*peer*/, bool /*has_restarted*/) {}};
  std::vector<size_t> sent_sizes_;

 private:
  MutableBytes ReserveDatagram() override { return buffer_; }
  void CommitDatagram(const DatagramHeader& header, size_t size) override {
    ASSERT_LE(size, services_.GetMaxPlaintextSize());
    sent_sizes_.push_back(size);
    EXPECT_FALSE(header.peer == kOldPeer &&
                 (buffer_[0] == kPartMarker || buffer_[0] == kPartPadding));
    SentDatagram& datagram = datagrams_.emplace_back(SentDatagram{header.peer, header.queue});
    EXPECT_TRUE(
        DecodeFrames(Bytes(buffer_).first(size), [&]<typename Message>(const Message& frame) {
          if constexpr (std::is_same_v<Message, ReplyFrame>) {
            EXPECT_TRUE(std::ranges::equal(frame.payload, MakePayload(frame.key, frame.size)));
          }
          if constexpr (requires { frame.key + 0; }) datagram.keys.push_back(frame.key);
        }));
  }
  void AdoptSourceAddress(HostId /*peer*/) override {}
  void SendReply(RequestHandle /*handle*/, NodeReply /*reply*/) override {}

  std::array<std::byte, kMtu> buffer_{};
  std::vector<SentDatagram> datagrams_;
};

TEST_F(CoalescingTest, RepliesOfSeveralGathersShareADatagramForEachPeer) {
  for (CoflowKey key = 1; key <= 10; ++key) SendShardReply(1 + key % 2, key, 2000);
  EXPECT_THAT(
      TakeDatagrams(),
      ElementsAre(SentDatagram{2, kQueryQueue, {1, 3, 5, 7}}, SentDatagram{2, kQueryQueue, {9}},
                  SentDatagram{1, kQueryQueue, {2, 4, 6, 8}}, SentDatagram{1, kQueryQueue, {10}}));
}

TEST_F(CoalescingTest, DemotedReplyKeepsItsQueue) {
  SendShardReply(1, 1, 100);
  SendShardReply(1, 2, 100, kDemotedQueue);
  EXPECT_THAT(TakeDatagrams(),
              ElementsAre(SentDatagram{1, kQueryQueue, {1}}, SentDatagram{1, kDemotedQueue, {2}}));
}

TEST_F(CoalescingTest, PeerWithoutTheCapabilityGetsSeparateDatagrams) {
  for (const CoflowKey key : {1, 2}) SendShardReply(kOldPeer, key, 100);
  EXPECT_THAT(TakeDatagrams(), ElementsAre(SentDatagram{kOldPeer, kQueryQueue, {1}},
                                           SentDatagram{kOldPeer, kQueryQueue, {2}}));
}

TEST_F(CoalescingTest, SmallRepliesStillPassATunnel) {
  for (CoflowKey key = 1; key <= 40; ++key) SendShardReply(1, key, kMaxSmallPayloadBytes);
  EXPECT_EQ(TakeDatagrams().size(), 10);
  EXPECT_LE(std::ranges::max(sent_sizes_) + kIpUdpBytes + kEnvelopeBytes, 1280);
}

TEST_F(CoalescingTest, DatagramsForOnePeerArePaddedToEqualSizes) {
  for (const HostId peer : {HostId{1}, kOldPeer}) {
    sent_sizes_.clear();
    for (CoflowKey key = 1; key <= 14; ++key) SendShardReply(peer, key, 2000 + key);
    TakeDatagrams();
    sent_sizes_.pop_back();
    EXPECT_EQ(std::ranges::min(sent_sizes_) == std::ranges::max(sent_sizes_), peer != kOldPeer);
  }
}

TEST_F(CoalescingTest, RandomFramesArriveOnceAndInTheirOrder) {
  std::mt19937 random(1);
  std::map<HostId, std::vector<CoflowKey>> expected_keys;
  for (CoflowKey key = 0; key < 3000; ++key) {
    const auto peer = static_cast<HostId>(1 + random() % 3);
    expected_keys[peer].push_back(key);
    if (random() % 400 == 0) {
      transmitter_.SendWithPayload(peer, kQueryQueue, DataFrame{.key = key}, MakePayload(key, 10));
    } else {
      SendShardReply(peer, key, random() % (random() % 2 == 0 ? 300 : 8880),
                     random() % 10 == 0 ? kDemotedQueue : kQueryQueue);
    }
  }
  std::map<HostId, std::vector<CoflowKey>> keys;
  for (const SentDatagram& datagram : TakeDatagrams())
    std::ranges::copy(datagram.keys, std::back_inserter(keys[datagram.peer]));
  EXPECT_EQ(keys, expected_keys);
}

TEST(DatagramPartsTest, TruncatedPartIsRefused) {
  std::vector<std::byte> bytes(kPartHeaderBytes);
  EncodeFrame(bytes, GrantFrame{.key = 1});
  WritePartHeader(bytes.size() - kPartHeaderBytes, bytes.data());
  int frame_count = 0;
  const auto count_frame = [&](const auto& /*frame*/) { ++frame_count; };
  for (size_t size = 1; size < bytes.size(); ++size)
    EXPECT_FALSE(DecodeFrames(Bytes(bytes).first(size), count_frame));
  EXPECT_TRUE(DecodeFrames(bytes, count_frame));
  EXPECT_EQ(frame_count, 1);
}

}  // namespace
}  // namespace coflow
