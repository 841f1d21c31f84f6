// Raises at_risk when an event loop's I/O thread is late, and keeps the loop's callbacks from
// overlapping. See journal/late-notices.md.
//
// A timer fires on the CPU that set it, and a thread cannot leave a descheduled vCPU. So two
// standby threads, on disjoint sets of CPUs, each keep a timer for every watch. They share only the
// callback mutex with the I/O thread, which holds it only in the job's own code. They do not wait
// for it: its holder delivers what has become due. A concurrent notice needs only the mutex of its
// own watcher.
#pragma once

#include <semaphore.h>

#include <condition_variable>
#include <deque>
#include <mutex>

#include "client/inbox.h"
#include "client/lateness_estimator.h"
#include "client/session.h"

namespace coflow {

// When a standby may deliver a notice: never, between the job's callbacks, or also during them.
enum class NoticeMode : uint8_t { kNone, kSerialized, kConcurrent };

class StandbyNotifier {
 public:
  struct Watcher;
  struct Timer {
    Time time;
    std::weak_ptr<Watcher> watcher;
  };

  // The I/O thread holds one while it runs or destroys a handler of `client`. It may be nested.
  class HandlerScope {
   public:
    HandlerScope(StandbyNotifier& notifier, const void* client);
    HandlerScope(const HandlerScope&) = delete;
    HandlerScope& operator=(const HandlerScope&) = delete;
    ~HandlerScope();

   private:
    friend class StandbyNotifier;

    StandbyNotifier& notifier_;
    const void* client_;
    const HandlerScope* outer_scope_;
  };

  // A handler holds one while it runs the job's code, and only then, because it delays notices. It
  // may be nested, and does nothing outside a HandlerScope.
  class CallbackLock {
   public:
    CallbackLock();
    CallbackLock(const CallbackLock&) = delete;
    CallbackLock& operator=(const CallbackLock&) = delete;
    ~CallbackLock();

   private:
    StandbyNotifier* notifier_ = nullptr;
  };

  // Divides the CPUs of the calling thread among the standbys.
  StandbyNotifier();

  [[nodiscard]] size_t GetStandbyCount() const { return standbys_.size(); }
  // Each standby needs a thread. Returns after Stop.
  void RunStandby(size_t index);
  void Stop();

  // Wraps `handler`, so that it gets no second at_risk after a standby's. `deadline` is absent
  // until an update carries it. The caller starts the timer once the request has its position in
  // the order of requests, which a callback's requests must follow. Both are thread-safe.
  // The results and the update of a GatherProgress reach `handler` in separate calls, because a
  // concurrent notice may overlap only the results.
  [[nodiscard]] Timer WrapHandler(Time now, Duration timeout, std::optional<Time> deadline,
                                  NoticeMode mode, ReplyHandler& handler);
  void StartTimer(const Timer& timer);

  // A callback on a standby calls it to destroy `client`. `wait` returns once the I/O thread has
  // run `close`, which must be idempotent. Meanwhile only the callbacks of `client` run.
  void SuspendCallback(const void* client, std::function<void()> close,
                       const std::function<void()>& wait);

  [[nodiscard]] bool IsCurrentThread() const;
  static bool IsInCallback();

  // The I/O thread calls it for each of its timers.
  void AddLoopSample(Time now, Duration lateness,
                     Duration (*read_run_queue_time)() = ReadRunQueueTime);
  [[nodiscard]] TimerLateness GetTimerLateness() const {
    return {loop_lateness_.GetLateness(),
            std::max({standby_lateness_.GetLateness(), steal_lateness_.GetLateness(),
                      run_queue_lateness_.GetLateness()})};
  }

 private:
  struct Standby {
    Standby() { sem_init(&wake_semaphore, 0, 0); }
    Standby(const Standby&) = delete;
    Standby& operator=(const Standby&) = delete;
    ~Standby() { sem_destroy(&wake_semaphore); }

    cpu_set_t cpus{};
    sem_t wake_semaphore{};
    Inbox<Timer> new_timers;
    std::atomic<Time> wake_time = kNever;  // kNever while it runs.
  };

  struct Suspension {
    const void* client;
    std::function<void()> close;
  };

  class WatcherOwner;

  Timer UpdateNoticeTime(const std::shared_ptr<Watcher>& watcher, Time now) const;
  void HandleReply(const std::shared_ptr<Watcher>& watcher, NodeReply reply);
  void HandleExpiredTimer(std::weak_ptr<Watcher> reference);
  void SampleStealTime(Time now);
  void WaitUntil(Standby& standby, Time time);
  void LockCallbackMutex(const void* client);
  // Does nothing if another thread holds `callback_mutex_`.
  void DeliverDueNotices();

  std::deque<Standby> standbys_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<uint64_t> timer_count_ = 0;
  Inbox<std::weak_ptr<Watcher>> due_watchers_;

  std::mutex callback_mutex_;
  std::shared_ptr<const Suspension> suspension_;
  std::condition_variable suspension_end_;
  // Used only by the I/O thread.
  bool is_locked_by_loop_ = false;
  Duration run_queue_time_{};

  LatenessEstimator loop_lateness_;
  LatenessEstimator standby_lateness_;
  LatenessEstimator steal_lateness_;
  LatenessEstimator run_queue_lateness_;
  // Used only by the first standby.
  CpuTicks cpu_ticks_;
  Time next_steal_time_;
};

// Returns a function that calls and destroys the job's `callback` under a CallbackLock.
template <typename... Arguments>
std::function<void(Arguments...)> SerializeCallback(std::function<void(Arguments...)> callback) {
  struct Owner {
    explicit Owner(std::function<void(Arguments...)> function) : callback(std::move(function)) {}
    Owner(const Owner&) = default;
    Owner(Owner&&) noexcept = default;
    Owner& operator=(const Owner&) = delete;
    Owner& operator=(Owner&&) = delete;
    ~Owner() {
      if (!callback) return;
      const StandbyNotifier::CallbackLock lock;
      callback = nullptr;
    }

    void operator()(Arguments&&... arguments) const {
      const StandbyNotifier::CallbackLock lock;
      callback(std::move(arguments)...);
    }

    std::function<void(Arguments...)> callback;
  };
  if (!callback) return nullptr;
  return Owner(std::move(callback));
}

}  // namespace coflow
