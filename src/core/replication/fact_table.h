// One replica of one owner's facts, in memory and in the log. The owner and each of its witnesses
// have one.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "core/replication/log_writer.h"

namespace coflow {

struct FactChange {
  FactId id = kEndFactId;  // No fact has this id, so by default only the watermark changes.
  FactVersion version;
  PayloadRef value;       // Null in an erasure.
  uint64_t sequence = 0;  // 0 if the change only repairs one witness's replica.
  FactVersion watermark;
};

// Restores the order in which values were written, with the erasures last. A crash then leaves a
// prefix in which no status lacks its manifest.
void SortChanges(std::vector<FactChange>& changes);

class FactTable {
 public:
  struct Entry {
    FactVersion version;
    PayloadRef value;              // Resident.
    LogSequence log_sequence = 0;  // Of its record.
  };
  using Map = absl::btree_map<FactId, Entry>;

  FactTable(NodeServices& services, LogWriter& log, HostId owner);

  void Restore(const FactRecord& record, const PayloadRef& payload);
  void Restore(GroupKind kind, const ReplicaRecord& record);
  void Restore(GroupKind kind, const legacy::ReplicaRecord& record);
  // Call it after the last Restore and before any other method. If a fact could not be read, the
  // replica takes a new directory id, and so counts again only once it has been repaired. So does
  // a restored replica whose set is from before directory ids.
  void DiscardUnreadableFacts();

  // `observer` runs before the log gets an erasure of `id`, whose records are in `group`.
  void SetErasureObserver(std::function<void(const FactId& id, Group group)> observer) {
    erasure_observer_ = std::move(observer);
  }
  // Replaces the fact, or erases it if `value` is null.
  void ApplyChange(const FactId& id, FactVersion version, PayloadRef value);
  // Erases the facts of the first kSliceSize keys and kinds. Returns the ids of those erasures.
  std::vector<FactId> EraseSlice();
  [[nodiscard]] const Map& GetFacts() const { return facts_; }
  // The change that gives another replica this one's value of `id`, or erases it there.
  [[nodiscard]] FactChange GetCurrentValue(const FactId& id) const;
  // Adopts another replica's `fact`, which has no value if that replica lacks it, unless this one
  // is newer. An absent fact counts as erased up to `own_watermark` or `other_watermark`. Returns
  // true if the table changed.
  bool MergeFact(const FactChange& fact, FactVersion own_watermark, FactVersion other_watermark);
  // Depends on the ids and versions in [begin, end).
  [[nodiscard]] uint64_t ComputeDigest(const FactId& begin, const FactId& end) const;

  // The replica reflects every change up to this version. So if another replica has a fact that is
  // no newer, and this one lacks it, the owner has erased it. That makes tombstones unnecessary,
  // however old the other replica's disk is.
  [[nodiscard]] FactVersion GetWatermark() const { return watermark_; }
  // The highest epoch of any fact since the start or ReplaceHistory.
  [[nodiscard]] uint64_t GetFactEpoch() const { return fact_epoch_; }
  // The log gets the watermark some seconds later.
  void AdvanceWatermark(FactVersion watermark);
  // Appends a record with `watermark` now. The changes up to it must be durable.
  void StoreWatermark(FactVersion watermark);
  // The owner's disk has a fact or a watermark of at least this version, unless it was rolled back.
  // It is no lower than the version of any fact that the owner has synced and then erased.
  [[nodiscard]] FactVersion GetSyncedVersion() const { return synced_version_; }
  // The log gets it with the next watermark, or at StoreSyncedVersion.
  void SetSyncedVersion(FactVersion version);
  // Appends a record, unless the last one has the synced version.
  void StoreSyncedVersion();
  void AdvanceSyncedVersion(FactVersion version) {
    SetSyncedVersion(std::max(version, synced_version_));
  }

  [[nodiscard]] const WitnessSet& GetWitnesses() const { return record_.witnesses; }
  [[nodiscard]] const Ballot& GetBallot() const { return record_.ballot; }
  // Appends a record, if `ballot` differs or `witnesses` is newer.
  void StoreVote(const Ballot& ballot, const WitnessSet& witnesses);
  // Once this is durable, facts may be erased although their owner has not erased them.
  void ResetWatermark();
  // Replaces the ballot, the set and the watermark with those of a replica that has only learned of
  // `witnesses`, which is of another history.
  void ReplaceHistory(const WitnessSet& witnesses);
  // Resets the watermark, and erases every fact.
  void DiscardFacts();

  // The id under which witness sets name this replica: that of the data directory, until
  // RenewDirectoryId.
  [[nodiscard]] DirectoryId GetDirectoryId() const {
    return services_.options.directory_id ^ record_.directory_salt;
  }
  [[nodiscard]] bool IsDirectoryIdRenewed() const { return record_.directory_salt != 0; }
  // For a replica that lacks changes that it has acknowledged, or is about to be rewritten.
  void RenewDirectoryId(bool keeps_watermark = false);
  // See ReplicaRecord::has_conflict. ReplaceHistory clears it.
  [[nodiscard]] bool HasConflict() const { return record_.has_conflict; }
  void StoreConflict();

 private:
  [[nodiscard]] bool HasFacts(CoflowKey key, FactKind kind) const;
  // Whether the directory is a copy, which the set cannot show because it records no id of it.
  [[nodiscard]] bool IsUnrecordedCopy() const;
  // Returns true if there was one.
  bool EraseFromMemory(const FactId& id);
  void NotifyErasure(const FactId& id);
  void ReplaceEntry(const FactId& id, Entry& entry, Entry replacement);
  void AppendReplicaRecord();
  // The ReplicaRecord at `sequence`, in the group of `kind`, is now the last.
  void ReplaceRecord(GroupKind kind, LogSequence sequence);
  void ScheduleSave();
  void SaveWatermark();

  NodeServices& services_;
  LogWriter& log_;
  std::function<void(const FactId&, Group)> erasure_observer_;
  Map facts_;
  std::optional<Error> read_error_;  // Of a Restore, whose entry has no value.
  bool is_unchecked_ = false;        // From a Restore of its record to DiscardUnreadableFacts.
  FactVersion watermark_;
  FactVersion synced_version_;
  uint64_t fact_epoch_ = 0;
  uint64_t watermark_reset_count_ = 0;
  ReplicaRecord record_;  // The last one in the log.
  GroupKind record_kind_ = GroupKind::kReplica;
  LogSequence record_sequence_ = 0;  // Of the last record, in the group of that kind.
  Timer watermark_timer_;
};

}  // namespace coflow
