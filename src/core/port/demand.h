// A demand is one coflow's claim on one port of this host: how much work remains, and by when. The
// port's plan gives each demand a position in the service order, and can propose that the coflow be
// admitted or demoted. The port does not know the flows behind a demand.
#pragma once

#include <list>

#include "core/port/congestion_control.h"
#include "core/port/drain_meter.h"
#include "core/port/port_work.h"

namespace coflow {

class PortPlanner;

// A coflow has the demoted priority from its demotion on. Bytes that are still needed after it has
// ended have that priority too.
constexpr bool HasDemotedPriority(Status status) { return status >= Status::kDemoted; }

// The switch queue of payload. It depends only on the priority and on whether the coflow is bulk,
// so that all senders of a coflow use one queue whatever their own plans say.
constexpr uint8_t GetPayloadQueue(const CoflowSpec& spec, Status status) {
  if (HasDemotedPriority(status)) return kDemotedQueue;
  return IsBulk(spec) ? kBulkQueue : kQueryQueue;
}

constexpr bool HasSeveralReceivers(const CoflowSpec& spec) {
  return spec.flow_count > spec.max_fan_in;
}

constexpr bool IsBackground(ServiceClass service_class) {
  return service_class > ServiceClass::kDeadline;
}

// What the owner of a demand knows about its coflow. Times are on this host's clock.
struct DemandTerms {
  Time deadline;
  // The time from the last byte at this port to the coflow's completion, such as that of a sync.
  Duration completion_delay{};
  // The lead demotes a pending coflow unless this port proposes its admission by this time.
  // With kNever, the lead does not wait for this port, which then proposes no admission.
  Time decision_deadline = kNever;
  Status status = Status::kPending;
  bool has_guaranteed_share = false;  // See PortJob.

  bool operator==(const DemandTerms&) const = default;
};

struct DemandSize {
  uint32_t flow_count = 0;
  PortWork total;
  PortWork remaining;
  PortWork estimated;  // The part of `remaining` for flows whose size is not yet known.
  // Progress depends on an overdue datagram, so the coflow must not be admitted.
  bool has_silent_peers = false;
  bool is_blocked = false;            // See PortJob.
  const DrainMeter* drain = nullptr;  // Of the consumer of the received bytes, if any.
};

// An event: a port asks the lead to decide. A demand makes each proposal at most once, and only
// while its status is pending.
struct Proposal {
  CoflowKey key = 0;
  Status status = Status::kDemoted;  // Admitted or demoted.
  DemotionCause cause;               // Names the port in either case.
};

class Demand {
 public:
  // The port's Poll appends to `proposals`, which must outlive the demand.
  Demand(PortPlanner& planner, CoflowKey key, std::vector<Proposal>& proposals)
      : planner_(planner), proposals_(proposals), key_(key) {}
  Demand(const Demand&) = delete;
  Demand& operator=(const Demand&) = delete;
  virtual ~Demand();

  // Lets the port plan and serve the demand whenever it has work. Call it again when the terms
  // change. The status never moves back: an earlier one than the demand has seen is ignored.
  void Schedule(const CoflowSpec& spec, DemandTerms terms);
  // Ends the planning and the service, in constant time. Schedule resumes them.
  void Unschedule();
  void MergeStatus(Status status);

  [[nodiscard]] CoflowKey GetKey() const { return key_; }
  [[nodiscard]] bool IsScheduled() const { return is_scheduled_; }
  [[nodiscard]] const CoflowSpec& GetSpec() const { return spec_; }
  [[nodiscard]] const DemandTerms& GetTerms() const { return terms_; }
  // The port serves demands by service class, and within a service class by order.
  [[nodiscard]] ServiceClass GetServiceClass() const { return service_class_; }
  [[nodiscard]] int64_t GetOrder() const { return order_; }
  [[nodiscard]] virtual DemandSize MeasureSize() const = 0;
  // The window of the demand's bytes to or from `peer`, or null if they need none.
  CongestionControl* FindCongestionControl(HostId peer);

 protected:
  // Call when work is added, and when the last work is done.
  void SetHasWork(bool has_work);
  // Runs after the demand is scheduled or unscheduled, or its status, service class or order has
  // changed.
  virtual void HandleScheduleChange() {}

 private:
  friend class PortPlanner;

  void UpdatePlanner();

  PortPlanner& planner_;
  std::vector<Proposal>& proposals_;
  const CoflowKey key_;
  CoflowSpec spec_;
  DemandTerms terms_;
  int64_t order_ = 0;
  // The total and the served work, as last added to the load of the user.
  PortWork counted_total_;
  PortWork counted_service_;
  ServiceClass service_class_ = ServiceClass::kDeadline;
  Status proposed_status_ = Status::kPending;
  bool is_scheduled_ = false;
  bool has_work_ = false;
  bool is_planned_ = false;
  std::optional<std::list<Demand*>::iterator> standby_position_;
  std::unique_ptr<CongestionControl> congestion_;
};

}  // namespace coflow
