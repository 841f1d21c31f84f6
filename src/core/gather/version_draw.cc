#include "core/gather/version_draw.h"

#include <numbers>

namespace coflow {
namespace {

// A version that has gained a shard since then may still lack it in the directory of another lead.
constexpr Duration kPropagationTime = 1s;

const VersionEntry* FindVersionEntry(const ServiceEntry* service, std::string_view version) {
  if (service == nullptr) return nullptr;
  const auto found = service->versions.find(version);
  return found == service->versions.end() ? nullptr : &found->second;
}

std::span<const HostId> FindShardHosts(const VersionEntry* version, uint64_t shard_id) {
  if (version == nullptr) return {};
  const auto found = version->replicas.find(shard_id);
  return found == version->replicas.end() ? std::span<const HostId>() : found->second;
}

bool HaveCommonShard(const VersionEntry& left, const VersionEntry& right) {
  return std::ranges::any_of(
      left.replicas, [&](const auto& entry) { return right.replicas.contains(entry.first); });
}

// From 0 to 1. The gathers of one tree have the same rank, so they draw the same number. Multiples
// of an irrational number spread the few hundred likely ranks evenly, and keep shedding from
// favoring a version.
double DrawNumber(NodeServices& services, const GatherRequest& request) {
  if (!request.shedding_rank) return std::generate_canonical<double, 32>(services.random);
  const double number = request.shedding_rank->value * std::numbers::phi;
  return number - std::floor(number);
}

double GetDrawWeight(const VersionEntry& version) {
  return version.weight_sum > 0 ? 1.0 * version.weight_sum / version.registration_count : 1;
}

}  // namespace

bool HasUnsuspectedHost(const Directory& directory, const VersionEntry& version) {
  return std::ranges::any_of(version.replicas, [&](const auto& entry) {
    return !std::ranges::all_of(entry.second,
                                [&](HostId host) { return directory.IsSuspected(host); });
  });
}

VersionReplicas::VersionReplicas(const PublishedHosts& hosts, const ServiceEntry* service,
                                 std::string_view version)
    : hosts_(hosts),
      own_(FindVersionEntry(service, version)),
      any_(version == kAnyVersion ? nullptr : FindVersionEntry(service, kAnyVersion)) {}

bool VersionReplicas::MatchesAnyVersion(HostId host) const {
  const PublishedHost* published = hosts_.Find(host);
  return published != nullptr && published->matches_any_version;
}

ReplicaList VersionReplicas::FindHosts(uint64_t shard_id) const {
  const std::span<const HostId> own_hosts = FindShardHosts(own_, shard_id);
  if (any_ == nullptr) return {own_hosts.begin(), own_hosts.end()};
  ReplicaList any_hosts;
  std::ranges::copy_if(FindShardHosts(any_, shard_id), std::back_inserter(any_hosts),
                       [this](HostId host) { return MatchesAnyVersion(host); });
  ReplicaList hosts;
  std::ranges::set_union(own_hosts, any_hosts, std::back_inserter(hosts));
  return hosts;
}

size_t VersionReplicas::CountShards() const {
  const size_t own_count = own_ == nullptr ? 0 : own_->replicas.size();
  if (any_ == nullptr) return own_count;
  return own_count + std::ranges::count_if(any_->replicas, [this](const auto& entry) {
           return FindShardHosts(own_, entry.first).empty() && !FindHosts(entry.first).empty();
         });
}

VersionDraw::VersionDraw(NodeServices& services, const Directory& directory,
                         ReplicaSelector& selector, const ServiceEntry& service,
                         const GatherRequest& request)
    : services_(services), request_(request) {
  std::vector<uint64_t> ids = request.shard_ids;
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  const auto is_verified = [&](HostId host) {
    return selector.CheckReachable(host) && !directory.IsSuspected(host);
  };
  const auto is_unknown = [&](HostId host) {
    return selector.LacksHandshake(host) && !directory.IsSuspected(host);
  };
  for (const auto& [name, version] : service.versions) {
    const VersionReplicas replicas(services.published_hosts, &service, name);
    Coverage coverage{.has_weight = version.weight_sum > 0};
    // The replicas of kAnyVersion must not make up a version whose own hosts are gone.
    const bool is_running = HasUnsuspectedHost(directory, version);
    for (const uint64_t id : ids) {
      const ReplicaList hosts = replicas.FindHosts(id);
      coverage.served_count += hosts.empty() ? 0 : 1;
      if (!is_running) continue;
      const bool has_verified_host = std::ranges::any_of(hosts, is_verified);
      coverage.verified_count += has_verified_host ? 1 : 0;
      coverage.reachable_count +=
          has_verified_host || std::ranges::any_of(hosts, is_unknown) ? 1 : 0;
    }
    coverage.tree_count = coverage.reachable_count;
    if (request.shedding_rank) {
      coverage.total_count = replicas.CountShards();
      coverage.is_propagated = services.now >= version.last_new_shard_time + kPropagationTime;
    }
    candidates_.push_back({&name, &version, coverage});
  }
  if (!request.shedding_rank) return;
  AddSiblingCoverage((request.sibling_count - 1) * ids.size());
}

// The siblings of a nested gather need other shards of the same version: about as many as this one
// each, and from the same range of ids. A version that no running host serves has none for them.
void VersionDraw::AddSiblingCoverage(size_t sibling_shard_count) {
  const VersionEntry& best = *FindBest().entry;
  for (auto& [name, entry, coverage] : candidates_) {
    if (coverage.served_count > 0 ? coverage.reachable_count == 0 : !HaveCommonShard(best, *entry))
      continue;
    coverage.tree_count +=
        std::min(coverage.total_count - coverage.served_count, sibling_shard_count);
  }
}

size_t VersionDraw::GetReachableCount(std::string_view version) const {
  const auto found = std::ranges::find_if(
      candidates_, [&](const Candidate& candidate) { return *candidate.name == version; });
  return found == candidates_.end() ? 0 : found->coverage.reachable_count;
}

VersionDraw::Outcome VersionDraw::Draw() const {
  const Coverage best = FindBest().coverage;
  double total_weight = 0;
  size_t weighted_count = 0;
  size_t suitable_count = 0;
  for (const auto& [name, entry, coverage] : candidates_) {
    if (coverage == best) total_weight += GetDrawWeight(*entry);
    if (coverage.has_weight != best.has_weight) continue;
    ++weighted_count;
    suitable_count += coverage.reachable_count >= best.reachable_count ? 1 : 0;
  }
  double position = DrawNumber(services_, request_) * total_weight;
  const Candidate* drawn = &FindBest();
  for (const Candidate& candidate : candidates_) {
    if (candidate.coverage != best || position < 0) continue;
    drawn = &candidate;
    position -= GetDrawWeight(*candidate.entry);
  }
  const bool is_provisional = suitable_count > 1 && suitable_count == weighted_count;
  return {*drawn->name, is_provisional ? VersionFinality::kProvisional : VersionFinality::kFinal};
}

}  // namespace coflow
