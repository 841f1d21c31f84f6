#pragma once

#include "base/payload.h"

namespace coflow {

// A hash of a service's owner and name.
using ServiceKey = uint64_t;

inline ServiceKey ComputeServiceKey(uint32_t owner_uid, std::string_view name,
                                    std::string_view version = {}) {
  return ComputeChecksum(std::as_bytes(std::span(name))) + owner_uid +
         (version.empty() ? 0 : ComputeChecksum(std::as_bytes(std::span(version))));
}

}  // namespace coflow
