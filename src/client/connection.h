// Drives a ClientSession over the daemon's socket, and reconnects.
//
// Any thread submits, under the mutex, and one at a time writes. Only the loop's thread reads,
// connects, closes and runs handlers. Writes and handlers run outside the mutex.
#pragma once

#include <condition_variable>

#include "client/blocking_channel.h"
#include "client/event_loop.h"
#include "client/session.h"
#include "ipc/flow_stream.h"

namespace coflow {

class DaemonConnection final : public EventHandler,
                               private SessionTransport,
                               public std::enable_shared_from_this<DaemonConnection> {
 public:
  static Result<std::shared_ptr<DaemonConnection>> Open(const std::filesystem::path& socket_path,
                                                        std::shared_ptr<EventDispatcher> dispatcher,
                                                        const ClientOptions& options);
  DaemonConnection(std::filesystem::path socket_path, std::shared_ptr<EventDispatcher> dispatcher,
                   const ClientOptions& options, const LeadIdentity& identity);

  // Fails the unfinished requests and runs their handlers before it returns.
  void Close();

  void Submit(Request request, ReplyHandler handler);
  // Calls `handler` with `error` on the loop's thread.
  void Reject(ReplyHandler handler, Error error);

  [[nodiscard]] HostId GetHostId() const { return host_; }
  [[nodiscard]] const std::filesystem::path& GetSocketPath() const { return socket_path_; }
  // Fails while the daemon is unreachable.
  Result<LeadIdentity> GetIdentity();

 private:
  struct IncomingRead {
    ipc::FlowAssembler assembler;
    std::optional<FlowData> reply;  // Waits for the verification.
  };

  void HandleSocketEvents(uint32_t epoll_events) override;
  void HandleTimeout() override;
  void SendRequest(uint64_t request_id, const Request& request) override;

  // These run on the loop's thread, without the mutex.
  Result<> HandleFrame(ipc::Frame& frame);
  Result<> HandleHello(const ipc::Frame& frame);
  void VerifyReads();
  void DeliverReplies();
  void CloseOnLoop();

  // These need the mutex.
  Result<> WaitForCapacity(std::unique_lock<std::mutex>& lock, const Request& request);
  void AttachSocket(std::shared_ptr<ipc::Descriptor> socket);
  void DetachSocket();
  void Flush();  // Releases the mutex during the write.
  [[nodiscard]] uint64_t GetBufferedBytes() const {
    return writer_.GetBufferedBytes() + outgoing_bytes_;
  }
  void ScheduleDelivery();
  void UpdateTimer();

  const std::filesystem::path socket_path_;
  const std::shared_ptr<EventDispatcher> dispatcher_;
  const HostId host_;
  const Duration reconnect_timeout_;
  const uint32_t max_request_count_;
  const uint64_t max_queued_bytes_;

  // Used only by the loop's thread.
  ipc::FrameReader reader_;
  bool has_hello_ = true;
  absl::flat_hash_map<uint64_t, IncomingRead> reads_;
  std::vector<ipc::ReplyMessage> replies_;
  std::vector<Delivery> deliveries_;
  size_t next_delivery_index_ = 0;

  std::mutex mutex_;
  std::condition_variable queue_drained_;
  ClientSession session_;
  LeadIdentity identity_;
  // Null while detached. Only the loop's thread changes it; a write in progress shares it.
  std::shared_ptr<ipc::Descriptor> socket_;
  ipc::FrameWriter writer_;
  // The frames before those of writer_. While is_writing_, only the writing thread uses it.
  ipc::FrameWriter outgoing_;
  uint64_t outgoing_bytes_ = 0;
  bool is_writing_ = false;
  bool is_write_blocked_ = false;
  bool is_delivery_scheduled_ = false;
  bool is_closed_ = false;
  Time timer_time_ = kNever;
  Time reconnect_time_ = kNever;
  Duration reconnect_delay_{};
};

}  // namespace coflow
