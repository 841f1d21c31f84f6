// The keys of the cluster file, listed once for the parser and the formatter. Each Visit function
// calls `visit(key, field, rule)`.
#pragma once

#include <sys/un.h>

#include "base/queues.h"
#include "config/cluster_config.h"

namespace coflow::schema {

inline constexpr int kFormatVersion = 1;

template <typename T>
struct Range {
  T minimum;
  T maximum;
};

// An integer, or a string with a unit such as "128 KiB".
struct ByteSize : Range<uint64_t> {};

struct Flag {};
struct HostName {};
struct Label {};
struct Address {};
struct BindAddress {};
struct Path {
  size_t max_size = 4095;
};

using std::chrono::hours;
using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

inline constexpr Range<double> kLinkRate{0.1, 1e7};
inline constexpr Range<double> kOptionalLinkRate{0, kLinkRate.maximum};
inline constexpr Range<double> kShare{0, 1};
inline constexpr Range<double> kPositiveShare{1e-3, 1};
inline constexpr Range<Duration> kRetention{milliseconds(1), hours(24 * 365)};
inline constexpr Range<Duration> kDelay{{}, seconds(60)};
inline constexpr Range<uint32_t> kTableSize{1, 1'000'000'000};
inline constexpr Range<HostId> kHostId{0, kUnknownHost - 1};
inline constexpr ByteSize kQuota{{1, uint64_t{1} << 60}};
inline constexpr uint64_t kMaxBufferBytes = 1'000'000'000;
inline constexpr Path kSocketPath{sizeof(sockaddr_un::sun_path) - 1};

// The keys that a host inherits from the top level.
void VisitInheritedFields(auto& owner, auto& visit) {
  visit("bind_address", owner.bind_address, BindAddress{});
  visit("link_mbps", owner.link_mbps, kLinkRate);
  visit("ingress_limit_mbps", owner.ingress_limit_mbps, kOptionalLinkRate);
  visit("data_directory", owner.data_directory, Path{});
  visit("socket_path", owner.socket_path, kSocketPath);
  visit("metrics_address", owner.metrics_address, Address{});
}

// Without `id`, which is required and so has no default.
void VisitHostFields(auto& host, auto& visit) {
  visit("name", host.name, HostName{});
  visit("address", host.address, Address{});
  visit("rack", host.labels.rack, Label{});
  visit("zone", host.labels.zone, Label{});
  visit("recovery_id", host.recovery_id, Range<RecoveryId>{kMinRecoveryId, kMaxRecoveryId});
  VisitInheritedFields(host, visit);
}

void VisitTopLevelFields(auto& config, auto& visit) {
  visit("key_file", config.key_file, Path{});
  HostId unused_host_id = 0;  // Cluster files of 0.6.0 have this key.
  visit("last_initial_host_id", unused_host_id, kHostId);
  visit("removed_host_ids", config.removed_host_ids, kHostId);
  VisitInheritedFields(config, visit);
  visit("io_threads", config.io_thread_count, Range<uint32_t>{0, 16});
  auto& node = config.node;
  visit("mtu", node.mtu, Range<uint32_t>{kMinMtu, kMaxMtu});
  visit("port_buffer_bytes", node.port_buffer_bytes, ByteSize{{4 << 10, kMaxBufferBytes}});
  visit("socket_buffer_bytes", node.socket_buffer_bytes, ByteSize{{16 << 10, kMaxBufferBytes}});
  visit("initial_rtt", node.initial_rtt, Range<Duration>{microseconds(1), seconds(1)});
  visit("storage_quota_bytes", node.storage_quota_bytes, kQuota);
  visit("user_quota_share", node.user_quota_share, Range<double>{0.01, 1});
  visit("memory_quota_bytes", node.memory_quota_bytes, kQuota);
  visit("max_coflow_count", node.max_coflow_count, kTableSize);
  visit("max_flow_count", node.max_flow_count, kTableSize);
  visit("retry_period", node.retry_period, kRetention);
  visit("missed_retention", node.missed_retention, kRetention);
  visit("copy_retention", node.copy_retention, kRetention);
  visit("orphan_retention", node.orphan_retention, kRetention);
  visit("allow_single_copy", node.allow_single_copy, Flag{});
  visit("host_loss_timeout", node.host_loss_timeout, kRetention);
  visit("outcome_timeout", node.outcome_timeout, kRetention);
}

void VisitTransportFields(auto& transport, auto& visit) {
  visit("unscheduled_timeout_share", transport.unscheduled_timeout_share, kShare);
  visit("unscheduled_buffer_count", transport.unscheduled_buffer_count, Range<double>{0, 1e4});
  visit("spread_port_share", transport.spread_port_share, kPositiveShare);
  visit("spread_timeout_share", transport.spread_timeout_share, kShare);
  visit("window_buffer_share", transport.window_buffer_share, kPositiveShare);
  visit("overcommit_flow_count", transport.overcommit_flow_count, Range<uint32_t>{1, 1024});
  constexpr Range<Duration> kQueueDelay{microseconds(10), seconds(1)};
  visit("bulk_queue_delay", transport.bulk_queue_delay, kQueueDelay);
  visit("shared_queue_delay", transport.shared_queue_delay, kQueueDelay);
}

void VisitDscpFields(auto& dscp_map, auto& visit) {
  constexpr Range<uint8_t> kDscp{0, 63};
  visit("control", dscp_map.values[kControlQueue], kDscp);
  visit("query", dscp_map.values[kQueryQueue], kDscp);
  visit("bulk", dscp_map.values[kBulkQueue], kDscp);
  visit("demoted", dscp_map.values[kDemotedQueue], kDscp);
}

void VisitShapingFields(auto& shaping, auto& visit) {
  visit("enabled", shaping.enabled, Flag{});
  visit("egress_buffer_bytes", shaping.egress_buffer_bytes, ByteSize{{0, kMaxBufferBytes}});
  visit("release_quantum", shaping.release_quantum, Range<Duration>{{}, milliseconds(10)});
  visit("seed", shaping.seed, Range<uint64_t>{0, INT64_MAX});
  auto& impairments = shaping.impairments;
  visit("delay", impairments.delay, kDelay);
  visit("jitter", impairments.jitter, kDelay);
  visit("loss", impairments.loss, kShare);
  visit("duplication", impairments.duplication, kShare);
  visit("reordering", impairments.reordering, kShare);
  visit("reorder_delay", impairments.reorder_delay, kDelay);
  visit("corruption", impairments.corruption, kShare);
  visit("path_mtu", impairments.path_mtu, Range<uint32_t>{0, kMaxMtu});
  visit("path_mbps", impairments.path_mbps, Range<uint64_t>{0, 1'000'000});
}

}  // namespace coflow::schema
