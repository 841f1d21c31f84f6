// How StoredCoflows handles the frames that carry a coflow's status.
#include "core/retention/stored_coflows.h"

namespace coflow {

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
  if (frame.listed_flow_sum != 0) sender_.HandleListedFlows(frame.key, frame.listed_flow_sum);
  unused_copy_collector_.HandleStatus(peer, frame);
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

}  // namespace coflow
