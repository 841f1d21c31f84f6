#include "client/event_loop.h"

#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include "base/available_memory.h"
#include "base/descriptor_limit.h"
#include "base/heap_reserve.h"
#include "base/signal_mask.h"
#include "coflow/client.h"

namespace coflow {
namespace {

thread_local const EventDispatcher* current_dispatcher = nullptr;
// Set while this thread runs a blocking task.
thread_local const EventDispatcher* released_dispatcher = nullptr;
thread_local LoopHandoff::Token release_token;
thread_local bool is_batch = false;

// Marks the epoll tokens of the loop's own descriptors, whose other bits are the descriptor.
constexpr uint64_t kLoopTokenFlag = uint64_t{1} << 63;

bool ControlEpoll(int epoll, int operation, int descriptor, uint32_t events) {
  epoll_event event{.events = events, .data = {.u64 = kLoopTokenFlag | descriptor}};
  return epoll_ctl(epoll, operation, descriptor, &event) == 0;
}

}  // namespace

tl::unexpected<Error> MakeThreadError(const std::system_error& error) {
  return MakeError(ErrorCode::kResourceExhausted, "cannot start a thread: {}", error.what());
}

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
  return dispatcher->handoff_.Open(dispatcher->epoll_.Get()).map([&] { return dispatcher; });
}

void EventDispatcher::Run(bool is_spare) {
  for (bool has_loop = !is_spare; has_loop || handoff_.Acquire();) {
    current_dispatcher = this;
    const bool has_tasks = !tasks_.IsEmpty() || !blocking_tasks_.IsEmpty();
    if (is_stopping_ && !has_tasks) {
      is_stopped_ = true;
      DiscardTasks();
      return handoff_.Stop();
    }
    HandleEvents(!has_tasks);
    tasks_.Drain([this](const std::function<void()>& task) {
      task();
      RunTimers();
    });
    has_loop = blocking_tasks_.IsEmpty() || RunBlockingTask();
  }
}

void EventDispatcher::HandleEvents(bool should_wait) {
  std::array<epoll_event, 128> events;
  if (should_wait) working_set_.UpdateIfDue([this](CacheLineList& list) { ListHotState(list); });
  // A handler can post a task while it lists its state, and this thread sends itself no signal.
  should_wait = should_wait && tasks_.IsEmpty();
  const int event_count =
      epoll_wait(epoll_.Get(), events.data(), events.size(), should_wait ? -1 : 0);
  if (should_wait) working_set_.Prefetch();
  size_t node_event_count = 0;
  for (int index = 0; index < event_count; ++index) {
    const epoll_event event = events[index];
    if (event.data.u64 < kLoopTokenFlag) {
      events[node_event_count++] = event;
      continue;
    }
    RunTimers();  // Neither a backlog after a stall nor a long batch may delay at_risk.
    const auto position = handlers_.find(static_cast<int>(event.data.u64 - kLoopTokenFlag));
    if (position == handlers_.end()) continue;
    const std::shared_ptr<EventHandler> handler = position->second;
    handler->HandleSocketEvents(event.events);
  }
  RunTimers();
  if (node_event_count > 0 && node_event_receiver_) {
    node_event_receiver_(std::span(events).first(node_event_count));
  }
}

void EventDispatcher::ListHotState(CacheLineList& list) const {
  // Loops with many clients do not wake for most of them.
  constexpr size_t kMaxHotHandlerCount = 4;
  list.AddMembers(process_, armed_time_);
  list.AddObjects(*process_, current_dispatcher, released_dispatcher, release_token);
  list.AddHandles(handlers_, node_event_receiver_, last_blocking_task_);
  list.AddVectors(blocking_tasks_.GetStorage());
  if (handlers_.size() > kMaxHotHandlerCount) return;
  for (const auto& [socket, handler] : handlers_) handler->ListHotState(list);
  if (const auto task = last_blocking_task_.lock()) task->ListHotState(list);
}

bool EventDispatcher::RunBlockingTask() {
  std::shared_ptr<BlockingTask> task = blocking_tasks_.Pop();
  const BlockingTask::Mode mode = task->ChooseMode();
  if (mode == BlockingTask::Mode::kSkip) return true;
  is_batch = mode == BlockingTask::Mode::kBatch;
  last_blocking_task_ = task;
  // A spare thread sees only events, so the work that remains needs one.
  if (!is_batch && (!tasks_.IsEmpty() || !blocking_tasks_.IsEmpty() || is_stopping_)) {
    ipc::SignalEvent(wake_event_.Get());
  }
  released_dispatcher = std::exchange(current_dispatcher, nullptr);
  release_token = handoff_.Release(is_batch);
  std::exchange(task, nullptr)->Run();
  released_dispatcher = nullptr;
  return handoff_.TryReclaim(release_token, is_batch);
}

