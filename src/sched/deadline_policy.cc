// The default policy. Bulk coflows are planned first, against a share of the port; the other
// coflows are planned against what the protected bulk slice leaves.
#include <algorithm>
#include <vector>

#include "sched/moore_hodgson.h"
#include "sched/policy.h"

namespace coflow {
namespace {

using std::chrono::duration_cast;

// A bulk coflow is on schedule while its progress is ahead of a line from none at kScheduleStart
// of its timeout to all at kScheduleEnd.
constexpr double kScheduleStart = 0.2;
constexpr double kScheduleEnd = 0.9;
// A coflow is admitted only if it would still fit with this multiple of the work ahead of it.
constexpr double kAdmissionSlack = 1.25;
constexpr Duration kNoticeAllowance = std::chrono::milliseconds(1);
constexpr int kShortJobsPerTimeout = 50;
constexpr Duration kShortJobWork = std::chrono::microseconds(4500);
constexpr Duration kSmallJobWork = std::chrono::milliseconds(1);
// Until this share of its timeout has passed, a heavier bulk coflow can still evict one.
constexpr double kBulkDecisionShare = 0.1;
constexpr int kBulkPlansPerTimeout = 100;

double Divide(Duration numerator, Duration denominator) {
  return static_cast<double>(numerator.count()) / static_cast<double>(denominator.count());
}

// The lead demotes a coflow that is still pending about this long before its deadline.
Duration GetNoticeTime(const PortJob& job) {
  return GetMinRiskGuard(job.spec->timeout) + kNoticeAllowance;
}

class DeadlinePolicy final : public Policy {
 public:
  explicit DeadlinePolicy(const PolicyOptions& options) : options_(options) {}

  PortPlan PlanPort(HostId /*host*/, PortSide side, Time now, std::span<PortJob> jobs) override {
    PortPlan plan;
    SelectJobs(jobs, side, now, /*is_bulk=*/true, options_.bulk_share, plan);
    ProtectBulk(jobs, now, plan);
    SelectJobs(jobs, side, now, /*is_bulk=*/false, 1 - plan.protected_share, plan);
    if (side == PortSide::kEgress) AdvanceSmallJobs(jobs);
    return plan;
  }

 private:
  // Runs Moore-Hodgson over the bulk jobs or the others, on `share` of the port.
  void SelectJobs(std::span<PortJob> jobs, PortSide side, Time now, bool is_bulk, double share,
                  PortPlan& plan) {
    contenders_.clear();
    deadline_jobs_.clear();
    for (PortJob& job : jobs) {
      if (IsBulk(*job.spec) != is_bulk) continue;
      if (job.status == Status::kDemoted || now + job.remaining_work > job.deadline) {
        RejectJob(job, now);
        continue;
      }
      // On a full port every coflow ends just in time. Ending a short one before the notice is due
      // costs little, and spares its job a false alarm.
      const bool ends_early =
          !is_bulk && side == PortSide::kIngress &&
          job.total_work < std::min(kShortJobWork, job.spec->timeout / kShortJobsPerTimeout);
      contenders_.push_back(&job);
      deadline_jobs_.push_back(
          {.work = duration_cast<Duration>(job.remaining_work /
                                           (is_bulk ? share : share * job.available_share)),
           .time_left = job.deadline - now - (ends_early ? GetNoticeTime(job) : Duration::zero()),
           .weight = job.spec->weight,
           .is_evictable = job.status == Status::kPending});
    }
    RunMooreHodgson(deadline_jobs_);
    Duration finish{};
    for (size_t index = 0; index < contenders_.size(); ++index) {
      PortJob& job = *contenders_[index];
      if (deadline_jobs_[index].is_rejected) {
        RejectJob(job, now);
        continue;
      }
      finish += deadline_jobs_[index].work;
      job.lane = is_bulk ? Lane::kBulk : Lane::kDeadline;
      job.order = job.deadline.time_since_epoch().count();
      job.propose_admission = IsAdmissible(job, now, finish);
      // If the port makes no progress, this job stops fitting at that time.
      plan.expiry = std::min(plan.expiry, job.deadline - finish);
    }
  }

  // Admission is final, so it waits until eviction would no longer pay, and for some slack.
  // `finish` is the time until the port has served the job.
  [[nodiscard]] bool IsAdmissible(const PortJob& job, Time now, Duration finish) const {
    const Duration time_left = job.deadline - now;
    // A coflow that still fits is better admitted than demoted for being undecided.
    if (time_left <= GetNoticeTime(job) + kNoticeAllowance && !job.has_silent_senders) return true;
    if (job.announced_work != job.remaining_work) return false;
    const bool is_advanced =
        job.remaining_work <= job.total_work * options_.admission_remaining_share;
    if (IsBulk(*job.spec))
      return is_advanced || time_left < job.spec->timeout * (1 - kBulkDecisionShare);
    return is_advanced && finish * kAdmissionSlack <= time_left;
  }

  // One small flow that waits behind a long job holds up its whole coflow at the receiver, and
  // sending it first costs that job little.
  static void AdvanceSmallJobs(std::span<PortJob> jobs) {
    for (PortJob& job : jobs) {
      if (job.lane == Lane::kDeadline && job.total_work <= kSmallJobWork)
        job.order = job.total_work.count();
    }
  }

  static void RejectJob(PortJob& job, Time now) {
    job.propose_demotion = job.status == Status::kPending;
    job.lane = now + job.remaining_work > job.deadline ? Lane::kScavenger : Lane::kDemoted;
    job.order = job.remaining_work.count() / job.spec->weight;
  }

  void ProtectBulk(std::span<PortJob> jobs, Time now, PortPlan& plan) const {
    Duration preceding_work{};
    for (PortJob& job : jobs) {
      if (job.lane != Lane::kBulk) continue;
      const Duration timeout = job.spec->timeout;
      const Duration schedule_left =
          job.deadline - now - duration_cast<Duration>(timeout * (1 - kScheduleEnd));
      const double allowed_share = Divide(schedule_left, timeout) / (kScheduleEnd - kScheduleStart);
      preceding_work += job.remaining_work;
      const double required_share =
          schedule_left > Duration::zero() ? Divide(preceding_work, schedule_left) : 1;
      if (job.remaining_work > job.total_work * allowed_share ||
          required_share > options_.bulk_share * kScheduleEnd) {
        job.lane = Lane::kProtected;
        plan.protected_share = std::max(
            plan.protected_share, std::min(required_share / kScheduleEnd, options_.bulk_share));
      }
      plan.expiry = std::min(plan.expiry, now + timeout / kBulkPlansPerTimeout);
    }
  }

  PolicyOptions options_;
  std::vector<PortJob*> contenders_;
  std::vector<DeadlineJob> deadline_jobs_;
};

}  // namespace

std::unique_ptr<Policy> CreateDeadlinePolicy(const PolicyOptions& options) {
  return std::make_unique<DeadlinePolicy>(options);
}

}  // namespace coflow
