// One registered service of a client: the queue of its calls, and the runs of its handler.
#pragma once

#include <absl/container/btree_map.h>

#include <condition_variable>
#include <mutex>

#include "client/connection.h"

namespace coflow {

class ServiceRunner final : public BlockingTask,
                            public std::enable_shared_from_this<ServiceRunner> {
 public:
  // `threads` reserves `thread_count` threads of the connection's event loop.
  ServiceRunner(std::shared_ptr<DaemonConnection> connection, ServiceHandler handler,
                uint32_t thread_count, ThreadReservation threads, Callback<> on_registered)
      : connection_(std::move(connection)),
        thread_count_(thread_count),
        on_registered_(std::move(on_registered)),
        handler_(std::move(handler)),
        threads_(std::move(threads)) {}

  // Takes a reply to the ServeRequest. It runs as a callback.
  void HandleReply(NodeReply reply);

  // The remaining methods are thread-safe.

  // Starts no further run of the handler, and destroys it after the last one.
  void Stop();
  [[nodiscard]] bool IsStopped() const { return is_stopped_; }
  // Waits until the handler has been destroyed. Call Stop first.
  void WaitForHandlers();

  // Does nothing if `call` has been answered.
  void Answer(Request::State& call, Result<PayloadRef> result);
  void AddCancelCallback(Request::State& call, std::function<void()> callback);

 private:
  void EnqueueCall(ServiceCall call);
  void CancelCalls(uint64_t call_id);
  // Runs the handler until the queue is empty.
  void Run() override;
  void RunHandler(const std::shared_ptr<Request::State>& call);
  void DestroyHandlerIfIdle(std::unique_lock<std::mutex>& lock);

  const std::shared_ptr<DaemonConnection> connection_;
  const uint32_t thread_count_;
  Callback<> on_registered_;

  // No thread runs or destroys the application's code while it holds the mutex.
  std::mutex mutex_;
  ServiceHandler handler_;     // Constant while `runner_count_` is nonzero.
  ThreadReservation threads_;  // Null once the handler has been destroyed.
  std::condition_variable handler_destroyed_;
  std::atomic<bool> is_stopped_ = false;
  uint32_t runner_count_ = 0;  // Calls of Run that are scheduled or running.
  // By call id, which is the order of arrival. The node cancels a call at its deadline, which
  // removes it, so the node's limit on calls bounds the queue even if the handler never returns.
  absl::btree_map<uint64_t, std::shared_ptr<Request::State>> queue_;
  absl::flat_hash_map<uint64_t, Request::State*> unanswered_calls_;
};

}  // namespace coflow
