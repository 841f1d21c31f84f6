#include "runtime/daemon.h"

#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <csignal>

#include "base/descriptor_limit.h"
#include "runtime/log.h"
#include "runtime/process.h"

namespace coflow {
namespace {

enum Token : uint64_t { kLinkToken, kTaskToken, kSignalToken };

// Clients yield to the link and the timers after this long.
constexpr Duration kClientTimeSlice = std::chrono::microseconds(300);
constexpr Duration kShutdownTimeout = std::chrono::seconds(30);
constexpr int kTimerSlackNanoseconds = 1000;

bool HasToken(std::span<const epoll_event> events, uint64_t token) {
  return std::ranges::any_of(events,
                             [&](const epoll_event& event) { return event.data.u64 == token; });
}

}  // namespace

Daemon::~Daemon() {
  if (executor_) executor_->Stop();
}

Result<> Daemon::Start() {
  start_time_ = Clock::now();
  descriptor_limit_ = RaiseDescriptorLimit();
  for (const auto step : {&Daemon::OpenEventSources, &Daemon::LoadHost, &Daemon::OpenStorage,
                          &Daemon::OpenNetwork, &Daemon::StartMetrics, &Daemon::OpenClientSocket}) {
    if (auto result = (this->*step)(); !result) return result;
  }
  return {};
}

Result<> Daemon::OpenEventSources() {
  auto signals = OpenSignalDescriptor();
  if (!signals) return tl::unexpected(signals.error());
  signals_ = std::move(*signals);
  epoll_ = ipc::Descriptor(epoll_create1(EPOLL_CLOEXEC));
  epoll_event task_event{.events = EPOLLIN | EPOLLET, .data = {.u64 = kTaskToken}};
  epoll_event signal_event{.events = EPOLLIN, .data = {.u64 = kSignalToken}};
  if (!epoll_.IsOpen() ||
      epoll_ctl(epoll_.Get(), EPOLL_CTL_ADD, tasks_.GetDescriptor(), &task_event) != 0 ||
      epoll_ctl(epoll_.Get(), EPOLL_CTL_ADD, signals_.Get(), &signal_event) != 0) {
    return ipc::MakeSystemError(errno, "cannot create the event loop");
  }
  return GenerateBootId().map([this](BootId boot_id) { boot_id_ = boot_id; });
}

Result<> Daemon::LoadHost() {
  auto config = LoadClusterConfig(options_.cluster_file);
  if (!config) return tl::unexpected(config.error());
  config_ = std::move(*config);
  auto host = config_.FindHostId(options_.host).and_then([this](HostId id) {
    return config_.GetEffectiveHost(id);
  });
  if (!host) return tl::unexpected(host.error());
  host_ = std::move(*host);
  if (options_.data_directory.empty()) options_.data_directory = host_.data_directory;
  if (options_.socket_path.empty()) options_.socket_path = host_.socket_path;
  std::error_code error;
  options_.data_directory = std::filesystem::absolute(options_.data_directory, error);
  if (error) return ipc::MakeSystemError(error.value(), "cannot resolve data_directory");
  return {};
}

Result<> Daemon::OpenStorage() {
  auto file_system = OpenDataDirectory(options_.data_directory, config_, host_);
  if (!file_system) return tl::unexpected(file_system.error());
  file_system_ = *file_system;
  if (config_.shaping.enabled) {
    disk_faults_ = std::make_shared<DiskFaults>();
    file_system = InjectDiskFaults(std::move(*file_system), disk_faults_);
  }
  // Clients learn the boot id, and must not be able to predict the log's checksums.
  const auto seed = GenerateBootId();
  if (!seed) return tl::unexpected(seed.error());
  executor_.emplace([this] { tasks_.Wake(); });
  auto store = OpenStore(*file_system, *executor_,
                         {.recovery_thread_count = kRecoveryThreadCount, .seed = *seed});
  if (!store) return tl::unexpected(store.error());
  store_ = std::move(*store);
  if (options_.stamp_log.empty()) return {};
  return StampLogWriter::Open(options_.stamp_log).map([this](std::unique_ptr<StampLogWriter> log) {
    stamp_log_ = std::move(log);
  });
}

Result<> Daemon::OpenNetwork() {
  auto link_options = BuildLinkOptions(config_, host_.id, boot_id_, [](std::string_view message) {
    LogEvent(spdlog::level::warn, "link", message);
  });
  if (!link_options) return tl::unexpected(link_options.error());
  prober_.Configure(*link_options);
  auto link = OpenLink(std::move(*link_options));
  if (!link) return tl::unexpected(link.error());
  link_ = std::move(*link);
  if (auto attached = link_->Attach(epoll_.Get(), kLinkToken); !attached) return attached;

  auto node_options = BuildNodeOptions(config_, host_.id);
  if (!node_options) return tl::unexpected(node_options.error());
  node_options->boot_id = boot_id_;
  node_options->clock_id = ComputeClockId(boot_id_);
  node_options->socket_buffer_bytes = link_->GetReceiveCapacity();
  policy_ = CreateDeadlinePolicy();
  now_ = Clock::now();
  node_.emplace(std::move(*node_options), static_cast<Environment&>(*this), *store_, *policy_,
                now_);
  return {};
}

Result<> Daemon::OpenClientSocket() {
  auto listener = Listener::Open(options_.socket_path);
  if (!listener) return tl::unexpected(listener.error());
  // A connection can hold several descriptors, and the store needs its share.
  ClientServerOptions options{.host = host_.id, .boot_id = boot_id_, .executor = &*executor_};
  options.max_connection_count = std::min(options.max_connection_count, descriptor_limit_ / 4);
  options.max_payload_descriptor_count =
      std::min(options.max_payload_descriptor_count, descriptor_limit_ / 4);
  clients_.emplace(options, std::move(*listener), epoll_.Get(),
                   static_cast<RequestHandler&>(*this));
  return {};
}

Result<> Daemon::Run() {
  prctl(PR_SET_TIMERSLACK, kTimerSlackNanoseconds);
  LogEvent(spdlog::level::info, "started",
           fmt::format("coflowd {} is host {} (id {}) at {}, boot id {:016x}, socket {}",
                       COFLOWD_VERSION, host_.name, host_.id,
                       FormatAddress(link_->GetBoundAddress()), boot_id_, options_.socket_path));
  NotifyServiceManager("READY=1");
  for (Time timeout = RunIteration({}); stop_signal_count_ == 0;) {
    const auto events = WaitForEvents(timeout);
    if (!events) return tl::unexpected(events.error());
    timeout = RunIteration(*events);
  }
  return ShutDown();
}

Result<std::span<const epoll_event>> Daemon::WaitForEvents(Time timeout) {
  Duration delay{};
  if (timeout != kNever) delay = std::max(timeout - Clock::now(), Duration::zero());
  // The kernel adds a slack of 0.1% of the delay (0.5% if niced), so a long wait ends early.
  if (delay > std::chrono::milliseconds(50)) delay -= delay / 128;
  const timespec limit = ipc::MakeTimespec(delay);
  const int event_count = epoll_pwait2(epoll_.Get(), events_.data(), events_.size(),
                                       timeout == kNever ? nullptr : &limit, nullptr);
  if (event_count < 0 && errno != EINTR) {
    return ipc::MakeSystemError(errno, "epoll_pwait2 (Linux 5.11 or later)");
  }
  ++wakeup_count_;
  return std::span(events_).first(std::max(event_count, 0));
}

Time Daemon::RunIteration(std::span<const epoll_event> events) {
  now_ = Clock::now();
  link_->Receive(now_, HasToken(events, kLinkToken), [this](const ReceivedDatagram& datagram) {
    if (Prober::IsProbe(datagram.plaintext)) return prober_.HandleDatagram(*link_, datagram);
    // The time must not precede the datagram's departure, or the time_left in a lead's answer would
    // put a watcher's deadline too late. This thread can be descheduled within a batch.
    now_ = Clock::now();
    node_->HandleDatagram(now_, {datagram.peer, datagram.boot_id, datagram.sequence},
                          datagram.plaintext);
  });
  ServeClients(events);
  if (HasToken(events, kTaskToken)) {
    executor_->RunCompletions();
    store_health_.LogChanges(*store_);
    tasks_.RunTasks();
  }
  if (HasToken(events, kSignalToken)) HandleSignals();

  now_ = Clock::now();
  const Time node_timeout = node_->Poll(now_);
  const Time link_timeout = link_->Flush(Clock::now());
  const size_t connection_count = clients_->GetConnectionCount();
  const Time client_timeout = clients_->Flush();
  // A disconnection is an input, which a Poll must follow.
  if (clients_->GetConnectionCount() != connection_count) return now_;
  return std::min({node_timeout, link_timeout, client_timeout});
}

// Skipped clients stay ready, and the first one rotates, so none starves.
void Daemon::ServeClients(std::span<const epoll_event> events) {
  std::optional<Time> slice_end;
  for (size_t index = 0; index < events.size(); ++index) {
    const epoll_event& event = events[(index + wakeup_count_) % events.size()];
    if (event.data.u64 < ClientServer::kFirstToken) continue;
    const Time now = Clock::now();
    if (!slice_end) slice_end = now + kClientTimeSlice;
    if (now > *slice_end) return;
    clients_->HandleEvent(event.data.u64, event.events);
  }
}

void Daemon::HandleSignals() {
  signalfd_siginfo signal{};
  while (read(signals_.Get(), &signal, sizeof signal) == sizeof signal) {
    if (signal.ssi_signo != SIGHUP) {
      ++stop_signal_count_;
    } else if (stop_signal_count_ == 0) {
      RequestReload(std::nullopt);
    }
  }
}

Result<> Daemon::ShutDown() {
  NotifyServiceManager("STOPPING=1");
  clients_.reset();  // They repeat their requests to the next incarnation.
  node_->PrepareShutdown(Clock::now());
  link_->Flush(Clock::now());

  const LogSequence sequence = store_->GetAppendedSequence();
  const Time deadline = Clock::now() + kShutdownTimeout;
  while (store_->GetDurableSequence() < sequence) {
    if (Clock::now() >= deadline || stop_signal_count_ > 1) {
      const auto cause = store_->GetWriteError();
      return MakeError(ErrorCode::kDataLoss, "stopped with {} bytes of the log unsynced: {}",
                       store_->GetUnsyncedBytes(),
                       cause ? cause->message : "timeout or second signal");
    }
    const auto events = WaitForEvents(deadline);
    if (!events) return tl::unexpected(events.error());
    // Datagrams are discarded, so that the log stops growing. Peers repeat them.
    link_->Receive(Clock::now(), HasToken(*events, kLinkToken), [](const ReceivedDatagram&) {});
    executor_->RunCompletions();
    HandleSignals();
  }
  return {};
}

void Daemon::HandleRequest(RequestHandle handle, uint32_t uid, ClientRequest request) {
  // The spec can be newer than the start of the iteration.
  now_ = Clock::now();
  node_->HandleRequest(now_, handle, uid, std::move(request));
}

void Daemon::SendReply(RequestHandle handle, NodeReply reply) {
  if (clients_) clients_->SendReply(handle, std::move(reply));
}

void Daemon::LogStamp(Time time, const Stamp& stamp) {
  if (!stamp_log_) return;
  if (const auto appended = stamp_log_->Append(time, stamp); !appended) {
    LogEvent(spdlog::level::err, "stamp_log_stopped", appended.error().message);
    stamp_log_.reset();
  }
}

void Daemon::LogWarning(std::string_view message) {
  LogEvent(spdlog::level::warn, "protocol", message);
}

}  // namespace coflow
