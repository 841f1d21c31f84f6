#include "core/retention/receipt_sender.h"

namespace coflow {

void ReceiptSender::HandleChange(Holding& holding) {
  if (!holding.HasOutcome()) return;
  const HoldingState state = holding.is_release_pending ? HoldingState::kRetained : holding.state;
  const HoldingState reported_state = std::exchange(holding.reported_state, state);
  // The senders of a recomputable coflow keep no copy, so its release does not concern them.
  if (reported_state == state ||
      (holding.spec.recomputable && reported_state > HoldingState::kSealed)) {
    return;
  }
  const auto [entry, is_new] = passes_.try_emplace(holding.key, *this, holding.key);
  Pass& pass = entry->second;
  // The Receipts of a short coflow's miss have already freed the copies.
  if (reported_state != HoldingState::kExpiring || !holding.outcome.IsFailure(holding.spec) ||
      IsBulk(holding.spec)) {
    pass.next_index = 0;
  } else if (is_new) {
    pass.next_index = holding.manifest->GetFlows().size();
  }
  // A job usually releases a coflow right after its success, and one Receipt then reports both.
  Time time = services_.now;
  if (state == HoldingState::kRetained && !holding.spec.recomputable) {
    time = inventory_.GetLatestSharedReleaseTime(holding);
    // Another commit may include the release. That chance is worth a timer only if the time does
    // not matter, or if the port has little room for datagrams.
    if (IsBulk(holding.spec) || timing_.GetSharingDelay(holding.spec, services_.options.host) > 0s)
      time = std::max(time, services_.now + kLazyDelay);
    // The Receipts of all the receivers of a fan-out would reach its sender together.
    if (!HasWideFanIn(holding.spec) && timing_.HasRecentGathers())
      time = std::max(time, services_.now + services_.AddJitter(GetPollWindow(holding.spec) / 4));
  }
  pass.timer.SetIfEarlier(std::max(std::min(pass.acknowledgement_time, time), services_.now));
}

void ReceiptSender::AddAcknowledgement(CoflowKey key, HostId sender, Time time) {
  Pass& pass = passes_.try_emplace(key, *this, key).first->second;
  pass.unacknowledged_senders.insert(sender);
  pass.acknowledgement_time = time;
}

void ReceiptSender::SkipFlow(CoflowKey key, FlowId flow_id) {
  passes_.try_emplace(key, *this, key).first->second.skipped_flows.insert(flow_id);
}

void ReceiptSender::AnswerOffer(HostId peer, const Holding& holding, const Attempt& attempt,
                                bool is_copied) {
  const ReceiptFrame receipt = inventory_.MakeReceipt(holding, attempt);
  const ManifestFlow* flow = holding.manifest->FindFlow(attempt.flow_id);
  PostReceipt(peer, holding, flow, receipt, is_copied, kPacedDelay);
  // The source of this Send may be the last one.
  if (receipt.result == AttemptResult::kAccepted && holding.NeedsCopies() && flow != nullptr &&
      flow->state == FlowState::kLost && (is_copied || !search_.FindPendingHost()) &&
      !log_.GetStore().GetWriteError()) {
    transmitter_.Post(peer, CopyRequestFrame{holding.spec, attempt});
  }
}

void ReceiptSender::PostReceipt(HostId peer, const Holding& holding, const ManifestFlow* flow,
                                ReceiptFrame receipt, bool is_copied, Duration delay) {
  if (receipt.result != AttemptResult::kAccepted || !holding.NeedsCopies() || flow == nullptr ||
      flow->state == FlowState::kReleased) {
    return transmitter_.Post(peer, receipt, delay);
  }
  if (flow->state != FlowState::kStored ||
      (!is_copied && repairer_.IsRepairPending(holding, *flow))) {
    // The sender polls.
    receipt.result = AttemptResult::kStored;
    receipt.log_sequence = 0;
  } else if (holding.recovery_time != Time()) {
    return log_.WaitUntilDurable(0s, [=, this] { transmitter_.Post(peer, receipt, delay); });
  }
  transmitter_.Post(peer, receipt, delay);
}

// How long a Receipt may wait for a datagram to share.
Duration ReceiptSender::GetPostDelay(const Holding& holding) const {
  constexpr Duration kSuccessDelayPerFlow = 1ms;
  const CoflowSpec& spec = holding.spec;
  const HostId host = services_.options.host;
  Duration delay = timing_.GetSharingDelay(spec, host);
  // Each Receipt wakes a daemon and its job, and those of a wide coflow compete with its Read.
  if (holding.outcome.IsSuccess()) {
    // Senders count their wait from the deadline, so the time left until then is free.
    delay += std::clamp(holding.deadline - services_.now, Duration::zero(), 2 * delay);
    const int64_t other_flow_count = std::ssize(holding.manifest->GetFlows()) - 1;
    delay = std::max(delay, std::min(kSuccessDelayPerFlow * other_flow_count, kLazyDelay));
  }
  return std::max(delay, kPacedDelay);
}

void ReceiptSender::SendSlice(CoflowKey key) {
  // A sender needs longer for a Receipt than this host does, because it also replies to its job.
  constexpr Duration kReceiptSliceInterval = 3ms;
  Holding* holding = inventory_.FindHolding(key);
  if (holding != nullptr) {
    Pass& pass = passes_.at(key);
    const std::vector<ManifestFlow>& flows = holding->manifest->GetFlows();
    const Duration delay = GetPostDelay(*holding);
    const Duration acknowledgement_delay =
        std::min(delay, timing_.GetAcknowledgementDelay(holding->spec, services_.options.host) / 2);
    for (const size_t end = std::min(flows.size(), pass.next_index + kSliceSize);
         pass.next_index < end; ++pass.next_index) {
      const ManifestFlow& flow = flows[pass.next_index];
      if (pass.skipped_flows.contains(flow.attempt.flow_id)) continue;
      ReceiptFrame receipt = inventory_.MakeListedReceipt(*holding, flow.attempt);
      if (IsCurrentLead(services_, holding->spec))
        receipt.time_left = holding->deadline - services_.now;
      PostReceipt(flow.holder, *holding, &flow, receipt, /*is_copied=*/false,
                  pass.unacknowledged_senders.contains(flow.holder)
                      ? acknowledgement_delay
                      : delay + timing_.GetSpreadDelay(holding->spec, pass.next_index));
    }
    if (pass.next_index < flows.size()) {
      return pass.timer.Set(services_.now +
                            std::max(kReceiptSliceInterval, 2 * transmitter_.GetLinkBacklog()));
    }
    if (holding->reported_state == HoldingState::kReleased) inventory_.TrimHolding(*holding);
  }
  passes_.erase(key);
}

}  // namespace coflow
