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

PortPlanner::PortPlanner(Context& context, PortSide side, Delegate& delegate)
    : context_(context),
      side_(side),
      delegate_(delegate),
      timer_(context.timers, [this] { has_change_ = true; }),
      share_timer_(context.timers, [] {}) {}

void PortPlanner::Add(PlannedCoflow& coflow) {
  has_change_ = true;
  if (coflow.is_planned) return;
  coflow.is_planned = true;
  coflows_.push_back(&coflow);
}

void PortPlanner::Remove(PlannedCoflow& coflow) {
  if (!coflow.is_planned) return;
  coflow.is_planned = false;
  std::erase(coflows_, &coflow);
  has_progress_ = true;
  if (coflows_.empty()) timer_.Stop();
}

CongestionControl& PortPlanner::GetCongestionControl(PlannedCoflow& coflow) {
  if (!coflow.congestion) {
    coflow.congestion = std::make_unique<CongestionControl>(
        context_.options, side_, context_.now, context_.timers, context_.congestion_table);
  }
  return *coflow.congestion;
}

void PortPlanner::NoteOverhead(Duration work) {
  const Duration elapsed = context_.now - std::exchange(overhead_time_, context_.now);
  overhead_share_ = overhead_share_ / (1 + elapsed / kOverheadWindow) + work / kOverheadWindow;
}

void PortPlanner::PlanIfDue() {
  if (coflows_.empty() || !(has_change_ || has_progress_)) return;
  if (context_.now < next_plan_time_ && !(has_change_ && coflows_.size() <= kCheapPlanSize)) {
    if (has_change_) timer_.SetIfEarlier(next_plan_time_);
    return;
  }
  has_change_ = has_progress_ = false;
  next_plan_time_ = context_.now + kMinPlanInterval + kPlanIntervalPerCoflow * coflows_.size();

  entries_.clear();
  for (PlannedCoflow* coflow : coflows_)
    entries_.emplace_back(delegate_.DescribeJob(*coflow), coflow);
  std::ranges::sort(entries_, {}, [](const auto& entry) {
    return std::pair(entry.first.deadline, entry.first.key);
  });
  jobs_.clear();
  const double overhead_share = std::clamp(overhead_share_, 0.0, kMaxOverheadShare);
  for (const auto& entry : entries_) {
    jobs_.emplace_back(entry.first).available_share *= 1 - overhead_share;
  }
  const PortPlan plan = context_.policy.PlanPort(context_.options.host, side_, context_.now, jobs_);
  protected_share_ = plan.protected_share;
  for (size_t index = 0; index < jobs_.size(); ++index) {
    PlannedCoflow& coflow = *entries_[index].second;
    delegate_.ApplyJob(coflow, jobs_[index]);
    coflows_[index] = &coflow;
  }
  std::ranges::sort(coflows_, {}, [](const PlannedCoflow* coflow) {
    return std::pair(coflow->lane, coflow->order);
  });
  if (plan.expiry == kNever) {
    timer_.Stop();
  } else if (plan.is_expiry_lazy) {
    timer_.SetLazily(std::max(plan.expiry, context_.now + kMinPlanExpiry));
  } else {
    timer_.Set(std::max(plan.expiry, context_.now + kMinPlanExpiry));
  }
}

DemotionCause PortPlanner::ExplainDemotion(const PortJob& job) const {
  std::vector<const PortJob*> kept;
  for (const PortJob& other : jobs_) {
    if (other.lane <= Lane::kDeadline && other.spec->owner_uid == job.spec->owner_uid) {
      kept.push_back(&other);
    }
  }
  std::ranges::stable_sort(kept, std::greater(), &PortJob::remaining_work);
  DemotionCause cause{.host = context_.options.host, .side = side_};
  for (size_t index = 0; index < std::min<size_t>(kept.size(), 3); ++index) {
    cause.competitors.push_back(kept[index]->spec->id);
  }
  return cause;
}

bool PortPlanner::CheckProtectedShare() {
  if (protected_time_ <= context_.now) return true;
  share_timer_.Set(protected_time_);
  return false;
}

void PortPlanner::ChargeProtectedShare(Duration work) {
  // A port that protects no coflow itself still honours protected grants, up to half of its time.
  const double share = side_ == PortSide::kEgress ? std::max(protected_share_, 0.5)
                                                  : std::max(protected_share_, 0.01);
  protected_time_ =
      std::max(protected_time_, context_.now - kProtectedBurst) + Scale(work, 1 / share);
}

}  // namespace coflow
