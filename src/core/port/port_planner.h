// Runs the policy over the demands that have work at one port: on change, at a bounded rate.
#pragma once

#include "core/port/bulk_throttle.h"
#include "core/port/demand.h"
#include "core/port/port_capacity.h"
#include "core/port/user_loads.h"

namespace coflow {

// A plan that expires sooner than this is repeated only after this time.
inline constexpr Duration kMinPlanExpiry = 500us;

class PortPlanner {
 public:
  PortPlanner(NodeServices& services, Policy& policy, HostMeters& meters,
              const PortCapacity& capacity);

  void Add(Demand& demand);
  void Remove(Demand& demand);
  // Bytes moved: plans at a later Poll, without waking up for it.
  void RecordProgress() { has_progress_ = true; }
  void PlanIfDue();
  // Adds a query that the port has served without a demand to the load of its user.
  void RecordUnplannedQuery(const CoflowSpec& spec, PortWork work) {
    const Duration time = capacity_.GetTime(work);
    user_loads_.Decay();
    user_loads_.NoteQuery(spec.owner_uid, time, time, spec.weight);
  }

  [[nodiscard]] HostId GetHost() const { return services_.options.host; }
  // Without queries, only the windows of bulk coflows adapt to the measured capacity, and no pacer.
  [[nodiscard]] bool HasRecentQueries() const { return meters_.queries.HasRecentQueries(); }
  // The port time that the demands in the deadline class needed at the last plan.
  [[nodiscard]] Duration GetPlannedTime() const {
    return demands_.empty() ? Duration() : planned_time_;
  }
  // Sorted by service class and order as of the last plan, followed by the demands added since.
  [[nodiscard]] const std::vector<Demand*>& GetDemands() const { return demands_; }
  std::unique_ptr<CongestionControl> CreateCongestionControl();

  // Whether the protected class is within its share; if not, schedules a Poll for when it is.
  bool CheckProtectedShare();
  // On a port that is slower than planned, the protected class never reaches its share. So queries
  // also earn turns ahead of it, in proportion to the time that it takes.
  [[nodiscard]] bool HasQueryCredit() const { return query_credit_ > Duration::zero(); }
  // Counts `time` against the protected share or the queries' credit.
  void ChargeService(ServiceClass service_class, Duration time);
  // These apply the BulkThrottle to a bulk demand that is served without protection.
  bool CheckBulkRoom(const Demand& demand, ServiceClass service_class) {
    return !IsThrottled(demand, service_class) || bulk_throttle_.CheckRoom();
  }
  void ChargeBulk(const Demand& demand, ServiceClass service_class, PortWork work) {
    if (IsThrottled(demand, service_class)) bulk_throttle_.Charge(capacity_.GetLinkTime(work));
  }

 private:
  // A plan takes time in proportion to its demands, so a user's bulk demands beyond a limit wait
  // for their turn in the plan.
  struct BulkDemands {
    size_t planned_count = 0;
    std::list<Demand*> standby;
  };

  static bool IsThrottled(const Demand& demand, ServiceClass service_class) {
    return IsBulk(demand.GetSpec()) && service_class != ServiceClass::kProtected;
  }
  // The share of the link with which the bulk jobs that the last plan kept end in good time.
  [[nodiscard]] double ComputeRequiredBulkShare() const;
  void RecordQuery(const Demand& demand);
  void RotateBulk();
  void CountUserLoad(Demand& demand, PortWork total, PortWork service);
  PortJob DescribeJob(Demand& demand);
  void UpdateSustainedShare();
  void ApplyJob(Demand& demand, const PortJob& job);
  // The largest coflows of the same user that the port keeps ahead of `job`.
  [[nodiscard]] std::vector<CoflowId> ListCompetitors(const PortJob& job) const;

  NodeServices& services_;
  Policy& policy_;
  HostMeters& meters_;
  const PortCapacity& capacity_;
  PortSide side_;
  UserLoads user_loads_;
  BulkThrottle bulk_throttle_;
  std::vector<Demand*> demands_;
  std::vector<std::pair<PortJob, Demand*>> entries_;
  std::vector<PortJob> jobs_;
  std::map<uint32_t, BulkDemands> bulk_demands_;  // By uid.
  Timer timer_;
  Timer share_timer_;
  Duration planned_time_{};
  Time next_plan_time_;
  Time next_rotation_time_;
  Time protected_time_;
  Duration query_credit_{};
  double protected_share_ = 0;
  // The share of the link rate with which bulk is planned, as of sustained_time_.
  double sustained_share_ = 1;
  Time sustained_time_;
  bool has_change_ = false;
  bool has_progress_ = false;
};

}  // namespace coflow
