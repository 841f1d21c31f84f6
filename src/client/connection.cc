#include "client/connection.h"

#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "base/available_memory.h"
#include "base/background.h"
#include "base/heap_reserve.h"
#include "base/options.h"
#include "client/admin_client.h"
#include "ipc/registration_locks.h"
#include "ipc/time_namespace.h"

namespace coflow {
namespace {

constexpr Duration kConnectTimeout = std::chrono::seconds(10);
constexpr Duration kMinReconnectDelay = std::chrono::milliseconds(1);
constexpr Duration kMaxReconnectDelay = std::chrono::milliseconds(40);
// Gathers wait for a daemon that has announced its restart, so the delay grows more slowly.
constexpr Duration kRestartDelayIncrement = std::chrono::microseconds(50);
// The daemon may be paused.
constexpr Duration kReleaseFlushTimeout = std::chrono::seconds(10);
// Each verifies the large flows of one Read.
constexpr size_t kMaxVerifierCount = 8;
// A thread polls for capacity, because a condition variable would need a mutex.
constexpr Duration kCapacityPollInterval = std::chrono::microseconds(200);
// The loop's thread must seldom free a buffer that another thread allocated; see disposer.h.
constexpr size_t kRetainedWriterBytes = 4 << 20;
// Callbacks' requests are written together, up to this size.
constexpr uint64_t kBatchBytes = 128 << 10;
// The loop's thread must have a watch or a gather this long before a standby would give the notice.
constexpr Duration kMinAcceptMargin = std::chrono::milliseconds(1);
// A client that runs one gather and exits would not gain from a channel.
constexpr uint64_t kMinChannelProgressCount = 16;
// Even a refusal needs the loop's thread. So a gather slows its submitter past this many new ones
// in one cycle of that thread, or this many undelivered refusals. An iteration delivers a slice of
// those.
constexpr uint64_t kMaxNewGatherCount = 512;
constexpr size_t kRefusalSliceCount = 8;
// While this many bytes of replies wait in the socket, a cycle sends only this many queued gathers.
constexpr int kMinReplyBacklogBytes = 128 << 10;
constexpr size_t kMaxGatherCountInBacklog = 16;
// The kernel reports a write as read only once all of it is.
constexpr size_t kGathersPerWrite = GatherQueue::kWindowSize / 4;

GatherProgress MakeGatherRefusal() {
  return {.update = GatherUpdate{.status = Status::kMissed, .miss_reason = MissReason::kRefused}};
}

Error MakeClosedError() { return {ErrorCode::kUnavailable, "the client was destroyed"}; }

// About what `request` adds to a FrameWriter's buffer; never 0.
uint64_t EstimateBufferedBytes(const ClientRequest& request) {
  constexpr uint64_t kHeaderBytes = 64;
  constexpr uint64_t kBytesPerFlow = 4;
  return kHeaderBytes + std::visit(
                            [](const auto& alternative) -> uint64_t {
                              if constexpr (requires { alternative.flows; }) {
                                return kBytesPerFlow * alternative.flows.size();
                              } else if constexpr (requires { alternative.shards; }) {
                                return kBytesPerFlow * alternative.GetShardCount();
                              } else if constexpr (requires { alternative.flow_ids; }) {
                                return kBytesPerFlow * alternative.flow_ids.size();
                              } else if constexpr (requires { alternative.payload; }) {
                                const uint64_t size = alternative.payload->GetSize();
                                return size < ipc::kMinReferencedBytes ? size : 0;
                              }
                              return 0;
                            },
                            request);
}

std::optional<Time> FindReportTime(const NodeReply& reply) {
  const auto* progress = std::get_if<GatherProgress>(&reply);
  return progress != nullptr ? progress->report_time : std::nullopt;
}

// The node has verified the replies. This check covers their way from it to the client.
void VerifyResults(GatherProgress& progress) {
  for (ShardResult& shard : progress.results) {
    if (!shard.result || ComputeChecksum((*shard.result)->GetResidentBytes()) == shard.checksum)
      continue;
    shard.result =
        MakeError(ErrorCode::kDataLoss, "the reply of shard {} does not match its checksum {:016x}",
                  shard.shard_index, shard.checksum);
  }
}

}  // namespace

class DaemonConnection::ChannelHandler final : public EventHandler {
 public:
  explicit ChannelHandler(std::shared_ptr<DaemonConnection> connection)
      : connection_(std::move(connection)) {}

  void HandleSocketEvents(uint32_t /*epoll_events*/) override {
    connection_->ReceiveReplies(/*is_channel_event=*/true);
  }
  void HandleTimeout() override {}

