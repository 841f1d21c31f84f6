#pragma once

#include <absl/container/flat_hash_map.h>

#include "coflow/types.h"

namespace coflow {

// Limits each kind of log line to a burst and then a steady rate, so that a repeated warning can
// neither fill a disk nor hide other events. Two lines are of one kind if they have the same event
// and their messages start with the same words, ignoring numbers.
class LogRateLimiter {
 public:
  static constexpr int kBurstLineCount = 20;
  static constexpr Duration kLineInterval = std::chrono::seconds(1);

  // Returns nothing if the line must be dropped. Otherwise it returns how many lines of this kind
  // were dropped since the previous one.
  std::optional<uint64_t> AdmitLine(Time now, std::string_view event, std::string_view message);

 private:
  struct LineKind {
    Time idle_time;  // When the admitted lines would have ended at the steady rate.
    uint64_t suppressed_count = 0;
  };

  absl::flat_hash_map<std::string, LineKind> kinds_;
};

}  // namespace coflow
