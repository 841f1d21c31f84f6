#include "store/segment_pool.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "store/direct_file.h"
#include "store/log_format.h"
#include "store/try.h"

namespace coflow {
namespace {

constexpr size_t kMaxSpareCount = 3;
// A busy log retires its segments in bursts, and a new one costs a write of its whole size.
constexpr uint64_t kLargeSegmentBytes = uint64_t{16} << 20;
constexpr size_t kMaxLargeSpareCount = 16;

// Extends the file in steps, each written back at once so that no burst delays a commit.
Result<> PrewriteRange(File& file, uint64_t begin, uint64_t end) {
  constexpr uint64_t kStepBytes = uint64_t{1} << 20;
  for (uint64_t offset = begin; offset < end; offset += kStepBytes) {
    const uint64_t size = std::min(kStepBytes, end - offset);
    COFLOW_STORE_TRY(WriteZeros(file, offset, offset + size));
    file.StartWriteBack(offset, size);
  }
  return {};
}

}  // namespace

Result<WritableSegment> CreateSegment(FileSystem& file_system, const std::string& source,
                                      const SegmentRequest& request, const StoreOptions& options) {
  const std::string name = FormatSegmentName(request.index);
  const Result<FileRef> opened = file_system.Open(source, OpenMode::kCreate);
  COFLOW_STORE_TRY(opened);
  File& file = **opened;
  const Result<uint64_t> old_size = file.GetSize();
  COFLOW_STORE_TRY(old_size);

  const uint64_t min_size = request.list_bytes + ComputeReserveBytes(0);
  const uint64_t capacity =
      std::max(min_size, std::clamp(*old_size, request.capacity, 2 * request.capacity));
  if (*old_size > capacity) COFLOW_STORE_TRY(file.Truncate(capacity));
  // A recycled file needs no allocation, so it becomes a segment even on a full disk.
  uint64_t size = *old_size >= min_size ? std::min(*old_size, capacity)
                                        : std::max(min_size, ComputeExtensionBytes(capacity));
  COFLOW_STORE_TRY(WriteZeros(file, *old_size, size));
  const auto wrap = [&](const FileRef& plain) {
    return request.is_direct ? WrapForDirectAppends(plain) : plain;
  };
  const uint64_t reclaim_size = std::clamp(request.reclaim_bytes, size, capacity);
  const uint64_t target_size = request.should_prewrite ? capacity : reclaim_size;
  if (size == target_size || PrewriteRange(*wrap(*opened), size, target_size)) {
    size = target_size;
  } else {
    // On a nearly full disk, the log extends the file as far as it can instead.
    const Result<uint64_t> written_size = file.GetSize();
    COFLOW_STORE_TRY(written_size);
    size = std::clamp(*written_size, size, reclaim_size);
    COFLOW_STORE_TRY(file.Truncate(size));
  }
  // The header is durable before the name, so an invalid header under that name is corruption.
  const uint64_t salt = ComputeChecksum(Encode(options.seed, request.index));
  COFLOW_STORE_TRY(WriteSegmentHeader(file, request.index, salt, options.host_id));
  COFLOW_STORE_TRY(file.Sync());
  if (source != name) COFLOW_STORE_TRY(file_system.Rename(source, name));
  COFLOW_STORE_TRY(file_system.SyncDirectory());
  return file_system.Open(name, OpenMode::kReadWrite).map([&](const FileRef& renamed) {
    return WritableSegment{request.index, salt, capacity, size, wrap(renamed), request.is_direct};
  });
}

SegmentPool::SegmentPool(std::shared_ptr<FileSystem> file_system, Executor& executor,
                         const StoreOptions& options, std::function<void()> on_change)
    : file_system_(std::move(file_system)),
      executor_(executor),
      options_(options),
      on_change_(std::move(on_change)) {}

void SegmentPool::PrepareSegment(const SegmentRequest& request) {
  FileInfo source{kTemporarySegmentName};
  if (ready_) {
    source = {FormatSegmentName(ready_->index), ready_->file_size};
    ready_.reset();
  } else if (!spares_.empty()) {
    source = std::move(spares_.back());
    spares_.pop_back();
  }
  is_preparing_ = true;
  in_flight_bytes_ += source.size;
  auto segment = std::make_shared<Result<WritableSegment>>();
  executor_.Submit(
      IoLane::kBlob,
      {.work =
           [file_system = file_system_, source, request, options = options_, segment] {
             *segment = CreateSegment(*file_system, source.name, request, options);
             if (!*segment) std::ignore = file_system->Remove(source.name);
           },
       .completion =
           [this, source, request, segment] {
             is_preparing_ = false;
             in_flight_bytes_ -= source.size;
             is_short_of_space_ =
                 !*segment ||
                 (*segment)->file_size < std::min(request.reclaim_bytes, request.capacity);
             is_retry_allowed_ = segment->has_value();
             if (*segment) ready_ = std::move(**segment);
             if (ready_ || !spares_.empty()) on_change_();
           },
       .byte_count =
           request.should_prewrite ? request.capacity - std::min(request.capacity, source.size) : 0,
       .sync_count = 2});
}

WritableSegment SegmentPool::TakeSegment() {
  return std::exchange(ready_, std::nullopt).value_or(WritableSegment{});
}

void SegmentPool::RecycleFile(FileInfo file) {
  if (spares_.size() < (file.size >= kLargeSegmentBytes ? kMaxLargeSpareCount : kMaxSpareCount)) {
    spares_.push_back(std::move(file));
  } else {
    RemoveFile(file);
  }
}

// A file that cannot be removed now is removed at the next start.
void SegmentPool::RemoveFile(const FileInfo& file, const std::weak_ptr<SharedFile>& reader_file) {
  in_flight_bytes_ += file.size;
  executor_.Submit(IoLane::kBlob, {.work =
                                       [file_system = file_system_, file, reader_file] {
                                         SharedFile::Detach(reader_file);
                                         std::ignore = file_system->Remove(file.name);
                                       },
                                   .completion =
                                       [this, size = file.size] {
                                         in_flight_bytes_ -= size;
                                         AllowRetry();
                                         on_change_();
                                       }});
}

void SegmentPool::RemoveSparesAbove(uint64_t size) {
  // The preparation may fail for lack of space, and then needs a spare.
  bool should_keep_spare = is_preparing_;
  for (FileInfo& spare : std::exchange(spares_, {})) {
    if (!std::exchange(should_keep_spare, false) && spare.size > size) {
      RemoveFile(spare);
    } else {
      spares_.push_back(std::move(spare));
    }
  }
}

uint64_t SegmentPool::GetDiskBytes() const {
  uint64_t total = in_flight_bytes_ + GetReadyFileSize();
  for (const FileInfo& spare : spares_) total += spare.size;
  return total;
}

}  // namespace coflow
