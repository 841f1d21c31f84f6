#include <gtest/gtest.h>

#include <bitset>
#include <list>
#include <random>

#include "core/timer.h"
#include "core/transfer/reassembly.h"
#include "wire/frame_codec.h"
#include "wire/records.h"
#include "wire/tagged.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

TEST(RangeSetTest, MatchesABitSet) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    RangeSet ranges;
    std::bitset<100> expected;
    for (int step = 0; step < 20; ++step) {
      const uint64_t begin = random() % 90;
      const uint64_t end = begin + random() % 10;
      const size_t previous_count = expected.count();
      for (uint64_t index = begin; index < end; ++index) expected.set(index);
      ASSERT_EQ(ranges.Add({begin, end}), expected.count() - previous_count);
      std::bitset<100> gaps;
      for (Range gap = ranges.FindGap(0, 100); gap.begin < gap.end;
           gap = ranges.FindGap(gap.end, 100)) {
        for (uint64_t index = gap.begin; index < gap.end; ++index) gaps.set(index);
      }
      ASSERT_EQ(gaps, ~expected);
    }
  }
}

TEST(TimerQueueTest, FiresSetTimersInOrderAndStoppedOnesNever) {
  std::mt19937 random(2);
  TimerQueue queue;
  std::list<Timer> timers;
  std::vector<int> fired;
  std::vector<int> expected;
  for (int index = 0; index < 500; ++index) {
    const int time = static_cast<int>(random() % 1000);
    Timer& timer = timers.emplace_back(queue, [&fired, time] { fired.push_back(time); });
    timer.Set(Time(Duration(random() % 1000)));
    timer.Set(Time(Duration(time)));
    if (index % 3 == 0) {
      timer.Stop();
    } else {
      expected.push_back(time);
    }
  }
  while (queue.FireNext(Time(1s))) {
  }
  std::ranges::sort(expected);
  EXPECT_EQ(fired, expected);
}

TEST(ReassemblyTest, ReturnsShuffledAndDuplicatedBytesInOrder) {
  std::mt19937 random(3);
  for (const size_t size : {size_t{1}, size_t{70'000}, size_t{kMaxLoggedFlowBytes + 12'345}}) {
    std::vector<std::byte> expected(size);
    std::ranges::generate(expected, [&] { return static_cast<std::byte>(random()); });
    std::vector<size_t> offsets;
    for (size_t offset = 0; offset < size; offset += 1000) offsets.insert(offsets.end(), 2, offset);
    std::ranges::shuffle(offsets, random);
    uint64_t allocated_bytes = 0;
    Reassembly reassembly(size, allocated_bytes);
    std::vector<std::byte> actual;
    for (const size_t offset : offsets) {
      reassembly.Insert(offset,
                        Bytes(expected).subspan(offset, std::min<size_t>(1400, size - offset)));
      while (const PayloadRef chunk = reassembly.TakeChunk()) {
        std::ranges::copy(chunk->GetResidentBytes(), std::back_inserter(actual));
      }
    }
    EXPECT_EQ(actual, expected);
    EXPECT_EQ(allocated_bytes, 0U);
  }
}

// Whatever decodes must encode to bytes that decode and encode to the same bytes again.
template <typename Recoder>
void CheckRandomInputs(bool has_size, Recoder recode) {
  std::mt19937 random(4);
  int valid_count = 0;
  for (int trial = 0; trial < 100'000; ++trial) {
    std::vector<std::byte> input(random() % 90);
    for (std::byte& byte : input)
      byte = static_cast<std::byte>(random() % (random() % 4 == 0 ? 256 : 3));
    if (!input.empty()) input[0] = static_cast<std::byte>(random() % 16);
    if (has_size && input.size() >= 2) input[1] = static_cast<std::byte>(input.size() - 2);
    const std::vector<std::byte> canonical = recode(input);
    if (canonical.empty()) continue;
    ++valid_count;
    ASSERT_EQ(recode(canonical), canonical) << "trial " << trial;
  }
  EXPECT_GT(valid_count, 1000);
}

