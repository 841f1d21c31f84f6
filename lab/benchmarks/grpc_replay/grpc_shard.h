// The gRPC server that answers one host's share of a trace's gathers.
//
// With limited workers, a pool of threads takes calls from a FIFO queue, skips those that have
// expired or were cancelled, and sleeps for each call's work_us. Otherwise handlers run inline on
// the completion queue's thread.
#pragma once

#include <asio/thread_pool.hpp>

#include "harness/gather_replay.h"
#include "queue_loop.h"
#include "replay.grpc.pb.h"

namespace coflow {

class GrpcShard {
 public:
  // Adds the service to `builder` and starts the server. A call that finds `max_queued_count` calls
  // waiting for a worker fails with RESOURCE_EXHAUSTED. The references must outlive the shard.
  GrpcShard(const Trace& trace, const ReplayOptions& options, HostId host,
            uint32_t max_queued_count, grpc::ServerBuilder& builder);

  void Run(Time end_time) { loop_.Run(end_time); }

 private:
  struct Call;
  using CallRef = std::shared_ptr<Call>;

  void AwaitCall();
  void HandleCall(const CallRef& call);
  void RunOnWorker(const CallRef& call, const ReplyPlan& plan);
  // These two are thread-safe.
  static void SendReply(const CallRef& call, const FlowContent& content);
  static void SendError(const CallRef& call, grpc::StatusCode code);

  const Trace& trace_;
  const ReplayOptions& options_;
  HostId host_;
  uint32_t max_queued_count_;
  replay::Shard::AsyncService service_;
  std::unique_ptr<grpc::ServerCompletionQueue> queue_;
  std::unique_ptr<grpc::Server> server_;
  QueueLoop loop_;
  std::optional<asio::thread_pool> workers_;
  uint32_t queued_count_ = 0;  // Without cancelled calls.
  std::mutex mutex_;           // Guards queued_count_ and each call's is_queued.
};

}  // namespace coflow
