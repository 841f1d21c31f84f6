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
  ReplyHandler handler;
  Duration timeout{};
  std::optional<Time> deadline;
  Time notice_time = kNever;  // kNever once it has had its notice.
  Status status = Status::kPending;
  bool has_standby_notice = false;
};

StandbyNotifier::CallbackLock::CallbackLock(StandbyNotifier& notifier) : notifier_(notifier) {
  if (notifier_.lock_depth_++ == 0) notifier_.callback_mutex_.lock();
}

StandbyNotifier::CallbackLock::~CallbackLock() {
  if (notifier_.lock_depth_ == 1) {
    notifier_.callback_mutex_.unlock();
    notifier_.DeliverDueNotices();
  }
  --notifier_.lock_depth_;
}

StandbyNotifier::StandbyNotifier()
    : loop_lateness_(kLatenessHalfLife),
      standby_lateness_(kStandbyLatenessHalfLife),
      steal_lateness_(kLatenessHalfLife) {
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
  sched_setaffinity(0, sizeof standby.cpus, &standby.cpus);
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
      if (!timers.back().watcher.expired()) due_watchers_.Push(std::move(timers.back().watcher));
      timers.pop_back();
    }
    DeliverDueNotices();
    if (index == 0 && now >= next_steal_time_) SampleStealTime(now);
    if (timers.size() >= compaction_size) {
      std::erase_if(timers, [](const Timer& timer) { return timer.watcher.expired(); });
      std::ranges::make_heap(timers, std::greater(), &Timer::time);
      compaction_size = 2 * timers.size() + kTimerBatchSize;
    }
    WaitUntil(standby, timers.empty() ? kNever : timers.front().time);
  }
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
                                                    std::optional<Time> deadline,
                                                    ReplyHandler& handler) {
  const auto watcher = std::make_shared<Watcher>(Watcher{std::move(handler), timeout, deadline});
  handler = [this, watcher](NodeReply reply) { HandleReply(watcher, std::move(reply)); };
  return UpdateNoticeTime(watcher, now);
}

StandbyNotifier::Timer StandbyNotifier::UpdateNoticeTime(const std::shared_ptr<Watcher>& watcher,
                                                         Time now) const {
  watcher->notice_time =
      ComputeNoticeTime(now, watcher->timeout, watcher->deadline, GetTimerLateness()) +
      std::min(kStandbyDelay, watcher->timeout / 32);
  return {watcher->notice_time, watcher};
}

void StandbyNotifier::StartTimer(const Timer& timer) {
  const bool ends_batch = ++timer_count_ % kTimerBatchSize == 0;
  for (Standby& standby : standbys_) {
    standby.new_timers.Push(timer);
    if (timer.time < standby.wake_time.load() || ends_batch) sem_post(&standby.wake_semaphore);
  }
}

void StandbyNotifier::HandleReply(const std::shared_ptr<Watcher>& watcher, NodeReply reply) {
  // The handler of a gather ignores a notice that it does not need.
  if (std::holds_alternative<GatherProgress>(reply)) return watcher->handler(std::move(reply));
  const auto* update = std::get_if<StatusUpdate>(&reply);
  if (update == nullptr || update->at_risk || update->status >= Status::kDemoted) {
    watcher->notice_time = kNever;
  }
  if (update != nullptr) {
    const bool has_advanced = std::exchange(watcher->status, update->status) != update->status;
    const bool is_first_deadline = update->deadline && !watcher->deadline;
    if (update->deadline) watcher->deadline = update->deadline;
    if (is_first_deadline && watcher->notice_time != kNever)
      StartTimer(UpdateNoticeTime(watcher, Clock::now()));
    const bool is_repetition = watcher->has_standby_notice && update->at_risk && !has_advanced &&
                               !is_first_deadline && !IsTerminal(update->status);
    if (is_repetition) return;
  }
  watcher->handler(std::move(reply));
}

void StandbyNotifier::DeliverDueNotices() {
  while (!due_watchers_.IsEmpty()) {
    const std::unique_lock lock(callback_mutex_, std::try_to_lock);
    if (!lock || is_callback_suspended_) return;
    RunDueNotices();
  }
}

void StandbyNotifier::RunDueNotices() {
  while (!due_watchers_.IsEmpty() && !is_callback_suspended_) {
    due_watchers_.Drain([](const std::weak_ptr<Watcher>& reference) {
      const auto watcher = reference.lock();
      if (!watcher || watcher->notice_time > Clock::now()) return;
      watcher->notice_time = kNever;
      watcher->has_standby_notice = true;
      watcher->handler(
          StatusUpdate{.status = watcher->status, .at_risk = true, .deadline = watcher->deadline});
    });
  }
}

void StandbyNotifier::SuspendCallback(const std::function<void()>& wait) {
  is_callback_suspended_ = true;
  callback_mutex_.unlock();
  wait();
  callback_mutex_.lock();
  is_callback_suspended_ = false;
}

bool StandbyNotifier::IsCurrentThread() const { return current_notifier == this; }

bool StandbyNotifier::IsInCallback() { return current_notifier != nullptr; }

}  // namespace coflow
