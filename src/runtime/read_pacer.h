#pragma once

#include <algorithm>

#include "coflow/types.h"

namespace coflow {

// Paces the reads of one client's requests, so that a flood waits in that client's own socket.
// Requests cause datagrams, which all users share one queue for. So while datagrams wait for longer
// than kMaxSocketDelay, a flooding client is read only now and then. See
// journal/event-loop-stalls.md.
class ReadPacer {
 public:
  static constexpr Duration kMaxSocketDelay = std::chrono::milliseconds(1);

  // Call it only while datagrams are waiting for too long.
  bool ShouldSkipRead() {
    return full_read_count_ >= kFloodReadCount && ++skipped_count_ % kSkipInterval != 0;
  }

  // Returns how many bytes to read.
  size_t StartRead(size_t max_size) {
    const bool was_full =
        2 * handled_size_ >= read_size_ && mean_frame_size_ <= kMaxFloodFrameBytes;
    full_read_count_ = was_full ? full_read_count_ + 1 : 0;
    handled_size_ = 0;
    return read_size_ = std::clamp(kFramesPerRead * mean_frame_size_, kMinReadBytes, max_size);
  }

  void NoteFrame(size_t size) {
    mean_frame_size_ = (7 * mean_frame_size_ + size + 7) / 8;
    handled_size_ += size;
  }

 private:
  static constexpr size_t kFramesPerRead = 32;
  static constexpr size_t kMinReadBytes = 2 << 10;
  // A client floods if it has filled this many reads in a row with small frames. The bytes of
  // large ones are paced by the ports.
  static constexpr size_t kMaxFloodFrameBytes = 8 << 10;
  static constexpr size_t kFloodReadCount = 16;
  static constexpr size_t kSkipInterval = 16;

  size_t mean_frame_size_ = 0;  // A moving average.
  size_t read_size_ = kMinReadBytes;
  size_t handled_size_ = 0;  // Of the frames that the last read completed.
  size_t full_read_count_ = 0;
  size_t skipped_count_ = 0;
};

}  // namespace coflow
