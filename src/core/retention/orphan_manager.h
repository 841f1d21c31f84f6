// Lists, reads and erases the orphans of the copy store and of the holdings; see Node.
#pragma once

#include "core/orphan_report.h"
#include "core/retention/copy_store.h"
#include "core/retention/inventory.h"

namespace coflow {

class OrphanManager {
 public:
  OrphanManager(NodeServices& services, LogWriter& log, OrphanTable& table, Inventory& inventory,
                CopyStore& copies);

  void RestoreRecord(const OrphanRecord& record) {
    (record.cause == OrphanCause::kPruned ? pruned_sets_ : table_).RestoreRecord(record);
  }
  // Call after the replay of the copy store, and before the holdings are loaded.
  void FinishReplay();
  // Call after any change of the holding.
  void HandleChange(const Holding& holding);
  // See OrphanTable.
  size_t EraseSlice(OrphanTable::Id id);

  [[nodiscard]] std::vector<OrphanReport> ListOrphans(const std::optional<CopyId>& after);
  [[nodiscard]] Result<PayloadRef> GetPayload(const CopyId& id);
  bool PruneOrphans(OrphanTable::Id id);
  // Whether an operator has erased this host's copies for a receiver that is still removed. Other
  // holders offer them again with each pass of their CopyMirror.
  [[nodiscard]] bool IsPruned(OrphanTable::Id id) const {
    return pruned_sets_.HasEntry(id) && services_.options.membership->IsRemoved(id.second);
  }

 private:
  [[nodiscard]] bool IsOwn(OrphanTable::Id id) const { return id.second == services_.options.host; }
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
  CopyStore& copies_;
  OrphanTable pruned_sets_;  // See IsPruned. An entry lasts for orphan_retention.
};

}  // namespace coflow
