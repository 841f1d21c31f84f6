// Plain values shared by the client library, the daemon and the protocol.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <vector>

namespace coflow {

using Clock = std::chrono::steady_clock;
using Time = Clock::time_point;
using Duration = std::chrono::nanoseconds;

using CoflowId = uint64_t;  // Chosen by the job.
using FlowId = uint64_t;    // Logical (a task or partition number), unique within a coflow.
using HostId = uint16_t;    // A host's `id` in the cluster file.
using BootId = uint64_t;    // Random and nonzero; drawn at each start of a daemon.

inline constexpr HostId kUnknownHost = 0xFFFF;
inline constexpr uint32_t kMaxFlowCount = 1'000'000;
inline constexpr uint64_t kMaxFlowBytes = uint64_t{1} << 44;
inline constexpr uint32_t kMaxWeight = 1'000'000;
inline constexpr Duration kMaxTimeout = std::chrono::hours(24);
inline constexpr Duration kMaxRetention = std::chrono::hours(24 * 365);
// A coflow with a longer timeout is bulk: it runs on leftover bandwidth while it is on schedule,
// and resumes after a restart of its lead.
inline constexpr Duration kBulkTimeout = std::chrono::seconds(1);

enum class ErrorCode : uint8_t {
  kInvalidArgument = 1,
  kPermissionDenied,
  kNotFound,
  kConflict,           // Another attempt of the flow, or another flow list, was accepted.
  kResourceExhausted,  // A quota or the disk is full.
  kMissed,             // The flow's coflow missed its deadline or was cancelled.
  kOutcomeUnknown,     // The status cannot be established. Recovered flows stay readable.
  kDataLoss,           // A truncated source, a checksum mismatch or an unrecoverable flow.
  kUnavailable,        // The local daemon, or the path to a peer, is unusable.
  kInternal,
};

struct Error {
  ErrorCode code = ErrorCode::kInternal;
  std::string message;
};

template <typename T = void>
using Result = tl::expected<T, Error>;

// Moves only forward: pending, then admitted or demoted, then complete or missed.
enum class Status : uint8_t { kPending, kAdmitted, kDemoted, kComplete, kMissed };

enum class MissReason : uint8_t {
  kNone,
  kDeadline,
  kCancelled,
  kFlowFailed,  // With finish_late: a flow was still absent copy_retention after the deadline.
  kRefused,     // A receiver is full or draining, or the lead shed the coflow.
  // The remaining reasons apply only to gathers.
  kEnoughReplies,  // The gather stopped at its min_reply_count.
  kShardFailed,    // Every shard has a result, and at least one result is an error.
  kNodeLost,       // The client lost the connection to its daemon.
};

enum class PortSide : uint8_t { kEgress, kIngress };

// The resource that limits a port.
enum class Bottleneck : uint8_t {
  kLink,       // The configured rate, link_mbps.
  kPath,       // The network, which delivers less than that.
  kDisk,       // The disk that stores the received flows.
  kCpu,        // The node's event loop.
  kHandler,    // The handler of a service, for which requests are queued.
  kUnplanned,  // Queries expire in a queue that no plan sees, so their leads shed some.
};

constexpr bool IsTerminal(Status status) { return status >= Status::kComplete; }

// Identifies a coflow. It travels in the job's own RPC; see EncodeSpec. Every field is part of the
// identity, so pass it on unchanged.
struct CoflowSpec {
  CoflowId id = 0;
  HostId lead = kUnknownHost;  // The host that created the spec and opens the coflow.
  BootId lead_boot_id = 0;
  uint32_t owner_uid = 0;
  Duration timeout{};
  uint64_t rank = 0;  // The deadline, in nanoseconds on the lead's monotonic clock.
  uint32_t weight = 1;
  uint32_t flow_count = 0;
  uint32_t max_fan_in = 0;           // The most flows that one host receives.
  bool finish_late = false;          // Keep transferring after a miss; the status stays missed.
  bool lists_senders = false;        // Every ExpectedFlow has a sender.
  std::chrono::seconds retention{};  // See CoflowOptions.
  bool recomputable = false;         // See CoflowOptions.
  // CreateSpec has shed the coflow because of an overload. Its status is missed, with the reason
  // kRefused, so the job need not start its senders. It should still call Open, which counts it.
  bool is_shed = false;

