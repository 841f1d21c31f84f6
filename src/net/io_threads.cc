#include "net/io_threads.h"

#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <cstring>

#include "base/available_memory.h"
#include "base/error.h"
#include "base/signal_mask.h"

namespace coflow {
namespace {

// A datagram that has waited for longer activates another thread.
constexpr Duration kMaxTaskDelay = std::chrono::microseconds(200);
constexpr int kReceiveCallsPerTask = 2;

}  // namespace

IoThreads::IoThreads(UdpSocket& socket, DatagramSender& sender, size_t max_datagram_bytes,
                     int event_descriptor, const std::shared_ptr<const ReceiverConfig>& config)
    : socket_(socket),
      epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      ready_descriptor_(eventfd(1, EFD_CLOEXEC)),
      received_(event_descriptor),
      sender_(sender) {
  for (size_t index = 0; index < socket.GetPartitionCount(); ++index)
    partitions_.emplace_back(socket, socket.GetPartitionDescriptor(index));
  SetConfig(config);
  while (send_ring_.size() < kMaxQueuedSendCount) send_ring_.emplace_back(max_datagram_bytes);
}

IoThreads::~IoThreads() {
  FinishSends();
  // The event is level-triggered, so it reaches every thread.
  epoll_event event{.events = EPOLLIN, .data = {.u64 = kStopTask}};
  epoll_ctl(epoll_descriptor_, EPOLL_CTL_MOD, ready_descriptor_, &event);
  {
    const std::lock_guard lock(park_mutex_);
    is_stopping_ = true;
  }
  activated_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  for (const int descriptor : {epoll_descriptor_, ready_descriptor_}) {
    if (descriptor >= 0) close(descriptor);
  }
}

Result<> IoThreads::Start(size_t thread_count, const cpu_set_t& cpus) try {
  bool is_scheduled = ScheduleTask(EPOLL_CTL_ADD, ready_descriptor_, kSendTask);
  for (size_t index = 0; is_scheduled && index < partitions_.size(); ++index)
    is_scheduled = ScheduleTask(EPOLL_CTL_ADD, socket_.GetPartitionDescriptor(index), index);
  if (!is_scheduled) return MakeError(ErrorCode::kResourceExhausted, "{}", std::strerror(errno));
  // In an embedded node any thread can get here, even one that the job has bound to one CPU.
  const ScopedSignalBlock signal_block;
  active_count_ = thread_count_ = thread_count;
  while (threads_.size() < thread_count) {
    threads_.push_back(StartThreadWithinLimits([this, cpus] {
      pthread_setname_np(pthread_self(), "coflow-link");
      sched_setaffinity(0, sizeof cpus, &cpus);
      RunThread();
    }));
  }
  return {};
} catch (const std::exception& error) {
  return MakeError(ErrorCode::kResourceExhausted, "{}", error.what());
}

void IoThreads::SetConfig(const std::shared_ptr<const ReceiverConfig>& config) {
  for (Partition& partition : partitions_) partition.receiver.SetConfig(config);
}

void IoThreads::AddCounters(LinkCounters& counters) const {
  for (const Partition& partition : partitions_) partition.receiver.AddCounters(counters);
}

bool IoThreads::ScheduleTask(int operation, int descriptor, uint64_t task) {
  epoll_event event{.events = EPOLLIN | EPOLLONESHOT, .data = {.u64 = task}};
  return epoll_ctl(epoll_descriptor_, operation, descriptor, &event) == 0;
}

uint64_t IoThreads::TakeTask(int timeout_ms) const {
  epoll_event event{.data = {.u64 = kNoTask}};
  epoll_wait(epoll_descriptor_, &event, 1, timeout_ms);
  return event.data.u64;
}

void IoThreads::RunThread() {
  for (uint64_t task = kNoTask; task != kStopTask;) {
    const bool has_sent = TrySendNextBatch();
    FlushOverdueReplies();
    task = TakeTask(/*timeout_ms=*/0);
    if (task < partitions_.size()) {
      if (ReadPartition(task) > kMaxTaskDelay) ActivateThread();
    } else if (task == kNoTask && !has_sent && !TryPark()) {
      is_idle_ = true;
      const int timeout_ms = HasOpenReplies() ? 1 : -1;
      task = TakeTask(sent_count_ == submitted_count_ ? timeout_ms : 0);
      is_idle_ = false;
      // This wait was for the wake-up, and shows no lack of threads.
      if (task < partitions_.size()) ReadPartition(task);
    }
  }
}

bool IoThreads::TryPark() {
  if (active_count_ == 1) return false;
  std::unique_lock lock(park_mutex_);
  if (active_count_ == 1) return false;
  --active_count_;
  activated_.wait(lock, [&] { return activation_count_ > 0 || is_stopping_; });
  activation_count_ -= activation_count_ > 0;
  return true;
}

void IoThreads::ActivateThread() {
  if (active_count_ == thread_count_) return;
  {
    const std::lock_guard lock(park_mutex_);
    if (active_count_ == thread_count_) return;
    ++active_count_;
    ++activation_count_;
  }
  activated_.notify_one();
}

void IoThreads::RunWaitingTask() {
  if (active_count_ < thread_count_ || is_idle_) return;
  const uint64_t task = TakeTask(/*timeout_ms=*/0);
  if (task < partitions_.size()) ReadPartition(task);
  // The last thread may have begun to wait meanwhile, without a timeout for the open replies.
  if (task != kNoTask && is_idle_) ScheduleTask(EPOLL_CTL_MOD, ready_descriptor_, kSendTask);
}

bool IoThreads::HasOpenReplies() const {
  return std::ranges::any_of(partitions_, [](const Partition& partition) {
    return partition.flush_time.load() != kNever;
  });
}

void IoThreads::FlushOverdueReplies() {
  const Time now = Clock::now();
  for (Partition& partition : partitions_) {
    if (partition.flush_time.load() > now) continue;
    if (const std::unique_lock lock(partition.mutex, std::try_to_lock); lock)
      PushDatagrams(partition, now);
  }
}

void IoThreads::AppendDatagram(Partition& partition, const ReceivedDatagram& datagram) {
  partition.batch.Append(datagram);
  if (partition.batch.IsFull()) received_.Push(partition.batch);
}

void IoThreads::PushDatagrams(Partition& partition, Time now) {
  partition.flush_time = partition.receiver.GetMerger().FlushOverdue(
      now, [&](const ReceivedDatagram& datagram) { AppendDatagram(partition, datagram); });
  received_.Push(partition.batch);
}

// The limit is either all threads together, or one partition, which only one of them can read.
Duration IoThreads::TakeExcessBusyTime(Duration loop_time) {
  constexpr Duration kMaxLag = std::chrono::milliseconds(2);
  Duration total_time{};
  Duration excess_time{};
  for (Partition& partition : partitions_) {
    const Duration time(partition.busy_ns.Get());
    total_time += time;
    excess_time = std::max(excess_time, time - partition.counted_time - loop_time);
  }
  const Duration mean_time = (total_time + Duration(send_busy_ns_.Get())) / thread_count_;
  excess_time = std::max(excess_time, mean_time - counted_time_ - loop_time);
  const auto count_time = [&](Duration& counted_time, Duration time) {
    counted_time = std::min(counted_time + loop_time + excess_time, time + kMaxLag);
  };
  for (Partition& partition : partitions_)
    count_time(partition.counted_time, Duration(partition.busy_ns.Get()));
  count_time(counted_time_, mean_time);
  return excess_time;
}

Duration IoThreads::ReadPartition(size_t index) {
  Partition& partition = partitions_[index];
  const Time start_time = Clock::now();
  Time first_arrival = start_time;
  {
    const std::lock_guard lock(partition.mutex);
    const auto append = [&](const ReceivedDatagram& datagram) {
      first_arrival = std::min(first_arrival, datagram.arrival);
      AppendDatagram(partition, datagram);
    };
    for (int call = 0; call < kReceiveCallsPerTask; ++call) {
      if (partition.receiver.ReceiveBatch(DatagramReceiver::kMessageCount, append)) break;
    }
    const Time end_time = Clock::now();
    PushDatagrams(partition, end_time);
    partition.busy_ns.Add((end_time - start_time).count());
  }
  if (received_.IsFull()) {
    partition.is_paused = true;
    has_paused_partitions_ = true;
    // The loop may have emptied the queue before it could see the flags.
    if (!received_.IsFull()) ResumePartition(index);
    return {};
  }
  ScheduleTask(EPOLL_CTL_MOD, socket_.GetPartitionDescriptor(index), index);
  return start_time - first_arrival;
}

void IoThreads::DrainPartitions() {
  for (Partition& partition : partitions_) {
    const std::lock_guard lock(partition.mutex);
    const auto append = [&](const ReceivedDatagram& datagram) {
      AppendDatagram(partition, datagram);
    };
    while (!partition.receiver.ReceiveBatch(DatagramReceiver::kMessageCount, append)) continue;
    partition.receiver.GetMerger().Flush(append);
    PushDatagrams(partition, Clock::now());
  }
}

void IoThreads::ResumePartition(size_t index) {
  if (partitions_[index].is_paused.exchange(false))
    ScheduleTask(EPOLL_CTL_MOD, socket_.GetPartitionDescriptor(index), index);
}

bool IoThreads::Deliver(Time end_time, size_t max_count, Link::Handler handler) {
  const bool is_drained = received_.Deliver(end_time, max_count, handler);
  if (!received_.IsFull() && has_paused_partitions_.exchange(false)) {
    for (size_t index = 0; index < partitions_.size(); ++index) ResumePartition(index);
  }
  return is_drained;
}

bool IoThreads::SendNextBatch() {
  if (sent_count_ == submitted_count_) return false;
  const Time start_time = Clock::now();
  sender_.Send(send_ring_[sent_count_ % kMaxQueuedSendCount]);
  send_busy_ns_.Add((Clock::now() - start_time).count());
  ++sent_count_;
  return true;
}

bool IoThreads::TrySendNextBatch() {
  if (sent_count_ == submitted_count_) return false;
  const std::unique_lock lock(sender_mutex_, std::try_to_lock);
  return lock && SendNextBatch();
}

void IoThreads::Submit(SendBatch& batch) {
  if (submitted_count_ - sent_count_ == kMaxQueuedSendCount) {
    const std::lock_guard lock(sender_mutex_);
    if (submitted_count_ - sent_count_ == kMaxQueuedSendCount) SendNextBatch();
  }
  std::swap(batch, send_ring_[submitted_count_ % kMaxQueuedSendCount]);
  ++submitted_count_;
  if (is_idle_) ScheduleTask(EPOLL_CTL_MOD, ready_descriptor_, kSendTask);
}

void IoThreads::FinishSends() {
  if (sent_count_ == submitted_count_) return;
  const std::lock_guard lock(sender_mutex_);
  while (SendNextBatch()) continue;
}

}  // namespace coflow
