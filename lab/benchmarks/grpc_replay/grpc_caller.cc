#include "grpc_caller.h"

#include <absl/container/inlined_vector.h>

namespace coflow {

struct GrpcCaller::Query {
  struct Shard {
    absl::InlinedVector<HostId, kMaxReplicaCount> replicas;
    uint32_t call_count = 0;
    bool has_reply = false;
  };

  void Finish() {
    if (std::exchange(has_ended, true)) return;
    GatherUpdate update{.status = Status::kComplete, .reply_count = reply_count};
    for (uint32_t index = 0; index < shards.size(); ++index) {
      if (!shards[index].has_reply) update.absent_shards.push_back(index);
    }
    if (!update.absent_shards.empty() || Clock::now() > deadline) {
      update.status = Status::kMissed;
      update.miss_reason = MissReason::kDeadline;
    }
    on_update(update);
  }

  replay::ShardRequest request;
  Time start;
  Time deadline;
  std::vector<Shard> shards;
  uint32_t reply_count = 0;
  bool has_ended = false;
  ResultCallback on_result;
  Callback<GatherUpdate> on_update;
};

GrpcCaller::GrpcCaller(const std::vector<std::shared_ptr<grpc::Channel>>& channels) {
  for (const auto& channel : channels) stubs_.push_back(replay::Shard::NewStub(channel));
}

void GrpcCaller::Gather(GatherOptions& options, Bytes request, ResultCallback on_result,
                        Callback<GatherUpdate> on_update) {
  const Time now = Clock::now();
  const auto query = std::make_shared<Query>(Query{.start = now,
                                                   .deadline = now + options.timeout,
                                                   .on_result = std::move(on_result),
                                                   .on_update = std::move(on_update)});
  query->request.set_coflow(options.id);
  query->request.set_payload(request.data(), request.size());
  for (const auto& replicas : options.shards) {
    query->shards.push_back({{replicas.begin(), replicas.end()}});
    CallNextReplica(query, query->shards.size() - 1);
  }
  // The margin exceeds the time by which a timer can be early.
  RunAt(query->deadline + std::chrono::milliseconds(2), [query] { query->Finish(); });
}

void GrpcCaller::CallNextReplica(const std::shared_ptr<Query>& query, uint32_t shard_index) {
  Query::Shard& shard = query->shards[shard_index];
  const Duration time_left = query->deadline - Clock::now();
  if (shard.has_reply || shard.call_count == shard.replicas.size() || time_left <= Duration{})
    return;
  struct Call {
    grpc::ClientContext context;
    replay::ShardReply reply;
    grpc::Status status;
    std::unique_ptr<grpc::ClientAsyncResponseReader<replay::ShardReply>> reader;
  };
  const auto call = std::make_shared<Call>();
  call->context.set_deadline(std::chrono::system_clock::now() + time_left);
  query->request.set_shard_index(shard_index);
  call->reader = stubs_[shard.replicas[shard.call_count++]]->AsyncQuery(&call->context,
                                                                        query->request, &queue_);
  call->reader->Finish(&call->reply, &call->status, QueueLoop::MakeTag([=, this](bool /*is_ok*/) {
    if (!call->status.ok()) return CallNextReplica(query, shard_index);
    HandleReply(query, shard_index, std::as_bytes(std::span(call->reply.payload())));
  }));
}

void GrpcCaller::HandleReply(const std::shared_ptr<Query>& query, uint32_t shard_index,
                             Bytes payload) {
  if (query->has_ended || std::exchange(query->shards[shard_index].has_reply, true)) return;
  query->on_result(shard_index, payload);
  if (++query->reply_count == query->shards.size()) return query->Finish();
  if (query->reply_count != query->shards.size() * 9 / 10) return;
  const Time now = Clock::now();
  RunAt(now + (now - query->start) / 4, [=, this] { HedgeShards(query); });
}

void GrpcCaller::HedgeShards(const std::shared_ptr<Query>& query) {
  if (query->has_ended) return;
  for (uint32_t index = 0; index < query->shards.size(); ++index) CallNextReplica(query, index);
  RunAt(Clock::now() + std::chrono::milliseconds(20), [=, this] { HedgeShards(query); });
}

}  // namespace coflow
