// One coflow at its lead: collects the participants' reports, and alone decides the status.
//
// A decision is announced at once if no later incarnation of the lead could contradict it, and
// otherwise once it is a committed fact:
//   - A success is always committed first, and is remembered until every receiver has recorded it.
//   - No later incarnation decides about a short coflow, so its other statuses need not wait.
//   - A bulk coflow resumes, so its admission and its miss are committed first. It resumes as
//     demoted unless it was admitted, so its demotion need not wait.
//   - No later incarnation knows of a recomputable coflow, so nothing about it is written.
#pragma once

#include <absl/container/btree_set.h>

#include "core/outcome_record.h"
#include "core/port/load_shedder.h"
#include "core/status/deadline_record.h"
#include "core/status/demotion_relay.h"
#include "core/status/flow_list.h"
#include "core/status/flow_list_facts.h"
#include "core/status/peer_monitor.h"
#include "core/status/status_announcer.h"
#include "core/status/timing.h"

namespace coflow {

class Lead;

enum class LeadState : uint8_t {
  kPolling,     // This incarnation asks the listed hosts what an earlier one has announced.
  kResuming,    // This incarnation is committing its own version of an earlier one's fact.
  kUnopened,    // The flow list is not known yet.
  kRunning,     // Receivers get their lists, and their reports count.
  kCommitting,  // The final outcome is decided, and not yet announced.
  kFinished,    // The coflow is kept to answer queries.
};

constexpr bool IsValidTransition(LeadState from, LeadState to) {
  return static_cast<int>(to) == static_cast<int>(from) + 1 ||
         ((from == LeadState::kResuming || from == LeadState::kUnopened) &&
          to == LeadState::kCommitting);
}

class LedCoflow {
 public:
  // A coflow of this incarnation, which may not have been opened yet.
  LedCoflow(Lead& lead, const CoflowSpec& spec, CoflowKey key);
  // A coflow of an earlier incarnation.
  LedCoflow(Lead& lead, const LeadFact& fact, CoflowKey key);
  LedCoflow(const LedCoflow&) = delete;
  LedCoflow& operator=(const LedCoflow&) = delete;

  // `refusal`: why this host cannot take a new coflow. `unwritten_flows` are the flows of `list`,
  // or none if they were read from the facts.
  Result<> Open(FlowList list, std::vector<ExpectedFlow> unwritten_flows,
                const std::optional<Error>& refusal);
  [[nodiscard]] bool WasOpened() const { return list_.digest != 0; }
  // When the last part of the list was written, unless a later incarnation needs no more of it.
  [[nodiscard]] std::optional<Time> GetUncommittedListTime() const {
    return list_writer_ ? std::optional(list_write_time_) : std::nullopt;
  }
  // Returns true once the move is committed, and the new receiver knows of it or the coflow has
  // ended. An error means that no move was made. Repeating the call is harmless.
  Result<bool> MoveReceiver(ReceiverMove move);
  [[nodiscard]] bool HasMove(ReceiverMove move) const {
    return std::ranges::count(moves_, move) > 0;
  }
  void HandleReport(HostId peer, const ReportFrame& frame);
  void HandleAck(HostId peer, const StatusAckFrame& frame);
  // Applies the Report that `receiver` would send for its released holding.
  void HandleAbsentRelease(HostId receiver, uint32_t flow_count);
  // `outcome` is what some host knows of the announcements of any incarnation.
  void MergeReportedOutcome(const Outcome& outcome);
  // Call once the list of an earlier incarnation's coflow is restored.
  void PollReceivers();
  void HandleRestart(HostId peer);
  // The report of a receiver counts only while the cluster file lists it.
  void HandleMembership();
  // `receiver` has become silent or stalled, still is, or has recovered.
  void UpdateReachability(HostId receiver);
  // Records the deadline on the clocks of new or rebooted witnesses.
  void HandleClockChange();
  // Sends the start of the list, unless `receiver` has had it.
  void ContactReceiver(HostId receiver);
  void HandleDrain();
  void RecordEnding();

