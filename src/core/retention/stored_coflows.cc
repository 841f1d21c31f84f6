#include "core/retention/stored_coflows.h"

#include "base/error.h"
#include "base/overloaded.h"

namespace coflow {

StoredCoflows::StoredCoflows(Ports& ports, Store& store)
    : services_(ports.GetServices()),
      queries_(ports.GetQueryMonitor()),
      transmitter_(ports.GetTransmitter()),
      peers_(ports.GetPeers()),
      log_(services_, store),
      witness_(services_, transmitter_, peers_, log_, successes_),
      facts_(
          services_, transmitter_, peers_, log_,
          {.on_merged = [this](bool is_first) { migration_.WriteFacts(is_first); },
           .on_caught_up = [this] { HandleCaughtUp(); },
           .has_no_flows =
               [this] { return inventory_.IsRecovered() && inventory_.GetUnreleasedCount() == 0; },
           .on_clock_change = [this] { lead_.HandleClockChange(); },
           .on_unmerged_fact = [this](const FactChange& fact) { release_adopter_.AddFact(fact); },
           .on_first_epoch = [this] { receiver_.HandleElection(); }}),
      timing_(services_, transmitter_.GetRtt(), log_, facts_),
      announcer_(services_, transmitter_, peers_),
      lead_(services_, transmitter_, peers_, log_, facts_, timing_, announcer_, ports.GetShedder(),
            [this](CoflowKey key) { return inventory_.FindHolding(key) != nullptr; }),
      follower_(services_, transmitter_, peers_, timing_),
      watchers_(services_, peers_, facts_, lead_),
      shedder_(services_, ports.GetShedder()),
      holder_monitor_(services_, peers_, GetSilenceLimit(services_),
                      [this](HostId holder) { repairer_.ReplaceHolder(holder); }),
      inventory_(services_, log_, facts_, holder_monitor_),
      loader_(inventory_),
      migration_(services_, log_, facts_, lead_, inventory_, owner_check_),
      receiver_monitor_(services_, peers_, GetSilenceLimit(services_),
                        [this](HostId host) { mirror_.HandleSilence(host); }),
      copies_(services_, transmitter_, log_, receiver_monitor_,
              [this](CoflowKey key) {
                return sender_.HasCoflow(key) || legacy_reporter_.IsReporting(key);
              }),
      legacy_reporter_(services_, transmitter_, copies_),
      legacy_collector_(services_, transmitter_, facts_, holder_monitor_, inventory_,
                        [this] {
                          loader_.ResetRecovery();
                          LoadHoldings();
                        }),
      loss_reporter_(services_, transmitter_, peers_),
      scrubber_(services_, log_, inventory_, copies_,
                std::bind_front(&StoredCoflows::HandleDamage, this),
                std::bind_front(&StoredCoflows::HandleVerdict, this)),
      search_(services_, transmitter_, peers_, holder_monitor_, inventory_, scrubber_),
      outcome_search_(services_, transmitter_, facts_, follower_, inventory_),
      readers_(services_, facts_, lead_, inventory_, scrubber_, search_, outcome_search_,
               owner_check_),
      receipts_(services_, transmitter_, timing_, inventory_),
      sinks_(services_, store),
      copy_sender_(ports, follower_, std::bind_front(&StoredCoflows::HandleCopyResult, this)),
      copy_receiver_(
          ports, log_, sinks_, copies_, inventory_, scrubber_,
          [this](CoflowKey key, FlowId flow_id) { repairer_.HandleRecovery(key, flow_id); },
          [this](HostId receiver) { returner_.RepeatSearch(receiver); }),
      mirror_(services_, peers_, facts_.GetWitnessGroup(), receiver_monitor_, copies_,
              copy_sender_),
      returner_(services_, transmitter_, copies_, copy_sender_),
      handover_(services_, transmitter_, peers_, copies_),
      repairer_(services_, transmitter_, peers_, facts_, holder_monitor_, inventory_, copy_sender_,
                search_),
      sender_(ports, log_, timing_, follower_, lead_, copies_,
              std::bind_front(&StoredCoflows::FindReceivedPayload, this)),
      receiver_({ports, transmitter_, peers_, log_, facts_, timing_, announcer_, follower_, sinks_,
                 inventory_, receipts_, repairer_, scrubber_}) {
  ReplayLog();
  witness_.HandleMembership();
  facts_.Start();
}

void StoredCoflows::ReplayLog() {
  const auto get_table = [&](HostId owner) -> FactTable& {
    return owner == services_.options.host ? facts_.GetTable() : witness_.GetTable(owner);
  };
  log_.GetStore().Replay([&](Group group, Bytes bytes, const PayloadRef& payload) {
    const CoflowKey key = group.key;
    const auto restore_copy = [&](const CopyRecord& record) {
      copies_.RestoreCopy(record, group,
                          record.attempt.size == 0 ? MemoryPayload::Allocate(0) : payload);
    };
    migration_.NoteRecord(bytes);
    Decoder decoder(bytes);
    DecodeTagged<Record>(
        decoder,
        Overloaded{
            [&](const SpecRecord& record) { loader_.RestoreSpec(key, record.spec); },
            [&](const FlowRecord& record) {
              loader_.RestoreFlows(key, {&record, 1}, payload);
              const Attempt& attempt = record.attempt;
              if (!payload && record.durable_size == attempt.size &&
                  log_.GetStore().IsBlobMissing(group, attempt.flow_id, attempt.size)) {
                flows_without_blobs_.insert(MakeCopyId(key, services_.options.host, attempt));
              }
            },
            [&](const FlowBatchRecord& record) {
              loader_.RestoreFlows(key, record.flows, payload);
            },
            [&](const FlowListRecord& /*record*/) {
              if (group == MakeGroup(key, GroupKind::kFlowList))
                return lead_.RestoreFlowList(key, payload);
              loader_.RestoreMissingFlows(key, payload);
            },
            [&](const FactRecord& record) { get_table(record.owner).Restore(record, payload); },
            [&](const ReplicaRecord& record) {
              get_table(record.owner).Restore(static_cast<GroupKind>(group.kind), record);
            },
            [&](const legacy::ReplicaRecord& record) {
              get_table(record.owner).Restore(static_cast<GroupKind>(group.kind), record);
            },
            [&](const ClockRecord& record) { loader_.RestoreClock(record); },
            [&](const IntactRecord& record) {
              group == MakeGroup(key, GroupKind::kCopy) ? copies_.RestoreIntact(record.id, group)
                                                        : loader_.RestoreIntact(record.id);
            },
            [&](const ScrubPositionRecord& record) { scrubber_.RestorePosition(record); },
            [&](const MissingFlowReleaseRecord& record) { loader_.RestoreReleases(key, record); },
            [&](const CopyTombstoneRecord& record) {
              copies_.GetTombstones().InsertTombstone(record, key);
            },
            [&](const CopyRecord& record) {
              if (payload || !copies_.RestoreSuspect(record, group)) restore_copy(record);
            },
            [&](const CopyBatchRecord& record) {
              copies_.RestoreBatch(record, group, payload ? payload : MemoryPayload::Allocate(0));
            },
            [&](const legacy::CopyRecord& record) {
              const Attempt attempt{record.flow_id, payload ? payload->GetSize() : 0,
                                    record.checksum};
              restore_copy({record.spec, record.receiver, attempt});
              legacy_reporter_.Restore(record, attempt);
            },
            [&](const legacy::InboundRecord& record) {
              loader_.RestoreSpec(key, record.spec);
              migration_.Restore(key, record);
            },
            [&](const legacy::RemovalRecord& record) { loader_.RemoveFlow(key, record.flow_id); },
            [&](const legacy::LeadRecord& record) { migration_.Restore(key, record, payload); },
            [&](const auto& legacy_record) { migration_.Restore(key, legacy_record); }});
    if (!decoder.IsValid()) {
      services_.environment.LogWarning(
          fmt::format("the log record of {} bytes in group {:x}/{} does not decode", bytes.size(),
                      key, group.kind));
    }
  });
  copies_.FinishReplay();
  for (const CopyId& id : copies_.ListMissingBlobs()) scrubber_.MarkUnreadable(id);
  loader_.FinishReplay();
  migration_.FinishReplay();
}

void StoredCoflows::HandleCaughtUp() {
  migration_.DropRecords();
  lead_.StartRecovery([this] {
    follower_.HandleRestart(services_.options.host);
    list_requests_.HandleRecovery();
  });
  LoadHoldings();
}

void StoredCoflows::LoadHoldings() {
  loader_.StartRecovery([this] {
    release_adopter_.HandleRecovery();
    receiver_.HandleRecovery();
    readers_.HandleRecovery();
    list_requests_.HandleRecovery();
    repairer_.Start();
    for (const CopyId& id : std::exchange(flows_without_blobs_, {})) scrubber_.MarkUnreadable(id);
    owner_check_.StartTimeout();
  });
}

void StoredCoflows::HandleFrame(HostId peer, const GrantFrame& frame) {
  if (!sender_.HandleGrant(peer, frame) && !copy_sender_.HandleGrant(peer, frame) &&
      !frame.RequestsAnnouncement()) {
    transmitter_.Post(peer, WithdrawFrame{frame.key, frame.flow_id});
  }
}

void StoredCoflows::HandleFrame(HostId peer, const DataFrame& frame) {
  if (!receiver_.HandleData(peer, frame)) copy_receiver_.HandleData(peer, frame);
}

void StoredCoflows::HandleFrame(HostId peer, const ReceiptFrame& frame) {
  sender_.HandleReceipt(peer, frame);
  copies_.HandleReceipt(peer, frame);
}

void StoredCoflows::HandleFrame(HostId peer, const WithdrawFrame& frame) {
  receiver_.HandleWithdraw(peer, frame);
  copy_receiver_.HandleWithdraw(peer, frame);
}

// Even an old disk has only outcomes that were announced, so this needs no catch-up.
Outcome StoredCoflows::FindLaterOutcome(const StatusFrame& frame) {
  if (frame.time_left || frame.outcome.IsSuccess()) return {};
  const CoflowView* view = follower_.FindView(frame.key);
  Outcome outcome = view != nullptr ? view->GetOutcome().GetStatuses() : Outcome{};
  if (const auto fact = facts_.ReadFact<ReceiverFact>({frame.key, FactKind::kReceiver, 0}))
    outcome.Merge(fact->outcome.GetStatuses());
  outcome.Merge(copies_.FindSuccess(frame.key));
  if (!outcome.HasEnded()) outcome.Merge(sender_.FindRecentMiss(frame.key));
  return frame.outcome.Covers(outcome) ? Outcome{} : outcome;
}

void StoredCoflows::EchoNonce(HostId peer, const StatusFrame& frame) {
  CoflowView* view = follower_.FindView(frame.key);
  const Holding* holding = inventory_.FindHolding(frame.key);
  if (view == nullptr || holding == nullptr || peer != view->spec.lead ||
      !view->host_state.can_echo_nonce ||
      std::exchange(view->requested_nonce, frame.nonce) == frame.nonce) {
    return;
  }
  if (!CanResume(view->spec)) view->host_state.manifest_sum = holding->digest.sum;
  facts_.RecommitFacts(frame.key, FactKind::kReceiver,
                       [reference = view->weak_from_this(), nonce = frame.nonce] {
                         const ViewRef current = reference.lock();
                         if (!current || current->requested_nonce != nonce) return;
                         current->host_state.nonce = nonce;
                         current->QueryLead();
                       });
}

void StoredCoflows::HandleFrame(HostId peer, const StatusFrame& frame) {
  inventory_.CheckAcceptedManifest(frame.key, frame.manifest_sum);
  follower_.HandleStatus(peer, frame);
  receiver_.HandleStatus(peer, frame);
  sender_.MergeOutcome(frame.key, frame.outcome);
  Holding* holding = inventory_.FindHolding(frame.key);
  if (holding != nullptr && inventory_.RestoreAcceptedManifest(*holding, frame.manifest_sum)) {
    for (const ManifestFlow& flow : holding->manifest->GetFlows()) {
      if (flow.state == FlowState::kMissing) repairer_.RecoverFlow(*holding, flow);
    }
  }
  const bool is_moved = frame.outcome.IsMoved(services_.options.host);
  if (is_moved) inventory_.MarkMoved(frame.key);
  if (frame.nonce != 0) EchoNonce(peer, frame);
  if (!frame.needs_ack) return;
  const Outcome known_outcome = FindLaterOutcome(frame);
  // A polling lead takes the acknowledgement for all that this host knows, and its disk may be old.
  if (!frame.time_left && !frame.outcome.IsSuccess() && !facts_.IsCaughtUp() &&
      !sender_.HasCoflow(frame.key) && known_outcome == Outcome{})
    return;
  const auto acknowledge = [this, peer,
                            ack = StatusAckFrame{frame.key, frame.outcome, frame.flow_count,
                                                 FindLaterOutcome(frame), is_moved}] {
    transmitter_.Post(peer, ack, ack.outcome.HasEnded() ? kLazyDelay : 0s);
  };
  // MoveReceiver succeeds with the new receiver's acknowledgement, so it commits the move first.
  if (holding != nullptr && peer == holding->spec.lead && !holding->spec.recomputable &&
      frame.flow_count > 0U && !frame.outcome.IsFinal(holding->spec)) {
    if (!inventory_.IsKnown(frame.key) || facts_.GetWriteError()) return;
    inventory_.RecordAssignment(*holding, *frame.flow_count);
    return facts_.WaitUntilCommitted(0s, acknowledge);
  }
  if (!frame.outcome.IsSuccess() && !is_moved) return acknowledge();
  // The lead forgets a success or a move that the receivers have acknowledged, so they commit it
  // first.
  if (!inventory_.IsKnown(frame.key)) return;
  if (holding == nullptr || peer != holding->spec.lead) return acknowledge();
  if (!frame.outcome.IsFinal(holding->spec)) {
    if (holding->spec.recomputable) return acknowledge();
    if (!facts_.GetWriteError()) facts_.WaitUntilCommitted(0s, acknowledge);
    return;
  }
  const bool was_recorded = holding->outcome.IsSuccess();
  receiver_.HandleChange(frame.key);
  if (!receiver_.HasCoflow(frame.key))
    inventory_.RecordOutcome(*holding, frame.outcome.GetStatuses());
  if (holding->spec.recomputable) return acknowledge();
  if (holding->outcome.IsFinal(holding->spec) && !facts_.GetWriteError()) {
    facts_.WaitUntilCommitted(was_recorded || IsBulk(holding->spec) ? kLazyDelay : kLazySync,
                              acknowledge);
  }
}

void StoredCoflows::HandleFrame(HostId peer, const OutcomeCheckFrame& frame) {
  if (!frame.absent_receiver) {
    frame.is_ack ? successes_.HandleAck(peer, frame) : outcome_search_.HandleCheck(peer, frame);
  } else if (frame.is_ack && frame.released_flow_count) {
    lead_.HandleAbsentRelease(frame.key, *frame.absent_receiver, *frame.released_flow_count);
  } else if (frame.is_ack) {
    announcer_.StopAnnouncement(frame.key, *frame.absent_receiver);
  } else if (const FactTable* table = witness_.FindAbsentOwnerTable(*frame.absent_receiver)) {
    AnswerForAbsentReceiver(peer, frame, *table);
  }
}

void StoredCoflows::AnswerForAbsentReceiver(HostId peer, OutcomeCheckFrame frame,
                                            const FactTable& table) {
  const PayloadRef value = table.GetCurrentValue({frame.key, FactKind::kReceiver, 0}).value;
  const auto fact = value ? DecodeValue<ReceiverFact>(value->GetResidentBytes()) : std::nullopt;
  if (frame.released_flow_count) {
    if (!fact || !fact->is_released || fact->is_moved || fact->outcome.IsFinal(fact->spec)) return;
    frame.released_flow_count =
        fact->is_sealed && !fact->outcome.is_lead_lost ? fact->digest.flow_count : 0;
  } else if (value && !(fact && (fact->is_released || fact->outcome.IsFinal(fact->spec)))) {
    return;
  }
  frame.is_ack = true;
  transmitter_.Post(peer, frame, kPacedDelay);
}

void StoredCoflows::HandleFrame(HostId peer, const LegacyCopiesFrame& frame) {
  if (frame.is_ack) return legacy_reporter_.HandleAck(peer, frame);
  owner_check_.HandleReport(peer, frame);
  legacy_collector_.HandleReport(peer, frame);
}

void StoredCoflows::HandleFrame(HostId peer, const CopyOfferFrame& frame) {
  const CoflowKey key = ComputeKey(frame.spec);
  legacy_reporter_.HandleOffer(peer, key, frame);
  const CopyId id = MakeCopyId(key, frame.receiver, frame.attempt);
  copy_receiver_.HandleOffer(peer, key, frame, sender_.FinishCopy(id),
                             receiver_.GetLimits().IsDraining());
}

void StoredCoflows::HandleFrame(HostId peer, const CopyRequestFrame& frame) {
  const CoflowKey key = ComputeKey(frame.spec);
  const CopyId id = MakeCopyId(key, peer, frame.attempt);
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
                  "would exceed storage_quota_bytes, max_flow_count or user_quota_share",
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

bool StoredCoflows::NeedsMirror(std::span<const CoflowKey> keys) const {
  if (!inventory_.IsRecovered() && services_.now >= start_time_ + GetRepairDelay(services_) &&
      std::ranges::any_of(keys,
                          [&](CoflowKey key) { return inventory_.FindHolding(key) == nullptr; })) {
    return true;
  }
  return inventory_.IsRecovered() &&
         (search_.HasAbsentFlows() || copy_receiver_.GetUnsyncedFlowCount() > 0) &&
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
  if (frame.is_ack) return handover_.HandleAck(peer, frame);
  if (!IsCopyUnused(frame.key, frame.attempt)) return repairer_.HandOverCopy(peer, frame);
  const auto acknowledge = [this, peer, frame] {
    if (!IsCopyUnused(frame.key, frame.attempt)) return;
    receiver_.RevokeCopy(peer, frame.key, frame.attempt.flow_id);
    transmitter_.Post(peer,
                      CopyHandoverFrame{frame.key, frame.attempt, frame.time, /*is_ack=*/true});
  };
  facts_.ConfirmCurrent(acknowledge);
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

void StoredCoflows::HandleFrame(HostId peer, const HeldCopiesFrame& frame) {
  last_heartbeats_[peer] = frame;
  AnswerHeartbeatsIfDrained();
  ObsoleteCopiesFrame response{{frame.time}};
  std::ranges::copy_if(frame.keys, std::back_inserter(response.keys),
                       [&](CoflowKey key) { return AreCopiesObsolete(key); });
  response.needs_mirror = NeedsMirror(frame.keys);
  ObsoleteCopiesFrame first_response{
      {.time = frame.time, .needs_mirror = response.needs_mirror, .outcomes = ListOutcomes(frame)}};
  // A receiver that cannot commit must still get its copies mirrored.
  if (response.needs_mirror || frame.needs_mirror || !first_response.outcomes.empty())
    transmitter_.Post(peer, first_response);
  if (response.keys.empty()) return;
  facts_.ConfirmCurrent([this, peer, response]() mutable {
    std::erase_if(response.keys, [&](CoflowKey key) { return !AreCopiesObsolete(key); });
    uint64_t key_bit = 1;
    for (const CoflowKey key : response.keys) {
      if (inventory_.IsReleasePending(key)) response.pending_release_mask |= key_bit;
      key_bit <<= 1;
    }
    if (!response.keys.empty()) transmitter_.Post(peer, response);
  });
}

void StoredCoflows::HandleFrame(HostId peer, const CopyTombstonesFrame& frame) {
  if (frame.is_ack) return copies_.GetTombstones().HandleAck(peer, frame);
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
      if (!response.keys.empty()) transmitter_.Post(peer, response);
    });
  }
}

