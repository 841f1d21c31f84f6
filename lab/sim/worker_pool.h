// The workers of one simulated registration. It does what the client library's handler threads do:
// it runs a bounded number of the delivered calls at once, never preempts one, skips those that are
// cancelled or expired before they start, and answers each exactly once.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "harness/job_options.h"
#include "sim/cluster.h"

namespace coflow {

// What a handler does with one call.
struct HandlerTask {
  Duration work_time{};   // It occupies a worker for this long...
  Duration ready_time{};  // ...and answers this much later.
  // Sets the `result` and the `checksum`.
  std::function<void(AnswerRequest&)> fill_answer;
};

class SimulatedWorkerPool {
 public:
  // Without a `worker_count`, every call starts at once. The references must outlive the pool, and
  // the pool must outlive the queue's events.
  SimulatedWorkerPool(EventQueue& queue, SimulatedHost& host, std::optional<uint32_t> worker_count,
                      WorkerPolicy policy = WorkerPolicy::kNode)
      : queue_(queue), host_(host), worker_count_(worker_count), policy_(policy) {}

  // Sets the fields by which the node learns the number of workers.
  void DescribeWorkers(ServeOptions& options) const;
  void AddCall(const ServiceCall& call, HandlerTask task);
  // `call_id` may be kAllCalls.
  void CancelCall(uint64_t call_id);
  // The job's process has died: nothing is answered from now on.
  void Stop() { is_stopped_ = true; }

  // The sum of `work_time` over the calls that have started.
  [[nodiscard]] Duration GetBusyTime() const { return busy_time_; }
  [[nodiscard]] uint64_t GetStartedCount() const { return started_count_; }

 private:
  struct Call {
    uint64_t id = 0;
    Time deadline;
    HandlerTask task;
  };
  // The deadline if the policy orders by it, and the call's position in the order of delivery.
  using QueueKey = std::pair<Time, uint64_t>;

  [[nodiscard]] bool HasNodeQueue() const {
    return worker_count_ && policy_ == WorkerPolicy::kNode;
  }
  void StartQueuedCalls();
  void StartCall(Call call);
  void AnswerCall(const Call& call, Time start_time);
  void SkipCall(uint64_t call_id);

  EventQueue& queue_;
  SimulatedHost& host_;
  std::optional<uint32_t> worker_count_;
  WorkerPolicy policy_;
  bool is_stopped_ = false;
  uint32_t running_count_ = 0;
  uint64_t delivered_count_ = 0;
  uint64_t started_count_ = 0;
  Duration busy_time_{};
  absl::btree_map<QueueKey, Call> queued_calls_;
  absl::flat_hash_map<uint64_t, QueueKey> queue_keys_;  // By call id.
};

}  // namespace coflow
