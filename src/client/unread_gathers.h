#pragma once

#include "base/fifo.h"
#include "client/gather_queue.h"
#include "ipc/framing.h"

namespace coflow {

// Counts the gathers of one FrameWriter that the daemon has not read. Only the thread that has the
// writer may use it.
class UnreadGathers {
 public:
  // The last frame of `writer` is a gather.
  void RecordGather(const ipc::FrameWriter& writer) {
    end_positions_.Push(writer.GetEndPosition());
  }

  // How many more the window has room for. It asks the kernel only if that is below `count`.
  size_t CountRoom(const ipc::FrameWriter& writer, int socket, size_t count) {
    if (end_positions_.GetSize() + count > GatherQueue::kWindowSize) {
      const uint64_t read_position = writer.FindReadPosition(socket);
      while (!end_positions_.IsEmpty() && *end_positions_.begin() <= read_position)
        end_positions_.Pop();
    }
    return GatherQueue::kWindowSize - std::min(end_positions_.GetSize(), GatherQueue::kWindowSize);
  }

 private:
  Fifo<uint64_t> end_positions_;
};

}  // namespace coflow
