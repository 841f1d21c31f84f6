// Unlinked files in $TMPDIR or /var/tmp, or else in memory, each with the bytes of many flows. A
// file's space is freed with its last descriptor or mapping, in any process.
#pragma once

#include "ipc/file_payload.h"

namespace coflow::ipc {

struct SpoolRange {
  // `relative_offset` counts from `offset`. Thread-safe.
  [[nodiscard]] Result<> WriteBytes(uint64_t relative_offset, Bytes bytes) const;

  SourceFileRef file;
  uint64_t file_size = 0;
  uint64_t offset = 0;  // Page-aligned.
};

// Allocates `size` (nonzero) bytes. Fails unless the file system then still has twice as much free
// space as this process's spool files take, because it may also hold the node's data directory.
Result<SpoolRange> AllocateSpoolRange(uint64_t size);

}  // namespace coflow::ipc
