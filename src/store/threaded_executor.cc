#include "store/threaded_executor.h"

#include <pthread.h>

#include <utility>

namespace coflow {

ThreadedExecutor::ThreadedExecutor(std::function<void()> wake) : wake_(std::move(wake)) {
  const auto start_thread = [this](const char* name, auto body) {
    pthread_setname_np(threads_.emplace_back(body).native_handle(), name);
  };
  start_thread("store-log", [this] { RunLane(lanes_[static_cast<int>(IoLane::kLog)]); });
  start_thread("store-blob", [this] { RunLane(lanes_[static_cast<int>(IoLane::kBlob)]); });
  start_thread("store-read", [this] { RunLane(lanes_[static_cast<int>(IoLane::kRead)]); });
  start_thread("store-timer", [this] { RunTimers(); });
}

ThreadedExecutor::~ThreadedExecutor() { Stop(); }

void ThreadedExecutor::Submit(IoLane lane, Job job) {
  LaneQueue& queue = lanes_[static_cast<int>(lane)];
  {
    const std::lock_guard lock(mutex_);
    queue.jobs.push_back(std::move(job));
  }
  queue.changed.notify_one();
}

void ThreadedExecutor::StartTimer(Duration delay, std::function<void()> callback) {
  {
    const std::lock_guard lock(mutex_);
    timers_.emplace(Clock::now() + delay, std::move(callback));
  }
  timers_changed_.notify_one();
}

size_t ThreadedExecutor::RunCompletions() {
  std::vector<Job> jobs;
  {
    const std::lock_guard lock(mutex_);
    jobs.swap(finished_);
  }
  for (const Job& job : jobs) {
    if (job.completion) job.completion();
  }
  return jobs.size();
}

void ThreadedExecutor::Stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  for (LaneQueue& lane : lanes_) lane.changed.notify_one();
  timers_changed_.notify_one();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
  for (LaneQueue& lane : lanes_) lane.jobs.clear();
  timers_.clear();
  finished_.clear();
}

void ThreadedExecutor::RunLane(LaneQueue& lane) {
  std::unique_lock lock(mutex_);
  while (true) {
    lane.changed.wait(lock, [&] { return is_stopping_ || !lane.jobs.empty(); });
    if (is_stopping_) return;
    Job job = std::move(lane.jobs.front());
    lane.jobs.pop_front();
    lock.unlock();
    job.work();
    lock.lock();
    PostFinished(std::move(job), lock);
  }
}

void ThreadedExecutor::RunTimers() {
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    if (timers_.empty()) {
      timers_changed_.wait(lock);
    } else if (const Time expiry = timers_.begin()->first; expiry > Clock::now()) {
      timers_changed_.wait_until(lock, expiry);
    } else {
      PostFinished({.completion = std::move(timers_.extract(timers_.begin()).mapped())}, lock);
    }
  }
}

// The job is destroyed on the owner's thread, with everything that it captured.
void ThreadedExecutor::PostFinished(Job job, std::unique_lock<std::mutex>& lock) {
  finished_.push_back(std::move(job));
  if (finished_.size() > 1) return;
  lock.unlock();
  wake_();
  lock.lock();
}

}  // namespace coflow
