// How a WitnessGroup starts a history, finds another one of its owner, and moves to that. An owner
// with an empty disk cannot always tell that it has run before, so that mistake must cost nothing.
#include "core/replication/witness_group.h"

namespace coflow {
namespace {

// With ids of 24 bits, an epoch takes 8 bytes.
constexpr HistoryId kMaxHistoryId = (1 << 24) - 1;
// Leaves room for 2^28 further elections in the history.
constexpr int64_t kMaxClockEpoch = (int64_t{1} << kHistoryIdShift) - (1 << 28);

}  // namespace

void WitnessGroup::StartSearch() {
  coordination_.ballot = {table_.GetBallot().epoch, services_.random()};
  coordination_.witnesses = {};
  has_had_facts_ = NeedsHeartbeats(table_, table_.GetWitnesses());
  search_.emplace(services_, coordination_.transmitter, coordination_.owner,
                  [this] { ScheduleUpdate(); });
  AdoptSet(table_.GetWitnesses());
  StartHeartbeats();
}

void WitnessGroup::StartHistory() {
  WitnessSet& set = coordination_.witnesses;
  const uint64_t history = GetBallot().coordinator_id % kMaxHistoryId + 1;
  coordination_.ballot.epoch = history << kHistoryIdShift;
  set.version = {GetBallot().epoch + 1, 0};
  first_epoch_ = set.version.epoch + 1;
  set.lineage = {.is_provisional = search_ && !search_->HasAllResponses() &&
                                   !services_.options.get_verified_boot_id};
}

bool WitnessGroup::HandleOtherHistory(HostId peer, const WitnessStateFrame& frame, bool is_search) {
  const WitnessSet& set = GetWitnessSet();
  const WitnessSet& other = frame.witnesses;
  if (set.version == FactVersion{} || other.version == FactVersion{} ||
      other.GetHistory() == set.GetHistory()) {
    return false;
  }
  if (!IsOwner() || HasMergedOrIsMerging(set, other.GetHistory())) return true;
  if (GetHistoryId(frame.ballot.epoch) == other.GetHistory()) {
    uint64_t& epoch = foreign_epochs_[other.GetHistory()];
    epoch = std::max(epoch, frame.ballot.epoch);
  }
  // A host gives up a history without facts when it is asked to vote.
  const bool has_facts = !is_search || frame.has_had_facts || other.erased_version != FactVersion{};
  if (HasMerged(other, set.GetHistory())) {
    if (has_merged_) {
      Resign();
      return true;
    }
    delegate_.HandleObsoleteHistory();
    SwitchHistory(other);
  } else if (has_facts && state_ == CoordinatorState::kSearching && !has_had_facts_) {
    SwitchHistory(other);
    has_had_facts_ = true;
  } else if (has_facts) {
    foreign_hosts_.insert(peer);
    if (!other_set_ ||
        (other.GetHistory() == other_set_->GetHistory() && other.version > other_set_->version)) {
      other_set_ = other;
    }
  }
  return true;
}

// An old disk whose witnesses were all waived can end its set without any vote. If that had been
// the current set, no incarnation with a later epoch could have written under an older one.
bool WitnessGroup::DiscardForkedSet(const WitnessStateFrame& frame) {
  const WitnessSet& set = GetWitnessSet();
  if (!IsOwner() || state_ != CoordinatorState::kSearching || !GetWitnesses().empty() ||
      frame.witnesses.version >= set.version || frame.witnesses.version == FactVersion{} ||
      frame.watermark.epoch <= set.version.epoch) {
    return false;
  }
  SwitchHistory(frame.witnesses);
  return true;
}

void WitnessGroup::JoinOtherHistory() {
  COFLOW_CHECK(other_set_.has_value());
  // NOLINTNEXTLINE(bugprone-unchecked-optional-access): see the check.
  const WitnessSet previous = std::exchange(coordination_.witnesses, *other_set_);
  InheritHistories(previous.lineage);
  WitnessSet next = GetWitnessSet();
  AddHistory(next.lineage.merging_histories, previous.GetHistory());
  // The silent hosts may know a third history.
  next.lineage.is_provisional |= previous.lineage.is_provisional;
  SwitchHistory(next);
  has_had_facts_ = true;
}

void WitnessGroup::SwitchHistory(const WitnessSet& witnesses) {
  table_.ReplaceHistory(witnesses);
  switch_sequence_ = coordination_.log.GetStore().GetAppendedSequence();
  coordination_.log.WaitUntilDurable(0s, [this] { ScheduleUpdate(); });
  if (state_ != CoordinatorState::kSearching) SetState(state_, CoordinatorState::kSearching);
  links_.clear();
  other_set_.reset();
  foreign_hosts_.clear();
  informed_hosts_.clear();
  own_epochs_.clear();
  has_merged_ = false;
  epoch_ = 0;
  StartSearch();
  delegate_.HandleHistoryChange();
}

// A deputy can have replaced the set before its voters had stored the owner's proposal.
void WitnessGroup::InheritHistories(const Lineage& previous) {
  if (!IsOwner()) return;
  WitnessSet& set = coordination_.witnesses;
  for (const auto* histories : {&previous.merged_histories, &previous.merging_histories}) {
    for (const HistoryId history : *histories) {
      if (!HasMerged(set, history)) AddHistory(set.lineage.merging_histories, history);
    }
  }
}

bool WitnessGroup::IsMergingHistories() const {
  return !GetWitnessSet().lineage.merging_histories.empty() && !delegate_.IsCaughtUp();
}

void WitnessGroup::AdvanceLineage() {
  if (!IsOwner()) return;
  Lineage& lineage = coordination_.witnesses.lineage;
  const bool is_confirmed = lineage.is_provisional && (!search_ || search_->HasAllResponses());
  if (is_confirmed) lineage.is_provisional = false;
  if (!lineage.is_provisional) search_.reset();
  if (is_confirmed || !lineage.merging_histories.empty())
    ProposeSet(GetWitnessSet().current, GetWitnessSet().next);
  if (is_confirmed) delegate_.HandleHistoryConfirmation();
}

// If the owner and its witnesses return to backups, a later disk of any of them has a higher
// watermark, under which the facts that are written now would look erased. An owner whose election
// proves little keeps a low epoch, so that the hosts that it has missed still supersede it.
void WitnessGroup::RaiseEpoch() {
  const HistoryId history = GetWitnessSet().GetHistory();
  uint64_t& epoch = coordination_.ballot.epoch;
  if (GetHistoryId(epoch) != history) epoch = 0;
  if (const auto found = foreign_epochs_.find(history); found != foreign_epochs_.end())
    epoch = std::max(epoch, found->second);
  const auto get_vote = [&](HostId host) {
    const bool lacks_set =
        search_ && search_->HasResponded(host) && !informed_hosts_.contains(host);
    return lacks_set || IsVoteWaived(host) ? Vote::kNo : Vote::kYes;
  };
  if (!IsOwner() || GetWitnesses().empty() || !HasQuorum(Quorum::kWrite, GetWitnesses(), get_vote))
    return;
  const int64_t seconds =
      std::clamp<int64_t>(services_.options.start_unix_seconds, 0, kMaxClockEpoch);
  epoch = std::max(epoch, (uint64_t{history} << kHistoryIdShift) + seconds);
}

std::vector<HostId> WitnessGroup::ListUnsearchedHosts() const {
  return search_ ? search_->ListSilentHosts(kWitnessCount + kSpareCount) : std::vector<HostId>();
}

// Such a host was missing from the cluster file, or ran without its store, during the search.
bool WitnessGroup::HasPendingFirstVote() const {
  return std::ranges::any_of(links_, [&](const WitnessLink& link) {
    return !link.has_voted && !IsLost(link) && !IsVoter(GetWitnessSet(), link.host);
  });
}

}  // namespace coflow
