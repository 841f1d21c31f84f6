#include "client/flow_source.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "ipc/messages.h"
#include "ipc/payloads.h"

namespace coflow {
namespace {

using ImplRef = std::shared_ptr<FlowSource::Impl>;

ImplRef MakeResidentSource(PayloadRef payload) {
  const uint64_t checksum = ComputeChecksum(payload->GetResidentBytes());
  return std::make_shared<FlowSource::Impl>(FlowSource::Impl{std::move(payload), checksum});
}

Result<> WriteAll(int file, Bytes bytes) {
  while (!bytes.empty()) {
    const ssize_t size = write(file, bytes.data(), bytes.size());
    if (size < 0 && errno == EINTR) continue;
    if (size < 0) return ipc::MakeSystemError(errno, "cannot write to shared memory");
    bytes = bytes.subspan(size);
  }
  return {};
}

ImplRef CopyToSharedMemory(Bytes bytes) {
  return std::make_shared<FlowSource::Impl>(FlowSource::Impl{
      ipc::CreateSharedMemory(bytes.size(), [&](int file) { return WriteAll(file, bytes); }),
      ComputeChecksum(bytes)});
}

}  // namespace

FlowSource FlowSource::Copy(std::span<const std::byte> bytes) {
  return FlowSource(bytes.size() > ipc::kMaxInlineBytes
                        ? CopyToSharedMemory(bytes)
                        : MakeResidentSource(MemoryPayload::Copy(bytes)));
}

FlowSource FlowSource::Borrow(std::span<const std::byte> bytes, std::shared_ptr<const void> owner) {
  return FlowSource(bytes.size() > ipc::kMaxInlineBytes
                        ? CopyToSharedMemory(bytes)
                        : MakeResidentSource(ipc::BorrowBytes(bytes, std::move(owner))));
}

Result<FlowSource> FlowSource::Allocate(size_t size,
                                        const std::function<void(std::span<std::byte>)>& fill) {
  if (size <= ipc::kMaxInlineBytes) {
    auto payload = MemoryPayload::Allocate(size);
    std::ranges::fill(payload->GetMutableBytes(), std::byte{0});
    fill(payload->GetMutableBytes());
    return FlowSource(MakeResidentSource(std::move(payload)));
  }
  if (size > kMaxFlowBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "size must be at most {}, got {}", kMaxFlowBytes,
                     size);
  }
  uint64_t checksum = 0;
  auto payload = ipc::CreateSharedMemory(size, [&](int file) -> Result<> {
    // Without this, a lack of memory would raise SIGBUS in `fill`.
    if (TEMP_FAILURE_RETRY(fallocate(file, 0, 0, static_cast<off_t>(size))) != 0) {
      return ipc::MakeSystemError(errno, "cannot allocate shared memory");
    }
    void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, file, 0);
    if (address == MAP_FAILED) return ipc::MakeSystemError(errno, "cannot map shared memory");
    const std::shared_ptr<void> mapping(address, [size](void* start) { munmap(start, size); });
    const MutableBytes bytes(static_cast<std::byte*>(address), size);
    fill(bytes);
    checksum = ComputeChecksum(bytes);
    return {};
  });
  if (!payload) return tl::unexpected(payload.error());
  return FlowSource(std::make_shared<Impl>(Impl{std::move(payload), checksum}));
}

}  // namespace coflow
