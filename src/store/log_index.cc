#include "store/log_index.h"

#include <algorithm>

namespace coflow {

void LogIndex::AddRecord(RecordRef record, uint64_t segment_index, uint64_t payload_offset,
                         uint64_t block_seed) {
  GroupState& group = groups_[record->GetGroup()];
  if (group.records.empty()) group.first_segment = segment_index;
  group.last_segment = segment_index;
  const LogSequence sequence = record->GetSequence();
  auto position = group.records.end();
  if (!group.records.empty() && group.records.back()->GetSequence() >= sequence) {
    position = std::ranges::lower_bound(group.records, sequence, {}, &LogRecord::GetSequence);
  }
  if (position != group.records.end() && (*position)->GetSequence() == sequence) {
    RemoveFromSegment(**position);
    *position = record;
  } else {
    group.records.insert(position, record);
  }

  Segment& segment = segments_.at(segment_index);
  LogRecord& added = *record;
  added.segment_index_ = segment_index;
  added.segment_position_ = segment.records.insert(segment.records.end(), std::move(record));
  segment.live_bytes += added.GetStoredSize();
  if (!added.HasPayload()) return;
  added.SetLocation({segment.file, payload_offset, block_seed});
  if (added.GetSource() && !added.cache_position_) CacheSource(added);
}

void LogIndex::DropGroup(Group group, LogSequence sequence, uint64_t segment_index) {
  const auto found = groups_.find(group);
  if (found == groups_.end()) return;
  GroupState& state = found->second;
  if (state.first_segment != segment_index) {
    segments_.at(segment_index)
        .drops.push_back({group, sequence, state.first_segment, state.last_segment});
  }
  const auto end = std::ranges::lower_bound(state.records, sequence, {}, &LogRecord::GetSequence);
  for (const RecordRef& record : std::span(state.records.begin(), end)) {
    EvictSource(*record);
    RemoveFromSegment(*record);
  }
  state.records.erase(state.records.begin(), end);
  if (state.records.empty()) groups_.erase(found);
}

// The group's range of segments stays, because its drop must also cover the dead records.
void LogIndex::RemoveReplacedRecords(LogSequence durable_sequence) {
  absl::btree_map<Group, std::vector<LogSequence>> sequences_by_group;
  for (; !replacements_.empty() && replacements_.front().replacement_sequence <= durable_sequence;
       replacements_.pop_front()) {
    sequences_by_group[replacements_.front().group].push_back(replacements_.front().sequence);
  }
  for (auto& [group, sequences] : sequences_by_group) {
    const auto found = groups_.find(group);
    if (found == groups_.end()) continue;
    std::ranges::sort(sequences);
    std::erase_if(found->second.records, [this, &sequences = sequences](const RecordRef& record) {
      if (!std::ranges::binary_search(sequences, record->GetSequence())) return false;
      EvictSource(*record);
      RemoveFromSegment(*record);
      return true;
    });
  }
}

void LogIndex::PruneDrops(uint64_t segment_index) {
  std::erase_if(segments_.at(segment_index).drops, [&](const DropEntry& drop) {
    const uint64_t oldest = segments_.lower_bound(drop.first_segment)->first;
    return oldest > drop.last_segment || oldest == segment_index;
  });
}

std::span<const RecordRef> LogIndex::GetRecords(Group group) const {
  const auto found = groups_.find(group);
  return found == groups_.end() ? std::span<const RecordRef>() : found->second.records;
}

bool LogIndex::HasCopiesOutside(Group group, const std::set<uint64_t>& segment_indexes) const {
  const auto found = groups_.find(group);
  return found != groups_.end() &&
         std::any_of(segments_.lower_bound(found->second.first_segment),
                     segments_.upper_bound(found->second.last_segment),
                     [&](const auto& entry) { return !segment_indexes.contains(entry.first); });
}

std::vector<RecordRef> LogIndex::ListRecords() const {
  std::vector<RecordRef> records;
  for (const auto& [index, segment] : segments_) {
    records.insert(records.end(), segment.records.begin(), segment.records.end());
  }
  std::ranges::sort(records, {}, &LogRecord::GetSequence);
  return records;
}

void LogIndex::RemoveFromSegment(LogRecord& record) {
  Segment& segment = segments_.at(record.segment_index_);
  segment.live_bytes -= record.GetStoredSize();
  segment.records.erase(record.segment_position_);
}

// Small payloads keep half of the cache. They include the tombstones', which compaction copies many
// times, and each one would cost it a read from the device.
LogIndex::Cache& LogIndex::SelectCache(const LogRecord& record) {
  constexpr uint64_t kMaxSmallBytes = 8 << 10;
  return record.GetSize() <= kMaxSmallBytes ? small_cache_ : large_cache_;
}

void LogIndex::CacheSource(LogRecord& record) {
  // Other sources pin memory of a client, which is why they were appended.
  if (dynamic_cast<const MemoryPayload*>(record.GetSource().get()) == nullptr ||
      record.GetSize() > cache_limit_) {
    record.ReleaseSource();
    return;
  }
  Cache& cache = SelectCache(record);
  record.cache_position_ = cache.records.insert(cache.records.end(), &record);
  cache.bytes += record.GetSize();
  while (GetCachedBytes() > cache_limit_) {
    const Cache& victim = small_cache_.bytes > cache_limit_ / 2 ? small_cache_ : large_cache_;
    EvictSource(*victim.records.front());
  }
}

void LogIndex::EvictSource(LogRecord& record) {
  if (!record.cache_position_) return;
  Cache& cache = SelectCache(record);
  cache.records.erase(*record.cache_position_);
  record.cache_position_.reset();
  cache.bytes -= record.GetSize();
  record.ReleaseSource();
}

}  // namespace coflow
