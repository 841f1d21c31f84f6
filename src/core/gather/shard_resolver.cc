#include "core/gather/shard_resolver.h"

#include "base/error.h"
#include "core/gather/version_chooser.h"

namespace coflow {
namespace {

// A sample of the replicas keeps this many that are not preferred, for the loss of the own zone.
constexpr size_t kFallbackReplicaCount = 2;

bool IsPreferred(const GatherRequest& request, HostId host) {
  return std::ranges::binary_search(request.preferred_hosts, host);
}

}  // namespace

Result<GatherVersion> ShardResolver::Resolve(GatherRequest& request,
                                             std::shared_ptr<SharedTree> tree) {
  if (request.version &&
      (request.version->empty() || *request.version != tree->uses.GetVersion())) {
    tree = std::make_shared<SharedTree>(SharedTree{TreeVersion(*request.version)});
    if (request.version->empty() || request.parent_call_id != 0) tree->uses.ForbidChoice();
  }
  const uint32_t owner_uid = request.service_owner_uid.value_or(0);
  // A root by host asks for the version that it names, or for none.
  const ServiceEntry* service = request.IsById() || request.parent_call_id != 0
                                    ? directory_.FindService(owner_uid, request.service)
                                    : nullptr;
  const ServiceKey key = ComputeServiceKey(owner_uid, request.service);
  Result<VersionChoice> choice =
      ChooseVersion(services_, directory_, selector_, service, key, request, *tree);
  if (!choice && choice.error().code == ErrorCode::kNotFound) {
    const bool is_unversioned = tree->uses.GetBinding(key) == VersionBinding::kUnversioned;
    const std::string version =
        request.version.value_or(is_unversioned ? "" : tree->uses.GetVersion());
    return tl::unexpected(directory_.ExplainAbsence(std::move(choice.error()),
                                                    {owner_uid, request.service, version}));
  }
  if (!choice) return tl::unexpected(std::move(choice.error()));
  request.served_version = choice->version;
  if (request.IsById()) {
    ListReplicas(service, request);
  } else {
    request.version = choice->version == "" ? std::nullopt : choice->version;
  }
  return GatherVersion(request, key, *choice, std::move(tree));
}

ReplicaList ShardResolver::FindReplicas(const GatherRequest& request, size_t shard_index) {
  const ServiceEntry* service =
      directory_.FindService(request.service_owner_uid.value_or(0), request.service);
  return VersionReplicas(services_.published_hosts, service, request.served_version.value_or(""))
      .FindHosts(request.shard_ids[shard_index]);
}

void ShardResolver::ListReplicas(const ServiceEntry* service, GatherRequest& request) {
  const VersionReplicas replicas(services_.published_hosts, service,
                                 request.served_version.value_or(""));
  std::ranges::sort(request.preferred_hosts);
  request.shards.reserve(request.shard_ids.size());
  for (const uint64_t id : request.shard_ids) {
    ReplicaList hosts = replicas.FindHosts(id);
    if (hosts.empty()) {
      request.shards.emplace_back(1, services_.options.host);
    } else if (hosts.size() > kMaxReplicaCount) {
      request.shards.push_back(SampleReplicas(hosts, request));
    } else {
      request.shards.push_back(std::move(hosts));
    }
  }
  const bool has_zone = directory_.IsInOwnZone(services_.options.host);
  if (!has_zone && request.preferred_hosts.empty()) return;
  request.preferences.reserve(request.shards.size());
  for (const ReplicaList& hosts : request.shards) {
    ReplicaPreference& preference = request.preferences.emplace_back();
    for (size_t index = 0; hosts.size() > 1 && index < hosts.size(); ++index) {
      if (IsPreferred(request, hosts[index])) preference.given_replicas |= 1 << index;
      if (has_zone && directory_.IsInOwnZone(hosts[index])) preference.zone_replicas |= 1 << index;
    }
  }
}

ReplicaList ShardResolver::SampleReplicas(std::span<const HostId> hosts,
                                          const GatherRequest& request) {
  enum class Tier : uint8_t { kGiven, kOwnZone, kOther, kSilent };
  std::vector<std::pair<Tier, HostId>> ranked;
  ranked.reserve(hosts.size());
  for (const HostId host : hosts) {
    ranked.emplace_back(!selector_.CheckReachable(host) ? Tier::kSilent
                        : IsPreferred(request, host)    ? Tier::kGiven
                        : directory_.IsInOwnZone(host)  ? Tier::kOwnZone
                                                        : Tier::kOther,
                        host);
  }
  std::ranges::shuffle(ranked, services_.random);
  std::ranges::stable_sort(ranked, {}, &std::pair<Tier, HostId>::first);
  const size_t other_count =
      std::ranges::count(ranked, Tier::kOther, &std::pair<Tier, HostId>::first);
  const size_t max_preferred_count =
      kMaxReplicaCount - std::min(other_count, kFallbackReplicaCount);
  ReplicaList replicas;
  for (const auto& [tier, host] : ranked) {
    if (replicas.size() < (tier < Tier::kOther ? max_preferred_count : kMaxReplicaCount))
      replicas.push_back(host);
  }
  return replicas;
}

Error ShardResolver::ExplainFailure(const GatherRequest& request, size_t shard_index, Error error) {
  if (!request.IsById()) return error;
  // A refusal by a listed replica shows only that the directory is outdated.
  if (!FindReplicas(request, shard_index).empty()) {
    if (error.code != ErrorCode::kNotFound) return error;
    return {ErrorCode::kUnavailable, error.message + ", but the directory still lists a replica"};
  }
  const std::string version = request.served_version.value_or("");
  const uint32_t owner_uid = request.service_owner_uid.value_or(0);
  const uint64_t shard_id = request.shard_ids[shard_index];
  Error not_found{
      ErrorCode::kNotFound,
      fmt::format("no host serves shard {} of service {:?}{} for uid {}", shard_id, request.service,
                  version.empty() ? "" : fmt::format(" version {:?}", version), owner_uid)};
  const ServiceEntry* service = directory_.FindService(owner_uid, request.service);
  if (!request.version && service != nullptr && !service->versions.contains(version) &&
      std::ranges::any_of(service->versions, [&](const auto& entry) {
        return entry.second.replicas.contains(shard_id);
      })) {
    if (version == kAnyVersion && !service->HasWeight()) {
      return MakeError(ErrorCode::kUnavailable,
                       "only versions of weight 0 have shard {} of service {:?}, and a host that "
                       "is silent or has restarted may serve another",
                       shard_id, request.service)
          .value();
    }
    return MakeError(ErrorCode::kUnavailable,
                     "the versions of service {:?} have changed since the gather chose {:?}, and "
                     "only another has shard {}",
                     request.service, version, shard_id)
        .value();
  }
  // The caller would have taken another version.
  if (!request.version && request.tree_version.GetVersion().empty() && service != nullptr &&
      std::ranges::any_of(service->versions, [&](const auto& entry) {
        return entry.second.weight_sum > 0 && entry.second.replicas.contains(shard_id);
      })) {
    return MakeError(
               ErrorCode::kUnavailable,
               "the gather has chosen version {:?} of service {:?}, and only another has shard {}",
               version, request.service, shard_id)
        .value();
  }
  // A gather that has found no replica at all has chosen no version.
  const bool has_version = request.version || service != nullptr;
  return directory_.ExplainAbsence(
      std::move(not_found),
      {owner_uid, request.service,
       has_version ? std::optional<std::string_view>(version) : std::nullopt, shard_id});
}

}  // namespace coflow
