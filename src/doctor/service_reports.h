// What `coflow peers` learns about a service from the daemons: the state of each host, and the
// experience of the local lead.
#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "base/codec.h"
#include "coflow/gather.h"

namespace coflow {

inline constexpr int64_t kAnyOwner = -1;

struct ServiceQuery {
  std::string name;  // Empty to ask only about the host.
  int64_t owner_uid = kAnyOwner;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(name, owner_uid);
    codec.Require(name.size() <= kMaxServiceNameBytes);
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ServiceQuery, name, owner_uid)

// A host's answer to a ServiceQuery. The counts are sums over the versions of the service, and the
// times are those of the slowest version.
struct ServiceSnapshot {
  int64_t hold_time_ns = 0;  // The query waited this long for the node.
  // How late the node has read its socket or run its timers; see LatenessMeter.
  int64_t node_delay_ns = 0;
  int64_t max_node_delay_ns = 0;
  uint64_t path_mbps = 0;  // The measured rate, if the path keeps a port below link_mbps.
  uint32_t worker_count = 0;
  uint32_t running_count = 0;
  uint32_t queued_count = 0;
  uint32_t stuck_worker_count = 0;
  bool is_faulty = false;
  int64_t queue_time_ns = 0;
  int64_t handler_time_ns = 0;
  int64_t callback_delay_ns = -1;     // Recurring, of its callers there; -1 without recent ones.
  int64_t max_callback_delay_ns = 0;  // 0 unless it was a quarter of a timeout.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(hold_time_ns, node_delay_ns, max_node_delay_ns, path_mbps, worker_count, running_count,
          queued_count, stuck_worker_count, is_faulty, queue_time_ns, handler_time_ns,
          callback_delay_ns, max_callback_delay_ns);
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ServiceSnapshot, hold_time_ns, node_delay_ns,
                                                max_node_delay_ns, path_mbps, worker_count,
                                                running_count, queued_count, stuck_worker_count,
                                                is_faulty, queue_time_ns, handler_time_ns,
                                                callback_delay_ns, max_callback_delay_ns)

// Why a host has held up a gather.
enum class LateReason : uint8_t { kNoResponse, kHostDelay, kError, kHandler, kQueue, kNetwork };
NLOHMANN_JSON_SERIALIZE_ENUM(LateReason, {{LateReason::kNoResponse, "no_response"},
                                          {LateReason::kHostDelay, "host_delay"},
                                          {LateReason::kError, "error"},
                                          {LateReason::kHandler, "handler"},
                                          {LateReason::kQueue, "queue"},
                                          {LateReason::kNetwork, "network"}})

struct Straggler {
  HostId host = kUnknownHost;
  LateReason reason = LateReason::kNoResponse;
  uint32_t gather_count = 0;
  int64_t total_delay_ns = 0;  // After the typical replies of those gathers.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Straggler, host, reason, gather_count, total_delay_ns)

// The recent gathers of one service at one lead.
struct StragglerSummary {
  uint32_t gather_count = 0;
  uint32_t failure_count = 0;
  uint32_t refused_count = 0;  // Of the failures.
  uint32_t max_shard_count = 0;
  int64_t period_ns = 0;
  // The medians over the gathers.
  int64_t latency_ns = 0;
  int64_t typical_reply_ns = 0;
  int64_t callback_delay_ns = 0;
  std::vector<Straggler> stragglers;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StragglerSummary, gather_count, failure_count, refused_count,
                                   max_shard_count, period_ns, latency_ns, typical_reply_ns,
                                   callback_delay_ns, stragglers)

// An OutlierReport.
struct AvoidedHost {
  HostId host = kUnknownHost;
  bool is_service = false;
  bool is_shared = false;
  int64_t delay_ns = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AvoidedHost, host, is_service, is_shared, delay_ns)

// The result of AdminCommand::kListOutliers.
struct LeadReport {
  StragglerSummary summary;
  std::vector<AvoidedHost> avoided_hosts;
  ServiceSnapshot state;  // Of the lead's own host.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LeadReport, summary, avoided_hosts, state)

}  // namespace coflow
