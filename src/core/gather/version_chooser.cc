#include "core/gather/version_chooser.h"

#include "base/error.h"

namespace coflow {
namespace {

constexpr size_t kMaxListedVersionCount = 8;

// Says why a gather that names no version has no choice.
const char* ExplainBinding(const TreeVersion& tree_version) {
  if (tree_version.GetDefaultBinding() == VersionBinding::kNone)
    return "another gather of its tree has used that version";
  return "its tree has that version for all services, as it does once it has chosen it over "
         "others, with a host of 0.6.0, with more than 16 services, below a gather that names a "
         "version, and if its parent has ended";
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

bool RunsUnversioned(const Directory& directory, const ServiceEntry& service) {
  const auto found = service.versions.find("");
  return found != service.versions.end() && HasUnsuspectedHost(directory, found->second);
}

// A version that only suspected hosts have does not count beside running unversioned registrations
// that have a weight.
bool HasVersions(const Directory& directory, const ServiceEntry* service) {
  return service != nullptr && std::ranges::any_of(service->versions, [&](const auto& entry) {
           return IsNamedVersion(entry.first) && (HasUnsuspectedHost(directory, entry.second) ||
                                                  !RunsUnversioned(directory, *service) ||
                                                  service->versions.at("").weight_sum == 0);
         });
}

// The version that the caller or the tree demands. Absent if a gather by id may draw one, or if the
// hosts of a gather by host decide.
std::optional<std::string> FindRequiredVersion(const Directory& directory,
                                               const ServiceEntry* service, ServiceKey key,
                                               const GatherRequest& request,
                                               const TreeVersion& tree, bool has_versions) {
  const std::string& version = tree.GetVersion();
  const VersionBinding binding = tree.GetBinding(key);
  if (request.version) {
    // A later phase in one handler, on a service whose nested gathers have the tree's version.
    const bool is_exempt =
        request.parent_call_id != 0 && !has_versions && binding == VersionBinding::kUnversioned;
    return is_exempt ? "" : request.version;
  }
  if (binding == VersionBinding::kVersioned) return version;
  // A service without versions takes no part in the tree's, even once it has got one.
  if (binding != tree.GetDefaultBinding()) return "";
  if (!version.empty()) {
    if (has_versions) return version;
    // The directory lacks the registrations without shard ids, and may be loading.
    if (!request.IsById() && binding == VersionBinding::kNone) return std::nullopt;
    return "";
  }
  const bool may_draw = binding == VersionBinding::kNone && request.IsById() &&
                        service != nullptr &&
                        !(tree.PrefersUnversioned() && RunsUnversioned(directory, *service));
  return may_draw ? std::nullopt : std::optional<std::string>("");
}

// A version with fewer shards than the unversioned registrations is still being deployed.
std::vector<std::string> ListCompleteVersions(const PublishedHosts& hosts,
                                              const Directory& directory,
                                              const ServiceEntry& service) {
  const size_t shard_count = VersionReplicas(hosts, &service, "").CountShards();
  std::vector<std::string> names;
  for (const auto& [name, entry] : service.versions) {
    if (IsNamedVersion(name) && HasUnsuspectedHost(directory, entry) &&
        VersionReplicas(hosts, &service, name).CountShards() >= shard_count) {
      names.push_back(name);
    }
  }
  return names;
}

bool HasAnyReplica(const VersionReplicas& replicas, const GatherRequest& request) {
  return !request.IsById() || std::ranges::any_of(request.shard_ids, [&](uint64_t id) {
    return !replicas.FindHosts(id).empty();
  });
}

}  // namespace

Result<> CheckTracked(const GatherRequest& request) {
  if (!request.has_unknown_parent || request.reports_versions) return {};
  return MakeError(
      ErrorCode::kConflict,
      "service {:?} has versions, and the library of 0.6.0 cannot report a nested "
      "gather that runs on another node than its parent; upgrade the program's library",
      request.service);
}

Result<VersionChoice> ChooseVersion(NodeServices& services, const Directory& directory,
                                    ReplicaSelector& selector, const ServiceEntry* service,
                                    ServiceKey key, const GatherRequest& request,
                                    SharedTree& shared_tree) {
  TreeVersion& tree = shared_tree.uses;
  // Registrations of weight 0 take the place of others only if it is certain that there are none.
  const bool may_lack_versions =
      service != nullptr && !request.version && !service->HasWeight() &&
      directory.MayLackWeightedVersion(request.service_owner_uid.value_or(0), request.service);
  const bool has_versions = may_lack_versions || HasVersions(directory, service);
  if (has_versions) {
    if (auto tracked = CheckTracked(request); !tracked) return tl::unexpected(tracked.error());
  }
  std::optional<std::string> version = request.served_version;
  if (!version) version = FindRequiredVersion(directory, service, key, request, tree, has_versions);
  const auto make_draw = [&] {
    return VersionDraw(services, directory, selector, *service, request);
  };
  VersionFinality finality = VersionFinality::kFinal;
  if (!version) {
    if (!request.IsById()) return VersionChoice{};
    if (may_lack_versions) return VersionChoice{.version = kAnyVersion, .is_bound = true};
    VersionDraw::Outcome outcome{service->versions.begin()->first};
    if (service->versions.size() > 1 || service->versions.begin()->second.weight_sum == 0)
      outcome = make_draw().Draw();
    version = std::move(outcome.version);
    if (has_versions) finality = outcome.finality;
  } else if (request.IsById() && !request.served_version) {
    if (service != nullptr && shared_tree.drawn_service == key) {
      const VersionDraw draw = make_draw();
      std::string drawn = draw.Draw().version;
      if (drawn != kAnyVersion && draw.GetReachableCount(drawn) > draw.GetReachableCount(*version))
        shared_tree.better_version = std::move(drawn);
    }
    if (service == nullptr) {
      if (request.version || !version->empty())
        return MakeUnknownVersionError(service, request, *version, tree);
    } else if (!service->versions.contains(*version)) {
      if (!service->versions.contains(kAnyVersion)) {
        // The earlier gathers of the call did not have to choose "".
        if (!request.version && tree.GetVersion().empty() &&
            shared_tree.finality != VersionFinality::kFinal) {
          shared_tree.better_version = make_draw().Draw().version;
        }
        return MakeUnknownVersionError(service, request, *version, tree);
      }
      version = kAnyVersion;
    }
  }
  if (*version == kAnyVersion) return VersionChoice{.version = version, .is_bound = true};
  VersionChoice choice{
      .version = version,
      .is_bound =
          HasAnyReplica(VersionReplicas(services.published_hosts, service, *version), request),
      .skips_versions = has_versions && version->empty() && tree.GetVersion().empty()};
  const bool is_nested = request.parent_call_id != 0;
  choice.could_use_version = is_nested && version->empty() && tree.GetVersion().empty() &&
                             shared_tree.inherited_uses.GetBinding(key) == VersionBinding::kNone &&
                             tree.GetDefaultBinding() == VersionBinding::kNone;
  if (is_nested && choice.skips_versions) {
    std::vector<std::string> names =
        ListCompleteVersions(services.published_hosts, directory, *service);
    choice.could_use_version &= !names.empty();
    auto& skipped = shared_tree.skipped_services;
    if (skipped.size() < TreeVersion::kMaxServiceCount &&
        std::ranges::count(skipped, key, &SharedTree::SkippedService::key) == 0) {
      skipped.push_back({key, std::move(names)});
    }
  }
  TreeVersion bound = tree;
  if (!bound.TryBind(key, *version)) {
    return MakeError(ErrorCode::kConflict,
                     "a gather of service {:?} needs version {:?}, but its tree may have used that "
                     "service without a version{}",
                     request.service, *version,
                     tree.GetDefaultBinding() == VersionBinding::kNone
                         ? ""
                         : ", since it has a host of 0.6.0 or more than 16 services");
  }
  if (choice.skips_versions) bound.PreferUnversioned();
  if (!choice.is_bound) return choice;
  tree = std::move(bound);
  if (finality != VersionFinality::kFinal) {
    shared_tree.finality = std::max(shared_tree.finality, finality);
    shared_tree.drawn_service = key;
  }
  return choice;
}

}  // namespace coflow
