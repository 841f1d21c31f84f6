#include "core/retention/inventory.h"

#include "base/error.h"

namespace coflow {

Holding::Holding(Inventory& inventory, const CoflowSpec& coflow_spec, CoflowKey coflow_key)
    : key(coflow_key),
      spec(coflow_spec),
      manifest(inventory.CreateManifest(*this)),
      storage(inventory.services_, inventory.log_, spec, key),
      deadline(inventory.services_.now),
      end_time(inventory.services_.now),
      expiry_timer(inventory.services_.timers,
                   [this, &inventory] { inventory.HandleExpiry(*this); }),
      trim_timer(inventory.services_.timers,
                 [this, &inventory] { inventory.EraseManifest(*this); }) {}

std::vector<FlowId> Holding::ReleaseMissingFlows(std::span<const FlowId> flow_ids) {
  std::vector<FlowId> released_ids;
  if (state != HoldingState::kExpiring || !missing_flows) return released_ids;
  if (!unreleased_missing_flows) {
    unreleased_missing_flows =
        std::make_unique<absl::flat_hash_set<FlowId>>(missing_flows->begin(), missing_flows->end());
  }
  for (const FlowId flow_id : flow_ids) {
    if (unreleased_missing_flows->erase(flow_id) > 0) released_ids.push_back(flow_id);
  }
  return released_ids;
}

Holding* Inventory::FindHolding(CoflowKey key) const {
  const auto found = holdings_.find(key);
  return found == holdings_.end() ? nullptr : found->second.get();
}

const HoldingRef& Inventory::GetHolding(const CoflowSpec& spec, CoflowKey key) {
  HoldingRef& holding = holdings_[key];
  if (!holding) {
    holding = std::make_shared<Holding>(*this, spec, key);
    ++usage_[spec.owner_uid].holding_count;
    ++unreleased_count_;
  }
  return holding;
}

bool Inventory::IsKnown(CoflowKey key) const {
  if (is_recovered_) return true;
  const Holding* holding = FindHolding(key);
  return holding != nullptr && holding->state != HoldingState::kRestored;
}

std::optional<Error> Inventory::GetRefusal(uint32_t owner_uid, StorageRefund refund) const {
  if (auto error = facts_.GetAdmissionError()) return error;
  if (auto error = log_.GetStore().GetFlowWriteError()) return error;
  const NodeOptions& options = services_.options;
  const uint64_t max_count = kIdleCoflowMultiple * options.max_coflow_count;
  const auto check = [&](const Usage& usage, double share) -> std::optional<Error> {
    if (static_cast<double>(usage.byte_count) - static_cast<double>(refund.byte_count) <
            share * static_cast<double>(options.storage_quota_bytes) &&
        static_cast<double>(usage.holding_count) < share * static_cast<double>(max_count)) {
      return std::nullopt;
    }
    return MakeError(ErrorCode::kResourceExhausted,
                     "host {} holds {} unreleased bytes and {} unreleased or recent coflows{}; the "
                     "limits are "
                     "{}storage_quota_bytes {} and {} times max_coflow_count {}",
                     options.host, usage.byte_count, usage.holding_count,
                     share < 1 ? fmt::format(" of uid {}", owner_uid) : "",
                     share < 1 ? fmt::format("user_quota_share {} of ", share) : "",
                     options.storage_quota_bytes, kIdleCoflowMultiple, options.max_coflow_count)
        .value();
  };
  if (auto error = check({services_.metrics.stored_bytes, holdings_.size()}, 1)) return error;
  const auto found = usage_.find(owner_uid);
  return found == usage_.end() ? std::nullopt : check(found->second, options.user_quota_share);
}

bool Inventory::HasRoomForHolding(uint32_t owner_uid) const {
  const uint64_t max_count = kIdleCoflowMultiple * services_.options.max_coflow_count;
  const auto found = usage_.find(owner_uid);
  return holdings_.size() < max_count &&
         (found == usage_.end() ||
          found->second.holding_count < GetUserLimit(services_.options, max_count));
}

std::optional<Error> Inventory::GetManifestRefusal(uint32_t owner_uid, size_t flow_count) const {
  const NodeOptions& options = services_.options;
  const uint64_t max_count = kIdleCoflowMultiple * options.max_flow_count;
  const auto found = usage_.find(owner_uid);
  const uint64_t user_count = found == usage_.end() ? 0 : found->second.flow_count;
  if (flow_count_ + flow_count <= max_count &&
      user_count + flow_count <= GetUserLimit(options, max_count)) {
    return std::nullopt;
  }
  return MakeError(ErrorCode::kResourceExhausted,
                   "host {} holds {} unreleased flows, {} of them for uid {}, and {} more would "
                   "exceed {} times max_flow_count {} or user_quota_share {} of that",
                   options.host, flow_count_, user_count, owner_uid, flow_count,
                   kIdleCoflowMultiple, options.max_flow_count, options.user_quota_share)
      .value();
}

void Inventory::SetFlowCharge(Holding& holding, uint64_t flow_count) {
  const uint64_t change = flow_count - std::exchange(holding.charged_flow_count, flow_count);
  flow_count_ += change;
  usage_[holding.spec.owner_uid].flow_count += change;
}

bool Inventory::HasRoomForBytes(uint32_t owner_uid, uint64_t size, StorageRefund refund) const {
  const NodeOptions& options = services_.options;
  const auto found = usage_.find(owner_uid);
  const uint64_t user_bytes = found == usage_.end() ? 0 : found->second.byte_count;
  return services_.metrics.stored_bytes + size <= options.storage_quota_bytes + refund.byte_count &&
         user_bytes + size <=
             GetUserLimit(options, options.storage_quota_bytes) + refund.byte_count;
}

Result<> Inventory::ChargeBytes(Holding& holding, uint64_t size) {
  const NodeOptions& options = services_.options;
  const uint64_t quota = options.storage_quota_bytes;
  if (!HasRoomForBytes(holding.spec.owner_uid, size, {})) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "a flow of {} bytes exceeds what is left of storage_quota_bytes {}, or of "
                     "user_quota_share {} of it for uid {}",
                     size, quota, options.user_quota_share, holding.spec.owner_uid);
  }
  SetCharge(holding, holding.charged_bytes + size);
  return {};
}