 private:
  const std::shared_ptr<DaemonConnection> connection_;
};

Result<std::shared_ptr<DaemonConnection>> DaemonConnection::Open(
    const std::filesystem::path& socket_path, std::shared_ptr<EventDispatcher> dispatcher,
    const ClientOptions& options, std::shared_ptr<LocalNode> local_node) {
  auto connection = std::make_shared<DaemonConnection>(socket_path, std::move(dispatcher), options,
                                                       std::move(local_node));
  try {  // At a memory limit, a Read could not start a thread.
    connection->verifier_thread_ = RetainBackgroundThread(kVerificationQueue);
  } catch (const std::system_error& error) {
    return MakeThreadError(error);
  }
  const auto exchange_hellos = [](ipc::Descriptor socket) {
    return BlockingChannel::Handshake(std::move(socket), kConnectTimeout);
  };
  auto channel = connection->local_node_ ? connection->ConnectSocket().and_then(exchange_hellos)
                                         : BlockingChannel::Connect(socket_path, kConnectTimeout);
  if (!channel) return tl::unexpected(channel.error());
  connection->admission_gate_ = connection->local_node_
                                    ? std::make_shared<AdmissionGate>()
                                    : AdmissionGate::GetShared(connection->socket_path_.GetName(),
                                                               channel->identity.owner_uid);
  connection->host_ = channel->identity.host;
  connection->session_.SetHost(connection->host_);
  channel->socket.SetCloseOnFork();
  connection->socket_ = std::make_shared<ipc::Descriptor>(std::move(channel->socket));
  connection->ResetWriter();
  connection->HandleConnect(channel->identity);
  connection->dispatcher_->Post([connection] {
    if (connection->socket_) connection->AttachSocket();
  });
  return connection;
}

DaemonConnection::DaemonConnection(const std::filesystem::path& socket_path,
                                   std::shared_ptr<EventDispatcher> dispatcher,
                                   const ClientOptions& options,
                                   std::shared_ptr<LocalNode> local_node)
    : socket_path_(socket_path),
      dispatcher_(std::move(dispatcher)),
      local_node_(std::move(local_node)),
      reconnect_timeout_(options.reconnect_timeout),
      max_request_count_(options.max_request_count),
      max_queued_bytes_(options.max_queued_bytes),
      session_({.reconnect_timeout = options.reconnect_timeout}, *this) {}

void DaemonConnection::Close() {
  if (is_close_requested_.exchange(true)) return;
  if (dispatcher_->IsCurrentThread()) return CloseOnLoop();
  if (unfinished_release_count_ > 0 && !EventDispatcher::IsInCallback()) FlushReleases();
  auto closed = std::make_shared<std::promise<void>>();
  const auto future = closed->get_future();
  const auto close = [self = shared_from_this(), closed] {
    if (self->is_closed_) return;
    self->CloseOnLoop();
    closed->set_value();
  };
  dispatcher_->Post(close);
  StandbyNotifier& notifier = dispatcher_->GetNotifier();
  if (notifier.IsCurrentThread())
    return notifier.SuspendCallback(this, close, [&] { future.wait(); });
  future.wait();
}

// A job does not await a lazy release, whose loss would keep the flows until their retention ends.
void DaemonConnection::FlushReleases() {
  const auto started = std::make_shared<std::promise<void>>();
  const auto future = started->get_future();
  dispatcher_->Post([self = shared_from_this(), started] {
    self->WriteBeforeClose();
    started->set_value();
  });
  future.wait();
  WaitUntilWritten(Clock::now() + kReleaseFlushTimeout);
}

void DaemonConnection::WriteBeforeClose() {
  AcceptSubmissions();
  bulk_sends_.MoveSendsToEnd();
  do {
    bulk_sends_.StopPausing();
    WriteBacklog();
  } while (bulk_sends_.IsActive() && socket_ && !is_write_blocked_ && !is_write_needed_);
}

void DaemonConnection::CloseOnLoop() {
  WriteBeforeClose();
  is_closed_ = true;
  verifier_stop_.request_stop();
  if (batch_handler_ != nullptr) (*std::exchange(batch_handler_, nullptr))(MakeClosedError());
  session_.FailRequests(MakeClosedError());
  DetachSocket();
  DeliverReplies();
  scheduled_callbacks_.clear();
}

Result<LeadIdentity> DaemonConnection::GetIdentity() const {
  if (dispatcher_->IsInherited()) return tl::unexpected(MakeForkError());
  if (is_connected_) return LeadIdentity{host_, boot_id_, owner_uid_, node_clock_offset_};
  return MakeError(ErrorCode::kUnavailable, "coflowd at {} is unreachable", socket_path_.GetName());
}

uint64_t DaemonConnection::AllocateRequestId(const ClientRequest& request) {
  if (!std::holds_alternative<ServeRequest>(request)) return ++last_request_id_;
  const uint64_t min_id = MakeServeRequestId(Clock::now() + node_clock_offset_.load());
  uint64_t last_id = last_serve_request_id_;
  while (!last_serve_request_id_.compare_exchange_weak(last_id, std::max(last_id + 1, min_id))) {
  }
  return std::max(last_id + 1, min_id);
}

uint64_t DaemonConnection::Submit(ClientRequest request, ReplyHandler handler, bool needs_notice) {
  if (dispatcher_->IsInherited()) {
    handler(MakeForkError());
    return 0;
  }
  const uint64_t request_id = AllocateRequestId(request);
  auto* gather = std::get_if<GatherRequest>(&request);
  if (gather != nullptr && !EventDispatcher::IsInCallback() &&
      (++new_gather_count_ > kMaxNewGatherCount || refusal_count_ > kMaxNewGatherCount)) {
    std::this_thread::sleep_for(kCapacityPollInterval);
  }
  Result<> accepted = ipc::ValidateRequest(request);
  if (accepted && gather != nullptr && gather_queue_.ShouldRefuse(*gather)) {
    RefuseGather(request, std::move(handler), needs_notice);
    return request_id;
  }
  if (accepted) accepted = ReserveCapacity(request);
  if (accepted) {
    if (gather != nullptr && !local_node_) ended_gather_bytes_.TrackGather(*gather, handler);
    Transmit(request_id, std::move(request), std::move(handler), needs_notice);
  } else {
    Reject(std::move(handler), std::move(accepted.error()));
  }
  return request_id;
}

void DaemonConnection::RefuseGather(const ClientRequest& request, ReplyHandler handler,
                                    bool needs_notice) {
  const auto self = shared_from_this();  // `handler` may destroy the client before this returns.
  const auto standby_timer = PrepareNotice(
      Clock::now(), request, needs_notice ? notice_mode_.load() : NoticeMode::kNone, handler);
  submissions_.Push(
      {.request = tl::unexpected(Error{}), .handler = std::move(handler), .is_refused = true});
  dispatcher_->GetNotifier().StartTimer(*standby_timer);
  ScheduleDelivery();
}

size_t DaemonConnection::CountGatherRoom(size_t count) {
  constexpr size_t kWindowSize = GatherQueue::kWindowSize;
  if (local_node_) return kWindowSize - std::min(local_node_->GetQueuedGatherCount(), kWindowSize);
  return unread_gathers_.CountRoom(writer_, writer_socket_->Get(), count);
}

std::optional<StandbyNotifier::Timer> DaemonConnection::PrepareNotice(Time now,
                                                                      const ClientRequest& request,
                                                                      NoticeMode mode,
                                                                      ReplyHandler& handler) {
  StandbyNotifier& notifier = dispatcher_->GetNotifier();
  if (const auto* gather = std::get_if<GatherRequest>(&request)) {
    return notifier.WrapHandler(now, gather->timeout, gather->deadline, mode, handler);
  }
  if (!IsWatch(request)) return std::nullopt;
  const CoflowSpec& spec = *FindSpec(request);
  const bool is_lead = spec.lead == host_ && spec.lead_boot_id == boot_id_;
  const auto deadline =
      is_lead ? std::optional(ComputeLatestDeadline(now, spec, true, node_clock_offset_))
              : std::nullopt;
  return notifier.WrapHandler(now, spec.timeout, deadline, mode, handler);
}

void DaemonConnection::StartNoticeTimers(const StandbyNotifier::Timer& standby_timer) {
  dispatcher_->GetNotifier().StartTimer(standby_timer);
  // The loop's thread accepts the submission when its timer expires, if no reply comes first.
  if (timer_time_.load() < standby_timer.time - kMinAcceptMargin && is_connected_) return;
  dispatcher_->Dispatch([self = shared_from_this()] {
    self->AcceptSubmissions();
    self->UpdateTimer();
    if (self->session_.HasDeliveries() || self->is_write_needed_) self->PostDelivery();
  });
}

void DaemonConnection::Transmit(uint64_t request_id, ClientRequest request, ReplyHandler handler,
                                bool needs_notice, bool can_wait) {
  if (dispatcher_->IsInherited()) return;
  RestoreHeapReserve();
  const HeapReserveScope heap_reserve;
  const auto self = shared_from_this();  // `handler` may destroy the client before this returns.
  const Time now = Clock::now();
  const auto standby_timer =
      PrepareNotice(now, request, needs_notice ? notice_mode_.load() : NoticeMode::kNone, handler);
  const bool is_local = local_node_ && IsGatherMessage(request);
  const bool is_gather = std::holds_alternative<GatherRequest>(request);
  const bool must_queue = is_gather && !gather_queue_.CanBypass();
  const bool has_writer = !is_local && !must_queue && TryAcquireWriter();
  // The session must see a StopRequest or a RetireRequest, and decides whether the node needs it.
  // It also orders the Reads and Releases of a coflow; see release_queue.h.
  bool may_be_deferred = false;
  if (std::holds_alternative<ReadRequest>(request)) {
    may_be_deferred = unfinished_read_count_++ > 0 && unfinished_release_count_ > 0;
  } else if (std::holds_alternative<ReleaseRequest>(request)) {
    ++unfinished_release_count_;
    may_be_deferred = unfinished_read_count_ > 0;
  } else if (const auto* gather = std::get_if<GatherRequest>(&request);
             gather != nullptr && gather->version) {
    // The session may change what a later phase asks for; see VersionHistory::StartPhase.
    may_be_deferred = now < version_rewrite_expiry_.load() || MayBeVersionAlias(*gather->version);
  }
  bulk_sends_.RecordRequest(now, request);
  // A request enters bulk_sends_ before it leaves the backlog, so that is checked later.
  const bool is_direct = (is_local || has_writer) && is_connected_ && backlog_bytes_ == 0 &&
                         !bulk_sends_.ShouldQueue(now, request) &&
                         !std::holds_alternative<StopRequest>(request) &&
                         !std::holds_alternative<RetireRequest>(request) && !may_be_deferred &&
                         (supports_shard_ids_ || !NeedsShardIdSupport(request)) &&
                         (!is_gather || (!must_queue && CountGatherRoom(1) > 0));
  if (is_gather) gather_queue_.RecordSubmission(now, is_direct);
  if (!is_direct) backlog_bytes_ += EstimateBufferedBytes(request);
  if (is_direct && has_writer) WriteRequest(request_id, request);
  if (is_direct && is_local) {
    if (handler) submissions_.Push({now, request, std::move(handler), request_id, true});
    local_node_->Enqueue(request_id, std::move(request));
  } else if (handler || !is_direct) {
    submissions_.Push({now, std::move(request), std::move(handler), request_id, is_direct});
  }
  // The at_risk timers start before the write, which wakes the daemon and can preempt this thread.
  if (standby_timer && must_queue) {
    dispatcher_->GetNotifier().StartTimer(*standby_timer);  // The loop's thread is already busy.
  } else if (standby_timer) {
    StartNoticeTimers(*standby_timer);
  }
  if (!is_direct) ScheduleDelivery();
  if (is_direct && is_local) local_node_->Flush();
  if (is_direct && has_writer && !is_write_blocked_) {
    if (!(can_wait || dispatcher_->IsCurrentThread()) || writer_.GetQueuedBytes() >= kBatchBytes)
      FlushWriter();
    if (writer_.GetQueuedBytes() > 0) is_write_needed_ = true;
  }
  if (has_writer) ReleaseWriter();
  if (!EventDispatcher::IsInCallback()) disposer_.FreeRequests();
}

void DaemonConnection::SendAnswer(AnswerRequest answer, bool can_wait) {
  if (!local_node_ || !is_connected_ || backlog_bytes_ != 0 || dispatcher_->IsInherited())
    return Transmit(0, std::move(answer), nullptr, /*needs_notice=*/false, can_wait);
  local_node_->Enqueue(0, std::move(answer));
  can_wait ? local_node_->ScheduleFlush() : local_node_->Flush();
}

Result<std::string> DaemonConnection::ExecuteAdminQuery(AdminCommand command) const {
  const Time deadline = Clock::now() + reconnect_timeout_;
  for (;; std::this_thread::sleep_for(kMaxReconnectDelay)) {
    auto result = AdminClient::Connect(GetSocketPath()).and_then([&](AdminClient admin) {
      return admin.Execute(command);
    });
    if (result || result.error().code != ErrorCode::kUnavailable || is_close_requested_ ||
        Clock::now() >= deadline)
      return result;
  }
}

void DaemonConnection::RunAt(Time time, std::function<void()> callback) {
  if (dispatcher_->IsInherited()) return;
  const auto self = shared_from_this();  // `callback` may destroy the client before this returns.
  dispatcher_->Dispatch([self, time, callback = std::move(callback)]() mutable {
    if (self->is_closed_) return;
    self->scheduled_callbacks_.emplace(time, std::move(callback));
    self->UpdateTimer();
  });
}

void DaemonConnection::EnqueueDueCallbacks(Time now) {
  while (!scheduled_callbacks_.empty() && scheduled_callbacks_.begin()->first <= now) {
    auto entry = scheduled_callbacks_.extract(scheduled_callbacks_.begin());
    session_.EnqueueDelivery(
        [callback = std::move(entry.mapped())](const NodeReply& /*done*/) { callback(); }, Done{});
  }
}

void DaemonConnection::Reject(ReplyHandler handler, Error error) {
  if (dispatcher_->IsInherited()) return handler(MakeForkError());
  const auto self = shared_from_this();  // `handler` may destroy the client before this returns.
  submissions_.Push({.request = tl::unexpected(std::move(error)), .handler = std::move(handler)});
  ScheduleDelivery();
}

Result<> DaemonConnection::ReserveCapacity(const ClientRequest& request) {
  // A watcher must not wait: it needs its at_risk most when the daemon has stopped reading.
  for (Time end = kNever; !IsWatch(request); std::this_thread::sleep_for(kCapacityPollInterval)) {
    const uint64_t queued_bytes = backlog_bytes_ + buffered_bytes_ + ended_gather_bytes_.GetCount();
    if (queued_bytes <= max_queued_bytes_) break;
    end = std::min(end, Clock::now() + reconnect_timeout_);
    if (EventDispatcher::IsInCallback() || IsGatherMessage(request) || Clock::now() >= end) {
      return MakeError(ErrorCode::kResourceExhausted,
                       "coflowd has not read {} bytes of requests; max_queued_bytes is {}",
                       queued_bytes, max_queued_bytes_);
    }
    if (const auto check = interrupt_check_.load()) check();
  }
  if (++request_count_ <= max_request_count_) return {};
  --request_count_;
  return MakeError(ErrorCode::kResourceExhausted,
                   "the client has max_request_count ({}) unfinished requests", max_request_count_);
}

void DaemonConnection::WaitUntilWritten(Time deadline) const {
  while (is_connected_ && (backlog_bytes_ != 0 || is_writer_taken_ || !is_writer_empty_) &&
         Clock::now() < deadline) {
    std::this_thread::sleep_for(kCapacityPollInterval);
  }
}

void DaemonConnection::ReleaseWriter() {
  is_writer_empty_ = writer_.GetQueuedBytes() == 0;
  buffered_bytes_ = writer_.GetBufferedBytes();
  is_writer_taken_ = false;
  if (is_write_needed_) ScheduleDelivery();
}

void DaemonConnection::WriteRequest(uint64_t request_id, const ClientRequest& request) {
  if (const Duration offset = node_clock_offset_; offset == Duration::zero()) {
    ipc::WriteRequest(writer_, request_id, request);
  } else {
    ClientRequest shifted_request = request;
    ipc::ShiftTimes(shifted_request, offset);
    ipc::WriteRequest(writer_, request_id, shifted_request);
  }
  if (std::holds_alternative<GatherRequest>(request)) unread_gathers_.RecordGather(writer_);
}

void DaemonConnection::FlushWriter() {
  // After a failure the loop's thread reads the end of the stream, and reconnects.
  if (!writer_.Flush(writer_socket_->Get())) shutdown(writer_socket_->Get(), SHUT_RDWR);
  is_write_blocked_ = writer_.GetQueuedBytes() > 0;
}

void DaemonConnection::ScheduleDelivery() {
  if (!is_delivery_scheduled_.exchange(true)) PostDelivery(/*is_scheduled=*/true);
}

// If every task cleared the flag, each would have a successor under load, and their number would
// never fall. The loop reads its sockets only between two generations of them.
void DaemonConnection::PostDelivery(bool is_scheduled) {
  dispatcher_->Post([self = shared_from_this(), is_scheduled] {
    if (is_scheduled) self->is_delivery_scheduled_ = false;
    self->AcceptSubmissions();
    if (self->is_write_needed_) self->WriteBacklog();
    self->EnqueueRefusals(std::max(self->refused_handlers_.GetSize(), kMaxNewGatherCount) /
                          kRefusalSliceCount);
    self->DeliverReplies();
  });
}

void DaemonConnection::EnqueueRefusals(size_t max_count) {
  for (; max_count > 0 && !refused_handlers_.IsEmpty(); --max_count)
    session_.EnqueueDelivery(refused_handlers_.Pop(), MakeGatherRefusal());
  refusal_count_.store(refused_handlers_.GetSize(), std::memory_order_relaxed);
  if (!refused_handlers_.IsEmpty()) ScheduleDelivery();
}

void DaemonConnection::AcceptSubmissions() {
  session_.SetTimerLateness(dispatcher_->GetNotifier().GetTimerLateness());
  submissions_.Drain([this](Submission& submission) {
    auto& [time, request, handler, request_id, was_sent, is_refused] = submission;
    if (is_refused) {
      refused_handlers_.Push(std::move(handler));
      return;
    }
    if (is_closed_ && !handler) return;
    if (!request || is_closed_) {
      return session_.EnqueueDelivery(std::move(handler),
                                      is_closed_ ? MakeClosedError() : request.error());
    }
    const uint64_t estimated_bytes = was_sent ? 0 : EstimateBufferedBytes(*request);
    if (handler) ++accepted_count_;
    const bool is_gather = std::holds_alternative<GatherRequest>(*request);
    was_submission_sent_ = was_sent;
    if (std::holds_alternative<StopRequest>(*request)) {
      session_.Stop(time, request_id);
    } else {
      session_.Submit(time, request_id, std::move(*request), std::move(handler), was_sent);
    }
    was_submission_sent_ = false;
    if (is_gather) gather_queue_.RecordAcceptance(time, was_sent);
    backlog_bytes_ -= estimated_bytes;
  });
}

void DaemonConnection::SendRequest(uint64_t request_id, const ClientRequest& request) {
  // A Read whose reply has arrived is not repeated.
  if (was_submission_sent_ || reads_.contains(request_id) || verifying_ids_.contains(request_id))
    return;
  if (const auto* gather = std::get_if<GatherRequest>(&request)) {
    const Time now = Clock::now();
    if (now >= gather->deadline || !gather_queue_.TryTakeRoom()) {
      // The wait for a restart is no sign of an overload.
      const Time queue_time = std::max(gather->deadline - gather->timeout, connect_time_);
      is_write_needed_ = true;
      return gather_queue_.AddEntry(now, {request_id, queue_time, request});
    }
  }
  if (std::holds_alternative<StopRequest>(request) && gather_queue_.RemoveEntry(request_id)) return;
  const bool is_gather_message = IsGatherMessage(request);
  if (is_gather_message && local_node_) {
    local_node_->Enqueue(request_id, request);
    return local_node_->Flush();
  }
  if (bulk_sends_.ShouldQueue(Clock::now(), request)) {
    return bulk_sends_.AddRequest(request_id, request);
  }
  const uint64_t estimated_bytes = EstimateBufferedBytes(request);
  const bool needs_copy =
      is_gather_message || std::holds_alternative<PendingReleaseRequest>(request);
  unwritten_requests_.push_back({request_id, needs_copy ? std::optional(request) : std::nullopt});
  unwritten_bytes_ += estimated_bytes;
  backlog_bytes_ += estimated_bytes;
  is_write_needed_ = true;
}

void DaemonConnection::WriteBacklog() {
  is_write_needed_ = socket_ != nullptr;
  // A thread that has the writer schedules another attempt when it releases it.
  if (!socket_ || !TryAcquireWriter()) return SetWriteInterest(false);
  is_write_needed_ = false;
  for (const auto& [request_id, request] : unwritten_requests_) {
    // The session may have finished a request while another thread had the writer.
    const ClientRequest* unfinished = request ? &*request : session_.FindRequest(request_id);
    if (unfinished != nullptr) WriteRequest(request_id, *unfinished);
  }
  if (!gather_queue_.IsEmpty()) SendQueuedGathers();
  FlushWriter();
  if (bulk_sends_.IsActive()) WriteBulkBurst();
  SetWriteInterest(is_write_blocked_ && !writer_.IsAtDescriptorLimit());
  if (writer_.IsAtDescriptorLimit()) {
    write_retry_time_ = std::min(write_retry_time_, Clock::now() + ipc::kDescriptorRetryDelay);
    UpdateTimer();
  }
  buffered_bytes_ = writer_.GetBufferedBytes();  // Before the backlog stops counting these bytes.
  ClearBacklog();
  ReleaseWriter();
}

void DaemonConnection::SendQueuedGathers() {
  const Time now = Clock::now();
  size_t max_count = GatherQueue::kWindowSize;
  if (int reply_bytes = 0; !local_node_ && ioctl(socket_->Get(), FIONREAD, &reply_bytes) == 0 &&
                           reply_bytes >= kMinReplyBacklogBytes) {
    max_count = kMaxGatherCountInBacklog;
  }
  GatherQueue::Batch batch =
      gather_queue_.TakeBatch(now, CountGatherRoom(GatherQueue::kWindowSize), max_count);
  for (size_t count = 0; GatherQueue::Entry & entry : batch.due_entries) {
    session_.RecordGatherWait(entry.request_id, entry.age);
    if (local_node_) {
      local_node_->Enqueue(entry.request_id, std::move(entry.request));
      continue;
    }
    WriteRequest(entry.request_id, entry.request);
    if (++count % kGathersPerWrite == 0) FlushWriter();
  }
  if (local_node_ && !batch.due_entries.empty()) local_node_->Flush();
  for (const uint64_t request_id : batch.refused_ids)
    session_.HandleReply(now, request_id, MakeGatherRefusal());
  if (!batch.refused_ids.empty()) ScheduleDelivery();
  write_retry_time_ = std::min(write_retry_time_, gather_queue_.ComputeRetryTime(now));
  UpdateTimer();
}

void DaemonConnection::WriteBulkBurst() {
  if (is_write_blocked_) return;
  bulk_sends_.EndBurst(Clock::now());
  for (const uint64_t request_id : bulk_sends_.TakeBurst(Clock::now())) {
    if (const ClientRequest* request = session_.FindRequest(request_id))
      WriteRequest(request_id, *request);
  }
  FlushWriter();
  if (is_write_blocked_) return;
  bulk_sends_.EndBurst(Clock::now());
  write_retry_time_ = std::min(write_retry_time_, bulk_sends_.GetNextBurstTime());
  UpdateTimer();
}

void DaemonConnection::ClearBacklog() {
  unwritten_requests_.clear();
  backlog_bytes_ -= std::exchange(unwritten_bytes_, 0);
}

void DaemonConnection::SetWriteInterest(bool is_enabled) {
  if (std::exchange(has_write_interest_, is_enabled) == is_enabled) return;
  dispatcher_->SetWriteInterest(socket_->Get(), is_enabled);
}

// A timer that is no longer needed stays set: cancelling it would cost a system call per coflow.
void DaemonConnection::UpdateTimer() {
  const Time callback_time =
      scheduled_callbacks_.empty() ? kNever : scheduled_callbacks_.begin()->first;
  const Time time = is_closed_ ? kNever
                               : std::min({session_.GetNextTimeout(), reconnect_time_,
                                           write_retry_time_, callback_time});
  if (time >= timer_time_.load() && !is_closed_) return;
  dispatcher_->SetTimer(this, timer_time_.exchange(time), time);
}

bool DaemonConnection::ResetWriter() {
  if (!TryAcquireWriter()) return false;
  AcceptSubmissions();  // While disconnected, so that the session sends them again.
  writer_ = {};
  unread_gathers_ = {};
  writer_.SetRetainedCapacity(kRetainedWriterBytes);
  writer_socket_ = socket_;
  is_write_blocked_ = is_write_needed_ = false;
  ReleaseWriter();
  return true;
}

void DaemonConnection::AttachSocket() {
  if (dispatcher_->AddSocket(socket_->Get(), shared_from_this())) return;
  DetachSocket();
  PostDelivery();
}

void DaemonConnection::DetachSocket() {
  is_connected_ = false;
  if (socket_) {
    shutdown(socket_->Get(), SHUT_RDWR);  // A thread that has the writer keeps it open.
    dispatcher_->RemoveSocket(socket_->Get());
  }
  if (const ipc::SharedChannel* channel = reader_.GetChannel())
    dispatcher_->RemoveSocket(channel->GetWakeDescriptor());
  reader_.SetChannel(nullptr);
  channel_setup_ = {};
  socket_.reset();
  has_write_interest_ = false;
  AcceptSubmissions();  // While connected, because the daemon may have read them.
  const Time now = Clock::now();
  session_.HandleDisconnect(now);
  absl::erase_if(reads_, [&](const auto& entry) { return is_closed_ || !entry.second.reply; });
  ClearBacklog();
  bulk_sends_.Clear();
  gather_queue_.Clear();
  ResetWriter();
  const Duration increment =
      session_.IsNodeRestarting() ? kRestartDelayIncrement : reconnect_delay_;
  reconnect_delay_ =
      std::clamp(reconnect_delay_ + increment, kMinReconnectDelay, kMaxReconnectDelay);
  reconnect_time_ = now + reconnect_delay_;
}

Result<ipc::Descriptor> DaemonConnection::ConnectSocket() {
  if (!local_node_) return ipc::ConnectSocket(socket_path_.Resolve(), Duration::zero());
  return local_node_->Connect(
      [weak_self = weak_from_this()](std::span<ipc::ReplyMessage> messages) {
        if (const auto self = weak_self.lock()) self->HandleLocalReplies(messages);
      });
}

void DaemonConnection::SetRegistrationLocks(const RegistrationLocks& locks) {
  if (!local_node_)
    registration_locks_ = ipc::AcquireRegistrationLocks(socket_path_.Resolve(), locks);
}

void DaemonConnection::Reconnect() {
  reconnect_time_ = kNever;
  reader_ = {};
  auto socket = ConnectSocket();
  if (!socket) return DetachSocket();
  socket->SetCloseOnFork();
  socket_ = std::make_shared<ipc::Descriptor>(std::move(*socket));
  ipc::FrameWriter hello;  // It always fits a new socket.
  ipc::WriteClientHello(hello);
  if (!hello.Flush(socket_->Get()) || !ResetWriter()) return DetachSocket();
  AttachSocket();
}

void DaemonConnection::HandleTimeout() {
  const auto self = shared_from_this();  // A handler may destroy the client.
  const Time now = Clock::now();
  timer_time_ = kNever;
  AcceptSubmissions();
  session_.Poll(now);
  if (reconnect_time_ <= now) Reconnect();
  if (write_retry_time_ <= now) {
    write_retry_time_ = kNever;
    WriteBacklog();
  }
  EnqueueDueCallbacks(now);
  DeliverReplies();
}

void DaemonConnection::ListHotState(CacheLineList& list) {
  list.AddObjects(*this);
  list.AddHandles(dispatcher_, scheduled_callbacks_);
  session_.ListHotState(list);
  if (local_node_) local_node_->ListHotState(list);
}

void DaemonConnection::HandleSocketEvents(uint32_t epoll_events) {
  if ((epoll_events & EPOLLOUT) != 0) WriteBacklog();
  if (epoll_events != EPOLLOUT) ReceiveReplies(/*is_channel_event=*/false);
}

void DaemonConnection::ReceiveReplies(bool is_channel_event) {
  const auto handle_frame = [this](ipc::Frame& frame) { return HandleFrame(frame); };
  const auto received =
      is_channel_event
          ? reader_.ReceiveFromChannel(SIZE_MAX, handle_frame)
          : reader_.Receive(socket_->Get(), dispatcher_->GetScratchBuffer(), handle_frame);
  if (!received) DetachSocket();
  const ipc::SharedChannel* channel = reader_.GetChannel();
  if (channel != nullptr && channel->HasInput()) channel->ScheduleRead();
  AdvanceChannelSetup();
  DeliverReplies();
}

// If another thread has the writer, the next reply causes another attempt.
void DaemonConnection::AdvanceChannelSetup() {
  ChannelSetup& setup = channel_setup_;
  const bool should_offer =
      !setup.has_offered &&
      (session_.HasServices() || setup.progress_count >= kMinChannelProgressCount);
  if ((!should_offer && !setup.channel_for_writer) || !is_connected_ || local_node_ ||
      !TryAcquireWriter())
    return;
  if (setup.channel_for_writer) {
    writer_.SetChannel(std::exchange(setup.channel_for_writer, nullptr));
  } else if (writer_.GetQueuedBytes() == 0) {
    setup.has_offered = true;
    setup.offer.Send(writer_, writer_socket_->Get());
  }
  ReleaseWriter();
}

// The daemon writes to the channel only once this side has read from it.
void DaemonConnection::AttachChannel(std::shared_ptr<ipc::SharedChannel> channel) {
  if (!dispatcher_->AddSocket(channel->GetWakeDescriptor(),
                              std::make_shared<ChannelHandler>(shared_from_this()),
                              EPOLLIN | EPOLLET))
    return;
  reader_.SetChannel(channel);
  channel_setup_.channel_for_writer = std::move(channel);
}

Result<> DaemonConnection::HandleHello(const ipc::Frame& frame) {
  const auto identity = ipc::DecodeDaemonHello(frame);
  if (!identity) return tl::unexpected(identity.error());
  if (identity->host != host_ && std::min(identity->host, GetHostId()) < kFirstJoinerId) {
    return MakeError(ErrorCode::kUnavailable, "expected host {}, got {}", GetHostId(),
                     identity->host);
  }
  host_ = identity->host;
  session_.SetHost(identity->host);
  HandleConnect(*identity);
  WriteBacklog();
  return {};
}

void DaemonConnection::HandleConnect(const LeadIdentity& identity) {
  boot_id_ = identity.boot_id;
  owner_uid_ = identity.owner_uid;
  node_clock_offset_ = identity.clock_offset;
  reconnect_delay_ = {};
  session_.SetNodeClockOffset(identity.clock_offset);
  session_.SetUid(identity.owner_uid);
  session_.SetDaemonBootId(identity.boot_id);
  supports_shard_ids_ = identity.supports_shard_ids || local_node_;
  session_.SetShardIdSupport(supports_shard_ids_);
  connect_time_ = Clock::now();
  session_.HandleConnect(connect_time_);
  is_connected_ = true;
}

Result<> DaemonConnection::HandleFrame(ipc::Frame& frame) {
  if (!session_.IsConnected()) return HandleHello(frame);
  if (frame.type == ipc::FrameType::kFlowChunks || frame.type == ipc::FrameType::kFlowFile) {
    return reads_[ipc::FlowAssembler::PeekRequestId(frame)].assembler.HandleFrame(frame);
  }
  if (frame.type == ipc::FrameType::kChannel) {
    if (auto channel = channel_setup_.offer.HandleFrame(frame)) AttachChannel(std::move(channel));
    return {};
  }
  auto message = CatchAllocationFailure([&] { return ipc::DecodeReply(frame); });
  if (!message && message.error().code == ErrorCode::kResourceExhausted) {
    // A new connection would repeat the request of a stored coflow, and get the same reply.
    const uint64_t request_id = ipc::FlowAssembler::PeekRequestId(frame);
    AcceptSubmissions();
    if (session_.FindRequest(request_id) != nullptr)
      message = ipc::ReplyMessage{request_id, MakeOutOfMemoryError()};
  }
  if (!message) return tl::unexpected(message.error());
  ipc::ShiftTimes(message->reply, -node_clock_offset_.load());
  if (auto* data = std::get_if<FlowData>(&message->reply)) {
    reads_[message->request_id].reply = std::move(*data);
    return {};
  }
  if (auto* progress = std::get_if<GatherProgress>(&message->reply)) {
    VerifyResults(*progress);
    ++channel_setup_.progress_count;
  }
  if (!reads_.empty()) reads_.erase(message->request_id);
  HandleReply(message->request_id, std::move(message->reply));
  return {};
}

void DaemonConnection::HandleReply(uint64_t request_id, NodeReply reply) {
  if (auto* limits = std::get_if<AdmissionLimits>(&reply)) {
    return admission_gate_->SetLimits(std::move(*limits));
  }
  if (!submissions_.IsEmpty()) AcceptSubmissions();
  // A service only queues a call, which runs none of the job's code and so needs no Delivery.
  if (std::holds_alternative<ServiceCall>(reply) && !session_.HasDeliveries() &&
      next_delivery_index_ == deliveries_.size()) {
    if (const ReplyHandler* handler = session_.FindServiceHandler(request_id))
      return (*handler)(std::move(reply));
  }
  const Time now = Clock::now();
  // The session may already have ended the gather, which then has no further callback.
  if (const auto report_time = FindReportTime(reply))
    callback_delay_meter_.RecordDelay(now, *report_time);
  session_.HandleReply(now, request_id, std::move(reply));
}

void DaemonConnection::HandleLocalReplies(std::span<ipc::ReplyMessage> messages) {
  for (auto& [request_id, reply] : messages) HandleReply(request_id, std::move(reply));
  DeliverReplies();
}

NodeReply DaemonConnection::IncomingRead::TakeReply(const std::stop_token& stop) {
  auto flows = assembler.TakeFlows(stop);
  if (!flows) return std::move(flows.error());
  FlowData data = std::move(reply).value_or(FlowData{});
  data.flows = std::move(*flows);
  return data;
}

void DaemonConnection::FinishReads() {
  absl::erase_if(reads_, [this](auto& entry) {
    auto& [request_id, read] = entry;
    if (!read.reply) return false;
    if (!read.assembler.HasLargeFlows()) {
      HandleReply(request_id, read.TakeReply({}));
      return true;
    }
    if (verifying_ids_.size() == kMaxVerifierCount) return false;
    AcceptSubmissions();
    const auto* request = std::get_if<ReadRequest>(session_.FindRequest(request_id));
    if (request != nullptr && request->map_files) read.assembler.KeepMappings();
    StartVerification(request_id, std::move(read));
    return true;
  });
}

// The pages of a large flow come from the disk, for which this thread must not wait. Nothing waits
// for the verifier either, so it refers to the connection only weakly.
void DaemonConnection::StartVerification(uint64_t request_id, IncomingRead read) try {
  verifying_ids_.insert(request_id);
  RunInBackground(
      kVerificationQueue,
      [request_id, read = std::make_shared<IncomingRead>(std::move(read)),
       stop = verifier_stop_.get_token(), dispatcher = dispatcher_, weak_self = weak_from_this()] {
        dispatcher->Post([request_id, weak_self, reply = read->TakeReply(stop)]() mutable {
          const auto self = weak_self.lock();
          if (!self) return;
          self->verifying_ids_.erase(request_id);
          self->HandleReply(request_id, std::move(reply));
          self->DeliverReplies();
        });
      });
} catch (const std::bad_alloc&) {
  verifying_ids_.erase(request_id);
  HandleReply(request_id, MakeOutOfMemoryError());
}

void DaemonConnection::RunNextHandler() {
  std::optional<ClientRequest> finished_request;
  {
    const StandbyNotifier::HandlerScope scope(dispatcher_->GetNotifier(), this);
    Delivery delivery = std::move(deliveries_[next_delivery_index_++]);
    finished_request = std::move(delivery.finished_request);
    if (finished_request && std::holds_alternative<ReadRequest>(*finished_request))
      --unfinished_read_count_;
    if (finished_request && std::holds_alternative<ReleaseRequest>(*finished_request))
      --unfinished_release_count_;
    if (std::holds_alternative<GatherProgress>(delivery.reply)) batch_handler_ = &delivery.handler;
    const std::optional<Time> report_time = FindReportTime(delivery.reply);
    delivery.handler(std::move(delivery.reply));
    batch_handler_ = nullptr;
    if (report_time) callback_delay_meter_.RecordDelay(Clock::now(), *report_time);
  }
  if (finished_request) disposer_.Add(std::move(*finished_request));
}

void DaemonConnection::DeliverReplies() {
  if (!reads_.empty()) FinishReads();
  if (!unwritten_requests_.empty() || bulk_sends_.IsActive() || !gather_queue_.IsEmpty())
    WriteBacklog();
  // A handler that destroys the client reenters this function, which then finishes the batch.
  for (bool is_last_batch = false;;) {
    while (next_delivery_index_ < deliveries_.size()) RunNextHandler();
    if (is_last_batch) return;
    if (is_closed_) {
      AcceptSubmissions();
      EnqueueRefusals(SIZE_MAX);
    }
    const uint64_t unfinished_count = session_.GetRequestCount();
    request_count_ -= std::exchange(accepted_count_, unfinished_count) - unfinished_count;
    new_gather_count_.store(0, std::memory_order_relaxed);
    version_rewrite_expiry_ = session_.GetVersionRewriteExpiry();
    session_.TakeDeliveries(deliveries_);
    next_delivery_index_ = 0;
    UpdateTimer();
    is_last_batch = !is_closed_ || deliveries_.empty();
  }
}

}  // namespace coflow