void EventDispatcher::Stop() {
  Post([this] { is_stopping_ = true; });
}

// Every caller signals: an earlier one may have been descheduled before its own signal.
void EventDispatcher::Post(std::function<void()> task) {
  tasks_.Push(std::move(task));
  if (is_stopped_) return DiscardTasks();
  if (!IsCurrentThread() && !IsInBatch()) ipc::SignalEvent(wake_event_.Get());
}

// A Request can outlive its client and still post a task, whose captures would keep this loop
// alive.
void EventDispatcher::DiscardTasks() {
  tasks_.Drain([](const std::function<void()>& /*task*/) {});
}

void EventDispatcher::Dispatch(std::function<void()> task) {
  if (released_dispatcher != this || !handoff_.TryRunWithLoop(release_token, task)) {
    Post(std::move(task));
  }
}

void EventDispatcher::StartBlockingTask(std::shared_ptr<BlockingTask> task) {
  blocking_tasks_.Push(std::move(task));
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

Result<> EventDispatcher::AddSocket(int socket, std::shared_ptr<EventHandler> handler,
                                    uint32_t epoll_events) {
  if (!ControlEpoll(epoll_.Get(), EPOLL_CTL_ADD, socket, epoll_events)) {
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

bool EventDispatcher::IsInBatch() const {
  return released_dispatcher == this && is_batch && handoff_.IsReleased(release_token);
}

bool EventDispatcher::IsInCallback() {
  return current_dispatcher != nullptr || StandbyNotifier::IsInCallback();
}

bool EventDispatcher::IsInBlockingTask() { return released_dispatcher != nullptr; }

EventLoop::EventLoop(std::shared_ptr<EventDispatcher> dispatcher)
    : dispatcher_(std::move(dispatcher)) {}

void EventLoop::StartLoopThread(bool is_spare) {
  threads_.emplace_back([dispatcher = dispatcher_, is_spare] {
    pthread_setname_np(pthread_self(), "coflow-client");
    AllocateExceptionState();
    const HeapReserveScope heap_reserve;
    dispatcher->Run(is_spare);
  });
}

Result<ThreadReservation> EventLoop::ReserveThreads(size_t count) try {
  if (dispatcher_->IsInherited()) return tl::unexpected(MakeForkError());
  const std::lock_guard lock(threads_mutex_);
  const ScopedSignalBlock signal_block;
  const size_t reserved_count = reservation_token_.use_count() - 1;
  for (; spare_count_ < reserved_count + count; ++spare_count_) StartLoopThread(true);
  return std::make_shared<std::vector<ThreadReservation>>(count, reservation_token_);
} catch (const std::system_error& error) {
  return MakeThreadError(error);
}

void EventLoop::DetachCurrentThread() {
  const std::lock_guard lock(threads_mutex_);
  const auto thread = std::ranges::find(threads_, std::this_thread::get_id(), &std::thread::get_id);
  thread->detach();
  threads_.erase(thread);
}

void EventLoop::StartThreads() {
  const ScopedSignalBlock signal_block;
  StartLoopThread(false);
  for (size_t index = 0; index < dispatcher_->GetNotifier().GetStandbyCount(); ++index) {
    threads_.emplace_back([dispatcher = dispatcher_, index] {
      pthread_setname_np(pthread_self(), "coflow-standby");
      const HeapReserveScope heap_reserve;
      dispatcher->GetNotifier().RunStandby(index);
    });
  }
}

EventLoop::~EventLoop() {
  dispatcher_->Stop();
  dispatcher_->GetNotifier().Stop();
  const bool is_own_thread =
      std::ranges::count(threads_, std::this_thread::get_id(), &std::thread::get_id) > 0;
  for (std::thread& thread : threads_) is_own_thread ? thread.detach() : thread.join();
}

Result<std::shared_ptr<EventLoop>> CreateEventLoop() try {
  ReserveStandardDescriptors();
  RestoreHeapReserve();
  auto dispatcher = EventDispatcher::Create();
  if (!dispatcher) return tl::unexpected(dispatcher.error());
  std::shared_ptr<EventLoop> loop(new EventLoop(std::move(*dispatcher)), [](EventLoop* released) {
    if (!released->GetDispatcher()->IsInherited()) delete released;
  });
  loop->StartThreads();
  return loop;
} catch (const std::system_error& error) {
  return MakeThreadError(error);
}

}  // namespace coflow
