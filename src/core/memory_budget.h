// Divides memory_quota_bytes among the roles that hold bytes for other hosts.
//
// Calls and requests cannot wait, so they are refused when the quota is full. Reassembly can wait,
// so it takes at most half of what they leave. It never waits for them: see InboundGroup.
#pragma once

#include <algorithm>
#include <cstdint>

namespace coflow {

struct MemoryBudget {
  [[nodiscard]] uint64_t GetReassemblyBytes() const { return reserved_bytes + unreserved_bytes; }
  [[nodiscard]] uint64_t GetReassemblyLimit() const {
    const uint64_t pinned_bytes = request_bytes + (can_evict_calls ? 0 : call_bytes);
    return (quota_bytes - std::min(quota_bytes, pinned_bytes)) / 2;
  }
  [[nodiscard]] uint64_t GetUsedBytes() const {
    return call_bytes + request_bytes + std::min(GetReassemblyBytes(), quota_bytes / 2);
  }
  [[nodiscard]] bool HasRoom(uint64_t size) const { return GetUsedBytes() + size <= quota_bytes; }
  // The bytes of waiting flows must leave room for the flows that are being served.
  [[nodiscard]] bool HasUnreservedRoom() const {
    return unreserved_bytes < GetReassemblyLimit() / 2 && HasRoom(0);
  }

  uint64_t quota_bytes = 0;
  // Each role keeps its own count up to date.
  uint64_t call_bytes = 0;        // Calls, with their retained replies.
  uint64_t request_bytes = 0;     // Requests that are arriving, or are being relayed.
  uint64_t reserved_bytes = 0;    // Reassembly of the flows that are being granted.
  uint64_t unreserved_bytes = 0;  // The bytes so far of flows that wait for a turn or a sender.
  bool can_evict_calls = false;   // Sent replies will make room as reassembly grows.
};

}  // namespace coflow
