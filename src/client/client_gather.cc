// The methods of Client for gathers and services.
#include <bit>

#include "client/buffer.h"
#include "client/client_impl.h"
#include "client/service_update.h"

namespace coflow {
namespace {

// A nested gather leaves a tenth of its parent's remaining time for the parent's own reply.
constexpr int kParentReserveDivisor = 10;

// The content of Reply::packed_timing.
struct PackedTiming {
  ShardTiming timing;
  Duration latency;
};

// Runs the callbacks of one gather. They can run well after the session has decided, because the
// thread was descheduled or earlier callbacks were slow. So the observer has a view of its own, and
// reads the clock just before it reports an update. A concurrent notice can overlap HandleResults.
class GatherObserver {
 public:
  GatherObserver(const GatherRequest& request, ReplyCallback on_reply,
                 Callback<GatherUpdate> on_update)
      : view_(request),
        start_time_(request.deadline -
                    std::clamp(request.timeout, Duration::zero(), kMaxGatherTimeout)),
        on_reply_(std::move(on_reply)),
        on_update_(std::move(on_update)) {}

  // Any thread may set the flag, to stop the results that the session has already accepted.
  [[nodiscard]] std::shared_ptr<std::atomic<bool>> GetCancelFlag() const { return is_cancelled_; }

  void operator()(NodeReply reply) {
    if (HasEnded()) return;
    if (auto* progress = std::get_if<GatherProgress>(&reply)) {
      view_.RecordVersion(*progress);
      HandleResults(*progress);
      if (progress->update && !HasEnded()) HandleUpdate(*progress->update);
      return;
    }
    auto* error = std::get_if<Error>(&reply);
    // The only other reply is the at_risk of a standby thread.
    if (error == nullptr) return Report(view_.RaiseNotice(Clock::now()));
    has_failed_ = true;
    if (on_update_) on_update_(tl::unexpected(std::move(*error)));
  }

 private:
  [[nodiscard]] bool HasEnded() const { return has_failed_ || view_.HasEnded(); }

  // A callback that destroys the client ends the gather in the middle of this function.
  void HandleResults(GatherProgress& progress) {
    for (ShardResult& shard : progress.results) {
      // Its end delivers the due notices, so a long batch delays none.
      const StandbyNotifier::CallbackLock lock;
      // Callbacks for expired gathers would keep an overloaded thread from catching up.
      const Time now = on_reply_ ? Clock::now() : Time::min();
      if (HasEnded() || *is_cancelled_ || now >= view_.GetDeadline()) break;
      if (!view_.AcceptResult(shard) || !on_reply_) continue;
      Reply reply{.shard_index = shard.shard_index,
                  .host = shard.host,
                  .packed_timing = std::bit_cast<decltype(Reply::packed_timing)>(
                      PackedTiming{shard.timing, now - start_time_})};
      if (shard.result) {
        reply.payload = BufferConverter::MakeBuffer(std::move(*shard.result));
      } else {
        reply.error = std::move(shard.result.error());
      }
      on_reply_(std::move(reply));
    }
  }

  void HandleUpdate(const GatherUpdate& update) {
    const GatherUpdate cancelled{.status = Status::kMissed, .miss_reason = MissReason::kCancelled};
    Report(view_.ApplyUpdate(Clock::now(), *is_cancelled_ ? cancelled : update));
  }

  void Report(std::optional<GatherUpdate> update) const {
    if (update && on_update_) on_update_(std::move(*update));
  }

