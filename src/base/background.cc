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
    if (queue.thread_count == kMaxThreadsPerQueue) return;
    ++queue.thread_count;
    try {
      if (!HasMemoryForThread()) throw std::bad_alloc();
      const ScopedSignalBlock signal_block;
      std::thread([this, queue_id] {
        pthread_setname_np(pthread_self(), "coflow-blocking");
        RunTasks(queue_id, kThreadIdleTimeout);
      }).detach();
    } catch (const std::exception&) {
      if (queue.thread_count > 1) {
        --queue.thread_count;
        return;
      }
      lock.unlock();
      RunTasks(queue_id, {});
    }
  }

 private:
  struct Queue {
    std::deque<std::function<void()>> tasks;
    std::condition_variable has_task;
    size_t thread_count = 0;
    size_t idle_thread_count = 0;
  };

  void RunTasks(BackgroundQueueId queue_id, std::chrono::seconds idle_timeout) {
    std::unique_lock lock(mutex_);
    Queue& queue = queues_[queue_id];
    while (true) {
      ++queue.idle_thread_count;
      queue.has_task.wait_for(lock, idle_timeout, [&] { return !queue.tasks.empty(); });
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

}  // namespace coflow
