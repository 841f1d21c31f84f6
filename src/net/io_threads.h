// The threads that take over sending and receiving while the link is busy. At any time either the
// event loop or one thread owns a direction, so datagrams are never reordered.
#pragma once

#include <condition_variable>
#include <thread>

#include "net/datagram_receiver.h"
#include "net/datagram_sender.h"

namespace coflow {

// In one iteration of the event loop. Timers, the log and the clients advance once in each, so
// under overload they must get their turn before more is accepted.
inline constexpr size_t kMaxReceiveDatagramCount = 256;

class SendThread {
 public:
  // Throws std::system_error if the thread cannot start.
  SendThread(DatagramSender& sender, size_t max_datagram_bytes);
  // Sends what is queued.
  ~SendThread();

  // Queues `batch` and replaces it with an empty one. Blocks while the queue is full.
  void Submit(SendBatch& batch);
  // While this holds, the caller may use the sender itself.
  [[nodiscard]] bool IsIdle();
  void WaitUntilIdle();

 private:
  static constexpr size_t kMaxQueuedBatchCount = 8;

  void Run();

  DatagramSender& sender_;
  std::mutex mutex_;
  std::condition_variable has_work_;
  std::condition_variable has_progress_;
  std::vector<SendBatch> ring_;
  uint64_t submitted_count_ = 0;
  uint64_t sent_count_ = 0;
  bool is_stopping_ = false;
  std::thread thread_;
};

// Owns the receiver from its construction until Deliver returns false.
class ReceiveThread {
 public:
  // Makes `event_descriptor`, an eventfd, readable whenever Deliver has new work. Throws
  // std::system_error if the thread cannot start.
  ReceiveThread(const UdpSocket& socket, DatagramReceiver& receiver, int event_descriptor);
  ~ReceiveThread();

  // Passes on a bounded part of what the thread has opened. Returns false once the link is no
  // longer busy and the last datagram has been delivered.
  bool Deliver(Time end_time, Link::Handler handler);
  // True if the next Deliver is due without an event.
  [[nodiscard]] bool HasUndelivered() const { return read_position_ != published_position_; }

 private:
  void Run();
  void Signal();
  [[nodiscard]] std::byte* GetRecord(uint64_t position) const;

  const UdpSocket& socket_;
  DatagramReceiver& receiver_;
  int event_descriptor_;
  // A ring of records, each a ReceivedDatagram and the plaintext that was decrypted to behind it.
  // Positions only grow.
  std::unique_ptr<std::byte[]> ring_;
  std::atomic<uint64_t> published_position_ = 0;
  std::atomic<bool> is_signalled_ = false;
  std::atomic<bool> is_finished_ = false;

  std::mutex mutex_;
  std::condition_variable has_space_;
  uint64_t read_position_ = 0;  // Only the event loop changes it, under the mutex.
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace coflow
