// The part of Log that frees space on a full disk. The reserve is finite, so it is spent only on
// frames that retire a segment or delete a blob; every other change waits for an ordinary frame.
#include <algorithm>
#include <utility>

#include "store/log.h"

namespace coflow {
namespace {

// Bounds a drop, retirement or sealed-segment entry, and what GetStoredSize omits of a record.
constexpr uint64_t kEntryBytes = 16;
constexpr uint64_t kMaxReclaimBytes = uint64_t{8} << 20;
// A segment can be retired on a full disk if it is this many times larger than its live records.
constexpr uint64_t kReclaimDivisor = 16;

// The entry and payload bytes of one frame at `offset` that need no allocation, even as a direct
// write. Its sync marker fits too.
uint64_t ComputeAllocatedBytes(uint64_t file_size, uint64_t offset, size_t segment_count) {
  const uint64_t end = file_size - file_size % kDirectIoAlignment;
  const uint64_t list_bytes = offset == kSegmentHeaderBytes ? segment_count * kEntryBytes : 0;
  return end - std::min(end, offset + 2 * kFrameHeaderBytes + list_bytes);
}

}  // namespace

// A segment to retire, or a key whose drops delete blobs.
struct Log::ReclaimCandidate {
  std::optional<uint64_t> segment_index;
  std::set<uint64_t> keys;  // Whose queued drops it requires.
  uint64_t cost_bytes = 0;  // An upper bound of what it adds to a frame.
};

bool Log::IsDiskFull() const {
  return write_error_ && write_error_->code == ErrorCode::kResourceExhausted;
}

void Log::StartReclaimingWrite() {
  DiscardDroppedAppends();
  const ChangesByKey changes = ListOvertakingChanges();
  std::vector<ReclaimCandidate> candidates = ListReclaimCandidates(changes);
  const WritableSegment previous = active_;
  if (ShouldRotateToReclaim(candidates)) {
    reclaim_rotation_tick_ = tick_ + 1;
    RotateSegment();
  }
  std::erase_if(candidates, [&](const ReclaimCandidate& candidate) {
    return candidate.segment_index == active_.index;
  });
  if (candidates.empty()) return;

  // If not even the cheapest one fits, the frame tries to extend the file, and may fail.
  uint64_t budget = std::min(GetAllocatedBytes(), kMaxReclaimBytes);
  const bool is_allocated = candidates.front().cost_bytes <= budget;
  budget = std::max(budget, candidates.front().cost_bytes);
  std::set<uint64_t> keys;
  std::set<uint64_t> segment_indexes;
  for (ReclaimCandidate& candidate : candidates) {
    if (candidate.cost_bytes > budget) break;
    budget -= candidate.cost_bytes;
    keys.merge(candidate.keys);
    if (candidate.segment_index) segment_indexes.insert(*candidate.segment_index);
  }
  std::set<LogSequence> sequences;
  std::set<Group> dropped_groups;
  for (const uint64_t key : keys) {
    for (const Change* change : changes.at(key)) {
      sequences.insert(change->sequence);
      if (!change->record) dropped_groups.insert(change->group);
    }
  }

  const std::shared_ptr<WriteTask> task = BeginFrame();
  task->is_reclaiming = task->keeps_error = true;
  task->is_extension_optional = is_allocated;
  if (!is_allocated && previous.index != active_.index) {
    // The sealed segment's reserve provides the space for the extension.
    Segment& sealed = index_.GetSegments().at(previous.index);
    sealed.file_size = std::min(sealed.file_size, sealed.end + kFrameHeaderBytes);
    task->sealed_file = previous.file;
    task->sealed_file_size = sealed.file_size;
    task->is_extension_optional = true;
  }
  for (const uint64_t segment_index : segment_indexes) {
    for (const RecordRef& record : index_.GetSegments().at(segment_index).records) {
      if (!dropped_groups.contains(record->GetGroup())) AddRelocation(task->frame, record);
    }
    AddRetirement(task->frame, segment_index);
  }
  std::erase_if(queue_, [&](const Change& change) {
    if (!sequences.contains(change.sequence)) return false;
    if (NeedsEntry(change, segment_indexes)) {
      AddChange(task->frame, change);
    } else {
      MarkWritten(change);
    }
    return true;
  });
  AddLastSequence(task->frame);
  write_offset_ = task->GetEnd();
  SubmitFrame(task);
}

// Each key's queued drops, and its records without payloads that precede one of them. No change
// overtakes another of its own group, given that DiscardDroppedAppends has run.
Log::ChangesByKey Log::ListOvertakingChanges() const {
  std::map<uint64_t, LogSequence> last_drops;
  for (const Change& change : queue_) {
    if (!change.record) last_drops[change.group.key] = change.sequence;
  }
  ChangesByKey changes;
  std::set<Group> blocked_groups;
  for (const Change& change : queue_) {
    const auto last_drop = last_drops.find(change.group.key);
    if (last_drop == last_drops.end() || last_drop->second < change.sequence) continue;
    if (change.record && change.record->HasPayload()) blocked_groups.insert(change.group);
    if (!blocked_groups.contains(change.group)) changes[change.group.key].push_back(&change);
  }
  return changes;
}

// Those that free at least twice their cost, cheapest first. The active segment can be one.
std::vector<Log::ReclaimCandidate> Log::ListReclaimCandidates(const ChangesByKey& changes) {
  std::map<uint64_t, ReclaimCandidate> by_segment;
  for (const auto& [segment_index, segment] : index_.GetSegments()) {
    by_segment[segment_index] = {
        segment_index, {}, segment.live_bytes + segment.records.size() * kEntryBytes};
  }
  std::vector<ReclaimCandidate> candidates;
  for (const auto& [key, key_changes] : changes) {
    std::set<Group> groups;
    for (const Change* change : key_changes) {
      if (!change->record) groups.insert(change->group);
    }
    if (std::ranges::any_of(groups, has_dropped_blobs_)) candidates.push_back({{}, {key}});
    for (const Group group : groups) {
      for (const RecordRef& record : index_.GetRecords(group)) {
        ReclaimCandidate& candidate = by_segment.at(LogIndex::GetSegmentIndex(*record));
        candidate.cost_bytes -= record->GetStoredSize() + kEntryBytes;
        candidate.keys.insert(key);
      }
    }
  }
  for (auto& [segment_index, candidate] : by_segment) {
    const Segment& segment = index_.GetSegments().at(segment_index);
    if (2 * candidate.cost_bytes >= segment.file_size) continue;
    if (candidate.cost_bytes > 0 && tick_ < segment.relocation_retry_tick) continue;
    index_.PruneDrops(segment_index);
    candidate.cost_bytes += (segment.drops.size() + 2) * kEntryBytes;
    candidates.push_back(std::move(candidate));
  }
  for (ReclaimCandidate& candidate : candidates) {
    std::set<uint64_t> retired_segments;
    if (candidate.segment_index) retired_segments.insert(*candidate.segment_index);
    for (const uint64_t key : candidate.keys) {
      for (const Change* change : changes.at(key)) {
        if (!NeedsEntry(*change, retired_segments)) continue;
        candidate.cost_bytes += change->GetStoredSize() + (change->record ? kEntryBytes : 0);
      }
    }
  }
  std::erase_if(candidates, [&](const ReclaimCandidate& candidate) {
    return candidate.segment_index &&
           2 * candidate.cost_bytes >= index_.GetSegments().at(*candidate.segment_index).file_size;
  });
  std::ranges::stable_sort(candidates, {}, &ReclaimCandidate::cost_bytes);
  return candidates;
}

// A frame that retires every segment with records of a group deletes the group without an entry.
bool Log::NeedsEntry(const Change& change, const std::set<uint64_t>& retired_segments) const {
  return change.record || change.follows_queued_record || retired_segments.empty() ||
         index_.HasCopiesOutside(change.group, retired_segments);
}

// Only when no candidate fits in the active segment, and at most once in a tick: to gain allocated
// bytes, or to retire the active segment if its live records fit in both reserves or few allocated
// bytes are lost.
bool Log::ShouldRotateToReclaim(const std::vector<ReclaimCandidate>& candidates) const {
  if (!pool_.HasReadySegment() || write_offset_ == kSegmentHeaderBytes ||
      tick_ < reclaim_rotation_tick_) {
    return false;
  }
  const uint64_t allocated_bytes = GetAllocatedBytes();
  const uint64_t next_bytes = ComputeAllocatedBytes(pool_.GetReadyFileSize(), kSegmentHeaderBytes,
                                                    index_.GetSegments().size());
  bool frees_active_segment = false;
  for (const ReclaimCandidate& candidate : candidates) {
    if (candidate.segment_index == active_.index) {
      frees_active_segment = write_offset_ >= candidate.cost_bytes + ComputeReserveBytes(0) &&
                             (candidate.cost_bytes <= next_bytes + allocated_bytes ||
                              2 * next_bytes >= allocated_bytes);
    } else if (candidate.cost_bytes <= allocated_bytes) {
      return false;
    }
  }
  return frees_active_segment || next_bytes > 2 * allocated_bytes;
}

uint64_t Log::GetAllocatedBytes() const {
  const auto& segments = index_.GetSegments();
  return ComputeAllocatedBytes(segments.at(active_.index).file_size, write_offset_,
                               segments.size());
}

uint64_t Log::GetListBytes() const { return index_.GetSegments().size() * kEntryBytes; }

void Log::UpdateReclaimBytes() {
  uint64_t largest_bytes = active_.capacity;
  for (const auto& [segment_index, segment] : index_.GetSegments()) {
    largest_bytes = std::max(largest_bytes, segment.file_size);
  }
  reclaim_bytes_ = largest_bytes / kReclaimDivisor;
}

// What stays allocated after a frame. The next segment holds `reclaim_bytes_`, if space allows.
// The active one outgrows the segments that those bytes are meant for while the next is not ready.
uint64_t Log::GetReserveBytes() const {
  const bool is_oversized = write_offset_ > 2 * options_.max_segment_bytes;
  return std::max(
      ComputeExtensionBytes(active_.capacity),
      pool_.IsShortOfSpace() || is_oversized || (IsDiskFull() && !pool_.HasReadySegment())
          ? std::max(reclaim_bytes_, write_offset_ / kReclaimDivisor)
          : 0);
}

// One retired file becomes the next segment, because any other writer can take deleted space.
void Log::ReleaseSpares() {
  PrepareNextSegment();
  pool_.RemoveSparesAbove(0);
}

// Their payloads keep their sources, and so stay readable. A record without a payload stays if the
// drop of another group of its key follows it, because it can replace that group.
void Log::DiscardDroppedAppends() {
  std::map<Group, Change*> next_group_drops;
  std::map<uint64_t, Change*> next_key_drops;
  std::set<LogSequence> sequences;
  for (size_t index = queue_.size(); index-- > 0;) {
    Change& change = queue_[index];
    if (!change.record) {
      next_group_drops[change.group] = next_key_drops[change.group.key] = &change;
      continue;
    }
    const auto found = next_group_drops.find(change.group);
    if (found == next_group_drops.end()) continue;
    Change& drop = *found->second;
    if (!change.record->HasPayload() && next_key_drops.at(change.group.key) != &drop) {
      drop.follows_queued_record = true;
      continue;
    }
    LogSequence& first_sequence =
        first_discarded_sequences_.try_emplace(drop.sequence, change.sequence).first->second;
    first_sequence = std::min(first_sequence, change.sequence);
    queued_bytes_ -= change.GetStoredSize();
    sequences.insert(change.sequence);
  }
  std::erase_if(queue_, [&](const Change& change) { return sequences.contains(change.sequence); });
}

}  // namespace coflow
