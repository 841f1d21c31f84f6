#include "sim/disk_history.h"

#include <fmt/format.h>

namespace coflow {
namespace {

using namespace std::chrono_literals;

// A failed read is judged by its own checkpoint, and by one of the earlier ones in each interval.
constexpr Duration kCheckpointInterval = 100ms;
// A receiver has this long to find a destroyed flow that a restored disk has brought back.
constexpr Duration kRediscoveryTime = 5s;

}  // namespace

const DiskContents& DiskHistory::Disk::GetContents() {
  if (contents) return *contents;
  contents = ReadDiskContents(host, snapshot);
  for (const CopyId& id : handed_over_copies) contents->flows.erase(id);
  return *contents;
}

DiskHistory::DiskHistory(SimulatedCluster& cluster, std::function<void(std::string_view)> log)
    : cluster_(cluster), log_(std::move(log)) {
  for (size_t host = 0; host < cluster.GetOptions().host_count; ++host)
    cluster.GetHost(host).SetDiskObserver(this);
}

std::set<CopyId> DiskHistory::ReadCurrentFlows(HostId host) {
  Disk disk{host, cluster_.GetHost(host).GetFileSystem().TakeSnapshot(), handed_over_copies_[host]};
  return disk.GetContents().flows;
}

DiskContents DiskHistory::ReadSyncedContents(HostId host) {
  MemoryFileSystem file_system;
  file_system.Restore(cluster_.GetHost(host).GetFileSystem().TakeSnapshot());
  file_system.LosePower(cluster_.GetTime().time_since_epoch().count());
  Disk disk{host, file_system.TakeSnapshot(), handed_over_copies_[host]};
  return disk.GetContents();
}

void DiskHistory::HandleHandovers(HostId holder, std::span<const HandedOverCopy> handovers) {
  std::map<HostId, DiskContents> disks;
  const auto has_copy = [&](HostId host, const CopyId& id) {
    if (!disks.contains(host)) disks[host] = ReadSyncedContents(host);
    return disks[host].flows.contains(id);
  };
  for (const auto& [id, is_surplus, query_time] : handovers) {
    handed_over_copies_[holder].push_back(id);
    // The receiver's evidence is newer than the query, so only a later fault can invalidate it.
    if (!is_surplus || query_time <= last_replacement_time_ ||
        releases_.contains({id.receiver, id.key})) {
      continue;
    }
    bool has_other_copy = false;
    for (size_t index = 0; index < cluster_.GetOptions().host_count && !has_other_copy; ++index) {
      const auto host = static_cast<HostId>(index);
      has_other_copy = host != holder && host != id.receiver && has_copy(host, id);
    }
    if (has_other_copy && has_copy(id.receiver, id)) continue;
    violations_.Add(
        "P1/erased-surplus",
        fmt::format("at {:.3f} s, host {} erased flow {} of key {:x} as surplus, "
                    "although {} has it synced",
                    ToSeconds(cluster_.GetTime().time_since_epoch()), holder, id.flow_id, id.key,
                    has_other_copy ? "only another holder" : "no other holder"));
  }
}

void DiskHistory::HandleStart(HostId host) {
  Node& node = cluster_.GetHost(host).GetNode();
  std::erase_if(handed_over_copies_[host], [&](const CopyId& id) { return node.HasCopy(id); });
}

DiskHistory::Checkpoint& DiskHistory::AddCheckpoint() {
  Checkpoint& checkpoint = checkpoints_.emplace_back(
      Checkpoint{.time = cluster_.GetTime(), .omitted_hosts = omitted_hosts_});
  for (size_t index = 0; index < cluster_.GetOptions().host_count; ++index) {
    const auto host = static_cast<HostId>(index);
    checkpoint.disks.push_back(
        {host, cluster_.GetHost(host).GetFileSystem().TakeSnapshot(), handed_over_copies_[host]});
  }
  return checkpoint;
}

void DiskHistory::HandleDiskReplacement(HostId host, MemoryFileSystem::Snapshot old_disk,
                                        bool is_undeclared_rollback) {
  replaced_disks_.insert(host);
  last_replacement_time_ = cluster_.GetTime();
  handed_over_copies_.erase(host);
  Checkpoint& checkpoint = AddCheckpoint();
  checkpoint.damaged_disk = Disk{host, std::move(old_disk)};
  checkpoint.is_undeclared_rollback = is_undeclared_rollback;
}

// The last copy that a disk fault has left can be one that a repair has not yet synced.
void DiskHistory::HandlePowerLoss(HostId host, MemoryFileSystem::Snapshot old_disk) {
  if (HasDiskFault()) AddCheckpoint().damaged_disk = Disk{host, std::move(old_disk)};
}

void DiskHistory::RecordOmission(HostId host, const std::vector<HostId>& omitted_hosts) {
  if (!omitted_hosts_[host].empty() && HasDiskFault(host)) AddCheckpoint();
  omitted_hosts_[host] = omitted_hosts;
  if (!omitted_hosts.empty() && HasDiskFault(host)) AddCheckpoint();
}

size_t DiskHistory::StartRecovery(HostId host, Time stall_time) {
  // A command whose daemon dies is never finished, and ends by its timeout at the latest.
  const Time now = cluster_.GetTime();
  recoveries_.push_back(
      {host, stall_time, now, now + cluster_.GetOptions().node.host_loss_timeout});
  return recoveries_.size() - 1;
}

void DiskHistory::FinishRecovery(size_t index, bool has_kept_facts) {
  recoveries_[index].end_time = cluster_.GetTime();
  recoveries_[index].has_kept_facts = has_kept_facts;
}

void DiskHistory::RecordFailedRead() {
  if (!HasDiskFault() && recoveries_.empty()) return;
  const Time now = cluster_.GetTime();
  if (!checkpoints_.empty() && checkpoints_.back().time == now) return;
  AddCheckpoint().is_redundant = now < next_checkpoint_time_;
  if (now >= next_checkpoint_time_) next_checkpoint_time_ = now + kCheckpointInterval;
}

DiskHistory::Checkpoints DiskHistory::ListCheckpoints(Time start_time, Time end_time) {
  Checkpoints checkpoints;
  for (Checkpoint& checkpoint : checkpoints_) {
    if (start_time <= checkpoint.time &&
        (checkpoint.time == end_time || (checkpoint.time < end_time && !checkpoint.is_redundant)))
      checkpoints.emplace_back(checkpoint);
  }
  return checkpoints;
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
  const Checkpoints checkpoints = ListCheckpoints(read.coflow_start_time, read.time);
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
  bool is_on_listed_host = is_stored;
  for (const CopyId& attempt : attempts) {
    const auto has_attempt = [&](const DiskContents& disk) { return disk.flows.contains(attempt); };
    Time destroyed_until;  // The last time at which a fault explains its absence.
    bool is_present = false;
    for (Checkpoint& checkpoint : checkpoints) {
      const Presence presence = FindOnDisks(checkpoint, has_attempt);
      if (presence.is_after_fault) {
        destroyed_until = std::min(destroyed_until, checkpoint.time + kRediscoveryTime);
      } else if (presence.is_before_fault) {
        destroyed_until = kNever;
      }
      is_present = presence.is_after_fault;
    }
    if (read.time < destroyed_until) return ReadFailureCause::kDestroyed;
    if (!is_present) continue;
    is_stored = true;
    is_on_listed_host |= std::ranges::any_of(checkpoints.back().get().disks, [&](Disk& disk) {
      return !read.removed_hosts.contains(disk.host) && has_attempt(disk.GetContents());
    });
  }
  if (is_on_listed_host) return std::nullopt;
  if (is_stored) return ReadFailureCause::kDeclaredLost;
  for (const CopyId& attempt : attempts) LogHolders(attempt, checkpoints);
  return ReadFailureCause::kErased;
}

void DiskHistory::LogHolders(const CopyId& attempt, const Checkpoints& checkpoints) const {
  if (!log_) return;
  std::string text = fmt::format("hosts with flow {} of key {:x}:", attempt.flow_id, attempt.key);
  for (Checkpoint& checkpoint : checkpoints) {
    std::vector<HostId> hosts;
    for (Disk& disk : checkpoint.disks) {
      if (disk.GetContents().flows.contains(attempt)) hosts.push_back(disk.host);
    }
    text += fmt::format(" [{}] at {:.3f} s;", fmt::join(hosts, ", "),
                        ToSeconds(checkpoint.time.time_since_epoch()));
  }
  log_(text);
}

bool DiskHistory::AwaitsRecovery(HostId host, Time time) const {
  return std::ranges::any_of(recoveries_, [&](const Recovery& recovery) {
    return recovery.host == host && recovery.stall_time <= time && time <= recovery.end_time;
  });
}

bool DiskHistory::HasRecovered(HostId host, Time start_time, Time end_time) const {
  return std::ranges::any_of(recoveries_, [&](const Recovery& recovery) {
    return recovery.host == host && !recovery.has_kept_facts && start_time <= recovery.end_time &&
           recovery.start_time <= end_time;
  });
}

bool DiskHistory::HasReplacedOmittedHistory(HostId host, const Checkpoints& checkpoints,
                                            size_t index) {
  Checkpoint& checkpoint = checkpoints[index];
  const std::vector<HostId>& omitted_hosts = checkpoint.omitted_hosts[host];
  if (omitted_hosts.empty()) return false;
  bool has_history = false;
  for (Disk& disk : checkpoint.disks) {
    for (const auto& history : disk.GetContents().histories) {
      if (history.first != host) continue;
      if (std::ranges::count(omitted_hosts, disk.host) == 0 ||
          checkpoints.back().get().disks[host].GetContents().histories.contains(history)) {
        return false;
      }
      has_history = true;
    }
  }
  if (!has_history) return false;
  for (Checkpoint& later : std::span(checkpoints).subspan(index + 1)) {
    if (later.omitted_hosts[host] != omitted_hosts) break;
    for (Disk& disk : later.disks) {
      if (std::ranges::count(omitted_hosts, disk.host) == 0 &&
          std::ranges::count(disk.GetContents().histories, host,
                             &std::pair<HostId, HistoryId>::first) > 0) {
        return true;
      }
    }
  }
  return false;
}

// A host starts a new history by the operator's command, or by itself once no listed host has its
// set.
bool DiskHistory::HasLostHistory(HostId host, const FailedFlowRead& read) {
  const auto destroys_history = [&](Checkpoint& checkpoint) {
    return checkpoint.damaged_disk &&
           std::ranges::any_of(checkpoint.damaged_disk->GetContents().histories,
                               [&](const auto& history) {
                                 const auto has_history = [&](const DiskContents& disk) {
                                   return disk.histories.contains(history);
                                 };
                                 return history.first == host &&
                                        !FindOnDisks(checkpoint, has_history).is_after_fault;
                               });
  };
  const Checkpoints checkpoints = ListCheckpoints(read.coflow_start_time, read.time);
  if (HasRecovered(host, read.coflow_start_time, read.time)) return true;
  for (size_t index = 0; index < checkpoints.size(); ++index) {
    if (destroys_history(checkpoints[index]) || HasReplacedOmittedHistory(host, checkpoints, index))
      return true;
  }
  return false;
}

ReadFailureCause DiskHistory::FindCause(const FailedFlowRead& read) {
  const std::optional<ReadFailureCause> loss = FindLossOfBytes(read);
  // A recovered receiver cannot tell a flow whose release it has lost from a lost flow.
  if (read.is_released) {
    const bool is_unknown =
        loss && read.error == ErrorCode::kOutcomeUnknown && HasLostHistory(read.receiver, read);
    return is_unknown ? ReadFailureCause::kLostHistory : ReadFailureCause::kNone;
  }
  if (loss == ReadFailureCause::kErased) return *loss;
  if (read.error == ErrorCode::kUnavailable && AwaitsRecovery(read.receiver, read.time))
    return ReadFailureCause::kLostHistory;
  if (HasLostHistory(read.receiver, read)) {
    // The receiver must not call lost what its manifest names, and must return it with
    // allow_unknown_status.
    const Checkpoints checkpoints = ListCheckpoints(Time(), read.time);
    if (loss || (!read.allows_unknown_status && read.error != ErrorCode::kDataLoss) ||
        (!checkpoints.empty() &&
         !checkpoints.back().get().disks[read.receiver].GetContents().sealed_keys.contains(
             read.key)))
      return ReadFailureCause::kLostHistory;
  }
  const bool lacks_status = read.error == ErrorCode::kOutcomeUnknown && !read.allows_unknown_status;
  if (lacks_status && (AwaitsRecovery(read.lead, read.time) || HasLostHistory(read.lead, read)))
    return ReadFailureCause::kLostHistory;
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
