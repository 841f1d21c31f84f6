// An aggregator. It answers each request of the root with a nested gather from its shards.
//
// Usage: search_aggregator AGGREGATOR_ID SHARD_ID...      (uses $COFLOW_SOCKET)
#include "search.h"

namespace {

// Returns at once, so one thread serves any number of concurrent queries.
void StartQuery(coflow::Client& client, const std::vector<uint64_t>& shard_ids,
                const coflow::Request& request) {
  const auto hits = std::make_shared<search::HitList>();
  // With a parent, the gather ends shortly before the root's deadline. So if a shard is late, there
  // is still time to answer with the hits of the others. All aggregators of a query use the same
  // version of the index.
  client.GatherAsync(
      {.service = search::kShardService,
       .request = request.GetPayload(),
       .parent = &request,
       .shard_ids = shard_ids},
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
  if (argc < 3) return search::ReportError("usage: search_aggregator AGGREGATOR_ID SHARD_ID...");
  const std::vector<uint64_t> shard_ids = search::ParseIds({argv + 2, argv + argc});
  const auto client = search::Unwrap(coflow::Client::Connect());
  search::ServeUntilStopped(
      *client, search::kAggregatorService,
      [&](const coflow::Request& request) { StartQuery(*client, shard_ids, request); },
      {.shard_ids = search::ParseIds({argv + 1, 1}), .version = coflow::kAnyVersion});
} catch (const std::exception& exception) {
  return search::ReportError(exception.what());
}
