#include "core/replication/candidate_order.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace coflow {
namespace {

// The spread hosts are chosen among this many. Later hosts of small zones follow, until
// kWitnessCount zones each have their share of the registrars.
constexpr size_t kSpreadWindowSize = 256;

// The most hosts that one rack or zone should have among the first `host_count`.
size_t GetDomainLimit(size_t host_count) {
  return host_count <= kWitnessCount ? 1 : std::max(kVoterCount / 2, (host_count + 2) / 3);
}

}  // namespace

void SpreadHosts(const FailureDomains& domains, HostId owner, std::vector<HostId>& hosts,
                 size_t begin, size_t end) {
  absl::flat_hash_map<RackId, size_t> rack_counts;
  absl::flat_hash_map<ZoneId, size_t> zone_counts;
  const auto get_count = [](const auto& counts, uint16_t domain) {
    const auto found = counts.find(domain);
    return found == counts.end() ? 0 : found->second;
  };
  for (size_t index = 0; index < std::min(end, hosts.size()); ++index) {
    const size_t limit = GetDomainLimit(index + 1);
    const auto get_cost = [&](HostId host) {
      const size_t rack_count = get_count(rack_counts, domains.GetRack(host));
      const size_t zone_count = get_count(zone_counts, domains.GetZone(host));
      return std::tuple(rack_count >= limit, zone_count >= limit,
                        rack_count + domains.ShareRack(host, owner), zone_count);
    };
    const auto first = hosts.begin() + static_cast<ptrdiff_t>(index);
    if (index >= begin && get_cost(*first) != decltype(get_cost(0)){}) {
      const auto best = std::ranges::min_element(first, hosts.end(), {}, get_cost);
      std::rotate(first, best, best + 1);
    }
    ++rack_counts[domains.GetRack(*first)];
    if (const ZoneId zone = domains.GetZone(*first); zone != kNoZone) ++zone_counts[zone];
  }
}

std::vector<HostId> SelectHosts(const FailureDomains& domains, HostId owner,
                                std::vector<HostId> hosts, size_t fixed_count, size_t max_count) {
  if (hosts.size() <= fixed_count) return hosts;
  SpreadHosts(domains, owner, hosts, fixed_count, max_count);
  hosts.resize(std::min(hosts.size(), max_count));
  const auto adds_half = [&](absl::FunctionRef<bool(HostId)> is_in_domain) {
    return HasQuorum(Quorum::kWrite, hosts, is_in_domain) &&
           !HasQuorum(Quorum::kWrite, std::span(hosts).first(fixed_count), is_in_domain);
  };
  const auto is_excess = [&](HostId host) {
    const ZoneId zone = domains.GetZone(host);
    return adds_half([&](HostId other) { return domains.ShareRack(other, host); }) ||
           (zone != kNoZone &&
            adds_half([&](HostId other) { return domains.GetZone(other) == zone; }));
  };
  for (size_t index = hosts.size(); index-- > fixed_count;) {
    if (!is_excess(hosts[index])) continue;
    hosts.erase(hosts.begin() + static_cast<ptrdiff_t>(index));
    index = hosts.size();
  }
  return hosts;
}

Voters AssignRoles(HostId owner, const std::vector<HostId>& hosts) {
  Voters voters;
  for (const HostId host : std::span(hosts).first(std::min(hosts.size(), kVoterCount)))
    (voters.witnesses.size() < kWitnessCount ? voters.witnesses : voters.spares).push_back(host);
  for (std::vector<HostId>* list : {&voters.witnesses, &voters.spares})
    std::ranges::sort(*list, {}, std::bind_front(GetIdDistance, owner));
  return voters;
}

