// Runs the completions of one gRPC completion queue, and timers, on one thread.
#pragma once

#include <grpcpp/grpcpp.h>

#include <functional>
#include <map>

#include "coflow/types.h"

namespace coflow {

class QueueLoop {
 public:
  explicit QueueLoop(grpc::CompletionQueue& queue) : queue_(queue) {}

  // Returns a tag whose completion runs `callback` once, with the queue's `ok`.
  static void* MakeTag(std::function<void(bool)> callback) {
    return new std::function<void(bool)>(std::move(callback));
  }
  // Call it on the loop's thread, or before Run.
  void RunAt(Time time, std::function<void()> callback) {
    timers_.emplace(time, std::move(callback));
  }
  // Runs `callback` on the loop's thread. Thread-safe.
  void Post(std::function<void()> callback);
  // Returns at `end_time`.
  void Run(Time end_time);

 private:
  grpc::CompletionQueue& queue_;
  std::multimap<Time, std::function<void()>> timers_;
};

}  // namespace coflow