  GatherView view_;
  Time start_time_;
  ReplyCallback on_reply_;
  Callback<GatherUpdate> on_update_;
  std::shared_ptr<std::atomic<bool>> is_cancelled_ = std::make_shared<std::atomic<bool>>(false);
  bool has_failed_ = false;
};

// A callback or a handler would wait for itself.
bool CanWaitForHandlers() {
  return !EventDispatcher::IsInCallback() && !EventDispatcher::IsInBlockingTask();
}

// If this thread may wait, it returns once the node can read every answer.
void DrainServices(std::span<const std::shared_ptr<ServiceRunner>> runners, Time deadline) {
  for (const auto& runner : runners) runner->Retire(deadline);
  if (!CanWaitForHandlers()) return;
  for (const auto& runner : runners) runner->WaitUntilDrained(deadline);
}

Duration ComputeGatherTimeout(const GatherOptions& options, Time now) {
  if (options.parent == nullptr) return options.timeout;
  const Duration time_left = options.parent->GetDeadline() - now;
  // The gather of a parent without any time left misses; it is not refused.
  const Duration limit = std::max(time_left - time_left / kParentReserveDivisor, Duration(1));
  return options.timeout == Duration::zero() ? limit : std::min(options.timeout, limit);
}

// Leaves `requests` empty.
GatherRequest BuildGatherRequest(const GatherOptions& options, Time now) {
  const Duration timeout = ComputeGatherTimeout(options, now);
  // An invalid timeout is refused later, and must not overflow here.
  GatherRequest request{.service = options.service,
                        .service_owner_uid = options.service_owner_uid,
                        .id = options.id,
                        .deadline = now + std::clamp(timeout, Duration::zero(), kMaxGatherTimeout),
                        .timeout = timeout,
                        .weight = options.weight,
                        .min_reply_count = options.min_reply_count,
                        .expected_handler_time = options.expected_handler_time,
                        .required_reply_count = options.required_reply_count,
                        .preferred_hosts = options.preferred_hosts,
                        .version = options.version,
                        .reports_versions = true,
                        .reports_timings = true};
  if (options.shards.empty()) request.shard_ids = options.shard_ids;
  request.shards.reserve(options.shards.size());
  for (const std::vector<HostId>& replicas : options.shards) {
    request.shards.emplace_back(replicas.begin(), replicas.end());
  }
  return request;
}

}  // namespace

ReplyTiming Reply::GetTiming() const {
  const auto [timing, latency] = std::bit_cast<PackedTiming>(packed_timing);
  return timing.Expand(latency);
}

Result<GatherUpdate> Client::Gather(const GatherOptions& options, ReplyCallback on_reply) {
  return WaitForResult<GatherUpdate>([&](Callback<GatherUpdate> callback) {
    std::ignore = impl_->StartGather(
        options, SerializeCallback(std::move(on_reply)),
        [callback = std::move(callback)](Result<GatherUpdate> update) {
          if (!update || IsTerminal(update->status)) callback(std::move(update));
        },
        /*needs_notice=*/false);
  });
}

GatherHandle Client::GatherAsync(const GatherOptions& options, ReplyCallback on_reply,
                                 Callback<GatherUpdate> on_update) {
  return impl_->StartGather(options, SerializeCallback(std::move(on_reply)),
                            SerializeCallback(std::move(on_update)), /*needs_notice=*/true);
}

GatherHandle Client::Impl::StartGather(const GatherOptions& options, ReplyCallback on_reply,
                                       Callback<GatherUpdate> on_update, bool needs_notice,
                                       const std::string& tree_version) const {
  // A callback may destroy the client, `options` or the parent before this function returns.
  const std::shared_ptr<DaemonConnection> connection = this->connection;
  const auto parent = options.parent != nullptr ? std::optional(*options.parent) : std::nullopt;
  GatherRequest request = BuildGatherRequest(options, Clock::now());
  if (IsNamedVersion(tree_version)) request.tree_version = TreeVersion(tree_version);
  if (options.parent != nullptr) InheritPriority(ServiceRunner::GetCall(*options.parent), request);
  request.callback_delay = connection->GetCallbackDelayMeter().ReportDelay(
      Clock::now() - 3 * std::clamp(request.timeout, Duration::zero(), kMaxGatherTimeout));
  GatherObserver observer(request, std::move(on_reply), std::move(on_update));
  const RequestHeader no_parent;
  auto payloads = EncodeRequests(
      options, options.parent != nullptr ? ServiceRunner::GetHeader(*options.parent) : no_parent);
  if (!payloads) {
    connection->Reject(std::move(observer), std::move(payloads.error()));
    return {};
  }
  request.requests = std::move(*payloads);
  if (parent) ServiceRunner::RecordNestedGather(*parent, request, *connection);
  auto is_cancelled = observer.GetCancelFlag();
  const uint64_t request_id =
      connection->Submit(std::move(request), std::move(observer), needs_notice);
  const auto cancel = [weak_connection = std::weak_ptr(connection), request_id,
                       is_cancelled = std::move(is_cancelled)] {
    if (is_cancelled->exchange(true)) return;
    if (const auto owner = weak_connection.lock()) owner->Continue(request_id, StopRequest{});
  };
  if (parent) parent->AddCancelCallback(cancel);
  return GatherHandle(cancel);
}

Result<> Client::Serve(std::string service, ServiceHandler handler, ServeOptions options) {
  return WaitForResult<void>([&](Callback<> callback) {
    ServeAsync(std::move(service), std::move(handler), std::move(options), std::move(callback));
  });
}

void Client::ServeAsync(std::string service, ServiceHandler handler, ServeOptions options,
                        Callback<> on_result) {
  impl_->StartService({std::move(service), std::move(options)}, {.handler = std::move(handler)},
                      std::move(on_result));
}

std::shared_ptr<ServiceRunner> Client::Impl::StartService(ServeRequest request,
                                                          ServiceWorkers workers,
                                                          Callback<> on_result) {
  auto threads = Validate(request).and_then([&]() -> Result<ThreadReservation> {
    if (workers.on_ready) return nullptr;
    if (!workers.handler) return MakeError(ErrorCode::kInvalidArgument, "handler must not be null");
    return event_loop->ReserveThreads(request.options.thread_count);
  });
  auto runner = std::make_shared<ServiceRunner>(connection, std::move(workers), request.options,
                                                threads.value_or(nullptr), std::move(on_result));
  if (!threads) {
    connection->Reject(std::bind_front(&ServiceRunner::HandleReply, runner),
                       std::move(threads.error()));
    return runner;
  }
  const std::lock_guard lock(services_mutex);
  std::erase_if(services, [](const auto& entry) { return entry.second->HasEnded(); });
  services.emplace(request.service, runner);
  runner->Register(std::move(request));
  return runner;
}

Result<> Client::UpdateService(std::string_view service, ServiceUpdate update) {
  return WaitForResult<void>([&](Callback<> callback) {
    UpdateServiceAsync(service, std::move(update), std::move(callback));
  });
}

void Client::UpdateServiceAsync(std::string_view service, ServiceUpdate update,
                                Callback<> on_result) {
  if (impl_->connection->GetDispatcher().IsInherited())
    return on_result ? on_result(tl::unexpected(MakeForkError())) : void();
  auto runners = impl_->ListServices(service, update.current_version);
  std::erase_if(runners, [](const auto& runner) { return !runner->IsServing(); });
  UpdateRegistration(impl_->connection, runners, service, std::move(update), impl_->drain_timeout,
                     SerializeCallback(std::move(on_result)));
}

void Client::StopServing(std::string_view service, std::optional<Duration> timeout) {
  impl_->StopServices(service, std::nullopt, timeout);
}

void Client::StopServingVersion(std::string_view service, std::string_view version,
                                std::optional<Duration> timeout) {
  impl_->StopServices(service, version, timeout);
}

void Client::Impl::StopServices(std::string_view name, std::optional<std::string_view> version,
                                std::optional<Duration> timeout) {
  if (connection->GetDispatcher().IsInherited()) return;
  const auto runners = ListServices(name, version);
  DrainServices(runners, Clock::now() + std::clamp(timeout.value_or(drain_timeout),
                                                   Duration::zero(), kMaxTimeout));
  if (!CanWaitForHandlers()) return;
  for (const auto& runner : runners) runner->WaitForHandlers();
}

std::vector<std::shared_ptr<ServiceRunner>> Client::Impl::ListServices(
    std::optional<std::string_view> name, std::optional<std::string_view> version) {
  std::vector<std::shared_ptr<ServiceRunner>> runners;
  const std::lock_guard lock(services_mutex);
  auto [entry, end] =
      name ? services.equal_range(*name) : std::pair(services.begin(), services.end());
  for (; entry != end; ++entry) {
    if (!version || entry->second->GetVersion() == *version) runners.push_back(entry->second);
  }
  return runners;
}

void Client::Impl::CancelRequests() {
  if (connection->GetDispatcher().IsInherited()) return;
  for (const auto& runner : ListServices(std::nullopt)) runner->Retire(Time());
  connection->Close();
}

void Client::Impl::Close() {
  const auto runners = ListServices(std::nullopt);
  const Time drain_deadline = Clock::now() + (CanWaitForHandlers() ? drain_timeout : Duration());
  DrainServices(runners, drain_deadline);
  connection->Close();  // It ends the calls in which a handler may be blocked.
  if (CanWaitForHandlers()) {
    for (const auto& runner : runners) runner->WaitForHandlers();
  }
  if (local_node) local_node->Stop(drain_deadline);
}

}  // namespace coflow
