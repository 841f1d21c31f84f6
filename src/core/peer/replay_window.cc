#include "core/peer/replay_window.h"

#include <algorithm>

namespace coflow {

bool ReplayWindow::AcceptWithGaps(Time now, uint64_t sequence) {
  if (sequence >= next_sequence_) {
    if (!gaps_) gaps_ = std::make_unique<std::vector<Gap>>();
    if (sequence > next_sequence_) gaps_->push_back({next_sequence_, sequence, now + kGapLifetime});
    next_sequence_ = sequence + 1;
  } else if (!gaps_ || !RemoveFromGap(now, sequence)) {
    return false;
  }
  // Gaps expire in order. Forgetting many at once keeps the cost for each datagram constant.
  if (gaps_->empty() || gaps_->back().expiry <= now) {
    gaps_.reset();
  } else if (gaps_->size() > kMaxGapCount) {
    gaps_->erase(gaps_->begin(), gaps_->begin() + kMaxGapCount / 4);
  }
  return true;
}

bool ReplayWindow::HasFrequentGaps(Time now, Time start_time) const {
  constexpr int64_t kMinGapCount = 3;
  constexpr uint64_t kMaxDatagramsPerGap = 32;
  // A younger gap may belong to a datagram in a lower queue.
  constexpr Duration kMinGapAge = std::chrono::milliseconds(10);
  if (!gaps_) return false;
  const auto find_first_after = [&](Time time) {
    return std::ranges::upper_bound(*gaps_, time + kGapLifetime, {}, &Gap::expiry);
  };
  const auto first = find_first_after(std::max(start_time, now - kGapLifetime));
  const auto end = find_first_after(now - kMinGapAge);
  return end - first >= kMinGapCount &&
         std::prev(end)->end - first->begin <= kMaxDatagramsPerGap * (end - first);
}

bool ReplayWindow::RemoveFromGap(Time now, uint64_t sequence) {
  const auto gap = std::ranges::upper_bound(*gaps_, sequence, {}, &Gap::end);
  if (gap == gaps_->end() || sequence < gap->begin || gap->expiry <= now) return false;
  const Gap lower{gap->begin, sequence, gap->expiry};
  gap->begin = sequence + 1;
  const auto next = gap->begin == gap->end ? gaps_->erase(gap) : gap;
  if (lower.begin < lower.end) gaps_->insert(next, lower);
  return true;
}

}  // namespace coflow
