// The blocking I/O on one blob's file.
#pragma once

#include "store/shared_file.h"
#include "store/store.h"

namespace coflow {

// How much of a blob stays in the page cache for its reader.
inline constexpr uint64_t kCachedPrefixBytes = uint64_t{64} << 20;

struct BlobId {
  Group group;
  uint64_t name = 0;
  uint32_t generation = 0;  // Rises when a file that cannot be opened is replaced.
};

std::string FormatBlobName(const BlobId& id);
std::optional<BlobId> ParseBlobName(const std::string& name);

PayloadRef MakeBlobPayload(std::shared_ptr<SharedFile> file, uint64_t size);

// Writes a blob in order and computes its checksum. kDataLoss means that the file's contents are
// lost; after any other error, the call may be repeated.
class BlobFile {
 public:
  BlobFile(std::shared_ptr<FileSystem> file_system, std::string name, uint64_t resume_offset);
  ~BlobFile();

  // The bytes then stay in the page cache, and Sync only closes the file.
  void DisableSyncs() { needs_syncs_ = false; }
  // An existing file of `size` bytes is then overwritten without a truncation.
  void KeepAllocation(uint64_t size) { kept_size_ = size; }
  // Reads the next `size` bytes of the resumed prefix into the checksum.
  Result<> ReadPrefix(uint64_t size);
  // Adds the next bytes to the checksum before they are appended. It may run beside a job, provided
  // that all earlier bytes went through it too.
  void HashAhead(Bytes bytes);
  // `hashed_size` is the prefix of the blob that went through HashAhead.
  Result<> AppendChunks(const std::vector<PayloadRef>& chunks, uint64_t hashed_size);
  // Also closes the file. It is open only while it has unsynced bytes, whose write-back errors a
  // later descriptor could miss.
  Result<> Sync();
  Result<> Rename(std::string name);
  Result<> SyncName();
  [[nodiscard]] uint64_t GetChecksum() const;
  // Whether the last AppendChunks could not open the file, although it lacked no resource.
  [[nodiscard]] bool HasOpenFailed() const { return has_open_failed_; }

 private:
  struct Hasher;

  Result<> OpenForWriting();

  std::shared_ptr<FileSystem> file_system_;
  std::string name_;
  uint64_t resume_offset_;
  uint64_t kept_size_ = resume_offset_;
  uint64_t offset_ = 0;
  std::unique_ptr<Hasher> hasher_;
  FileRef file_;
  bool needs_syncs_ = true;
  bool has_open_failed_ = false;
  bool is_truncated_ = false;
  bool is_name_synced_ = false;
};

}  // namespace coflow
