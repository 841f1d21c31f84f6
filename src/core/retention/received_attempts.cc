// How a ReceivedCoflow chooses among the attempts of a flow, and stores one.
#include "core/retention/received_coflow.h"

namespace coflow {

ReceivedCoflow::Sink::Sink(ReceivedCoflow& coflow, const Attempt& attempt)
    : FlowSink(coflow.layers_.sinks, coflow, attempt, coflow.holding_->storage.GetGroup(),
               !coflow.holding_->spec.recomputable),
      coflow_(coflow) {}

void ReceivedCoflow::Sink::HandleVerified(PayloadRef payload) {
  if (!coflow_.IsStoring()) return;
  const Bytes bytes = payload ? payload->GetResidentBytes() : Bytes();
  coflow_.StoreFlow(*coflow_.FindFlow(GetFlowId()), GetAttempt(), bytes, std::move(payload));
}

void ReceivedCoflow::Sink::HandleCorruption() {
  Flow& flow = *coflow_.FindFlow(GetFlowId());
  coflow_.SendReceipt(flow.sender, flow.id, flow.checksum, AttemptResult::kCorrupt);
  coflow_.AbandonAttempt(flow);
}

void ReceivedCoflow::Sink::HandleProgress(uint64_t durable_size) {
  if (coflow_.IsStoring())
    coflow_.holding_->storage.LogProgress(GetAttempt(), GetSender(), durable_size);
}

void ReceivedCoflow::HandleOffer(HostId peer, const OfferFrame& frame) {
  if (frame.spec) RequestList(*frame.spec);
  if (state_ == ReceiveState::kClosed) return SendFinalReceipt(peer, frame.attempt);
  if (state_ > ReceiveState::kAwaitingList && state_ < ReceiveState::kClosing)
    return AcceptOffer(peer, frame);
  HoldOffer(peer, frame);
  SetTimeout(offer_request_time_, services_.now + layers_.timing.GetRetransmissionTimeout());
  const Attempt& attempt = frame.attempt;
  if (frame.spec && waiting_offers_.GetOffers().contains({attempt.flow_id, peer})) {
    SendReceipt(peer, attempt.flow_id, attempt.checksum, AttemptResult::kPending);
  }
}

void ReceivedCoflow::HoldOffer(HostId peer, const OfferFrame& frame) {
  waiting_offers_.AddOffer(peer, layers_.peers.GetBootId(peer), frame,
                           /*keeps_payload=*/state_ < ReceiveState::kReceiving);
}

void ReceivedCoflow::TakeWaitingOffers() {
  for (size_t count = 0; offer_cursor_ && state_ > ReceiveState::kAwaitingList; ++count) {
    if (count == kSliceSize / 2) return timer_.SetIfEarlier(services_.now + kSliceInterval);
    const std::optional<WaitingOffer> offer = waiting_offers_.TakeOffer(*offer_cursor_);
    if (!offer) return offer_cursor_.reset();
    offer_cursor_ = {offer->attempt.flow_id, offer->sender + 1};
    if (offer->sender_boot_id != layers_.peers.GetBootId(offer->sender)) continue;
    AcceptOffer(offer->sender, {GetKey(), offer->attempt, offer->bytes.size(), std::nullopt,
                                offer->is_copied, offer->bytes});
  }
}

void ReceivedCoflow::RetryOffers() {
  if (!IsStoring()) return;
  offer_cursor_ = WaitingOffers::Key();
  timer_.SetIfEarlier(services_.now);
}

// The list of a bulk coflow may have grown by a move of which this host has not heard.
void ReceivedCoflow::HandleUnlistedOffer(HostId peer, const OfferFrame& frame) {
  const Attempt& attempt = frame.attempt;
  if (!IsBulk(view_->spec))
    return SendReceipt(peer, attempt.flow_id, attempt.checksum, AttemptResult::kUnlisted);
  const size_t offer_count = waiting_offers_.GetOffers().size();
  HoldOffer(peer, frame);
  if (waiting_offers_.GetOffers().size() == offer_count) return;
  list_check_time_ = services_.now;
  view_->QueryLead();
}

void ReceivedCoflow::RejectUnlistedOffers() {
  list_check_time_ = kNever;
  std::vector<WaitingOffers::Key> keys;
  for (const auto& [key, offer] : waiting_offers_.GetOffers()) {
    if (FindFlow(key.first) != nullptr) continue;
    keys.push_back(key);
    SendReceipt(offer.sender, key.first, offer.attempt.checksum, AttemptResult::kUnlisted);
  }
  for (const WaitingOffers::Key& key : keys) waiting_offers_.TakeOffer(key);
}

void ReceivedCoflow::AcceptOffer(HostId peer, const OfferFrame& frame) {
  const Attempt& attempt = frame.attempt;
  Flow* flow = FindFlow(attempt.flow_id);
  if (flow == nullptr) return HandleUnlistedOffer(peer, frame);
  if (flow->state != InboundFlowState::kStored && !IsStoring()) return;
  if (flow->state == InboundFlowState::kStored && HasReplaceableFlows() &&
      holding_->manifest->FindFlow(flow->id)->state == FlowState::kLost) {
    holding_->NoteRemovedFlows();
    layers_.repairer.RemoveLostFlow(*holding_, flow->id);
    ExpectFlow(*flow);
  }
  if (!ChooseSender(*flow, peer, frame)) {
    HoldOffer(peer, frame);
    return SendReceipt(peer, attempt.flow_id, attempt.checksum,
                       flow->state == InboundFlowState::kStored ? AttemptResult::kStored
                                                                : AttemptResult::kStandby);
  }
  flow->is_copied = frame.is_copied;
  if (frame.is_copied && flow->state == InboundFlowState::kStored) ConfirmCopy(peer, attempt);
  if (flow->state == InboundFlowState::kExpected) {
    if (const auto charged = layers_.inventory.ChargeBytes(*holding_, attempt.size); !charged) {
      HoldOffer(peer, frame);
      if (!layers_.inventory.HasRoomForBytes(view_->spec.owner_uid, attempt.size,
                                             GetPendingRefund()))
        return Refuse(charged.error());
      limits_.GetWaitingKeys().insert(GetKey());
      return SendReceipt(peer, attempt.flow_id, attempt.checksum, AttemptResult::kPending);
    }
    StartAttempt(*flow, frame);
  }
  if (flow->state == InboundFlowState::kTransferring) {
    if (!HasSender(*flow)) {
      flow->sink->sender_boot_id = layers_.peers.GetBootId(peer);
      flow->sink->Start(peer, frame.unscheduled_size);
    }
    flow->sink->AcceptBytes(0, frame.payload);
  }
  if (frame.spec && is_sent_by_lead_ && state_ == ReceiveState::kSynced && IsWide(view_->spec))
    view_->ReportLazily();
  const bool is_urgent = frame.spec || demotion_time_;
  if (is_urgent || frame.unscheduled_size < attempt.size || !SolicitsOffers(view_->spec) ||
      !layers_.peers.HasCapability(peer, Capability::kListedSenders) ||
      !layers_.peers.HasCapability(view_->spec.lead, Capability::kListedSenders)) {
    AcknowledgeOffer(*flow, is_urgent);
  }
}

bool ReceivedCoflow::HasSender(const Flow& flow) const {
  return flow.sink->GetState() != InboundTransferState::kDetached &&
         flow.sink->sender_boot_id == layers_.peers.GetBootId(flow.sender);
}

bool ReceivedCoflow::ChooseSender(Flow& flow, HostId peer, const OfferFrame& frame) {
  const bool is_same_attempt = flow.sink ? flow.sink->GetAttempt() == frame.attempt
                                         : flow.checksum == frame.attempt.checksum;
  if (flow.state != InboundFlowState::kExpected) {
    if (peer == flow.sender && is_same_attempt) return true;
    if (flow.state == InboundFlowState::kStored || flow.sink->IsReceived()) return false;
    // A job starts a duplicate because the first is slow, so its first Offer takes the flow over.
    const bool is_abandoned =
        !HasSender(flow) || peer == flow.sender || layers_.peers.IsUnreachable(flow.sender);
    if (!is_abandoned && !(is_same_attempt && !frame.spec)) return false;
    if (HasSender(flow) && peer != flow.sender) {
      HoldOffer(flow.sender, {.attempt = flow.sink->GetAttempt()});
      SendReceipt(flow.sender, flow.id, flow.checksum, AttemptResult::kStandby);
    }
    flow.sink->Detach();
    if (!is_same_attempt) AbandonAttempt(flow);
  }
  if (flow.sender != peer && flow.sender != kUnknownHost) {
    replaced_senders_.insert(flow.sender);
    if (demotion_time_) RelayStatus(flow.sender);
  }
  flow.sender = peer;
  return true;
}

void ReceivedCoflow::StartAttempt(Flow& flow, const OfferFrame& frame) {
  const Attempt& attempt = frame.attempt;
  flow.checksum = attempt.checksum;
  offer_time_ = services_.now;
  has_recovered_offer_ |= frame.spec && SolicitsOffers(view_->spec);
  if (--expected_count_ > 0) {
    SetTimeout(offer_request_time_, services_.now + layers_.timing.GetRetransmissionTimeout());
  }
  // A flow that arrives in one piece needs no transfer.
  if (frame.payload.size() == attempt.size && FlowStorage::CanBatch(attempt) &&
      !layers_.sinks.GetBuffers().is_paused && ComputeChecksum(frame.payload) == attempt.checksum) {
    AddWholeFlow(attempt.size);
    ++services_.metrics.flows_verified;
    StoreFlow(flow, attempt, frame.payload, nullptr);
  } else {
    SetState(flow.state, InboundFlowState::kTransferring);
    flow.sink = std::make_unique<Sink>(*this, attempt);
    if (const uint64_t durable_size = holding_->storage.TakeProgress(attempt))
      flow.sink->ResumeBlob(durable_size);
  }
  SetUnannouncedCount(expected_count_);
  if (!IsScheduled()) UpdateDemand();
}

void ReceivedCoflow::AbandonAttempt(Flow& flow) {
  layers_.inventory.RefundBytes(*holding_, flow.sink->GetSize());
  ExpectFlow(flow);
}

void ReceivedCoflow::ExpectFlow(Flow& flow) {
  SetState(flow.state, InboundFlowState::kExpected);
  SetUnannouncedCount(++expected_count_);
  flow.needs_ack = false;
  flow.sink.reset();
}

// `attempt` and `bytes` can belong to the sink, which is destroyed last.
void ReceivedCoflow::StoreFlow(Flow& flow, const Attempt& attempt, Bytes bytes,
                               PayloadRef payload) {
  const std::unique_ptr<Sink> sink = std::move(flow.sink);
  SetState(flow.state, InboundFlowState::kStored);
  flow.needs_ack &= !sink || !sink->WasGranted();
  // The bytes of a Grant take a round trip.
  may_have_responded_ |=
      sink && services_.now > offer_time_ + layers_.transmitter.GetRtt().GetBase() / 2;
  Manifest& manifest = *holding_->manifest;
  FlowStorage& storage = holding_->storage;
  manifest.AddFlow({attempt,
                    FlowStorage::CanBatch(attempt)
                        ? storage.AddToBatch(attempt, flow.sender, bytes,
                                             listed_count_ - manifest.GetFlows().size())
                        : storage.AddFlow(attempt, flow.sender, std::move(payload)),
                    flow.sender});
  flow.is_copied &= !sink || sink->sender_boot_id == layers_.peers.GetBootId(flow.sender);
  if (holding_->NeedsCopies() && layers_.placement.IsMisplaced(flow.sender)) {
    layers_.repairer.RequireCopy(*holding_, manifest.GetFlows().back(), 0s,
                                 ChooseOtherSender(flow.id));
  } else if (holding_->NeedsCopies() && !flow.is_copied) {
    const Duration delay =
        layers_.timing.GetRetransmissionTimeout() + 4 * layers_.log.GetSyncLatency();
    layers_.repairer.RequireCopy(*holding_, manifest.GetFlows().back(), delay);
  }
  if (flow.sender == services_.options.host) layers_.on_local_flow_stored(GetKey(), attempt);
  manifest.WriteParts(/*includes_last_part=*/false);
  SealIfComplete();
}

HostId ReceivedCoflow::ChooseOtherSender(FlowId flow_id) const {
  constexpr uint64_t kSampleCount = 8;
  for (uint64_t index = 0; index < kSampleCount; ++index) {
    const HostId sender =
        flows_[ComputeFingerprint(flow_id, GetKey() + index) % flows_.size()].sender;
    if (sender != kUnknownHost && sender != services_.options.host &&
        !layers_.placement.IsInOwnRack(sender))
      return sender;
  }
  return kUnknownHost;
}

void ReceivedCoflow::ConfirmCopy(HostId peer, const Attempt& attempt) {
  waiting_offers_.ConfirmCopy(peer, attempt);
  Flow* flow = FindFlow(attempt.flow_id);
  if (flow == nullptr || flow->sender != peer || flow->checksum != attempt.checksum) return;
  flow->is_copied = true;
  layers_.repairer.ConfirmCopy(peer, GetKey(), attempt);
}

void ReceivedCoflow::RevokeCopies(HostId peer) {
  waiting_offers_.RevokeCopies(peer);
  for (Flow& flow : flows_) flow.is_copied &= flow.sender != peer;
}

void ReceivedCoflow::RevokeCopy(HostId peer, FlowId flow_id) {
  waiting_offers_.RevokeCopy(peer, flow_id);
  if (Flow* flow = FindFlow(flow_id)) flow->is_copied &= flow->sender != peer;
}

void ReceivedCoflow::HandleData(HostId peer, const DataFrame& frame) {
  Flow* flow = FindFlow(frame.flow_id);
  if (flow == nullptr || !flow->sink) {
    if (state_ < ReceiveState::kReceiving) waiting_offers_.AppendData(peer, frame);
    return;
  }
  if (flow->sender != peer || !IsStoring() || flow->sink->IsReceived()) return;
  // A delayed Grant has made a restarted sender believe that its Offer arrived.
  if (!HasSender(*flow)) return layers_.transmitter.Post(peer, GrantFrame{GetKey(), flow->id});
  if (frame.status == Status::kDemoted && !demotion_time_)
    view_->MergeOutcome({.decision = Status::kDemoted});
  flow->sink->AcceptBytes(frame.offset, frame.payload);
}

void ReceivedCoflow::HandleWithdraw(HostId peer, FlowId flow_id) {
  Flow* flow = FindFlow(flow_id);
  if (flow == nullptr || !flow->sink || flow->sender != peer || flow->sink->IsReceived() ||
      flow->sink->GetState() == InboundTransferState::kDetached) {
    return;
  }
  flow->sink->Detach();
  // The sender may have got the flow again since it sent the frame.
  RequestOffers(*flow);
}

}  // namespace coflow