void Inventory::SetCharge(Holding& holding, uint64_t size) {
  const uint64_t change = size - std::exchange(holding.charged_bytes, size);
  services_.metrics.stored_bytes += change;
  usage_[holding.spec.owner_uid].byte_count += change;
}

HoldingRef Inventory::OpenHolding(const CoflowSpec& spec, CoflowKey key, size_t flow_count,
                                  bool is_first_list) {
  if (!IsKnown(key) && facts_.ReadFact<ReceiverFact>({key, FactKind::kReceiver, 0})) return nullptr;
  const HoldingRef& holding = GetHolding(spec, key);
  if (holding->state > HoldingState::kSealed || holding->outcome.is_unknown) return nullptr;
  if (holding->state == HoldingState::kSealed && holding->open_count > 0 &&
      flow_count <= holding->digest.flow_count) {
    return holding;
  }
  Manifest& manifest = *holding->manifest;
  manifest.Reserve(flow_count);
  SetFlowCharge(*holding, flow_count);
  if (holding->state == HoldingState::kOpen) return holding;
  if (!spec.recomputable) facts_.ClaimFacts(key, FactKind::kReceiver);
  SetState(holding->state, HoldingState::kOpen);
  holding->is_orphaned = false;
  ++holding->open_count;
  holding->was_sealed = false;
  // It now takes only the flows that the lead lists for this host.
  if (holding->quarantine == Quarantine::kUnconfirmedDirectory)
    RestoreQuarantine(*holding, Quarantine::kNone);
  holding->expiry_timer.Stop();
  manifest.StartMonitoring();
  // After a restart, any attempt may replace an absent one.
  if (is_first_list) {
    for (const ManifestFlow& flow : manifest.GetFlows()) {
      if (flow.state == FlowState::kMissing || flow.state == FlowState::kLost)
        holding->removed_flows.push_back({flow.attempt, {}, flow.holder, FlowState::kMissing});
    }
    if (manifest.CountAbsentFlows() > 0) holding->NoteRemovedFlows();
    manifest.RemoveAbsentFlows();
  }
  SetCharge(*holding, manifest.GetTotalSize());
  NoteChange(key);
  return holding;
}

