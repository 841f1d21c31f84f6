// The table of the stored coflows that this host leads; see led_coflow.h.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "core/port/load_shedder.h"
#include "core/replication/read_barrier.h"
#include "core/status/coflow_listing.h"
#include "core/status/led_coflow.h"
#include "core/user_counts.h"

namespace coflow {

class Lead {
 public:
  using ResultCallback = std::function<void(Result<>)>;

  Lead(NodeServices& services, Transmitter& transmitter, Peers& peers, LogWriter& log,
       FactLog& facts, const Timing& timing, StatusAnnouncer& announcer, LoadShedder& shedder,
       std::function<bool(CoflowKey)> has_holding);

  void RestoreFlowList(CoflowKey key, const PayloadRef& payload);
  // FlowList::digest of a restored list, or 0.
  [[nodiscard]] uint64_t ComputeRestoredListDigest(const CoflowSpec& spec) const;
  // Restores the coflows of earlier incarnations from the facts, which must have caught up.
  void StartRecovery(std::function<void()> on_recovered);

  // `refusal`: why this host cannot take a new coflow. A bulk coflow's Open succeeds once its list
  // is committed, unless it is also a watch, whose client repeats it. Only such an Open waits for
  // the recovery without a timeout.
  void Open(OpenRequest request, std::optional<Error> refusal, ResultCallback on_result);
  // Whether the coflow may be among those that this host has yet to restore.
  [[nodiscard]] bool AwaitsRecovery(const CoflowSpec& spec) const;
  [[nodiscard]] bool IsRecovered() const { return !recovery_cursor_; }
  void MoveReceiver(const CoflowSpec& spec, ReceiverMove move, ResultCallback on_result);
  void HandleReport(HostId peer, const ReportFrame& frame);
  void HandleAck(HostId peer, const StatusAckFrame& frame);
  // See OutcomeCheckFrame::released_flow_count.
  void HandleAbsentRelease(CoflowKey key, HostId receiver, uint32_t flow_count);
  void HandleRestart(HostId peer);
  void HandleMembership();
  // The witnesses, or their clocks, have changed.
  void HandleClockChange();
  // Lets the receiver's flow list share a datagram with this host's first Offer to it.
  void PrepareOffer(CoflowKey key, HostId receiver);
  // Reports the coflows that have ended. Call once this host's receiver has named its late flows.
  void RecordOutcomes();

  [[nodiscard]] std::vector<ExpectedFlow> ListLateFlows(CoflowKey key) const;
  // The sorted ids of the late flows that this host was to receive, once the coflow has missed.
  [[nodiscard]] std::vector<FlowId> ListOwnLateFlows(CoflowKey key) const;
  void Describe(CoflowListing& listing) const;
  // Those whose outcome, or whose resumption after a restart, waits for a commit.
  [[nodiscard]] size_t CountUncommittedCoflows() const;
  // The witnesses keep an absent lead's success until they know that the receivers have it, so a
  // draining lead must commit that.
  void SetDraining(bool is_draining);
  [[nodiscard]] size_t CountUnwrittenAcknowledgements() const;
  [[nodiscard]] size_t GetCoflowCount() const { return coflows_.size(); }

 private:
  friend class LedCoflow;

  // A request that can take several steps. `advance` takes one, and returns true after the last.
  struct Operation {
    std::function<Result<bool>()> advance;
    ResultCallback on_result;
  };

  // An Open that waits for the recovery, or, without a `request`, for the commit of its list.
  struct WaitingOpen {
    CoflowId id = 0;
    uint32_t uid = 0;
    std::optional<OpenRequest> request;
    Time start_time;
    ResultCallback on_result;
  };
  enum class ListSource : uint8_t { kRequest, kFacts };

  LedCoflow* FindCoflow(CoflowKey key);
  // Null if this incarnation cannot decide about the coflow, or the table is full.
  LedCoflow* FindOrCreateCoflow(const CoflowSpec& spec, CoflowKey key);
  [[nodiscard]] bool CanCreateCoflow(const CoflowSpec& spec) const;
  void StartOpen(FlowListBuilder builder, std::optional<Error> refusal, ResultCallback on_result);
  // Fails if the table has no room for a further coflow of `uid`.
  [[nodiscard]] Result<> CheckRoom(uint32_t uid) const;
  Result<bool> AdvanceOpen(FlowListBuilder& builder, ListSource source,
                           const std::optional<Error>& refusal);
  void AddWaitingOpen(CoflowKey key, WaitingOpen open);
  void ResumeOpens(CoflowKey key);
  void ExpireOpens();
  Result<bool> AdvanceMove(const CoflowSpec& spec, ReceiverMove move, Time expiry);
  void AdvanceOperation(Operation operation);
  void StartDeferredOpens();
  void CommitIfDraining();
  void RecoverSlice();
  // Whether a host that has not responded yet may have the only clock with the deadline.
  bool AwaitsClock(const LeadFact& fact);
  void RestoreList(FlowListBuilder builder, ListSource source);
  void RestoreCoflow(const LeadFact& fact, CoflowKey key);
  // Adds to `outcome` a low priority that any host has reported or this disk has, and tells the
  // receivers of it.
  void RelayReportedOutcome(const CoflowSpec& spec, const ReportFrame& report, Outcome& outcome);
  void UpdateClocksSlice();
  void UpdateReachability(HostId receiver);
  void ForgetCoflow(CoflowKey key);

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  LogWriter& log_;
  FactLog& facts_;
  ReadBarrier barrier_;
  const Timing& timing_;
  StatusAnnouncer& announcer_;
  LoadShedder& shedder_;
  std::function<bool(CoflowKey)> has_holding_;  // On this host, released or not.
  PeerMonitor receiver_monitor_;
  absl::btree_set<CoflowKey> running_keys_;  // Of the coflows that are not finished.
  std::map<CoflowKey, LedCoflow> coflows_;
  UserCounts coflow_counts_{"running or recent coflows"};
  // For each uid, the latest creation time of a spec whose Open CheckRoom has refused.
  absl::flat_hash_map<uint32_t, Time> refusal_watermarks_;
  std::vector<CoflowKey> ended_keys_;
  std::deque<Operation> operations_;
  Timer operation_timer_;
  std::deque<Operation> deferred_opens_;
  Timer deferral_timer_;
  bool is_draining_ = false;
  size_t drain_commit_count_ = 0;  // The commits of CommitIfDraining that have not ended.
  std::multimap<CoflowKey, WaitingOpen> waiting_opens_;
  UserCounts waiting_open_counts_{"uncommitted calls of Open"};
  Timer open_timer_{services_.timers, [this] { ExpireOpens(); }};
  CoflowKey clock_cursor_ = 0;
  Timer clock_timer_{services_.timers, [this] { UpdateClocksSlice(); }};

  std::optional<CoflowKey> recovery_cursor_ = 0;  // Absent once the recovery is over.
  std::map<CoflowKey, std::vector<ExpectedFlow>> restored_lists_;
  // What earlier incarnations announced, by the Reports during the recovery.
  std::map<CoflowKey, Outcome> reported_outcomes_;
  std::function<void()> on_recovered_;
  Time recovery_start_time_;
  bool has_skipped_coflow_ = false;  // In this pass of the recovery; see AwaitsClock.
  Timer recovery_timer_;
};

}  // namespace coflow
