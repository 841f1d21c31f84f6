#include "sim/disk_history.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

// Failed reads share a checkpoint for this long.
constexpr Duration kCheckpointInterval = 100ms;
// A receiver has this long to find a destroyed flow that a restored disk has brought back.
constexpr Duration kRediscoveryTime = 5s;

}  // namespace

const DiskContents& DiskHistory::Disk::GetContents() {
  if (!contents) contents = ReadDiskContents(host, snapshot);
  return *contents;
}

DiskHistory::DiskHistory(SimulatedCluster& cluster) : cluster_(cluster) {
  for (size_t host = 0; host < cluster.GetOptions().host_count; ++host)
    cluster.GetHost(host).SetDiskObserver(this);
}

DiskHistory::Checkpoint& DiskHistory::AddCheckpoint() {
  Checkpoint& checkpoint = checkpoints_.emplace_back(Checkpoint{cluster_.GetTime()});
  for (size_t index = 0; index < cluster_.GetOptions().host_count; ++index) {
    const auto host = static_cast<HostId>(index);
    checkpoint.disks.push_back({host, cluster_.GetHost(host).GetFileSystem().TakeSnapshot()});
  }
  return checkpoint;
}

void DiskHistory::HandleDiskReplacement(HostId host, MemoryFileSystem::Snapshot old_disk,
                                        bool is_undeclared_rollback) {
  replaced_disks_.insert(host);
  Checkpoint& checkpoint = AddCheckpoint();
  checkpoint.damaged_disk = Disk{host, std::move(old_disk)};
  checkpoint.is_undeclared_rollback = is_undeclared_rollback;
}

// The last copy that a disk fault has left can be one that a repair has not yet synced.
void DiskHistory::HandlePowerLoss(HostId host, MemoryFileSystem::Snapshot old_disk) {
  if (HasDiskFault()) AddCheckpoint().damaged_disk = Disk{host, std::move(old_disk)};
}

size_t DiskHistory::RecordRecovery(HostId host) {
  recoveries_.push_back({cluster_.GetTime(), host});
  return recoveries_.size() - 1;
}

void DiskHistory::RecordFailedRead() {
  if (!HasDiskFault() && recoveries_.empty()) return;
  if (checkpoints_.empty() || checkpoints_.back().time + kCheckpointInterval < cluster_.GetTime())
    AddCheckpoint();
}

std::span<DiskHistory::Checkpoint> DiskHistory::ListCheckpoints(Time start_time, Time end_time) {
  return {std::ranges::lower_bound(checkpoints_, start_time, {}, &Checkpoint::time),
          std::ranges::upper_bound(checkpoints_, end_time, {}, &Checkpoint::time)};
}

DiskHistory::Presence DiskHistory::FindOnDisks(Checkpoint& checkpoint,
                                               const DiskPredicate& predicate) {
  std::optional<Disk>& damaged_disk = checkpoint.damaged_disk;
  Presence presence;
  for (Disk& disk : checkpoint.disks) {
    if (!predicate(disk.GetContents())) continue;
    if (!damaged_disk || damaged_disk->host != disk.host) return {true, true};
    presence.is_after_fault = true;
  }
  presence.is_before_fault = damaged_disk && predicate(damaged_disk->GetContents());
  return presence;
}

// Returns nothing if a disk has the flow's bytes.
std::optional<ReadFailureCause> DiskHistory::FindLossOfBytes(const FailedFlowRead& read) {
  const std::span<Checkpoint> checkpoints = ListCheckpoints(read.coflow_start_time, read.time);
  std::set<CopyId> attempts;
  const auto add_attempts = [&](Disk& disk) {
    const std::set<CopyId>& flows = disk.GetContents().flows;
    attempts.insert(
        flows.lower_bound({read.key, read.receiver, read.flow_id, read.checksum.value_or(0)}),
        flows.upper_bound(
            {read.key, read.receiver, read.flow_id, read.checksum.value_or(UINT64_MAX)}));
  };
  for (Checkpoint& checkpoint : checkpoints) {
    std::ranges::for_each(checkpoint.disks, add_attempts);
    if (checkpoint.damaged_disk) add_attempts(*checkpoint.damaged_disk);
  }
  bool is_stored = checkpoints.empty();
  for (const CopyId& attempt : attempts) {
    const auto has_attempt = [&](const DiskContents& disk) { return disk.flows.contains(attempt); };
    Time destroyed_until;  // The last time at which a fault explains its absence.
    Presence presence;
    for (Checkpoint& checkpoint : checkpoints) {
      presence = FindOnDisks(checkpoint, has_attempt);
      if (presence.is_after_fault) {
        destroyed_until = std::min(destroyed_until, checkpoint.time + kRediscoveryTime);
      } else if (presence.is_before_fault) {
        destroyed_until = kNever;
      }
    }
    if (read.time < destroyed_until) return ReadFailureCause::kDestroyed;
    is_stored |= presence.is_after_fault;
  }
  return is_stored ? std::nullopt : std::optional(ReadFailureCause::kErased);
}

bool DiskHistory::HasRecovered(HostId host, Time start_time, Time end_time) const {
  return std::ranges::any_of(recoveries_, [&](const Recovery& recovery) {
    return recovery.host == host && start_time <= recovery.time && recovery.time <= end_time;
  });
}

// A host starts a new history by the operator's command, or by itself once no disk has its set.
bool DiskHistory::HasLostHistory(HostId host, const FailedFlowRead& read) {
  const Time last_time = read.error == ErrorCode::kUnavailable ? kNever : read.time;
  const auto destroys_last_set = [&](Checkpoint& checkpoint) {
    const Presence presence = FindOnDisks(
        checkpoint, [&](const DiskContents& disk) { return disk.set_owners.contains(host); });
    return presence.is_before_fault && !presence.is_after_fault;
  };
  return HasRecovered(host, read.coflow_start_time, last_time) ||
         std::ranges::any_of(ListCheckpoints(read.coflow_start_time, read.time), destroys_last_set);
}

ReadFailureCause DiskHistory::FindCause(const FailedFlowRead& read) {
  const std::optional<ReadFailureCause> loss = FindLossOfBytes(read);
  if (loss == ReadFailureCause::kErased) return *loss;
  if (HasLostHistory(read.receiver, read)) {
    // With allow_unknown_status, the receiver must return whatever its manifest names.
    const std::span<Checkpoint> checkpoints = ListCheckpoints(Time(), read.time);
    if (loss || !read.allows_unknown_status || read.error == ErrorCode::kUnavailable ||
        (!checkpoints.empty() &&
         !checkpoints.back().disks[read.receiver].GetContents().sealed_keys.contains(read.key)))
      return ReadFailureCause::kLostHistory;
  }
  const bool lacks_status = read.error == ErrorCode::kOutcomeUnknown && !read.allows_unknown_status;
  if (lacks_status && HasLostHistory(read.lead, read)) return ReadFailureCause::kLostHistory;
  return loss.value_or(ReadFailureCause::kNone);
}

bool DiskHistory::IsBeyondFaultModel(CoflowKey key) {
  return replaced_disks_.size() > 1 &&
         std::ranges::any_of(checkpoints_, [&](Checkpoint& checkpoint) {
           if (!checkpoint.is_undeclared_rollback) return false;
           Disk& old_disk = checkpoint.damaged_disk.value();
           return old_disk.GetContents().fact_keys.contains(key) ||
                  checkpoint.disks[old_disk.host].GetContents().fact_keys.contains(key);
         });
}

}  // namespace coflow
