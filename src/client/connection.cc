#include "client/connection.h"

#include <sys/epoll.h>
#include <sys/socket.h>

namespace coflow {
namespace {

constexpr Duration kConnectTimeout = std::chrono::seconds(10);
constexpr Duration kMinReconnectDelay = std::chrono::milliseconds(1);
constexpr Duration kMaxReconnectDelay = std::chrono::milliseconds(40);
// Verifying this much takes a fraction of the smallest at_risk guard.
constexpr uint64_t kVerificationSliceBytes = 1 << 20;
// Callbacks' requests are written together, up to this size.
constexpr uint64_t kBatchBytes = 128 << 10;

Error MakeClosedError() { return {ErrorCode::kUnavailable, "the client was destroyed"}; }

}  // namespace

Result<std::shared_ptr<DaemonConnection>> DaemonConnection::Open(
    const std::filesystem::path& socket_path, std::shared_ptr<EventDispatcher> dispatcher,
    const ClientOptions& options) {
  auto channel = BlockingChannel::Connect(socket_path, kConnectTimeout);
  if (!channel) return tl::unexpected(channel.error());
  auto connection = std::make_shared<DaemonConnection>(socket_path, std::move(dispatcher), options,
                                                       channel->identity);
  connection->socket_ = std::make_shared<ipc::Descriptor>(std::move(channel->socket));
  connection->session_.SetDaemonBootId(channel->identity.boot_id);
  connection->session_.HandleConnect(Clock::now());
  connection->dispatcher_->Post([connection] {
    const std::lock_guard lock(connection->mutex_);
    if (!connection->is_closed_) connection->AttachSocket(connection->socket_);
  });
  return connection;
}

DaemonConnection::DaemonConnection(std::filesystem::path socket_path,
                                   std::shared_ptr<EventDispatcher> dispatcher,
                                   const ClientOptions& options, const LeadIdentity& identity)
    : socket_path_(std::move(socket_path)),
      dispatcher_(std::move(dispatcher)),
      host_(identity.host),
      reconnect_timeout_(options.reconnect_timeout),
      max_request_count_(options.max_request_count),
      max_queued_bytes_(options.max_queued_bytes),
      session_({identity.host, options.reconnect_timeout}, *this),
      identity_(identity) {}

void DaemonConnection::Close() {
  if (dispatcher_->IsCurrentThread()) return CloseOnLoop();
  auto closed = std::make_shared<std::promise<void>>();
  const auto future = closed->get_future();
  dispatcher_->Post([self = shared_from_this(), closed] {
    self->CloseOnLoop();
    closed->set_value();
  });
  future.wait();
}

void DaemonConnection::CloseOnLoop() {
  {
    const std::lock_guard lock(mutex_);
    Flush();
    is_closed_ = true;
    session_.FailRequests(MakeClosedError());
    DetachSocket();
  }
  DeliverReplies();
}

Result<LeadIdentity> DaemonConnection::GetIdentity() {
  const std::lock_guard lock(mutex_);
  if (session_.IsConnected()) return identity_;
  return MakeError(ErrorCode::kUnavailable, "coflowd at {} is unreachable", socket_path_.string());
}

void DaemonConnection::Submit(Request request, ReplyHandler handler) {
  Result<> accepted = ipc::ValidateRequest(request);
  std::unique_lock lock(mutex_);
  if (accepted) accepted = WaitForCapacity(lock, request);
  if (!accepted) {
    lock.unlock();
    return Reject(std::move(handler), std::move(accepted.error()));
  }
  session_.SetTimerLateness(dispatcher_->GetTimerLateness());
  session_.Submit(Clock::now(), std::move(request), std::move(handler));
  const bool is_batched = dispatcher_->IsCurrentThread() && writer_.GetQueuedBytes() < kBatchBytes;
  if (is_batched || session_.HasDeliveries()) ScheduleDelivery();
  UpdateTimer();
  if (!is_batched && !is_write_blocked_) Flush();
}

void DaemonConnection::Reject(ReplyHandler handler, Error error) {
  const std::lock_guard lock(mutex_);
  session_.Reject(std::move(handler), std::move(error));
  ScheduleDelivery();
}

Result<> DaemonConnection::WaitForCapacity(std::unique_lock<std::mutex>& lock,
                                           const Request& request) {
  // A watcher must not wait: it needs its at_risk most when the daemon has stopped reading.
  const auto has_capacity = [&] { return GetBufferedBytes() <= max_queued_bytes_; };
  if (!has_capacity() && !IsWatch(request) &&
      (EventDispatcher::IsInCallback() ||
       !queue_drained_.wait_for(lock, reconnect_timeout_, has_capacity))) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "coflowd has not read {} bytes of requests; max_queued_bytes is {}",
                     GetBufferedBytes(), max_queued_bytes_);
  }
  if (is_closed_) return tl::unexpected(MakeClosedError());
  if (session_.GetRequestCount() >= max_request_count_) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "the client has max_request_count ({}) unfinished requests",
                     max_request_count_);
  }
  return {};
}

