#include "core/retention/orphan_manager.h"

#include "base/error.h"

namespace coflow {

OrphanManager::OrphanManager(NodeServices& services, LogWriter& log, OrphanTable& table,
                             Inventory& inventory, const InventoryLoader& loader, CopyStore& copies,
                             CopyLossReporter& loss_reporter)
    : services_(services),
      table_(table),
      inventory_(inventory),
      loader_(loader),
      copies_(copies),
      loss_reporter_(loss_reporter),
      pruned_sets_(services, log, [this](OrphanTable::Id id) {
        pruned_sets_.RemoveEntry(id);
        return size_t{1};
      }) {}

void OrphanManager::FinishReplay() {
  std::vector<OrphanTable::Id> stale_ids;
  for (const auto& [id, entry] : table_.GetEntries()) {
    Holding* holding = IsOwn(id) ? inventory_.FindHolding(id.first) : nullptr;
    if (holding != nullptr) {
      holding->is_orphaned = true;
    } else if (!copies_.MarkOrphaned(id.first, id.second, entry.cause)) {
      stale_ids.push_back(id);
    }
  }
  for (const OrphanTable::Id& id : stale_ids) table_.RemoveEntry(id);
}

void OrphanManager::HandleChange(CoflowKey key) {
  const Holding* holding = inventory_.FindHolding(key);
  if (holding != nullptr && holding->state == HoldingState::kRestored && !holding->is_refused)
    return;
  const OrphanTable::Id id{key, services_.options.host};
  const Manifest* flows = holding != nullptr ? holding->FindOrphanedFlows() : nullptr;
  if (flows == nullptr) return table_.RemoveEntry(id);
  table_.AddEntry(id, OrphanCause::kNoManifest);
  table_.SetSize(id, flows->CountFlows(FlowState::kStored), flows->GetTotalSize());
}

// After a crash, the log would otherwise show flows that have never had a manifest.
void OrphanManager::HandleFactErasure(const FactId& id, Group group) {
  if (id.kind == FactKind::kReceiver && loader_.IsOnlyEvidenceOfManifest(id.key))
    table_.AddEntry({id.key, services_.options.host}, OrphanCause::kNoManifest, group.key);
}

void OrphanManager::NoteOffer(HostId source, HostId receiver) {
  if (source == receiver || receiver == services_.options.host) return;
  mirror_sources_[receiver].insert(source);
  if (services_.options.membership->IsRemoved(receiver)) removed_receivers_.insert(receiver);
}

// The sources count the copies for which IsPruned was true as stored.
void OrphanManager::HandleMembership() {
  absl::erase_if(removed_receivers_, [&](HostId receiver) {
    if (services_.options.membership->IsRemoved(receiver)) return false;
    ReportToSources(receiver);
    return true;
  });
}

void OrphanManager::ReportToSources(HostId receiver) {
  if (const auto sources = mirror_sources_.extract(receiver)) {
    for (const HostId source : sources.mapped()) loss_reporter_.ReportErasure(source);
  }
}

size_t OrphanManager::EraseSlice(OrphanTable::Id id) {
  if (!IsOwn(id)) {
    const OrphanTable::Entry& entry = table_.GetEntries().at(id);
    if (IsRevoked(id, entry)) return 0;
    // With the other cause, the receiver has said that it does not count these copies.
    if (entry.cause == OrphanCause::kReceiverRemoved) loss_reporter_.ReportErasure(id.second);
    // An expiry, too, must not be undone by the next pass of a mirror.
    if (services_.options.membership->IsRemoved(id.second))
      pruned_sets_.AddEntry(id, OrphanCause::kPruned);
    ReportToSources(id.second);
    return copies_.EraseSetSlice(id.first, id.second, kSliceSize);
  }
  Holding* holding = inventory_.FindHolding(id.first);
  if (holding != nullptr && holding->state == HoldingState::kRestored) return 0;
  table_.RemoveEntry(id);
  if (holding != nullptr && holding->FindOrphanedFlows() != nullptr)
    inventory_.ExpireHolding(*holding);
  return 1;
}

bool OrphanManager::PruneOrphans(OrphanTable::Id id) {
  return IsListed(id) && table_.PruneEntry(id);
}

std::vector<HostId> OrphanManager::ListReceiversInReview() const {
  std::vector<HostId> receivers = copies_.ListReceiversInReview();
  if (loader_.HasUnloadedHoldings()) receivers.push_back(services_.options.host);
  return receivers;
}

bool OrphanManager::IsListed(OrphanTable::Id id) const {
  const auto entry = table_.GetEntries().find(id);
  if (entry == table_.GetEntries().end() || entry->second.is_pruned) return false;
  if (!IsOwn(id)) return !IsRevoked(id, entry->second);
  const Holding* holding = inventory_.FindHolding(id.first);
  return holding != nullptr && holding->FindOrphanedFlows() != nullptr;
}

OrphanReport OrphanManager::MakeReport(OrphanTable::Id id, const CoflowSpec& spec,
                                       const Attempt& attempt) const {
  const OrphanTable::Entry& entry = table_.GetEntries().at(id);
  return {MakeCopyId(id.first, id.second, attempt), spec, attempt.size, entry.cause,
          std::max<Duration>(entry.expiry - services_.now, 0s)};
}

void OrphanManager::ListCopies(OrphanTable::Id id, const CopyId* after,
                               std::vector<OrphanReport>& page) {
  CopyStore::Position position{id.first};
  if (after != nullptr) position.last_copy = {after->flow_id, after->checksum};
  while (page.size() < kMaxOrphanPageSize) {
    const std::optional<CopyRecord> copy = copies_.TakeNextCopy(id.second, position);
    if (!copy || position.key != id.first) return;
    page.push_back(MakeReport(id, copy->spec, copy->attempt));
  }
}

void OrphanManager::ListFlows(OrphanTable::Id id, const CopyId* after,
                              std::vector<OrphanReport>& page) const {
  const Holding& holding = *inventory_.FindHolding(id.first);
  const Manifest& manifest = *holding.FindOrphanedFlows();
  const std::vector<ManifestFlow>& flows = manifest.GetFlows();
  const ManifestFlow* last_flow = after != nullptr ? manifest.FindFlow(after->flow_id) : nullptr;
  for (size_t index = last_flow != nullptr ? last_flow - flows.data() + 1 : 0;
       index < flows.size() && page.size() < kMaxOrphanPageSize; ++index) {
    if (flows[index].state == FlowState::kStored)
      page.push_back(MakeReport(id, holding.spec, flows[index].attempt));
  }
}

std::vector<OrphanReport> OrphanManager::ListOrphans(const std::optional<CopyId>& after) {
  std::vector<OrphanReport> page;
  const auto& entries = table_.GetEntries();
  const OrphanTable::Id first_id =
      after ? OrphanTable::Id{after->key, after->receiver} : OrphanTable::Id{};
  for (auto entry = entries.lower_bound(first_id);
       entry != entries.end() && page.size() < kMaxOrphanPageSize; ++entry) {
    const OrphanTable::Id id = entry->first;
    if (!IsListed(id)) continue;
    const CopyId* last_id = after && id == first_id ? &*after : nullptr;
    IsOwn(id) ? ListFlows(id, last_id, page) : ListCopies(id, last_id, page);
  }
  return page;
}

Result<PayloadRef> OrphanManager::GetPayload(const CopyId& id) {
  const OrphanTable::Id entry_id{id.key, id.receiver};
  PayloadRef payload;
  if (IsListed(entry_id) && IsOwn(entry_id)) {
    Holding& holding = *inventory_.FindHolding(id.key);
    const ManifestFlow* flow = holding.FindOrphanedFlows()->FindFlow(id.flow_id);
    PayloadSlicer slicer(1);
    if (flow != nullptr && flow->state == FlowState::kStored &&
        flow->attempt.checksum == id.checksum) {
      payload = holding.storage.GetPayload(*flow, slicer);
    }
  } else if (IsListed(entry_id)) {
    payload = copies_.FindPayload(id);
  }
  if (payload) return payload;
  return MakeError(ErrorCode::kInvalidArgument,
                   "host {} has no orphan of flow {} for host {} with checksum {:016x}",
                   services_.options.host, id.flow_id, id.receiver, id.checksum);
}

}  // namespace coflow
