// The coordinator of one owner's witnesses, which runs on the owner or, while that is silent, on a
// deputy. It finds the witness set, is elected by its voters, and keeps the facts on the nearest
// hosts that respond. The set is decided by Paxos and changed by joint consensus, so any number of
// coordinators may compete. docs/state-machines.md has the argument.
#pragma once

#include <absl/container/btree_set.h>

#include <list>
#include <map>

#include "core/replication/witness_link.h"
#include "core/replication/witness_search.h"

namespace coflow {

enum class CoordinatorState : uint8_t {
  kSearching,  // It has stored nothing anywhere yet.
  kElecting,   // It asks the voters to store its ballot.
  kElected,
  // A deputy: another coordinator runs, or none is needed. An owner: another daemon with its host
  // id has changed the facts.
  kResigned,
};

constexpr bool IsValidTransition(CoordinatorState from, CoordinatorState to) {
  return to > from || (to < from && from != CoordinatorState::kResigned);
}

// Whether the owner has ever had a fact. The watermark of an empty table must outlive its replicas
// too, because it keeps an old disk from undoing a release.
bool NeedsHeartbeats(const FactTable& table, const WitnessSet& set);

class WitnessGroup {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;
    virtual void HandleSession(WitnessLink& link) = 0;
    // `differences` has the witness's values of the facts that differ from this host's.
    virtual void HandleScanEnd(WitnessLink& link, const std::vector<FactChange>& differences) = 0;
    // The state, a quorum, or a link's state or durable sequence may have changed.
    virtual void HandleProgress() = 0;
    virtual void HandleResignation() = 0;
    // Another coordinator may have committed changes since this one was last elected.
    virtual void HandleElection() {}
    // The owner is about to leave its history, because another has merged it. So its table is an
    // old one.
    virtual void HandleObsoleteHistory() {}
    // The owner has left its history, and has no epoch until it is elected in the other.
    virtual void HandleHistoryChange() {}
    // A provisional history has proved to be the only one.
    virtual void HandleHistoryConfirmation() {}
    // Whether the table has every committed change.
    [[nodiscard]] virtual bool IsCaughtUp() const = 0;
    // Whether the owner is known to hold no flows.
    [[nodiscard]] virtual bool IsOwnerWithoutFlows() const { return false; }
    // The FactChange::sequence of the last change that this coordinator has committed.
    [[nodiscard]] virtual uint64_t GetCommittedSequence() const { return 0; }
    // The table's watermark, once it has caught up; until then, zero.
    [[nodiscard]] virtual FactVersion GetCompleteVersion() const = 0;
  };

  // `table` is this host's replica of the facts of `owner`.
  WitnessGroup(NodeServices& services, Transmitter& transmitter, Peers& peers, LogWriter& log,
               HostId owner, FactTable& table, Delegate& delegate);

  // Call once the table is restored.
  void Start();
  // Monitors the voters, until they are up to date or, see NeedsHeartbeats, for good.
  void StartHeartbeats();
  // A coflow waits for a commit, so requests for a session should not wait for their backoff.
  void RepeatRequests();
  void HandleMembership();
  // Each witness counts as lagging until it has responded again.
  void ConfirmWitnesses();
  // A deputy may have replaced the witnesses on whose clocks a deadline is recorded. Keeps links to
  // those that this host's disk named, for host_loss_timeout. Returns true once they and the
  // witnesses, or after an empty disk all voters, have sent a reading of their clocks.
  bool RequestClocks();
  // The owner calls this when it claims facts. From then on it overwrites the replicas, so it
  // resigns if one has a later version that it has not written itself.
  void StartFencing() { own_epochs_.insert(epoch_); }
  // Also starts the fencing.
  void FinishMerge() {
    StartFencing();
    has_merged_ = true;
  }
  // Call when the delegate has caught up.
  void ScheduleUpdate() { update_timer_.SetIfEarlier(services_.now); }
  void HandleFrame(HostId peer, const WitnessStateFrame& frame);
  void HandleFrame(HostId peer, const WitnessNoticeFrame& frame);
  void HandleFrame(HostId peer, const WitnessAckFrame& frame);
  void HandleFrame(HostId peer, const WitnessPageFrame& frame);
  void HandleIncarnation(HostId peer, bool has_restarted);

