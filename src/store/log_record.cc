#include "store/log_record.h"

#include <algorithm>

#include "store/try.h"

namespace coflow {
namespace {

constexpr uint64_t kReadAheadBytes = 1 << 20;

// The thread's last verified block. A sender reads a spilled flow one datagram at a time.
struct BlockCache {
  std::weak_ptr<SharedFile> file;
  uint64_t offset = 0;
  std::vector<std::byte> bytes;
  // The block came from the device, and ReadFromDevice has not yet returned its bytes from this
  // position on. So the flows of a batch share one read, and the next pass makes another.
  uint64_t unread_position = kBlockBytes;
};

// `device_position` is the first byte that the caller needs, if that must come from the device.
Result<Bytes> LoadBlock(const PayloadLocation& location, uint64_t offset, uint64_t size,
                        std::optional<uint64_t> device_position, FileRef& file,
                        std::atomic<bool>& has_io_error) {
  thread_local BlockCache cache;
  const uint64_t unread_position = cache.unread_position;
  cache.unread_position = device_position ? *device_position + 1 : kBlockBytes;
  if (cache.offset == offset && cache.file.lock() == location.file &&
      device_position.value_or(kBlockBytes) >= unread_position) {
    return Bytes(cache.bytes);
  }
  cache.file.reset();
  has_io_error = true;
  if (!file) {
    const Result<FileRef> opened =
        (device_position ? location.file->OpenUncached() : location.file->Open())
            .map_error(ConvertOpenError);
    COFLOW_STORE_TRY(opened);
    file = *opened;
  }
  if (!device_position && size == kBlockBytes) {
    // Each read has a new descriptor, for which the kernel has no history to read ahead from.
    file->StartReadAhead(offset, kReadAheadBytes);
  }
  const auto status = ReadBlock(*file, location.block_seed, offset, size, cache.bytes);
  COFLOW_STORE_TRY(status);
  has_io_error = false;
  if (*status == BlockStatus::kCorrupt) {
    return MakeCorruptionError(location.file->GetPath(), offset, "payload checksum mismatch");
  }
  if (*status == BlockStatus::kLostSource) {
    return MakeError(ErrorCode::kDataLoss,
                     "the source of the payload at offset {} of {} was truncated or changed before "
                     "it was stored",
                     offset, location.file->GetPath());
  }
  cache.file = location.file;
  cache.offset = offset;
  return Bytes(cache.bytes);
}

}  // namespace

LogRecord::LogRecord(const Entry& entry, PayloadRef source)
    : group_(entry.group),
      sequence_(entry.number),
      payload_size_(entry.size),
      has_payload_(entry.type == EntryType::kPayloadRecord),
      bytes_(entry.record.begin(), entry.record.end()),
      source_(std::move(source)) {}

Result<> LogRecord::ReadRange(uint64_t offset, MutableBytes destination,
                              bool bypasses_caches) const {
  if (offset > payload_size_ || destination.size() > payload_size_ - offset) {
    return MakeError(ErrorCode::kDataLoss, "expected {} bytes, payload has {}",
                     offset + destination.size(), payload_size_);
  }
  std::unique_lock lock(mutex_);
  if (const PayloadRef source = source_; source && !(bypasses_caches && location_.file)) {
    lock.unlock();
    return source->Read(offset, destination);
  }
  const PayloadLocation location = location_;
  lock.unlock();
  FileRef file;
  while (!destination.empty()) {
    const uint64_t block_begin = offset - offset % kBlockBytes;
    const uint64_t block_size = std::min(kBlockBytes, payload_size_ - block_begin);
    const Result<Bytes> block = LoadBlock(
        location, location.offset + ComputeStoredSize(block_begin), block_size,
        bypasses_caches ? std::optional(offset - block_begin) : std::nullopt, file, has_io_error_);
    COFLOW_STORE_TRY(block);
    const uint64_t count = std::min(destination.size(), block_begin + block_size - offset);
    std::copy_n(block->data() + (offset - block_begin), count, destination.data());
    offset += count;
    destination = destination.subspan(count);
  }
  return {};
}

std::optional<Error> LogRecord::GetIoError() const {
  if (!has_io_error_) return std::nullopt;
  return MakeError(ErrorCode::kUnavailable,
                   "cannot read the payload at offset {} of {}; if the next start fails too, check "
                   "the disk and move the data directory aside",
                   location_.offset, location_.file->GetPath())
      .value();
}

PayloadRef LogRecord::FindCachedCopy() const {
  const std::lock_guard lock(mutex_);
  return source_ && !source_->GetResidentBytes().empty() ? source_ : nullptr;
}

Entry LogRecord::GetEntry() const {
  return {has_payload_ ? EntryType::kPayloadRecord : EntryType::kRecord, sequence_, group_,
          Bytes(bytes_.data(), bytes_.size()), payload_size_};
}

uint64_t LogRecord::GetStoredSize() const {
  constexpr uint64_t kEntryOverheadBytes = 16;
  return kEntryOverheadBytes + bytes_.size() + ComputeStoredSize(payload_size_);
}

void LogRecord::SetLocation(PayloadLocation location) {
  const std::lock_guard lock(mutex_);
  std::swap(location_, location);
}

void LogRecord::ReleaseSource() {
  PayloadRef source;
  const std::lock_guard lock(mutex_);
  source_.swap(source);
}

}  // namespace coflow
