// The default policy. Bulk coflows are planned first, and are protected if they are worth it; the
// other coflows are planned against what the protected bulk slice leaves.
#include <algorithm>
#include <cmath>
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
// A coflow is admitted early only if it would still fit with this multiple of the work ahead of it.
constexpr int kAdmissionSlack = 3;
// A job is planned to end by its decision deadline if its work is below both of these limits.
constexpr Duration kMaxEarlyJobWork = std::chrono::microseconds(4500);
constexpr double kMaxEarlyJobTimeoutShare = 0.02;
// A coflow's flows are often uneven, so larger estimates of its port count are not trusted.
constexpr double kMaxPortCount = 32;
// Until this share of its timeout has passed, a heavier bulk coflow can still evict one.
constexpr double kBulkDecisionShare = 0.1;
constexpr int kBulkPlansPerTimeout = 100;
// The victims are the largest queries, which have about this share of the mean weight per byte.
constexpr double kVictimWeightShare = 0.3;
// With so little work, a job stops fitting an egress port only when it is too late to propose its
// demotion.
constexpr Duration kMaxLazyPlanWork = std::chrono::milliseconds(2);
constexpr Duration kGuaranteedSharePeriod = std::chrono::milliseconds(100);

bool CanExpireLazily(std::span<const PortJob> jobs) {
  Duration total_work{};
  for (const PortJob& job : jobs) {
    if (job.decision_deadline != Time::max()) return false;
    total_work += job.remaining_work;
  }
  return total_work < kMaxLazyPlanWork;
}

double Divide(Duration numerator, Duration denominator) {
  return static_cast<double>(numerator.count()) / static_cast<double>(denominator.count());
}

// Evicting a coflow frees all of its ports, so one that uses many is worth less at each. The flows
// of the coflow for each flow here estimate the number of ports. See journal/victim-selection.md.
double GetPortWeight(const PortJob& job) {
  const double port_count =
      static_cast<double>(job.spec->flow_count) / std::max(job.flow_count, 1U);
  return job.spec->weight / std::sqrt(std::clamp(port_count, 1.0, kMaxPortCount));
}

// On a full port every coflow ends just in time. Ending a short one before the notice is due costs
// little, and spares its job a false alarm.
Time GetPlannedEnd(const PortJob& job, Time now) {
  const bool ends_early = !IsBulk(*job.spec) && job.total_work < kMaxEarlyJobWork &&
                          job.total_work < job.spec->timeout * kMaxEarlyJobTimeoutShare &&
                          now + job.remaining_work <= job.decision_deadline;
  return ends_early ? std::min(job.deadline, job.decision_deadline) : job.deadline;
}

DeadlineJob MakeDeadlineJob(const PortJob& job, Duration time_left, Duration work) {
  return {.work = work,
          .time_left = time_left,
          .weight = GetPortWeight(job),
          .is_evictable = job.status == Status::kPending,
          .user = job.user};
}

Duration StretchWork(const PortJob& job, double port_share) {
  return duration_cast<Duration>(job.remaining_work / port_share);
}

bool CanFinishAlone(const PortJob& job, Time now) {
  return now + std::max(job.remaining_work, job.drain_work) <= job.deadline;
}

// The limit starts at 16 times the mean of the user's queries. It applies to the work that is due
// within the longest timeout of a query, since a gather's deadline can be much later.
bool IsTooLargeForUplink(const PortJob& job, Time now) {
  if (job.uplink_overload_level <= 0 || job.status != Status::kPending) return false;
  const std::chrono::duration<double> work =
      job.remaining_work / std::max(1.0, Divide(job.deadline - now, kBulkTimeout));
  return work.count() * job.user->query_weight_per_second >
         std::exp2(4 - job.uplink_overload_level) * job.spec->weight * job.user->query_load;
}

// Compares the job's weight with that of the queries that its protection would displace. Weights
// only rank one user's coflows; max_user_share protects other users. `reserved_work` includes that
// of the job, and of the protected jobs with earlier deadlines.
bool IsWorthProtecting(const PortJob& job, Time now, Duration reserved_work) {
  const PortUser& user = *job.user;
  if (user.query_load <= 0) return true;
  using Seconds = std::chrono::duration<double>;
  const Seconds leftover = std::max(0.0, 1 - user.query_load) * (job.deadline - now);
  const Seconds displaced = std::min<Seconds>(reserved_work - leftover, job.remaining_work);
  return kVictimWeightShare * displaced.count() * user.query_weight_per_second / user.query_load <=
         GetPortWeight(job);
}

