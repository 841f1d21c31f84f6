#include "runtime/node_thread.h"

#include <pthread.h>
#include <sys/eventfd.h>

#include "base/available_memory.h"
#include "base/signal_mask.h"

namespace coflow {
namespace {

constexpr Duration kMaxBatchDelay = std::chrono::milliseconds(2);

}  // namespace

Result<std::unique_ptr<NodeThread>> NodeThread::Start(const cpu_set_t& cpus, uint64_t wake_token,
                                                      Iteration iteration) try {
  std::unique_ptr<NodeThread> node(new NodeThread);
  node->epoll_ = ipc::Descriptor(epoll_create1(EPOLL_CLOEXEC));
  node->wake_event_ = ipc::Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u64 = wake_token}};
  if (epoll_ctl(node->epoll_.Get(), EPOLL_CTL_ADD, node->wake_event_.Get(), &event) != 0)
    return ipc::MakeSystemError(errno, "cannot create an event loop");
  const ScopedSignalBlock signal_block;
  node->thread_ =
      StartThreadWithinLimits([self = node.get(), cpus, iteration = std::move(iteration)] {
        pthread_setname_np(pthread_self(), "coflow-node");
        sched_setaffinity(0, sizeof cpus, &cpus);
        self->Run(iteration);
      });
  return node;
} catch (const std::exception& error) {
  return MakeError(ErrorCode::kResourceExhausted, "cannot start a thread: {}", error.what());
}

void NodeThread::Stop() {
  if (!thread_.joinable()) return;
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_progress_.notify_one();
  Wake();
  thread_.join();
}

void NodeThread::Run(const Iteration& iteration) {
  std::array<epoll_event, 8> events;
  while (true) {
    const int event_count = epoll_wait(epoll_.Get(), events.data(), events.size(), -1);
    std::unique_lock lock(mutex_);
    const Time start_time = Clock::now();
    has_progress_.wait(lock, [&] {
      return is_stopping_ || batch_times_.empty() ||
             start_time < batch_times_.front() + kMaxBatchDelay;
    });
    if (is_stopping_) return;
    lock.unlock();
    iteration(std::span(events).first(std::max(event_count, 0)), Clock::now() - start_time);
  }
}

void NodeThread::AddBatch() {
  const std::lock_guard lock(mutex_);
  batch_times_.push_back(Clock::now());
  has_batches_ = true;
}

void NodeThread::RemoveBatch() {
  {
    const std::lock_guard lock(mutex_);
    batch_times_.pop_front();
    has_batches_ = !batch_times_.empty();
  }
  has_progress_.notify_one();
}

}  // namespace coflow
