// Payloads that are byte ranges of an open file.
#pragma once

#include <sys/types.h>

#include "base/payload.h"
#include "ipc/descriptor.h"

namespace coflow::ipc {

struct FileStatus {
  uint64_t device = 0;
  uint64_t inode = 0;
  uint64_t size = 0;
  uint64_t allocated_size = 0;
  Duration modification_time{};
  bool is_unlinked = false;
};

enum class StatusSource : uint8_t {
  kFileSystem,   // Current, but a network or FUSE file system can block the call.
  kKernelCache,  // As of the last call with kFileSystem by any process. Safe on an event loop.
};

// Fails with kInvalidArgument unless `file` is a regular file.
Result<FileStatus> GetFileStatus(int file, StatusSource source = StatusSource::kFileSystem);

// An open file that payloads share. It is closed in the background.
struct SourceFile {
  Descriptor descriptor;
  uint64_t device = 0;
  bool is_on_disk = true;             // False for shared memory.
  std::shared_ptr<const void> owner;  // Held while any payload refers to the file.
};
using SourceFileRef = std::shared_ptr<const SourceFile>;

SourceFileRef MakeSourceFile(SourceFile file);
// The same, but if this process already has the file with `status` open for user `uid`, it returns
// that one and closes `file`. So any number of ranges of a file occupy one descriptor.
SourceFileRef ShareSourceFile(SourceFile file, const FileStatus& status, uid_t uid);

// `size` bytes of `file` from `offset`. They are read with pread, so a truncation or an I/O error
// is an error and not a signal.
PayloadRef MakeFilePayload(SourceFileRef file, uint64_t offset, uint64_t size);

// Fills `destination` from `offset`, or fails with kDataLoss. The file should have at least
// `expected_size` bytes, which the error for a shorter one states.
Result<> ReadFileRange(int file, uint64_t offset, MutableBytes destination, uint64_t expected_size);

tl::unexpected<Error> MakeTruncationError(uint64_t expected_size, uint64_t actual_size);

}  // namespace coflow::ipc
