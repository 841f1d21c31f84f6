// The order in which the other hosts are candidates for one host's voters and copies.
//
// Every id has a fixed pseudo-random position on one ring, and a host's order starts after its own
// position. So hosts with consecutive ids, or with any regular pattern of ids, are as unrelated as
// random ones. Each host is equally often among the first n candidates. Neither labels nor the
// addition or removal of a host change the relative order of the others.
#pragma once

#include <span>

#include "base/options.h"

namespace coflow {

// A permutation of the ids. Hosts of different releases must agree on it, so it never changes.
constexpr uint16_t GetHashPosition(HostId host) {
  uint32_t value = (host + 0x9e37U) & 0xffff;
  for (const uint32_t multiplier : {0x2993U, 0xe877U, 0x0235U}) {
    value ^= value >> 7;
    value = (value * multiplier) & 0xffff;
  }
  return static_cast<uint16_t>(value ^ (value >> 10));
}

// Increases along the order of `owner`, and is 0 only for `owner` itself.
constexpr size_t GetHashDistance(HostId owner, HostId host) {
  return static_cast<uint16_t>(GetHashPosition(host) - GetHashPosition(owner));
}

// A view of `membership`, which must outlive it. Construction is one binary search.
class HashOrder {
 public:
  // `owner` need not be a member.
  HashOrder(const Membership& membership, HostId owner);

  // The offset after the last candidate. Offsets also count ids that are not members, and mean
  // nothing in another membership.
  [[nodiscard]] size_t GetEndOffset() const { return ring_.size(); }

  // Calls `visit` for each member from `offset` on, until it returns false. Returns the offset of
  // that host, or GetEndOffset. The owner has offset 0, so 1 visits the other members.
  template <typename Visitor>
  size_t VisitHosts(size_t offset, Visitor visit) const {
    for (; offset < ring_.size(); ++offset) {
      const HostId host = ring_[(owner_index_ + offset) & (ring_.size() - 1)];
      if (membership_.Contains(host) && !visit(host)) break;
    }
    return offset;
  }

 private:
  const Membership& membership_;
  std::span<const HostId> ring_;  // The ids below a power of two, by position.
  size_t owner_index_;
};

}  // namespace coflow
