// The flows that this host has received, from their verification until their release. A *holding*
// is this host's part of one coflow. A holding that no longer receives has no view, no transfer and
// no entry in the live tables: it costs storage under its owner's quota.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "core/retention/flow_storage.h"
#include "core/retention/incarnation_log.h"
#include "core/retention/recovery_marker.h"
#include "core/retention/retention_clock.h"
#include "core/status/coflow_listing.h"
#include "core/status/timing.h"
#include "core/user_counts.h"

namespace coflow {

enum class HoldingState : uint8_t {
  kRestored,   // It was found in the log, and is not yet compared with the facts.
  kSuspended,  // It has no sealed manifest. Its flows count only if the lead sends a new list.
  kOpen,       // The receiver adds flows.
  kSealed,     // The manifest lists every flow, so the lead may have decided on a success.
  kRetained,   // The coflow has succeeded.
  kExpiring,   // The coflow has not succeeded with these flows. They stay for a short time.
  kReleased,   // The bytes are gone. It remains to answer late senders and readers.
};

constexpr bool IsValidTransition(HoldingState from, HoldingState to) {
  using enum HoldingState;
  if (to == kRetained) return from == kSealed || from == kRestored;
  return to > from || ((from == kSealed || from == kExpiring) && to == kOpen);
}

class Inventory;

struct Holding {
  Holding(Inventory& inventory, const CoflowSpec& coflow_spec, CoflowKey coflow_key);

  // Whether it takes no more flows, and can answer senders and readers.
  [[nodiscard]] bool HasOutcome() const {
    return state > HoldingState::kSealed || outcome.is_unknown;
  }
  // Whether this host has closed it only because the lead was silent or declared removed, so that
  // the coflow may still be running.
  [[nodiscard]] bool IsClosedWithoutLead() const {
    return outcome.is_unknown && !outcome.is_lead_lost && !outcome.IsFinal(spec) && !is_moved &&
           !is_orphaned &&
           (state == HoldingState::kSealed || (state == HoldingState::kExpiring && !was_sealed));
  }
  // No earlier than the coflow's deadline. Only a flow list sets `deadline`.
  [[nodiscard]] Time BoundDeadline() const {
    return open_count > 0 || was_sealed ? deadline : std::max(deadline, end_time + spec.timeout);
  }
  // Whether a flow list can still follow a Read, and remove absent flows from the manifest.
  [[nodiscard]] bool CanOpenAfterRead() const {
    return !spec.recomputable &&
           (IsClosedWithoutLead() || (spec.finish_late && NeedsCopies() && !HasOutcome()));
  }
  // Call when the manifest may lose entries.
  void NoteRemovedFlows() {
    if (early_delivery != EarlyDelivery::kNone) early_delivery = EarlyDelivery::kUnlisted;
  }
  // Whether another daemon can have replaced this one and completed the coflow, while this one was
  // paused. Only a FactLog::ConfirmCurrent then lets the holders free their copies.
  [[nodiscard]] bool MayHaveSucceededElsewhere() const {
    if (spec.recomputable || is_moved) return false;
    if (outcome.IsSuccess()) return !was_sealed;
    return CanResume(spec) && (outcome.is_unknown || outcome.IsFinal(spec));
  }
  // Whether a flow that the manifest lacks has not been delivered. A holding that a restart found
  // without facts can be from before a release that is forgotten.
  [[nodiscard]] bool HasFlowRecord() const {
    return state != HoldingState::kSuspended &&
           (open_count > 0 || was_sealed || missing_flows || !manifest->GetFlows().empty());
  }
  // Whether a success accepts the attempts of the manifest.
  [[nodiscard]] bool HasAcceptableManifest() const {
    return was_sealed && quarantine != Quarantine::kOtherAttempts &&
           quarantine != Quarantine::kUnverified;
  }
  // Whether a job's Release, MoveReceiver or retention has ended it. The record of a failed coflow
  // does not show that.
  [[nodiscard]] bool IsReleasedByJob() const {
    return state == HoldingState::kReleased &&
           (is_moved || !(has_expired_unsealed || outcome.IsFailure(spec)));
  }
  // Whether the coflow can have succeeded with a manifest that this host has lost.
  [[nodiscard]] bool MayHaveLostManifest() const {
    if (IsReleasedByJob() || spec.recomputable) return false;
    return is_orphaned || (outcome.IsSuccess() && !was_sealed);
  }
  // The stored flows that only orphan_retention or a job frees, or null if there are none.
  [[nodiscard]] const Manifest* FindOrphanedFlows() const {
    const Manifest* flows =
        state == HoldingState::kSuspended || is_refused ? manifest.get() : orphaned_flows.get();
    return is_orphaned && flows != nullptr && flows->CountFlows(FlowState::kStored) > 0 ? flows
                                                                                        : nullptr;
  }
  // Whether the flows must have second copies.
  [[nodiscard]] bool NeedsCopies() const {
    return !spec.recomputable && state >= HoldingState::kOpen && state <= HoldingState::kRetained;
  }
  // Whether the job has released each flow of a sealed manifest, or of a failed coflow's list, by
  // its id.
  [[nodiscard]] bool AreAllFlowsReleased() const {
    if (unreleased_missing_flows && unreleased_missing_flows->empty())
      return manifest->CountFlows(FlowState::kReleased) == manifest->GetFlows().size();
    return was_sealed && digest.flow_count > 0 &&
           manifest->CountFlows(FlowState::kReleased) == digest.flow_count;
  }
  // Removes `flow_ids` from `unreleased_missing_flows`, and returns those that it had.
  std::vector<FlowId> ReleaseMissingFlows(std::span<const FlowId> flow_ids);
  [[nodiscard]] size_t CountListedFlows() const {
    return manifest->GetFlows().size() + (missing_flows ? missing_flows->size() : 0);
  }

