#include "grpc_bridge/shard_bridge.h"

#include <grpcpp/create_channel.h>
#include <grpcpp/security/credentials.h>

#include <future>

#include "base/error.h"
#include "base/gather_requests.h"
#include "grpc_bridge/call_metadata.h"
#include "runtime/log.h"

namespace coflow {
namespace {

constexpr int kReconnectIntervalMs = 100;
constexpr int kConnectTimeoutMs = 2000;
// A call that waits for a connection notices its cancellation after this long.
constexpr auto kConnectionPollInterval = std::chrono::milliseconds(20);
constexpr size_t kMaxStatusBytes = 64 << 10;
// The most that gRPC accepts. Beyond its limit, it fails every call of the connection.
constexpr int kMaxTrailerBytes = 16 << 20;
// A server does the same beyond its limit on a call's headers. The default is 8 KiB, of which this
// leaves 2 KiB for the headers that gRPC and the bridge add.
constexpr size_t kMaxSharedHeaderBytes = 6 << 10;
constexpr size_t kHeaderOverheadBytes = 32;  // RFC 9113, section 6.5.2.

std::shared_ptr<grpc::Channel> CreateBackendChannel(const ShardBridgeOptions& options) {
  grpc::ChannelArguments arguments;
  // A larger response becomes RESOURCE_EXHAUSTED, as it does for any gRPC client.
  arguments.SetMaxReceiveMessageSize(kMaxReplyBytes);
  arguments.SetInt(GRPC_ARG_MAX_METADATA_SIZE, kMaxTrailerBytes);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, kReconnectIntervalMs);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, kReconnectIntervalMs);
  // Despite its name, this one is the timeout of a connection attempt.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, kConnectTimeoutMs);
  // A fixed window replaces the bandwidth probe, whose pings wake both ends after a call.
  arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  arguments.SetInt(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, kMaxReplyBytes);
  // The node cancels a call at its deadline, and gRPC's own timer would wake another thread. The
  // server still gets the deadline.
  arguments.SetInt(GRPC_ARG_ENABLE_DEADLINE_CHECKS, options.ignores_cancellation ? 1 : 0);
  arguments.SetInt(GRPC_ARG_ENABLE_CHANNELZ, 0);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);  // No two channels share a connection.
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  // Without a service config, gRPC repeats only a call that the server has never seen, as after a
  // GOAWAY. The gather's lead owns every other retry.
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 1);
  arguments.SetInt(GRPC_ARG_SERVICE_CONFIG_DISABLE_RESOLUTION, 1);
  return grpc::CreateCustomChannel(options.backend, grpc::InsecureChannelCredentials(), arguments);
}

Result<> AddCallMetadata(const Request& request, grpc::ClientContext& context) {
  for (const auto& [key, value] : request.GetMetadata()) {
    if (!IsForwardedKey(key)) continue;
    if (auto valid = ValidateGrpcMetadata(key, value); !valid) return valid;
    context.AddMetadata(key, value);
  }
  context.AddMetadata("coflow-shard-id", std::to_string(request.GetShardId()));
  if (!request.GetVersion().empty()) context.AddMetadata("coflow-version", request.GetVersion());
  context.AddMetadata("coflow-caller-uid", std::to_string(request.GetCallerUid()));
  context.AddMetadata("coflow-id", std::to_string(request.GetCoflowId()));
  return {};
}

// An upper bound. Some servers count a binary value in base64.
size_t CountHeaderBytes(const Request& request, std::string_view method) {
  size_t byte_count = method.size();
  for (const auto& [key, value] : request.GetMetadata()) {
    const size_t value_size = key.ends_with("-bin") ? (value.size() + 2) / 3 * 4 : value.size();
    byte_count += key.size() + value_size + kHeaderOverheadBytes;
  }
  return byte_count;
}

}  // namespace

