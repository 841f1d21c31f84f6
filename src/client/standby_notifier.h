// Raises at_risk when an event loop's I/O thread is late, and keeps the loop's callbacks from
// overlapping. See journal/late-notices.md.
//
// A timer fires on the CPU that set it, and a thread cannot leave a descheduled vCPU. So two
// standby threads, on disjoint sets of CPUs, each keep a timer for every watch. They share only the
// callback mutex with the I/O thread, and do not wait for it: its holder delivers what has become
// due. A concurrent notice needs only the mutex of its own watcher.
#pragma once

#include <semaphore.h>

#include <deque>
#include <mutex>

#include "client/inbox.h"
#include "client/lateness_estimator.h"
#include "client/session.h"

namespace coflow {

// Whether a standby may deliver a notice while another callback runs.
enum class NoticeMode : uint8_t { kSerialized, kConcurrent };

class StandbyNotifier {
 public:
  struct Watcher;
  struct Timer {
    Time time;
    std::weak_ptr<Watcher> watcher;
  };

  // The I/O thread holds one while it runs or destroys a handler. It may be nested.
  class CallbackLock {
   public:
    explicit CallbackLock(StandbyNotifier& notifier);
    CallbackLock(const CallbackLock&) = delete;
    CallbackLock& operator=(const CallbackLock&) = delete;
    ~CallbackLock();

   private:
    StandbyNotifier& notifier_;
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

  // A callback on a standby calls it to run `wait`, which needs callbacks on the I/O thread.
  void SuspendCallback(const std::function<void()>& wait);
  // Delivers the notices that the standbys have left to the holder of the CallbackLock.
  void RunDueNotices();
  // Needs a CallbackLock.
  [[nodiscard]] bool IsCallbackSuspended() const { return is_callback_suspended_; }

  [[nodiscard]] bool IsCurrentThread() const;
  static bool IsInCallback();

  // The I/O thread calls it for each of its timers.
  void AddLoopSample(Time now, Duration lateness) { loop_lateness_.AddSample(now, lateness); }
  [[nodiscard]] TimerLateness GetTimerLateness() const {
    return {loop_lateness_.GetLateness(),
            std::max(standby_lateness_.GetLateness(), steal_lateness_.GetLateness())};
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

  class WatcherOwner;

  Timer UpdateNoticeTime(const std::shared_ptr<Watcher>& watcher, Time now) const;
  void HandleReply(const std::shared_ptr<Watcher>& watcher, NodeReply reply);
  void HandleExpiredTimer(std::weak_ptr<Watcher> reference);
  void SampleStealTime(Time now);
  void WaitUntil(Standby& standby, Time time);
  // Does nothing if another thread holds `callback_mutex_`.
  void DeliverDueNotices();

  std::deque<Standby> standbys_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<uint64_t> timer_count_ = 0;
  Inbox<std::weak_ptr<Watcher>> due_watchers_;

  std::mutex callback_mutex_;
  bool is_callback_suspended_ = false;
  int lock_depth_ = 0;  // Of the I/O thread.

  LatenessEstimator loop_lateness_;
  LatenessEstimator standby_lateness_;
  LatenessEstimator steal_lateness_;
  // Used only by the first standby.
  CpuTicks cpu_ticks_;
  Time next_steal_time_;
};

}  // namespace coflow
