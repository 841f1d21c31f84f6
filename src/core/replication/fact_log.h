// This host's facts: a small key-value table that survives the loss of its disk.
//
// A change is committed once this host and a write quorum of its witnesses have synced it. An old
// disk looks like an intact one, so every starting node catches up:
//   1. It compares its table with those of a read quorum, and adopts the newest version of each
//      fact. That includes every committed change.
//   2. It commits each fact that differed again. A change that an earlier incarnation left
//      uncommitted is thus adopted for good, and cannot appear in one incarnation only.
// After that, the same comparison repairs the replica of a witness that restarts or is new.
// A history that `coflow recover` starts catches up in the same way, and rewrites every fact.
#pragma once

#include "core/replication/ballot_check.h"
#include "core/replication/history_commands.h"
#include "core/replication/read_lease.h"

namespace coflow {

enum class CatchUpState : uint8_t { kMerging, kRewriting, kCommitting, kCaughtUp };

constexpr bool IsValidTransition(CatchUpState from, CatchUpState to) {
  return static_cast<int>(to) == static_cast<int>(from) + 1;
}

class FactLog final : private WitnessGroup::Delegate, private HistoryCommands::Delegate {
 public:
  struct Callbacks {
    // The table has every committed change. What this writes is committed before this host has
    // caught up. `is_first`: no incarnation has caught up before.
    std::function<void(bool is_first)> on_merged;
    std::function<void()> on_caught_up;  // Runs from a timer.
    // ExportTime now returns other clocks.
    std::function<void()> on_clock_change;
    // Gets each differing fact of a replica that is not merged, because it is compared after the
    // merge or is of a superseded history.
    std::function<void(const FactChange&)> on_unmerged_fact;
    std::function<void()> on_first_epoch;  // Of this incarnation.
    std::function<void()> on_reelection;   // A deputy may have replaced this host meanwhile.
    // Returns the value that `fact`, which RecoverHistory has inherited, gets in the new history,
    // or null to erase it. No replica gets such a fact in any other way. After a crash it is called
    // for the remaining facts, without `assume_current`.
    std::function<PayloadRef(const FactChange& fact, bool assume_current)> inherit_fact;
  };

  FactLog(NodeServices& services, Transmitter& transmitter, Peers& peers, LogWriter& log,
          Callbacks callbacks);

  [[nodiscard]] FactTable& GetTable() { return table_; }
  [[nodiscard]] WitnessGroup& GetWitnessGroup() { return group_; }
  [[nodiscard]] const WitnessGroup& GetWitnessGroup() const { return group_; }
  // For a fact of `version` that the catch-up has erased: whether the replicas show that the
  // incarnation that wrote it has gone on to erase it.
  [[nodiscard]] bool WasErasedByWriter(FactVersion version) const;

  // For a response about this host's own facts.
  void HandleFrame(HostId peer, const WitnessResponse auto& frame) {
    if constexpr (std::is_same_v<decltype(frame), const WitnessStateFrame&>)
      ballot_check_.HandleResponse(peer, frame);
    commands_.HandleFrame(peer, frame);
    group_.HandleFrame(peer, frame);
  }
  void HandleMembership();

  // Call once the table is restored.
  void Start();
  // See Node.
  void InitializeHistory(InitializationCallback callback) {
    commands_.InitializeHistory(std::move(callback));
  }
  void RecoverHistory(bool assume_current, RecoveryCallback callback) {
    commands_.RecoverHistory(assume_current, std::move(callback));
  }
  [[nodiscard]] HistoryStatus GetHistoryStatus() const;
  // True from a RecoverHistory until a catch-up has ended, also in a later incarnation.
  [[nodiscard]] bool IsInheritingFacts() const;
  // The same, for one that quarantines.
  [[nodiscard]] bool IsRecoveringHistory() const { return IsInheritingFacts() && !assume_current_; }
  [[nodiscard]] bool IsCaughtUp() const { return state_ == CatchUpState::kCaughtUp; }
  // The caller knows that nothing depends on what earlier incarnations wrote under this key and
  // kind. Catching up then ignores their facts, so that the caller may write before it has ended.
  void ClaimFacts(CoflowKey key, FactKind kind);
  // Without an epoch, this daemon cannot tell an earlier incarnation's facts from those of one that
  // replaces it during a pause. A simulated cluster starts without earlier incarnations.
  [[nodiscard]] bool CanDetectReplacement() const {
    return group_.GetEpoch() != 0 || services_.options.get_verified_boot_id;
  }

