// Payloads that cross the client socket by reference.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/payload.h"
#include "ipc/file_payload.h"

namespace coflow::ipc {

// A larger flow travels as a descriptor. See journal/client-transport.md.
inline constexpr size_t kMaxInlineBytes = 1 << 20;

// `bytes` must not change while `owner` lives. `fills_owner` says that it has little other memory.
PayloadRef BorrowBytes(Bytes bytes, std::shared_ptr<const void> owner, bool fills_owner = false);

// Maps the first `size` (nonzero) bytes of `file`. Accessing them raises SIGBUS if the file
// has shrunk or its device fails; ComputeMappingChecksum does not.
Result<PayloadRef> MapFile(int file, uint64_t size, std::shared_ptr<const void> owner = nullptr);

// Creates a sealed memfd; `fill` writes its `size` bytes through the descriptor.
Result<PayloadRef> CreateSharedMemory(uint64_t size, absl::FunctionRef<Result<>(int)> fill);

// Makes a payload of `size` bytes from `offset` of a descriptor that user `uid` passed. It must be
// a readable regular file that is long enough. A sealed memfd is mapped and closed. The payload
// holds `owner`. This never waits for the file's device.
Result<PayloadRef> AdoptDescriptor(Descriptor file, uint64_t offset, uint64_t size, uid_t uid,
                                   std::shared_ptr<const void> owner);

// Null if the bytes are not available, or would take the heap margin; see ReserveHeap.
std::shared_ptr<MemoryPayload> TryAllocatePayload(size_t size);

}  // namespace coflow::ipc
