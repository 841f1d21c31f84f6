// Lists, reads and erases the orphans of the copy store and of the holdings; see Node.
#pragma once

#include "core/orphan_report.h"
#include "core/retention/copy_loss_reporter.h"
#include "core/retention/inventory_loader.h"

namespace coflow {

class OrphanManager {
 public:
  OrphanManager(NodeServices& services, LogWriter& log, OrphanTable& table, Inventory& inventory,
                const InventoryLoader& loader, CopyStore& copies, CopyLossReporter& loss_reporter);

  void RestoreRecord(const OrphanRecord& record, Group group) {
    (record.cause == OrphanCause::kPruned ? pruned_sets_ : table_).RestoreRecord(record, group);
  }
  // Call after the replay of the copy store, and before the holdings are loaded.
  void FinishReplay();
  // Call after any change of the holding, which can have expired since.
  void HandleChange(CoflowKey key);
  // Call before the fact table erases `id`, whose records are in `group`.
  void HandleFactErasure(const FactId& id, Group group);
  // `source` has offered a copy for `receiver`, and may count on this host from now on.
  void NoteOffer(HostId source, HostId receiver);
  void HandleMembership();
  // See OrphanTable.
  size_t EraseSlice(OrphanTable::Id id);

  [[nodiscard]] std::vector<OrphanReport> ListOrphans(const std::optional<CopyId>& after);
  // See Node.
  [[nodiscard]] std::vector<HostId> ListReceiversInReview() const;
  [[nodiscard]] Result<PayloadRef> GetPayload(const CopyId& id);
  bool PruneOrphans(OrphanTable::Id id);
  // Whether an operator has erased this host's copies for a receiver that is still removed. Other
  // holders offer them again with each pass of their CopyMirror.
  [[nodiscard]] bool IsPruned(OrphanTable::Id id) const {
    return pruned_sets_.HasEntry(id) && services_.options.membership->IsRemoved(id.second);
  }

 private:
  [[nodiscard]] bool IsOwn(OrphanTable::Id id) const { return id.second == services_.options.host; }
  // Whether the review has yet to remove the entry, because its receiver is no longer removed.
  [[nodiscard]] bool IsRevoked(OrphanTable::Id id, const OrphanTable::Entry& entry) const {
    return entry.cause == OrphanCause::kReceiverRemoved &&
           !services_.options.membership->IsRemoved(id.second);
  }
  // Tells the hosts that have offered copies for `receiver` that this host lacks some.
  void ReportToSources(HostId receiver);
  // A holding that is not yet loaded may have a manifest after all.
  [[nodiscard]] bool IsListed(OrphanTable::Id id) const;
  // These extend `page` with the flows of `id` that follow `after`, or with all if that is null.
  void ListCopies(OrphanTable::Id id, const CopyId* after, std::vector<OrphanReport>& page);
  void ListFlows(OrphanTable::Id id, const CopyId* after, std::vector<OrphanReport>& page) const;
  [[nodiscard]] OrphanReport MakeReport(OrphanTable::Id id, const CoflowSpec& spec,
                                        const Attempt& attempt) const;

  NodeServices& services_;
  OrphanTable& table_;
  Inventory& inventory_;
  const InventoryLoader& loader_;
  CopyStore& copies_;
  CopyLossReporter& loss_reporter_;
  // By receiver: the hosts that have mirrored its copies here since they were last told of a loss.
  std::map<HostId, absl::btree_set<HostId>> mirror_sources_;
  absl::btree_set<HostId> removed_receivers_;  // Those of `mirror_sources_` that are removed.
  OrphanTable pruned_sets_;                    // See IsPruned. An entry lasts for orphan_retention.
};

}  // namespace coflow
