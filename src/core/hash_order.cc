#include "core/hash_order.h"

#include <algorithm>
#include <array>
#include <bit>

namespace coflow {
namespace {

constexpr size_t kHostIdBitCount = 16;

// Element n has the ids below 2 to the power of n, by position.
using HashRings = std::array<std::vector<HostId>, kHostIdBitCount + 1>;

HashRings BuildHashRings() {
  HashRings rings;
  rings.back().resize(size_t{1} << kHostIdBitCount);
  for (size_t id = 0; id < rings.back().size(); ++id) {
    rings.back()[GetHashPosition(static_cast<HostId>(id))] = static_cast<HostId>(id);
  }
  for (size_t bit_count = kHostIdBitCount; bit_count-- > 0;) {
    rings[bit_count].reserve(size_t{1} << bit_count);
    std::ranges::copy_if(rings[bit_count + 1], std::back_inserter(rings[bit_count]),
                         [bit_count](HostId id) { return id >> bit_count == 0; });
  }
  return rings;
}

std::span<const HostId> GetHashRing(size_t id_count) {
  // Never destroyed, because an embedded node can run while its process exits.
  static const HashRings& rings = *new HashRings(BuildHashRings());
  return rings[std::bit_width(id_count - 1)];
}

}  // namespace

HashOrder::HashOrder(const Membership& membership, HostId owner)
    : membership_(membership),
      ring_(GetHashRing(std::max(membership.link_mbps.size(), size_t{owner} + 1))),
      owner_index_(std::ranges::lower_bound(ring_, GetHashPosition(owner), {}, GetHashPosition) -
                   ring_.begin()) {}

}  // namespace coflow
