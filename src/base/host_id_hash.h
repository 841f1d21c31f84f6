#pragma once

#include <cstddef>

#include "coflow/types.h"

namespace coflow {

// For an Abseil table that has an entry for most hosts. Consecutive ids get different first slots,
// so the one slot that the table's `prefetch` loads is usually the entry. Abseil takes the slot
// from the bits above the lowest seven, and compares those seven to skip other entries.
struct HostIdHash {
  size_t operator()(HostId host) const { return size_t{host} << 7 | host % 127; }
};

}  // namespace coflow
