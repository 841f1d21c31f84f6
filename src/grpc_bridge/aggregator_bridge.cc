#include "grpc_bridge/aggregator_bridge.h"

#include <grpcpp/server_builder.h>
#include <grpcpp/server_posix.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <system_error>

#include "grpc_bridge/gather_call.h"
#include "runtime/log.h"

namespace coflow {
namespace {

constexpr size_t kMaxRunningGatherCount = 16'384;
// Above the client library's limits, so that its errors, which name the field, come first.
constexpr int kMaxGatherRequestBytes = 2 * kMaxTotalRequestBytes;
constexpr int kMaxCallHeaderBytes = 64 << 10;
constexpr Duration kAcceptRetryInterval = std::chrono::milliseconds(10);
constexpr int kSocketCleanupIntervalMs = 1000;

}  // namespace

struct AggregatorBridge::IncomingCall {
  std::shared_ptr<ResponseWriter> writer;
  v1::GatherRequest request;
  GatherHandle gather;
};

Result<std::unique_ptr<AggregatorBridge>> AggregatorBridge::Create(
    Client& client, const BridgeCallTable& parent_calls, const std::filesystem::path& path) {
  auto listener = Listener::Open(path);
  if (!listener) return tl::unexpected(listener.error());
  if (chmod(path.c_str(), 0600) != 0) return ipc::MakeSystemError(errno, "chmod " + path.string());
  return std::make_unique<AggregatorBridge>(client, parent_calls, std::move(*listener));
}

AggregatorBridge::AggregatorBridge(Client& client, const BridgeCallTable& parent_calls,
                                   std::unique_ptr<Listener> listener)
    : client_(client), parent_calls_(parent_calls), listener_(std::move(listener)) {
  grpc::ServerBuilder builder;
  builder.RegisterService(&service_);
  builder.SetMaxReceiveMessageSize(kMaxGatherRequestBytes);
  builder.AddChannelArgument(GRPC_ARG_MAX_METADATA_SIZE, kMaxCallHeaderBytes);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, kMaxGatherRequestBytes);
  builder.AddChannelArgument(GRPC_ARG_ENABLE_CHANNELZ, 0);
  auto queue = builder.AddCompletionQueue();
  queue_ = queue.get();
  server_ = builder.BuildAndStart();
  loop_.emplace(std::move(queue));
  RequestCall();
  accept_thread_ = std::jthread([this](const std::stop_token& stop) { AcceptConnections(stop); });
}

AggregatorBridge::~AggregatorBridge() {
  accept_thread_.request_stop();
  shutdown(listener_->GetDescriptor(), SHUT_RDWR);  // It wakes the thread.
  accept_thread_.join();
  listener_.reset();
  const Time deadline = Clock::now() + kMaxGatherTimeout;
  // Shutdown with a deadline would also wait for idle clients to acknowledge its GOAWAY frame.
  calls_.Close(kMaxGatherTimeout);
  // Shutdown answers the calls that arrive during it with CANCELLED. A client that reads the end of
  // the stream first reports UNAVAILABLE.
  for (const ConnectionRelay& relay : relays_) relay.EndServerOutput();
  for (const ConnectionRelay& relay : relays_) {
    if (!relay.WaitUntilEnded(deadline)) break;
  }
  server_->Shutdown(std::chrono::system_clock::now());
  // The calls that Shutdown cancelled must end before the queue does.
  last_request_failed_.get_future().wait();
  calls_.Close(kMaxGatherTimeout);
  server_.reset();
}

void AggregatorBridge::AcceptConnections(const std::stop_token& stop) {
  while (true) {
    pollfd event{.fd = listener_->GetDescriptor(), .events = POLLIN};
    poll(&event, 1, relays_.empty() ? -1 : kSocketCleanupIntervalMs);
    if (stop.stop_requested()) return;
    relays_.remove_if([](const ConnectionRelay& relay) { return relay.WaitUntilEnded(Time()); });
    if (event.revents == 0) continue;
    if (const auto accepted = AcceptConnection(); !accepted) {
      LogEvent(spdlog::level::warn, "connection_refused", accepted.error().message);
      std::this_thread::sleep_for(kAcceptRetryInterval);  // The listener may still be readable.
    }
  }
}

Result<> AggregatorBridge::AcceptConnection() {
  ipc::Descriptor socket(
      accept4(listener_->GetDescriptor(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
  if (!socket.IsOpen()) return ipc::MakeSystemError(errno, "cannot accept a connection");
  const Result<uint32_t> uid = authenticator_.GetPeerUid(socket.Get());
  if (uid == geteuid()) {
    std::array<int, 2> pair{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, pair.data()) != 0) {
      return ipc::MakeSystemError(errno, "cannot accept a connection");
    }
    grpc::AddInsecureChannelFromFd(server_.get(), pair[0]);
    try {
      relays_.emplace_back(std::move(socket), ipc::Descriptor(pair[1]));
    } catch (const std::system_error& error) {
      return ipc::MakeSystemError(error.code().value(), "cannot start a connection's thread");
    }
    return {};
  }
  if (!uid) return tl::unexpected(uid.error());
  return MakeError(ErrorCode::kPermissionDenied,
                   "refused a connection from uid {}, because this bridge gathers as uid {}", *uid,
                   geteuid());
}

void AggregatorBridge::RequestCall() {
  const auto call = std::make_shared<IncomingCall>(
      IncomingCall{.writer = std::make_shared<ResponseWriter>(queued_bytes_)});
  // It follows `start_tag`, however the call ends.
  void* const end_tag = MakeTag([call](bool /*is_ok*/) {
    if (!call->writer->GetContext().IsCancelled()) return;
    call->writer->Fail(grpc::Status::CANCELLED);
    call->gather.Cancel();
  });
  call->writer->GetContext().AsyncNotifyWhenDone(end_tag);
  void* const start_tag = MakeTag([this, call, end_tag](bool has_call) {
    if (has_call) {
      StartCall(*call);
      return RequestCall();
    }
    delete static_cast<Completion*>(end_tag);  // gRPC never returns it.
    last_request_failed_.set_value();
  });
  service_.RequestGather(&call->writer->GetContext(), &call->request, &call->writer->GetStream(),
                         queue_, queue_, start_tag);
}

void AggregatorBridge::StartCall(IncomingCall& call) {
  if (calls_.GetCount() >= kMaxRunningGatherCount) {
    return call.writer->Fail(
        {grpc::RESOURCE_EXHAUSTED,
         fmt::format("the bridge is running its limit of {} gathers", kMaxRunningGatherCount)});
  }
  std::shared_ptr<void> token = calls_.AddCall();
  if (!token) return call.writer->Fail({grpc::UNAVAILABLE, "the bridge is stopping"});
  call.writer->HoldToken(std::move(token));
  call.gather = StartGatherCall(client_, parent_calls_, call.request, call.writer);
}

}  // namespace coflow