  template <typename Value>
  void WriteFact(const FactId& id, const Value& value) {
    WriteValue(id, MemoryPayload::Copy(Encode(value)));
  }
  // Takes effect once this host has caught up.
  void EraseFacts(CoflowKey key, FactKind kind);
  // Returns the first key with facts from `cursor` on, and advances `cursor`, or resets it at the
  // end.
  std::optional<CoflowKey> TakeNextKey(std::optional<CoflowKey>& cursor) const;
  template <typename Value>
  [[nodiscard]] std::optional<Value> ReadFact(const FactId& id) const {
    const auto found = table_.GetFacts().find(id);
    if (found == table_.GetFacts().end()) return std::nullopt;
    return DecodeValue<Value>(found->second.value->GetResidentBytes());
  }
  // Calls `callback` from a timer, once the changes so far are committed and everything else in
  // this host's log is durable. All the syncs run in parallel, and start within `sync_delay`.
  void WaitUntilCommitted(std::optional<Duration> sync_delay, std::function<void()> callback);
  // The same, but it waits only for the witnesses, so it also ends if this host's disk has failed.
  void WaitUntilReplicated(std::optional<Duration> sync_delay, std::function<void()> callback);
  // The same, but it waits only for this host's disk, and starts the sync at once.
  void WaitUntilDurable(std::function<void()> callback) {
    log_.WaitUntilDurable(0s, std::move(callback));
  }
  // Whether this host's disk has the current value of every fact of `key` and `kind`.
  [[nodiscard]] bool AreFactsDurable(CoflowKey key, FactKind kind) const;
  // Calls `callback` once a write quorum has stored the current synced version. Even if a deputy
  // then erases the replicas, a disk that lacks a change up to it does not count as current. Calls
  // without `is_urgent` share at most five commits a second.
  void CommitSyncedVersion(bool is_urgent, std::function<void()> callback);
  // Writes the fact with index 0 again, and any other of `key` and `kind` that has an earlier
  // epoch. Calls `callback` once the witnesses have them all under the current epoch. They then
  // supersede those of any daemon that was elected before this call, and that daemon must resign.
  void RecommitFacts(CoflowKey key, FactKind kind, std::function<void()> callback);
  // Calls `callback` once the witnesses have shown that no other daemon has replaced this one. Only
  // then does the absence of a fact mean that it was erased. It can drop `callback`, so the
  // caller's peer must repeat its request.
  void ConfirmCurrent(std::function<void()> callback);
  // The same, but also during the catch-up, and so without that meaning of an absent fact.
  // `is_retry`: an earlier call got no quorum.
  void RenewLease(bool is_retry, std::function<void()> callback);
  [[nodiscard]] const ReadLease& GetLease() const { return lease_; }
  // Set for good once another daemon has replaced this one, whose table is then outdated.
  [[nodiscard]] std::optional<Error> GetFencingError() const;

  // The smoothed latency of a commit without a sync delay.
  [[nodiscard]] Duration GetCommitLatency() const { return commit_latency_.GetLatency(); }
  // Whether commits progress, but a new one would wait behind many changes.
  [[nodiscard]] bool IsBacklogged() const;
  // The cause, if new coflows should be refused because their facts could not be committed.
  [[nodiscard]] std::optional<Error> GetWriteError() const;
  // The same, or this host would keep the only copy of a new coflow without allow_single_copy.
  [[nodiscard]] std::optional<Error> GetAdmissionError() const;
  // For a request that has timed out: adds a cause on this host, if there is one.
  [[nodiscard]] Error ExplainError(Error error) const;

  // A draining host counts itself in witnessed_hosts until every witness has synced its writes.
  void SetDraining(bool is_draining) { is_draining_ = is_draining; }
  void AddGauges(NodeMetrics& metrics) const;

  // `time` on this host's clock and on the witnesses' clocks.
  [[nodiscard]] std::vector<ClockTime> ExportTime(Time time) const;
  // The share of the time until then by which those results can be early.
  [[nodiscard]] double GetExportErrorRate() const;
  // The reverse, which errs on the early side. Fails if all of those hosts have rebooted.
  [[nodiscard]] std::optional<Time> ImportTime(const std::vector<ClockTime>& times) const;

 private:
  struct Waiter {
    uint64_t sequence;
    Time start_time;
    std::optional<LatencyEstimate::Sample> sample;
    std::function<void()> callback;
  };

  struct Rewrite {
    FactId id;
    bool is_inherited = false;  // See Callbacks::inherit_fact.
  };
  using FactGroups = absl::btree_set<std::pair<CoflowKey, FactKind>>;

