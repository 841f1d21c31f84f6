// The Unix stream socket between `coflow bench --embedded` and the process of one host.
#pragma once

#include <asio/local/stream_protocol.hpp>

#include "bench/job_pool.h"

namespace coflow {

// Each message sets the fields that it needs.
struct HostMessage {
  // From the host.
  std::optional<HostId> ready_host;  // First: the job is prepared.
  std::vector<Event> events;
  // The job has nothing left to do, after it has received this many specs.
  std::optional<uint64_t> idle_spec_count;
  // To the host.
  std::optional<ReplayStart> start;
  // From the lead's host, and then to each host of the coflow.
  std::optional<CoflowSpec> spec;
  Time spec_start;
};

// Use it only on the thread that runs the socket's context.
class HostChannel : public std::enable_shared_from_this<HostChannel> {
 public:
  using Socket = asio::local::stream_protocol::socket;

  explicit HostChannel(Socket socket) : socket_(std::move(socket)) {}

  // `on_close` runs once, after the last message that the peer sent.
  void StartReceiving(std::function<void(HostMessage)> on_message, std::function<void()> on_close);
  // Never blocks, even if the peer is paused.
  void Send(const HostMessage& message);
  // Returns once the message is in the socket. Any one thread at a time may call it, but only if
  // Send is never used.
  void SendBlocking(const HostMessage& message);

 private:
  void ReadSize();
  void ReadBody();
  void WriteQueuedBytes();

  Socket socket_;
  std::function<void(HostMessage)> on_message_;
  std::function<void()> on_close_;
  uint64_t input_size_ = 0;
  std::vector<std::byte> input_;
  std::vector<std::byte> queued_output_;
  std::vector<std::byte> current_output_;
};

}  // namespace coflow
