#include "core/retention/copy_sender.h"

#include "core/status/peer_monitor.h"

namespace coflow {
namespace {

constexpr Duration kLivenessInterval = 20ms;
// After this long without a copy, a destination that had stalled gets the whole timeout again.
constexpr Duration kStallExpiry = 2s;
// After this long without a copy that needs it, the timeout is no longer doubled.
constexpr Duration kStallDoublingExpiry = 60s;
constexpr int kMaxStallDoublingCount = 8;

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
                           PayloadRef payload, IfUnreachable if_unreachable,
                           bool is_destination_sender) {
  const Id id = MakeId(key, offer.attempt.flow_id, destination);
  Request request{key, offer, std::move(payload), if_unreachable, is_destination_sender};
  const auto found = copies_.find(id);
  if (found == copies_.end()) return SendOffer(id, std::move(request), {});
  const auto is_same = [&](const Request& other) {
    return other.offer.receiver == offer.receiver && other.offer.attempt == offer.attempt;
  };
  Copy& copy = found->second;
  if (!is_same(copy) && std::ranges::none_of(copy.successors, is_same))
    copy.successors.push_back(std::move(request));
}

void CopySender::SendOffer(const Id& id, Request&& request, std::list<Request> successors) {
  Copy& copy = copies_.try_emplace(id, *this, id, std::move(request)).first->second;
  const HostId destination = std::get<HostId>(id);
  const Time now = ports_.GetServices().now;
  copy.successors = std::move(successors);
  copy.start_time = now;
  // Two stalled destinations between two slow ones must not undo the doubling.
  const Duration two_timeouts = (4 << doubling_count_) * GetRepairDelay(ports_.GetServices());
  if (last_slow_time_ < now - kStallDoublingExpiry - two_timeouts ||
      (copies_.size() == 1 && last_finish_time_ < now - kStallDoublingExpiry)) {
    doubling_count_ = 0;
  }
  copy.doubling_count = doubling_count_;
  copy.retry.AwaitAnswer(destination, ports_.GetTransmitter().GetRtt().GetRetransmissionTimeout(),
                         Urgency{now + kBulkTimeout / 4});
  copy.liveness_timer.SetLazily(now + kLivenessInterval);
  ports_.GetTransmitter().Post(destination, copy.offer);
}

CopySender::Progress& CopySender::UpdateProgress(HostId destination, const Copy& copy) {
  const Time now = ports_.GetServices().now;
  Progress& progress = progress_[{destination, copy.offer.time_left.has_value()}];
  if (std::exchange(progress.check_time, now) < now - kStallExpiry) progress.progress_time = now;
  return progress;
}

void CopySender::RepeatOffer(const Id& id) {
  ports_.GetTransmitter().Post(std::get<HostId>(id), copies_.at(id).offer);
}

void CopySender::CheckDestination(const Id& id) {
  Copy& copy = copies_.at(id);
  const HostId destination = std::get<HostId>(id);
  const NodeServices& services = ports_.GetServices();
  if (!services.options.membership->Contains(destination)) {
    return HandleResult(destination, {copy.key, copy.offer.attempt, CopyResult::kRefused});
  }
  // A flow that returns to its receiver has no other destination.
  if (destination == copy.offer.receiver) return;
  const bool is_unreachable = ports_.GetPeers().IsUnreachable(destination);
  const int doubling_count = is_unreachable ? 0 : copy.doubling_count;
  // The sender times its own copy, but only if the offers reach it.
  const bool awaits_sender = !copy.transfer && copy.is_destination_sender;
  const bool is_partitioned =
      awaits_sender &&
      services.now >= std::max(copy.start_time, ports_.GetPeers().GetLastPongTime(destination)) +
                          2 * GetRepairDelay(services);
  // A copy that follows stalled ones needs only the time for a response.
  const bool is_stalled =
      !awaits_sender &&
      services.now >= std::max(UpdateProgress(destination, copy).progress_time +
                                   (2 << doubling_count) * GetRepairDelay(services),
                               copy.start_time +
                                   4 * ports_.GetTransmitter().GetRtt().GetRetransmissionTimeout());
  const bool is_slow = copy.granted_size > copy.first_granted_size && !is_unreachable &&
                       services.now >= UpdateProgress(destination, copy).progress_time +
                                           2 * GetRepairDelay(services);
  if (is_slow) last_slow_time_ = services.now;
  if (is_stalled && is_slow) {
    doubling_count_ = std::clamp(copy.doubling_count + 1, doubling_count_, kMaxStallDoublingCount);
  }
  const bool needs_response =
      copy.if_unreachable == IfUnreachable::kRefuse ||
      (copy.if_unreachable == IfUnreachable::kRefuseBeforeGrant && !copy.transfer);
  if (is_stalled || is_partitioned || (needs_response && is_unreachable)) {
    return HandleResult(destination, {copy.key, copy.offer.attempt, CopyResult::kRefused});
  }
  copy.liveness_timer.SetLazily(ports_.GetServices().now + kLivenessInterval);
}

void CopySender::CancelCopy(HostId destination, HostId receiver, CoflowKey key, FlowId flow_id) {
  const Id id = MakeId(key, flow_id, destination);
  const auto found = copies_.find(id);
  if (found == copies_.end()) return;
  const auto is_cancelled = [&](const Request& copy) { return copy.offer.receiver == receiver; };
  found->second.successors.remove_if(is_cancelled);
  if (is_cancelled(found->second)) FinishCopy(id);
}

// A retry does not fire while its host is unreachable, but the liveness timer does.
void CopySender::HandleMembership() {
  for (auto& [id, copy] : copies_) {
    if (!ports_.GetServices().options.membership->Contains(std::get<HostId>(id)))
      copy.liveness_timer.Set(ports_.GetServices().now);
  }
}

void CopySender::FinishCopy(const Id& id) {
  const auto found = copies_.find(id);
  const std::weak_ptr<Group> group = found->second.group;
  std::list<Request> successors = std::move(found->second.successors);
  copies_.erase(found);
  last_finish_time_ = ports_.GetServices().now;
  if (group.use_count() == 1) groups_.erase(group.lock()->GetKey());
  if (successors.empty()) return;
  Request next = std::move(successors.front());
  successors.pop_front();
  SendOffer(id, std::move(next), std::move(successors));
}

bool CopySender::IsTransferring(HostId destination, CoflowKey key, FlowId flow_id) const {
  const auto found = copies_.find(MakeId(key, flow_id, destination));
  return found != copies_.end() && found->second.transfer.has_value();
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
    UpdatePriority(copy.key);
    copy.group = group;
    copy.first_granted_size = frame.range.end;
    copy.transfer.emplace(*group, frame.flow_id, peer, std::move(copy.payload));
  }
  if (frame.key != copy.group->GetKey()) return true;
  // A first or repeated grant is no progress, unless it is this host that delays the bytes.
  if ((copy.granted_size > 0 && frame.range.end > copy.granted_size) ||
      copy.transfer->GetState() != OutboundTransferState::kIdle) {
    UpdateProgress(peer, copy).progress_time = ports_.GetServices().now;
  }
  copy.granted_size = std::max(copy.granted_size, frame.range.end);
  copy.transfer->HandleGrant(frame);
  return true;
}

void CopySender::UpdatePriority(CoflowKey key) {
  const auto group = groups_.find(CopyOfferFrame::GetTransferKey(key, /*has_deadline=*/true));
  const CoflowView* view = group == groups_.end() ? nullptr : follower_.FindView(key);
  if (view != nullptr && view->GetOutcome().HasLowPriority())
    group->second->MergeStatus(Status::kDemoted);
}

void CopySender::HandleResult(HostId peer, const CopyResultFrame& frame) {
  const Id id = MakeId(frame.key, frame.attempt.flow_id, peer);
  const auto found = copies_.find(id);
  if (found == copies_.end() || found->second.offer.attempt != frame.attempt) return;
  const HostId receiver = found->second.offer.receiver;
  if (!frame.IsForReceiver(receiver)) return;
  if (frame.result == CopyResult::kStored)
    UpdateProgress(peer, found->second).progress_time = ports_.GetServices().now;
  FinishCopy(id);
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
