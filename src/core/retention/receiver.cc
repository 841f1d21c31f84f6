#include "core/retention/receiver.h"

namespace coflow {

ReceivedCoflow* Receiver::FindCoflow(CoflowKey key) {
  const auto found = coflows_.find(key);
  return found == coflows_.end() ? nullptr : &found->second;
}

bool Receiver::CreateCoflow(CoflowKey key, const CoflowSpec* spec) {
  const Holding* holding = layers_.inventory.FindHolding(key);
  if (holding != nullptr) spec = &holding->spec;
  // An entry without a spec has no known owner, so it never displaces one with a spec.
  if (holding != nullptr ||
      (spec != nullptr ? limits_.HasRoomForEntry(key, spec->owner_uid)
                       : coflows_.size() < services_.options.max_coflow_count)) {
    if (spec != nullptr) limits_.AddEntry(key, spec->owner_uid);
    coflows_.try_emplace(key, layers_, limits_, proposals_, key,
                         [this, key] { HandleTimeout(key); });
    return true;
  }
  if (spec != nullptr) {
    coflows_.erase(key);
    services_.environment.LogWarning(fmt::format(
        "refused coflow {}: host {} is receiving max_coflow_count {} coflows, or user_quota_share "
        "{} of that for uid {}",
        spec->id, services_.options.host, services_.options.max_coflow_count,
        services_.options.user_quota_share, spec->owner_uid));
    ++services_.metrics.coflows_refused;
    layers_.transmitter.Post(spec->lead, ReportFrame{key, {.failure = MissReason::kRefused}});
  }
  return false;
}

template <typename Action>
void Receiver::UpdateCoflow(CoflowKey key, Action action) {
  const auto found = coflows_.find(key);
  if (found == coflows_.end()) return;
  action(found->second);
  if (stall_count_ > 0) found->second.ReportStalls(stall_count_);
  if (!found->second.IsExpired()) return;
  coflows_.erase(found);
  limits_.RemoveEntry(key);
}

const Holding* Receiver::FindClosedHolding(CoflowKey key) const {
  if (coflows_.contains(key)) return nullptr;
  const Holding* holding = layers_.inventory.FindHolding(key);
  return holding != nullptr && holding->HasOutcome() ? holding : nullptr;
}

// The flows of a coflow that still runs are released, so the lead would wait until its end.
void Receiver::RefuseReleasedCoflow(const Holding& holding) {
  const CoflowSpec& spec = holding.spec;
  const bool can_run = spec.finish_late || (IsBulk(spec) && !holding.was_sealed);
  if ((holding.state == HoldingState::kReleased || holding.is_abandoned) && can_run &&
      !holding.is_moved && !holding.outcome.IsFinal(spec)) {
    layers_.transmitter.Post(
        spec.lead,
        ReportFrame{holding.key, {.failure = MissReason::kRefused}, {{spec, services_.now}}});
  }
}

// A running coflow needs nothing more of a holding that was sealed before its release. The view
// reports that to each incarnation of the lead. But a lead that this host had given up for lost
// must not succeed with the flows that were released for that reason.
void Receiver::UpdateReleasedView(CoflowKey key) {
  const Holding* holding = layers_.inventory.FindHolding(key);
  if (holding == nullptr || holding->state != HoldingState::kReleased || !holding->was_sealed ||
      !(holding->spec.finish_late || (IsBulk(holding->spec) && holding->outcome.is_lead_lost)) ||
      holding->is_moved || holding->outcome.IsFinal(holding->spec)) {
    released_views_.erase(key);
    return;
  }
  const auto [entry, is_new] = released_views_.try_emplace(key);
  if (!is_new) return;
  entry->second = layers_.follower.GetView(holding->spec, key, holding->outcome.GetStatuses());
  entry->second->host_state.revocation_count = holding->revocation_count;
  if (holding->outcome.is_lead_lost) {
    entry->second->host_state.failure = MissReason::kRefused;
    return entry->second->QueryLead();
  }
  const auto report = [reference = std::weak_ptr(entry->second),
                       flow_count = holding->digest.flow_count] {
    if (const ViewRef view = reference.lock()) {
      view->host_state.synced_flow_count = flow_count;
      view->QueryLead();
    }
  };
  holding->spec.recomputable ? report() : layers_.facts.WaitUntilCommitted(kLazyDelay, report);
}

void Receiver::UpdateLeadRemoval(CoflowKey key) {
  const Holding* holding = layers_.inventory.FindHolding(key);
  if (holding == nullptr || !holding->IsClosedWithoutLead()) {
    removed_lead_keys_.erase(key);
    closed_views_.erase(key);
  } else if (services_.options.membership->IsRemoved(holding->spec.lead)) {
    removed_lead_keys_.insert(key);
  } else if (removed_lead_keys_.erase(key) > 0) {
    ResumeHolding(key);
  } else if (CanOutlastSilence(holding->spec)) {
    FollowListedLead(*layers_.inventory.FindHolding(key));
  }
}

// This host can have missed the end of a removal, so only the lead shows whether the coflow still
// runs. It responds with a list, which resumes the holding, or with the outcome.
void Receiver::FollowListedLead(Holding& holding) {
  ViewRef& view = closed_views_[holding.key];
  if (!view) {
    view = layers_.follower.GetView(holding.spec, holding.key);
    view->host_state.list_index = 0;
    view->QueryLead();
  }
  const Outcome outcome = view->GetOutcome();
  if (outcome.IsFinal(holding.spec)) {
    if (!outcome.moved_receivers.empty())
      layers_.inventory.RecordAssignment(holding, view->GetFlowCount().value_or(0));
    layers_.inventory.RecordOutcome(holding, outcome.GetStatuses());
  } else if (outcome.is_lead_lost && view->GetState() == ViewState::kFinished) {
    layers_.inventory.RecordOutcome(holding, outcome);
  }
}

void Receiver::ResumeHolding(CoflowKey key) {
  if (coflows_.erase(key) > 0) limits_.RemoveEntry(key);
  closed_views_.erase(key);
  layers_.inventory.ResumeHolding(*layers_.inventory.FindHolding(key));
}

void Receiver::HandleMembership() {
  for (const CoflowKey key : removed_lead_keys_) layers_.inventory.NoteChange(key);
}

// A closed holding has no view, but can still lack the final outcome.
void Receiver::HandleStatus(HostId peer, const StatusFrame& frame) {
  const Holding* holding = FindClosedHolding(frame.key);
  if (holding != nullptr && peer == holding->spec.lead &&
      holding->state >= HoldingState::kExpiring && frame.outcome.IsFinal(holding->spec)) {
    Inventory& inventory = layers_.inventory;
    // Flows can have been moved to this host after it closed the holding.
    if (holding->outcome.is_unknown && frame.outcome.IsFailure(holding->spec))
      inventory.RecordAssignment(*inventory.FindHolding(frame.key), frame.flow_count.value_or(0));
    inventory.RecordOutcome(*inventory.FindHolding(frame.key), frame.outcome.GetStatuses());
  }
}

void Receiver::HandleList(HostId peer, const FlowListFrame& frame) {
  const CoflowKey key = ComputeKey(frame.spec);
  if (peer != frame.spec.lead) return;
  // The removal of the lead can have been undone while this host was down.
  if (const Holding* holding = FindClosedHolding(key);
      holding != nullptr && holding->IsClosedWithoutLead() && CanOutlastSilence(frame.spec) &&
      !frame.outcome.IsFinal(frame.spec) && (frame.time_left > 0s || frame.spec.finish_late) &&
      frame.incarnation == static_cast<uint32_t>(services_.options.boot_id)) {
    ResumeHolding(key);
  }
  if (const Holding* holding = FindClosedHolding(key)) {
    const auto view = released_views_.find(key);
    return view != released_views_.end() && frame.flow_count == holding->digest.flow_count
               ? view->second->QueryLead()
               : RefuseReleasedCoflow(*holding);
  }
  if (!CreateCoflow(key, &frame.spec)) return;
  UpdateCoflow(key, [&](ReceivedCoflow& coflow) { coflow.HandleList(frame); });
}

void Receiver::HandleOffer(HostId peer, const OfferFrame& frame) {
  if (!coflows_.contains(frame.key) || frame.spec) {
    if (const Holding* holding = FindClosedHolding(frame.key)) {
      if (!holding->was_sealed) RefuseReleasedCoflow(*holding);
      ReportLateOffer(layers_.transmitter, *holding, frame.attempt.flow_id);
      return layers_.receipts.AnswerOffer(peer, *holding, frame.attempt, frame.is_copied);
    }
    if (!CreateCoflow(frame.key, frame.spec ? &*frame.spec : nullptr)) {
      // The sender stops sending bytes, and polls until the table has room.
      return layers_.transmitter.Post(peer,
                                      ReceiptFrame{frame.key, frame.attempt.flow_id,
                                                   frame.attempt.checksum, AttemptResult::kStandby},
                                      kPacedDelay);
    }
  }
  UpdateCoflow(frame.key, [&](ReceivedCoflow& coflow) { coflow.HandleOffer(peer, frame); });
}

bool Receiver::HandleData(HostId peer, const DataFrame& frame) {
  ReceivedCoflow* coflow = FindCoflow(frame.key);
  if (coflow != nullptr) {
    coflow->HandleData(peer, frame);
    return true;
  }
  // The sender has missed the success of another attempt, and would use up its grant.
  if (const Holding* holding = FindClosedHolding(frame.key);
      holding != nullptr && holding->outcome.IsSuccess()) {
    layers_.transmitter.Post(peer, StatusFrame{frame.key, holding->outcome}, kPacedDelay);
  }
  return false;
}

void Receiver::HandleWithdraw(HostId peer, const WithdrawFrame& frame) {
  if (ReceivedCoflow* coflow = FindCoflow(frame.key)) coflow->HandleWithdraw(peer, frame.flow_id);
}

void Receiver::ConfirmCopy(HostId peer, CoflowKey key, const Attempt& attempt) {
  if (ReceivedCoflow* coflow = FindCoflow(key)) coflow->ConfirmCopy(peer, attempt);
}

void Receiver::RefuseCoflow(CoflowKey key, const Error& cause) {
  if (ReceivedCoflow* coflow = FindCoflow(key)) coflow->Refuse(cause);
}

void Receiver::RevokeCopies(HostId peer) {
  for (auto& [key, coflow] : coflows_) coflow.RevokeCopies(peer);
}

void Receiver::RevokeCopy(HostId peer, CoflowKey key, FlowId flow_id) {
  if (ReceivedCoflow* coflow = FindCoflow(key)) coflow->RevokeCopy(peer, flow_id);
}

void Receiver::HandleChange(CoflowKey key) {
  UpdateReleasedView(key);
  UpdateLeadRemoval(key);
  const Holding* holding = layers_.inventory.FindHolding(key);
  if (holding != nullptr && holding->state != HoldingState::kRestored && !holding->HasOutcome()) {
    CreateCoflow(key, nullptr);
    coflows_.at(key).RequestList(holding->spec);
  }
  UpdateCoflow(key, [](ReceivedCoflow& coflow) { coflow.HandleChange(); });
}

void Receiver::RetryOffers() {
  if (!limits_.GetPendingReleases().TakeRefundChange()) return;
  for (const CoflowKey key : std::exchange(limits_.GetWaitingKeys(), {})) {
    if (ReceivedCoflow* coflow = FindCoflow(key)) coflow->RetryOffers();
  }
}

void Receiver::HandleElection() {
  for (auto& [key, coflow] : coflows_) coflow.HandleElection();
}

void Receiver::CheckQuorum() {
  const bool is_stalled = layers_.facts.GetWitnessGroup().GetStallTime() <=
                          services_.now - services_.options.outcome_timeout;
  if (is_stalled == (stall_count_ % 2 == 1)) return;
  ++stall_count_;
  for (auto& [key, coflow] : coflows_) coflow.ReportStalls(stall_count_);
}

void Receiver::CheckPlacement() {
  if (coflows_.empty()) return;
  const uint64_t version = layers_.placement.GetVersion();
  if (std::exchange(placement_version_, version) == version) return;
  for (auto& [key, coflow] : coflows_) coflow.ScheduleTimeout();
}

void Receiver::HandleRecovery() {
  for (const auto& [key, coflow] : coflows_) layers_.inventory.NoteChange(key);
}

void Receiver::HandleTimeout(CoflowKey key) {
  UpdateCoflow(key, [](ReceivedCoflow& coflow) { coflow.HandleTimeout(); });
}

void Receiver::HandlePortEvents() {
  for (Proposal& proposal : std::exchange(proposals_, {})) {
    if (ReceivedCoflow* coflow = FindCoflow(proposal.key))
      coflow->HandleProposal(std::move(proposal));
  }
}

void Receiver::Describe(CoflowListing& listing) const {
  listing.VisitTable(
      coflows_, [&](CoflowKey /*key*/, const ReceivedCoflow& coflow) { coflow.Describe(listing); });
}

}  // namespace coflow
