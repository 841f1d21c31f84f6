// A deterministic cluster in virtual time. See docs/simulator.md.
//
//   SimulatedCluster cluster({.host_count = 3});
//   const std::vector<ExpectedFlow> flows{{.id = 7}};
//   const auto spec = *cluster.GetHost(0).CreateSpec({.id = 1, .timeout = 50ms, .flows = flows});
//   const auto watch = cluster.GetHost(0).Submit(OpenRequest{spec, flows, /*watch=*/true});
//   cluster.GetHost(1).Submit(MakeSendRequest(spec, 7, FlowContent{.size = 5000}));
//   cluster.RunUntilFinished(*watch);
#pragma once

#include "harness/content.h"
#include "sim/host.h"

namespace coflow {

SendRequest MakeSendRequest(const CoflowSpec& spec, FlowId flow_id, const FlowContent& content,
                            HostId receiver = kUnknownHost);
void AddMetrics(const NodeMetrics& metrics, NodeMetrics& sum);

class SimulatedCluster {
 public:
  static constexpr Duration kDefaultTimeout = std::chrono::seconds(60);

  // Starts every host of `shard`.
  explicit SimulatedCluster(SimulatedClusterOptions options, ShardId shard = {});
  SimulatedCluster(const SimulatedCluster&) = delete;
  SimulatedCluster& operator=(const SimulatedCluster&) = delete;

  [[nodiscard]] const SimulatedClusterOptions& GetOptions() const { return options_; }
  // Simulated time, which starts at zero and which no host can read.
  [[nodiscard]] Time GetTime() const { return queue_.GetTime(); }
  EventQueue& GetQueue() { return queue_; }
  Fabric& GetFabric() { return fabric_; }
  // `host` must be in this shard.
  SimulatedHost& GetHost(HostId host) { return hosts_.at(host / shard_count_); }
  // The sum of each metric over all hosts.
  [[nodiscard]] NodeMetrics SumMetrics() const;

  // Makes the first `member_count` hosts the cluster, as a reload of the cluster file does, and
  // declares the others removed.
  void SetMemberCount(size_t member_count);
  // Adds `hosts` to the cluster, or removes them and lists them in `removed_host_ids`.
  void SetMembers(const std::vector<HostId>& hosts, bool is_member);
  // Changes the racks and zones in every cluster file. `labels` is indexed by HostId.
  void SetLabels(const std::vector<HostLabels>& labels);
  // The same, only in the file of `host`, until the next change of the common file.
  void SetLabelsAt(HostId host, const std::vector<HostLabels>& labels);
  // Sets the recovery_id of `host` in its cluster file, and in every later one. 0 deletes the key.
  void SetRecoveryId(HostId host, RecoveryId id);
  // Changes the link_mbps of `host` in every node's membership, and not in the fabric.
  void SetConfiguredMbps(HostId host, double link_mbps);
  // Deletes the entries of `hosts` from every cluster file, without declaring them removed.
  void OmitMembers(const std::vector<HostId>& hosts);
  // Gives `host` its own cluster file, which is the common one without `omitted_hosts`. That lasts
  // across restarts, until the next change of the common file.
  // With `is_declared`, it also lists them in `removed_host_ids`.
  void OmitMembersAt(HostId host, const std::vector<HostId>& omitted_hosts,
                     bool is_declared = false);

  void RunFor(Duration duration);
  // Tests `condition` after each event. Returns false if `timeout` passes first.
  bool RunUntil(const std::function<bool()>& condition, Duration timeout = kDefaultTimeout);
  bool RunUntilFinished(const ReplyLog& log, Duration timeout = kDefaultTimeout) {
    return RunUntil([&] { return log.is_finished; }, timeout);
  }

 private:
  [[nodiscard]] Membership CopyMembershipWithout(const std::vector<HostId>& hosts) const;
  void SetMembership(Membership membership);

  SimulatedClusterOptions options_;
  size_t shard_count_;
  EventQueue queue_;
  Fabric fabric_;
  std::unique_ptr<Policy> policy_;
  std::deque<SimulatedHost> hosts_;
};

}  // namespace coflow
