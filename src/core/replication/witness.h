// Keeps replicas of other hosts' facts, and votes on their witness sets. A witness never
// interprets, expires or refuses a fact: each owner bounds its own table, and erases what it no
// longer needs. If nobody coordinates a replica that needs it, the witness becomes the deputy.
#pragma once

#include <map>

#include "core/replication/deputy.h"

namespace coflow {

class Witness {
 public:
  // What interprets the replicas of owners that have left the cluster file.
  class Observer {
   public:
    virtual ~Observer() = default;
    // Called after each change of the membership, with the replica of `owner`.
    virtual void UpdateOwner(HostId owner, const FactTable& table) = 0;
    // The replica may have gained facts, so the next UpdateOwner must read it again.
    virtual void InvalidateOwner(HostId owner) = 0;
    // Whether a host of the cluster may need the replica of `owner`.
    [[nodiscard]] virtual bool IsAwaited(HostId owner) const = 0;
  };

  Witness(NodeServices& services, Transmitter& transmitter, Peers& peers, LogWriter& log,
          Observer& observer)
      : services_(services),
        transmitter_(transmitter),
        peers_(peers),
        log_(log),
        observer_(observer) {}

  // For the replay of the log.
  FactTable& GetTable(HostId owner) { return GetReplica(owner).table; }

  void HandleFrame(HostId peer, const WitnessOpenFrame& frame);
  void HandleFrame(HostId peer, const WitnessWriteFrame& frame);
  void HandleFrame(HostId peer, const WitnessScanFrame& frame);
  void HandleIncarnation(HostId peer, bool has_restarted);
  // Call it after the replay of the log too.
  void HandleMembership();
  // A draining host asks every coordinator to replace it. Once `is_last_step` has returned true, it
  // also asks those that have no replacement to remove it.
  void SetDraining(bool is_draining, std::function<bool()> is_last_step);
  // Set while this host drains, if the set of an owner cannot do without it, or has no quorum.
  [[nodiscard]] std::optional<Error> GetDrainError() const;
  // Each replica counts as lagging until its coordinator, or a deputy's witnesses, respond again.
  void ConfirmCoordinators();

  // Null unless this host has a replica of `owner` that counts in quorums.
  [[nodiscard]] const FactTable* FindTable(HostId owner) const;
  // The last durable watermark of that replica that `owner` itself has sent to this incarnation.
  [[nodiscard]] FactVersion GetOwnerWatermark(HostId owner) const {
    return replicas_.at(owner).owner_watermark;
  }
  // Null unless this host is the deputy of `owner`.
  WitnessGroup* FindDeputyGroup(HostId owner);
  // The committed facts of an owner that has left the cluster file. Null except on its deputy.
  [[nodiscard]] const FactTable* FindAbsentOwnerTable(HostId owner) const;
  // Whether a deputy has filled this host's replica of `owner`, and HasLeftWithoutFlows holds
  // or held when the replica was discarded.
  [[nodiscard]] bool HasOwnerLeftWithoutFlows(HostId owner) const;
  void AddGauges(NodeMetrics& metrics) const;

 private:
  // Sessions are in memory only. So a coordinator notices every restart of its witness, and a
  // delayed write of an earlier session cannot undo a later one.
  struct Session {
    uint64_t id = 0;
    uint64_t request_id = 0;  // Of the frame that started it.
    uint64_t applied_count = 0;
    uint64_t durable_count = 0;
    std::optional<uint64_t> reported_gap;
    FactVersion watermark;  // The highest one that it has received.
    bool has_durable_watermark = false;
  };
  struct Replica {
    Replica(Witness& witness, HostId replica_owner);

    const HostId owner;
    FactTable table;
    Session session;
    // The last durable one from the owner itself, in this incarnation.
    FactVersion owner_watermark;
    bool is_irreplaceable = false;             // See WitnessOpenFrame.
    bool is_replaced = false;                  // By a set that this host could not store.
    bool was_discarded_without_flows = false;  // See HasOwnerLeftWithoutFlows.
    HostId coordinator;  // The host of the stored ballot, as far as this incarnation knows.
    Time contact_time;   // Of its last frame.
    std::optional<BootId> coordinator_boot_id;  // The sender of that frame.
    int notice_count = 0;                       // Since then.
    Time drain_notice_time;
    std::unique_ptr<Deputy> deputy;
    Timer ack_timer;  // Lets the writes of one sync share an acknowledgement.
    Timer takeover_timer;
    Timer resignation_timer;
    Timer discard_timer;
    Timer removal_timer;  // Runs while the owner is in removed_host_ids.
  };