bool Inventory::SealHolding(Holding& holding) {
  holding.storage.FlushBatch();
  if (!holding.manifest->WriteParts(/*includes_last_part=*/true)) return false;
  holding.was_sealed = true;
  holding.digest = holding.manifest->GetDigest();
  holding.end_time = services_.now;
  EnterState(holding, HoldingState::kSealed);
  WriteFact(holding);
  return true;
}

void Inventory::RecordOutcome(Holding& holding, Outcome outcome) {
  outcome.is_lead_lost |= holding.is_abandoned && !outcome.IsFinal(holding.spec);
  COFLOW_CHECK(holding.state != HoldingState::kRestored);
  if (outcome.IsMoved(services_.options.host)) MarkMoved(holding.key);
  if (holding.outcome.IsFinal(holding.spec) || holding.outcome == outcome) return;
  // The retention of such a holding has not started while the coflow could run.
  if (holding.IsClosedWithoutLead() && (outcome.IsFinal(holding.spec) || outcome.is_lead_lost)) {
    const Time last_run_time = holding.spec.finish_late ? kNever : holding.BoundDeadline();
    holding.end_time = std::max(holding.end_time, std::min(services_.now, last_run_time));
  }
  holding.outcome = outcome;
  NoteChange(holding.key);
  if (holding.state <= HoldingState::kSealed) holding.end_time = services_.now;
  if (holding.state == HoldingState::kSealed && holding.AreAllFlowsReleased())
    return ReleaseHolding(holding.spec, holding.key, outcome);
  // The flows of a sealed manifest may have been acknowledged, so only their job frees them.
  if (holding.state == HoldingState::kSealed && outcome.is_unknown) return ScheduleExpiry(holding);
  if (holding.state < HoldingState::kSealed) {
    // Nothing shows that the flows of an earlier incarnation were not released.
    if (holding.state == HoldingState::kSuspended || outcome.IsSuccess()) {
      holding.is_orphaned |= outcome.IsSuccess() && !holding.spec.recomputable;
      // If the coflow goes on, these entries keep its released flows from being delivered again.
      std::vector<ManifestFlow> released_flows;
      if (!outcome.IsFinal(holding.spec) && !holding.is_orphaned) {
        for (const ManifestFlow& flow : holding.manifest->GetFlows()) {
          if (flow.state == FlowState::kReleased) released_flows.push_back(flow);
        }
      }
      DiscardManifest(holding);
      for (const ManifestFlow& flow : released_flows) holding.manifest->AddFlow(flow);
      holding.missing_flows.reset();
    }
    holding.storage.FlushBatch();
    while (!holding.manifest->WriteParts(/*includes_last_part=*/true)) {
    }
    holding.digest = holding.manifest->GetDigest();
  }
  if (holding.state <= HoldingState::kSealed) {
    EnterState(holding, holding.was_sealed && outcome.IsSuccess() ? HoldingState::kRetained
                                                                  : HoldingState::kExpiring);
  } else {
    if (holding.state == HoldingState::kReleased)
      holding.end_time = std::max(holding.end_time, services_.now);
    ScheduleExpiry(holding);
  }
  WriteFact(holding);
}

