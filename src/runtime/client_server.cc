#include "runtime/client_server.h"

#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include "client/session.h"
#include "ipc/channel_setup.h"
#include "runtime/log.h"

namespace coflow {
namespace {

constexpr int kAcceptBatchSize = 16;
// Marks the token of a channel's wake descriptor, whose other bits are the client's id.
constexpr uint64_t kChannelTokenFlag = uint64_t{1} << 62;
constexpr size_t kReservedConnectionCount = 16;
// Bounds the work that a client has left when a gather ends. A batch fits in a SharedChannel.
constexpr uint64_t kMaxHeldResultBytes = 64 << 10;
constexpr size_t kMaxUnchargedFrameBytes = 64 << 10;
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);
constexpr size_t kMaxStreamFlowCount = size_t{4} * kMaxFlowCount;

void LogClientWarning(std::string_view message) {
  LogEvent(spdlog::level::warn, "client", message);
}

bool HasLargeGatherReply(const NodeReply& reply) {
  const auto* progress = std::get_if<GatherProgress>(&reply);
  return progress != nullptr &&
         std::ranges::any_of(progress->results, [](const ShardResult& shard) {
           return shard.result && (*shard.result)->GetSize() >= ipc::kMinReferencedBytes;
         });
}

}  // namespace

ClientServer::ClientServer(const ClientServerOptions& options, std::unique_ptr<Listener> listener,
                           int epoll_descriptor, RequestHandler& handler)
    : options_(options),
      listener_(std::move(listener)),
      epoll_descriptor_(epoll_descriptor),
      handler_(handler),
      accept_resume_time_(listener_ ? Time() : kNever) {}

void ClientServer::HandleEvent(uint64_t token, uint32_t epoll_events, bool is_network_behind,
                               Time slice_end) {
  if (token == kFirstToken) return AcceptConnections();
  Connection* connection = FindConnection(token & ~kChannelTokenFlag);
  if (connection == nullptr) return;
  const bool is_channel_event = (token & kChannelTokenFlag) != 0;
  if (is_channel_event && (connection->epoll_events & EPOLLIN) == 0) return DeferEvent(token);
  if ((epoll_events & EPOLLOUT) != 0) {
    connection->output.is_blocked = false;
    connection->read_time = Clock::now();
    MarkDirty(*connection);
  }
  if (!connection->deferred_admin_requests.empty()) {
    DeferEvent(token);
    return HandleNextAdminRequest(*connection);
  }
  if (epoll_events == EPOLLOUT) return;
  connection->has_handled_admin_request = false;
  if (!is_network_behind || !connection->read_pacer.ShouldSkipIteration())
    ReadRequests(*connection, is_channel_event, slice_end);
  const ipc::SharedChannel* channel = connection->reader.GetChannel();
  if (channel != nullptr && channel->HasInput()) DeferEvent(token | kChannelTokenFlag);
}

bool ClientServer::TakeUserTurn(uint64_t token, uint64_t iteration) {
  const Connection* connection = FindConnection(token & ~kChannelTokenFlag);
  return connection != nullptr &&
         std::exchange(connection->usage->served_iteration, iteration) != iteration;
}

// A socket stays ready. WriteOutput signals a channel, once the connection may be read.
void ClientServer::DeferEvent(uint64_t token) {
  Connection* connection = FindConnection(token & ~kChannelTokenFlag);
  if (connection == nullptr || (token & kChannelTokenFlag) == 0) return;
  connection->needs_channel_event = true;
  MarkDirty(*connection);
}

void ClientServer::ReadRequests(Connection& connection, bool is_channel_event, Time slice_end) {
  ReadPacer& pacer = connection.read_pacer;
  pacer.StartIteration();
  const auto handle_frame = [&](ipc::Frame& frame) {
    pacer.RecordFrame(ipc::kFrameHeaderBytes + frame.body.size());
    ReleasePartialFrame(connection);
    return HandleFrame(connection, frame);
  };
  Result<> received;
  do {
    const MutableBytes scratch =
        scratch_.GetMutableBytes().first(pacer.StartRead(scratch_.GetSize()));
    received = is_channel_event
                   ? connection.reader.ReceiveFromChannel(scratch.size(), handle_frame)
                   : connection.reader.Receive(connection.socket->Get(), scratch, handle_frame);
    ChargePartialFrame(connection);
  } while (received && !connection.is_waiting && pacer.ShouldReadAgain() &&
           Clock::now() < slice_end);
  if (received) return;
  if (received.error().code == ErrorCode::kInvalidArgument) {
    LogClientWarning(
        fmt::format("closed a connection of uid {}: {}", connection.uid, received.error().message));
  }
  connection.has_failed = true;
  MarkDirty(connection);
}