class DeadlinePolicy final : public Policy {
 public:
  explicit DeadlinePolicy(const PolicyOptions& options) : options_(options) {}

  PortPlan PlanPort(HostId /*host*/, PortSide side, Time now, std::span<PortJob> jobs) override {
    PortPlan plan;
    SelectJobs(jobs, side, now, ServiceClass::kBulk, plan);
    ReserveBulk(now, plan);
    ReserveGuaranteedShare(jobs, now, plan);
    SelectJobs(jobs, side, now, ServiceClass::kDeadline, plan);
    plan.is_expiry_lazy = CanExpireLazily(jobs);
    return plan;
  }

 private:
  // Runs Moore-Hodgson over the jobs that belong in `service_class`, which is kBulk or kDeadline.
  // The jobs that it keeps are left in selected_jobs_.
  void SelectJobs(std::span<PortJob> jobs, PortSide side, Time now, ServiceClass service_class,
                  PortPlan& plan) {
    const bool is_bulk = service_class == ServiceClass::kBulk;
    selected_jobs_.clear();
    for (PortJob& job : jobs) {
      if (IsBulk(*job.spec) != is_bulk || job.has_guaranteed_share) continue;
      if (job.status == Status::kDemoted || !CanFinishAlone(job, now) ||
          (!is_bulk && IsTooLargeForUplink(job, now))) {
        RejectJob(job, now);
      } else if (job.is_blocked && job.status == Status::kPending) {
        job.service_class = service_class;
        job.order = job.deadline.time_since_epoch().count();
        plan.expiry = std::min(plan.expiry, job.deadline - job.remaining_work);
      } else {
        job.service_class = service_class;
        selected_jobs_.push_back(&job);
      }
    }
    const auto get_drain_work = [](const PortJob& job) { return job.drain_work; };
    const auto get_port_work = [&](const PortJob& job) {
      return StretchWork(job, is_bulk ? 1 : 1 - plan.protected_share);
    };
    if (std::ranges::any_of(jobs, [](const PortJob& job) { return job.drain_work.count() > 0; })) {
      RejectLateJobs(side, now, service_class, get_drain_work);
    }
    RejectLateJobs(side, now, service_class, get_port_work);
    Duration port_finish{};
    Duration drain_finish{};
    for (PortJob* selected : selected_jobs_) {
      PortJob& job = *selected;
      port_finish += get_port_work(job);
      drain_finish += job.drain_work;
      const Duration finish =
          job.drain_work.count() > 0 ? std::max(port_finish, drain_finish) : port_finish;
      job.order = job.deadline.time_since_epoch().count();
      // Admission is final, so it waits until eviction would no longer pay. But a coflow that still
      // fits is better admitted than demoted for being undecided.
      const bool is_due = now >= job.decision_deadline;
      job.propose_admission =
          (is_due && !job.has_silent_peers) ||
          (!is_bulk && IsAdvanced(job) && now + finish * kAdmissionSlack <= job.deadline);
      if (!is_due && !job.propose_admission && job.status == Status::kPending) {
        plan.expiry = std::min(plan.expiry, job.decision_deadline);
      }
      // If the port makes no progress, this job stops fitting at that time.
      plan.expiry = std::min(plan.expiry, job.deadline - finish);
    }
  }

  // One Moore-Hodgson pass, for the resource on which a selected job takes `get_work(job)`.
  void RejectLateJobs(PortSide side, Time now, ServiceClass service_class, const auto& get_work) {
    deadline_jobs_.clear();
    for (const PortJob* job : selected_jobs_) {
      const Time end = side == PortSide::kIngress ? GetPlannedEnd(*job, now) : job->deadline;
      deadline_jobs_.push_back(MakeDeadlineJob(*job, end - now, get_work(*job)));
    }
    RunMooreHodgson(deadline_jobs_);
    for (size_t index = 0; index < selected_jobs_.size(); ++index) {
      const DeadlineJob& result = deadline_jobs_[index];
      if (result.is_rejected && result.work.count() > 0) RejectJob(*selected_jobs_[index], now);
    }
    std::erase_if(selected_jobs_,
                  [&](const PortJob* job) { return job->service_class != service_class; });
  }