void Inventory::ResumeHolding(Holding& holding) {
  holding.outcome = {};
  ++holding.revocation_count;
  holding.expiry_timer.Stop();
  if (holding.state == HoldingState::kExpiring) {
    SetState(holding.state, HoldingState::kOpen);
    ++holding.open_count;
    holding.is_ending_committed = false;
    holding.missing_flows.reset();
    holding.unreleased_missing_flows.reset();
    holding.manifest->StartMonitoring();
    if (holding.manifest->CountAbsentFlows() > 0) holding.NoteRemovedFlows();
    holding.manifest->RemoveAbsentFlows();
    SetCharge(holding, holding.manifest->GetTotalSize());
  }
  holding.reported_state = HoldingState::kRestored;
  WriteFact(holding);
  NoteChange(holding.key);
}

void Inventory::DiscardManifest(Holding& holding) {
  holding.manifest->StopMonitoring();
  if (holding.is_orphaned) holding.orphaned_flows = std::move(holding.manifest);
  holding.manifest = CreateManifest(holding);
}

void Inventory::RecordAssignment(Holding& holding, uint32_t flow_count) {
  if (flow_count <= holding.assigned_flow_count) return;
  holding.assigned_flow_count = flow_count;
  WriteFact(holding);
}

void Inventory::RecordEarlyDelivery(Holding& holding) {
  if (holding.early_delivery != EarlyDelivery::kNone) return;
  holding.early_delivery = EarlyDelivery::kListed;
  WriteFact(holding);
}

void Inventory::ReleaseFlows(Holding& holding, std::span<const FlowId> flow_ids) {
  Manifest& manifest = *holding.manifest;
  const bool is_first_release = !holding.unreleased_missing_flows;
  std::vector<FlowId> released_ids = holding.ReleaseMissingFlows(flow_ids);
  // The end of a coflow without any stored flow logs no list.
  if (is_first_release && holding.unreleased_missing_flows && holding.missing_flows &&
      manifest.GetFlows().empty())
    holding.storage.LogMissingFlows({*holding.missing_flows, manifest.GetDigest()});
  bool has_absent_flow = !released_ids.empty();
  holding.storage.LogMissingFlowReleases(std::move(released_ids));
  for (const FlowId flow_id : flow_ids) {
    const ManifestFlow* flow = manifest.FindFlow(flow_id);
    has_absent_flow |= flow == nullptr && !holding.missing_flows && !holding.was_sealed;
    if (flow != nullptr && flow->state != FlowState::kReleased) {
      manifest.SetFlowState(*flow, FlowState::kReleased);
      holding.has_unwritten_releases = true;
    }
  }
  if (holding.AreAllFlowsReleased()) {
    return ReleaseHolding(holding.spec, holding.key, holding.outcome);
  }
  // No entry can record that release, so the holding must not be resumed. As after the release of
  // the whole holding, the coflow misses if it still runs.
  if (has_absent_flow && holding.IsClosedWithoutLead() && CanOutlastSilence(holding.spec)) {
    holding.is_abandoned = true;
    RecordOutcome(holding, holding.outcome);
  }
  NoteChange(holding.key);
}

bool Inventory::WriteReleases(Holding& holding) {
  if (holding.state == HoldingState::kReleased) return true;
  Manifest& manifest = *holding.manifest;
  if (!manifest.WriteParts(/*includes_last_part=*/true)) return false;
  // Parts count only with a fact.
  if (holding.state < HoldingState::kSealed && manifest.CountFlows(FlowState::kReleased) > 0) {
    holding.storage.FlushBatch();
    holding.digest = manifest.GetDigest();
    WriteFact(holding);
  }
  if (std::exchange(holding.has_unwritten_releases, false)) AwaitReleaseCommit(holding);
  return true;
}