void ClientServer::OpenChannel(Connection& connection, const ipc::Frame& offer) {
  ClientOutput& output = connection.output;
  if (std::exchange(connection.has_offered_channel, true) ||
      channel_count_ >= options_.max_channel_count ||
      connection.usage->channel_count >= options_.max_channel_count / 2)
    return;
  if (!output.is_blocked) output.Flush(connection.socket->Get());
  if (output.is_blocked) return;
  const auto channel = ipc::AcceptChannelOffer(offer, output.writer, connection.socket->Get());
  // The client writes to the channel only once this side has read from it.
  if (!channel || !ControlEpoll(EPOLL_CTL_ADD, channel->GetWakeDescriptor(),
                                connection.id | kChannelTokenFlag, EPOLLIN | EPOLLET))
    return;
  connection.reader.SetChannel(channel);
  output.writer.SetChannel(channel);
  ++channel_count_;
  ++connection.usage->channel_count;
}

// A frame's buffer takes no memory until its bytes are read into it.
void ClientServer::ChargePartialFrame(Connection& connection) {
  const size_t size = connection.reader.GetPartialFrameSize();
  if (size <= kMaxUnchargedFrameBytes || connection.partial_frame_bytes != 0 ||
      connection.is_waiting)
    return;
  UserUsage& usage = *connection.usage;
  if (usage.partial_frame_bytes < options_.max_partial_frame_bytes) {
    usage.partial_frame_bytes += connection.partial_frame_bytes = size;
    return;
  }
  connection.is_waiting = true;
  usage.waiting_clients.push_back(connection.id);
  MarkDirty(connection);
}

void ClientServer::ReleasePartialFrame(Connection& connection) {
  if (connection.partial_frame_bytes == 0) return;
  UserUsage& usage = *connection.usage;
  usage.partial_frame_bytes -= std::exchange(connection.partial_frame_bytes, 0);
  for (const ClientId id : std::exchange(usage.waiting_clients, {})) {
    Connection* waiting = FindConnection(id);
    if (waiting == nullptr) continue;
    waiting->is_waiting = false;
    ChargePartialFrame(*waiting);
    MarkDirty(*waiting);
  }
}