Result<> StoredCoflows::Authorize(const CoflowSpec& spec, uint32_t uid) const {
  if (uid != 0 && uid != spec.owner_uid) {
    return MakeError(ErrorCode::kPermissionDenied, "coflow {} belongs to uid {}, not to uid {}",
                     spec.id, spec.owner_uid, uid);
  }
  if (auto error = facts_.GetFencingError()) return tl::unexpected(std::move(*error));
  // Flows stay readable after their lead is removed from the cluster.
  if (!services_.options.membership->Contains(spec.lead) && inventory_.IsKnown(ComputeKey(spec)) &&
      inventory_.FindHolding(ComputeKey(spec)) == nullptr) {
    // The spec of a removed lead was valid, and its coflow may have ended in any way.
    const bool is_removed = services_.options.membership->IsRemoved(spec.lead);
    return MakeError(is_removed ? ErrorCode::kOutcomeUnknown : ErrorCode::kInvalidArgument,
                     "lead {} of coflow {} is not in the cluster", spec.lead, spec.id);
  }
  if (IsCurrentLead(services_, spec) &&
      Time(Duration(spec.rank)) > services_.now + spec.timeout + 1s) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "rank {} of coflow {} is later than its timeout allows", spec.rank, spec.id);
  }
  return ValidateSpec(spec);
}

