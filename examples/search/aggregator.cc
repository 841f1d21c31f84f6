// An aggregator. It answers each request of the root with a nested gather from its shards.
//
// Usage: search_aggregator SHARD...      (a SHARD is host ids such as 3 or 3,4; uses
// $COFLOW_SOCKET)
#include "search.h"

namespace {

// Returns at once, so one thread serves any number of concurrent queries.
void StartQuery(coflow::Client& client, const std::vector<std::vector<coflow::HostId>>& shards,
                const coflow::Request& request) {
  const auto hits = std::make_shared<search::HitList>();
  // With a parent, the gather ends shortly before the root's deadline. So if a shard is late, there
  // is still time to answer with the hits of the others.
  client.GatherAsync(
      {.service = search::kShardService,
       .request = request.GetPayload(),
       .shards = shards,
       .parent = &request},
      [hits](const coflow::Reply& reply) { hits->MergeReply(reply); },
      [hits, request](const coflow::Result<coflow::GatherUpdate>& update) {
        if (!update) {
          request.Fail(update.error());
        } else if (coflow::IsTerminal(update->status)) {
          request.Reply(hits->Serialize());
        }
      });
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc < 2) return search::ReportError("usage: search_aggregator SHARD...");
  const auto shards = search::ParseShards({argv + 1, argv + argc});
  const auto client = search::Unwrap(coflow::Client::Connect());
  search::ServeUntilStopped(
      *client, search::kAggregatorService,
      [&](const coflow::Request& request) { StartQuery(*client, shards, request); });
} catch (const std::exception& exception) {
  return search::ReportError(exception.what());
}
