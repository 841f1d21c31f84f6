// Recovers a log whose entries, and then raw bytes, come from the input.
#include <cstdlib>

#include "base/codec.h"
#include "store/log_format.h"
#include "store/manual_executor.h"
#include "store/memory_file_system.h"
#include "store/segment_pool.h"

namespace coflow {
namespace {

// Zero at the end of the input.
uint8_t ConsumeByte(Decoder& input) {
  const Bytes bytes = input.GetRaw(1);
  return bytes.empty() ? 0 : static_cast<uint8_t>(bytes[0]);
}

// Frames get valid checksums, so that the input reaches the entry decoder and the index. Returns
// whether it has corrupted a byte.
bool WriteSegment(MemoryFileSystem& disk, uint64_t index, Decoder& input) {
  const WritableSegment segment =
      CreateSegment(disk, kTemporarySegmentName, {index, 32 << 10}, {}).value();
  uint64_t offset = kSegmentHeaderBytes;
  for (uint64_t number = 1; number < 8 && ConsumeByte(input) % 2 != 0; ++number) {
    OutputFrame frame{offset, {segment.salt, number, ConsumeByte(input)}};
    Encoder{frame.entries}.PutRaw(input.GetRaw(ConsumeByte(input)));
    frame.header.entry_bytes = frame.entries.size();
    if (ConsumeByte(input) % 2 != 0) {
      frame.AddEntry({.type = EntryType::kPayloadRecord, .number = number, .size = 3},
                     MemoryPayload::Copy(std::as_bytes(std::span("abc", 3))));
    }
    if (!WriteFrame(*segment.file, frame)) std::abort();
    offset += frame.header.GetFrameSize();
  }
  bool is_corrupted = false;
  while (ConsumeByte(input) % 2 != 0) {
    is_corrupted |= disk.CorruptByte(FormatSegmentName(index), offset * ConsumeByte(input) / 256);
  }
  return is_corrupted;
}

void RecoverInput(Decoder& input) {
  const auto disk = std::make_shared<MemoryFileSystem>();
  bool is_corrupted = WriteSegment(*disk, 1, input);
  if (ConsumeByte(input) % 2 != 0) is_corrupted |= WriteSegment(*disk, 2, input);
  ManualExecutor executor;
  const auto store = OpenStore(disk, executor, {});
  if (!store) return;
  (*store)->Replay([&](Group, Bytes, const PayloadRef& payload) {
    if (!payload || payload->GetSize() == 0) return;
    // A synced payload is verified by its read, which gives the written bytes or reports the
    // damage.
    std::string text(payload->GetSize(), '\0');
    const Result<> read = payload->Read(0, std::as_writable_bytes(std::span(text)));
    if (read ? text != "abc" : !is_corrupted || read.error().code != ErrorCode::kDataLoss)
      std::abort();
  });
  (*store)->Drop({ConsumeByte(input)});
  executor.RunUntilIdle();
}

}  // namespace
}  // namespace coflow

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  coflow::Decoder input(std::as_bytes(std::span(data, size)));
  coflow::RecoverInput(input);
  return 0;
}
