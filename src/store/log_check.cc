// The part of Log that finds a failed disk or a changed directory without waiting for a write.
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

// Segments are removed and recycled on the same lane, so those of this moment outlive the job.
void Log::StartDiskCheck() {
  if (std::exchange(is_checking_, true)) return;
  // Without a durable marker, damage in the last commit would look like a torn tail.
  const bool should_sync =
      !is_writing_ && tick_ > last_commit_tick_ &&
      std::exchange(marker_sync_count_, counters_.log_sync_count) != counters_.log_sync_count;
  const auto check_disk = [sealed = GetSealedSegments(), index = active_.index, salt = active_.salt,
                           should_sync]() -> Result<> {
    FileSystem& file_system = *sealed->file_system;
    COFLOW_STORE_TRY(file_system.CheckSegments());
    COFLOW_STORE_TRY(sealed->VerifyModified());
    // With a descriptor of its own, the sync cannot consume a write-back error of the log's.
    const Result<FileRef> file =
        file_system.Open(FormatSegmentName(index), OpenMode::kReadUncached);
    COFLOW_STORE_TRY(file);
    if (ReadSegmentHeader(**file, "", index, sealed->host_id) != salt)
      return MakeOverwriteError(index, 0);
    return should_sync ? (*file)->Sync() : Result<>();
  };
  const auto result = std::make_shared<Result<>>();
  const auto finish_check = [this, result] {
    is_checking_ = false;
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
