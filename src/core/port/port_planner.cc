#include "core/port/port_planner.h"

namespace coflow {
namespace {

// A plan of this many coflows costs less than the wake-up that postponing it would.
constexpr size_t kCheapPlanSize = 8;
// With these intervals, planning takes at most a few percent of a core.
constexpr Duration kMinPlanInterval = 100us;
constexpr Duration kPlanIntervalPerCoflow = 4us;
constexpr std::chrono::duration<double> kOverheadWindow = 200ms;
constexpr double kMaxOverheadShare = 0.9;
constexpr Duration kProtectedBurst = 1ms;

}  // namespace

PortPlanner::PortPlanner(NodeServices& services, Policy& policy, CongestionTable& congestion_table,
                         PortSide side)
    : services_(services),
      policy_(policy),
      congestion_table_(congestion_table),
      side_(side),
      timer_(services.timers, [this] { has_change_ = true; }),
      share_timer_(services.timers, [] {}) {}

void PortPlanner::Add(Demand& demand) {
  has_change_ = true;
  if (!IsBulk(demand.spec_)) congestion_table_.query_time = services_.now;
  if (!std::exchange(demand.is_planned_, true)) demands_.push_back(&demand);
}

void PortPlanner::Remove(Demand& demand) {
  if (!std::exchange(demand.is_planned_, false)) return;
  std::erase(demands_, &demand);
  has_progress_ = true;
  if (demands_.empty()) timer_.Stop();
}

std::unique_ptr<CongestionControl> PortPlanner::CreateCongestionControl() {
  return std::make_unique<CongestionControl>(services_.options, side_, services_.now,
                                             services_.timers, congestion_table_);
}

Duration PortPlanner::GetPortTime(PortWork work) const {
  const Duration link_time = services_.GetWireTime(work.wire_bytes);
  const double limit_mbps = side_ == PortSide::kIngress ? services_.options.ingress_limit_mbps : 0;
  return limit_mbps > 0 ? std::max(link_time, ComputeWireTime(work.wire_bytes, limit_mbps))
                        : link_time;
}

PortJob PortPlanner::DescribeJob(const Demand& demand) const {
  const DemandSize size = demand.MeasureSize();
  const DemandTerms& terms = demand.terms_;
  return {.key = demand.key_,
          .spec = &demand.spec_,
          .deadline = terms.deadline - terms.completion_delay,
          .decision_deadline = terms.decision_deadline,
          .flow_count = size.flow_count,
          .total_work = GetPortTime(size.total),
          .remaining_work = GetPortTime(size.remaining),
          .announced_work = GetPortTime(size.remaining - size.estimated),
          .status = std::min(terms.status, Status::kDemoted),
          .has_silent_peers = size.has_silent_peers};
}

void PortPlanner::ApplyJob(Demand& demand, const PortJob& job) {
  if (demand.lane_ != job.lane || demand.order_ != job.order) {
    demand.lane_ = job.lane;
    demand.order_ = job.order;
    demand.HandleScheduleChange();
  }
  const bool proposes_admission = job.propose_admission && job.decision_deadline != kNever;
  if (job.status != Status::kPending || !(job.propose_demotion || proposes_admission)) return;
  Proposal proposal{.key = job.key,
                    .status = job.propose_demotion ? Status::kDemoted : Status::kAdmitted,
                    .cause = {.host = GetHost(), .side = side_}};
  if (proposal.status <= demand.proposed_status_) return;
  demand.proposed_status_ = proposal.status;
  if (job.propose_demotion) proposal.cause.competitors = ListCompetitors(job);
  demand.proposals_.push_back(std::move(proposal));
}

void PortPlanner::NoteOverhead(Duration work) {
  const Duration elapsed = services_.now - std::exchange(overhead_time_, services_.now);
  overhead_share_ = overhead_share_ / (1 + elapsed / kOverheadWindow) + work / kOverheadWindow;
}

void PortPlanner::PlanIfDue(double usable_share) {
  if (demands_.empty() || !(has_change_ || has_progress_)) return;
  if (services_.now < next_plan_time_ && !(has_change_ && demands_.size() <= kCheapPlanSize)) {
    if (has_change_) timer_.SetIfEarlier(next_plan_time_);
    return;
  }
  has_change_ = has_progress_ = false;
  next_plan_time_ = services_.now + kMinPlanInterval + kPlanIntervalPerCoflow * demands_.size();

  entries_.clear();
  for (Demand* demand : demands_) entries_.emplace_back(DescribeJob(*demand), demand);
  std::ranges::sort(entries_, {}, [](const auto& entry) {
    return std::pair(entry.first.deadline, entry.first.key);
  });
  jobs_.clear();
  const double overhead_share = std::clamp(overhead_share_, 0.0, kMaxOverheadShare);
  for (const auto& entry : entries_) {
    jobs_.emplace_back(entry.first).available_share = usable_share * (1 - overhead_share);
  }
  const PortPlan plan = policy_.PlanPort(services_.options.host, side_, services_.now, jobs_);
  protected_share_ = plan.protected_share;
  for (size_t index = 0; index < jobs_.size(); ++index) {
    Demand& demand = *entries_[index].second;
    ApplyJob(demand, jobs_[index]);
    demands_[index] = &demand;
  }
  std::ranges::sort(demands_, {},
                    [](const Demand* demand) { return std::pair(demand->lane_, demand->order_); });
  if (plan.expiry == kNever) {
    timer_.Stop();
  } else if (plan.is_expiry_lazy) {
    timer_.SetLazily(std::max(plan.expiry, services_.now + kMinPlanExpiry));
  } else {
    timer_.Set(std::max(plan.expiry, services_.now + kMinPlanExpiry));
  }
}

std::vector<CoflowId> PortPlanner::ListCompetitors(const PortJob& job) const {
  std::vector<const PortJob*> kept;
  for (const PortJob& other : jobs_) {
    if (other.lane <= Lane::kDeadline && other.spec->owner_uid == job.spec->owner_uid) {
      kept.push_back(&other);
    }
  }
  std::ranges::stable_sort(kept, std::greater(), &PortJob::remaining_work);
  std::vector<CoflowId> competitors;
  for (size_t index = 0; index < std::min<size_t>(kept.size(), 3); ++index) {
    competitors.push_back(kept[index]->spec->id);
  }
  return competitors;
}

bool PortPlanner::CheckProtectedShare() {
  if (protected_time_ <= services_.now) return true;
  share_timer_.Set(protected_time_);
  return false;
}

void PortPlanner::ChargeProtectedShare(Duration work) {
  // A port that protects no coflow itself still honours protected grants, up to half of its time.
  const double share = side_ == PortSide::kEgress ? std::max(protected_share_, 0.5)
                                                  : std::max(protected_share_, 0.01);
  protected_time_ =
      std::max(protected_time_, services_.now - kProtectedBurst) + Scale(work, 1 / share);
}

}  // namespace coflow
