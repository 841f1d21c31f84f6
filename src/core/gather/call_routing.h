// Chooses which of this host's queues for a service name gets a call, and checks who may call it.
//
// No other code decides that, so a lead with an outdated directory gets an error and never the
// reply of another shard or version.
#pragma once

#include <list>

#include "core/gather/service.h"

namespace coflow {

struct CallAddress {
  uint32_t caller_uid = 0;
  std::string_view version;  // Registrations of kAnyVersion match every one.
  std::optional<uint64_t> shard_id;
  // A call by host may also go to a registration that has no shard ids.
  bool is_by_host = false;
  // `shard_id` is that of the gather's parent, so the call may also go to the host's only shard.
  bool is_id_inherited = false;
  bool is_version_open = false;  // The tree has a version, and has not bound the service.
  // What `version` is to a lead that has not named it.
  RegistrationKind registration = RegistrationKind::kUnversioned;
  // The host has chosen `version`, but could also answer without one, as other hosts may have to.
  bool has_unversioned_match = false;
};

struct CallRoute {
  Service* service = nullptr;
  std::optional<uint64_t> shard_id;  // If the service has declared it.
  // These two hold for the call from now on, in whichever queue it waits.
  std::string_view version;
  RegistrationKind registration = RegistrationKind::kUnversioned;
  VersionFinality finality = VersionFinality::kFinal;
};

// `body` must hold the whole payload, which starts with the shard ids of a gather by host.
// If the lead leaves it open, the call needs its tree's version unless none of `services` has a
// version. The result refers to `body`.
CallAddress ReadCallAddress(const std::list<Service>& services, const RequestBody& body,
                            const CallTarget& target);
// Of the `services` that match `address`, returns the one with the fewest calls for each worker.
// `services` must not be empty, and `host` is for the error.
Result<CallRoute> RouteCall(std::list<Service>& services, const CallAddress& address, HostId host);
// Fails unless `service` has workers and `caller_uid` may call it.
Result<> AuthorizeCall(const Service& service, uint32_t caller_uid, HostId host);

}  // namespace coflow
