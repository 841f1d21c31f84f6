#pragma once

#include "base/payload.h"
#include "coflow/gather.h"

namespace coflow {

// Converts between the public and the internal form of shared bytes, without a copy.
struct BufferConverter {
  // `payload` must be resident.
  static Buffer MakeBuffer(PayloadRef payload);
  // Never null.
  static PayloadRef GetPayload(const Buffer& buffer);
};

}  // namespace coflow
