#include "store/blob_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/xxh3.h"
#include "store/try.h"

namespace coflow {
namespace {

Error ConvertToDataLoss(const Error& error) { return {ErrorCode::kDataLoss, error.message}; }

class BlobPayload final : public Payload {
 public:
  BlobPayload(std::shared_ptr<SharedFile> file, uint64_t size)
      : file_(std::move(file)), size_(size) {}

  [[nodiscard]] uint64_t GetSize() const override { return size_; }
  [[nodiscard]] bool IsOnDisk() const override { return true; }

  Result<> Read(uint64_t offset, MutableBytes destination) const override {
    return ReadRange(file_->Open(), offset, destination);
  }
  Result<> ReadFromDevice(uint64_t offset, MutableBytes destination) const override {
    return ReadRange(file_->OpenUncached(), offset, destination);
  }

  // A missing or short file has no region, so that the caller gets the error from Read.
  [[nodiscard]] std::optional<FileRegion> GetFileRegion() const override {
    const Result<FileRef> file = file_->Pin();
    if (!file || (*file)->GetDescriptor() < 0 || (*file)->GetSize().value_or(0) < size_) {
      return std::nullopt;
    }
    return FileRegion{(*file)->GetDescriptor(), 0};
  }

 private:
  Result<> ReadRange(const Result<FileRef>& file, uint64_t offset, MutableBytes destination) const {
    if (offset > size_ || destination.size() > size_ - offset) {
      return MakeError(ErrorCode::kDataLoss, "expected {} bytes, payload has {}",
                       offset + destination.size(), size_);
    }
    if (!file) return tl::unexpected(ConvertOpenError(file.error()));
    return (*file)->Read(offset, destination);
  }

  std::shared_ptr<SharedFile> file_;
  uint64_t size_;
};

}  // namespace

std::string FormatBlobName(const BlobId& id) {
  return fmt::format("blob-{:016x}-{:02x}-{:016x}{}", id.group.key, id.group.kind, id.name,
                     id.generation > 0 ? fmt::format("-{}", id.generation) : "");
}

std::optional<BlobId> ParseBlobName(const std::string& name) {
  const std::vector<std::string> fields = absl::StrSplit(name, '-');
  BlobId id;
  uint32_t kind = 0;
  if (fields.size() < 4 || (fields.size() > 4 && !absl::SimpleAtoi(fields[4], &id.generation)) ||
      !absl::SimpleHexAtoi(fields[1], &id.group.key) || !absl::SimpleHexAtoi(fields[2], &kind) ||
      !absl::SimpleHexAtoi(fields[3], &id.name)) {
    return std::nullopt;
  }
  id.group.kind = static_cast<uint8_t>(kind);
  return name == FormatBlobName(id) ? std::optional(id) : std::nullopt;
}

PayloadRef MakeBlobPayload(std::shared_ptr<SharedFile> file, uint64_t size) {
  return std::make_shared<BlobPayload>(std::move(file), size);
}

struct BlobFile::Hasher {
  XXH3_state_t state{};

  Hasher() { XXH3_64bits_reset(&state); }
  void AddBytes(Bytes bytes) { XXH3_64bits_update(&state, bytes.data(), bytes.size()); }
};

BlobFile::BlobFile(std::shared_ptr<FileSystem> file_system, std::string name,
                   uint64_t resume_offset)
    : file_system_(std::move(file_system)),
      name_(std::move(name)),
      resume_offset_(resume_offset),
      hasher_(std::make_unique<Hasher>()) {}

BlobFile::~BlobFile() = default;

Result<> BlobFile::ReadPrefix(uint64_t size) {
  constexpr uint64_t kStepBytes = uint64_t{256} << 10;
  const Result<FileRef> file =
      file_system_->Open(name_, OpenMode::kRead).map_error(ConvertOpenError);
  COFLOW_STORE_TRY(file);
  if (const uint64_t file_size = (*file)->GetSize().value_or(0); file_size < resume_offset_) {
    return MakeError(ErrorCode::kDataLoss, "expected {} bytes, {} has {}", resume_offset_,
                     file_system_->GetPath(name_), file_size);
  }
  std::vector<std::byte> buffer;
  for (const uint64_t end = offset_ + size; offset_ < end; offset_ += buffer.size()) {
    buffer.resize(std::min(kStepBytes, end - offset_));
    COFLOW_STORE_TRY((*file)->Read(offset_, buffer).map_error(ConvertToDataLoss));
    hasher_->AddBytes(buffer);
  }
  return {};
}

void BlobFile::HashAhead(Bytes bytes) { hasher_->AddBytes(bytes); }

Result<> BlobFile::AppendChunks(const std::vector<PayloadRef>& chunks, uint64_t hashed_size) {
  COFLOW_STORE_TRY(OpenForWriting());
  std::vector<std::vector<std::byte>> copies;
  std::vector<Bytes> parts;
  for (const PayloadRef& chunk : chunks) {
    parts.push_back(chunk->GetResidentBytes());
    if (!parts.back().empty()) continue;
    COFLOW_STORE_TRY(chunk->Read(0, copies.emplace_back(chunk->GetSize())));
    parts.back() = copies.back();
  }
  COFLOW_STORE_TRY(offset_ < kCachedPrefixBytes || !needs_syncs_
                       ? file_->Write(offset_, parts)
                       : file_->WriteUncached(offset_, parts));
  const uint64_t begin = offset_;
  for (const Bytes part : parts) {
    offset_ += part.size();
    if (offset_ > hashed_size) hasher_->AddBytes(part);
  }
  if (needs_syncs_) file_->StartWriteBack(begin, offset_ - begin);
  return {};
}

// The chunks are no longer in memory, so a failed sync cannot be repaired by writing them again.
Result<> BlobFile::Sync() {
  if (!needs_syncs_) {
    file_ = nullptr;
    return {};
  }
  COFLOW_STORE_TRY(file_->Sync().map_error(ConvertToDataLoss));
  if (!is_name_synced_) COFLOW_STORE_TRY(SyncName());
  is_name_synced_ = true;
  // The next writes reuse these pages, which is cheaper than allocating new ones
  // (journal/store.md).
  if (offset_ > kCachedPrefixBytes) {
    file_->EvictCache(kCachedPrefixBytes, offset_ - kCachedPrefixBytes);
  }
  file_ = nullptr;
  return {};
}

Result<> BlobFile::Rename(std::string name) {
  COFLOW_STORE_TRY(file_system_->Rename(name_, name).map_error(ConvertToDataLoss));
  name_ = std::move(name);
  return {};
}

Result<> BlobFile::SyncName() { return file_system_->SyncDirectory().map_error(ConvertToDataLoss); }

uint64_t BlobFile::GetChecksum() const { return XXH3_64bits_digest(&hasher_->state); }

Result<> BlobFile::OpenForWriting() {
  if (file_) return {};
  const bool is_new = !is_truncated_ && resume_offset_ == 0;
  const Result<FileRef> file =
      file_system_->Open(name_, is_new ? OpenMode::kCreate : OpenMode::kReadWrite)
          .map_error(ConvertMissingFile);
  has_open_failed_ = !file && file.error().code != ErrorCode::kResourceExhausted;
  COFLOW_STORE_TRY(file);
  if (!is_truncated_ && (*file)->GetSize() != kept_size_) {
    COFLOW_STORE_TRY((*file)->Truncate(resume_offset_));
  }
  is_truncated_ = true;
  file_ = *file;
  return {};
}

}  // namespace coflow
