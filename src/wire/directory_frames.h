// The frames that replicate the directory; see docs/directory.md. They go only to hosts with
// Capability::kDirectory.
#pragma once

#include <array>
#include <compare>

#include "wire/host_record.h"

namespace coflow {

// A record travels in parts of this size, so that each frame fits the smallest path MTU.
inline constexpr size_t kRecordPartBytes = 440;
// Records are compared in buckets. That of a host is its id modulo this count.
inline constexpr size_t kBucketCount = 64;
// Bit i stands for bucket i.
using BucketSet = uint64_t;
using BucketDigests = std::array<uint32_t, kBucketCount>;

enum class RecordState : uint8_t {
  kLive,
  kSuspected,  // Another host has found it silent, or it has stopped and is expected to restart.
  kDeparted,   // A joiner has stopped.
  kRefused,    // A joiner has an id that a cluster file lists, and must take another.
  // No state of a record. The frame has the registrations that the host's processes may still
  // renew, as an encoded list, and `sequence` is the time left for that in milliseconds.
  kAwaited,
};

// Of two versions of one host's record, the greater replaces the other.
struct RecordVersion {
  uint64_t sequence = 0;
  BootId boot_id = 0;
  RecordState state = RecordState::kLive;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison.
  auto operator<=>(const RecordVersion&) const = default;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(sequence, Fixed64{boot_id}, state);
    codec.Require(sequence < uint64_t{1} << 62 && state <= RecordState::kAwaited);
  }
};

// One part of an encoded HostRecord. A live record has bytes, and a suspected one may have them
// if the query `accepts_lost_records`. Only such a query gets frames of kAwaited.
struct RecordFrame {
  HostId host = kUnknownHost;
  RecordVersion version;
  uint32_t request_id = 0;  // Of the RecordQueryFrame; 0 if the record is pushed.
  uint32_t size = 0;        // Of all parts.
  uint32_t part_index = 0;
  Bytes part;
  // Only for a suspected record with bytes: for how long its host still counts as a member.
  uint16_t membership_seconds = 0;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(host, version, request_id, size, part_index, part);
    if (version.state == RecordState::kSuspected && size > 0)
      SerializeTrailingFields(codec, membership_seconds);
    const size_t offset = part_index * kRecordPartBytes;
    const bool is_awaited = version.state == RecordState::kAwaited;
    codec.Require(host != kUnknownHost && size <= kMaxRecordBytes &&
                  ((size > 0) == (version.state == RecordState::kLive || is_awaited) ||
                   (version.state == RecordState::kSuspected && request_id != 0)) &&
                  (!is_awaited || request_id != 0) && (offset < size || part_index == 0) &&
                  part.size() == std::min(size - offset, kRecordPartBytes));
  }
};

// The source's live records, in short. It is also the source's heartbeat.
struct DirectoryDigestFrame {
  uint64_t sequence = 0;  // Of the source's own record.
  bool is_response = false;
  BucketDigests digests{};

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(sequence);
    SerializeFlags(codec, is_response);
    for (size_t index = 0; index < kBucketCount; index += 2) {
      uint64_t pair = uint64_t{digests[index + 1]} << 32 | digests[index];
      codec(Fixed64{pair});
      if constexpr (Codec::kIsDecoder) {
        digests[index] = static_cast<uint32_t>(pair);
        digests[index + 1] = static_cast<uint32_t>(pair >> 32);
      }
    }
  }
};

// Asks for one page of the records in `buckets`, in the order of their buckets and ids.
struct RecordQueryFrame {
  uint32_t request_id = 0;
  BucketSet buckets = 0;
  HostId first_host = 0;
  uint32_t page_bytes = 0;  // The page ends with the record that reaches this size.
  bool accepts_lost_records = false;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(request_id, Fixed64{buckets}, first_host, page_bytes);
    SerializeTrailingFields(codec, accepts_lost_records);
    codec.Require(request_id != 0);
  }
};

// Follows the RecordFrames of a page.
struct RecordPageFrame {
  uint32_t request_id = 0;
  uint32_t frame_count = 0;
  std::optional<HostId> next_host;   // Absent after the last page.
  bool is_loaded = false;            // The source's directory is complete.
  bool awaits_silent_hosts = false;  // It is not, and hosts that it has not heard may have records.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(request_id, frame_count, next_host);
    SerializeFlags(codec, is_loaded, awaits_silent_hosts);
  }
};

}  // namespace coflow
