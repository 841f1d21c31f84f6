#include "runtime/node_runtime.h"

#include <poll.h>
#include <unistd.h>

#include <thread>

#include "client/session.h"
#include "config/key_file.h"
#include "core/user_counts.h"
#include "ipc/registration_locks.h"
#include "runtime/log.h"
#include "runtime/process.h"
#include "store/directory_id.h"

namespace coflow {
namespace {

enum Token : uint64_t {
  kLinkToken = NodeRuntime::kDriverToken + 1,
  kTaskToken = kLinkToken + Link::kTokenCount,
  kTimerToken
};

// Those of the link and of the tasks.
const auto kAllOwnEvents = [] {
  std::array<epoll_event, kTimerToken - kLinkToken> events{};
  for (uint64_t token = kLinkToken; epoll_event & event : events)
    event = {EPOLLIN, {.u64 = token++}};
  return events;
}();

constexpr Duration kShutdownTimeout = std::chrono::seconds(30);
constexpr Duration kStalledJobTimeout = std::chrono::seconds(5);
constexpr Duration kDiskCheckInterval = std::chrono::seconds(1);
constexpr Duration kShutdownFlushTimeout = std::chrono::milliseconds(20);
constexpr int kShutdownPollMilliseconds = 1000;
// The end of a stop's time is left to the gathers that started while it waited for others.
constexpr Duration kMaxFinalGatherTime = std::chrono::milliseconds(500);
constexpr int kStopTimePerFinalGatherTime = 10;
// New gathers are deferred for this long while a client does not read its replies.
constexpr Duration kUnreadReplyTimeout = std::chrono::milliseconds(100);
// One paused client stays within a user's limit, whatever the quota.
constexpr uint64_t kMinUserUnreadBytes = 4 * kMaxReplyBytes;

// An empty path stays empty.
template <typename Path>
Result<> MakeAbsolute(Path& path) {
  if (path.empty()) return {};
  std::error_code error;
  const std::filesystem::path absolute_path = std::filesystem::absolute(path, error);
  if (error) return ipc::MakeSystemError(error.value(), "cannot resolve " + std::string(path));
  path = absolute_path;
  return {};
}

}  // namespace

NodeRuntime::~NodeRuntime() {
  if (executor_) executor_->Stop(kStalledJobTimeout);
}

Result<> NodeRuntime::Start() {
  start_time_ = Clock::now();
  for (const auto step :
       {&NodeRuntime::OpenEventSources, &NodeRuntime::LoadHost, &NodeRuntime::OpenStorage,
        &NodeRuntime::OpenStampLog, &NodeRuntime::OpenNetwork, &NodeRuntime::StartMetrics,
        &NodeRuntime::OpenClientSocket}) {
    if (auto result = (this->*step)(); !result) return result;
  }
  if (options_.is_embedded) return {};
  LogEvent(spdlog::level::info, "started",
           fmt::format("coflowd {} is host {} (id {}) at {}, boot id {:016x}, socket {}",
                       COFLOWD_VERSION, host_.name, host_.id,
                       FormatAddress(link_->GetBoundAddress()), boot_id_, options_.socket_path));
  return {};
}

Result<> NodeRuntime::OpenEventSources() {
  epoll_event task_event{.events = EPOLLIN | EPOLLET, .data = {.u64 = kTaskToken}};
  epoll_event timer_event{.events = EPOLLIN | EPOLLET, .data = {.u64 = kTimerToken}};
  if (epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, tasks_.GetDescriptor(), &task_event) != 0 ||
      epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, timer_.GetDescriptor(), &timer_event) != 0) {
    return ipc::MakeSystemError(errno, "cannot create the event loop");
  }
  return GenerateBootId().map([this](BootId boot_id) { boot_id_ = boot_id; });
}

// An edge-triggered descriptor that has ever been signalled is ready in its new set.
void NodeRuntime::MoveEventSources(int from_descriptor, int to_descriptor) {
  const auto move_descriptor = [&](int descriptor, uint32_t events, uint64_t token) {
    epoll_event event{.events = events, .data = {.u64 = token}};
    if (epoll_ctl(to_descriptor, EPOLL_CTL_ADD, descriptor, &event) == 0)
      epoll_ctl(from_descriptor, EPOLL_CTL_DEL, descriptor, nullptr);
  };
  move_descriptor(tasks_.GetDescriptor(), EPOLLIN | EPOLLET, kTaskToken);
  move_descriptor(timer_.GetDescriptor(), EPOLLIN | EPOLLET, kTimerToken);
  for (uint64_t token = kLinkToken; const int descriptor : link_->ListDescriptors())
    move_descriptor(descriptor, EPOLLIN, token++);
}

