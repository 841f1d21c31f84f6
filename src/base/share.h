#pragma once

#include <cstdint>

namespace coflow {

// In [0, 1).
constexpr double ConvertHashToShare(uint64_t hash) {
  return static_cast<double>(hash >> 11) * 0x1p-53;
}

}  // namespace coflow
