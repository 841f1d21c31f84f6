#include "core/transfer/unscheduled_grant.h"

namespace coflow {
namespace {

// The fields of a first announcement, at most, beyond those of a DataFrame.
constexpr size_t kAnnouncementExtraBytes = 11;
// A larger flow sends nothing before its grant, so the receiver allocates its buffer only then.
constexpr uint64_t kMaxUnscheduledFlowBytes = 64 << 10;
// Any coflow may use this much port time without grants: a round trip would cost it as much.
constexpr Duration kMinUnscheduledTime = 700us;
// A shuffle takes this time from more urgent coflows at each of its receivers.
constexpr Duration kMinShuffleUnscheduledTime = 300us;
constexpr double kMaxSpreadPortShare = 0.9;

uint64_t ComputeUnscheduledSize(const Ports& ports, const CoflowSpec& spec,
                                const OutboundTransfer& transfer) {
  const NodeServices& services = ports.GetServices();
  const Transmitter& transmitter = ports.GetTransmitter();
  const TransportOptions& transport = services.options.transport;
  const uint64_t size = transfer.GetSize();
  const HostId receiver = transfer.GetReceiver();
  if (size > kMaxUnscheduledFlowBytes) return 0;
  const auto buffer_bytes = static_cast<double>(services.options.port_buffer_bytes);
  const Duration budget_time = std::max<Duration>(
      {Scale(std::min(spec.timeout, kBulkTimeout), transport.unscheduled_timeout_share),
       HasSeveralReceivers(spec) ? kMinShuffleUnscheduledTime : kMinUnscheduledTime,
       transmitter.GetRtt().GetBase()});
  const double budget =
      std::min(static_cast<double>(budget_time.count()) * ports.GetPeerMbps(receiver) / 8000,
               buffer_bytes * transport.unscheduled_buffer_count);
  // A sole sender cannot cause an incast, and its own port already orders the bytes.
  const auto allowance = static_cast<uint64_t>(
      spec.max_fan_in <= 1 ? buffer_bytes / 4
                           : std::min(budget / spec.max_fan_in, buffer_bytes / 4));
  const size_t capacity =
      GetDataCapacity(transmitter.GetMaxPlaintextSize(receiver), transfer.GetFlowId(), size);
  const size_t first_capacity = capacity - kAnnouncementExtraBytes;
  // A grant and a second datagram would cost more than the bytes that exceed the allowance.
  const uint64_t stretched = std::min(allowance + 4 * kDatagramOverheadBytes, first_capacity);
  if (size <= std::max(allowance, stretched)) return size;
  // The remainder leaves only full datagrams to grant.
  const uint64_t remainder = size % capacity;
  return remainder <= stretched ? remainder : std::min(allowance, first_capacity);
}

}  // namespace

InitialGrant ComputeUnscheduledGrant(const Ports& ports, const OutboundGroup& group,
                                     const OutboundTransfer& transfer) {
  const NodeServices& services = ports.GetServices();
  const CoflowSpec& spec = group.GetSpec();
  const TransportOptions& transport = services.options.transport;
  const uint64_t size = ComputeUnscheduledSize(ports, spec, transfer);
  // Nobody tells a sender of a demotion before it has announced a flow, so its permission is short.
  // Only the incarnation that has created the coflow is sure to know of one.
  const bool is_current_lead =
      spec.lead == services.options.host && spec.lead_boot_id == services.options.boot_id;
  const Time expiry = is_current_lead ? kNever : services.now + kMaxUrgentTimeout;
  // The other senders are assumed to resemble this one.
  const uint64_t incast_bytes =
      spec.max_fan_in * ComputePayloadWork(services, size + kAnnouncementExtraBytes).wire_bytes;
  if (spec.max_fan_in <= 1 || incast_bytes <= services.options.port_buffer_bytes / 8)
    return {.size = size, .expiry = expiry};
  const Duration incast_time =
      ComputeWireTime(incast_bytes, ports.GetPeerMbps(transfer.GetReceiver()));
  const Duration window = std::clamp(
      Scale(spec.timeout, transport.spread_timeout_share),
      Scale(incast_time, 1 / kMaxSpreadPortShare),
      Scale(incast_time, 1 / std::min(transport.spread_port_share, kMaxSpreadPortShare)));
  // Multiples of the golden ratio spread consecutive flow ids evenly, and others like a hash.
  constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
  const double position =
      static_cast<double>(group.GetKey() + transfer.GetFlowId() * kGoldenRatio) * 0x1p-64;
  return {.size = size, .delay = Scale(window, position), .expiry = expiry};
}

}  // namespace coflow
