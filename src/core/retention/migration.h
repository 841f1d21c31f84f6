// Converts the records of disk formats 1 and 2 to facts. Those formats have only a digest of each
// manifest, so the attempts on the disk become the manifest if they match it.
//
// After a rollback or a restore, the host already has facts, and either side can be ahead. So the
// log is merged like a replica: each coflow takes the later state and the releases of both sides.
// Flows are quarantined if one side has them, and the other may have released and forgotten them.
#pragma once

#include "core/retention/conversion_record.h"
#include "core/retention/directory_owner_check.h"
#include "core/retention/inventory.h"
#include "core/status/lead.h"

namespace coflow {

class Migration {
 public:
  Migration(NodeServices& services, LogWriter& log, FactLog& facts, const Lead& lead,
            Inventory& inventory, DirectoryOwnerCheck& owner_check)
      : services_(services),
        log_(log),
        facts_(facts),
        lead_(lead),
        inventory_(inventory),
        owner_check_(owner_check) {}

  // For the replay of the log.
  void NoteRecord(Bytes record);  // Of any type.
  void Restore(CoflowKey key, const legacy::InboundRecord& record);
  void Restore(CoflowKey key, const legacy::ReleaseRecord& record);
  void Restore(CoflowKey key, const legacy::TombstoneRecord& record);
  void Restore(CoflowKey key, const legacy::LeadRecord& record, const PayloadRef& payload);
  void Restore(CoflowKey key, const legacy::WitnessRecord& record);
  void Restore(CoflowKey /*key*/, const UpgradeRecord& record) { upgrade_ = record; }
  void FinishReplay();

  // Merges the log into the facts. Call once those have every committed change. `is_first_merge`:
  // no incarnation has caught up before.
  void WriteFacts(bool is_first_merge);
  // Drops the records that are no longer needed. Call when this host has caught up, has ruled out
  // other histories, or has stopped deferring reads.
  void DropRecords();

 private:
  struct Coflow {
    LogSequence first_sequence = 0;
    LogSequence first_inbound_sequence = 0;
    std::optional<legacy::InboundRecord> inbound;
    absl::btree_set<FlowId> released_flows;
    std::optional<legacy::TombstoneRecord> tombstone;
    std::optional<legacy::LeadRecord> lead;
    std::vector<legacy::HostManifest> receivers;
  };

  Coflow& GetCoflow(CoflowKey key);
  [[nodiscard]] ConvertedLog DescribeLog() const;
  // A coflow that starts up to this sequence may have been released in a converted log.
  [[nodiscard]] LogSequence FindBackupLimit(const ConversionRecord& record) const;
  // These return the entry that `record` needs, so that no backup repeats the change once its facts
  // are erased. `is_new`: no converted log can have had the coflow.
  std::optional<CoflowKey> MergeLeadFacts(CoflowKey key, const Coflow& coflow,
                                          const ConversionRecord& record, bool is_new);
  std::optional<CoflowKey> MergeReceiverFacts(CoflowKey key, const Coflow& coflow,
                                              const ConversionRecord& record, bool is_new);
  std::optional<CoflowKey> MergeTombstone(CoflowKey key, const legacy::TombstoneRecord& tombstone,
                                          bool is_new);
  [[nodiscard]] ReceiverFact MakeReceiverFact(const legacy::InboundRecord& record,
                                              const Coflow& coflow, const Manifest& manifest) const;
  // Quarantines the flows of converted or resumed coflows that this log lacks, unless it ends
  // before their coflow.
  void QuarantineAbsentCoflows(const ConversionRecord& record, LogSequence last_sequence);
  void WriteReceiverFact(CoflowKey key, const ReceiverFact& fact);

  NodeServices& services_;
  LogWriter& log_;
  FactLog& facts_;
  const Lead& lead_;
  Inventory& inventory_;
  DirectoryOwnerCheck& owner_check_;
  const LogSequence last_sequence_ = log_.GetStore().GetAppendedSequence();  // At the start.
  bool has_new_record_ = false;  // Of a type that formats 1 and 2 lack.
  bool has_caught_up_ = false;   // With this log, whose coflows were considered then.
  std::optional<UpgradeRecord> upgrade_;
  std::map<CoflowKey, Coflow> coflows_;
  absl::btree_set<Group> obsolete_groups_;
};

}  // namespace coflow
