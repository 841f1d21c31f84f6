#pragma once

#include <span>

#include "coflow/types.h"

namespace coflow {

struct DeadlineJob {
  Duration work{};
  Duration time_left{};
  double weight = 1;
  bool is_evictable = true;
  bool is_rejected = false;  // Output.
};

// Rejects jobs until the rest, served in deadline order, all finish in time or only jobs that are
// not evictable remain. `jobs` is sorted by time_left. The victim has the most work per unit of
// weight, so with equal weights the number of rejected jobs is minimal. O(n log n).
void RunMooreHodgson(std::span<DeadlineJob> jobs);

}  // namespace coflow
