#include "base/payload.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

#include "base/error.h"

namespace coflow {

uint64_t ComputeChecksum(Bytes bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

MemoryPayload::MemoryPayload(size_t size)
    : bytes_(std::make_unique_for_overwrite<std::byte[]>(size)), size_(size) {}

std::shared_ptr<MemoryPayload> MemoryPayload::Allocate(size_t size) {
  return std::make_shared<MemoryPayload>(size);
}

std::shared_ptr<MemoryPayload> MemoryPayload::Copy(Bytes bytes) {
  auto payload = Allocate(bytes.size());
  CopyBytes(bytes, payload->bytes_.get());
  return payload;
}

Result<> MemoryPayload::Read(uint64_t offset, MutableBytes destination) const {
  if (offset > size_ || destination.size() > size_ - offset) {
    return MakeError(ErrorCode::kDataLoss, "expected {} bytes, payload has {}",
                     offset + destination.size(), size_);
  }
  std::copy_n(bytes_.get() + offset, destination.size(), destination.data());
  return {};
}

}  // namespace coflow
