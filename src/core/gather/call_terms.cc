#include "core/gather/call_terms.h"

namespace coflow {

Time EstimateIssueTime(Ports& ports, HostId peer, HostId lead, BootId lead_boot_id,
                       Time issue_time) {
  const NodeServices& services = ports.GetServices();
  if (lead_boot_id == services.options.boot_id) return std::min(issue_time, services.now);
  Peers& peers = ports.GetPeers();
  const Time bound = peers.ConvertToLocalTime(lead, lead_boot_id, issue_time);
  // Only the lead's own datagrams may loosen the bound, so that a paused relay cannot.
  if (bound > services.now || peer == lead) peers.NoteClock(lead, lead_boot_id, issue_time);
  return std::min(bound, services.now);
}

CoflowSpec MakeGatherSpec(const GatherId& gather, const RequestBody& body, Time deadline) {
  return {.id = body.coflow_id,
          .lead = gather.lead,
          .lead_boot_id = gather.lead_boot_id,
          .owner_uid = body.caller_uid,
          // A caller waits for every gather, so even one with a long timeout is not bulk.
          .timeout = std::min(body.timeout, kBulkTimeout),
          .rank = static_cast<uint64_t>(deadline.time_since_epoch().count()),
          .weight = body.weight,
          .flow_count = body.shard_count,
          .max_fan_in = body.shard_count};
}

}  // namespace coflow
