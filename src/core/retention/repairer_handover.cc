// How a Repairer lets a host erase its copy of an unreleased flow: that of a holder which drains or
// is misplaced, or a surplus one. Another holder first confirms its copy, and is committed.
#include "core/retention/repairer.h"

namespace coflow {

void Repairer::HandOverCopy(HostId source, const CopyHandoverFrame& frame) {
  // The two hosts can have different labels or voters.
  if (!inventory_.IsKnown(frame.key) || (frame.is_relocation && !placement_.IsMisplaced(source)))
    return;
  const Id id{frame.key, frame.attempt.flow_id};
  const Handover handover{source, frame};
  const auto [holding, flow] = FindFlow(id);
  if (flow == nullptr || flow->attempt != frame.attempt) {
    const Holding* closed = inventory_.FindHolding(frame.key);
    if (closed != nullptr && closed->HasOutcome()) AcknowledgeHandover(handover);
    return;
  }
  // A repair goes first, and `source` repeats its request.
  if (flow->state != FlowState::kStored || HasPendingWork(id)) return;
  const bool needs_holder = flow->holder == source || flow->holder == services_.options.host ||
                            placement_.IsMisplaced(flow->holder);
  if (const auto holder = needs_holder ? ChooseHolder(id, source, 0) : flow->holder)
    OfferHandover(*holding, *flow, handover, *holder, 0);
}

void Repairer::OfferHandover(Holding& holding, const ManifestFlow& flow, Handover handover,
                             HostId holder, uint32_t refusal_count) {
  handover.successor = holder;
  Task& task = CreateTask({holding.key, flow.attempt.flow_id}, holder, refusal_count);
  task.handover = handover;
  task.may_add_copy = holder != flow.holder;
  PayloadSlicer slicer(1);
  copy_sender_.StartCopy(holder, holding.key,
                         {.spec = holding.spec,
                          .receiver = services_.options.host,
                          .attempt = flow.attempt,
                          .has_alternative = true,
                          .is_handover = true},
                         holding.storage.GetPayload(flow, slicer), IfUnreachable::kRefuse);
}

// After the loss of this disk, the manifest must not name a holder that has erased its copy.
void Repairer::AcknowledgeHandover(Handover handover) {
  handover.request.is_ack = true;
  facts_.WaitUntilCommitted(0s, [this, handover] {
    if (!handover.request.is_surplus_query) return SendHandoverAck(handover);
    surplus_queries_.push_back(handover);
    surplus_timer_.SetIfEarlier(services_.now + kSliceInterval);
  });
}

// The manifest was usually unchanged, so its commit does not show that this daemon is current.
void Repairer::ConfirmSurplusCopies() {
  facts_.ConfirmCurrent([this, queries = std::exchange(surplus_queries_, {})] {
    for (const Handover& query : queries) SendHandoverAck(query);
  });
}

void Repairer::SendHandoverAck(const Handover& handover) {
  CopyHandoverFrame frame = handover.request;
  const Id id{frame.key, frame.attempt.flow_id};
  const ManifestFlow* flow = FindFlow(id).second;
  const bool is_listed = flow != nullptr && flow->attempt == frame.attempt;
  if (is_listed && (flow->holder != handover.successor || flow->holder == handover.source ||
                    flow->state != FlowState::kStored || candidates_.contains(id))) {
    return;
  }
  // An accepted manifest without the attempt, or with its release, is as much evidence.
  const Holding* holding = inventory_.FindHolding(frame.key);
  frame.has_evidence =
      is_listed ||
      (holding != nullptr && holding->state == HoldingState::kRetained &&
       holding->HasAcceptableManifest() && holding->manifest->GetDigest() == holding->digest);
  transmitter_.Post(handover.source, frame);
}

void Repairer::HandleSurplusQuery(HostId source, const CopyHandoverFrame& frame) {
  if (!is_started_) return;
  const Holding* current = inventory_.FindHolding(frame.key);
  // It chooses its holders again when it resumes, so `source` must repeat the query.
  if (current != nullptr && current->state <= HoldingState::kSuspended) return;
  const ManifestFlow* listed = current != nullptr && current->NeedsCopies()
                                   ? current->manifest->FindFlow(frame.attempt.flow_id)
                                   : nullptr;
  // The heartbeats decide about the copies that no manifest lists.
  if (listed == nullptr || listed->attempt != frame.attempt || listed->holder == source) {
    CopyHandoverFrame response = frame;
    response.is_ack = true;
    response.has_evidence = false;
    return transmitter_.Post(source, response, kPacedDelay);
  }
  if (listed->state == FlowState::kReleased) {
    if (current->was_sealed && current->manifest->WriteParts(/*includes_last_part=*/false))
      AcknowledgeHandover({source, frame});
    return;
  }
  const Id id{frame.key, frame.attempt.flow_id};
  if (listed->state != FlowState::kStored || HasPendingWork(id)) return;
  // If the source's copy is the better one, the holder's becomes surplus instead.
  const bool prefers_source =
      listed->holder == services_.options.host ||
      (placement_.IsInOwnRack(listed->holder) && !placement_.IsInOwnRack(source));
  const HostId holder = prefers_source ? source : listed->holder;
  // Release 0.7.0 would go on counting the source as the partner of its mirror.
  if (!placement_.IsMisplaced(holder) && peers_.HasCapability(holder, Capability::kSurplusCopies))
    OfferHandover(*FindFlow(id).first, *listed, {source, frame}, holder, 0);
}

void Repairer::NoteSurplus(HostId holder) {
  if (holder != services_.options.host) surplus_notices_[holder] = ++surplus_notice_count_;
}

void Repairer::SendSurplusNotice(HostId holder) {
  const auto notice = surplus_notices_.find(holder);
  if (notice != surplus_notices_.end() && peers_.HasCapability(holder, Capability::kSurplusCopies))
    transmitter_.Post(holder, SurplusNoticeFrame{notice->second});
}

void Repairer::HandleSurplusAck(HostId holder, const SurplusNoticeFrame& frame) {
  const auto notice = surplus_notices_.find(holder);
  if (notice != surplus_notices_.end() && notice->second == frame.notice_count)
    surplus_notices_.erase(notice);
}

}  // namespace coflow
