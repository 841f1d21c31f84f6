// Supplies the log with segments that are allocated and durably named ahead of time, so that a
// commit changes no file system metadata. Retired segments are recycled. Runs on the blob lane.
#pragma once

#include <algorithm>
#include <optional>

#include "store/disk_store.h"
#include "store/shared_file.h"

namespace coflow {

// The allocated bytes that stay free after ordinary frames, for freeing space on a full disk.
constexpr uint64_t ComputeReserveBytes(uint64_t capacity) { return (16 << 10) + capacity / 64; }
// The reserve of a segment that is not prewritten, where zeros must follow each frame.
constexpr uint64_t ComputeExtensionBytes(uint64_t capacity) {
  return std::min<uint64_t>(ComputeReserveBytes(capacity), 64 << 10);
}

struct WritableSegment {
  uint64_t index = 0;
  uint64_t salt = 0;
  uint64_t capacity = 0;  // The intended size. The log may exceed it.
  uint64_t file_size = 0;
  FileRef file;
  bool is_direct = false;  // Its writes bypass the page cache.
};

struct SegmentRequest {
  uint64_t index = 0;
  uint64_t capacity = 0;
  bool should_prewrite = true;
  bool is_direct = false;  // Its writes bypass the page cache.
  // Allocated as far as space allows, even without `should_prewrite`, for use on a full disk.
  uint64_t reclaim_bytes = 0;
  // For the first frame. A file without a reserve beyond these could never free any space.
  uint64_t list_bytes = 0;
};

// Turns file `source`, which is created if missing, into an empty segment. Blocking.
Result<WritableSegment> CreateSegment(FileSystem& file_system, const std::string& source,
                                      const SegmentRequest& request, const StoreOptions& options);

inline constexpr const char* kTemporarySegmentName = "log-new";

class SegmentPool {
 public:
  // `on_change` runs when a segment becomes ready, disk space was freed, or a preparation failed
  // and a spare can replace it.
  SegmentPool(std::shared_ptr<FileSystem> file_system, Executor& executor,
              const StoreOptions& options, std::function<void()> on_change);

  // False if a segment is ready or in preparation, or if one has failed since AllowRetry and there
  // is no spare.
  [[nodiscard]] bool CanPrepareSegment() const {
    return !ready_ && !is_preparing_ && (is_retry_allowed_ || !spares_.empty());
  }
  // Requires CanPrepareSegment, or a ready segment, which it then tries to extend.
  void PrepareSegment(const SegmentRequest& request);
  void AllowRetry() { is_retry_allowed_ = true; }
  // Whether the last preparation failed, or allocated less than its `reclaim_bytes`.
  [[nodiscard]] bool IsShortOfSpace() const { return is_short_of_space_; }
  [[nodiscard]] bool HasReadySegment() const { return ready_.has_value(); }
  [[nodiscard]] uint64_t GetReadyFileSize() const { return ready_ ? ready_->file_size : 0; }
  WritableSegment TakeSegment();

  void RecycleFile(FileInfo file);
  // Payloads that still refer to `reader_file` stay readable.
  void RemoveFile(const FileInfo& file, const std::weak_ptr<SharedFile>& reader_file = {});
  // Keeps one while a segment is in preparation.
  void RemoveSparesAbove(uint64_t size);
  [[nodiscard]] uint64_t GetDiskBytes() const;

 private:
  std::shared_ptr<FileSystem> file_system_;
  Executor& executor_;
  StoreOptions options_;
  std::function<void()> on_change_;
  std::vector<FileInfo> spares_;
  std::optional<WritableSegment> ready_;
  uint64_t in_flight_bytes_ = 0;  // Of files that jobs are preparing or removing.
  bool is_preparing_ = false;
  bool is_short_of_space_ = false;
  bool is_retry_allowed_ = true;
};

}  // namespace coflow
