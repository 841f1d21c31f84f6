// A shard. Each line of its corpus is a document, whose score is its count of query terms.
//
// Usage: search_shard SHARD_ID CORPUS_FILE [VERSION]      (uses $COFLOW_SOCKET)
#include <fstream>
#include <iterator>

#include "search.h"

namespace {

std::multiset<std::string> SplitWords(std::string_view text) {
  std::istringstream words{std::string(text)};
  return {std::istream_iterator<std::string>(words), std::istream_iterator<std::string>()};
}

search::HitList FindHits(const std::vector<std::string>& documents, std::string_view query) {
  const std::multiset<std::string> terms = SplitWords(query);
  search::HitList hits(/*shard_count=*/1);
  for (const std::string& document : documents) {
    int score = 0;
    for (const std::string& word : SplitWords(document))
      score += static_cast<int>(terms.count(word));
    if (score > 0) hits.AddHit(score, document);
  }
  return hits;
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 3 && argc != 4)
    return search::ReportError("usage: search_shard SHARD_ID CORPUS_FILE [VERSION]");
  std::ifstream corpus(argv[2]);
  if (!corpus) return search::ReportError(std::string("cannot open ") + argv[2]);
  std::vector<std::string> documents;
  for (std::string line; std::getline(corpus, line);) documents.push_back(line);

  const auto client = search::Unwrap(coflow::Client::Connect());
  search::ServeUntilStopped(
      *client, search::kShardService,
      [&](const coflow::Request& request) {
        request.Reply(FindHits(documents, request.GetPayload()).Serialize());
      },
      {.shard_ids = search::ParseIds({argv + 1, 1}), .version = argc == 4 ? argv[3] : ""});
} catch (const std::exception& exception) {
  return search::ReportError(exception.what());
}
