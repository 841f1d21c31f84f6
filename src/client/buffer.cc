#include "client/buffer.h"

#include "ipc/payloads.h"

namespace coflow {
namespace {

template <typename Container>
Buffer AdoptContainer(Container container) {
  const bool is_full = container.capacity() - container.size() <= container.size() / 4;
  auto owner = std::make_shared<const Container>(std::move(container));
  const Bytes bytes = std::as_bytes(std::span(*owner));
  return BufferConverter::MakeBuffer(ipc::BorrowBytes(bytes, std::move(owner), is_full));
}

}  // namespace

Buffer::Buffer(std::span<const std::byte> bytes)
    : Buffer(BufferConverter::MakeBuffer(CopyPayload(bytes))) {}

Buffer::Buffer(std::string text) : Buffer(AdoptContainer(std::move(text))) {}

Buffer::Buffer(std::vector<std::byte> bytes) : Buffer(AdoptContainer(std::move(bytes))) {}

Buffer Buffer::Borrow(std::span<const std::byte> bytes, std::shared_ptr<const void> owner) {
  return BufferConverter::MakeBuffer(ipc::BorrowBytes(bytes, std::move(owner)));
}

Buffer BufferConverter::MakeBuffer(PayloadRef payload) {
  Buffer buffer;
  buffer.bytes_ = payload->GetResidentBytes();
  buffer.payload_ = std::move(payload);
  return buffer;
}

PayloadRef BufferConverter::GetPayload(const Buffer& buffer) {
  return buffer.payload_ ? buffer.payload_ : MemoryPayload::Allocate(0);
}

}  // namespace coflow
