#include "core/retention/orphan_table.h"

namespace coflow {
namespace {

// No clock survives a reboot, so an orphan's age is logged this often during its retention. A
// restart extends the retention by the downtime, and by at most one such interval.
constexpr int kOrphanAgeRecordCount = 32;

}  // namespace

Error AddOrphanRemedy(const NodeMetrics& metrics, Error error) {
  if (error.code == ErrorCode::kResourceExhausted && metrics.orphaned_flows > 0) {
    error.message += fmt::format("; `coflow orphans prune` frees {} orphaned flows of {} bytes",
                                 metrics.orphaned_flows, metrics.orphaned_bytes);
  }
  return error;
}

void OrphanTable::RestoreRecord(const OrphanRecord& record, Group group) {
  const Id id{record.key, record.receiver};
  Entry& entry = entries_[id];
  entry.cause = record.cause;
  if (std::exchange(entry.group, group) != group) entry.record_sequence = 0;
  entry.expiry = services_.now + services_.options.orphan_retention - record.age;
  ReplaceRecord(id, entry, log_.GetStore().GetReplaySequence());
}

void OrphanTable::AddEntry(Id id, OrphanCause cause, uint64_t group_key) {
  const auto [entry, is_new] =
      entries_.try_emplace(id, Entry{cause, services_.now + services_.options.orphan_retention});
  if (!is_new) return;
  entry->second.group = MakeGroup(group_key, GroupKind::kOrphan);
  if (entries_.size() == 1 && cause != OrphanCause::kPruned) {
    services_.environment.LogWarning(
        fmt::format("flows for host {} have neither a manifest nor a known release, and are kept "
                    "for orphan_retention; see `coflow orphans list`",
                    id.second));
  }
  LogEntry(id, entry->second);
}

void OrphanTable::SetSize(Id id, uint64_t flow_count, uint64_t byte_count) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return;
  NodeMetrics& metrics = services_.metrics;
  metrics.orphaned_flows += flow_count - std::exchange(found->second.flow_count, flow_count);
  metrics.orphaned_bytes += byte_count - std::exchange(found->second.byte_count, byte_count);
}

void OrphanTable::RemoveEntry(Id id) {
  SetSize(id, 0, 0);
  const auto entry = entries_.extract(id);
  if (!entry) return;
  due_entries_.erase({entry.mapped().due_time, id});
  log_.GetStore().Drop(entry.mapped().group);
}

bool OrphanTable::PruneEntry(Id id) {
  const auto found = entries_.find(id);
  if (found == entries_.end() || std::exchange(found->second.is_pruned, true)) return false;
  found->second.expiry = services_.now;
  SetDueTime(id, found->second, services_.now);
  return true;
}

void OrphanTable::SetDueTime(Id id, Entry& entry, Time time) {
  due_entries_.erase({std::exchange(entry.due_time, time), id});
  due_entries_.emplace(time, id);
  timer_.SetIfEarlier(time);
}

void OrphanTable::ReplaceRecord(Id id, Entry& entry, LogSequence sequence) {
  if (entry.record_sequence != 0) log_.GetStore().MarkReplaced(entry.group, entry.record_sequence);
  entry.record_sequence = sequence;
  const Duration interval = services_.options.orphan_retention / kOrphanAgeRecordCount;
  SetDueTime(id, entry, std::min(entry.expiry, services_.now + std::max<Duration>(interval, 1s)));
}

void OrphanTable::LogEntry(Id id, Entry& entry) {
  const Duration age = services_.options.orphan_retention - (entry.expiry - services_.now);
  log_.AppendRecord(entry.group, OrphanRecord{id.first, id.second, entry.cause, age});
  ReplaceRecord(id, entry, log_.GetStore().GetAppendedSequence());
}

void OrphanTable::HandleDueEntries() {
  constexpr Duration kErasureRetryInterval = 1s;
  for (size_t work = 0; !due_entries_.empty(); work += 4) {
    const auto [time, id] = *due_entries_.begin();
    if (time > services_.now) return timer_.Set(time);
    if (work >= kSliceSize) return timer_.Set(services_.now + kSliceInterval);
    Entry& entry = entries_.at(id);
    if (services_.now < entry.expiry) {
      LogEntry(id, entry);
      continue;
    }
    const size_t erased_count = erase_slice_(id);
    work += erased_count;
    if (const auto found = entries_.find(id); found != entries_.end() && erased_count == 0)
      SetDueTime(id, found->second, services_.now + kErasureRetryInterval);
  }
}

}  // namespace coflow
