#include "net/reply_merger.h"

#include <gmock/gmock.h>

#include <map>
#include <random>
#include <set>

#include "wire/frame_codec.h"

namespace coflow {
namespace {

using ::testing::ElementsAre;

constexpr size_t kPayloadBytes = 1400;  // Of a full datagram.

struct TestDatagram {
  HostId peer = 0;
  uint64_t sequence = 0;
  std::vector<std::byte> plaintext;
  uint32_t datagram_count = 1;
  PayloadRef verified_reply;
};

std::vector<std::byte> MakeReplyBytes(uint16_t shard_index, size_t size) {
  std::vector<std::byte> bytes(size);
  for (size_t index = 0; index < size; ++index)
    bytes[index] = static_cast<std::byte>(shard_index + index + index / 251);
  return bytes;
}

// All that a list of datagrams tells the core.
struct Contents {
  explicit Contents(const std::vector<TestDatagram>& datagrams) {
    for (const TestDatagram& datagram : datagrams) {
      for (uint32_t index = 0; index < datagram.datagram_count; ++index)
        sequences.emplace(datagram.peer, datagram.sequence + index);
      EXPECT_TRUE(DecodeFrames(datagram.plaintext, [&]<typename Message>(const Message& frame) {
        if constexpr (std::is_same_v<Message, ReplyFrame>) {
          announcements.emplace(frame.shard_index, frame.checksum);
          AddBytes(frame.shard_index, 0, frame.payload);
        } else if constexpr (std::is_same_v<Message, DataFrame>) {
          AddBytes(frame.flow_id, frame.offset, frame.payload);
        } else if constexpr (std::is_same_v<Message, PingFrame>) {
          nonces.insert(frame.nonce);
        }
      }));
    }
  }
  void AddBytes(FlowId flow_id, uint64_t offset, Bytes payload) {
    std::vector<int>& reply = replies[flow_id];
    reply.resize(std::max<size_t>(reply.size(), offset + payload.size()), -1);
    for (const std::byte byte : payload) reply[offset++] = std::to_integer<int>(byte);
  }
  bool operator==(const Contents&) const = default;

  std::set<std::pair<HostId, uint64_t>> sequences;
  std::set<std::pair<uint16_t, uint64_t>> announcements;
  std::set<uint64_t> nonces;
  std::map<FlowId, std::vector<int>> replies;  // -1 for a missing byte.
};

class ReplyMergerTest : public testing::Test {
 protected:
  // A Ping precedes the payload in the datagram with `ping_index`.
  std::vector<TestDatagram> EncodeReply(HostId peer, size_t size, size_t ping_index = SIZE_MAX,
                                        uint64_t checksum_error = 0) {
    const uint16_t shard_index = shard_count_++;
    const CoflowKey key = shard_index / 7;
    const std::vector<std::byte> bytes = MakeReplyBytes(shard_index, size);
    std::vector<TestDatagram> datagrams;
    for (size_t offset = 0; offset < size; offset += kPayloadBytes) {
      const Bytes payload = Bytes(bytes).subspan(offset, std::min(kPayloadBytes, size - offset));
      std::vector<std::byte> plaintext;
      if (datagrams.size() == ping_index) EncodeFrame(plaintext, PingFrame{.nonce = shard_index});
      if (offset == 0) {
        EncodeFrame(plaintext, ReplyFrame{.key = key,
                                          .shard_index = shard_index,
                                          .size = size,
                                          .checksum = ComputeChecksum(bytes) + checksum_error,
                                          .payload = payload});
      } else {
        EncodeFrame(
            plaintext,
            DataFrame{.key = key, .flow_id = shard_index, .offset = offset, .payload = payload});
      }
      datagrams.push_back({peer, next_sequences_[peer]++, std::move(plaintext)});
    }
    return datagrams;
  }

  void Add(const TestDatagram& datagram) {
    merger_.AddDatagram({.peer = datagram.peer,
                         .boot_id = 1,
                         .sequence = datagram.sequence,
                         .plaintext = datagram.plaintext},
                        std::bind_front(&ReplyMergerTest::Record, this));
  }
  void Flush() { merger_.Flush(std::bind_front(&ReplyMergerTest::Record, this)); }
  Time FlushOverdue(Time now) {
    return merger_.FlushOverdue(now, std::bind_front(&ReplyMergerTest::Record, this));
  }
  void AddAndFlush(const std::vector<TestDatagram>& datagrams) {
    for (const TestDatagram& datagram : datagrams) Add(datagram);
    Flush();
  }
  [[nodiscard]] std::vector<uint32_t> ListDatagramCounts() const {
    std::vector<uint32_t> counts;
    counts.reserve(output.size());
    for (const TestDatagram& datagram : output) counts.push_back(datagram.datagram_count);
    return counts;
  }

  std::vector<TestDatagram> output;

 private:
  void Record(const ReceivedDatagram& datagram) {
    output.push_back({datagram.peer, datagram.sequence,
                      std::vector(datagram.plaintext.begin(), datagram.plaintext.end()),
                      datagram.datagram_count,
                      datagram.verified_reply != nullptr ? *datagram.verified_reply : nullptr});
  }

