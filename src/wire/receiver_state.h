// What a holder of copies knows of their receiver's disk. Frames and log records both carry it.
#pragma once

#include <vector>

#include "base/codec.h"
#include "base/spec.h"

namespace coflow {

// Incarnation `boot_id` has synced its log up to `sequence`.
struct LogPosition {
  BootId boot_id = 0;
  uint64_t sequence = 0;

  bool operator==(const LogPosition&) const = default;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{boot_id}, sequence);
  }
};

inline constexpr size_t kMaxLogPositionCount = 4;

struct ReceiverState {
  uint64_t continuity_id = 0;  // See PongFrame; 0 if it is unknown.
  // At most one for each incarnation. They follow the manifests of the successes that it reported.
  std::vector<LogPosition> positions;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{continuity_id}, positions);
    codec.Require(positions.size() <= kMaxLogPositionCount);
  }
};

}  // namespace coflow
