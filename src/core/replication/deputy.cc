#include "core/replication/deputy.h"

#include "wire/facts.h"

namespace coflow {

bool HasLeftWithoutFlows(const Membership& membership, HostId owner, const FactTable& table) {
  if (membership.Contains(owner)) return false;
  // An owner that has drained needs no entry in removed_host_ids.
  return membership.IsRemoved(owner) ||
         std::ranges::all_of(table.GetFacts(), [](const auto& entry) {
           if (entry.first.kind != FactKind::kReceiver || entry.first.index != 0) return true;
           const auto fact = DecodeValue<ReceiverFact>(entry.second.value->GetResidentBytes());
           return fact && fact->is_released;
         });
}

Deputy::Deputy(NodeServices& services, Transmitter& transmitter, Peers& peers, LogWriter& log,
               HostId owner, FactTable& table, std::function<void()> on_resigned)
    : store_(log.GetStore()),
      host_(services.options.host),
      table_(table),
      on_resigned_(std::move(on_resigned)),
      group_(services, transmitter, peers, log, owner, table, *this) {
  group_.Start();
}

// The watermark stays, so that no old disk restores the facts. Every replica, even the owner's,
// takes that for the owner's own erasure, so one host's cluster file must not decide it. The voters
// first store the set's erased_version, by which a restored owner tells it from a release.
void Deputy::EraseSliceIfAgreed() {
  if (table_.GetFacts().empty() || !group_.HasErasureAgreement()) return;
  if (group_.GetWitnessSet().erased_version < table_.GetWatermark())
    return group_.RecordErasure(table_.GetWatermark());
  const std::vector<FactId> ids = table_.EraseSlice();
  for (WitnessLink& link : group_.GetLinks()) {
    if (link.state != WitnessState::kScanned) continue;
    for (const FactId& id : ids) link.stream.AppendChange({.id = id});
    link.MarkFillIndex();  // The next slice waits for the acknowledgement.
    link.stream.RequestSync(0s);
  }
}

void Deputy::HandleScanEnd(WitnessLink& link, const std::vector<FactChange>& differences) {
  // Until this host has stored the ballot, its replica belongs to another coordinator's session.
  if (table_.GetBallot() != group_.GetBallot()) return link.Open(link.needs_session);
  if (link.host == host_) return;
  if (is_caught_up_ && !group_.IsNamedWitness(link)) return SendValues(link, differences);
  table_.AdvanceSyncedVersion(link.response.GetSyncedVersion());
  std::vector<FactChange> adopted;
  std::vector<FactChange> outdated;
  for (const FactChange& fact : differences) {
    const bool is_newer = table_.MergeFact(fact, table_.GetWatermark(), link.response.watermark);
    (is_newer ? adopted : outdated).push_back(fact);
  }
  table_.AdvanceWatermark(link.response.watermark);
  SendValues(link, std::move(outdated));
  if (adopted.empty()) return;
  for (WitnessLink& other : group_.GetLinks()) {
    if (&other == &link || other.host == host_) continue;
    // A replica that is not merged yet may be newer still, so it is compared again.
    if (other.state == WitnessState::kScanning) other.Open(other.needs_session);
    if (other.state == WitnessState::kScanned) SendValues(other, adopted);
  }
}

void Deputy::SendValues(WitnessLink& link, std::vector<FactChange> changes) {
  for (FactChange& change : changes) change = table_.GetCurrentValue(change.id);
  SortChanges(changes);
  for (FactChange& change : changes) link.stream.AppendChange(std::move(change));
  link.stream.AppendChange({.watermark = GetCompleteVersion()});
  link.MarkFillIndex();
  link.stream.RequestSync(0s);
}

void Deputy::HandleProgress() {
  // It cannot merge into its replica, and its heartbeats would keep the others from taking over.
  if (store_.GetWriteError()) return on_resigned_();
  if (is_caught_up_) return EraseSliceIfAgreed();
  if (!group_.HasReadQuorum()) return;
  is_caught_up_ = true;
  for (WitnessLink& link : group_.GetLinks()) {
    if (link.state == WitnessState::kScanned) SendValues(link, {});
  }
  group_.ScheduleUpdate();
}

}  // namespace coflow
