// What the three programs of the search share. The root sends a query to the aggregators, and each
// aggregator sends it to its shards. Both are addressed by id, so no program knows a host. A
// request is the query's text, and a reply is a HitList.
#pragma once

#include <coflow/client.h>

#include <csignal>
#include <iostream>
#include <set>
#include <sstream>

namespace search {

inline constexpr const char* kShardService = "search-shard";
inline constexpr const char* kAggregatorService = "search-aggregator";

// The best hits so far, and how many shards contributed to them.
class HitList {
 public:
  explicit HitList(int shard_count = 0) : shard_count_(shard_count) {}

  void AddHit(int score, std::string document) {
    hits_.emplace(-score, std::move(document));
    if (hits_.size() > kMaxHitCount) hits_.erase(std::prev(hits_.end()));
  }

  // Adds the hits of a list that Serialize wrote.
  void MergeReply(const coflow::Reply& reply) {
    std::istringstream lines{std::string(reply.payload.GetText())};
    int number = 0;
    if (lines >> number) shard_count_ += number;
    std::string text;
    std::getline(lines, text);
    while (lines >> number && std::getline(lines.ignore(), text)) AddHit(number, text);
  }

  [[nodiscard]] std::string Serialize() const {
    std::ostringstream lines;
    lines << shard_count_ << " shards searched\n";
    for (const auto& [rank, document] : hits_) lines << -rank << '\t' << document << '\n';
    return lines.str();
  }

 private:
  static constexpr size_t kMaxHitCount = 10;

  int shard_count_;
  std::multiset<std::pair<int, std::string>> hits_;  // The negated score, and the document.
};

template <typename T>
T Unwrap(coflow::Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

inline std::vector<uint64_t> ParseIds(std::span<char*> arguments) {
  std::vector<uint64_t> ids;
  for (const std::string argument : arguments) {
    if (argument.empty() || argument.find_first_not_of("0123456789") != std::string::npos)
      throw std::runtime_error("expected a decimal id, got " + argument);
    ids.push_back(std::stoull(argument));
  }
  return ids;
}

// Returns at SIGINT or SIGTERM, once the running requests have been answered.
inline void ServeUntilStopped(coflow::Client& client, const std::string& service,
                              coflow::ServiceHandler handler, coflow::ServeOptions options) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM}) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);  // The client's own threads block every signal.
  Unwrap(client.Serve(service, std::move(handler), std::move(options)));
  std::cout << "serving " << service << " on host " << client.GetHostId() << std::endl;
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  client.StopServing(service);
}

inline int ReportError(std::string_view message) {
  std::cerr << "error: " << message << '\n';
  return 1;
}

}  // namespace search
