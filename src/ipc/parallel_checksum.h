#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <stop_token>

#include "base/payload.h"

namespace coflow::ipc {

inline constexpr uint64_t kChecksumBlockBytes = 512 << 10;

// Fills `destination` from `offset` of a mapping. A page that cannot be loaded gives kDataLoss
// instead of SIGBUS.
Result<> CopyFromMapping(Bytes mapping, uint64_t offset, MutableBytes destination);

// Removes a range of a MapFile result, and the pages around it, from the process's resident set. A
// later access loads them again.
void UnmapFilePages(Bytes file_mapping, uint64_t offset, uint64_t size);

// Returns the `buffer.size()` bytes at `offset`, in `buffer` or where they are. Several threads
// call it at once.
using BlockLoader = absl::FunctionRef<Result<Bytes>(uint64_t offset, MutableBytes buffer)>;

// ComputeChecksum of `size` bytes. Reading them, or touching their pages, costs several times more
// than hashing. So threads load blocks in parallel, and each hashes its block, in order, while it
// is in its cache.
Result<uint64_t> ComputeChecksumInParallel(uint64_t size, BlockLoader load_block);

// Gets each block that is hashed. Several threads call it at once.
using BlockVisitor = std::function<void(uint64_t offset, Bytes block)>;

// ComputeChecksum of a mapping whose pages may be absent, which it also copies to `copy` unless
// that is empty. A page that cannot be loaded gives kDataLoss instead of SIGBUS. Fails with
// kUnavailable after a stop request.
Result<uint64_t> ComputeMappingChecksum(Bytes mapping, MutableBytes copy,
                                        const std::stop_token& stop,
                                        const BlockVisitor& visit_block = nullptr);

}  // namespace coflow::ipc
