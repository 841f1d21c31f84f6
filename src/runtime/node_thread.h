// Runs the event loop of a saturated embedded node, so that the client's thread has only the
// callbacks. See journal/several-cores.md.
#pragma once

#include <sched.h>
#include <sys/epoll.h>

#include <condition_variable>
#include <deque>
#include <functional>
#include <span>
#include <thread>

#include "ipc/descriptor.h"

namespace coflow {

class NodeThread {
 public:
  // `wait_time` has been spent waiting for the client's thread.
  using Iteration = std::function<void(std::span<const epoll_event> events, Duration wait_time)>;

  // The thread runs on `cpus`, and calls `iteration` after each event of its epoll set. Wake is an
  // event with `wake_token`.
  static Result<std::unique_ptr<NodeThread>> Start(const cpu_set_t& cpus, uint64_t wake_token,
                                                   Iteration iteration);
  ~NodeThread() { Stop(); }

  // Waits for the running iteration. One thread at a time may call it, and any thread the rest.
  void Stop();
  [[nodiscard]] int GetEpollDescriptor() const { return epoll_.Get(); }
  void Wake() const { ipc::SignalEvent(wake_event_.Get()); }

  // A batch of replies has been posted to the client's thread, and the oldest one has been
  // delivered. The thread waits while one is overdue, so slow callbacks still slow the node.
  void AddBatch();
  void RemoveBatch();
  [[nodiscard]] bool HasBatches() const { return has_batches_; }

 private:
  NodeThread() = default;
  void Run(const Iteration& iteration);

  ipc::Descriptor epoll_;
  ipc::Descriptor wake_event_;
  std::mutex mutex_;
  std::condition_variable has_progress_;
  std::deque<Time> batch_times_;
  std::atomic<bool> has_batches_ = false;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace coflow
