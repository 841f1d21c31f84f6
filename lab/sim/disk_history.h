// Snapshots of every simulated disk at each disk fault and each failed read. They show whether a
// fault destroyed a flow or a daemon erased it, and so whether an error was the right answer.
#pragma once

#include "harness/checker.h"
#include "sim/cluster.h"
#include "sim/disk_contents.h"

namespace coflow {

class DiskHistory final : private DiskObserver {
 public:
  struct FailedFlowRead {
    CoflowKey key = 0;
    HostId lead = 0;
    HostId receiver = 0;
    FlowId flow_id = 0;
    std::optional<uint64_t> checksum;  // Of the accepted attempt, if a job has learned it.
    Time coflow_start_time;
    Time time;  // At which RecordFailedRead was called.
    std::optional<ErrorCode> error;
    bool allows_unknown_status = false;
    bool is_released = false;  // By its id, before a read of all flows.
    // The receiver's cluster file asserts that the disks of these hosts are gone.
    std::set<HostId> removed_hosts;
  };

  // `log` gets the disks that had a flow, when FindCause finds it erased.
  explicit DiskHistory(SimulatedCluster& cluster,
                       std::function<void(std::string_view)> log = nullptr);

  void RecordFailedRead();
  // From now on, the cluster file of `host` omits exactly `omitted_hosts`.
  void RecordOmission(HostId host, const std::vector<HostId>& omitted_hosts);
  // The operator has asked `host`, which has lacked a quorum since `stall_time`, to start a
  // history. Returns the index for FinishRecovery.
  size_t StartRecovery(HostId host, Time stall_time);
  void FinishRecovery(size_t index, bool has_kept_facts);

  // Call these two after the run, since a later recovery explains an earlier `unavailable`.
  [[nodiscard]] ReadFailureCause FindCause(const FailedFlowRead& read);
  // The one case beyond the fault model: an undeclared block-level rollback of a disk that has had
  // a fact of the coflow, in a run with a second disk fault.
  [[nodiscard]] bool IsBeyondFaultModel(CoflowKey key);

  // The flows and copies that the disk of `host` has now, without those that it has handed over.
  [[nodiscard]] std::set<CopyId> ReadCurrentFlows(HostId host);

  // The erasures of surplus copies that left a flow with fewer than two.
  [[nodiscard]] const Violations& GetViolations() const { return violations_; }

  [[nodiscard]] bool HasRecovered(HostId host, Time start_time, Time end_time = kNever) const;
  [[nodiscard]] bool HasDiskFault() const { return !replaced_disks_.empty(); }
  [[nodiscard]] bool HasDiskFault(HostId host) const { return replaced_disks_.contains(host); }

 private:
  struct Disk {
    HostId host = 0;
    MemoryFileSystem::Snapshot snapshot;
    // These copies are as good as erased, although the disk may keep them for long.
    std::vector<CopyId> handed_over_copies;
    std::optional<DiskContents> contents;  // Read on demand.

    const DiskContents& GetContents();
  };
  struct Checkpoint {
    Time time;
    std::vector<Disk> disks;           // By host, after the fault if there is one.
    std::optional<Disk> damaged_disk;  // The disk that the fault has changed, as it was before.
    bool is_undeclared_rollback = false;
    bool is_redundant = false;  // It serves only the reads that have failed at its time.
    std::map<HostId, std::vector<HostId>> omitted_hosts;  // By each host's cluster file.
  };
  struct Recovery {
    HostId host = 0;
    Time stall_time;
    Time start_time;
    Time end_time;
    bool has_kept_facts = false;
  };
  using DiskPredicate = std::function<bool(const DiskContents&)>;
  struct Presence {
    bool is_before_fault = false;
    bool is_after_fault = false;
  };

  void HandleDiskReplacement(HostId host, MemoryFileSystem::Snapshot old_disk,
                             bool is_undeclared_rollback) override;
  void HandlePowerLoss(HostId host, MemoryFileSystem::Snapshot old_disk) override;
  void HandleHandovers(HostId holder, std::span<const HandedOverCopy> handovers) override;
  void HandleConfirmation(HostId holder, const CopyId& id) override {
    std::erase(handed_over_copies_[holder], id);
  }
  void HandleStart(HostId host) override;
  void HandleRelease(HostId receiver, CoflowKey key) override { releases_.emplace(receiver, key); }
  // What the disk of `host` would have after a power loss.
  [[nodiscard]] DiskContents ReadSyncedContents(HostId host);
  Checkpoint& AddCheckpoint();
  using Checkpoints = std::vector<std::reference_wrapper<Checkpoint>>;
  [[nodiscard]] Checkpoints ListCheckpoints(Time start_time, Time end_time);
  static Presence FindOnDisks(Checkpoint& checkpoint, const DiskPredicate& predicate);
  [[nodiscard]] std::optional<ReadFailureCause> FindLossOfBytes(const FailedFlowRead& read);
  void LogHolders(const CopyId& attempt, const Checkpoints& checkpoints) const;
  [[nodiscard]] bool AwaitsRecovery(HostId host, Time time) const;
  // Whether only hosts that the cluster file of `host` omits have its histories at checkpoint
  // `index`, a listed host has one before that file changes, and the disk of `host` has none of the
  // earlier ones at the last checkpoint.
  [[nodiscard]] static bool HasReplacedOmittedHistory(HostId host, const Checkpoints& checkpoints,
                                                      size_t index);
  [[nodiscard]] bool HasLostHistory(HostId host, const FailedFlowRead& read);

  SimulatedCluster& cluster_;
  std::function<void(std::string_view)> log_;
  std::vector<Checkpoint> checkpoints_;
  Time next_checkpoint_time_;  // An earlier one for a failed read is redundant.
  std::vector<Recovery> recoveries_;
  std::map<HostId, std::vector<HostId>> omitted_hosts_;       // See RecordOmission.
  std::map<HostId, std::vector<CopyId>> handed_over_copies_;  // Since the disk was replaced.
  std::multiset<HostId> replaced_disks_;                      // Once for each fault.
  Time last_replacement_time_ = Time::min();
  std::set<std::pair<HostId, CoflowKey>> releases_;  // With their receivers.
  Violations violations_;
};

}  // namespace coflow
