// Places the deadlines of other hosts' coflows on the client's clock, from earlier updates.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "coflow/types.h"

namespace coflow {

class LeadClocks {
 public:
  void RecordDeadline(const CoflowSpec& spec, Time deadline) {
    clocks_[spec.lead] = {spec.lead_boot_id, deadline - Duration(spec.rank)};
  }
  // It assumes equal clock rates, so it serves only for a notice.
  [[nodiscard]] std::optional<Time> EstimateDeadline(const CoflowSpec& spec) const {
    const auto found = clocks_.find(spec.lead);
    if (found == clocks_.end() || found->second.boot_id != spec.lead_boot_id) return std::nullopt;
    return found->second.epoch + Duration(spec.rank);
  }

 private:
  struct LeadClock {
    BootId boot_id = 0;
    Time epoch;  // On the client's clock.
  };

  absl::flat_hash_map<HostId, LeadClock> clocks_;
};

}  // namespace coflow
