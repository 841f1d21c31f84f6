// Payloads that cross the client socket by reference.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/payload.h"
#include "ipc/descriptor.h"

namespace coflow::ipc {

// A larger flow travels as a descriptor. See journal/client-transport.md.
inline constexpr size_t kMaxInlineBytes = 1 << 20;

// `bytes` must not change while `owner` lives.
PayloadRef BorrowBytes(Bytes bytes, std::shared_ptr<const void> owner);

// The first `size` bytes of `file`. They are read with pread, so a truncation is an error and not a
// signal. The payload holds `owner`.
PayloadRef WrapFile(Descriptor file, uint64_t size, bool is_on_disk,
                    std::shared_ptr<const void> owner = nullptr);

// Maps the first `size` (nonzero) bytes of `file`, which must never shrink.
Result<PayloadRef> MapFile(int file, uint64_t size, std::shared_ptr<const void> owner = nullptr);

// Creates a sealed memfd; `fill` writes its `size` bytes through the descriptor.
Result<PayloadRef> CreateSharedMemory(uint64_t size, absl::FunctionRef<Result<>(int)> fill);

// Checks a descriptor from an untrusted process: it must be a readable regular file of at least
// `size` bytes. A sealed memfd is mapped and closed. The payload holds `owner`.
Result<PayloadRef> AdoptDescriptor(Descriptor file, uint64_t size,
                                   std::shared_ptr<const void> owner);

// Fails with kInvalidArgument unless `file` is a regular file.
Result<uint64_t> GetRegularFileSize(int file);

}  // namespace coflow::ipc
