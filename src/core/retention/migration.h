// Converts the records of disk formats 1 and 2 to facts. Those formats have only a digest of each
// manifest, so the attempts on the disk become the manifest if they match it.
#pragma once

#include "core/retention/conversion_record.h"
#include "core/retention/inventory.h"
#include "core/status/lead.h"

namespace coflow {

class Migration {
 public:
  Migration(NodeServices& services, LogWriter& log, FactLog& facts, const Lead& lead,
            Inventory& inventory)
      : services_(services), log_(log), facts_(facts), lead_(lead), inventory_(inventory) {}

  // For the replay of the log.
  void NoteRecord(Bytes record);  // Of any type.
  void Restore(CoflowKey key, const legacy::InboundRecord& record) {
    GetCoflow(key).inbound = record;
  }
  void Restore(CoflowKey key, const legacy::ReleaseRecord& record);
  void Restore(CoflowKey key, const legacy::TombstoneRecord& record);
  void Restore(CoflowKey key, const legacy::LeadRecord& record, const PayloadRef& payload);
  void Restore(CoflowKey key, const legacy::WitnessRecord& record);

  // Converts the coflows that no incarnation has converted or seen released. Call once the facts
  // are merged. `is_first_merge`: no incarnation has caught up before.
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
  void WriteCoflowFacts(CoflowKey key, const Coflow& coflow);
  void WriteLeadFacts(CoflowKey key, const legacy::LeadRecord& record, const Coflow& coflow);
  void WriteReceiverFacts(CoflowKey key, const legacy::InboundRecord& record, const Coflow& coflow);
  [[nodiscard]] bool HasFact(CoflowKey key, FactKind kind) const;

  NodeServices& services_;
  LogWriter& log_;
  FactLog& facts_;
  const Lead& lead_;
  Inventory& inventory_;
  const LogSequence last_sequence_ = log_.GetStore().GetAppendedSequence();  // At the start.
  bool has_new_record_ = false;  // Of a type that formats 1 and 2 lack.
  std::map<CoflowKey, Coflow> coflows_;
  absl::btree_set<Group> obsolete_groups_;
};

}  // namespace coflow
