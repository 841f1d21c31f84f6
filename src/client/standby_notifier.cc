#include "client/standby_notifier.h"

#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "ipc/descriptor.h"

namespace coflow {
namespace {

// The I/O thread has this long to raise at_risk itself, or a 32nd of a shorter timeout.
constexpr Duration kStandbyDelay = std::chrono::microseconds(500);
constexpr Duration kLatenessHalfLife = std::chrono::seconds(5);
// Timers seldom expire in a stall of every CPU, and no thread covers one.
constexpr Duration kStandbyLatenessHalfLife = std::chrono::seconds(30);
// A standby drops the timers of finished watches at least once for this many new ones.
constexpr size_t kTimerBatchSize = 1024;
// The standbys do not wake for it, so an idle client reads nothing.
constexpr Duration kStealInterval = std::chrono::seconds(1);
constexpr size_t kStandbyCount = 2;

thread_local const StandbyNotifier* current_notifier = nullptr;
thread_local const StandbyNotifier::HandlerScope* current_scope = nullptr;
// Set while this thread delivers a notice. The lock of the second is held.
thread_local bool is_in_concurrent_notice = false;
thread_local StandbyNotifier::Watcher* notified_watcher = nullptr;

// A standby waits on its own CPUs, but a thread or a process that the job's callback starts must
// not inherit them.
class StandbyAffinity {
 public:
  void Initialize(const cpu_set_t& own_cpus) {
    own_cpus_ = own_cpus;
    is_wide_ = sched_getaffinity(0, sizeof all_cpus_, &all_cpus_) == 0;
  }
  void Narrow() {
    if (std::exchange(is_wide_, false)) sched_setaffinity(0, sizeof own_cpus_, &own_cpus_);
  }
  // Does nothing on another thread, or if the operator has moved this one.
  void Widen() {
    cpu_set_t cpus{};
    if (is_wide_ || CPU_COUNT(&own_cpus_) == 0 || sched_getaffinity(0, sizeof cpus, &cpus) != 0 ||
        !CPU_EQUAL(&cpus, &own_cpus_))
      return;
    is_wide_ = sched_setaffinity(0, sizeof all_cpus_, &all_cpus_) == 0;
  }

