#include "benchmarks/grpc_bridge/workload.h"

#include <algorithm>
#include <numeric>
#include <random>
#include <span>

namespace coflow::bridge_benchmark {
namespace {

using std::chrono::microseconds;

// Returns a query that can be on time on idle hosts.
Query SampleQuery(const WorkloadOptions& options, std::mt19937_64& random) {
  const auto sample_uniform = [&](double low, double high) {
    return std::uniform_real_distribution(low, high)(random);
  };
  const auto sample_log_normal = [&](double sigma) {
    return std::lognormal_distribution(0.0, sigma)(random);
  };
  std::vector<uint32_t> shards(options.host_count);
  std::iota(shards.begin(), shards.end(), 0);
  while (true) {
    // In `compute`, a query asks 100 to 400 of 448 hosts for 50 KB to 1 MB.
    const double full_width = sample_uniform(100, 400);
    const auto width = std::max(1L, std::lround(full_width / 448 * options.host_count));
    const double mean_bytes = 50'000 * std::pow(20, sample_uniform(0, 1)) / full_width;
    const double median_work_us = 5000 * sample_log_normal(1.0);
    Query query{.timeout = microseconds(std::lround(sample_uniform(20'000, 300'000))),
                .cost_hint = microseconds(std::lround(median_work_us * sample_log_normal(0.4))),
                .aggregator = static_cast<uint32_t>(random() % options.aggregator_count)};
    std::ranges::shuffle(shards, random);
    uint32_t max_work_us = 0;
    for (const uint32_t shard : std::span(shards).first(width)) {
      bridge_bench::SearchRequest& request = query.calls.emplace_back(ShardCall{shard}).request;
      request.set_work_us(std::lround(median_work_us * sample_log_normal(0.25)));
      request.set_reply_bytes(std::lround(mean_bytes * sample_log_normal(0.5)));
      request.set_content_seed(random());
      max_work_us = std::max(max_work_us, request.work_us());
    }
    if (microseconds(max_work_us * 11 / 10 + 8000) <= query.timeout) return query;
  }
}

Query BuildQueryWithoutWork(const WorkloadOptions& options, std::mt19937_64& random) {
  Query query{.timeout = std::chrono::milliseconds(200),
              .aggregator = static_cast<uint32_t>(random() % options.aggregator_count)};
  const uint32_t first_shard = random() % options.host_count;
  for (uint32_t index = 0; index < options.call_count; ++index) {
    ShardCall& call =
        query.calls.emplace_back(ShardCall{(first_shard + index) % options.host_count});
    call.request.set_reply_bytes(options.reply_bytes);
    call.request.set_content_seed(random());
  }
  return query;
}

}  // namespace

std::vector<Query> GenerateQueries(const WorkloadOptions& options) {
  std::mt19937_64 random(options.seed);
  const double duration_us = options.duration_s * 1e6;
  const double total_work_us =
      options.utilization * options.host_count * kWorkerCount * duration_us;
  std::vector<Query> queries;
  const bool has_work = options.rate == 0;
  for (double work_us = 0;
       has_work ? work_us < total_work_us : queries.size() < options.rate * options.duration_s;) {
    Query& query = queries.emplace_back(has_work ? SampleQuery(options, random)
                                                 : BuildQueryWithoutWork(options, random));
    // Independent uniform starts are a Poisson process with a given count.
    query.start = microseconds(random() % std::lround(duration_us));
    for (const ShardCall& call : query.calls) work_us += call.request.work_us();
  }
  std::ranges::sort(queries, {}, &Query::start);
  return queries;
}

std::string BuildHits(const bridge_bench::SearchRequest& request) {
  std::string hits(request.reply_bytes(), '\0');
  uint32_t state = request.content_seed();
  for (char& byte : hits) byte = static_cast<char>((state = state * 1664525 + 1013904223) >> 24);
  return hits;
}

}  // namespace coflow::bridge_benchmark
