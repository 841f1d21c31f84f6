// The second copies that this host holds for receivers: the flows that it sent, and those that a
// receiver has copied here. Each is a log record or a blob. It stays until a job has released it,
// or until a receiver that has lost nothing no longer needs it; see copy_erasure.cc.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include "core/peer/transmitter.h"
#include "core/replication/log_writer.h"
#include "core/retention/copy_tombstones.h"
#include "core/retention/orphan_table.h"
#include "core/retention/receiver_continuity.h"
#include "core/status/coflow_listing.h"
#include "core/status/peer_monitor.h"
#include "core/user_counts.h"

namespace coflow {

inline CopyId MakeCopyId(CoflowKey key, HostId receiver, const Attempt& attempt) {
  return {key, receiver, attempt.flow_id, attempt.checksum};
}

enum class CopyState : uint8_t { kAbsent, kUnsynced, kSynced };

// Bytes that are not intact count as absent. They stay on the disk until they are replaced or
// released, because a read can fail once, and they may be the last copy.
enum class Integrity : uint8_t {
  kIntact,
  kSuspect,  // A read or a transfer has failed, and the scrubber is yet to confirm that.
  kDamaged,
};

// The other hosts that hold the same copy; see CopyMirror.
using CopyPartners = absl::InlinedVector<HostId, 2>;

class CopyStore {
 public:
  struct Position {
    CoflowKey key = 0;
    std::optional<std::pair<FlowId, uint64_t>> last_copy;
  };

  // `monitor` monitors the receivers of idle copies. `is_sending` says whether this host still has
  // Sends or reports of a coflow, of which its receivers may not know yet. `on_heartbeat` runs
  // every few seconds for each of those receivers, whether or not it responds.
  CopyStore(NodeServices& services, Transmitter& transmitter, Peers& peers, LogWriter& log,
            PeerMonitor& monitor, OrphanTable& orphans, std::function<bool(CoflowKey)> is_sending,
            std::function<void(HostId)> on_heartbeat)
      : services_(services),
        transmitter_(transmitter),
        peers_(peers),
        log_(log),
        monitor_(monitor),
        orphans_(orphans),
        is_sending_(std::move(is_sending)),
        on_heartbeat_(std::move(on_heartbeat)),
        heartbeat_timer_(services.timers, [this] { SendHeartbeat(); }) {}

  // For the replay of the log. A null `payload` is the blob of `group`.
  void RestoreCopy(const CopyRecord& record, Group group, PayloadRef payload);
  // For a record without a payload. Returns false unless it is one of LogSuspect.
  bool RestoreSuspect(const CopyRecord& record, Group group);
  void RestoreIntact(const CopyId& id, Group group);
  void RestoreBatch(const CopyBatchRecord& record, Group group, const PayloadRef& payload);
  void FinishReplay();
  // The restored copies for which Store::IsBlobMissing, and those of LogSuspect.
  [[nodiscard]] std::vector<CopyId> ListMissingBlobs();

