#pragma once

#include "base/background.h"
#include "base/payload_read.h"
#include "runtime/task_queue.h"

namespace coflow {

// Performs the core's payload reads on background threads, and completes them on the event loop.
// Destroying it does not wait for a read that is stuck; that read's result is discarded.
class PayloadLoader {
 public:
  // `tasks` is the event loop's queue, and must outlive the loader.
  explicit PayloadLoader(TaskQueue& tasks) { destination_->tasks = &tasks; }
  PayloadLoader(const PayloadLoader&) = delete;
  PayloadLoader& operator=(const PayloadLoader&) = delete;
  ~PayloadLoader() {
    const std::lock_guard lock(destination_->mutex);
    destination_->tasks = nullptr;
  }

  void StartRead(const std::shared_ptr<PayloadRead>& read) {
    RunInBackground(read->payload->GetSourceDevice(), [read, destination = destination_] {
      read->Execute();
      const std::lock_guard lock(destination->mutex);
      if (destination->tasks != nullptr) destination->tasks->Post([read] { read->Complete(); });
    });
  }

 private:
  struct Destination {
    std::mutex mutex;
    TaskQueue* tasks = nullptr;  // Null once the loader is destroyed.
  };

  std::shared_ptr<Destination> destination_ = std::make_shared<Destination>();
};

}  // namespace coflow
