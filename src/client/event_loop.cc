#include "client/event_loop.h"

#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <csignal>

#include "coflow/client.h"

namespace coflow {
namespace {

thread_local const EventDispatcher* current_dispatcher = nullptr;

bool ControlEpoll(int epoll, int operation, int descriptor, uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = descriptor}};
  return epoll_ctl(epoll, operation, descriptor, &event) == 0;
}

}  // namespace

Result<std::shared_ptr<EventDispatcher>> EventDispatcher::Create() {
  auto dispatcher = std::make_shared<EventDispatcher>();
  dispatcher->epoll_ = ipc::Descriptor(epoll_create1(EPOLL_CLOEXEC));
  dispatcher->wake_event_ = ipc::Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  dispatcher->timer_ = ipc::Descriptor(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK));
  // Each signal and each expiration is an edge, so neither descriptor needs to be read.
  for (const ipc::Descriptor* source : {&dispatcher->wake_event_, &dispatcher->timer_}) {
    if (!dispatcher->epoll_.IsOpen() || !source->IsOpen() ||
        !ControlEpoll(dispatcher->epoll_.Get(), EPOLL_CTL_ADD, source->Get(), EPOLLIN | EPOLLET)) {
      return ipc::MakeSystemError(errno, "cannot create an event loop");
    }
  }
  return dispatcher;
}

void EventDispatcher::Run() {
  current_dispatcher = this;
  std::array<epoll_event, 128> events;
  bool has_tasks = false;
  while (!is_stopping_ || has_tasks) {
    const int event_count =
        epoll_wait(epoll_.Get(), events.data(), events.size(), has_tasks ? 0 : -1);
    for (int index = 0; index < event_count; ++index) {
      RunTimers();  // Neither a backlog after a stall nor a long batch may delay at_risk.
      const auto position = handlers_.find(events[index].data.fd);
      if (position == handlers_.end()) continue;
      const std::shared_ptr<EventHandler> handler = position->second;
      handler->HandleSocketEvents(events[index].events);
    }
    RunTimers();
    tasks_.Drain([this](const std::function<void()>& task) {
      task();
      RunTimers();
    });
    has_tasks = !tasks_.IsEmpty();
  }
}

void EventDispatcher::Stop() {
  Post([this] { is_stopping_ = true; });
}

// Every caller signals: an earlier one may have been descheduled before its own signal.
void EventDispatcher::Post(std::function<void()> task) {
  tasks_.Push(std::move(task));
  if (!IsCurrentThread()) ipc::SignalEvent(wake_event_.Get());
}

void EventDispatcher::SetTimer(EventHandler* handler, Time old_time, Time time) {
  timers_.erase({old_time, handler});
  if (time != kNever) timers_.emplace(time, handler);
  if (time < armed_time_) ArmTimer(time);
}

void EventDispatcher::ArmTimer(Time time) {
  // A time in the past would count as lateness of the loop.
  armed_time_ = std::max(time, Clock::now());
  if (time == kNever) return;
  const itimerspec value{.it_value = ipc::MakeTimespec(armed_time_.time_since_epoch())};
  timerfd_settime(timer_.Get(), TFD_TIMER_ABSTIME, &value, nullptr);
}

void EventDispatcher::RunTimers() {
  if (armed_time_ == kNever) return;
  const Time now = Clock::now();
  if (now < armed_time_) return;
  notifier_.AddLoopSample(now, now - armed_time_);
  while (!timers_.empty() && timers_.begin()->first <= now) {
    EventHandler* handler = timers_.begin()->second;
    timers_.erase(timers_.begin());
    handler->HandleTimeout();
  }
  ArmTimer(timers_.empty() ? kNever : timers_.begin()->first);
}

Result<> EventDispatcher::AddSocket(int socket, std::shared_ptr<EventHandler> handler) {
  if (!ControlEpoll(epoll_.Get(), EPOLL_CTL_ADD, socket, EPOLLIN)) {
    return ipc::MakeSystemError(errno, "epoll_ctl");
  }
  handlers_[socket] = std::move(handler);
  return {};
}

void EventDispatcher::RemoveSocket(int socket) {
  ControlEpoll(epoll_.Get(), EPOLL_CTL_DEL, socket, 0);
  handlers_.erase(socket);
}

void EventDispatcher::SetWriteInterest(int socket, bool is_enabled) {
  ControlEpoll(epoll_.Get(), EPOLL_CTL_MOD, socket, is_enabled ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

bool EventDispatcher::IsCurrentThread() const { return current_dispatcher == this; }

bool EventDispatcher::IsInCallback() {
  return current_dispatcher != nullptr || StandbyNotifier::IsInCallback();
}

EventLoop::EventLoop(std::shared_ptr<EventDispatcher> dispatcher)
    : dispatcher_(std::move(dispatcher)) {}

void EventLoop::StartThreads() {
  threads_.emplace_back([dispatcher = dispatcher_] {
    pthread_setname_np(pthread_self(), "coflow-client");
    dispatcher->Run();
  });
  for (size_t index = 0; index < dispatcher_->GetNotifier().GetStandbyCount(); ++index) {
    threads_.emplace_back([dispatcher = dispatcher_, index] {
      pthread_setname_np(pthread_self(), "coflow-standby");
      dispatcher->GetNotifier().RunStandby(index);
    });
  }
}

EventLoop::~EventLoop() {
  dispatcher_->Stop();
  dispatcher_->GetNotifier().Stop();
  const bool is_own_thread =
      dispatcher_->IsCurrentThread() || dispatcher_->GetNotifier().IsCurrentThread();
  for (std::thread& thread : threads_) is_own_thread ? thread.detach() : thread.join();
}

Result<std::shared_ptr<EventLoop>> CreateEventLoop() {
  auto dispatcher = EventDispatcher::Create();
  if (!dispatcher) return tl::unexpected(dispatcher.error());
  // The threads inherit the mask, and so never take the application's asynchronous signals.
  sigset_t blocked_signals;
  sigset_t previous_signals;
  sigfillset(&blocked_signals);
  for (const int number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL}) sigdelset(&blocked_signals, number);
  pthread_sigmask(SIG_BLOCK, &blocked_signals, &previous_signals);
  Result<std::shared_ptr<EventLoop>> loop;
  try {
    loop = std::make_shared<EventLoop>(std::move(*dispatcher));
    (*loop)->StartThreads();
  } catch (const std::system_error& error) {
    loop = MakeError(ErrorCode::kResourceExhausted, "cannot start a thread: {}", error.what());
  }
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return loop;
}

}  // namespace coflow
