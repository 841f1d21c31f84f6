// One gather at its lead: collects and verifies the replies, decides the status, and reports both
// to the caller. To the ingress port it is one demand.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include "core/gather/call.h"
#include "core/gather/cost_estimate.h"
#include "core/gather/gather_shedding.h"
#include "core/gather/request_batcher.h"
#include "core/gather/shard_monitor.h"

namespace coflow {

// A gather that has ended without a report, and must run again in the same tree.
struct GatherRestart {
  RequestHandle handle;
  Query query;
  GatherRequest request;
  std::shared_ptr<SharedTree> tree;
  bool is_parent_demoted = false;
};

// What the gathers of one lead share. The lead owns it.
struct GatherResources {
  Ports& ports;
  RequestRouter& router;
  ResponseModel model;
  ReceiveBuffers buffers;
  std::vector<Proposal> proposals;
  std::vector<NestedDemotion> nested_demotions;
  std::vector<CoflowKey> changed_keys;         // The gathers whose Poll is due.
  absl::flat_hash_set<ClientId> slow_clients;  // See Node::SetClientSlow.
  uint32_t planned_count = 0;                  // The gathers that are in the ingress port's plan.
  bool has_new_demands = false;  // One has joined it, or started, since its last Poll.
  // The demoted gathers that wait for room in the plan, by deadline.
  absl::btree_set<std::pair<Time, CoflowKey>> displaced_gathers;
  // For each uid, the gathers that `planned_count` counts, by deadline.
  absl::btree_map<uint32_t, absl::btree_set<std::pair<Time, CoflowKey>>> planned_gathers;
  std::vector<NestedEnd> nested_ends;
  std::vector<GatherRestart> restarts;
  RequestBatcher batcher{ports};
};

class Gather final : private InboundGroup {
 public:
  Gather(GatherResources& resources, const GatherId& id, RequestHandle handle, const Query& query,
         GatherRequest request, std::shared_ptr<ServiceHistory> history, GatherVersion version);

  // Lets the port plan the gather, unless it has ended. Its requests leave after that plan.
  void Activate();

  void HandleReply(HostId peer, const ReplyFrame& frame, PayloadRef verified_reply);
  void HandleData(HostId peer, const DataFrame& frame);
  void HandleProgress(HostId peer, const CallProgressFrame& frame);
  bool NeedsReply(HostId peer, uint64_t shard_index) {
    return FindUnfinishedShard(shard_index, peer) != nullptr;
  }
  // `peer` has been told that the caller is paused, so it must also be told when that ends.
  void RecordPauseNotice(HostId peer, uint16_t shard_index) {
    paused_calls_.emplace(peer, shard_index);
  }
  void HandleOverrun(HostId peer, const HandlerOverrunFrame& frame);
  // Sends the requests that `peer` had not answered or relayed to other hosts.
  void HandleShutdown(HostId peer);
  // Reconciles a sender's proposal: corrects the sender's cost, moves the call to another replica,
  // does without the shard, or else demotes the gather.
  void HandleProposal(HostId peer, const GatherProposalFrame& frame);
  // These three do nothing unless the gather is pending.
  void Admit();
  void Demote(std::optional<DemotionCause> cause);
  void DemoteWithParent();
  // The call that this gather is nested in is no longer a hedge, so its calls are none either.
  void PromoteHedge();
  // Ends the gather as missed, unless it has ended.
  void Stop(MissReason reason);

  void RequestPoll();
  // Sends the first requests if they are due, and reports any progress to the caller. Returns false
  // once the gather has ended; it must then be destroyed.
  bool Poll();

  using InboundGroup::GetKey;
  [[nodiscard]] bool IsHeld() const { return batch_->is_held; }
  [[nodiscard]] Time GetStartTime() const { return request_.deadline - request_.timeout; }
  [[nodiscard]] Time GetDeadline() const { return request_.deadline; }
  [[nodiscard]] RequestHandle GetHandle() const { return handle_; }
  [[nodiscard]] uint64_t GetParentCallId() const { return request_.parent_call_id; }
  [[nodiscard]] uint32_t GetCallerUid() const { return query_.uid; }
  [[nodiscard]] uint64_t SumRequestBytes() const;
  // It includes the gathers that are nested in its calls.
  [[nodiscard]] NestedCost GetNestedCost() const {
    return {missing_required_count_ == 0 ? GetAge() - required_wait_ : Duration::zero(),
            switcher_.GetFailedFailoverCount()};
  }
  [[nodiscard]] uint32_t GetShardCount() const { return table_.GetSize(); }

 private:
  enum class Phase : uint8_t {
    kWaiting,   // Its batch is held, or the port's plan is full.
    kPlanning,  // The port has not yet planned it, and may demote it before it costs anything.
    kRunning,
    kEnded,
  };
  friend constexpr bool IsValidTransition(Phase from, Phase to) { return to > from; }

