// The shortest complete gather: each shard serves "search", and the aggregator queries all of them.
// For brevity this one process holds every host's client; in a real job each host runs its own.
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

// Runs on a shard, for each request.
void HandleQuery(const coflow::Request& request) {
  const std::string query(request.GetPayload().GetText());
  request.Reply(query + " of shard " + std::to_string(request.GetShardIndex()));
}

// Runs on the aggregator. Each element of `shards` lists the hosts that can answer for one shard.
void RunQuery(coflow::Client& client, const std::vector<std::vector<coflow::HostId>>& shards) {
  std::vector<std::string> results(shards.size(), "(no reply)");
  const coflow::GatherUpdate outcome =
      Unwrap(client.Gather({.service = "search",
                            .request = "hits",
                            .timeout = std::chrono::seconds(10),
                            .shards = shards},
                           [&](const coflow::Reply& reply) {
                             results[reply.shard_index] =
                                 reply.error ? reply.error->message : reply.payload.GetText();
                           }));

  // If the status is missed, outcome.absent_shards lists the shards that were late or failed.
  for (const std::string& result : results) std::cout << result << '\n';
  std::cout << outcome.reply_count << " of " << shards.size() << " shards replied\n";
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc < 3) throw std::runtime_error("usage: fan_out AGGREGATOR_SOCKET SHARD_SOCKET...");
  std::vector<std::unique_ptr<coflow::Client>> shard_clients;
  std::vector<std::vector<coflow::HostId>> shards;
  for (const char* socket_path : std::span(argv + 2, argv + argc)) {
    const auto& client = shard_clients.emplace_back(Unwrap(coflow::Client::Connect(socket_path)));
    Unwrap(client->Serve("search", HandleQuery));
    shards.push_back({client->GetHostId()});
  }
  RunQuery(*Unwrap(coflow::Client::Connect(argv[1])), shards);
} catch (const std::exception& exception) {
  std::cerr << "error: " << exception.what() << '\n';
  return 1;
}