  ReplyMerger merger_;
  uint16_t shard_count_ = 0;
  std::map<HostId, uint64_t> next_sequences_;
};

TEST_F(ReplyMergerTest, WholeReplyIsPassedOnAtOnceAsOneVerifiedDatagram) {
  const std::vector<TestDatagram> input = EncodeReply(1, 5000, /*ping_index=*/0);
  for (const TestDatagram& datagram : input) Add(datagram);
  ASSERT_THAT(ListDatagramCounts(), ElementsAre(4));
  EXPECT_TRUE(Contents(output) == Contents(input));
  ASSERT_TRUE(output[0].verified_reply);
  EXPECT_TRUE(
      std::ranges::equal(output[0].verified_reply->GetResidentBytes(), MakeReplyBytes(0, 5000)));
}

TEST_F(ReplyMergerTest, WrongChecksumIsNotVerified) {
  AddAndFlush(EncodeReply(1, 5000, SIZE_MAX, /*checksum_error=*/1));
  ASSERT_THAT(ListDatagramCounts(), ElementsAre(4));
  EXPECT_FALSE(output[0].verified_reply);
}

TEST_F(ReplyMergerTest, FramesBeforeTheLastBytesKeepTheirSequenceNumber) {
  const std::vector<TestDatagram> input = EncodeReply(1, 5000, /*ping_index=*/3);
  AddAndFlush(input);
  ASSERT_THAT(ListDatagramCounts(), ElementsAre(3, 1));
  EXPECT_TRUE(output[0].verified_reply);
  EXPECT_TRUE(Contents(output) == Contents(input));
}

TEST_F(ReplyMergerTest, DuplicateDoesNotSplitAReply) {
  std::vector<TestDatagram> input = EncodeReply(1, 5000);
  input.insert(input.begin(), TestDatagram(input.front()));
  AddAndFlush(input);
  EXPECT_THAT(ListDatagramCounts(), ElementsAre(4));
}

TEST_F(ReplyMergerTest, FurtherBytesDoNotProlongTheHoldTime) {
  const std::vector<TestDatagram> input = EncodeReply(1, 5000);
  const Time flush_time = Time() + ReplyMerger::kMaxHoldTime;
  Add(input[0]);
  EXPECT_EQ(FlushOverdue(Time()), flush_time);
  Add(input[1]);
  EXPECT_EQ(FlushOverdue(flush_time - Duration(1)), flush_time);
  EXPECT_TRUE(output.empty());
  EXPECT_EQ(FlushOverdue(flush_time), kNever);
  EXPECT_THAT(ListDatagramCounts(), ElementsAre(2));
}

TEST_F(ReplyMergerTest, ReplyAboveTheLimitIsNotHeld) {
  Add(EncodeReply(1, ReplyMerger::kMaxReplySize + 1).front());
  EXPECT_THAT(ListDatagramCounts(), ElementsAre(1));
}

TEST_F(ReplyMergerTest, ReplyInAPartWithAHeaderIsNotMerged) {
  std::vector<TestDatagram> input = EncodeReply(1, 2000);
  std::vector<std::byte>& first = input[0].plaintext;
  first.insert(first.begin(), kPartHeaderBytes, std::byte{});
  WritePartHeader(first.size() - kPartHeaderBytes, first.data());
  AddAndFlush(input);
  EXPECT_THAT(ListDatagramCounts(), ElementsAre(1, 1));
}

// The datagrams of more peers than the merger holds replies for are interleaved, lost, duplicated
// and reordered.
TEST_F(ReplyMergerTest, OutputHasTheContentsOfAnyInput) {
  std::mt19937 random(1);
  size_t verified_count = 0;
  for (int round = 0; round < 60; ++round) {
    std::vector<std::vector<TestDatagram>> streams(1 + random() %
                                                           (2 * ReplyMerger::kMaxOpenReplyCount));
    for (size_t index = 0; index < 2 * streams.size(); ++index) {
      const auto peer = static_cast<HostId>(index / 2);
      const size_t size = 1 + random() % 8000;
      for (TestDatagram& datagram : EncodeReply(peer, size, random() % 12))
        streams[peer].push_back(std::move(datagram));
    }
    std::vector<TestDatagram> input;
    while (!streams.empty()) {
      std::vector<TestDatagram>& stream = streams[random() % streams.size()];
      const uint32_t fault = random() % 40;
      if (fault == 0 && stream.size() > 1) std::swap(stream[0], stream[1]);
      if (fault != 1) Add(input.emplace_back(stream.front()));
      if (fault != 2) stream.erase(stream.begin());
      if (fault == 3) Flush();
      std::erase_if(streams, [](const auto& rest) { return rest.empty(); });
    }
    Flush();
    ASSERT_TRUE(Contents(output) == Contents(input)) << round;
    for (const TestDatagram& datagram : std::exchange(output, {})) {
      if (!datagram.verified_reply) continue;
      ++verified_count;
      const auto [shard_index, checksum] = *Contents({datagram}).announcements.begin();
      EXPECT_EQ(ComputeChecksum(datagram.verified_reply->GetResidentBytes()), checksum);
    }
  }
  EXPECT_GT(verified_count, 100);
}

}  // namespace
}  // namespace coflow
