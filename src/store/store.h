// Durable storage as the protocol core sees it. No method waits for a write or a sync: the driver
// performs those elsewhere and calls Node::Poll after each completion. Single-threaded.
#pragma once

#include <bitset>
#include <compare>
#include <functional>
#include <memory>

#include "base/payload.h"

namespace coflow {

// Position in the log. Everything up to GetDurableSequence survives a power loss, unless a later
// Drop that is durable has deleted it.
using LogSequence = uint64_t;

// Records and blobs live until their group is dropped. A dropped group can be used again.
struct Group {
  uint64_t key = 0;
  uint8_t kind = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison.
  auto operator<=>(const Group&) const = default;
};

// Where the directory's id comes from. Only the start that takes a new id reports why.
enum class DirectoryOrigin : uint8_t {
  kCreated,   // There was no log.
  kKept,      // The last incarnation had the same id.
  kUpgraded,  // The log is of a format that has no id.
  kReplaced,  // The log has been copied or restored, or its id has been deleted.
};

// What the start found in the log's segments, whether or not their records were still live.
struct LogOrigin {
  uint32_t min_format_version = UINT32_MAX;  // Before the start raised that of the active segment.
  std::bitset<256> group_kinds;
  uint32_t active_format_version = 0;     // The same; 0 if there was no log.
  bool is_active_segment_copied = false;  // See FileSystem::IsUnmodifiedCopy.
  DirectoryOrigin directory = DirectoryOrigin::kCreated;
};

struct BlobState {
  uint64_t buffered_bytes = 0;  // Appended and still held in memory.
  uint64_t durable_bytes = 0;   // The prefix that survives a power loss.
  // ComputeChecksum of the whole blob; set once all of it is durable. A resumed prefix is read
  // back from disk for this.
  std::optional<uint64_t> checksum;
  // The resumed prefix is absent or unreadable; the caller starts again at offset 0.
  bool is_lost = false;
};

inline constexpr uint64_t kYieldingBlobWriteBytes = uint64_t{512} << 10;

// Writes a large flow, in order, to a file of its own. Its syncs never delay the log's.
// Destroying the writer keeps the file.
class BlobWriter {
 public:
  virtual ~BlobWriter() = default;
  // Call before the first Append. Written bytes then count as durable, but a crash can lose them.
  virtual void DisableSyncs() = 0;
  // Call before the first Append. The blob then does not wait for Store::GetFlowWriteError to end,
  // and keeps the space of an existing file of the same size.
  virtual void AllowHeadroom() {}
  // Call before the first Append. No write or sync then takes long, even on a slow disk.
  virtual void UseSmallWrites() {}
  virtual void Append(PayloadRef chunk) = 0;
  [[nodiscard]] virtual BlobState GetState() const = 0;
};

class Store {
 public:
  // `payload` is null if the record has none.
  using RecordVisitor = std::function<void(Group group, Bytes record, PayloadRef payload)>;

  virtual ~Store() = default;

  // Visits the live records of earlier incarnations, each group's in the order of Append. Called
  // once, first. The visitor may call GetBlob and MarkReplaced, but nothing that writes.
  // If its last read of a payload has an I/O error, the disk has failed, so the node does not
  // start, and nothing that it writes becomes durable.
  virtual void Replay(const RecordVisitor& visitor) = 0;
  // For the visitor: the sequence of the record that it is visiting.
  [[nodiscard]] virtual LogSequence GetReplaySequence() const { return 0; }
  [[nodiscard]] virtual LogOrigin GetLogOrigin() const { return {}; }

  // Appends a record with an optional payload of any size. Returns a payload with the same bytes,
  // whose memory the store may free once it is durable (null for null); reads from disk are
  // checksum-verified, and it stays readable after Drop while referenced. A failed write is
  // retried until it succeeds.
  virtual PayloadRef Append(Group group, Bytes record, PayloadRef payload) = 0;
  // Deletes the group's records and blobs. It takes a log sequence, like Append.
  virtual void Drop(Group group) = 0;
  // The last record that was appended or visited replaces the record at `sequence`, in the same
  // `group`. Once it is durable the store frees the earlier one, which a Replay may still visit.
  virtual void MarkReplaced(Group /*group*/, LogSequence /*sequence*/) {}
  // Starts a group commit of everything appended. Without it, writes are durable within 1 s.
  virtual void RequestSync() = 0;
  [[nodiscard]] virtual LogSequence GetAppendedSequence() const = 0;
  [[nodiscard]] virtual LogSequence GetDurableSequence() const = 0;

  // Opens blob `name` of `size` bytes, keeping its first `resume_offset` bytes. A blob whose group
  // has no record is deleted at the next start.
  virtual std::unique_ptr<BlobWriter> OpenBlob(Group group, uint64_t name, uint64_t size,
                                               uint64_t resume_offset) = 0;
  // Like OpenBlob at offset 0, but the blob keeps its bytes until all new ones are durable and have
  // `checksum`. Both take space meanwhile.
  virtual std::unique_ptr<BlobWriter> ReplaceBlob(Group group, uint64_t name, uint64_t size,
                                                  uint64_t /*checksum*/) {
    return OpenBlob(group, name, size, 0);
  }
  // A finished blob. If its file is missing or short, reads fail with kDataLoss.
  virtual PayloadRef GetBlob(Group group, uint64_t name, uint64_t size) = 0;
  // For the visitor of Replay: whether the start found no file of at least `size` bytes.
  [[nodiscard]] virtual bool IsBlobMissing(Group /*group*/, uint64_t /*name*/,
                                           uint64_t /*size*/) const {
    return false;
  }
  // Changes whenever the state of any blob writer does.
  [[nodiscard]] virtual uint64_t GetBlobVersion() const = 0;
  // While set, blobs are written and synced in parts of about kYieldingBlobWriteBytes. That costs
  // throughput, but a sync of the log then waits for at most one part on a device that they share.
  virtual void SetBlobsYielding(bool is_yielding) = 0;

  // The cause, while writes fail (a full disk, for example).
  [[nodiscard]] virtual std::optional<Error> GetWriteError() const = 0;
  // The same, but also while the remaining space is kept for other records than flows. Blobs then
  // wait.
  [[nodiscard]] virtual std::optional<Error> GetFlowWriteError() const { return GetWriteError(); }
  // Whether a repair of `byte_count` bytes would leave a part of that space for the other records.
  [[nodiscard]] virtual bool HasRepairSpace(uint64_t /*byte_count*/) const { return true; }
  // The largest such `byte_count`. Also starts a new measurement, for the next call.
  virtual uint64_t SampleRepairSpace() { return UINT64_MAX; }
  // The cause, while the disk fails repeatedly or is stalled, so that what it has stored must count
  // as lost. A full disk has not failed.
  [[nodiscard]] virtual std::optional<Error> GetDiskFailure() const { return std::nullopt; }
  // Log bytes that are appended and not yet durable.
  [[nodiscard]] virtual uint64_t GetUnsyncedBytes() const = 0;
};

}  // namespace coflow
