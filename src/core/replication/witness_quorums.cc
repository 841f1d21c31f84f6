// How a WitnessGroup counts votes, and explains a missing quorum.
#include <fmt/format.h>

#include "core/replication/witness_group.h"

namespace coflow {
namespace {

bool HasVoted(const WitnessLink& /*link*/) { return true; }

bool IsResponsive(const WitnessLink& link) { return link.silent_tick_count < WitnessTicks::kStall; }

}  // namespace

std::string DescribeSingleCopy(HostId host) {
  return fmt::format(
      "host {} has found no other host with a data directory; add one, or set allow_single_copy = "
      "true",
      host);
}

std::string DescribeSilentCandidates(HostId host, const std::vector<HostId>& silent_hosts) {
  return fmt::format(
      "host {} needs a witness while its cluster file lists other hosts; start the silent hosts "
      "(such as hosts {}), or move them to removed_host_ids and run `coflow reload`",
      host, fmt::join(silent_hosts, ", "));
}

// A table whose directory is unrecorded counts if it has stored the set, and has lost nothing
// since.
bool WitnessGroup::IsOwnerNamed() const {
  const auto names_table = [&](const WitnessSet& set) {
    return HoldsForEitherSide(set, [&](const Voters& voters) {
      const DirectoryId id = FindDirectoryId(voters, coordination_.owner);
      return id != 0 ? id == table_.GetDirectoryId() : !table_.IsDirectoryIdRenewed();
    });
  };
  const WitnessSet& stored_set = table_.GetWitnesses();
  return IsOwner() && stored_set.Exists() &&
         stored_set.GetHistory() == GetWitnessSet().GetHistory() && names_table(stored_set) &&
         names_table(GetWitnessSet());
}

// A replaced directory may have voted for a later set, which any host could know. Only the owner
// can end a set without witnesses.
bool WitnessGroup::HasOwnerVote(const Voters& voters) const {
  return CanOwnerVote(voters) && ((voters.witnesses.empty() && has_coordinated_) ||
                                  (search_ && search_->HasAllResponses() && IsOwnerNamed()));
}

Vote WitnessGroup::GetLinkVote(Quorum quorum, const Voters& voters, HostId host,
                               LinkPredicate predicate) const {
  const WitnessLink* link = FindLink(host);
  if (link == nullptr || link->state == WitnessState::kOpening) return Vote::kNo;
  const ReplicaIdentity identity{.directory_id = link->directory_id,
                                 .has_watermark = quorum == Quorum::kWrite || link->has_watermark};
  if (!IsNamedVoter(GetWitnessSet(), voters, host, identity)) return Vote::kReplaced;
  return predicate(*link) ? Vote::kYes : Vote::kNo;
}

Vote WitnessGroup::GetSearchVote(const WitnessSearch& search, const Voters& voters,
                                 HostId host) const {
  const WitnessStateFrame* response = search.FindResponse(host);
  if (response == nullptr || !response->has_store) return Vote::kNo;
  const WitnessSet& set = response->witnesses;
  const bool has_set = set.Exists() && set.GetHistory() == GetWitnessSet().GetHistory();
  const ReplicaIdentity identity{response->directory_id, has_set,
                                 response->watermark != FactVersion{}};
  return IsNamedVoter(GetWitnessSet(), voters, host, identity) ? Vote::kYes : Vote::kReplaced;
}

bool WitnessGroup::IsNamedWitness(const WitnessLink& link) const {
  return HoldsForEitherSide(GetWitnessSet(), [&](const Voters& voters) {
    return std::ranges::count(voters.witnesses, link.host) > 0 &&
           IsNamedVoter(GetWitnessSet(), voters, link.host,
                        {.directory_id = link.directory_id, .has_watermark = link.has_watermark});
  });
}

bool WitnessGroup::HasLinkQuorum(Quorum quorum, const Voters& voters, std::span<const HostId> hosts,
                                 LinkPredicate predicate) const {
  return HasQuorum(
      quorum, hosts, [&](HostId host) { return GetLinkVote(quorum, voters, host, predicate); },
      HasOwnerVote(voters));
}

bool WitnessGroup::HasElectionQuorum(
    absl::FunctionRef<Vote(const Voters&, HostId)> get_vote) const {
  return HoldsForBothSides(GetWitnessSet(), [&](const Voters& voters) {
    const auto has_majority = [&](std::span<const HostId> hosts) {
      return HasQuorum(
          Quorum::kRead, hosts, [&](HostId host) { return get_vote(voters, host); },
          HasOwnerVote(voters));
    };
    return has_majority(voters.witnesses) && has_majority(ListVoters(voters));
  });
}

bool WitnessGroup::HasReplicaQuorum(const Voters& voters, LinkPredicate predicate) const {
  return HasQuorum(Quorum::kWrite, voters.witnesses, [&](HostId host) {
    return GetLinkVote(Quorum::kWrite, voters, host, predicate) == Vote::kYes;
  });
}

bool WitnessGroup::HasCommitQuorum(LinkPredicate predicate) const {
  const WitnessSet& set = GetWitnessSet();
  if (state_ != CoordinatorState::kElected) return false;
  if (set.next) {
    return HasReplicaQuorum(*set.next, predicate) &&
           HasLinkQuorum(Quorum::kWrite, set.current, GetWitnesses(), predicate);
  }
  // If any other host could be a witness, a commit waits for the first one.
  return GetWitnesses().empty() ? links_.empty() : HasReplicaQuorum(set.current, predicate);
}

// They must intersect every quorum of HasElectionQuorum. A set without witnesses elects only the
// directory that it names.
bool WitnessGroup::ExcludesElection(const std::vector<HostDirectory>& directories) const {
  const auto intersects_quorums = [&](const Voters& voters) {
    const auto has_ballot = [&](HostId host) {
      const auto found = std::ranges::find(directories, host, &HostDirectory::host);
      return found != directories.end() &&
             IsNamedVoter(GetWitnessSet(), voters, host, {.directory_id = found->directory_id});
    };
    return HasQuorum(Quorum::kWrite, voters.witnesses, has_ballot) ||
           HasQuorum(Quorum::kWrite, ListVoters(voters), has_ballot);
  };
  return state_ == CoordinatorState::kElected &&
         (GetWitnesses().empty() || HoldsForBothSides(GetWitnessSet(), intersects_quorums));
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

// It classifies directories as the catch-up does, which gives no session to a replaced one.
bool WitnessGroup::IsDecided(uint64_t sequence) const {
  const auto is_synced = [&](const WitnessLink& link) {
    return link.stream.GetDurableSequence() >= sequence;
  };
  return state_ == CoordinatorState::kElected &&
         HoldsForBothSides(GetWitnessSet(), [&](const Voters& voters) {
           return HasQuorum(
               Quorum::kWrite, voters.witnesses,
               [&](HostId host) { return GetLinkVote(Quorum::kRead, voters, host, is_synced); },
               HasOwnerVote(voters));
         });
}

bool WitnessGroup::HasReadQuorum() const {
  const auto is_scanned = [](const WitnessLink& link) {
    return link.state == WitnessState::kScanned;
  };
  return state_ == CoordinatorState::kElected &&
         HoldsForBothSides(GetWitnessSet(), [&](const Voters& voters) {
           return HasLinkQuorum(Quorum::kRead, voters, voters.witnesses, is_scanned);
         });
}

bool WitnessGroup::HasVoterQuorum(const WitnessSearch& search) const {
  return HasElectionQuorum(std::bind_front(&WitnessGroup::GetSearchVote, this, std::cref(search)));
}

// A ballot would end the sessions of the running coordinator, so it waits until it can be elected.
bool WitnessGroup::HasSearchQuorum(const WitnessSearch& search) const {
  const WitnessSet& set = GetWitnessSet();
  if (!HasVoterQuorum(search) || (IsFirstRecoveredSet(set) && !search.CanTellRegistrars(set, set)))
    return false;
  return !IsOwner() || (!LacksRecoveryId(set) &&
                        (IsOwnerNamed() || search.ListUnconfirmedRegistrars(set).empty()));
}

bool WitnessGroup::HasBallotQuorum() const {
  const auto has_told_registrars = [&](const Voters& voters) {
    return HasRegistrarQuorum(Quorum::kWrite, voters, &WitnessLink::HasStoredSet);
  };
  if (IsFirstRecoveredSet(GetWitnessSet()) &&
      !HoldsForBothSides(GetWitnessSet(), has_told_registrars)) {
    return false;
  }
  return HasElectionQuorum([&](const Voters& voters, HostId host) {
    return GetLinkVote(Quorum::kRead, voters, host, HasVoted);
  });
}

bool WitnessGroup::HasRegistrarQuorum(Quorum quorum, const Voters& voters,
                                      LinkPredicate predicate) const {
  const auto has_voted = [&](const Registrar& registrar) {
    const WitnessLink* link = FindLink(registrar.host);
    return link != nullptr && link->has_voted && HasDirectory(registrar, link->directory_id) &&
           predicate(*link);
  };
  return ListMissingRegistrars(quorum, voters.registrars, has_voted).empty();
}

bool WitnessGroup::HasResponsiveRegistrars() const {
  return HasRegistrarQuorum(Quorum::kRead, GetWitnessSet().current,
                            [&](const WitnessLink& link) { return !IsLost(link); });
}

bool WitnessGroup::AreNextRegistrarsRecorded() const {
  const WitnessSet& set = GetWitnessSet();
  return !set.next || set.next->registrars == set.current.registrars ||
         durable_joint_version_ == set.version ||
         HasRegistrarQuorum(Quorum::kRead, set.current, &WitnessLink::HasStoredSet);
}

bool WitnessGroup::CanCommit(LinkPredicate is_running) const {
  const WitnessSet& set = GetWitnessSet();
  const auto has_witnesses = [&](const Voters& voters) {
    return HasLinkQuorum(Quorum::kWrite, voters, voters.witnesses, is_running);
  };
  if (state_ != CoordinatorState::kElected) return false;
  if (set.next && !can_abandon_change_ && !has_witnesses(*set.next)) return false;
  if (GetWitnesses().empty()) {
    return IsOnlyStoringHost() || std::ranges::any_of(links_, [&](const WitnessLink& link) {
             return link.has_voted && is_running(link);
           });
  }
  // A change that is due needs the voters, whether or not it has begun.
  return (!set.next && target_ == set.current && has_witnesses(set.current)) ||
         HasLinkQuorum(Quorum::kWrite, set.current, ListVoters(set.current), is_running);
}

bool WitnessGroup::IsStalled() const {
  if (!CanCommit(IsResponsive)) return true;
  return !delegate_.HasCompleteTable() &&
         !HoldsForBothSides(GetWitnessSet(), [&](const Voters& voters) {
           return HasLinkQuorum(Quorum::kRead, voters, voters.witnesses, IsResponsive);
         });
}

HistoryStatus WitnessGroup::Diagnose() const {
  const HostId owner = coordination_.owner;
  const bool has_conflict =
      table_.HasConflict() || (state_ == CoordinatorState::kSearching && search_ &&
                               !search_->GetSets().empty() && search_->FindCurrentSet() == nullptr);
  if (state_ == CoordinatorState::kResigned) {
    return {HistoryState::kFenced,
            {},
            has_conflict
                ? fmt::format("host {} has found a second history of its facts; restart "
                              "this daemon, and then run `coflow recover` on it",
                              owner)
                : fmt::format("another daemon has run as host {}, and this one lacks its "
                              "coflows; restart this daemon, or stop it if the other still "
                              "runs",
                              owner)};
  }
  if (has_conflict) {
    return {HistoryState::kConflicting,
            {},
            fmt::format("host {} has two histories of its facts, which cannot be merged; run "
                        "`coflow recover` on it",
                        owner)};
  }
  if (!IsStalled()) return {};
  const bool is_searching = state_ == CoordinatorState::kSearching;
  if (is_searching ? !search_ : state_ == CoordinatorState::kElecting && HasBallotQuorum())
    return {HistoryState::kStarting, {}, fmt::format("host {} waits for its disk", owner)};
  if (is_searching && search_ && GetWitnessSet().Exists()) {
    if (IsOwner() && LacksRecoveryId(GetWitnessSet())) return DescribeMissingRecoveryId(*search_);
    if (HasVoterQuorum(*search_) && !IsFirstRecoveredSet(GetWitnessSet()))
      return DescribeUnconfirmedRegistrars(*search_);
  }
  if (GetWitnessSet().Exists() || !search_) return DescribeMissingQuorum();
  if (search_->HasAllResponses())
    return {HistoryState::kNeedsSecondHost, {}, DescribeSingleCopy(owner)};
  const std::vector<HostId> hosts = search_->ListSilentHosts();
  return {
      HistoryState::kNeedsInit, hosts,
      fmt::format("host {} has no witnesses yet, and silent hosts (such as hosts {}) may know "
                  "earlier ones; start those hosts, or run `coflow init` on host {} if it is new",
                  owner, fmt::join(hosts, ", "), owner)};
}

std::string WitnessGroup::DescribeMissingHost(HostId host, Vote vote) const {
  return fmt::format("host {} {}", host,
                     vote == Vote::kReplaced                         ? "has another data directory"
                     : !services_.options.membership->Contains(host) ? "is not in the cluster file"
                     : storeless_hosts_.contains(host) ? "runs without its data directory"
                                                       : "does not respond");
}

HistoryStatus WitnessGroup::DescribeMissingRecoveryId(const WitnessSearch& search) const {
  const std::vector<HostId> hosts = search.ListSilentHosts();
  const std::string remedy =
      hosts.empty()
          ? ""
          : fmt::format("start the silent hosts (such as hosts {}), or ", fmt::join(hosts, ", "));
  return {HistoryState::kNeedsRecovery, hosts,
          fmt::format("host {0} has found no history with the recovery_id {1} of its cluster file; "
                      "{2}run `coflow recover` on host {0}",
                      coordination_.owner, GetConfiguredRecoveryId(), remedy)};
}

HistoryStatus WitnessGroup::DescribeUnconfirmedRegistrars(const WitnessSearch& search) const {
  const std::vector<HostId> hosts = search.ListUnconfirmedRegistrars(GetWitnessSet());
  if (hosts.empty())
    return {HistoryState::kStarting, {}, fmt::format("host {} is starting", coordination_.owner)};
  std::vector<std::string> causes;
  causes.reserve(hosts.size());
  for (const HostId host : hosts)
    causes.push_back(
        DescribeMissingHost(host, search.HasStore(host) ? Vote::kReplaced : Vote::kNo));
  return {HistoryState::kNeedsRecovery, hosts,
          fmt::format("host {0} has a new data directory, and cannot rule out an earlier `coflow "
                      "recover`: {1}; if that is permanent, run `coflow recover` on host {0}",
                      coordination_.owner, fmt::join(causes, ", "))};
}

HistoryStatus WitnessGroup::DescribeMissingQuorum() const {
  const WitnessSet& set = GetWitnessSet();
  std::vector<HostId> hosts;
  std::vector<std::string> causes;
  const auto add_host = [&](HostId host, Vote vote) {
    if (vote == Vote::kYes || std::ranges::count(hosts, host) > 0) return;
    hosts.push_back(host);
    causes.push_back(DescribeMissingHost(host, vote));
  };
  for (const Voters* voters : {&set.current, set.next ? &*set.next : &set.current}) {
    for (const HostId host : ListVoters(*voters)) {
      add_host(host, state_ == CoordinatorState::kSearching && search_
                         ? GetSearchVote(*search_, *voters, host)
                         : GetLinkVote(Quorum::kRead, *voters, host, IsResponsive));
    }
  }
  // The owner's vote waits for every host, and any may know a later set.
  if (search_ && HoldsForEitherSide(set, CanOwnerVote)) {
    for (const HostId host : search_->ListSilentHosts()) add_host(host, Vote::kNo);
  }
  for (const WitnessLink& link : links_) {
    if (GetWitnesses().empty() && !(link.has_voted && IsResponsive(link)))
      add_host(link.host, Vote::kNo);
  }
  if (GetWitnesses().empty() && !IsOwnerNamed())
    causes.emplace_back("the only copy of its facts was in another data directory");
  if (causes.empty() && IsFirstRecoveredSet(set) && state_ != CoordinatorState::kElected)
    causes.emplace_back("too few of its registrars have stored its recovered history");
  if (causes.empty())
    return {HistoryState::kStarting, {}, fmt::format("host {} is starting", coordination_.owner)};
  // Another recovery would start the same kind of set.
  if (GetWitnesses().empty() && state_ == CoordinatorState::kElected && IsOwner())
    return {HistoryState::kNeedsRecovery, hosts,
            DescribeSilentCandidates(coordination_.owner, hosts)};
  return {HistoryState::kNeedsRecovery, hosts,
          fmt::format("host {0} lacks a quorum of its witnesses: {1}; if that is permanent, run "
                      "`coflow recover` on host {0}",
                      coordination_.owner, fmt::join(causes, ", "))};
}

}  // namespace coflow
