// A local cluster of daemons with a scenario's bottleneck, and the jobs that run its queries.
#pragma once

#include <asio/thread_pool.hpp>
#include <atomic>
#include <deque>
#include <random>
#include <thread>

#include "cluster/local_cluster.h"
#include "coflow/client.h"
#include "scenarios.h"

namespace coflow {

// What the job that started a query has observed.
struct QueryResult {
  Time start_time;
  bool is_admitted = false;
  bool has_timely_notice = false;  // Complete, demoted, missed or at_risk before the deadline.
  bool is_on_time = false;
  bool is_shed = false;
  bool is_unknown = false;
};

class Testbed {
 public:
  using ResultCallback = std::function<void(const QueryResult&)>;

  // A second service of the same hosts, whose handler is kImmediate.
  static constexpr std::string_view kOtherService = "other";

  Testbed(const OverloadScenario& scenario, bool is_stored, uint64_t seed)
      : scenario_(scenario), is_stored_(is_stored), random_(seed) {}

  // Empty paths have the meaning that LocalClusterOptions gives them.
  Result<> Start(const std::filesystem::path& daemon_path, const std::filesystem::path& data_root);
  // Only one thread may call these two. `on_result` runs once, on any thread.
  void StartQuery(Duration timeout, ResultCallback on_result);
  void StartOtherGather(Duration timeout, ResultCallback on_result);

  [[nodiscard]] const LocalCluster& GetCluster() const { return *cluster_; }
  // The hosts that are short of CPU, or else all.
  [[nodiscard]] std::vector<HostId> ListBottleneckHosts() const;
  [[nodiscard]] uint64_t GetWrongReplyCount() const { return wrong_reply_count_; }

 private:
  Result<> StartCluster(const LocalClusterOptions& options);
  Result<> StartServices(HostId host);
  void HandleNestedRequest(HostId host, const Request& request);
  [[nodiscard]] std::span<const std::byte> GetReplyBytes(uint32_t shard_index) const;
  void CheckReply(uint32_t shard_index, std::span<const std::byte> bytes);
  HostId DrawHost(HostRange range) { return range.first + random_() % range.count; }
  std::vector<HostId> DrawSenders();
  void StartGather(GatherOptions options, const std::vector<HostId>& senders,
                   ResultCallback on_result);
  void StartStoredCoflow(Duration timeout, const ResultCallback& on_result);

  const OverloadScenario scenario_;
  const bool is_stored_;
  std::mt19937_64 random_;
  CoflowId last_id_ = 0;
  std::shared_ptr<std::vector<std::byte>> content_;  // Each shard's reply is a part of it.
  std::vector<FlowSource> sources_;                  // By shard index.
  std::atomic<uint64_t> wrong_reply_count_ = 0;
  std::unique_ptr<LocalCluster> cluster_;
  std::deque<asio::thread_pool> job_threads_;
  std::vector<std::unique_ptr<Client>> clients_;
  std::vector<std::jthread> busy_loops_;
};

}  // namespace coflow