Result<> NodeRuntime::LoadHost() {
  if (options_.join) return JoinThroughSeed();
  // A job can change its working directory before a reload.
  if (auto resolved = MakeAbsolute(options_.cluster_file); !resolved) return resolved;
  auto config = LoadClusterConfig(options_.cluster_file);
  if (!config) return tl::unexpected(config.error());
  config_ = std::move(*config);
  auto host = config_.FindHostId(options_.host).and_then([this](HostId id) {
    return config_.GetEffectiveHost(id);
  });
  if (!host) return tl::unexpected(host.error());
  host_ = std::move(*host);
  labels_digest_ = ComputeLabelsDigest(config_);
  if (!options_.is_embedded) {
    if (options_.data_directory.empty()) options_.data_directory = host_.data_directory;
    if (options_.socket_path.empty()) options_.socket_path = host_.socket_path;
  }
  return MakeAbsolute(options_.data_directory);
}

Result<> NodeRuntime::OpenStorage() {
  executor_.emplace([this] { tasks_.Wake(); });
  if (options_.data_directory.empty()) return {};
  const Result<Keyring> keyring = LoadKeyFile(config_.GetKeyFilePath());
  if (!keyring) return tl::unexpected(keyring.error());
  auto file_system = OpenDataDirectory(options_.data_directory, host_, *keyring);
  if (!file_system) return tl::unexpected(file_system.error());
  file_system_ = *file_system;
  detects_restores_ = file_system_->GetInodeIdentity(".").value_or(InodeIdentity{}).generation != 0;
  if (config_.shaping.enabled) {
    disk_faults_ = std::make_shared<DiskFaults>();
    file_system = InjectDiskFaults(std::move(*file_system), disk_faults_);
  }
  // Clients learn the boot id, and must not be able to predict the log's checksums.
  const auto seed = GenerateBootId();
  if (!seed) return tl::unexpected(seed.error());
  const auto new_directory_id = GenerateBootId();
  if (!new_directory_id) return tl::unexpected(new_directory_id.error());
  auto store = OpenStore(
      *file_system, *executor_,
      {.max_segment_bytes = ChooseSegmentSize(options_.data_directory),
       .recovery_thread_count = kRecoveryThreadCount,
       .seed = *seed,
       .new_directory_id = *new_directory_id,
       .host_id = host_.id,
       .check_record = std::bind_front(CheckRecordHost, options_.data_directory, host_.id)});
  if (!store) return tl::unexpected(store.error());
  store_ = std::move(*store);
  if (const auto warning = store_->GetRecoveryWarning())
    LogEvent(spdlog::level::warn, "store", *warning);
  if (store_->GetLogOrigin().directory == DirectoryOrigin::kReplaced) {
    LogEvent(spdlog::level::warn, "directory_replaced",
             fmt::format("data directory {} has been copied or restored, or its {} is missing. It "
                         "has the new id {:016x}, and catches up with the other hosts",
                         options_.data_directory, kDirectoryIdFileName, store_->GetDirectoryId()));
  }
  RecordDirectoryOwner(*file_system_, host_, *keyring);
  return {};
}

Result<> NodeRuntime::OpenStampLog() {
  if (options_.stamp_log.empty()) return {};
  return StampLogWriter::Open(options_.stamp_log).map([this](std::unique_ptr<StampLogWriter> log) {
    stamp_log_ = std::move(log);
  });
}

Result<> NodeRuntime::OpenNetwork() {
  auto link_options = BuildLinkOptions(config_, host_.id, boot_id_, [](std::string_view message) {
    LogEvent(spdlog::level::warn, "link", message);
  });
  if (!link_options) return tl::unexpected(link_options.error());
  prober_.Configure(*link_options);
  link_options->prefetch_peer = [this](HostId peer) { node_->PrefetchPeer(peer); };
  auto link = OpenLink(std::move(*link_options));
  if (!link) return tl::unexpected(link.error());
  link_ = std::move(*link);
  if (auto attached = link_->Attach(epoll_descriptor_, kLinkToken); !attached) return attached;
  PrepareJoinResponses();
  policy_ = CreateDeadlinePolicy();
  return StartNode();
}