ViewRef StoredCoflows::GetView(const CoflowSpec& spec) {
  const CoflowKey key = ComputeKey(spec);
  const Holding* holding = inventory_.FindHolding(key);
  return follower_.GetView(spec, key,
                           holding != nullptr ? holding->outcome.GetStatuses() : Outcome{});
}

void StoredCoflows::HandleRequest(RequestHandle handle, uint32_t uid, ClientRequest request) {
  Environment& environment = services_.environment;
  const CoflowSpec* spec = FindSpec(request);
  Result<> result = spec != nullptr ? Authorize(*spec, uid) : Result<>();
  if (result && spec != nullptr) {
    if (std::holds_alternative<OpenRequest>(request)) shedder_.Subscribe(handle.client, *spec);
    if (spec->is_shed) return environment.SendReply(handle, shedder_.AnswerRequest(request));
  }
  using enum Watchers::Kind;
  const Overloaded dispatch{
      [&](OpenRequest& open) { HandleOpen(handle, std::move(open)); },
      [&](SendRequest& send) { result = HandleSend(handle, std::move(send)); },
      [&](WatchRequest& watch) {
        watchers_.AddRequest(handle, kWatch, GetView(watch.spec),
                             watch.start_time.value_or(kNever));
      },
      [&](CancelRequest& cancel) { watchers_.AddRequest(handle, kCancel, GetView(cancel.spec)); },
      [&](StatusRequest& status) { watchers_.AddRequest(handle, kStatus, GetView(status.spec)); },
      [&](ReadRequest& read) {
        const ViewRef view = GetView(read.spec);
        readers_.HandleRead(handle, std::move(read), view);
      },
      [&](ReleaseRequest& release) {
        const ViewRef view = GetView(release.spec);
        readers_.HandleRelease(handle, std::move(release), view);
      },
      [&](PendingReleaseRequest& pending) {
        receiver_.GetLimits().GetPendingReleases().SetFlowCount(
            handle.client, ComputeKey(pending.spec), pending.flow_count);
      },
      [&](MoveRequest& move) {
        lead_.MoveReceiver(
            move.spec, {move.from_host, move.to_host}, [&environment, handle](Result<> moved) {
              environment.SendReply(handle, moved ? NodeReply(Done{}) : std::move(moved.error()));
            });
      },
      [&](ListRequest& list) { list_requests_.HandleRequest(handle, uid, list); },
      [&](auto& /*gather_message*/) { COFLOW_CHECK(false); }};
  if (result) std::visit(dispatch, request);
  if (!result) environment.SendReply(handle, std::move(result.error()));
}

