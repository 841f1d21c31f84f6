#include "runtime/read_pacer.h"

#include <gtest/gtest.h>

namespace coflow {
namespace {

// Returns how many of 1,000 iterations read while the network is behind.
int CountReads(size_t frame_size, size_t max_frames_per_read, bool adds_work = true) {
  ReadPacer pacer;
  int read_count = 0;
  for (int attempt = 0; attempt < 1000; ++attempt) {
    if (pacer.ShouldSkipIteration()) continue;
    ++read_count;
    pacer.StartIteration();
    const size_t frame_count =
        std::min(pacer.StartRead(64 << 10) / frame_size, max_frames_per_read);
    for (size_t index = 0; index < frame_count; ++index) {
      pacer.RecordFrame(frame_size);
      if (adds_work) pacer.RecordWork();
    }
    if (frame_size == 60) {
      EXPECT_EQ(pacer.ShouldReadAgain(), !adds_work);
    }
  }
  return read_count;
}

TEST(ReadPacerTest, NeverSlowsAnswersOrShedRequests) {
  EXPECT_EQ(CountReads(60, 1000, /*adds_work=*/false), 1000);
}

TEST(ReadPacerTest, SlowsOnlyAFloodOfSmallFramesAndNeverStopsIt) {
  EXPECT_EQ(CountReads(2000, 10), 1000);
  EXPECT_EQ(CountReads(60'000, 1000), 1000);
  EXPECT_LT(CountReads(60, 1000), 100);
  EXPECT_GT(CountReads(60, 1000), 50);
}

}  // namespace
}  // namespace coflow