  // Whether LeadFact::is_acknowledged has yet to be written.
  [[nodiscard]] bool HasUnwrittenAcknowledgement() const;
  [[nodiscard]] bool IsSuccess() const { return announced_.IsSuccess(); }
  // Whether the coflow has missed, and ListLateFlows names no flow whose release is forgotten.
  [[nodiscard]] bool HasCurrentLateFlows() const;
  [[nodiscard]] LeadState GetState() const { return state_; }
  [[nodiscard]] const CoflowSpec& GetSpec() const { return spec_; }
  [[nodiscard]] std::vector<ExpectedFlow> ListLateFlows(size_t max_count) const;
  void Describe(CoflowReport& report) const;

 private:
  // A receiver that has been sent its list, or any host that has sent a Report.
  struct Participant {
    std::optional<Time> query_time;
    std::optional<uint32_t> list_index;  // Of its last request for the list.
    uint32_t synced_flow_count = 0;
    uint32_t revocation_count = 0;
    uint32_t assigned_flow_count = 0;
    uint32_t stall_count = 0;
    uint64_t manifest_sum = 0;
    uint64_t nonce = 0;  // See StatusFrame.
    bool has_echoed_nonce = false;
    bool has_had_list = false;   // In any incarnation.
    bool has_restarted = false;  // Since then.
    bool is_watching = false;
    bool is_unlisted = false;    // By the cluster file, as of the decision at the latest.
    bool is_released = false;    // See HandleAbsentRelease.
    bool is_superseded = false;  // Another daemon with its id has had the list since.
    bool is_ready = false;       // Its ingress port agrees to admission.
    std::optional<std::vector<FlowId>> late_flows;
    std::optional<FlowStage> late_stage;
  };

  // The receivers that are silent or cannot commit.
  struct Outages {
    explicit Outages(LedCoflow& coflow)
        : timer(coflow.GetServices().timers, [&coflow] { coflow.AnnounceOutages(); }) {}

    absl::btree_set<HostId> receivers;
    Timer timer;
  };

  [[nodiscard]] NodeServices& GetServices() const;
  // Whether the coflow resumes after a restart of the lead.
  [[nodiscard]] bool IsResumable() const { return CanResume(spec_) && WasOpened(); }
  // The bit of the move from `receiver`, or 0 if there is none or that host has recorded it.
  [[nodiscard]] uint64_t GetUnrecordedMoveMask(HostId receiver) const;
  [[nodiscard]] bool IsSynced(HostId receiver) const;
  [[nodiscard]] bool IsReady(HostId receiver) const;
  // Whether an incarnation of `receiver` other than the current one can have sealed a manifest.
  [[nodiscard]] bool MayHaveOtherManifest(HostId receiver) const;
  // Returns false while the sender of `state` may be a replaced daemon; see StatusFrame::nonce.
  bool VerifyIncarnation(HostId receiver, const HostState& state);
  void CommitResumption();
  void AdoptReportedEnding();
  // After a success: 0 for a host that receives nothing, and the count of the target of a move.
  [[nodiscard]] std::optional<uint32_t> GetFinalFlowCount(HostId host) const;
  // Whether a host knows of a move that `moves_` lacks. The coflow cannot succeed without it.
  [[nodiscard]] bool HasLostMove() const;
  // `receiver` has committed that its flows were moved.
  void HandleRecordedMove(HostId receiver);
  void ScheduleDeadlineCorrection();
  void CorrectDeadline();
  [[nodiscard]] Result<> CheckMoveLimit() const;
  void CountReceivers();
  void StartRunning();
  void SetMonitoring(bool is_monitoring);
  // Writes the next slice of the flow list, and the one after it once that is committed.
  void WriteList();
  // Sends the next slice of the flow list.
  void DistributeList();
  void SendList(HostId receiver, size_t first_index, size_t max_count = kSliceSize);
  // With SolicitsOffers: lets the senders stop repeating their Offers, and so makes sure that each
  // receiver has its list.
  void ConfirmListedSenders();
  void RepeatLists();

