// A query fan-out: the aggregator asks every shard, and the replies are one coflow.
//
// Usage: fan_out AGGREGATOR_SOCKET SHARD_SOCKET...
#include <coflow/client.h>

#include <iostream>

namespace {

template <typename T>
T Unwrap(coflow::Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

// Runs on a shard. In a real service, `encoded_spec` and `flow_id` arrive in the query RPC.
void HandleQuery(coflow::Client& client, const std::string& encoded_spec, coflow::FlowId flow_id) {
  const coflow::CoflowSpec spec = Unwrap(coflow::DecodeSpec(encoded_spec));
  const std::string reply = "hits of shard " + std::to_string(flow_id);
  client.SendAsync(spec, flow_id, coflow::FlowSource::Copy(std::as_bytes(std::span(reply))),
                   spec.lead, [](const coflow::Result<>& /*result*/) {});
}

// Runs on the aggregator.
void RunQuery(coflow::Client& client, const std::vector<std::unique_ptr<coflow::Client>>& shards) {
  coflow::CoflowOptions options{.id = 1, .timeout = std::chrono::seconds(10)};
  for (coflow::FlowId id = 0; id < shards.size(); ++id) options.flows.push_back({.id = id});
  const coflow::CoflowSpec spec = Unwrap(client.CreateSpec(options));

  client.OpenAsync(spec, options.flows, [](const coflow::Result<coflow::StatusUpdate>& update) {
    if (!update) {
      std::cerr << "error: " << update.error().message << '\n';
    } else if (update->status == coflow::Status::kDemoted || update->at_risk) {
      std::cerr << "the replies may be late: start the fallback now\n";
    }
  });
  for (coflow::FlowId id = 0; id < shards.size(); ++id) {
    HandleQuery(*shards[id], coflow::EncodeSpec(spec), id);
  }

  // After a miss, `flows` has the replies that arrived and `missing_flows` names the others.
  const coflow::ReadResult result = Unwrap(client.Read(spec));
  for (const coflow::ReceivedFlow& flow : result.flows) {
    std::cout.write(reinterpret_cast<const char*>(flow.bytes.data()), std::ssize(flow.bytes));
    std::cout << '\n';
  }
  std::cout << result.flows.size() << " of " << shards.size() << " shards replied\n";
  Unwrap(client.Release(spec));
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc < 3) throw std::runtime_error("usage: fan_out AGGREGATOR_SOCKET SHARD_SOCKET...");
  const auto aggregator = Unwrap(coflow::Client::Connect(argv[1]));
  std::vector<std::unique_ptr<coflow::Client>> shards;
  for (const char* socket_path : std::span(argv + 2, argv + argc)) {
    shards.push_back(Unwrap(coflow::Client::Connect(socket_path)));
  }
  RunQuery(*aggregator, shards);
} catch (const std::exception& exception) {
  std::cerr << "error: " << exception.what() << '\n';
  return 1;
}
