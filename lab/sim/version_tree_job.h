// Random trees of gathers, up to three tiers deep, by id and by host, over services whose processes
// keep gaining, changing and losing their versions. Some services have no shard ids, and some
// queries have a later phase. Queries may fail, but must not mix versions.
#pragma once

#include "harness/run_summary.h"
#include "sim/fault_injector.h"

namespace coflow {

class VersionTreeJob final : public SimulatedJob {
 public:
  VersionTreeJob(SimulatedCluster& cluster, Violations& violations);
  VersionTreeJob(const VersionTreeJob&) = delete;
  VersionTreeJob& operator=(const VersionTreeJob&) = delete;

  // Changes the version of one process.
  void ChangeVersion();
  // Gives each service one state, in which every tree can succeed.
  void SettleVersions();
  void StartQuery(bool must_succeed);

  void HandleClientStop(HostId host) override;
  void HandleClientStart(HostId host) override;

 private:
  struct Process {
    size_t service = 0;
    HostId host = 0;
    std::string version;
    bool serves_any_version = false;  // It then keeps kAnyVersion.
    uint64_t request_id = 0;          // 0 unless it is registered.
  };
  // Gets "|SERVICE@VERSION" for each call of the subtree, and "|!MESSAGE" for each error.
  using TextCallback = std::function<void(const std::string& text, const std::string& version)>;

  void Publish(Process& process);
  // Appends the results of `gather_count` nested gathers to `text`, and then answers `call`.
  void ContinueCall(HostId host, const ServiceCall& call, uint64_t gather_count,
                    const std::string& text);
  [[nodiscard]] static bool HasShardIds(size_t service) { return service % 4 != 2; }
  GatherRequest DrawRequest(uint8_t depth, size_t service);
  void StartGather(HostId host, GatherRequest request, TextCallback on_text);
  void CheckQuery(const std::string& text, const std::string& reported_version, bool must_succeed);
  HostId DrawHost() { return sampler_.DrawIndex(cluster_.GetOptions().host_count); }

  SimulatedCluster& cluster_;
  Violations& violations_;
  Sampler sampler_;
  // Some trees have more services than a TreeVersion lists.
  const size_t service_count_ = sampler_.DrawIndex(5) == 0 ? 40 : 2 + sampler_.DrawIndex(5);
  bool is_settled_ = true;
  std::map<HostId, uint64_t> client_stop_counts_;  // A query ends with its client.
  std::vector<Process> processes_;                 // Those of service i are at 2 * i and 2 * i + 1.
};

}  // namespace coflow
