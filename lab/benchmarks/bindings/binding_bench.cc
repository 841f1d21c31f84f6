// The C++ baseline of compare_bindings.py, whose README describes the arguments and the output.
#include <coflow/client.h>

#include <cstdlib>
#include <fstream>
#include <iostream>
#include <numeric>
#include <sstream>

namespace {

constexpr const char* kService = "bench";

template <typename T>
T GetValueOrThrow(coflow::Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

std::unique_ptr<coflow::Client> OpenClient(const std::string& node) {
  const size_t colon = node.rfind(':');
  if (colon == std::string::npos) return GetValueOrThrow(coflow::Client::Connect(node));
  return GetValueOrThrow(coflow::Client::StartEmbedded(
      {.cluster_file = node.substr(0, colon), .host = node.substr(colon + 1)}));
}

std::vector<uint64_t> ListShardIds(uint64_t first_id, size_t count) {
  std::vector<uint64_t> shard_ids(count);
  std::iota(shard_ids.begin(), shard_ids.end(), first_id);
  return shard_ids;
}

void ServeShards(coflow::Client& client, const coflow::Buffer& reply,
                 std::vector<uint64_t> shard_ids) {
  const bool is_copied = std::getenv("BENCH_COPIES") != nullptr;
  const auto handler = [=](const coflow::Request& request) {
    is_copied ? request.Reply(reply.GetBytes()) : request.Reply(reply);
  };
  GetValueOrThrow(client.Serve(kService, handler, {.shard_ids = std::move(shard_ids)}));
  std::cout << "ready" << std::endl;
  for (std::string line; std::getline(std::cin, line);) continue;
}

coflow::Duration MeasureGather(coflow::Client& client, const coflow::GatherOptions& options,
                               std::string_view expected_reply) {
  const coflow::Time start_time = coflow::Clock::now();
  std::vector<coflow::Reply> replies;
  replies.reserve(options.shard_ids.size());
  const coflow::GatherUpdate update = GetValueOrThrow(
      client.Gather(options, [&](coflow::Reply reply) { replies.push_back(std::move(reply)); }));
  const coflow::Duration duration = coflow::Clock::now() - start_time;
  if (update.status != coflow::Status::kComplete) throw std::runtime_error("a gather was missed");
  for (const coflow::Reply& reply : replies) {
    if (reply.payload.GetText() != expected_reply) throw std::runtime_error("a reply is wrong");
  }
  return duration;
}

void CallShards(coflow::Client& client, std::string_view expected_reply, size_t shard_count) {
  const coflow::GatherOptions options{.service = kService,
                                      .request = std::string(200, 'q'),
                                      .timeout = std::chrono::seconds(5),
                                      .shard_ids = ListShardIds(0, shard_count)};
  std::cout << "ready" << std::endl;
  for (size_t gather_count = 0; std::cin >> gather_count;) {
    std::vector<coflow::Duration> durations(gather_count);
    for (auto& duration : durations) duration = MeasureGather(client, options, expected_reply);
    for (const auto duration : durations) std::cout << duration.count() << ' ';
    std::cout << std::endl;
  }
}

}  // namespace

int main(int argc, char** argv) try {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  const bool is_server = arguments.size() == 5 && arguments[0] == "serve";
  if (!is_server && (arguments.size() != 4 || arguments[0] != "call")) {
    throw std::runtime_error(
        "usage: binding_bench serve NODE REPLY_FILE FIRST_SHARD_ID SHARD_COUNT\n"
        "       binding_bench call NODE REPLY_FILE SHARD_COUNT");
  }
  const coflow::Buffer reply = (std::ostringstream() << std::ifstream(arguments[2]).rdbuf()).str();
  const auto client = OpenClient(arguments[1]);
  const size_t shard_count = std::stoul(arguments.back());
  is_server ? ServeShards(*client, reply, ListShardIds(std::stoul(arguments[3]), shard_count))
            : CallShards(*client, reply, shard_count);
} catch (const std::exception& exception) {
  std::cerr << "error: " << exception.what() << '\n';
  return 1;
}
