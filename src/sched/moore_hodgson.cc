#include "sched/moore_hodgson.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace coflow {
namespace {

// The evictable jobs that the pass has kept so far.
class Candidates {
 public:
  void Push(DeadlineJob& job) {
    UserJobs* user = std::ranges::find(users_, job.user, &UserJobs::user);
    if (user == users_.end()) user = &users_.emplace_back(job.user);
    user->work += job.work;
    user->heap.push_back(&job);
    std::ranges::push_heap(user->heap, IsCheaper);
  }

  // Returns null if there is no candidate.
  DeadlineJob* PopVictim() {
    UserJobs* user = std::ranges::max_element(users_, {}, &UserJobs::ComputeShare);
    if (user == users_.end() || user->heap.empty()) return nullptr;
    std::ranges::pop_heap(user->heap, IsCheaper);
    DeadlineJob* victim = user->heap.back();
    user->heap.pop_back();
    user->work -= victim->work;
    return victim;
  }

 private:
  struct UserJobs {
    explicit UserJobs(const PortUser* port_user) : user(port_user) {}

    [[nodiscard]] double ComputeShare() const {
      return heap.empty() ? -1 : (user->recent_service + work).count() / user->share_weight;
    }

    const PortUser* user;
    Duration work{};
    absl::InlinedVector<DeadlineJob*, 32> heap;
  };

  static bool IsCheaper(const DeadlineJob* left, const DeadlineJob* right) {
    return static_cast<double>(left->work.count()) * right->weight <
           static_cast<double>(right->work.count()) * left->weight;
  }

  absl::InlinedVector<UserJobs, 2> users_;
};

}  // namespace

void RunMooreHodgson(std::span<DeadlineJob> jobs) {
  Candidates candidates;
  absl::InlinedVector<DeadlineJob*, 4> victims;
  Duration finish{};
  Duration fixed_work{};
  for (DeadlineJob& job : jobs) {
    // No eviction can save such a job, so it must not evict others, whatever its weight.
    job.is_rejected = job.is_evictable && fixed_work + job.work > job.time_left;
    if (job.is_rejected) continue;
    finish += job.work;
    if (job.is_evictable) {
      candidates.Push(job);
    } else {
      fixed_work += job.work;
    }
    victims.clear();
    while (finish > job.time_left) {
      DeadlineJob* victim = candidates.PopVictim();
      if (victim == nullptr) break;
      victims.push_back(victim);
      finish -= victim->work;
    }
    // With unequal weights a later, larger victim can free enough time for the earlier ones.
    for (auto victim = victims.rbegin(); victim != victims.rend(); ++victim) {
      (*victim)->is_rejected = finish + (*victim)->work > job.time_left;
      if ((*victim)->is_rejected) continue;
      finish += (*victim)->work;
      candidates.Push(**victim);
    }
  }
}

}  // namespace coflow
