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

// A version that only suspected hosts have does not count beside running unversioned registrations.
bool HasVersions(const Directory& directory, const ServiceEntry* service) {
  return service != nullptr && std::ranges::any_of(service->versions, [&](const auto& entry) {
           return IsNamedVersion(entry.first) && (HasUnsuspectedHost(directory, entry.second) ||
                                                  !RunsUnversioned(directory, *service));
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

bool HasAnyReplica(const ServiceEntry* service, std::string_view version,
                   const GatherRequest& request) {
  const VersionReplicas replicas(service, version);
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
  const bool has_versions = HasVersions(directory, service);
  if (has_versions) {
    if (auto tracked = CheckTracked(request); !tracked) return tl::unexpected(tracked.error());
  }
  std::optional<std::string> version = request.served_version;
  if (!version) version = FindRequiredVersion(directory, service, key, request, tree, has_versions);
  bool is_provisional = false;
  if (!version) {
    if (!request.IsById()) return VersionChoice{};
    VersionDraw::Outcome outcome{service->versions.begin()->first};
    if (service->versions.size() > 1)
      outcome = VersionDraw(services, directory, selector, *service, request).Draw();
    version = std::move(outcome.version);
    is_provisional = outcome.is_provisional && has_versions;
  } else if (request.IsById() && !request.served_version) {
    if (service != nullptr && shared_tree.drawn_service == key) {
      const VersionDraw draw(services, directory, selector, *service, request);
      std::string drawn = draw.Draw().version;
      if (drawn != kAnyVersion && draw.GetReachableCount(drawn) > draw.GetReachableCount(*version))
        shared_tree.better_version = std::move(drawn);
    }
    if (service == nullptr) {
      if (request.version || !version->empty())
        return MakeUnknownVersionError(service, request, *version, tree);
    } else if (!service->versions.contains(*version)) {
      if (!service->versions.contains(kAnyVersion))
        return MakeUnknownVersionError(service, request, *version, tree);
      version = kAnyVersion;
    }
  }
  if (*version == kAnyVersion) return VersionChoice{.version = version, .is_bound = true};
  VersionChoice choice{
      .version = version,
      .is_bound = HasAnyReplica(service, *version, request),
      .skips_versions = has_versions && version->empty() && tree.GetVersion().empty()};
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
  if (is_provisional) {
    shared_tree.is_provisional = true;
    shared_tree.drawn_service = key;
  }
  return choice;
}

}  // namespace coflow
