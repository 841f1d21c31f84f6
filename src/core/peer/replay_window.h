// Accepts each sequence number of one peer at most once.
//
// A datagram in a low-priority queue can be overtaken by any number of others, which would push it
// out of a bitmap. So the window records the gaps below the highest number instead. A datagram
// that arrives after its gap was forgotten counts as lost. See journal/replay-and-handshake.md.
#pragma once

#include <memory>
#include <vector>

#include "coflow/types.h"

namespace coflow {

class ReplayWindow {
 public:
  static constexpr Duration kGapLifetime = std::chrono::seconds(2);
  static constexpr size_t kMaxGapCount = 1024;

  // Refuses every number below `first_sequence`.
  explicit ReplayWindow(uint64_t first_sequence = 0) : next_sequence_(first_sequence) {}

  bool Accept(Time now, uint64_t sequence) {
    if (sequence != next_sequence_ || gaps_) return AcceptWithGaps(now, sequence);
    ++next_sequence_;
    return true;
  }
  [[nodiscard]] uint64_t GetNextSequence() const { return next_sequence_; }
  // Whether many of the gaps that opened after `start_time` have stayed open. A burst of losses is
  // one gap, so a full buffer seldom causes that.
  [[nodiscard]] bool HasFrequentGaps(Time now, Time start_time) const;

 private:
  struct Gap {
    uint64_t begin;
    uint64_t end;
    Time expiry;
  };

  bool AcceptWithGaps(Time now, uint64_t sequence);
  bool RemoveFromGap(Time now, uint64_t sequence);

  uint64_t next_sequence_;
  std::unique_ptr<std::vector<Gap>> gaps_;  // Sorted; null for the many peers that have none.
};

}  // namespace coflow
