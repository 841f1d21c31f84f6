#include "runtime/read_pacer.h"

#include <gtest/gtest.h>

namespace coflow {
namespace {

// Returns how many of 1,000 reads happen while the network is behind.
int CountReads(size_t frame_size, size_t max_frames_per_read) {
  ReadPacer pacer;
  int read_count = 0;
  for (int attempt = 0; attempt < 1000; ++attempt) {
    if (pacer.ShouldSkipRead()) continue;
    ++read_count;
    const size_t frame_count =
        std::min(pacer.StartRead(64 << 10) / frame_size, max_frames_per_read);
    for (size_t index = 0; index < frame_count; ++index) pacer.NoteFrame(frame_size);
  }
  return read_count;
}

TEST(ReadPacerTest, SlowsOnlyAFloodOfSmallFramesAndNeverStopsIt) {
  EXPECT_EQ(CountReads(2000, 10), 1000);
  EXPECT_EQ(CountReads(60'000, 1000), 1000);
  EXPECT_LT(CountReads(60, 1000), 100);
  EXPECT_GT(CountReads(60, 1000), 50);
}

}  // namespace
}  // namespace coflow
