// The threads that share the link's work with a busy event loop.
//
// The kernel steers each peer's datagrams to one of several sockets, its *partition*. A *task*
// reads one partition: it decrypts a batch, merges and verifies its replies, and queues the results
// for the loop, which alone runs the protocol. Another task seals and sends the loop's batches. Any
// thread runs any task, and so does the loop while it has nothing else to do. One thread at a time
// runs a task, so the datagrams of a peer are never reordered. See journal/several-cores.md.
#pragma once

#include <sched.h>

#include <condition_variable>
#include <thread>

#include "net/datagram_queue.h"
#include "net/datagram_receiver.h"
#include "net/datagram_sender.h"

namespace coflow {

// Only the event loop calls its methods.
class IoThreads {
 public:
  // `event_descriptor` is that of DatagramQueue.
  IoThreads(UdpSocket& socket, DatagramSender& sender, size_t max_datagram_bytes,
            int event_descriptor, const std::shared_ptr<const ReceiverConfig>& config);
  // Sends what is queued.
  ~IoThreads();

  // The threads run on `cpus`. After a failure only the destructor may follow.
  Result<> Start(size_t thread_count, const cpu_set_t& cpus);
  void SetConfig(const std::shared_ptr<const ReceiverConfig>& config);
  void AddCounters(LinkCounters& counters) const;

  // As in DatagramQueue.
  bool Deliver(Time end_time, size_t max_count, Link::Handler handler);
  [[nodiscard]] bool HasUndelivered() const { return received_.HasUndelivered(); }
  [[nodiscard]] bool NeedsDelivery() const { return received_.NeedsDelivery(); }
  // No datagram waits in a partition or for Deliver.
  [[nodiscard]] bool IsIdle() const { return is_idle_ && !HasUndelivered() && !HasOpenReplies(); }
  // Queues for Deliver all that the partitions hold. Call once no datagrams are steered to them.
  void DrainPartitions();
  // Runs one task, if all threads are busy and one is waiting.
  void RunWaitingTask();

  // As in Link.
  Duration TakeExcessBusyTime(Duration loop_time);

  // Queues `batch` and replaces it with an empty one.
  void Submit(SendBatch& batch);
  // Sends what is queued. Until the next Submit, the caller may use the sender itself.
  void FinishSends();

 private:
  static constexpr size_t kMaxQueuedSendCount = 8;
  // The other tasks are the indexes of the partitions.
  static constexpr uint64_t kSendTask = UINT64_MAX;
  static constexpr uint64_t kStopTask = UINT64_MAX - 1;
  static constexpr uint64_t kNoTask = UINT64_MAX - 2;

  struct alignas(64) Partition {
    Partition(const UdpSocket& socket, int descriptor) : receiver(socket, descriptor) {}

    // Only one thread gets the socket's event, so only FlushOverdueReplies contends for this.
    std::mutex mutex;
    DatagramReceiver receiver;
    DatagramBatch batch;
    std::atomic<bool> is_paused = false;                // It waits for room in the queue.
    alignas(64) std::atomic<Time> flush_time = kNever;  // Of the merger.
    SharedCounter busy_ns;
    alignas(64) Duration counted_time{};  // By TakeExcessBusyTime.
  };

  // The task runs once, when `descriptor` is readable.
  bool ScheduleTask(int operation, int descriptor, uint64_t task);
  [[nodiscard]] uint64_t TakeTask(int timeout_ms) const;
  void RunThread();
  // Returns true after it has waited for ActivateThread, and false in the last active thread.
  bool TryPark();
  void ActivateThread();
  // Returns for how long the datagrams had waited for a thread.
  Duration ReadPartition(size_t index);
  // These two require the partition's mutex.
  void AppendDatagram(Partition& partition, const ReceivedDatagram& datagram);
  void PushDatagrams(Partition& partition, Time now);
  [[nodiscard]] bool HasOpenReplies() const;
  void FlushOverdueReplies();
  void ResumePartition(size_t index);
  // Requires `sender_mutex_`. Returns false if no batch is queued.
  bool SendNextBatch();
  bool TrySendNextBatch();

  UdpSocket& socket_;
  const int epoll_descriptor_;
  const int ready_descriptor_;  // Always readable.
  std::deque<Partition> partitions_;
  std::atomic<bool> has_paused_partitions_ = false;
  DatagramQueue received_;
  Duration counted_time_{};  // By TakeExcessBusyTime, of the mean thread.

  std::mutex sender_mutex_;
  DatagramSender& sender_;
  std::vector<SendBatch> send_ring_;
  SharedCounter send_busy_ns_;
  alignas(64) std::atomic<uint64_t> submitted_count_ = 0;
  std::atomic<uint64_t> sent_count_ = 0;

  // A wake-up costs as much as ten replies. So only one thread waits for events, and the others are
  // parked until datagrams wait for them.
  alignas(64) std::atomic<bool> is_idle_ = false;  // That thread may not see a new batch.
  std::atomic<size_t> active_count_ = 0;           // Changes only under `park_mutex_`.
  size_t thread_count_ = 0;
  std::mutex park_mutex_;
  std::condition_variable activated_;
  size_t activation_count_ = 0;  // That no parked thread has taken yet.
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace coflow
