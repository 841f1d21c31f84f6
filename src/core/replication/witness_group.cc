#include "core/replication/witness_group.h"

#include <fmt/format.h>

namespace coflow {
namespace {

// See HasReadQuorum.
constexpr Duration kUnverifiedQuorumDelay = 500ms;
constexpr size_t kVoterCount = kWitnessCount + kSpareCount;

Vote ConvertToVote(bool is_eligible, bool is_yes) {
  if (!is_eligible) return Vote::kIneligible;
  return is_yes ? Vote::kYes : Vote::kNo;
}

bool ContainsHost(const std::vector<HostId>& hosts, HostId host) {
  return std::ranges::count(hosts, host) > 0;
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
      update_timer_(services.timers, [this] { Update(); }),
      tick_timer_(services.timers, [this] { HandleTick(); }) {}

void WitnessGroup::Start() {
  former_witnesses_ = table_.GetWitnesses().current.witnesses;
  table_.DiscardUnreadableFacts();
  // This host may have mistaken itself for new, so its watermark must not cover any fact.
  if (IsOwner() && table_.GetWitnesses().current.witnesses.empty() &&
      !NeedsHeartbeats(table_, table_.GetWitnesses())) {
    table_.ResetWatermark();
  }
  StartSearch();
}

void WitnessGroup::StartHeartbeats() {
  if (!tick_timer_.IsSet() && state_ != CoordinatorState::kResigned)
    tick_timer_.Set(services_.now + GetWitnessTickInterval(services_.options));
}

bool WitnessGroup::IsEligible(HostId host) const {
  return host != coordination_.owner && services_.options.membership->Contains(host) &&
         !storeless_hosts_.contains(host);
}

// Silence, a missing store and a missing entry in the cluster file can all be temporary.
bool WitnessGroup::IsVoteWaived(HostId host) const {
  return services_.options.membership->IsRemoved(host) || drained_hosts_.contains(host) ||
         foreign_hosts_.contains(host);
}

const WitnessLink* WitnessGroup::FindLink(HostId host) const {
  const auto link = std::ranges::find(links_, host, &WitnessLink::host);
  return link == links_.end() ? nullptr : &*link;
}

WitnessLink* WitnessGroup::FindLink(HostId host) {
  const auto link = std::ranges::find(links_, host, &WitnessLink::host);
  return link == links_.end() ? nullptr : &*link;
}

bool WitnessGroup::HasLinkQuorum(Quorum quorum, std::span<const HostId> hosts,
                                 LinkPredicate predicate) const {
  return HasQuorum(quorum, hosts, [&](HostId host) {
    const WitnessLink* link = FindLink(host);
    return ConvertToVote(!IsVoteWaived(host), link != nullptr && predicate(*link));
  });
}

bool WitnessGroup::HasUnwaivedMajority(const std::vector<HostId>& hosts) const {
  return 2 * std::ranges::count_if(hosts, [&](HostId host) { return !IsVoteWaived(host); }) >
         std::ssize(hosts);
}

// Only a whole majority of the voters leads to every later set. Without one, any host may have a
// later set.
bool WitnessGroup::NeedsMoreSearchResponses() const {
  const auto has_quorum = [&](const Voters& voters) {
    return HasUnwaivedMajority(ListVoters(voters));
  };
  return search_ && epoch_ == 0 && !HoldsForBothSides(GetWitnessSet(), has_quorum) &&
         !search_->HasAllResponses();
}

bool WitnessGroup::IsLost(const WitnessLink& link) const {
  return link.silent_tick_count >= loss_tick_count_;
}

bool WitnessGroup::HasAllSessions() const {
  return !GetWitnessSet().next && std::ranges::all_of(GetWitnesses(), [&](HostId host) {
    const WitnessLink* link = FindLink(host);
    return link != nullptr && link->HasSession();
  });
}

bool WitnessGroup::HoldsForRemainingHost(std::span<const HostId> hosts, LinkPredicate is_leaving,
                                         LinkPredicate predicate) const {
  bool has_remaining_host = false;
  for (const HostId host : hosts) {
    const WitnessLink* link = FindLink(host);
    if (IsVoteWaived(host) || (link != nullptr && is_leaving(*link))) continue;
    if (link != nullptr && predicate(*link)) return true;
    has_remaining_host = true;
  }
  return !has_remaining_host;
}

bool WitnessGroup::IsExcludedByDrain(HostId host) const {
  const WitnessLink* link = FindLink(host);
  return link != nullptr && link->may_have_drained &&
         !HoldsForRemainingHost(GetWitnesses(), &WitnessLink::may_have_drained,
                                [](const WitnessLink& /*other*/) { return false; });
}

bool WitnessGroup::HasCommitQuorum(LinkPredicate predicate) const {
  if (state_ != CoordinatorState::kElected || other_set_) return false;
  // A cluster of one host has grown, so a commit waits for the first witness.
  if (GetWitnesses().empty() && !GetWitnessSet().next && !links_.empty() && delegate_.IsCaughtUp())
    return false;
  return HoldsForBothSides(GetWitnessSet(), [&](const Voters& voters) {
    return HasLinkQuorum(Quorum::kWrite, voters.witnesses, predicate) &&
           HoldsForRemainingHost(voters.witnesses, &WitnessLink::may_have_drained, predicate);
  });
}

bool WitnessGroup::IsWriteQuorum(const std::vector<HostId>& hosts) const {
  return HasCommitQuorum([&](const WitnessLink& link) { return ContainsHost(hosts, link.host); });
}

uint64_t WitnessGroup::GetQuorumSequence(uint64_t last_sequence) const {
  const auto is_synced = [&](uint64_t sequence) {
    return HasCommitQuorum(
        [&](const WitnessLink& link) { return link.stream.GetDurableSequence() >= sequence; });
  };
  if (is_synced(last_sequence)) return last_sequence;
  uint64_t highest = 0;
  for (const WitnessLink& link : links_) {
    const uint64_t sequence = link.stream.GetDurableSequence();
    if (sequence > highest && is_synced(sequence)) highest = sequence;
  }
  return highest;
}

// A replica without a watermark may have lost committed changes, however long ago.
bool WitnessGroup::HasScannedCompleteReplicas(const Voters& voters) const {
  const auto is_scanned_or_waived = [&](HostId host) {
    const WitnessLink* link = FindLink(host);
    return IsVoteWaived(host) || (link != nullptr && link->state == WitnessState::kScanned);
  };
  return std::ranges::all_of(voters.witnesses, is_scanned_or_waived) ||
         HasLinkQuorum(Quorum::kRead, voters.witnesses, [](const WitnessLink& link) {
           return link.state == WitnessState::kScanned && link.response.watermark != FactVersion{};
         });
}

// A read quorum suffices if only one disk was lost. A witness that has restarted may have lost a
// second one, so unless the quorum consists of verified replicas, the last witness is given time.
bool WitnessGroup::HasReadQuorum() {
  const WitnessSet& set = GetWitnessSet();
  const auto has_quorum = [&](bool needs_verified) {
    return HoldsForBothSides(set, [&](const Voters& voters) {
      return HasLinkQuorum(Quorum::kRead, voters.witnesses, [&](const WitnessLink& link) {
        return link.state == WitnessState::kScanned &&
               (!needs_verified || link.response.is_verified);
      });
    });
  };
  const auto has_witness_in = [&](WitnessState state) {
    return std::ranges::any_of(links_, [&](const WitnessLink& link) {
      return link.state == state && IsWitness(set, link.host);
    });
  };
  if (state_ != CoordinatorState::kElected || !has_quorum(false)) return false;
  if (has_quorum(true)) return true;
  if (has_witness_in(WitnessState::kScanning)) return false;
  if (set.erased_version != FactVersion{} &&
      !HoldsForBothSides(set, std::bind_front(&WitnessGroup::HasScannedCompleteReplicas, this))) {
    return false;
  }
  unverified_quorum_time_ =
      std::min(unverified_quorum_time_, services_.now + kUnverifiedQuorumDelay);
  if (!has_witness_in(WitnessState::kOpening) || services_.now >= unverified_quorum_time_)
    return true;
  update_timer_.SetIfEarlier(unverified_quorum_time_);
  return false;
}

std::vector<HostId> WitnessGroup::ListEmptyWitnesses() const {
  std::vector<HostId> hosts = GetWitnesses();
  if (hosts.size() != kWitnessCount || GetWitnessSet().erased_version == FactVersion{}) return {};
  std::erase_if(hosts, [&](HostId host) {
    const WitnessLink* link = FindLink(host);
    return link == nullptr || link->state != WitnessState::kScanned ||
           link->response.watermark != FactVersion{};
  });
  return hosts;
}

std::vector<HostId> WitnessGroup::ListUnfilledWitnesses() const {
  // IsLost does not suffice, because an owner monitors nobody before its first fact.
  const Time min_response_time =
      services_.now - WitnessTicks::kLoss * GetWitnessTickInterval(services_.options);
  std::vector<HostId> hosts;
  for (const HostId host : GetWitnesses()) {
    const WitnessLink* link = FindLink(host);
    if (link == nullptr || !link->has_watermark || link->GetResponseTime() < min_response_time)
      hosts.push_back(host);
  }
  return hosts;
}

bool WitnessGroup::IsOnlyStoringHost() const {
  const Membership& membership = *services_.options.membership;
  return state_ == CoordinatorState::kElected && GetWitnesses().empty() &&
         VisitRing(membership, coordination_.owner, 1,
                   [&](HostId host) { return !IsEligible(host); }) >= membership.link_mbps.size();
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
  return state_ == CoordinatorState::kElected && !GetWitnessSet().next && voters.size() >= 2 &&
         std::ranges::all_of(voters, has_agreed) && std::ranges::none_of(links_, is_filling);
}

size_t WitnessGroup::CountLaggingWitnesses() const {
  const std::vector<HostId>& witnesses = GetWitnesses();
  // Release 0.5.0 ignores a removed owner's deputy, which may need its replica to catch up. If
  // another host can replace such a witness, `target_` differs from the set until it has.
  const auto ignores_deputy = [&](HostId host) {
    const WitnessLink* link = FindLink(host);
    return link != nullptr && !link->has_voted && IsLost(*link) &&
           coordination_.peers.IsConfirmed(host) && !coordination_.peers.IsUnreachable(host) &&
           delegate_.IsOwnerWithoutFlows();
  };
  const size_t count = std::ranges::count_if(witnesses, [&](HostId host) {
    if (ignores_deputy(host)) return false;
    const WitnessLink* link = FindLink(host);
    return link == nullptr || !link->IsFilled() || !link->HasStoredSet() ||
           link->silent_tick_count > 2 ||
           (NeedsHeartbeats(table_, GetWitnessSet()) && !coordination_.peers.IsConfirmed(host));
  });
  const bool is_deputy_unsafe =
      !IsOwner() && std::ranges::none_of(witnesses, ignores_deputy) &&
      (!delegate_.IsCaughtUp() || (witnesses.size() < 2 && !delegate_.IsOwnerWithoutFlows()));
  return std::max<size_t>(count, target_.witnesses != witnesses || is_deputy_unsafe);
}

void WitnessGroup::ConfirmWitnesses() {
  for (const HostId host : GetWitnesses()) {
    if (!IsEligible(host)) continue;
    if (NeedsHeartbeats(table_, GetWitnessSet())) {
      coordination_.peers.RequestConfirmation(host);
    } else if (WitnessLink* link = FindLink(host); link != nullptr && link->IsWaiting()) {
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

std::string WitnessGroup::DescribeQuorum() const {
  if (GetWitnessSet().version == FactVersion{} && search_ && search_->MaySilentHostsHaveSet()) {
    return fmt::format("the silent hosts that may be its witnesses (such as hosts {}{})",
                       fmt::join(search_->ListSilentHosts(kVoterCount), ", "),
                       services_.options.membership->may_have_grown
                           ? "; for a new cluster, see last_initial_host_id"
                           : "");
  }
  const bool has_set = GetWitnessSet().version != FactVersion{};
  if (has_set && search_ && (NeedsMoreSearchResponses() || IsSetForgotten())) {
    return fmt::format("the silent hosts that may have replaced its witnesses (such as hosts {})",
                       fmt::join(search_->ListSilentHosts(kVoterCount), ", "));
  }
  const Voters& voters = has_set ? GetWitnessSet().current : target_;
  std::string text =
      fmt::format("a majority of its witnesses (hosts {})", fmt::join(voters.witnesses, ", "));
  if (state_ != CoordinatorState::kElected && !voters.spares.empty())
    text += fmt::format(" and of those with its spares (hosts {})", fmt::join(voters.spares, ", "));
  std::vector<HostId> hosts = ListVoters(voters);
  if (const std::optional<Voters>& next = GetWitnessSet().next) {
    text += fmt::format(" and of its next witnesses (hosts {})", fmt::join(next->witnesses, ", "));
    std::ranges::copy(ListVoters(*next), std::back_inserter(hosts));
  }
  for (const HostId host : absl::btree_set<HostId>(hosts.begin(), hosts.end())) {
    if (IsExcludedByDrain(host)) text += fmt::format(" (host {} is draining)", host);
    if (IsEligible(host) || IsVoteWaived(host)) continue;
    text += fmt::format(" (host {} {})", host,
                        services_.options.membership->Contains(host)
                            ? "runs without its data directory"
                            : "is neither in the cluster file nor in its removed_host_ids");
  }
  return text;
}

void WitnessGroup::Update() {
  using enum CoordinatorState;
  // No voter may hear of a merge that a power loss can undo.
  if (coordination_.log.GetStore().GetDurableSequence() < switch_sequence_) return;
  if (state_ == kSearching && FinishSearch()) {
    RaiseEpoch();
    StartElection();
  }
  if (state_ == kSearching || state_ == kResigned) return;
  UpdateLinks();
  if (state_ == kElecting && IsElected()) {
    SetState(state_, kElected);
    epoch_ = coordination_.ballot.epoch;
    if (!own_epochs_.empty()) own_epochs_.insert(epoch_);
    if (!IsOwner() || !GetWitnessSet().lineage.is_provisional) search_.reset();
    if (search_) search_->Decelerate();
  }
  if (state_ == kElected && delegate_.IsCaughtUp() && !other_set_) {
    AdvanceLineage();
    AdvanceChange();
  }
  delegate_.HandleProgress();
}

void WitnessGroup::HandleSearchResponse(HostId peer, const WitnessStateFrame& frame) {
  if (frame.witnesses.version == FactVersion{}) return;
  informed_hosts_.insert(peer);
  if (state_ != CoordinatorState::kSearching) return;
  has_had_facts_ |= frame.has_had_facts;
  coordination_.ballot.epoch = std::max(coordination_.ballot.epoch, frame.ballot.epoch);
}

bool WitnessGroup::IsSetForgotten() const {
  return state_ == CoordinatorState::kSearching && informed_hosts_.empty() &&
         GetWitnessSet().erased_version != FactVersion{};
}

// The election would reveal any newer set too, unless the voters have since lost their disks. The
// facts move towards the owner, so nearer hosts may know what such voters have forgotten.
bool WitnessGroup::FinishSearch() {
  // NOLINTNEXTLINE(bugprone-unchecked-optional-access): it is set until the first election.
  const WitnessSearch& search = *search_;
  const WitnessSet& set = GetWitnessSet();
  if (set.version == FactVersion{}) return CreateFirstSet();
  const std::vector<HostId>& witnesses = GetWitnesses();
  if (!IsOwner()) {
    if (!IsWitness(set, services_.options.host)) Resign();
    // Its ballot would end the owner's session, so it first needs the quorum that can elect it.
    return state_ == CoordinatorState::kSearching &&
           HasQuorum(Quorum::kRead, witnesses, [&](HostId host) {
             return ConvertToVote(!IsVoteWaived(host),
                                  IsEligible(host) && search.HasResponded(host));
           });
  }
  if (IsSetForgotten()) return search.HasAllResponses();
  const auto is_informed = [&](HostId host) { return informed_hosts_.contains(host); };
  const auto get_vote = [&](HostId host) {
    return ConvertToVote(IsEligible(host), is_informed(host));
  };
  if (!HasQuorum(Quorum::kWrite, witnesses, get_vote) ||
      std::ranges::none_of(witnesses, is_informed))
    return search.IsFinished();
  size_t witness_count = 0;
  bool is_awaited = false;
  VisitRing(*services_.options.membership, coordination_.owner, 1, [&](HostId host) {
    const bool is_witness = ContainsHost(witnesses, host);
    witness_count += is_witness;
    is_awaited = !is_witness && search.IsAwaited(host);
    return !is_awaited && witness_count < witnesses.size();
  });
  return !is_awaited;
}

// No host knows a set, so this one is new. Silence proves nothing, so that also needs a quorum of
// the hosts at which an earlier incarnation would have created its set.
bool WitnessGroup::CreateFirstSet() {
  // NOLINTNEXTLINE(bugprone-unchecked-optional-access): it is set until the first election.
  const WitnessSearch& search = *search_;
  std::vector<HostId> hosts;
  const auto has_responded = [&](HostId host) { return search.HasResponded(host); };
  const auto get_vote = [&](HostId host) { return ConvertToVote(true, has_responded(host)); };
  VisitRing(*services_.options.membership, coordination_.owner, 1, [&](HostId host) {
    if (IsEligible(host)) hosts.push_back(host);
    return hosts.size() < kVoterCount;
  });
  const auto list_nearest = [&] {
    return std::vector(hosts.data(), hosts.data() + std::min(hosts.size(), kWitnessCount));
  };
  target_ = {list_nearest()};
  // A simulated cluster starts with its handshakes and this search done.
  if ((!search.IsFinished() || search.MaySilentHostsHaveSet()) &&
      !services_.options.get_verified_boot_id) {
    if (search.IsFinished() && search.IsOverdue() && !std::exchange(has_warned_, true)) {
      services_.environment.LogWarning(
          fmt::format("host {} completes no stored coflow while it waits for {}",
                      coordination_.owner, DescribeQuorum()));
    }
    return false;
  }
  // The election needs as many, and a silent host may turn out to have no store.
  if (!HasQuorum(Quorum::kWrite, target_.witnesses, get_vote)) {
    if (!search.HasTimedOut() || !HasQuorum(Quorum::kRead, hosts, get_vote)) return false;
    std::erase_if(hosts, std::not_fn(has_responded));
    target_ = {list_nearest()};
  }
  target_.spares.assign(hosts.data() + target_.witnesses.size(), hosts.data() + hosts.size());
  if (!target_.spares.empty() && !HasQuorum(Quorum::kRead, hosts, get_vote)) {
    // Two first sets would have no voter in common.
    if (!search.IsFinished() || !search.IsOwnerNew()) return false;
    target_.spares.clear();
  }
  coordination_.witnesses = {.current = target_};
  StartHistory();
  return true;
}

void WitnessGroup::EnterElectingState() {
  if (state_ != CoordinatorState::kElecting) SetState(state_, CoordinatorState::kElecting);
  unverified_quorum_time_ = kNever;
  drained_hosts_.clear();
  delegate_.HandleElection();
}

void WitnessGroup::StartElection() {
  EnterElectingState();
  Ballot& ballot = coordination_.ballot;
  if (GetHistoryId(ballot.epoch) != GetWitnessSet().GetHistory()) ballot.epoch = 0;
  ballot.epoch = std::max(ballot.epoch, GetWitnessSet().version.epoch) + 1;
  can_abandon_change_ = false;
  for (WitnessLink& link : links_) link.Open(link.needs_session);
  StartHeartbeats();
  if (!IsOwner()) return;
  table_.StoreVote(ballot, GetWitnessSet());
  coordination_.log.WaitUntilDurable(0s, [this, epoch = ballot.epoch] {
    durable_epoch_ = epoch;
    ScheduleUpdate();
  });
}

// An owner whose disk is full goes on without it, because its jobs must read and release their
// flows. Any two read quorums intersect, so the epoch never goes backward. The first
// election of a history follows no other, and every later one meets its write quorum.
bool WitnessGroup::IsElected() const {
  if (IsOwner() && durable_epoch_ != GetBallot().epoch &&
      !coordination_.log.GetStore().GetWriteError()) {
    return false;
  }
  if (NeedsMoreSearchResponses()) return false;
  const Quorum quorum = GetBallot().epoch == first_epoch_ ? Quorum::kWrite : Quorum::kRead;
  return HoldsForBothSides(GetWitnessSet(), [&](const Voters& voters) {
    const auto has_voted = [](const WitnessLink& link) {
      return link.state != WitnessState::kOpening;
    };
    return HasLinkQuorum(quorum, voters.witnesses, has_voted) &&
           (voters.spares.empty() || HasLinkQuorum(Quorum::kRead, ListVoters(voters), has_voted));
  });
}

// The ballot still counts where it is stored, but the new voters must store it too.
void WitnessGroup::AdoptSet(const WitnessSet& witnesses) {
  if (witnesses.version <= GetWitnessSet().version) return;
  InheritHistories(std::exchange(coordination_.witnesses, witnesses).lineage);
  target_ = witnesses.next.value_or(witnesses.current);
  can_abandon_change_ = false;
  if (state_ == CoordinatorState::kSearching) {
    for (const HostId host : GetWitnesses()) {
      if (search_ && IsEligible(host)) search_->QueryHost(host);
    }
    return;
  }
  if (witnesses.version.epoch >= GetBallot().epoch) return StartElection();
  EnterElectingState();
  if (IsOwner()) table_.StoreVote(GetBallot(), GetWitnessSet());
  for (WitnessLink& link : links_) link.RequestState();
  StartHeartbeats();
}

void WitnessGroup::Resign() {
  SetState(state_, CoordinatorState::kResigned);
  links_.clear();
  other_set_.reset();
  tick_timer_.Stop();
  delegate_.HandleResignation();
}

bool WitnessGroup::ResignIfSuperseded(FactVersion version) {
  if (own_epochs_.empty() || version.epoch < *own_epochs_.begin() ||
      own_epochs_.contains(version.epoch) ||
      GetHistoryId(version.epoch) != GetWitnessSet().GetHistory()) {
    return false;
  }
  Resign();
  return true;
}

// The cluster file and the disk are both from the time when the cluster had one host.
bool WitnessGroup::ResignIfNotNew(const WitnessSet& other) {
  if (!has_merged_ || !GetWitnesses().empty() || NeedsHeartbeats(table_, GetWitnessSet()) ||
      other.erased_version == FactVersion{} || other.version <= GetWitnessSet().version) {
    return false;
  }
  table_.ResetWatermark();
  table_.StoreVote(GetBallot(), other);
  coordination_.log.GetStore().RequestSync();
  Resign();
  return true;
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
  return IsWitness(GetWitnessSet(), link.host) || ContainsHost(target_.witnesses, link.host) ||
         (IsOwner() && link.needs_session && !link.was_scanned) ||
         (link.HasSession() &&
          !HasLinkQuorum(Quorum::kWrite, GetWitnesses(), &WitnessLink::HasStoredSet));
}

// Keeps a link to each voter, and to the nearest hosts until enough of them could be voters.
void WitnessGroup::UpdateLinks() {
  const WitnessSet& set = GetWitnessSet();
  std::vector<HostId> hosts = ListVoters(set.current);
  if (set.next) std::ranges::copy(ListVoters(*set.next), std::back_inserter(hosts));
  if (services_.now < former_witness_expiry_ && delegate_.IsCaughtUp())
    std::ranges::copy(former_witnesses_, std::back_inserter(hosts));
  size_t usable_count = 0;
  VisitRing(*services_.options.membership, coordination_.owner, 1, [&](HostId host) {
    if (IsMergingHistories()) return false;
    const WitnessLink* link = FindLink(host);
    if (IsEligible(host)) {
      hosts.push_back(host);
      usable_count += link == nullptr || !(IsLost(*link) || link->is_draining);
    }
    return usable_count < kVoterCount;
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

// A witness that nobody can replace stays if it is lost or draining, because it may return. Other
// draining hosts fill the set, so that it is as large as the cluster allows.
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
  for (const bool is_witness : {true, false}) {
    for (const WitnessLink& link : links_) {
      if (voters.witnesses.size() < kWitnessCount && IsWitness(set, link.host) == is_witness &&
          (IsLost(link) ? is_witness : link.is_draining)) {
        voters.witnesses.push_back(link.host);
      }
    }
  }
  if (voters.witnesses.empty() &&
      !std::ranges::all_of(GetWitnesses(), [&](HostId host) { return IsVoteWaived(host); })) {
    return set.current;
  }
  std::ranges::sort(voters.witnesses, {}, std::bind_front(GetRingDistance, coordination_.owner));
  return voters;
}

bool WitnessGroup::MayDrainingWitnessesLeave() const {
  const auto has_all_commits = [&](const WitnessLink& link) {
    return link.IsFilled() && !link.stream.HasUnsyncedChange(delegate_.GetCommittedSequence());
  };
  if (IsOwner() && NeedsHeartbeats(table_, GetWitnessSet()) &&
      !HoldsForRemainingHost(GetWitnesses(), &WitnessLink::is_draining, has_all_commits)) {
    return false;
  }
  if (table_.GetFacts().empty() || delegate_.IsOwnerWithoutFlows()) return true;
  const WitnessSet& set = GetWitnessSet();
  const auto replica_count = std::ranges::count_if(links_, [&](const WitnessLink& link) {
    return IsWitness(set, link.host) && !link.is_draining && link.IsFilled() && !IsLost(link);
  });
  return !set.next && target_ == set.current && replica_count + IsOwner() >= 2;
}

void WitnessGroup::AdvanceChange() {
  const WitnessSet& set = GetWitnessSet();
  if (!set.next || can_abandon_change_) {
    if (Voters target = ChooseVoters(); target != target_) {
      target_ = std::move(target);
      UpdateLinks();
    }
    // Under load, a slower witness has all commits only once they wait for it.
    const bool has_active_witness = std::ranges::any_of(links_, [&](const WitnessLink& link) {
      return !link.is_draining && link.IsFilled() &&
             services_.now < link.GetResponseTime() + GetWitnessTickInterval(services_.options);
    });
    for (WitnessLink& link : links_) {
      const bool is_leaving = link.is_draining && ContainsHost(target_.witnesses, link.host);
      const bool may_leave = is_leaving && MayDrainingWitnessesLeave();
      link.may_have_drained |= may_leave || (is_leaving && has_active_witness);
      if (std::exchange(link.may_leave, may_leave) != may_leave) link.RequestState();
    }
    const bool is_filled = std::ranges::all_of(links_, [&](const WitnessLink& link) {
      return !ContainsHost(target_.witnesses, link.host) || link.IsFilled() || IsLost(link);
    });
    if (target_ != set.next.value_or(set.current) && is_filled &&
        HasLinkQuorum(Quorum::kWrite, target_.witnesses, &WitnessLink::IsFilled)) {
      can_abandon_change_ = true;
      return ProposeSet(set.current, target_);
    }
  }
  if (!set.next) return;
  // An earlier coordinator may have finished this change at hosts that did not vote.
  if (set.version.epoch != GetBallot().epoch) return ProposeSet(set.current, set.next);
  const bool is_chosen =
      HasLinkQuorum(Quorum::kWrite, ListVoters(set.current), &WitnessLink::HasStoredSet);
  if (!is_chosen ||
      !HasLinkQuorum(Quorum::kWrite, set.next->witnesses, [](const WitnessLink& link) {
        return link.IsFilled() && link.HasStoredSet();
      })) {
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
  constexpr FactVersion kBeforeFirstFact{0, 1};
  if (!table_.GetFacts().empty()) return kBeforeFirstFact;
  return NeedsHeartbeats(table_, GetWitnessSet()) ? delegate_.GetCompleteVersion() : FactVersion{};
}

void WitnessGroup::ProposeSet(Voters current, std::optional<Voters> next) {
  WitnessSet& set = coordination_.witnesses;
  set = {{GetBallot().epoch, set.version.sequence + 1},
         std::move(current),
         std::move(next),
         std::max(set.erased_version, GetErasedVersion()),
         set.lineage};
  for (const HistoryId history : std::exchange(set.lineage.merging_histories, {}))
    AddHistory(set.lineage.merged_histories, history);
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
       HasLinkQuorum(Quorum::kWrite, GetWitnesses(), &WitnessLink::HasSession))) {
    return;
  }
  next_repeat_time_ = services_.now + coordination_.transmitter.GetRtt().GetRetransmissionTimeout();
  if (search_ && state_ == CoordinatorState::kSearching) search_->Accelerate();
  for (WitnessLink& link : links_) link.RepeatRequests();
}

void WitnessGroup::HandleFrame(HostId peer, const WitnessStateFrame& frame) {
  WitnessLink* link = FindLink(peer);
  const bool is_search = search_ && frame.request_id == search_->GetRequestId();
  if (state_ == CoordinatorState::kResigned ||
      !(is_search || (link != nullptr && frame.request_id == link->request_id))) {
    return;
  }
  ScheduleUpdate();
  if (is_search) search_->HandleResponse(peer, frame);
  if (!frame.has_store) {
    storeless_hosts_.insert(peer);
    return;
  }
  if (HandleOtherHistory(peer, frame, is_search) || DiscardForkedSet(frame)) return;
  if (ResignIfNotNew(frame.witnesses) || ResignIfSuperseded(frame.watermark)) return;
  // A daemon commits before its first watermark. The scan would find that only after the election,
  // when this one already overwrites the replicas.
  if (ResignIfSuperseded({frame.fact_epoch, 0})) return;
  AdoptSet(frame.witnesses);
  if (frame.has_other_coordinator && !IsOwner()) return Resign();
  if (is_search) return HandleSearchResponse(peer, frame);
  if (frame.request_id != link->request_id) return;  // The set has started another election.
  if (frame.ballot != GetBallot()) {
    coordination_.ballot.epoch = std::max(GetBallot().epoch, frame.ballot.epoch);
    return StartElection();
  }
  if (link->HandleState(frame)) delegate_.HandleSession(*link);
}

void WitnessGroup::HandleFrame(HostId peer, const WitnessNoticeFrame& frame) {
  if (state_ == CoordinatorState::kResigned) return;
  storeless_hosts_.erase(peer);
  if (search_) search_->QueryHost(peer);
  if (state_ == CoordinatorState::kSearching) return;
  WitnessLink* link = FindLink(peer);
  if (link == nullptr && IsMergingHistories()) return;
  if (frame.is_draining && link != nullptr && IsWitness(GetWitnessSet(), peer))
    link->is_draining = true;
  link != nullptr ? link->RequestState() : void(AddLink(peer));
  StartHeartbeats();
}

void WitnessGroup::HandleFrame(HostId peer, const WitnessAckFrame& frame) {
  WitnessLink* link = FindLink(peer);
  if (link == nullptr) return;
  const bool was_filled = link->IsFilled();
  link->HandleAck(frame);
  link->has_watermark |= link->IsFilled() && delegate_.IsCaughtUp();
  if (link->IsFilled() != was_filled) ScheduleUpdate();
  delegate_.HandleProgress();
}

void WitnessGroup::HandleFrame(HostId peer, const WitnessPageFrame& frame) {
  WitnessLink* link = FindLink(peer);
  const auto differences = link != nullptr ? link->HandlePage(frame) : std::nullopt;
  if (!differences) return;
  for (const FactChange& change : *differences) {
    if (ResignIfSuperseded(change.version)) return;
  }
  delegate_.HandleScanEnd(*link, *differences);
  // The witness learns that its replica is complete, once this host has caught up.
  link->stream.AppendChange({.watermark = delegate_.GetCompleteVersion()});
  link->MarkFillIndex();
  if (delegate_.IsCaughtUp()) link->stream.RequestSync(0s);
  ScheduleUpdate();
}

void WitnessGroup::HandleMembership() {
  for (const WitnessLink& link : links_) {
    const bool has_drained =
        link.is_draining && (link.may_leave || !IsWitness(GetWitnessSet(), link.host));
    if (has_drained && state_ == CoordinatorState::kElected && delegate_.IsCaughtUp())
      drained_hosts_.insert(link.host);
  }
  absl::erase_if(drained_hosts_,
                 [&](HostId host) { return services_.options.membership->Contains(host); });
  if (search_) search_->RestartWalk();
  ScheduleUpdate();
}

void WitnessGroup::HandleIncarnation(HostId peer, bool has_restarted) {
  if (has_restarted && storeless_hosts_.erase(peer) > 0) ScheduleUpdate();
  if (has_restarted) foreign_hosts_.erase(peer);
  if (search_ && search_->IsQueried(peer)) search_->QueryHost(peer);
  WitnessLink* link = FindLink(peer);
  if (link == nullptr) return;
  has_restarted ? link->Open(link->needs_session) : link->RepeatRequests();
  StartHeartbeats();
}

// A witness's heartbeat is an empty change, so it also finds one that runs but cannot write.
void WitnessGroup::HandleTick() {
  const bool is_ready = state_ == CoordinatorState::kElected && delegate_.IsCaughtUp();
  const bool is_monitoring = !is_ready || NeedsHeartbeats(table_, GetWitnessSet());
  const bool needs_heartbeat = is_monitoring && ++tick_count_ % WitnessTicks::kHeartbeat == 0;
  const bool has_quorum =
      HasLinkQuorum(Quorum::kWrite, GetWitnesses(), [](const WitnessLink& link) {
        return link.silent_tick_count + link.IsWaiting() < WitnessTicks::kStall;
      });
  loss_tick_count_ = has_quorum ? WitnessTicks::kLoss : WitnessTicks::kStall;
  if (is_ready && !GetWitnessSet().next && GetErasedVersion() > GetWitnessSet().erased_version) {
    ProposeSet(GetWitnessSet().current, std::nullopt);
  }
  bool is_active = is_monitoring;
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
  } else if (!IsOwner()) {
    return Resign();
  } else {
    std::ranges::for_each(links_, &WitnessLink::StopRetries);
  }
  Update();
}

}  // namespace coflow
