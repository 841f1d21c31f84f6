// Runs a coflow-level policy on ideal ports: no delay, loss, sync or control traffic, and greedy
// allocation in coflow order. The difference from `coflow sim` is the cost of the transport.
#include <fmt/format.h>

#include <list>

#include "base/units.h"
#include "baselines/global_view.h"
#include "harness/workload_flags.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

struct FluidFlow {
  PortIndex egress = 0;
  PortIndex ingress = 0;
  Time ready_time;
  Duration work{};
};

struct FluidCoflow {
  CoflowSpec spec;
  Time deadline;
  Status status = Status::kPending;
  std::vector<FluidFlow> flows;
  std::map<PortIndex, std::pair<Duration, Duration>> port_works;  // Total and remaining.
  std::pair<ServiceClass, int64_t> priority;                      // The worst of its ports'.
};

class FluidModel {
 public:
  FluidModel(const BaselineContext& context, Policy& policy)
      : context_(context), policy_(policy), port_jobs_(2 * context.trace.host_count) {}

  uint64_t CountOnTime(Duration step) {
    const Trace& trace = context_.trace;
    uint64_t on_time = 0;
    CoflowIndex next = 0;
    for (Time now; next < trace.coflows.size() || !coflows_.empty(); now += step) {
      while (next < trace.coflows.size() && Time(trace.coflows[next].start) <= now)
        AddCoflow(next++);
      coflows_.remove_if([&](const FluidCoflow& coflow) { return coflow.deadline < now + step; });
      PlanPorts(now);
      ServeFlows(now, step);
      on_time += coflows_.remove_if([](const FluidCoflow& coflow) { return coflow.flows.empty(); });
    }
    return on_time;
  }

 private:
  void AddCoflow(CoflowIndex index) {
    const TraceCoflow& source = context_.trace.coflows[index];
    FluidCoflow& coflow = coflows_.emplace_back();
    coflow.spec = {.id = index, .timeout = source.timeout, .weight = source.weight};
    coflow.deadline = Time(source.GetDeadline());
    for (const TraceFlow& row : context_.trace.GetFlows(index)) {
      const FluidFlow& flow = coflow.flows.emplace_back(
          FluidFlow{GetPortIndex(row.sender, PortSide::kEgress),
                    GetPortIndex(row.receiver, PortSide::kIngress),
                    Time(source.start + std::chrono::microseconds(row.ready_us)),
                    ComputeWireTime(EstimateWireBytes(row.bytes), context_.link_mbps)});
      for (const PortIndex port : {flow.egress, flow.ingress}) {
        coflow.port_works[port].second = coflow.port_works[port].first += flow.work;
      }
    }
  }

  void PlanPorts(Time now) {
    coflows_.sort(
        [](const auto& left, const auto& right) { return left.deadline < right.deadline; });
    std::vector<FluidCoflow*> by_key;
    for (FluidCoflow& coflow : coflows_) {
      coflow.priority = {};
      for (const auto& [port, works] : coflow.port_works) {
        const auto [total, remaining] = works;
        if (remaining == 0ns) continue;
        port_jobs_[port].push_back({.key = by_key.size(),
                                    .spec = &coflow.spec,
                                    .deadline = coflow.deadline,
                                    .total_work = total,
                                    .remaining_work = remaining,
                                    .announced_work = remaining,
                                    .status = coflow.status});
      }
      by_key.push_back(&coflow);
    }
    for (PortIndex port = 0; port < port_jobs_.size(); ++port) {
      if (port_jobs_[port].empty()) continue;
      policy_.PlanPort(GetPortHost(port), IsIngress(port) ? PortSide::kIngress : PortSide::kEgress,
                       now, port_jobs_[port]);
      for (const PortJob& job : port_jobs_[port]) {
        FluidCoflow& coflow = *by_key[job.key];
        coflow.priority = std::max(coflow.priority, {job.service_class, job.order});
        if (job.propose_demotion) coflow.status = Status::kDemoted;
      }
      port_jobs_[port].clear();
    }
  }

  void ServeFlows(Time now, Duration step) {
    coflows_.sort(
        [](const auto& left, const auto& right) { return left.priority < right.priority; });
    std::vector<Duration> capacities(port_jobs_.size(), step);
    for (FluidCoflow& coflow : coflows_) {
      // The first pass serves flows in proportion to their work, so that they finish together.
      Duration bottleneck = step;
      for (const auto& [port, works] : coflow.port_works) {
        bottleneck = std::max(bottleneck, works.second);
      }
      for (const double share : {ToSeconds(step) / ToSeconds(bottleneck), 1.0}) {
        for (FluidFlow& flow : coflow.flows) {
          const Duration served = std::min({std::chrono::duration_cast<Duration>(flow.work * share),
                                            capacities[flow.egress], capacities[flow.ingress]});
          if (served == 0ns || flow.ready_time > now) continue;
          flow.work -= served;
          for (const PortIndex port : {flow.egress, flow.ingress}) {
            capacities[port] -= served;
            coflow.port_works[port].second -= served;
          }
        }
      }
      std::erase_if(coflow.flows, [](const FluidFlow& flow) { return flow.work == 0ns; });
    }
  }

  const BaselineContext& context_;
  Policy& policy_;
  std::list<FluidCoflow> coflows_;
  std::vector<std::vector<PortJob>> port_jobs_;
};

int RunFluidModel(int argc, char** argv) {
  CLI::App app("Prints the percentage of coflows that each policy finishes on ideal ports.");
  WorkloadOptions workload;
  uint32_t step_us = 250;
  AddWorkloadFlags(app, workload);
  app.add_option("--step-us", step_us, "Time step")
      ->capture_default_str()
      ->check(CLI::Range(1, 500));
  CLI11_PARSE(app, argc, argv);
  const Result<Trace> trace = LoadWorkload(workload);
  if (!trace) {
    fmt::print(stderr, "{}\n", trace.error().message);
    return 1;
  }
  const BaselineContext context{*trace, workload.link_mbps, [](HostId, Time time) { return time; }};
  const std::pair<std::string_view, std::unique_ptr<Policy>> policies[] = {
      {"varys", CreateVarysPolicy(context)},
      {"d2cas", CreateD2casPolicy(context, 0ms)},
      {"edf-drop", CreateEdfDropPolicy()},
      {"dcoflow", CreateDcoflowPolicy(context)}};
  for (const auto& [name, policy] : policies) {
    const auto on_time =
        FluidModel(context, *policy).CountOnTime(std::chrono::microseconds(step_us));
    fmt::print("{} {:.1f}\n", name, 100.0 * on_time / trace->coflows.size());
  }
  return 0;
}

}  // namespace
}  // namespace coflow

int main(int argc, char** argv) {
  try {
    return coflow::RunFluidModel(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
