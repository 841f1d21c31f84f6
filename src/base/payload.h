// The bytes of a flow, wherever they are stored.
#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "coflow/types.h"

namespace coflow {

using Bytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;

// Of the addresses, sizes and offsets of writes that bypass the page cache.
inline constexpr size_t kDirectIoAlignment = 4096;

// Returns the end of the copy. GCC 12 compiles std::ranges::copy of a span to a loop over single
// bytes, but this to memmove.
inline std::byte* CopyBytes(Bytes source, std::byte* destination) {
  return std::copy_n(source.data(), source.size(), destination);
}

// The end-to-end checksum of a flow: XXH3, 64 bits, seed 0.
uint64_t ComputeChecksum(Bytes bytes);

// Payload::Read for a payload whose bytes are `source`.
Result<> ReadBytes(Bytes source, uint64_t offset, MutableBytes destination);

struct FileRegion {
  int descriptor = -1;  // Valid while the payload lives.
  uint64_t offset = 0;
};

// Immutable once shared.
class Payload {
 public:
  virtual ~Payload() = default;
  [[nodiscard]] virtual uint64_t GetSize() const = 0;
  // Fills `destination`. A short source fails with kDataLoss, naming both lengths.
  virtual Result<> Read(uint64_t offset, MutableBytes destination) const = 0;
  // The same as Read, but a payload of the store bypasses the caches, so that it finds damage.
  virtual Result<> ReadFromDevice(uint64_t offset, MutableBytes destination) const {
    return Read(offset, destination);
  }
  // Fills `destination` from the kernel's page cache, or returns false. It waits for no device.
  [[nodiscard]] virtual bool TryReadCached(uint64_t /*offset*/,
                                           MutableBytes /*destination*/) const {
    return false;
  }
  // All the bytes, if they stay addressable while the payload lives; otherwise empty.
  [[nodiscard]] virtual Bytes GetResidentBytes() const { return {}; }
  // A resident payload with the same bytes, if a cache has one now; otherwise null.
  [[nodiscard]] virtual std::shared_ptr<const Payload> FindCachedCopy() const { return nullptr; }
  // The file that holds the bytes contiguously, if there is one.
  [[nodiscard]] virtual std::optional<FileRegion> GetFileRegion() const { return std::nullopt; }
  // False if holding the payload pins memory (heap or shared), so that a sender must spill it.
  [[nodiscard]] virtual bool IsOnDisk() const { return false; }
  // True if holding the payload may pin much more memory than its size.
  [[nodiscard]] virtual bool IsPartOfLargerOwner() const { return false; }
  // The device number of the job's file that holds the bytes; 0 for any other payload.
  [[nodiscard]] virtual uint64_t GetSourceDevice() const { return 0; }
};

using PayloadRef = std::shared_ptr<const Payload>;

// Returns `payload` if its bytes are resident, and otherwise a copy of it in memory.
Result<PayloadRef> MakeResident(PayloadRef payload);

// A copy of `bytes` in one allocation.
PayloadRef CopyPayload(Bytes bytes);

class PayloadSlice;

// Makes slices that share one allocation, which lives as long as any of them.
class PayloadSlicer {
 public:
  // `expected_count` slices fit in one allocation.
  explicit PayloadSlicer(size_t expected_count) : expected_count_(expected_count) {}

  // `size` bytes of `whole` from `offset`. Reads beyond the end of `whole` fail.
  PayloadRef Slice(PayloadRef whole, uint64_t offset, uint64_t size);

 private:
  size_t expected_count_;
  std::shared_ptr<std::vector<PayloadSlice>> slices_;
};

class MemoryPayload final : public Payload {
 public:
  // The bytes are uninitialized. From 64 KiB, a multiple of kDirectIoAlignment is also aligned to
  // it.
  static std::shared_ptr<MemoryPayload> Allocate(size_t size);
  static std::shared_ptr<MemoryPayload> Copy(Bytes bytes);

  explicit MemoryPayload(size_t size);
  MemoryPayload(const MemoryPayload&) = delete;
  MemoryPayload& operator=(const MemoryPayload&) = delete;
  ~MemoryPayload() override;

  // Keeps the first `size` bytes, in at most twice that much memory.
  void Truncate(size_t size);
  MutableBytes GetMutableBytes() { return {bytes_, size_}; }
  [[nodiscard]] uint64_t GetSize() const override { return size_; }
  Result<> Read(uint64_t offset, MutableBytes destination) const override;
  [[nodiscard]] Bytes GetResidentBytes() const override { return {bytes_, size_}; }

 private:
  std::byte* bytes_;
  size_t size_;
  size_t capacity_;
};

}  // namespace coflow
