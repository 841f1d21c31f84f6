#include "grpc_caller.h"

#include <absl/container/inlined_vector.h>

#include <thread>

namespace coflow {
namespace {

// A latency percentile needs this many replies.
constexpr uint64_t kMinReplyCount = 100;
constexpr double kMaxHedgeAllowance = 256;
constexpr Duration kMinHedgeInterval = std::chrono::milliseconds(5);

}  // namespace

struct GrpcCaller::Call {
  uint32_t shard_index = 0;
  HostId host = 0;
  Time start;
  grpc::ClientContext context;
  replay::ShardReply reply;
  grpc::Status status;
  std::unique_ptr<grpc::ClientAsyncResponseReader<replay::ShardReply>> reader;
};

struct GrpcCaller::Query {
  struct Shard {
    void CancelCalls() {
      for (Call* call : outstanding_calls) call->context.TryCancel();
      outstanding_calls.clear();
    }

    absl::InlinedVector<HostId, kMaxReplicaCount> untried_replicas;  // In round-robin order.
    absl::InlinedVector<Call*, 2> outstanding_calls;
    bool has_reply = false;
  };

  void Finish() {
    if (std::exchange(has_ended, true)) return;
    GatherUpdate update{.status = Status::kComplete, .reply_count = reply_count};
    for (uint32_t index = 0; index < shards.size(); ++index) {
      if (!shards[index].has_reply) update.absent_shards.push_back(index);
    }
    const bool has_expired = Clock::now() > deadline;
    if (!update.absent_shards.empty() || has_expired) {
      update.status = Status::kMissed;
      update.miss_reason = MissReason::kDeadline;
    }
    on_update(update);
    if (has_expired) return;
    for (Shard& shard : shards) shard.CancelCalls();
  }