void ClientServer::AcceptConnections() {
  for (int index = 0; index < kAcceptBatchSize; ++index) {
    ipc::Descriptor socket(
        accept4(listener_->GetDescriptor(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
    if (socket.IsOpen()) {
      AddConnection(std::move(socket));
      continue;
    }
    if (errno == EAGAIN || errno == ECONNABORTED) return;
    // The listener stays readable, so watching it would spin.
    LogClientWarning(ipc::MakeSystemError(errno, "cannot accept a client").value().message);
    ControlEpoll(EPOLL_CTL_DEL, listener_->GetDescriptor(), 0, 0);
    accept_resume_time_ = Clock::now() + kAcceptRetryDelay;
    return;
  }
}

void ClientServer::AddConnection(ipc::Descriptor socket) {
  // Closing it also closes the descriptors that the client has queued in it, which can block.
  socket.SetCloseInBackground();
  const auto refuse = [&](const Error& error) {
    ipc::FrameWriter writer;
    ipc::WriteReply(writer, 0, error);
    writer.Flush(socket.Get());
    LogClientWarning(error.message);
  };
  const Result<uint32_t> uid = authenticator_.GetPeerUid(socket.Get());
  if (!uid) return refuse(uid.error());
  if (!clock_offset_) clock_offset_ = ipc::ReadTimeNamespaceOffset();
  if (!clock_offset_) return refuse(clock_offset_.error());
  const auto usage = usage_by_uid_.find(*uid);
  const size_t user_count = usage == usage_by_uid_.end() ? 0 : usage->second.connection_count;
  const bool is_reserved =
      (*uid == 0 || *uid == geteuid()) && user_count < kReservedConnectionCount;
  if ((connections_.size() >= options_.max_connection_count && !is_reserved) ||
      user_count >= options_.max_connection_count / 2) {
    return refuse(
        MakeError(ErrorCode::kResourceExhausted,
                  "coflowd has {} connections, {} of them from uid {}; the limits are {} and {}",
                  connections_.size(), user_count, *uid, options_.max_connection_count,
                  options_.max_connection_count / 2)
            .value());
  }

  const ClientId id = next_client_id_++;
  if (!ControlEpoll(EPOLL_CTL_ADD, socket.Get(), id, EPOLLIN)) return;
  socket.SetCloseOnFork();
  ipc::EnlargeSendBuffer(socket.Get());
  Connection& connection = *(connections_[id] = std::make_unique<Connection>());
  connection.id = id;
  connection.uid = *uid;
  connection.usage = &usage_by_uid_[*uid];
  connection.socket = std::make_shared<ipc::Descriptor>(std::move(socket));
  connection.epoll_events = EPOLLIN;
  ++connection.usage->connection_count;
  ipc::WriteDaemonHello(connection.output.writer, {options_.host, options_.boot_id, *uid,
                                                   *clock_offset_, /*supports_shard_ids=*/true});
  MarkDirty(connection);
}

Result<> ClientServer::HandleFrame(Connection& connection, ipc::Frame& frame) {
  if (!std::exchange(connection.has_hello, true)) return ipc::DecodeClientHello(frame);
  if (frame.type == ipc::FrameType::kAdminRequest) {
    const auto message = ipc::DecodeAdminMessage(frame, frame.type);
    if (!message) return tl::unexpected(message.error());
    return StartRequest(connection, message->request_id, {RequestKind::kSingleReply})
        .map([&](bool is_accepted) {
          if (!is_accepted) return;
          connection.deferred_admin_requests.push_back(*message);
          if (!std::exchange(connection.has_handled_admin_request, true))
            HandleNextAdminRequest(connection);
        });
  }

  if (ipc::IsChannelOffer(frame)) {
    OpenChannel(connection, frame);
    return {};
  }

  auto message = ipc::DecodeRequest(
      frame, frame.descriptor ? GetDescriptorToken(connection.uid) : nullptr, connection.uid);
  if (!message) return tl::unexpected(message.error());
  const RequestHandle handle{connection.id, message->request_id};
  Result<ClientRequest>& request = message->request;
  if (request &&
      (IsContinuation(*request) || std::holds_alternative<PendingReleaseRequest>(*request))) {
    // A StopRequest finishes the gather or the service that it names.
    if (std::holds_alternative<StopRequest>(*request)) {
      const auto stopped = connection.requests.find(handle.request_id);
      if (stopped == connection.requests.end() || stopped->second.kind < RequestKind::kGather)
        return {};
      FinishRequest(connection, handle.request_id);
    }
    handler_.HandleRequest(handle, connection.uid, std::move(*request));
    return {};
  }
  const auto state = request ? MakeRequestState(*request) : RequestState{RequestKind::kSingleReply};
  return StartRequest(connection, handle.request_id, state).map([&](bool is_accepted) {
    if (!is_accepted) return;
    if (!request) return SendReply(handle, std::move(request.error()));
    // The Sends of a query are paced instead of its Open, which renews the AdmissionLimits.
    const auto* open = std::get_if<OpenRequest>(&*request);
    const bool is_query_open = open != nullptr && !IsBulk(open->spec);
    handler_.HandleRequest(handle, connection.uid, std::move(*request));
    if (!is_query_open && connection.requests.contains(handle.request_id)) {
      connection.read_pacer.RecordWork();
    }
  });
}

std::shared_ptr<const void> ClientServer::GetDescriptorToken(uint32_t uid) {
  size_t total_count = 0;
  absl::erase_if(descriptor_tokens_, [&](const auto& entry) {
    const size_t payload_count = entry.second.use_count() - 1;
    total_count += payload_count;
    return payload_count == 0;
  });
  const auto& token = descriptor_tokens_.try_emplace(uid, std::make_shared<char>()).first->second;
  const size_t user_limit = options_.max_payload_descriptor_count;
  const bool has_capacity = static_cast<size_t>(token.use_count()) <= user_limit &&
                            total_count < user_limit + user_limit / 3;
  return has_capacity ? token : nullptr;
}

void ClientServer::HandleNextAdminRequest(Connection& connection) {
  const ipc::AdminMessage message = std::move(connection.deferred_admin_requests.front());
  connection.deferred_admin_requests.pop_front();
  handler_.HandleAdminRequest({connection.id, message.request_id}, connection.uid, message.command,
                              message.json);
  MarkDirty(connection);
}

ClientServer::RequestState ClientServer::MakeRequestState(const ClientRequest& request) {
  if (const auto* gather = std::get_if<GatherRequest>(&request))
    return {RequestKind::kGather, gather->deadline - gather->timeout / 2};
  if (std::holds_alternative<ServeRequest>(request)) return {RequestKind::kService};
  if (!IsWatch(request)) return {RequestKind::kSingleReply};
  return {FindSpec(request)->finish_late ? RequestKind::kLateWatch : RequestKind::kWatch};
}

bool ClientServer::IsLastReply(RequestKind kind, const NodeReply& reply) {
  if (kind == RequestKind::kSingleReply || std::holds_alternative<Error>(reply)) return true;
  if (const auto* progress = std::get_if<GatherProgress>(&reply)) {
    return progress->update && IsTerminal(progress->update->status);
  }
  if (const auto* update = std::get_if<StatusUpdate>(&reply)) {
    return IsFinalUpdate({.finish_late = kind == RequestKind::kLateWatch}, *update);
  }
  return kind != RequestKind::kService;
}

Result<bool> ClientServer::StartRequest(Connection& connection, uint64_t request_id,
                                        RequestState state) {
  if (request_id == 0 || !connection.requests.emplace(request_id, state).second) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "request_id must be nonzero and not in use, got {}", request_id);
  }
  if (++connection.usage->request_count <= options_.max_request_count) return true;
  SendReply({connection.id, request_id},
            MakeError(ErrorCode::kResourceExhausted, "uid {} has {} unanswered requests, the limit",
                      connection.uid, options_.max_request_count)
                .value());
  return false;
}

void ClientServer::FinishRequest(Connection& connection, uint64_t request_id) {
  connection.usage->request_count -= connection.requests.erase(request_id);
}

void ClientServer::SendReply(RequestHandle handle, NodeReply reply) {
  Connection* connection = FindConnection(handle.client);
  if (connection == nullptr || connection->has_failed) return;
  if (std::holds_alternative<AdmissionLimits>(reply)) {
    // Newer limits follow, so a client that does not read loses nothing.
    if (connection->output.is_blocked) return;
    ipc::WriteReply(connection->output.writer, handle.request_id, reply);
    return MarkDirty(*connection);
  }
  const auto request = connection->requests.find(handle.request_id);
  if (request == connection->requests.end()) return;
  const RequestKind kind = request->second.kind;
  const Time latest_hold_time = request->second.latest_hold_time;
  if (auto* data = std::get_if<FlowData>(&reply)) {
    MarkDirty(*connection);
    return StartStream(*connection, handle.request_id, std::move(*data));
  }
  const ipc::FrameWriter& writer = connection->output.writer;
  const uint64_t unread_bytes =
      connection->usage->unread_bytes - connection->unread_bytes + writer.GetQueuedBytes();
  if (unread_bytes > options_.max_gather_reply_bytes && HasLargeGatherReply(reply)) {
    reply = MakeError(ErrorCode::kResourceExhausted,
                      "uid {} has {} bytes of unread replies, and the limit is {}; request "
                      "fewer large replies at a time",
                      connection->uid, unread_bytes, options_.max_gather_reply_bytes)
                .value();
  }
  const bool is_last_reply = IsLastReply(kind, reply);
  if (auto* progress = std::get_if<GatherProgress>(&reply)) {
    const bool can_wait = !progress->update;
    request->second.forbids_repetition |= progress->forbids_repetition;
    ipc::WriteProgress(connection->output.writer, handle.request_id, std::move(*progress));
    can_wait ? ScheduleResults(*connection, latest_hold_time) : MarkDirty(*connection);
  } else {
    ipc::WriteReply(connection->output.writer, handle.request_id, reply);
    MarkDirty(*connection);
  }
  // Only a service's calls can add further referenced payloads.
  if ((kind == RequestKind::kService ? writer.GetQueuedBytes() : writer.GetBufferedBytes()) >
      options_.disconnect_bytes) {
    LogClientWarning(fmt::format("closed a connection of uid {} with {} bytes of unread replies",
                                 connection->uid, connection->output.writer.GetQueuedBytes()));
    connection->has_failed = true;
    MarkDirty(*connection);
  }

  if (is_last_reply) FinishRequest(*connection, handle.request_id);
  const auto* update = std::get_if<StatusUpdate>(&reply);
  // A notice that is due before the deadline does not wait for the rest of the iteration, in which
  // a lead sends the outcome to hundreds of peers. Refusals come in bursts, and long before it.
  if (update != nullptr && update->status >= Status::kDemoted &&
      update->miss_reason != MissReason::kRefused && !connection->output.is_blocked) {
    connection->output.Flush(connection->socket->Get());
  }
}

void ClientServer::ScheduleResults(Connection& connection, Time latest_hold_time) {
  const Time now = Clock::now();
  const Time due_time =
      std::min(connection.result_time + options_.result_interval, latest_hold_time);
  if (due_time <= now || connection.output.writer.GetQueuedBytes() >= kMaxHeldResultBytes) {
    connection.result_time = now;
    return MarkDirty(connection);
  }
  if (!std::exchange(connection.is_held, true)) held_clients_.push_back(connection.id);
  hold_end_time_ = std::min(hold_end_time_, due_time);
}

void ClientServer::SendAdminReply(RequestHandle handle, Result<std::string> result_json) {
  if (!result_json) return SendReply(handle, std::move(result_json.error()));
  Connection* connection = FindConnection(handle.client);
  if (connection == nullptr) return;
  ipc::WriteAdminMessage(connection->output.writer, ipc::FrameType::kAdminReply,
                         {handle.request_id, {}, std::move(*result_json)});
  FinishRequest(*connection, handle.request_id);
  MarkDirty(*connection);
}

void ClientServer::StartStream(Connection& connection, uint64_t request_id, FlowData data) {
  ipc::FlowStreamWriter stream(request_id, std::move(data));
  if (connection.stream_flow_count + stream.GetFlowCount() > kMaxStreamFlowCount) {
    return SendReply(
        {connection.id, request_id},
        MakeError(ErrorCode::kResourceExhausted, "this client's unfinished reads exceed {} flows",
                  kMaxStreamFlowCount)
            .value());
  }
  connection.stream_flow_count += stream.GetFlowCount();
  connection.output.streams.push_back(std::move(stream));
}

void ClientServer::RecordProgress(Connection& connection, const ClientOutput::Progress& progress) {
  if (progress.streamed_bytes > 0) read_load_.Record(Clock::now(), 0, progress.streamed_bytes);
  for (const ipc::FlowStreamWriter& stream : progress.ended_streams) {
    connection.stream_flow_count -= stream.GetFlowCount();
    FinishRequest(connection, stream.GetRequestId());
  }
}

void ClientServer::StartOutputJob(Connection& connection) {
  const auto job = connection.job = std::make_shared<OutputJob>();
  job->output.streams.swap(connection.output.streams);
  const auto encode = [job] { job->progress = job->output.EncodeBatch(); };
  const auto finish = [this, is_open = std::weak_ptr(connection.lifetime), id = connection.id] {
    if (is_open.expired()) return;
    Connection& owner = *FindConnection(id);
    const std::shared_ptr<OutputJob> finished = std::exchange(owner.job, nullptr);
    owner.output.Append(std::move(finished->output));
    RecordProgress(owner, finished->progress);
    MarkDirty(owner);
  };
  options_.executor->Submit(IoLane::kRead, {.work = encode, .completion = finish});
}

void ClientServer::SetUnreadBytes(Connection& connection, uint64_t size) {
  const uint64_t old_size = std::exchange(connection.unread_bytes, size);
  if (old_size == 0 && size > 0) connection.read_time = Clock::now();
  connection.usage->unread_bytes += size - old_size;
  unread_bytes_ += size - old_size;
}

bool ClientServer::HasExcessUnreadBytes(const UserUsage& usage) const {
  return usage.unread_bytes > options_.max_user_unread_bytes ||
         (unread_bytes_ > options_.max_total_unread_bytes &&
          usage.unread_bytes > options_.max_total_unread_bytes / usage_by_uid_.size());
}

// A frame that is written in part cannot be withdrawn, so only a disconnection frees its memory.
Time ClientServer::LimitUnreadBytes() {
  if (!has_slow_users_ && unread_bytes_ <= options_.max_user_unread_bytes) return kNever;
  std::vector<Connection*> candidates;
  for (const auto& [id, connection] : connections_) {
    if (connection->unread_bytes > 0 && HasExcessUnreadBytes(*connection->usage))
      candidates.push_back(connection.get());
  }
  std::ranges::sort(candidates, {}, &Connection::read_time);
  Time timeout = kNever;
  for (const Time now = Clock::now(); Connection * connection : candidates) {
    if (!HasExcessUnreadBytes(*connection->usage)) continue;
    if (const Time time = connection->read_time + options_.stall_timeout; time > now) {
      timeout = time;
      break;
    }
    LogClientWarning(fmt::format(
        "closed a connection of uid {} that has read nothing for {} ms, because that user has {} "
        "bytes of unread replies; memory_quota_bytes and user_quota_share limit those",
        connection->uid, (now - connection->read_time) / std::chrono::milliseconds(1),
        connection->usage->unread_bytes));
    CloseConnection(connection->id);
  }
  has_slow_users_ = false;
  for (auto& [uid, usage] : usage_by_uid_) {
    usage.is_slow = HasExcessUnreadBytes(usage);
    has_slow_users_ |= usage.is_slow;
  }
  for (const auto& [id, connection] : connections_) UpdateSlowState(*connection);
  return timeout;
}

void ClientServer::UpdateSlowState(Connection& connection) {
  const uint64_t queued_bytes = connection.output.writer.GetQueuedBytes();
  const bool is_slow = connection.usage->is_slow ||
                       queued_bytes > options_.slow_client_bytes / (connection.is_slow ? 2 : 1);
  if (std::exchange(connection.is_slow, is_slow) != is_slow)
    handler_.SetClientSlow(connection.id, is_slow);
}

void ClientServer::WriteOutput(Connection& connection) {
  ClientOutput& output = connection.output;
  UpdateSlowState(connection);
  if (connection.needs_executor && !output.is_blocked) output.Flush(connection.socket->Get());
  if (!connection.job && !output.is_blocked) {
    // A read from the device would stall the event loop.
    connection.needs_executor =
        !output.streams.empty() && (connection.needs_executor || options_.always_use_executor ||
                                    read_load_.IsBusy(Clock::now()) || output.MayNeedDisk());
    if (connection.needs_executor && options_.executor != nullptr) {
      StartOutputJob(connection);
    } else {
      RecordProgress(connection, output.EncodeBatch());
      output.Flush(connection.socket->Get());
    }
  }

  const uint64_t queued_bytes = output.writer.GetQueuedBytes();
  SetUnreadBytes(connection, queued_bytes);
  UpdateSlowState(connection);
  uint32_t events = 0;
  if (!connection.is_waiting && queued_bytes <= options_.pause_bytes &&
      connection.stream_flow_count <= kMaxFlowCount) {
    events |= connection.deferred_admin_requests.empty() ? EPOLLIN : EPOLLOUT;
  }
  if (output.writer.IsAtDescriptorLimit()) {
    descriptor_limited_clients_.insert(connection.id);
    write_retry_time_ = std::min(write_retry_time_, Clock::now() + ipc::kDescriptorRetryDelay);
  } else if (queued_bytes > 0 || (!connection.job && !output.streams.empty())) {
    events |= EPOLLOUT;
  }
  if (std::exchange(connection.epoll_events, events) != events) {
    ControlEpoll(EPOLL_CTL_MOD, connection.socket->Get(), connection.id, events);
  }
  if ((events & EPOLLIN) != 0 && std::exchange(connection.needs_channel_event, false))
    connection.reader.GetChannel()->ScheduleRead();
}

Time ClientServer::Flush() {
  if (write_retry_time_ != kNever && write_retry_time_ <= Clock::now()) {
    write_retry_time_ = kNever;
    for (const ClientId id : std::exchange(descriptor_limited_clients_, {}))
      HandleEvent(id, EPOLLOUT);
  }
  if (hold_end_time_ != kNever && hold_end_time_ <= Clock::now()) {
    for (const ClientId id : held_clients_) {
      Connection& connection = *FindConnection(id);
      connection.result_time = hold_end_time_;
      MarkDirty(connection);
    }
  }
  while (!dirty_clients_.empty()) {
    Connection* connection = FindConnection(dirty_clients_.back());
    dirty_clients_.pop_back();
    if (connection == nullptr) continue;
    connection->is_dirty = false;
    if (std::exchange(connection->is_held, false)) std::erase(held_clients_, connection->id);
    if (!connection->has_failed) WriteOutput(*connection);
    if (connection->has_failed) CloseConnection(connection->id);
  }
  const Time stall_time = LimitUnreadBytes();
  if (accept_resume_time_ != kNever && accept_resume_time_ <= Clock::now()) {
    const bool is_watched =
        ControlEpoll(EPOLL_CTL_ADD, listener_->GetDescriptor(), kFirstToken, EPOLLIN);
    accept_resume_time_ = is_watched ? kNever : Clock::now() + kAcceptRetryDelay;
  }
  if (held_clients_.empty()) hold_end_time_ = kNever;
  return std::min({accept_resume_time_, write_retry_time_, hold_end_time_, stall_time});
}

void ClientServer::AnnounceRestart() {
  for (const auto& [id, connection] : connections_) {
    if (connection->has_failed) continue;
    for (const auto& [request_id, request] : connection->requests) {
      if (!request.forbids_repetition) continue;
      const GatherUpdate update{.status = Status::kMissed, .miss_reason = MissReason::kNodeLost};
      ipc::WriteProgress(connection->output.writer, request_id, {.update = update});
    }
    ipc::WriteReply(connection->output.writer, kRestartNoticeId, Done{});
    connection->output.Flush(connection->socket->Get());
  }
}

void ClientServer::ChangeIdentity(HostId host, BootId boot_id) {
  AnnounceRestart();
  while (!connections_.empty()) CloseConnection(connections_.begin()->first);
  options_.host = host;
  options_.boot_id = boot_id;
}

bool ClientServer::HasUnwrittenReplies() const {
  return std::ranges::any_of(connections_, [](const auto& entry) {
    const Connection& connection = *entry.second;
    return connection.job || connection.output.writer.GetQueuedBytes() > 0;
  });
}

void ClientServer::MarkDirty(Connection& connection) {
  if (!std::exchange(connection.is_dirty, true)) dirty_clients_.push_back(connection.id);
}

void ClientServer::CloseConnection(ClientId client) {
  const auto node = connections_.extract(client);
  Connection& connection = *node.mapped();
  ReleasePartialFrame(connection);
  SetUnreadBytes(connection, 0);
  std::erase(connection.usage->waiting_clients, client);
  std::erase(held_clients_, client);
  // The socket stays open until a background thread closes it.
  ControlEpoll(EPOLL_CTL_DEL, connection.socket->Get(), 0, 0);
  shutdown(connection.socket->Get(), SHUT_RDWR);
  if (const ipc::SharedChannel* channel = connection.reader.GetChannel()) {
    ControlEpoll(EPOLL_CTL_DEL, channel->GetWakeDescriptor(), 0, 0);
    --channel_count_;
    --connection.usage->channel_count;
  }
  connection.usage->request_count -= connection.requests.size();
  if (--connection.usage->connection_count == 0) usage_by_uid_.erase(connection.uid);
  handler_.HandleDisconnect(client);
}

bool ClientServer::ControlEpoll(int operation, int descriptor, uint64_t token,
                                uint32_t events) const {
  epoll_event event{.events = events, .data = {.u64 = token}};
  return epoll_ctl(epoll_descriptor_, operation, descriptor, &event) == 0;
}

ClientServer::Connection* ClientServer::FindConnection(ClientId client) {
  const auto position = connections_.find(client);
  return position == connections_.end() ? nullptr : position->second.get();
}

}  // namespace coflow