CandidateOrder::CandidateOrder(const NodeOptions& options, HostId owner, BaseOrder base,
                               size_t spread_count)
    : membership_(options.membership),
      owner_(owner),
      is_hashed_(base == BaseOrder::kHash && options.is_hash_order_enabled &&
                 GetIdCount() > 1 + kVoterCount) {
  const FailureDomains& domains = membership_->domains;
  const size_t zone_share = GetDomainLimit(kRegistrarCount);
  absl::flat_hash_map<ZoneId, size_t> zone_counts;
  size_t missing_zone_count = domains.GetZoneCount() < kWitnessCount ? 0 : kWitnessCount;
  VisitBaseOrder(1, [&](HostId host) {
    const ZoneId zone = missing_zone_count > 0 ? domains.GetZone(host) : kNoZone;
    const bool adds_share = zone != kNoZone && ++zone_counts[zone] <= zone_share;
    if (adds_share && zone_counts[zone] == zone_share) --missing_zone_count;
    if (adds_share || spread_hosts_.size() < kSpreadWindowSize) spread_hosts_.push_back(host);
    return spread_hosts_.size() < kSpreadWindowSize || missing_zone_count > 0;
  });
  SpreadHosts(domains, owner, spread_hosts_, 0, spread_count);
  spread_hosts_.resize(std::min(spread_hosts_.size(), spread_count));
  spread_hosts_.shrink_to_fit();
}

// A removed owner can have a higher id than every member.
size_t CandidateOrder::GetIdCount() const {
  return std::max(membership_->link_mbps.size(), size_t{owner_} + 1);
}

size_t CandidateOrder::VisitBaseOrder(size_t offset, absl::FunctionRef<bool(HostId)> visit) const {
  if (is_hashed_) return HashOrder(*membership_, owner_).VisitHosts(offset, visit);
  const size_t id_count = GetIdCount();
  for (; offset < id_count; ++offset) {
    const auto host = static_cast<HostId>((owner_ + offset) % id_count);
    if (membership_->Contains(host) && !visit(host)) break;
  }
  return offset;
}

size_t CandidateOrder::GetRank(HostId host) const {
  const size_t index = std::ranges::find(spread_hosts_, host) - spread_hosts_.begin();
  if (index < spread_hosts_.size()) return index;
  return index + (is_hashed_ ? GetHashDistance(owner_, host) : GetIdDistance(owner_, host));
}

size_t CandidateOrder::GetEndOffset() const {
  return spread_hosts_.size() +
         (is_hashed_ ? HashOrder(*membership_, owner_).GetEndOffset() : GetIdCount());
}

size_t CandidateOrder::VisitHosts(size_t offset, absl::FunctionRef<bool(HostId)> visit) const {
  const size_t spread_count = spread_hosts_.size();
  for (; offset < spread_count; ++offset) {
    if (!visit(spread_hosts_[offset])) return offset;
  }
  return spread_count +
         VisitBaseOrder(std::max<size_t>(1, offset - spread_count), [&](HostId host) {
           return std::ranges::count(spread_hosts_, host) > 0 || visit(host);
         });
}

std::vector<HostId> CandidateOrder::ListHosts(size_t max_count,
                                              absl::FunctionRef<bool(HostId)> predicate) const {
  std::vector<HostId> hosts;
  VisitHosts(0, [&](HostId host) {
    if (predicate(host)) hosts.push_back(host);
    return hosts.size() < max_count;
  });
  return hosts;
}

std::vector<HostId> ListLikelyVoters(const NodeOptions& options, HostId owner, size_t count,
                                     absl::FunctionRef<bool(HostId)> predicate) {
  std::vector<HostId> hosts;
  absl::flat_hash_set<HostId> listed_hosts;
  for (const BaseOrder base : {BaseOrder::kHash, BaseOrder::kId}) {
    const CandidateOrder order(options, owner, base, std::min(count, CandidateOrder::kSpreadCount));
    for (const HostId host : order.ListHosts(count, predicate)) {
      if (listed_hosts.insert(host).second) hosts.push_back(host);
    }
  }
  return hosts;
}

}  // namespace coflow
