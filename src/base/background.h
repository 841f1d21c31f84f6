// Threads for calls that can block without limit, such as a read of a file on a stalled mount. The
// threads belong to the process: they start on demand, exit when idle and are never joined, so a
// stuck call cannot delay a shutdown. See journal/reads-off-the-loop.md.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

namespace coflow {

// Tasks of different queues never wait for each other. A task that uses a job's file takes the
// file's device number as its queue, so that a slow device delays only its own users.
using BackgroundQueueId = uint64_t;
inline constexpr BackgroundQueueId kReleaseQueue = ~uint64_t{0};
inline constexpr BackgroundQueueId kLogOutputQueue = kReleaseQueue - 1;
inline constexpr BackgroundQueueId kUnknownDeviceQueue = kReleaseQueue - 2;
// Its users limit their own tasks, so it has no limit on its threads.
inline constexpr BackgroundQueueId kVerificationQueue = kReleaseQueue - 3;

// Runs `task`, and then destroys it, on one of the queue's threads. Thread-safe. If the queue has
// no thread and the system refuses to start one, the caller runs the task.
void RunInBackground(BackgroundQueueId queue_id, std::function<void()> task);

// While the result exists, the queue has a thread, so its tasks never run on the caller. Throws if
// that thread cannot start.
std::shared_ptr<void> RetainBackgroundThread(BackgroundQueueId queue_id);

// Drops a reference whose destructor can be slow.
inline void ReleaseInBackground(std::shared_ptr<const void> object,
                                BackgroundQueueId queue_id = kReleaseQueue) {
  RunInBackground(queue_id, [object = std::move(object)] {});
}

}  // namespace coflow
