// Where the store's disk I/O runs: on threads in the daemon, in virtual time in the simulator.
#pragma once

#include <functional>

#include "coflow/types.h"

namespace coflow {

// Jobs of one lane run one at a time, in submission order. The lanes are independent. kRead is for
// the readers of the store's payloads, and kDirectoryId for syncs that nothing else may wait for.
enum class IoLane : uint8_t { kLog, kBlob, kRead, kDirectoryId };
inline constexpr int kIoLaneCount = 4;

struct Job {
  std::function<void()> work;        // Blocking I/O; may run on any thread.
  std::function<void()> completion;  // Runs after `work`, on the thread that owns the store.
  // Estimated cost, for an executor that models time.
  uint64_t byte_count = 0;
  uint32_t sync_count = 0;
};

// No callback runs inside Submit or StartTimer. The driver calls Node::Poll after completions and
// timers. Pending jobs and timers may be discarded at any time, as in a crash; after the store is
// destroyed they must be.
class Executor {
 public:
  virtual ~Executor() = default;
  virtual void Submit(IoLane lane, Job job) = 0;
  // Runs `callback` once after `delay`, on the thread that owns the store. An idle store has no
  // timer.
  virtual void StartTimer(Duration delay, std::function<void()> callback) = 0;
  // How long the lane's current job has been running. Zero if it has none, or if jobs cannot stall.
  [[nodiscard]] virtual Duration GetJobTime(IoLane /*lane*/) const { return {}; }
};

}  // namespace coflow