Result<> NodeRuntime::StartNode() {
  auto node_options = BuildNodeOptions(config_, host_.id);
  if (!node_options) return tl::unexpected(node_options.error());
  node_options->boot_id = boot_id_;
  if (store_) node_options->directory_id = store_->GetDirectoryId();
  node_options->clock_id = ComputeClockId(boot_id_);
  node_options->start_unix_seconds =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::seconds(1);
  node_options->socket_buffer_bytes = link_->GetReceiveCapacity();
  now_ = Clock::now();
  node_.emplace(std::move(*node_options), static_cast<Environment&>(*this), store_.get(), *policy_,
                now_);
  if (!options_.socket_path.empty()) CheckRenewals();
  if (const auto seed = std::exchange(first_seed_, std::nullopt)) ReportSeed(*seed);
  if (auto failure = store_ ? store_->GetDiskFailure() : std::nullopt)
    return tl::unexpected(std::move(*failure));
  return {};
}

// A client takes new locks only for this incarnation, so the checks end with the last old one.
void NodeRuntime::CheckRenewals() {
  constexpr Duration kRenewalCheckInterval = std::chrono::milliseconds(20);
  const PendingRenewals renewals = ipc::FindPendingRenewals(options_.socket_path, boot_id_);
  renewal_check_time_ = renewals == PendingRenewals::kNone ? kNever : now_ + kRenewalCheckInterval;
  has_only_messages_ = false;
  node_->SetPendingRenewals(now_, renewals);
}

Result<> NodeRuntime::OpenClientSocket() {
  Result<std::unique_ptr<Listener>> listener;
  if (!options_.socket_path.empty()) listener = Listener::Open(options_.socket_path);
  if (!listener) return tl::unexpected(listener.error());
  // A connection can hold several descriptors, and the store needs its share.
  const auto descriptor_limit = static_cast<size_t>(sysconf(_SC_OPEN_MAX));
  ClientServerOptions options{.host = host_.id, .boot_id = boot_id_, .executor = &*executor_};
  options.max_connection_count = std::min(options.max_connection_count, descriptor_limit / 4);
  options.max_channel_count = std::min(options.max_channel_count, descriptor_limit / 32);
  options.max_payload_descriptor_count =
      std::min(options.max_payload_descriptor_count, descriptor_limit / 4);
  // The node can pass all the calls that it holds to one client before that reads the first.
  const auto node_options = BuildNodeOptions(config_, host_.id);
  if (!node_options) return tl::unexpected(node_options.error());
  const uint64_t call_bytes = std::min(node_options->memory_quota_bytes, UINT64_MAX / 2);
  options.disconnect_bytes += call_bytes;
  options.max_gather_reply_bytes += call_bytes;
  // Reassembly can take the other half.
  options.max_user_unread_bytes =
      std::max(GetUserLimit(*node_options, call_bytes / 2), kMinUserUnreadBytes);
  options.max_total_unread_bytes = 4 * std::min(options.max_user_unread_bytes, UINT64_MAX / 4);
  options.slow_client_bytes =
      std::min(options.slow_client_bytes, options.max_user_unread_bytes / 3 * 2);
  clients_.emplace(options, std::move(*listener), epoll_descriptor_,
                   static_cast<RequestHandler&>(*this));
  return {};
}

void NodeRuntime::ConnectLocalClient(ipc::Descriptor socket) {
  local_uid_ = geteuid();
  DisconnectLocalClient();
  local_replies_.clear();
  clients_->AddConnection(std::move(socket));
  tasks_.Wake();
}

bool NodeRuntime::HasToken(std::span<const epoll_event> events, uint64_t token) {
  return std::ranges::any_of(events,
                             [&](const epoll_event& event) { return event.data.u64 == token; });
}

void NodeRuntime::ListHotState(CacheLineList& list) const {
  list.AddRange(this, sizeof(void*));
  list.AddMembers(now_, stop_phase_);
  list.AddMembers(node_, clients_);
  list.AddObjects(local_uid_, timer_, store_, disk_check_time_, link_, stamp_log_,
                  reserved_datagram_);
  list.AddVectors(local_replies_);
  link_->ListHotState(list);
  node_->ListHotState(list);
}

