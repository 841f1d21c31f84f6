#include "grpc_shard.h"

#include <asio/post.hpp>
#include <thread>

#include "benchmarks/peers/support.h"

namespace coflow {

struct GrpcShard::Call {
  grpc::ServerContext context;
  replay::ShardRequest request;
  grpc::ServerAsyncResponseWriter<replay::ShardReply> writer{&context};
  bool is_queued = false;  // It waits for a worker, and has not been cancelled.
};

GrpcShard::GrpcShard(const Trace& trace, const ReplayOptions& options, HostId host,
                     uint32_t max_queued_count, grpc::ServerBuilder& builder)
    : trace_(trace),
      options_(options),
      host_(host),
      max_queued_count_(max_queued_count),
      queue_(builder.AddCompletionQueue()),
      server_(builder.RegisterService(&service_).BuildAndStart()),
      loop_(*queue_) {
  if (!server_) ExitWithError(fmt::format("cannot start the server of host {}", host));
  if (const auto worker_count = GetWorkerCount(trace, options.job)) workers_.emplace(*worker_count);
  constexpr int kAwaitedCallCount = 32;
  for (int count = 0; count < kAwaitedCallCount; ++count) AwaitCall();
}

void GrpcShard::AwaitCall() {
  const auto call = std::make_shared<Call>();
  if (workers_) {
    call->context.AsyncNotifyWhenDone(QueueLoop::MakeTag([this, call](bool /*is_ok*/) {
      const std::lock_guard lock(mutex_);
      if (std::exchange(call->is_queued, false)) --queued_count_;
    }));
  }
  service_.RequestQuery(&call->context, &call->request, &call->writer, queue_.get(), queue_.get(),
                        QueueLoop::MakeTag([this, call](bool is_ok) {
                          if (is_ok) HandleCall(call);
                          AwaitCall();
                        }));
}

void GrpcShard::HandleCall(const CallRef& call) {
  const replay::ShardRequest& request = call->request;
  const ReplyPlan plan =
      CheckResult(PlanReply(trace_, options_, host_, request.coflow(), request.shard_index(),
                            std::as_bytes(std::span(request.payload()))),
                  "request");
  if (!workers_) {
    return loop_.RunAt(Clock::now() + plan.handler_time + plan.ready_time,
                       [call, plan] { SendReply(call, plan.content); });
  }
  std::unique_lock lock(mutex_);
  const bool is_accepted = call->is_queued = queued_count_ < max_queued_count_;
  queued_count_ += is_accepted ? 1 : 0;
  lock.unlock();
  if (!is_accepted) return SendError(call, grpc::RESOURCE_EXHAUSTED);
  asio::post(*workers_, [this, call, plan] { RunOnWorker(call, plan); });
}

void GrpcShard::RunOnWorker(const CallRef& call, const ReplyPlan& plan) {
  std::unique_lock lock(mutex_);
  const bool is_live = std::exchange(call->is_queued, false);
  queued_count_ -= is_live ? 1 : 0;
  lock.unlock();
  if (!is_live || std::chrono::system_clock::now() >= call->context.deadline()) {
    return SendError(call, grpc::CANCELLED);
  }
  std::this_thread::sleep_for(plan.handler_time);
  if (plan.ready_time == Duration::zero()) return SendReply(call, plan.content);
  loop_.Post([this, call, content = plan.content, time = Clock::now() + plan.ready_time] {
    loop_.RunAt(time, [call, content] { SendReply(call, content); });
  });
}

void GrpcShard::SendReply(const CallRef& call, const FlowContent& content) {
  thread_local replay::ShardReply reply;  // Reused, which saves an allocation.
  reply.mutable_payload()->assign(content.MakeBuffer().GetText());
  call->writer.Finish(reply, grpc::Status::OK, QueueLoop::MakeTag([call](bool /*is_ok*/) {}));
}

void GrpcShard::SendError(const CallRef& call, grpc::StatusCode code) {
  call->writer.FinishWithError({code, ""}, QueueLoop::MakeTag([call](bool /*is_ok*/) {}));
}

}  // namespace coflow
