#include "core/gather/version_chooser.h"

#include <numbers>

#include "base/error.h"

namespace coflow {
namespace {

// A version that has gained a shard since then may still lack it in the directory of another lead.
constexpr Duration kPropagationTime = 1s;
constexpr size_t kMaxListedVersionCount = 8;

// Only the versions with the highest coverage take part in the draw.
struct Coverage {
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison.
  auto operator<=>(const Coverage&) const = default;

  bool has_weight = false;
  size_t served_count = 0;  // Of the gather's shards.
  // The next two are for a nested gather, whose siblings need other shards of the same version.
  size_t total_count = 0;
  size_t reachable_count = 0;
  bool is_propagated = false;
};

Coverage MeasureCoverage(const NodeServices& services, ReplicaSelector& selector,
                         const VersionEntry& version, const GatherRequest& request) {
  Coverage coverage{.has_weight = version.weight_sum > 0};
  for (const uint64_t id : request.shard_ids) {
    const auto found = version.replicas.find(id);
    if (found == version.replicas.end()) continue;
    ++coverage.served_count;
    coverage.reachable_count += std::ranges::any_of(
        found->second, [&](HostId host) { return selector.CheckReachable(host); });
  }
  if (request.shedding_rank) {
    coverage.total_count = version.replicas.size();
    coverage.is_propagated = services.now >= version.last_new_shard_time + kPropagationTime;
  }
  return coverage;
}

// From 0 to 1. The gathers of one tree have the same rank, so they draw the same number. Multiples
// of an irrational number spread the few hundred likely ranks evenly, and keep shedding from
// favoring a version.
double DrawNumber(NodeServices& services, const GatherRequest& request) {
  if (!request.shedding_rank) return std::generate_canonical<double, 32>(services.random);
  const double number = request.shedding_rank->value * std::numbers::phi;
  return number - std::floor(number);
}

std::string DrawVersion(NodeServices& services, ReplicaSelector& selector,
                        const ServiceEntry& service, const GatherRequest& request) {
  if (service.versions.size() == 1) return service.versions.begin()->first;
  absl::InlinedVector<std::pair<const std::string*, double>, 4> candidates;
  std::optional<Coverage> best;
  double total_weight = 0;
  for (const auto& [name, version] : service.versions) {
    // It cannot cover more shards than it has.
    if (best && std::pair(version.weight_sum > 0, version.replicas.size()) <
                    std::pair(best->has_weight, best->served_count)) {
      continue;
    }
    const Coverage coverage = MeasureCoverage(services, selector, version, request);
    if (coverage < best) continue;
    if (coverage != std::exchange(best, coverage)) {
      candidates.clear();
      total_weight = 0;
    }
    total_weight += coverage.has_weight ? 1.0 * version.weight_sum / version.registration_count : 1;
    candidates.emplace_back(&name, total_weight);
  }
  const double position = DrawNumber(services, request) * total_weight;
  for (const auto& [name, weight_so_far] : candidates) {
    if (position < weight_so_far) return *name;
  }
  return *candidates.back().first;
}

// Says why a gather that names no version has no choice.
const char* ExplainBinding(const TreeVersion& tree_version) {
  if (tree_version.GetDefaultBinding() == VersionBinding::kNone)
    return "another gather of its tree has used that version";
  return "its tree has that version for all services, as it does with a host of 0.6.0, with more "
         "than 16 services, below a gather that names a version, and if its parent has ended";
}

auto MakeUnknownVersionError(const ServiceEntry* service, const GatherRequest& request,
                             std::string_view version, const TreeVersion& tree_version) {
  std::string known;
  if (service != nullptr) {
    size_t count = 0;
    for (const auto& [name, entry] : service->versions) {
      if (count++ == kMaxListedVersionCount) break;
      known += fmt::format("{}{:?}", known.empty() ? "" : ", ", name);
    }
  }
  return MakeError(
      ErrorCode::kNotFound, "no host serves version {:?} of service {:?}{}; {}", version,
      request.service,
      request.version ? ""
                      : fmt::format(", which is needed because {}", ExplainBinding(tree_version)),
      known.empty() ? "it has no registration with shard ids" : "its versions are " + known);
}

bool HasVersions(const ServiceEntry* service) {
  return service != nullptr && std::ranges::any_of(service->versions, [](const auto& entry) {
           return !entry.first.empty() && entry.first != kAnyVersion;
         });
}

// The version that the caller or the tree demands. Absent if the gather is free to choose.
std::optional<std::string> FindRequiredVersion(const ServiceEntry* service, ServiceKey key,
                                               const GatherRequest& request,
                                               const TreeVersion& tree_version) {
  if (request.version) return request.version;
  const std::string& version = tree_version.GetVersion();
  const VersionBinding binding = tree_version.GetBinding(key);
  if (binding == VersionBinding::kVersioned) return version;
  if (binding == VersionBinding::kNone && version.empty())
    return request.IsById() && service != nullptr ? std::nullopt : std::optional(version);
  // A service without versions takes no part in the tree's, even once it has got one.
  if (binding != tree_version.GetDefaultBinding()) return "";
  return HasVersions(service) ? version : "";
}

}  // namespace

Result<std::string> ChooseVersion(NodeServices& services, ReplicaSelector& selector,
                                  const ServiceEntry* service, ServiceKey key,
                                  const GatherRequest& request, TreeVersion& tree_version) {
  std::optional<std::string> version = request.served_version;
  if (!version) version = FindRequiredVersion(service, key, request, tree_version);
  if (!version) {
    version = DrawVersion(services, selector, *service, request);
  } else if (request.IsById() && !request.served_version) {
    if (service == nullptr) {
      if (request.version || !version->empty())
        return MakeUnknownVersionError(service, request, *version, tree_version);
    } else if (!service->versions.contains(*version)) {
      if (service->versions.contains(kAnyVersion)) return kAnyVersion;
      return MakeUnknownVersionError(service, request, *version, tree_version);
    }
  }
  if (*version == kAnyVersion || tree_version.TryBind(key, *version)) return std::move(*version);
  return MakeError(ErrorCode::kConflict,
                   "a gather of service {:?} needs version {:?}, but its tree may have used that "
                   "service without a version{}",
                   request.service, *version,
                   tree_version.GetDefaultBinding() == VersionBinding::kNone
                       ? ""
                       : ", since it has a host of 0.6.0 or more than 16 services");
}

}  // namespace coflow
