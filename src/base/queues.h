// The switch queues that datagrams use. A higher queue is served first. Queues 6 and 7 are left to
// the network's own routing protocols.
#pragma once

#include <cstdint>

namespace coflow {

inline constexpr uint8_t kControlQueue = 5;    // Datagrams without the payload of a flow.
inline constexpr uint8_t kProtectedQueue = 4;  // The slice by which bulk is behind schedule.
inline constexpr uint8_t kQueryQueue = 3;      // Coflows with a timeout of up to kBulkTimeout.
inline constexpr uint8_t kBulkQueue = 2;
inline constexpr uint8_t kDemotedQueue = 1;  // All payload of a demoted coflow.

}  // namespace coflow
