#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>

#include "coflow/types.h"

namespace coflow {

// Counts running calls, so that a stop can wait for them. Thread-safe.
class CallCounter {
 public:
  // The call counts while the result lives. The result is null after Close.
  std::shared_ptr<void> AddCall() {
    const std::lock_guard lock(mutex_);
    if (is_closed_) return nullptr;
    ++call_count_;
    return std::shared_ptr<CallCounter>(this, [](CallCounter* self) { self->RemoveCall(); });
  }

  [[nodiscard]] size_t GetCount() const {
    const std::lock_guard lock(mutex_);
    return call_count_;
  }

  // Refuses further calls, and waits for the running ones. Returns false after `timeout`.
  bool Close(Duration timeout) {
    std::unique_lock lock(mutex_);
    is_closed_ = true;
    return call_removed_.wait_for(lock, timeout, [this] { return call_count_ == 0; });
  }

 private:
  void RemoveCall() {
    const std::lock_guard lock(mutex_);
    if (--call_count_ == 0) call_removed_.notify_all();
  }

  mutable std::mutex mutex_;
  std::condition_variable call_removed_;
  size_t call_count_ = 0;
  bool is_closed_ = false;
};

}  // namespace coflow
