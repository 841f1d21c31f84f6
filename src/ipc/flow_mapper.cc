#include "ipc/flow_mapper.h"

#include <algorithm>
#include <fstream>
#include <vector>

#include "ipc/payloads.h"
#include "ipc/spool_file.h"

namespace coflow::ipc {

uint64_t FlowMapper::GetDefaultMappingLimit() {
  constexpr uint64_t kKernelDefault = 65530;
  static const uint64_t kMaxMapCount = [] {
    uint64_t count = 0;
    return std::ifstream("/proc/sys/vm/max_map_count") >> count ? count : kKernelDefault;
  }();
  return kMaxMapCount / 4 * 3;
}

Result<PayloadRef> FlowMapper::MapFlow(int file, uint64_t size, uint64_t mapping_limit) {
  static const auto kMappingToken = std::make_shared<char>();  // Each mapping has a reference.
  const auto mapping_count = static_cast<uint64_t>(kMappingToken.use_count()) - 1;
  return mapping_count < mapping_limit ? MapFile(file, size, kMappingToken) : MapCopy(file, size);
}

Result<PayloadRef> FlowMapper::MapCopy(int file, uint64_t size) {
  const Result<SpoolRange> range = AllocateSpoolRange(size);
  if (!range) {
    return MapFile(file, size).map_error([&](Error error) {
      error.message += "; " + range.error().message;
      return error;
    });
  }
  std::vector<std::byte> buffer;
  for (uint64_t offset = 0; offset < size; offset += buffer.size()) {
    buffer.resize(std::min<uint64_t>(size - offset, kMaxInlineBytes));
    const Result<> copied = ReadFileRange(file, offset, buffer, size).and_then([&] {
      return range->WriteBytes(offset, buffer);
    });
    if (!copied) return tl::unexpected(copied.error());
  }
  if (range->file != spool_file_) {
    Result<PayloadRef> mapping =
        MapFile(range->file->descriptor.Get(), range->file_size, range->file->owner);
    if (!mapping) return mapping;
    spool_file_ = range->file;
    spool_mapping_ = *mapping;
  }
  return BorrowBytes(spool_mapping_->GetResidentBytes().subspan(range->offset, size),
                     spool_mapping_);
}

}  // namespace coflow::ipc