void DaemonConnection::SendRequest(uint64_t request_id, const Request& request) {
  ipc::WriteRequest(writer_, request_id, request);
}

// A write wakes the daemon, which can preempt this thread. With the mutex held, that would block
// the loop's thread, and so delay at_risk.
void DaemonConnection::Flush() {
  if (!socket_ || is_writing_) return;
  if (outgoing_.GetQueuedBytes() == 0) std::swap(outgoing_, writer_);
  if (outgoing_.GetQueuedBytes() == 0) return;
  outgoing_bytes_ = outgoing_.GetBufferedBytes();
  const std::shared_ptr socket = socket_;
  is_writing_ = true;
  mutex_.unlock();
  // After a failure the loop's thread reads the end of the stream, and reconnects.
  if (!outgoing_.Flush(socket->Get())) shutdown(socket->Get(), SHUT_RDWR);
  mutex_.lock();
  is_writing_ = false;
  if (GetBufferedBytes() > max_queued_bytes_) queue_drained_.notify_all();
  if (socket != socket_) outgoing_ = {};
  outgoing_bytes_ = outgoing_.GetBufferedBytes();
  const bool is_blocked = outgoing_.GetQueuedBytes() > 0;
  if (socket == socket_ && std::exchange(is_write_blocked_, is_blocked) != is_blocked) {
    dispatcher_->SetWriteInterest(socket->Get(), is_blocked);
  }
  if (!is_blocked && writer_.GetQueuedBytes() > 0) ScheduleDelivery();
}

void DaemonConnection::ScheduleDelivery() {
  if (std::exchange(is_delivery_scheduled_, true)) return;
  dispatcher_->Post([self = shared_from_this()] {
    {
      const std::lock_guard lock(self->mutex_);
      self->is_delivery_scheduled_ = false;
      if (!self->is_write_blocked_) self->Flush();
    }
    self->DeliverReplies();
  });
}

// A timer that is no longer needed stays set: cancelling it would cost a system call per coflow.
void DaemonConnection::UpdateTimer() {
  const Time time = is_closed_ ? kNever : std::min(session_.GetNextTimeout(), reconnect_time_);
  if (time >= timer_time_ && !is_closed_) return;
  dispatcher_->SetTimer(this, std::exchange(timer_time_, time), time);
}

void DaemonConnection::AttachSocket(std::shared_ptr<ipc::Descriptor> socket) {
  if (!socket || !dispatcher_->AddSocket(socket->Get(), shared_from_this())) {
    DetachSocket();
    return ScheduleDelivery();
  }
  socket_ = std::move(socket);
  is_write_blocked_ = false;
  Flush();
}

void DaemonConnection::DetachSocket() {
  const Time now = Clock::now();
  if (socket_) dispatcher_->RemoveSocket(socket_->Get());
  socket_.reset();
  writer_ = {};
  if (!is_writing_) outgoing_ = {};
  outgoing_bytes_ = 0;
  has_hello_ = false;
  session_.HandleDisconnect(now);
  queue_drained_.notify_all();
  reconnect_delay_ = std::clamp(reconnect_delay_ * 2, kMinReconnectDelay, kMaxReconnectDelay);
  reconnect_time_ = now + reconnect_delay_;
  UpdateTimer();
}

