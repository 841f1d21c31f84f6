// A gather over gRPC: one unary call with a deadline for each shard, over persistent channels.
//
// gRPC's C++ library implements neither the hedging policy of its service config nor balancing
// over a different set of servers for each call, so the caller does both. A failed call moves to
// the next replica at once. A shard's first reply cancels its other calls, and a shard that has
// failed on every replica cancels the whole query.
#pragma once

#include <deque>
#include <mutex>

#include "harness/gather_replay.h"
#include "harness/run_summary.h"
#include "queue_loop.h"
#include "replay.grpc.pb.h"

namespace coflow {

enum class Balancing : uint8_t {
  kRoundRobin,
  kLeastRequest,  // The replica to which this caller has the fewest outstanding calls.
};

enum class Hedging : uint8_t {
  kNone,
  kLatency,  // After the hedge_percentile of this caller's earlier call latencies.
  kQuery,    // A quarter of the time so far after hedge_percentile of the query's shards replied.
};

struct GrpcCallerOptions {
  uint32_t thread_count = 1;  // Each has a completion queue, and makes a share of a query's calls.
  Balancing balancing = Balancing::kRoundRobin;
  Hedging hedging = Hedging::kLatency;
  double hedge_percentile = 95;
  double hedge_share = 0.1;  // The limit of hedges, as a share of the shards that were called.
};

class GrpcCaller final : public GatherClient {
 public:
  // `channels` is indexed by HostId.
  GrpcCaller(const GrpcCallerOptions& options,
             const std::vector<std::shared_ptr<grpc::Channel>>& channels, HostId host);

  // Runs the threads, and returns at `end_time`.
  void Run(Time end_time);

  Time GetTime() override { return Clock::now(); }
  // Call it before Run, or from one of its own callbacks.
  void RunAt(Time time, std::function<void()> callback) override;
  void Gather(GatherOptions& options, Bytes request, ResultCallback on_result,
              Callback<GatherUpdate> on_update) override;

 private:
  struct Call;
  struct Query;
  using QueryRef = std::shared_ptr<Query>;
  struct Thread {
    grpc::CompletionQueue queue;
    QueueLoop loop{queue};
  };

  // These need mutex_.
  std::shared_ptr<Call> PrepareCall(Query& query, uint32_t shard_index);
  void HandleCompletion(const QueryRef& query, Call& call, Thread& thread);
  void HandleReply(const QueryRef& query, const Call& call, Thread& thread);
  void ScheduleHedges(const QueryRef& query, Duration delay, Thread& thread);
  // These do not.
  void StartCall(const QueryRef& query, const std::shared_ptr<Call>& call, Thread& thread);
  void StartCalls(const QueryRef& query, size_t thread_index);

  GrpcCallerOptions options_;
  std::vector<std::unique_ptr<replay::Shard::Stub>> stubs_;
  std::deque<Thread> threads_;

  std::mutex mutex_;  // Held during every callback of a GatherClient. It guards all queries.
  std::vector<uint32_t> outstanding_counts_;  // By HostId.
  uint32_t next_replica_;
  DurationHistogram latencies_;
  uint64_t reply_count_ = 0;
  double hedge_allowance_ = 0;
};

}  // namespace coflow
