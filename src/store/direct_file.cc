#include "store/direct_file.h"

#include <array>
#include <cstring>
#include <utility>

#include "store/try.h"

namespace coflow {
namespace {

constexpr size_t kStagingBytes = 4 << 20;

class DirectFile final : public File {
 public:
  explicit DirectFile(FileRef file) : file_(std::move(file)) {}

  Result<> Read(uint64_t offset, MutableBytes destination) const override {
    return file_->Read(offset, destination);
  }

  Result<> WritePiece(uint64_t offset, std::span<const Bytes> parts) override {
    const MutableBytes buffer = staging_.GetMutableBytes();
    // The copy is valid again only after a success.
    size_t size = std::exchange(staged_size_, 0);
    if (!std::exchange(has_unwritten_piece_, false) || offset != staged_offset_ + size) {
      COFLOW_STORE_TRY(StagePrefix(offset, size));
      size = offset - staged_offset_;
    }
    for (Bytes part : parts) {
      while (!part.empty()) {
        if (size == buffer.size()) {
          COFLOW_STORE_TRY(WriteStaged(size));
          staged_offset_ += std::exchange(size, 0);
        }
        const size_t count = std::min(part.size(), buffer.size() - size);
        CopyBytes(part.first(count), buffer.data() + size);
        part = part.subspan(count);
        size += count;
      }
    }
    staged_size_ = size;
    has_unwritten_piece_ = true;
    return {};
  }

  Result<> Write(uint64_t offset, std::span<const Bytes> parts) override {
    COFLOW_STORE_TRY(WritePiece(offset, parts));
    has_unwritten_piece_ = false;
    const size_t size = std::exchange(staged_size_, 0);
    const size_t padded_size =
        (size + kDirectIoAlignment - 1) / kDirectIoAlignment * kDirectIoAlignment;
    std::memset(staging_.GetMutableBytes().data() + size, 0, padded_size - size);
    return WriteStaged(padded_size).map([&] { staged_size_ = padded_size; });
  }

  Result<> Sync() override { return file_->Sync(); }
  Result<> Truncate(uint64_t size) override {
    staged_size_ = 0;
    return file_->Truncate(size);
  }
  [[nodiscard]] Result<uint64_t> GetSize() const override { return file_->GetSize(); }
  // For a file system that falls back to the page cache.
  void StartWriteBack(uint64_t offset, uint64_t size) override {
    file_->StartWriteBack(offset, size);
  }

 private:
  // Starts the buffer with the bytes that precede `offset` in its block. It now has `valid_size`.
  Result<> StagePrefix(uint64_t offset, size_t valid_size) {
    const MutableBytes prefix = staging_.GetMutableBytes().first(offset % kDirectIoAlignment);
    const uint64_t begin = std::exchange(staged_offset_, offset - prefix.size());
    if (offset < begin || offset > begin + valid_size) return file_->Read(staged_offset_, prefix);
    std::memmove(prefix.data(), prefix.data() + (staged_offset_ - begin), prefix.size());
    return {};
  }

  Result<> WriteStaged(size_t size) {
    return file_->WriteUncached(staged_offset_,
                                std::array{staging_.GetResidentBytes().first(size)});
  }

  FileRef file_;
  MemoryPayload staging_{kStagingBytes};
  // The range of the file that the buffer has, after the last write or with its pieces.
  uint64_t staged_offset_ = 0;
  size_t staged_size_ = 0;
  bool has_unwritten_piece_ = false;
};

}  // namespace

FileRef WrapForDirectAppends(FileRef file) { return std::make_shared<DirectFile>(std::move(file)); }

}  // namespace coflow