void DaemonConnection::HandleTimeout() {
  const auto self = shared_from_this();  // A handler may destroy the client.
  {
    const std::lock_guard lock(mutex_);
    const Time now = Clock::now();
    dispatcher_->SetTimer(this, std::exchange(timer_time_, kNever), kNever);
    session_.Poll(now);
    if (reconnect_time_ <= now) {
      reconnect_time_ = kNever;
      reader_ = {};
      ipc::WriteClientHello(writer_);
      auto socket = ipc::ConnectSocket(socket_path_, Duration::zero());
      AttachSocket(socket ? std::make_shared<ipc::Descriptor>(std::move(*socket)) : nullptr);
    }
  }
  DeliverReplies();
}

void DaemonConnection::HandleSocketEvents(uint32_t epoll_events) {
  if ((epoll_events & EPOLLOUT) != 0) {
    const std::lock_guard lock(mutex_);
    Flush();
  }
  if (epoll_events == EPOLLOUT) return;
  const auto received = reader_.Receive(socket_->Get(), dispatcher_->GetScratchBuffer(),
                                        [this](ipc::Frame& frame) { return HandleFrame(frame); });
  if (!received) {
    reads_.clear();  // They are repeated.
    const std::lock_guard lock(mutex_);
    DetachSocket();
  }
  DeliverReplies();
}

Result<> DaemonConnection::HandleHello(const ipc::Frame& frame) {
  const auto identity = ipc::DecodeDaemonHello(frame);
  if (!identity) return tl::unexpected(identity.error());
  if (identity->host != host_) {
    return MakeError(ErrorCode::kUnavailable, "expected host {}, got {}", host_, identity->host);
  }
  has_hello_ = true;
  const std::lock_guard lock(mutex_);
  identity_ = *identity;
  reconnect_delay_ = {};
  session_.SetDaemonBootId(identity->boot_id);
  session_.HandleConnect(Clock::now());
  Flush();
  return {};
}

Result<> DaemonConnection::HandleFrame(ipc::Frame& frame) {
  if (!has_hello_) return HandleHello(frame);
  if (frame.type == ipc::FrameType::kFlowChunks || frame.type == ipc::FrameType::kFlowFile) {
    ipc::FlowAssembler& assembler = reads_[ipc::FlowAssembler::PeekRequestId(frame)].assembler;
    auto handled = assembler.HandleFrame(frame);
    assembler.Verify(kVerificationSliceBytes);  // While the bytes are in the CPU cache.
    return handled;
  }
  auto message = ipc::DecodeReply(frame);
  if (!message) return tl::unexpected(message.error());
  if (auto* data = std::get_if<FlowData>(&message->reply)) {
    reads_[message->request_id].reply = std::move(*data);
    return {};
  }
  if (!reads_.empty()) reads_.erase(message->request_id);
  replies_.push_back(std::move(*message));
  return {};
}

void DaemonConnection::VerifyReads() {
  bool is_unfinished = false;
  for (auto next = reads_.begin(); next != reads_.end();) {
    const auto position = next++;
    auto& [request_id, read] = *position;
    if (!read.reply) continue;
    if (!read.assembler.Verify(kVerificationSliceBytes)) {
      is_unfinished = true;
      continue;
    }
    if (auto flows = read.assembler.TakeFlows()) {
      read.reply->flows = std::move(*flows);
      replies_.push_back({request_id, std::move(*read.reply)});
    } else {
      replies_.push_back({request_id, std::move(flows.error())});
    }
    reads_.erase(position);
  }
  if (!is_unfinished) return;
  const std::lock_guard lock(mutex_);
  if (!is_closed_) ScheduleDelivery();
}

void DaemonConnection::DeliverReplies() {
  if (!reads_.empty()) VerifyReads();
  // A handler that destroys the client reenters this function, which then finishes the batch.
  for (bool is_last_batch = false;;) {
    while (next_delivery_index_ < deliveries_.size()) {
      Delivery delivery = std::move(deliveries_[next_delivery_index_++]);
      delivery.handler(std::move(delivery.reply));
    }
    if (is_last_batch) return;
    const std::lock_guard lock(mutex_);
    const Time now = Clock::now();
    for (auto& [request_id, reply] : replies_)
      session_.HandleReply(now, request_id, std::move(reply));
    replies_.clear();
    session_.TakeDeliveries(deliveries_);
    next_delivery_index_ = 0;
    UpdateTimer();
    is_last_batch = !is_closed_ || deliveries_.empty();
  }
}

}  // namespace coflow
