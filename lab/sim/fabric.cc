#include "sim/fabric.h"

#include <algorithm>

#include "base/check.h"
#include "base/share.h"
#include "harness/random.h"

namespace coflow {
namespace {

// An event's argument is an aligned pointer, with the event type in its low bits.
constexpr uint64_t kEventTypeMask = 3;

constexpr Duration kJitterPeriod = std::chrono::milliseconds(2);

}  // namespace

Fabric::Fabric(EventQueue& queue, size_t host_count, const FabricOptions& options, uint64_t seed,
               ShardId shard)
    : queue_(queue),
      options_(options),
      seed_(seed),
      shard_(shard),
      outboxes_{Outboxes(shard.count), Outboxes(shard.count)} {
  links_.reserve(host_count);
  const uint64_t ingress_buffer_bytes =
      options.ingress_buffer_bytes > 0 ? options.ingress_buffer_bytes : options.port_buffer_bytes;
  for (size_t host = 0; host < host_count; ++host) {
    const auto make_port = [&](double mbps, uint64_t buffer_bytes, uint64_t salt) {
      const double share =
          1 - options.rate_spread * ConvertHashToShare(HashValues(seed, host, salt));
      return Port<SimulatedDatagram*>(
          {(mbps > 0 ? mbps : options.link_mbps) * share, buffer_bytes});
    };
    links_.push_back({make_port(options.egress_mbps, options.egress_buffer_bytes, 1),
                      make_port(options.ingress_mbps, ingress_buffer_bytes, 2),
                      ImpairmentModel(HashValues(seed, host))});
  }
  if (options.rack_size == 0) return;
  const double port_count = options.rack_size / options.rack_oversubscription;
  const Port<SimulatedDatagram*> rack_port(
      {options.link_mbps * port_count,
       static_cast<uint64_t>(static_cast<double>(ingress_buffer_bytes) *
                             std::max(1.0, port_count))});
  const size_t rack_count = (host_count + options.rack_size - 1) / options.rack_size;
  uplinks_.assign(rack_count, {rack_port, /*is_uplink=*/true});
  downlinks_.assign(rack_count, {rack_port, /*is_uplink=*/false});
}

void Fabric::SetImpairments(HostId host, Impairments impairments) {
  Link& link = links_[host];
  link.egress.OverrideRate(impairments.path_mbps);
  link.ingress.OverrideRate(impairments.path_mbps);
  link.impairments.SetImpairments(std::move(impairments));
}

void Fabric::ChangeImpairments(const std::function<void(Impairments&)>& change) {
  for (size_t host = 0; host < links_.size(); ++host) {
    Impairments impairments = GetImpairments(host);
    change(impairments);
    SetImpairments(host, std::move(impairments));
  }
}

bool Fabric::Enqueue(Port<SimulatedDatagram*>& port, SimulatedDatagram* datagram) {
  return port.Enqueue(queue_.GetTime(),
                      options_.ignores_dscp ? 0 : ConvertQueueToDscp(datagram->queue),
                      datagram->size + kEnvelopeBytes, &*datagram);
}

// It is constant for a period: with a draw for each datagram, a busy host would always wait for the
// largest of many.
Duration Fabric::DrawJitter(HostId host, Time time) const {
  const double share =
      ConvertHashToShare(HashValues(~seed_, host, time.time_since_epoch() / kJitterPeriod));
  return std::chrono::duration_cast<Duration>(options_.jitter * -std::log1p(-share));
}

SimulatedDatagram* Fabric::Allocate() {
  if (free_datagrams_.empty()) {
    SimulatedDatagram& datagram = datagrams_.emplace_back();
    datagram.buffer.resize(options_.mtu - kIpUdpBytes - kEnvelopeBytes);
    return &datagram;
  }
  SimulatedDatagram* datagram = free_datagrams_.back();
  free_datagrams_.pop_back();
  return datagram;
}

SimulatedDatagram* Fabric::Copy(const SimulatedDatagram& datagram) {
  SimulatedDatagram* copy = Allocate();
  const size_t capacity = copy->buffer.size();
  *copy = datagram;
  copy->buffer.resize(std::max(capacity, copy->buffer.size()));
  return copy;
}

void Fabric::Send(SimulatedDatagram* datagram) {
  ++(datagram->has_payload ? counters_.data_datagrams : counters_.control_datagrams);
  if (filter_ && !filter_(*datagram)) {
    Free(datagram);
    return;
  }
  Link& link = links_[datagram->source];
  AdvanceEgress(link);
  const bool was_idle = link.egress.IsIdle();
  if (!Enqueue(link.egress, datagram)) {
    ++counters_.socket_drops;
    Free(datagram);
  } else if (was_idle) {
    Propagate(link);
  } else {
    ScheduleEgress(link);
  }
}

void Fabric::Inject(Time time, const SimulatedDatagram& datagram) {
  ScheduleArrival(time, Copy(datagram));
}

void Fabric::ChargeControlDatagram(HostId source, HostId destination, size_t plaintext_size) {
  if (source == destination) return;
  SimulatedDatagram* datagram = Allocate();
  datagram->source = source;
  datagram->destination = destination;
  datagram->boot_id = 0;
  datagram->queue = kQueueCount - 1;
  datagram->has_payload = false;
  datagram->size = static_cast<uint32_t>(std::min(plaintext_size, datagram->buffer.size()));
  Send(datagram);
}

void Fabric::AdvanceEgress(Link& link) {
  while (link.egress.GetNextDeparture() <= queue_.GetTime()) {
    link.egress.Dequeue();
    if (!link.egress.IsIdle()) Propagate(link);
  }
}

void Fabric::ScheduleEgress(Link& link) {
  if (link.has_egress_event || !link.egress.HasWaiting()) return;
  link.has_egress_event = true;
  ScheduleEvent(link.egress.GetNextDeparture(), kEgressDeparture, &link);
}

// A transmission is never preempted, so its arrival is scheduled when it starts. The egress port
// then needs an event only while datagrams wait.
void Fabric::Propagate(Link& link) {
  SimulatedDatagram* datagram = link.egress.GetCurrent();
  Time arrival = link.egress.GetNextDeparture() + options_.rtt / 2;
  if (options_.jitter > Duration::zero()) {
    arrival = std::max(link.last_arrival, arrival + DrawJitter(datagram->source, arrival));
    link.last_arrival = arrival;
  }
  const ImpairmentVerdict verdict =
      link.impairments.JudgeOutgoing(datagram->destination, datagram->size + kEnvelopeBytes);
  const std::optional<Duration> queue_delay =
      verdict.copy_count == 0 ? std::nullopt : PassSharedQueue(*datagram);
  if (!queue_delay) {
    Free(datagram);
    return;
  }
  arrival += *queue_delay;
  if (verdict.copy_count == 2) Inject(arrival + verdict.delays[1], *datagram);
  if (verdict.corrupted_bit) datagram->boot_id = 0;  // The envelope fails to authenticate.
  ScheduleArrival(arrival + verdict.delays[0], datagram);
}

void Fabric::SetSharedQueue(const SharedQueueOptions& options) {
  COFLOW_CHECK(shard_.count == 1);
  for (Link& link : links_) link.uses_shared_queue = false;
  if (options.hosts.empty()) return;
  for (const HostId host : options.hosts) links_[host].uses_shared_queue = true;
  shared_packet_time_ = std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(1 / options.packets_per_second));
  max_shared_delay_ = shared_packet_time_ * static_cast<int64_t>(options.max_packet_count);
}

