// What a local client and the core exchange for gathers and services.
//
// A GatherRequest or a ServeRequest starts an operation. AnswerRequest, DeferRequest,
// RetireRequest and StopRequest continue one: they have no reply, and are ignored once it has
// ended.
//
// Times are on the host's monotonic clock, which the client and the node share. Payloads are never
// null, and checksums are those of ComputeChecksum.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/histogram.h"
#include "base/payload.h"
#include "base/shard_timing.h"
#include "base/shedding_rank.h"
#include "base/tree_version.h"
#include "coflow/gather.h"

namespace coflow {

using ReplicaList = absl::InlinedVector<HostId, kMaxReplicaCount>;
// A set of indexes in a ReplicaList, with the first replica in the lowest bit.
using ReplicaSet = uint8_t;
static_assert(kMaxReplicaCount <= 8);

// The replicas of a shard that are asked first while they are healthy, in this order.
struct ReplicaPreference {
  ReplicaSet given_replicas = 0;  // On the caller's `preferred_hosts`.
  ReplicaSet zone_replicas = 0;   // In the lead's zone.
};

// Replies: GatherProgress, up to the one with a terminal status. A gather ends when the client
// loses its node, except after a notice of kRestartNoticeId.
struct GatherRequest {
  [[nodiscard]] bool IsById() const { return !shard_ids.empty(); }
  [[nodiscard]] size_t GetShardCount() const { return IsById() ? shard_ids.size() : shards.size(); }

  std::string service;
  std::optional<uint32_t> service_owner_uid;  // Absent: the caller's uid.
  CoflowId id = 0;
  Time deadline;
  Duration timeout{};  // The gather started at deadline - timeout.
  uint32_t weight = 1;
  uint32_t min_reply_count = 0;       // 0: every shard.
  std::vector<ReplicaList> shards;    // The node fills it in for a gather by id.
  std::vector<PayloadRef> requests;   // One that all shards share, or one for each shard.
  Duration expected_handler_time{};   // 0: unknown.
  uint32_t required_reply_count = 0;  // 0: every shard.
  // A nested gather has that of its parent. For any other the node computes it.
  std::optional<SheddingRank> shedding_rank;
  bool is_hedge = false;        // It is nested in a hedge, so all of its calls are hedges.
  uint64_t parent_call_id = 0;  // The ServiceCall that it is nested in, or 0.
  // The node sets these two; see RequestBody.
  uint32_t sibling_count = 1;
  uint8_t failover_count = 0;
  // For how long results currently wait for the client and its callbacks; see `report_time`.
  Duration callback_delay{};
  std::vector<uint64_t> shard_ids;  // Only for a gather by id. The requests carry any others.
  std::vector<HostId> preferred_hosts;
  std::vector<ReplicaPreference> preferences;  // The node sets none, or one for each shard.
  std::optional<std::string> version;          // The caller's.
  // Of the registrations that answer. The node chooses it, unless the gather is a repetition. It
  // stays absent for a gather by host that leaves the choice to the hosts; see ChooseVersion.
  std::optional<std::string> served_version;
  TreeVersion tree_version;         // The parent's, or that of the first run of a repeated gather.
  bool reports_versions = false;    // The client can decode GatherProgress::versions.
  bool reports_timings = false;     // The same for ShardResult::timing.
  bool has_unknown_parent = false;  // The node sets it if it does not have `parent_call_id`.
  bool is_restarted = false;        // The node runs it a second time, with another version.
};

// The access list of a service's newest registration. The node sends it to the older ones whenever
// it changes.
struct AccessList {
  [[nodiscard]] bool Allows(uint32_t uid) const {
    return allow_all_users || std::ranges::binary_search(allowed_uids, uid);
  }
  bool operator==(const AccessList&) const = default;

  Time registration_time;              // On the node's clock.
  std::vector<uint32_t> allowed_uids;  // Sorted.
  bool allow_all_users = false;
  // Set while the node awaits the renewal of that registration, which counts as ended afterwards.
  std::optional<Time> expiry;
};

// Contributes workers to `service` of the caller's uid; any number of registrations may share a
// service. Replies: Done; then a ServiceCall, a CallCancelled or an AccessList whenever one is due.
//
// The node owns the queue, but may deliver a few calls ahead. The client runs the delivered calls
// in order, on at most GetWorkerCount() workers.
struct ServeRequest {
  [[nodiscard]] uint32_t GetWorkerCount() const {
    return options.concurrency != 0 ? options.concurrency : options.thread_count;
  }

