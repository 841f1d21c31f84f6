#include "core/replication/witness_group.h"

#include <fmt/format.h>

namespace coflow {
namespace {

bool ContainsHost(const std::vector<HostId>& hosts, HostId host) {
  return std::ranges::count(hosts, host) > 0;
}

Time GetIdleHeartbeatTime(const NodeServices& services) {
  return services.now + (WitnessTicks::kHeartbeat + WitnessTicks::kIdleDelay) *
                            GetWitnessTickInterval(services.options);
}

}  // namespace

bool NeedsHeartbeats(const FactTable& table, const WitnessSet& set) {
  return !table.GetFacts().empty() || set.erased_version != FactVersion{};
}

WitnessGroup::WitnessGroup(NodeServices& services, Transmitter& transmitter, Peers& peers,
                           LogWriter& log, HostId owner, FactTable& table, Delegate& delegate)
    : services_(services),
      table_(table),
      delegate_(delegate),
      coordination_{services, transmitter, peers, log, owner, table},
      idle_heartbeat_time_(GetIdleHeartbeatTime(services)),
      stall_time_(services.now),
      update_timer_(services.timers, [this] { Update(); }),
      tick_timer_(services.timers, [this] { HandleTick(); }) {}

void WitnessGroup::StartHeartbeats() {
  if (state_ != CoordinatorState::kResigned)
    tick_timer_.SetIfEarlier(services_.now + GetWitnessTickInterval(services_.options));
}

bool WitnessGroup::IsEligible(HostId host) const {
  return host != coordination_.owner && services_.options.membership->Contains(host) &&
         !storeless_hosts_.contains(host);
}

const WitnessLink* WitnessGroup::FindLink(HostId host) const {
  const auto link = std::ranges::find(links_, host, &WitnessLink::host);
  return link == links_.end() ? nullptr : &*link;
}

WitnessLink* WitnessGroup::FindMutableLink(HostId host) {
  const auto link = std::ranges::find(links_, host, &WitnessLink::host);
  return link == links_.end() ? nullptr : &*link;
}

bool WitnessGroup::IsLost(const WitnessLink& link) const {
  return link.silent_tick_count >= loss_tick_count_;
}

bool WitnessGroup::IsPostponed(const WitnessLink& link) const {
  return !delegate_.HasCompleteTable() && link.has_voted && IsWitness(GetWitnessSet(), link.host) &&
         !IsNamedWitness(link);
}

bool WitnessGroup::HasAllSessions() const {
  return !GetWitnessSet().next && std::ranges::all_of(GetWitnesses(), [&](HostId host) {
    const WitnessLink* link = FindLink(host);
    return link != nullptr && link->HasSession() && IsNamedWitness(*link);
  });
}

bool WitnessGroup::IsOnlyStoringHost() const {
  return state_ == CoordinatorState::kElected && GetWitnesses().empty() &&
         ListNearestHosts(*services_.options.membership, coordination_.owner, 1, [&](HostId host) {
           return IsEligible(host);
         }).empty();
}

bool WitnessGroup::HasErasureAgreement() const {
  const std::vector<HostId> voters = ListVoters(GetWitnessSet().current);
  const auto has_agreed = [&](HostId host) {
    const WitnessLink* link = FindLink(host);
    return link != nullptr && link->HasStoredSet() && link->may_erase_facts;
  };
  const auto is_filling = [](const WitnessLink& link) {
    return link.HasSession() && !link.IsFilled();
  };
  return state_ == CoordinatorState::kElected && !GetWitnessSet().next &&
         target_ == GetWitnessSet().current && voters.size() >= 2 &&
         std::ranges::all_of(voters, has_agreed) && std::ranges::none_of(links_, is_filling);
}

size_t WitnessGroup::CountLaggingWitnesses() const {
  const WitnessSet& set = GetWitnessSet();
  const size_t count = std::ranges::count_if(GetWitnesses(), [&](HostId host) {
    const WitnessLink* link = FindLink(host);
    return link == nullptr || !link->IsFilled() || !link->HasStoredSet() ||
           !IsNamedWitness(*link) || link->silent_tick_count > 2 ||
           (NeedsHeartbeats(table_, set) && !coordination_.peers.IsConfirmed(host));
  });
  const bool is_deputy_unsafe =
      !IsOwner() && (!delegate_.HasCompleteTable() || GetWitnesses().size() < GetMinWitnessCount());
  return std::max<size_t>(count, target_ != set.current || is_deputy_unsafe);
}

void WitnessGroup::ConfirmWitnesses() {
  for (const HostId host : GetWitnesses()) {
    if (!IsEligible(host)) continue;
    if (NeedsHeartbeats(table_, GetWitnessSet())) {
      coordination_.peers.RequestConfirmation(host);
    } else if (WitnessLink* link = FindMutableLink(host); link != nullptr && link->IsWaiting()) {
      // Without facts, the retries to a lost witness stop at the next tick.
      link->RepeatRequests();
      StartHeartbeats();
    }
  }
}

bool WitnessGroup::RequestClocks() {
  former_witness_expiry_ = services_.now + services_.options.host_loss_timeout;
  ScheduleUpdate();
  const auto has_responded = [&](HostId host) {
    const WitnessLink* link = FindLink(host);
    return !IsEligible(host) || (link != nullptr && link->state != WitnessState::kOpening);
  };
  return std::ranges::all_of(former_witnesses_, has_responded) &&
         std::ranges::all_of(
             former_witnesses_.empty() ? ListVoters(GetWitnessSet().current) : GetWitnesses(),
             has_responded);
}

void WitnessGroup::Update() {
  using enum CoordinatorState;
  if (state_ == kSearching && FinishSearch()) StartElection();
  if (state_ == kSearching || state_ == kResigned) return;
  UpdateLinks();
  UpdateSearch();
  if (state_ == kElecting) FinishElection();
  if (state_ == kElected && delegate_.HasCompleteTable()) AdvanceChange();
  stall_time_ = IsStalled() ? std::min(stall_time_, services_.now) : kNever;
  delegate_.HandleProgress();
}

WitnessLink& WitnessGroup::AddLink(HostId host) {
  const auto get_distance = [&](HostId other) {
    return GetRingDistance(coordination_.owner, other);
  };
  const auto position = std::ranges::find_if(links_, [&](const WitnessLink& link) {
    return get_distance(link.host) > get_distance(host);
  });
  WitnessLink& link = *links_.emplace(position, coordination_, host);
  link.Open(IsWitness(GetWitnessSet(), host));
  StartHeartbeats();
  return link;
}

// A replaced witness keeps its replica until the new ones have stored their set, and until the
// owner has compared it; see ReleaseAdopter.
bool WitnessGroup::NeedsSession(const WitnessLink& link) const {
  if (IsPostponed(link)) return false;
  return IsWitness(GetWitnessSet(), link.host) || ContainsHost(target_.witnesses, link.host) ||
         (IsOwner() && link.needs_session && !link.was_scanned) ||
         (link.HasSession() &&
          !HasReplicaQuorum(GetWitnessSet().current, &WitnessLink::HasStoredSet));
}

// Keeps a link to each voter and registrar, and to the nearest hosts until enough of them could be
// registrars. Without a quorum, more than the voters would only add requests to silent hosts.
void WitnessGroup::UpdateLinks() {
  const WitnessSet& set = GetWitnessSet();
  std::vector<HostId> hosts = ListMembers(set);
  if (services_.now < former_witness_expiry_ && delegate_.HasCompleteTable())
    std::ranges::copy(former_witnesses_, std::back_inserter(hosts));
  size_t usable_count = 0;
  VisitRing(*services_.options.membership, coordination_.owner, 1, [&](HostId host) {
    const WitnessLink* link = FindLink(host);
    if (IsEligible(host)) {
      hosts.push_back(host);
      usable_count += link == nullptr || !(IsLost(*link) || link->is_draining);
    }
    return usable_count < (stall_time_ == kNever ? kRegistrarCount : kVoterCount);
  });
  links_.remove_if([&](const WitnessLink& link) {
    const bool is_dismissed = !link.needs_session && link.HasStoredSet();
    return !IsEligible(link.host) ||
           (!ContainsHost(hosts, link.host) && (is_dismissed || IsLost(link)));
  });
  for (const HostId host : hosts) {
    if (IsEligible(host) && FindLink(host) == nullptr) AddLink(host);
  }
  for (WitnessLink& link : links_) {
    if (link.needs_session == NeedsSession(link)) continue;
    link.Open(!link.needs_session);
    StartHeartbeats();
  }
}

// The owner's directory is one of the two, but a deputy cannot count on it.
size_t WitnessGroup::GetMinWitnessCount() const {
  return (IsOwner() ? 1 : 2) - (services_.options.allow_single_copy ? 1 : 0);
}

// A lost witness that nobody can replace stays, because it may return, unless two others remain: as
// a third, it would only raise their write quorum. Draining hosts fill the set until their last
// step, so that an unfinished drain changes no quorum, and that step waits while another witness is
// lost.
Voters WitnessGroup::ChooseVoters() const {
  const WitnessSet& set = GetWitnessSet();
  Voters voters;
  for (const WitnessLink& link : links_) {
    if (IsLost(link) || link.is_draining || !(link.has_voted || IsVoter(set, link.host))) continue;
    if (voters.witnesses.size() < kWitnessCount) {
      voters.witnesses.push_back(link.host);
    } else if (voters.spares.size() < kSpareCount) {
      voters.spares.push_back(link.host);
    }
  }
  const bool has_lost_witness = std::ranges::any_of(links_, [&](const WitnessLink& link) {
    return IsLost(link) && !link.is_leaving && IsWitness(set, link.host);
  });
  for (const bool is_witness : {true, false}) {
    for (const WitnessLink& link : links_) {
      if (voters.witnesses.size() < kWitnessCount && IsWitness(set, link.host) == is_witness &&
          (!link.is_leaving || (is_witness && has_lost_witness)) &&
          (IsLost(link) ? is_witness : link.is_draining)) {
        voters.witnesses.push_back(link.host);
      }
    }
  }
  if (const auto is_lost = [&](HostId host) { return IsLost(*FindLink(host)); };
      voters.witnesses.size() == kWitnessCount &&
      std::ranges::count_if(voters.witnesses, is_lost) == 1 &&
      std::ranges::none_of(links_, &WitnessLink::is_draining)) {
    std::erase_if(voters.witnesses, is_lost);
  }
  // A host that runs is the better one to keep.
  for (const bool has_link : {true, false}) {
    for (const HostId host : GetWitnesses()) {
      if (voters.witnesses.size() < GetMinWitnessCount() &&
          (FindLink(host) != nullptr) == has_link && !ContainsHost(voters.witnesses, host)) {
        voters.witnesses.push_back(host);
      }
    }
  }
  std::ranges::sort(voters.witnesses, {}, std::bind_front(GetRingDistance, coordination_.owner));
  RecordDirectories(voters);
  voters.registrars = ChooseRegistrars(voters);
  return voters;
}

Registrars WitnessGroup::ChooseRegistrars(const Voters& voters) const {
  const Registrars& recorded = GetWitnessSet().current.registrars;
  if (!CanReplaceRegistrars()) return recorded;
  Registrars registrars;
  for (const HostId host : ListVoters(voters))
    AddRegistrar(registrars, host, FindDirectoryId(voters, host));
  for (const WitnessLink& link : links_) {
    if (IsLost(link) || link.is_draining) continue;
    const Registrar* registrar = FindRegistrar(recorded, link.host);
    AddRegistrar(
        registrars, link.host,
        link.has_voted || registrar == nullptr ? link.directory_id : registrar->directory_bits);
  }
  return registrars;
}

// A host that does not respond keeps the directory under which it has its role.
void WitnessGroup::RecordDirectories(Voters& voters) const {
  const WitnessSet& set = GetWitnessSet();
  const auto record = [&](HostId host, DirectoryId id) {
    if (id != 0) voters.directories.push_back({host, id});
  };
  for (const HostId host : ListVoters(voters)) {
    const WitnessLink* link = FindLink(host);
    const bool is_next = set.next && (ContainsHost(set.next->witnesses, host) ||
                                      !ContainsHost(ListVoters(set.current), host));
    record(host, link != nullptr && link->has_voted && !IsLost(*link)
                     ? link->directory_id
                     : FindDirectoryId(is_next ? *set.next : set.current, host));
  }
  record(coordination_.owner,
         IsOwner() ? table_.GetDirectoryId() : FindDirectoryId(set.current, coordination_.owner));
}

// A deputy marks none, since the owner may return.
void WitnessGroup::MarkIrreplaceableWitness() {
  bool is_needed = IsOwner() && GetMinWitnessCount() > 0 &&
                   std::ranges::all_of(links_, &WitnessLink::is_draining);
  for (WitnessLink& link : links_) {
    const bool is_last =
        ContainsHost(target_.witnesses, link.host) && std::exchange(is_needed, false);
    if (std::exchange(link.is_irreplaceable, is_last) != is_last) link.RequestState();
  }
}

void WitnessGroup::AdvanceChange() {
  const WitnessSet& set = GetWitnessSet();
  if (!set.next || can_abandon_change_) {
    if (Voters target = ChooseVoters(); target != target_) {
      target_ = std::move(target);
      UpdateLinks();
    }
    MarkIrreplaceableWitness();
    const bool is_filled = std::ranges::all_of(links_, [&](const WitnessLink& link) {
      return !ContainsHost(target_.witnesses, link.host) || link.IsFilled() || IsLost(link);
    });
    if (target_ != set.next.value_or(set.current) && is_filled &&
        HasReplicaQuorum(target_, &WitnessLink::IsFilled)) {
      can_abandon_change_ = true;
      return ProposeSet(set.current, target_);
    }
  }
  if (!set.next) return;
  // An earlier coordinator may have finished this change at hosts that did not vote.
  if (set.version.epoch != GetBallot().epoch) return ProposeSet(set.current, set.next);
  const auto has_stored_all = [](const WitnessLink& link) {
    return link.IsFilled() && link.HasStoredSet();
  };
  if (!HasLinkQuorum(Quorum::kWrite, set.current, ListVoters(set.current),
                     &WitnessLink::HasStoredSet) ||
      !HasLinkQuorum(Quorum::kWrite, *set.next, set.next->witnesses, has_stored_all)) {
    return;
  }
  if (set.next->witnesses != GetWitnesses()) {
    ++services_.metrics.witnesses_replaced;
    services_.environment.LogWarning(fmt::format(
        "the witnesses of host {} are now hosts [{}] instead of [{}]", coordination_.owner,
        fmt::join(set.next->witnesses, ", "), fmt::join(GetWitnesses(), ", ")));
  }
  ProposeSet(*set.next, std::nullopt);
}

FactVersion WitnessGroup::GetErasedVersion() const {
  if (!table_.GetFacts().empty()) return kVersionBeforeFirstFact;
  return NeedsHeartbeats(table_, GetWitnessSet()) ? delegate_.GetCompleteVersion() : FactVersion{};
}

void WitnessGroup::ProposeSet(Voters current, std::optional<Voters> next) {
  WitnessSet& set = coordination_.witnesses;
  set = {{GetBallot().epoch, set.version.sequence + 1},
         std::move(current),
         std::move(next),
         std::max(set.erased_version, GetErasedVersion()),
         set.superseded};
  if (IsOwner()) table_.StoreVote(GetBallot(), set);
  for (WitnessLink& link : links_) {
    link.RequestState();
    link.MarkFillIndex();
    link.stream.RequestSync(0s);
  }
  StartHeartbeats();
  ScheduleUpdate();
}

void WitnessGroup::RepeatRequests() {
  if (services_.now < next_repeat_time_ ||
      (state_ == CoordinatorState::kElected &&
       HasReplicaQuorum(GetWitnessSet().current, &WitnessLink::HasSession))) {
    return;
  }
  next_repeat_time_ = services_.now + coordination_.transmitter.GetRtt().GetRetransmissionTimeout();
  if (search_) search_->Accelerate();
  for (WitnessLink& link : links_) link.RepeatRequests();
}

void WitnessGroup::HandleFrame(HostId peer, const WitnessNoticeFrame& frame) {
  if (state_ == CoordinatorState::kResigned) return;
  storeless_hosts_.erase(peer);
  if (search_) search_->QueryHost(peer);
  if (state_ == CoordinatorState::kSearching) return;
  WitnessLink* link = FindMutableLink(peer);
  if (frame.is_draining && link != nullptr && IsWitness(GetWitnessSet(), peer)) {
    link->is_draining = true;
    link->is_leaving = frame.is_leaving;
  }
  link != nullptr ? link->RequestState() : void(AddLink(peer));
  StartHeartbeats();
}

void WitnessGroup::HandleFrame(HostId peer, const WitnessAckFrame& frame) {
  WitnessLink* link = FindMutableLink(peer);
  if (link == nullptr) return;
  const bool was_filled = link->IsFilled();
  link->HandleAck(frame);
  link->has_watermark |= link->IsFilled() && delegate_.HasCompleteTable();
  if (link->IsFilled() != was_filled) ScheduleUpdate();
  delegate_.HandleProgress();
}

void WitnessGroup::HandleFrame(HostId peer, const WitnessPageFrame& frame) {
  WitnessLink* link = FindMutableLink(peer);
  const auto differences = link != nullptr ? link->HandlePage(frame) : std::nullopt;
  if (!differences) return;
  if (IsPostponed(*link)) return link->Open(/*with_session=*/false);
  for (const FactChange& change : *differences) {
    if (IsOfLaterDaemon(change.version.epoch)) return Resign();
  }
  delegate_.HandleScanEnd(*link, *differences);
  // The witness learns that its replica is complete, once this host has caught up.
  link->stream.AppendChange({.watermark = delegate_.GetCompleteVersion()});
  link->MarkFillIndex();
  if (delegate_.HasCompleteTable()) link->stream.RequestSync(0s);
  ScheduleUpdate();
}

void WitnessGroup::HandleMembership() {
  if (search_) search_->HandleMembership();
  ScheduleUpdate();
}

void WitnessGroup::HandleIncarnation(HostId peer, bool has_restarted) {
  if (has_restarted && storeless_hosts_.erase(peer) > 0) ScheduleUpdate();
  if (search_) search_->HandleIncarnation(peer, has_restarted);
  WitnessLink* link = FindMutableLink(peer);
  if (link == nullptr) return;
  has_restarted ? link->Open(link->needs_session) : link->RepeatRequests();
  StartHeartbeats();
}

// A witness's heartbeat is an empty change, so it also finds one that runs but cannot write.
void WitnessGroup::HandleTick() {
  const bool is_ready = state_ == CoordinatorState::kElected && delegate_.HasCompleteTable();
  const bool is_monitoring =
      !is_ready || NeedsHeartbeats(table_, GetWitnessSet()) || GetWitnessSet().next || IsStalled();
  const bool needs_heartbeat = is_monitoring ? ++tick_count_ % WitnessTicks::kHeartbeat == 0
                                             : services_.now >= idle_heartbeat_time_;
  if (needs_heartbeat || is_monitoring) idle_heartbeat_time_ = GetIdleHeartbeatTime(services_);
  const bool has_quorum = HasQuorum(Quorum::kWrite, GetWitnesses(), [&](HostId host) {
    const WitnessLink* link = FindLink(host);
    return link != nullptr && link->silent_tick_count + link->IsWaiting() < WitnessTicks::kStall;
  });
  // Another coordinator may have changed the set since the voters responded.
  if (state_ == CoordinatorState::kSearching && search_ && needs_heartbeat)
    search_->QueryMembers(GetWitnessSet());
  loss_tick_count_ = has_quorum ? WitnessTicks::kLoss : WitnessTicks::kStall;
  if (is_ready && !GetWitnessSet().next && GetErasedVersion() > GetWitnessSet().erased_version) {
    ProposeSet(GetWitnessSet().current, std::nullopt);
  }
  bool is_active = is_monitoring || needs_heartbeat;
  for (WitnessLink& link : links_) {
    if (link.IsWaiting()) {
      is_active |= !IsLost(link);
      if (++link.silent_tick_count > 1) link.stream.RequestSync(0s);
      if (link.silent_tick_count >= WitnessTicks::kLoss && link.HasSession())
        link.Open(link.needs_session);  // Frees its queue.
      if (needs_heartbeat && IsLost(link)) link.RepeatRequests();
      const bool is_idle = is_ready && table_.GetFacts().empty() && IsLost(link);
      is_idle ? link.StopRetries() : link.ResumeRetries();
    } else if (needs_heartbeat) {
      link.HasSession() ? link.stream.AppendChange({}) : link.RequestState();
      // A reload of the witness's cluster file can clear may_erase_facts.
      if (link.HasSession() && link.may_erase_facts && !table_.GetFacts().empty())
        link.RequestState();
    }
  }
  if (is_active) {
    StartHeartbeats();
  } else {
    std::ranges::for_each(links_, &WitnessLink::StopRetries);
    if (!links_.empty()) tick_timer_.SetIfEarlier(idle_heartbeat_time_);
  }
  Update();
}

}  // namespace coflow