  void HandleResignation() override;
  void HandleSession(WitnessLink& link) override;
  void HandleScanEnd(WitnessLink& link, const std::vector<FactChange>& differences) override;
  void HandleProgress() override { progress_timer_.SetIfEarlier(services_.now); }
  [[nodiscard]] bool HasCompleteTable() const override { return IsCaughtUp() && rewrites_.empty(); }
  [[nodiscard]] FactVersion GetCompleteVersion() const override;
  [[nodiscard]] bool HasMerged() const override { return state_ != CatchUpState::kMerging; }
  void InheritFacts(const ReplicaContent& content, bool assume_current) override;
  void HandleDiscardedFact(const FactChange& fact) override { callbacks_.on_unmerged_fact(fact); }
  void HandleRecoveredHistory() override;

  void WriteValue(const FactId& id, PayloadRef value);
  void ApplyChange(const FactId& id, PayloadRef value);
  void ApplyDeferredErasures();
  [[nodiscard]] bool IsClaimed(const FactId& id) const {
    return claims_.contains({id.key, id.kind});
  }
  [[nodiscard]] bool IsOfOtherHistory(FactVersion version) const;
  // The highest watermark of the replicas, other than `source`, that were compared and lack the
  // fact.
  [[nodiscard]] FactVersion GetErasedVersion(const FactId& id, const WitnessLink& source) const;
  // Whether the table has had every change up to `synced_version` since before this incarnation.
  // The absence of a fact from a replica with that synced version then shows no release.
  [[nodiscard]] bool HasRestoredVersion(FactVersion synced_version) const;
  void AdvanceSyncedVersion(FactVersion version);
  void WriteSyncedVersion();
  void RequestWitnessSyncs(Duration sync_delay);
  void HedgeCommit();
  void AdvanceCommit();
  void RunWaiters(std::deque<Waiter>& waiters);
  void EraseObsoleteFacts(FactVersion erased_version);
  // Schedules the rewrite of `ids`, and of every fact of another history or up to the set's
  // erased_version.
  void AddRewrites(absl::btree_set<FactId> ids, bool are_inherited);
  void RewriteSlice();
  // Each witness counts as lagging until it has synced the changes so far.
  void SyncWitnesses();
  void FinishMerge();
  void AdvanceCatchUp();
  void CheckClocks();

  NodeServices& services_;
  LogWriter& log_;
  Callbacks callbacks_;
  FactTable table_;
  WitnessGroup group_;
  BallotCheck ballot_check_;
  HistoryCommands commands_;
  ReadLease lease_;

  CatchUpState state_ = CatchUpState::kMerging;
  FactGroups claims_;
  FactGroups deferred_erasures_;
  absl::btree_set<FactId> differing_ids_;
  std::deque<Rewrite> rewrites_;
  FactVersion rewritten_erased_version_;  // The set's erased_version at the last AddRewrites.

  // By epoch: the highest sequence of a fact in the log at the start.
  absl::btree_map<uint64_t, uint64_t> restored_sequences_;
  FactVersion last_value_version_;     // Of the last change that was no erasure.
  FactVersion merged_synced_version_;  // As the next one.
  FactVersion merged_watermark_;       // The highest of the replicas that the catch-up has merged.
  FactVersion deputy_erased_version_;  // Up to this version, a deputy may have erased the facts.
  bool has_history_ = false;           // A merged replica had a watermark.
  bool assume_current_ = false;        // Of this incarnation's RecoverHistory.
  bool is_draining_ = false;
  uint64_t last_epoch_ = 0;  // That AdvanceCommit has seen.
  uint64_t merged_sequence_ = 0;
  uint64_t rewritten_sequence_ = 0;
  LogSequence rewritten_log_sequence_ = 0;

  std::vector<std::function<void()>> deferred_calls_;  // Made before there was an epoch.
  uint64_t last_sequence_ = 0;
  uint64_t awaited_sequence_ = 0;
  uint64_t committed_sequence_ = 0;
  Time commit_time_;  // Of the last commit, or of the start of the wait for the next.
  std::deque<FactChange> uncommitted_changes_;
  std::deque<Waiter> waiters_;              // They wait only for the witnesses.
  std::deque<Waiter> replication_waiters_;  // Separate, so that a lazy one delays no commit.
  // When the deferred witness is asked to sync too, unless the sequence is committed by then.
  absl::btree_set<std::pair<Time, uint64_t>> hedge_times_;
  HostId deferred_witness_ = kUnknownHost;
  LatencyEstimate commit_latency_;
  uint64_t clock_id_sum_ = 0;
  // See CommitSyncedVersion.
  std::vector<std::function<void()>> synced_version_callbacks_;
  bool is_synced_version_urgent_ = false;
  FactVersion committed_synced_version_;
  Time next_synced_version_time_;
  Timer synced_version_timer_{services_.timers, [this] { WriteSyncedVersion(); }};
  Timer progress_timer_;
  Timer hedge_timer_;
};

}  // namespace coflow
