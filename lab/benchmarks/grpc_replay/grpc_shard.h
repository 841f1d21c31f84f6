// The gRPC server that answers one host's share of a trace's gathers. Handlers run inline on the
// completion queue's thread.
#pragma once

#include "harness/gather_replay.h"
#include "queue_loop.h"
#include "replay.grpc.pb.h"

namespace coflow {

class GrpcShard {
 public:
  // Adds the service to `builder` and starts the server. The references must outlive the shard.
  GrpcShard(const Trace& trace, const ReplayOptions& options, HostId host,
            grpc::ServerBuilder& builder);

  void Run(Time end_time) { loop_.Run(end_time); }

 private:
  struct Call;

  void AwaitCall();
  void HandleCall(const std::shared_ptr<Call>& call);

  const Trace& trace_;
  const ReplayOptions& options_;
  HostId host_;
  replay::Shard::AsyncService service_;
  std::unique_ptr<grpc::ServerCompletionQueue> queue_;
  std::unique_ptr<grpc::Server> server_;
  QueueLoop loop_;
  replay::ShardReply reply_;
};

}  // namespace coflow