  const CoflowKey key;
  const CoflowSpec spec;
  HoldingState state = HoldingState::kRestored;
  HoldingState reported_state = HoldingState::kRestored;  // The last that holders were told of.
  Outcome outcome;                                        // Final or unknown; until then, pending.
  bool was_sealed = false;                                // As ReceiverFact::is_sealed.
  bool is_moved = false;                                  // As ReceiverFact::is_moved.
  uint32_t assigned_flow_count = 0;                       // As in ReceiverFact.
  bool has_expired_unsealed = false;                      // As in ReceiverFact.
  bool is_abandoned = false;                              // As in ReceiverFact.
  uint32_t open_count = 0;                                // Each opening can reorder the manifest.
  uint32_t revocation_count = 0;  // See HostState. The lead remembers it longer than a view does.
  // The loss of this disk would undo the release, and the flows would then need their copies.
  bool is_release_pending = false;
  bool has_tombstone = false;                // In the log; see ReleaseAdopter.
  bool has_unwritten_releases = false;       // From ReleaseFlows until WriteReleases returns true.
  bool has_suspect_flows = false;            // Until InventoryLoader::TakeSuspectFlows.
  bool is_ending_committed = false;          // In this incarnation; see Readers::CommitManifest.
  bool is_early_delivery_committed = false;  // Likewise.
  EarlyDelivery early_delivery = EarlyDelivery::kNone;
  uint32_t uncommitted_release_count = 0;  // Of the written ones.
  Time release_time;
  Time unreleased_end_time;  // `end_time` before the release.
  Quarantine quarantine = Quarantine::kNone;
  ManifestDigest digest;  // As last recorded. It outlasts `manifest`.
  // Never null. A small one is emptied once the holders know of the release.
  std::unique_ptr<Manifest> manifest;
  std::vector<ManifestFlow> removed_flows;  // While it is open: those that were absent before.
  // It has no sealed manifest, and nothing shows that it has never had one or was released.
  bool is_orphaned = false;
  bool is_refused = false;                   // It stays kRestored; see Migration::GetRefusal.
  std::unique_ptr<Manifest> orphaned_flows;  // Once such a holding is expiring. No Read gets them.
  FlowStorage storage;
  // Listed, and not stored when the coflow ended. Absent if the manifest was sealed, or this host
  // lacked a part of the list.
  std::optional<std::vector<FlowId>> missing_flows;
  // Those of `missing_flows` that no Release has named. Null before the first.
  std::unique_ptr<absl::flat_hash_set<FlowId>> unreleased_missing_flows;
  uint64_t charged_bytes = 0;
  uint64_t charged_flow_count = 0;
  Time deadline;
  Time recovery_time;                      // When bytes of a missing flow last arrived.
  Time end_time;                           // See ReceiverFact.
  Time min_retention_start = Time::min();  // See Inventory::DeferRetention.
  Timer expiry_timer;
  Timer trim_timer;  // See Inventory::EraseManifest.
};

using HoldingRef = std::shared_ptr<Holding>;

// A part of one user's charges, which a check of the quotas can treat as released.
struct StorageRefund {
  uint64_t byte_count = 0;
  uint64_t flow_count = 0;

