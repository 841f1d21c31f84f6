// The scheduling decision for one port, separate from the transport that carries it out.
#pragma once

#include <memory>
#include <span>

#include "base/spec.h"
#include "sched/moore_hodgson.h"

namespace coflow {

// Service order at a port: lower classes first.
enum class ServiceClass : uint8_t {
  kProtected,  // The slice by which a bulk coflow is behind schedule.
  kDeadline,
  kDemoted,    // Demoted, and can still finish in time.
  kBulk,       // On schedule.
  kScavenger,  // Cannot finish in time; its flows still count as partial results.
};

// One coflow's work at one port. Work is port time.
struct PortJob {
  CoflowKey key = 0;
  const CoflowSpec* spec = nullptr;
  Time deadline;  // On this host's clock, less the time that confirmation and sync need.
  // The lead demotes a pending job unless this port proposes its admission by this time.
  Time decision_deadline = Time::max();
  uint32_t flow_count = 1;  // At this port.
  Duration total_work{};
  Duration remaining_work{};         // Includes the estimate for flows that are not yet announced.
  Duration announced_work{};         // The part of remaining_work whose size is known.
  Status status = Status::kPending;  // Pending, admitted or demoted.

  bool has_silent_peers = false;  // Progress depends on an overdue Offer, payload or Grant.
  // All remaining work depends on peers that have stopped responding. Unless the job is admitted,
  // it takes no port time from others until they resume.
  bool is_blocked = false;
  // The time that the consumer of the remaining bytes needs, if it is a limit of its own, as a slow
  // disk is. The jobs with such work share one consumer.
  Duration drain_work{};
  // Positive while queries overload a link that other hosts share. Each unit halves the most work
  // for each unit of weight that the port keeps.
  double uplink_overload_level = 0;
  const PortUser* user = &kIdlePortUser;
  double max_user_share = 1;  // The share of the port that other users' queries leave to this user.
  // Bulk work that has no deadline, but must not starve. It precedes the bulk that is on schedule,
  // and all such jobs together are protected at PolicyOptions::guaranteed_share.
  bool has_guaranteed_share = false;

  // Outputs. Jobs are served by (service class, order); a kProtected job is served ahead of
  // kDeadline at PortPlan::protected_share of the port, and as kBulk beyond that.
  ServiceClass service_class = ServiceClass::kDeadline;
  int64_t order = 0;
  bool propose_demotion = false;
  bool propose_admission = false;
};

struct PortPlan {
  double protected_share = 0;
  // Plan again by this time even if nothing arrives.
  Time expiry = Time::max();
  bool is_expiry_lazy = false;  // The expiry is not worth a wake-up of its own.
};

// A flow that waits for its next turn at a port.
struct FlowTurn {
  uint64_t remaining_size = 0;  // Zero if it is not yet known.
  int64_t sequence = 0;         // Increases with each turn at the port; zero for an unknown size.
  int64_t default_flow_order = 0;  // The transport's choice, which is round-robin within a coflow.
};

class Policy {
 public:
  virtual ~Policy() = default;
  // Fills in the outputs of `jobs`, which are sorted by deadline. Called on change, at a bounded
  // rate, for each port that has work.
  virtual PortPlan PlanPort(HostId host, PortSide side, Time now, std::span<PortJob> jobs) = 0;
  // Among the flows of jobs with the same service class and order, the one of the lowest flow order
  // is served.
  [[nodiscard]] virtual int64_t ComputeFlowOrder(const FlowTurn& turn) const {
    return turn.default_flow_order;
  }
  // The most datagrams in one turn of a flow. The transport has limits of its own.
  [[nodiscard]] virtual uint32_t GetMaxTurnDatagrams() const { return UINT32_MAX; }
};

struct PolicyOptions {
  // A pending coflow is admitted once this share of its work at each port remains.
  double admission_remaining_share = 0.5;
  // A bulk coflow is admitted once it needs at most this share of each port.
  double bulk_admission_share = 0.5;
  // The share of a port that bulk may take ahead of queries, whatever its weight.
  double max_protected_share = 0.9;
  // See PortJob::has_guaranteed_share and journal/repair-share.md.
  double guaranteed_share = 0.1;
};

// Moore-Hodgson on every port, with lazy admission and final demotion.
std::unique_ptr<Policy> CreateDeadlinePolicy(const PolicyOptions& options = {});

}  // namespace coflow
