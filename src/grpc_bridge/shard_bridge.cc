#include "grpc_bridge/shard_bridge.h"

#include <absl/strings/escaping.h>

#include <future>

#include "base/error.h"
#include "base/gather_requests.h"
#include "client/service_runner.h"
#include "grpc_bridge/call_metadata.h"
#include "runtime/log.h"

namespace coflow {
namespace {

constexpr size_t kMaxUnconfirmedUpdateCount = 1024;
constexpr auto kRegistrationPollInterval = std::chrono::milliseconds(20);

Result<> AddCallMetadata(const Request& request, Metadata& metadata) {
  for (const auto& [key, value] : request.GetMetadata()) {
    if (!IsForwardedKey(key)) continue;
    if (auto valid = ValidateGrpcMetadata(key, value); !valid) return valid;
    metadata.emplace_back(key, key.ends_with("-bin") ? absl::Base64Escape(value) : value);
  }
  metadata.emplace_back("coflow-shard-id", std::to_string(request.GetShardId()));
  if (!request.GetVersion().empty()) metadata.emplace_back(kVersionKey, request.GetVersion());
  metadata.emplace_back("coflow-caller-uid", std::to_string(request.GetCallerUid()));
  metadata.emplace_back("coflow-id", std::to_string(request.GetCoflowId()));
  return {};
}

// `result` becomes ready when the returned callback runs.
Callback<> MakeResultCallback(std::future<Result<>>& result) {
  const auto promise = std::make_shared<std::promise<Result<>>>();
  result = promise->get_future();
  return [promise](Result<> value) { promise->set_value(std::move(value)); };
}

// The daemon may be down, and the caller must go on handling signals.
std::optional<Result<>> PollResult(std::future<Result<>>& result) {
  if (result.wait_for(kRegistrationPollInterval) != std::future_status::ready) return std::nullopt;
  return result.get();
}

}  // namespace

Result<std::unique_ptr<ShardBridge>> ShardBridge::Create(Client& client,
                                                         ShardBridgeOptions options) {
  // The service is registered only once the backend is reachable, which is too late for an error.
  Result<> result = Validate(ServeRequest{options.service, options.serve});
  for (const std::string& method : options.methods) {
    if (result) result = ValidateMethod(method);
  }
  if (!result) return tl::unexpected(result.error());
  auto backend = BackendTarget::Parse(options.backend).and_then(BackendPool::Create);
  if (!backend) return tl::unexpected(backend.error());
  auto bridge = std::make_unique<ShardBridge>(client, std::move(options), std::move(*backend));
  const ServeOptions status_options{.allowed_uids = bridge->options_.serve.allowed_uids,
                                    .allow_all_users = bridge->options_.serve.allow_all_users};
  const auto answer_fetch = [&encoder = bridge->status_encoder_](const Request& request) {
    encoder.AnswerFetch(request);
  };
  return client.Serve(bridge->status_encoder_.GetServiceName(), answer_fetch, status_options)
      .map([&] { return std::move(bridge); });
}

ShardBridge::ShardBridge(Client& client, ShardBridgeOptions options,
                         std::unique_ptr<BackendPool> backend)
    : client_(client), options_(std::move(options)), backend_(std::move(backend)) {}

ShardBridge::~ShardBridge() {
  client_.StopServing(options_.service);
  calls_.Close(kMaxGatherTimeout);
  status_encoder_.WaitForFetches();
  client_.StopServing(status_encoder_.GetServiceName());
}

Result<> ShardBridge::UpdateRegistration() {
  backend_->ExpireCalls();
  ipc::ClearEvent(GetDescriptor());
  const BackendState state = backend_->GetState();
  if (state == BackendState::kUnreachable && (is_serving_ || registration_.valid())) {
    RetireService();
    LogEvent(spdlog::level::warn, "backend_unreachable",
             fmt::format("service {} is unregistered until backend {} accepts a connection",
                         options_.service, options_.backend));
  }
  ApplyQueuedUpdates();
  if (state == BackendState::kReachable && NeedsRegistration() && !registration_.valid()) {
    client_.ServeAsync(
        options_.service,
        [this, generation = generation_](const Request& request) {
          StartCall(request, generation);
        },
        serve_request_.options, MakeResultCallback(registration_));
  }
  if (registration_.valid()) {
    const std::optional<Result<>> served = PollResult(registration_);
    if (!served) return {};
    if (!*served) return HandleRefusal(served->error());
    unconfirmed_updates_.clear();
    is_serving_ = true;
    LogEvent(spdlog::level::info, "serving",
             fmt::format("service {} calls backend {}", options_.service, options_.backend));
  }
  ReportUpdates();
  return {};
}

// Without shards, a new registration would get the calls by host.
bool ShardBridge::NeedsRegistration() const {
  return !is_serving_ &&
         !(serve_request_.has_shard_ids && serve_request_.options.shard_ids.empty());
}

void ShardBridge::QueueUpdates(const std::vector<Result<ServiceUpdate>>& updates) {
  queued_updates_.insert(queued_updates_.end(), updates.begin(), updates.end());
}

void ShardBridge::ApplyQueuedUpdates() {
  for (; HasQueuedUpdates() && !registration_.valid(); queued_updates_.pop_front()) {
    const Result<ServiceUpdate>& update = queued_updates_.front();
    const std::optional<Result<>> result =
        update ? PollUpdate(*update) : Result<>(tl::unexpected(update.error()));
    if (!result) return;
    if (*result) {
      ApplyUpdate(*update, serve_request_);
      ++unreported_update_count_;
    } else {
      LogEvent(spdlog::level::err, "update_failed", result->error().message);
    }
    ReportUpdates();
  }
}

std::optional<Result<>> ShardBridge::PollUpdate(const ServiceUpdate& update) {
  if (!is_serving_) return AddUnconfirmedUpdate(update);
  if (!update_result_.valid())
    client_.UpdateServiceAsync(options_.service, update, MakeResultCallback(update_result_));
  return PollResult(update_result_);
}

Result<> ShardBridge::AddUnconfirmedUpdate(const ServiceUpdate& update) {
  if (unconfirmed_updates_.size() >= kMaxUnconfirmedUpdateCount) {
    return MakeError(ErrorCode::kResourceExhausted, "{} updates already wait for the backend",
                     unconfirmed_updates_.size());
  }
  return Validate(ServiceUpdateRequest{.update = update}).map([&] {
    if (unconfirmed_updates_.empty()) confirmed_request_ = serve_request_;
    unconfirmed_updates_.push_back(update);
  });
}

// While the backend is up, an update is in effect only once the service is registered.
void ShardBridge::ReportUpdates() {
  std::erase_if(retired_update_results_, [](const std::future<Result<>>& result) {
    return result.wait_for(Duration::zero()) == std::future_status::ready;
  });
  if (!retired_update_results_.empty()) return;
  if (NeedsRegistration() && backend_->GetState() != BackendState::kUnreachable) return;
  for (; unreported_update_count_ > 0; --unreported_update_count_)
    LogEvent(spdlog::level::info, "updated", "the registration has changed");
}

// Only the node knows whether shard ids fit in its record, so it can refuse an earlier update now.
Result<> ShardBridge::HandleRefusal(const Error& error) {
  const auto refused =
      std::find_if(unconfirmed_updates_.rbegin(), unconfirmed_updates_.rend(),
                   [](const ServiceUpdate& update) { return update.shard_ids.has_value(); });
  if (error.code == ErrorCode::kUnavailable || refused == unconfirmed_updates_.rend())
    return tl::unexpected(error);
  LogEvent(spdlog::level::err, "update_failed", error.message);
  if (std::cmp_less(refused - unconfirmed_updates_.rbegin(), unreported_update_count_))
    --unreported_update_count_;
  unconfirmed_updates_.erase(std::prev(refused.base()));
  serve_request_ = confirmed_request_;
  for (const ServiceUpdate& update : unconfirmed_updates_) ApplyUpdate(update, serve_request_);
  return {};
}

// In a callback, StopServing does not wait for the calls that the old server is finishing. Those
// that have not been sent are declined, because the next server may have other shards or a new
// version. An outstanding update stays queued, and so applies to the next registration.
void ShardBridge::RetireService() {
  is_serving_ = false;
  registration_ = {};
  if (update_result_.valid()) retired_update_results_.push_back(std::exchange(update_result_, {}));
  generation_ = backend_->AdvanceGeneration();
  const auto retired = std::make_shared<std::promise<void>>();
  const std::future<void> future = retired->get_future();
  client_.RunAt(Clock::now(), [this, retired] {
    client_.StopServing(options_.service);
    retired->set_value();
  });
  future.wait();
}

void ShardBridge::StartCall(const Request& request, uint64_t generation) {
  std::shared_ptr<void> counter_token = calls_.AddCall();
  if (!counter_token) return request.Decline({ErrorCode::kUnavailable, "the bridge has stopped"});
  const auto call = std::make_shared<BackendPool::Call>();
  Result<std::string> method =
      AddCallMetadata(request, call->request.metadata).and_then([&] { return GetMethod(request); });
  if (!method) return request.Fail(method.error());
  call->request.method = std::move(*method);
  call->request.message = request.GetPayload();
  call->request.deadline =
      options_.ignores_cancellation ? Clock::now() + kMaxGatherTimeout : request.GetDeadline();
  call->generation = generation;
  std::shared_ptr<const uint64_t> call_id;
  if (options_.parent_calls != nullptr) {
    ServiceRunner::ClearHeader(request);  // The server chooses what its gathers pass on.
    call_id = options_.parent_calls->AddCall(request);
    call->request.metadata.emplace_back(kCallIdKey, std::to_string(*call_id));
  }
  call->on_result = [this, counter_token = std::move(counter_token), call_id = std::move(call_id),
                     request](const BackendResult& result) { AnswerCall(request, result); };
  backend_->StartCall(call);
  if (options_.ignores_cancellation) return;
  request.AddCancelCallback([this, weak_call = std::weak_ptr(call)] {
    if (const auto running_call = weak_call.lock()) backend_->CancelCall(running_call);
  });
}

Result<std::string> ShardBridge::GetMethod(const Request& request) const {
  const std::string default_method = options_.methods.size() == 1 ? options_.methods.front() : "";
  std::string method(request.FindMetadata(kMethodKey).value_or(default_method));
  if (auto valid = ValidateMethod(method); !valid) return tl::unexpected(valid.error());
  if (options_.methods.empty() || std::ranges::count(options_.methods, method) > 0) return method;
  return MakeError(ErrorCode::kPermissionDenied, "method {} is not among the bridge's --method",
                   method);
}

// The node retains the error of a call that may have run. Another can run once the server is back.
void ShardBridge::AnswerCall(const Request& request, const BackendResult& result) {
  if (result.status.ok()) return request.Reply(result.message);
  Error error =
      status_encoder_.EncodeStatus(result.status, request.GetCallerUid(), request.GetDeadline());
  const bool has_not_run = result.is_unprocessed || IsDroppedCall(result.status);
  has_not_run ? request.Decline(std::move(error)) : request.Fail(std::move(error));
}

}  // namespace coflow