void StoredCoflows::HandleOpen(RequestHandle handle, OpenRequest request) {
  const CoflowSpec spec = request.spec;
  const bool watch = request.watch;
  // The watch can learn the outcome from this host's holding, or give up, during the recovery.
  const bool is_watching = watch && lead_.AwaitsRecovery(spec);
  if (is_watching) watchers_.AddRequest(handle, Watchers::Kind::kWatch, GetView(spec));
  ReceiveLimits& limits = receiver_.GetLimits();
  lead_.Open(std::move(request),
             limits.GetRefusal(spec, 0, limits.GetPendingReleases().GetRefund(spec.owner_uid)),
             [this, handle, spec, watch, is_watching](Result<> opened) {
               // The lead forgets a coflow that has ended, and an Open of it has nothing to do.
               if (!opened && opened.error().code == ErrorCode::kOutcomeUnknown) {
                 const auto fact =
                     facts_.ReadFact<ReceiverFact>({ComputeKey(spec), FactKind::kReceiver, 0});
                 if (watch || (fact && fact->outcome.IsFinal(spec))) opened = {};
               }
               if (is_watching) {
                 if (!opened) watchers_.FailRequest(ComputeKey(spec), handle, opened.error());
               } else if (opened && watch) {
                 watchers_.AddRequest(handle, Watchers::Kind::kWatch, GetView(spec));
               } else {
                 services_.environment.SendReply(
                     handle, opened ? NodeReply(Done{}) : std::move(opened.error()));
               }
             });
}

