#include "store/log_format.h"

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cstring>
#include <deque>
#include <utility>

#include "base/codec.h"
#include "base/xxh3.h"
#include "store/try.h"

namespace coflow {
namespace {

constexpr std::string_view kSegmentPrefix = "log-";
constexpr std::array<char, 8> kMagic = {'c', 'o', 'f', 'l', 'o', 'w', 'l', 'g'};
constexpr uint32_t kFormatVersion = 6;
constexpr uint32_t kFirstVersionWithHost = 5;
constexpr uint64_t kIoStepBytes = uint64_t{1} << 20;

struct SegmentHeader {
  std::array<char, 8> magic{};
  uint32_t version = 0;
  uint32_t host_id = 0;
  uint64_t index = 0;
  uint64_t salt = 0;
  uint64_t checksum = 0;
};

static_assert(std::endian::native == std::endian::little);
static_assert(sizeof(SegmentHeader) == kSegmentHeaderBytes);
static_assert(sizeof(FrameHeader) == kFrameHeaderBytes);

template <typename T>
Bytes GetBytes(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

uint64_t ComputeHash(Bytes bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

// Covers all of a header but its last field, which holds the result.
template <typename Header>
uint64_t ComputeHeaderChecksum(const Header& header, uint64_t offset) {
  return ComputeHash(GetBytes(header).first(sizeof header - sizeof(uint64_t)), offset);
}

bool IsValidHeader(const FrameHeader& header, uint64_t salt, uint64_t offset) {
  return header.salt == salt && header.header_checksum == ComputeHeaderChecksum(header, offset);
}

// Gathers parts into few writes, without copying resident payloads.
class GatherWriter {
 public:
  GatherWriter(File& file, uint64_t offset) : file_(file), begin_(offset), end_(offset) {}

  void Add(Bytes bytes) {
    parts_.push_back(bytes);
    end_ += bytes.size();
  }

  Result<> AddPayload(const Payload& payload, uint64_t seed, bool allows_loss) {
    const Bytes resident = payload.GetResidentBytes();
    for (uint64_t offset = 0; offset < payload.GetSize(); offset += kBlockBytes) {
      const uint64_t size = std::min(kBlockBytes, payload.GetSize() - offset);
      bool is_lost = false;
      if (resident.empty()) {
        const Result<> result = payload.Read(offset, buffers_.emplace_back(size));
        is_lost = !result && allows_loss && result.error().code == ErrorCode::kDataLoss;
        has_read_failed_ = !result && !is_lost;
        if (!is_lost) COFLOW_STORE_TRY(result);
      }
      const Bytes block = resident.empty() ? buffers_.back() : resident.subspan(offset, size);
      const uint64_t checksum = ComputeHash(block, seed + end_);
      Add(block);
      Add(GetBytes(checksums_.emplace_back(is_lost ? ~checksum : checksum)));
      if (end_ - begin_ >= kIoStepBytes) COFLOW_STORE_TRY(WritePiece());
    }
    return {};
  }

  Result<> Finish() { return file_.Write(begin_, parts_); }
  [[nodiscard]] bool HasReadFailed() const { return has_read_failed_; }

 private:
  Result<> WritePiece() {
    COFLOW_STORE_TRY(file_.WritePiece(begin_, parts_));
    begin_ = end_;
    parts_.clear();
    buffers_.clear();
    checksums_.clear();
    return {};
  }

  File& file_;
  uint64_t begin_;
  uint64_t end_;
  std::vector<Bytes> parts_;
  std::deque<std::vector<std::byte>> buffers_;
  std::deque<uint64_t> checksums_;
  bool has_read_failed_ = false;
};

// Whether the entries' payloads exactly fill the frame.
bool HasValidPayloadSizes(const InputFrame& frame) {
  uint64_t remaining = frame.header.payload_bytes;
  for (const Entry& entry : frame.entries) {
    if (entry.type != EntryType::kPayloadRecord) continue;
    if (entry.size > remaining || ComputeStoredSize(entry.size) > remaining) return false;
    remaining -= ComputeStoredSize(entry.size);
  }
  return remaining == 0;
}

}  // namespace

template <typename Codec>
void Entry::Serialize(Codec& codec) {
  codec(type, number);
  codec.Require(type >= EntryType::kRecord && type <= EntryType::kRetiredSegment);
  if (type <= EntryType::kDrop) codec(Fixed64{group.key}, group.kind);
  if (type <= EntryType::kPayloadRecord) codec(record);
  if (type == EntryType::kPayloadRecord || type == EntryType::kSealedSegment) codec(size);
}

void OutputFrame::AddEntry(const Entry& entry, PayloadRef payload) {
  Encoder{entries}(entry);
  header.entry_bytes = entries.size();
  if (!payload) return;
  header.payload_bytes += ComputeStoredSize(entry.size);
  payloads.push_back(std::move(payload));
}

std::string FormatSegmentName(uint64_t index) {
  return fmt::format("{}{:016x}", kSegmentPrefix, index);
}

std::optional<uint64_t> ParseSegmentName(const std::string& name) {
  if (!name.starts_with(kSegmentPrefix)) return std::nullopt;
  uint64_t index = 0;
  std::from_chars(name.data() + kSegmentPrefix.size(), name.data() + name.size(), index, 16);
  return name == FormatSegmentName(index) ? std::optional(index) : std::nullopt;
}

tl::unexpected<Error> MakeCorruptionError(const std::string& path, uint64_t offset,
                                          const std::string& cause) {
  return MakeError(ErrorCode::kDataLoss,
                   "log segment {} is corrupt at offset {}: {}. Check the disk, move the data "
                   "directory aside and restart the daemon; it then fetches unreleased flows from "
                   "their senders",
                   path, offset, cause);
}

tl::unexpected<Error> MakeOverwriteError(uint64_t segment_index, uint64_t offset) {
  return MakeError(ErrorCode::kDataLoss,
                   "{} is overwritten, truncated or unreadable at offset {}, so a restart would "
                   "not find new data. Restart the daemon",
                   FormatSegmentName(segment_index), offset);
}

Result<> WriteSegmentHeader(File& file, uint64_t index, uint64_t salt, HostId host_id) {
  SegmentHeader header{kMagic, kFormatVersion, host_id, index, salt};
  header.checksum = ComputeHeaderChecksum(header, 0);
  return file.Write(0, std::array{GetBytes(header)});
}

Result<uint64_t> ReadSegmentHeader(const File& file, const std::string& path, uint64_t index,
                                   HostId host_id) {
  SegmentHeader header;
  const Result<> result = file.Read(0, std::as_writable_bytes(std::span(&header, 1)));
  if (!result && file.GetSize().value_or(sizeof header) >= sizeof header)
    return tl::unexpected(result.error());
  if (!result || header.magic != kMagic || header.checksum != ComputeHeaderChecksum(header, 0) ||
      header.index != index) {
    return MakeCorruptionError(path, 0, "invalid segment header");
  }
  if (header.version == 0 || header.version > kFormatVersion) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} has format version {}; this daemon supports 1 to {}", path, header.version,
                     kFormatVersion);
  }
  if (header.version >= kFirstVersionWithHost && header.host_id != host_id) {
    return MakeError(ErrorCode::kConflict,
                     "{} belongs to the host with id {}, but this host has id {}. Use this host's "
                     "own data directory or an empty one",
                     path, header.host_id, host_id);
  }
  return header.salt;
}

