// D2-CAS (Luo, Yu and Li, ICC 2016): each sender runs Moore-Hodgson over its uplink alone, and a
// coflow's priority is the maximum of its senders' proposals. A rejection can be revoked, which the
// product's demotion cannot, so the priority travels through the global view.
#include <algorithm>
#include <utility>

#include "baselines/global_view.h"
#include "sched/moore_hodgson.h"

namespace coflow {
namespace {

constexpr size_t kAnnouncementBytes = 17;  // A coflow's key, and the two parts of its priority.
constexpr double kOrderScale = 1e9;

class D2casPolicy final : public Policy {
 public:
  D2casPolicy(const BaselineContext& context, Duration period)
      : context_(context), period_(period), view_(context), tick_times_(context.trace.host_count) {}

  PortPlan PlanPort(HostId host, PortSide side, Time now, std::span<PortJob> jobs) override {
    if (!view_.RecordPort(host, side, now, jobs).empty()) {
      std::erase_if(rejections_,
                    [&](const auto& entry) { return !view_.GetCoflows().contains(entry.first); });
    }
    if (side == PortSide::kEgress && (period_ == Duration::zero() || ConsumeTick(host))) {
      ProposePriorities(host, jobs);
      if (period_ != Duration::zero()) ChargeAnnouncements(host, jobs);
    }
    for (const PortJob& job : jobs) {
      if (GlobalCoflow* coflow = view_.FindCoflow(job)) MergeProposals(*coflow);
    }
    return view_.ApplyDecisions(now, jobs);
  }

 private:
  // Hosts tick at evenly spread phases. A tick that passed while the host was idle is skipped.
  bool ConsumeTick(HostId host) {
    const Time now = view_.GetTime();
    const Duration phase = period_ * host / context_.trace.host_count;
    const Time last_tick = now - (now.time_since_epoch() + phase) % period_;
    const bool is_new = std::exchange(tick_times_[host], last_tick) != last_tick;
    return is_new && now - last_tick <= GlobalView::kPlanInterval;
  }

  void ProposePriorities(HostId host, std::span<const PortJob> jobs) {
    std::vector<std::pair<const GlobalCoflow*, Duration>> works;
    for (const PortJob& job : jobs) {
      if (const auto* coflow = view_.FindCoflow(job))
        works.emplace_back(coflow, job.remaining_work);
    }
    std::ranges::stable_sort(works, {}, [](const auto& work) { return work.first->deadline; });
    std::vector<DeadlineJob> uplink;
    uplink.reserve(works.size());
    for (const auto& [coflow, work] : works) {
      uplink.push_back({.work = work,
                        .time_left = coflow->deadline - view_.GetTime(),
                        .weight = static_cast<double>(coflow->weight)});
    }
    RunMooreHodgson(uplink);
    for (size_t index = 0; index < uplink.size(); ++index) {
      const DeadlineJob& job = uplink[index];
      auto& rejections = rejections_[works[index].first->index];
      if (job.is_rejected) {
        rejections[host] = std::chrono::duration<double>(job.work) / job.time_left;
      } else {
        rejections.erase(host);
      }
    }
  }

  // Each receiver gets one datagram for all of the sender's coflows, and answers with one.
  void ChargeAnnouncements(HostId host, std::span<const PortJob> jobs) {
    std::map<HostId, size_t> sizes;
    for (const PortJob& job : jobs) {
      const GlobalCoflow* coflow = view_.FindCoflow(job);
      if (coflow == nullptr) continue;
      for (const PortLoad& load : coflow->loads) {
        if (IsIngress(load.port) && view_.GetRemainingWork(load) > Duration::zero()) {
          sizes[GetPortHost(load.port)] += kAnnouncementBytes;
        }
      }
    }
    for (const auto& [receiver, size] : sizes) {
      context_.charge_control_datagram(host, receiver, size);
      context_.charge_control_datagram(receiver, host, size);
    }
  }

  void MergeProposals(GlobalCoflow& coflow) {
    auto& rejections = rejections_[coflow.index];
    std::erase_if(rejections, [&](const auto& entry) {
      const PortIndex port = GetPortIndex(entry.first, PortSide::kEgress);
      return view_.GetRemainingWork(GlobalView::GetLoad(coflow, port)) == Duration::zero();
    });
    coflow.service_class = rejections.empty() ? ServiceClass::kDeadline : ServiceClass::kDemoted;
    coflow.order = rejections.empty() ? coflow.deadline.time_since_epoch().count() : 0;
    for (const auto& [host, ratio] : rejections) {
      const auto order = static_cast<int64_t>(std::min(ratio, kOrderScale) * kOrderScale);
      coflow.order = std::max(coflow.order, order);
    }
  }

  BaselineContext context_;
  Duration period_;
  GlobalView view_;
  std::vector<Time> tick_times_;
  // By coflow and rejecting sender: the remaining work divided by the time left.
  std::map<CoflowIndex, std::map<HostId, double>> rejections_;
};

}  // namespace

std::unique_ptr<Policy> CreateD2casPolicy(const BaselineContext& context, Duration period) {
  return std::make_unique<D2casPolicy>(context, period);
}

}  // namespace coflow
