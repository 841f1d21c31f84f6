#include "ipc/parallel_checksum.h"

#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <system_error>
#include <thread>
#include <vector>

#include "base/available_memory.h"
#include "base/error.h"
#include "base/xxh3.h"
#include "ipc/descriptor.h"
#include "ipc/payloads.h"

namespace coflow::ipc {
namespace {

constexpr uint64_t kChecksumBytesPerThread = 32 << 20;
constexpr uint64_t kMaxChecksumThreadCount = 4;

// These two let the kernel do the copy, which then reports a failed page fault as an error. They
// return the number of bytes copied, or -1.
ssize_t CopyWithinProcess(Bytes source, MutableBytes destination) {
  const iovec local{destination.data(), destination.size()};
  const iovec remote{const_cast<std::byte*>(source.data()), source.size()};
  return process_vm_readv(gettid(), &local, 1, &remote, 1, 0);
}

ssize_t CopyThroughFile(Bytes source, MutableBytes destination) {
  const Descriptor file(memfd_create("coflow-copy", MFD_CLOEXEC));
  const ssize_t count = file.IsOpen() ? write(file.Get(), source.data(), source.size()) : -1;
  return count <= 0 ? count : pread(file.Get(), destination.data(), count, 0);
}

}  // namespace

Result<> CopyFromMapping(Bytes mapping, uint64_t offset, MutableBytes destination) {
  while (!destination.empty()) {
    const MutableBytes block = destination.first(std::min(destination.size(), kChecksumBlockBytes));
    const Bytes source = mapping.subspan(offset, block.size());
    ssize_t count = CopyWithinProcess(source, block);
    // A container's seccomp filter can forbid that call.
    if (count < 0 && errno != EFAULT) count = CopyThroughFile(source, block);
    if (count < 0 && errno != EFAULT) return MakeSystemError(errno, "cannot copy its bytes");
    if (count != std::ssize(block)) {
      return MakeError(
          ErrorCode::kDataLoss,
          "cannot read its file at offset {}: the disk failed or the file was truncated", offset);
    }
    offset += block.size();
    destination = destination.subspan(block.size());
  }
  return {};
}

void UnmapFilePages(Bytes file_mapping, uint64_t offset, uint64_t size) {
  // A page fault also maps neighbouring pages, within the range of one page table.
  constexpr uint64_t kMarginBytes = 2 << 20;
  const uint64_t begin = (offset - std::min(offset, kMarginBytes)) / kMarginBytes * kMarginBytes;
  const uint64_t end = std::min<uint64_t>(offset + size + kMarginBytes, file_mapping.size());
  madvise(const_cast<std::byte*>(file_mapping.data()) + begin, end - begin, MADV_DONTNEED);
}

Result<uint64_t> ComputeChecksumInParallel(uint64_t size, BlockLoader load_block) {
  XXH3_state_t state;
  XXH3_64bits_reset(&state);
  Result<> result;  // Both belong to the thread whose block is next.
  std::atomic<uint32_t> claimed_count = 0;
  // Block `index` may be hashed once its slot holds `index`. A slot has at most one waiter.
  std::array<std::atomic<uint32_t>, kMaxChecksumThreadCount> turns{};
  const auto hash_blocks = [&](const std::shared_ptr<MemoryPayload>& buffer) {
    for (bool is_ok = true; is_ok;) {
      const uint32_t index = claimed_count++;
      const uint64_t offset = index * kChecksumBlockBytes;
      if (offset >= size) return;
      const Result<Bytes> block = load_block(
          offset, buffer->GetMutableBytes().first(std::min(size - offset, kChecksumBlockBytes)));
      std::atomic<uint32_t>& turn = turns[index % turns.size()];
      for (uint32_t value = turn; value != index; value = turn) turn.wait(value);
      if (result && !block) result = tl::unexpected(block.error());
      is_ok = result.has_value();
      if (is_ok) XXH3_64bits_update(&state, block->data(), block->size());
      std::atomic<uint32_t>& next_turn = turns[(index + 1) % turns.size()];
      next_turn = index + 1;
      next_turn.notify_one();
    }
  };
  const auto buffer = TryAllocatePayload(std::min(size, kChecksumBlockBytes));
  if (!buffer) return tl::unexpected(MakeOutOfMemoryError());
  std::vector<std::thread> threads;
  try {
    if (size > kChecksumBytesPerThread) threads.reserve(kMaxChecksumThreadCount);
    while (threads.size() + 1 < std::min(size / kChecksumBytesPerThread, kMaxChecksumThreadCount)) {
      const auto own_buffer = TryAllocatePayload(kChecksumBlockBytes);
      if (!own_buffer) break;
      threads.push_back(StartThreadWithinLimits([&, own_buffer] { hash_blocks(own_buffer); }));
    }
  } catch (const std::exception&) {  // Fewer threads only take longer.
  }
  hash_blocks(buffer);
  for (std::thread& thread : threads) thread.join();
  return result.map([&] { return uint64_t{XXH3_64bits_digest(&state)}; });
}

Result<uint64_t> ComputeMappingChecksum(Bytes mapping, MutableBytes copy,
                                        const std::stop_token& stop,
                                        const BlockVisitor& visit_block) {
  return ComputeChecksumInParallel(
      mapping.size(), [&](uint64_t offset, MutableBytes buffer) -> Result<Bytes> {
        if (stop.stop_requested()) {
          return MakeError(ErrorCode::kUnavailable, "the verification was stopped");
        }
        const MutableBytes block = copy.empty() ? buffer : copy.subspan(offset, buffer.size());
        return CopyFromMapping(mapping, offset, block).map([&] {
          if (visit_block) visit_block(offset, block);
          return Bytes(block);
        });
      });
}

}  // namespace coflow::ipc
