// A Store for large runs without faults: it models the time of writes and syncs, cannot be
// replayed, and keeps only the checksum of each blob.
#pragma once

#include <map>

#include "store/executor.h"
#include "store/store.h"

namespace coflow {

// A blob of a TimingStore. Reads fail; `checksum` covers every byte that was appended.
class DigestPayload final : public Payload {
 public:
  DigestPayload(uint64_t size, std::optional<uint64_t> checksum)
      : size_(size), checksum_(checksum) {}

  [[nodiscard]] uint64_t GetSize() const override { return size_; }
  Result<> Read(uint64_t offset, MutableBytes destination) const override;
  [[nodiscard]] bool IsOnDisk() const override { return true; }
  [[nodiscard]] std::optional<uint64_t> GetChecksum() const { return checksum_; }

 private:
  uint64_t size_;
  std::optional<uint64_t> checksum_;
};

class TimingStore final : public Store {
 public:
  explicit TimingStore(Executor& executor) : executor_(executor) {}

  void Replay(const RecordVisitor& /*visitor*/) override {}
  PayloadRef Append(Group group, Bytes record, PayloadRef payload) override;
  void Drop(Group group) override;
  void RequestSync() override;
  [[nodiscard]] LogSequence GetAppendedSequence() const override { return appended_sequence_; }
  [[nodiscard]] LogSequence GetDurableSequence() const override { return durable_sequence_; }
  std::unique_ptr<BlobWriter> OpenBlob(Group group, uint64_t name, uint64_t size,
                                       uint64_t resume_offset) override;
  PayloadRef GetBlob(Group group, uint64_t name, uint64_t size) override;
  [[nodiscard]] uint64_t GetBlobVersion() const override { return blob_version_; }
  void SetBlobsYielding(bool is_yielding) override { are_blobs_yielding_ = is_yielding; }
  [[nodiscard]] std::optional<Error> GetWriteError() const override { return std::nullopt; }
  [[nodiscard]] uint64_t GetUnsyncedBytes() const override { return unsynced_bytes_; }

 private:
  struct Blob;
  class Writer;

  void AppendBytes(uint64_t byte_count);
  void StartCommit();
  void StartBlobWrite(const std::shared_ptr<Blob>& blob);

  Executor& executor_;
  LogSequence appended_sequence_ = 0;
  LogSequence requested_sequence_ = 0;
  LogSequence durable_sequence_ = 0;
  uint64_t unsynced_bytes_ = 0;
  uint64_t blob_version_ = 0;
  bool are_blobs_yielding_ = false;
  bool is_committing_ = false;
  bool is_flush_timer_set_ = false;
  std::map<Group, std::map<uint64_t, std::shared_ptr<Blob>>> blobs_;
};

}  // namespace coflow
