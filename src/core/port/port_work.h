#pragma once

#include "core/peer/transmitter.h"

namespace coflow {

// The load that some datagrams put on a port. A link or a path is limited by their bytes, and a CPU
// mostly by their number.
struct PortWork {
  uint64_t wire_bytes = 0;
  uint64_t datagram_count = 0;

  bool operator==(const PortWork&) const = default;
  [[nodiscard]] bool Covers(PortWork other) const {
    return wire_bytes >= other.wire_bytes && datagram_count >= other.datagram_count;
  }
  PortWork operator+(PortWork other) const {
    return {wire_bytes + other.wire_bytes, datagram_count + other.datagram_count};
  }
  PortWork operator-(PortWork other) const {
    return {wire_bytes - other.wire_bytes, datagram_count - other.datagram_count};
  }
  PortWork operator*(uint64_t factor) const {
    return {wire_bytes * factor, datagram_count * factor};
  }
  PortWork& operator+=(PortWork other) { return *this = *this + other; }
  PortWork& operator-=(PortWork other) { return *this = *this - other; }
};

// The work of `size` bytes of one flow, in full datagrams.
inline PortWork ComputePayloadWork(const NodeServices& services, uint64_t size) {
  const size_t capacity = GetDataCapacity(services.GetMaxPlaintextSize(), 0, 0);
  return {GetWireBytes(services.GetMaxPlaintextSize(), size), (size + capacity - 1) / capacity};
}

// The inverse, for any sum of such work.
inline uint64_t ComputePayloadSize(const NodeServices& services, PortWork work) {
  return work.wire_bytes - work.datagram_count * (ComputePayloadWork(services, 1).wire_bytes - 1);
}

}  // namespace coflow