Result<> StoredCoflows::HandleSend(RequestHandle handle, SendRequest request) {
  if (request.receiver == kUnknownHost) request.receiver = request.spec.lead;
  if (!services_.options.membership->Contains(request.receiver)) {
    return MakeError(ErrorCode::kInvalidArgument, "receiver {} of flow {} is not in the cluster",
                     request.receiver, request.flow_id);
  }
  if (request.payload->GetSize() > kMaxFlowBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "flow {} has {} bytes; the limit is {}",
                     request.flow_id, request.payload->GetSize(), kMaxFlowBytes);
  }
  return sender_.HandleSend(handle, ComputeKey(request.spec), request);
}

PayloadRef StoredCoflows::FindReceivedPayload(CoflowKey key, const Attempt& attempt) {
  Holding* holding = inventory_.FindHolding(key);
  if (holding == nullptr || holding->state == HoldingState::kReleased) return nullptr;
  const ManifestFlow* flow = holding->manifest->FindFlow(attempt.flow_id);
  if (flow == nullptr || flow->attempt != attempt || flow->state != FlowState::kStored)
    return nullptr;
  PayloadSlicer slicer(1);
  return holding->storage.GetPayload(*flow, slicer);
}

std::optional<ReportList> StoredCoflows::ListCoflows(const ListRequest& request,
                                                     uint32_t uid) const {
  const bool is_complete =
      request.filter.is_running_only || (inventory_.IsRecovered() && lead_.IsRecovered());
  if (!is_complete && !request.filter.id) return std::nullopt;
  CoflowListing listing(request, uid);
  copies_.Describe(listing);
  sender_.Describe(listing);
  inventory_.Describe(listing);
  receiver_.Describe(listing);
  lead_.Describe(listing);
  ReportList page = listing.TakePage();
  // A coflow of this incarnation does not depend on the catch-up, and can be found by its id.
  const auto is_new = [&](const CoflowReport& report) {
    return IsCurrentLead(services_, report.spec) || inventory_.IsKnown(ComputeKey(report.spec));
  };
  if (is_complete || (!page.reports.empty() && std::ranges::all_of(page.reports, is_new)))
    return page;
  return std::nullopt;
}

