#include "sim/job_faults.h"

#include <algorithm>

#include "harness/random.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;
using Action = ScriptedStep::Action;

void ChangeSources(ScriptedCoflow& coflow, Sampler& sampler) {
  const bool changes_early = !coflow.must_complete && sampler.DrawUniform() < 0.1;
  for (ScriptedStep& step : coflow.steps) {
    if (step.action != Action::kSend) continue;
    step.source_change = static_cast<SourceChange>(sampler.DrawIndex(2));
    if (changes_early && step.is_file && sampler.DrawUniform() < 0.5) {
      step.change_delay =
          ToDuration(sampler.DrawLogUniform(1e-5, ToSeconds(coflow.options.timeout)));
    }
  }
}

// The old receiver gets another attempt of each of its flows, and reads them. A flow of a third
// host waits for the move, so the coflow cannot complete with those attempts.
void MoveStoredFlows(ScriptedCoflow& coflow, const Scenario& scenario, Sampler& sampler) {
  const std::vector<ExpectedFlow>& flows = coflow.options.flows;
  const HostId new_receiver = flows[sampler.DrawIndex(flows.size())].receiver;
  const auto withheld_flow = std::ranges::find_if(
      flows, [&](const ExpectedFlow& flow) { return flow.receiver != new_receiver; });
  // Unlike an arbitrary host, a lead is a member of the cluster from the start.
  HostId old_receiver =
      scenario.scripted_coflows[sampler.DrawIndex(scenario.scripted_coflows.size())].lead;
  Duration move_delay = ToDuration(sampler.DrawLogUniform(1e-3, ToSeconds(coflow.options.timeout)));
  // The job usually moves the flows because their receiver has failed.
  for (const Fault& fault : scenario.faults) {
    const Duration delay = fault.start - coflow.start;
    if (delay > 0s && delay < coflow.options.timeout / 2 && sampler.DrawUniform() < 0.5 &&
        std::ranges::count(flows, fault.hosts.front(), &ExpectedFlow::receiver) == 0) {
      old_receiver = fault.hosts.front();
      move_delay = delay;
    }
  }
  if (withheld_flow == flows.end() ||
      std::ranges::count(flows, old_receiver, &ExpectedFlow::receiver) > 0)
    return;
  coflow.old_receiver = old_receiver;
  coflow.new_receiver = new_receiver;
  std::vector<ScriptedStep> added_steps{
      {Action::kMove, coflow.lead, move_delay},
      {.action = Action::kRead, .host = old_receiver, .is_to_old_receiver = true}};
  for (ScriptedStep& step : coflow.steps) {
    const bool is_moved_send = step.flow_id && flows[*step.flow_id].receiver == new_receiver;
    if (is_moved_send) {
      ScriptedStep& first_send = added_steps.emplace_back(step);
      first_send.is_to_old_receiver = true;
      first_send.content.phase = sampler.DrawIndex(kContentPeriod);
    }
    step.needs_move = step.flow_id == withheld_flow->id;
    step.is_after_move = is_moved_send || step.needs_move ||
                         (step.action == Action::kRead && step.host == new_receiver);
  }
  coflow.steps.insert(coflow.steps.end(), added_steps.begin(), added_steps.end());
}

}  // namespace

void AddJobFaults(Scenario& scenario, uint64_t seed) {
  Sampler sampler(HashValues(seed, 11));
  for (TraceCoflow& coflow : scenario.trace.coflows)
    coflow.is_recomputable = sampler.DrawUniform() < 0.1;
  for (ScriptedCoflow& coflow : scenario.scripted_coflows) {
    if (coflow.options.timeout > kBulkTimeout && !coflow.options.finish_late &&
        !coflow.must_complete && coflow.old_receiver == kUnknownHost &&
        sampler.DrawUniform() < 0.7) {
      MoveStoredFlows(coflow, scenario, sampler);
    }
    coflow.options.recomputable = !coflow.is_retained && sampler.DrawUniform() < 0.2;
    ChangeSources(coflow, sampler);
  }
}

}  // namespace coflow
