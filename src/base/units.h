// Constants of the wire that the protocol, the links and the simulator share.
#pragma once

#include <cstddef>

#include "coflow/types.h"

namespace coflow {

inline constexpr Time kNever = Time::max();

// Ethernet (38, with preamble and gap), IPv4 (20) and UDP (8).
inline constexpr size_t kFramingBytes = 66;
// The authenticated envelope that the link puts around the core's plaintext: header and tag.
inline constexpr size_t kEnvelopeBytes = 33;
// IPv4 and UDP, which count against the MTU.
inline constexpr size_t kIpUdpBytes = 28;

// A datagram's DSCP is its queue times 8 (class selector). Queue 7 is served first.
inline constexpr int kQueueCount = 8;

constexpr Duration ComputeWireTime(uint64_t wire_bytes, double link_mbps) {
  return Duration(static_cast<int64_t>(static_cast<double>(wire_bytes) * 8000.0 / link_mbps));
}

}  // namespace coflow
