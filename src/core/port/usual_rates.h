// Remembers the rate of flows at which each user's queries have run without any overload.
//
// Much of what can overload a host is not a query: bulk, a flood of requests, another process. A
// user whose rate has not grown is not the cause, and shedding its queries would free little. See
// journal/shedding.md.
#pragma once

#include <absl/container/btree_map.h>

#include "core/services.h"

namespace coflow {

class UsualRates {
 public:
  void NoteFlows(uint32_t uid, double flow_count);
  // Call every few milliseconds. `is_calm`: no resource of the host is under pressure.
  void Update(Duration elapsed, bool is_calm);

  // Over the last second, so that the burst after a pause does not count.
  [[nodiscard]] bool HasGrown(uint32_t uid) const;
  // Over the last 100 ms.
  [[nodiscard]] bool IsAboveUsual(uint32_t uid) const;

 private:
  // In flows a second.
  struct Rates {
    double short_term = 0;
    double long_term = 0;
    double usual = 0;
  };

  absl::btree_map<uint32_t, Rates> users_;
};

}  // namespace coflow
