#pragma once

#include <span>

#include "coflow/types.h"

namespace coflow {

// One user's recent load on one port. The averages cover about a second.
struct PortUser {
  double share_weight = 1;    // From the cluster file. Users share a port in proportion to it.
  Duration recent_service{};  // The port time that the user's queries got at the normal priority.
  double query_load = 0;      // The share of the port that the user's queries ask for.
  double query_weight_per_second = 0;
};

inline constexpr PortUser kIdlePortUser;

struct DeadlineJob {
  Duration work{};
  Duration time_left{};
  double weight = 1;  // Compared only among the jobs of one user.
  bool is_evictable = true;
  bool is_rejected = false;  // Output.
  const PortUser* user = &kIdlePortUser;
};

// Rejects jobs until the rest, served in deadline order, all finish in time or only jobs that are
// not evictable remain. `jobs` is sorted by time_left.
//
// A victim belongs to the user who would otherwise get the most port time for each unit of
// share_weight. Among that user's jobs it has the most work per unit of weight, so with one user
// and equal weights the number of rejected jobs is minimal. O(n log n) for a fixed number of users.
void RunMooreHodgson(std::span<DeadlineJob> jobs);

}  // namespace coflow
