// A read of a payload that the core requests and its driver performs, possibly on another thread.
#pragma once

#include <functional>

#include "base/payload.h"

namespace coflow {

struct PayloadRead {
  // Fills `bytes`. It can block for as long as the payload's device does.
  void Execute() {
    const auto buffer = MemoryPayload::Allocate(size);
    bytes =
        payload->Read(offset, buffer->GetMutableBytes()).map([&] { return PayloadRef(buffer); });
  }
  // The driver calls this after Execute, on the core's thread.
  void Complete() {
    is_complete = true;
    if (on_completion) on_completion();
  }

  PayloadRef payload;
  uint64_t offset = 0;
  size_t size = 0;
  // Must only take note, for example by setting a timer: it can run within the request, or between
  // two calls of the Node. A requester that no longer needs the result sets it to null.
  std::function<void()> on_completion;

  bool is_complete = false;
  Result<PayloadRef> bytes;  // A resident payload, or the source's error. Valid once `is_complete`.
};

}  // namespace coflow
