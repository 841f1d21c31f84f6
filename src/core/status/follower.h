// This host's side of the exchange with each coflow's lead. The host's state goes to the lead in
// Reports, and the outcome returns in StatusFrames. The receiver, the sender and the clients'
// requests share one view of a coflow, which exists while any of them holds it.
#pragma once

#include <map>

#include "core/status/timing.h"

namespace coflow {

class Follower;

enum class ViewState : uint8_t {
  kIdle,      // The lead knows this host's state. It is queried only if the outcome is overdue.
  kQuerying,  // The state is repeated until the lead responds.
  // The lead has been silent for too long after the deadline. Requests fail, and queries go on.
  kLeadSilent,
  kFinished,  // The outcome is final, or the lead does not know it or is declared removed.
};

constexpr bool IsValidTransition(ViewState from, ViewState to) {
  // The removal of a lead can be undone.
  return from != ViewState::kFinished || to == ViewState::kFinished || to == ViewState::kQuerying;
}

class CoflowView : public std::enable_shared_from_this<CoflowView> {
 public:
  CoflowView(Follower& follower, const CoflowSpec& coflow_spec, CoflowKey coflow_key);
  CoflowView(const CoflowView&) = delete;
  CoflowView& operator=(const CoflowView&) = delete;
  ~CoflowView();

  // What the lead has announced. It is also unknown while the lead is silent.
  [[nodiscard]] Outcome GetOutcome() const;
  [[nodiscard]] ViewState GetState() const { return state_; }
  // The best estimate, for scheduling.
  [[nodiscard]] Time GetDeadline() const { return deadline_; }
  // Never later than the true deadline.
  [[nodiscard]] std::optional<Time> GetSafeDeadline() const { return safe_deadline_; }
  // The outcome is at least as recent as this time.
  [[nodiscard]] Time GetResponseTime() const { return response_time_; }
  // The coflow ended no earlier than this; Time::min() until the lead itself has said so.
  [[nodiscard]] Time GetEarliestEndTime() const { return earliest_end_time_; }
  // See StatusFrame.
  [[nodiscard]] std::optional<uint32_t> GetFlowCount() const { return flow_count_; }
  [[nodiscard]] const std::vector<HostId>& GetUnreachableReceivers() const {
    return unreachable_receivers_;
  }

  [[nodiscard]] bool IsMoved(HostId receiver) const { return outcome_.IsMoved(receiver); }

  // Call one of these after changing `host_state`. The first requests a response. With the second,
  // the outcome normally serves as one. The third sends nothing unless `delay` passes.
  void QueryLead();
  // The lead has shown that it can decide.
  void EndSilence();
  // See StatusFrame::manifest_sum.
  [[nodiscard]] uint64_t GetAcceptedManifestSum() const { return accepted_manifest_sum_; }
  // `is_solicited`: the lead notices the loss of this Report.
  void ReportLazily(bool is_solicited = false);
  void QueryLeadAfter(Duration delay);
  // A relayed success lacks the flow count, so this queries the lead until it sends its own
  // outcome. Returns false if there is no such response to wait for.
  bool QueryFlowCount();
  // Cancels the effect of QueryLeadAfter.
  void ScheduleNextQuery();
  // For a receiver that awaits bytes from other hosts than the lead. A restart of the lead demotes
  // a coflow that cannot resume, and only a Ping reveals it in time for all senders to agree.
  void SetProbing(bool is_probing);
  // Adds what the lead announced to this host.
  void MergeOutcome(const Outcome& outcome, std::optional<Duration> time_left = std::nullopt);
  // Adds what the lead announced to another host.
  void MergeRelayedOutcome(const Outcome& outcome);

  const CoflowSpec spec;
  const CoflowKey key;
  HostState host_state;
  uint64_t requested_nonce = 0;  // The last StatusFrame::nonce for which a commit has started.

 private:
  friend class Follower;

  void HandleLeadStatus(const StatusFrame& frame);
  void AwaitResponse(Duration timeout, Duration min_interval = {});
  // The time over which the many receivers of a wide coflow spread their queries, or 0.
  [[nodiscard]] Duration GetQueryWindow() const;
  [[nodiscard]] Duration DrawOverdueTimeout() const;
  void SendQuery();
  void CheckSilence();
  void HandleMembership();
  void ProbeLead();

  Follower& follower_;
  ViewState state_ = ViewState::kIdle;
  Outcome outcome_;
  uint64_t accepted_manifest_sum_ = 0;
  // Not yet confirmed by the lead, which can have lost it together with its witnesses.
  std::optional<Outcome> relayed_success_;
  Time deadline_;
  std::optional<Time> safe_deadline_;
  std::optional<uint32_t> flow_count_;
  bool has_lead_outcome_ = false;  // The lead itself has sent a final or unknown outcome.
  std::vector<HostId> unreachable_receivers_;
  Time first_query_time_ = Time::max();
  Time last_query_time_ = Time::min();
  Time change_time_ = Time::min();  // Of the last change of `host_state`.
  Time response_time_ = Time::min();
  Time heard_time_;
  Time earliest_end_time_ = Time::min();
  // A sum of steps, so that a pause or a backlog of this host does not count as the lead's silence.
  Duration silence_{};
  Duration silence_step_{};  // The one that `silence_timer_` awaits.
  Retry retry_;
  Timer silence_timer_;
  Timer probe_timer_;
};

using ViewRef = std::shared_ptr<CoflowView>;

class Follower {
 public:
  Follower(NodeServices& services, Transmitter& transmitter, Peers& peers, const Timing& timing)
      : services_(services), transmitter_(transmitter), peers_(peers), timing_(timing) {}

  // `known_outcome` is what this host has recorded.
  ViewRef GetView(const CoflowSpec& spec, CoflowKey key, const Outcome& known_outcome = {});
  [[nodiscard]] CoflowView* FindView(CoflowKey key);

  void HandleStatus(HostId peer, const StatusFrame& frame);
  // The lead has lost what this host reported.
  void HandleRestart(HostId lead);
  // This host may have been declared removed, and so have missed announcements.
  void QueryLeads();
  void HandleMembership();

  // The coflows whose view has changed since the last call.
  std::vector<CoflowKey> TakeChangedKeys() { return std::exchange(changed_keys_, {}); }

 private:
  friend class CoflowView;

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  const Timing& timing_;
  std::map<CoflowKey, CoflowView*> views_;
  std::vector<CoflowKey> changed_keys_;

  // An announcement can overtake the flow list, and is not repeated once it is acknowledged. So
  // the latest ones are kept for views that do not exist yet, indexed by the low bits of the key.
  struct EarlyStatus {
    CoflowKey key = 0;
    HostId lead = kUnknownHost;
    Outcome outcome;
  };
  std::array<EarlyStatus, 1024> early_statuses_{};
};

Error MakeUnknownOutcomeError(const CoflowSpec& spec);

}  // namespace coflow