std::function<void()> Inventory::CountUncommittedRelease(Holding& holding) {
  ++holding.uncommitted_release_count;
  return [reference = std::weak_ptr(holdings_.at(holding.key))] {
    if (const HoldingRef current = reference.lock()) --current->uncommitted_release_count;
  };
}

void Inventory::AwaitReleaseCommit(Holding& holding) {
  if (!holding.spec.recomputable)
    facts_.WaitUntilCommitted(kLazySync, CountUncommittedRelease(holding));
}

// The commit latency shows how slow this host is, and so how long its job needs for the Read.
// The senders of a short coflow count their wait from the deadline, so the time until then is free.
Time Inventory::GetLatestSharedReleaseTime(const Holding& holding) const {
  // The early sync of the release costs more than a few Receipts.
  constexpr uint32_t kMaxSecondReceiptCount = 4;
  constexpr int kReadTimePerCommitLatency = 4;
  if (holding.digest.flow_count <= kMaxSecondReceiptCount) return holding.end_time;
  if (IsBulk(holding.spec)) return holding.end_time + kLazyDelay;
  return kLazyDelay +
         std::clamp(holding.deadline, holding.end_time,
                    holding.end_time + kReadTimePerCommitLatency * facts_.GetCommitLatency());
}

// The bytes are dropped before the fact is committed, so that a release frees a full disk.
void Inventory::ReleaseHolding(const CoflowSpec& spec, CoflowKey key, const Outcome& outcome) {
  Holding& holding = *GetHolding(spec, key);
  if (holding.state == HoldingState::kReleased) {
    if (!std::exchange(holding.has_expired_unsealed, false)) return;
    WriteFact(holding);
    return AwaitReleaseCommit(holding);
  }
  const bool was_closed = holding.IsClosedWithoutLead();
  if (!holding.outcome.IsFinal(spec)) holding.outcome = outcome;
  if (!holding.outcome.IsFinal(spec)) {
    holding.is_abandoned |=
        !outcome.is_lead_lost && services_.options.membership->IsRemoved(spec.lead);
    holding.outcome.is_lead_lost |= holding.is_abandoned;
    if (was_closed || holding.is_abandoned) holding.deadline = holding.BoundDeadline();
  }
  holding.is_moved |= outcome.IsMoved(services_.options.host);
  const bool can_share_receipts = services_.now < GetLatestSharedReleaseTime(holding);
  holding.release_time = services_.now;
  holding.is_release_pending = holding.NeedsCopies() && holding.was_sealed && !holding.is_moved;
  holding.unreleased_end_time =
      std::exchange(holding.end_time, std::max(holding.deadline, services_.now));
  // On a full disk, this record overtakes the blocked ones together with the drop of the flows.
  if (holding.is_release_pending && holding.outcome.IsSuccess() &&
      !std::exchange(holding.has_tombstone, true)) {
    log_.AppendRecord(MakeGroup(key, GroupKind::kCopyTombstone),
                      CopyTombstoneRecord{services_.options.host, key});
  }
  EnterState(holding, HoldingState::kReleased);
  WriteFact(holding);
  AwaitReleaseCommit(holding);
  if (!holding.is_release_pending) return;
  facts_.WaitUntilReplicated(can_share_receipts ? kLazyDelay / 4 : kLazySync, [this, key] {
    if (Holding* released = FindHolding(key)) released->is_release_pending = false;
    NoteChange(key);
  });
}

void Inventory::MarkMoved(CoflowKey key) {
  Holding* holding = FindHolding(key);
  if (holding == nullptr || !IsKnown(key) || std::exchange(holding->is_moved, true)) return;
  if (holding->state == HoldingState::kReleased) return WriteFact(*holding);
  ReleaseHolding(holding->spec, key, {});
}

void Inventory::RestoreQuarantine(Holding& holding, Quarantine quarantine) {
  holding.quarantine = quarantine;
  if (quarantine == Quarantine::kNone || holding.state == HoldingState::kReleased) {
    quarantined_keys_.erase(holding.key);
  } else {
    quarantined_keys_.insert(holding.key);
  }
}

