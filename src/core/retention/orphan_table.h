// Which coflows have orphans on this host, and since when. The bytes stay where they were: in the
// copy store, or with a holding. OrphanManager lists and erases them.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "core/replication/log_writer.h"

namespace coflow {

// If `error` is a refusal for a limit to which orphans can have contributed, adds the remedy.
Error AddOrphanRemedy(const NodeMetrics& metrics, Error error);

class OrphanTable {
 public:
  using Id = std::pair<CoflowKey, HostId>;  // With the receiver.
  struct Entry {
    OrphanCause cause = OrphanCause::kUnknownToReceiver;
    Time expiry;
    bool is_pruned = false;
    uint64_t flow_count = 0;
    uint64_t byte_count = 0;
    Time due_time;  // Of the expiry, or of the next record of the age.
    Group group;    // Of its records.
    LogSequence record_sequence = 0;
  };

  // `erase_slice` erases some of an entry's flows, and calls RemoveEntry after the last. It returns
  // how many it has erased.
  OrphanTable(NodeServices& services, LogWriter& log, std::function<size_t(Id)> erase_slice)
      : services_(services), log_(log), erase_slice_(std::move(erase_slice)) {}

  void RestoreRecord(const OrphanRecord& record, Group group);
  // Starts the retention, unless the entry exists.
  void AddEntry(Id id, OrphanCause cause) { AddEntry(id, cause, ComputeGroupKey(id, cause)); }
  // Even on a full disk, the record is durable no later than the next drop of a group with
  // `group_key`.
  void AddEntry(Id id, OrphanCause cause, uint64_t group_key);
  // These two do nothing if there is no such entry.
  void SetSize(Id id, uint64_t flow_count, uint64_t byte_count);
  void RemoveEntry(Id id);
  // Ends the retention now. Returns false if there is no such entry, or it is pruned already.
  bool PruneEntry(Id id);

  [[nodiscard]] const absl::btree_map<Id, Entry>& GetEntries() const { return entries_; }
  [[nodiscard]] bool HasEntry(Id id) const { return entries_.contains(id); }

 private:
  // An entry with the cause kPruned is in another table, and outlives that of the orphans.
  static uint64_t ComputeGroupKey(Id id, OrphanCause cause) {
    return ComputeFingerprint(id.second, cause == OrphanCause::kPruned ? ~id.first : id.first);
  }
  void SetDueTime(Id id, Entry& entry, Time time);
  // `sequence` is that of a new record of the entry.
  void ReplaceRecord(Id id, Entry& entry, LogSequence sequence);
  void LogEntry(Id id, Entry& entry);
  void HandleDueEntries();

  NodeServices& services_;
  LogWriter& log_;
  std::function<size_t(Id)> erase_slice_;
  absl::btree_map<Id, Entry> entries_;
  absl::btree_set<std::pair<Time, Id>> due_entries_;
  Timer timer_{services_.timers, [this] { HandleDueEntries(); }};
};

}  // namespace coflow
