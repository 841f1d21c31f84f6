// One replica of one owner's facts, in memory and in the log. The owner and each of its witnesses
// have one.
#pragma once

#include <absl/container/btree_map.h>

#include "core/status/log_writer.h"

namespace coflow {

class FactTable {
 public:
  struct Entry {
    FactVersion version;
    PayloadRef value;  // Resident.
  };
  using Map = absl::btree_map<FactId, Entry>;

  FactTable(NodeServices& services, LogWriter& log, HostId owner);

  void Restore(const FactRecord& record, const PayloadRef& payload);
  void Restore(GroupKind kind, const ReplicaRecord& record);

  // Replaces the fact, or erases it if `value` is null.
  void ApplyChange(const FactId& id, FactVersion version, PayloadRef value);
  [[nodiscard]] const Map& GetFacts() const { return facts_; }
  // Depends on the ids and versions in [begin, end).
  [[nodiscard]] uint64_t ComputeDigest(const FactId& begin, const FactId& end) const;

  // The replica reflects every change up to this version. So if another replica has a fact that is
  // no newer, and this one lacks it, the owner has erased it. That makes tombstones unnecessary,
  // however old the other replica's disk is.
  [[nodiscard]] FactVersion GetWatermark() const { return watermark_; }
  void AdvanceWatermark(FactVersion watermark);

  [[nodiscard]] const WitnessSet& GetWitnesses() const { return record_.witnesses; }
  // Appends a record. If this host is neither the owner nor in the set, the watermark is reset, and
  // once that is durable the facts may be erased.
  void SetWitnesses(WitnessSet witnesses);

 private:
  // Returns true if there was one.
  bool EraseFromMemory(const FactId& id);
  void AppendReplicaRecord();
  void SaveWatermark();

  NodeServices& services_;
  LogWriter& log_;
  Map facts_;
  FactVersion watermark_;
  ReplicaRecord record_;  // The last one in the log.
  GroupKind record_kind_ = GroupKind::kReplica;
  size_t record_count_ = 0;  // In the group of that kind.
  Timer watermark_timer_;
};

}  // namespace coflow
