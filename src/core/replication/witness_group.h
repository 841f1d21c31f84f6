// The coordinator of one owner's witnesses, which runs on the owner or, while that is silent, on a
// deputy. It finds the witness set, is elected by its voters, and keeps the facts on the first
// candidates that respond. The set is decided by Paxos and changed by joint consensus, so any
// number of coordinators may compete. Only the directories that the set names vote, and nothing
// waives a vote. docs/state-machines.md has the argument.
//
// witness_election.cc finds or starts the history and runs the election, witness_quorums.cc counts
// votes, witness_placement.cc chooses the hosts, and witness_group.cc monitors them and changes the
// set.
#pragma once

#include <absl/container/btree_set.h>

#include <list>

#include "core/history.h"
#include "core/replication/witness_link.h"
#include "core/replication/witness_search.h"

namespace coflow {

enum class CoordinatorState : uint8_t {
  kSearching,  // It has stored nothing anywhere yet.
  kElecting,   // It asks the voters to store its ballot.
  kElected,
  // A deputy: another coordinator runs, or the set does not name it. An owner: another daemon with
  // its host id has changed the facts, or another history exists.
  kResigned,
};

constexpr bool IsValidTransition(CoordinatorState from, CoordinatorState to) {
  return to > from || (to < from && from != CoordinatorState::kResigned);
}

// Whether the owner has ever had a fact. The watermark of an empty table must outlive its replicas
// too, because it keeps an old disk from undoing a release.
bool NeedsHeartbeats(const FactTable& table, const WitnessSet& set);

// The cause and the remedy, if `host` would keep the only copy of its facts.
std::string DescribeSingleCopy(HostId host);
// The same, if only `silent_hosts` could become the first witness of `host`.
std::string DescribeSilentCandidates(HostId host, const std::vector<HostId>& silent_hosts);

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
    // Whether the table has every committed change, so that other replicas can be filled from it.
    [[nodiscard]] virtual bool HasCompleteTable() const = 0;
    // The table's watermark, once it has caught up; until then, zero.
    [[nodiscard]] virtual FactVersion GetCompleteVersion() const = 0;
  };

  using LinkPredicate = absl::FunctionRef<bool(const WitnessLink&)>;

  // `table` is this host's replica of the facts of `owner`.
  WitnessGroup(NodeServices& services, Transmitter& transmitter, Peers& peers, LogWriter& log,
               HostId owner, FactTable& table, Delegate& delegate);

  // Call once the table is restored.
  void Start();
  // Monitors the voters at every tick, until they are up to date or, see NeedsHeartbeats, for good.
  void StartHeartbeats();
  // A coflow waits for a commit, so requests for a session should not wait for their backoff.
  void RepeatRequests();
  void HandleMembership();
  // Each voter and registrar counts as lagging until it has responded again.
  void ConfirmWitnesses();
  // A deputy may have replaced the witnesses on whose clocks a deadline is recorded. Keeps links to
  // those that this host's disk named, for host_loss_timeout. Returns true once they and the
  // witnesses, or after an empty disk all voters, have sent a reading of their clocks.
  bool RequestClocks();
  // The owner calls this when it claims or has merged facts. From then on it overwrites the
  // replicas, so it resigns if one has a later version that it has not written itself.
  void StartFencing() { own_epochs_.insert(epoch_); }
  // Call when the delegate's table has become complete.
  void ScheduleUpdate() { update_timer_.SetIfEarlier(services_.now); }
  void HandleFrame(HostId peer, const WitnessStateFrame& frame);
  void HandleFrame(HostId peer, const WitnessNoticeFrame& frame);
  void HandleFrame(HostId peer, const WitnessAckFrame& frame);
  void HandleFrame(HostId peer, const WitnessPageFrame& frame);
  void HandleIncarnation(HostId peer, bool has_restarted);

  // For an owner that has found no set: starts its first history on the hosts that have responded
  // to `search`. Returns false if it would keep a single copy without allow_single_copy.
  bool StartFirstHistory(const WitnessSearch& search);
  // The owner stops coordinating, until StartRecoveredHistory.
  void Suspend();
  // The table has the facts that the new history inherits. From now on GetEpoch is of that history.
  // `set` has only the superseded histories and the registrars, half of each list of which must
  // store it.
  void StartRecoveredHistory(WitnessSet set);

  [[nodiscard]] CoordinatorState GetState() const { return state_; }
  // The voters and the hosts that may replace them, in their CandidateOrder. Witnesses have
  // sessions.
  [[nodiscard]] std::list<WitnessLink>& GetLinks() { return links_; }
  [[nodiscard]] const std::list<WitnessLink>& GetLinks() const { return links_; }
  [[nodiscard]] const WitnessLink* FindLink(HostId host) const;
  [[nodiscard]] const Coordination& GetCoordination() const { return coordination_; }
  [[nodiscard]] const WitnessSet& GetWitnessSet() const { return coordination_.witnesses; }
  [[nodiscard]] const std::vector<HostId>& GetWitnesses() const {
    return GetWitnessSet().current.witnesses;
  }
  [[nodiscard]] const Ballot& GetBallot() const { return coordination_.ballot; }
  // The epoch for new versions; 0 until the first election.
  [[nodiscard]] uint64_t GetEpoch() const { return epoch_; }
  // Whether the set names the owner's table, which then has every change that the owner has made.
  [[nodiscard]] bool IsOwnerNamed() const;
  // The recovery_id of the owner in this host's cluster file, or 0.
  [[nodiscard]] RecoveryId GetConfiguredRecoveryId() const {
    return services_.options.membership->GetRecoveryId(coordination_.owner);
  }
  // Whether the cluster file has a recovery_id that `set` lacks.
  [[nodiscard]] bool LacksRecoveryId(const WitnessSet& set) const {
    return GetConfiguredRecoveryId() != 0 && GetConfiguredRecoveryId() != FindRecoveryId(set);
  }
  // Whether the set names the directory that `link` has last shown, as a witness.
  [[nodiscard]] bool IsNamedWitness(const WitnessLink& link) const;
  // Whether `response` shows a change by a daemon that has replaced this one.
  [[nodiscard]] bool IsReplacedBy(const WitnessStateFrame& response) const;
  // Whether every witness has a session, and the set is not being changed.
  [[nodiscard]] bool HasAllSessions() const;
  // Whether no other coordinator can have been elected while `directories` had this one's ballot.
  [[nodiscard]] bool ExcludesElection(const std::vector<HostDirectory>& directories) const;
  // The highest sequence, up to `last_sequence`, that a write quorum has synced.
  [[nodiscard]] uint64_t GetQuorumSequence(uint64_t last_sequence) const;
  // Whether every later catch-up will find the changes up to `sequence`, once this host has synced
  // them. Unlike a commit, that does not imply a second replica.
  [[nodiscard]] bool IsDecided(uint64_t sequence) const;
  // Whether the hosts that have responded to `search` could elect this coordinator.
  [[nodiscard]] bool HasSearchQuorum(const WitnessSearch& search) const;
  // Whether the replicas that were compared have every committed change.
  [[nodiscard]] bool HasReadQuorum() const;
  // Whether the links for which `is_running` holds let an elected coordinator commit, now or after
  // a change of the set.
  [[nodiscard]] bool CanCommit(LinkPredicate is_running) const;
  // Whether the owner has no witness, and every other host runs without a data directory.
  [[nodiscard]] bool IsOnlyStoringHost() const;
  [[nodiscard]] size_t CountLaggingWitnesses() const;
  // Whether all voters, and at least two, have set WitnessStateFrame::may_erase_facts, and every
  // session's replica is filled.
  [[nodiscard]] bool HasErasureAgreement() const;
  // Proposes the set with `version` as its erased_version. It needs HasErasureAgreement, which is
  // true again once every voter has stored that set.
  void RecordErasure(FactVersion version);

  // What keeps an owner from an election or a commit at this moment, or kReady if nothing does.
  [[nodiscard]] HistoryStatus Diagnose() const;
  // Since when the coordinator has lacked a quorum, or kNever.
  [[nodiscard]] Time GetStallTime() const { return stall_time_; }

 private:
  [[nodiscard]] bool IsOwner() const { return coordination_.owner == services_.options.host; }
  WitnessLink* FindMutableLink(HostId host);

  // witness_quorums.cc has these.
  [[nodiscard]] bool HasOwnerVote(const Voters& voters) const;
  [[nodiscard]] Vote GetLinkVote(Quorum quorum, const Voters& voters, HostId host,
                                 LinkPredicate predicate) const;
  [[nodiscard]] Vote GetSearchVote(const WitnessSearch& search, const Voters& voters,
                                   HostId host) const;
  // Of `hosts`, which are some of `voters`. These two count the owner's vote, if it has one.
  [[nodiscard]] bool HasLinkQuorum(Quorum quorum, const Voters& voters,
                                   std::span<const HostId> hosts, LinkPredicate predicate) const;
  [[nodiscard]] bool HasElectionQuorum(
      absl::FunctionRef<Vote(const Voters&, HostId)> get_vote) const;
  // A write quorum of the witnesses, without the owner's vote.
  [[nodiscard]] bool HasReplicaQuorum(const Voters& voters, LinkPredicate predicate) const;
  [[nodiscard]] bool HasCommitQuorum(LinkPredicate predicate) const;
  [[nodiscard]] bool HasVoterQuorum(const WitnessSearch& search) const;
  [[nodiscard]] bool HasBallotQuorum() const;
  // Counts the registrars that have their recorded directories.
  [[nodiscard]] bool HasRegistrarQuorum(Quorum quorum, const Voters& voters,
                                        LinkPredicate predicate) const;
  [[nodiscard]] bool HasResponsiveRegistrars() const;  // More than half of the current ones.
  // Whether a recovery on the owner's directory would learn of the registrars of the next voters.
  [[nodiscard]] bool AreNextRegistrarsRecorded() const;
  [[nodiscard]] bool IsStalled() const;
  [[nodiscard]] HistoryStatus DescribeMissingQuorum() const;
  [[nodiscard]] std::string DescribeMissingHost(HostId host, Vote vote) const;
  [[nodiscard]] HistoryStatus DescribeMissingRecoveryId(const WitnessSearch& search) const;
  [[nodiscard]] HistoryStatus DescribeUnconfirmedRegistrars(const WitnessSearch& search) const;

  // witness_election.cc has these.
  void StartSearch();
  // Returns false if the search must go on.
  bool FinishSearch();
  // Keeps a search running for as long as the owner's vote may be needed.
  void UpdateSearch();
  // Gives `set` the first version of a new history, and makes it the current one.
  void CreateHistory(WitnessSet set);
  void EnterElectingState();
  void StartElection();
  void FinishElection();
  void AdoptSet(const WitnessSet& witnesses);
  // Returns true if `frame` is of another history than the set.
  bool HandleOtherHistory(HostId peer, const WitnessStateFrame& frame);
  void Resign();
  [[nodiscard]] bool IsOfLaterDaemon(uint64_t epoch) const;  // See StartFencing.

  // witness_placement.cc has these.
  void UpdateOrder(bool has_membership_changed);
  WitnessLink& AddLink(HostId host);
  [[nodiscard]] bool IsUsable(const WitnessLink& link) const;  // As a new voter.
  void UpdateLinks();
  void DiscoverCandidates();
  [[nodiscard]] bool NeedsSession(const WitnessLink& link) const;
  [[nodiscard]] size_t GetMinWitnessCount() const;
  // The best witnesses come first, and then the best spares.
  [[nodiscard]] std::vector<HostId> RankUsableHosts() const;
  [[nodiscard]] Voters ChooseVoters() const;
  void RecordDirectories(Voters& voters) const;
  [[nodiscard]] Registrars ChooseRegistrars(const Voters& voters) const;
  void MarkIrreplaceableWitness();

  // Whether `host` can be a voter now.
  [[nodiscard]] bool IsEligible(HostId host) const;
  // The voters and registrars that this coordinator replaces if they are lost.
  [[nodiscard]] std::vector<HostId> ListMaintainedHosts() const;
  [[nodiscard]] bool IsLost(const WitnessLink& link) const;
  // Whether `link` shows a replaced directory of a witness, which must be neither merged nor
  // overwritten before the table is complete.
  [[nodiscard]] bool IsPostponed(const WitnessLink& link) const;
  void Update();
  void AdvanceChange();
  // The value that the set's erased_version should have.
  [[nodiscard]] FactVersion GetErasedVersion() const;
  void ProposeSet(Voters current, std::optional<Voters> next);
  void HandleTick();

  NodeServices& services_;
  FactTable& table_;
  Delegate& delegate_;
  Coordination coordination_;
  BaseOrder base_order_ = BaseOrder::kHash;
  CandidateOrder order_;
  size_t discovery_offset_ = 0;  // In that order; see DiscoverCandidates.
  CoordinatorState state_ = CoordinatorState::kSearching;
  std::optional<WitnessSearch> search_;  // In kSearching, only Suspend resets it.
  absl::btree_set<HostId> storeless_hosts_;
  absl::btree_set<uint64_t> own_epochs_;  // Since StartFencing.
  std::list<WitnessLink> links_;
  Voters target_;  // The last result of ChooseVoters, or the current voters.
  // This ballot began the change, so no host has stored its result.
  bool can_abandon_change_ = false;
  // This coordinator has been elected in the history or has started it.
  bool has_coordinated_ = false;
  uint64_t durable_epoch_ = 0;         // On the owner's disk.
  FactVersion durable_joint_version_;  // Of the last joint set that was synced there.
  uint64_t epoch_ = 0;
  int loss_tick_count_ = WitnessTicks::kLoss;
  uint64_t tick_count_ = 0;
  Time idle_heartbeat_time_;
  Time stall_time_;
  Time next_repeat_time_;
  std::vector<HostId> former_witnesses_;  // See RequestClocks.
  Time former_witness_expiry_ = Time::min();
  Timer update_timer_;
  Timer tick_timer_;
};

}  // namespace coflow
