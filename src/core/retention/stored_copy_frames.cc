// How StoredCoflows handles the frames about second copies, as a holder and as their receiver.
#include "base/error.h"
#include "core/retention/stored_coflows.h"

namespace coflow {

void StoredCoflows::HandleFrame(HostId peer, const LegacyCopiesFrame& frame) {
  if (frame.is_ack) return legacy_reporter_.HandleAck(peer, frame);
  owner_check_.HandleReport(peer, frame);
  legacy_collector_.HandleReport(peer, frame);
}

void StoredCoflows::HandleFrame(HostId peer, const CopyOfferFrame& frame) {
  const CoflowKey key = ComputeKey(frame.spec);
  orphans_.NoteOffer(peer, frame.receiver);
  // A refusal would end the mirror of the source's other copies too, so only a drain gets one.
  if (orphans_.IsPruned({key, frame.receiver})) {
    const CopyResult result = frame.is_handover ? CopyResult::kRefused : CopyResult::kStored;
    return transmitter_.Post(peer, CopyResultFrame{key, frame.attempt, result, frame.receiver});
  }
  if (peer != frame.receiver && frame.receiver_state &&
      unused_copy_collector_.HasErased(key, frame.receiver)) {
    return transmitter_.Post(
        peer, CopyResultFrame{key, frame.attempt, CopyResult::kStored, frame.receiver});
  }
  legacy_reporter_.HandleOffer(peer, key, frame);
  const CopyId id = MakeCopyId(key, frame.receiver, frame.attempt);
  surplus_collector_.HandleOffer(id);
  if (peer == frame.receiver) copies_.ConfirmCopies(key, peer);
  if (peer == frame.receiver && frame.is_handover) mirror_.RepeatPass(peer);
  DrainState drain_state = DrainState::kNone;
  if (receiver_.GetLimits().IsDraining()) {
    // The gauges are costly, and an offer with an alternative is refused in either state.
    drain_state = !frame.has_alternative && CountDrainWork(GetGauges()) == 0 ? DrainState::kFinished
                                                                             : DrainState::kRunning;
  }
  copy_receiver_.HandleOffer(peer, key, frame, sender_.FinishCopy(id), drain_state);
}

void StoredCoflows::HandleFrame(HostId peer, const CopyRequestFrame& frame) {
  const CoflowKey key = ComputeKey(frame.spec);
  const CopyId id = MakeCopyId(key, peer, frame.attempt);
  copies_.ConfirmCopies(key, peer);
  if (sender_.HandleCopyRequest(id)) return;
  const std::optional<Integrity> integrity = copies_.FindIntegrity(id);
  if (integrity == Integrity::kIntact) {
    copy_sender_.StartCopy(peer, key, {frame.spec, peer, frame.attempt}, copies_.FindPayload(id),
                           IfUnreachable::kWait);
  } else if (integrity != Integrity::kSuspect) {
    transmitter_.Post(peer, CopyResultFrame{key, frame.attempt, CopyResult::kAbsent});
  }
}

void StoredCoflows::HandleFrame(HostId peer, const CopyResultFrame& frame) {
  if (frame.result == CopyResult::kAbsent) return repairer_.HandleResult(peer, frame);
  // A holder that runs without its store may have left a copy on another host.
  if (frame.result == CopyResult::kRefused && search_.HasAbsentFlows()) search_.Start();
  if (frame.result == CopyResult::kStored && frame.IsForReceiver(services_.options.host))
    receiver_.ConfirmCopy(peer, frame.key, frame.attempt);
  // A receiver takes only the flows of its manifests.
  if (frame.result == CopyResult::kStored && frame.IsForReceiver(peer) &&
      copy_sender_.IsTransferring(peer, frame.key, frame.attempt.flow_id)) {
    copies_.ConfirmCopies(frame.key, peer);
  }
  copy_sender_.HandleResult(peer, frame);
}

void StoredCoflows::HandleFrame(HostId peer, const CopyLossFrame& frame) {
  if (frame.is_ack) return loss_reporter_.HandleAck(peer, frame);
  receiver_.RevokeCopies(peer);
  repairer_.CheckHolder(peer);
  mirror_.CheckPartner(peer);
  transmitter_.Post(peer, CopyLossFrame{frame.loss_count, /*is_ack=*/true});
}

void StoredCoflows::HandleCopyResult(HostId destination, HostId receiver,
                                     const CopyResultFrame& frame) {
  if (frame.result == CopyResult::kCorrupt) {
    // The destination may be at fault, so only this host's own check counts.
    const CopyId id = MakeCopyId(frame.key, receiver, frame.attempt);
    if (copies_.FindIntegrity(id) == Integrity::kIntact)
      copies_.SetIntegrity(id, Integrity::kSuspect);
    scrubber_.AddSuspect(id);
  }
  if (const FlowId flow_id = frame.attempt.flow_id; frame.result == CopyResult::kRefused &&
                                                    receiver == services_.options.host &&
                                                    repairer_.RecordRefusal(destination, frame)) {
    const Error cause =
        MakeError(ErrorCode::kResourceExhausted,
                  "no host takes the second copy of flow {} ({} bytes); on host {} it "
                  "would exceed storage_quota_bytes, max_flow_count or user_quota_share; "
                  "`coflow orphans prune` frees the orphans there, if it has any",
                  flow_id, frame.attempt.size, destination)
            .value();
    receiver_.RefuseCoflow(frame.key, cause);
    sender_.FailFlow(MakeCopyId(frame.key, receiver, frame.attempt), cause);
  }
  if (receiver == services_.options.host) return repairer_.HandleResult(destination, frame);
  destination == receiver ? returner_.HandleResult(receiver, frame)
                          : mirror_.HandleResult(destination, receiver, frame);
}

void StoredCoflows::HandleDamage(const CopyId& id) {
  if (id.receiver == services_.options.host) return;
  services_.environment.LogWarning(
      fmt::format("the copy of flow {} for host {} is missing or damaged; requesting a new one",
                  id.flow_id, id.receiver));
  ++services_.metrics.copies_damaged;
  copies_.LogSuspect(id);
  loss_reporter_.ReportLoss(id.receiver);
  for (const HostId partner : copies_.GetPartners(id)) loss_reporter_.ReportLoss(partner);
}

void StoredCoflows::HandleVerdict(const CopyId& id, Integrity integrity) {
  if (id.receiver == services_.options.host)
    return repairer_.HandleVerdict(id.key, id.flow_id, integrity);
  copies_.SetIntegrity(id, integrity);
  if (integrity != Integrity::kIntact) return;
  copies_.LogIntact(id);
  returner_.RepeatSearch(id.receiver);
}

bool StoredCoflows::NeedsMirror() const {
  // A replaced daemon never fetches the flows of its replacement.
  if (facts_.GetWitnessGroup().GetState() == CoordinatorState::kResigned) return true;
  // Only the manifests show which flows an old disk, an interrupted fetch or damage has left out.
  if (!inventory_.IsRecovered()) return services_.now >= start_time_ + GetRepairDelay(services_);
  return (search_.HasAbsentFlows() || copy_receiver_.GetUnsyncedFlowCount() > 0) &&
         log_.GetStore().GetWriteError();
}

bool StoredCoflows::AreCopiesObsolete(CoflowKey key) const {
  const Holding* holding = inventory_.FindHolding(key);
  // If the witnesses respond but do not sync the release, they may need the space of the copies.
  if (holding != nullptr && holding->is_release_pending &&
      services_.now < holding->release_time + 2 * services_.options.outcome_timeout)
    return false;
  return holding != nullptr ? holding->state >= HoldingState::kExpiring
                            : inventory_.IsKnown(key) && !receiver_.HasCoflow(key);
}

bool StoredCoflows::IsCopyUnused(CoflowKey key, const Attempt& attempt) const {
  if (AreCopiesObsolete(key)) return !inventory_.IsReleasePending(key);
  if (!inventory_.IsKnown(key)) return false;
  const Holding* holding = inventory_.FindHolding(key);
  if (holding == nullptr) return true;
  const ManifestFlow* flow = holding->manifest->FindFlow(attempt.flow_id);
  return !holding->HasOutcome() &&
         (flow == nullptr || flow->attempt != attempt || flow->state == FlowState::kReleased);
}

void StoredCoflows::HandleFrame(HostId peer, const CopyHandoverFrame& frame) {
  if (frame.is_surplus_query) {
    if (frame.is_ack) return surplus_collector_.HandleResponse(peer, frame);
    if (!NeedsMirror()) repairer_.HandleSurplusQuery(peer, frame);
    return;
  }
  if (frame.is_ack) return handover_.HandleAck(peer, frame);
  // The response to a heartbeat makes the copy an orphan too.
  const Holding* holding = inventory_.FindHolding(frame.key);
  if (holding != nullptr && holding->MayHaveLostManifest()) return;
  if (!IsCopyUnused(frame.key, frame.attempt)) return repairer_.HandOverCopy(peer, frame);
  const auto acknowledge = [this, peer, frame] {
    if (!IsCopyUnused(frame.key, frame.attempt)) return;
    receiver_.RevokeCopy(peer, frame.key, frame.attempt.flow_id);
    // A holding is open only while the lead is undecided, so none of its flows is acknowledged.
    const Holding* current = inventory_.FindHolding(frame.key);
    const bool has_evidence =
        current != nullptr && (current->state == HoldingState::kOpen || current->IsReleasedByJob());
    transmitter_.Post(peer, CopyHandoverFrame{frame.key, frame.attempt, frame.time, /*is_ack=*/true,
                                              has_evidence});
  };
  facts_.ConfirmCurrent(acknowledge);
}

void StoredCoflows::HandleFrame(HostId peer, const SurplusNoticeFrame& frame) {
  if (frame.is_ack) return repairer_.HandleSurplusAck(peer, frame);
  surplus_collector_.RequestPass(peer);
  transmitter_.Post(peer, SurplusNoticeFrame{frame.notice_count, /*is_ack=*/true});
}

std::vector<KeyedOutcome> StoredCoflows::ListOutcomes(const HeldCopiesFrame& frame) const {
  constexpr size_t kMaxOutcomeCount = 32;  // They fit the smallest path MTU.
  std::vector<KeyedOutcome> outcomes;
  uint64_t mask = frame.unknown_outcome_mask;
  for (size_t index = 0; index < frame.keys.size() && outcomes.size() < kMaxOutcomeCount;
       ++index, mask >>= 1) {
    const Holding* holding = (mask & 1) != 0 ? inventory_.FindHolding(frame.keys[index]) : nullptr;
    if (holding == nullptr || !holding->outcome.IsFinal(holding->spec)) continue;
    outcomes.push_back({holding->key, holding->outcome.GetStatuses()});
    outcomes.back().outcome.moved_receivers.clear();
  }
  return outcomes;
}

void StoredCoflows::SendVerdicts(HostId holder, const HeldCopiesFrame& heartbeat,
                                 ObsoleteCopiesFrame response) {
  const IncarnationLog& incarnations = inventory_.GetIncarnations();
  ErasureEvidence& evidence = response.evidence;
  evidence.continuity_id = incarnations.GetContinuityId();
  evidence.log_sequence = incarnations.GetSyncedSequence();
  evidence.is_rolled_back = !std::ranges::all_of(
      heartbeat.evidence.positions,
      [&](const LogPosition& position) { return incarnations.IncludesPosition(position); });
  uint64_t key_bit = 1;
  for (const CoflowKey key : response.keys) {
    if (const Holding* holding = inventory_.FindHolding(key)) {
      if (holding->is_release_pending) response.pending_release_mask |= key_bit;
      if (holding->IsReleasedByJob()) evidence.release_mask |= key_bit;
      if (holding->MayHaveLostManifest()) evidence.orphan_mask |= key_bit;
    }
    key_bit <<= 1;
  }
  transmitter_.Post(holder, response);
}

void StoredCoflows::HandleFrame(HostId peer, const HeldCopiesFrame& frame) {
  last_heartbeats_[peer] = frame;
  repairer_.SendSurplusNotice(peer);
  AnswerHeartbeatsIfDrained();
  ObsoleteCopiesFrame response{{frame.time}};
  std::ranges::copy_if(frame.keys, std::back_inserter(response.keys),
                       [&](CoflowKey key) { return AreCopiesObsolete(key); });
  response.needs_mirror = NeedsMirror();
  ObsoleteCopiesFrame first_response{
      {.time = frame.time, .needs_mirror = response.needs_mirror, .outcomes = ListOutcomes(frame)}};
  // A receiver that cannot commit must still get its copies mirrored.
  if (response.needs_mirror || frame.needs_mirror || !first_response.outcomes.empty() ||
      !frame.evidence.positions.empty()) {
    SendVerdicts(peer, frame, std::move(first_response));
  }
  if (response.keys.empty()) return;
  facts_.ConfirmCurrent([this, peer, frame, response]() mutable {
    std::erase_if(response.keys, [&](CoflowKey key) { return !AreCopiesObsolete(key); });
    if (!response.keys.empty()) SendVerdicts(peer, frame, response);
  });
}

void StoredCoflows::HandleFrame(HostId peer, const CopyTombstonesFrame& frame) {
  if (frame.is_ack) return copies_.GetTombstones().HandleAck(peer, frame);
  if (frame.receiver) return copies_.GetTombstones().HandleHandover(peer, frame);
  CopyTombstonesFrame ack{.is_ack = true};
  for (const CoflowKey key : frame.keys) {
    if (release_adopter_.AdoptTombstone(key)) ack.keys.push_back(key);
  }
  if (!ack.keys.empty()) facts_.ConfirmCurrent([this, peer, ack] { transmitter_.Post(peer, ack); });
}

// Only a response to a heartbeat frees a mirrored copy, and this host may be gone before the next.
void StoredCoflows::AnswerHeartbeatsIfDrained() {
  if (!receiver_.GetLimits().IsDraining() || inventory_.GetUnreleasedCount() > 0 ||
      pending_response_count_ >= kSliceSize) {
    return;
  }
  for (auto& [holder, frame] : std::exchange(last_heartbeats_, {})) {
    ++pending_response_count_;
    facts_.WaitUntilReplicated(0s, [this, peer = holder, heartbeat = std::move(frame)] {
      --pending_response_count_;
      ObsoleteCopiesFrame response{{heartbeat.time}};
      std::ranges::copy_if(heartbeat.keys, std::back_inserter(response.keys), [&](CoflowKey key) {
        const Holding* holding = inventory_.FindHolding(key);
        return holding != nullptr && holding->state == HoldingState::kReleased &&
               !holding->MayHaveSucceededElsewhere();
      });
      if (!response.keys.empty()) SendVerdicts(peer, heartbeat, std::move(response));
    });
  }
}

}  // namespace coflow