  [[nodiscard]] bool IsAdvanced(const PortJob& job) const {
    return job.announced_work == job.remaining_work &&
           job.remaining_work <= job.total_work * options_.admission_remaining_share;
  }

  // Protects the selected bulk jobs that are worth it, and admits those that also need only a part
  // of the port. The others stay pending on leftover bandwidth, until they have advanced far enough
  // or cannot finish.
  void ReserveBulk(Time now, PortPlan& plan) {
    deadline_jobs_.clear();
    for (const PortJob* job : selected_jobs_) {
      const double share = std::min(options_.bulk_admission_share, job->max_user_share);
      deadline_jobs_.push_back(
          MakeDeadlineJob(*job, job->deadline - now, StretchWork(*job, share)));
    }
    RunMooreHodgson(deadline_jobs_);
    Duration reserved_work{};
    for (size_t index = 0; index < selected_jobs_.size(); ++index) {
      PortJob& job = *selected_jobs_[index];
      const Duration timeout = job.spec->timeout;
      plan.expiry = std::min(plan.expiry, now + timeout / kBulkPlansPerTimeout);
      if (job.status == Status::kPending &&
          !IsWorthProtecting(job, now, reserved_work + job.remaining_work)) {
        continue;
      }
      const bool is_settled = job.announced_work == job.remaining_work &&
                              job.deadline - now < timeout * (1 - kBulkDecisionShare);
      job.propose_admission |=
          !deadline_jobs_[index].is_rejected && (is_settled || IsAdvanced(job));
      reserved_work += job.remaining_work;
      ProtectBulk(job, now, reserved_work, plan);
    }
  }

  // The protected class serves one job at a time, so these jobs lead it for their part of each
  // period, and leave the rest of the period to the bulk that is behind schedule.
  void ReserveGuaranteedShare(std::span<PortJob> jobs, Time now, PortPlan& plan) const {
    if (std::ranges::none_of(jobs, &PortJob::has_guaranteed_share)) return;
    plan.protected_share =
        std::min(plan.protected_share + options_.guaranteed_share, options_.max_protected_share);
    const Time period_start = now - now.time_since_epoch() % kGuaranteedSharePeriod;
    const Time turn_end =
        period_start + duration_cast<Duration>(kGuaranteedSharePeriod *
                                               (options_.guaranteed_share / plan.protected_share));
    const bool has_turn = now < turn_end;
    plan.expiry =
        std::min(plan.expiry, has_turn ? turn_end : period_start + kGuaranteedSharePeriod);
    for (PortJob& job : jobs) {
      if (!job.has_guaranteed_share) continue;
      job.service_class = has_turn ? ServiceClass::kProtected : ServiceClass::kDemoted;
      job.order = (job.remaining_work - kMaxTimeout).count();
    }
  }

  static void RejectJob(PortJob& job, Time now) {
    job.propose_demotion = job.status == Status::kPending;
    job.service_class =
        CanFinishAlone(job, now) ? ServiceClass::kDemoted : ServiceClass::kScavenger;
    job.order = job.remaining_work.count();
  }

  // `reserved_work` includes that of the reserved jobs with earlier deadlines.
  void ProtectBulk(PortJob& job, Time now, Duration reserved_work, PortPlan& plan) const {
    const Duration timeout = job.spec->timeout;
    const Duration schedule_left =
        job.deadline - now - duration_cast<Duration>(timeout * (1 - kScheduleEnd));
    const double allowed_share = Divide(schedule_left, timeout) / (kScheduleEnd - kScheduleStart);
    const double required_share =
        schedule_left > Duration::zero() ? Divide(reserved_work, schedule_left) : 1;
    const double max_share = std::min(options_.max_protected_share, job.max_user_share);
    if (job.remaining_work > job.total_work * allowed_share ||
        required_share > std::min(options_.bulk_admission_share, max_share) * kScheduleEnd) {
      job.service_class = ServiceClass::kProtected;
      plan.protected_share =
          std::max(plan.protected_share, std::min(required_share / kScheduleEnd, max_share));
    }
  }

  PolicyOptions options_;
  std::vector<PortJob*> selected_jobs_;
  std::vector<DeadlineJob> deadline_jobs_;
};

}  // namespace

std::unique_ptr<Policy> CreateDeadlinePolicy(const PolicyOptions& options) {
  return std::make_unique<DeadlinePolicy>(options);
}

}  // namespace coflow
