#include "core/retention/received_coflow.h"

#include "base/error.h"

namespace coflow {

ReceivedCoflow::ReceivedCoflow(const ReceiverLayers& layers, ReceiveLimits& limits,
                               std::vector<Proposal>& proposals, CoflowKey key,
                               std::function<void()> on_timeout)
    : InboundGroup(layers.ports, key, layers.sinks.GetBuffers(), proposals),
      layers_(layers),
      limits_(limits),
      services_(layers.ports.GetServices()),
      waiting_offers_(services_, limits.GetOfferUsage()),
      expiry_(kNever),
      timer_(services_.timers, std::move(on_timeout)) {
  SetTimeout(expiry_, services_.now + services_.options.outcome_timeout);
}

ReceivedCoflow::~ReceivedCoflow() { SetListedCount(0); }

void ReceivedCoflow::SetListedCount(uint32_t flow_count) {
  if (flow_count == listed_count_) return;
  limits_.ChangeFlowCount(view_->spec.owner_uid, std::exchange(listed_count_, flow_count),
                          flow_count);
}

void ReceivedCoflow::SetTimeout(Time& timeout, Time time) {
  timeout = std::min(timeout, time);
  timer_.SetIfEarlier(timeout);
}

ReceivedCoflow::Flow* ReceivedCoflow::FindFlow(FlowId flow_id) {
  const uint64_t index = flows_.empty() ? 0 : flow_id - flows_.front().id;
  if (index < flows_.size() && flows_[index].id == flow_id) return &flows_[index];
  const auto found = positions_.find(flow_id);
  return found == positions_.end() ? nullptr : &flows_[found->second];
}

void ReceivedCoflow::SetSpec(const CoflowSpec& spec) {
  if (state_ != ReceiveState::kAnonymous) return;
  SetState(state_, ReceiveState::kAwaitingList);
  expiry_ = kNever;
  waiting_offers_.SetOwner(limits_.GetOfferCount(spec.owner_uid),
                           GetUserLimit(services_.options, services_.options.max_flow_count));
  view_ = layers_.follower.GetView(spec, GetKey());
  if (const Holding* holding = layers_.inventory.FindHolding(GetKey());
      holding != nullptr && holding->revocation_count > view_->host_state.revocation_count) {
    view_->host_state.revocation_count = holding->revocation_count;
    view_->host_state.synced_flow_count = 0;
  }
}

void ReceivedCoflow::RequestList(const CoflowSpec& spec) {
  const bool was_anonymous = state_ == ReceiveState::kAnonymous;
  SetSpec(spec);
  if (state_ != ReceiveState::kAwaitingList || view_->host_state.list_index ||
      view_->host_state.failure == MissReason::kRefused) {
    // The view can be older than this object, and may never change again.
    if (was_anonymous) HandleChange();
    return;
  }
  if (AwaitsElection()) {
    if (std::exchange(is_list_request_deferred_, true)) return;
  } else {
    view_->host_state.list_index = flows_.size();
  }
  view_->QueryLead();
  HandleChange();
}

bool ReceivedCoflow::AwaitsElection() const {
  return !holding_ && !view_->spec.recomputable && !layers_.facts.CanDetectReplacement();
}

void ReceivedCoflow::HandleElection() {
  if (std::exchange(is_list_request_deferred_, false)) RequestList(view_->spec);
}

void ReceivedCoflow::AwaitLongerList() {
  SetState(state_, ReceiveState::kAwaitingList);
  view_->host_state.synced_flow_count = 0;
}

StorageRefund ReceivedCoflow::GetPendingRefund() const {
  return limits_.GetPendingReleases().GetRefund(view_->spec.owner_uid);
}

std::optional<Error> ReceivedCoflow::GetRefusal(const FlowListFrame& frame,
                                                StorageRefund refund) const {
  if (holding_)
    return limits_.GetListRefusal(frame.spec.owner_uid, frame.flow_count - listed_count_, refund);
  // A holding of an earlier incarnation was admitted then.
  if (layers_.inventory.FindHolding(GetKey()) != nullptr) return std::nullopt;
  return limits_.GetRefusal(frame.spec, frame.flow_count, refund);
}

void ReceivedCoflow::HandleList(const FlowListFrame& frame) {
  SetSpec(frame.spec);
  view_->MergeOutcome(frame.outcome, frame.time_left);
  HostState& host_state = view_->host_state;
  if (view_->GetState() == ViewState::kFinished) return HandleChange();
  if (state_ >= ReceiveState::kClosing || frame.first_index + frame.flows.size() <= flows_.size() ||
      host_state.failure == MissReason::kRefused) {
    return;
  }
  if (state_ > ReceiveState::kAwaitingList) AwaitLongerList();
  // After the deadline, an earlier incarnation may have given up on the lead and released the
  // flows.
  Inventory& inventory = layers_.inventory;
  if (frame.incarnation != static_cast<uint32_t>(services_.options.boot_id) ||
      frame.first_index > flows_.size() || AwaitsElection() ||
      ((frame.outcome.HasEnded() || frame.time_left <= 0s) && !inventory.IsKnown(GetKey()))) {
    return RequestList(frame.spec);
  }
  if (frame.flow_count > listed_count_) {
    if (const auto refusal = GetRefusal(frame, {})) {
      if (GetRefusal(frame, GetPendingRefund())) return Refuse(*refusal);
      host_state.list_index = flows_.size();
      return view_->QueryLeadAfter(layers_.timing.GetRetransmissionTimeout());
    }
    HoldingRef holding =
        inventory.OpenHolding(frame.spec, GetKey(), frame.flow_count, /*is_first_list=*/!holding_);
    if (!holding) return;
    view_->EndSilence();
    holding_ = std::move(holding);
    holding_->deadline = view_->GetDeadline();
    inventory.CheckCreationTime(*holding_);
    if (!frame.outcome.moved_receivers.empty())
      inventory.RecordAssignment(*holding_, frame.flow_count);
    SetListedCount(frame.flow_count);
    flows_.reserve(listed_count_);
    is_sent_by_lead_ = frame.is_sent_by_lead;
  }
  for (const ListedFlow& listed :
       std::span(frame.flows).subspan(flows_.size() - frame.first_index)) {
    AddListedFlow(listed);
  }
  if (flows_.size() < listed_count_) {
    host_state.list_index = flows_.size();
    const bool is_slice_end = flows_.size() % kSliceSize == 0;
    return view_->QueryLeadAfter(is_slice_end ? kSliceInterval
                                              : layers_.timing.GetRetransmissionTimeout());
  }
  host_state.list_index.reset();
  view_->ScheduleNextQuery();
  SetState(state_, ReceiveState::kReceiving);
  offer_cursor_ = WaitingOffers::Key();
  TakeWaitingOffers();
  if (SolicitsOffers(frame.spec)) {
    offer_time_ = services_.now;
    SetTimeout(offer_request_time_, GetOfferRequestTime());
  }
  HandleChange();
}

void ReceivedCoflow::AddListedFlow(const ListedFlow& listed) {
  if (!flows_.empty() && listed.id - flows_.front().id != flows_.size()) {
    if (positions_.empty()) positions_.reserve(listed_count_);
    positions_.emplace(listed.id, flows_.size());
  }
  Flow& flow = flows_.emplace_back(Flow{listed.id, listed.sender});
  const ManifestFlow* restored = holding_->manifest->FindFlow(listed.id);
  if (restored == nullptr) {
    ++expected_count_;
    return;
  }
  SetState(flow.state, InboundFlowState::kStored);
  flow.sender = restored->holder;
  flow.checksum = restored->attempt.checksum;
  if (restored->state == FlowState::kStored) layers_.repairer.RequireCopy(*holding_, *restored, 0s);
  if (restored->state == FlowState::kMissing) layers_.repairer.RecoverFlow(*holding_, *restored);
}

void ReceivedCoflow::Refuse(const Error& cause) {
  if (!view_ || view_->host_state.failure != MissReason::kNone) return;
  ++services_.metrics.coflows_refused;
  services_.environment.LogWarning(fmt::format("refused coflow {}: {}", view_->spec.id,
                                               AddOrphanRemedy(services_.metrics, cause).message));
  view_->host_state.failure = MissReason::kRefused;
  view_->host_state.list_index.reset();
  view_->QueryLead();
}

void ReceivedCoflow::UpdateDemand() {
  if (view_) view_->SetProbing(state_ == ReceiveState::kReceiving && !is_sent_by_lead_);
  if (state_ >= ReceiveState::kSyncing) return Unschedule();
  if (state_ < ReceiveState::kReceiving) return;
  const Timing& timing = layers_.timing;
  const CoflowSpec& spec = view_->spec;
  SetUnannouncedCount(expected_count_);
  // A bulk coflow can be open for long before its first Send, and must not slow each plan
  // meanwhile.
  if (IsBulk(spec) && expected_count_ == listed_count_ && !IsScheduled()) return;
  Schedule(spec, {.deadline = view_->GetDeadline(),
                  .completion_delay = timing.GetCompletionDelay(spec),
                  .decision_deadline = timing.GetProposalDeadline(spec, view_->GetDeadline()),
                  .status = view_->GetOutcome().GetDemandStatus()});
}

void ReceivedCoflow::HandleProposal(Proposal proposal) {
  HostState& host_state = view_->host_state;
  if (proposal.status == Status::kDemoted) {
    if (host_state.proposal) return;
    host_state.proposal = std::move(proposal.cause);
    view_->QueryLead();
  } else if (!is_sent_by_lead_ || IsBulk(view_->spec)) {
    host_state.is_ingress_ready = true;
    view_->ReportLazily();
  }
}

void ReceivedCoflow::HandleChange() {
  if (!view_ || state_ >= ReceiveState::kClosing) return;
  Inventory& inventory = layers_.inventory;
  const Holding* holding = inventory.FindHolding(GetKey());
  const CoflowSpec& spec = view_->spec;
  if (holding_) holding_->deadline = view_->GetDeadline();
  if (holding != nullptr) view_->host_state.assigned_flow_count = holding->assigned_flow_count;
  if (inventory.IsKnown(GetKey())) {
    if (view_->IsMoved(services_.options.host)) inventory.MarkMoved(GetKey());
    inventory.CheckAcceptedManifest(GetKey(), view_->GetAcceptedManifestSum());
    // Without this host's manifest, and past the deadline, the coflow cannot have succeeded.
    const bool is_hopeless = view_->GetState() == ViewState::kLeadSilent &&
                             (holding == nullptr || !(holding->was_sealed || spec.finish_late));
    if (view_->GetState() == ViewState::kFinished || is_hopeless ||
        (holding != nullptr && holding->state > HoldingState::kSealed)) {
      SetState(state_, ReceiveState::kClosing);
      view_->host_state.list_index.reset();
      flow_cursor_ = 0;
      informed_senders_.clear();
      UpdateDemand();
      return CloseSlice();
    }
  }
  if (view_->GetFlowCount() > listed_count_ && state_ > ReceiveState::kAwaitingList) {
    AwaitLongerList();
    return RequestList(spec);
  }
  if (view_->GetResponseTime() >= list_check_time_ && state_ > ReceiveState::kAwaitingList)
    RejectUnlistedOffers();
  if (view_->GetOutcome().HasLowPriority() && !demotion_time_) {
    demotion_time_ = services_.now;
    SetTimeout(relay_time_, services_.now);
  }
  if (HasReplaceableFlows() && lost_flow_request_time_ == kNever)
    SetTimeout(lost_flow_request_time_, services_.now);
  UpdateReport();
  UpdateDemand();
}

void ReceivedCoflow::CheckPlacement() {
  if (state_ >= ReceiveState::kClosing || !holding_ || !holding_->NeedsCopies()) return;
  if (const uint64_t version = layers_.placement.GetVersion();
      std::exchange(placement_version_, version) != version) {
    placement_cursor_ = 0;
  }
  if (!placement_cursor_) return;
  size_t& index = *placement_cursor_;
  for (size_t work = 0; index < flows_.size(); ++index, ++work) {
    if (work >= 4 * kSliceSize) return timer_.SetIfEarlier(services_.now + kSliceInterval);
    const ManifestFlow* stored = holding_->manifest->FindFlow(flows_[index].id);
    if (stored == nullptr || stored->state != FlowState::kStored ||
        !layers_.placement.IsMisplaced(stored->holder)) {
      continue;
    }
    work += 16;
    layers_.repairer.RequireCopy(*holding_, *stored, 0s, ChooseOtherSender(flows_[index].id));
  }
  placement_cursor_.reset();
}

bool ReceivedCoflow::HasSecondCopies() const {
  return !holding_->NeedsCopies() ||
         (!placement_cursor_ && placement_version_ == layers_.placement.GetVersion() &&
          !layers_.repairer.HasUncopiedFlows(GetKey()));
}

void ReceivedCoflow::UpdateReport() {
  CheckPlacement();
  SealIfComplete();
  if (state_ == ReceiveState::kSynced && !CanReport()) {
    SetState(state_, ReceiveState::kRepairing);
    view_->host_state.synced_flow_count = 0;
    holding_->revocation_count = ++view_->host_state.revocation_count;
    view_->QueryLead();
  }
  if (state_ == ReceiveState::kRepairing) AdvanceSync();
}

void ReceivedCoflow::SealIfComplete() {
  if (state_ != ReceiveState::kReceiving || holding_->state > HoldingState::kSealed ||
      holding_->manifest->GetFlows().size() != listed_count_ ||
      listed_count_ < holding_->assigned_flow_count || !HasSecondCopies() ||
      (IsStoring() &&
       (holding_->has_suspect_flows || holding_->manifest->CountAbsentFlows() > 0))) {
    return;
  }
  if (IsStoring() && !layers_.inventory.SealHolding(*holding_))
    return timer_.SetIfEarlier(services_.now + kSliceInterval);
  SetState(state_, ReceiveState::kSyncing);
  AdvanceSync();
}

std::function<void()> ReceivedCoflow::MakeSyncCallback(ReceiveState state) {
  sync_token_ = std::make_shared<ReceivedCoflow*>(this);
  return [token = std::weak_ptr(sync_token_), from = state_, state] {
    const auto coflow = token.lock();
    if (!coflow || (*coflow)->state_ != from) return;
    SetState((*coflow)->state_, state);
    (*coflow)->AdvanceSync();
  };
}

void ReceivedCoflow::AdvanceSync() {
  const CoflowSpec& spec = view_->spec;
  if (state_ == ReceiveState::kSyncing) {
    std::function<void()> on_synced = MakeSyncCallback(ReceiveState::kChecking);
    if (spec.recomputable) return on_synced();
    // A lead on this host commits its decision after the manifest, and so commits both at once.
    if (spec.lead == services_.options.host && !layers_.placement.IsWaivedForSilence())
      return layers_.log.WaitUntilDurable(0s, std::move(on_synced));
    layers_.facts.WaitUntilCommitted(0s, std::move(on_synced));
  } else if (state_ == ReceiveState::kChecking) {
    // No later list can open this manifest, so it is the record that the Read of a miss needs.
    holding_->is_ending_committed =
        !IsBulk(spec) && !spec.finish_late && spec.lead != services_.options.host;
    layers_.scrubber.CheckBlobs(GetKey(), MakeSyncCallback(ReceiveState::kRepairing));
  } else if (CanReport()) {
    SetState(state_, ReceiveState::kSynced);
    view_->host_state.synced_flow_count = listed_count_;
    if (CanResume(spec)) view_->host_state.manifest_sum = holding_->digest.sum;
    view_->host_state.can_echo_nonce = !spec.recomputable && spec.lead != services_.options.host;
    // The acknowledgements share the datagram of the Report. If it is lost, the lead repeats an
    // Offer.
    const bool has_acks =
        is_sent_by_lead_ && std::ranges::any_of(unacknowledged_flows_, [&](uint32_t index) {
          return flows_[index].needs_ack && flows_[index].sender == spec.lead;
        });
    view_->ReportLazily(/*is_solicited=*/has_acks && !may_have_responded_ && IsWide(spec));
    if (has_acks) SendAcks();
  }
}

void ReceivedCoflow::HandleTimeout() {
  if (state_ == ReceiveState::kClosing) return CloseSlice();
  if (state_ == ReceiveState::kClosed) return timer_.Set(expiry_);
  const auto take_if_due = [&](Time& timeout) {
    return timeout <= services_.now && std::exchange(timeout, kNever) != kNever;
  };
  if (take_if_due(relay_time_)) RelayDemotion();
  if (take_if_due(ack_time_)) SendAcks();
  if (take_if_due(offer_request_time_)) RequestOverdueOffers();
  if (take_if_due(lost_flow_request_time_)) RequestLostFlows();
  TakeWaitingOffers();
  UpdateReport();
  timer_.SetIfEarlier(
      std::min({relay_time_, ack_time_, offer_request_time_, lost_flow_request_time_, expiry_}));
}

void ReceivedCoflow::Describe(CoflowListing& listing) const {
  CoflowReport* report = view_ ? listing.AddReport(GetKey(), view_->spec) : nullptr;
  if (report == nullptr) return;
  if (const Holding* holding = layers_.inventory.FindHolding(GetKey())) {
    layers_.inventory.DescribeHolding(*holding, *report);
  }
  report->update = view_->GetOutcome().ToUpdate();
  report->update.deadline = view_->GetDeadline();
  report->outcome_unknown = view_->GetOutcome().is_unknown;
  report->inbound_flow_count = std::max(report->inbound_flow_count, listed_count_);
  const DemandSize size = MeasureSize();
  report->received_bytes = report->announced_bytes -
                           std::min(report->announced_bytes,
                                    ComputePayloadSize(services_, size.remaining - size.estimated));
}

}  // namespace coflow
