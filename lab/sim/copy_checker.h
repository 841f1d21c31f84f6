// Compares what the hosts report about the copies of acknowledged, unreleased flows with the
// contents of the simulated disks. See lab/harness/README.md.
#pragma once

#include "sim/acknowledgement_checker.h"

namespace coflow {

class CopyChecker {
 public:
  using Coflow = AcknowledgementChecker::Coflow;

  // After this time, each host has noticed that a holder or a receiver is silent.
  static constexpr Duration kDetectionTime = std::chrono::seconds(15);

  // The references must outlive the checker.
  CopyChecker(SimulatedCluster& cluster, DiskHistory& disks, const AcknowledgementChecker& job,
              Violations& violations)
      : cluster_(cluster), disks_(disks), job_(job), violations_(violations) {}

  // A disk has been replaced, or its host has been removed.
  void RecordCopyLoss() { loss_time_ = cluster_.GetTime(); }

  // Each flow is at a listed receiver and on another listed host.
  void CheckSuccess(const Coflow& coflow, bool expects_two_racks);
  // If `unrepaired_flows` is 0 on all running hosts, two of them have each flow that one has. If
  // `rack_exposed_flows` is 0 too, they are in two racks.
  void CheckGauges();
  // Unless its review is pending, `host` lists all its copies of removed receivers as orphans, and
  // no others.
  void CheckOrphans(HostId host);
  // Two running hosts have each flow within `timeout`. With `is_healed`, exactly two have it: its
  // receiver, and a host in another rack.
  void WaitForCopies(Duration timeout, bool is_healed);
  // The disk of `receiver` has each of its flows.
  void CheckReceiverDisk(HostId receiver);

 private:
  using FlowsByHost = std::map<HostId, std::set<CopyId>>;
  // Returns a description of the defect, or an empty string.
  using FlowCheck = absl::FunctionRef<std::string(const Coflow&, const std::vector<HostId>&)>;

  [[nodiscard]] const Membership& GetMembership() const {
    return *cluster_.GetOptions().node.membership;
  }
  [[nodiscard]] std::vector<HostId> ListHosts(bool must_run) const;
  [[nodiscard]] FlowsByHost ReadDisks(const std::vector<HostId>& hosts);
  [[nodiscard]] bool SpansRacks(const std::vector<HostId>& hosts) const;
  // Calls `check` with the hosts that have each flow, and describes the first defect.
  [[nodiscard]] static std::string FindDefect(const Coflow& coflow, const FlowsByHost& disks,
                                              FlowCheck check);
  [[nodiscard]] std::string FindDefect(const FlowsByHost& disks, FlowCheck check) const;
  void ReportDefect(const std::string& check, const std::string& defect);

  SimulatedCluster& cluster_;
  DiskHistory& disks_;
  const AcknowledgementChecker& job_;
  Violations& violations_;
  Time loss_time_;
};

}  // namespace coflow
