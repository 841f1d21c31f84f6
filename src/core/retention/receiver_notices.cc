
#include "core/retention/receiver.h"

namespace coflow {
namespace {

// Most senders have offered by this time after a demotion, and have learned of it in the answer.
constexpr Duration kSilentSenderDelay = 50ms;
constexpr Duration kMinRelayTime = 100ms;
constexpr int kMaxSolicitations = 3;
constexpr size_t kMinSolicitedFlows = 4;
constexpr Duration kSuccessDelayPerFlow = 1ms;

}  // namespace

// Acknowledgements are held for long, so a sender notices a lost Offer late. The receiver notices
// it when the other Offers of the coflow have stopped coming.
void Receiver::SolicitOffers(InboundCoflow& coflow) {
  const Time time = coflow.offer_time + std::min(context_.GetRetransmissionTimeout() *
                                                     ((2 << coflow.solicitation_count) - 1),
                                                 kMaxUrgentBackoff);
  if (context_.now < time) return coflow.solicitation_timer.Set(time);
  const size_t missing_count =
      coflow.list.size() - std::min(coflow.list.size(), coflow.flows.size());
  if (coflow.view == nullptr && !coflow.flows.empty()) {
    const InboundFlow& flow = *coflow.flows.begin()->second;
    transmitter_.Post(flow.sender, GrantFrame{coflow.key, flow.id});
  } else if (!coflow.has_list && !coflow.flows.empty()) {
    // The list was lost, or the lead refused the coflow and sends none.
    return RequestList(coflow);
  } else if (!coflow.has_list || coflow.outcome.HasEnded() || missing_count == 0 ||
             missing_count > kMinSolicitedFlows + coflow.list.size() / 4) {
    // With that many absent, the senders are still computing.
    return;
  }
  for (const ListedFlow& listed : coflow.list) {
    if (listed.sender != kUnknownHost && !coflow.flows.contains(listed.id)) {
      transmitter_.Post(listed.sender, GrantFrame{coflow.key, listed.id}, kPacedDelay);
    }
  }
  if (coflow.solicitation_count < kMaxSolicitations) {
    ++coflow.solicitation_count;
    coflow.solicitation_timer.Set(context_.now + context_.GetRetransmissionTimeout());
  }
}

// Their offers may be lost at a congested port, or with this host's disk.
void Receiver::DemoteSilentSenders(InboundCoflow& coflow) {
  if (coflow.outcome.IsFinal(coflow.view->spec)) return;
  for (const auto [id, sender] : coflow.list) {
    if (sender != kUnknownHost && !coflow.flows.contains(id)) {
      SendDemotion(coflow, sender);
    }
  }
}

void Receiver::SendDemotion(InboundCoflow& coflow, HostId sender) {
  // The lead knows already. Even then, the holder of a backup can be a sender too.
  if (coflow.is_sent_by_lead && sender == coflow.view->spec.lead) return;
  demotions_.Send(coflow.key, sender, coflow.outcome);
}

// A success ends the normal priority too, for a sender that does not know its bytes to be needless.
void Receiver::RelayDemotion(InboundCoflow& coflow) {
  const CoflowView& view = *coflow.view;
  // Senders stop at the deadline by themselves, so only an early failure must reach them for sure.
  const bool is_final = coflow.outcome.IsFinal(view.spec);
  if (coflow.outcome.IsSuccess()) demotions_.StopAt(coflow.key, context_.now);
  if (is_final && view.deadline < context_.now + kMinRelayTime && !view.spec.finish_late) return;
  for (auto& [id, flow] : coflow.flows) {
    if (!flow->IsReceived()) SendDemotion(coflow, flow->sender);
  }
  for (const HostId sender : coflow.extra_senders) SendDemotion(coflow, sender);
  if (!is_final)
    coflow.demotion_timer.Set(context_.now + (IsBulk(view.spec) ? 0ms : kSilentSenderDelay));
}

void Receiver::PostReceipt(InboundCoflow& coflow, HostId sender, FlowId flow_id, uint64_t checksum,
                           FlowVerdict verdict, bool is_released, Duration delay) {
  ReceiptFrame frame{coflow.key,  flow_id,        checksum,   verdict,
                     is_released, coflow.outcome, kMaxTimeout};
  if (coflow.view != nullptr) frame.time_left = coflow.view->deadline - context_.now;
  if (verdict == FlowVerdict::kConfirmed && !is_released) frame.manifest = coflow.manifest;
  transmitter_.Post(sender, frame, std::max(delay, kPacedDelay));
}

void Receiver::PostReceipt(InboundFlow& flow, bool is_released, Duration delay) {
  InboundCoflow& coflow = flow.coflow;
  FlowVerdict verdict = flow.is_offered ? FlowVerdict::kAccepted : FlowVerdict::kUnoffered;
  // While recovering, only the manifest proves that a stored attempt is the acknowledged one.
  if (flow.is_stored && (coflow.IsWhole() || !coflow.IsRecovering())) {
    verdict = coflow.outcome.IsSuccess() ? FlowVerdict::kConfirmed : FlowVerdict::kStored;
  } else if (flow.IsReceived() || is_released) {
    verdict = FlowVerdict::kAccepted;
    // A restarted sender takes this for the answer to its Offer, which may be lost.
    if (!flow.is_offered && !is_released) coflow.extra_senders.insert(flow.sender);
  }
  flow.needs_receipt = flow.needs_acknowledgement = false;
  PostReceipt(coflow, flow.sender, flow.id, flow.checksum, verdict, is_released, delay);
}

void Receiver::QueueReceipt(InboundFlow& flow, Duration delay) {
  if (!std::exchange(flow.needs_receipt, true)) flow.coflow.unsent_receipts.push_back(flow.id);
  flow.coflow.receipt_timer.SetIfEarlier(context_.now + delay);
}

void Receiver::QueueAllReceipts(InboundCoflow& coflow, Duration delay) {
  for (auto& [id, flow] : coflow.flows) QueueReceipt(*flow, delay);
}

// The acknowledgement then waits up to half of its delay for a datagram to share. A fast link needs
// little of that, and the last quarter is a margin for a busy receiver.
Duration Receiver::GetAcknowledgementHold(const InboundCoflow& coflow) const {
  const CoflowSpec& spec = coflow.view->spec;
  const Duration delay = context_.GetAcknowledgementDelay(spec, context_.options.host);
  return std::max(delay / 2, delay * 3 / 4 - context_.GetSharingDelay(spec, context_.options.host));
}

Duration Receiver::GetReceiptDelay(const InboundCoflow& coflow, bool is_acknowledgement) const {
  const CoflowSpec& spec = coflow.view->spec;
  const HostId host = context_.options.host;
  Duration delay = context_.GetSharingDelay(spec, host);
  // Each Receipt wakes a daemon and its job, and those of a wide coflow compete with its Read.
  if (coflow.outcome.IsSuccess()) {
    // Senders count their wait from the deadline, so the time left until then is free.
    delay += std::clamp(coflow.view->deadline - context_.now, Duration::zero(), 2 * delay);
    delay = std::max(delay, std::min(kSuccessDelayPerFlow * (spec.flow_count - 1), kLazyDelay));
  }
  return is_acknowledgement ? std::min(delay, context_.GetAcknowledgementDelay(spec, host) / 2)
                            : delay;
}

void Receiver::FlushReceipts(InboundCoflow& coflow) {
  for (const FlowId id : std::exchange(coflow.unsent_receipts, {})) {
    InboundFlow* flow = FindFlow(&coflow, id);
    if (flow == nullptr || !flow->needs_receipt) continue;
    // A grant has acknowledged the Offer.
    if (flow->needs_acknowledgement && flow->transfer.WasGranted()) {
      flow->needs_acknowledgement = false;
      flow->needs_receipt = !coflow.IsRunning();
      if (!flow->needs_receipt) continue;
    }
    const bool is_awaited = flow->needs_acknowledgement || !coflow.outcome.IsSuccess();
    PostReceipt(*flow, /*is_released=*/false, GetReceiptDelay(coflow, is_awaited));
  }
}

}  // namespace coflow
