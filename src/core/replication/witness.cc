#include "core/replication/witness.h"

#include <fmt/format.h>

namespace coflow {
namespace {

// The witnesses of a set send this many notices, plus their index, so they take over in turn.
constexpr int kNoticesBeforeTakeover = 2;
constexpr Duration kDrainPollInterval = 50ms;

// Returns the facts in [begin, end) that fit in `capacity`, and lowers `end` accordingly.
std::vector<Fact> ReadPage(const FactTable::Map& table, size_t capacity, const FactId& begin,
                           FactId& end) {
  std::vector<Fact> facts;
  size_t size = 0;
  for (auto entry = table.lower_bound(begin); entry != table.end() && entry->first < end; ++entry) {
    const Fact fact{entry->first, entry->second.version, entry->second.value->GetResidentBytes()};
    size += BoundEncodedSize(fact);
    if (!facts.empty() && size > capacity) {
      end = fact.id;
    } else {
      facts.push_back(fact);
    }
  }
  return facts;
}

}  // namespace

size_t BoundEncodedSize(const Fact& fact) {
  constexpr size_t kMaxFactHeaderBytes = 36;
  return fact.value.size() + kMaxFactHeaderBytes;
}

size_t GetFactCapacity(const Transmitter& transmitter, HostId peer) {
  constexpr size_t kMaxFactFrameBytes = 1190;
  constexpr size_t kFrameHeaderBytes = 53;
  return std::min(transmitter.GetMaxPlaintextSize(peer), kMaxFactFrameBytes) - kFrameHeaderBytes;
}

Witness::Replica::Replica(Witness& witness, HostId replica_owner)
    : owner(replica_owner),
      table(witness.services_, witness.log_, owner),
      coordinator(owner),
      contact_time(witness.services_.now),
      ack_timer(witness.services_.timers,
                [this, &witness] {
                  witness.transmitter_.Post(
                      coordinator, WitnessAckFrame{owner, session.id, WriteResult::kDurable,
                                                   session.durable_count, witness.services_.now});
                }),
      takeover_timer(witness.services_.timers,
                     [this, &witness] { witness.HandleTakeoverTimeout(*this); }),
      resignation_timer(witness.services_.timers,
                        [this, &witness] { witness.HandleResignation(*this); }),
      discard_timer(witness.services_.timers, [this, &witness] { witness.DiscardSlice(*this); }),
      removal_timer(witness.services_.timers,
                    [this, &witness] { witness.HandleRemovalTimeout(*this); }) {}

Witness::Replica& Witness::GetReplica(HostId owner) {
  return replicas_.try_emplace(owner, *this, owner).first->second;
}

const FactTable* Witness::FindTable(HostId owner) const {
  const auto replica = replicas_.find(owner);
  return replica == replicas_.end() || HasBackup(replica->second) ? nullptr
                                                                  : &replica->second.table;
}

WitnessGroup* Witness::FindDeputyGroup(HostId owner) {
  const auto found = replicas_.find(owner);
  if (found == replicas_.end() || !found->second.deputy) return nullptr;
  return &found->second.deputy->GetWitnessGroup();
}

const FactTable* Witness::FindAbsentOwnerTable(HostId owner) const {
  const auto replica = replicas_.find(owner);
  if (services_.options.membership->Contains(owner) || replica == replicas_.end() ||
      !replica->second.deputy || !replica->second.deputy->HasCompleteTable() ||
      replica->second.deputy->GetWitnessGroup().CountLaggingWitnesses() > 0) {
    return nullptr;
  }
  return &replica->second.table;
}

bool Witness::HasOwnerLeftWithoutFlows(HostId owner) const {
  const auto found = replicas_.find(owner);
  if (found == replicas_.end()) return false;
  const Replica& replica = found->second;
  if (replica.session.id == 0) return replica.was_discarded_without_flows;
  return replica.coordinator != owner && replica.session.has_durable_watermark &&
         HasLeftWithoutFlows(*services_.options.membership, owner, replica.table);
}

Duration Witness::ConvertTicks(int tick_count) const {
  return tick_count * GetWitnessTickInterval(services_.options);
}

Duration Witness::GetIdleDelay(const Replica& replica) const {
  return ConvertTicks(
      NeedsHeartbeats(replica.table, replica.table.GetWitnesses()) ? 0 : WitnessTicks::kIdleDelay);
}

// A new host with the id of a removed owner depends on the watermark, and on a quorum of the set.
bool Witness::IsNeeded(const Replica& replica) const {
  const FactTable& table = replica.table;
  return !table.GetFacts().empty() || table.GetWatermark() != FactVersion{} ||
         IsWitness(table.GetWitnesses(), services_.options.host);
}

bool Witness::HasUnnamedReplica(const Replica& replica) const {
  const WitnessSet& set = replica.table.GetWitnesses();
  const HostId host = services_.options.host;
  const auto is_named_witness = [&](const Voters& voters) {
    return ContainsHost(voters.witnesses, host) &&
           IsNamedVoter(set, voters, host, {.directory_id = replica.table.GetDirectoryId()});
  };
  return HasBackup(replica) || (IsWitness(set, host) && !HoldsForEitherSide(set, is_named_witness));
}

bool Witness::HasStalledDeputy(const Replica& replica) const {
  return replica.deputy && services_.now - ConvertTicks(WitnessTicks::kStall) >
                               replica.deputy->GetWitnessGroup().GetStallTime();
}

// The other voters have left the cluster too, or a directory has been replaced.
bool Witness::IsAbandoned(const Replica& replica) const {
  return (HasStalledDeputy(replica) || HasUnnamedReplica(replica)) &&
         HasLeftWithoutFlows(*services_.options.membership, replica.owner, replica.table);
}

WitnessStateFrame Witness::DescribeReplica(const Replica* replica, HostId peer,
                                           const WitnessOpenFrame& request) const {
  WitnessStateFrame frame{.owner = request.owner,
                          .request_id = request.request_id,
                          .has_store = true,
                          .is_draining = is_draining_,
                          .clock = {services_.options.clock_id, services_.now}};
  frame.may_erase_facts = MayEraseFacts(request.owner);
  frame.is_leaving = is_leaving_;
  frame.directory_id = services_.options.directory_id;
  if (replica == nullptr) return frame;
  frame.directory_id = replica->table.GetDirectoryId();
  frame.has_other_coordinator = replica->coordinator != peer &&
                                services_.options.membership->Contains(replica->coordinator) &&
                                services_.now < replica->contact_time +
                                                    ConvertTicks(WitnessTicks::kCoordinator) +
                                                    GetIdleDelay(*replica);
  frame.ballot = replica->table.GetBallot();
  frame.witnesses = replica->table.GetWitnesses();
  frame.watermark = replica->table.GetWatermark();
  if (const FactVersion version = replica->table.GetSyncedVersion(); version != frame.watermark)
    frame.synced_version = version;
  if (const uint64_t epoch = replica->table.GetFactEpoch(); epoch > frame.watermark.epoch)
    frame.fact_epoch = epoch;
  frame.has_had_facts = NeedsHeartbeats(replica->table, frame.witnesses);
  if (replica->session.request_id == request.request_id) frame.session = replica->session.id;
  return frame;
}

bool Witness::IsOtherHistory(const Replica& replica, const WitnessOpenFrame& request) {
  const uint64_t epoch =
      std::max(replica.table.GetBallot().epoch, replica.table.GetWitnesses().version.epoch);
  return epoch != 0 && GetHistoryId(epoch) != GetHistoryId(request.ballot.epoch);
}

bool Witness::MayVote(const Replica& replica, const WitnessOpenFrame& request) const {
  const FactTable& table = replica.table;
  if (!IsOtherHistory(replica, request))
    return request.ballot.epoch > table.GetBallot().epoch || request.ballot == table.GetBallot();
  const WitnessSet& set = table.GetWitnesses();
  if (IsFirstRecoveredSet(request.witnesses) && HasUnknownRegistrars(set, request.witnesses))
    return false;
  return !set.Exists() || Supersedes(request.witnesses, set.GetHistory()) ||
         (HasBackup(replica) && OverridesBackups(request.witnesses) &&
          !Supersedes(set, request.witnesses.GetHistory()));
}

void Witness::HandleFrame(HostId peer, const WitnessOpenFrame& frame) {
  const HostId host = services_.options.host;
  if (frame.owner == host || frame.owner == kUnknownHost) return;
  const auto found = replicas_.find(frame.owner);
  const Replica* known = found == replicas_.end() ? nullptr : &found->second;
  if (frame.ballot.epoch == 0 || (known != nullptr && !MayVote(*known, frame)))
    return transmitter_.Post(peer, DescribeReplica(known, peer, frame));
  // The coordinator repeats the frame, and in the end replaces a host that cannot write.
  if (log_.GetStore().GetWriteError()) {
    if (known != nullptr) NoteUnstoredSet(found->second, peer, frame);
    return;
  }
  Replica& replica = GetReplica(frame.owner);
  if (peer != host) replica.deputy.reset();
  if (IsOtherHistory(replica, frame)) LeaveHistory(replica, frame.witnesses);
  replica.table.StoreVote(frame.ballot, frame.witnesses);
  RecordContact(replica, peer);
  replica.is_replaced = false;
  replica.was_discarded_without_flows |=
      !frame.needs_session && HasOwnerLeftWithoutFlows(frame.owner);
  replica.is_irreplaceable = frame.is_irreplaceable;
  // StartDiscard can have ended the session of a request whose response was lost.
  if (frame.request_id != replica.session.request_id ||
      (frame.needs_session && replica.session.id == 0)) {
    replica.session = {frame.needs_session ? services_.random() | 1 : 0, frame.request_id};
    replica.ack_timer.Stop();
    replica.discard_timer.Stop();
  }
  if (!frame.needs_session && !IsWitness(replica.table.GetWitnesses(), host)) StartDiscard(replica);
  log_.WaitUntilDurable(
      0s, [this, &replica, peer, state = DescribeReplica(&replica, peer, frame)]() mutable {
        state.clock.time = services_.now;
        if (replica.session.request_id == state.request_id) transmitter_.Post(peer, state);
      });
}

void Witness::NoteUnstoredSet(Replica& replica, HostId peer, const WitnessOpenFrame& frame) {
  if (IsOtherHistory(replica, frame) ||
      frame.witnesses.version < replica.table.GetWitnesses().version)
    return;
  replica.is_replaced = !IsWitness(frame.witnesses, services_.options.host);
  replica.is_irreplaceable = frame.is_irreplaceable;
  // No WitnessStateFrame tells the coordinator of the drain.
  if (is_draining_ && !replica.is_replaced &&
      services_.now >= replica.drain_notice_time + ConvertTicks(1)) {
    replica.drain_notice_time = services_.now;
    transmitter_.Post(peer, WitnessNoticeFrame{replica.owner, is_draining_, is_leaving_});
  }
}

Witness::Replica* Witness::FindSession(HostId peer, HostId owner, uint64_t session) {
  const auto found = replicas_.find(owner);
  if (found != replicas_.end() && session != 0 && found->second.session.id == session) {
    // A deputy that is still searching would not learn that the coordinator has returned.
    if (peer != services_.options.host && services_.options.membership->Contains(peer))
      found->second.deputy.reset();
    RecordContact(found->second, peer);
    return &found->second;
  }
  transmitter_.Post(peer, WitnessAckFrame{owner, session, WriteResult::kNoSession});
  return nullptr;
}

void Witness::HandleFrame(HostId peer, const WitnessWriteFrame& frame) {
  Replica* replica = FindSession(peer, frame.owner, frame.session);
  if (replica == nullptr || log_.GetStore().GetWriteError()) return;
  Session& session = replica->session;
  replica->table.AdvanceSyncedVersion(frame.synced_version.value_or(frame.watermark));
  if (frame.first_index > session.applied_count) {
    if (std::exchange(session.reported_gap, session.applied_count) == session.applied_count) return;
    return transmitter_.Post(peer, WitnessAckFrame{frame.owner, session.id, WriteResult::kGap,
                                                   session.applied_count, services_.now});
  }
  for (; session.applied_count < frame.first_index + frame.changes.size();
       ++session.applied_count) {
    const Fact& fact = frame.changes[session.applied_count - frame.first_index];
    replica->table.ApplyChange(fact.id, fact.version,
                               fact.value.empty() ? nullptr : MemoryPayload::Copy(fact.value));
  }
  // The value from the disk can be the watermark of release 0.7.0, which the owner may not have.
  if (peer == frame.owner && frame.synced_version && session.watermark == FactVersion{} &&
      frame.watermark != FactVersion{}) {
    replica->table.SetSyncedVersion(*frame.synced_version);
  }
  // See FactLog::CommitSyncedVersion. A deputy records the watermark as the erased_version.
  if (std::ranges::count(frame.changes, kEndFactId, &Fact::id) > 0) {
    replica->table.StoreWatermark(replica->owner_watermark);
    replica->table.StoreSyncedVersion();
  }
  replica->table.AdvanceWatermark(frame.watermark);
  session.watermark = std::max(session.watermark, frame.watermark);
  log_.WaitUntilDurable(frame.sync_delay, [this, replica, written = session] {
    AcknowledgeWrite(*replica, written);
  });
}

// The coordinator takes an acknowledged replica for complete, so the first watermark of a session
// must be durable too.
void Witness::AcknowledgeWrite(Replica& replica, const Session& written) {
  Session& session = replica.session;
  if (session.id != written.id) return;
  if (written.watermark != FactVersion{} && !session.has_durable_watermark) {
    replica.table.StoreWatermark(written.watermark);
    return log_.WaitUntilDurable(0s, [this, &replica, written] {
      if (replica.session.id == written.id &&
          !std::exchange(replica.session.has_durable_watermark, true)) {
        observer_.InvalidateOwner(replica.owner);
        UpdateRemoval(replica);
      }
      AcknowledgeWrite(replica, written);
    });
  }
  if (replica.coordinator == replica.owner && written.watermark != FactVersion{})
    replica.owner_watermark = written.watermark;
  session.durable_count = std::max(session.durable_count, written.applied_count);
  replica.ack_timer.Set(services_.now);
}

void Witness::HandleFrame(HostId peer, const WitnessScanFrame& frame) {
  const Replica* replica = FindSession(peer, frame.owner, frame.session);
  if (replica == nullptr) return;
  WitnessPageFrame page{frame.owner, frame.session, frame.begin, frame.end};
  if (replica->table.ComputeDigest(frame.begin, frame.end) != frame.digest) {
    page.facts = ReadPage(replica->table.GetFacts(), GetFactCapacity(transmitter_, peer),
                          page.begin, page.end);
  }
  transmitter_.Post(peer, page);
}

void Witness::RecordContact(Replica& replica, HostId coordinator) {
  replica.coordinator = coordinator;
  replica.coordinator_boot_id = peers_.GetBootId(coordinator);
  replica.contact_time = services_.now;
  replica.notice_count = 0;
  replica.takeover_timer.Set(services_.now + ConvertTicks(WitnessTicks::kTakeover) +
                             GetIdleDelay(replica));
  // The notice of SetDraining can be lost, so it is repeated until the coordinator has acted on it.
  if (is_draining_ && IsNeeded(replica) &&
      services_.now >= replica.drain_notice_time + ConvertTicks(1)) {
    SendDrainNotice(replica);
  }
}

void Witness::SendDrainNotice(Replica& replica) {
  replica.drain_notice_time = services_.now;
  transmitter_.Post(replica.coordinator, WitnessNoticeFrame{replica.owner});
}

// The voters may have changed. Even a replica without facts has a watermark.
void Witness::RequestReview(Replica& replica) {
  if (IsNeeded(replica)) replica.takeover_timer.SetIfEarlier(services_.now + ConvertTicks(1));
}

// A coordinator sends heartbeats, and responds to a notice.
void Witness::HandleTakeoverTimeout(Replica& replica) {
  if (!IsNeeded(replica)) return;
  replica.takeover_timer.Set(services_.now + ConvertTicks(1));
  transmitter_.Post(replica.owner, WitnessNoticeFrame{replica.owner});
  if (replica.coordinator != replica.owner)
    transmitter_.Post(replica.coordinator, WitnessNoticeFrame{replica.owner});
  const std::vector<HostId>& witnesses = replica.table.GetWitnesses().current.witnesses;
  const auto index = std::ranges::find(witnesses, services_.options.host) - witnesses.begin();
  const int min_notice_count =
      services_.options.membership->Contains(replica.coordinator) ? kNoticesBeforeTakeover : 0;
  if (replica.deputy || ++replica.notice_count <= min_notice_count + index) return;
  if (log_.GetStore().GetWriteError()) return;
  replica.deputy =
      std::make_unique<Deputy>(services_, transmitter_, peers_, log_, replica.owner, replica.table,
                               [this, &replica] { replica.resignation_timer.Set(services_.now); });
}

// A deputy may have found a newer set, in which other hosts or another directory of this host have
// replaced this one.
void Witness::HandleResignation(Replica& replica) {
  const std::unique_ptr<Deputy> deputy = std::move(replica.deputy);
  if (!deputy) return;
  replica.notice_count = 0;
  const WitnessSet& set = deputy->GetWitnessGroup().GetWitnessSet();
  const HistoryId history = replica.table.GetWitnesses().GetHistory();
  if (services_.now < replica.contact_time + ConvertTicks(WitnessTicks::kCoordinator)) return;
  if (set.GetHistory() != history) return LeaveHistory(replica, set);
  const HostId host = services_.options.host;
  if (IsWitness(set, host) && !IsBackup(set, host, replica.table.GetDirectoryId())) return;
  replica.table.StoreVote(replica.table.GetBallot(), set);
  if (!IsWitness(set, host)) StartDiscard(replica);
}

bool Witness::MayEraseFacts(HostId owner) const {
  const auto expiry = removal_expiries_.find(owner);
  return expiry != removal_expiries_.end() && services_.now >= expiry->second &&
         !observer_.IsAwaited(owner);
}

void Witness::UpdateRemoval(Replica& replica) {
  observer_.UpdateOwner(replica.owner, replica.table);
  const auto expiry = removal_expiries_.find(replica.owner);
  if (expiry == removal_expiries_.end()) return replica.removal_timer.Stop();
  replica.removal_timer.Set(std::max(services_.now, expiry->second));
}

// The notice makes the deputy request this host's state, which has may_erase_facts.
void Witness::HandleRemovalTimeout(Replica& replica) {
  if (MayEraseFacts(replica.owner))
    transmitter_.Post(replica.coordinator, WitnessNoticeFrame{replica.owner});
  if (!replica.table.GetFacts().empty())
    replica.removal_timer.Set(services_.now + ConvertTicks(WitnessTicks::kHeartbeat));
}

void Witness::LeaveHistory(Replica& replica, const WitnessSet& witnesses) {
  replica.session = {};
  replica.owner_watermark = {};
  replica.table.DiscardFacts();
  replica.table.ReplaceHistory(witnesses);
}

void Witness::StartDiscard(Replica& replica) {
  replica.deputy.reset();
  replica.session.id = 0;
  replica.owner_watermark = {};
  replica.table.ResetWatermark();
  log_.WaitUntilDurable(0s, [this, &replica] {
    if (replica.session.id == 0 && replica.table.GetWatermark() == FactVersion{})
      DiscardSlice(replica);
  });
}

void Witness::DiscardSlice(Replica& replica) {
  replica.table.EraseSlice();
  if (!replica.table.GetFacts().empty()) replica.discard_timer.Set(services_.now + kSliceInterval);
}

void Witness::HandleIncarnation(HostId peer, bool has_restarted) {
  for (auto& [owner, replica] : replicas_) {
    if (replica.deputy) {
      replica.deputy->GetWitnessGroup().HandleIncarnation(peer, has_restarted);
    } else if (has_restarted && IsVoter(replica.table.GetWitnesses(), peer)) {
      RequestReview(replica);
    }
    // The owner's search may not have come this far yet.
    if (owner == peer && IsNeeded(replica)) transmitter_.Post(peer, WitnessNoticeFrame{owner});
  }
}

void Witness::HandleMembership() {
  const Membership& membership = *services_.options.membership;
  // The cluster file may be wrong, so the facts of a removed owner are not freed at once.
  std::erase_if(removal_expiries_,
                [&](const auto& entry) { return !membership.IsRemoved(entry.first); });
  for (const HostId host : membership.removed_hosts)
    removal_expiries_.try_emplace(host, services_.now + services_.options.copy_retention);
  for (auto& [owner, replica] : replicas_) {
    replica.table.DiscardUnreadableFacts();
    if (!is_started_) ConvertMissingWatermark(replica);
    UpdateRemoval(replica);
    replica.was_discarded_without_flows &= !membership.Contains(owner);
    replica.deputy ? replica.deputy->GetWitnessGroup().HandleMembership() : RequestReview(replica);
  }
  is_started_ = true;
}

// Release 0.5.0 saved a new witness's watermark only seconds later, and counted the witness without
// one. This watermark keeps that vote, and shows no erasure.
void Witness::ConvertMissingWatermark(Replica& replica) {
  constexpr uint32_t kLastFormatWithLateWatermarks = 4;
  FactTable& table = replica.table;
  const WitnessSet& set = table.GetWitnesses();
  if (log_.GetStore().GetLogOrigin().active_format_version > kLastFormatWithLateWatermarks ||
      set.erased_version == FactVersion{} || table.IsDirectoryIdRenewed() ||
      !ContainsHost(set.current.witnesses, services_.options.host)) {
    return;
  }
  table.AdvanceWatermark(kVersionBeforeFirstFact);
  table.StoreWatermark(kVersionBeforeFirstFact);
  log_.GetStore().RequestSync();
}

void Witness::SetDraining(bool is_draining, std::function<bool()> is_last_step) {
  if (std::exchange(is_draining_, is_draining) == is_draining) return;
  is_last_drain_step_ = std::move(is_last_step);
  is_leaving_ = false;
  is_draining ? drain_timer_.Set(services_.now) : drain_timer_.Stop();
  for (auto& [owner, replica] : replicas_) replica.is_irreplaceable = false;
  AnnounceDrain();
}

void Witness::AdvanceDrain() {
  is_leaving_ = is_last_drain_step_();
  is_leaving_ ? AnnounceDrain() : drain_timer_.Set(services_.now + kDrainPollInterval);
}

void Witness::AnnounceDrain() {
  for (auto& [owner, replica] : replicas_) {
    SendDrainNotice(replica);
    RequestReview(replica);
  }
}

std::optional<Error> Witness::GetDrainError() const {
  if (!is_draining_) return std::nullopt;
  const HostId host = services_.options.host;
  for (const auto& [owner, replica] : replicas_) {
    if (replica.is_irreplaceable) {
      return MakeError(ErrorCode::kConflict,
                       "host {} is the last witness of host {}; add a host with a data directory, "
                       "or set allow_single_copy = true",
                       host, owner)
          .value();
    }
    if (!HasStalledDeputy(replica) || replica.is_replaced || IsAbandoned(replica)) continue;
    const std::vector<HostId> hosts = replica.deputy->GetWitnessGroup().Diagnose().missing_hosts;
    if (hosts.empty()) continue;
    return MakeError(ErrorCode::kConflict,
                     "host {0} is a witness of the silent host {1}, whose voters have no quorum to "
                     "replace it without hosts {2}; start host {1} or those hosts",
                     host, owner, fmt::join(hosts, ", "))
        .value();
  }
  return std::nullopt;
}

void Witness::ConfirmCoordinators() {
  for (auto& [owner, replica] : replicas_) {
    if (!ExpectsHeartbeats(replica)) continue;
    peers_.RequestConfirmation(replica.coordinator);
    if (replica.deputy) replica.deputy->GetWitnessGroup().ConfirmWitnesses();
  }
}

void Witness::AddGauges(NodeMetrics& metrics) const {
  for (const auto& [owner, replica] : replicas_) {
    metrics.witness_facts += replica.table.GetFacts().size();
    if (!IsNeeded(replica) || replica.is_replaced || IsAbandoned(replica)) {
      metrics.witnessed_hosts += observer_.IsAwaited(owner);
      continue;
    }
    ++metrics.witnessed_hosts;
    // A backup has no vote, and the witnesses that have one report on an omitted owner's set.
    if (HasUnnamedReplica(replica) && !services_.options.membership->Contains(owner)) continue;
    if (replica.deputy && replica.coordinator == services_.options.host) {
      metrics.lagging_witnesses += replica.deputy->GetWitnessGroup().CountLaggingWitnesses();
    } else {
      // Nobody knows the state of the other replicas.
      metrics.lagging_witnesses +=
          ExpectsHeartbeats(replica) &&
          (!(replica.coordinator == owner ? peers_.IsConfirmedRunning(owner)
                                          : peers_.IsConfirmed(replica.coordinator)) ||
           replica.coordinator_boot_id != peers_.GetBootId(replica.coordinator) ||
           services_.now > replica.contact_time + ConvertTicks(WitnessTicks::kCoordinator));
    }
  }
}

}  // namespace coflow
