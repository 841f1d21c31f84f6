// A mapped file can change after its verification, so each later read checks the blocks it touches.
#pragma once

#include <stop_token>

#include "base/payload.h"

namespace coflow::ipc {

// Returns ComputeChecksum of `mapping`, and makes `mapping` own the checksums of its blocks.
Result<uint64_t> AttachBlockChecksums(PayloadRef& mapping, const std::stop_token& stop);

// CopyFromMapping. If `owner` is a result of AttachBlockChecksums, a block that has changed since
// gives kDataLoss. `bytes` can be any part of that mapping.
Result<> CopyVerifiedBytes(Bytes bytes, const std::shared_ptr<const void>& owner, uint64_t offset,
                           MutableBytes destination);

}  // namespace coflow::ipc