Result<uint32_t> ReadFormatVersion(const File& file) {
  SegmentHeader header;
  return file.Read(0, std::as_writable_bytes(std::span(&header, 1))).map([&] {
    return header.version;
  });
}

Result<> WriteZeros(File& file, uint64_t begin, uint64_t end) {
  static constexpr std::array<std::byte, 4096> kZeros{};
  std::vector<Bytes> parts;
  for (uint64_t offset = begin; offset < end; offset += kZeros.size()) {
    parts.push_back(Bytes(kZeros).first(std::min(kZeros.size(), end - offset)));
  }
  return parts.empty() ? Result<>() : file.Write(begin, parts);
}

Result<> WriteFrame(File& file, const OutputFrame& frame, std::optional<size_t>* unreadable_index) {
  FrameHeader header = frame.header;
  header.entry_checksum = ComputeHash(frame.entries, header.GetBlockSeed());
  header.header_checksum = ComputeHeaderChecksum(header, frame.offset);
  GatherWriter writer(file, frame.offset);
  writer.Add(GetBytes(header));
  writer.Add(frame.entries);
  for (size_t index = 0; index < frame.payloads.size(); ++index) {
    const Result<> result = writer.AddPayload(*frame.payloads[index], header.GetBlockSeed(),
                                              index >= frame.relocated_payload_count);
    if (writer.HasReadFailed() && unreadable_index != nullptr) *unreadable_index = index;
    COFLOW_STORE_TRY(result);
  }
  return writer.Finish();
}

