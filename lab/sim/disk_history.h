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
  };

  explicit DiskHistory(SimulatedCluster& cluster);

  void RecordFailedRead();
  // The operator has asked `host` to start a history, which may lack earlier facts. Returns the
  // index for CancelRecovery, which says that it has kept them after all.
  size_t RecordRecovery(HostId host);
  void CancelRecovery(size_t index) { recoveries_[index].host = kUnknownHost; }

  // Call these two after the run, since a later recovery explains an earlier `unavailable`.
  [[nodiscard]] ReadFailureCause FindCause(const FailedFlowRead& read);
  // The one case beyond the fault model: an undeclared block-level rollback of a disk that has had
  // a fact of the coflow, in a run with a second disk fault.
  [[nodiscard]] bool IsBeyondFaultModel(CoflowKey key);

  [[nodiscard]] bool HasRecovered(HostId host, Time start_time, Time end_time = kNever) const;
  [[nodiscard]] bool HasDiskFault() const { return !replaced_disks_.empty(); }
  [[nodiscard]] bool HasDiskFault(HostId host) const { return replaced_disks_.contains(host); }

 private:
  struct Disk {
    HostId host = 0;
    MemoryFileSystem::Snapshot snapshot;
    std::optional<DiskContents> contents;  // Read on demand.

    const DiskContents& GetContents();
  };
  struct Checkpoint {
    Time time;
    std::vector<Disk> disks;           // By host, after the fault if there is one.
    std::optional<Disk> damaged_disk;  // The disk that the fault has changed, as it was before.
    bool is_undeclared_rollback = false;
  };
  struct Recovery {
    Time time;
    HostId host = 0;
  };
  using DiskPredicate = std::function<bool(const DiskContents&)>;
  struct Presence {
    bool is_before_fault = false;
    bool is_after_fault = false;
  };

  void HandleDiskReplacement(HostId host, MemoryFileSystem::Snapshot old_disk,
                             bool is_undeclared_rollback) override;
  void HandlePowerLoss(HostId host, MemoryFileSystem::Snapshot old_disk) override;
  Checkpoint& AddCheckpoint();
  [[nodiscard]] std::span<Checkpoint> ListCheckpoints(Time start_time, Time end_time);
  static Presence FindOnDisks(Checkpoint& checkpoint, const DiskPredicate& predicate);
  [[nodiscard]] std::optional<ReadFailureCause> FindLossOfBytes(const FailedFlowRead& read);
  [[nodiscard]] bool HasLostHistory(HostId host, const FailedFlowRead& read);

  SimulatedCluster& cluster_;
  std::vector<Checkpoint> checkpoints_;
  std::vector<Recovery> recoveries_;
  std::multiset<HostId> replaced_disks_;  // Once for each fault.
};

}  // namespace coflow