  Replica& GetReplica(HostId owner);
  // Returns null, and tells `peer`, unless `session` is current.
  Replica* FindSession(HostId peer, HostId owner, uint64_t session);
  [[nodiscard]] WitnessStateFrame DescribeReplica(const Replica* replica, HostId peer,
                                                  const WitnessOpenFrame& request) const;
  // Whether `request` is of another history than the ballot or the set of `replica`.
  [[nodiscard]] static bool IsOtherHistory(const Replica& replica, const WitnessOpenFrame& request);
  // Whether this host may store the ballot of `request`.
  [[nodiscard]] bool MayVote(const Replica& replica, const WitnessOpenFrame& request) const;
  [[nodiscard]] bool HasBackup(const Replica& replica) const {
    return IsBackup(replica.table.GetWitnesses(), services_.options.host,
                    replica.table.GetDirectoryId());
  }
  // Also true if the set names this directory only as a spare, and a former one as a witness.
  [[nodiscard]] bool HasUnnamedReplica(const Replica& replica) const;
  // Whether the owner's facts, its watermark or its quorum depend on this replica.
  [[nodiscard]] bool IsNeeded(const Replica& replica) const;
  [[nodiscard]] bool HasStalledDeputy(const Replica& replica) const;
  // Whether the owner has left without flows, and its deputy finds no quorum. No gauge counts that.
  [[nodiscard]] bool IsAbandoned(const Replica& replica) const;
  [[nodiscard]] bool ExpectsHeartbeats(const Replica& replica) const {
    return IsNeeded(replica) && NeedsHeartbeats(replica.table, replica.table.GetWitnesses());
  }
  // See WitnessStateFrame::may_erase_facts.
  [[nodiscard]] bool MayEraseFacts(HostId owner) const;
  [[nodiscard]] Duration ConvertTicks(int tick_count) const;
  [[nodiscard]] Duration GetIdleDelay(const Replica& replica) const;  // See WitnessTicks.

  // For a frame that this host cannot store. It changes only what the gauges count.
  void NoteUnstoredSet(Replica& replica, HostId peer, const WitnessOpenFrame& frame);
  void AcknowledgeWrite(Replica& replica, const Session& written);
  void RecordContact(Replica& replica, HostId coordinator);
  void AdvanceDrain();
  void AnnounceDrain();
  void SendDrainNotice(Replica& replica);
  void RequestReview(Replica& replica);
  void HandleTakeoverTimeout(Replica& replica);
  void HandleResignation(Replica& replica);
  // Call after a change of the membership, and after a coordinator has filled `replica`.
  void UpdateRemoval(Replica& replica);
  void ConvertMissingWatermark(Replica& replica);
  void HandleRemovalTimeout(Replica& replica);
  // Discards the replica, and stores `witnesses`, which is of another history.
  void LeaveHistory(Replica& replica, const WitnessSet& witnesses);
  void StartDiscard(Replica& replica);
  void DiscardSlice(Replica& replica);

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  LogWriter& log_;
  Observer& observer_;
  std::map<HostId, Replica> replicas_;
  // For each id in removed_host_ids, copy_retention after this incarnation first saw it there.
  std::map<HostId, Time> removal_expiries_;
  bool is_started_ = false;  // From the first HandleMembership on.
  bool is_draining_ = false;
  bool is_leaving_ = false;  // See WitnessStateFrame.
  std::function<bool()> is_last_drain_step_;
  Timer drain_timer_{services_.timers, [this] { AdvanceDrain(); }};
};

// An upper bound on the encoded size of `fact`.
size_t BoundEncodedSize(const Fact& fact);
// The room for facts in a frame to `peer`. A frame may always carry one fact.
size_t GetFactCapacity(const Transmitter& transmitter, HostId peer);

}  // namespace coflow
