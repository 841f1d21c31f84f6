#include "baselines/global_view.h"

#include <algorithm>

#include "base/units.h"

namespace coflow {
namespace {

constexpr Duration kIdleTimeout = 3 * GlobalView::kPlanInterval;

}  // namespace

GlobalView::GlobalView(const BaselineContext& context)
    : context_(context),
      ports_(2 * context.trace.host_count),
      is_added_(context.trace.coflows.size()) {}

GlobalCoflow& GlobalView::AddCoflow(CoflowIndex index, Time deadline) {
  std::map<PortIndex, PortLoad> loads;
  for (const TraceFlow& flow : context_.trace.GetFlows(index)) {
    for (const PortIndex port : {GetPortIndex(flow.sender, PortSide::kEgress),
                                 GetPortIndex(flow.receiver, PortSide::kIngress)}) {
      PortLoad& load = loads[port];
      load.port = port;
      load.total_work += ComputeWireTime(EstimateWireBytes(flow.bytes), context_.link_mbps);
      load.ready_time = std::max(load.ready_time, now_ + std::chrono::microseconds(flow.ready_us));
    }
  }
  is_added_[index] = true;
  GlobalCoflow& coflow = coflows_[index];
  coflow = {.index = index,
            .weight = context_.trace.coflows[index].weight,
            .arrival_time = now_,
            .deadline = deadline};
  for (const auto& [port, load] : loads) coflow.loads.push_back(load);
  return coflow;
}

std::vector<GlobalCoflow*> GlobalView::RecordPort(HostId host, PortSide side, Time local_time,
                                                  std::span<const PortJob> jobs) {
  now_ = context_.convert_to_global_time(host, local_time);
  std::erase_if(coflows_, [&](const auto& entry) { return entry.second.deadline <= now_; });
  const PortIndex port = GetPortIndex(host, side);
  PortState& state = ports_[port];
  for (const CoflowIndex index : state.coflows) {
    if (coflows_.contains(index)) GetLoad(coflows_[index], port).reported_work = {};
  }
  state.plan_time = now_;
  state.coflows.clear();

  std::vector<GlobalCoflow*> arrivals;
  for (const PortJob& job : jobs) {
    const auto index = static_cast<CoflowIndex>(job.spec->id);
    const Time deadline = now_ + (job.deadline - local_time);
    if (!is_added_.at(index) && deadline > now_) arrivals.push_back(&AddCoflow(index, deadline));
    GlobalCoflow* coflow = FindCoflow(job);
    if (coflow == nullptr) continue;
    // The lead's clock defines the deadline; other hosts only estimate it.
    if (host == job.spec->lead && deadline > now_) coflow->deadline = deadline;
    // A lead that only sends, or only receives, may plan its other port as well.
    if (!std::ranges::binary_search(coflow->loads, port, {}, &PortLoad::port)) continue;
    PortLoad& load = GetLoad(*coflow, port);
    const bool is_exact = now_ >= load.ready_time && job.announced_work == job.remaining_work;
    const Duration served_work = job.total_work - job.remaining_work;
    load.reported_work =
        is_exact ? job.remaining_work : std::max(load.total_work - served_work, Duration::zero());
    load.is_reported = true;
    state.coflows.push_back(index);
  }
  return arrivals;
}

PortPlan GlobalView::ApplyDecisions(Time local_time, std::span<PortJob> jobs) {
  for (PortJob& job : jobs) {
    const GlobalCoflow* coflow = FindCoflow(job);
    job.service_class = coflow == nullptr ? ServiceClass::kScavenger : coflow->service_class;
    job.order = coflow == nullptr ? INT64_MAX : coflow->order;
  }
  return {.expiry = local_time + kPlanInterval};
}

GlobalCoflow* GlobalView::FindCoflow(const PortJob& job) {
  const auto entry = coflows_.find(job.spec->id);
  return entry == coflows_.end() ? nullptr : &entry->second;
}

PortLoad& GlobalView::GetLoad(GlobalCoflow& coflow, PortIndex port) {
  return *std::ranges::lower_bound(coflow.loads, port, {}, &PortLoad::port);
}

Duration GlobalView::GetRemainingWork(const PortLoad& load) const {
  if (load.is_reported) {
    return now_ - ports_[load.port].plan_time > kIdleTimeout ? Duration{} : load.reported_work;
  }
  // A small flow can leave its sender between two plans.
  const bool has_left = !IsIngress(load.port) && now_ - load.ready_time > kIdleTimeout;
  return has_left ? Duration{} : load.total_work;
}

}  // namespace coflow