  bool operator==(const StorageRefund&) const = default;
};

class Inventory {
 public:
  Inventory(NodeServices& services, LogWriter& log, FactLog& facts, PeerMonitor& holder_monitor)
      : services_(services), log_(log), facts_(facts), holder_monitor_(holder_monitor) {}

  [[nodiscard]] Holding* FindHolding(CoflowKey key) const;
  [[nodiscard]] const std::map<CoflowKey, HoldingRef>& GetHoldings() const { return holdings_; }
  [[nodiscard]] IncarnationLog& GetIncarnations() { return incarnations_; }
  [[nodiscard]] bool IsRecovered() const { return is_recovered_; }
  // False while a restart leaves open what this host has of the coflow.
  [[nodiscard]] bool IsKnown(CoflowKey key) const;
  [[nodiscard]] bool IsReleasePending(CoflowKey key) const {
    const Holding* holding = FindHolding(key);
    return holding != nullptr && holding->is_release_pending;
  }

  // The cause, if this host cannot take another coflow of this user.
  [[nodiscard]] std::optional<Error> GetRefusal(uint32_t owner_uid, StorageRefund refund) const;
  [[nodiscard]] bool HasRoomForHolding(uint32_t owner_uid) const;
  // The cause, if the manifests cannot take `flow_count` more flows of this user.
  [[nodiscard]] std::optional<Error> GetManifestRefusal(uint32_t owner_uid,
                                                        size_t flow_count) const;
  [[nodiscard]] bool HasRoomForBytes(uint32_t owner_uid, uint64_t size, StorageRefund refund) const;
  // Reserves storage for a flow that is about to be received.
  Result<> ChargeBytes(Holding& holding, uint64_t size);
  void RefundBytes(Holding& holding, uint64_t size) {
    SetCharge(holding, holding.charged_bytes - std::min(size, holding.charged_bytes));
  }

  // Call only with a flow list that the lead addressed to this incarnation. Returns null if this
  // host has already recorded the end of the coflow, or has yet to load its facts about it.
  // `is_first_list` is false if a list of this incarnation has grown. A manifest that this
  // incarnation has sealed opens only for a longer list, because the lead may still count it.
  HoldingRef OpenHolding(const CoflowSpec& spec, CoflowKey key, size_t flow_count,
                         bool is_first_list);
  // Writes a slice of the facts that seal the manifest. Returns true after the last.
  bool SealHolding(Holding& holding);
  // `outcome` is final, or the lead does not know it.
  void RecordOutcome(Holding& holding, Outcome outcome);
  // Undoes the record of an unknown outcome, and revokes the report, because no repair has
  // maintained it; see Holding::IsClosedWithoutLead.
  void ResumeHolding(Holding& holding);
  // After a move, the lead has listed `flow_count` flows for this host. A lead that loses its facts
  // may list fewer, and this record then keeps the holding from counting as complete.
  void RecordAssignment(Holding& holding, uint32_t flow_count);
  // A Read is about to return flows; see Holding::CanOpenAfterRead.
  void RecordEarlyDelivery(Holding& holding);
  // These take effect at once, and survive the loss of the disk once the facts are committed.
  void ReleaseFlows(Holding& holding, std::span<const FlowId> flow_ids);
  void ReleaseHolding(const CoflowSpec& spec, CoflowKey key, const Outcome& outcome);
  // Writes a slice of the facts that ReleaseFlows has changed. Returns true after the last.
  bool WriteReleases(Holding& holding);
  void DropTombstone(CoflowKey key) {
    log_.GetStore().Drop(MakeGroup(key, GroupKind::kCopyTombstone));
  }
  // Releases an unreleased holding although no job has.
  void ExpireHolding(Holding& holding);
  // A release before this time is committed at once, so that one Receipt reports both it and the
  // success.
  [[nodiscard]] Time GetLatestSharedReleaseTime(const Holding& holding) const;
  // Releases the holding, if there is one, because the job has moved its flows to another host.
  void MarkMoved(CoflowKey key);
  void SetQuarantine(Holding& holding, Quarantine quarantine);
  // Quarantines a holding that a list has opened, if its coflow is from before `coflow recover`.
  void CheckCreationTime(Holding& holding);
  [[nodiscard]] RecoveryMarker& GetRecoveryMarker() { return recovery_marker_; }
  // Of the unreleased holdings.
  [[nodiscard]] const absl::btree_set<CoflowKey>& GetQuarantinedKeys() const {
    return quarantined_keys_;
  }
  // Seals an open holding with its removed_flows, if that yields `accepted_sum`. A lead that has
  // restarted can accept the manifest of a daemon that this one has replaced. Returns true if so.
  bool RestoreAcceptedManifest(Holding& holding, uint64_t accepted_sum);
  // Quarantines a sealed holding whose digest differs from `accepted_sum`, unless that is 0. With
  // kLostManifestSum, it quarantines one that has not recorded the success.
  void CheckAcceptedManifest(CoflowKey key, uint64_t accepted_sum);
  // The retention of `holding` starts no earlier than `start_time`.
  void DeferRetention(Holding& holding, Time start_time);

