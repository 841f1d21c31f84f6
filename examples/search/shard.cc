// A search shard. Each line of the corpus is a document; its score is its count of query terms.
//
// Usage: search_shard LISTEN_ADDRESS CORPUS_FILE      (prints its port; uses $COFLOW_SOCKET)
#include <coflow/client.h>
#include <grpcpp/grpcpp.h>

#include <fstream>
#include <iostream>
#include <sstream>

#include "ranking.h"
#include "search.grpc.pb.h"

namespace search {
namespace {

class ShardService final : public Shard::Service {
 public:
  ShardService(coflow::Client& client, std::istream& corpus) : client_(client) {
    for (std::string line; std::getline(corpus, line);) documents_.push_back(line);
  }

  grpc::Status Search(grpc::ServerContext* /*context*/, const SearchRequest* request,
                      SearchAccepted* /*response*/) override {
    const auto spec = coflow::DecodeSpec(request->coflow_spec());
    if (!spec) return {grpc::StatusCode::INVALID_ARGUMENT, spec.error().message};

    const auto hits = std::make_shared<std::string>(FindHits(*request).SerializeAsString());
    client_.SendAsync(*spec, request->flow_id(),
                      coflow::FlowSource::Borrow(std::as_bytes(std::span(*hits)), hits), spec->lead,
                      [](const coflow::Result<>& result) {
                        if (!result) std::cerr << "flow failed: " << result.error().message << '\n';
                      });
    return grpc::Status::OK;
  }

 private:
  [[nodiscard]] HitList FindHits(const SearchRequest& request) const {
    HitList list;
    for (const std::string& document : documents_) {
      uint32_t score = 0;
      std::istringstream words(document);
      for (std::string word; words >> word;) {
        score += std::count(request.terms().begin(), request.terms().end(), word);
      }
      if (score == 0) continue;
      Hit& hit = *list.add_hits();
      hit.set_score(score);
      hit.set_document(document);
    }
    KeepBestHits(list, request.hit_limit());
    return list;
  }

  coflow::Client& client_;
  std::vector<std::string> documents_;
};

int ReportError(const std::string& message) {
  std::cerr << "error: " << message << '\n';
  return 1;
}

int RunShard(const std::string& listen_address, const std::string& corpus_path) {
  std::ifstream corpus(corpus_path);
  if (!corpus) return ReportError("cannot open " + corpus_path);
  const auto client = coflow::Client::Connect();
  if (!client) return ReportError(client.error().message);

  ShardService service(**client, corpus);
  int port = 0;
  const auto server =
      grpc::ServerBuilder()
          .AddListeningPort(listen_address, grpc::InsecureServerCredentials(), &port)
          .RegisterService(&service)
          .BuildAndStart();
  if (!server) return ReportError("cannot listen on " + listen_address);
  std::cout << port << std::endl;
  server->Wait();
  return 0;
}

}  // namespace
}  // namespace search

int main(int argc, char** argv) {
  if (argc != 3) return search::ReportError("usage: search_shard LISTEN_ADDRESS CORPUS_FILE");
  return search::RunShard(argv[1], argv[2]);
}