void NodeRuntime::RunIteration(std::span<const epoll_event> events) {
  ++wakeup_count_;
  const Time start_time = Clock::now();
  now_ = start_time;
  if (!events.empty()) timer_.NoteWakeUp(start_time);
  if (HasToken(events, kTimerToken)) has_only_messages_ = false;
  socket_delay_ = {};
  // A full buffer has only some of the ready descriptors, and the rest take turns with the clients.
  const std::span own_events = events.size() < kEventBufferSize ? events : kAllOwnEvents;
  link_->Receive(now_, now_ + kTimeSlice, own_events, [this](const ReceivedDatagram& datagram) {
    // The time must not precede the datagram's departure, or the time_left in a
    // lead's answer would put a watcher's deadline too late. This thread can be
    // descheduled within a batch.
    now_ = Clock::now();
    // The first datagram has waited longest.
    if (socket_delay_ == Duration::zero()) lateness_.RecordEvent(datagram.arrival, now_);
    if (datagram.peer == kUnknownHost) return HandleJoinRequest(datagram);
    if (datagram.is_join_response) return HandleJoinResponse(datagram);
    const DatagramOrigin origin{datagram.peer, datagram.boot_id, datagram.sequence,
                                datagram.datagram_count};
    if (Prober::IsProbe(datagram.plaintext)) {
      has_only_messages_ = false;
      if (node_->AcceptDatagram(now_, origin))
        prober_.HandleDatagram(
            *link_, datagram, [this](HostAction action) { return TakeRemoteAction(action); },
            [this](const ServiceQuery& query) { return TakeServiceSnapshot(query); });
      return;
    }
    if (stamp_log_) stamp_decoder_.DecodeReceived(now_, datagram.dscp, datagram.plaintext);
    socket_delay_ = now_ - datagram.arrival;
    node_->NoteSocketDelay(now_, std::max(now_ - datagram.arrival, Duration::zero()));
    node_->HandleDatagram(
        now_, origin, datagram.plaintext,
        datagram.verified_reply != nullptr ? std::move(*datagram.verified_reply) : nullptr);
  });
  ServeClients(events);
  if (HasToken(own_events, kTaskToken)) {
    has_only_messages_ = false;
    executor_->RunCompletions();
    if (store_) store_health_.LogChanges(*store_);
    tasks_.RunTasks();
  }

  now_ = Clock::now();
  if (now_ >= renewal_check_time_) CheckRenewals();
  outcome_history_.AddTimerLateness(node_timeout_, now_);
  lateness_.RecordEvent(node_timeout_, now_);
  node_timeout_ =
      std::exchange(has_only_messages_, true) ? node_->PollAfterMessages(now_) : node_->Poll(now_);
  const Time link_timeout = link_->Flush(Clock::now());
  const size_t connection_count = clients_->GetConnectionCount();
  const Time client_timeout = clients_->Flush();
  const Time end_time = Clock::now();
  const Duration busy_time = end_time - start_time;
  node_->NoteBusyTime(busy_time + link_->TakeExcessBusyTime(busy_time));
  iterations_.RecordIteration(busy_time);
  const Time timeout = std::min({node_timeout_, link_timeout, client_timeout, AdvanceStopPhase(),
                                 CheckDisk(), CheckSeeds(), renewal_check_time_});
  // A disconnection is an input, which a Poll must follow.
  if (timeout <= end_time || clients_->GetConnectionCount() != connection_count)
    return tasks_.Wake();
  timer_.SetTimeout(end_time, timeout);
}

// A host on which others depend gets their heartbeats, so an idle one needs no timer for this.
Time NodeRuntime::CheckDisk() {
  if (!store_) return kNever;
  if (now_ >= disk_check_time_) {
    disk_check_time_ = now_ + kDiskCheckInterval;
    store_health_.LogChanges(*store_);
    LogRecoveryNeed();
    store_->StartDiskCheck();
    has_only_messages_ = false;
    return disk_check_time_;
  }
  const bool is_suspect = store_->GetStallTime() > Duration::zero() || GetStoreProblem();
  return is_suspect ? disk_check_time_ : kNever;
}

void NodeRuntime::LogRecoveryNeed() {
  const HistoryStatus status = node_->GetHistoryStatus();
  const bool needs_recovery =
      status.state == HistoryState::kNeedsRecovery || status.state == HistoryState::kConflicting;
  if (needs_recovery && !std::exchange(has_logged_recovery_need_, true))
    LogEvent(spdlog::level::warn, "needs_recovery", status.message);
  if (status.state == HistoryState::kReady && std::exchange(has_logged_recovery_need_, false))
    LogEvent(spdlog::level::warn, "quorum_restored", "this host serves stored coflows again");
}

