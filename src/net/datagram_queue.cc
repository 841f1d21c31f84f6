#include "net/datagram_queue.h"

#include <sys/eventfd.h>

#include "base/prefetch.h"

namespace coflow {
namespace {

constexpr size_t kDatagramsPerClockRead = 8;
// The loop reads only the frames that precede a verified reply.
constexpr size_t kReplyPrefetchBytes = 128;
constexpr size_t kPrefetchDistance = 2;  // In datagrams.

}  // namespace

void DatagramBatch::Append(const ReceivedDatagram& datagram) {
  Entry& entry = entries_.emplace_back(Entry{.datagram = datagram, .offset = bytes_.size()});
  size_ += sizeof entry + datagram.plaintext.size();
  if (datagram.verified_reply != nullptr) {
    entry.verified_reply = std::move(*datagram.verified_reply);
    return;
  }
  bytes_.insert(bytes_.end(), datagram.plaintext.begin(), datagram.plaintext.end());
  const size_t spare_size = std::min(bytes_.capacity() - bytes_.size(), datagram.plaintext.size());
  PrefetchForWriting({bytes_.data() + bytes_.size(), spare_size});
}

void DatagramQueue::Push(DatagramBatch& batch) {
  if (batch.IsEmpty()) return;
  {
    const std::lock_guard lock(mutex_);
    batches_.push_back(std::exchange(batch, {}));
    ++batch_count_;
    if (!free_batches_.empty()) {
      batch = std::move(free_batches_.back());
      free_batches_.pop_back();
    }
  }
  if (!is_signalled_.exchange(true)) eventfd_write(event_descriptor_, 1);
}

bool DatagramQueue::TakeNextBatch() {
  const bool has_batch = !current_.IsEmpty();
  current_.entries_.clear();
  current_.bytes_.clear();
  current_.size_ = delivered_count_ = 0;
  {
    const std::lock_guard lock(mutex_);
    if (has_batch) {
      free_batches_.push_back(std::exchange(current_, {}));
      --batch_count_;
    }
    if (batches_.empty()) return false;
    current_ = std::move(batches_.front());
    batches_.pop_front();
  }
  PrefetchForReading(std::as_bytes(std::span(current_.entries_)));
  for (DatagramBatch::Entry& entry : current_.entries_) {
    ReceivedDatagram& datagram = entry.datagram;
    if (entry.verified_reply) {
      datagram.verified_reply = &entry.verified_reply;
      PrefetchForReading(datagram.plaintext.first(kReplyPrefetchBytes));
    } else {
      datagram.plaintext = Bytes(current_.bytes_).subspan(entry.offset, datagram.plaintext.size());
    }
  }
  return true;
}

bool DatagramQueue::Deliver(Time end_time, size_t max_count, Link::Handler handler) {
  for (size_t count = 0; delivered_count_ < current_.entries_.size() || TakeNextBatch(); ++count) {
    // The event stays set while the loop is behind, so that no thread makes a system call for it.
    if (count == max_count || (count % kDatagramsPerClockRead == 1 && Clock::now() >= end_time))
      return false;
    if (const size_t index = delivered_count_ + kPrefetchDistance;
        index < current_.entries_.size() && !current_.entries_[index].verified_reply) {
      PrefetchForReading(current_.entries_[index].datagram.plaintext);
    }
    handler(current_.entries_[delivered_count_++].datagram);
  }
  eventfd_t event_count = 0;
  if (is_signalled_ && eventfd_read(event_descriptor_, &event_count) == 0) is_signalled_ = false;
  return true;
}

}  // namespace coflow