TEST(CodecTest, RandomFramesAreRefusedOrRoundTrip) {
  CheckRandomInputs(/*has_size=*/true, [](Bytes input) {
    std::vector<std::byte> output;
    DecodeFrames(input, [&](const auto& frame) {
      if (output.empty()) EncodeFrame(output, frame);
    });
    return output;
  });
}

TEST(CodecTest, RandomRecordsAreRefusedOrRoundTrip) {
  CheckRandomInputs(/*has_size=*/false, [](Bytes input) {
    std::vector<std::byte> output;
    Decoder decoder(input);
    DecodeTagged<Record>(decoder,
                         [&](const auto& record) { EncodeTagged<Record>(output, record); });
    return output;
  });
}

TEST(CodecTest, TruncatedFrameIsRefused) {
  std::vector<std::byte> bytes;
  EncodeFrame(bytes, GrantFrame{.key = 1, .flow_id = 300, .range = {0, 1ULL << 40}});
  const auto fail = [](const auto& /*frame*/) { ADD_FAILURE(); };
  for (size_t size = 1; size < bytes.size(); ++size) {
    EXPECT_FALSE(DecodeFrames(Bytes(bytes).first(size), fail));
  }
  bytes.pop_back();
  bytes[1] = static_cast<std::byte>(bytes.size() - 2);  // The size is right, but a field is absent.
  EXPECT_FALSE(DecodeFrames(bytes, fail));
}

std::vector<std::byte> RecodeFrames(Bytes plaintext) {
  std::vector<std::byte> output;
  EXPECT_TRUE(DecodeFrames(plaintext, [&](const auto& frame) { EncodeFrame(output, frame); }));
  return output;
}

TEST(CodecTest, UnknownFramesAndTrailingFieldsAreSkipped) {
  const std::vector<std::byte> payload(300, std::byte{7});
  const PingFrame ping{.nonce = 5, .padding = payload};  // Its size takes two bytes.
  const DataFrame data{.key = 1, .flow_id = 2, .offset = 3, .payload = payload};
  std::vector<std::byte> expected;
  EncodeFrame(expected, ping);
  const std::vector<std::byte> expected_ping = expected;
  EncodeFrame(expected, data);

  constexpr size_t kUnknownHeader = 2 * 500;
  const std::string new_field = "new";
  std::vector<std::byte> datagram = Encode(kUnknownHeader, new_field, 2 * kTagOf<Frame, PingFrame>,
                                           Bytes(Encode(ping, new_field)));
  std::vector<std::byte> with_unknown_payload = datagram;
  Encoder encoder(datagram);
  encoder(2 * kTagOf<Frame, DataFrame> + 1, Bytes(Encode(DataFrame{1, 2, 3}, new_field)));
  encoder.PutRaw(payload);
  EXPECT_EQ(RecodeFrames(datagram), expected);

  // The payload of an unknown frame is not parsed as frames.
  Encoder{with_unknown_payload}(kUnknownHeader + 1, new_field);
  EncodeFrame(with_unknown_payload, data);
  EXPECT_EQ(RecodeFrames(with_unknown_payload), expected_ping);
}

TEST(SpecTest, RoundTripsAndDetectsATypo) {
  const CoflowSpec spec =
      *BuildSpec({.id = 9, .timeout = 5s, .flows = {{1}, {2}}}, {3, 77, 1000}, Time(1h));
  std::string text = EncodeSpec(spec);
  EXPECT_EQ(*DecodeSpec(text), spec);
  text[6] = text[6] == 'A' ? 'B' : 'A';
  EXPECT_FALSE(DecodeSpec(text));
}

TEST(SpecTest, RefusesATimeoutOutOfRange) {
  for (const Duration timeout : {Duration::zero(), Duration(-5), Duration::max()}) {
    const auto spec = BuildSpec({.timeout = timeout}, {0, 1, 0}, Time(1h));
    ASSERT_FALSE(spec);
    EXPECT_NE(spec.error().message.find(std::to_string(timeout.count())), std::string::npos);
  }
}

}  // namespace
}  // namespace coflow
