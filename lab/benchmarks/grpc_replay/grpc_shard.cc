#include "grpc_shard.h"

#include "benchmarks/peers/support.h"

namespace coflow {

struct GrpcShard::Call {
  grpc::ServerContext context;
  replay::ShardRequest request;
  grpc::ServerAsyncResponseWriter<replay::ShardReply> writer{&context};
};

GrpcShard::GrpcShard(const Trace& trace, const ReplayOptions& options, HostId host,
                     grpc::ServerBuilder& builder)
    : trace_(trace),
      options_(options),
      host_(host),
      queue_(builder.AddCompletionQueue()),
      server_(builder.RegisterService(&service_).BuildAndStart()),
      loop_(*queue_) {
  if (!server_) ExitWithError(fmt::format("cannot start the server of host {}", host));
  constexpr int kAwaitedCallCount = 32;
  for (int count = 0; count < kAwaitedCallCount; ++count) AwaitCall();
}

void GrpcShard::AwaitCall() {
  const auto call = std::make_shared<Call>();
  service_.RequestQuery(&call->context, &call->request, &call->writer, queue_.get(), queue_.get(),
                        QueueLoop::MakeTag([this, call](bool is_ok) {
                          if (is_ok) HandleCall(call);
                          AwaitCall();
                        }));
}

void GrpcShard::HandleCall(const std::shared_ptr<Call>& call) {
  const replay::ShardRequest& request = call->request;
  const ReplyPlan plan =
      CheckResult(PlanReply(trace_, options_, host_, request.coflow(), request.shard_index(),
                            std::as_bytes(std::span(request.payload()))),
                  "request");
  loop_.RunAt(Clock::now() + plan.handler_time + plan.ready_time, [this, call, plan] {
    reply_.mutable_payload()->assign(plan.content.MakeBuffer().GetText());
    call->writer.Finish(reply_, grpc::Status::OK, QueueLoop::MakeTag([call](bool /*is_ok*/) {}));
  });
}

}  // namespace coflow
