// The order in which hosts are candidates for an owner's witness set.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/options.h"

namespace coflow {

// The hosts after `owner` by id, cyclically, have increasing distances.
inline size_t GetRingDistance(HostId owner, HostId host) {
  return static_cast<HostId>(host - owner);
}

// The number of ids. A removed owner can have a higher one than every member.
inline size_t GetRingSize(const Membership& membership, HostId owner) {
  return std::max(membership.link_mbps.size(), size_t{owner} + 1);
}

// Calls `visit` for the other members in that order, from `offset` ids after `owner`, until it
// returns false. Returns the offset of that host, or GetRingSize.
template <typename Visitor>
size_t VisitRing(const Membership& membership, HostId owner, size_t offset, Visitor visit) {
  const size_t id_count = GetRingSize(membership, owner);
  for (; offset < id_count; ++offset) {
    const auto host = static_cast<HostId>((owner + offset) % id_count);
    if (membership.Contains(host) && !visit(host)) break;
  }
  return offset;
}

// The first `max_count` other members for which `predicate` holds.
inline std::vector<HostId> ListNearestHosts(const Membership& membership, HostId owner,
                                            size_t max_count,
                                            absl::FunctionRef<bool(HostId)> predicate) {
  std::vector<HostId> hosts;
  VisitRing(membership, owner, 1, [&](HostId host) {
    if (predicate(host)) hosts.push_back(host);
    return hosts.size() < max_count;
  });
  return hosts;
}

}  // namespace coflow