  std::string service;
  ServeOptions options;
  // In a renewal, the last AccessList of the previous connection, if it is of a newer registration.
  std::optional<AccessList> newer_access_list;
  // These two stay set if an update removes every shard, or the version.
  bool has_own_queue = !options.shard_ids.empty() || !options.version.empty();
  bool has_shard_ids = !options.shard_ids.empty();
};

// Also sorts the shard ids.
void ApplyUpdate(ServiceUpdate update, ServeRequest& request);

// Changes a registration of the client. Reply: Done, once the directory has published the change.
struct ServiceUpdateRequest {
  uint64_t registration_id = 0;  // The request id of the ServeRequest.
  ServiceUpdate update;          // Without `current_version`.
};

// The request id of a ServeRequest holds the time of the first registration, on the node's
// clock. A renewal has the same id, so the order of registrations survives a restart of the node.
inline constexpr uint64_t kServeTimeFlag = uint64_t{1} << 61;

inline uint64_t MakeServeRequestId(Time time) {
  return kServeTimeFlag | (static_cast<uint64_t>(time.time_since_epoch().count()) % kServeTimeFlag);
}

inline bool HasServeTime(uint64_t request_id) { return (request_id & kServeTimeFlag) != 0; }

inline Time GetServeTime(uint64_t request_id) {
  return Time(Duration(request_id % kServeTimeFlag));
}

// Answers a ServiceCall, which frees its worker. The client answers every call exactly once, even a
// cancelled one. The request id is 0.
struct AnswerRequest {
  uint64_t call_id = 0;
  // When the handler started. Until then the call waited in a queue. A call whose deadline passes
  // in the queue is answered with kMissed, and its handler does not run.
  Time start_time;
  uint64_t checksum = 0;
  Result<PayloadRef> result;
  Time end_time;             // When the handler answered.
  bool is_declined = false;  // Only with an error; see Request::Decline.
  // What the nested gathers may have used that ran on another node, or as another user.
  std::optional<TreeVersion> remote_tree_version;
};

// Frees the worker of a call whose handler has returned without an answer. Only a registration with
// a `concurrency` of 0 sends it. It can arrive after the answer. The request id is 0.
struct DeferRequest {
  uint64_t call_id = 0;
};

// The node gives a registration no further call, and still takes its answers. It has the request id
// of the ServeRequest. The client sends a StopRequest after its last answer.
struct RetireRequest {};

// Cancels a gather, or unregisters a service. It has the operation's request id. The client has
// forgotten the operation already.
struct StopRequest {};

struct ShardResult {
  uint32_t shard_index = 0;
  HostId host = kUnknownHost;
  uint64_t checksum = 0;  // The core has verified it.
  Result<PayloadRef> result;
  ShardTiming timing;  // Unknown for all results of a GatherProgress, or for none.
};

// See GatherRequest.
struct GatherVersions {
  std::string served_version;
  TreeVersion tree_version;
  // The gather is a root that uses a version of its service, and a nested gather has called that
  // service too.
  bool is_service_nested = false;
  std::string alias;  // GatherSession sets it if the caller must see it; see VersionHistory.
};

// What happened to a gather since its previous GatherProgress; the core sends at most one for each
// Poll. The results precede the update. The core sets only the update's status and miss_reason.
// ClientSession, whose view is authoritative, fills in the rest.
struct GatherProgress {
  std::vector<ShardResult> results;
  std::optional<GatherUpdate> update;
  std::optional<Time> report_time;         // When the core reported it; only with a final update.
  std::optional<GatherVersions> versions;  // Of `results`, unless an earlier report had the same.
  // For the driver: `results` depend on versions that the client cannot pass to a repetition.
  bool forbids_repetition = false;
};

struct ServiceCall {
  // Nonzero and increasing. Later incarnations of the node do not reuse it, because an answer can
  // outlive one.
  uint64_t call_id = 0;
  CoflowId coflow_id = 0;
  uint32_t shard_index = 0;
  uint32_t caller_uid = 0;
  HostId caller_host = kUnknownHost;
  Time deadline;
  PayloadRef payload;
  SheddingRank shedding_rank;
  bool is_hedge = false;
  // These two are only for a registration with its own queue; see Request.
  std::optional<uint64_t> shard_id;
  std::string version;
};

// Makes `request` a nested gather of `parent`, for the nodes' schedulers.
inline void InheritPriority(const ServiceCall& parent, GatherRequest& request) {
  request.shedding_rank = parent.shedding_rank;
  request.is_hedge = parent.is_hedge;
  request.parent_call_id = parent.call_id;
  request.tree_version = TreeVersion(parent.version);
}

// The caller no longer needs the answer to an unanswered call. The core also sends this at the
// call's deadline, so the client needs no timer for a call.
struct CallCancelled {
  uint64_t call_id = 0;
};

// The call_id with which ClientSession cancels every call of a service that lost its registration.
inline constexpr uint64_t kAllCalls = 0;

// A node that stops gracefully sends Done with this request id before it disconnects. It has
// finished the gathers that it started; the client sends the others to the next incarnation.
inline constexpr uint64_t kRestartNoticeId = ~uint64_t{0};

inline constexpr std::array kCallSecondsBounds{1e-4, 2e-4, 5e-4, 1e-3, 2e-3, 5e-3, 1e-2, 2e-2,
                                               5e-2, 0.1,  0.2,  0.5,  1.0,  5.0,  20.0};

inline constexpr Duration kStuckWorkerDelay = std::chrono::seconds(1);

// The workers and the queues of one version of a service on this host.
struct ServiceReport {
  std::string name;
  uint32_t owner_uid = 0;
  std::string version;
  uint32_t shard_count = 0;    // The sum over the registrations.
  uint32_t process_count = 0;  // The registrations.
  uint32_t worker_count = 0;
  uint32_t running_count = 0;  // The calls that hold a worker.
  uint32_t queued_count = 0;
  // The workers that a call still holds kStuckWorkerDelay after the end of its timeout.
  uint32_t stuck_worker_count = 0;
  bool is_faulty = false;        // Other replicas answer its calls much sooner, or where it fails.
  bool is_stalled = false;       // All workers are busy, and none has finished for unusually long.
  bool is_outlier = false;       // Leads avoid it, because it is stalled, slow or failing.
  Duration mean_handler_time{};  // Of recent calls, as is the next.
  Duration mean_queue_time{};
  // Of every call that has reached a worker.
  Histogram queue_seconds{kCallSecondsBounds};
  Histogram handler_seconds{kCallSecondsBounds};
};

// These check the limits of coflow/gather.h. Drivers call them, so the core can rely on the limits.
Result<> Validate(const GatherRequest& request);
Result<> Validate(const ServeRequest& request);
Result<> Validate(const ServiceUpdateRequest& request);
Result<> Validate(const AnswerRequest& request);
Result<> ValidateShardRequestCount(size_t request_count, size_t shard_count);

}  // namespace coflow