std::optional<Duration> Fabric::PassSharedQueue(const SimulatedDatagram& datagram) {
  if (!links_[datagram.source].uses_shared_queue && !links_[datagram.destination].uses_shared_queue)
    return Duration::zero();
  const Time now = queue_.GetTime();
  if (shared_idle_time_ >= now + max_shared_delay_) {
    ++counters_.port_drops;
    return std::nullopt;
  }
  shared_idle_time_ = std::max(shared_idle_time_, now) + shared_packet_time_;
  return shared_idle_time_ - now;
}

void Fabric::ScheduleArrival(Time time, SimulatedDatagram* datagram) {
  const size_t shard_index = datagram->destination % shard_.count;
  if (shard_index == shard_.index) {
    ScheduleEvent(time, kSwitchArrival, datagram);
  } else {
    outboxes_[round_parity_][shard_index].push_back({time, datagram});
  }
}

// Each datagram is exchanged for a free one, so that one-way traffic does not drain a pool.
void Fabric::StartRound(std::span<Fabric* const> fabrics) {
  for (Fabric* source : fabrics) {
    for (Transfer& transfer : source->outboxes_[round_parity_][shard_.index]) {
      ScheduleEvent(transfer.arrival, kSwitchArrival, std::exchange(transfer.datagram, Allocate()));
    }
  }
  round_parity_ ^= 1;
  for (std::vector<Transfer>& outbox : outboxes_[round_parity_]) {
    for (const Transfer& transfer : outbox) Free(transfer.datagram);
    outbox.clear();
  }
}