  // Whether the owner has found facts of another history. It then commits nothing in this one.
  [[nodiscard]] bool HasOtherHistory() const { return other_set_.has_value(); }
  // Continues in that history. The table must have every committed change of this one.
  void JoinOtherHistory();
  // False while another history may have facts that the table lacks.
  [[nodiscard]] bool IsOnlyHistory() const {
    return !other_set_ && !GetWitnessSet().lineage.is_provisional;
  }
  // Some of the hosts that keep the history provisional.
  [[nodiscard]] std::vector<HostId> ListUnsearchedHosts() const;
  // Whether a nearby host may be about to show another history.
  [[nodiscard]] bool HasPendingFirstVote() const;

  [[nodiscard]] CoordinatorState GetState() const { return state_; }
  // The voters and the hosts that may replace them, nearest first. Witnesses have sessions.
  [[nodiscard]] std::list<WitnessLink>& GetLinks() { return links_; }
  [[nodiscard]] const std::list<WitnessLink>& GetLinks() const { return links_; }
  [[nodiscard]] const WitnessSet& GetWitnessSet() const { return coordination_.witnesses; }
  [[nodiscard]] const std::vector<HostId>& GetWitnesses() const {
    return GetWitnessSet().current.witnesses;
  }
  [[nodiscard]] const Ballot& GetBallot() const { return coordination_.ballot; }
  // The epoch for new versions; 0 until the first election.
  [[nodiscard]] uint64_t GetEpoch() const { return epoch_; }
  // Whether every witness has a session, and the set is not being changed.
  [[nodiscard]] bool HasAllSessions() const;
  // Whether the acknowledgements of `hosts` would commit a change now.
  [[nodiscard]] bool IsWriteQuorum(const std::vector<HostId>& hosts) const;
  // Whether `host` may have finished its drain, while a witness has not.
  [[nodiscard]] bool IsExcludedByDrain(HostId host) const;
  // The highest sequence, up to `last_sequence`, that a write quorum has synced.
  [[nodiscard]] uint64_t GetQuorumSequence(uint64_t last_sequence) const;
  // Whether the replicas that were compared have every committed change.
  bool HasReadQuorum();
  // Those of three witnesses that had no watermark when they were compared, although the owner has
  // had facts.
  [[nodiscard]] std::vector<HostId> ListEmptyWitnesses() const;
  // The witnesses that may be lost, or are not known to have a watermark.
  [[nodiscard]] std::vector<HostId> ListUnfilledWitnesses() const;
  // Whether the owner has no witness, and every other host runs without a data directory.
  [[nodiscard]] bool IsOnlyStoringHost() const;
  [[nodiscard]] size_t CountLaggingWitnesses() const;
  // Whether all voters, and at least two, have set WitnessStateFrame::may_erase_facts, and every
  // session's replica is filled.
  [[nodiscard]] bool HasErasureAgreement() const;
  // The hosts whose responses an election or a commit needs.
  [[nodiscard]] std::string DescribeQuorum() const;

 private:
  using LinkPredicate = absl::FunctionRef<bool(const WitnessLink&)>;

  [[nodiscard]] bool IsOwner() const { return coordination_.owner == services_.options.host; }
  // Whether `host` can be a voter now.
  [[nodiscard]] bool IsEligible(HostId host) const;
  [[nodiscard]] bool IsVoteWaived(HostId host) const;
  [[nodiscard]] bool HasUnwaivedMajority(const std::vector<HostId>& hosts) const;
  [[nodiscard]] const WitnessLink* FindLink(HostId host) const;
  WitnessLink* FindLink(HostId host);
  [[nodiscard]] bool HasLinkQuorum(Quorum quorum, std::span<const HostId> hosts,
                                   LinkPredicate predicate) const;
  // Whether `predicate` holds for one of the `hosts` that are neither waived nor `is_leaving`, or
  // there is no such host.
  [[nodiscard]] bool HoldsForRemainingHost(std::span<const HostId> hosts, LinkPredicate is_leaving,
                                           LinkPredicate predicate) const;
  [[nodiscard]] bool HasCommitQuorum(LinkPredicate predicate) const;
  [[nodiscard]] bool IsLost(const WitnessLink& link) const;
  [[nodiscard]] bool NeedsMoreSearchResponses() const;
  // Whether the owner has had facts, and no host that has responded to its search knows a set.
  [[nodiscard]] bool IsSetForgotten() const;
  [[nodiscard]] bool HasScannedCompleteReplicas(const Voters& voters) const;

