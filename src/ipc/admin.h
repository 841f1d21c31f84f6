// Administrative requests. Arguments and results are JSON objects, but for kReadOrphan's result.
#pragma once

#include "coflow/types.h"

namespace coflow {

// Any local user may call kGetInfo, kListHosts, kListOutcomes, kConfirmPeers, kListDirectory and
// kListOutliers; the others need root or the daemon's user.
enum class AdminCommand : uint8_t {
  // Result: {"version", "host_name", "host_id", "boot_id", "pid", "uptime_ns", "is_draining",
  // "is_joiner", "host_count", "labels_digest", "link_mbps", "mtu", "data_directory", "is_shaped",
  // "socket_buffer_bytes",
  // "requested_socket_buffer_bytes", "write_error" (null or a string), "node": {NodeMetrics},
  // "link": {...}, "store": {...}, "process": {"cpu_ns", "rss_bytes",
  // "client_count", "wakeups"}, "iteration_seconds" and "iteration_cpu_seconds":
  // {"upper_bounds", "counts"}}.
  // With a data directory, "receivers_in_orphan_review" is Node::ListReceiversInOrphanReview.
  // It also has "services": [{"name", "owner_uid", ...}], of which only root and the daemon's user
  // see those of other users; with a data directory, "directory_id" and "detects_restores"; and
  // "history": {"state", "message", "missing_hosts"} (see HistoryStatus). "fencing_error" and
  // "drain_error" are present while Node has them.
  kGetInfo,
  // Result: {"hosts": [{"id", "name"}]}, with any "rack" and "zone". If root or the daemon's user
  // sets the argument
  // "with_configuration", it also has "configuration", the loaded settings as a cluster file, and
  // "has_changed_host", true if a reload has changed this host's entry. 0.5.0 omits both.
  kListHosts,
  // Reads the cluster file again. After an error the old configuration stays.
  // Result: {"needs_restart"}.
  kReload,
  kDrain,
  kUndrain,
  // Only with a shaped link. Replaces every impairment; an absent key means none. Arguments:
  // see EncodeImpairments in net/impairments.h.
  kSetImpairments,
  // Only with a shaped link. Replaces every disk fault. Arguments: "sync_delay_us",
  // "bytes_per_second", "is_full".
  kSetDiskFaults,
  // Sends echo datagrams and collects their replies. Arguments: ProbeRequest; result: ProbeResult
  // (see doctor/prober.h).
  kProbe,
  // The caller's coflows (root: everyone's) that this host has ended as their lead: failures first,
  // then the newest first. Optional arguments: "id", without which only failures are listed, the
  // "rank" of a spec, and "service". Result: {"outcomes": [...]}; see OutcomeHistory.
  kListOutcomes,
  // See Node::ConfirmPeers.
  kConfirmPeers,
  // See Node::InitializeHistory. The reply follows its end.
  kInitializeHistory,
  // The same for Node::RecoverHistory. Argument: "assume_current". Result: RecoverySummary.
  kRecoverHistory,
  // One page, which is empty at the end. Optional argument: "after", the last "copy" of the
  // previous
  // page. Result: {"orphans": [{"copy": CopyId, "spec", "size", "cause", "time_left_ns"}]}.
  kListOrphans,
  // Arguments: "copy", "offset", and a "size" of at most kMaxOrphanReadBytes. Result: the raw
  // bytes,
  // which the caller verifies.
  kReadOrphan,
  // Erases every orphan that has the coflow and the receiver of the argument "copy".
  kPruneOrphans,
  // One page of the directory. Optional argument: "cursor", from the previous page. Result:
  // {"hosts": [{"id", "name", "address", "rack", "zone", "is_joiner", "is_suspected",
  // "registrations":
  // [{"service", "owner_uid", "version", "weight", "shard_ids"}]}], "is_loaded"}, with a "cursor"
  // unless it is the last page. Only root and the daemon's user see other users' registrations.
  kListDirectory,
  // What this lead has seen of a service. Arguments: "query", a ServiceQuery, and "versions":
  // [{"owner_uid", "version"}]. Result: LeadReport, of the caller's gathers (root: everyone's).
  // Only root and the daemon's user see the state of other users' services.
  kListOutliers,
};

inline constexpr uint64_t kMaxOrphanReadBytes = 1 << 20;

// After kConfirmPeers, a reader samples the repair gauges at this interval until they are 0, or
// until the timeout.
inline constexpr Duration kConfirmationPollInterval = std::chrono::milliseconds(10);
inline constexpr Duration kConfirmationTimeout = std::chrono::milliseconds(500);

}  // namespace coflow