Result<> WriteSyncMarker(File& file, uint64_t offset, uint64_t salt, uint64_t number) {
  return WriteFrame(file, {.offset = offset, .header = {salt, number, offset}});
}

Result<std::optional<InputFrame>> ReadFrame(const File& file, uint64_t salt, uint64_t offset,
                                            uint64_t limit) {
  if (limit < offset + kFrameHeaderBytes) return std::nullopt;
  InputFrame frame;
  const FrameHeader& header = frame.header;
  COFLOW_STORE_TRY(file.Read(offset, std::as_writable_bytes(std::span(&frame.header, 1))));
  const uint64_t available = limit - offset - kFrameHeaderBytes;
  if (!IsValidHeader(header, salt, offset) || header.entry_bytes > available ||
      header.payload_bytes > available - header.entry_bytes) {
    return std::nullopt;
  }
  frame.entry_buffer.resize(header.entry_bytes);
  COFLOW_STORE_TRY(file.Read(offset + kFrameHeaderBytes, frame.entry_buffer));
  if (header.entry_checksum != ComputeHash(frame.entry_buffer, header.GetBlockSeed())) {
    return std::nullopt;
  }
  Decoder decoder(frame.entry_buffer);
  while (decoder.GetRemainingSize() > 0) decoder(frame.entries.emplace_back());
  if (!decoder.IsValid() || !HasValidPayloadSizes(frame)) return std::nullopt;
  return frame;
}

Result<bool> VerifyPayloads(const File& file, const InputFrame& frame, uint64_t payload_offset) {
  std::vector<std::byte> buffer;
  for (const Entry& entry : frame.entries) {
    if (entry.type != EntryType::kPayloadRecord) continue;
    for (uint64_t remaining = entry.size; remaining > 0;) {
      const uint64_t size = std::min(kBlockBytes, remaining);
      const auto status =
          ReadBlock(file, frame.header.GetBlockSeed(), payload_offset, size, buffer);
      COFLOW_STORE_TRY(status);
      if (*status == BlockStatus::kCorrupt) return false;
      payload_offset += ComputeStoredSize(size);
      remaining -= size;
    }
  }
  return true;
}

Result<bool> HasDamagedFrameHeader(const File& file, uint64_t salt, uint64_t offset,
                                   uint64_t limit) {
  if (limit < offset + kFrameHeaderBytes) return false;
  FrameHeader header;
  COFLOW_STORE_TRY(file.Read(offset, std::as_writable_bytes(std::span(&header, 1))));
  const bool has_salt = std::exchange(header.salt, salt) == salt;
  return has_salt != IsValidHeader(header, salt, offset);
}

Result<std::vector<FrameHeader>> FindFrameHeaders(const File& file, uint64_t salt, uint64_t begin,
                                                  uint64_t end) {
  std::vector<FrameHeader> headers;
  std::vector<std::byte> buffer;
  for (uint64_t base = begin; base + kFrameHeaderBytes <= end; base += kBlockBytes) {
    buffer.resize(std::min(kBlockBytes + kFrameHeaderBytes - 1, end - base));
    COFLOW_STORE_TRY(file.Read(base, buffer));
    for (size_t index = 0; index + kFrameHeaderBytes <= buffer.size(); ++index) {
      if (std::memcmp(&buffer[index], &salt, sizeof salt) != 0) continue;
      FrameHeader header;
      std::memcpy(&header, &buffer[index], sizeof header);
      if (IsValidHeader(header, salt, base + index)) headers.push_back(header);
    }
  }
  return headers;
}

Result<BlockStatus> ReadBlock(const File& file, uint64_t seed, uint64_t offset, uint64_t size,
                              std::vector<std::byte>& buffer) {
  uint64_t stored_checksum = 0;
  buffer.resize(size + sizeof stored_checksum);
  COFLOW_STORE_TRY(file.Read(offset, buffer));
  std::memcpy(&stored_checksum, &buffer[size], sizeof stored_checksum);
  const uint64_t checksum = ComputeHash(Bytes(buffer).first(size), seed + offset);
  if (stored_checksum == checksum) return BlockStatus::kValid;
  return stored_checksum == ~checksum ? BlockStatus::kLostSource : BlockStatus::kCorrupt;
}

}  // namespace coflow
