// Runs the policy over the coflows that have work at one port: on change, at a bounded rate.
#pragma once

#include "core/context.h"
#include "core/peer/transmitter.h"

namespace coflow {

// A plan that expires sooner than this is repeated only after this time.
inline constexpr Duration kMinPlanExpiry = 500us;

// The part of a coflow that the planner keeps.
struct PlannedCoflow {
  Lane lane = Lane::kDeadline;
  int64_t order = 0;
  bool is_planned = false;
  std::unique_ptr<CongestionControl> congestion;  // See PortPlanner::GetCongestionControl.
};

constexpr bool HasSeveralReceivers(const CoflowSpec& spec) {
  return spec.flow_count > spec.max_fan_in;
}

constexpr bool IsBackground(Lane lane) { return lane > Lane::kDeadline; }

// The switch queue for granted data in `lane`.
constexpr uint8_t GetQueue(Lane lane) {
  constexpr std::array<uint8_t, 6> kQueues{5, kDeadlineQueue, 2, 1, 0, 0};
  return kQueues[static_cast<size_t>(lane)];
}

class PortPlanner {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;
    virtual PortJob DescribeJob(PlannedCoflow& coflow) = 0;
    // Must not add or remove coflows.
    virtual void ApplyJob(PlannedCoflow& coflow, const PortJob& job) = 0;
  };

  PortPlanner(Context& context, PortSide side, Delegate& delegate);

  void Add(PlannedCoflow& coflow);
  void Remove(PlannedCoflow& coflow);
  // Creates it at the first use, since only bulk coflows need one.
  CongestionControl& GetCongestionControl(PlannedCoflow& coflow);
  // The work or the status of a coflow changed: plans soon.
  void NoteChange() { has_change_ = true; }
  // Bytes moved: plans at a later Poll, without waking up for it.
  void NoteProgress() { has_progress_ = true; }
  // Port time went to bytes outside the plan; a negative `work` corrects an earlier call.
  void NoteOverhead(Duration work);
  void PlanIfDue();

  // Sorted by (lane, order) as of the last plan.
  [[nodiscard]] const std::vector<PlannedCoflow*>& GetCoflows() const { return coflows_; }
  // Names this port, and the coflows that it keeps ahead of `job`. For use in ApplyJob.
  [[nodiscard]] DemotionCause ExplainDemotion(const PortJob& job) const;

  // Whether the protected lane is within its share; if not, schedules a Poll for when it is.
  bool CheckProtectedShare();
  void ChargeProtectedShare(Duration work);

 private:
  Context& context_;
  PortSide side_;
  Delegate& delegate_;
  std::vector<PlannedCoflow*> coflows_;
  std::vector<std::pair<PortJob, PlannedCoflow*>> entries_;
  std::vector<PortJob> jobs_;
  Timer timer_;
  Timer share_timer_;
  Time next_plan_time_;
  Time protected_time_;
  double protected_share_ = 0;
  double overhead_share_ = 0;  // A moving average, as of overhead_time_.
  Time overhead_time_;
  bool has_change_ = false;
  bool has_progress_ = false;
};

}  // namespace coflow
