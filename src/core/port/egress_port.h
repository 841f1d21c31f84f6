// Schedules the port through which this host sends: plans it, and lets demands send in the order of
// the plan, paced so that the queue below the scheduler stays short.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <tuple>

#include "core/port/port_planner.h"

namespace coflow {

class EgressPort;

// The next turn of a demand that has something to send.
struct EgressTurn {
  // Absent for an announcement that precedes all payload, because its receiver needs the size.
  std::optional<ServiceClass> service_class;
  int64_t flow_order = 0;  // See Policy::ComputeFlowOrder.
};

class EgressDemand : public Demand {
 public:
  EgressDemand(EgressPort& port, CoflowKey key, std::vector<Proposal>& proposals);
  ~EgressDemand() override;

  // False while the demand's congestion window is full.
  virtual bool CanSendNext() = 0;
  // Sends a burst of datagrams. It must not destroy a demand.
  virtual void SendNext() = 0;

 protected:
  // Puts the demand in the port's queue, or takes it out if `turn` is absent.
  void SetNextTurn(std::optional<EgressTurn> turn);

 private:
  friend class EgressPort;
  // The service class, the order and the flow order, and a number that makes the key unique.
  using QueueKey = std::tuple<std::optional<ServiceClass>, int64_t, int64_t, int64_t>;

  EgressPort& port_;
  const int64_t sequence_;
  std::optional<QueueKey> queue_key_;
};

class EgressPort {
 public:
  EgressPort(NodeServices& services, Transmitter& transmitter, Policy& policy, HostMeters& meters);

  // Tells the CPU meter what has been sent since the last call.
  void CountSentDatagrams();
  // Plans if that is due, and serves demands while the link has room.
  void Poll();

  // Whether `datagram_count` datagrams would leave in this Poll, ahead of all others. A flow that
  // they hold whole needs no demand, plan or timer.
  [[nodiscard]] bool CanSendAtOnce(uint64_t datagram_count) {
    return queue_.empty() && transmitter_.CheckLinkRoom() &&
           (datagram_count == 1 ||
            transmitter_.GetPacingTime((datagram_count - 1) * services_.options.mtu) <
                transmitter_.GetLinkRoom());
  }
  // Call after sending such a flow of a query.
  void RecordUnplannedQuery(const CoflowSpec& spec, Time deadline, Status status, uint64_t size,
                            uint64_t datagram_count) {
    services_.metrics.payload_bytes_sent += size;
    is_sending_demoted_ = HasDemotedPriority(status);
    queries_.RecordQuery(spec.timeout, deadline - services_.now);
    if (datagram_count > 1)
      planner_.RecordUnplannedQuery(spec, ComputePayloadWork(services_, size));
  }

  [[nodiscard]] Duration GetPortTime(PortWork work) const { return capacity_.GetTime(work); }
  [[nodiscard]] bool HasQueuedDemands() const { return !queue_.empty(); }
  [[nodiscard]] bool HasOtherQueuedDemand(CoflowKey key) const {
    return std::any_of(queue_.begin(), queue_.end(),
                       [&](const auto& entry) { return entry.second->GetKey() != key; });
  }
  PortCapacity& GetCapacity() { return capacity_; }
  PortPlanner& GetPlanner() { return planner_; }

 private:
  friend class EgressDemand;

  void UpdateSlowdown();
  void ProbeIfDue();
  bool CanSend(EgressDemand& demand, ServiceClass service_class);
  // The demand to serve next, or null, and its service class.
  std::pair<EgressDemand*, ServiceClass> SelectDemand();

  NodeServices& services_;
  Transmitter& transmitter_;
  QueryMonitor& queries_;
  FabricEstimator& fabric_;
  PortCapacity capacity_;
  PortPlanner planner_;
  absl::btree_map<EgressDemand::QueueKey, EgressDemand*> queue_;
  Timer yield_timer_;
  bool is_sending_demoted_ = false;  // The last payload had that priority.
  int64_t demand_count_ = 0;
  // What the host had sent at the last count.
  PortWork sent_work_;
};

}  // namespace coflow
