#include "base/background.h"

#include <pthread.h>

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "base/available_memory.h"
#include "base/process_local.h"
#include "base/signal_mask.h"

namespace coflow {
namespace {

constexpr size_t kMaxThreadsPerQueue = 4;
constexpr std::chrono::seconds kThreadIdleTimeout{1};

class BackgroundThreads {
 public:
  void Submit(BackgroundQueueId queue_id, std::function<void()> task) {
    std::unique_lock lock(mutex_);
    Queue& queue = queues_[queue_id];
    queue.tasks.push_back(std::move(task));
    if (queue.tasks.size() <= queue.idle_thread_count) return queue.has_task.notify_one();
    if (queue.thread_count == kMaxThreadsPerQueue && queue_id != kVerificationQueue) return;
    ++queue.thread_count;
    try {
      const ScopedSignalBlock signal_block;
      StartThreadWithinLimits([this, queue_id] { RunThread(queue_id); }).detach();
    } catch (const std::exception&) {
      if (queue.thread_count > 1) {
        --queue.thread_count;
        return;
      }
      lock.unlock();
      RunTasks(queue_id, {});
    }
  }

  void Retain(BackgroundQueueId queue_id) {
    const std::lock_guard lock(mutex_);
    Queue& queue = queues_[queue_id];
    if (queue.thread_count == 0) {
      const ScopedSignalBlock signal_block;
      std::thread([this, queue_id] { RunThread(queue_id); }).detach();
      ++queue.thread_count;
    }
    ++queue.retain_count;
  }

  void Release(BackgroundQueueId queue_id) {
    const std::lock_guard lock(mutex_);
    Queue& queue = queues_[queue_id];
    if (--queue.retain_count == 0) queue.has_task.notify_all();
  }

 private:
  struct Queue {
    std::deque<std::function<void()>> tasks;
    std::condition_variable has_task;
    size_t thread_count = 0;
    size_t idle_thread_count = 0;
    size_t retain_count = 0;
  };

  void RunThread(BackgroundQueueId queue_id) {
    pthread_setname_np(pthread_self(), "coflow-blocking");
    AllocateExceptionState();
    RunTasks(queue_id, kThreadIdleTimeout);
  }

  void RunTasks(BackgroundQueueId queue_id, std::chrono::seconds idle_timeout) {
    std::unique_lock lock(mutex_);
    Queue& queue = queues_[queue_id];
    while (true) {
      ++queue.idle_thread_count;
      queue.has_task.wait_for(lock, idle_timeout, [&] { return !queue.tasks.empty(); });
      queue.has_task.wait(lock, [&] {
        return !queue.tasks.empty() || queue.retain_count == 0 || queue.thread_count > 1;
      });
      --queue.idle_thread_count;
      if (queue.tasks.empty()) break;
      std::function<void()> task = std::move(queue.tasks.front());
      queue.tasks.pop_front();
      lock.unlock();
      task();
      task = nullptr;
      lock.lock();
    }
    if (--queue.thread_count == 0) queues_.erase(queue_id);
  }

  std::mutex mutex_;
  std::map<BackgroundQueueId, Queue> queues_;  // Only those that have a thread.
};

}  // namespace

void RunInBackground(BackgroundQueueId queue_id, std::function<void()> task) {
  GetProcessLocal<BackgroundThreads>().Submit(queue_id, std::move(task));
}

std::shared_ptr<void> RetainBackgroundThread(BackgroundQueueId queue_id) {
  auto& threads = GetProcessLocal<BackgroundThreads>();
  threads.Retain(queue_id);
  return {&threads, [queue_id](BackgroundThreads* owner) { owner->Release(queue_id); }};
}

}  // namespace coflow
