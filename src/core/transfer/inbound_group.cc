#include "core/transfer/inbound_group.h"

#include <cmath>

#include "base/check.h"
#include "core/transfer/inbound_transfer.h"

namespace coflow {
namespace {

// Demotion is final, so unannounced sizes are estimated this many standard errors below the mean.
constexpr double kEstimateMargin = 0.5;
constexpr size_t kMinEstimateSamples = 10;
constexpr uint32_t kShuffleFlowCount = 64;
constexpr size_t kRepairFlowCount = 8;
// Smaller grants would cost more CPU time than they gain.
constexpr uint64_t kMinShuffleDatagrams = 8;
// A flow with 6% more bytes left than the mean may have twice its share outstanding.
constexpr double kLagGain = 16;
constexpr double kMaxLagFactor = 3;
// A sender's reported delay sets a timeout of this multiple, which lasts for that many timeouts. A
// lost grant waits as long, so it is limited to a small share of the coflow's timeout.
constexpr int kSenderTimeoutMultiple = 3;
constexpr int kSenderTimeoutLifetimeMultiple = 8;
constexpr double kMaxSenderTimeoutShare = 1.0 / 32;
// A longer delay is a pause of the sender, and says nothing about its queue.
constexpr Duration kMaxSenderTimeout = 500ms;

}  // namespace

InboundGroup::InboundGroup(Ports& ports, CoflowKey key, ReceiveBuffers& buffers,
                           std::vector<Proposal>& proposals)
    : IngressDemand(ports.GetIngress(), key, proposals), ports_(ports), buffers_(buffers) {}

void InboundGroup::SetUnannouncedCount(uint32_t count) {
  if (std::exchange(unannounced_count_, count) != count) UpdateHasWork();
}

// A coflow can wait for its senders for minutes, and must not lengthen every plan meanwhile.
void InboundGroup::UpdateHasWork() {
  SetHasWork(unreceived_count_ > 0 || (unannounced_count_ > 0 && PlansUnannouncedFlows()));
}

void InboundGroup::AddWholeFlow(uint64_t size) {
  AddAnnouncedFlow(size);
  buffers_.drain.NoteReceived(size);
  ports_.GetServices().metrics.payload_bytes_received += size;
}

void InboundGroup::AddAnnouncedFlow(uint64_t size) {
  const PortWork work = ComputePayloadWork(ports_.GetServices(), size);
  ++announced_count_;
  announced_work_ += work;
  squared_wire_bytes_ += static_cast<double>(work.wire_bytes) * work.wire_bytes;
}

void InboundGroup::RemoveAnnouncedFlow(uint64_t size) {
  const PortWork work = ComputePayloadWork(ports_.GetServices(), size);
  COFLOW_CHECK(announced_count_ > 0 && announced_work_.Covers(work));
  --announced_count_;
  announced_work_ -= work;
  squared_wire_bytes_ -= static_cast<double>(work.wire_bytes) * work.wire_bytes;
}

// A group takes no more than it leaves, so a more urgent one finds room. For the same reason,
// background classes use only half of the limit.
bool InboundGroup::HasMemoryFor(const InboundTransfer& transfer) const {
  const MemoryBudget& memory = ports_.GetServices().memory;
  if (buffers_.is_reserved_by_owner) return true;
  // Evictions follow in the next Poll, and may free less than this takes.
  const uint64_t call_margin_bytes = memory.quota_bytes / 32;
  return memory.HasRoom(transfer.GetReservationSize() + call_margin_bytes) &&
         memory.GetReassemblyBytes() + reserved_bytes_ + 2 * transfer.GetReservationSize() <=
             memory.GetReassemblyLimit() / (IsBackground(GetServiceClass()) ? 2 : 1);
}

// A flow can be larger than the quota, and the calls that fill the quota can be waiting for it. So
// one flow at a time needs no room. Another one starts if that gets no bytes or is less urgent.
bool InboundGroup::CanExceedQuota() const {
  const auto precedes_this_group = [&](const InboundTransfer* transfer) {
    const InboundGroup& other = transfer->group_;
    if (ports_.GetServices().now >= transfer->data_time_ + kMaxUrgentBackoff) return false;
    if (other.GetServiceClass() != GetServiceClass())
      return other.GetServiceClass() < GetServiceClass();
    // A whole flow ends soon, and would keep its bytes if it were preempted.
    return buffers_.keeps_whole_flows || other.GetOrder() <= GetOrder();
  };
  return reserved_transfers_.empty() &&
         std::ranges::none_of(buffers_.over_quota_transfers, precedes_this_group);
}

bool InboundGroup::IsWaitingForMemory() const {
  return !unstarted_queue_.empty() && !HasMemoryFor(*unstarted_queue_.begin()->second) &&
         !CanExceedQuota();
}

void InboundGroup::AddReservation(InboundTransfer& transfer) {
  transfer.is_over_quota_ = !HasMemoryFor(transfer);
  if (transfer.is_over_quota_) buffers_.over_quota_transfers.push_back(&transfer);
  reserved_bytes_ += transfer.GetReservationSize();
  reserved_transfers_.insert(&transfer);
  if (!reservation_timer_.IsSet())
    reservation_timer_.Set(ports_.GetServices().now + kMaxUrgentBackoff);
}

void InboundGroup::RemoveReservation(InboundTransfer& transfer) {
  if (std::exchange(transfer.is_over_quota_, false))
    std::erase(buffers_.over_quota_transfers, &transfer);
  reserved_bytes_ -= transfer.GetReservationSize();
  reserved_transfers_.erase(&transfer);
}

// The timeouts of a flow do not run while its sender is unreachable; see RetryLimiter.
void InboundGroup::ReleaseIdleReservations() {
  std::vector<InboundTransfer*> transfers;
  for (InboundTransfer* transfer : reserved_transfers_) {
    if (IsPaused() || ports_.GetPeers().IsUnreachable(transfer->GetSender()))
      transfers.push_back(transfer);
  }
  // The order of the set depends on addresses, and that of the queue must not.
  std::ranges::sort(transfers, {}, &InboundTransfer::GetFlowId);
  for (InboundTransfer* transfer : transfers) transfer->SetReservation(false);
  if (!reserved_transfers_.empty())
    reservation_timer_.Set(ports_.GetServices().now + kMaxUrgentBackoff);
}

void InboundGroup::RecordSenderDelay(Duration delay) {
  const Duration timeout =
      std::min({kSenderTimeoutMultiple * delay, Scale(GetSpec().timeout, kMaxSenderTimeoutShare),
                kMaxSenderTimeout});
  if (timeout < GetSenderTimeout()) return;
  sender_timeout_ = timeout;
  sender_timeout_expiry_ = ports_.GetServices().now + kSenderTimeoutLifetimeMultiple * timeout;
}

Duration InboundGroup::GetSenderTimeout() const {
  return ports_.GetServices().now < sender_timeout_expiry_ ? sender_timeout_ : Duration::zero();
}

PortWork InboundGroup::EstimateUnannouncedWork() const {
  const PortWork minimum = PortWork{kDatagramOverheadBytes, 1} * unannounced_count_;
  if (announced_count_ < kMinEstimateSamples) return minimum;
  const double mean = static_cast<double>(announced_work_.wire_bytes) / announced_count_;
  const double variance = std::max(0.0, squared_wire_bytes_ / announced_count_ - mean * mean);
  const double relative_error =
      std::sqrt(variance / (announced_count_ - 1) + variance / unannounced_count_) /
      std::max(mean, 1.0);
  const double factor =
      std::max(0.0, 1 - kEstimateMargin * relative_error) * unannounced_count_ / announced_count_;
  return {std::max<uint64_t>(minimum.wire_bytes, announced_work_.wire_bytes * factor),
          std::max<uint64_t>(minimum.datagram_count, announced_work_.datagram_count * factor)};
}

DemandSize InboundGroup::MeasureSize() const {
  const PortWork estimated = unannounced_count_ > 0 ? EstimateUnannouncedWork() : PortWork{};
  return {.flow_count = announced_count_ + unannounced_count_,
          .total = announced_work_ + estimated,
          .remaining = remaining_work_ + estimated,
          .estimated = IsEstimateReliable() ? PortWork{} : estimated,
          .has_silent_peers = HasSilentSenders(),
          .is_blocked = IsBlocked(),
          .drain = &buffers_.drain};
}

bool InboundGroup::IsBlocked() const {
  if (IsPaused()) return true;
  return unannounced_count_ == 0 && receiving_count_ == 0 &&
         ports_.GetServices().now > activity_time_ + kPortTuning.plan.peer_silence_timeout;
}

std::optional<HostId> InboundGroup::GetSoleSender() const {
  if (announced_count_ != 1 || unannounced_count_ > 0) return std::nullopt;
  return last_sender_;
}

// Enough flows to cover the path and a busy sender. A restart loses the unsynced bytes of all of
// them, which a slow port takes long to receive again. See journal/bulk-after-faults.md.
size_t InboundGroup::GetBulkWorkingSetSize() const {
  constexpr Duration kSenderDelay = 400us;
  constexpr PortWork kWorkPerFlow{6000, 1};
  const IngressPort& port = ports_.GetIngress();
  return std::clamp<size_t>(
      (port.GetRtt().GetBase() + kSenderDelay) / port.GetPortTime(kWorkPerFlow), 3, 16);
}

// Flows advance together, so that the port never depends on a few senders. Bulk flows do so in
// sets, which bounds the buffers and what a restart loses.
const InboundGroup::TransferQueue& InboundGroup::SelectQueue() const {
  if (unstarted_queue_.empty() || IsWaitingForMemory()) return started_queue_;
  const bool starts_flow =
      started_queue_.empty() ||
      (IsBulk(GetSpec()) ? started_queue_.size() <= GetBulkWorkingSetSize()
                         : unstarted_queue_.begin()->first < started_queue_.begin()->first);
  return starts_flow ? unstarted_queue_ : started_queue_;
}

std::optional<std::pair<int64_t, InboundTransfer*>> InboundGroup::SelectNext(
    ServiceClass service_class) {
  std::optional<std::pair<int64_t, InboundTransfer*>> next;
  if (buffers_.is_paused || buffers_.drain.IsFull() || IsPaused()) return next;
  if (buffers_.takes_only_repairs && !GetTerms().has_guaranteed_share) return next;
  if (const TransferQueue& queue = SelectQueue(); !queue.empty()) {
    const auto& [key, transfer] = *queue.begin();
    CongestionControl* congestion = FindCongestionControl(transfer->GetSender());
    if (!(buffers_.is_streaming_paused && transfer->GetSize() > kMaxLoggedFlowBytes) &&
        (congestion == nullptr || congestion->CheckRoom())) {
      next.emplace(key.first, transfer);
    }
  }
  if (CanGrantUnannounced(service_class)) {
    const int64_t flow_order =
        ports_.GetPolicy().ComputeFlowOrder({.default_flow_order = INT64_MAX});
    if (!next || flow_order < next->first) next.emplace(flow_order, nullptr);
  }
  return next;
}

std::optional<int64_t> InboundGroup::GetNextFlowOrder(ServiceClass service_class) {
  const auto next = SelectNext(service_class);
  return next ? std::optional(next->first) : std::nullopt;
}

bool InboundGroup::GrantNext(ServiceClass service_class) {
  InboundTransfer* transfer = SelectNext(service_class)->second;
  return transfer != nullptr ? transfer->Grant(service_class) : GrantUnannounced(service_class);
}

uint64_t InboundGroup::ComputeFlowLimit(PortWork remaining_work, ServiceClass service_class) const {
  const NodeOptions& options = ports_.GetServices().options;
  const IngressPort::Limits& limits = ports_.GetIngress().GetLimits();
  const uint64_t window_size = limits.GetWindowSize(service_class);
  const auto divide = [&](uint64_t size, uint32_t max_flow_count) {
    return std::min(limits.flow_size, size / std::clamp(unreceived_count_, 1U, max_flow_count));
  };
  if (!IsBulk(GetSpec())) return divide(window_size, options.transport.overcommit_flow_count);
  const uint64_t bulk_limit = divide(window_size, 2);
  // Each repaired coflow is a demand of its own, and its sender may be busy with queries. So
  // several share the window; see journal/repair-share.md.
  if (GetTerms().has_guaranteed_share) {
    const size_t demand_count = ports_.GetIngress().GetPlanner().GetDemands().size();
    const uint64_t share = window_size / std::clamp<size_t>(demand_count, 1, kRepairFlowCount);
    return std::min(bulk_limit, std::max<uint64_t>(share, 2 * options.mtu));
  }
  if (!HasSeveralReceivers(GetSpec())) return bulk_limit;
  // The senders also serve other receivers. With little more than its share of the path, a flow
  // whose sender is busy leaves the next grants to other flows. See journal/shuffle-grants.md.
  const uint64_t share = divide(std::min(window_size, limits.flow_size * 3 / 2), kShuffleFlowCount);
  // But the shuffle ends with its last flow, so one that lags gets enough for a slow sender.
  const double lag = static_cast<double>(remaining_work.wire_bytes) * unreceived_count_ /
                         std::max<uint64_t>(remaining_work_.wire_bytes, 1) -
                     1;
  return std::min<uint64_t>(bulk_limit, std::max(share, kMinShuffleDatagrams * options.mtu) *
                                            std::clamp(1 + kLagGain * lag, 1.0, kMaxLagFactor));
}

}  // namespace coflow
