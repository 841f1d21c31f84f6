// What the campaigns without a Scenario share. They run in rounds: faults overlap with requests and
// heal, the gauges must return to 0, and every acknowledged flow is read.
#pragma once

#include "sim/acknowledgement_checker.h"
#include "sim/campaign.h"
#include "sim/recovery_operator.h"

namespace coflow {

class AuditedRun {
 public:
  virtual ~AuditedRun() = default;

 protected:
  // `sampler` has drawn `options`. With a `log`, the cluster writes its warnings and frames there.
  AuditedRun(SimulatedClusterOptions options, const Sampler& sampler, bool has_early_operator,
             std::ostream* log);

  [[nodiscard]] virtual bool IsDropped(const SimulatedDatagram& /*datagram*/) const {
    return false;
  }
  // The gauges that must return to 0 after a heal, or an empty string if they have.
  [[nodiscard]] virtual std::string DescribeGauges(const NodeMetrics& metrics) const;

  [[nodiscard]] bool IsValid() const { return report_.violations.counts.empty(); }
  [[nodiscard]] bool IsMember(HostId id) const { return std::ranges::count(members_, id) > 0; }
  bool DrawChance(double probability) { return sampler_.DrawUniform() < probability; }
  HostId DrawHost(std::span<const HostId> hosts) { return hosts[sampler_.DrawIndex(hosts.size())]; }
  HostId DrawMember() { return DrawHost(members_); }
  Duration DrawDelay();
  void Log(std::string_view text);

  void TakeBackup(HostId id);
  void StartHost(HostId id);
  // Stops the daemon. Without `restore_kind` the disk is emptied, and otherwise gets its backup.
  void ReplaceDisk(HostId id, std::optional<RestoreKind> restore_kind);
  // Stores one or two coflows, and may release and read earlier ones.
  void SubmitRequests(absl::FunctionRef<HostId()> draw_receiver);
  // As docs/operations.md tells an operator to, before the next disk may be lost.
  void WaitForGauges();
  // Each of `hosts` must complete a coflow from one of them within `timeout`.
  void CheckProgress(std::span<const HostId> hosts, Duration timeout, std::string_view occasion);
  // Call once every fault has healed.
  void AuditRound();
  SeedReport FinishReport();

  SeedReport report_;
  std::ostream* log_;
  Sampler sampler_;
  SimulatedCluster cluster_;
  DiskHistory disks_{cluster_, [this](std::string_view text) { Log(text); }};
  AcknowledgementChecker checker_;
  RecoveryOperator operator_;
  Time heal_time_ = kNever;  // kNever during faults.
  std::vector<HostId> members_;

 private:
  SimulatedClusterOptions CompleteOptions(SimulatedClusterOptions options);

  std::map<HostId, MemoryFileSystem::Snapshot> backups_;
};

}  // namespace coflow
