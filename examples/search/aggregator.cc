// Scatters one query over gRPC and gathers the hits as a coflow. After a miss it ranks the hits
// that did arrive, and names the missing shards.
//
// Usage: search_aggregator TIMEOUT_MS QUERY SHARD_ADDRESS...      (uses $COFLOW_SOCKET)
#include <coflow/client.h>
#include <grpcpp/grpcpp.h>

#include <deque>
#include <iostream>
#include <latch>
#include <random>
#include <sstream>

#include "ranking.h"
#include "search.grpc.pb.h"

namespace search {
namespace {

constexpr uint32_t kHitLimit = 10;

// Sends the request to every shard. The destructor cancels the calls that are still running.
class Scatter {
 public:
  Scatter(const coflow::CoflowSpec& spec, const std::string& query, std::span<char*> addresses)
      : running_calls_(std::ssize(addresses)) {
    SearchRequest request;
    std::istringstream terms(query);
    for (std::string term; terms >> term;) request.add_terms(term);
    request.set_hit_limit(kHitLimit);
    request.set_coflow_spec(coflow::EncodeSpec(spec));

    for (const char* address : addresses) {
      request.set_flow_id(calls_.size());
      Call& call = calls_.emplace_back();
      call.request = request;
      call.stub = Shard::NewStub(grpc::CreateChannel(address, grpc::InsecureChannelCredentials()));
      // A failed call needs no handling of its own: it shows as a missing flow.
      call.stub->async()->Search(&call.context, &call.request, &call.response,
                                 [this](const grpc::Status&) { running_calls_.count_down(); });
    }
  }

  ~Scatter() {
    for (Call& call : calls_) call.context.TryCancel();
    running_calls_.wait();
  }

 private:
  struct Call {
    std::unique_ptr<Shard::Stub> stub;
    grpc::ClientContext context;
    SearchRequest request;
    SearchAccepted response;
  };

  std::deque<Call> calls_;
  std::latch running_calls_;
};

coflow::Result<> PrintHits(const coflow::ReadResult& result, std::span<char*> addresses) {
  HitList merged;
  for (const coflow::ReceivedFlow& flow : result.flows) {
    HitList list;
    if (!list.ParseFromArray(flow.bytes.data(), static_cast<int>(flow.bytes.size()))) {
      return tl::unexpected(coflow::Error{coflow::ErrorCode::kInvalidArgument,
                                          "flow " + std::to_string(flow.id) + " is not a HitList"});
    }
    merged.MergeFrom(list);
  }
  KeepBestHits(merged, kHitLimit);

  std::cout << "status: " << (result.status ? coflow::GetName(*result.status) : "unknown") << '\n';
  for (const coflow::FlowId id : result.missing_flows) {
    std::cout << "missing shard: " << addresses[id] << '\n';
  }
  for (const Hit& hit : merged.hits()) std::cout << hit.score() << '\t' << hit.document() << '\n';
  return {};
}

coflow::Result<> RunQuery(coflow::Client& client, coflow::Duration timeout,
                          const std::string& query, std::span<char*> addresses) {
  coflow::CoflowOptions options{.id = std::random_device()(), .timeout = timeout};
  for (coflow::FlowId id = 0; id < addresses.size(); ++id) options.flows.push_back({.id = id});
  return client.CreateSpec(options).and_then([&](const coflow::CoflowSpec& spec) {
    const Scatter scatter(spec, query, addresses);  // A flow may be sent before Open.
    return client.Open(spec, options.flows)
        .and_then([&] { return client.Read(spec); })
        .and_then([&](const coflow::ReadResult& result) { return PrintHits(result, addresses); })
        .and_then([&] { return client.Release(spec); });
  });
}

}  // namespace
}  // namespace search

int main(int argc, char** argv) {
  int32_t timeout_ms = 0;
  if (argc < 4 || !(std::istringstream(argv[1]) >> timeout_ms)) {
    std::cerr << "usage: search_aggregator TIMEOUT_MS QUERY SHARD_ADDRESS...\n";
    return 2;
  }
  const auto result = coflow::Client::Connect().and_then([&](const auto& client) {
    return search::RunQuery(*client, std::chrono::milliseconds(timeout_ms), argv[2],
                            {argv + 3, argv + argc});
  });
  if (!result) std::cerr << "error: " << result.error().message << '\n';
  return result ? 0 : 1;
}
