#include <gtest/gtest.h>

#include <bitset>
#include <list>
#include <random>

#include "core/timer.h"
#include "core/transfer/reassembly.h"
#include "wire/frames.h"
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
template <typename Variant>
void CheckRandomInputs() {
  std::mt19937 random(4);
  const auto recode = [](Bytes input) {
    std::vector<std::byte> output;
    Decoder decoder(input);
    DecodeTagged<Variant>(decoder,
                          [&](const auto& message) { EncodeTagged<Variant>(output, message); });
    return output;
  };
  int valid_count = 0;
  for (int trial = 0; trial < 100'000; ++trial) {
    std::vector<std::byte> input(random() % 90);
    for (std::byte& byte : input)
      byte = static_cast<std::byte>(random() % (random() % 4 == 0 ? 256 : 3));
    if (!input.empty()) input[0] = static_cast<std::byte>(random() % 16);
    const std::vector<std::byte> canonical = recode(input);
    if (canonical.empty()) continue;
    ++valid_count;
    ASSERT_EQ(recode(canonical), canonical) << "trial " << trial;
  }
  EXPECT_GT(valid_count, 1000);
}

TEST(CodecTest, RandomFramesAreRefusedOrRoundTrip) { CheckRandomInputs<Frame>(); }

TEST(CodecTest, RandomRecordsAreRefusedOrRoundTrip) { CheckRandomInputs<Record>(); }

TEST(CodecTest, TruncatedFrameIsRefused) {
  std::vector<std::byte> bytes;
  EncodeTagged<Frame>(bytes, GrantFrame{.key = 1, .flow_id = 300, .range = {0, 1ULL << 40}});
  for (size_t size = 0; size < bytes.size(); ++size) {
    Decoder decoder(Bytes(bytes).first(size));
    DecodeTagged<Frame>(decoder, [](const auto& /*frame*/) { ADD_FAILURE(); });
    EXPECT_FALSE(decoder.IsValid());
  }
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