  CoflowId id = 0;
  Bytes request;
  Time start;
  Time deadline;
  std::vector<Shard> shards;
  uint32_t reply_count = 0;
  bool has_ended = false;
  ResultCallback on_result;
  Callback<GatherUpdate> on_update;
};

GrpcCaller::GrpcCaller(const GrpcCallerOptions& options,
                       const std::vector<std::shared_ptr<grpc::Channel>>& channels, HostId host)
    : options_(options),
      threads_(options.thread_count),
      outstanding_counts_(channels.size()),
      next_replica_(host) {
  for (const auto& channel : channels) stubs_.push_back(replay::Shard::NewStub(channel));
}

void GrpcCaller::Run(Time end_time) {
  std::vector<std::jthread> threads;
  for (Thread& thread : threads_) threads.emplace_back([&] { thread.loop.Run(end_time); });
}

void GrpcCaller::RunAt(Time time, std::function<void()> callback) {
  threads_.front().loop.RunAt(time, [this, callback = std::move(callback)] {
    const std::lock_guard lock(mutex_);
    callback();
  });
}

void GrpcCaller::Gather(GatherOptions& options, Bytes request, ResultCallback on_result,
                        Callback<GatherUpdate> on_update) {
  const Time now = Clock::now();
  const auto query = std::make_shared<Query>(Query{.id = options.id,
                                                   .request = request,
                                                   .start = now,
                                                   .deadline = now + options.timeout,
                                                   .on_result = std::move(on_result),
                                                   .on_update = std::move(on_update)});
  ++next_replica_;
  for (const auto& replicas : options.shards) {
    auto& untried = query->shards.emplace_back().untried_replicas;
    std::ranges::rotate_copy(replicas, replicas.begin() + next_replica_ % std::ssize(replicas),
                             std::back_inserter(untried));
  }
  hedge_allowance_ = std::min(
      kMaxHedgeAllowance,
      hedge_allowance_ + options_.hedge_share * static_cast<double>(options.shards.size()));
  for (size_t index = 1; index < threads_.size(); ++index) {
    threads_[index].loop.Post([=, this] { StartCalls(query, index); });
  }
  threads_.front().loop.RunAt(now, [=, this] { StartCalls(query, 0); });
  // The margin exceeds the time by which a timer can be early.
  RunAt(query->deadline + std::chrono::milliseconds(2), [query] { query->Finish(); });
}

void GrpcCaller::StartCalls(const QueryRef& query, size_t thread_index) {
  Thread& thread = threads_[thread_index];
  for (size_t index = thread_index; index < query->shards.size(); index += threads_.size()) {
    std::unique_lock lock(mutex_);
    const auto call = PrepareCall(*query, index);
    lock.unlock();
    if (call) StartCall(query, call, thread);
  }
  const std::lock_guard lock(mutex_);
  if (thread_index == 0 && options_.hedging == Hedging::kLatency &&
      reply_count_ >= kMinReplyCount) {
    ScheduleHedges(query, latencies_.GetQuantile(options_.hedge_percentile / 100), thread);
  }
}

// Returns null if the shard needs no call, or has no replica left.
std::shared_ptr<GrpcCaller::Call> GrpcCaller::PrepareCall(Query& query, uint32_t shard_index) {
  Query::Shard& shard = query.shards[shard_index];
  const Time now = Clock::now();
  auto& replicas = shard.untried_replicas;
  if (query.has_ended || shard.has_reply || replicas.empty() || now >= query.deadline) return {};
  auto* const replica = options_.balancing == Balancing::kRoundRobin
                            ? replicas.begin()
                            : std::ranges::min_element(replicas, {}, [&](HostId host) {
                                return outstanding_counts_[host];
                              });
  auto call = std::make_shared<Call>();
  call->shard_index = shard_index;
  call->host = *replica;
  call->start = now;
  call->context.set_deadline(std::chrono::system_clock::now() + (query.deadline - now));
  replicas.erase(replica);
  shard.outstanding_calls.push_back(call.get());
  ++outstanding_counts_[call->host];
  return call;
}

void GrpcCaller::StartCall(const QueryRef& query, const std::shared_ptr<Call>& call,
                           Thread& thread) {
  replay::ShardRequest request;
  request.set_coflow(query->id);
  request.set_shard_index(call->shard_index);
  request.set_payload(query->request.data(), query->request.size());
  call->reader = stubs_[call->host]->AsyncQuery(&call->context, request, &thread.queue);
  call->reader->Finish(&call->reply, &call->status,
                       QueueLoop::MakeTag([this, query, call, &thread](bool /*is_ok*/) {
                         const std::lock_guard lock(mutex_);
                         HandleCompletion(query, *call, thread);
                       }));
}

void GrpcCaller::HandleCompletion(const QueryRef& query, Call& call, Thread& thread) {
  --outstanding_counts_[call.host];
  Query::Shard& shard = query->shards[call.shard_index];
  auto& outstanding = shard.outstanding_calls;
  outstanding.erase(std::remove(outstanding.begin(), outstanding.end(), &call), outstanding.end());
  if (query->has_ended || shard.has_reply) return;
  if (call.status.ok()) return HandleReply(query, call, thread);
  if (const auto retry = PrepareCall(*query, call.shard_index)) {
    StartCall(query, retry, thread);
  } else if (outstanding.empty()) {
    query->Finish();
  }
}

void GrpcCaller::HandleReply(const QueryRef& query, const Call& call, Thread& thread) {
  const Time now = Clock::now();
  latencies_.Add(now - call.start);
  ++reply_count_;
  Query::Shard& shard = query->shards[call.shard_index];
  shard.has_reply = true;
  shard.CancelCalls();
  query->on_result(call.shard_index, std::as_bytes(std::span(call.reply.payload())));
  const auto shard_count = static_cast<double>(query->shards.size());
  if (++query->reply_count == query->shards.size()) return query->Finish();
  if (options_.hedging == Hedging::kQuery &&
      query->reply_count == static_cast<uint32_t>(shard_count * options_.hedge_percentile / 100)) {
    ScheduleHedges(query, (now - query->start) / 4, thread);
  }
}

// Calls one more replica of each shard without a reply, and repeats that while any has one left.
void GrpcCaller::ScheduleHedges(const QueryRef& query, Duration delay, Thread& thread) {
  thread.loop.RunAt(Clock::now() + delay, [this, query, &thread] {
    std::vector<std::shared_ptr<Call>> calls;
    std::unique_lock lock(mutex_);
    for (uint32_t index = 0; index < query->shards.size() && hedge_allowance_ >= 1; ++index) {
      auto call = PrepareCall(*query, index);
      if (!call) continue;
      calls.push_back(std::move(call));
      --hedge_allowance_;
    }
    if (calls.empty()) return;
    ScheduleHedges(query, std::max(kMinHedgeInterval, (Clock::now() - query->start) / 2), thread);
    lock.unlock();
    for (const auto& call : calls) StartCall(query, call, thread);
  });
}

}  // namespace coflow
