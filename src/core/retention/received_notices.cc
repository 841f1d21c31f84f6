// What a ReceivedCoflow tells its senders, apart from grants.
#include "core/retention/received_coflow.h"

namespace coflow {
namespace {

constexpr int kMaxOfferRequestCount = 4;

}  // namespace

void ReportLateOffer(Transmitter& transmitter, const Holding& holding, FlowId flow_id) {
  if (!CanShed(holding.spec) || holding.outcome.miss_reason != MissReason::kDeadline ||
      (holding.missing_flows && std::ranges::count(*holding.missing_flows, flow_id) == 0) ||
      holding.was_sealed) {
    return;
  }
  transmitter.Post(holding.spec.lead, ReportFrame{.key = holding.key, .has_late_offer = true},
                   kPacedDelay);
}

void ReceivedCoflow::SendReceipt(HostId peer, FlowId flow_id, uint64_t checksum,
                                 AttemptResult result, Duration delay) {
  may_have_responded_ = true;
  Outcome outcome = view_->GetOutcome();
  // With finish_late, the lead would wait for this host's witnesses for copy_retention.
  outcome.is_unknown |= AwaitsElection() && !outcome.IsFinal(view_->spec) &&
                        services_.now > view_->GetDeadline() && view_->spec.finish_late &&
                        layers_.facts.GetWitnessGroup().GetStallTime() <=
                            services_.now - 3 * services_.options.outcome_timeout;
  layers_.transmitter.Post(
      peer, ReceiptFrame{GetKey(), flow_id, checksum, result, /*is_released=*/false, outcome},
      delay);
}

void ReceivedCoflow::SendFinalReceipt(HostId peer, const Attempt& attempt) {
  const Holding* holding = layers_.inventory.FindHolding(GetKey());
  ReceiptFrame receipt{
      GetKey(),
      attempt.flow_id,
      attempt.checksum,
      view_->GetFlowCount() == 0U ? AttemptResult::kUnlisted : AttemptResult::kPending,
      /*is_released=*/true,
      view_->GetOutcome()};
  if (view_->IsMoved(services_.options.host)) receipt.result = AttemptResult::kMoved;
  if (holding != nullptr) {
    ReportLateOffer(layers_.transmitter, *holding, attempt.flow_id);
    return layers_.receipts.AnswerOffer(peer, *holding, attempt, /*is_copied=*/false);
  }
  if (receipt.result != AttemptResult::kPending || receipt.outcome.IsFailure(view_->spec) ||
      view_->spec.recomputable) {
    return layers_.transmitter.Post(peer, receipt, kPacedDelay);
  }
  // A silent lead can still send the list. A Receipt can be delayed until the copy is needed again,
  // so only the response to a heartbeat frees it.
  if (view_->GetState() != ViewState::kFinished) {
    receipt.is_released = false;
    return layers_.transmitter.Post(peer, receipt, kPacedDelay);
  }
  // The sender erases its copy, and only the absence of a holding says that it may.
  layers_.facts.ConfirmCurrent(
      [&transmitter = layers_.transmitter, &inventory = layers_.inventory, peer, receipt] {
        if (inventory.FindHolding(receipt.key) == nullptr)
          transmitter.Post(peer, receipt, kPacedDelay);
      });
}

// An acknowledgement that is not urgent waits here, where a Grant or the outcome can replace it. It
// then waits up to half of its delay for a datagram to share. A fast link needs little of that, and
// the last quarter is a margin for a busy receiver.
void ReceivedCoflow::AcknowledgeOffer(Flow& flow, bool is_urgent) {
  if (flow.state == InboundFlowState::kExpected) return;
  if (is_urgent) {
    flow.needs_ack = false;
    return SendReceipt(flow.sender, flow.id, flow.checksum,
                       flow.sink ? AttemptResult::kPending : AttemptResult::kStored);
  }
  if (!std::exchange(flow.needs_ack, true)) unacknowledged_flows_.push_back(&flow - flows_.data());
  if (ack_time_ != kNever) return;
  const HostId host = services_.options.host;
  const Duration delay = layers_.timing.GetAcknowledgementDelay(view_->spec, host);
  SetTimeout(ack_time_,
             services_.now + std::max(delay / 2, delay * 3 / 4 - layers_.timing.GetSharingDelay(
                                                                     view_->spec, host)));
}

void ReceivedCoflow::SendAcks() {
  const HostId host = services_.options.host;
  const Duration delay =
      std::clamp(layers_.timing.GetSharingDelay(view_->spec, host), kPacedDelay,
                 layers_.timing.GetAcknowledgementDelay(view_->spec, host) / 2 + kPacedDelay);
  for (size_t count = 0; !unacknowledged_flows_.empty(); ++count) {
    if (count == kSliceSize) return SetTimeout(ack_time_, services_.now + kSliceInterval);
    Flow& flow = flows_[unacknowledged_flows_.back()];
    unacknowledged_flows_.pop_back();
    if (!std::exchange(flow.needs_ack, false) || (flow.sink && flow.sink->WasGranted())) continue;
    SendReceipt(flow.sender, flow.id, flow.checksum,
                flow.sink ? AttemptResult::kPending : AttemptResult::kStored, delay);
  }
}

// With more than a few absent, the senders are still computing.
bool ReceivedCoflow::ExpectsFewOffers() const {
  constexpr size_t kMinRequestedFlowCount = 4;
  return flows_.size() <= 4 * kSliceSize &&
         expected_count_ <= kMinRequestedFlowCount + flows_.size() / 4;
}

Time ReceivedCoflow::GetOfferRequestTime() const {
  if (state_ != ReceiveState::kAnonymous && expected_count_ == 0) return kNever;
  const Timing& timing = layers_.timing;
  // No sender then repeats its Offer.
  const bool is_solicited =
      view_ && SolicitsOffers(view_->spec) && services_.now < view_->GetDeadline();
  const Duration timeout = timing.GetRetransmissionTimeout();
  if (!is_solicited) {
    const bool has_ended =
        offer_request_count_ == kMaxOfferRequestCount && last_offer_request_time_ >= offer_time_;
    if (has_ended || !ExpectsFewOffers()) return kNever;
    const int factor = (2 << std::min(offer_request_count_, kMaxOfferRequestCount - 1)) - 1;
    return std::max(offer_time_ + std::min(factor * timeout, kMaxUrgentBackoff),
                    last_offer_request_time_ + timeout);
  }
  const Duration limit = GetUrgentBackoffLimit(timeout);
  if (ExpectsFewOffers() || has_recovered_offer_) {
    const Duration backoff = timeout * (1 << offer_request_count_);
    return std::max(
        offer_time_ + timeout,
        last_offer_request_time_ +
            (offer_request_count_ < kMaxOfferRequestCount ? std::min(backoff, limit) : limit));
  }
  const Time start_time = view_->GetDeadline() - view_->spec.timeout;
  return std::max({start_time + timing.GetAcknowledgementDelay(view_->spec, services_.options.host),
                   offer_time_ + timeout, last_offer_request_time_ + limit});
}

// Acknowledgements are held for long, or omitted, so a sender notices a lost Offer late. The
// receiver notices it when the other Offers of the coflow have stopped coming.
void ReceivedCoflow::RequestOverdueOffers() {
  Transmitter& transmitter = layers_.transmitter;
  // The list was lost, or the lead refused the coflow and sends none.
  if (state_ == ReceiveState::kAwaitingList) return RequestList(view_->spec);
  const Time time = GetOfferRequestTime();
  if (time == kNever) return;
  // The Offers may be waiting in this host's socket.
  if (const Time read_time = services_.GetReadTime(); read_time < time)
    return SetTimeout(offer_request_time_, services_.now + (time - read_time));
  if (state_ == ReceiveState::kAnonymous && !waiting_offers_.GetOffers().empty()) {
    const auto [flow_id, sender] = waiting_offers_.GetOffers().begin()->first;
    transmitter.Post(sender, GrantFrame{GetKey(), flow_id});
  }
  // While many are absent, a few requests show whether they are lost or still being computed.
  constexpr size_t kSampleSize = 4;
  const bool requests_all = std::exchange(has_recovered_offer_, false) || ExpectsFewOffers();
  size_t remaining_count = requests_all ? flows_.size() : kSampleSize;
  for (size_t count = 0; count < flows_.size() && remaining_count > 0; ++count) {
    const Flow& flow = flows_[offer_request_index_++ % flows_.size()];
    if (flow.state == InboundFlowState::kExpected && flow.sender != kUnknownHost) {
      transmitter.Post(flow.sender, GrantFrame{GetKey(), flow.id}, kPacedDelay);
      --remaining_count;
    }
  }
  last_offer_request_time_ = services_.now;
  offer_request_count_ += ExpectsFewOffers() && offer_request_count_ < kMaxOfferRequestCount;
  SetTimeout(offer_request_time_, GetOfferRequestTime());
}

void ReceivedCoflow::RequestOffers(const Flow& flow) {
  Transmitter& transmitter = layers_.transmitter;
  transmitter.Post(flow.sender, GrantFrame{GetKey(), flow.id});
  const auto& offers = waiting_offers_.GetOffers();
  for (auto offer = offers.lower_bound({flow.id, 0});
       offer != offers.end() && offer->first.first == flow.id; ++offer) {
    transmitter.Post(offer->first.second, GrantFrame{GetKey(), flow.id});
  }
}

// An unfinished Send still has its source. Its sender offers it again only on request.
void ReceivedCoflow::RequestLostFlows() {
  constexpr Duration kRequestInterval = 1s;
  if (!HasReplaceableFlows()) return;
  size_t request_count = 0;
  for (const ManifestFlow& stored : holding_->manifest->GetFlows()) {
    const Flow* flow =
        stored.state == FlowState::kLost ? FindFlow(stored.attempt.flow_id) : nullptr;
    if (flow == nullptr) continue;
    RequestOffers(*flow);
    if (++request_count == kSliceSize) break;
  }
  SetTimeout(lost_flow_request_time_, services_.now + kRequestInterval);
}

void ReceivedCoflow::RelayStatus(HostId sender) {
  const CoflowSpec& spec = view_->spec;
  if (sender == kUnknownHost || sender == spec.lead || !informed_senders_.insert(sender).second)
    return;
  Outcome outcome = view_->GetOutcome();
  outcome.is_unknown = false;
  // Senders stop by themselves after the deadline.
  const Time end =
      spec.finish_late
          ? std::max(view_->GetDeadline(), services_.now) + services_.options.retry_period
          : view_->GetDeadline() + Scale(spec.timeout, kClockRateTolerance);
  // After a success, only a sender whose flow another took over can have granted bytes left.
  const bool is_urgent = !outcome.IsSuccess() || replaced_senders_.contains(sender);
  layers_.announcer.AnnounceStatus(
      sender, {GetKey(), outcome},
      {.send_delay = kPacedDelay,
       .ack_delay = outcome.HasEnded() ? kLazyDelay : 0s,
       .urgency = is_urgent ? GetDemotionUrgency(end) : Urgency::kBackground,
       .expiry = end});
}

// Senders that have not offered may be losing their Offers at a congested port. But most of them
// offer soon, and learn of the demotion in the response, so they are told in a second pass.
void ReceivedCoflow::RelayDemotion() {
  constexpr Duration kSilentSenderDelay = 50ms;
  constexpr uint64_t kMaxSmallFlowBytes = 16 << 10;
  const Time second_pass_time =
      demotion_time_.value_or(services_.now) + (IsBulk(view_->spec) ? 0ms : kSilentSenderDelay);
  const size_t begin = flow_cursor_.value_or(0);
  const size_t end = std::min(flows_.size(), begin + 4 * kSliceSize);
  if (begin == 0) {
    for (const HostId sender : replaced_senders_) RelayStatus(sender);
  }
  for (const Flow& flow : std::span(flows_).subspan(begin, end - begin)) {
    // A sender that waits for its first grant learns of the demotion from that grant. It is told
    // sooner only if the flow is large enough to matter in its plan.
    if ((flow.sink &&
         (flow.sink->WasGranted() || flow.sink->GetAttempt().size > kMaxSmallFlowBytes)) ||
        (flow.state == InboundFlowState::kExpected && services_.now >= second_pass_time)) {
      RelayStatus(flow.sender);
    }
  }
  flow_cursor_ = end < flows_.size() ? std::optional(end) : std::nullopt;
  if (flow_cursor_) SetTimeout(relay_time_, services_.now + kSliceInterval);
  if (services_.now < second_pass_time) SetTimeout(relay_time_, second_pass_time);
}

// ReceiptSender answers the senders that are holders. This answers the others.
void ReceivedCoflow::CloseSlice() {
  constexpr Duration kMinRelayTime = 100ms;
  const CoflowSpec& spec = view_->spec;
  const Outcome outcome = view_->GetOutcome();
  Inventory& inventory = layers_.inventory;
  // A sender asks for a lost Receipt at the deadline. If that is far, the status must reach it.
  const bool informs_all = outcome.IsFinal(spec) && (IsBulk(spec) || spec.finish_late);
  const bool informs_unfinished =
      outcome.IsFinal(spec) && view_->GetDeadline() > services_.now + kMinRelayTime;
  const bool is_wide_miss = outcome.IsFailure(spec) && IsWide(spec) &&
                            layers_.peers.HasCapability(spec.lead, Capability::kListedSenders);
  const bool are_senders_informed =
      is_wide_miss && SolicitsOffers(spec) && replaced_senders_.empty();
  const size_t begin = flow_cursor_.value_or(0);
  flow_cursor_ = std::min(flows_.size(), begin + kSliceSize);
  if (begin == 0 && (informs_all || informs_unfinished)) {
    for (const HostId sender : replaced_senders_) RelayStatus(sender);
  }
  for (Flow& flow : std::span(flows_).subspan(begin, *flow_cursor_ - begin)) {
    if (flow.state != InboundFlowState::kExpected &&
        (informs_all || (flow.sink && informs_unfinished))) {
      RelayStatus(flow.sender);
    }
    if (flow.state != InboundFlowState::kStored) {
      late_stage_ =
          std::min(late_stage_, flow.sink ? FlowStage::kTransferring : FlowStage::kNoResponse);
    }
    if (flow.sink) {
      HoldOffer(flow.sender, {.attempt = flow.sink->GetAttempt()});
      AbandonAttempt(flow);
    }
    if (flow.state == InboundFlowState::kExpected) {
      missing_flows_.push_back(flow.id);
    } else if (const ManifestFlow* stored =
                   spec.recomputable ||
                           (flow.is_copied && !layers_.placement.IsInOwnRack(flow.sender))
                       ? nullptr
                       : holding_->manifest->FindFlow(flow.id);
               stored != nullptr && stored->holder != flow.sender) {
      HoldOffer(flow.sender, {.attempt = stored->attempt});
    } else if (holding_->state <= HoldingState::kSealed && !outcome.is_unknown) {
      if (flow.needs_ack) layers_.receipts.AddAcknowledgement(GetKey(), flow.sender, ack_time_);
      if (are_senders_informed || (is_wide_miss && flow.sender == spec.lead))
        layers_.receipts.SkipFlow(GetKey(), flow.id);
    }
  }
  timer_.Set(services_.now + kSliceInterval);
  if (*flow_cursor_ < flows_.size()) return;
  if (Holding* holding = inventory.FindHolding(GetKey())) {
    // The Report of a synced manifest shows the stage, even if it arrives after the miss.
    if (outcome.miss_reason == MissReason::kDeadline && flows_.size() == listed_count_ &&
        !flows_.empty() && !(is_wide_miss && view_->host_state.synced_flow_count > 0)) {
      layers_.transmitter.Post(spec.lead, ReportFrame{GetKey(), {.late_stage = late_stage_}});
    }
    // Beyond the fault model, this host can have lost the flows that were moved to it, and its
    // record of the move.
    if (outcome.IsSuccess() && holding->was_sealed)
      inventory.RecordAssignment(*holding, view_->GetFlowCount().value_or(0));
    // Flows were moved to this host, which cannot name them.
    if (outcome.IsFailure(spec) &&
        std::max(view_->GetFlowCount().value_or(0), holding->assigned_flow_count) > listed_count_) {
      holding->was_sealed = false;
    } else if (holding_ && holding->state == HoldingState::kOpen &&
               flows_.size() == listed_count_) {
      ReportLateFlows();
      if (missing_flows_.size() < flows_.size())
        holding->storage.LogMissingFlows({missing_flows_, holding->manifest->GetDigest()});
      holding->missing_flows = std::exchange(missing_flows_, {});
    } else if (holding_) {
      ReportLateFlows();
      missing_flows_.clear();
    }
    if (view_->GetState() == ViewState::kFinished || holding->state <= HoldingState::kSealed) {
      Outcome recorded = outcome;
      recorded.is_unknown = !outcome.IsFinal(spec);
      inventory.RecordOutcome(*holding, recorded);
    }
  }
  for (size_t count = 1; const std::optional<WaitingOffer> offer = waiting_offers_.TakeOffer();
       ++count) {
    SendFinalReceipt(offer->sender, offer->attempt);
    if (count == kSliceSize) return;
  }
  SetState(state_, ReceiveState::kClosed);
  // Without a holding, only this object can answer the other senders of a refused coflow.
  expiry_ = inventory.FindHolding(GetKey()) != nullptr
                ? services_.now
                : std::min(view_->GetDeadline(), services_.now + kBulkTimeout);
}

// Only the receivers of a bulk coflow can be moved, and a recomputable one needs no commit.
void ReceivedCoflow::ReportStalls(uint32_t stall_count) {
  if (!view_ || !CanResume(view_->spec) || state_ >= ReceiveState::kClosing) return;
  uint32_t& reported_count = view_->host_state.stall_count;
  if (reported_count == stall_count || (reported_count == 0 && stall_count % 2 == 0)) return;
  reported_count = stall_count;
  view_->QueryLead();
}

// Without this report the lead counts every flow of this host as late.
void ReceivedCoflow::ReportLateFlows() {
  const HostId lead = view_->spec.lead;
  const bool is_complete = missing_flows_.empty();
  if ((is_complete &&
       (!view_->GetOutcome().IsFailure(view_->spec) || view_->host_state.synced_flow_count > 0)) ||
      holding_->manifest->CountAbsentFlows() > 0 || missing_flows_.size() == listed_count_ ||
      flows_.size() < listed_count_ ||
      missing_flows_.size() >
          (lead == services_.options.host ? 16 * kSliceSize : kMaxFlowsPerFrame)) {
    return;
  }
  std::ranges::sort(missing_flows_);
  layers_.transmitter.Post(
      lead, ReportFrame{GetKey(),
                        {.late_flows = missing_flows_,
                         .assigned_flow_count =
                             std::min(view_->host_state.assigned_flow_count, listed_count_)}});
}

}  // namespace coflow
