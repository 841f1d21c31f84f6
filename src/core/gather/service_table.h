// The services that local clients have registered, and who may call them.
#pragma once

#include <map>

#include "base/requests.h"

namespace coflow {

struct Service {
  RequestHandle handle;  // Of the ServeRequest.
  ServeOptions options;  // With sorted `allowed_uids`.
};

// A service is identified by its owner's uid and its name.
using ServiceName = std::pair<uint32_t, std::string>;
using ServiceNameView = std::pair<uint32_t, std::string_view>;

struct ServiceNameLess {
  using is_transparent = void;  // NOLINT(readability-identifier-naming): std::map requires it.
  bool operator()(ServiceNameView left, ServiceNameView right) const { return left < right; }
};

class ServiceTable {
 public:
  static constexpr size_t kMaxServicesPerUser = 1024;

  explicit ServiceTable(HostId host) : host_(host) {}

  Result<> Register(RequestHandle handle, uint32_t uid, ServeRequest request);
  // Unregisters the service of one request of `client`, or all of its services. Returns the count.
  size_t Unregister(ClientId client, std::optional<uint64_t> request_id);
  // Fails unless the service exists and `caller_uid` may call it.
  Result<Service*> Authorize(ServiceNameView name, uint32_t caller_uid);

 private:
  const HostId host_;
  std::map<ServiceName, Service, ServiceNameLess> services_;
};

}  // namespace coflow
