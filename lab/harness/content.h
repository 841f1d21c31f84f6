// Deterministic payloads. Each flow is a window of one endlessly repeated random pattern, at a
// phase chosen by (seed, coflow, flow), so producing it costs nothing and verifying it costs a
// memcmp.
#pragma once

#include "base/payload.h"
#include "base/requests.h"
#include "coflow/client.h"
#include "harness/trace.h"

namespace coflow {

// The period is prime, so bytes that move by a multiple of a block size do not match.
inline constexpr uint64_t kContentPeriod = 4'194'301;

struct FlowContent {
  uint64_t phase = 0;
  uint64_t size = 0;

  static FlowContent Select(uint64_t seed, CoflowIndex coflow, FlowId flow_id, uint64_t size);

  // The bytes from `offset`, at most kContentPeriod of them. They stay valid forever.
  [[nodiscard]] Bytes GetChunk(uint64_t offset = 0) const;
  // Whether `bytes` equal the content at `offset`.
  [[nodiscard]] bool MatchesBytes(uint64_t offset, Bytes bytes) const;
  // Whether `payload` is readable and equals the whole content.
  [[nodiscard]] bool MatchesPayload(const Payload& payload) const;
  // Equals ComputeChecksum of the whole content.
  [[nodiscard]] uint64_t ComputeChecksum() const;
  // A payload that occupies no memory. `is_on_disk` is the value of its IsOnDisk.
  [[nodiscard]] PayloadRef MakePayload(bool is_on_disk = false) const;
  [[nodiscard]] Result<> WriteFile(const std::filesystem::path& path) const;
};

// What one Read returned, compared with the trace.
struct ReadSummary {
  std::optional<Status> status;
  uint32_t verified_count = 0;
  bool has_wrong_bytes = false;  // A flow with other bytes, or one that the host must not receive.
  bool has_duplicate = false;
  bool has_all_flows = false;
};

// Compare every byte. Thread-safe.
ReadSummary VerifyRead(const Trace& trace, uint64_t seed, CoflowIndex coflow, HostId receiver,
                       const ReadResult& result);
ReadSummary VerifyRead(const Trace& trace, uint64_t seed, CoflowIndex coflow, HostId receiver,
                       const FlowData& data);

}  // namespace coflow
