#include "queue_loop.h"

#include <grpcpp/alarm.h>

namespace coflow {

void QueueLoop::Post(std::function<void()> callback) {
  const auto alarm = std::make_shared<grpc::Alarm>();
  alarm->Set(&queue_, gpr_inf_past(GPR_CLOCK_MONOTONIC),
             MakeTag([alarm, callback = std::move(callback)](bool /*is_ok*/) { callback(); }));
}

void QueueLoop::Run(Time end_time) {
  // gRPC rounds a wait up to whole milliseconds. Timers run up to that much early instead of late,
  // so that the rounding favours gRPC.
  constexpr Duration kResolution = std::chrono::milliseconds(1);
  for (Time now = Clock::now(); now < end_time; now = Clock::now()) {
    const Time wake_time =
        timers_.empty() ? end_time : std::min(end_time, timers_.begin()->first - kResolution);
    if (wake_time <= now) {
      timers_.extract(timers_.begin()).mapped()();
      continue;
    }
    void* tag = nullptr;
    bool is_ok = false;
    const auto deadline = std::chrono::system_clock::now() + (wake_time - now);
    if (queue_.AsyncNext(&tag, &is_ok, deadline) != grpc::CompletionQueue::GOT_EVENT) continue;
    using Completion = std::function<void(bool)>;
    (*std::unique_ptr<Completion>(static_cast<Completion*>(tag)))(is_ok);
  }
}

}  // namespace coflow
