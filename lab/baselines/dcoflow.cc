// DCoflow (Luu et al., IFIP Networking 2022) with the weights of WDCoflow (Brun et al., IEEE TCC
// 2024), rerun on the remaining work at each arrival and periodically. A rejected coflow uses
// leftover bandwidth, and the next run considers it again.
#include <algorithm>

#include "baselines/global_view.h"

namespace coflow {
namespace {

constexpr Duration kRerunInterval = std::chrono::milliseconds(2);

struct Candidate {
  GlobalCoflow* coflow = nullptr;
  Duration time_left{};
  std::vector<std::pair<PortIndex, Duration>> works;  // Sorted by port; no zeros.
  bool is_marked = false;

  [[nodiscard]] bool UsesPort(PortIndex port) const {
    return std::ranges::binary_search(works, port, {}, [](const auto& work) { return work.first; });
  }
  // Whether the coflow is on time after `port_works` of other coflows.
  [[nodiscard]] bool FitsAfter(const std::vector<Duration>& port_works) const {
    return std::ranges::all_of(
        works, [&](const auto& work) { return port_works[work.first] + work.second <= time_left; });
  }
};

// The lateness of `candidate` if it runs last, weighted by its work at each port; at most zero.
double ComputeScore(const Candidate& candidate, const std::vector<Duration>& port_works) {
  double score = 0;
  for (const auto& [port, work] : candidate.works) {
    const Duration slack = std::min(candidate.time_left - port_works[port], Duration::zero());
    score += static_cast<double>(work.count()) * static_cast<double>(slack.count());
  }
  return score / candidate.coflow->weight;
}

// Sorts `candidates` into service order, choosing from the last position to the first.
void OrderCandidates(std::vector<Candidate>& candidates, size_t port_count) {
  std::vector<Duration> port_works(port_count);
  for (const Candidate& candidate : candidates) {
    for (const auto& [port, work] : candidate.works) port_works[port] += work;
  }
  for (size_t count = candidates.size(); count > 0; --count) {
    const auto bottleneck =
        static_cast<PortIndex>(std::ranges::max_element(port_works) - port_works.begin());
    std::vector<Candidate*> users;
    for (Candidate& candidate : std::span(candidates).first(count)) {
      if (candidate.UsesPort(bottleneck)) users.push_back(&candidate);
    }
    Candidate* last = std::ranges::max(users, {}, &Candidate::time_left);
    if (last->time_left < port_works[bottleneck]) {
      last = std::ranges::min(
          users, {}, [&](const Candidate* user) { return ComputeScore(*user, port_works); });
      last->is_marked = true;
    }
    for (const auto& [port, work] : last->works) port_works[port] -= work;
    std::swap(*last, candidates[count - 1]);
  }
}

class DcoflowPolicy final : public Policy {
 public:
  explicit DcoflowPolicy(const BaselineContext& context) : view_(context) {}

  PortPlan PlanPort(HostId host, PortSide side, Time now, std::span<PortJob> jobs) override {
    if (!view_.RecordPort(host, side, now, jobs).empty() || view_.GetTime() >= rerun_time_) {
      ScheduleCoflows();
      rerun_time_ = view_.GetTime() + kRerunInterval;
    }
    return view_.ApplyDecisions(now, jobs);
  }

 private:
  void ScheduleCoflows() {
    std::vector<Duration> accepted_works(view_.GetPortCount());
    std::vector<Candidate> candidates;
    for (auto& [index, coflow] : view_.GetCoflows()) {
      Candidate candidate{.coflow = &coflow, .time_left = coflow.deadline - view_.GetTime()};
      for (const PortLoad& load : coflow.loads) {
        const Duration work = view_.GetRemainingWork(load);
        if (work > Duration::zero()) candidate.works.emplace_back(load.port, work);
      }
      if (!candidate.FitsAfter(accepted_works)) {
        coflow.service_class = ServiceClass::kScavenger;
      } else if (!candidate.works.empty()) {
        candidates.push_back(std::move(candidate));
      }
    }
    OrderCandidates(candidates, view_.GetPortCount());
    int64_t order = 0;
    for (const Candidate& candidate : candidates) {
      const bool is_accepted = !candidate.is_marked || candidate.FitsAfter(accepted_works);
      candidate.coflow->service_class =
          is_accepted ? ServiceClass::kDeadline : ServiceClass::kDemoted;
      candidate.coflow->order = order++;
      if (!is_accepted) continue;
      for (const auto& [port, work] : candidate.works) accepted_works[port] += work;
    }
  }

  GlobalView view_;
  Time rerun_time_;
};

}  // namespace

std::unique_ptr<Policy> CreateDcoflowPolicy(const BaselineContext& context) {
  return std::make_unique<DcoflowPolicy>(context);
}

}  // namespace coflow