struct ShardBridge::BackendCall {
  BackendCall(std::shared_ptr<void> token, Request request)
      : counter_token(std::move(token)), request(std::move(request)) {}

  std::shared_ptr<void> counter_token;
  const Request request;
  std::string method;
  grpc::ClientContext context;
  std::unique_ptr<grpc::GenericClientAsyncResponseReader> reader;
  grpc::ByteBuffer response;
  grpc::Status status;
};

Result<std::unique_ptr<ShardBridge>> ShardBridge::Create(Client& client,
                                                         ShardBridgeOptions options) {
  // The service is registered only once the backend is reachable, which is too late for an error.
  Result<> result = Validate(ServeRequest{options.service, options.serve});
  for (const std::string& method : options.methods) {
    if (result) result = ValidateMethod(method);
  }
  if (!result) return tl::unexpected(result.error());
  auto bridge = std::make_unique<ShardBridge>(client, std::move(options));
  if (bridge->channel_->GetState(false) >= GRPC_CHANNEL_TRANSIENT_FAILURE) {
    return MakeError(ErrorCode::kInvalidArgument, "backend must be a gRPC target, got {:?}",
                     bridge->options_.backend);
  }
  const ServeOptions status_options{.allowed_uids = bridge->options_.serve.allowed_uids,
                                    .allow_all_users = bridge->options_.serve.allow_all_users};
  const auto answer_fetch = [&encoder = bridge->status_encoder_](const Request& request) {
    encoder.AnswerFetch(request);
  };
  return client.Serve(bridge->status_encoder_.GetServiceName(), answer_fetch, status_options)
      .map([&] { return std::move(bridge); });
}

ShardBridge::ShardBridge(Client& client, ShardBridgeOptions options)
    : client_(client), options_(std::move(options)), channel_(CreateBackendChannel(options_)) {}

ShardBridge::~ShardBridge() {
  client_.StopServing(options_.service);
  calls_.Close(kMaxGatherTimeout);
  status_encoder_.WaitForFetches();
  client_.StopServing(status_encoder_.GetServiceName());
}

Result<> ShardBridge::UpdateRegistration() {
  // The other states are those of a reconnection, as after a server's limit on a connection's age.
  const grpc_connectivity_state state = channel_->GetState(/*try_to_connect=*/true);
  // Without shards, a new registration would get the calls by host.
  const bool has_given_up_shards =
      serve_request_.has_shard_ids && serve_request_.options.shard_ids.empty();
  if (state == GRPC_CHANNEL_READY && !is_serving_ && !registration_.valid() &&
      !has_given_up_shards) {
    const auto registered = std::make_shared<std::promise<Result<>>>();
    registration_ = registered->get_future();
    client_.ServeAsync(
        options_.service, [this](const Request& request) { StartCall(request); },
        serve_request_.options,
        [registered](Result<> result) { registered->set_value(std::move(result)); });
  }
  if (registration_.valid()) {
    // The daemon may be down, and the caller must go on handling signals.
    if (registration_.wait_for(kConnectionPollInterval) != std::future_status::ready) return {};
    if (auto served = registration_.get(); !served) return served;
    is_serving_ = true;
    LogEvent(spdlog::level::info, "serving",
             fmt::format("service {} calls backend {}", options_.service, options_.backend));
  } else if (state == GRPC_CHANNEL_TRANSIENT_FAILURE && is_serving_) {
    RetireService();
    is_serving_ = false;
    LogEvent(spdlog::level::warn, "backend_unreachable",
             fmt::format("service {} is unregistered until backend {} accepts a connection",
                         options_.service, options_.backend));
  }
  return {};
}

Result<> ShardBridge::ApplyServiceUpdate(const ServiceUpdate& update) {
  const bool is_registered = is_serving_ || registration_.valid();
  return (is_registered ? client_.UpdateService(options_.service, update)
                        : Validate(ServiceUpdateRequest{.update = update}))
      .map([&] { ApplyUpdate(update, serve_request_); });
}

