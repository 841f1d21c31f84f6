#include "core/gather/call_routing.h"

#include "base/error.h"
#include "base/request_prefix.h"

namespace coflow {
namespace {

// From the worst to the best.
enum class Match : uint8_t { kNone, kOnlyShard, kAnyShard, kDeclaredShard };

Match MatchService(const Service& service, const CallAddress& address) {
  const ServeOptions& options = service.declaration.options;
  if (options.version != address.version && options.version != kAnyVersion) return Match::kNone;
  if (!service.declaration.has_shard_ids)
    return address.is_by_host ? Match::kAnyShard : Match::kNone;
  if (address.shard_id && std::ranges::binary_search(options.shard_ids, *address.shard_id))
    return Match::kDeclaredShard;
  const bool names_shard = address.shard_id && !address.is_id_inherited;
  return names_shard || options.shard_ids.empty() ? Match::kNone : Match::kOnlyShard;
}

// Orders the services that match equally well: a healthy one first, and then the least loaded.
std::pair<bool, double> GetLoad(const Service& service) {
  return {service.health.IsStalled() || service.health.IsFaulty(),
          (0.5 + service.pool.GetDeliveryCount() + service.queue.GetSize()) /
              service.pool.GetWorkerCount()};
}

// The one shard that `services` have, for a call by host that names none.
Result<uint64_t> FindOnlyShardId(const std::list<Service>& services, const CallAddress& address,
                                 HostId host) {
  std::optional<uint64_t> only_id;
  for (const Service& service : services) {
    if (MatchService(service, address) != Match::kOnlyShard) continue;
    const std::vector<uint64_t>& ids = service.declaration.options.shard_ids;
    if (ids.size() > 1 || only_id.value_or(ids.front()) != ids.front()) {
      return MakeError(ErrorCode::kNotFound,
                       "host {} serves several shards of {:?}, and the gather has no shard_ids",
                       host, service.declaration.service);
    }
    only_id = ids.front();
  }
  return only_id.value_or(0);
}

auto MakeUnservedError(const Service& service, const CallAddress& address, HostId host) {
  return MakeError(
      ErrorCode::kNotFound, "uid {} does not serve {}{:?} {} on host {}", service.owner_uid,
      address.shard_id ? fmt::format("shard {} of ", *address.shard_id) : "",
      service.declaration.service,
      address.version.empty() ? "without a version" : fmt::format("version {:?}", address.version),
      host);
}

}  // namespace

CallAddress ReadCallAddress(const std::list<Service>& services, const RequestBody& body,
                            const CallTarget& target) {
  if (body.addressing == Addressing::kById) return {body.caller_uid, body.version, target.shard_id};
  CallAddress address{.caller_uid = body.caller_uid, .version = body.version, .is_by_host = true};
  Bytes payload = body.payload;
  if (const Result<RequestHeader> header = DecodeRequestHeader(payload, target.shard_index)) {
    address.shard_id = header->shard_id;
    address.is_id_inherited = header->is_id_inherited;
  }
  if (body.addressing != Addressing::kByHost) return address;
  const bool has_versions = std::ranges::any_of(services, [](const Service& service) {
    return IsNamedVersion(service.declaration.options.version);
  });
  if (!body.tree_version || body.tree_version->GetVersion().empty()) {
    if (has_versions) address.registration = RegistrationKind::kUnversionedBesideVersions;
    return address;
  }
  const VersionBinding binding = body.tree_version->GetBinding(
      ComputeServiceKey(body.service_owner_uid, AsText(body.service)));
  address.is_version_open = binding == VersionBinding::kNone;
  if (address.is_version_open && has_versions) {
    const bool has_unversioned_match = std::ranges::any_of(services, [&](const Service& service) {
      return MatchService(service, address) != Match::kNone;
    });
    if (has_unversioned_match && body.forbids_partial_version) return address;
    address.has_unversioned_match = has_unversioned_match;
  }
  if (address.is_version_open ? has_versions : binding == VersionBinding::kVersioned) {
    address.version = body.tree_version->GetVersion();
    address.registration = RegistrationKind::kVersioned;
  } else if (has_versions) {
    address.registration = RegistrationKind::kUnversionedBesideVersions;
  }
  return address;
}

Result<CallRoute> RouteCall(std::list<Service>& services, const CallAddress& address, HostId host) {
  Service* best = nullptr;
  Match best_match = Match::kNone;
  Result<> refusal;
  for (Service& service : services) {
    const Match match = MatchService(service, address);
    if (match == Match::kNone || match < best_match) continue;
    if (auto allowed = AuthorizeCall(service, address.caller_uid, host); !allowed) {
      refusal = std::move(allowed);
    } else if (match > best_match || GetLoad(service) < GetLoad(*best)) {
      best = &service;
      best_match = match;
    }
  }
  if (best == nullptr && !refusal) return tl::unexpected(refusal.error());
  if (best == nullptr) return MakeUnservedError(services.front(), address, host);
  CallRoute route{
      .service = best, .version = address.version, .registration = address.registration};
  if (best->declaration.options.version == kAnyVersion && address.is_version_open) {
    route.version = kAnyVersion;
    route.registration = RegistrationKind::kAny;
  } else if (best->declaration.options.version == kAnyVersion && address.version.empty()) {
    route.registration = RegistrationKind::kUnversioned;
  } else if (address.has_unversioned_match) {
    route.finality = VersionFinality::kPartial;
  }
  if (best_match == Match::kDeclaredShard) route.shard_id = address.shard_id;
  if (best_match != Match::kOnlyShard) return route;
  return FindOnlyShardId(services, address, host).map([&](uint64_t id) {
    route.shard_id = id;
    return route;
  });
}

Result<> AuthorizeCall(const Service& service, uint32_t caller_uid, HostId host) {
  const std::string& name = service.declaration.service;
  const AccessList* list = service.pool.FindAccessList();
  if (list == nullptr) {
    return MakeError(ErrorCode::kUnavailable, "service {:?} of uid {} is stopping on host {}", name,
                     service.owner_uid, host);
  }
  if (caller_uid == 0 || caller_uid == service.owner_uid) return {};
  if (const AccessList* awaited = service.pool.FindAwaitedAccessList();
      awaited != nullptr && awaited->Allows(caller_uid) != list->Allows(caller_uid)) {
    return MakeError(ErrorCode::kUnavailable,
                     "the process that decides whether uid {} may call service {:?} of uid {} on "
                     "host {} has not reconnected",
                     caller_uid, name, service.owner_uid, host);
  }
  if (list->Allows(caller_uid)) return {};
  return MakeError(ErrorCode::kPermissionDenied,
                   "uid {} may not call service {:?} of uid {} on host {}", caller_uid, name,
                   service.owner_uid, host);
}

}  // namespace coflow
