// The caller of compare_addressing.py. It runs COUNT gathers, one after the other, and checks that
// each reply is the request. Shard i has the id i, and the replicas i, i + 1 and i + 2 modulo
// HOSTS.
//
// Usage: addressing_bench SOCKET ids|hosts SHARDS HOSTS COUNT
#include <coflow/client.h>

#include <iostream>

int main(int argc, char** argv) try {
  if (argc != 6)
    throw std::runtime_error("usage: addressing_bench SOCKET ids|hosts SHARDS HOSTS COUNT");
  const auto client = coflow::Client::Connect(argv[1]);
  if (!client) throw std::runtime_error(client.error().message);
  coflow::GatherOptions options{
      .service = argv[2], .request = std::string(200, 'q'), .timeout = std::chrono::seconds(10)};
  const uint64_t host_count = std::stoul(argv[4]);
  for (uint64_t id = 0; id < std::stoul(argv[3]); ++id) {
    if (options.service == "ids") {
      options.shard_ids.push_back(id);
      continue;
    }
    std::vector<coflow::HostId>& replicas = options.shards.emplace_back();
    for (uint64_t offset = 0; offset < 3; ++offset) replicas.push_back((id + offset) % host_count);
  }
  for (int count = std::stoi(argv[5]); count > 0; --count) {
    bool has_other_reply = false;
    const auto update = (*client)->Gather(options, [&](const coflow::Reply& reply) {
      has_other_reply |= reply.payload.GetText() != options.request.GetText();
    });
    if (!update || update->status != coflow::Status::kComplete || has_other_reply)
      throw std::runtime_error("a gather is missed, or has a wrong reply");
  }
} catch (const std::exception& exception) {
  std::cerr << "error: " << exception.what() << '\n';
  return 1;
}