// The client's Sends are not searched for. They end by themselves, and the driver drops the
// replies.
void StoredCoflows::HandleDisconnect(ClientId client) {
  watchers_.HandleDisconnect(client);
  shedder_.HandleDisconnect(client);
  readers_.HandleDisconnect(client);
  receiver_.GetLimits().GetPendingReleases().HandleDisconnect(client);
}

void StoredCoflows::HandleIncarnation(HostId peer, bool has_restarted) {
  facts_.GetWitnessGroup().HandleIncarnation(peer, has_restarted);
  witness_.HandleIncarnation(peer, has_restarted);
  lead_.HandleRestart(peer);
  follower_.HandleRestart(peer);
  repairer_.CheckHolder(peer);
  // It may be the first other host with a data directory.
  if (facts_.GetWitnessGroup().GetWitnesses().empty())
    repairer_.CheckHolder(services_.options.host);
  mirror_.CheckPartner(peer);
  if (!has_restarted) copies_.HandleFirstContact(peer);
  search_.HandleIncarnation(peer);
  sender_.HandleIncarnation(peer);
}

void StoredCoflows::HandleMembership() {
  facts_.GetWitnessGroup().HandleMembership();
  witness_.HandleMembership();
  follower_.HandleMembership();
  repairer_.HandleMembership();
  search_.HandleMembership();
  sender_.HandleMembership();
  copy_sender_.HandleMembership();
  loss_reporter_.HandleMembership();
}

