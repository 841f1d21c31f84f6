#include "core/port/egress_port.h"

namespace coflow {

EgressDemand::EgressDemand(EgressPort& port, CoflowKey key, std::vector<Proposal>& proposals)
    : Demand(port.GetPlanner(), key, proposals), port_(port), sequence_(port.demand_count_++) {}

EgressDemand::~EgressDemand() { SetNextTurn(std::nullopt); }

void EgressDemand::SetNextTurn(std::optional<EgressTurn> turn) {
  std::optional<QueueKey> key;
  if (turn)
    key.emplace(turn->service_class, turn->service_class ? GetOrder() : 0, turn->flow_order,
                sequence_);
  if (key == queue_key_) return;
  if (queue_key_) port_.queue_.erase(*queue_key_);
  queue_key_ = key;
  if (key) port_.queue_.emplace(*key, this);
}

EgressPort::EgressPort(NodeServices& services, Transmitter& transmitter, Policy& policy,
                       HostMeters& meters)
    : services_(services),
      transmitter_(transmitter),
      queries_(meters.queries),
      fabric_(meters.fabric),
      capacity_(meters, PortSide::kEgress),
      planner_(services, policy, meters, capacity_),
      yield_timer_(services.timers, [] {}) {}

bool EgressPort::CanSend(EgressDemand& demand, ServiceClass service_class) {
  return demand.CanSendNext() && planner_.CheckBulkRoom(demand, service_class);
}

std::pair<EgressDemand*, ServiceClass> EgressPort::SelectDemand() {
  if (planner_.HasQueryCredit() && std::get<0>(queue_.begin()->first) == ServiceClass::kProtected) {
    const auto query =
        queue_.lower_bound({ServiceClass::kDeadline, INT64_MIN, INT64_MIN, INT64_MIN});
    if (query != queue_.end() && std::get<0>(query->first) == ServiceClass::kDeadline &&
        query->second->CanSendNext()) {
      return {query->second, ServiceClass::kDeadline};
    }
  }
  EgressDemand* unprotected_demand = nullptr;
  for (const auto& [key, demand] : queue_) {
    const std::optional<ServiceClass> service_class = std::get<0>(key);
    if (!service_class) {
      if (demand->CanSendNext()) return {demand, demand->GetServiceClass()};
      continue;
    }
    if (unprotected_demand != nullptr && *service_class >= ServiceClass::kBulk) break;
    if (*service_class == ServiceClass::kProtected && !planner_.CheckProtectedShare()) {
      // Beyond its share, protected bulk is ordinary bulk.
      if (unprotected_demand == nullptr && CanSend(*demand, ServiceClass::kBulk)) {
        unprotected_demand = demand;
      }
    } else if (CanSend(*demand, *service_class)) {
      return {demand, *service_class};
    }
  }
  return {unprotected_demand, ServiceClass::kBulk};
}

void EgressPort::UpdateSlowdown() {
  const PortWork work = PortWork{services_.options.mtu, 1} * 1000;
  const std::chrono::duration<double> pacing_time = capacity_.GetPacingTime(work);
  transmitter_.SetSlowdown(planner_.HasRecentQueries() ? pacing_time / capacity_.GetLinkTime(work)
                                                       : 1);
}

void EgressPort::ProbeIfDue() {
  // A probe must not overtake demoted bytes, and so count them as delivered. But other hosts'
  // traffic delays their queue too, so it only checks a limit that is already known.
  if (is_sending_demoted_ && !capacity_.GetPathMbps()) return;
  fabric_.ProbeIfDue(PortSide::kEgress, is_sending_demoted_           ? kDemotedQueue
                                        : planner_.HasRecentQueries() ? kQueryQueue
                                                                      : kBulkQueue);
}

void EgressPort::CountSentDatagrams() {
  const NodeMetrics& metrics = services_.metrics;
  const PortWork sent_work{transmitter_.GetSentBytes(),
                           metrics.data_datagrams_sent + metrics.control_datagrams_sent};
  capacity_.NoteDatagrams(sent_work - std::exchange(sent_work_, sent_work));
}

void EgressPort::Poll() {
  UpdateSlowdown();
  ProbeIfDue();
  planner_.PlanIfDue();
  Duration cpu_time{};
  while (!queue_.empty() && transmitter_.CheckLinkRoom()) {
    const auto [demand, service_class] = SelectDemand();
    if (demand == nullptr) return;
    // New inputs may change the plan, so a saturated loop handles them before it sends more.
    if (cpu_time > kPortTuning.cpu.max_send_time) return yield_timer_.Set(services_.now + 1ns);
    const uint64_t earlier_bytes = transmitter_.GetSentBytes();
    demand->SendNext();
    is_sending_demoted_ = HasDemotedPriority(demand->GetTerms().status);
    const PortWork work =
        ComputePayloadWork(services_, transmitter_.GetSentBytes() - earlier_bytes);
    cpu_time += capacity_.GetCpuTime(work);
    planner_.ChargeService(service_class, GetPortTime(work));
    planner_.ChargeBulk(*demand, service_class, work);
    planner_.RecordProgress();
    ProbeIfDue();
  }
}

}  // namespace coflow
