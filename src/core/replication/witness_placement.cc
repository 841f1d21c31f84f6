// How a WitnessGroup chooses the hosts to which it keeps links, and the voters among them.
#include "core/replication/witness_group.h"

namespace coflow {
namespace {

// Bounds the work of one tick.
constexpr size_t kMaxDiscoveryHostCount = 4096;

}  // namespace

// Release 0.6.0 records no directories. Its deputy would move a set back to the next ids, and its
// leads look for a deputy only there.
void WitnessGroup::UpdateOrder(bool has_membership_changed) {
  const Voters& voters = GetWitnessSet().current;
  const auto has_directory = [&](HostId host) { return FindDirectoryId(voters, host) != 0; };
  const BaseOrder base =
      has_directory(coordination_.owner) && std::ranges::all_of(ListVoters(voters), has_directory)
          ? BaseOrder::kHash
          : BaseOrder::kId;
  if (std::exchange(base_order_, base) == base && !has_membership_changed) return;
  order_ = CandidateOrder(services_.options, coordination_.owner, base);
  discovery_offset_ = 0;
  links_.sort([&](const WitnessLink& link, const WitnessLink& other) {
    return order_.GetRank(link.host) < order_.GetRank(other.host);
  });
}

WitnessLink& WitnessGroup::AddLink(HostId host) {
  const size_t rank = order_.GetRank(host);
  const auto position = std::ranges::find_if(
      links_, [&](const WitnessLink& link) { return order_.GetRank(link.host) > rank; });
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

bool WitnessGroup::IsUsable(const WitnessLink& link) const {
  return !IsLost(link) && !link.is_draining;
}

// Keeps a link to each voter and registrar, and to the spread hosts until enough of them could be
// registrars. Without a quorum, more than the voters would only add requests to silent hosts.
void WitnessGroup::UpdateLinks() {
  UpdateOrder(/*has_membership_changed=*/false);
  std::vector<HostId> hosts = ListMembers(GetWitnessSet());
  if (services_.now < former_witness_expiry_ && delegate_.HasCompleteTable())
    std::ranges::copy(former_witnesses_, std::back_inserter(hosts));
  size_t usable_count = 0;
  for (const HostId host : order_.GetSpreadHosts()) {
    if (usable_count == (stall_time_ == kNever ? kRegistrarCount : kVoterCount)) break;
    if (!IsEligible(host)) continue;
    hosts.push_back(host);
    const WitnessLink* link = FindLink(host);
    usable_count += link == nullptr || IsUsable(*link);
  }
  // Some of those may never respond, so the hosts of DiscoverCandidates stay meanwhile.
  size_t voted_count = 0;
  for (const WitnessLink& link : links_) {
    if (link.has_voted && IsUsable(link) && voted_count++ < kRegistrarCount)
      hosts.push_back(link.host);
  }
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

// Where most listed hosts do not run, the spread hosts are too few. Their successors get links only
// if they have completed a handshake, so the number of links to silent hosts stays bounded.
void WitnessGroup::DiscoverCandidates() {
  const size_t spread_count = order_.GetSpreadHosts().size();
  size_t usable_count = std::ranges::count_if(links_, [&](const WitnessLink& link) {
    return IsUsable(link) && (link.has_voted || order_.GetRank(link.host) >= spread_count);
  });
  if (usable_count >= kRegistrarCount || spread_count < CandidateOrder::kSpreadCount) {
    discovery_offset_ = 0;
    return;
  }
  size_t visited_count = 0;
  discovery_offset_ = order_.VisitHosts(discovery_offset_, [&](HostId host) {
    if (usable_count == kRegistrarCount || visited_count++ == kMaxDiscoveryHostCount) return false;
    if (coordination_.peers.GetBootId(host) != 0 && IsEligible(host) && FindLink(host) == nullptr) {
      AddLink(host);
      ++usable_count;
    }
    return true;
  });
  if (discovery_offset_ == order_.GetEndOffset()) discovery_offset_ = 0;
}

// The owner's directory is one of the two, but a deputy cannot count on it.
size_t WitnessGroup::GetMinWitnessCount() const {
  return (IsOwner() ? 1 : 2) - (services_.options.allow_single_copy ? 1 : 0);
}

std::vector<HostId> WitnessGroup::RankUsableHosts() const {
  std::vector<HostId> hosts;
  for (const WitnessLink& link : links_) {
    if (IsUsable(link) && (link.has_voted || IsVoter(GetWitnessSet(), link.host)))
      hosts.push_back(link.host);
  }
  // A voter of release 0.6.0 would end the hash order.
  const auto lacks_directory = [&](HostId host) {
    return FindLink(host)->has_voted && FindLink(host)->directory_id == 0;
  };
  if (order_.IsHashed() &&
      hosts.size() - std::ranges::count_if(hosts, lacks_directory) >= kVoterCount)
    std::erase_if(hosts, lacks_directory);
  const FailureDomains& domains = services_.options.membership->domains;
  SpreadHosts(domains, coordination_.owner, hosts, 0, kWitnessCount);
  const size_t witness_count = std::min(hosts.size(), kWitnessCount);
  // Of the usable witnesses, one change replaces only one, so that a new order moves few facts at a
  // time.
  const auto is_witness = [&](HostId host) { return ContainsHost(GetWitnesses(), host); };
  const auto spares = hosts.begin() + static_cast<ptrdiff_t>(witness_count);
  while (std::count_if(spares, hosts.end(), is_witness) > 1) {
    std::iter_swap(std::find_if(spares, hosts.end(), is_witness),
                   std::find_if_not(std::make_reverse_iterator(spares), hosts.rend(), is_witness));
  }
  return SelectHosts(domains, coordination_.owner, hosts, witness_count, kVoterCount);
}

// A lost witness that nobody can replace stays, because it may return, unless two others remain: as
// a third, it would only raise their write quorum. Draining hosts fill the set until their last
// step, so that an unfinished drain changes no quorum, and that step waits while another witness is
// lost.
Voters WitnessGroup::ChooseVoters() const {
  const WitnessSet& set = GetWitnessSet();
  Voters voters = AssignRoles(coordination_.owner, RankUsableHosts());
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
  std::ranges::sort(voters.witnesses, {}, std::bind_front(GetIdDistance, coordination_.owner));
  RecordDirectories(voters);
  voters.registrars = ChooseRegistrars(voters);
  return voters;
}

Registrars WitnessGroup::ChooseRegistrars(const Voters& voters) const {
  const Registrars& recorded = GetWitnessSet().current.registrars;
  if (!IsOwner() && !HasResponsiveRegistrars()) return recorded;
  Registrars registrars;
  std::vector<HostId> hosts = ListVoters(voters);
  const size_t voter_count = hosts.size();
  for (const HostId host : hosts) AddRegistrar(registrars, host, FindDirectoryId(voters, host));
  const auto get_directory_id = [&](HostId host) -> DirectoryId {
    const WitnessLink& link = *FindLink(host);
    const Registrar* registrar = FindRegistrar(recorded, host);
    return link.has_voted || registrar == nullptr ? link.directory_id : registrar->directory_bits;
  };
  for (const WitnessLink& link : links_) {
    if (IsUsable(link) && get_directory_id(link.host) != 0 && !ContainsHost(hosts, link.host))
      hosts.push_back(link.host);
  }
  hosts = SelectHosts(services_.options.membership->domains, coordination_.owner, hosts,
                      voter_count, kRegistrarCount);
  for (const HostId host : std::span(hosts).subspan(voter_count))
    AddRegistrar(registrars, host, get_directory_id(host));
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

}  // namespace coflow
