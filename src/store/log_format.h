// Reads and writes the bytes of log segments, as docs/disk-format.md specifies them. Blocking.
#pragma once

#include <optional>
#include <vector>

#include "store/file_system.h"
#include "store/store.h"

namespace coflow {

inline constexpr uint64_t kSegmentHeaderBytes = 40;
inline constexpr uint64_t kFrameHeaderBytes = 56;
// A payload is stored in blocks, each followed by its checksum.
inline constexpr uint64_t kBlockBytes = uint64_t{64} << 10;

constexpr uint64_t ComputeStoredSize(uint64_t payload_size) {
  return payload_size + (payload_size + kBlockBytes - 1) / kBlockBytes * sizeof(uint64_t);
}

std::string FormatSegmentName(uint64_t index);
std::optional<uint64_t> ParseSegmentName(const std::string& name);

// Names the location and tells the operator how to proceed.
tl::unexpected<Error> MakeCorruptionError(const std::string& path, uint64_t offset,
                                          const std::string& cause);

// For a running log that finds its own earlier writes changed.
tl::unexpected<Error> MakeOverwriteError(uint64_t segment_index, uint64_t offset);

enum class EntryType : uint8_t {
  kRecord = 1,
  kPayloadRecord,
  kDrop,
  kSealedSegment,   // Segment `number` is part of the log, and its frames end at `size`.
  kRetiredSegment,  // Segment `number` is no longer part of the log.
};

struct Entry {
  EntryType type = EntryType::kRecord;
  uint64_t number = 0;  // A log sequence or a segment index.
  Group group;
  Bytes record;
  uint64_t size = 0;  // Of the payload or the segment.

  template <typename Codec>
  void Serialize(Codec& codec);
};

struct FrameHeader {
  uint64_t salt = 0;    // The segment's.
  uint64_t number = 0;  // Increases with each write, so that overwritten frames are recognized.
  uint64_t synced_offset = 0;  // The segment was durable up to here before this frame was written.
  uint64_t entry_bytes = 0;
  uint64_t payload_bytes = 0;
  uint64_t entry_checksum = 0;
  uint64_t header_checksum = 0;

  [[nodiscard]] uint64_t GetBlockSeed() const { return salt + (number << 40); }
  [[nodiscard]] uint64_t GetFrameSize() const {
    return kFrameHeaderBytes + entry_bytes + payload_bytes;
  }
};

// A frame without entries is a sync marker: it only carries `synced_offset`.
struct OutputFrame {
  uint64_t offset = 0;
  FrameHeader header;  // Without the checksums.
  std::vector<std::byte> entries;
  std::vector<PayloadRef> payloads;
  // The first payloads are copies of durable ones, and fail the write if they are unreadable. Any
  // other whose source reports kDataLoss is stored as lost, because no retry would succeed.
  size_t relocated_payload_count = 0;

  void AddEntry(const Entry& entry, PayloadRef payload = nullptr);
};

struct InputFrame {
  FrameHeader header;
  std::vector<std::byte> entry_buffer;
  std::vector<Entry> entries;  // Point into `entry_buffer`.
};

Result<> WriteSegmentHeader(File& file, uint64_t index, uint64_t salt, HostId host_id);
// Returns the salt. Fails with kConflict if the segment names another host than `host_id`.
Result<uint64_t> ReadSegmentHeader(const File& file, const std::string& path, uint64_t index,
                                   HostId host_id);
// For a segment that ReadSegmentHeader has accepted.
Result<uint32_t> ReadFormatVersion(const File& file);

Result<> WriteZeros(File& file, uint64_t begin, uint64_t end);
// If it fails because a payload cannot be read, it sets `unreadable_index` to that payload's.
Result<> WriteFrame(File& file, const OutputFrame& frame,
                    std::optional<size_t>* unreadable_index = nullptr);
// Records that the segment is durable up to `offset`. The next frame may overwrite the marker.
Result<> WriteSyncMarker(File& file, uint64_t offset, uint64_t salt, uint64_t number);

// Verifies the header and the entries of the frame at `offset`. Empty if they are invalid or the
// frame crosses `limit`.
Result<std::optional<InputFrame>> ReadFrame(const File& file, uint64_t salt, uint64_t offset,
                                            uint64_t limit);
// Whether the payloads of `frame`, which start at `payload_offset`, match their checksums.
Result<bool> VerifyPayloads(const File& file, const InputFrame& frame, uint64_t payload_offset);
// Whether the bytes at `offset` are an invalid frame header of this segment: they have its salt, or
// lack only that.
Result<bool> HasDamagedFrameHeader(const File& file, uint64_t salt, uint64_t offset,
                                   uint64_t limit);
// Every valid frame header in [begin, end), whatever precedes it.
Result<std::vector<FrameHeader>> FindFrameHeaders(const File& file, uint64_t salt, uint64_t begin,
                                                  uint64_t end);

enum class BlockStatus : uint8_t { kValid, kLostSource, kCorrupt };
// Reads the block of `size` bytes at `offset` into `buffer`.
Result<BlockStatus> ReadBlock(const File& file, uint64_t seed, uint64_t offset, uint64_t size,
                              std::vector<std::byte>& buffer);

}  // namespace coflow
