#include "base/payload.h"

#include <algorithm>

#include "base/error.h"
#include "base/xxh3.h"

namespace coflow {
namespace {

constexpr std::align_val_t kPageAlignment{kDirectIoAlignment};

bool IsPageAligned(size_t size) { return size >= (64 << 10) && size % kDirectIoAlignment == 0; }

Result<> CheckPayloadRange(uint64_t offset, uint64_t count, uint64_t payload_size) {
  if (offset <= payload_size && count <= payload_size - offset) return {};
  return MakeError(ErrorCode::kDataLoss, "expected {} bytes, payload has {}", offset + count,
                   payload_size);
}

// Lets std::allocate_shared allocate `trailer->size()` bytes after its object, and stores their
// address in `trailer`.
template <typename T>
struct TrailerAllocator {
  using value_type = T;  // NOLINT(readability-identifier-naming): allocators require the names.

  explicit TrailerAllocator(MutableBytes* bytes) : trailer(bytes) {}
  template <typename Other>  // NOLINTNEXTLINE(google-explicit-constructor)
  TrailerAllocator(const TrailerAllocator<Other>& other) : trailer(other.trailer) {}

  T* allocate(size_t count) {  // NOLINT(readability-identifier-naming)
    auto* block = static_cast<T*>(operator new(count * sizeof(T) + trailer->size()));
    *trailer = {reinterpret_cast<std::byte*>(block + count), trailer->size()};
    return block;
  }
  // NOLINTNEXTLINE(readability-identifier-naming)
  void deallocate(T* block, size_t /*count*/) { operator delete(block); }
  bool operator==(const TrailerAllocator& /*other*/) const { return true; }

  MutableBytes* trailer;  // Valid only until the allocation.
};

class TrailerPayload final : public Payload {
 public:
  explicit TrailerPayload(const MutableBytes* trailer) : bytes_(*trailer) {}

  [[nodiscard]] uint64_t GetSize() const override { return bytes_.size(); }
  Result<> Read(uint64_t offset, MutableBytes destination) const override {
    return ReadBytes(bytes_, offset, destination);
  }
  [[nodiscard]] Bytes GetResidentBytes() const override { return bytes_; }

 private:
  Bytes bytes_;
};

}  // namespace

PayloadRef CopyPayload(Bytes bytes) {
  MutableBytes trailer(const_cast<std::byte*>(bytes.data()), bytes.size());
  PayloadRef payload =
      std::allocate_shared<TrailerPayload>(TrailerAllocator<TrailerPayload>(&trailer), &trailer);
  CopyBytes(bytes, trailer.data());
  return payload;
}

class PayloadSlice final : public Payload {
 public:
  PayloadSlice(PayloadRef whole, uint64_t offset, uint64_t size)
      : whole_(std::move(whole)), offset_(offset), size_(size) {}

  [[nodiscard]] uint64_t GetSize() const override { return size_; }
  Result<> Read(uint64_t offset, MutableBytes destination) const override {
    return CheckPayloadRange(offset, destination.size(), size_).and_then([&] {
      return whole_->Read(offset_ + offset, destination);
    });
  }
  Result<> ReadFromDevice(uint64_t offset, MutableBytes destination) const override {
    return CheckPayloadRange(offset, destination.size(), size_).and_then([&] {
      return whole_->ReadFromDevice(offset_ + offset, destination);
    });
  }
  [[nodiscard]] Bytes GetResidentBytes() const override {
    const Bytes bytes = whole_->GetResidentBytes();
    const bool is_inside = offset_ <= bytes.size() && size_ <= bytes.size() - offset_;
    return is_inside ? bytes.subspan(offset_, size_) : Bytes();
  }
  [[nodiscard]] PayloadRef FindCachedCopy() const override {
    PayloadRef copy = whole_->FindCachedCopy();
    return copy ? std::make_shared<PayloadSlice>(std::move(copy), offset_, size_) : nullptr;
  }
  [[nodiscard]] bool IsOnDisk() const override { return whole_->IsOnDisk(); }
  [[nodiscard]] bool IsPartOfLargerOwner() const override { return true; }
  [[nodiscard]] uint64_t GetSourceDevice() const override { return whole_->GetSourceDevice(); }

 private:
  PayloadRef whole_;
  uint64_t offset_;
  uint64_t size_;
};

PayloadRef PayloadSlicer::Slice(PayloadRef whole, uint64_t offset, uint64_t size) {
  if (!slices_ || slices_->size() == slices_->capacity()) {
    slices_ = std::make_shared<std::vector<PayloadSlice>>();
    slices_->reserve(std::max<size_t>(expected_count_, 1));
  }
  return {slices_, &slices_->emplace_back(std::move(whole), offset, size)};
}

Result<PayloadRef> MakeResident(PayloadRef payload) {
  if (payload->GetResidentBytes().size() == payload->GetSize()) return payload;
  auto copy = MemoryPayload::Allocate(payload->GetSize());
  return payload->Read(0, copy->GetMutableBytes()).map([&] { return PayloadRef(std::move(copy)); });
}

uint64_t ComputeChecksum(Bytes bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

Result<> ReadBytes(Bytes source, uint64_t offset, MutableBytes destination) {
  return CheckPayloadRange(offset, destination.size(), source.size()).map([&] {
    CopyBytes(source.subspan(offset, destination.size()), destination.data());
  });
}

MemoryPayload::MemoryPayload(size_t size)
    : bytes_(static_cast<std::byte*>(
          IsPageAligned(size) ? operator new(size, kPageAlignment) : operator new(size))),
      size_(size),
      capacity_(size) {}

MemoryPayload::~MemoryPayload() {
  if (IsPageAligned(capacity_)) {
    operator delete(bytes_, kPageAlignment);
  } else {
    operator delete(bytes_);
  }
}

void MemoryPayload::Truncate(size_t size) {
  size_ = size;
  if (2 * size >= capacity_) return;
  MemoryPayload smaller(size);
  CopyBytes(GetResidentBytes(), smaller.bytes_);
  std::swap(bytes_, smaller.bytes_);
  std::swap(capacity_, smaller.capacity_);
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
  return ReadBytes(GetResidentBytes(), offset, destination);
}

}  // namespace coflow