  [[nodiscard]] PortWork EstimateUnannouncedWork() const override;
  [[nodiscard]] bool IsEstimateReliable() const override;
  [[nodiscard]] bool HasSilentSenders() const override;
  [[nodiscard]] bool PlansUnannouncedFlows() const override { return needs_port_; }
  [[nodiscard]] bool IsPaused() const override {
    return resources_.slow_clients.contains(handle_.client);
  }
  [[nodiscard]] bool CanGrantUnannounced(ServiceClass service_class) const override;
  bool GrantUnannounced(ServiceClass service_class) override;

  [[nodiscard]] Status GetStatus() const { return GetTerms().status; }
  [[nodiscard]] Duration GetAge() const {
    return services_.now - (request_.deadline - request_.timeout);
  }
  Shard* FindUnfinishedShard(uint64_t index, HostId peer);
  void SendInitialRequests();
  void RecordRequests();
  // Tells the batcher once most shards have responded, and leaves the batch at the end.
  void UpdateBatch();
  void HandleTimeout();
  void UpdateDemand();
  [[nodiscard]] bool IsDisplaced() const;
  [[nodiscard]] bool ComputePortNeed() const;
  void UpdatePortNeed();
  bool Decide(Status status);
  // Returns false if the announcement repeats, or loses to, a reply that is being received.
  bool AcceptAnnouncement(Shard& shard, HostId peer, const ReplyFrame& frame);
  [[nodiscard]] bool RunsEarlierRelease(HostId host) const;
  // Returns false if the reply contradicts the tree. The call is then repeated, or fails.
  bool AcceptVersion(Shard& shard, HostId peer, const ReplyFrame& frame);
  // Until then the results of tentative replies wait for the other shards; see GatherVersion.
  [[nodiscard]] Time GetCommitTime() const;
  // Commits them, or starts the gather again.
  void EndTentativeReplies();
  // Ends the gather without them, and has it run again unless its time is up or it is cancelled.
  void DiscardTentativeReplies();
  void QueueRestart();
  void AcceptData(Shard& shard, uint64_t offset, Bytes bytes);
  [[nodiscard]] Time ComputeOverdueTime(const Shard& shard) const;
  void StartOverdueTransfers();
  void DiscardCorruptReply(Shard& shard);
  void AddResult(Shard& shard, HostId host, uint64_t checksum, Result<PayloadRef> result);
  // Returns false if the gather cannot do without the shard.
  bool DropShard(Shard& shard);
  // When the unanswered calls need a newer grant; kNever if theirs lasts until the deadline.
  [[nodiscard]] Time ComputeRenewalTime() const;
  void UpdateSendersIfDue();
  void NotifyUnfinishedSenders(Status status);
  void NotifyPausedSenders();
  // The id that the shard's handler sees.
  [[nodiscard]] uint64_t GetShardId(const Shard& shard) const;
  [[nodiscard]] std::optional<TimedReply> DescribeReply(const Shard* shard) const;
  void RecordOutcome();

  GatherResources& resources_;
  NodeServices& services_;
  const RequestHandle handle_;
  const Query query_;
  ReplyReceivers receivers_{services_, *this};
  ShardTable table_;
  const GatherRequest request_;  // Without its shards.
  const std::shared_ptr<ServiceHistory> history_;
  GatherVersion version_;
  RequestWriter writer_;
  const Duration ack_delay_;
  const std::shared_ptr<RequestBatch> batch_;
  RequestScheduler scheduler_;
  ReplicaSwitcher switcher_;
  ShardMonitor monitor_;
  CostEstimate cost_;
  Timer timer_;

  Phase phase_ = Phase::kWaiting;
  bool needs_port_ = false;
  MissReason miss_reason_ = MissReason::kNone;
  Time demotion_deadline_;  // A gather that is still pending then is demoted.
  Time grant_expiry_;       // Of the first requests, or of their last renewal.
  std::optional<Duration> decided_after_;
  std::optional<DemotionCause> demotion_cause_;
  bool is_demotion_inherited_ = false;
  bool is_parent_demoted_ = false;  // Its delays then say nothing about the load.
  bool is_poll_due_ = false;
  bool will_restart_ = false;
  Time tentative_expiry_ = kNever;
  bool is_answered_ = false;                                    // See RequestBatcher::RecordAnswer.
  GatherProgress progress_;                                     // Not yet reported.
  Time report_time_;                                            // Its results may wait until then.
  size_t result_batch_size_ = std::min(table_.GetSize(), 16U);  // The most that one has had.
  Time overdue_time_ = kNever;  // No direct reply needs a transfer before it; see ReplyReceiver.
  absl::btree_set<std::pair<HostId, uint16_t>> paused_calls_;  // See RecordPauseNotice.

  uint32_t dropped_count_ = 0;
  uint32_t missing_required_count_ = CountRequiredReplies(request_, table_.GetSize());
  Duration required_wait_{};
  uint64_t delivered_bytes_ = 0;
  std::optional<Duration> sufficient_after_;  // These three are those of the OutcomeRecord.
  const Shard* typical_shard_ = nullptr;
  const Shard* last_shard_ = nullptr;
};

}  // namespace coflow
