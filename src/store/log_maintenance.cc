// The part of Log that keeps disk use proportional to the live data and the write rate.
#include <algorithm>
#include <bit>
#include <utility>

#include "store/log.h"

namespace coflow {
namespace {

// Files this many times larger than the target capacity are replaced.
constexpr uint64_t kOversizeFactor = 4;
// A segment's records get this many ticks or rotations to be dropped before they are relocated.
constexpr uint64_t kMinVictimAge = 3;
constexpr uint64_t kMaxAgeFactor = 3;
constexpr uint64_t kCostShareDivisor = 64;
// The CPU cost of relocating an entry, in bytes. It keeps a busy log from copying a large number of
// small records at each rotation.
constexpr uint64_t kRecordCostBytes = 1024;
constexpr uint64_t kDropCostBytes = 64;
// With syncs this large, prewriting costs more bandwidth than the zeros and the metadata with which
// each sync extends the file. See journal/direct-log-writes.md.
constexpr uint64_t kMaxPrewrittenSyncBytes = uint64_t{128} << 10;
// With more reads of evicted payloads in a tick, a reader is behind. It catches up only if new
// segments are in the page cache.
constexpr uint64_t kMaxDirectReadCount = 400;

uint64_t ComputeRelocationCost(const Segment& segment) {
  return segment.live_bytes + segment.records.size() * kRecordCostBytes;
}

}  // namespace

void Log::ScheduleTick() {
  if (is_tick_scheduled_) return;
  is_tick_scheduled_ = true;
  executor_.StartTimer(options_.flush_delay, [this] { HandleTick(); });
}

// Ticks stop once everything is durable and the log has shrunk.
void Log::HandleTick() {
  is_tick_scheduled_ = false;
  ++tick_;
  peak_tick_bytes_ = std::max(std::exchange(tick_bytes_, 0), peak_tick_bytes_ * 3 / 4);
  uint64_t read_count = 0;
  for (auto& [segment_index, segment] : index_.GetSegments())
    read_count += segment.file->TakeOpenCount();
  if (read_count > kMaxDirectReadCount) direct_resume_tick_ = tick_ + 2;
  pool_.AllowRetry();
  PrepareNextSegment();
  pool_.RemoveSparesAbove(kOversizeFactor * GetTargetCapacity());
  SelectVictims();
  is_maintenance_due_ = is_retry_due_ = is_reclaim_due_ = true;
  RequestSync();
  if (write_error_ || is_writing_ || tick_ <= last_commit_tick_ + kMinVictimAge ||
      NeedsRotation() || GetTargetCapacity() > GetMinCapacity()) {
    ScheduleTick();
  }
}

// Even an idle log's next segment has room for the list of segments and for the reserve.
uint64_t Log::GetMinCapacity() const {
  constexpr uint64_t kCapacityPerListByte = 16;
  return std::clamp(std::max(reclaim_bytes_ + GetListBytes(),
                             std::bit_floor(kCapacityPerListByte * GetListBytes())),
                    options_.min_segment_bytes, options_.max_segment_bytes);
}

// A large segment holds about half a tick of writes. A small one lasts for several ticks, because
// each rotation costs two syncs and a rename, and each sync checks every segment.
uint64_t Log::GetTargetCapacity() const {
  constexpr uint64_t kTicksPerSmallSegment = 8;
  constexpr uint64_t kSmallSegmentsPerMaxSegment = 16;
  const uint64_t tick_bytes = std::max(tick_bytes_, peak_tick_bytes_);
  const uint64_t small_bytes = std::min(kTicksPerSmallSegment * tick_bytes,
                                        options_.max_segment_bytes / kSmallSegmentsPerMaxSegment);
  return std::clamp(std::bit_floor(std::max(tick_bytes / 2, small_bytes)), GetMinCapacity(),
                    options_.max_segment_bytes);
}

bool Log::NeedsRotation() const {
  // A segment's first frame lists the sealed segments; recovery relies on each having one.
  if (write_offset_ == kSegmentHeaderBytes) return false;
  const uint64_t usable_bytes = active_.capacity - ComputeReserveBytes(active_.capacity);
  return write_offset_ >= usable_bytes - usable_bytes / 8 ||
         active_.capacity > kOversizeFactor * GetTargetCapacity();
}

// On a full disk, the next segment must bring the whole reserve. Without any rotation, the active
// one would take all freed space, and become too large to retire.
bool Log::CanRotate() const {
  return pool_.HasReadySegment() && NeedsRotation() &&
         (!IsDiskFull() ||
          (!pool_.IsShortOfSpace() && write_offset_ >= options_.max_segment_bytes));
}

void Log::PrepareNextSegment() {
  if (!pool_.CanPrepareSegment()) return;
  if (!IsDiskFull() && write_offset_ < active_.capacity / 3 && !NeedsRotation() &&
      GetAllocatedBytes() >= reclaim_bytes_) {
    return;
  }
  RequestNextSegment();
}

void Log::RequestNextSegment() {
  const uint64_t reclaim_bytes =
      std::max(options_.min_segment_bytes, reclaim_bytes_ + GetListBytes());
  if (IsDiskFull()) {
    pool_.PrepareSegment({.index = active_.index + 1,
                          .capacity = reclaim_bytes,
                          .reclaim_bytes = reclaim_bytes,
                          .list_bytes = GetListBytes()});
    return;
  }
  const bool is_direct = !write_error_ &&
                         GetTargetCapacity() >= options_.min_direct_segment_bytes &&
                         tick_ >= direct_resume_tick_;
  pool_.PrepareSegment(
      {active_.index + 1, GetTargetCapacity(),
       !write_error_ && write_offset_ / (segment_sync_count_ + 1) < kMaxPrewrittenSyncBytes,
       is_direct, reclaim_bytes, GetListBytes()});
}

void Log::RotateSegment() {
  GetActiveSegment().sealed_tick = tick_;
  active_ = pool_.TakeSegment();
  sealed_segments_ = nullptr;
  index_.GetSegments()[active_.index] = {
      std::make_shared<SharedFile>(file_system_, FormatSegmentName(active_.index)),
      active_.file_size};
  write_offset_ = kSegmentHeaderBytes;
  segment_sync_count_ = 0;
  UpdateReclaimBytes();
  SelectVictims();
}

// A victim costs less than half its size to relocate, so compaction always frees space.
void Log::SelectVictims() {
  victims_.clear();
  // Segments that are limited by max_segment_bytes fill faster than their flows are read.
  const uint64_t age_factor =
      std::clamp<uint64_t>(peak_tick_bytes_ / 2 / options_.max_segment_bytes, 1, kMaxAgeFactor);
  const uint64_t min_rotation_count = kMinVictimAge * age_factor;
  for (auto& [segment_index, segment] : index_.GetSegments()) {
    if (segment_index == active_.index) continue;
    const uint64_t cost = ComputeRelocationCost(segment);
    // A busy log would copy all its tombstones again every few rotations, so a costlier victim
    // waits longer. See journal/direct-log-writes.md.
    const uint64_t cost_factor =
        age_factor > 1 ? 1 + cost * kCostShareDivisor / segment.file_size : 1;
    const bool is_old = active_.index > segment_index + min_rotation_count * cost_factor ||
                        tick_ >= segment.sealed_tick + kMinVictimAge;
    if (!segment.records.empty() && (!is_old || tick_ < segment.relocation_retry_tick)) continue;
    if (2 * cost >= segment.file_size) continue;
    index_.PruneDrops(segment_index);
    if (2 * (cost + segment.drops.size() * kDropCostBytes) >= segment.file_size) continue;
    victims_.insert(segment.records.empty() ? victims_.begin() : victims_.end(), segment_index);
  }
}

// Copies victims' live records into `frame` with their original sequences, and retires each victim
// whose last record fits. A frame is atomic, so a crash leaves at least one copy.
void Log::AddCompaction(OutputFrame& frame, uint64_t byte_budget) {
  const uint64_t size_limit = frame.header.GetFrameSize() + byte_budget;
  for (const uint64_t segment_index : victims_) {
    const Segment& segment = index_.GetSegments().at(segment_index);
    for (const RecordRef& record : segment.records) {
      if (frame.header.GetFrameSize() >= size_limit) return;
      AddRelocation(frame, record);
    }
    AddRetirement(frame, segment_index);
  }
}

void Log::AddRelocation(OutputFrame& frame, const RecordRef& record) {
  unsynced_.relocations.push_back({record->GetGroup(), record->GetSequence(), record,
                                   frame.header.payload_bytes, frame.header.GetBlockSeed()});
  frame.AddEntry(record->GetEntry(), record->HasPayload() ? record : nullptr);
  frame.relocated_payload_count = frame.payloads.size();
}

void Log::AddRetirement(OutputFrame& frame, uint64_t segment_index) {
  index_.PruneDrops(segment_index);
  for (const DropEntry& drop : index_.GetSegments().at(segment_index).drops) {
    frame.AddEntry({EntryType::kDrop, drop.sequence, drop.group});
    unsynced_.relocated_drops.push_back(drop);
  }
  frame.AddEntry({EntryType::kRetiredSegment, segment_index});
  unsynced_.retired_segments.push_back(segment_index);
}

// A retired segment can have the only entry with the last sequence, which the next recovery must
// find. So the frame drops an unused group at that sequence.
void Log::AddLastSequence(OutputFrame& frame) const {
  constexpr Group kUnusedGroup{UINT64_MAX, 127};
  if (!unsynced_.retired_segments.empty() && last_written_sequence_ > 0)
    frame.AddEntry({EntryType::kDrop, last_written_sequence_, kUnusedGroup});
}

void Log::RetireSegment(uint64_t segment_index) {
  const Segment segment = std::move(index_.GetSegments().extract(segment_index).mapped());
  std::erase(victims_, segment_index);
  sealed_segments_ = nullptr;
  const FileInfo file{FormatSegmentName(segment_index), segment.file_size};
  // Payloads of dropped records may still refer to the file.
  const bool is_referenced = segment.file.use_count() > 1;
  // A file of an earlier release may be copy-on-write, and would stay so if it were recycled.
  const bool is_unsuitable = file.size > kOversizeFactor * GetTargetCapacity() ||
                             segment_index <= last_recovered_segment_index_;
  if (is_referenced || (!write_error_ && is_unsuitable)) {
    pool_.RemoveFile(file, segment.file);
  } else {
    pool_.RecycleFile(file);
  }
}

}  // namespace coflow
