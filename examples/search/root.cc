// The root. It sends one query to every aggregator and prints the best hits that arrive in time.
//
// Usage: search_root TIMEOUT_MS QUERY AGGREGATOR_ID...      (uses $COFLOW_SOCKET)
#include "search.h"

int main(int argc, char** argv) try {
  if (argc < 4) return search::ReportError("usage: search_root TIMEOUT_MS QUERY AGGREGATOR_ID...");
  const auto client = search::Unwrap(coflow::Client::Connect());
  search::HitList hits;
  const coflow::GatherUpdate outcome =
      search::Unwrap(client->Gather({.service = search::kAggregatorService,
                                     .request = argv[2],
                                     .timeout = std::chrono::milliseconds(std::stoi(argv[1])),
                                     .shard_ids = search::ParseIds({argv + 3, argv + argc})},
                                    [&](const coflow::Reply& reply) { hits.MergeReply(reply); }));
  for (const uint32_t index : outcome.absent_shards) {
    std::cout << "no reply from aggregator " << argv[3 + index] << '\n';
  }
  if (!outcome.version.empty()) std::cout << "version " << outcome.version << '\n';
  std::cout << hits.Serialize();
} catch (const std::exception& exception) {
  return search::ReportError(exception.what());
}
