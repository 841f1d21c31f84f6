#include "sim/worker_pool.h"

namespace coflow {

void SimulatedWorkerPool::DescribeWorkers(ServeOptions& options) const {
  options.thread_count = HasNodeQueue() ? *worker_count_ : 1;
  options.concurrency = HasNodeQueue() ? 0 : kMaxConcurrency;
}

void SimulatedWorkerPool::AddCall(const ServiceCall& call, HandlerTask task) {
  if (!worker_count_) return StartCall({call.call_id, call.deadline, std::move(task)});
  const QueueKey key{policy_ == WorkerPolicy::kEarliestDeadline ? call.deadline : Time(),
                     ++delivered_count_};
  queued_calls_[key] = {call.call_id, call.deadline, std::move(task)};
  queue_keys_[call.call_id] = key;
  StartQueuedCalls();
}

void SimulatedWorkerPool::CancelCall(uint64_t call_id) {
  if (call_id == kAllCalls) {
    for (const auto& [key, call] : std::exchange(queued_calls_, {})) SkipCall(call.id);
    queue_keys_.clear();
  } else if (const auto entry = queue_keys_.extract(call_id)) {
    queued_calls_.erase(entry.mapped());
    SkipCall(call_id);
  }
}

void SimulatedWorkerPool::StartQueuedCalls() {
  while (!queued_calls_.empty() && running_count_ < worker_count_) {
    Call call = std::move(queued_calls_.extract(queued_calls_.begin()).mapped());
    queue_keys_.erase(call.id);
    if (call.deadline <= host_.GetLocalTime()) {
      SkipCall(call.id);
    } else {
      StartCall(std::move(call));
    }
  }
}

void SimulatedWorkerPool::StartCall(Call call) {
  ++started_count_;
  busy_time_ += call.task.work_time;
  const Time work_end_time = queue_.GetTime() + call.task.work_time;
  const Duration ready_time = call.task.ready_time;
  const uint64_t call_id = call.id;
  queue_.Schedule(work_end_time + ready_time,
                  [this, call = std::move(call), start_time = host_.GetLocalTime()] {
                    if (!is_stopped_) AnswerCall(call, start_time);
                  });
  if (!worker_count_) return;
  ++running_count_;
  queue_.Schedule(work_end_time, [this, call_id, ready_time] {
    if (is_stopped_) return;
    if (HasNodeQueue() && ready_time > Duration::zero()) {
      host_.Submit(DeferRequest{call_id}, nullptr);
    }
    --running_count_;
    StartQueuedCalls();
  });
}

void SimulatedWorkerPool::AnswerCall(const Call& call, Time start_time) {
  AnswerRequest answer{
      .call_id = call.id, .start_time = start_time, .end_time = host_.GetLocalTime()};
  call.task.fill_answer(answer);
  host_.Submit(std::move(answer), nullptr);
}

void SimulatedWorkerPool::SkipCall(uint64_t call_id) {
  const Time now = host_.GetLocalTime();
  host_.Submit(AnswerRequest{.call_id = call_id,
                             .start_time = now,
                             .result = tl::unexpected(
                                 Error{ErrorCode::kMissed, "the request was cancelled"}),
                             .end_time = now},
               nullptr);
}

}  // namespace coflow
