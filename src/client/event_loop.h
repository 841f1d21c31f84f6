// The I/O thread of one or more clients, and its standby threads.
//
// One thread at a time is the loop's thread. A loop that runs blocking tasks has spare threads, and
// the role can then pass between them; see loop_handoff.h.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <sys/epoll.h>

#include <functional>
#include <thread>

#include "base/fifo.h"
#include "base/payload.h"
#include "base/process_local.h"
#include "base/units.h"
#include "base/working_set.h"
#include "client/inbox.h"
#include "client/loop_handoff.h"
#include "client/standby_notifier.h"
#include "ipc/descriptor.h"

namespace coflow {

// Its methods run on the loop's thread. It must clear its timer there before it is destroyed.
class EventHandler {
 public:
  virtual ~EventHandler() = default;
  virtual void HandleSocketEvents(uint32_t epoll_events) = 0;
  virtual void HandleTimeout() = 0;
  virtual void ListHotState(CacheLineList& /*list*/) {}
};

// Work that may block. While it runs, its thread is not the loop's thread.
class BlockingTask {
 public:
  enum class Mode : uint8_t {
    kSkip,    // It has nothing left to do.
    kSingle,  // Events and posted tasks wait 0.1 ms for it.
    kBatch,   // It expects to end soon, so they wait 0.5 ms; see loop_handoff.h.
  };

  virtual ~BlockingTask() = default;
  // Runs on the loop's thread. Run follows unless it returns kSkip.
  virtual Mode ChooseMode() = 0;
  virtual void Run() = 0;
  virtual void ListHotState(CacheLineList& list) = 0;
};

// Only Stop, Post, Dispatch, IsCurrentThread, IsInBatch, GetEpollDescriptor and GetNotifier may be
// called from other threads than the loop's.
class EventDispatcher {
 public:
  static Result<std::shared_ptr<EventDispatcher>> Create();

  using EventReceiver = std::function<void(std::span<const epoll_event>)>;

  // Each thread of the loop calls it, and all but one as a spare. It returns after Stop, once the
  // posted tasks have run.
  void Run(bool is_spare);
  void Stop();

  // Runs `task` on the loop's thread, after the current batch of events.
  void Post(std::function<void()> task);
  // Like Post, but a blocking task that has not lost the loop runs `task` at once, which saves a
  // wake-up. `task` must not call the application's code.
  void Dispatch(std::function<void()> task);
  // Runs `task` after the posted tasks. The caller must have reserved a thread for it.
  void StartBlockingTask(std::shared_ptr<BlockingTask> task);
  // Calls HandleTimeout at `time`. It replaces the timer of `handler` at `old_time`, if any.
  void SetTimer(EventHandler* handler, Time old_time, Time time);

  Result<> AddSocket(int socket, std::shared_ptr<EventHandler> handler,
                     uint32_t epoll_events = EPOLLIN);
  void RemoveSocket(int socket);
  void SetWriteInterest(int socket, bool is_enabled);
  // An embedded node adds its own descriptors to the loop's epoll set, with tokens below 2^63.
  // `receiver` gets their events.
  [[nodiscard]] int GetEpollDescriptor() const { return epoll_.Get(); }
  void SetNodeEventReceiver(EventReceiver receiver) { node_event_receiver_ = std::move(receiver); }

  [[nodiscard]] bool IsCurrentThread() const;
  // True in a forked child. It has none of the loop's threads, and it shares the loop's descriptors
  // with its parent, so it must neither use nor destroy the loop. Thread-safe.
  [[nodiscard]] bool IsInherited() const { return process_ != &GetProcessLocal<ProcessTag>(); }
  static bool IsInCallback();
  static bool IsInBlockingTask();
  // Whether this thread runs a batch that has not lost the loop. Its Posts then wake no thread.
  [[nodiscard]] bool IsInBatch() const;
  StandbyNotifier& GetNotifier() { return notifier_; }
  // A receive buffer for the loop's thread.
  MutableBytes GetScratchBuffer() { return scratch_.GetMutableBytes(); }

 private:
  struct ProcessTag {};

  void HandleEvents(bool should_wait);
  // Returns whether this thread still has the loop.
  bool RunBlockingTask();
  void DiscardTasks();
  void ListHotState(CacheLineList& list) const;
  void RunTimers();
  void ArmTimer(Time time);

  const ProcessTag* process_ = &GetProcessLocal<ProcessTag>();
  ipc::Descriptor epoll_;
  ipc::Descriptor wake_event_;
  ipc::Descriptor timer_;
  MemoryPayload scratch_{256 << 10};
  absl::flat_hash_map<int, std::shared_ptr<EventHandler>> handlers_;
  Inbox<std::function<void()>> tasks_;
  Fifo<std::shared_ptr<BlockingTask>> blocking_tasks_;
  std::weak_ptr<BlockingTask> last_blocking_task_;
  EventReceiver node_event_receiver_;
  LoopHandoff handoff_;
  bool is_stopping_ = false;
  std::atomic<bool> is_stopped_ = false;
  Time armed_time_ = kNever;
  WorkingSet working_set_;
  absl::btree_set<std::pair<Time, EventHandler*>> timers_;
  StandbyNotifier notifier_;
};

inline Error MakeForkError() {
  return {ErrorCode::kUnavailable, "a client cannot be used after fork; connect again"};
}

// Keeps threads reserved while it lives.
using ThreadReservation = std::shared_ptr<const void>;

class EventLoop {
 public:
  explicit EventLoop(std::shared_ptr<EventDispatcher> dispatcher);
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop();

  // Throws std::system_error.
  void StartThreads();
  // Lets `count` more blocking tasks run at once. Thread-safe.
  Result<ThreadReservation> ReserveThreads(size_t count);
  // For a blocking task that never returns. The destructor then does not wait for its thread.
  void DetachCurrentThread();
  [[nodiscard]] const std::shared_ptr<EventDispatcher>& GetDispatcher() const {
    return dispatcher_;
  }

 private:
  void StartLoopThread(bool is_spare);

  // The threads share it, so that a callback may destroy the EventLoop.
  std::shared_ptr<EventDispatcher> dispatcher_;
  std::mutex threads_mutex_;
  std::vector<std::thread> threads_;
  size_t spare_count_ = 0;
  // A reservation holds one reference for each of its threads.
  ThreadReservation reservation_token_ = std::make_shared<char>();
};

tl::unexpected<Error> MakeThreadError(const std::system_error& error);

}  // namespace coflow
