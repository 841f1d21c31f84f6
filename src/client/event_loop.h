// The I/O thread of one or more clients, and its standby threads.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <functional>
#include <thread>

#include "base/payload.h"
#include "base/units.h"
#include "client/inbox.h"
#include "client/standby_notifier.h"
#include "ipc/descriptor.h"

namespace coflow {

// Its methods run on the loop's thread. It must clear its timer there before it is destroyed.
class EventHandler {
 public:
  virtual ~EventHandler() = default;
  virtual void HandleSocketEvents(uint32_t epoll_events) = 0;
  virtual void HandleTimeout() = 0;
};

// Only Stop, Post, IsCurrentThread and GetNotifier may be called from other threads than the
// loop's.
class EventDispatcher {
 public:
  static Result<std::shared_ptr<EventDispatcher>> Create();

  // Returns after Stop, once the posted tasks have run.
  void Run();
  void Stop();

  // Runs `task` on the loop's thread, after the current batch of events.
  void Post(std::function<void()> task);
  // Calls HandleTimeout at `time`. It replaces the timer of `handler` at `old_time`, if any.
  void SetTimer(EventHandler* handler, Time old_time, Time time);

  Result<> AddSocket(int socket, std::shared_ptr<EventHandler> handler);
  void RemoveSocket(int socket);
  void SetWriteInterest(int socket, bool is_enabled);

  [[nodiscard]] bool IsCurrentThread() const;
  static bool IsInCallback();
  StandbyNotifier& GetNotifier() { return notifier_; }
  // A receive buffer for the loop's thread.
  MutableBytes GetScratchBuffer() { return scratch_.GetMutableBytes(); }

 private:
  void RunTimers();
  void ArmTimer(Time time);

  ipc::Descriptor epoll_;
  ipc::Descriptor wake_event_;
  ipc::Descriptor timer_;
  MemoryPayload scratch_{256 << 10};
  absl::flat_hash_map<int, std::shared_ptr<EventHandler>> handlers_;
  Inbox<std::function<void()>> tasks_;
  bool is_stopping_ = false;
  StandbyNotifier notifier_;
  Time armed_time_ = kNever;
  absl::btree_set<std::pair<Time, EventHandler*>> timers_;
};

class EventLoop {
 public:
  explicit EventLoop(std::shared_ptr<EventDispatcher> dispatcher);
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop();

  // Throws std::system_error.
  void StartThreads();
  [[nodiscard]] const std::shared_ptr<EventDispatcher>& GetDispatcher() const {
    return dispatcher_;
  }

 private:
  // The threads share it, so that a callback may destroy the EventLoop.
  std::shared_ptr<EventDispatcher> dispatcher_;
  std::vector<std::thread> threads_;
};

}  // namespace coflow
