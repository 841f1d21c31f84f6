#include "store/threaded_executor.h"

#include <pthread.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <utility>

namespace coflow {

struct ThreadedExecutor::State {
  struct LaneQueue {
    std::deque<Job> jobs;
    std::condition_variable changed;
    std::atomic<Time> job_start_time = Time::max();

    [[nodiscard]] bool IsRunningJob() const { return job_start_time.load() != Time::max(); }
  };

  LaneQueue& GetLane(IoLane lane) { return lanes[static_cast<int>(lane)]; }
  void RunLane(LaneQueue& lane);
  void RunTimers();
  void PostFinished(Job job, std::unique_lock<std::mutex>& lock);

  std::function<void()> wake;
  std::mutex mutex;
  std::array<LaneQueue, kIoLaneCount> lanes;
  std::multimap<Time, std::function<void()>> timers;
  std::condition_variable timers_changed;
  std::condition_variable job_ended;  // Notified only while stopping.
  std::vector<Job> finished;
  bool is_stopping = false;
};

ThreadedExecutor::ThreadedExecutor(std::function<void()> wake) : state_(std::make_shared<State>()) {
  state_->wake = std::move(wake);
  const auto start_thread = [this](const char* name, auto body) {
    pthread_setname_np(threads_.emplace_back(body).native_handle(), name);
  };
  try {
    start_thread("store-log", [state = state_] { state->RunLane(state->GetLane(IoLane::kLog)); });
    start_thread("store-blob", [state = state_] { state->RunLane(state->GetLane(IoLane::kBlob)); });
    start_thread("store-read", [state = state_] { state->RunLane(state->GetLane(IoLane::kRead)); });
    start_thread("store-id",
                 [state = state_] { state->RunLane(state->GetLane(IoLane::kDirectoryId)); });
    start_thread("store-timer", [state = state_] { state->RunTimers(); });
  } catch (...) {
    Stop();  // Destroying a joinable thread would abort the process.
    throw;
  }
}

ThreadedExecutor::~ThreadedExecutor() { Stop(); }

void ThreadedExecutor::Submit(IoLane lane, Job job) {
  State::LaneQueue& queue = state_->GetLane(lane);
  {
    const std::lock_guard lock(state_->mutex);
    queue.jobs.push_back(std::move(job));
  }
  queue.changed.notify_one();
}

void ThreadedExecutor::StartTimer(Duration delay, std::function<void()> callback) {
  {
    const std::lock_guard lock(state_->mutex);
    state_->timers.emplace(Clock::now() + delay, std::move(callback));
  }
  state_->timers_changed.notify_one();
}

size_t ThreadedExecutor::RunCompletions() {
  std::vector<Job> jobs;
  {
    const std::lock_guard lock(state_->mutex);
    jobs.swap(state_->finished);
  }
  for (const Job& job : jobs) {
    if (job.completion) job.completion();
  }
  return jobs.size();
}

Duration ThreadedExecutor::GetJobTime(IoLane lane) const {
  const Time start_time = state_->GetLane(lane).job_start_time;
  return start_time == Time::max() ? Duration::zero() : Clock::now() - start_time;
}

void ThreadedExecutor::Stop(std::optional<Duration> timeout) {
  if (threads_.empty()) return;
  std::vector<Job> finished;
  {
    std::unique_lock lock(state_->mutex);
    state_->is_stopping = true;
    const auto is_idle = [&] {
      return std::ranges::none_of(state_->lanes, &State::LaneQueue::IsRunningJob);
    };
    if (timeout) {
      state_->job_ended.wait_for(lock, *timeout, is_idle);
    } else {
      state_->job_ended.wait(lock, is_idle);
    }
    for (int index = 0; index < kIoLaneCount; ++index) {
      if (state_->lanes[index].IsRunningJob()) threads_[index].detach();
    }
    finished.swap(state_->finished);
  }
  for (State::LaneQueue& lane : state_->lanes) lane.changed.notify_one();
  state_->timers_changed.notify_one();
  for (std::thread& thread : threads_) {
    if (thread.joinable()) thread.join();
  }
  threads_.clear();
  for (State::LaneQueue& lane : state_->lanes) lane.jobs.clear();
  state_->timers.clear();
}

void ThreadedExecutor::State::RunLane(LaneQueue& lane) {
  std::unique_lock lock(mutex);
  while (true) {
    lane.changed.wait(lock, [&] { return is_stopping || !lane.jobs.empty(); });
    if (is_stopping) return;
    Job job = std::move(lane.jobs.front());
    lane.jobs.pop_front();
    lane.job_start_time = Clock::now();
    lock.unlock();
    job.work();
    lock.lock();
    lane.job_start_time = Time::max();
    PostFinished(std::move(job), lock);
  }
}

void ThreadedExecutor::State::RunTimers() {
  std::unique_lock lock(mutex);
  while (!is_stopping) {
    if (timers.empty()) {
      timers_changed.wait(lock);
    } else if (const Time expiry = timers.begin()->first; expiry > Clock::now()) {
      timers_changed.wait_until(lock, expiry);
    } else {
      PostFinished({.completion = std::move(timers.extract(timers.begin()).mapped())}, lock);
    }
  }
}

// The job is destroyed on the owner's thread, with everything that it captured.
void ThreadedExecutor::State::PostFinished(Job job, std::unique_lock<std::mutex>& lock) {
  finished.push_back(std::move(job));
  if (is_stopping) return job_ended.notify_one();
  if (finished.size() > 1) return;
  lock.unlock();
  wake();
  lock.lock();
}

}  // namespace coflow
