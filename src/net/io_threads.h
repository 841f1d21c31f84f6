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
inline constexpr size_t kMaxReceiveDatagramCount = 512;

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
  bool Deliver(Link::Handler handler);
  // True if the next Deliver is due without an event.
  [[nodiscard]] bool HasUndelivered() const { return !undelivered_datagrams_.empty(); }

 private:
  struct Backlog {
    std::vector<ReceivedDatagram> datagrams;  // Only the sizes of their plaintexts are valid.
    std::vector<std::byte> plaintexts;
  };

  void Run();
  void Publish(bool is_last);
  void TakeBacklog();

  const UdpSocket& socket_;
  DatagramReceiver& receiver_;
  int event_descriptor_;
  Backlog delivering_;
  std::span<ReceivedDatagram> undelivered_datagrams_;
  Bytes undelivered_plaintexts_;
  bool is_last_backlog_ = false;

  std::mutex mutex_;
  std::condition_variable has_space_;
  Backlog filling_;
  std::atomic<bool> is_signalled_ = false;
  bool is_finished_ = false;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace coflow