bool StoredCoflows::PropagateChanges() {
  const std::vector<CoflowKey> holding_keys = inventory_.TakeChangedKeys();
  for (const CoflowKey key : holding_keys) {
    if (Holding* holding = inventory_.FindHolding(key)) {
      if (CoflowView* view = follower_.FindView(key))
        view->MergeOutcome(holding->outcome.GetStatuses());
      for (const CopyId& id : loader_.TakeSuspectFlows(*holding)) scrubber_.MarkUnreadable(id);
      receipts_.HandleChange(*holding);
      copy_receiver_.HandleChange(*holding);
      repairer_.HandleChange(*holding);
      search_.HandleChange(*holding);
      scrubber_.HandleChange(*holding);
    }
    receiver_.GetLimits().GetPendingReleases().HandleChange(key);
    receiver_.HandleChange(key);
    outcome_search_.HandleChange(key);
    readers_.NoteChange(key);
  }
  if (!holding_keys.empty()) AnswerHeartbeatsIfDrained();
  const std::vector<CoflowKey> view_keys = follower_.TakeChangedKeys();
  for (const CoflowKey key : view_keys) {
    if (const CoflowView* view = follower_.FindView(key)) sender_.HandleViewChange(*view);
    copy_sender_.UpdatePriority(key);
    receiver_.HandleChange(key);
    outcome_search_.HandleChange(key);
    readers_.NoteChange(key);
    watchers_.NoteChange(key);
  }
  return !holding_keys.empty() || !view_keys.empty();
}

