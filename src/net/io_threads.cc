#include "net/io_threads.h"

#include <poll.h>
#include <pthread.h>
#include <sys/eventfd.h>

#include <cstring>

#include "base/prefetch.h"

namespace coflow {
namespace {

// When it is full, datagrams stay in the socket until the event loop catches up.
constexpr uint64_t kRingBytes = 16 << 20;
constexpr uint64_t kRecordAlignment = 64;
// The last record of a lap extends beyond kRingBytes.
constexpr uint64_t kMaxRecordBytes = sizeof(ReceivedDatagram) + DatagramReceiver::kMaxMessageBytes;
// A record is at most four times as large as its datagram: an empty one, or any other.
static_assert(2 * kRecordAlignment <= 4 * kEnvelopeBytes &&
              sizeof(ReceivedDatagram) + kRecordAlignment <= 4 * (kEnvelopeBytes + 1));
constexpr uint64_t kMaxBatchRecordBytes =
    4 * DatagramReceiver::kMessageCount * DatagramReceiver::kMaxMessageBytes;
constexpr std::chrono::milliseconds kIdleCheckInterval{10};
constexpr size_t kDatagramsPerClockRead = 4;
constexpr uint64_t kPrefetchDistance = 3072;  // About two datagrams.

uint64_t GetNextPosition(uint64_t position, size_t plaintext_size) {
  const uint64_t size = sizeof(ReceivedDatagram) + plaintext_size;
  return std::min(position + (size + kRecordAlignment - 1) / kRecordAlignment * kRecordAlignment,
                  (position / kRingBytes + 1) * kRingBytes);
}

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
      ring_(std::make_unique_for_overwrite<std::byte[]>(kRingBytes + kMaxRecordBytes +
                                                        kPrefetchDistance)),
      thread_(&ReceiveThread::Run, this) {}

ReceiveThread::~ReceiveThread() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_space_.notify_one();
  if (thread_.joinable()) thread_.join();
}

std::byte* ReceiveThread::GetRecord(uint64_t position) const {
  return ring_.get() + position % kRingBytes;
}

void ReceiveThread::Run() {
  pthread_setname_np(pthread_self(), "coflow-receive");
  uint64_t position = 0;
  const auto get_output = [&] { return GetRecord(position) + sizeof(ReceivedDatagram); };
  const auto append_record = [&](const ReceivedDatagram& datagram) {
    std::memcpy(GetRecord(position), &datagram, sizeof datagram);
    PrefetchForWriting(
        {GetRecord(position) + kPrefetchDistance, sizeof datagram + datagram.plaintext.size()});
    position = GetNextPosition(position, datagram.plaintext.size());
  };
  do {
    {
      std::unique_lock lock(mutex_);
      has_space_.wait(lock, [&] {
        return is_stopping_ || position + kMaxBatchRecordBytes <= read_position_ + kRingBytes;
      });
      if (is_stopping_) return;
    }
    const bool is_drained =
        receiver_.ReceiveBatch(DatagramReceiver::kMessageCount, append_record, get_output);
    if (published_position_.exchange(position) != position) Signal();
    if (is_drained) socket_.Wait(POLLIN, kIdleCheckInterval);
  } while (receiver_.GetLoad().IsBusy(Clock::now()));
  is_finished_ = true;
  Signal();
}

void ReceiveThread::Signal() {
  if (!is_signalled_.exchange(true)) eventfd_write(event_descriptor_, 1);
}

bool ReceiveThread::Deliver(Time end_time, Link::Handler handler) {
  const uint64_t end = published_position_;
  uint64_t position = read_position_;
  for (size_t count = 0; count < kMaxReceiveDatagramCount && position != end; ++count) {
    ReceivedDatagram datagram;
    std::memcpy(&datagram, GetRecord(position), sizeof datagram);
    const uint64_t next_position = GetNextPosition(position, datagram.plaintext.size());
    if (next_position + kPrefetchDistance <= end) {
      PrefetchForReading({GetRecord(position) + kPrefetchDistance, next_position - position});
    }
    handler(datagram);
    position = next_position;
    if (count % kDatagramsPerClockRead == 0 && Clock::now() >= end_time) break;
  }
  {
    const std::lock_guard lock(mutex_);
    read_position_ = position;
  }
  has_space_.notify_one();
  // The event stays set while the loop is behind, so that neither thread makes a system call for
  // it.
  if (HasUndelivered()) return true;
  eventfd_t event_count = 0;
  if (eventfd_read(event_descriptor_, &event_count) == 0) is_signalled_ = false;
  if (!is_finished_ || HasUndelivered()) return true;
  thread_.join();
  eventfd_read(event_descriptor_, &event_count);
  return false;
}

}  // namespace coflow
