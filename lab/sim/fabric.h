// The simulated network: each host's egress port, a fixed delay, and the switch port that faces
// the destination. With racks, a datagram between two racks also passes the uplink of its source's
// rack and the downlink of its destination's rack.
#pragma once

#include <deque>

#include "base/payload.h"
#include "net/impairments.h"
#include "net/port.h"
#include "sim/event_queue.h"

namespace coflow {

struct FabricOptions {
  double link_mbps = 100;
  Duration rtt = std::chrono::microseconds(50);  // Without serialization and queueing.
  uint64_t port_buffer_bytes = kDefaultPortBufferBytes;
  uint64_t egress_buffer_bytes = 4 << 20;
  uint32_t mtu = 1500;

  // The rest describes a network that is worse than the daemons' configuration says.
  double egress_mbps = 0;  // The real rates; 0 for link_mbps.
  double ingress_mbps = 0;
  double rate_spread = 0;             // Each port is slower by a random share of up to this much.
  uint64_t ingress_buffer_bytes = 0;  // The real buffer; 0 for port_buffer_bytes.
  bool ignores_dscp = false;
  // The mean of an exponential extra delay in each direction, which does not reorder datagrams.
  Duration jitter{};
  // Consecutive hosts form racks of this size; 0 for a fabric that never blocks. A rack's uplink
  // and downlink each have the rate and the buffer of rack_size / rack_oversubscription host ports.
  uint32_t rack_size = 0;
  double rack_oversubscription = 4;
};

// The hosts that one event queue simulates: those whose id modulo `count` is `index`.
struct ShardId {
  size_t index = 0;
  size_t count = 1;

  [[nodiscard]] bool Contains(size_t host) const { return host % count == index; }
};

struct SimulatedDatagram {
  HostId source = 0;
  HostId destination = 0;
  // The ids in the envelope. Only a cluster with joiners has others than the two above.
  HostId source_id = 0;
  HostId destination_id = 0;
  BootId boot_id = 0;  // 0: the datagram occupies the links, and the destination discards it.
  uint32_t sequence = 0;
  uint8_t queue = 0;
  bool has_payload = false;
  uint8_t port_index = 0;
  bool may_be_segmented = true;
  uint32_t size = 0;
  Time arrival_time;  // In the socket of its destination.
  std::vector<std::byte> buffer;

  [[nodiscard]] Bytes GetPlaintext() const { return Bytes(buffer).first(size); }
};

struct FabricCounters {
  uint64_t data_datagrams = 0;
  uint64_t control_datagrams = 0;
  uint64_t port_drops = 0;
  uint64_t socket_drops = 0;
};

class FabricEndpoint {
 public:
  // Takes `datagram`, and later returns it with Fabric::Free.
  virtual void Receive(SimulatedDatagram* datagram) = 0;

 protected:
  ~FabricEndpoint() = default;
};

enum class PartitionDirection : uint8_t { kBoth, kOutbound, kInbound };

// One FIFO for every datagram from or to `hosts`, as in a machine or a tunnel that handles a
// limited number of packets a second, whatever their size and DSCP.
struct SharedQueueOptions {
  std::vector<HostId> hosts;
  double packets_per_second = 0;
  size_t max_packet_count = 100;
};

class Fabric final : private SimulatedEventHandler {
 public:
  // Sees each datagram as its host sends it; returns false to drop it.
  using Filter = std::function<bool(const SimulatedDatagram&)>;

  Fabric(EventQueue& queue, size_t host_count, const FabricOptions& options, uint64_t seed,
         ShardId shard = {});

  void Attach(HostId host, FabricEndpoint& receiver) { links_[host].receiver = &receiver; }
  // A pooled datagram whose buffer holds the largest plaintext.
  SimulatedDatagram* Allocate();
  void Free(SimulatedDatagram* datagram) { free_datagrams_.push_back(datagram); }
  // Takes `datagram`, which came from Allocate.
  void Send(SimulatedDatagram* datagram);

