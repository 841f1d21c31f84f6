// The switch queues that datagrams use. A higher queue is served first. Queues 6 and 7 are left to
// the network's own routing protocols.
#pragma once

#include <array>
#include <cstdint>

namespace coflow {

inline constexpr uint8_t kControlQueue = 5;  // Datagrams without the payload of a flow.
inline constexpr uint8_t kQueryQueue = 3;    // Coflows with a timeout of up to kBulkTimeout.
inline constexpr uint8_t kBulkQueue = 2;
inline constexpr uint8_t kDemotedQueue = 1;  // All payload of a demoted coflow.
inline constexpr std::array kUsedQueues{kDemotedQueue, kBulkQueue, kQueryQueue, kControlQueue};

// The source ports of a host. Index 0 is the port on which it receives.
inline constexpr uint8_t kSourcePortCount = 8;

}  // namespace coflow
