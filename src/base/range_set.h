#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>

namespace coflow {

struct Range {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// Disjoint, sorted, half-open ranges.
class RangeSet {
 public:
  // Returns how many values were new.
  uint64_t Add(Range range) {
    if (range.begin >= range.end) return 0;
    const auto first = std::ranges::lower_bound(ranges_, range.begin, {}, &Range::end);
    auto last = first;
    uint64_t covered = 0;
    for (; last != ranges_.end() && last->begin <= range.end; ++last) {
      covered += last->end - last->begin;
      range = {std::min(range.begin, last->begin), std::max(range.end, last->end)};
    }
    if (first == last) {
      ranges_.insert(first, range);
    } else {
      *first = range;
      ranges_.erase(first + 1, last);
    }
    return range.end - range.begin - covered;
  }

  // Up to `limit` values from the start of the first range.
  [[nodiscard]] Range PeekFront(uint64_t limit) const {
    return {ranges_.front().begin, std::min(ranges_.front().end, ranges_.front().begin + limit)};
  }
  // Removes and returns those values.
  Range TakeFront(uint64_t limit) {
    Range& front = ranges_.front();
    const Range taken = PeekFront(limit);
    front.begin = taken.end;
    if (front.begin == front.end) ranges_.erase(ranges_.begin());
    return taken;
  }

  // The first range of absent values in [begin, end); empty if there is none.
  [[nodiscard]] Range FindGap(uint64_t begin, uint64_t end) const {
    for (const Range& range : ranges_) {
      if (range.begin > begin) return {std::min(begin, end), std::min(range.begin, end)};
      begin = std::max(begin, range.end);
    }
    return {std::min(begin, end), end};
  }

  [[nodiscard]] uint64_t GetPrefixLength() const {
    return IsEmpty() || ranges_.front().begin > 0 ? 0 : ranges_.front().end;
  }
  [[nodiscard]] uint64_t GetEnd() const { return IsEmpty() ? 0 : ranges_.back().end; }
  [[nodiscard]] bool IsEmpty() const { return ranges_.empty(); }
  void Clear() { ranges_.clear(); }

 private:
  absl::InlinedVector<Range, 1> ranges_;
};

}  // namespace coflow
