// Keys of coflows and of log groups. Jobs choose the hashed values, and equal keys would give one
// user another's coflow, so the hash is cryptographic.
#pragma once

#include "base/spec.h"

namespace coflow {

// The first 8 bytes of the 16-byte BLAKE2b of `fields`.
uint64_t HashFields(std::span<const uint64_t> fields);

inline CoflowKey ComputeKey(const CoflowSpec& spec) { return HashFields(ListFields(spec)); }

}  // namespace coflow
