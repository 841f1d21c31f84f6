// Supplies the log with segments that are allocated and durably named ahead of time, so that a
// commit changes no file system metadata. Retired segments are recycled. Runs on the blob lane.
#pragma once

#include <optional>

#include "store/disk_store.h"

namespace coflow {

// The allocated bytes that stay free after ordinary frames, for recording drops on a full disk.
constexpr uint64_t ComputeReserveBytes(uint64_t capacity) { return (16 << 10) + capacity / 64; }

struct WritableSegment {
  uint64_t index = 0;
  uint64_t salt = 0;
  uint64_t capacity = 0;  // The intended size. The log may exceed it.
  uint64_t file_size = 0;
  FileRef file;
};

struct SegmentRequest {
  uint64_t index = 0;
  uint64_t capacity = 0;
  bool should_prewrite = true;
  bool is_direct = false;  // Its writes bypass the page cache.
};

// Turns file `source`, which is created if missing, into an empty segment. Blocking.
Result<WritableSegment> CreateSegment(FileSystem& file_system, const std::string& source,
                                      const SegmentRequest& request, uint64_t seed);

inline constexpr const char* kTemporarySegmentName = "log-new";

class SegmentPool {
 public:
  // `on_change` runs when a segment becomes ready or disk space was freed.
  SegmentPool(std::shared_ptr<FileSystem> file_system, Executor& executor, uint64_t seed,
              std::function<void()> on_change);

  // Does nothing if a segment is ready or in preparation, or has failed since AllowRetry.
  void PrepareSegment(const SegmentRequest& request);
  void AllowRetry() { has_failed_ = false; }
  [[nodiscard]] bool HasReadySegment() const { return ready_.has_value(); }
  WritableSegment TakeSegment();

  void RecycleFile(FileInfo file);
  void RemoveFile(const FileInfo& file);
  void RemoveSparesAbove(uint64_t size);
  [[nodiscard]] uint64_t GetDiskBytes() const;

 private:
  std::shared_ptr<FileSystem> file_system_;
  Executor& executor_;
  uint64_t seed_;
  std::function<void()> on_change_;
  std::vector<FileInfo> spares_;
  std::optional<WritableSegment> ready_;
  uint64_t in_flight_bytes_ = 0;  // Of files that jobs are preparing or removing.
  bool is_preparing_ = false;
  bool has_failed_ = false;
};

}  // namespace coflow
