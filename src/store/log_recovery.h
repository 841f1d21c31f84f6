#pragma once

#include "store/log_index.h"
#include "store/segment_pool.h"

namespace coflow {

// The end of a commit. Unlike the last sequence that a recovery finds, it never decreases.
struct CommitPosition {
  uint64_t segment_index = 0;
  uint64_t offset = 0;
  uint64_t salt = 0;  // Of the segment.

  bool operator==(const CommitPosition&) const = default;
};

struct RecoveredLog {
  LogIndex index;
  WritableSegment active_segment;
  LogSequence last_sequence = 0;
  uint64_t last_frame_number = 0;
  std::optional<uint64_t> last_frame_offset;  // Of the active segment's last frame with entries.
  std::optional<std::string> warning;         // See DiskStore::GetRecoveryWarning.
  LogOrigin origin;
};

// Rebuilds the index from `files`, or creates an empty log. Everything returned is durable, and
// unused segments are removed. A corrupt log is left unmodified. Blocking.
Result<RecoveredLog> RecoverLog(const std::shared_ptr<FileSystem>& file_system,
                                const std::vector<FileInfo>& files, const StoreOptions& options);

// Fails unless a recovery would find the frames of segment `index` up to offset `end`. Blocking.
Result<> VerifySealedSegment(FileSystem& file_system, uint64_t index, uint64_t end, HostId host_id);

}  // namespace coflow
