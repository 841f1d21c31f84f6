// The processes of a sharded search service in a simulated cluster, and an operator who moves their
// shards and deploys versions. The operator never removes a shard's last replica.
#pragma once

#include <deque>
#include <list>
#include <set>

#include "harness/run_summary.h"
#include "sim/fault_injector.h"

namespace coflow {

// Answers `call`, which `host` has been given, with `text`.
void AnswerWithText(SimulatedHost& host, const ServiceCall& call, std::string_view text);

class ShardFleet final : public SimulatedJob {
 public:
  static constexpr const char* kService = "search";

  // Starts the first version. A reply is "COFLOW_ID:SHARD_ID@VERSION" and up to `max_padding`
  // spaces. A call for a shard or a version that its process does not have is added to
  // `violations`.
  ShardFleet(SimulatedCluster& cluster, std::vector<uint64_t> shard_ids, size_t max_padding,
             Violations& violations);
  ShardFleet(const ShardFleet&) = delete;
  ShardFleet& operator=(const ShardFleet&) = delete;

  // Makes random changes, one after the other, and starts none after `end_time`.
  void StartChanges(Time end_time);
  // StartChanges does this too.
  void RecordStableShards();
  // Whether one process has served the shard without a break since RecordStableShards.
  [[nodiscard]] bool HasStableReplica(uint64_t shard_id, std::string_view version) const;
  [[nodiscard]] bool IsChanging() const { return is_changing_; }
  [[nodiscard]] uint64_t GetStepCount() const { return step_number_; }

  void HandleClientStop(HostId host) override;
  void HandleClientStart(HostId host) override;

 private:
  struct Process {
    HostId host = 0;
    std::set<uint64_t> shard_ids;
    std::string version;
    uint32_t weight = kDefaultVersionWeight;
    // It gives up shards and changes its version at any time, so no shard may depend on it.
    bool is_unreliable = false;
    // What it can answer: the above, and what its unconfirmed updates have replaced.
    std::set<std::pair<uint64_t, std::string>> loaded_shards;
    int unconfirmed_count = 0;
    std::set<uint64_t> stable_ids;  // See HasStableReplica.

    uint64_t request_id = 0;  // 0 unless it is registered.
  };

  // Each step must end with a call of Publish or FinishStepAfter.
  void RunNextStep();
  void FinishStepAfter(Duration delay);
  // Registers the process, or updates its registration. The result ends the step.
  void Publish(Process& process);
  void HandleCall(const Process& process, const ServiceCall& call);

  void PlanChange();
  void PlanMove();
  void PlanDeployment(const std::string& version, uint32_t weight);
  void PlanWeight(const std::string& version, uint32_t weight);
  void PlanRetirement(const std::string& version);
  void PlanUnreliableChange();
  std::vector<Process*> ListProcesses(const std::string& version);
  std::set<uint64_t> DrawShards();
  HostId DrawHost() { return sampler_.DrawIndex(cluster_.GetOptions().host_count); }

  SimulatedCluster& cluster_;
  const std::vector<uint64_t> shard_ids_;
  const size_t max_padding_;
  Violations& violations_;
  Sampler sampler_;
  std::list<Process> processes_;
  std::vector<std::string> versions_;  // Those whose deployment is finished or planned.
  int last_version_number_ = 1;
  std::deque<std::function<void()>> steps_;
  uint64_t step_number_ = 0;
  bool is_changing_ = false;
  Time end_time_;
};

}  // namespace coflow
