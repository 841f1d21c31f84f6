#pragma once

#include "base/payload.h"
#include "coflow/client.h"

namespace coflow {

struct FlowSource::Impl {
  Result<PayloadRef> payload;  // Send reports an error.
  uint64_t checksum = 0;
};

}  // namespace coflow
