#include "base/payload.h"

#include <algorithm>

#include "base/error.h"
#include "base/xxh3.h"

namespace coflow {
namespace {

constexpr std::align_val_t kPageAlignment{kDirectIoAlignment};

bool IsPageAligned(size_t size) { return size >= (64 << 10) && size % kDirectIoAlignment == 0; }

}  // namespace

uint64_t ComputeChecksum(Bytes bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

MemoryPayload::MemoryPayload(size_t size)
    : bytes_(static_cast<std::byte*>(
          IsPageAligned(size) ? operator new(size, kPageAlignment) : operator new(size))),
      size_(size) {}

MemoryPayload::~MemoryPayload() {
  if (IsPageAligned(size_)) {
    operator delete(bytes_, kPageAlignment);
  } else {
    operator delete(bytes_);
  }
}

std::shared_ptr<MemoryPayload> MemoryPayload::Allocate(size_t size) {
  return std::make_shared<MemoryPayload>(size);
}

std::shared_ptr<MemoryPayload> MemoryPayload::Copy(Bytes bytes) {
  auto payload = Allocate(bytes.size());
  CopyBytes(bytes, payload->bytes_);
  return payload;
}

Result<> MemoryPayload::Read(uint64_t offset, MutableBytes destination) const {
  if (offset > size_ || destination.size() > size_ - offset) {
    return MakeError(ErrorCode::kDataLoss, "expected {} bytes, payload has {}",
                     offset + destination.size(), size_);
  }
  std::copy_n(bytes_ + offset, destination.size(), destination.data());
  return {};
}

}  // namespace coflow
