// One flat directory, with POSIX durability rules: data is durable after File::Sync, and a created,
// renamed or removed name after SyncDirectory. A full disk fails with kResourceExhausted.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/payload.h"

namespace coflow {

// Stays usable after its name is removed.
class File {
 public:
  virtual ~File() = default;
  // Fills `destination`; fails with kDataLoss at the end of the file or on an I/O error.
  virtual Result<> Read(uint64_t offset, MutableBytes destination) const = 0;
  // Writes the concatenation of `parts`. A failure may have written any prefix.
  virtual Result<> Write(uint64_t offset, std::span<const Bytes> parts) = 0;
  // The same, for all but the last piece of a long write. The next call must write the next piece.
  virtual Result<> WritePiece(uint64_t offset, std::span<const Bytes> parts) {
    uint64_t size = 0;
    for (const Bytes part : parts) size += part.size();
    return Write(offset, parts).map([&] { StartWriteBack(offset, size); });
  }
  // Like Write, but may bypass the page cache. Sync is still needed. No other thread may use the
  // file.
  virtual Result<> WriteUncached(uint64_t offset, std::span<const Bytes> parts) {
    return Write(offset, parts);
  }
  // After a failure, data written since the last success may be lost even if a later Sync succeeds.
  virtual Result<> Sync() = 0;
  virtual Result<> Truncate(uint64_t size) = 0;
  [[nodiscard]] virtual Result<uint64_t> GetSize() const = 0;
  // Hint: starts writing a range to the device, without waiting.
  virtual void StartWriteBack(uint64_t /*offset*/, uint64_t /*size*/) {}
  // Hint: starts reading a range into the page cache, without waiting.
  virtual void StartReadAhead(uint64_t /*offset*/, uint64_t /*size*/) {}
  // Hint: frees the cached pages that are already on the device.
  virtual void EvictCache(uint64_t /*offset*/, uint64_t /*size*/) {}
  // -1 if the file is not an operating system file.
  [[nodiscard]] virtual int GetDescriptor() const { return -1; }
};

using FileRef = std::shared_ptr<File>;

enum class OpenMode : uint8_t {
  kRead,
  kReadUncached,  // Reads bypass the page cache.
  kReadWrite,
  kCreate,  // Keeps existing contents.
};

struct FileInfo {
  std::string name;
  uint64_t size = 0;
};

// What no copy of a file preserves, but a rename and a change of its owner do. A field is 0 if the
// file system does not keep it.
struct InodeIdentity {
  uint64_t number = 0;
  // Tells apart the files that reuse a number: the birth time, or else a hash of the file handle.
  uint64_t generation = 0;

  bool operator==(const InodeIdentity&) const = default;
};

using SegmentVerifier = std::function<Result<>(uint64_t segment_index)>;

class FileSystem {
 public:
  virtual ~FileSystem() = default;
  // A missing file fails with kNotFound.
  virtual Result<FileRef> Open(const std::string& name, OpenMode mode) = 0;
  // Sorted by name.
  virtual Result<std::vector<FileInfo>> ListFiles() = 0;
  virtual Result<> Rename(const std::string& from, const std::string& to) = 0;
  // Succeeds if the file is missing.
  virtual Result<> Remove(const std::string& name) = 0;
  virtual Result<> SyncDirectory() = 0;
  // The name "." is the directory itself.
  virtual Result<InodeIdentity> GetInodeIdentity(const std::string& name) = 0;
  // Whether the file was created after its last modification, as by `cp -a`, `tar` or `rsync -a`.
  // False if that is unknown.
  virtual bool IsUnmodifiedCopy(const std::string& /*name*/) { return false; }
  // Makes every file durable in one call. Returns false if that is not supported, or has failed.
  virtual bool SyncAllFiles() { return false; }
  // Fails with kDataLoss if another process has removed, replaced or truncated a log segment.
  virtual Result<> CheckSegments() { return {}; }
  // Passes each segment that another process seems to have written, as of the last sync or
  // CheckSegments, to `verifier`. A segment that fails is passed again in the next call.
  virtual Result<> VerifyModifiedSegments(const SegmentVerifier& /*verifier*/) { return {}; }
  // The free space for this process; the largest value if it is unknown.
  [[nodiscard]] virtual uint64_t GetAvailableBytes() const { return UINT64_MAX; }
  // For messages.
  [[nodiscard]] virtual std::string GetPath(const std::string& name) const = 0;
};

// Creates `directory` (mode 0700) if it is missing, and locks it while the result lives. Fails with
// kUnavailable if another process holds the lock. Writes and syncs fail with kDataLoss once another
// process has removed or truncated their file; see DirectoryMonitor. Thread-safe.
Result<std::shared_ptr<FileSystem>> OpenPosixFileSystem(const std::string& directory);

}  // namespace coflow
