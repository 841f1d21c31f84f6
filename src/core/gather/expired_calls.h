// Recognizes a delayed request for a call that was freed at its deadline, with a few bounds for
// each lead. This host's clock cannot: it knows no upper bound for the delay of a frame.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "wire/gather_frames.h"

namespace coflow {

class ExpiredCalls {
 public:
  void Add(CoflowKey key, const CoflowSpec& spec) {
    Entry& entry = entries_[spec.lead];
    if (std::exchange(entry.boot_id, spec.lead_boot_id) != spec.lead_boot_id) entry.bounds.clear();
    const Bound added{key - spec.lead_boot_id, Time(Duration(spec.rank))};
    if (entry.Covers(added)) return;
    auto& bounds = entry.bounds;
    bounds.erase(std::remove_if(bounds.begin(), bounds.end(),
                                [&](const Bound& bound) { return added.Covers(bound); }),
                 bounds.end());
    bounds.insert(std::ranges::lower_bound(bounds, added.sequence, {}, &Bound::sequence), added);
    if (bounds.size() <= kMaxBoundCount) return;
    // The lead has most likely reached the two earliest deadlines, so those bounds are merged.
    bounds[kMaxBoundCount - 1].sequence = bounds.back().sequence;
    bounds.pop_back();
  }

  // `deadline` is on the lead's clock. The sequence protects new gathers from a clock that is slow.
  [[nodiscard]] bool Contains(const GatherId& gather, Time deadline) const {
    const auto found = entries_.find(gather.lead);
    return found != entries_.end() && found->second.boot_id == gather.lead_boot_id &&
           found->second.Covers({gather.sequence, deadline});
  }
  void Prefetch(HostId lead) const { entries_.prefetch(lead); }

 private:
  static constexpr size_t kMaxBoundCount = 15;

  struct Bound {
    [[nodiscard]] bool Covers(const Bound& other) const {
      return other.sequence <= sequence && other.deadline <= deadline;
    }

    uint64_t sequence;
    Time deadline;
  };
  // The expired calls of one incarnation. A single bound would combine the sequence of a short call
  // with the deadline of a long one, which a fast clock expires early, and so cover running
  // gathers.
  struct Entry {
    [[nodiscard]] bool Covers(const Bound& other) const {
      return std::ranges::any_of(bounds, [&](const Bound& bound) { return bound.Covers(other); });
    }

    BootId boot_id = 0;
    // By ascending sequence, and descending deadline.
    absl::InlinedVector<Bound, 2> bounds;
  };

  absl::flat_hash_map<HostId, Entry> entries_;
};

}  // namespace coflow
