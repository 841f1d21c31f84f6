// Recovers a log whose entries, and then raw bytes, come from the input.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstdlib>

#include "../store/manual_executor.h"
#include "store/log_format.h"
#include "store/memory_file_system.h"
#include "store/segment_pool.h"

namespace coflow {
namespace {

// Frames get valid checksums, so that the input reaches the entry decoder and the index.
void WriteSegment(MemoryFileSystem& disk, uint64_t index, FuzzedDataProvider& input) {
  const WritableSegment segment =
      CreateSegment(disk, kTemporarySegmentName, {index, 32 << 10}, 0).value();
  uint64_t offset = kSegmentHeaderBytes;
  for (uint64_t number = 1; number < 8 && input.ConsumeBool(); ++number) {
    OutputFrame frame{offset,
                      {segment.salt, number, input.ConsumeIntegralInRange<uint64_t>(0, 999)}};
    frame.entries = input.ConsumeBytes<std::byte>(input.ConsumeIntegral<uint8_t>());
    frame.header.entry_bytes = frame.entries.size();
    if (input.ConsumeBool()) {
      frame.AddEntry({.type = EntryType::kPayloadRecord, .number = number, .size = 3},
                     MemoryPayload::Copy(std::as_bytes(std::span("abc", 3))));
    }
    if (!WriteFrame(*segment.file, frame)) std::abort();
    offset += frame.header.GetFrameSize();
  }
  while (input.ConsumeBool()) {
    disk.CorruptByte(FormatSegmentName(index), input.ConsumeIntegralInRange<uint64_t>(0, offset));
  }
}

void RecoverInput(FuzzedDataProvider& input) {
  const auto disk = std::make_shared<MemoryFileSystem>();
  WriteSegment(*disk, 1, input);
  if (input.ConsumeBool()) WriteSegment(*disk, 2, input);
  ManualExecutor executor;
  const auto store = OpenStore(disk, executor, {});
  if (!store) return;
  (*store)->Replay([](Group, Bytes, const PayloadRef& payload) {
    // Recovery has verified every payload that it returns.
    if (payload && !payload->Read(0, MemoryPayload(payload->GetSize()).GetMutableBytes())) {
      std::abort();
    }
  });
  (*store)->Drop({input.ConsumeIntegral<uint8_t>()});
  executor.RunUntilIdle();
}

}  // namespace
}  // namespace coflow

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  coflow::RecoverInput(input);
  return 0;
}