  // Puts a copy of `datagram` on the destination's port at `time`: a delayed or replayed datagram.
  void Inject(Time time, const SimulatedDatagram& datagram);
  // Sends a control datagram that only occupies the links, for a policy's coordination.
  void ChargeControlDatagram(HostId source, HostId destination, size_t plaintext_size);

  void SetFilter(Filter filter) { filter_ = std::move(filter); }
  [[nodiscard]] const Impairments& GetImpairments(HostId host) const {
    return links_[host].impairments.GetImpairments();
  }
  void SetImpairments(HostId host, Impairments impairments);
  // Applies `change` to the impairments of every host.
  void ChangeImpairments(const std::function<void(Impairments&)>& change);
  // Cuts `hosts` off from `other_hosts`, or from all the rest if that is empty. It replaces an
  // earlier partition of the same hosts.
  void Partition(const std::vector<HostId>& hosts,
                 PartitionDirection direction = PartitionDirection::kBoth,
                 std::vector<HostId> other_hosts = {});
  void HealPartitions();
  // Replaces the shared queue; one without hosts removes it. It needs a fabric of one shard.
  void SetSharedQueue(const SharedQueueOptions& options);

  // Starts a round of at most half the RTT, by taking the datagrams that the other shards sent to
  // this one in the last round. `fabrics` is indexed by shard. The shards may run concurrently, but
  // none may start a round before all have finished the last.
  void StartRound(std::span<Fabric* const> fabrics);

  FabricCounters& GetCounters() { return counters_; }

 private:
  enum EventType : uint8_t { kEgressDeparture, kSwitchArrival, kIngressDeparture, kRackDeparture };
  struct Link {
    Port<SimulatedDatagram*> egress;
    Port<SimulatedDatagram*> ingress;
    ImpairmentModel impairments;
    FabricEndpoint* receiver = nullptr;
    bool has_egress_event = false;
    bool uses_shared_queue = false;
    Time last_arrival;  // Of the datagrams that this host has sent.
  };

  struct RackPort {
    Port<SimulatedDatagram*> port;
    bool is_uplink = false;
  };

  struct Transfer {
    Time arrival;
    SimulatedDatagram* datagram;
  };
  // Indexed by the destination's shard.
  using Outboxes = std::vector<std::vector<Transfer>>;

  void HandleEvent(uint64_t argument) override;
  void ScheduleEvent(Time time, EventType type, void* target);
  void ScheduleArrival(Time time, SimulatedDatagram* datagram);
  SimulatedDatagram* Copy(const SimulatedDatagram& datagram);
  bool Enqueue(Port<SimulatedDatagram*>& port, SimulatedDatagram* datagram);
  [[nodiscard]] Duration DrawJitter(HostId host, Time time) const;
  void AdvanceEgress(Link& link);
  void ScheduleEgress(Link& link);
  void Propagate(Link& link);
  // Returns how long the datagram waits in the shared queue, or nothing if that drops it.
  std::optional<Duration> PassSharedQueue(const SimulatedDatagram& datagram);
  void RouteArrival(SimulatedDatagram* datagram);
  void EnqueueAtRack(RackPort& rack_port, SimulatedDatagram* datagram);
  void ForwardFromRack(RackPort& rack_port);
  void EnqueueAtSwitch(SimulatedDatagram* datagram);
  void Deliver(Link& link);

  EventQueue& queue_;
  FabricOptions options_;
  uint64_t seed_;
  ShardId shard_;
  std::vector<Link> links_;
  std::vector<RackPort> uplinks_;  // Indexed by rack.
  std::vector<RackPort> downlinks_;
  std::deque<SimulatedDatagram> datagrams_;
  std::vector<SimulatedDatagram*> free_datagrams_;
  Duration shared_packet_time_{};
  Duration max_shared_delay_{};
  Time shared_idle_time_;  // When the last packet leaves the shared queue.
  Filter filter_;
  FabricCounters counters_;
  // In each round this shard fills one set, while the other shards read the other.
  std::array<Outboxes, 2> outboxes_;
  size_t round_parity_ = 0;
};

}  // namespace coflow
