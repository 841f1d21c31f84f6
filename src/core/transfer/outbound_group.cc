#include "core/transfer/outbound_group.h"

#include <algorithm>

#include "core/transfer/outbound_transfer.h"

namespace coflow {

OutboundGroup::OutboundGroup(Ports& ports, CoflowKey key, OutboundEvents& events)
    : EgressDemand(ports.GetEgress(), key, events.proposals), ports_(ports), events_(events) {}

DemandSize OutboundGroup::MeasureSize() const {
  return {.flow_count = flow_count_,
          .total = total_work_,
          .remaining = remaining_work_,
          .has_silent_peers = queue_.empty(),
          .is_blocked = IsBlocked()};
}

// Bulk flows can await their turns at a busy receiver for minutes, and must stay in the plan.
bool OutboundGroup::IsBlocked() const {
  const Time silence_start_time = ports_.GetServices().now - kPortTuning.plan.peer_silence_timeout;
  if (turn_time_ > silence_start_time) return false;
  if (!IsBulk(GetSpec()) && queue_.empty()) return true;
  return std::ranges::all_of(unfinished_counts_, [&](const auto& entry) {
    const HostId receiver = entry.first;
    if (receiver == ports_.GetServices().options.host) return false;
    Peers& peers = ports_.GetPeers();
    return peers.GetLastDatagramTime(receiver) < silence_start_time ||
           (receiver == GetSpec().lead && peers.GetBootId(receiver) != GetSpec().lead_boot_id);
  });
}

void OutboundGroup::UpdateNextTurn() {
  if (queue_.empty() || !IsScheduled()) return SetNextTurn(std::nullopt);
  auto [service_class, flow_order, sequence] = queue_.begin()->first;
  // Either port can protect a bulk coflow, and either can push a coflow back.
  if (service_class &&
      !(service_class == ServiceClass::kProtected && GetServiceClass() == ServiceClass::kBulk)) {
    service_class = GetServiceClass() == ServiceClass::kProtected
                        ? ServiceClass::kProtected
                        : std::max(*service_class, GetServiceClass());
  }
  SetNextTurn(EgressTurn{service_class, flow_order});
}

bool OutboundGroup::CanSendNext() {
  const OutboundTransfer& transfer = *queue_.begin()->second;
  CongestionControl* congestion = FindCongestionControl(transfer.GetReceiver());
  return congestion == nullptr || congestion->CheckRoom();
}

void OutboundGroup::SendNext() { queue_.begin()->second->Send(); }

}  // namespace coflow
