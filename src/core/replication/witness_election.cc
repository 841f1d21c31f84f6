// How a WitnessGroup finds or starts its history, is elected, and resigns.
#include "core/replication/witness_group.h"

namespace coflow {
namespace {

// With ids of 24 bits, an epoch takes 8 bytes.
constexpr HistoryId kMaxHistoryId = (1 << 24) - 1;
static_assert(kMaxHistoryId < kMinRecoveryId);
// Every history that a release before 0.6.0 has started has the id 0, and counts its epochs from 1.
// From this epoch on, a set outranks those in the directories of all the others.
constexpr int64_t kMinClockEpoch = int64_t{1} << 30;
// Leaves room for 2^28 further elections in the history.
constexpr int64_t kMaxClockEpoch = (int64_t{1} << kHistoryIdShift) - (1 << 28);

// No quorum depends on this. It makes the epoch rise even after an undeclared rollback of several
// disks, whose later watermarks would otherwise cover the facts that are written now.
uint64_t GetClockEpoch(const NodeOptions& options, HistoryId history) {
  return (uint64_t{history} << kHistoryIdShift) +
         std::clamp(options.start_unix_seconds, history == 0 ? kMinClockEpoch : 0, kMaxClockEpoch);
}

}  // namespace

void WitnessGroup::Start() {
  former_witnesses_ = table_.GetWitnesses().current.witnesses;
  table_.DiscardUnreadableFacts();
  coordination_.ballot.coordinator_id = services_.random();
  coordination_.witnesses = table_.GetWitnesses();
  StartSearch();
  StartHeartbeats();
}

void WitnessGroup::StartSearch() {
  search_.emplace(services_, coordination_.transmitter, coordination_.peers, coordination_.owner,
                  table_.GetWitnesses(), [this] { ScheduleUpdate(); });
  search_->QueryMembers(GetWitnessSet());
}

bool WitnessGroup::FinishSearch() {
  if (!search_ || table_.HasConflict()) return false;
  WitnessSearch& search = *search_;
  if (search.GetSets().empty()) {
    // A simulated cluster starts with its handshakes done, and as after `coflow init`.
    const bool is_initialized =
        services_.options.get_verified_boot_id && search.HasCandidateQuorum();
    if (IsOwner() && (search.HasAllResponses() || is_initialized)) StartFirstHistory(search);
    return false;
  }
  const WitnessSet* set = search.FindCurrentSet();
  if (set != nullptr) {
    const bool is_new_set = std::exchange(coordination_.witnesses, *set).version != set->version;
    target_ = set->next.value_or(set->current);
    if (is_new_set) search.QueryMembers(*set);
  }
  const auto names_deputy = [&](const Voters& voters) {
    const HostId host = services_.options.host;
    return std::ranges::count(voters.witnesses, host) > 0 &&
           IsNamedVoter(*set, voters, host,
                        {.directory_id = table_.GetDirectoryId(),
                         .has_watermark = table_.GetWatermark() != FactVersion{}});
  };
  if (!IsOwner() && (set == nullptr || set->GetHistory() != table_.GetWitnesses().GetHistory() ||
                     !HoldsForEitherSide(*set, names_deputy))) {
    Resign();
    return false;
  }
  if (set == nullptr || !HasSearchQuorum(search)) return false;
  // Until now, `coflow recover` might have needed this table.
  if (IsOwner() && !IsOwnerNamed()) {
    table_.RenewDirectoryId();
    table_.DiscardFacts();
    table_.ReplaceHistory(*set);
  }
  uint64_t& epoch = coordination_.ballot.epoch;
  epoch = std::max(table_.GetBallot().epoch, GetClockEpoch(services_.options, set->GetHistory()));
  for (const auto& [host, response] : search.GetResponses()) {
    if (GetHistoryId(response.ballot.epoch) == set->GetHistory())
      epoch = std::max(epoch, response.ballot.epoch);
  }
  return true;
}

// Only responses that are later than the replacement of a directory show what that has voted for.
void WitnessGroup::UpdateSearch() {
  bool is_needed = false;
  bool is_outdated = !search_;
  const auto check_side = [&](const Voters& voters) {
    if (!IsOwner() || !CanOwnerVote(voters)) return;
    for (const WitnessLink& link : links_) {
      if (!link.has_voted || std::ranges::count(voters.witnesses, link.host) == 0 ||
          IsNamedVoter(GetWitnessSet(), voters, link.host,
                       {.directory_id = link.directory_id, .has_watermark = link.has_watermark})) {
        continue;
      }
      is_needed = true;
      const WitnessStateFrame* response = search_ ? search_->FindResponse(link.host) : nullptr;
      is_outdated |= link.state != WitnessState::kOpening && response != nullptr &&
                     response->directory_id != link.directory_id;
    }
  };
  check_side(GetWitnessSet().current);
  if (const std::optional<Voters>& next = GetWitnessSet().next) check_side(*next);
  if (is_needed && is_outdated) StartSearch();
  if (!is_needed && state_ == CoordinatorState::kElected) search_.reset();
}

bool WitnessGroup::StartFirstHistory(const WitnessSearch& search) {
  Voters voters = search.ChooseFirstVoters();
  // Formats 1 and 2 have no sets, and their flows must stay readable.
  const bool has_old_flows = coordination_.log.GetStore().GetLogOrigin().min_format_version <= 2;
  if (voters.witnesses.empty() && !services_.options.allow_single_copy && !has_old_flows)
    return false;
  for (const auto& [host, response] : search.GetResponses()) {
    if (!response.has_store) storeless_hosts_.insert(host);
  }
  voters.directories.push_back({coordination_.owner, table_.GetDirectoryId()});
  WitnessSet set{.current = std::move(voters)};
  if (GetConfiguredRecoveryId() != 0) set.superseded.ids = {GetConfiguredRecoveryId()};
  CreateHistory(std::move(set));
  StartElection();
  ScheduleUpdate();
  return true;
}

void WitnessGroup::Suspend() {
  if (state_ != CoordinatorState::kSearching) SetState(state_, CoordinatorState::kSearching);
  links_.clear();
  search_.reset();
}

// The registrars discard their replicas when they store the set, so the table must be durable.
void WitnessGroup::StartRecoveredHistory(WitnessSet set) {
  Suspend();
  set.current.directories = {{coordination_.owner, table_.GetDirectoryId()}};
  if (set.next) set.next->directories = set.current.directories;
  set.erased_version = kVersionBeforeFirstFact;
  CreateHistory(std::move(set));
  table_.ReplaceHistory(GetWitnessSet());
  epoch_ = GetWitnessSet().version.epoch + 1;
  own_epochs_ = {epoch_};
  coordination_.log.WaitUntilDurable(0s, [this, history = GetWitnessSet().GetHistory()] {
    if (state_ != CoordinatorState::kSearching || history != GetWitnessSet().GetHistory()) return;
    StartElection();
    ScheduleUpdate();
  });
}

void WitnessGroup::CreateHistory(WitnessSet set) {
  HistoryId history = 0;
  while (history == 0 || Supersedes(set, history)) history = services_.random() & kMaxHistoryId;
  set.version = {(uint64_t{history} << kHistoryIdShift) + 1, 0};
  coordination_.ballot.epoch = set.version.epoch;
  target_ = set.current;
  coordination_.witnesses = std::move(set);
  has_coordinated_ = true;
}

void WitnessGroup::EnterElectingState() {
  if (state_ != CoordinatorState::kElecting) SetState(state_, CoordinatorState::kElecting);
  can_abandon_change_ = false;
  StartHeartbeats();
  delegate_.HandleElection();
}

void WitnessGroup::StartElection() {
  EnterElectingState();
  Ballot& ballot = coordination_.ballot;
  ballot.epoch = std::max(ballot.epoch, GetWitnessSet().version.epoch) + 1;
  for (WitnessLink& link : links_) link.Open(link.needs_session);
  if (!IsOwner()) return;
  table_.StoreVote(ballot, GetWitnessSet());
  coordination_.log.WaitUntilDurable(0s, [this, epoch = ballot.epoch] {
    durable_epoch_ = epoch;
    ScheduleUpdate();
  });
}

// An owner whose disk is full goes on without it, because its jobs must read and release their
// flows. Any two read quorums intersect, so the epoch never goes backward.
void WitnessGroup::FinishElection() {
  const bool awaits_sync = IsOwner() && durable_epoch_ != GetBallot().epoch &&
                           !coordination_.log.GetStore().GetWriteError();
  if (awaits_sync || !HasBallotQuorum()) return;
  SetState(state_, CoordinatorState::kElected);
  // Its second side has only recorded registrars for this election, and is no change to finish.
  if (IsFirstRecoveredSet(GetWitnessSet())) {
    coordination_.witnesses.next.reset();
    target_ = GetWitnessSet().current;
  }
  epoch_ = GetBallot().epoch;
  has_coordinated_ = IsOwnerNamed();
  if (!own_epochs_.empty()) own_epochs_.insert(epoch_);
}

// The ballot still counts where it is stored, but the new voters must store it too.
void WitnessGroup::AdoptSet(const WitnessSet& witnesses) {
  if (witnesses.version <= GetWitnessSet().version) return;
  coordination_.witnesses = witnesses;
  target_ = witnesses.next.value_or(witnesses.current);
  has_coordinated_ = false;
  if (witnesses.version.epoch >= GetBallot().epoch) return StartElection();
  EnterElectingState();
  if (IsOwner()) table_.StoreVote(GetBallot(), GetWitnessSet());
  for (WitnessLink& link : links_) link.RequestState();
}

// What the owner has learned must outlive it, because its next search may end before that host.
bool WitnessGroup::HandleOtherHistory(HostId peer, const WitnessStateFrame& frame) {
  const WitnessSet& other = frame.witnesses;
  const HistoryId history = GetWitnessSet().GetHistory();
  if (!other.Exists() || other.GetHistory() == history) return false;
  if (Supersedes(GetWitnessSet(), other.GetHistory())) return true;
  // An owner that has been answering may have committed changes after that recovery.
  const bool is_obsolete = Supersedes(other, history) && (!IsOwner() || own_epochs_.empty());
  if (is_obsolete) {
    coordination_.witnesses = other;
  } else if (!Supersedes(other, history) && IsBackup(other, peer, frame.directory_id) &&
             OverridesBackups(GetWitnessSet())) {
    return true;
  }
  if (IsOwner()) {
    if (is_obsolete) {
      table_.RenewDirectoryId();
      table_.DiscardFacts();
      table_.ReplaceHistory(other);
    } else {
      table_.StoreConflict();
    }
    coordination_.log.GetStore().RequestSync();
  }
  Resign();
  return true;
}

void WitnessGroup::Resign() {
  SetState(state_, CoordinatorState::kResigned);
  links_.clear();
  search_.reset();
  tick_timer_.Stop();
  delegate_.HandleResignation();
}

bool WitnessGroup::IsOfLaterDaemon(uint64_t epoch) const {
  return !own_epochs_.empty() && epoch > *own_epochs_.begin() && !own_epochs_.contains(epoch) &&
         GetHistoryId(epoch) == GetWitnessSet().GetHistory();
}

// A daemon commits before its first watermark. The scan would find that only after the election,
// when this one already overwrites the replicas.
bool WitnessGroup::IsReplacedBy(const WitnessStateFrame& response) const {
  return IsOfLaterDaemon(response.watermark.epoch) || IsOfLaterDaemon(response.fact_epoch);
}

void WitnessGroup::HandleFrame(HostId peer, const WitnessStateFrame& frame) {
  WitnessLink* link = FindMutableLink(peer);
  const bool is_search = search_ && frame.request_id == search_->GetRequestId();
  if (!is_search && (link == nullptr || frame.request_id != link->request_id)) return;
  ScheduleUpdate();
  if (is_search) search_->HandleResponse(peer, frame);
  if (!frame.has_store) return void(storeless_hosts_.insert(peer));
  if (state_ != CoordinatorState::kSearching) {
    if (HandleOtherHistory(peer, frame)) return;
    if (IsReplacedBy(frame)) return Resign();
    AdoptSet(frame.witnesses);
  }
  // Any other host may have got its link only just before that coordinator was lost.
  if (frame.has_other_coordinator && !IsOwner() && IsVoter(frame.witnesses, peer)) {
    // The search may have shown that this host is no witness any more.
    if (const WitnessSet* set = is_search ? search_->FindCurrentSet() : nullptr)
      coordination_.witnesses = *set;
    return Resign();
  }
  if (is_search || frame.request_id != link->request_id) return;  // Another election has begun.
  if (frame.ballot != GetBallot()) {
    coordination_.ballot.epoch = std::max(GetBallot().epoch, frame.ballot.epoch);
    return StartElection();
  }
  if (link->HandleState(frame)) delegate_.HandleSession(*link);
}

}  // namespace coflow
