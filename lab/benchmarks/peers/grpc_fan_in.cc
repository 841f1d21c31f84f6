// The fan-in over gRPC: each sender is a server, and each flow is the reply to one unary call
// with a deadline. Completion queues run every handler inline, with no hand-over between threads.
#include <grpcpp/grpcpp.h>

#include <thread>

#include "fan_in.grpc.pb.h"
#include "fan_in.h"
#include "grpc_settings.h"

namespace coflow {
namespace {

constexpr int kPostedCallCount = 32;

// The tag of an operation on a server's completion queue.
struct Call {
  bool is_client_call = false;
};

struct ServerCall : Call {
  grpc::ServerContext context;
  peers::FlowRequest request;
  grpc::ServerAsyncResponseWriter<peers::FlowReply> writer{&context};
  bool has_replied = false;
  // In the middle tier: the calls to the senders.
  size_t unfinished_call_count = 0;
  grpc::Status status;
};

struct ClientCall : Call {
  ServerCall* parent = nullptr;
  uint32_t round = 0;
  uint32_t sender = 0;
  grpc::ClientContext context;
  peers::FlowReply reply;
  grpc::Status status;
  std::unique_ptr<grpc::ClientAsyncResponseReader<peers::FlowReply>> reader;
};

class GrpcFanIn final : public FanInTransport {
 public:
  explicit GrpcFanIn(FanIn& fan_in)
      : fan_in_(fan_in), options_(fan_in.GetOptions()), flow_counts_(fan_in.GetRoundCount()) {}

  void RunSender(uint32_t sender, const std::function<void()>& on_listening) override {
    ConnectChildren(sender);
    peers::Sender::AsyncService service;
    grpc::ServerBuilder builder;
    ConfigureTunedServer(builder, GetTarget(sender), options_.certificate, options_.key);
    builder.RegisterService(&service);
    const auto queue = builder.AddCompletionQueue();
    const auto server = builder.BuildAndStart();
    if (!server) ExitWithError(fmt::format("cannot listen on {}", GetTarget(sender)));
    const auto post_call = [&] {
      auto* call = new ServerCall;
      service.RequestGetFlow(&call->context, &call->request, &call->writer, queue.get(),
                             queue.get(), static_cast<Call*>(call));
    };
    for (int count = 0; count < kPostedCallCount; ++count) post_call();
    on_listening();

    peers::FlowReply reply;
    const auto finish_call = [&](ServerCall& call) {
      call.has_replied = true;
      reply.mutable_payload()->assign(fan_in_.GetPayload(call.request.round(), sender));
      call.writer.Finish(reply, call.status, static_cast<Call*>(&call));
      post_call();
    };
    void* tag = nullptr;
    for (bool is_ok = false; queue->Next(&tag, &is_ok);) {
      auto* event = static_cast<Call*>(tag);
      if (event->is_client_call) {
        const std::unique_ptr<ClientCall> call(static_cast<ClientCall*>(event));
        if (!VerifyCall(*call)) call->parent->status = call->status;
        if (--call->parent->unfinished_call_count == 0) finish_call(*call->parent);
      } else if (auto* call = static_cast<ServerCall*>(event); call->has_replied || !is_ok) {
        delete call;
      } else if (children_.empty()) {
        finish_call(*call);
      } else {
        StartNestedCalls(*call, *queue);
      }
    }
  }

  void StartAggregator() override {
    ConnectChildren(FanIn::kAggregator);
    queues_ = std::vector<grpc::CompletionQueue>(options_.thread_count);
    for (uint32_t index = 0; index < queues_.size(); ++index) {
      std::thread([this, index] { RunQueue(index); }).detach();
    }
  }

  // The caller starts the calls, so that it and the queues' threads run in parallel.
  void StartRound(uint32_t round, Duration timeout) override {
    const auto deadline = std::chrono::system_clock::now() + timeout;
    for (size_t index = 0; index < children_.size(); ++index)
      StartCall(*new ClientCall, round, index, deadline, queues_[index % queues_.size()]);
  }

 private:
  [[nodiscard]] std::string GetTarget(uint32_t sender) const {
    return fmt::format("{}:{}", fan_in_.GetSenderIp(sender), options_.base_port + sender);
  }

  void ConnectChildren(uint32_t server) {
    const auto credentials = LoadChannelCredentials(options_.certificate);
    children_ = fan_in_.ListChildren(server);
    for (const uint32_t child : children_) {
      const auto channel = CreateTunedChannel("ipv4:" + GetTarget(child), credentials);
      if (!channel->WaitForConnected(std::chrono::system_clock::now() + std::chrono::seconds(10))) {
        ExitWithError(fmt::format("cannot connect to {} within 10 s", GetTarget(child)));
      }
      stubs_.push_back(peers::Sender::NewStub(channel));
    }
  }

  void StartCall(ClientCall& call, uint32_t round, size_t child_index,
                 std::chrono::system_clock::time_point deadline, grpc::CompletionQueue& queue) {
    peers::FlowRequest request;
    request.set_round(round);
    request.mutable_padding()->resize(options_.request_bytes - sizeof round);
    call.is_client_call = true;
    call.round = round;
    call.sender = children_[child_index];
    call.context.set_deadline(deadline);
    call.reader = stubs_[child_index]->AsyncGetFlow(&call.context, request, &queue);
    call.reader->Finish(&call.reply, &call.status, static_cast<Call*>(&call));
  }

  void StartNestedCalls(ServerCall& parent, grpc::CompletionQueue& queue) {
    parent.unfinished_call_count = children_.size();
    for (size_t index = 0; index < children_.size(); ++index) {
      auto* call = new ClientCall;
      call->parent = &parent;
      StartCall(*call, parent.request.round(), index, parent.context.deadline(), queue);
    }
  }

  // Returns whether the call succeeded.
  [[nodiscard]] bool VerifyCall(const ClientCall& call) const {
    if (call.status.ok()) fan_in_.VerifyFlow(call.round, call.sender, call.reply.payload());
    return call.status.ok();
  }

  void RunQueue(uint32_t queue_index) {
    void* tag = nullptr;
    for (bool is_ok = false; queues_[queue_index].Next(&tag, &is_ok);) {
      const std::unique_ptr<ClientCall> call(static_cast<ClientCall*>(static_cast<Call*>(tag)));
      if (VerifyCall(*call) && ++flow_counts_[call->round] == children_.size())
        fan_in_.FinishRound(call->round);
    }
  }

  FanIn& fan_in_;
  const FanInOptions& options_;
  std::vector<std::atomic<uint32_t>> flow_counts_;
  std::vector<uint32_t> children_;
  std::vector<std::unique_ptr<peers::Sender::Stub>> stubs_;  // One for each child.
  std::vector<grpc::CompletionQueue> queues_;
};

}  // namespace

std::unique_ptr<FanInTransport> CreateGrpcFanIn(FanIn& fan_in) {
  DisableDeadlockDetection();
  return std::make_unique<GrpcFanIn>(fan_in);
}

}  // namespace coflow
