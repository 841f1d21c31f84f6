#include "core/gather/version_draw.h"

#include <numbers>

namespace coflow {
namespace {

// A version that has gained a shard since then may still lack it in the directory of another lead.
constexpr Duration kPropagationTime = 1s;

// Only the versions with the highest coverage take part in the draw. Its counts are of distinct
// shards.
struct Coverage {
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison.
  auto operator<=>(const Coverage&) const = default;

  bool has_weight = false;
  // `reachable_count`, and as many of the version's other shards as the siblings probably need.
  size_t tree_count = 0;
  size_t reachable_count = 0;  // Of the gather's shards, as is the next.
  size_t served_count = 0;
  // These two are only for a nested gather.
  size_t total_count = 0;
  bool is_propagated = false;
};

struct VersionCandidate {
  const std::string* name = nullptr;
  const VersionEntry* entry = nullptr;
  Coverage coverage;
};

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

Coverage MeasureOwnCoverage(ReplicaSelector& selector, const VersionReplicas& replicas,
                            std::span<const uint64_t> shard_ids) {
  Coverage coverage;
  for (const uint64_t id : shard_ids) {
    const ReplicaList hosts = replicas.FindHosts(id);
    coverage.served_count += hosts.empty() ? 0 : 1;
    coverage.reachable_count +=
        std::ranges::any_of(hosts, [&](HostId host) { return selector.CheckReachable(host); });
  }
  coverage.tree_count = coverage.reachable_count;
  return coverage;
}

// The siblings of a nested gather need other shards of the same version: about as many as this one
// each, and from the same range of ids.
void AddSiblingCoverage(std::span<VersionCandidate> candidates, size_t sibling_shard_count) {
  const VersionEntry& best =
      *std::ranges::max_element(candidates, {}, &VersionCandidate::coverage)->entry;
  for (auto& [name, entry, coverage] : candidates) {
    if (coverage.served_count > 0 || HaveCommonShard(best, *entry))
      coverage.tree_count +=
          std::min(coverage.total_count - coverage.served_count, sibling_shard_count);
  }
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

VersionReplicas::VersionReplicas(const ServiceEntry* service, std::string_view version)
    : own_(version == kAnyVersion ? nullptr : FindVersionEntry(service, version)),
      any_(FindVersionEntry(service, kAnyVersion)) {}

ReplicaList VersionReplicas::FindHosts(uint64_t shard_id) const {
  const std::span<const HostId> own_hosts = FindShardHosts(own_, shard_id);
  if (any_ == nullptr) return {own_hosts.begin(), own_hosts.end()};
  ReplicaList hosts;
  std::ranges::set_union(own_hosts, FindShardHosts(any_, shard_id), std::back_inserter(hosts));
  return hosts;
}

size_t VersionReplicas::CountShards() const {
  const size_t own_count = own_ == nullptr ? 0 : own_->replicas.size();
  if (any_ == nullptr) return own_count;
  return own_count + std::ranges::count_if(any_->replicas, [this](const auto& entry) {
           return FindShardHosts(own_, entry.first).empty();
         });
}

std::string DrawVersion(NodeServices& services, ReplicaSelector& selector,
                        const ServiceEntry& service, const GatherRequest& request) {
  if (service.versions.size() == 1) return service.versions.begin()->first;
  std::vector<uint64_t> ids = request.shard_ids;
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  std::vector<VersionCandidate> candidates;
  for (const auto& [name, version] : service.versions) {
    const VersionReplicas replicas(&service, name);
    Coverage coverage = MeasureOwnCoverage(selector, replicas, ids);
    coverage.has_weight = version.weight_sum > 0;
    if (request.shedding_rank) {
      coverage.total_count = replicas.CountShards();
      coverage.is_propagated = services.now >= version.last_new_shard_time + kPropagationTime;
    }
    candidates.push_back({&name, &version, coverage});
  }
  if (request.shedding_rank)
    AddSiblingCoverage(candidates, (request.sibling_count - 1) * ids.size());
  const Coverage best = std::ranges::max(candidates, {}, &VersionCandidate::coverage).coverage;
  double total_weight = 0;
  for (const auto& [name, entry, coverage] : candidates)
    total_weight += coverage == best ? GetDrawWeight(*entry) : 0;
  double position = DrawNumber(services, request) * total_weight;
  const std::string* drawn = nullptr;
  for (const auto& [name, entry, coverage] : candidates) {
    if (coverage != best || position < 0) continue;
    drawn = name;
    position -= GetDrawWeight(*entry);
  }
  return *drawn;
}

}  // namespace coflow
