// Schedules the sender's port: proposes priorities, and sends offers and granted bytes in priority
// order, paced so that the queue below it stays short.
#pragma once

#include "core/retention/outbound.h"

namespace coflow {

class Egress final : private PortPlanner::Delegate {
 public:
  using FailureCallback = std::function<void(OutboundFlow&, const Error&)>;
  using OfferCallback = std::function<void(OutboundFlow&)>;

  // `on_source_failure` must remove the flow. `on_first_offer` runs just before a flow's first
  // Offer.
  Egress(Context& context, Transmitter& transmitter, Follower& follower,
         FailureCallback on_source_failure, OfferCallback on_first_offer);

  // Counts the flow's unsent bytes as work.
  void AddFlow(OutboundFlow& flow);
  // Stops counting and sending them.
  void FinishFlow(OutboundFlow& flow);
  // How long the flow's first datagram waits, to spread the incast of its coflow.
  [[nodiscard]] Duration GetSpreadingDelay(const OutboundFlow& flow) const;
  // Whether the flow should wait until its receiver pulls it.
  [[nodiscard]] bool CanDefer(const OutboundFlow& flow) const;
  // Queues the first Offer, or the pending bytes.
  void Enqueue(OutboundFlow& flow);
  // Sends the Offer again now. Returns false if the flow has failed.
  bool RepeatOffer(OutboundFlow& flow, bool with_payload);

  void NoteChange() { planner_.NoteChange(); }

  void Poll();

 private:
  PortJob DescribeJob(PlannedCoflow& planned) override;
  void ApplyJob(PlannedCoflow& planned, const PortJob& job) override;

  [[nodiscard]] uint64_t GetUnscheduledSize(const OutboundFlow& flow) const;
  [[nodiscard]] uint64_t GetRemainingWireBytes(const OutboundFlow& flow) const;
  [[nodiscard]] static Lane GetLane(const OutboundFlow& flow);
  void Enqueue(OutboundFlow& flow, uint64_t sequence);
  void Dequeue(OutboundFlow& flow);
  // Valid until the next call. Fails the flow, and returns nothing, if its source cannot be read.
  std::optional<Bytes> ReadRange(OutboundFlow& flow, Range range);
  [[nodiscard]] bool IsCongestionControlled(const OutboundFlow& flow) const;
  bool CheckWindowRoom(const OutboundFlow& flow, Lane lane);
  OutboundFlow* SelectFlow(Lane& lane);
  bool SendOffer(OutboundFlow& flow, uint64_t unscheduled_size, bool is_repeated);
  bool SendData(OutboundFlow& flow, Lane lane);
  void NoteSent(OutboundFlow& flow, Range range);

  Context& context_;
  Transmitter& transmitter_;
  Follower& follower_;
  FailureCallback on_source_failure_;
  OfferCallback on_first_offer_;
  PortPlanner planner_;
  absl::btree_map<OutboundFlow::QueueKey, OutboundFlow*> queue_;
  uint64_t next_sequence_ = 0;
  uint64_t control_datagram_count_ = 0;  // Sent as of the last Poll.
  std::vector<std::byte> read_buffer_;
};

}  // namespace coflow
