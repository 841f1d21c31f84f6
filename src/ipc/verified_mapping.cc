#include "ipc/verified_mapping.h"

#include "base/error.h"
#include "ipc/parallel_checksum.h"

namespace coflow::ipc {
namespace {

constexpr uint64_t kVerifiedBlockBytes = 64 << 10;
static_assert(kChecksumBlockBytes % kVerifiedBlockBytes == 0);

// It is the deleter of the mapping's reference, so it is reachable from ReceivedFlow::owner, whose
// type is part of the library's ABI.
struct VerifiedMapping {
  void operator()(const Payload* /*payload*/) { mapping = nullptr; }

  PayloadRef mapping;
  std::vector<uint64_t> block_checksums;
};

Bytes GetVerifiedBlock(Bytes bytes, uint64_t offset) {
  return bytes.subspan(offset, std::min(bytes.size() - offset, kVerifiedBlockBytes));
}

}  // namespace

Result<uint64_t> AttachBlockChecksums(PayloadRef& mapping, const std::stop_token& stop) {
  const Bytes bytes = mapping->GetResidentBytes();
  std::vector<uint64_t> checksums((bytes.size() + kVerifiedBlockBytes - 1) / kVerifiedBlockBytes);
  Result<uint64_t> checksum =
      ComputeMappingChecksum(bytes, {}, stop, [&](uint64_t copy_offset, Bytes copy) {
        for (uint64_t offset = 0; offset < copy.size(); offset += kVerifiedBlockBytes) {
          checksums[(copy_offset + offset) / kVerifiedBlockBytes] =
              ComputeChecksum(GetVerifiedBlock(copy, offset));
        }
        UnmapFilePages(bytes, copy_offset, copy.size());
      });
  mapping = PayloadRef(mapping.get(), VerifiedMapping{mapping, std::move(checksums)});
  return checksum;
}

Result<> CopyVerifiedBytes(Bytes bytes, const std::shared_ptr<const void>& owner, uint64_t offset,
                           MutableBytes destination) {
  const auto* verified = std::get_deleter<VerifiedMapping>(owner);
  if (verified == nullptr) return CopyFromMapping(bytes, offset, destination);
  const Bytes mapping = verified->mapping->GetResidentBytes();
  offset += bytes.data() - mapping.data();
  std::vector<std::byte> buffer;
  while (!destination.empty()) {
    const uint64_t skipped_size = offset % kVerifiedBlockBytes;
    const uint64_t block_offset = offset - skipped_size;
    const size_t block_size = GetVerifiedBlock(mapping, block_offset).size();
    const size_t size = std::min(block_size - skipped_size, destination.size());
    const bool is_partial = size < block_size;
    if (is_partial) buffer.resize(block_size);
    const MutableBytes block = is_partial ? MutableBytes(buffer) : destination.first(size);
    if (auto copied = CopyFromMapping(mapping, block_offset, block); !copied) return copied;
    if (size == destination.size() || block_offset % kChecksumBlockBytes == 0)
      UnmapFilePages(mapping, block_offset, block_size);
    if (ComputeChecksum(block) != verified->block_checksums[block_offset / kVerifiedBlockBytes]) {
      return MakeError(ErrorCode::kDataLoss,
                       "the {} bytes at offset {} of its file were damaged after the Read",
                       block_size, block_offset);
    }
    if (is_partial) CopyBytes(block.subspan(skipped_size, size), destination.data());
    offset += size;
    destination = destination.subspan(size);
  }
  return {};
}

}  // namespace coflow::ipc