 private:
  cpu_set_t own_cpus_{};
  cpu_set_t all_cpus_{};
  bool is_wide_ = false;
};

thread_local StandbyAffinity standby_affinity;

// Since Linux 6.12, a waking thread with a shorter time slice preempts the running one. Earlier
// kernels ignore the field. It needs no privilege, and does not change the share of the CPU.
void RequestShortTimeSlice() {
  // The first version of sched_attr, for which glibc before 2.41 has no header.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  attributes.runtime_ns = 100'000;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

struct StandbyNotifier::Watcher {
  Watcher(ReplyHandler reply_handler, Duration watch_timeout, std::optional<Time> known_deadline,
          NoticeMode notice_mode)
      : handler(std::move(reply_handler)),
        timeout(watch_timeout),
        mode(notice_mode),
        deadline(known_deadline) {}

  [[nodiscard]] bool IsDue() const { return notice_time.load() <= Clock::now(); }

  // Needs `mutex`.
  void DeliverNoticeIfDue() {
    if (!IsDue()) return;
    notice_time = kNever;
    has_standby_notice = true;
    is_notice_running = true;
    standby_affinity.Widen();
    Watcher* const outer_watcher = std::exchange(notified_watcher, this);
    handler(StatusUpdate{.status = status, .at_risk = true, .deadline = deadline});
    notified_watcher = outer_watcher;
    is_notice_running = false;
  }

  ReplyHandler handler;
  const Duration timeout;
  const NoticeMode mode;
  std::atomic<Time> notice_time = kNever;  // kNever once it has had its notice.
  // Orders the updates, and guards the members below. It is taken after the callback mutex, and
  // recursively by a callback that destroys its client.
  std::recursive_mutex mutex;
  std::optional<Time> deadline;
  Status status = Status::kPending;
  bool has_standby_notice = false;
  bool is_notice_running = false;
};

// A standby may hold the last reference to a watcher without the callback mutex. So the captures of
// its handler are destroyed with this object instead, unless the notice has destroyed the client.
class StandbyNotifier::WatcherOwner {
 public:
  explicit WatcherOwner(std::shared_ptr<Watcher> watcher) : watcher_(std::move(watcher)) {}
  WatcherOwner(const WatcherOwner&) = delete;
  WatcherOwner& operator=(const WatcherOwner&) = delete;
  ~WatcherOwner() {
    ReplyHandler handler;
    watcher_->notice_time = kNever;
    const std::lock_guard lock(watcher_->mutex);
    if (!watcher_->is_notice_running) handler.swap(watcher_->handler);
  }

  [[nodiscard]] const std::shared_ptr<Watcher>& GetWatcher() const { return watcher_; }

 private:
  std::shared_ptr<Watcher> watcher_;
};

StandbyNotifier::HandlerScope::HandlerScope(StandbyNotifier& notifier, const void* client)
    : notifier_(notifier), client_(client), outer_scope_(std::exchange(current_scope, this)) {}

StandbyNotifier::HandlerScope::~HandlerScope() { current_scope = outer_scope_; }

StandbyNotifier::CallbackLock::CallbackLock() {
  if (current_scope == nullptr || current_scope->notifier_.is_locked_by_loop_) return;
  notifier_ = &current_scope->notifier_;
  notifier_->LockCallbackMutex(current_scope->client_);
  notifier_->is_locked_by_loop_ = true;
}

StandbyNotifier::CallbackLock::~CallbackLock() {
  if (notifier_ == nullptr) return;
  notifier_->callback_mutex_.unlock();
  notifier_->DeliverDueNotices();
  notifier_->is_locked_by_loop_ = false;
}

// A suspended callback ends only after this thread has closed its client.
void StandbyNotifier::LockCallbackMutex(const void* client) {
  std::unique_lock lock(callback_mutex_);
  while (suspension_ && suspension_->client != client) {
    const std::shared_ptr<const Suspension> suspension = suspension_;
    lock.unlock();
    suspension->close();
    lock.lock();
    suspension_end_.wait(lock, [&] { return suspension_ != suspension; });
  }
  lock.release();
}

StandbyNotifier::StandbyNotifier()
    : loop_lateness_(kLatenessHalfLife),
      standby_lateness_(kStandbyLatenessHalfLife),
      steal_lateness_(kLatenessHalfLife),
      run_queue_lateness_(kLatenessHalfLife) {
  cpu_set_t allowed_cpus{};
  sched_getaffinity(0, sizeof allowed_cpus, &allowed_cpus);
  const size_t standby_count = std::clamp<size_t>(CPU_COUNT(&allowed_cpus), 1, kStandbyCount);
  while (standbys_.size() < standby_count) standbys_.emplace_back();
  for (size_t cpu = 0, index = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed_cpus)) CPU_SET(cpu, &standbys_[index++ % standby_count].cpus);
  }
}

void StandbyNotifier::RunStandby(size_t index) {
  current_notifier = this;
  Standby& standby = standbys_[index];
  standby_affinity.Initialize(standby.cpus);
  RequestShortTimeSlice();
  std::vector<Timer> timers;  // A heap.
  size_t compaction_size = kTimerBatchSize;
  while (!is_stopping_) {
    standby.new_timers.Drain([&](Timer& timer) {
      if (timer.watcher.expired()) return;
      timers.push_back(std::move(timer));
      std::ranges::push_heap(timers, std::greater(), &Timer::time);
    });
    const Time now = Clock::now();
    while (!timers.empty() && (timers.front().time <= now || timers.front().watcher.expired())) {
      std::ranges::pop_heap(timers, std::greater(), &Timer::time);
      HandleExpiredTimer(std::move(timers.back().watcher));
      timers.pop_back();
    }
    DeliverDueNotices();
    if (index == 0 && now >= next_steal_time_) SampleStealTime(now);
    if (timers.size() >= compaction_size) {
      std::erase_if(timers, [](const Timer& timer) { return timer.watcher.expired(); });
      std::ranges::make_heap(timers, std::greater(), &Timer::time);
      compaction_size = 2 * timers.size() + kTimerBatchSize;
    }
    standby_affinity.Narrow();
    WaitUntil(standby, timers.empty() ? kNever : timers.front().time);
  }
}

void StandbyNotifier::HandleExpiredTimer(std::weak_ptr<Watcher> reference) {
  const auto watcher = reference.lock();
  if (!watcher || !watcher->IsDue()) return;
  if (watcher->mode == NoticeMode::kConcurrent) {
    if (const std::unique_lock lock(watcher->mutex, std::try_to_lock); lock) {
      is_in_concurrent_notice = true;
      watcher->DeliverNoticeIfDue();
      is_in_concurrent_notice = false;
      return;
    }
  }
  due_watchers_.Push(std::move(reference));
}

// A standby preempts other threads, but the job's thread that awaits the notice cannot. It waits
// for a CPU as the I/O thread does, so no standby covers that part of the lateness.
void StandbyNotifier::AddLoopSample(Time now, Duration lateness,
                                    Duration (*read_run_queue_time)()) {
  constexpr Duration kMinMeasuredLateness = std::chrono::milliseconds(2);
  loop_lateness_.AddSample(now, lateness);
  const Duration previous_time = run_queue_time_;
  if (lateness >= kMinMeasuredLateness)
    run_queue_time_ = std::max(previous_time, read_run_queue_time());
  run_queue_lateness_.AddSample(now, std::min(lateness, run_queue_time_ - previous_time));
}

void StandbyNotifier::SampleStealTime(Time now) {
  const CpuTicks previous_ticks = std::exchange(cpu_ticks_, ReadCpuTicks());
  steal_lateness_.AddSample(now, EstimateStealLateness(previous_ticks, cpu_ticks_));
  next_steal_time_ = now + kStealInterval;
}

void StandbyNotifier::WaitUntil(Standby& standby, Time time) {
  standby.wake_time = time;
  if (standby.new_timers.IsEmpty() && time > Clock::now()) {
    const timespec timeout = ipc::MakeTimespec(time.time_since_epoch());
    sem_clockwait(&standby.wake_semaphore, CLOCK_MONOTONIC, &timeout);
    const Time now = Clock::now();
    Time last_expiry_time = time;
    for (const Standby& other : standbys_)
      last_expiry_time = std::max(last_expiry_time, other.wake_time.load());
    standby_lateness_.AddSample(now, std::max(now - last_expiry_time, Duration{}));
  }
  standby.wake_time = kNever;
}

void StandbyNotifier::Stop() {
  is_stopping_ = true;
  for (Standby& standby : standbys_) sem_post(&standby.wake_semaphore);
}

StandbyNotifier::Timer StandbyNotifier::WrapHandler(Time now, Duration timeout,
                                                    std::optional<Time> deadline, NoticeMode mode,
                                                    ReplyHandler& handler) {
  if (mode == NoticeMode::kNone)
    return {ComputeNoticeTime(now, timeout, deadline, GetTimerLateness())};
  const auto watcher = std::make_shared<Watcher>(std::move(handler), timeout, deadline, mode);
  handler = [this, owner = std::make_shared<WatcherOwner>(watcher)](NodeReply reply) {
    HandleReply(owner->GetWatcher(), std::move(reply));
  };
  return UpdateNoticeTime(watcher, now);
}

StandbyNotifier::Timer StandbyNotifier::UpdateNoticeTime(const std::shared_ptr<Watcher>& watcher,
                                                         Time now) const {
  const Time notice_time =
      ComputeNoticeTime(now, watcher->timeout, watcher->deadline, GetTimerLateness()) +
      std::min(kStandbyDelay, watcher->timeout / 32);
  watcher->notice_time = notice_time;
  return {notice_time, watcher};
}

void StandbyNotifier::StartTimer(const Timer& timer) {
  if (timer.watcher.expired()) return;
  const bool ends_batch = ++timer_count_ % kTimerBatchSize == 0;
  for (Standby& standby : standbys_) {
    standby.new_timers.Push(timer);
    if (timer.time < standby.wake_time.load() || ends_batch) sem_post(&standby.wake_semaphore);
  }
}

void StandbyNotifier::HandleReply(const std::shared_ptr<Watcher>& watcher, NodeReply reply) {
  if (auto* progress = std::get_if<GatherProgress>(&reply)) {
    std::optional<GatherUpdate> update = std::exchange(progress->update, std::nullopt);
    if (!progress->results.empty() || progress->versions) watcher->handler(std::move(reply));
    if (!update) return;
    // The handler of a gather ignores a notice that it does not need.
    const CallbackLock callback_lock;
    const std::lock_guard lock(watcher->mutex);
    return watcher->handler(GatherProgress{.update = std::move(update)});
  }
  const CallbackLock callback_lock;
  const std::lock_guard lock(watcher->mutex);
  auto* update = std::get_if<StatusUpdate>(&reply);
  // The session accepted this demotion in time, but it may have waited for other callbacks since.
  if (update != nullptr && update->status == Status::kDemoted &&
      watcher->status != Status::kDemoted && Clock::now() >= update->deadline.value_or(kNever)) {
    update->status = watcher->status;
    update->at_risk = true;
  }
  if (update == nullptr || update->at_risk || update->status >= Status::kDemoted) {
    watcher->notice_time = kNever;
  }
  if (update != nullptr) {
    const bool has_advanced = std::exchange(watcher->status, update->status) != update->status;
    const bool is_first_deadline = update->deadline && !watcher->deadline;
    if (update->deadline) watcher->deadline = update->deadline;
    if (is_first_deadline && watcher->notice_time.load() != kNever)
      StartTimer(UpdateNoticeTime(watcher, Clock::now()));
    const bool is_repetition = watcher->has_standby_notice && update->at_risk && !has_advanced &&
                               !is_first_deadline && !IsTerminal(update->status) &&
                               update->unreachable_host == kUnknownHost;
    if (is_repetition) return;
  }
  watcher->handler(std::move(reply));
}

void StandbyNotifier::DeliverDueNotices() {
  while (!due_watchers_.IsEmpty()) {
    const std::unique_lock callback_lock(callback_mutex_, std::try_to_lock);
    if (!callback_lock || suspension_) return;
    due_watchers_.Drain([](const std::weak_ptr<Watcher>& reference) {
      const auto watcher = reference.lock();
      if (!watcher || !watcher->IsDue()) return;
      const std::lock_guard lock(watcher->mutex);
      watcher->DeliverNoticeIfDue();
    });
  }
}

void StandbyNotifier::SuspendCallback(const void* client, std::function<void()> close,
                                      const std::function<void()>& wait) {
  if (notified_watcher != nullptr) notified_watcher->mutex.unlock();
  if (is_in_concurrent_notice) {
    wait();
  } else {
    suspension_ = std::make_shared<Suspension>(Suspension{client, std::move(close)});
    callback_mutex_.unlock();
    wait();
    callback_mutex_.lock();
    suspension_ = nullptr;
    suspension_end_.notify_all();
  }
  if (notified_watcher != nullptr) notified_watcher->mutex.lock();
}

bool StandbyNotifier::IsCurrentThread() const { return current_notifier == this; }

bool StandbyNotifier::IsInCallback() { return current_notifier != nullptr; }

}  // namespace coflow
