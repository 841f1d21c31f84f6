#include "sim/policies.h"

namespace coflow {
namespace {

// The product's policy, except that a sender's pass never proposes a demotion. Comparing the two
// shows what the senders' proposals gain. The workers' pass does not use a Policy, so RunSimulation
// also sets SimulatedClusterOptions::drops_gather_proposals.
class SilentSenderPolicy final : public Policy {
 public:
  explicit SilentSenderPolicy(const PolicyOptions& options)
      : policy_(CreateDeadlinePolicy(options)) {}

  PortPlan PlanPort(HostId host, PortSide side, Time now, std::span<PortJob> jobs) override {
    const PortPlan plan = policy_->PlanPort(host, side, now, jobs);
    for (PortJob& job : jobs) job.propose_demotion &= side == PortSide::kIngress;
    return plan;
  }

 private:
  std::unique_ptr<Policy> policy_;
};

}  // namespace

std::map<std::string, PolicyFactory>& GetPolicyRegistry() {
  static std::map<std::string, PolicyFactory> registry{
      {"coflow",
       [](const PolicyContext& context) { return CreateDeadlinePolicy(context.options); }},
      {"no-sender-proposals", [](const PolicyContext& context) {
         return std::make_unique<SilentSenderPolicy>(context.options);
       }}};
  return registry;
}

}  // namespace coflow
