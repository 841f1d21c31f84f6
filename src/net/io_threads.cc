#include "net/io_threads.h"

#include <poll.h>
#include <pthread.h>
#include <sys/eventfd.h>

#include "base/prefetch.h"

namespace coflow {
namespace {

// Beyond either, datagrams stay in the socket until the event loop catches up.
constexpr size_t kMaxBacklogBytes = 8 << 20;
constexpr size_t kMaxBacklogDatagramCount = 8192;
constexpr std::chrono::milliseconds kIdleCheckInterval{10};
constexpr size_t kPrefetchDistance = 1408;  // About one datagram.

}  // namespace

SendThread::SendThread(DatagramSender& sender, size_t max_datagram_bytes) : sender_(sender) {
  ring_.reserve(kMaxQueuedBatchCount);
  while (ring_.size() < kMaxQueuedBatchCount) ring_.emplace_back(max_datagram_bytes);
  thread_ = std::thread(&SendThread::Run, this);
}

SendThread::~SendThread() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_one();
  thread_.join();
}

void SendThread::Submit(SendBatch& batch) {
  {
    std::unique_lock lock(mutex_);
    has_progress_.wait(lock, [&] { return submitted_count_ - sent_count_ < ring_.size(); });
    std::swap(batch, ring_[submitted_count_++ % ring_.size()]);
  }
  has_work_.notify_one();
}

bool SendThread::IsIdle() {
  const std::lock_guard lock(mutex_);
  return sent_count_ == submitted_count_;
}

void SendThread::WaitUntilIdle() {
  std::unique_lock lock(mutex_);
  has_progress_.wait(lock, [&] { return sent_count_ == submitted_count_; });
}

void SendThread::Run() {
  pthread_setname_np(pthread_self(), "coflow-send");
  std::unique_lock lock(mutex_);
  while (true) {
    has_work_.wait(lock, [&] { return is_stopping_ || sent_count_ < submitted_count_; });
    if (sent_count_ == submitted_count_) return;
    SendBatch& batch = ring_[sent_count_ % ring_.size()];
    lock.unlock();
    sender_.Send(batch);
    lock.lock();
    ++sent_count_;
    has_progress_.notify_one();
  }
}

ReceiveThread::ReceiveThread(const UdpSocket& socket, DatagramReceiver& receiver,
                             int event_descriptor)
    : socket_(socket),
      receiver_(receiver),
      event_descriptor_(event_descriptor),
      thread_(&ReceiveThread::Run, this) {}

ReceiveThread::~ReceiveThread() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_space_.notify_one();
  thread_.join();
}

void ReceiveThread::Run() {
  pthread_setname_np(pthread_self(), "coflow-receive");
  do {
    {
      std::unique_lock lock(mutex_);
      has_space_.wait(lock, [&] {
        return is_stopping_ || (filling_.plaintexts.size() < kMaxBacklogBytes &&
                                filling_.datagrams.size() < kMaxBacklogDatagramCount);
      });
      if (is_stopping_) return;
    }
    const bool is_drained = receiver_.ReceiveBatch([&](const ReceivedDatagram& datagram) {
      const std::lock_guard lock(mutex_);
      filling_.datagrams.push_back(datagram);
      std::vector<std::byte>& bytes = filling_.plaintexts;
      bytes.insert(bytes.end(), datagram.plaintext.begin(), datagram.plaintext.end());
      PrefetchForWriting({bytes.data() + bytes.size(),
                          std::min(datagram.plaintext.size(), bytes.capacity() - bytes.size())});
    });
    Publish(/*is_last=*/false);
    if (is_drained) socket_.Wait(POLLIN, kIdleCheckInterval);
  } while (receiver_.IsBusy(Clock::now()));
  Publish(/*is_last=*/true);
}

void ReceiveThread::Publish(bool is_last) {
  {
    const std::lock_guard lock(mutex_);
    is_finished_ = is_last;
    if ((filling_.datagrams.empty() && !is_last) || is_signalled_.exchange(true)) return;
  }
  eventfd_write(event_descriptor_, 1);
}

void ReceiveThread::TakeBacklog() {
  // The event is consumed first, so that a signal sent after the swap is not lost.
  eventfd_t event_count = 0;
  if (!is_signalled_ || eventfd_read(event_descriptor_, &event_count) != 0) return;
  delivering_.datagrams.clear();
  delivering_.plaintexts.clear();
  {
    const std::lock_guard lock(mutex_);
    std::swap(filling_, delivering_);
    is_signalled_ = false;
    is_last_backlog_ = is_finished_;
  }
  has_space_.notify_one();
  undelivered_datagrams_ = delivering_.datagrams;
  undelivered_plaintexts_ = delivering_.plaintexts;
}

bool ReceiveThread::Deliver(Link::Handler handler) {
  if (!HasUndelivered()) TakeBacklog();
  const size_t count = std::min(undelivered_datagrams_.size(), kMaxReceiveDatagramCount);
  for (ReceivedDatagram& datagram : undelivered_datagrams_.first(count)) {
    datagram.plaintext = undelivered_plaintexts_.first(datagram.plaintext.size());
    undelivered_plaintexts_ = undelivered_plaintexts_.subspan(datagram.plaintext.size());
    const Bytes ahead = undelivered_plaintexts_.subspan(
        std::min(kPrefetchDistance, undelivered_plaintexts_.size()));
    PrefetchForReading(ahead.first(std::min(datagram.plaintext.size(), ahead.size())));
    handler(datagram);
  }
  undelivered_datagrams_ = undelivered_datagrams_.subspan(count);
  return HasUndelivered() || !is_last_backlog_;
}

}  // namespace coflow
