// Varys in deadline mode (Chowdhury, Zhong and Stoica, SIGCOMM 2014): a coflow is admitted on
// arrival if every port can reserve the rate that finishes it at its deadline, and is never
// preempted. The transport has no per-flow rates, so admitted coflows run in deadline order, which
// leaves no capacity idle. Rejected coflows get the leftover bandwidth, and count if they finish.
#include <algorithm>

#include "baselines/global_view.h"

namespace coflow {
namespace {

class VarysPolicy final : public Policy {
 public:
  explicit VarysPolicy(const BaselineContext& context) : view_(context) {}

  PortPlan PlanPort(HostId host, PortSide side, Time now, std::span<PortJob> jobs) override {
    const std::vector<GlobalCoflow*> arrivals = view_.RecordPort(host, side, now, jobs);
    for (GlobalCoflow* coflow : arrivals) coflow->service_class = ServiceClass::kDemoted;
    for (GlobalCoflow* coflow : arrivals) {
      if (CanReserve(*coflow)) coflow->service_class = ServiceClass::kDeadline;
      coflow->order = coflow->deadline.time_since_epoch().count();
    }
    const PortPlan plan = view_.ApplyDecisions(now, jobs);
    for (PortJob& job : jobs) {
      job.propose_admission = job.service_class == ServiceClass::kDeadline;
      job.propose_demotion =
          job.service_class == ServiceClass::kDemoted && job.status == Status::kPending;
    }
    return plan;
  }

 private:
  // An admitted coflow reserves what it still needs, but never more than it did on arrival:
  // otherwise one that the transport delays would block every arrival as its deadline nears.
  bool CanReserve(const GlobalCoflow& arrival) {
    std::vector<double> reserved_shares(view_.GetPortCount());
    for (const auto& [index, coflow] : view_.GetCoflows()) {
      if (coflow.service_class != ServiceClass::kDeadline && &coflow != &arrival) continue;
      const std::chrono::duration<double> time_left = coflow.deadline - view_.GetTime();
      const std::chrono::duration<double> window = coflow.deadline - coflow.arrival_time;
      for (const PortLoad& load : coflow.loads) {
        reserved_shares[load.port] +=
            std::min(view_.GetRemainingWork(load) / time_left, load.total_work / window);
      }
    }
    return std::ranges::all_of(
        arrival.loads, [&](const PortLoad& load) { return reserved_shares[load.port] <= 1; });
  }

  GlobalView view_;
};

}  // namespace

std::unique_ptr<Policy> CreateVarysPolicy(const BaselineContext& context) {
  return std::make_unique<VarysPolicy>(context);
}

}  // namespace coflow