void Fabric::RouteArrival(SimulatedDatagram* datagram) {
  const uint32_t rack_size = options_.rack_size;
  if (rack_size == 0 || datagram->source / rack_size == datagram->destination / rack_size) {
    EnqueueAtSwitch(datagram);
  } else {
    EnqueueAtRack(uplinks_[datagram->source / rack_size], datagram);
  }
}

void Fabric::EnqueueAtRack(RackPort& rack_port, SimulatedDatagram* datagram) {
  const bool was_idle = rack_port.port.IsIdle();
  if (!Enqueue(rack_port.port, datagram)) {
    ++counters_.port_drops;
    Free(datagram);
  } else if (was_idle) {
    ScheduleEvent(rack_port.port.GetNextDeparture(), kRackDeparture, &rack_port);
  }
}

void Fabric::ForwardFromRack(RackPort& rack_port) {
  SimulatedDatagram* datagram = rack_port.port.Dequeue();
  if (!rack_port.port.IsIdle()) {
    ScheduleEvent(rack_port.port.GetNextDeparture(), kRackDeparture, &rack_port);
  }
  if (rack_port.is_uplink) {
    EnqueueAtRack(downlinks_[datagram->destination / options_.rack_size], datagram);
  } else {
    EnqueueAtSwitch(datagram);
  }
}

void Fabric::EnqueueAtSwitch(SimulatedDatagram* datagram) {
  Link& link = links_[datagram->destination];
  const bool was_idle = link.ingress.IsIdle();
  if (link.impairments.IsSourceBlocked(datagram->source)) {
    Free(datagram);
  } else if (!Enqueue(link.ingress, datagram)) {
    ++counters_.port_drops;
    Free(datagram);
  } else if (was_idle) {
    ScheduleEvent(link.ingress.GetNextDeparture(), kIngressDeparture, &link);
  }
}

void Fabric::Deliver(Link& link) {
  SimulatedDatagram* datagram = link.ingress.Dequeue();
  if (!link.ingress.IsIdle()) {
    ScheduleEvent(link.ingress.GetNextDeparture(), kIngressDeparture, &link);
  }
  if (datagram->boot_id == 0) {
    Free(datagram);
  } else {
    link.receiver->Receive(datagram);
  }
}

void Fabric::ScheduleEvent(Time time, EventType type, void* target) {
  queue_.Schedule(time, *this, reinterpret_cast<uintptr_t>(target) | type);
}

void Fabric::HandleEvent(uint64_t argument) {
  void* target = reinterpret_cast<void*>(argument & ~kEventTypeMask);
  const uint64_t type = argument & kEventTypeMask;
  if (type == kSwitchArrival) {
    RouteArrival(static_cast<SimulatedDatagram*>(target));
  } else if (type == kRackDeparture) {
    ForwardFromRack(*static_cast<RackPort*>(target));
  } else if (type == kIngressDeparture) {
    Deliver(*static_cast<Link*>(target));
  } else {
    Link& link = *static_cast<Link*>(target);
    link.has_egress_event = false;
    AdvanceEgress(link);
    ScheduleEgress(link);
  }
}

void Fabric::Partition(const std::vector<HostId>& hosts, PartitionDirection direction,
                       std::vector<HostId> other_hosts) {
  if (other_hosts.empty()) {
    for (size_t host = 0; host < links_.size(); ++host) {
      if (std::ranges::find(hosts, host) == hosts.end()) other_hosts.push_back(host);
    }
  }
  for (const HostId host : hosts) {
    Impairments impairments = GetImpairments(host);
    impairments.blocked_destinations.clear();
    impairments.blocked_sources.clear();
    if (direction != PartitionDirection::kInbound) impairments.blocked_destinations = other_hosts;
    if (direction != PartitionDirection::kOutbound) impairments.blocked_sources = other_hosts;
    SetImpairments(host, std::move(impairments));
  }
}

void Fabric::HealPartitions() {
  ChangeImpairments([](Impairments& impairments) {
    impairments.blocked_destinations.clear();
    impairments.blocked_sources.clear();
  });
}

}  // namespace coflow