bool StoredCoflows::AnswerClients() {
  lead_.RecordOutcomes();
  shedder_.SendLimits();
  watchers_.SendUpdates();
  receiver_.RetryOffers();
  return readers_.AnswerRequests();
}

void StoredCoflows::PollStorage() {
  sender_.WriteCopies();
  sinks_.Poll();
  scrubber_.Poll();
  queries_.RecordDelay(log_.TakeMaxQueueingTime());
  log_.GetStore().SetBlobsYielding(queries_.HasRecentQueries());
}

void StoredCoflows::HandleIngressEvents() {
  receiver_.HandlePortEvents();
  copy_receiver_.HandlePortEvents();
}

void StoredCoflows::HandleEgressEvents() {
  sender_.HandlePortEvents();
  copy_sender_.HandlePortEvents();
}

void StoredCoflows::SetDraining(bool is_draining) {
  receiver_.GetLimits().SetDraining(is_draining);
  lead_.SetDraining(is_draining);
  witness_.SetDraining(is_draining, [this] {
    NodeMetrics metrics;
    AddGauges(metrics);
    return CountDrainWork(metrics) == metrics.witnessed_hosts;
  });
  facts_.SetDraining(is_draining);
  mirror_.SetDraining(is_draining);
  handover_.SetDraining(is_draining);
  AnswerHeartbeatsIfDrained();
}

void StoredCoflows::ConfirmPeers() {
  holder_monitor_.ConfirmHosts();
  mirror_.ConfirmReceivers();
  facts_.GetWitnessGroup().ConfirmWitnesses();
  witness_.ConfirmCoordinators();
}

void StoredCoflows::PrepareShutdown() { log_.GetStore().RequestSync(); }

void StoredCoflows::AddGauges(NodeMetrics& metrics) const {
  sinks_.GetBuffers().drain.LimitIngressGauges(metrics);
  metrics.lead_coflows = lead_.GetCoflowCount();
  metrics.inbound_coflows = inventory_.GetUnreleasedCount();
  metrics.receiving_coflows = receiver_.GetCoflowCount();
  metrics.outbound_coflows = sender_.CountCoflows();
  metrics.sending_coflows = sender_.GetSendingCount();
  metrics.required_copies = mirror_.CountRequiredCopies([&](HostId receiver) {
    return witness_.HasOwnerLeftWithoutFlows(receiver);
  }) + copy_receiver_.GetTransferCount() +
                            pending_response_count_ + copies_.CountTombstonedCoflows();
  metrics.unrecorded_outcomes =
      lead_.CountUncommittedCoflows() +
      std::max(announcer_.CountUnacknowledgedSuccesses(), lead_.CountUnwrittenAcknowledgements());
  metrics.unrepaired_flows = repairer_.CountUnrepairedFlows() + mirror_.CountUnmirroredCopies() +
                             loss_reporter_.GetReportCount() + copies_.GetSuspects().size() +
                             copy_receiver_.GetUnsyncedFlowCount();
  metrics.sync_latency_ns = log_.GetSyncLatency().count();
  witness_.AddGauges(metrics);
  facts_.AddGauges(metrics);
  // The other gauges count only the coflows that have been loaded from the facts.
  if (!inventory_.IsRecovered() || !lead_.IsRecovered()) metrics.catching_up = 1;
}

}  // namespace coflow
