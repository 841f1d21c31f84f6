// The baselines that need no coordination between ports.
#include "baselines/baselines.h"

namespace coflow {
namespace {

class PerFlowPolicy final : public Policy {
 public:
  explicit PerFlowPolicy(FlowOrder flow_order) : flow_order_(flow_order) {}

  PortPlan PlanPort(HostId /*host*/, PortSide /*side*/, Time now,
                    std::span<PortJob> jobs) override {
    PortPlan plan;
    for (PortJob& job : jobs) {
      job.service_class = now < job.deadline ? ServiceClass::kDeadline : ServiceClass::kScavenger;
      if (now < job.deadline) plan.expiry = std::min(plan.expiry, job.deadline);
    }
    return plan;
  }

  // All jobs have the same order, so the flows of different coflows compete by this rank.
  [[nodiscard]] int64_t ComputeFlowOrder(const FlowTurn& turn) const override {
    return flow_order_ == FlowOrder::kRoundRobin ? turn.sequence
                                                 : static_cast<int64_t>(turn.remaining_size);
  }
  [[nodiscard]] uint32_t GetMaxTurnDatagrams() const override {
    return flow_order_ == FlowOrder::kRoundRobin ? 1 : UINT32_MAX;
  }

 private:
  FlowOrder flow_order_;
};

class EdfDropPolicy final : public Policy {
 public:
  PortPlan PlanPort(HostId /*host*/, PortSide /*side*/, Time now,
                    std::span<PortJob> jobs) override {
    PortPlan plan;
    for (PortJob& job : jobs) {
      // The demotion carries the drop to the coflow's other ports.
      const Time latest_start = job.deadline - job.remaining_work;
      const bool is_dropped = job.status == Status::kDemoted || now > latest_start;
      job.propose_demotion = is_dropped && job.status == Status::kPending;
      // Otherwise the lead's last notice would demote a coflow that this policy keeps.
      job.propose_admission =
          !is_dropped && job.deadline - now <= 2 * GetMinRiskGuard(job.spec->timeout);
      job.service_class = is_dropped ? ServiceClass::kScavenger : ServiceClass::kDeadline;
      job.order = job.deadline.time_since_epoch().count();
      if (!is_dropped) plan.expiry = std::min(plan.expiry, latest_start);
    }
    return plan;
  }
};

}  // namespace

std::unique_ptr<Policy> CreatePerFlowPolicy(FlowOrder flow_order) {
  return std::make_unique<PerFlowPolicy>(flow_order);
}

std::unique_ptr<Policy> CreateEdfDropPolicy() { return std::make_unique<EdfDropPolicy>(); }

}  // namespace coflow
