// Schedules the receiver's port: plans it, and grants bytes in priority order.
//
// Two limits apply. A pacer releases grants at line rate, less what arrives without a grant and
// plus the time for which busy senders leave the port idle, which keeps the switch queue short. A
// window bounds granted bytes by the bandwidth-delay product plus part of the port buffer, in case
// delayed senders answer together. A sender that does not answer in time gives its share of the
// window to the next one.
//
// ingress.cc has the state of flows and the plan, ingress_grants.cc the limits and the grants,
// ingress_pulls.cc the pulls of small flows, and ingress_timeouts.cc the overdue bytes.
#pragma once

#include "core/port/burst_limit.h"
#include "core/port/port_meter.h"
#include "core/retention/inbound.h"

namespace coflow {

class Ingress final : private PortPlanner::Delegate {
 public:
  Ingress(Context& context, Transmitter& transmitter, Follower& follower);

  void AddFlow(InboundFlow& flow);
  void RemoveFlow(InboundFlow& flow);
  // Call after a flow's reassembly is reset or its sender changes: grants all that is missing.
  void RestartFlow(InboundFlow& flow, uint64_t unscheduled_size);
  // Call after the list, the outcome or the deadline changes.
  void UpdateCoflow(InboundCoflow& coflow);
  void RemoveCoflow(InboundCoflow& coflow);

  // Every datagram from the network, then the part of it that was payload.
  void NoteDatagram(size_t plaintext_size);
  void NoteData(InboundFlow& flow, uint64_t new_size, bool has_advanced);
  void HandleFlowTimeout(InboundFlow& flow);

  [[nodiscard]] bool HasUnpulledFlows(const InboundCoflow& coflow) const;
  // Tells senders that still wait for a pull about the coflow's failure.
  void DismissUnpulledFlows(InboundCoflow& coflow);
  void HandlePullTimeout(InboundCoflow& coflow);

  // `memory_use`: the reassembly buffers, as a share of their quota. `can_write_blobs`: the disk
  // keeps up.
  void Poll(double memory_use, bool can_write_blobs);
  [[nodiscard]] uint64_t GetChargedSize() const { return foreground_size_ + background_size_; }

 private:
  struct Limits {
    uint64_t queue_size;  // The most that the pacer lets queue at the port.
    uint64_t flow_size;   // The most that one flow may have outstanding.
    uint64_t window_size;
    uint64_t background_window_size;
    bool is_burst_limited;  // `queue_size` does not cover the time until the next Poll.
    double memory_use;
    bool can_write_blobs;
  };

  PortJob DescribeJob(PlannedCoflow& planned) override;
  void ApplyJob(PlannedCoflow& planned, const PortJob& job) override;

  [[nodiscard]] Duration GetPortTime(uint64_t wire_bytes) const;
  [[nodiscard]] size_t GetBulkWorkingSetSize() const;
  [[nodiscard]] Duration GetPayloadTime(uint64_t size) const;
  [[nodiscard]] const RttEstimator& GetRtt() const { return bulk_rtt_ ? *bulk_rtt_ : context_.rtt; }
  [[nodiscard]] bool IsCongestionControlled(const InboundFlow& flow) const;
  [[nodiscard]] Limits ComputeLimits() const;
  [[nodiscard]] Duration GetStallTimeout(const WindowCharge& charge) const;
  void UpdatePacer();
  void UpdateRemainingBytes(InboundFlow& flow);
  void Enqueue(InboundFlow& flow);
  [[nodiscard]] uint64_t EstimateFlowWireBytes(const InboundCoflow& coflow, double margin) const;
  void Uncharge(WindowCharge& charge, uint64_t size);
  // Charges `size` bytes to the pacer and the window; returns false if either has no room.
  bool TryCharge(WindowCharge& charge, uint64_t size, Lane lane, const Limits& limits);
  InboundFlow* GetNextFlow(InboundCoflow& coflow, const Limits& limits);
  void ServeByCoflow(const Limits& limits);
  void ServeByFlow(const Limits& limits);
  // These return false once the pacer or the window has no room.
  bool ServeCoflow(InboundCoflow& coflow, Lane lane, const Limits& limits);
  // The most that `flow` may have outstanding.
  [[nodiscard]] uint64_t ComputeFlowLimit(const InboundFlow& flow, uint64_t window_size,
                                          const Limits& limits) const;
  bool Grant(InboundFlow& flow, Lane lane, const Limits& limits);
  bool PullFlows(InboundCoflow& coflow, Lane lane, const Limits& limits);
  void NotePullAnswer(InboundFlow& flow);
  void PostPull(const InboundCoflow& coflow, const ListedFlow& flow, Lane lane, Duration delay);
  void PostGrant(InboundFlow& flow, Range range, Lane lane);

  Context& context_;
  Transmitter& transmitter_;
  Follower& follower_;
  PortPlanner planner_;
  PortMeter meter_;
  BurstLimit burst_limit_;
  // While the port has only bulk coflows. Their samples include their own queues, so they must not
  // reach the estimate by which deadlines are planned.
  std::optional<RttEstimator> bulk_rtt_;
  Timer pacer_timer_;
  Time port_idle_time_;  // When the port will have passed all that was granted or has arrived.
  // Advances by the port time of each arrival, and so falls behind the clock while the port is
  // idle.
  Time arrival_clock_;
  Time foreground_time_ = Time::min();
  uint64_t foreground_size_ = 0;
  uint64_t background_size_ = 0;
  Duration unscheduled_work_{};  // Arrived since the last Poll, beyond the charged grants.
};

}  // namespace coflow