  bool operator==(const CoflowSpec&) const = default;
};

struct ExpectedFlow {
  FlowId id = 0;
  HostId receiver = kUnknownHost;  // kUnknownHost: the lead.
  HostId sender = kUnknownHost;    // Optional.

  bool operator==(const ExpectedFlow&) const = default;
};

// The port whose Moore-Hodgson pass rejected a coflow.
struct DemotionCause {
  HostId host = kUnknownHost;
  PortSide side = PortSide::kIngress;
  std::vector<CoflowId> competitors;  // The largest coflows that the port kept; at most 3.
  Bottleneck bottleneck = Bottleneck::kLink;
};

// One observation of a coflow. Times are on the observing host's monotonic clock.
struct StatusUpdate {
  Status status = Status::kPending;
  bool at_risk = false;        // The status may not be known before the deadline.
  bool finished_late = false;  // Missed with finish_late, and now wholly synced.
  MissReason miss_reason = MissReason::kNone;
  std::optional<Time> deadline;  // Never later than the true deadline; absent while unknown.
  // Missed, at the lead: the flows that no receiver had confirmed.
  std::vector<ExpectedFlow> late_flows;
  // With at_risk: a receiver of a bulk coflow that has stopped responding to the lead, or cannot
  // commit. A watch gets one update for each such host.
  HostId unreachable_host = kUnknownHost;
};

// How far a flow had come when its coflow ended. The stage of a late flow says what to blame.
enum class FlowStage : uint8_t {
  kNotRequested,    // The lead held the request: its own port was busy, or it shed the coflow.
  kNoResponse,      // The lead heard nothing of the flow.
  kHandlerRunning,  // The sender said that the request had a worker.
  kQueuedAtSender,  // The sender had the bytes, and its egress port served other coflows first.
  kTransferring,    // Some of the bytes had arrived, or their size was known.
  kSyncing,         // The receiver had verified the bytes, and its disk had not synced them.
  kFailed,          // The sender or the receiver returned an error.
  kDelivered,
  kQueuedForWorker,  // The sender said that the request waited for a worker.
};

// What a receiver was waiting for when a stored coflow missed.
struct LateReceiver {
  HostId host = kUnknownHost;
  FlowStage stage = FlowStage::kNoResponse;  // That of its least advanced flow.
};

// What a daemon knows of a coflow, for `coflow status`, `top` and `explain`.
struct CoflowReport {
  CoflowSpec spec;
  StatusUpdate update;
  bool is_lead = false;
  bool outcome_unknown = false;
  uint32_t inbound_flow_count = 0;
  uint32_t verified_flow_count = 0;
  uint64_t announced_bytes = 0;
  uint64_t received_bytes = 0;
  uint32_t outbound_flow_count = 0;
  uint64_t outbound_bytes = 0;
  uint64_t sent_bytes = 0;
  // The timeline, at the lead, relative to the creation of the spec.
  std::optional<Duration> opened_after;
  std::optional<Duration> admitted_after;
  std::optional<Duration> demoted_after;
  std::optional<Duration> finished_after;
  std::optional<DemotionCause> demotion_cause;
  // If this host has unreleased flows of a coflow that has ended: the time since it ended.
  std::optional<Duration> age;
  std::vector<LateReceiver> late_receivers;  // At the lead; at most 8.
};

// Selects coflows by every field that is set.
struct CoflowFilter {
  std::optional<CoflowId> id;
  std::optional<uint32_t> owner_uid;
  std::optional<Duration> min_age;  // See CoflowReport::age.
  bool is_running_only = false;
};

std::string_view GetName(Status status);
std::string_view GetName(MissReason reason);
std::string_view GetName(Bottleneck bottleneck);
std::string_view GetName(ErrorCode code);

// Converts a spec to and from a short, versioned, URL-safe string.
std::string EncodeSpec(const CoflowSpec& spec);
Result<CoflowSpec> DecodeSpec(std::string_view text);

}  // namespace coflow