  // The final result of `attempt`, for a holding that has an outcome or is released.
  [[nodiscard]] ReceiptFrame MakeReceipt(const Holding& holding, const Attempt& attempt) const;
  // The same, for an attempt of the manifest.
  [[nodiscard]] ReceiptFrame MakeListedReceipt(const Holding& holding,
                                               const Attempt& attempt) const;
  // Frees the memory of a released holding's manifest.
  void TrimHolding(Holding& holding);

  // When bytes of a missing flow, of any coflow, last arrived from `source`.
  void NoteRecovery(HostId source) { recovery_times_[source] = services_.now; }
  [[nodiscard]] Time GetRecoveryTime(HostId source) const {
    const auto found = recovery_times_.find(source);
    return found == recovery_times_.end() ? Time::min() : found->second;
  }

  // The coflows whose holding, or the state of one of its flows, has changed since the last call.
  std::vector<CoflowKey> TakeChangedKeys() { return std::exchange(changed_keys_, {}); }
  void NoteChange(CoflowKey key) { changed_keys_.push_back(key); }
  void Describe(CoflowListing& listing) const;
  void DescribeHolding(const Holding& holding, CoflowReport& report) const;
  [[nodiscard]] size_t GetUnreleasedCount() const { return unreleased_count_; }

 private:
  friend struct Holding;
  friend class InventoryLoader;

  struct Usage {
    uint64_t byte_count = 0;
    uint64_t holding_count = 0;  // Released ones included.
    uint64_t flow_count = 0;     // Of the unreleased ones.
  };

  [[nodiscard]] std::unique_ptr<Manifest> CreateManifest(const Holding& holding) const {
    return std::make_unique<Manifest>(facts_, holder_monitor_, holding.key,
                                      holding.spec.recomputable);
  }
  const HoldingRef& GetHolding(const CoflowSpec& spec, CoflowKey key);
  // Empties the manifest of an unsealed holding. An orphaned one keeps the flows.
  void DiscardManifest(Holding& holding);
  void SetCharge(Holding& holding, uint64_t size);
  void SetFlowCharge(Holding& holding, uint64_t flow_count);
  // Enters a state from kSealed on.
  void EnterState(Holding& holding, HoldingState state);
  void WriteFact(const Holding& holding);
  // Counts a release in uncommitted_release_count, until the result is called.
  std::function<void()> CountUncommittedRelease(Holding& holding);
  void AwaitReleaseCommit(Holding& holding);
  // Changes only the memory.
  void RestoreQuarantine(Holding& holding, Quarantine quarantine);
  void ScheduleExpiry(Holding& holding);
  void HandleExpiry(Holding& holding);
  // Frees a large manifest retry_period after the release, instead of after the deadline. Senders
  // that ask later no longer learn whether their attempt was accepted.
  void EraseManifest(Holding& holding);

  NodeServices& services_;
  LogWriter& log_;
  FactLog& facts_;
  PeerMonitor& holder_monitor_;
  RetentionClock retention_clock_{services_, log_};
  RecoveryMarker recovery_marker_{services_, facts_};
  IncarnationLog incarnations_{services_, log_};
  std::map<CoflowKey, HoldingRef> holdings_;
  absl::flat_hash_map<uint32_t, Usage> usage_;  // By owner.
  absl::flat_hash_map<HostId, Time> recovery_times_;
  absl::btree_set<CoflowKey> quarantined_keys_;
  size_t unreleased_count_ = 0;
  uint64_t flow_count_ = 0;
  bool is_recovered_ = false;
  std::vector<CoflowKey> changed_keys_;
};

}  // namespace coflow
