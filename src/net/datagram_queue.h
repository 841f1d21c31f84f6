// Carries opened datagrams from the I/O threads to the event loop, in batches.
#pragma once

#include <deque>
#include <mutex>

#include "net/link.h"

namespace coflow {

class DatagramBatch {
 public:
  // Takes a verified reply's buffer, and copies any other plaintext.
  void Append(const ReceivedDatagram& datagram);
  [[nodiscard]] bool IsEmpty() const { return entries_.empty(); }
  [[nodiscard]] bool IsFull() const { return size_ >= kFullSize; }

 private:
  friend class DatagramQueue;
  static constexpr size_t kFullSize = 64 << 10;

  struct Entry {
    ReceivedDatagram datagram;
    PayloadRef verified_reply;
    size_t offset = 0;  // Of the plaintext in `bytes_`, unless it is in that reply's buffer.
  };

  std::vector<Entry> entries_;
  std::vector<std::byte> bytes_;
  size_t size_ = 0;  // Of the entries and their plaintexts.
};

class DatagramQueue {
 public:
  static constexpr size_t kMaxBatchCount = 128;

  // Makes `event_descriptor`, an eventfd, readable whenever Deliver has new work.
  explicit DatagramQueue(int event_descriptor) : event_descriptor_(event_descriptor) {}

  // Any thread may call these two.
  // Replaces `batch` with an empty one. Callers stop reading their sockets while IsFull, which
  // bounds the queue.
  void Push(DatagramBatch& batch);
  [[nodiscard]] bool IsFull() const { return batch_count_ >= kMaxBatchCount; }

  // One thread at a time may call these two.
  // Passes on at most `max_count` datagrams. It stops soon after `end_time`, but always makes
  // progress. Returns true if none is left.
  bool Deliver(Time end_time, size_t max_count, Link::Handler handler);
  // True if the next Deliver is due without an event.
  [[nodiscard]] bool HasUndelivered() const { return batch_count_ > 0; }
  // True also if only the event is set.
  [[nodiscard]] bool NeedsDelivery() const { return is_signalled_ || HasUndelivered(); }

 private:
  // Frees `current_`, and moves the next batch there. Returns false if there is none.
  bool TakeNextBatch();

  const int event_descriptor_;
  std::mutex mutex_;
  std::deque<DatagramBatch> batches_;
  std::vector<DatagramBatch> free_batches_;
  std::atomic<size_t> batch_count_ = 0;  // With `current_`.
  std::atomic<bool> is_signalled_ = false;

  alignas(64) DatagramBatch current_;
  size_t delivered_count_ = 0;  // Of `current_`.
};

}  // namespace coflow