  // CheckRoom then counts the copy, until it is added or the reservation is cancelled.
  void ReserveCopy(const CopyId& id, uint32_t uid, uint64_t size);
  void CancelReservation(const CopyId& id);
  // A group for one new copy, so that two writers of the same attempt never share a blob.
  Group CreateGroup();
  // Appends the record of a verified copy: `payload`, or the synced blob of `group` if that is
  // null. `is_current` is false if the receiver may have changed since the source got its copy.
  void AddCopy(CoflowKey key, CopyRecord record, Group group, PayloadRef payload,
               bool is_current = true);
  // Appends one record for verified copies. It stays on the disk until all of them are erased, so a
  // restart can restore an erased one.
  void AddBatch(CoflowKey key, CopyBatchRecord record, PayloadRef payload);
  // The same as GetState. A response to an earlier heartbeat then no longer erases the copy, and it
  // is no orphan until the next one.
  CopyState RenewCopy(const CopyId& id);
  // Starts the heartbeats for a coflow of which this host has copies, which otherwise takes a
  // second.
  void MarkIdle(CoflowKey key, HostId receiver);
  // This host can have missed releases before its start, and `peer` can be about to leave.
  void HandleFirstContact(HostId peer) {
    if (idle_sets_.contains(peer)) SendHeldCopies(peer);
  }
  // Starts to apply the changes of removed_host_ids. The first call reviews every copy.
  void HandleMembership();
  void EraseCopy(const CopyId& id);
  // Erases the copies of all attempts of the flow.
  void EraseFlow(CoflowKey key, HostId receiver, FlowId flow_id);
  void HandleReceipt(HostId receiver, const ReceiptFrame& frame);
  void HandleObsoleteCopies(HostId receiver, const ObsoleteCopiesFrame& frame);
  // `frame` acknowledges a request of this incarnation.
  void HandleHandover(HostId receiver, const CopyHandoverFrame& frame);
  // The current incarnation of `receiver` has shown that it has or needs flows of the coflow.
  void ConfirmCopies(CoflowKey key, HostId receiver);
  // Another holder has mirrored a copy to this host, which may be that of an unconfirmed Send.
  void MarkUnconfirmed(CoflowKey key, HostId receiver);
  // Returns false if this host has no such copies.
  bool MarkOrphaned(CoflowKey key, HostId receiver, OrphanCause cause);
  // Returns the number of copies that it has erased.
  size_t EraseSetSlice(CoflowKey key, HostId receiver, size_t max_count,
                       bool needs_tombstones = false);
  // The same, for the lead's verdict. Erases none unless IsReceiverContinuous, or after a success.
  size_t EraseUnusedSlice(CoflowKey key, HostId receiver, size_t max_count);
  // Whether this host knows, without a response of `receiver`, that it has seen no other directory
  // or lost position of that host since these copies were written or confirmed.
  [[nodiscard]] bool IsReceiverContinuous(CoflowKey key, HostId receiver);
  // For a receiver that has copies here. A removal ends the generation of all of them.
  [[nodiscard]] bool IsFirstSetInCurrentGeneration(HostId receiver);
  void MergeOutcome(CoflowKey key, HostId receiver, const Outcome& outcome);
  // The copy must exist.
  void SetIntegrity(const CopyId& id, Integrity integrity);
  // Repeats the record without a payload, so that the next start checks it unless it is replaced
  // before.
  void LogSuspect(const CopyId& id);
  // Undoes LogSuspect.
  void LogIntact(const CopyId& id);
  void SetPartners(const CopyId& id, const CopyPartners& partners);
  // `source` has offered the copy. Unless it is the receiver, it becomes the copy's first partner.
  void NoteSource(const CopyId& id, HostId source);

  [[nodiscard]] CopyState GetState(const CopyId& id);
  [[nodiscard]] std::optional<Integrity> FindIntegrity(const CopyId& id);
  [[nodiscard]] CopyPartners GetPartners(const CopyId& id);
  // Changes when the copy, which must exist, is replaced.
  [[nodiscard]] uint64_t GetVersion(const CopyId& id) { return FindCopy(id)->group_key; }
  // Rises whenever this host gains an intact copy for `receiver`.
  [[nodiscard]] uint64_t CountAdditions(HostId receiver) const;
  [[nodiscard]] const absl::btree_set<CopyId>& GetSuspects() const { return suspects_; }
  // A blob's payload can hold a descriptor, so it should not be kept.
  [[nodiscard]] PayloadRef FindPayload(const CopyId& id);
  // Advances `position` to the next copy for `receiver`, and returns that copy.
  std::optional<CopyRecord> TakeNextCopy(HostId receiver, Position& position);
  // Calls `visit` for each coflow from `first_key` on that has copies for `receiver`, until it
  // returns false. It must not add or erase a copy.
  void VisitSets(HostId receiver, CoflowKey first_key,
                 absl::FunctionRef<bool(CoflowKey, const CoflowSpec&, const Outcome&)> visit);
  [[nodiscard]] const CoflowSpec* FindSpec(CoflowKey key) const;
  [[nodiscard]] std::vector<HostId> ListReceivers(CoflowKey key) const;
  // The first copy that follows `id`.
  [[nodiscard]] std::optional<CopyId> FindNextCopy(const CopyId& id) const;
  [[nodiscard]] const absl::btree_set<CopyId>& GetBlobs() const { return blobs_; }
  // The number of copies of each receiver that has any.
  [[nodiscard]] const std::map<HostId, uint64_t>& GetCopyCounts() const { return copy_counts_; }

