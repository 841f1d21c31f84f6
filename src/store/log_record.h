#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <list>

#include "store/log_format.h"
#include "store/shared_file.h"

namespace coflow {

struct PayloadLocation {
  std::shared_ptr<SharedFile> file;
  uint64_t offset = 0;
  uint64_t block_seed = 0;
};

// A record, which is also the payload that Store::Append returns: it reads from its source until
// that is evicted, and then from its segment. Only the Payload methods are thread-safe.
class LogRecord final : public Payload {
 public:
  LogRecord(const Entry& entry, PayloadRef source);

  [[nodiscard]] uint64_t GetSize() const override { return payload_size_; }
  Result<> Read(uint64_t offset, MutableBytes destination) const override {
    return ReadRange(offset, destination, /*bypasses_caches=*/false);
  }
  Result<> ReadFromDevice(uint64_t offset, MutableBytes destination) const override {
    return ReadRange(offset, destination, /*bypasses_caches=*/true);
  }
  [[nodiscard]] PayloadRef FindCachedCopy() const override;
  [[nodiscard]] bool IsOnDisk() const override { return true; }

  [[nodiscard]] Entry GetEntry() const;
  [[nodiscard]] Group GetGroup() const { return group_; }
  [[nodiscard]] LogSequence GetSequence() const { return sequence_; }
  [[nodiscard]] bool HasPayload() const { return has_payload_; }
  // Approximate.
  [[nodiscard]] uint64_t GetStoredSize() const;
  [[nodiscard]] const PayloadRef& GetSource() const { return source_; }
  // If the last read from the file did not obtain the stored bytes, which may thus be intact. No
  // other thread may be reading.
  [[nodiscard]] std::optional<Error> GetIoError() const;
  void SetLocation(PayloadLocation location);
  void ReleaseSource();

 private:
  friend class LogIndex;

  Result<> ReadRange(uint64_t offset, MutableBytes destination, bool bypasses_caches) const;

  Group group_;
  LogSequence sequence_;
  uint64_t payload_size_;
  bool has_payload_;
  mutable std::atomic<bool> has_io_error_ = false;
  absl::InlinedVector<std::byte, 48> bytes_;

  mutable std::mutex mutex_;  // Guards changes of the next two, which only the owner makes.
  PayloadRef source_;
  PayloadLocation location_;

  // Maintained by LogIndex.
  uint64_t segment_index_ = 0;
  std::list<std::shared_ptr<LogRecord>>::iterator segment_position_;
  std::optional<std::list<LogRecord*>::iterator> cache_position_;
};

using RecordRef = std::shared_ptr<LogRecord>;

}  // namespace coflow
