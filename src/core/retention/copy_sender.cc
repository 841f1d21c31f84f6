#include "core/retention/copy_sender.h"

namespace coflow {
namespace {

constexpr Duration kLivenessInterval = 20ms;

}  // namespace

void ScheduleCopy(Demand& demand, const CopyOfferFrame& offer, Time now) {
  if (demand.IsScheduled()) return;
  CoflowSpec spec = offer.spec;
  spec.id = demand.GetKey();
  spec.flow_count = spec.max_fan_in = 1;
  if (offer.time_left) return demand.Schedule(spec, {.deadline = now + *offer.time_left});
  // Until its repair ends, a flow has one copy, so no load may delay it for long.
  spec.timeout = kMaxTimeout;
  demand.Schedule(
      spec,
      {.deadline = now + kMaxTimeout, .status = Status::kAdmitted, .has_guaranteed_share = true});
}

void CopySender::StartCopy(HostId destination, CoflowKey key, const CopyOfferFrame& offer,
                           PayloadRef payload, IfUnreachable if_unreachable) {
  const Id id = MakeId(key, offer.attempt.flow_id, destination);
  const auto [entry, is_new] = copies_.try_emplace(id, *this, id);
  if (!is_new) return;
  Copy& copy = entry->second;
  const Time now = ports_.GetServices().now;
  copy.key = key;
  copy.offer = offer;
  copy.start_time = now;
  copy.payload = std::move(payload);
  copy.retry.AwaitAnswer(destination, ports_.GetTransmitter().GetRtt().GetRetransmissionTimeout(),
                         Urgency{now + kBulkTimeout / 4});
  if (if_unreachable == IfUnreachable::kRefuse)
    copy.liveness_timer.SetLazily(now + kLivenessInterval);
  ports_.GetTransmitter().Post(destination, offer);
}

void CopySender::RepeatOffer(const Id& id) {
  const Copy& copy = copies_.at(id);
  const HostId destination = std::get<HostId>(id);
  if (!ports_.GetServices().options.membership->Contains(destination)) {
    return HandleResult(destination, {copy.key, copy.offer.attempt, CopyResult::kRefused});
  }
  ports_.GetTransmitter().Post(destination, copy.offer);
}

void CopySender::CheckDestination(const Id& id) {
  Copy& copy = copies_.at(id);
  const HostId destination = std::get<HostId>(id);
  if (ports_.GetPeers().IsUnreachable(destination)) {
    return HandleResult(destination, {copy.key, copy.offer.attempt, CopyResult::kRefused});
  }
  copy.liveness_timer.SetLazily(ports_.GetServices().now + kLivenessInterval);
}

void CopySender::CancelCopy(HostId destination, CoflowKey key, FlowId flow_id) {
  const auto found = copies_.find(MakeId(key, flow_id, destination));
  if (found == copies_.end()) return;
  const std::weak_ptr<Group> group = found->second.group;
  copies_.erase(found);
  if (group.use_count() == 1) groups_.erase(group.lock()->GetKey());
}

bool CopySender::HandleGrant(HostId peer, const GrantFrame& frame) {
  const auto found = copies_.find(MakeId(~frame.key, frame.flow_id, peer));
  if (found == copies_.end()) return false;
  Copy& copy = found->second;
  if (!copy.transfer) {
    const CoflowKey key = copy.offer.GetTransferKey();
    std::shared_ptr<Group>& group = groups_[key];
    if (!group) group = std::make_shared<Group>(ports_, key, events_);
    ScheduleCopy(*group, copy.offer, copy.start_time);
    copy.group = group;
    copy.transfer.emplace(*group, frame.flow_id, peer, std::move(copy.payload));
  }
  if (frame.key == copy.group->GetKey()) copy.transfer->HandleGrant(frame);
  return true;
}

void CopySender::HandleResult(HostId peer, const CopyResultFrame& frame) {
  const auto found = copies_.find(MakeId(frame.key, frame.attempt.flow_id, peer));
  if (found == copies_.end() || found->second.offer.attempt != frame.attempt) return;
  const HostId receiver = found->second.offer.receiver;
  CancelCopy(peer, frame.key, frame.attempt.flow_id);
  on_result_(peer, receiver, frame);
}

void CopySender::HandlePortEvents() {
  events_.proposals.clear();
  for (const SourceFailure& failure : std::exchange(events_.source_failures, {})) {
    const auto found = copies_.find(MakeId(~failure.key, failure.flow_id, failure.receiver));
    if (found == copies_.end()) continue;
    const Copy& copy = found->second;
    ports_.GetServices().environment.LogWarning("a stored flow cannot be copied: " +
                                                failure.error.message);
    // Another error, such as a lack of descriptors, says nothing about the bytes.
    const bool is_damaged = failure.error.code == ErrorCode::kDataLoss;
    HandleResult(failure.receiver, {copy.key, copy.offer.attempt,
                                    is_damaged ? CopyResult::kCorrupt : CopyResult::kRefused});
  }
}

}  // namespace coflow