  [[nodiscard]] ReceiverContinuity& GetContinuity() { return continuity_; }
  // See CopyOfferFrame::receiver_state.
  std::optional<ReceiverState> ExportReceiverState(CoflowKey key, HostId receiver);
  [[nodiscard]] bool IsOrphaned(CoflowKey key, HostId receiver) const {
    return receiver != services_.options.host && orphans_.HasEntry({key, receiver});
  }
  // Those of whose copies more may be about to become orphans. A silent receiver is omitted.
  [[nodiscard]] std::vector<HostId> ListReceiversInReview() const;
  [[nodiscard]] CopyTombstones& GetTombstones() { return tombstones_; }
  [[nodiscard]] size_t CountTombstonedCoflows() const { return tombstones_.CountCoflows(); }
  [[nodiscard]] bool IsSending(CoflowKey key) const { return is_sending_(key); }
  // See HeldCopiesFrame::needs_mirror.
  [[nodiscard]] bool IsMirrorRequested(HostId receiver) const;
  // Whether a new copy of `size` bytes, with the held and reserved ones, is within the host's
  // limits. A copy that is held or reserved needs no room.
  [[nodiscard]] bool HasRoom(const CopyId& id, uint64_t size);
  // The same, but it also fails beyond the share of `uid`.
  [[nodiscard]] Result<> CheckRoom(const CopyId& id, uint32_t uid, uint64_t size);
  // The size of a held or reserved copy of the same flow for another receiver.
  [[nodiscard]] std::optional<uint64_t> FindSizeForOtherReceiver(const CopyId& id) const;
  // The success that a Receipt has brought to this incarnation, or an empty outcome.
  [[nodiscard]] Outcome FindSuccess(CoflowKey key) const;
  [[nodiscard]] bool HasCoflow(CoflowKey key) const { return sets_.contains(key); }
  [[nodiscard]] size_t GetCoflowCount() const { return sets_.size(); }
  void Describe(CoflowListing& listing) const;

 private:
  struct Copy {
    uint64_t size = 0;
    PayloadRef payload;  // Null for a blob.
    uint64_t group_key = 0;
    LogSequence sequence = 0;  // Of the record; 0 if it was replayed.
    Integrity integrity = Integrity::kIntact;
    bool is_logged_as_suspect = false;
    std::array<HostId, 2> partners{kUnknownHost, kUnknownHost};
  };
  // The copies of one coflow for one receiver.
  struct CopySet {
    CopySet(CopyStore& store, CoflowKey key, HostId receiver, const CoflowSpec& coflow_spec);

    CoflowSpec spec;
    Outcome outcome;
    bool has_success_receipt = false;  // Otherwise `outcome` can lack the moves.
    absl::btree_map<std::pair<FlowId, uint64_t>, Copy> copies;  // By flow id and checksum.
    uint64_t total_size = 0;
    // The lowest of the copies, or that of the last confirmation; see ReceiverContinuity.
    uint32_t generation = UINT32_MAX;
    // A Send or a mirror has created it, and no confirmation has followed.
    bool is_unconfirmed_send = false;
    Time change_time;  // Of the last new or renewed copy.
    Timer idle_timer;
  };

  // No coflow has this key, so a receiver calls it obsolete in each complete set of verdicts.
  static constexpr CoflowKey kSentinelKey = ~CoflowKey{0};

  [[nodiscard]] CopySet* FindSet(CoflowKey key, HostId receiver);
  [[nodiscard]] Copy* FindCopy(const CopyId& id);
  // Whether a replayed record with `payload` is needed. The log can still have a damaged copy
  // beside its replacement, so this reads the disk if it has both.
  bool ShouldRestore(const CopyId& id, const Payload& payload);
  // Drops the group of an erased or replaced copy, unless other copies share it.
  void ReleaseGroup(uint64_t group_key);
  // Replaces the copy, if there is one.
  void InsertCopy(CoflowKey key, const CopyRecord& record, Copy copy);
  // Inserts the copies that are absent. Returns false if that leaves `group` unused.
  bool InsertBatch(CoflowKey key, const CopyBatchRecord& record, Group group,
                   const PayloadRef& payload, LogSequence sequence);

  void InsertIdleKey(CoflowKey key, HostId receiver);