// Skipped clients stay ready, and the first one rotates, so none starves. Each user is served once
// in any case, so that one with many connections does not take the others' turns.
void NodeRuntime::ServeClients(std::span<const epoll_event> events) {
  std::optional<Time> slice_end;
  for (size_t index = 0; index < events.size(); ++index) {
    const epoll_event& event = events[(index + wakeup_count_) % events.size()];
    if (event.data.u64 < ClientServer::kFirstToken) continue;
    const Time now = Clock::now();
    if (!slice_end) slice_end = now + kTimeSlice;
    if (!clients_->TakeUserTurn(event.data.u64, wakeup_count_) && now > *slice_end) {
      clients_->DeferEvent(event.data.u64);
      continue;
    }
    clients_->HandleEvent(event.data.u64, event.events, IsNetworkBehind(), *slice_end);
  }
}

void NodeRuntime::StartStopping(Time deadline) {
  stop_phase_ = StopPhase::kFinishingCalls;
  stop_deadline_ = deadline;
  const Duration stop_time = std::max(deadline - Clock::now(), Duration::zero());
  stop_midpoint_ = deadline - stop_time / 2;
  call_deadline_ =
      deadline - std::min(stop_time / kStopTimePerFinalGatherTime, kMaxFinalGatherTime);
  node_->RefuseNewCalls();
  has_only_messages_ = false;
  tasks_.Wake();
}

Time NodeRuntime::AdvanceStopPhase() {
  if (stop_phase_ == StopPhase::kRunning || stop_phase_ == StopPhase::kDrained) return kNever;
  const bool has_replies = clients_->HasUnwrittenReplies();
  const bool has_gathers = node_->GetLatestGatherDeadline().has_value();
  const bool can_wait = now_ < call_deadline_;
  if (stop_phase_ == StopPhase::kFinishingCalls) {
    const bool has_slow_client = has_replies && reply_deadline_ != kNever;
    if (can_wait && (node_->HasUnfinishedCalls() || has_slow_client)) return call_deadline_;
    stop_phase_ = StopPhase::kFinishingGathers;
    reply_deadline_ = kNever;
  }
  reply_deadline_ = has_gathers ? kNever : std::min(reply_deadline_, now_ + kUnreadReplyTimeout);
  if (now_ < stop_deadline_ && (has_gathers || (has_replies && now_ < reply_deadline_)))
    return std::min(stop_deadline_, reply_deadline_);
  if (!has_replies || !can_wait) {
    stop_phase_ = StopPhase::kDrained;
    return kNever;
  }
  // The other clients must not wait for one that is slow or suspended.
  stop_phase_ = StopPhase::kFinishingCalls;
  for (DeferredGather& gather : std::exchange(deferred_gathers_, {}))
    HandleRequest(gather.handle, gather.uid, std::move(gather.request));
  return now_;
}

Result<> NodeRuntime::ShutDown(int abort_descriptor) {
  clients_->AnnounceRestart();
  clients_.reset();  // They repeat their requests to the next incarnation.
  node_->PrepareShutdown(Clock::now());
  // A shaped link holds datagrams for their time on the wire.
  const Time flush_deadline = Clock::now() + kShutdownFlushTimeout;
  for (Time now = Clock::now(); now < flush_deadline; now = Clock::now()) {
    const Time flush_time = link_->Flush(now);
    if (flush_time <= now || flush_time > flush_deadline) break;
    std::this_thread::sleep_for(flush_time - now);
  }

  if (options_.data_directory.empty()) return {};
  const LogSequence sequence = store_->GetAppendedSequence();
  if (!WaitForStore([&] { return store_->GetDurableSequence() >= sequence; }, kShutdownTimeout,
                    abort_descriptor)) {
    const auto cause = store_->GetWriteError();
    return MakeError(ErrorCode::kDataLoss, "stopped with {} bytes of the log unsynced: {}",
                     store_->GetUnsyncedBytes(),
                     cause ? cause->message : "timeout or second signal");
  }
  // Only `coflow adopt` needs the record, so its failure is not that of the stop.
  const auto recorded = std::make_shared<std::optional<Result<>>>();
  store_->RecordCleanStop([recorded](Result<> result) { *recorded = std::move(result); });
  WaitForStore([&] { return recorded->has_value(); }, kStalledJobTimeout, abort_descriptor);
  const Result<> result =
      recorded->value_or(MakeError(ErrorCode::kUnavailable, "timeout or second signal"));
  if (!result) {
    LogEvent(spdlog::level::warn, "store",
             "cannot record the clean stop, which `coflow adopt` needs: " + result.error().message);
  }
  return {};
}

