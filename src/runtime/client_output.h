#pragma once

#include <list>

#include "ipc/flow_stream.h"

namespace coflow {

// What waits to be written to one client: frames, and the Reads that are to become frames. Any one
// thread may use it at a time.
struct ClientOutput {
  struct Progress {
    std::list<ipc::FlowStreamWriter> ended_streams;
    uint64_t streamed_bytes = 0;
  };

  // Adds a bounded batch of the streams' frames to the queue. It can read the disk.
  Progress EncodeBatch();
  // Writes the queue. After a failure it shuts the socket down and discards the queue.
  void Flush(int socket);
  void Append(ClientOutput later);
  // False if the next batch is certain to come from memory.
  [[nodiscard]] bool MayNeedDisk() const;

  ipc::FrameWriter writer;
  std::list<ipc::FlowStreamWriter> streams;  // Served round-robin.
  bool is_blocked = false;                   // Until the socket is writable again.
};

}  // namespace coflow
