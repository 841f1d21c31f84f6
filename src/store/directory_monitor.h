// Detects that another process has deleted, renamed, replaced or truncated the store's files.
//
// Writes and syncs of an open file succeed even after its name is gone, so a successful sync does
// not prove that the next start will find the data. The monitor remembers which inode each path
// should lead to and how long that file should be, and a sync counts only if that is still true.
// See journal/data-directory.md. Thread-safe.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include "store/file_system.h"

namespace coflow {

class DirectoryMonitor {
 public:
  explicit DirectoryMonitor(std::string directory) : directory_(std::move(directory)) {}

  // The store reports its own changes with these. It calls the last two before it removes or
  // shrinks a file, so that a concurrent check does not mistake that for interference.
  void AddFileIfUnknown(const std::string& name, int descriptor);
  void RaiseExpectedSize(const std::string& name, uint64_t size);
  void LowerExpectedSize(const std::string& name, uint64_t size);
  void ForgetFile(const std::string& name);

  // The checks fail with kDataLoss.

  // Call it before a write, which could hide a truncation by extending the file again.
  Result<> CheckSize(const std::string& name, uint64_t actual_size);
  // Call it after a sync. For a log segment it also checks the other segments, since a start needs
  // all of them; in a very large and busy log, successive calls check them in turn.
  Result<> CheckPaths(const std::string& name);
  // As in FileSystem.
  Result<> CheckSegments();
  Result<> VerifyModifiedSegments(const SegmentVerifier& verifier);

 private:
  struct FileState {
    uint64_t device = 0;
    uint64_t inode = 0;
    uint64_t size = 0;
    // Unknown from a write of the store until a check that follows its last write to the segment.
    std::optional<std::pair<int64_t, uint32_t>> modification_time;

    bool operator==(const FileState&) const = default;
  };

  static Result<FileState> LoadState(int descriptor, const std::string& path,
                                     bool needs_time = false);
  std::optional<FileState> FindExpectedState(const std::string& name);
  std::vector<std::string> SelectSegmentsToCheck();
  Result<> CheckPath(const std::string& name);
  [[nodiscard]] tl::unexpected<Error> MakeInterferenceError(const std::string& name,
                                                            const std::string& cause) const;

  std::string directory_;
  std::mutex mutex_;
  std::map<std::string, FileState> expected_states_;  // By file name.
  std::string last_written_segment_;
  std::map<uint64_t, uint64_t> modification_counts_;  // Of unverified segments, by index.
  std::string last_checked_segment_;
  Time last_check_time_;
};

}  // namespace coflow