// In a callback, StopServing does not wait for the calls that the old server is finishing.
void ShardBridge::RetireService() {
  const auto retired = std::make_shared<std::promise<void>>();
  const std::future<void> future = retired->get_future();
  client_.RunAt(Clock::now(), [this, retired] {
    client_.StopServing(options_.service);
    retired->set_value();
  });
  future.wait();
}

void ShardBridge::StartCall(const Request& request) {
  const auto call = std::make_shared<BackendCall>(calls_.AddCall(), request);
  if (!call->counter_token)
    return request.Decline({ErrorCode::kUnavailable, "the bridge has stopped"});
  const Result<std::string> method =
      AddCallMetadata(request, call->context).and_then([&] { return GetMethod(request); });
  if (!method) return request.Fail(method.error());
  call->method = *method;
  SendCallOnceConnected(call);
}

// gRPC's UNAVAILABLE does not show whether the server has run a call, so the node must retain it.
// A call that this function has never passed to gRPC can run once the server is back.
void ShardBridge::SendCallOnceConnected(const std::shared_ptr<BackendCall>& call) {
  const Request& request = call->request;
  const grpc_connectivity_state state = channel_->GetState(/*try_to_connect=*/true);
  if (state == GRPC_CHANNEL_IDLE || state == GRPC_CHANNEL_CONNECTING) {
    return channel_->NotifyOnStateChange(
        state, std::chrono::system_clock::now() + kConnectionPollInterval, loop_.GetQueue(),
        MakeTag([this, call](bool /*has_changed*/) {
          if (!call->request.IsCancelled()) SendCallOnceConnected(call);
        }));
  }
  if (state != GRPC_CHANNEL_READY) {
    return request.Decline(status_encoder_.EncodeStatus(
        {grpc::UNAVAILABLE, "the shard's bridge cannot connect to its --backend"},
        request.GetCallerUid(), request.GetDeadline()));
  }
  call->context.set_deadline(
      std::chrono::system_clock::now() +
      (options_.ignores_cancellation ? kMaxGatherTimeout : request.GetDeadline() - Clock::now()));
  const std::string_view payload = request.GetPayload();
  const grpc::Slice slice(payload.data(), payload.size());
  // A call that may fail its connection gets one of its own, which its context keeps.
  const bool is_isolated = CountHeaderBytes(request, call->method) > kMaxSharedHeaderBytes;
  grpc::GenericStub stub(is_isolated ? CreateBackendChannel(options_) : channel_);
  call->reader = stub.PrepareUnaryCall(&call->context, call->method, {&slice, 1}, loop_.GetQueue());
  call->reader->StartCall();
  call->reader->Finish(&call->response, &call->status,
                       MakeTag([this, call](bool /*is_ok*/) { AnswerCall(*call); }));
  if (options_.ignores_cancellation) return;
  request.AddCancelCallback([weak_call = std::weak_ptr(call)] {
    if (const auto running_call = weak_call.lock()) running_call->context.TryCancel();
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

void ShardBridge::AnswerCall(BackendCall& call) {
  const auto response = std::make_shared<grpc::Slice>();
  if (call.status.ok()) call.status = call.response.DumpToSingleSlice(response.get());
  if (const size_t size = call.status.error_message().size() + call.status.error_details().size();
      size > kMaxStatusBytes) {
    call.status = {grpc::RESOURCE_EXHAUSTED,
                   fmt::format("the server's status {} has {} bytes; the limit is {}",
                               static_cast<int>(call.status.error_code()), size, kMaxStatusBytes)};
  }
  if (!call.status.ok()) {
    return call.request.Fail(status_encoder_.EncodeStatus(call.status, call.request.GetCallerUid(),
                                                          call.request.GetDeadline()));
  }
  call.request.Reply(
      Buffer::Borrow(std::as_bytes(std::span(response->begin(), response->size())), response));
}

}  // namespace coflow
