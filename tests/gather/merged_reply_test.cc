// How a lead handles the datagrams that its driver has merged; see net/reply_merger.h.
#include "core/transcript.h"
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

// The node leads a gather whose two shards are on host 1.
class MergedReplyTest : public testing::Test {
 protected:
  static constexpr HostId kSender = 1;
  static constexpr uint32_t kDatagramCount = 15;

  void SetUp() override {
    SimulatedHost& lead = transcript.GetHost();
    lead.Submit(GatherRequest{.service = kTestService,
                              .deadline = lead.GetLocalTime() + 1s,
                              .timeout = 1s,
                              .shards = std::vector(2, ReplicaList{kSender}),
                              .requests = {MemoryPayload::Allocate(0)}},
                [this](const NodeReply& message) {
                  for (const ShardResult& shard : std::get<GatherProgress>(message).results)
                    results.push_back(shard.result.value());
                });
    transcript.RunFor(1ms);
    key_ = transcript.ListFrames<RequestFrame>(kSender).at(0).gather.GetKey();
  }

  DatagramOrigin TakeMergedOrigin() {
    DatagramOrigin origin = transcript.TakeOrigin(kSender);
    for (; origin.datagram_count < kDatagramCount; ++origin.datagram_count)
      transcript.TakeOrigin(kSender);
    return origin;
  }
  [[nodiscard]] ReplyFrame MakeFrame(uint16_t shard_index, size_t payload_size) const {
    return {.key = key_,
            .shard_index = shard_index,
            .size = reply->GetSize(),
            .checksum = ComputeChecksum(reply->GetResidentBytes()),
            .payload = reply->GetResidentBytes().first(payload_size)};
  }
  void FeedVerified(const DatagramOrigin& origin, uint16_t shard_index) {
    std::vector<std::byte> plaintext;
    EncodeFrame(plaintext, MakeFrame(shard_index, reply->GetSize()));
    SimulatedHost& lead = transcript.GetHost();
    lead.GetNode().HandleDatagram(lead.GetLocalTime(), origin, plaintext, reply);
    lead.Wake();
    transcript.RunFor(100us);
  }
  void ExpectOneIntactResult() {
    ASSERT_EQ(results.size(), 1);
    EXPECT_EQ(ComputePayloadChecksum(results[0]), ComputePayloadChecksum(reply));
  }

  const PayloadRef reply = *MakeResident(MakeTestPayload(0, 20'000));
  std::vector<PayloadRef> results;
  Transcript transcript{{.host_count = 2, .store_kind = StoreKind::kNone}};

 private:
  CoflowKey key_ = 0;
};

TEST_F(MergedReplyTest, VerifiedBufferIsDeliveredWithoutACopy) {
  FeedVerified(TakeMergedOrigin(), 0);
  EXPECT_THAT(results, testing::ElementsAre(reply));
}

TEST_F(MergedReplyTest, EachMergedSequenceNumberIsAcceptedOnce) {
  const DatagramOrigin overtaken = TakeMergedOrigin();
  const DatagramOrigin origin = TakeMergedOrigin();
  FeedVerified(origin, 0);
  FeedVerified(overtaken, 1);
  EXPECT_EQ(results.size(), 2);
  for (uint32_t index = 0; index < 2 * kDatagramCount; ++index) {
    transcript.Feed({kSender, origin.boot_id, overtaken.sequence + index}, PingFrame{.nonce = 1});
    ASSERT_THAT(transcript.ListFrames<PongFrame>(kSender), testing::IsEmpty()) << index;
  }
  transcript.Feed(kSender, PingFrame{.nonce = 1});
  EXPECT_EQ(transcript.ListFrames<PongFrame>(kSender).size(), 1);
}

TEST_F(MergedReplyTest, MergedPrefixIsCompletedByData) {
  const ReplyFrame frame = MakeFrame(0, 19'000);
  transcript.Feed(TakeMergedOrigin(), frame);
  transcript.Feed(kSender, DataFrame{.key = frame.key,
                                     .offset = 19'000,
                                     .payload = reply->GetResidentBytes().subspan(19'000)});
  ExpectOneIntactResult();
}

TEST_F(MergedReplyTest, RepeatedReplyCompletesAnEarlierPrefix) {
  transcript.Feed(kSender, MakeFrame(0, 1000));
  FeedVerified(TakeMergedOrigin(), 0);
  ExpectOneIntactResult();
}

}  // namespace
}  // namespace coflow
