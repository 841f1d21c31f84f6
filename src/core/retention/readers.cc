#include "core/retention/readers.h"

#include "base/error.h"
#include "base/foreign_flow.h"
#include "core/retention/quarantine.h"

namespace coflow {
namespace {

// How long a read waits without progress for lost flows, and a release for its commit, in outcome
// timeouts.
constexpr int kStorageTimeoutMultiple = 5;
constexpr Duration kMaxListWait = 300ms;

Error MakeUnrecordedFlowError(const CoflowSpec& spec, FlowId flow_id) {
  return MakeError(ErrorCode::kOutcomeUnknown,
                   "this host has no record of flow {} of coflow {}: it has not arrived, or the "
                   "record of its delivery has expired or was lost",
                   flow_id, spec.id)
      .value();
}

}  // namespace

Readers::Operation::Operation(Readers& readers, Kind request_kind, ViewRef coflow_view)
    : kind(request_kind),
      view(std::move(coflow_view)),
      timer(readers.services_.timers, [this, &readers] { readers.NoteChange(view->key); }) {}

Readers::Operation& Readers::AddOperation(RequestHandle handle, Kind kind, const ViewRef& view) {
  // The lead contacts a receiver by itself, unless the coflow is over or its lead has restarted.
  if (view->GetState() == ViewState::kIdle &&
      (inventory_.FindHolding(view->key) == nullptr || !inventory_.IsKnown(view->key)) &&
      !view->host_state.list_index && !view->host_state.is_watching) {
    view->QueryLeadAfter(std::min<Duration>(view->spec.timeout, kMaxListWait));
  }
  NoteChange(view->key);
  return operations_.Emplace(view->key, handle, *this, kind, view);
}

void Readers::HandleRead(RequestHandle handle, ReadRequest request, const ViewRef& view) {
  std::vector<FlowId>& ids = request.flow_ids;
  if (!std::ranges::is_sorted(ids)) std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  Operation& operation =
      AddOperation(handle, request.allow_unknown_status ? Kind::kReadAnyStatus : Kind::kRead, view);
  operation.flow_ids = std::move(ids);
  if (request.verify_storage) operation.verification = Verification::kRequested;
}

void Readers::HandleRelease(RequestHandle handle, ReleaseRequest request, const ViewRef& view) {
  AddOperation(handle, request.force_sync ? Kind::kSyncedRelease : Kind::kRelease, view).flow_ids =
      std::move(request.flow_ids);
}

// A release takes effect even if its client has gone.
void Readers::HandleDisconnect(ClientId client) {
  operations_.EraseClient(client, [this](const Operation& operation) {
    NoteChange(operation.view->key);
    return operation.kind < Kind::kRelease;
  });
}

void Readers::FinishReleases() {
  for (const auto& [key, reference] : inventory_.GetHoldings()) {
    Holding& holding = *reference;
    operations_.EraseIf(key, [&](RequestHandle /*handle*/, const Operation& operation) {
      if (operation.IsBetweenReleaseSlices() && holding.state != HoldingState::kReleased)
        inventory_.ReleaseFlows(holding,
                                std::span(operation.flow_ids).subspan(operation.next_index));
      return false;
    });
    if (!holding.has_unwritten_releases) continue;
    while (!inventory_.WriteReleases(holding)) {
    }
  }
}

void Readers::HandleRecovery() {
  for (const CoflowKey key : std::exchange(unrecovered_keys_, {})) NoteChange(key);
}

bool Readers::AnswerRequests() {
  if (changed_keys_.empty()) return false;
  for (const CoflowKey key : std::exchange(changed_keys_, {})) {
    // A release starts after the earlier reads of its client, and any read waits for the slices
    // of a release.
    std::optional<ClientId> reading_client;
    bool is_releasing = false;
    operations_.EraseIf(key, [&](RequestHandle /*handle*/, const Operation& operation) {
      is_releasing |= operation.IsBetweenReleaseSlices();
      return false;
    });
    operations_.EraseIf(key, [&](RequestHandle handle, Operation& operation) {
      const bool is_read = operation.kind < Kind::kRelease;
      if (!is_read && reading_client == handle.client && !operation.IsBetweenReleaseSlices())
        return false;
      const bool is_answered = !(is_read && is_releasing) && AnswerRequest(handle, operation);
      is_releasing |= !is_answered && operation.IsBetweenReleaseSlices();
      if (is_read && !is_answered) reading_client = handle.client;
      return is_answered;
    });
  }
  return true;
}

bool Readers::AnswerRequest(RequestHandle handle, Operation& operation) {
  if (operation.verification == Verification::kRunning) return false;
  std::optional<NodeReply> reply = AdvanceOperation(handle, operation);
  FlowData* data = reply ? std::get_if<FlowData>(&*reply) : nullptr;
  if (data != nullptr && operation.verification == Verification::kRequested) {
    StartVerification(handle, operation, *data);
    return false;
  }
  // The reply is not collected again after the commit, because later releases would starve it.
  const Error* error = reply ? std::get_if<Error>(&*reply) : nullptr;
  if ((data != nullptr || (error != nullptr && error->code == ErrorCode::kNotFound)) &&
      std::exchange(operation.reports_uncommitted_release, false)) {
    operation.held_reply = std::move(reply);
    operation.expiry = kNever;
    facts_.WaitUntilCommitted(0s, [this, handle, key = operation.view->key] {
      if (Operation* waiting = operations_.Find(key, handle)) waiting->can_send_held_reply = true;
      NoteChange(key);
    });
    reply = CheckReleaseTimeout(operation);
  }
  if (reply) services_.environment.SendReply(handle, std::move(*reply));
  return reply.has_value();
}

void Readers::StartVerification(RequestHandle handle, Operation& operation, const FlowData& data) {
  operation.verification = Verification::kRunning;
  operation.data = {};
  operation.next_index = 0;
  operation.expiry = kNever;
  const CoflowKey key = operation.view->key;
  scrubber_.VerifyFlows(key, data.flows, [this, key, handle] {
    if (Operation* waiting = operations_.Find(key, handle))
      waiting->verification = Verification::kNone;
    NoteChange(key);
  });
}

bool Readers::KeepWaiting(Operation& operation, Duration timeout) {
  if (operation.expiry == kNever) operation.expiry = services_.now + timeout;
  if (services_.now >= operation.expiry) return false;
  operation.timer.Set(operation.expiry);
  return true;
}

std::optional<NodeReply> Readers::AdvanceOperation(RequestHandle handle, Operation& operation) {
  if (services_.now >= operation.reply_time) return FinishRelease(handle, operation);
  if (operation.reply_time != kNever) return std::nullopt;
  if (operation.held_reply)
    return operation.can_send_held_reply ? std::move(operation.held_reply)
                                         : CheckReleaseTimeout(operation);
  const CoflowView& view = *operation.view;
  Holding* holding = inventory_.FindHolding(view.key);
  const bool has_ended = holding != nullptr && holding->HasOutcome();
  const auto has_recorded_end = [&] {
    const auto fact = facts_.ReadFact<ReceiverFact>({view.key, FactKind::kReceiver, 0});
    return fact && (fact->is_released || fact->outcome.IsFinal(view.spec));
  };
  // A restarted lead or receiver has the outcome only after its catch-up, so that limits the wait.
  const bool is_recovering = !inventory_.IsKnown(view.key) &&
                             (has_recorded_end() || (view.spec.lead == services_.options.host &&
                                                     !IsCurrentLead(services_, view.spec)));
  if (!has_ended && view.GetState() < ViewState::kLeadSilent &&
      !view.IsMoved(services_.options.host) && !is_recovering) {
    operation.expiry = kNever;
    return std::nullopt;
  }
  // Only the lead's flow count distinguishes a host that receives nothing from one without a
  // record.
  const bool is_awaiting_flow_count = holding == nullptr && operation.kind < Kind::kRelease &&
                                      operation.flow_ids.empty() &&
                                      operation.view->QueryFlowCount();
  if (!inventory_.IsKnown(view.key)) {
    unrecovered_keys_.insert(view.key);
    if (KeepWaiting(operation, kStorageTimeoutMultiple * services_.options.outcome_timeout))
      return std::nullopt;
    return facts_.ExplainError(MakeError(ErrorCode::kUnavailable,
                                         "the flows of coflow {} are not available yet",
                                         view.spec.id)
                                   .value());
  }
  if (is_awaiting_flow_count && KeepWaiting(operation, 2 * services_.options.outcome_timeout))
    return std::nullopt;
  // The receiver is still recording the outcome.
  if (holding != nullptr && !has_ended && view.GetState() == ViewState::kFinished)
    return std::nullopt;
  if (operation.kind >= Kind::kRelease) return AdvanceRelease(handle, operation);
  if (auto error = facts_.GetFencingError()) return std::move(*error);
  if (holding != nullptr && owner_check_.DefersRead(*holding)) return std::nullopt;
  if (holding != nullptr && holding->state == HoldingState::kSealed) {
    if (!std::exchange(operation.has_searched_outcome, true)) outcome_search_.StartSearch(*holding);
    if (outcome_search_.IsSearching(view.key)) return std::nullopt;
  }
  if (const std::optional<Time> time = GetConfirmationTime(operation, holding)) {
    std::optional<Result<>> confirmed = ConfirmTable(handle, operation, *time);
    if (!confirmed) return std::nullopt;
    if (!*confirmed) return std::move(confirmed->error());
    // Until its lease ends, a replaced daemon can name the flows that this one has as missing.
    const Time lease_expiry = facts_.GetLease().GetPredecessorExpiry();
    if (holding != nullptr && !holding->outcome.IsSuccess() && services_.now < lease_expiry) {
      operation.timer.Set(lease_expiry);
      return std::nullopt;
    }
  }
  if (holding != nullptr && !CommitManifest(handle, operation, *holding)) {
    if (KeepWaiting(operation, kStorageTimeoutMultiple * services_.options.outcome_timeout))
      return std::nullopt;
    return facts_.ExplainError(MakeError(ErrorCode::kUnavailable,
                                         "the manifest of coflow {} is not durable yet",
                                         view.spec.id)
                                   .value());
  }
  return AdvanceRead(handle, operation);
}

// A host without a record takes the flows of a recent miss for missing, so the record precedes
// their delivery. A success has committed its manifests, and so has an earlier incarnation.
bool Readers::CommitManifest(RequestHandle handle, Operation& operation, Holding& holding) {
  if (holding.spec.recomputable || holding.manifest->CountFlows(FlowState::kStored) == 0 ||
      (!holding.outcome.IsFinal(holding.spec) && operation.kind == Kind::kRead)) {
    return true;
  }
  const bool commits_ending = holding.state == HoldingState::kExpiring &&
                              !holding.is_ending_committed && holding.open_count > 0;
  const bool commits_delivery = holding.CanOpenAfterRead() && !holding.is_early_delivery_committed;
  if (!commits_ending && !commits_delivery) return true;
  if (std::exchange(operation.is_committing, true)) return false;
  if (commits_delivery) inventory_.RecordEarlyDelivery(holding);
  facts_.WaitUntilCommitted(0s, [this, handle, commits_ending, commits_delivery, key = holding.key,
                                 open_count = holding.open_count] {
    if (Operation* waiting = operations_.Find(key, handle)) waiting->is_committing = false;
    Holding* committed = inventory_.FindHolding(key);
    if (committed != nullptr && committed->open_count == open_count) {
      committed->is_ending_committed |= commits_ending;
      committed->is_early_delivery_committed |= commits_delivery;
    }
    NoteChange(key);
  });
  return false;
}

// A daemon that has replaced this one unnoticed can have received the flows, or released them. The
// lease delays only its releases and its partial results, and not a success.
std::optional<Time> Readers::GetConfirmationTime(const Operation& operation,
                                                 const Holding* holding) const {
  const CoflowView& view = *operation.view;
  const bool is_final = view.GetOutcome().IsFinal(view.spec) ||
                        (holding != nullptr && holding->outcome.IsFinal(view.spec));
  const bool is_released =
      holding != nullptr && holding->state == HoldingState::kReleased && holding->was_sealed;
  if (view.spec.recomputable || is_released || view.IsMoved(services_.options.host) ||
      (!is_final && operation.kind == Kind::kRead)) {
    return std::nullopt;
  }
  if (!view.GetOutcome().IsSuccess() || (holding != nullptr && holding->was_sealed))
    return barrier_.GetLeaseStart();
  if (holding == nullptr && view.GetFlowCount() == 0U) return std::nullopt;
  return services_.now;
}

std::optional<Result<>> Readers::ConfirmTable(RequestHandle handle, Operation& operation,
                                              Time time) {
  if (std::exchange(operation.has_requested_confirmation, true)) return operation.confirmation;
  if (barrier_.IsConfirmed(time)) return operation.confirmation = Result<>();
  barrier_.WaitUntilConfirmed(time, [this, handle, key = operation.view->key](Result<> result) {
    if (Operation* waiting = operations_.Find(key, handle))
      waiting->confirmation = std::move(result);
    NoteChange(key);
  });
  return std::nullopt;
}

// Only an entry of the manifest can record the release of a single flow.
std::optional<Error> Readers::CheckReleasedFlows(const Operation& operation,
                                                 const Holding* holding) const {
  const CoflowView& view = *operation.view;
  const Outcome outcome = view.GetOutcome();
  // A view also finishes if its lead is removed, which can be undone.
  const bool can_run =
      view.GetState() == ViewState::kFinished
          ? CanOutlastSilence(view.spec) && !outcome.IsFinal(view.spec) && !outcome.is_lead_lost
          : view.spec.finish_late;
  if (!can_run || view.IsMoved(services_.options.host) || operation.next_index > 0 ||
      (holding != nullptr && holding->HasOutcome())) {
    return std::nullopt;
  }
  for (const FlowId id : operation.flow_ids) {
    if (holding != nullptr && holding->manifest->FindFlow(id) != nullptr) continue;
    return MakeError(ErrorCode::kOutcomeUnknown,
                     "nothing was released: flow {} of coflow {} can still arrive, and lead {} is "
                     "silent; repeat the call, or release only flows that a Read has returned",
                     id, view.spec.id, view.spec.lead)
        .value();
  }
  return std::nullopt;
}

std::optional<NodeReply> Readers::AdvanceRelease(RequestHandle handle, Operation& operation) {
  const CoflowView& view = *operation.view;
  if (!operation.is_committing) {
    // Each slice changes the holding, which would start the next in the same iteration.
    if (operation.IsBetweenReleaseSlices() && operation.timer.IsSet()) return std::nullopt;
    Holding* holding = inventory_.FindHolding(view.key);
    if (auto error = CheckReleasedFlows(operation, holding)) return std::move(*error);
    if (!view.spec.recomputable &&
        (holding == nullptr || holding->state != HoldingState::kReleased))
      operation.release_time = std::min(operation.release_time, services_.now);
    if (holding == nullptr && operation.flow_ids.empty() &&
        !inventory_.HasRoomForHolding(view.spec.owner_uid)) {
      // No flow can arrive after a final outcome, so that release needs no record.
      if (view.GetOutcome().IsFinal(view.spec)) return FinishRelease(handle, operation);
      return MakeError(
                 ErrorCode::kResourceExhausted,
                 "cannot record the release of coflow {}: uid {} has reached its share of the "
                 "recent coflows of host {}; repeat it after retry_period",
                 view.spec.id, view.spec.owner_uid, services_.options.host)
          .value();
    }
    bool is_written = true;
    if (operation.flow_ids.empty()) {
      inventory_.ReleaseHolding(view.spec, view.key, view.GetOutcome());
    } else if (holding != nullptr && holding->state != HoldingState::kReleased) {
      const auto ids = std::span(operation.flow_ids).subspan(operation.next_index);
      if (view.GetState() == ViewState::kFinished)
        inventory_.RecordOutcome(*holding, view.GetOutcome());
      const auto slice = ids.first(std::min(ids.size(), kSliceSize));
      inventory_.ReleaseFlows(*holding, slice);
      operation.next_index += slice.size();
      if (ids.size() > kSliceSize) {
        operation.timer.Set(services_.now + kSliceInterval);
        return std::nullopt;
      }
      is_written = inventory_.WriteReleases(*holding);
    }
    if (operation.flow_ids.size() > kSliceSize) NoteChange(view.key);  // For the waiting reads.
    if (view.spec.recomputable) return Done{};
    operation.is_committing = true;
    operation.expiry = kNever;
    // Commits are ordered, so the next slice waits for this one instead of delaying other coflows.
    const bool is_urgent = operation.kind == Kind::kSyncedRelease;
    facts_.WaitUntilCommitted(is_urgent || !is_written ? 0s : kLazySync, [=, this, key = view.key] {
      if (is_written)
        return facts_.CommitSyncedVersion(is_urgent, [=, this] { ScheduleReply(key, handle); });
      if (Operation* release = operations_.Find(key, handle)) release->is_committing = false;
      NoteChange(key);
    });
  }
  return CheckReleaseTimeout(operation);
}

void Readers::ScheduleReply(CoflowKey key, RequestHandle handle) {
  Operation* release = operations_.Find(key, handle);
  if (release == nullptr) return;
  // The Receipts may just be leaving. A job at its senders' quotas sends again after the reply.
  const Duration delay = release->kind == Kind::kRelease ? 2 * kLazyDelay : Duration{};
  release->reply_time = std::max(services_.now + delay, facts_.GetLease().GetPredecessorExpiry());
  const Time time = release->reply_time;
  delay > 0s ? release->timer.SetLazily(time) : release->timer.Set(time);
}

std::optional<NodeReply> Readers::CheckReleaseTimeout(Operation& operation) {
  if (KeepWaiting(operation, kStorageTimeoutMultiple * services_.options.outcome_timeout))
    return std::nullopt;
  return facts_.ExplainError(MakeError(ErrorCode::kUnavailable,
                                       "the release of coflow {} is not durable yet",
                                       operation.view->spec.id)
                                 .value());
}

// The loss of the disk undoes a release that the witnesses lack. And a deputy erases their record
// if this host is removed, so that the disk restores the flows if that removal is undone.
bool Readers::PrepareReleaseReport(Operation& operation, Holding& holding) {
  if (holding.has_unwritten_releases && !inventory_.WriteReleases(holding)) return false;
  operation.reports_uncommitted_release |= holding.uncommitted_release_count > 0;
  return true;
}

std::optional<NodeReply> Readers::WaitForDurableRelease(RequestHandle handle,
                                                        Operation& operation) {
  if (!std::exchange(operation.is_committing, true)) {
    operation.expiry = kNever;
    facts_.WaitUntilCommitted(0s, [this, handle, key = operation.view->key] {
      if (Operation* waiting = operations_.Find(key, handle)) waiting->is_committing = false;
      NoteChange(key);
    });
  }
  return CheckReleaseTimeout(operation);
}

// A commit confirms the table. A release that has found nothing to write needs a ballot check,
// because a daemon that has replaced this one can have those flows.
std::optional<NodeReply> Readers::FinishRelease(RequestHandle handle, Operation& operation) {
  if (operation.release_time == kNever) return Done{};
  std::optional<Result<>> confirmed = ConfirmTable(handle, operation, operation.release_time);
  if (!confirmed) return std::nullopt;
  return *confirmed ? NodeReply(Done{}) : std::move(confirmed->error());
}

std::optional<NodeReply> Readers::AdvanceRead(RequestHandle handle, Operation& operation) {
  const CoflowView& view = *operation.view;
  const CoflowSpec& spec = view.spec;
  Holding* holding = inventory_.FindHolding(view.key);
  const Outcome outcome =
      holding != nullptr && holding->outcome.IsFinal(spec) ? holding->outcome : view.GetOutcome();
  const HostId host = services_.options.host;
  if (view.IsMoved(host) || (holding != nullptr && holding->is_moved)) {
    return MakeError(ErrorCode::kNotFound,
                     "the flows of coflow {} were moved from host {} to another receiver", spec.id,
                     host)
        .value();
  }
  // A lead that has lost facts can deny that this host is a receiver, but only a receiver has a
  // holding, unless a Release has created it.
  const bool is_receiver =
      holding != nullptr && (holding->state != HoldingState::kReleased ||
                             holding->digest.flow_count > 0 || holding->assigned_flow_count > 0);
  if (outcome.IsSuccess() && view.GetFlowCount() == 0U && operation.flow_ids.empty() &&
      !is_receiver) {
    return FlowData{outcome.ending};
  }
  if (outcome.IsSuccess() && operation.flow_ids.empty() && !spec.recomputable && is_receiver &&
      holding->state != HoldingState::kReleased &&
      holding->digest.flow_count < holding->assigned_flow_count) {
    return MakeError(ErrorCode::kDataLoss,
                     "coflow {} has succeeded without the flows that were moved to host {}, "
                     "because that host or lead {}, and its witnesses, have lost the move",
                     spec.id, host, spec.lead)
        .value();
  }
  const bool has_record =
      holding != nullptr && (holding->was_sealed || (holding->state == HoldingState::kReleased &&
                                                     !holding->has_expired_unsealed));
  if (outcome.IsSuccess() && !has_record && spec.recomputable) {
    return MakeError(ErrorCode::kDataLoss,
                     "host {} no longer has the flows of coflow {}, which is recomputable and so "
                     "does not survive a restart",
                     host, spec.id)
        .value();
  }
  // A release is recorded only for retry_period, so no record is no proof of a release or a loss.
  if (outcome.IsSuccess() && !has_record) {
    return MakeError(ErrorCode::kOutcomeUnknown,
                     "coflow {} has succeeded, but neither host {} nor its witnesses have a record "
                     "of flows that it received",
                     spec.id, services_.options.host)
        .value();
  }
  // A holding without flows expires before the coflow's retention, unless it knows of the miss.
  const bool has_expired_early = holding != nullptr && !has_record &&
                                 holding->digest.flow_count == 0 && outcome.IsFailure(spec);
  if (holding != nullptr && holding->state == HoldingState::kReleased && !has_expired_early) {
    if (!has_record && !outcome.IsFailure(spec))
      return facts_.ExplainError(MakeUnknownOutcomeError(spec));
    if (!PrepareReleaseReport(operation, *holding)) return WaitForDurableRelease(handle, operation);
    return MakeError(ErrorCode::kNotFound,
                     "the flows of coflow {} were released, or their retention has ended", spec.id)
        .value();
  }
  if (holding != nullptr && holding->quarantine != Quarantine::kNone) {
    if (holding->quarantine == Quarantine::kOtherAttempts || operation.kind != Kind::kReadAnyStatus)
      return MakeQuarantineError(spec, host, holding->quarantine);
  } else if (outcome.IsFinal(spec)) {
    operation.data.status = outcome.ending;
  } else if (operation.kind != Kind::kReadAnyStatus) {
    return facts_.ExplainError(MakeUnknownOutcomeError(spec));
  }
  const bool has_whole_list = holding != nullptr &&
                              (holding->was_sealed || holding->missing_flows) &&
                              std::max(view.GetFlowCount().value_or(0),
                                       holding->assigned_flow_count) <= holding->CountListedFlows();
  if (outcome.IsFailure(spec) && operation.flow_ids.empty() && !has_whole_list) {
    operation.flow_ids = lead_.ListOwnLateFlows(view.key);
    if (operation.flow_ids.empty()) {
      return MakeError(ErrorCode::kMissed,
                       "coflow {} is missed ({}), and this host cannot name the missing flows "
                       "because it lacks the flow list; pass flow_ids to read any that arrived",
                       spec.id, GetName(outcome.miss_reason))
          .value();
    }
  }
  if (holding == nullptr || !holding->HasFlowRecord()) return ReadUnrecordedFlows(operation);
  if (outcome.IsSuccess() && holding->manifest->GetDigest() != holding->digest) {
    return MakeError(ErrorCode::kDataLoss,
                     "neither this host nor its witnesses have the manifest of coflow {}", spec.id)
        .value();
  }
  return CollectFlows(handle, operation, *holding, outcome.IsSuccess());
}

// This host forgets a release retry_period after the deadline, and `coflow recover` can lose any
// record. A flow without one can thus have been delivered, unless the miss is recent.
NodeReply Readers::ReadUnrecordedFlows(Operation& operation) const {
  const CoflowView& view = *operation.view;
  const std::optional<Time> deadline = view.GetSafeDeadline();
  const Duration period =
      services_.options.retry_period / (IsCurrentLead(services_, view.spec) ? 1 : 2);
  const Holding* holding = inventory_.FindHolding(view.key);
  const bool is_recent_miss =
      (holding == nullptr || holding->early_delivery == EarlyDelivery::kNone) &&
      view.GetOutcome().IsFailure(view.spec) && deadline && services_.now < *deadline + period &&
      !inventory_.GetRecoveryMarker().MayHaveLostRecord(view.spec, *deadline);
  if (!is_recent_miss && !operation.flow_ids.empty())
    return MakeUnrecordedFlowError(view.spec, operation.flow_ids.front());
  return FlowData{.status = operation.data.status, .missing_flows = std::move(operation.flow_ids)};
}

std::optional<HostId> Readers::FindSource(const ManifestFlow& flow) const {
  return flow.state == FlowState::kLost ? search_.FindPendingHost() : flow.holder;
}

bool Readers::MayBeIntact(const Holding& holding, const ManifestFlow& flow) const {
  return scrubber_.IsVerdictPending(MakeCopyId(holding.key, services_.options.host, flow.attempt));
}

Error Readers::ExplainAbsence(const Holding& holding, const ManifestFlow& flow) const {
  if (MayBeIntact(holding, flow)) {
    return MakeError(ErrorCode::kUnavailable,
                     "neither this host's disk nor another host has returned flow {} of coflow {}",
                     flow.attempt.flow_id, holding.spec.id)
        .value();
  }
  const std::optional<HostId> host = FindSource(flow);
  if (!host && holding.quarantine == Quarantine::kRecovered) {
    return MakeError(ErrorCode::kOutcomeUnknown,
                     "no host has flow {} of coflow {}, which may have been released before "
                     "`coflow recover`; pass flow_ids to read the others",
                     flow.attempt.flow_id, holding.spec.id)
        .value();
  }
  if (!host) {
    return MakeError(ErrorCode::kDataLoss,
                     "this host lost flow {} of coflow {}, and no other host has a copy{}",
                     flow.attempt.flow_id, holding.spec.id,
                     services_.options.membership->removed_hosts.empty()
                         ? ""
                         : ", unless a host in removed_host_ids still has its disk")
        .value();
  }
  if (search_.HasOtherClusterFile(*host)) {
    return MakeError(
               ErrorCode::kUnavailable,
               "this host lost flow {} of coflow {}, and the cluster file of host {} lists "
               "other hosts, which may have a copy; give every host the same file, and reload",
               flow.attempt.flow_id, holding.spec.id, *host)
        .value();
  }
  return MakeError(ErrorCode::kUnavailable,
                   "this host lost flow {} of coflow {}, and host {}, which may have a copy, has "
                   "not returned it; start that host, or list it in removed_host_ids",
                   flow.attempt.flow_id, holding.spec.id, *host)
      .value();
}

std::optional<NodeReply> Readers::CollectFlows(RequestHandle handle, Operation& operation,
                                               Holding& holding, bool is_success) {
  const Manifest& manifest = *holding.manifest;
  // Lost commits can have added flows to the manifest, and acknowledged them.
  const bool is_outdated =
      holding.quarantine == Quarantine::kRecovered && !holding.outcome.IsFailure(holding.spec);
  if (const CollectionVersion version{holding.state, holding.open_count, is_success};
      std::exchange(operation.collection_version, version) != version) {
    operation.next_index = 0;
    operation.data = {operation.data.status};
    operation.lost_flow_id.reset();
  }
  const bool reads_all = operation.flow_ids.empty();
  const size_t count = reads_all ? manifest.GetFlows().size() : operation.flow_ids.size();
  const size_t end = std::min(count, operation.next_index + 4 * kSliceSize);
  FlowData& data = operation.data;
  data.flows.reserve(count);
  PayloadSlicer slicer(manifest.CountAbsentFlows() > 0 ? 1 : std::min(count, 4 * kSliceSize));
  for (size_t& index = operation.next_index; index < end; ++index) {
    const ManifestFlow* flow =
        reads_all ? &manifest.GetFlows()[index] : manifest.FindFlow(operation.flow_ids[index]);
    const FlowId id = reads_all ? flow->attempt.flow_id : operation.flow_ids[index];
    if (flow != nullptr && flow->state == FlowState::kStored) {
      data.flows.push_back({id, flow->attempt.checksum, holding.storage.GetPayload(*flow, slicer)});
      continue;
    }
    if (flow != nullptr && flow->state == FlowState::kReleased &&
        !PrepareReleaseReport(operation, holding)) {
      return WaitForDurableRelease(handle, operation);
    }
    if (flow != nullptr ? flow->state == FlowState::kReleased : is_success) {
      if (reads_all) continue;
      for (const FlowId other_id : operation.flow_ids) {
        if (!is_success || manifest.FindFlow(other_id) != nullptr) continue;
        return MakeError(ErrorCode::kNotFound, "flow {} of coflow {} {}", other_id, holding.spec.id,
                         kForeignFlowMessage)
            .value();
      }
      return MakeError(ErrorCode::kNotFound, "flow {} of coflow {} was released", id,
                       holding.spec.id)
          .value();
    }
    if (flow != nullptr && holding.NeedsCopies() &&
        !(flow->state == FlowState::kLost && search_.IsSettled() && !MayBeIntact(holding, *flow))) {
      // The flow can be queued behind others that its source is returning.
      const Time recovery_time =
          std::max(holding.recovery_time,
                   inventory_.GetRecoveryTime(FindSource(*flow).value_or(kUnknownHost)));
      const size_t missing_count = manifest.CountAbsentFlows();
      if (std::exchange(operation.missing_count, missing_count) != missing_count ||
          services_.now < recovery_time + services_.options.outcome_timeout) {
        operation.expiry = kNever;
      }
      if (KeepWaiting(operation, kStorageTimeoutMultiple * services_.options.outcome_timeout))
        return std::nullopt;
    }
    if (flow != nullptr && (is_success || is_outdated)) return ExplainAbsence(holding, *flow);
    if (flow != nullptr) operation.lost_flow_id = id;
    if (is_outdated) return MakeUnrecordedFlowError(holding.spec, id);
    data.missing_flows.push_back(id);
  }
  if (end < count) {
    operation.timer.Set(services_.now + kSliceInterval);
    return std::nullopt;
  }
  if (operation.lost_flow_id) {
    return MakeError(ErrorCode::kOutcomeUnknown,
                     "flow {} of coflow {} has arrived and may have been delivered, but this host "
                     "has lost its bytes; pass flow_ids to read the others",
                     *operation.lost_flow_id, holding.spec.id)
        .value();
  }
  if (reads_all && holding.missing_flows && !is_outdated) {
    data.missing_flows.insert(data.missing_flows.end(), holding.missing_flows->begin(),
                              holding.missing_flows->end());
  }
  if (holding.early_delivery == EarlyDelivery::kUnlisted && !data.missing_flows.empty()) {
    return MakeError(ErrorCode::kOutcomeUnknown,
                     "this host lacks flow {} of coflow {}, but an earlier Read with "
                     "allow_unknown_status may have delivered it; pass flow_ids to read the others",
                     data.missing_flows.front(), holding.spec.id)
        .value();
  }
  return std::move(data);
}

}  // namespace coflow