void Inventory::SetQuarantine(Holding& holding, Quarantine quarantine) {
  if (holding.quarantine == quarantine) return;
  RestoreQuarantine(holding, quarantine);
  WriteFact(holding);
  NoteChange(holding.key);
}

void Inventory::CheckCreationTime(Holding& holding) {
  if (holding.open_count == 0 || holding.quarantine != Quarantine::kNone) return;
  recovery_marker_.MayHaveLostFacts(holding.spec, holding.deadline)
      ? SetQuarantine(holding, Quarantine::kRecovered)
      : recovery_marker_.RecordLaterCoflow(holding.spec);
}

bool Inventory::RestoreAcceptedManifest(Holding& holding, uint64_t accepted_sum) {
  if (accepted_sum == 0 || holding.state != HoldingState::kOpen) return false;
  Manifest& manifest = *holding.manifest;
  std::erase_if(holding.removed_flows, [&](const ManifestFlow& flow) {
    return manifest.FindFlow(flow.attempt.flow_id) != nullptr;
  });
  ManifestDigest digest = manifest.GetDigest();
  for (const ManifestFlow& flow : holding.removed_flows) digest.Add(flow.attempt);
  if (digest.sum != accepted_sum) return false;
  for (const ManifestFlow& flow : holding.removed_flows) manifest.AddFlow(flow);
  SetCharge(holding, std::max(holding.charged_bytes, manifest.GetTotalSize()));
  while (!SealHolding(holding)) {
  }
  return true;
}

void Inventory::CheckAcceptedManifest(CoflowKey key, uint64_t accepted_sum) {
  Holding* holding = accepted_sum == 0 ? nullptr : FindHolding(key);
  if (holding == nullptr || !holding->was_sealed || holding->digest.sum == accepted_sum) return;
  if (accepted_sum != kLostManifestSum) return SetQuarantine(*holding, Quarantine::kOtherAttempts);
  if (!holding->outcome.IsSuccess() && holding->HasAcceptableManifest() &&
      holding->quarantine != Quarantine::kOtherReceiver)
    SetQuarantine(*holding, Quarantine::kUnverified);
}

void Inventory::DeferRetention(Holding& holding, Time start_time) {
  holding.min_retention_start = start_time;
  if (holding.expiry_timer.IsSet()) ScheduleExpiry(holding);
}

void Inventory::EnterState(Holding& holding, HoldingState state) {
  SetState(holding.state, state);
  holding.removed_flows = std::vector<ManifestFlow>();
  // The log can have a list from before the holding was resumed.
  if (holding.was_sealed) holding.missing_flows.reset();
  if (!holding.NeedsCopies()) holding.manifest->StopMonitoring();
  SetFlowCharge(holding, state == HoldingState::kReleased ? 0 : holding.CountListedFlows());
  if (state == HoldingState::kReleased) {
    holding.orphaned_flows.reset();
    holding.storage.DropFlows();
    quarantined_keys_.erase(holding.key);
    holding.missing_flows.reset();
    holding.unreleased_missing_flows.reset();
    SetCharge(holding, 0);
    if (--unreleased_count_ == 0) retention_clock_.StopRecording();
  }
  ScheduleExpiry(holding);
  NoteChange(holding.key);
}

void Inventory::WriteFact(const Holding& holding) {
  if (holding.spec.recomputable) return;
  std::vector<ClockTime> end_time{{services_.options.clock_id, holding.end_time}};
  // The next incarnation reads the removal of the lead from its own cluster file.
  Outcome outcome = holding.outcome;
  if (holding.state == HoldingState::kSealed && !outcome.is_lead_lost) outcome.is_unknown = false;
  facts_.WriteFact(
      {holding.key, FactKind::kReceiver, 0},
      ReceiverFact{holding.spec, outcome, holding.digest, holding.was_sealed,
                   holding.state == HoldingState::kReleased, std::move(end_time), holding.is_moved,
                   holding.assigned_flow_count, holding.quarantine, holding.has_expired_unsealed,
                   holding.early_delivery, holding.is_abandoned});
}

