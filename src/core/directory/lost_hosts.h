// The hosts that should have a live record, and may only be cut off. Contacting them merges the
// parts of a divided cluster.
#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <vector>

#include "core/services.h"

namespace coflow {

class LostHosts {
 public:
  // Each kind has its own budget, so that many dead joiners do not delay the contact with a seed.
  enum class Kind : uint8_t {
    kStable,  // A listed host or a seed.
    kRecentJoiner,
    kExpired,  // Lost for longer than the lifetime of a tombstone.
  };

  // Replaces the kind of a host that is already lost.
  void Add(HostId host, Kind kind) {
    Erase(host);
    hosts_[static_cast<size_t>(kind)].insert(host);
  }
  void Erase(HostId host) {
    for (auto& hosts : hosts_) hosts.erase(host);
  }
  [[nodiscard]] bool Contains(HostId host) const {
    return std::ranges::any_of(hosts_, [&](const auto& hosts) { return hosts.contains(host); });
  }
  [[nodiscard]] const absl::btree_set<HostId>& GetHosts(Kind kind) const {
    return hosts_[static_cast<size_t>(kind)];
  }
  // Draws the hosts to contact in one second. This host and the `peer_count` other live ones
  // together contact each at a rate that does not grow with their number.
  std::vector<HostId> DrawContacts(NodeServices& services, size_t peer_count) const;

 private:
  std::array<absl::btree_set<HostId>, 3> hosts_;
};

}  // namespace coflow
