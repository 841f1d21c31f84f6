// The delays and the internal deadlines of a stored coflow. Both ends of an exchange compute them,
// so that one waits for as long as the other may hold its response.
#pragma once

#include "core/replication/fact_log.h"

namespace coflow {

// The longest that a frame off the critical path waits for a datagram to share.
inline constexpr Duration kLazyDelay = 20ms;
// A delay for Transmitter::Post that only subjects the frame to pacing.
inline constexpr Duration kPacedDelay = 1ns;
// A table holds at most this many times max_coflow_count coflows that are no longer running.
inline constexpr size_t kIdleCoflowMultiple = 10;

// A coflow is wide if it is short, and so many hosts wait for one that their queries could overload
// it. Each spreads its queries over this time, which is 0 for any other coflow.
Duration GetPollWindow(const CoflowSpec& spec);
inline bool IsWide(const CoflowSpec& spec) { return GetPollWindow(spec) > 0s; }
bool HasWideFanIn(const CoflowSpec& spec);
// Whether receivers request the Offers that they lack, and acknowledge no flow that needs no grant.
// The lead then confirms each sender's listing, and tells it of a miss. This holds between hosts
// with Capability::kListedSenders.
bool SolicitsOffers(const CoflowSpec& spec);
// A term of StatusFrame::listed_flow_sum.
inline uint64_t HashListedFlow(HostId receiver, FlowId flow_id) {
  return ComputeFingerprint(flow_id, receiver);
}

// Whether this incarnation created the spec, so that its rank is a time on this host's clock.
inline bool IsCurrentLead(const NodeServices& services, const CoflowSpec& spec) {
  return spec.lead == services.options.host && spec.lead_boot_id == services.options.boot_id;
}

// On the clock of the incarnation `spec.lead_boot_id`.
inline Time GetCreationTime(const CoflowSpec& spec) {
  return Time(Duration(spec.rank)) - spec.timeout;
}

class Timing {
 public:
  Timing(const NodeServices& services, const RttEstimator& rtt, const LogWriter& log,
         const FactLog& facts)
      : services_(services), rtt_(rtt), log_(log), facts_(facts) {}

  [[nodiscard]] Duration GetRetransmissionTimeout() const {
    return rtt_.GetRetransmissionTimeout();
  }
  // The time from the lead's decision that a coflow is complete to its announcement.
  [[nodiscard]] Duration GetAnnouncementDelay(const CoflowSpec& spec) const;
  // The time from the last byte of a coflow on this host to that announcement.
  [[nodiscard]] Duration GetCompletionDelay(const CoflowSpec& spec) const;
  // When the lead demotes a coflow that is still pending, so that its job learns of it before the
  // client raises at_risk. On another host this is an estimate, from that host's own delays.
  [[nodiscard]] Time GetDemotionDeadline(const CoflowSpec& spec, Time deadline) const;
  // The last time at which a port's proposal to admit a coflow reaches the lead before that.
  [[nodiscard]] Time GetProposalDeadline(const CoflowSpec& spec, Time deadline) const;

  // How long a frame that nobody waits for may wait for a datagram to share. It grows with the
  // port time that one datagram for each flow would take, so it is zero on a fast link.
  [[nodiscard]] Duration GetSharingDelay(const CoflowSpec& spec, HostId host) const;
  // The longest that `receiver` holds the acknowledgement of an Offer, for a Grant or the outcome
  // to replace it.
  [[nodiscard]] Duration GetAcknowledgementDelay(const CoflowSpec& spec, HostId receiver) const;

  // Whether this host has recently sent or served a gather's request. Frames that no deadline
  // waits for then leave slowly, because a burst delays the requests in any queue of packets.
  [[nodiscard]] bool HasRecentGathers() const;
  // The delay of the frame with this `index` in such a burst.
  [[nodiscard]] Duration GetSpreadDelay(const CoflowSpec& spec, size_t index) const;

 private:
  const NodeServices& services_;
  const RttEstimator& rtt_;
  const LogWriter& log_;
  const FactLog& facts_;
  // As of the last HasRecentGathers.
  mutable uint64_t request_count_ = 0;
  mutable Time request_time_ = Time::min();
};

}  // namespace coflow