void Inventory::ScheduleExpiry(Holding& holding) {
  if (holding.FindOrphanedFlows() != nullptr) return;  // See OrphanTable.
  const NodeOptions& options = services_.options;
  const CoflowSpec& spec = holding.spec;
  // For so long after `holding.deadline`, the coflow can run on the lead's clock.
  const Duration overrun =
      Scale(spec.timeout, 2 * kClockRateTolerance) +
      (spec.finish_late ? Scale(options.copy_retention, 1 + 2 * kClockRateTolerance) : 0s);
  Time start_time = std::max(holding.end_time, holding.min_retention_start);
  // A removed lead can be listed again, also during a restart, and the coflow then goes on.
  if ((holding.state == HoldingState::kSealed && !holding.outcome.is_lead_lost) ||
      (holding.IsClosedWithoutLead() &&
       (options.membership->IsRemoved(spec.lead) || CanOutlastSilence(spec)))) {
    start_time = std::max(start_time, holding.BoundDeadline() + overrun);
  }
  Duration retention = spec.retention;
  if (holding.state == HoldingState::kReleased) {
    retention = options.retry_period;
    if (holding.manifest->GetFlows().size() > kSliceSize && holding.outcome.IsFinal(holding.spec))
      holding.trim_timer.SetIfEarlier(RoundUpToSecond(services_.now + options.retry_period));
    // While the coflow can run, its list would open a new holding.
    if (!holding.outcome.IsFinal(spec) && !holding.is_moved &&
        (!holding.outcome.is_lead_lost || holding.is_abandoned ||
         options.membership->IsRemoved(spec.lead))) {
      retention += overrun;
    }
  } else if (holding.state == HoldingState::kExpiring && holding.CountListedFlows() == 0 &&
             !holding.outcome.IsFailure(holding.spec)) {
    retention = options.missed_retention;  // No Read can get a flow or a miss from it.
  } else if (holding.state == HoldingState::kExpiring && retention == 0s) {
    // A job that has waited long for its flows may need as long to use those that arrived.
    retention =
        std::max(options.missed_retention, std::min(holding.spec.timeout, options.copy_retention));
  }
  if (retention > 0s && (holding.state != HoldingState::kSealed || holding.outcome.is_unknown)) {
    holding.expiry_timer.Set(RoundUpToSecond(start_time + retention));
    if (holding.state == HoldingState::kRetained && !holding.spec.recomputable)
      retention_clock_.RecordUntil(holding.expiry_timer.GetTime());
  }
}

void Inventory::ExpireHolding(Holding& holding) {
  holding.has_expired_unsealed = !holding.was_sealed && !holding.outcome.IsFailure(holding.spec);
  ReleaseHolding(holding.spec, holding.key, holding.outcome);
}

void Inventory::HandleExpiry(Holding& holding) {
  if (holding.state != HoldingState::kReleased) return ExpireHolding(holding);
  if (holding.is_release_pending)
    return holding.expiry_timer.Set(RoundUpToSecond(services_.now + 1s));
  if (!holding.spec.recomputable) facts_.EraseFacts(holding.key, FactKind::kReceiver);
  if (holding.has_tombstone) DropTombstone(holding.key);
  if (--usage_[holding.spec.owner_uid].holding_count == 0) usage_.erase(holding.spec.owner_uid);
  if (holding.spec.finish_late || holding.outcome.is_lead_lost) NoteChange(holding.key);
  holdings_.erase(CoflowKey{holding.key});
}

