// The implementation of Store. docs/disk-format.md describes its files.
#pragma once

#include "store/executor.h"
#include "store/file_system.h"
#include "store/store.h"

namespace coflow {

// This many consecutive failures of one kind of operation are a failure of the disk.
inline constexpr uint64_t kPersistentFailureCount = 2;

struct StoreOptions {
  // Durable payloads stay in memory up to this total; the oldest large ones are evicted first.
  uint64_t cache_bytes = uint64_t{192} << 20;
  // Log segments are sized between these bounds, by the write rate.
  uint64_t min_segment_bytes = uint64_t{64} << 10;
  uint64_t max_segment_bytes = uint64_t{32} << 20;
  // Segments of this size, which take 64 MiB/s to reach, are written past the page cache.
  uint64_t min_direct_segment_bytes = uint64_t{16} << 20;
  // Writes start without a RequestSync after this delay.
  Duration flush_delay = std::chrono::milliseconds(500);
  // A write that takes this long counts as a failure of the disk, until it finishes.
  Duration write_timeout = std::chrono::seconds(10);
  // A start scans this many segments at once, each on a thread. With 0 it starts no thread.
  size_t recovery_thread_count = 0;
  // Random at each start (the boot id will do). It seeds the checksums of new segments, so that
  // stale or user-supplied bytes never parse as log frames.
  uint64_t seed = 0;
  // The directory's id if it needs a new one. Random; 0 derives it from `seed`, which it reveals.
  uint64_t new_directory_id = 0;
  HostId host_id = 0;  // Segments record it, and those of another host are refused.
  // If set, it can refuse the log because of a live record, before the recovery modifies anything.
  std::function<Result<>(Bytes record)> check_record;
};

// `max_segment_bytes` for a file system of this size. A full disk recovers by retiring whole
// segments, so it needs room for many.
uint64_t ComputeMaxSegmentBytes(uint64_t file_system_bytes);

struct StoreMetrics {
  uint64_t log_disk_bytes = 0;  // Including spare segments.
  uint64_t blob_disk_bytes = 0;
  uint64_t live_log_bytes = 0;
  uint64_t cached_bytes = 0;
  // Counters since the start.
  uint64_t log_sync_count = 0;
  uint64_t blob_sync_count = 0;
  uint64_t log_written_bytes = 0;
  uint64_t relocated_bytes = 0;
  uint64_t write_error_count = 0;
};

// Its payloads are thread-safe if the file system is, and may outlive it. Its blob writers must be
// destroyed first.
class DiskStore : public Store {
 public:
  // Never 0; see store/directory_id.h.
  [[nodiscard]] virtual uint64_t GetDirectoryId() const = 0;
  // Records in the background that the directory is complete, which AdoptDirectory requires. Call
  // it when everything is durable, and append nothing afterwards.
  virtual void RecordCleanStop(std::function<void(Result<>)> on_done) = 0;
  [[nodiscard]] virtual StoreMetrics GetMetrics() const = 0;
  // How long the oldest current write has been running. For the log, it is rounded down to a
  // multiple of `flush_delay`.
  [[nodiscard]] virtual Duration GetStallTime() const = 0;
  // The free space of the file system, as of the last check.
  [[nodiscard]] virtual uint64_t GetAvailableBytes() const = 0;
  // Checks in the background that the device responds and that the log's files are in place, and
  // syncs an idle log's marker. Call it about once a second. GetWriteError shows the result.
  virtual void StartDiskCheck() = 0;
  // The disk counts as failed until the store is opened again.
  virtual void MarkDiskFailed(Error cause) = 0;
  // The disk also counts as failed until a call without a `cause`.
  virtual void SetReadFailure(const std::optional<Error>& cause) = 0;
  // What the recovery has discarded, if anything.
  [[nodiscard]] virtual std::optional<std::string> GetRecoveryWarning() const = 0;
};

// Recovers the directory, blocking. A torn tail is discarded; corruption of synced data fails with
// kDataLoss, naming the file and offset. `executor` must outlive the store.
Result<std::unique_ptr<DiskStore>> OpenStore(const std::shared_ptr<FileSystem>& file_system,
                                             Executor& executor, const StoreOptions& options);

}  // namespace coflow
