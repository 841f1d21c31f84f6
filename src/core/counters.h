#pragma once

#include <cstdint>

namespace coflow {

// X(name, help) for each monotonic counter of a node.
#define COFLOW_NODE_COUNTERS(X)                                                      \
  X(data_datagrams_sent, "Datagrams sent with payload, before coalescing")           \
  X(control_datagrams_sent, "Datagrams sent without payload, before coalescing")     \
  X(datagrams_received, "Authenticated datagrams received")                          \
  X(malformed_datagrams, "Authenticated datagrams that did not decode")              \
  X(stale_datagrams, "Datagrams from an unverified or earlier incarnation")          \
  X(replayed_datagrams, "Datagrams dropped as duplicates, replays or too late")      \
  X(duplicate_host_reports, "Times that two running nodes used one host id")         \
  X(directory_changes, "Versions of hosts' records that the directory has accepted") \
  X(directory_frames_sent, "Frames sent to replicate the directory")                 \
  X(directory_pulls, "Loads and repairs of the directory")                           \
  X(directory_suspicions, "Hosts that this one has reported as silent")              \
  X(payload_bytes_sent, "Payload bytes sent, retransmissions included")              \
  X(payload_bytes_retransmitted, "Payload bytes sent more than once")                \
  X(payload_bytes_received, "Payload bytes accepted, duplicates excluded")           \
  X(offers_retransmitted, "Offers sent again, or sent to ask for the outcome")       \
  X(queue_probes_sent, "Probes sent to measure the rate of the path")                \
  X(grants_sent, "Grants sent")                                                      \
  X(resend_requests_sent, "Requests for overdue bytes")                              \
  X(flows_sent, "Flows accepted from local clients")                                 \
  X(flows_verified, "Flows received with the expected checksum")                     \
  X(checksum_failures, "Flows received with another checksum")                       \
  X(coflows_opened, "Coflows opened on this host")                                   \
  X(coflows_admitted, "Coflows admitted by this lead")                               \
  X(coflows_demoted, "Coflows demoted by this lead")                                 \
  X(coflows_completed, "Coflows that this lead announced complete")                  \
  X(coflows_missed, "Coflows that this lead announced missed")                       \
  X(coflows_shed, "Coflows that this lead shed for a host's overload")               \
  X(coflows_refused, "Coflows refused for a full quota or disk")                     \
  X(outcomes_unknown, "Coflows whose outcome could not be established")              \
  X(gathers_started, "Gathers that callers on this host started")                    \
  X(gathers_admitted, "Gathers admitted by this lead")                               \
  X(gathers_demoted, "Gathers demoted by this lead, shed ones included")             \
  X(gathers_shed, "Gathers that this lead shed for a host's overload")               \
  X(gathers_batched, "Gathers that joined an earlier one in a batch of requests")    \
  X(gathers_completed, "Gathers that got every reply before the deadline")           \
  X(gathers_missed, "Gathers without enough replies at the deadline")                \
  X(gathers_stopped, "Gathers cancelled, stopped early or ended by errors")          \
  X(requests_sent, "Requests to shards, hedges and retries included")                \
  X(requests_retried, "Requests repeated for an overdue response")                   \
  X(requests_hedged, "Requests to a second replica of a late shard")                 \
  X(requests_moved, "Requests moved from a replica whose plan rejected them")        \
  X(requests_failed_over, "Requests moved from a failed or silent replica")          \
  X(failovers_refused, "Failovers that a budget or the limit on crashes stopped")    \
  X(version_conflicts, "Calls repeated because siblings chose another version")      \
  X(losses_proven, "Requests and replies that a retry proved to be lost")            \
  X(requests_relayed, "Requests and grants forwarded for other leads")               \
  X(requests_expired, "Request frames that arrived after their deadline")            \
  X(calls_started, "Requests passed to a handler on this host")                      \
  X(calls_rejected, "Calls that the plan of the workers rejected")                   \
  X(calls_declined, "Calls declined for a stalled service or a late socket")         \
  X(outlier_reports, "Times that this host reported itself or its service as slow")  \
  X(calls_cancelled, "Calls cancelled or expired before their answer")               \
  X(calls_evicted, "Calls freed before their deadline, to make room")                \
  X(call_errors_sent, "Errors sent instead of a reply")                              \
  X(peer_restarts, "New incarnations of peers")                                      \
  X(copies_rebuilt, "Lost second copies that receivers have rebuilt on this host")   \
  X(flows_recovered, "Flows that this host lost and got back from their holders")    \
  X(flows_lost, "Acknowledged flows of which no host has a copy")                    \
  X(witnesses_replaced, "Changes of the witnesses of this or an absent host")        \
  X(copies_damaged, "Second copies that this host found damaged")

// X(name, help) for each current value of a node.
#define COFLOW_NODE_GAUGES(X)                                                          \
  X(lead_coflows, "Coflows that this host leads, tombstones included")                 \
  X(running_lead_coflows, "Coflows that this host leads and has not ended")            \
  X(receiving_coflows, "Running coflows that this host receives")                      \
  X(inbound_coflows, "Coflows that this host receives or has not released")            \
  X(quarantined_coflows, "Unreleased coflows that a Read does not deliver")            \
  X(outbound_coflows, "Coflows that this host sends or holds copies of")               \
  X(sending_coflows, "Coflows that have unfinished Sends on this host")                \
  X(required_copies, "Second copies that a drain has yet to hand over to other hosts") \
  X(unrecorded_outcomes, "Outcomes that this lead or a receiver has yet to commit")    \
  X(held_copies, "Second copies of flows that this host holds for their receivers")    \
  X(held_copy_bytes, "Bytes of those copies, which storage_quota_bytes limits")        \
  X(orphaned_flows, "Flows and copies kept without a manifest or a known release")     \
  X(orphaned_bytes, "Bytes of those orphans, which count in storage_quota_bytes")      \
  X(unrepaired_flows, "Flows that are not known to have two copies")                   \
  X(rack_exposed_flows, "Flows that the loss of one rack would make unreadable")       \
  X(own_facts, "Statuses and parts of manifests that this host replicates")            \
  X(witness_facts, "Those that it stores as a witness of other hosts")                 \
  X(witnessed_hosts, "Hosts whose facts depend on this host as a witness")             \
  X(catching_up, "1 until this host has caught up with its witnesses")                 \
  X(needs_init, "1 while this host waits for silent hosts or for coflow init")         \
  X(needs_recovery, "1 while this host waits for a quorum or for coflow recover")      \
  X(conflicting_histories, "1 if this host has stopped because it has two histories")  \
  X(lagging_witnesses, "Voters of this or an absent host that are not up to date")     \
  X(commit_latency_ns, "Smoothed latency of a write to a majority of the witnesses")   \
  X(stored_bytes, "Bytes announced or received, and not released")                     \
  X(copy_memory_bytes, "Memory held by the sources of unfinished Sends")               \
  X(known_outliers, "Hosts and services that this lead avoids as slow or failing")     \
  X(is_outlier, "1 while leads avoid this host as slow")                               \
  X(running_gathers, "Gathers that this host leads")                                   \
  X(cached_calls, "Calls that are running or kept for a retry")                        \
  X(cached_reply_bytes, "Memory held by the replies of those calls")                   \
  X(ingress_capacity_bytes_per_second, "Measured rate at which this host can receive") \
  X(egress_capacity_bytes_per_second, "Measured rate at which this host can send")     \
  X(ingress_bottleneck, "What limits receiving: 0 link, 1 path, 2 disk, 3 CPU")        \
  X(egress_bottleneck, "What limits sending: 0 link, 1 path, 3 CPU")                   \
  X(granted_bytes, "Bytes granted and expected to arrive")                             \
  X(directory_hosts, "Hosts in the directory; 0 while it is inactive")                 \
  X(verified_peers, "Peers that have completed a handshake")                           \
  X(unreachable_peers, "Peers that leave this host's probes unanswered")               \
  X(rtt_ns, "Smoothed round-trip time")                                                \
  X(ingress_window_bytes, "Congestion window of the last bulk coflow received")        \
  X(egress_window_bytes, "Congestion window of the last bulk coflow sent")             \
  X(sync_latency_ns, "Smoothed latency of a log sync")

struct NodeMetrics {
#define COFLOW_DECLARE_METRIC(name, help) uint64_t name = 0;
  COFLOW_NODE_COUNTERS(COFLOW_DECLARE_METRIC)
  COFLOW_NODE_GAUGES(COFLOW_DECLARE_METRIC)
#undef COFLOW_DECLARE_METRIC
};

// A draining host can be removed without harm to any stored coflow once this is 0.
template <typename Gauges>
uint64_t CountDrainWork(const Gauges& gauges) {
  return gauges.running_lead_coflows + gauges.unrecorded_outcomes + gauges.inbound_coflows +
         gauges.sending_coflows + gauges.required_copies + gauges.witnessed_hosts +
         gauges.catching_up;
}

}  // namespace coflow
