#pragma once

#include <algorithm>

#include "coflow/types.h"

namespace coflow {

// Paces the reads of one client's requests, so that a flood waits in that client's own socket.
// Requests cause datagrams, which all users share one queue for. So while datagrams wait for longer
// than kMaxSocketDelay, a flooding client is read only now and then.
//
// Only requests that add work are paced. Answers and shed requests reduce the backlog, and delaying
// them would turn an overload into a collapse. See journal/event-loop-stalls.md.
class ReadPacer {
 public:
  static constexpr Duration kMaxSocketDelay = std::chrono::milliseconds(1);

  // Call it only while datagrams are waiting for too long.
  bool ShouldSkipIteration() {
    return full_iteration_count_ >= kFloodIterationCount && ++skipped_count_ % kSkipInterval != 0;
  }

  // Call before the first read of an iteration of the event loop.
  void StartIteration() {
    const bool was_full = work_count_ >= kMaxWorkCount && mean_frame_size_ <= kMaxFloodFrameBytes;
    full_iteration_count_ = was_full ? full_iteration_count_ + 1 : 0;
    work_count_ = 0;
  }

  // Returns how many bytes to read.
  size_t StartRead(size_t max_size) {
    handled_size_ = 0;
    return read_size_ = std::clamp(kFramesPerRead * mean_frame_size_, kMinReadBytes, max_size);
  }

  void RecordFrame(size_t size) {
    mean_frame_size_ = (7 * mean_frame_size_ + size + 7) / 8;
    handled_size_ += size;
  }
  // The last frame was a request that the node has accepted and not yet finished.
  void RecordWork() { ++work_count_; }

  [[nodiscard]] bool CanAddWork() const { return work_count_ < kMaxWorkCount; }
  // The socket probably has more bytes, and this iteration has not added much work.
  [[nodiscard]] bool ShouldReadAgain() const {
    return 2 * handled_size_ >= read_size_ && CanAddWork();
  }

 private:
  static constexpr size_t kFramesPerRead = 32;
  static constexpr size_t kMaxWorkCount = kFramesPerRead / 2;
  static constexpr size_t kMinReadBytes = 2 << 10;
  // A client floods if it has added kMaxWorkCount small requests in this many iterations in a row.
  // The bytes of large ones are paced by the ports.
  static constexpr size_t kMaxFloodFrameBytes = 8 << 10;
  static constexpr size_t kFloodIterationCount = 16;
  static constexpr size_t kSkipInterval = 16;

  size_t mean_frame_size_ = 0;  // A moving average.
  size_t read_size_ = kMinReadBytes;
  size_t handled_size_ = 0;  // Of the frames that the last read completed.
  size_t work_count_ = 0;
  size_t full_iteration_count_ = 0;
  size_t skipped_count_ = 0;
};

}  // namespace coflow
