#include "core/retention/receiver.h"

#include "base/error.h"

namespace coflow {

Receiver::Receiver(Ports& ports, LogWriter& log, FactLog& facts, const Timing& timing,
                   StatusAnnouncer& announcer, Follower& follower, SinkPool& sinks,
                   Inventory& inventory, ReceiptSender& receipts, Repairer& repairer,
                   Scrubber& scrubber)
    : services_(ports.GetServices()),
      transmitter_(ports.GetTransmitter()),
      peers_(ports.GetPeers()),
      ports_(ports),
      log_(log),
      facts_(facts),
      timing_(timing),
      announcer_(announcer),
      follower_(follower),
      sinks_(sinks),
      inventory_(inventory),
      receipts_(receipts),
      repairer_(repairer),
      scrubber_(scrubber) {}

ReceivedCoflow* Receiver::FindCoflow(CoflowKey key) {
  const auto found = coflows_.find(key);
  return found == coflows_.end() ? nullptr : &found->second;
}

bool Receiver::CreateCoflow(CoflowKey key, const CoflowSpec* spec) {
  if (coflows_.size() < services_.options.max_coflow_count || coflows_.contains(key) ||
      inventory_.FindHolding(key) != nullptr) {
    coflows_.try_emplace(key, *this, key);
    return true;
  }
  if (spec != nullptr) {
    ++services_.metrics.coflows_refused;
    transmitter_.Post(spec->lead, ReportFrame{key, {.failure = MissReason::kRefused}});
  }
  return false;
}

template <typename Action>
void Receiver::UpdateCoflow(CoflowKey key, Action action) {
  const auto found = coflows_.find(key);
  if (found == coflows_.end()) return;
  action(found->second);
  if (found->second.IsExpired()) coflows_.erase(found);
}

const Holding* Receiver::FindClosedHolding(CoflowKey key) const {
  if (coflows_.contains(key)) return nullptr;
  const Holding* holding = inventory_.FindHolding(key);
  return holding != nullptr && holding->HasOutcome() ? holding : nullptr;
}

std::optional<Error> Receiver::GetRefusal(const CoflowSpec& spec, size_t flow_count) const {
  const NodeOptions& options = services_.options;
  // The list of a coflow that this host opened can arrive just after the drain has begun.
  if (is_draining_ && (flow_count == 0 || spec.lead != options.host)) {
    return MakeError(ErrorCode::kUnavailable, "host {} is draining", options.host).value();
  }
  if (flow_count > 0 && flow_count_ + flow_count > options.max_flow_count) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "host {} is receiving {} flows, and {} more would exceed max_flow_count {}",
                     options.host, flow_count_, flow_count, options.max_flow_count)
        .value();
  }
  const auto exceeds_share = [&](size_t count, size_t limit) {
    return static_cast<double>(count) >= options.user_quota_share * static_cast<double>(limit);
  };
  if (const auto usage = usage_.find(spec.owner_uid);
      flow_count > 0 && usage != usage_.end() &&
      (exceeds_share(usage->second.coflow_count, options.max_coflow_count) ||
       exceeds_share(usage->second.flow_count, options.max_flow_count))) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "host {} is receiving {} flows of {} coflows of uid {}, which is its "
                     "user_quota_share {} of max_flow_count or max_coflow_count",
                     options.host, usage->second.flow_count, usage->second.coflow_count,
                     spec.owner_uid, options.user_quota_share)
        .value();
  }
  return inventory_.GetRefusal(spec.owner_uid);
}

void Receiver::HandleList(HostId peer, const FlowListFrame& frame) {
  const CoflowKey key = ComputeKey(frame.spec);
  if (peer != frame.spec.lead || FindClosedHolding(key) != nullptr ||
      !CreateCoflow(key, &frame.spec))
    return;
  if (frame.first_index == 0 && CanShed(frame.spec))
    ports_.GetShedder().NoteQuery(frame.spec, kDiskResource);
  UpdateCoflow(key, [&](ReceivedCoflow& coflow) { coflow.HandleList(frame); });
}

void Receiver::HandleOffer(HostId peer, const OfferFrame& frame) {
  if (!coflows_.contains(frame.key)) {
    if (const Holding* holding = FindClosedHolding(frame.key)) {
      return transmitter_.Post(peer, inventory_.MakeReceipt(*holding, frame.attempt), kPacedDelay);
    }
    if (!CreateCoflow(frame.key, frame.spec ? &*frame.spec : nullptr)) {
      // The sender stops sending bytes, and polls until the table has room.
      return transmitter_.Post(peer,
                               ReceiptFrame{frame.key, frame.attempt.flow_id,
                                            frame.attempt.checksum, AttemptResult::kStandby},
                               kPacedDelay);
    }
  }
  UpdateCoflow(frame.key, [&](ReceivedCoflow& coflow) { coflow.HandleOffer(peer, frame); });
}

bool Receiver::HandleData(HostId peer, const DataFrame& frame) {
  ReceivedCoflow* coflow = FindCoflow(frame.key);
  if (coflow != nullptr) coflow->HandleData(peer, frame);
  return coflow != nullptr;
}

void Receiver::HandleWithdraw(HostId peer, const WithdrawFrame& frame) {
  if (ReceivedCoflow* coflow = FindCoflow(frame.key)) coflow->HandleWithdraw(peer, frame.flow_id);
}

void Receiver::ConfirmCopy(HostId peer, CoflowKey key, const Attempt& attempt) {
  if (ReceivedCoflow* coflow = FindCoflow(key)) coflow->ConfirmCopy(peer, attempt);
}

void Receiver::RevokeCopies(HostId peer) {
  for (auto& [key, coflow] : coflows_) coflow.RevokeCopies(peer);
}

void Receiver::HandleChange(CoflowKey key) {
  const Holding* holding = inventory_.FindHolding(key);
  if (holding != nullptr && holding->state != HoldingState::kRestored && !holding->HasOutcome()) {
    CreateCoflow(key, nullptr);
    coflows_.at(key).RequestList(holding->spec);
  }
  UpdateCoflow(key, [](ReceivedCoflow& coflow) { coflow.HandleChange(); });
}

void Receiver::HandleRecovery() {
  for (const auto& [key, coflow] : coflows_) inventory_.NoteChange(key);
}

void Receiver::HandleTimeout(CoflowKey key) {
  UpdateCoflow(key, [](ReceivedCoflow& coflow) { coflow.HandleTimeout(); });
}

void Receiver::HandlePortEvents() {
  // A failing disk refuses coflows anyway, and a threshold would outlast the failure.
  if (const Duration delay = sinks_.GetBuffers().drain.GetQueueingDelay(services_.now);
      delay <= 0s || !log_.GetStore().GetWriteError()) {
    const DrainMeter& drain = sinks_.GetBuffers().drain;
    ports_.GetShedder().NoteDiskBacklog(drain.GetQueueingDelay(services_.now),
                                        drain.GetBacklogBytes());
  }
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
