#include "core/replication/witness_group.h"

#include <fmt/format.h>

namespace coflow {
namespace {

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
      order_(services.options, owner, base_order_),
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
         order_.ListHosts(1, [&](HostId host) { return IsEligible(host); }).empty();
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

void WitnessGroup::RecordErasure(FactVersion version) {
  coordination_.witnesses.erased_version = version;
  ProposeSet(GetWitnessSet().current, std::nullopt);
}

// A deputy keeps lost registrars unless most respond; see ChooseRegistrars.
std::vector<HostId> WitnessGroup::ListMaintainedHosts() const {
  const WitnessSet& set = GetWitnessSet();
  return IsOwner() || HasResponsiveRegistrars() ? ListMembers(set) : ListVoters(set);
}

size_t WitnessGroup::CountLaggingWitnesses() const {
  const WitnessSet& set = GetWitnessSet();
  const size_t count = std::ranges::count_if(ListMaintainedHosts(), [&](HostId host) {
    const WitnessLink* link = FindLink(host);
    return link == nullptr || !link->HasStoredSet() || link->silent_tick_count > 2 ||
           !coordination_.peers.IsConfirmed(host) ||
           (ContainsHost(GetWitnesses(), host) && !(link->IsFilled() && IsNamedWitness(*link)));
  });
  const bool is_deputy_unsafe =
      !IsOwner() && (!delegate_.HasCompleteTable() || GetWitnesses().size() < GetMinWitnessCount());
  return std::max<size_t>(count, target_ != set.current || is_deputy_unsafe);
}

void WitnessGroup::ConfirmWitnesses() {
  for (const HostId host : ListMaintainedHosts()) {
    if (!IsEligible(host)) continue;
    coordination_.peers.RequestConfirmation(host);
    // Without facts, the retries to a lost witness stop at the next tick.
    if (WitnessLink* link = FindMutableLink(host);
        !NeedsHeartbeats(table_, GetWitnessSet()) && link != nullptr && link->IsWaiting()) {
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
    // A change that cannot end would only make each later election depend on `target_` too.
    const bool can_finish = HasLinkQuorum(Quorum::kWrite, set.current, ListVoters(set.current),
                                          [&](const WitnessLink& link) { return !IsLost(link); });
    if (target_ != set.next.value_or(set.current) && is_filled && can_finish &&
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
      !HasLinkQuorum(Quorum::kWrite, *set.next, set.next->witnesses, has_stored_all) ||
      !AreNextRegistrarsRecorded()) {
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
  if (IsOwner() && !AreNextRegistrarsRecorded()) {
    // The registrars usually record the change sooner.
    const auto sync_delay = HasResponsiveRegistrars() ? kLazySync : 0s;
    coordination_.log.WaitUntilDurable(sync_delay, [this, version = set.version] {
      durable_joint_version_ = version;
      ScheduleUpdate();
    });
  }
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
  UpdateOrder(/*has_membership_changed=*/true);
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
  if (is_ready && (is_monitoring || needs_heartbeat)) DiscoverCandidates();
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
      // A reload of the witness's cluster file can clear may_erase_facts, and the notice of the end
      // of its drain is sent only once.
      if (link.HasSession() &&
          (link.is_draining || (link.may_erase_facts && !table_.GetFacts().empty()))) {
        link.RequestState();
      }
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
