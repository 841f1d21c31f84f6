// The table of the stored coflows that this host leads; see led_coflow.h.
#pragma once

#include "core/port/load_shedder.h"
#include "core/status/coflow_listing.h"
#include "core/status/led_coflow.h"

namespace coflow {

class Lead {
 public:
  using ResultCallback = std::function<void(Result<>)>;

  Lead(NodeServices& services, Transmitter& transmitter, Peers& peers, LogWriter& log,
       FactLog& facts, const Timing& timing, StatusAnnouncer& announcer, LoadShedder& shedder);

  void RestoreFlowList(CoflowKey key, const PayloadRef& payload);
  // FlowList::digest of a restored list, or 0.
  [[nodiscard]] uint64_t ComputeRestoredListDigest(const CoflowSpec& spec) const;
  // Restores the coflows of earlier incarnations from the facts, which must have caught up.
  void StartRecovery(std::function<void()> on_recovered);

  // Calls `on_result`, at once unless the list is long. `refusal`: why this host cannot take a new
  // coflow.
  void Open(const CoflowSpec& spec, std::vector<ExpectedFlow> flows, std::optional<Error> refusal,
            ResultCallback on_result);
  void MoveReceiver(const CoflowSpec& spec, ReceiverMove move, ResultCallback on_result);
  void HandleReport(HostId peer, const ReportFrame& frame);
  void HandleRestart(HostId peer);
  // Lets the receiver's flow list share a datagram with this host's first Offer to it.
  void PrepareOffer(CoflowKey key, HostId receiver);
  // Reports the coflows that have ended. Call once this host's receiver has named its late flows.
  void RecordOutcomes();

  [[nodiscard]] std::vector<ExpectedFlow> ListLateFlows(CoflowKey key) const;
  void Describe(CoflowListing& listing) const;
  // Those whose outcome, or whose resumption after a restart, waits for a commit.
  [[nodiscard]] size_t CountUncommittedCoflows() const;
  [[nodiscard]] size_t GetCoflowCount() const { return coflows_.size(); }

 private:
  friend class LedCoflow;

  // A request that can take several steps. `advance` takes one, and returns true after the last.
  struct Operation {
    std::function<Result<bool>()> advance;
    ResultCallback on_result;
  };

  LedCoflow* FindCoflow(CoflowKey key);
  // Null if this incarnation cannot decide about the coflow, or the table is full.
  LedCoflow* FindOrCreateCoflow(const CoflowSpec& spec, CoflowKey key);
  [[nodiscard]] bool IsFull() const;
  Result<bool> AdvanceOpen(FlowListBuilder& builder, const std::optional<Error>& refusal);
  Result<bool> AdvanceMove(const CoflowSpec& spec, ReceiverMove move, Time expiry);
  void AdvanceOperation(Operation operation);
  void StartDeferredOpens();
  void RecoverSlice();
  void HandleSilentReceiver(HostId receiver);
  void ForgetCoflow(CoflowKey key);

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  LogWriter& log_;
  FactLog& facts_;
  const Timing& timing_;
  StatusAnnouncer& announcer_;
  LoadShedder& shedder_;
  PeerMonitor receiver_monitor_;
  absl::btree_set<CoflowKey> running_keys_;  // Of the coflows that are not finished.
  std::map<CoflowKey, LedCoflow> coflows_;
  // The latest creation time of a spec whose Open was refused because coflows_ was full.
  Time refusal_watermark_ = Time::min();
  std::vector<CoflowKey> ended_keys_;
  std::deque<Operation> operations_;
  Timer operation_timer_;
  std::deque<Operation> deferred_opens_;
  Timer deferral_timer_;

  std::optional<CoflowKey> recovery_cursor_ = 0;  // Absent once the recovery is over.
  std::map<CoflowKey, std::vector<ExpectedFlow>> restored_lists_;
  std::function<void()> on_recovered_;
  Timer recovery_timer_;
};

}  // namespace coflow
