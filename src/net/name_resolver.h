// Resolves the peers' host names in the background, so that a silent resolver delays neither a
// start nor a stop. A name is looked up again only when its host stops responding: periodic
// look-ups of every name on every host would swamp the resolver of a large cluster.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "net/address.h"

namespace coflow {

class NameResolver {
 public:
  // Starts to look up every name in `family`. `log_warning` runs on another thread, and never after
  // the destructor.
  NameResolver(const std::map<HostId, Endpoint>& names, int family,
               std::function<void(std::string_view)> log_warning, bool finds_all_addresses = false);
  NameResolver(const NameResolver&) = delete;
  NameResolver& operator=(const NameResolver&) = delete;
  // Does not wait: getaddrinfo cannot be cancelled, so running look-ups finish on their own.
  ~NameResolver();

  // Starts to look up `name`, which replaces any earlier one of `host`. Absent: `host` has none.
  void SetName(HostId host, const std::optional<Endpoint>& name);
  // Looks up the name of `host` again, unless it has none or was looked up in the last seconds.
  void Refresh(HostId host);
  // Returns false if a look-up still runs after `timeout`.
  bool WaitUntilIdle(Duration timeout);
  // The successful look-ups since the last call.
  std::map<HostId, SocketAddress> TakeAddresses();
  // The same with all addresses of each name, if the resolver `finds_all_addresses`.
  std::map<HostId, std::vector<SocketAddress>> TakeAddressLists();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace coflow
