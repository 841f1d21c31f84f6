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
          {.on_merged = [this](bool is_first) { HandleMerge(is_first); },
           .on_caught_up = [this] { HandleCaughtUp(); },
           .on_clock_change = [this] { lead_.HandleClockChange(); },
           .on_unmerged_fact = [this](const FactChange& fact) { release_adopter_.AddFact(fact); },
           .on_first_epoch = [this] { receiver_.HandleElection(); },
           .on_reelection = [this] { follower_.QueryLeads(); },
           .inherit_fact = InheritFact}),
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
      copies_(
          services_, transmitter_, peers_, log_, receiver_monitor_, orphan_table_,
          [this](CoflowKey key) {
            return sender_.HasCoflow(key) || legacy_reporter_.IsReporting(key);
          },
          [this](HostId receiver) {
            handover_.HandleHeartbeat(receiver);
            unused_copy_collector_.HandleHeartbeat(receiver);
            surplus_collector_.HandleHeartbeat(receiver);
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
      receipts_(services_, transmitter_, timing_, log_, inventory_, repairer_, search_),
      sinks_(services_, store),
      copy_sender_(ports, follower_, std::bind_front(&StoredCoflows::HandleCopyResult, this)),
      copy_receiver_(
          ports, log_, sinks_, copies_, inventory_, scrubber_,
          [this](CoflowKey key, FlowId flow_id) { repairer_.HandleRecovery(key, flow_id); },
          [this](HostId receiver) {
            returner_.RepeatSearch(receiver);
            surplus_collector_.RequestPass(receiver);
          }),
      mirror_(services_, peers_, facts_.GetWitnessGroup(), receiver_monitor_, copies_,
              copy_sender_),
      returner_(services_, transmitter_, copies_, copy_sender_),
      handover_(services_, transmitter_, peers_, placement_, copies_),
      repairer_(services_, transmitter_, peers_, facts_, placement_, holder_monitor_, inventory_,
                copy_sender_, search_),
      sender_(ports, log_, facts_, timing_, follower_, lead_, placement_, copies_,
              std::bind_front(&StoredCoflows::FindReceivedPayload, this)),
      receiver_({ports, transmitter_, peers_, log_, facts_, timing_, announcer_, follower_, sinks_,
                 inventory_, receipts_, placement_, repairer_, scrubber_,
                 std::bind_front(&Sender::HandleLocalFlowStored, &sender_)}) {
  ReplayLog();
  facts_.GetTable().SetErasureObserver(
      std::bind_front(&OrphanManager::HandleFactErasure, &orphans_));
  facts_.Start();
  HandleMembership();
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
            [&](const IncarnationRecord& record) {
              inventory_.GetIncarnations().RestoreRecord(key, record);
            },
            [&](const ContinuityRecord& record) {
              copies_.GetContinuity().RestoreRecord(static_cast<HostId>(key), record);
            },
            [&](const OrphanRecord& record) { orphans_.RestoreRecord(record, group); },
            [&](const CopyTombstoneRecord& record) {
              if (record.receiver == services_.options.host && record.key == key)
                return release_adopter_.RestoreTombstone(key);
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
  copies_.GetContinuity().FinishReplay(inventory_.GetIncarnations());
  peers_.SetContinuityId(inventory_.GetIncarnations().GetContinuityId());
  orphans_.FinishReplay();
  migration_.FinishReplay();
}

void StoredCoflows::HandleMerge(bool is_first) {
  migration_.WriteFacts(is_first);
  inventory_.GetRecoveryMarker().Load(facts_.IsRecoveringHistory());
  if (!facts_.IsInheritingFacts()) return;
  inventory_.GetIncarnations().ReplaceContinuityId();
  peers_.SetContinuityId(inventory_.GetIncarnations().GetContinuityId());
}

void StoredCoflows::HandleCaughtUp() {
  if (migration_.GetRefusal()) return;
  migration_.DropRecords();
  lead_.StartRecovery([this] {
    follower_.HandleRestart(services_.options.host);
    list_requests_.HandleRecovery();
  });
  LoadHoldings();
}

HistoryStatus StoredCoflows::GetHistoryStatus() const {
  HistoryStatus status = facts_.GetHistoryStatus();
  const WitnessGroup& group = facts_.GetWitnessGroup();
  status.witnesses = group.GetWitnesses();
  status.spares = group.GetWitnessSet().current.spares;
  status.recovery_id = FindRecoveryId(group.GetWitnessSet());
  status.configured_recovery_id = group.GetConfiguredRecoveryId();
  return status;
}

void StoredCoflows::RecoverHistory(bool assume_current, RecoveryCallback callback) {
  if (!assume_current) return facts_.RecoverHistory(assume_current, std::move(callback));
  facts_.RecoverHistory(assume_current, [this, callback](const Result<RecoverySummary>& summary) {
    if (!summary) return callback(summary);
    quarantine_lifter_.LiftAll([callback, summary](const Result<>& lifted) {
      callback(lifted.and_then([&] { return summary; }));
    });
  });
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
    quarantine_lifter_.HandleRecovery();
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

void StoredCoflows::HandleIncarnation(HostId peer, bool has_restarted) {
  facts_.GetWitnessGroup().HandleIncarnation(peer, has_restarted);
  witness_.HandleIncarnation(peer, has_restarted);
  if (has_restarted) announcer_.HandleRestart(peer);
  lead_.HandleRestart(peer);
  follower_.HandleRestart(peer);
  repairer_.CheckHolder(peer);
  // It may be the first other host with a data directory.
  if (facts_.GetWitnessGroup().GetWitnesses().empty())
    repairer_.CheckHolder(services_.options.host);
  mirror_.CheckPartner(peer);
  surplus_collector_.RequestPass(peer);
  copies_.GetContinuity().HandleIncarnation(peer, has_restarted);
  if (!has_restarted) copies_.HandleFirstContact(peer);
  search_.HandleIncarnation(peer);
  sender_.HandleIncarnation(peer);
}

void StoredCoflows::HandleMembership() {
  facts_.HandleMembership();
  witness_.HandleMembership();
  placement_.HandleMembership();
  lead_.HandleMembership();
  follower_.HandleMembership();
  receiver_.HandleMembership();
  repairer_.HandleMembership();
  search_.HandleMembership();
  sender_.HandleMembership();
  copy_sender_.HandleMembership();
  copies_.HandleMembership();
  mirror_.HandleMembership();
  handover_.HandleMembership();
  orphans_.HandleMembership();
  loss_reporter_.HandleMembership();
}

bool StoredCoflows::PropagateChanges() {
  const std::vector<CoflowKey> holding_keys = inventory_.TakeChangedKeys();
  for (const CoflowKey key : holding_keys) {
    orphans_.HandleChange(key);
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
  receiver_.CheckQuorum();
  receiver_.CheckPlacement();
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
    const NodeMetrics metrics = GetGauges();
    return CountDrainWork(metrics) == metrics.witnessed_hosts;
  });
  facts_.SetDraining(is_draining);
  mirror_.SetDraining(is_draining);
  handover_.SetDraining(is_draining);
  copies_.GetTombstones().SetDraining(is_draining);
  AnswerHeartbeatsIfDrained();
}

void StoredCoflows::ConfirmPeers() {
  holder_monitor_.ConfirmHosts();
  mirror_.ConfirmReceivers();
  facts_.GetWitnessGroup().ConfirmWitnesses();
  witness_.ConfirmCoordinators();
}

void StoredCoflows::PrepareShutdown() {
  readers_.FinishReleases();
  copies_.GetContinuity().LogAllPositions();
  log_.GetStore().RequestSync();
}

NodeMetrics StoredCoflows::GetGauges() const {
  NodeMetrics metrics;
  AddGauges(metrics);
  return metrics;
}

void StoredCoflows::AddGauges(NodeMetrics& metrics) const {
  sinks_.GetBuffers().drain.LimitIngressGauges(metrics);
  metrics.lead_coflows = lead_.GetCoflowCount();
  metrics.inbound_coflows = inventory_.GetUnreleasedCount();
  metrics.quarantined_coflows = inventory_.GetQuarantinedKeys().size();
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
  metrics.rack_exposed_flows =
      repairer_.CountHeldFlows(/*is_own_rack_only=*/!placement_.DependsOnOneRack()) +
      mirror_.CountSingleRackCopies();
  metrics.sync_latency_ns = log_.GetSyncLatency().count();
  witness_.AddGauges(metrics);
  facts_.AddGauges(metrics);
  // The other gauges count only the coflows that have been loaded from the facts.
  if (!inventory_.IsRecovered() || !lead_.IsRecovered()) metrics.catching_up = 1;
}

}  // namespace coflow
