// Converts the records of disk formats 1 and 2 to facts. Those formats have only a digest of each
// manifest, so the attempts on the disk become the manifest if they match it.
//
// The conversion is one-way. A host that has had facts cannot tell what an earlier release did with
// a directory afterwards, so it refuses any such directory but the one that it has converted.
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

  // Call once the facts have every committed change. `is_first_merge`: no incarnation has caught up
  // before.
  void WriteFacts(bool is_first_merge);
  // Set for good by WriteFacts, if this host must not serve its directory.
  [[nodiscard]] const std::optional<Error>& GetRefusal() const { return refusal_; }
  // Drops the records that are no longer needed. Call when this host has caught up.
  void DropRecords();

 private:
  struct Coflow {
    std::optional<legacy::InboundRecord> inbound;
    absl::btree_set<FlowId> released_flows;
    std::optional<legacy::TombstoneRecord> tombstone;
    std::optional<legacy::LeadRecord> lead;
    std::vector<legacy::HostManifest> receivers;
  };

  void RefuseDirectory();
  // These keep a fact that an interrupted conversion or a running coflow has written.
  void ConvertLeadRecord(CoflowKey key, const Coflow& coflow);
  void ConvertReceiverRecords(CoflowKey key, const Coflow& coflow, Quarantine quarantine);
  [[nodiscard]] ReceiverFact MakeReceiverFact(const legacy::InboundRecord& record,
                                              const Coflow& coflow, const Manifest& manifest) const;

  NodeServices& services_;
  LogWriter& log_;
  FactLog& facts_;
  const Lead& lead_;
  Inventory& inventory_;
  DirectoryOwnerCheck& owner_check_;
  const LogSequence last_sequence_ = log_.GetStore().GetAppendedSequence();  // At the start.
  bool has_new_record_ = false;  // Of a type that formats 1 and 2 lack.
  std::optional<Error> refusal_;
  std::optional<UpgradeRecord> upgrade_;
  std::map<CoflowKey, Coflow> coflows_;
  absl::btree_set<Group> obsolete_groups_;
};

}  // namespace coflow
