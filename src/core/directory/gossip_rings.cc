#include "core/directory/gossip_rings.h"

#include <algorithm>

namespace coflow {
namespace {

// Distinct for the hosts of one ring. Hosts of different releases must agree on it.
uint32_t GetRingPosition(size_t ring, HostId host) {
  auto value = static_cast<uint32_t>((ring + 1) << 16 | host);
  for (const uint32_t multiplier : {0x9e3779b1U, 0x85ebca77U, 0xc2b2ae3dU}) {
    value *= multiplier;
    value ^= value >> 15;
  }
  return value;
}

// The greatest distance is that from a host to itself.
uint32_t GetRingDistance(size_t ring, HostId from_host, HostId to_host) {
  return GetRingPosition(ring, to_host) - GetRingPosition(ring, from_host) - 1;
}

}  // namespace

void GossipRings::ResetNeighbours() {
  successors_.fill(own_host_);
  predecessors_.fill(own_host_);
}

bool GossipRings::UpdateNeighbours(HostId host) {
  bool has_changed = false;
  for (size_t ring = 0; ring < kRingCount; ++ring) {
    if (GetRingDistance(ring, own_host_, host) <
        GetRingDistance(ring, own_host_, successors_[ring])) {
      successors_[ring] = host;
      has_changed = true;
    }
    if (GetRingDistance(ring, host, own_host_) <
        GetRingDistance(ring, predecessors_[ring], own_host_)) {
      predecessors_[ring] = host;
      has_changed = true;
    }
  }
  return has_changed;
}

bool GossipRings::AddHost(HostId host) {
  const bool was_small = IsSmall();
  return host != own_host_ && hosts_.insert(host).second && (UpdateNeighbours(host) || was_small);
}

bool GossipRings::RemoveHost(HostId host) {
  if (hosts_.erase(host) == 0) return false;
  if (std::ranges::count(successors_, host) + std::ranges::count(predecessors_, host) == 0)
    return IsSmall();
  ResetNeighbours();
  for (const HostId other_host : hosts_) UpdateNeighbours(other_host);
  return true;
}

GossipRings::Neighbours GossipRings::ListSuccessors() const {
  if (IsSmall()) return {hosts_.begin(), hosts_.end()};
  Neighbours hosts = substitutes_;
  hosts.insert(hosts.begin(), successors_.begin(), successors_.end());
  return ListDistinctHosts(hosts);
}

std::vector<HostId> GossipRings::ListFollowingHosts(size_t ring, size_t count) const {
  std::vector<HostId> hosts(std::min(count, hosts_.size()));
  std::partial_sort_copy(
      hosts_.begin(), hosts_.end(), hosts.begin(), hosts.end(), [&](HostId left, HostId right) {
        return GetRingDistance(ring, own_host_, left) < GetRingDistance(ring, own_host_, right);
      });
  return hosts;
}

GossipRings::Neighbours GossipRings::ListDistinctHosts(std::span<const HostId> hosts) const {
  Neighbours neighbours;
  for (const HostId host : hosts) {
    if (host != own_host_ && std::ranges::count(neighbours, host) == 0) neighbours.push_back(host);
  }
  return neighbours;
}

}  // namespace coflow
