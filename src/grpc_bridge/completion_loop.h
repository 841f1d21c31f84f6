#pragma once

#include <grpcpp/completion_queue.h>

#include <functional>
#include <memory>
#include <thread>

namespace coflow {

// Receives the `ok` flag of a gRPC operation.
using Completion = std::function<void(bool)>;

// Returns a tag for one operation on a CompletionLoop's queue.
inline void* MakeTag(Completion completion) { return new Completion(std::move(completion)); }

// A completion queue, and the thread that runs its completions. It takes the place of gRPC's
// callback API, which hands each completion from a polling thread to another one.
class CompletionLoop {
 public:
  explicit CompletionLoop(
      std::unique_ptr<grpc::CompletionQueue> queue = std::make_unique<grpc::CompletionQueue>())
      : queue_(std::move(queue)), thread_([this] { RunCompletions(); }) {}
  // Waits for the pending operations. No further one may start.
  ~CompletionLoop() { queue_->Shutdown(); }

  [[nodiscard]] grpc::CompletionQueue* GetQueue() const { return queue_.get(); }

 private:
  void RunCompletions() {
    void* tag = nullptr;
    for (bool is_ok = false; queue_->Next(&tag, &is_ok);) {
      (*std::unique_ptr<Completion>(static_cast<Completion*>(tag)))(is_ok);
    }
  }

  const std::unique_ptr<grpc::CompletionQueue> queue_;
  const std::jthread thread_;
};

}  // namespace coflow
