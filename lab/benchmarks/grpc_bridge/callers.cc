#include "benchmarks/grpc_bridge/callers.h"

#include <deque>
#include <mutex>

#include "benchmarks/peers/grpc_settings.h"
#include "coflow_gather.grpc.pb.h"
#include "grpc_bridge/completion_loop.h"
#include "shard.grpc.pb.h"

namespace coflow::bridge_benchmark {
namespace {

void VerifyHits(const ShardCall& call, const bridge_bench::SearchResponse& response) {
  if (response.hits() == BuildHits(call.request)) return;
  ExitWithError(fmt::format("the reply of shard {} has wrong bytes", call.shard));
}

std::shared_ptr<grpc::Channel> ConnectChannel(const std::string& target) {
  auto channel = CreateTunedChannel(target, grpc::InsecureChannelCredentials());
  if (!channel->WaitForConnected(std::chrono::system_clock::now() + std::chrono::seconds(30))) {
    ExitWithError("cannot connect to " + target);
  }
  return channel;
}

class DirectCaller final : public Caller {
 public:
  DirectCaller(const std::vector<std::string>& addresses, ReplicaPolicy policy)
      : policy_(policy), running_counts_(addresses.size()), next_replicas_(addresses.size()) {
    for (const std::string& address : addresses) stubs_.emplace_back(ConnectChannel(address));
  }

  void StartQuery(const Query& query, Time deadline, QueryCallback on_end) override {
    const auto state = std::make_shared<QueryState>(query.calls.size(), std::move(on_end));
    for (size_t index = 0; index < query.calls.size(); ++index) {
      const ShardCall& call = query.calls[index];
      Attempt& attempt = state->attempts[index];
      const size_t host = ChooseHost(call.shard);
      ++running_counts_[host];
      attempt.context.set_deadline(std::chrono::system_clock::now() + (deadline - Clock::now()));
      attempt.reader = stubs_[host].AsyncSearch(&attempt.context, call.request, loop_.GetQueue());
      attempt.reader->Finish(&attempt.response, &attempt.status,
                             MakeTag([this, state, host, &call, &attempt](bool /*is_ok*/) {
                               --running_counts_[host];
                               state->RecordResult(call, attempt);
                             }));
    }
  }

 private:
  struct Attempt {
    grpc::ClientContext context;
    std::unique_ptr<grpc::ClientAsyncResponseReader<bridge_bench::SearchResponse>> reader;
    bridge_bench::SearchResponse response;
    grpc::Status status;
  };

  struct QueryState {
    QueryState(size_t call_count, QueryCallback callback)
        : attempts(call_count), on_end(std::move(callback)) {}

    void RecordResult(const ShardCall& call, const Attempt& attempt) {
      if (attempt.status.ok()) {
        VerifyHits(call, attempt.response);
      } else if (!std::exchange(has_failed, true)) {
        for (Attempt& other : attempts) other.context.TryCancel();
      }
      if (++result_count == attempts.size()) on_end(!has_failed);
    }

    std::deque<Attempt> attempts;
    QueryCallback on_end;
    size_t result_count = 0;
    bool has_failed = false;
  };

  size_t ChooseHost(uint32_t shard) {
    const uint32_t first_replica = next_replicas_[shard]++;
    const auto get_host = [&](uint32_t offset) {
      return (shard + (first_replica + offset) % kReplicaCount) % stubs_.size();
    };
    size_t host = get_host(0);
    if (policy_ == ReplicaPolicy::kRoundRobin) return host;
    for (uint32_t offset = 1; offset < kReplicaCount; ++offset) {
      if (running_counts_[get_host(offset)] < running_counts_[host]) host = get_host(offset);
    }
    return host;
  }

  const ReplicaPolicy policy_;
  std::vector<bridge_bench::Shard::Stub> stubs_;
  std::vector<std::atomic<int>> running_counts_;  // By host.
  std::vector<uint32_t> next_replicas_;           // By shard.
  CompletionLoop loop_;
};

class BridgeCaller final : public Caller {
 public:
  BridgeCaller(const std::string& target, uint32_t host_count, bool sends_hint)
      : host_count_(host_count), sends_hint_(sends_hint), stub_(ConnectChannel(target)) {}

  void StartQuery(const Query& query, Time deadline, QueryCallback on_end) override {
    constexpr std::chrono::microseconds kMicrosecond(1);
    v1::GatherRequest request;
    request.set_service("search");
    request.set_method("/bridge_bench.Shard/Search");
    request.set_timeout_us(std::max<int64_t>(1, (deadline - Clock::now()) / kMicrosecond));
    if (sends_hint_) request.set_expected_handler_time_us(query.cost_hint / kMicrosecond);
    for (const ShardCall& call : query.calls) {
      v1::Shard& shard = *request.add_shards();
      for (uint32_t offset = 0; offset < kReplicaCount; ++offset) {
        shard.add_replicas((call.shard + offset) % host_count_);
      }
      shard.set_request(call.request.SerializeAsString());
    }
    const auto stream = std::make_shared<Stream>();
    stream->query = &query;
    stream->on_end = std::move(on_end);
    stream->reader = stub_.PrepareAsyncGather(&stream->context, request, loop_.GetQueue());
    stream->reader->StartCall(MakeTag([stream](bool /*is_ok*/) { ReadResponse(stream); }));
  }

 private:
  struct Stream {
    const Query* query = nullptr;
    QueryCallback on_end;
    grpc::ClientContext context;
    std::unique_ptr<grpc::ClientAsyncReader<v1::GatherResponse>> reader;
    v1::GatherResponse response;
    grpc::Status status;
    size_t reply_count = 0;
  };

  static void ReadResponse(const std::shared_ptr<Stream>& stream) {
    stream->reader->Read(&stream->response, MakeTag([stream](bool has_response) {
      if (!has_response) return FinishStream(stream);
      for (const v1::ShardResult& result : stream->response.results()) {
        bridge_bench::SearchResponse response;
        if (!result.has_reply() || !response.ParseFromString(result.reply())) continue;
        VerifyHits(stream->query->calls.at(result.shard_index()), response);
        ++stream->reply_count;
      }
      // As for direct calls, a query ends with its last reply.
      if (stream->on_end && stream->reply_count == stream->query->calls.size()) {
        std::exchange(stream->on_end, nullptr)(true);
      }
      ReadResponse(stream);
    }));
  }

  static void FinishStream(const std::shared_ptr<Stream>& stream) {
    stream->reader->Finish(&stream->status, MakeTag([stream](bool /*is_ok*/) {
      if (!stream->status.ok()) ExitWithError("Gather failed: " + stream->status.error_message());
      if (stream->on_end) stream->on_end(false);
    }));
  }

  const uint32_t host_count_;
  const bool sends_hint_;
  v1::Aggregator::Stub stub_;
  CompletionLoop loop_;
};

}  // namespace

std::unique_ptr<Caller> CreateDirectCaller(const std::vector<std::string>& server_addresses,
                                           ReplicaPolicy policy) {
  return std::make_unique<DirectCaller>(server_addresses, policy);
}

std::unique_ptr<Caller> CreateBridgeCaller(const std::string& target, uint32_t host_count,
                                           bool sends_hint) {
  return std::make_unique<BridgeCaller>(target, host_count, sends_hint);
}

}  // namespace coflow::bridge_benchmark
