// What the three programs of the search share. The root sends a query to the aggregators, and each
// aggregator sends it to its shards. A request is the query's text, and a reply is a HitList.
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

// Each argument is one shard: the host ids of its replicas, separated by commas.
inline std::vector<std::vector<coflow::HostId>> ParseShards(std::span<char*> arguments) {
  std::vector<std::vector<coflow::HostId>> shards;
  for (const std::string argument : arguments) {
    std::istringstream ids(argument);
    shards.emplace_back();
    do {
      ids >> shards.back().emplace_back();
      if (!ids) throw std::runtime_error("expected host ids such as 1,2, got " + argument);
    } while (ids.get() == ',');
  }
  return shards;
}

// Returns at SIGINT or SIGTERM, once the running requests have been answered.
inline void ServeUntilStopped(coflow::Client& client, const std::string& service,
                              coflow::ServiceHandler handler) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM}) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);  // The client's own threads block every signal.
  Unwrap(client.Serve(service, std::move(handler)));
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
