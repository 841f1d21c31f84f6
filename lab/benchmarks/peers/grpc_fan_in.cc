// The fan-in over gRPC: each sender is a TLS server, and each flow is the reply to one unary call
// with a deadline. Completion queues run every handler inline, with no hand-over between threads.
#include <grpcpp/alarm.h>
#include <grpcpp/grpcpp.h>

#include <thread>
#include <variant>

#include "fan_in.grpc.pb.h"
#include "fan_in.h"
#include "grpc_settings.h"

namespace coflow {
namespace {

constexpr int kPostedCallCount = 32;

struct ServerCall {
  grpc::ServerContext context;
  peers::FlowRequest request;
  grpc::ServerAsyncResponseWriter<peers::FlowReply> writer{&context};
  bool has_replied = false;
};

struct ClientCall {
  uint32_t round = 0;
  uint32_t sender = 0;
  grpc::ClientContext context;
  peers::FlowReply reply;
  grpc::Status status;
  std::unique_ptr<grpc::ClientAsyncResponseReader<peers::FlowReply>> reader;
};

struct RoundStart {
  uint32_t round = 0;
  std::chrono::system_clock::time_point deadline;
  grpc::Alarm alarm;
};

using ClientEvent = std::variant<RoundStart, ClientCall>;

class GrpcFanIn final : public FanInTransport {
 public:
  explicit GrpcFanIn(FanIn& fan_in)
      : fan_in_(fan_in), options_(fan_in.GetOptions()), flow_counts_(fan_in.GetRoundCount()) {}

  void RunSender(uint32_t sender, const std::function<void()>& on_listening) override {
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
                             queue.get(), call);
    };
    for (int count = 0; count < kPostedCallCount; ++count) post_call();
    on_listening();

    peers::FlowReply reply;
    void* tag = nullptr;
    for (bool is_ok = false; queue->Next(&tag, &is_ok);) {
      auto* call = static_cast<ServerCall*>(tag);
      if (call->has_replied || !is_ok) {
        delete call;
        continue;
      }
      call->has_replied = true;
      reply.mutable_payload()->assign(fan_in_.GetPayload(call->request.round(), sender));
      call->writer.Finish(reply, grpc::Status::OK, call);
      post_call();
    }
  }

  void StartAggregator() override {
    const auto tls = LoadChannelCredentials(options_.certificate);
    for (uint32_t sender = 0; sender < options_.sender_count; ++sender) {
      const auto channel = CreateTunedChannel("ipv4:" + GetTarget(sender), tls);
      if (!channel->WaitForConnected(std::chrono::system_clock::now() + std::chrono::seconds(10))) {
        ExitWithError(fmt::format("cannot connect to {} within 10 s", GetTarget(sender)));
      }
      stubs_.push_back(peers::Sender::NewStub(channel));
    }
    queues_ = std::vector<grpc::CompletionQueue>(options_.thread_count);
    for (uint32_t index = 0; index < queues_.size(); ++index) {
      std::thread([this, index] { RunQueue(index); }).detach();
    }
  }

  // Each queue's thread makes its own share of the calls.
  void StartRound(uint32_t round, Duration timeout) override {
    const auto deadline = std::chrono::system_clock::now() + timeout;
    for (grpc::CompletionQueue& queue : queues_) {
      auto* event = new ClientEvent(std::in_place_type<RoundStart>);
      auto& start = std::get<RoundStart>(*event);
      start.round = round;
      start.deadline = deadline;
      start.alarm.Set(&queue, gpr_inf_past(GPR_CLOCK_MONOTONIC), event);
    }
  }

 private:
  [[nodiscard]] std::string GetTarget(uint32_t sender) const {
    return fmt::format("{}:{}", fan_in_.GetSenderIp(sender), options_.base_port + sender);
  }

  void StartCalls(uint32_t queue_index, const RoundStart& start) {
    peers::FlowRequest request;
    request.set_round(start.round);
    for (uint32_t sender = queue_index; sender < options_.sender_count; sender += queues_.size()) {
      auto* event = new ClientEvent(std::in_place_type<ClientCall>);
      auto& call = std::get<ClientCall>(*event);
      call.round = start.round;
      call.sender = sender;
      call.context.set_deadline(start.deadline);
      call.reader = stubs_[sender]->AsyncGetFlow(&call.context, request, &queues_[queue_index]);
      call.reader->Finish(&call.reply, &call.status, event);
    }
  }

  void RunQueue(uint32_t queue_index) {
    void* tag = nullptr;
    for (bool is_ok = false; queues_[queue_index].Next(&tag, &is_ok);) {
      const std::unique_ptr<ClientEvent> event(static_cast<ClientEvent*>(tag));
      const auto* call = std::get_if<ClientCall>(event.get());
      if (call == nullptr) {
        StartCalls(queue_index, std::get<RoundStart>(*event));
      } else if (call->status.ok()) {
        fan_in_.VerifyFlow(call->round, call->sender, call->reply.payload());
        if (++flow_counts_[call->round] == options_.sender_count) fan_in_.FinishRound(call->round);
      }
    }
  }

  FanIn& fan_in_;
  const FanInOptions& options_;
  std::vector<std::atomic<uint32_t>> flow_counts_;
  std::vector<std::unique_ptr<peers::Sender::Stub>> stubs_;
  std::vector<grpc::CompletionQueue> queues_;
};

}  // namespace

std::unique_ptr<FanInTransport> CreateGrpcFanIn(FanIn& fan_in) {
  DisableDeadlockDetection();
  return std::make_unique<GrpcFanIn>(fan_in);
}

}  // namespace coflow
