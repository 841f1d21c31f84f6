// This host's side of the exchange with each coflow's lead, shared by the receiver, the sender and
// watching clients. The host's state goes to the lead in Reports; the outcome returns in Verdicts.
#pragma once

#include "core/context.h"
#include "core/peer/peers.h"

namespace coflow {

class Follower;

class CoflowView {
 public:
  CoflowView(Follower& follower, const CoflowSpec& coflow_spec, CoflowKey coflow_key);

  // The lead's outcome; also unknown while the lead has been silent past the bounded wait.
  [[nodiscard]] Outcome GetOutcome() const {
    Outcome result = outcome_;
    result.is_unknown = (result.is_unknown || is_abandoned_) && !outcome_.IsFinal(spec);
    return result;
  }

  const CoflowSpec spec;
  const CoflowKey key;
  Time deadline;  // The best estimate, for scheduling.
  std::optional<Manifest> manifest;
  HostState state;  // Call Follower::Publish after changing it.

 private:
  friend class Follower;
  enum class WaiterKind : uint8_t { kWatch, kCancel, kStatus };
  struct Waiter {
    RequestHandle handle;
    WaiterKind kind;
    Time request_time;
    std::optional<Outcome> reported;
  };

  Outcome outcome_;
  std::optional<Time> safe_deadline_;
  Time first_question_time_ = Time::max();
  Time last_question_time_ = Time::min();
  Time change_time_ = Time::min();  // Of the last change of `state`.
  Time answer_time_ = Time::min();  // Of the last Report that a deciding lead answered.
  Time heard_time_;
  std::vector<Waiter> waiters_;
  Retry retry_;
  Timer abandon_timer_;
  int reference_count_ = 0;
  bool is_acknowledged_ = true;
  bool is_abandoned_ = false;
};

class Follower {
 public:
  enum class Delivery : uint8_t {
    kPrompt,  // The lead answers at once.
    kLazy,    // The outcome normally serves as the acknowledgement.
  };
  using LateFlowSource = std::function<std::vector<ExpectedFlow>(CoflowKey)>;

  Follower(Context& context, Transmitter& transmitter, Peers& peers, LateFlowSource get_late_flows);

  CoflowView& Acquire(const CoflowSpec& spec, CoflowKey key);
  void Release(CoflowView& view);
  [[nodiscard]] CoflowView* Find(CoflowKey key);

  void Publish(CoflowView& view, Delivery delivery);
  // Asks the lead only if nothing else makes the question unnecessary within `delay`.
  void PublishAfter(CoflowView& view, Duration delay);
  // Call instead after changing only `needs_list`, which can wait.
  void ScheduleQuestion(CoflowView& view);
  void ProposeDemotion(CoflowView& view, DemotionCause cause);
  // Adds what the lead announced, however it was relayed.
  void MergeOutcome(CoflowView& view, const Outcome& outcome,
                    std::optional<Duration> time_left = std::nullopt);

  void HandleVerdict(HostId peer, const VerdictFrame& frame);
  void HandleWatch(RequestHandle handle, const CoflowSpec& spec);
  void HandleCancel(RequestHandle handle, const CoflowSpec& spec);
  void HandleStatus(RequestHandle handle, const CoflowSpec& spec);
  void HandleDisconnect(ClientId client);
  void HandleIncarnation(HostId peer);

  // The coflows whose view has changed since the last call.
  std::vector<CoflowKey> TakeChangedKeys();
  // Answers clients and frees unused views; called once the roles have seen every change.
  void NotifyClients();
  [[nodiscard]] size_t GetViewCount() const { return views_.size(); }

 private:
  friend class CoflowView;
  using Waiter = CoflowView::Waiter;
  using WaiterKind = CoflowView::WaiterKind;

  CoflowView& AddWaiter(RequestHandle handle, const CoflowSpec& spec, WaiterKind kind);
  void SendReport(CoflowView& view, bool is_question, Duration delay = {});
  void CheckAbandonment(CoflowView& view);
  // Returns true if the request has ended.
  bool NotifyWaiter(CoflowView& view, Waiter& waiter);
  void SendUpdate(const CoflowView& view, RequestHandle handle, const Outcome& outcome);

  Context& context_;
  Transmitter& transmitter_;
  Peers& peers_;
  LateFlowSource get_late_flows_;
  std::unordered_map<CoflowKey, CoflowView> views_;
  std::vector<CoflowKey> changed_keys_;
  std::vector<CoflowKey> unnotified_keys_;
};

Error MakeUnknownOutcomeError(const CoflowSpec& spec);

}  // namespace coflow
