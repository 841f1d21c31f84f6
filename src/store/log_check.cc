// The part of Log that finds a failed disk or a changed directory without waiting for a write.
#include <chrono>
#include <utility>

#include "store/log.h"
#include "store/try.h"

namespace coflow {

Result<> Log::SealedSegments::VerifyModified() const {
  return file_system->VerifyModifiedSegments([this](uint64_t index) {
    const auto end = ends.find(index);
    return end == ends.end() ? Result<>()
                             : VerifySealedSegment(*file_system, index, end->second, host_id);
  });
}

std::shared_ptr<const Log::SealedSegments> Log::GetSealedSegments() {
  if (sealed_segments_) return sealed_segments_;
  SealedSegments sealed{file_system_, options_.host_id};
  for (const auto& [index, segment] : index_.GetSegments()) {
    if (index != active_.index) sealed.ends.emplace_hint(sealed.ends.end(), index, segment.end);
  }
  return sealed_segments_ = std::make_shared<SealedSegments>(std::move(sealed));
}

Result<> Log::FrameCursor::VerifySlice(FileSystem& file_system, HostId host_id) {
  // Blob writes wait meanwhile, and a long job on a slow disk would count as a stall.
  constexpr auto kMaxSliceTime = std::chrono::milliseconds(10);
  if (offset == end) return {};
  const auto stop_time = std::chrono::steady_clock::now() + kMaxSliceTime;
  const std::string name = FormatSegmentName(segment_index);
  const Result<FileRef> file = file_system.Open(name, OpenMode::kReadUncached);
  COFLOW_STORE_TRY(file);
  const Result<uint64_t> salt =
      ReadSegmentHeader(**file, file_system.GetPath(name), segment_index, host_id);
  COFLOW_STORE_TRY(salt);
  do {
    const auto frame = ReadFrame(**file, *salt, offset, end);
    COFLOW_STORE_TRY(frame);
    const std::optional<InputFrame>& input = *frame;
    if (!input)
      return MakeCorruptionError(file_system.GetPath(name), offset,
                                 "invalid frame, so first read the flows that no other host has");
    offset += input->header.GetFrameSize();
  } while (offset < end && std::chrono::steady_clock::now() < stop_time);
  return {};
}

void Log::AdvanceFrameCursor() {
  constexpr uint64_t kChecksBetweenPasses = 30;
  const auto& segments = index_.GetSegments();
  FrameCursor& cursor = frame_cursor_;
  if (cursor.offset < cursor.end && segments.contains(cursor.segment_index)) return;
  auto next = segments.upper_bound(cursor.segment_index);
  if (next == segments.end()) {
    cursor = {UINT64_MAX};
    if (++idle_check_count_ < kChecksBetweenPasses) return;
    idle_check_count_ = 0;
    next = segments.begin();
  }
  cursor = {next->first, kSegmentHeaderBytes, next->second.end};
}

// Segments are removed and recycled on the same lane, so those of this moment outlive the job.
void Log::StartDiskCheck() {
  if (std::exchange(is_checking_, true)) return;
  // Without a durable marker, damage in the last commit would look like a torn tail.
  const bool should_sync =
      !is_writing_ && tick_ > last_commit_tick_ &&
      std::exchange(marker_sync_count_, counters_.log_sync_count) != counters_.log_sync_count;
  AdvanceFrameCursor();
  const auto cursor = std::make_shared<FrameCursor>(frame_cursor_);
  const auto check_disk = [cursor, sealed = GetSealedSegments(), index = active_.index,
                           salt = active_.salt, should_sync]() -> Result<> {
    FileSystem& file_system = *sealed->file_system;
    COFLOW_STORE_TRY(file_system.CheckSegments());
    COFLOW_STORE_TRY(sealed->VerifyModified());
    // With a descriptor of its own, the sync cannot consume a write-back error of the log's.
    const Result<FileRef> file =
        file_system.Open(FormatSegmentName(index), OpenMode::kReadUncached);
    COFLOW_STORE_TRY(file);
    if (ReadSegmentHeader(**file, "", index, sealed->host_id) != salt)
      return MakeOverwriteError(index, 0);
    if (should_sync) COFLOW_STORE_TRY((*file)->Sync());
    return cursor->VerifySlice(file_system, sealed->host_id);
  };
  const auto result = std::make_shared<Result<>>();
  const auto finish_check = [this, result, cursor] {
    is_checking_ = false;
    frame_cursor_ = *cursor;
    // A lack of descriptors says nothing about the disk.
    if (!*result && result->error().code == ErrorCode::kResourceExhausted) return;
    check_error_ = *result ? std::nullopt : std::optional(result->error());
    failed_check_count_ = *result ? 0 : failed_check_count_ + 1;
  };
  executor_.Submit(IoLane::kBlob, {.work = [check_disk, result] { *result = check_disk(); },
                                   .completion = finish_check,
                                   .sync_count = should_sync ? 1U : 0U});
}

std::optional<Error> Log::GetPersistentError() const {
  if (failed_check_count_ >= kPersistentFailureCount) return check_error_;
  return failed_write_count_ >= kPersistentFailureCount ? write_error_ : std::nullopt;
}

}  // namespace coflow