bool NodeRuntime::WaitForStore(const std::function<bool()>& is_done, Duration timeout,
                               int abort_descriptor) {
  std::array descriptors{pollfd{abort_descriptor, POLLIN}, pollfd{tasks_.GetDescriptor(), POLLIN}};
  const Time deadline = Clock::now() + timeout;
  while (!is_done()) {
    if (Clock::now() >= deadline || descriptors[0].revents != 0) return false;
    poll(descriptors.data(), descriptors.size(), kShutdownPollMilliseconds);
    ipc::ClearEvent(tasks_.GetDescriptor());
    executor_->RunCompletions();
  }
  return true;
}

bool NodeRuntime::ShouldDefer(const GatherRequest& gather) {
  if (stop_phase_ == StopPhase::kRunning) return false;
  // The exit would end the gather, so it runs on the side of it that leaves it more time.
  const bool has_more_time_later = gather.deadline - stop_deadline_ > stop_deadline_ - now_;
  if (stop_phase_ != StopPhase::kFinishingCalls)
    return (has_more_time_later && now_ >= stop_midpoint_) ||
           gather.deadline >= node_->GetLatestGatherDeadline();
  // A call can be waiting for the gather, even without naming itself as the parent.
  return has_more_time_later && reply_deadline_ != kNever && !node_->HasUnfinishedCalls();
}

// The flows of further Reads would keep the notice of the restart from their client. A Release
// must not overtake such a Read.
bool NodeRuntime::ShouldLeaveUnanswered(ClientId client, const ClientRequest& request) {
  if (stop_phase_ == StopPhase::kRunning || client == kLocalClientId) return false;
  const bool is_read = std::holds_alternative<ReadRequest>(request);
  if (is_read && (reply_deadline_ != kNever || now_ >= stop_midpoint_) &&
      (stop_phase_ != StopPhase::kFinishingCalls || !node_->HasUnfinishedCalls())) {
    clients_with_deferred_reads_.insert(client);
  }
  return (is_read || std::holds_alternative<ReleaseRequest>(request)) &&
         clients_with_deferred_reads_.contains(client);
}

void NodeRuntime::HandleRequest(RequestHandle handle, uint32_t uid, ClientRequest request) {
  if (const auto* gather = std::get_if<GatherRequest>(&request);
      gather != nullptr && ShouldDefer(*gather)) {
    return deferred_gathers_.push_back({handle, uid, std::move(request)});
  }
  if (ShouldLeaveUnanswered(handle.client, request)) return;
  if (std::holds_alternative<StopRequest>(request))
    std::erase_if(deferred_gathers_, [&](const auto& gather) { return gather.handle == handle; });
  // The spec can be newer than the start of the iteration.
  now_ = Clock::now();
  node_->HandleRequest(now_, handle, uid, std::move(request));
}

void NodeRuntime::HandleDisconnect(ClientId client) {
  std::erase_if(deferred_gathers_,
                [&](const auto& gather) { return gather.handle.client == client; });
  node_->HandleDisconnect(client);
}

void NodeRuntime::SendReply(RequestHandle handle, NodeReply reply) {
  if (handle.client == kLocalClientId) {
    local_replies_.push_back({handle.request_id, std::move(reply)});
  } else if (clients_) {
    clients_->SendReply(handle, std::move(reply));
  }
}

void NodeRuntime::LogStamp(Time time, const Stamp& stamp) {
  if (!stamp_log_) return;
  if (const auto appended = stamp_log_->Append(time, stamp); !appended) {
    LogEvent(spdlog::level::err, "stamp_log_stopped", appended.error().message);
    stamp_log_.reset();
  }
}

void NodeRuntime::ReportDiskFailure(const Error& cause) {
  store_->MarkDiskFailed(cause);
  tasks_.Wake();
}

void NodeRuntime::SetReadFailure(const std::optional<Error>& cause) {
  store_->SetReadFailure(cause);
}

void NodeRuntime::LogWarning(std::string_view message) {
  LogEvent(spdlog::level::warn, "protocol", message);
}

}  // namespace coflow
