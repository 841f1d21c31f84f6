// The durable state of the log, in memory: which records are live, and in which segments.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>
#include <set>

#include "store/log_record.h"

namespace coflow {

// A drop entry, which must stay in the log while another segment in [first_segment, last_segment]
// does: those may hold copies of the records that it deletes.
struct DropEntry {
  Group group;
  LogSequence sequence = 0;
  uint64_t first_segment = 0;
  uint64_t last_segment = 0;
};

struct Segment {
  std::shared_ptr<SharedFile> file;
  uint64_t file_size = 0;
  uint64_t end = kSegmentHeaderBytes;  // Of the durable frames.
  std::list<RecordRef> records;        // The live ones.
  uint64_t live_bytes = 0;
  std::vector<DropEntry> drops;
  uint64_t sealed_tick = 0;
  // Relocating its records failed, and is not tried again before this tick.
  uint64_t relocation_retry_tick = 0;
};

class LogIndex {
 public:
  explicit LogIndex(uint64_t cache_limit) : cache_limit_(cache_limit) {}

  // By index. All but the last are sealed.
  std::map<uint64_t, Segment>& GetSegments() { return segments_; }
  [[nodiscard]] const std::map<uint64_t, Segment>& GetSegments() const { return segments_; }

  // Adds a record, or moves the one with the same sequence.
  void AddRecord(RecordRef record, uint64_t segment_index, uint64_t payload_offset,
                 uint64_t block_seed);
  // Deletes the group's records that precede `sequence`.
  void DropGroup(Group group, LogSequence sequence, uint64_t segment_index);
  // The record at `sequence` is dead once the log is durable up to `replacement_sequence`.
  void MarkReplaced(Group group, LogSequence sequence, LogSequence replacement_sequence) {
    replacements_.push_back({group, sequence, replacement_sequence});
  }
  // Call while no relocation is unsynced, because that would add its record again.
  void RemoveReplacedRecords(LogSequence durable_sequence);
  // Forgets the segment's drop entries that are no longer needed.
  void PruneDrops(uint64_t segment_index);

  [[nodiscard]] bool HasGroup(Group group) const { return groups_.contains(group); }
  // The group's live records.
  [[nodiscard]] std::span<const RecordRef> GetRecords(Group group) const;
  static uint64_t GetSegmentIndex(const LogRecord& record) { return record.segment_index_; }
  // Whether a segment other than `segment_indexes` may hold a copy of a live record of `group`.
  [[nodiscard]] bool HasCopiesOutside(Group group, const std::set<uint64_t>& segment_indexes) const;
  // In the order of their sequences.
  [[nodiscard]] std::vector<RecordRef> ListRecords() const;
  [[nodiscard]] uint64_t GetCachedBytes() const { return small_cache_.bytes + large_cache_.bytes; }

 private:
  struct Cache {
    std::list<LogRecord*> records;  // Oldest first.
    uint64_t bytes = 0;
  };

  struct GroupState {
    std::vector<RecordRef> records;  // By sequence.
    uint64_t first_segment = 0;
    uint64_t last_segment = 0;
  };

  struct Replacement {
    Group group;
    LogSequence sequence = 0;
    LogSequence replacement_sequence = 0;
  };

  void RemoveFromSegment(LogRecord& record);
  Cache& SelectCache(const LogRecord& record);
  void CacheSource(LogRecord& record);
  void EvictSource(LogRecord& record);

  std::map<uint64_t, Segment> segments_;
  absl::btree_map<Group, GroupState> groups_;
  std::deque<Replacement> replacements_;
  Cache small_cache_;
  Cache large_cache_;
  uint64_t cache_limit_;
};

}  // namespace coflow