  // A receiver loses the flows of a recomputable coflow when it stops. Returns true once each has
  // been heard since all of them had reported, and probes the others.
  bool ConfirmReceivers();
  // Takes every decision that the state and the time allow, and sets the timer for the next.
  void Decide();
  void DecideMissed(MissReason reason);
  void ApplyDecision(const Outcome& outcome);
  void WriteFact();
  void WriteReceiverFacts();
  void ReadReceiverFacts();
  // Calls `action` once the facts so far are committed, unless the coflow is gone by then. For a
  // recomputable coflow that is at once.
  void AwaitCommit(std::function<void(LedCoflow&)> action);

  // led_outages.cc has these, and HandleMembership.
  [[nodiscard]] bool IsStalled(HostId receiver) const;
  void EndOutage(HostId receiver);
  void AnnounceOutages();
  [[nodiscard]] std::vector<HostId> ListUnreachableReceivers() const;

  void AnnounceOutcome(const Outcome& outcome);
  void AnnounceMoves();
  void AnnounceToWatchers();
  void AnnounceUncommittedMiss();
  void AnnounceMissToSenders();
  // `index` counts the hosts that get the same status.
  void AnnounceTo(HostId host, size_t index = 0);
  void MonitorDemotion(HostId receiver);
  // Whether flows were moved to `host`, and a StatusFrame cannot have their count yet. It then
  // answers no query, because `host` would take its shorter list for the current one.
  [[nodiscard]] bool IsFlowCountPending(HostId host) const;
  [[nodiscard]] StatusFrame MakeStatusFrame(HostId host) const;
  // After this time no later incarnation can decide on a success, so a miss needs no commit.
  [[nodiscard]] Time GetResumptionEnd() const;
  void Finish();
  void HandleTimeout();
  // The result refers to `slow_flows`, which this function fills.
  OutcomeRecord BuildOutcomeRecord(std::vector<SlowFlow>& slow_flows) const;
  void SampleMiss(const OutcomeRecord& record);

  Lead& lead_;
  const CoflowSpec spec_;
  const CoflowKey key_;
  LeadState state_ = LeadState::kUnopened;
  Time deadline_;
  Outcome decided_;
  Outcome announced_;
  Outcome reported_;                      // See MergeReportedOutcome.
  absl::btree_set<HostId> polled_hosts_;  // That have not responded.
  bool is_acknowledged_ = false;          // See LeadFact.
  bool is_demotion_announced_ = false;    // See LeadFact.

  FlowList list_;  // After a success it names only the receivers.
  std::vector<ReceiverMove> moves_;
  std::vector<uint32_t> target_flow_counts_;  // See LeadFact.
  size_t uncommitted_move_count_ = 0;
  uint64_t recorded_move_mask_ = 0;              // See LeadFact.
  std::optional<HostId> list_cursor_;            // The receiver that DistributeList has reached.
  std::unique_ptr<FlowListWriter> list_writer_;  // Until the list is committed.
  Time list_write_time_;
  absl::btree_map<HostId, Participant> participants_;
  size_t unready_count_ = 0;
  size_t unsynced_count_ = 0;
  Time sync_time_ = kNever;  // See ConfirmReceivers.
  bool is_egress_ready_ = false;
  std::unique_ptr<Outages> outages_;  // Null until the first.

  std::optional<Query> query_;
  bool has_delayed_flow_ = false;    // A receiver has reported a flow that was sent, and was late.
  bool is_sample_deferred_ = false;  // The shedder gets the miss once that is so.
  std::optional<DemotionCause> demotion_cause_;
  // From the creation of the spec.
  std::optional<Duration> opened_after_;
  std::optional<Duration> decided_after_;
  std::optional<Duration> finished_after_;
  std::optional<Time> end_time_;  // Of the announcement, if that was in this incarnation.
  Time expiry_;
  Timer timer_;
  bool is_deadline_lost_ = false;  // Every clock that had it is gone.
  DeadlineRecord deadline_record_;
  Timer clock_timer_;
  Timer confirmation_timer_{GetServices().timers, [this] { ConfirmListedSenders(); }};
  Timer list_timer_{GetServices().timers, [this] { RepeatLists(); }};
  std::unique_ptr<DemotionRelay> demotion_relay_;
};

}  // namespace coflow
