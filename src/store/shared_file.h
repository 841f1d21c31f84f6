#pragma once

#include <atomic>
#include <mutex>

#include "store/file_system.h"

namespace coflow {

// The store needs every file that it opens, so a missing one is lost data.
inline Error ConvertMissingFile(const Error& error) {
  return {error.code == ErrorCode::kNotFound ? ErrorCode::kDataLoss : error.code, error.message};
}

// A file that cannot be opened is as unreadable as one whose reads fail. Only a lack of descriptors
// or memory says nothing about it.
inline Error ConvertOpenError(const Error& error) {
  return {error.code == ErrorCode::kResourceExhausted ? error.code : ErrorCode::kDataLoss,
          error.message};
}

// A read-only file that payloads refer to. It holds no descriptor until it is pinned. Thread-safe.
class SharedFile {
 public:
  SharedFile(std::shared_ptr<FileSystem> file_system, std::string name)
      : file_system_(std::move(file_system)), name_(std::move(name)) {}

  Result<FileRef> Open() {
    const std::lock_guard lock(mutex_);
    ++open_count_;
    return pinned_file_ ? *pinned_file_ : file_system_->Open(name_, OpenMode::kRead);
  }

  // A detached file has no name to open again, so its reads may come from the page cache.
  Result<FileRef> OpenUncached() {
    Result<FileRef> file = file_system_->Open(name_, OpenMode::kReadUncached);
    return is_detached_ ? Open() : file;
  }

  // Keeps the file open from now on, if it can be opened.
  Result<FileRef> Pin() {
    Result<FileRef> file = Open();
    const std::lock_guard lock(mutex_);
    if (file && !pinned_file_) pinned_file_ = file;
    return pinned_file_.value_or(file);
  }

  // Call before the name is removed or reused: later reads get this file or an error. It does
  // nothing if the file has no readers left. Blocking.
  static void Detach(const std::weak_ptr<SharedFile>& reader_file) {
    const std::shared_ptr<SharedFile> self = reader_file.lock();
    if (!self) return;
    Result<FileRef> file = self->Pin();
    const std::lock_guard lock(self->mutex_);
    if (!self->pinned_file_) self->pinned_file_ = std::move(file);
    self->is_detached_ = true;
  }

  // The calls of Open since the last call of this: about one for each read.
  uint64_t TakeOpenCount() { return open_count_.exchange(0); }

  [[nodiscard]] std::string GetPath() const { return file_system_->GetPath(name_); }

 private:
  std::shared_ptr<FileSystem> file_system_;
  std::string name_;
  std::atomic<uint64_t> open_count_ = 0;
  std::atomic<bool> is_detached_ = false;
  std::mutex mutex_;
  std::optional<Result<FileRef>> pinned_file_;
};

}  // namespace coflow
