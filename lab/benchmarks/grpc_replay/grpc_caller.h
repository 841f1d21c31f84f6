// A gather over gRPC: one unary call with a deadline for each shard, over persistent channels.
//
// gRPC's C++ library does not implement the hedging policy of its service config, so the caller
// hedges. Once 90% of the shards have replied, it waits a quarter of the time so far, and then
// calls the next replica of every other shard. It repeats that every 20 ms. A failed call moves to
// the next replica at once.
#pragma once

#include "harness/gather_replay.h"
#include "queue_loop.h"
#include "replay.grpc.pb.h"

namespace coflow {

class GrpcCaller final : public GatherClient {
 public:
  // `channels` is indexed by HostId.
  explicit GrpcCaller(const std::vector<std::shared_ptr<grpc::Channel>>& channels);

  void Run(Time end_time) { loop_.Run(end_time); }

  Time GetTime() override { return Clock::now(); }
  void RunAt(Time time, std::function<void()> callback) override {
    loop_.RunAt(time, std::move(callback));
  }
  void Gather(GatherOptions& options, Bytes request, ResultCallback on_result,
              Callback<GatherUpdate> on_update) override;

 private:
  struct Query;

  void CallNextReplica(const std::shared_ptr<Query>& query, uint32_t shard_index);
  void HandleReply(const std::shared_ptr<Query>& query, uint32_t shard_index, Bytes payload);
  void HedgeShards(const std::shared_ptr<Query>& query);

  std::vector<std::unique_ptr<replay::Shard::Stub>> stubs_;
  grpc::CompletionQueue queue_;
  QueueLoop loop_{queue_};
};

}  // namespace coflow
