#pragma once

#include <sys/eventfd.h>

#include <functional>
#include <mutex>

#include "ipc/descriptor.h"

namespace coflow {

// Hands work from other threads to the event loop, which watches the descriptor edge-triggered and
// so never reads it.
class TaskQueue {
 public:
  [[nodiscard]] int GetDescriptor() const { return event_.Get(); }
  void Wake() const { ipc::SignalEvent(event_.Get()); }

  void Post(std::function<void()> task) {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    Wake();
  }

  void RunTasks() {
    std::unique_lock lock(mutex_);
    const auto tasks = std::exchange(tasks_, {});
    lock.unlock();
    for (const auto& task : tasks) task();
  }

 private:
  ipc::Descriptor event_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::mutex mutex_;
  std::vector<std::function<void()>> tasks_;
};

}  // namespace coflow
