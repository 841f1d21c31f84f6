// A node in the client's own process, as its connection sees it. runtime/embedded_node.cc has the
// implementation.
//
// The messages of gathers pass by function call. Those of stored coflows, whose cost is the disk's,
// cross a socket pair, so that they behave exactly as they do with coflowd.
#pragma once

#include "base/working_set.h"
#include "coflow/client.h"
#include "ipc/messages.h"

namespace coflow {

// Every method is thread-safe.
class LocalNode {
 public:
  // Runs on the event loop, and may move from the messages.
  using ReplyReceiver = std::function<void(std::span<ipc::ReplyMessage>)>;

  virtual ~LocalNode() = default;

  // Returns the client's end of a new socket pair, and forgets the gathers and services of the
  // previous connection. The replies to queued requests go to `receiver`.
  virtual Result<ipc::Descriptor> Connect(ReplyReceiver receiver) = 0;
  // Queues a request for which IsGatherMessage holds. Call Flush afterwards.
  virtual void Enqueue(uint64_t request_id, ClientRequest request) = 0;
  // Those that Enqueue has got, and the node has not.
  [[nodiscard]] virtual size_t GetQueuedGatherCount() const = 0;
  // Has the node handle the queued requests, on this thread if that saves a wake-up. Never waits.
  virtual void Flush() = 0;
  // The same, but on the loop's thread, unless a Flush comes first.
  virtual void ScheduleFlush() = 0;
  virtual void ListHotState(CacheLineList& list) = 0;
  virtual std::vector<HostInfo> ListHosts() = 0;
  // Finishes the node's gathers and calls, for which it waits until `drain_deadline`. Then makes
  // its state durable and closes its sockets and files.
  virtual void Stop(Time drain_deadline) = 0;
};

}  // namespace coflow