  void Update();
  void HandleSearchResponse(HostId peer, const WitnessStateFrame& frame);
  // These two return false if the search must go on.
  bool FinishSearch();
  bool CreateFirstSet();
  void EnterElectingState();
  void StartElection();
  [[nodiscard]] bool IsElected() const;
  void AdoptSet(const WitnessSet& witnesses);
  void Resign();
  // See StartFencing. Returns true if it has resigned.
  bool ResignIfSuperseded(FactVersion version);
  // The same for an owner without witnesses and facts, if `other` shows that it had some later.
  bool ResignIfNotNew(const WitnessSet& other);

  // witness_history.cc has these.
  void StartSearch();
  // Gives the first set the id of a new history.
  void StartHistory();
  // Returns true if `frame` is of another history than the set.
  bool HandleOtherHistory(HostId peer, const WitnessStateFrame& frame, bool is_search);
  // Returns true if `frame`, which is of the same history, has replaced the set.
  bool DiscardForkedSet(const WitnessStateFrame& frame);
  void SwitchHistory(const WitnessSet& witnesses);
  // Makes the set merge the histories that `previous` has merged or is merging.
  void InheritHistories(const Lineage& previous);
  // Whether a link to a host that is no voter could make it discard the only replicas of a history.
  [[nodiscard]] bool IsMergingHistories() const;
  void AdvanceLineage();
  // Skips the epochs that earlier incarnations can have used although no voter stores them.
  void RaiseEpoch();

  WitnessLink& AddLink(HostId host);
  void UpdateLinks();
  [[nodiscard]] bool NeedsSession(const WitnessLink& link) const;
  [[nodiscard]] Voters ChooseVoters() const;
  [[nodiscard]] bool MayDrainingWitnessesLeave() const;
  void AdvanceChange();
  // The value that the set's erased_version should have.
  [[nodiscard]] FactVersion GetErasedVersion() const;
  void ProposeSet(Voters current, std::optional<Voters> next);
  void HandleTick();

  NodeServices& services_;
  FactTable& table_;
  Delegate& delegate_;
  Coordination coordination_;
  CoordinatorState state_ = CoordinatorState::kSearching;
  // Until the first election, or while an owner's history is provisional.
  std::optional<WitnessSearch> search_;
  absl::btree_set<HostId> informed_hosts_;  // That responded to the search with a set.
  absl::btree_set<HostId> storeless_hosts_;
  // That had drained when they left the cluster file, since the last election.
  absl::btree_set<HostId> drained_hosts_;
  absl::btree_set<uint64_t> own_epochs_;  // Since StartFencing.
  bool has_merged_ = false;               // In this history.
  std::map<HistoryId, uint64_t>
      foreign_epochs_;  // The highest in a response of each other history.
  std::list<WitnessLink> links_;
  Voters target_;  // The last result of ChooseVoters, or the current voters.
  // This ballot began the change, so no host has stored its result.
  bool can_abandon_change_ = false;
  std::optional<WitnessSet> other_set_;  // See HasOtherHistory.
  // These store another history, and so nothing of this one.
  absl::btree_set<HostId> foreign_hosts_;
  bool has_had_facts_ = false;       // In this history, as far as the search has shown.
  LogSequence switch_sequence_ = 0;  // Of the record of the last SwitchHistory.
  bool has_warned_ = false;          // That the search waits for silent hosts.
  uint64_t durable_epoch_ = 0;       // On the owner's disk.
  uint64_t epoch_ = 0;
  uint64_t first_epoch_ = 0;  // Of the history, if this coordinator has started it.
  int loss_tick_count_ = WitnessTicks::kLoss;
  uint64_t tick_count_ = 0;
  Time next_repeat_time_;
  std::vector<HostId> former_witnesses_;  // See RequestClocks.
  Time former_witness_expiry_ = Time::min();
  Time unverified_quorum_time_ = kNever;
  Timer update_timer_;
  Timer tick_timer_;
};

}  // namespace coflow
