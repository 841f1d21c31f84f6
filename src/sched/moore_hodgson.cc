#include "sched/moore_hodgson.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace coflow {

void RunMooreHodgson(std::span<DeadlineJob> jobs) {
  const auto is_cheaper = [](const DeadlineJob* left, const DeadlineJob* right) {
    return static_cast<double>(left->work.count()) * right->weight <
           static_cast<double>(right->work.count()) * left->weight;
  };
  absl::InlinedVector<DeadlineJob*, 32> candidates;
  absl::InlinedVector<DeadlineJob*, 4> victims;
  Duration finish{};
  Duration fixed_work{};
  for (DeadlineJob& job : jobs) {
    // No eviction can save such a job, so it must not evict others, whatever its weight.
    job.is_rejected = job.is_evictable && fixed_work + job.work > job.time_left;
    if (job.is_rejected) continue;
    finish += job.work;
    if (job.is_evictable) {
      candidates.push_back(&job);
      std::ranges::push_heap(candidates, is_cheaper);
    } else {
      fixed_work += job.work;
    }
    victims.clear();
    while (finish > job.time_left && !candidates.empty()) {
      std::ranges::pop_heap(candidates, is_cheaper);
      victims.push_back(candidates.back());
      candidates.pop_back();
      finish -= victims.back()->work;
    }
    // With unequal weights a later, larger victim can free enough time for the earlier ones.
    for (auto victim = victims.rbegin(); victim != victims.rend(); ++victim) {
      if (finish + (*victim)->work > job.time_left) {
        (*victim)->is_rejected = true;
        continue;
      }
      finish += (*victim)->work;
      candidates.push_back(*victim);
      std::ranges::push_heap(candidates, is_cheaper);
    }
  }
}

}  // namespace coflow
