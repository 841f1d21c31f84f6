// Recognizes a delayed request for a call that was freed at its deadline, with one entry for each
// lead. This host's clock cannot: it knows no upper bound for the delay of a frame.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "wire/gather_frames.h"

namespace coflow {

class ExpiredCalls {
 public:
  void Add(CoflowKey key, const CoflowSpec& spec) {
    Entry& entry = entries_[spec.lead];
    if (entry.boot_id != spec.lead_boot_id) entry = {.boot_id = spec.lead_boot_id};
    entry.sequence = std::max(entry.sequence, key - spec.lead_boot_id);
    entry.deadline = std::max(entry.deadline, Time(Duration(spec.rank)));
  }

  // `deadline` is on the lead's clock. The sequence protects new gathers from a clock that is slow.
  [[nodiscard]] bool Contains(const GatherId& gather, Time deadline) const {
    const auto found = entries_.find(gather.lead);
    return found != entries_.end() && found->second.boot_id == gather.lead_boot_id &&
           gather.sequence <= found->second.sequence && deadline <= found->second.deadline;
  }

 private:
  // The highest values among the expired calls of one incarnation.
  struct Entry {
    BootId boot_id = 0;
    uint64_t sequence = 0;
    Time deadline = Time::min();
  };

  absl::flat_hash_map<HostId, Entry> entries_;
};

}  // namespace coflow