// After a final outcome, a crash between the two changes only ends the record early.
void Inventory::EraseManifest(Holding& holding) {
  holding.manifest = CreateManifest(holding);
  if (holding.spec.recomputable) return;
  facts_.EraseFacts(holding.key, FactKind::kReceiver);
  WriteFact(holding);
}

ReceiptFrame Inventory::MakeListedReceipt(const Holding& holding, const Attempt& attempt) const {
  ReceiptFrame receipt{holding.key,
                       attempt.flow_id,
                       attempt.checksum,
                       AttemptResult::kPending,
                       /*is_released=*/!holding.NeedsCopies() && !holding.is_release_pending &&
                           !holding.MayHaveSucceededElsewhere() && !holding.MayHaveLostManifest(),
                       holding.outcome};
  if (holding.outcome.IsSuccess() && holding.HasAcceptableManifest())
    receipt.result = AttemptResult::kAccepted;
  if (holding.is_moved) receipt.result = AttemptResult::kMoved;
  if (receipt.result == AttemptResult::kAccepted && !receipt.is_released)
    receipt.log_sequence = incarnations_.GetSyncedSequence();
  return receipt;
}

ReceiptFrame Inventory::MakeReceipt(const Holding& holding, const Attempt& attempt) const {
  ReceiptFrame receipt = MakeListedReceipt(holding, attempt);
  // No later Receipt can judge the attempt if a success has no manifest, so the sender must not
  // poll.
  receipt.outcome.is_unknown |= holding.outcome.IsSuccess() && !holding.HasAcceptableManifest();
  if (receipt.result != AttemptResult::kAccepted) return receipt;
  const Manifest* manifest = holding.manifest.get();
  Manifest reread(facts_, holder_monitor_, holding.key, holding.spec.recomputable);
  if (manifest->GetFlows().empty()) {
    while (!reread.ReadParts(holding.digest.flow_count, *manifest)) {
    }
    manifest = &reread;
  }
  const ManifestFlow* flow = manifest->FindFlow(attempt.flow_id);
  if (manifest->GetDigest() != holding.digest) {
    receipt.result = AttemptResult::kPending;
    receipt.outcome.is_unknown = true;
  } else if (flow == nullptr || flow->attempt != attempt) {
    receipt.result = flow == nullptr ? AttemptResult::kUnlisted : AttemptResult::kConflict;
    receipt.is_released = true;
  }
  return receipt;
}

// Rereading a large manifest for each late sender would take too long.
void Inventory::TrimHolding(Holding& holding) {
  if (holding.digest.flow_count <= kSliceSize && !holding.spec.recomputable)
    holding.manifest = CreateManifest(holding);
}

void Inventory::Describe(CoflowListing& listing) const {
  if (listing.IsRunningOnly()) return;
  listing.VisitTable(holdings_, [&](CoflowKey key, const HoldingRef& holding) {
    // `coflow prune` must repeat a release that has failed.
    if (holding->state == HoldingState::kReleased && holding->uncommitted_release_count == 0)
      return;
    if (CoflowReport* report = listing.AddReport(key, holding->spec))
      DescribeHolding(*holding, *report);
  });
}

void Inventory::DescribeHolding(const Holding& holding, CoflowReport& report) const {
  const Manifest& manifest = *holding.manifest;
  report.update = holding.outcome.ToUpdate();
  report.outcome_unknown = holding.outcome.is_unknown;
  report.inbound_flow_count = holding.CountListedFlows();
  report.verified_flow_count =
      manifest.CountFlows(FlowState::kStored) + manifest.CountFlows(FlowState::kReleased);
  report.announced_bytes = holding.charged_bytes;
  report.received_bytes = manifest.GetTotalSize();
  if (holding.state > HoldingState::kSealed || holding.outcome.is_unknown) {
    const bool is_released = holding.state == HoldingState::kReleased;
    report.age = services_.now - (is_released ? holding.unreleased_end_time : holding.end_time);
  }
}

}  // namespace coflow
