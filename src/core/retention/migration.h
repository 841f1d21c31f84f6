// Converts the records of disk formats 1 and 2 to facts. Those formats have only a digest of each
// manifest, so the attempts on the disk become the manifest if they match it.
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
  void Restore(CoflowKey key, const legacy::InboundRecord& record) {
    GetCoflow(key).inbound = record;
    owner_check_.AddCoflow(key, record.manifest);
  }
  void Restore(CoflowKey key, const legacy::ReleaseRecord& record);
  void Restore(CoflowKey key, const legacy::TombstoneRecord& record);
  void Restore(CoflowKey key, const legacy::LeadRecord& record, const PayloadRef& payload);
  void Restore(CoflowKey key, const legacy::WitnessRecord& record);
  void FinishReplay() { has_caught_up_ = facts_.GetTable().GetWatermark().epoch > 0; }

  // Converts the coflows that no incarnation has converted, and quarantines those that may have
  // been released. Call once the facts are merged. `is_first_merge`: no incarnation has caught up
  // before.
  void WriteFacts(bool is_first_merge);
  // Call once this host has caught up.
  void DropRecords();

 private:
  struct Coflow {
    LogSequence first_sequence = 0;
    std::optional<legacy::InboundRecord> inbound;
    std::vector<FlowId> released_flows;
    std::optional<legacy::TombstoneRecord> tombstone;
    std::optional<legacy::LeadRecord> lead;
    std::vector<legacy::HostManifest> receivers;
  };

  Coflow& GetCoflow(CoflowKey key);
  [[nodiscard]] ConvertedLog DescribeLog() const;
  // A coflow that starts up to this sequence may have been released in a converted log.
  [[nodiscard]] LogSequence FindBackupLimit(const ConversionRecord& record) const;
  // Whether the facts have another host's flows of the coflow, and this log has different ones.
  [[nodiscard]] bool ReplacesOtherReceiver(CoflowKey key, const Coflow& coflow) const;
  void WriteCoflowFacts(CoflowKey key, const Coflow& coflow);
  void WriteLeadFacts(CoflowKey key, const legacy::LeadRecord& record, const Coflow& coflow);
  void WriteReceiverFacts(CoflowKey key, const legacy::InboundRecord& record, const Coflow& coflow,
                          Quarantine quarantine);
  [[nodiscard]] bool HasFact(CoflowKey key, FactKind kind) const;

  NodeServices& services_;
  LogWriter& log_;
  FactLog& facts_;
  const Lead& lead_;
  Inventory& inventory_;
  DirectoryOwnerCheck& owner_check_;
  const LogSequence last_sequence_ = log_.GetStore().GetAppendedSequence();  // At the start.
  bool has_new_record_ = false;  // Of a type that formats 1 and 2 lack.
  bool has_caught_up_ = false;   // With this log, whose coflows were considered then.
  std::map<CoflowKey, Coflow> coflows_;
  absl::btree_set<Group> obsolete_groups_;
};

}  // namespace coflow
