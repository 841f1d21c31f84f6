#include "core/replication/witness_set.h"

#include <algorithm>

namespace coflow {

Duration GetWitnessTickInterval(const NodeOptions& options) {
  constexpr Duration kMinTickInterval = std::chrono::milliseconds(100);
  return std::max(kMinTickInterval, options.host_loss_timeout / WitnessTicks::kHostLossTimeout);
}

size_t GetQuorumSize(Quorum quorum, size_t host_count) {
  return quorum == Quorum::kWrite ? (host_count + 1) / 2 : host_count / 2 + 1;
}

bool HasQuorum(Quorum quorum, std::span<const HostId> hosts,
               absl::FunctionRef<bool(HostId)> has_voted) {
  return static_cast<size_t>(std::ranges::count_if(hosts, has_voted)) >=
         GetQuorumSize(quorum, hosts.size());
}

bool HasQuorum(Quorum quorum, std::span<const HostId> hosts, VoteFunction get_vote,
               bool has_owner_vote) {
  return HasQuorum(quorum, hosts, [&](HostId host) { return get_vote(host) == Vote::kYes; }) ||
         (has_owner_vote && std::ranges::count(hosts, Vote::kNo, get_vote) == 0);
}

DirectoryId FindDirectoryId(const Voters& voters, HostId host) {
  const auto found = std::ranges::find(voters.directories, host, &HostDirectory::host);
  return found == voters.directories.end() ? 0 : found->directory_id;
}

// Without a recorded id, only an emptied directory can be recognized.
bool IsNamedVoter(const WitnessSet& set, const Voters& voters, HostId host,
                  const ReplicaIdentity& identity) {
  if (const DirectoryId id = FindDirectoryId(voters, host); id != 0)
    return id == identity.directory_id;
  const bool needs_watermark =
      set.erased_version != FactVersion{} && std::ranges::count(voters.witnesses, host) > 0;
  return identity.has_set && (identity.has_watermark || !needs_watermark);
}

std::vector<HostId> ListVoters(const Voters& voters) {
  std::vector<HostId> hosts = voters.witnesses;
  hosts.insert(hosts.end(), voters.spares.begin(), voters.spares.end());
  return hosts;
}

std::vector<HostId> ListVoters(const WitnessSet& set) {
  std::vector<HostId> hosts = ListVoters(set.current);
  for (const HostId host : ListVoters(set.next.value_or(Voters{}))) {
    if (std::ranges::count(hosts, host) == 0) hosts.push_back(host);
  }
  return hosts;
}

std::vector<HostId> ListMembers(const WitnessSet& set) {
  std::vector<HostId> hosts = ListVoters(set);
  for (const Voters* voters : {&set.current, set.next ? &*set.next : &set.current}) {
    for (const Registrar& registrar : voters->registrars) {
      if (std::ranges::count(hosts, registrar.host) == 0) hosts.push_back(registrar.host);
    }
  }
  return hosts;
}

bool HoldsForBothSides(const WitnessSet& set, absl::FunctionRef<bool(const Voters&)> predicate) {
  return predicate(set.current) && (!set.next || predicate(*set.next));
}

bool HoldsForEitherSide(const WitnessSet& set, absl::FunctionRef<bool(const Voters&)> predicate) {
  return predicate(set.current) || (set.next && predicate(*set.next));
}

bool IsWitness(const WitnessSet& set, HostId host) {
  return HoldsForEitherSide(
      set, [&](const Voters& voters) { return std::ranges::count(voters.witnesses, host) > 0; });
}

bool IsVoter(const WitnessSet& set, HostId host) {
  return IsWitness(set, host) || HoldsForEitherSide(set, [&](const Voters& voters) {
           return std::ranges::count(voters.spares, host) > 0;
         });
}

bool IsNewerSet(const WitnessSet& set, const WitnessSet& other) {
  return std::pair(set.version, set.HasDirectories()) >
         std::pair(other.version, other.HasDirectories());
}

bool Supersedes(const WitnessSet& set, HistoryId history) {
  return std::ranges::count(set.superseded.ids, history) > 0;
}

RecoveryId FindRecoveryId(const WitnessSet& set) {
  const auto found = std::ranges::find_if(set.superseded.ids, IsRecoveryId);
  return found == set.superseded.ids.end() ? 0 : *found;
}

bool IsBackup(const WitnessSet& stored_set, HostId host, DirectoryId directory_id) {
  return FindDirectoryId(stored_set.current, host) != 0 &&
         HoldsForBothSides(stored_set, [&](const Voters& voters) {
           return FindDirectoryId(voters, host) != directory_id;
         });
}

bool IsFirstRecoveredSet(const WitnessSet& set) {
  return !std::ranges::all_of(set.superseded.ids, IsRecoveryId) && set.version.sequence == 0;
}

}  // namespace coflow