  // See copy_erasure.cc.
  // See ReceiverContinuity::MayPrecedeDirectory.
  [[nodiscard]] bool MayRepeatLostSend(const CopySet& set) const;
  [[nodiscard]] bool IsInCurrentGeneration(CoflowKey key, HostId receiver);
  // For a verdict without a release. Without evidence, it leaves the copy to the next heartbeat.
  void EraseUnusedCopy(const CopyId& id);
  // Erases or orphans a slice of the copies of those `frame.keys` whose sets are older than
  // `frame.time`. Returns false if there are none.
  bool ApplyVerdicts(HostId receiver, const ObsoleteCopiesFrame& frame);
  // Makes the copies orphans while their receiver is in removed_host_ids.
  void ApplyRemoval(CoflowKey key, HostId receiver);
  void SendHeartbeat();
  void SendHeldCopies(HostId receiver);
  // The next idle coflows of `receiver` in turn, or none if they are not due.
  std::vector<CoflowKey> TakeRoutineKeys(HostId receiver, size_t max_count);

  // See copy_review.cc. A review applies the removal of a receiver, or its end, to each set, and
  // queues a check of those that the receiver may have lost.
  void HandleNewGeneration(HostId receiver);
  void StartReview(HostId receiver);
  void ReviewSlice();
  void QueueCheck(CoflowKey key, HostId receiver);
  void FinishCheck(CoflowKey key, HostId receiver);
  // Omits the coflows that this host is sending.
  [[nodiscard]] std::vector<CoflowKey> ListUncheckedKeys(HostId receiver, size_t max_count) const;
  [[nodiscard]] bool HasUncheckedSets(HostId receiver) const {
    return !ListUncheckedKeys(receiver, 1).empty();
  }

  // The coflows whose copies a receiver has not released promptly.
  struct IdleSets {
    absl::btree_set<CoflowKey> keys;
    CoflowKey next_key = 0;                     // To be named in a heartbeat.
    absl::btree_set<CoflowKey> unchecked_keys;  // Heartbeats name these first, until a response.
    std::vector<CoflowKey> heartbeat_unchecked_keys;  // Those of the last heartbeat.
    Time heartbeat_time;
    Time next_orphan_time = Time::min();  // Of a heartbeat that names only orphans.
    BootId heartbeat_boot_id = 0;         // Of the receiver at that time.
    bool needs_mirror = false;            // Of the last response.
  };

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  LogWriter& log_;
  PeerMonitor& monitor_;
  OrphanTable& orphans_;
  std::function<bool(CoflowKey)> is_sending_;
  std::function<void(HostId)> on_heartbeat_;
  ReceiverContinuity continuity_{services_, peers_, log_,
                                 [this](HostId receiver) { HandleNewGeneration(receiver); }};
  CopyTombstones tombstones_{services_, transmitter_, peers_, log_};
  std::map<CoflowKey, std::map<HostId, CopySet>> sets_;
  absl::btree_set<std::pair<HostId, CoflowKey>> keys_by_receiver_;  // Of `sets_`.
  absl::btree_set<CopyId> blobs_;
  absl::btree_set<CopyId> suspects_;
  std::map<HostId, uint64_t> copy_counts_;
  absl::btree_map<CopyId, std::pair<uint32_t, uint64_t>> reservations_;  // The uid and the size.
  // These include the reservations.
  UserCounts user_copy_counts_{"second copies"};
  UserCounts user_byte_counts_{"bytes of second copies"};
  absl::flat_hash_map<HostId, uint64_t> addition_counts_;
  absl::flat_hash_map<uint64_t, uint32_t> batch_copy_counts_;  // By the key of the group.
  uint64_t group_count_ = 0;
  std::vector<Group> duplicate_groups_;  // Found by the replay.
  absl::btree_set<CopyId> restored_suspects_;
  std::map<HostId, IdleSets> idle_sets_;
  HostId next_receiver_ = 0;
  Timer heartbeat_timer_;
  std::optional<std::set<HostId>> applied_removed_hosts_;  // Of the last HandleMembership.
  std::map<HostId, CoflowKey> review_cursors_;
  // Sets of removed receivers that become orphans when their Sends end.
  absl::btree_set<std::pair<HostId, CoflowKey>> deferred_removals_;
  Timer review_timer_{services_.timers, [this] { ReviewSlice(); }};
};

}  // namespace coflow
