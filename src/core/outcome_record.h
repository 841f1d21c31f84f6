// What a lead reports about each gather and stored coflow when it ends. The core keeps none of it:
// the runtime turns the records into histograms, and keeps the latest ones for `coflow explain`.
#pragma once

#include <span>

#include "base/shard_timing.h"
#include "coflow/types.h"

namespace coflow {

// Why a replica that was asked for a shard is not the one on which the gather ended.
enum class ReplicaOutcome : uint8_t { kSilent, kOverloaded, kFailed };

struct OtherReplica {
  HostId host = kUnknownHost;
  ReplicaOutcome outcome = ReplicaOutcome::kSilent;
};

// Times count from the start of the coflow's timeout.
struct SlowFlow {
  FlowId id = 0;  // In a gather: the shard's id, or else its index.
  HostId sender = kUnknownHost;
  HostId receiver = kUnknownHost;  // kUnknownHost: the lead.
  FlowStage stage = FlowStage::kNoResponse;
  bool is_host_unreachable = false;         // The flow's remote host was not answering at all.
  uint32_t request_count = 0;               // In a gather; retries and hedged requests included.
  std::optional<Duration> requested_after;  // The first request to `sender`.
  std::vector<OtherReplica> other_replicas;
  std::optional<Error> error;        // The last one that any replica returned.
  HostId first_host = kUnknownHost;  // The replica that was asked first.
};

struct TimedReply {
  FlowId shard_id = 0;
  HostId host = kUnknownHost;
  ShardTiming timing;
};

inline constexpr size_t kMaxSlowFlowCount = 8;

// The views and the pointer are valid only during Environment::RecordOutcome, so that the
// record of an uneventful coflow allocates nothing. Times count from the start of the coflow's
// timeout.
struct OutcomeRecord {
  CoflowId id = 0;
  uint64_t rank = 0;  // Of a stored coflow's spec. It distinguishes coflows that have one id.
  uint32_t owner_uid = 0;
  std::string_view service;  // Empty for a stored coflow.
  Duration timeout{};
  uint32_t weight = 1;
  Status status = Status::kComplete;  // Complete or missed.
  MissReason miss_reason = MissReason::kNone;
  Duration finished_after{};
  std::optional<Duration> admitted_after;
  std::optional<Duration> demoted_after;
  const DemotionCause* demotion_cause = nullptr;
  uint32_t flow_count = 0;
  uint32_t delivered_flow_count = 0;
  uint64_t delivered_bytes = 0;
  uint32_t retry_count = 0;
  uint32_t hedge_count = 0;
  // Missed: up to kMaxSlowFlowCount of the absent flows. Complete: the flow that arrived last.
  std::span<const SlowFlow> slow_flows;

  // The rest is only for a gather.
  bool is_demotion_inherited = false;  // From its parent call.
  uint64_t client_id = 0;
  Duration callback_delay{};  // See GatherRequest. It was measured before this gather started.
  uint32_t loss_count = 0;    // The retries that have proven the loss of a datagram.
  std::optional<Duration> sufficient_after;  // When it had the replies that its caller requires.
  // The reply that was the median in the order of arrival, and the last one.
  std::optional<TimedReply> typical_reply;
  std::optional<TimedReply> last_reply;
};

// The reason under which the outcome is counted. A gather that has met its required_reply_count has
// not failed, whatever became of its other shards.
inline MissReason GetCountedReason(const OutcomeRecord& record) {
  const bool has_absent_shards =
      record.miss_reason == MissReason::kDeadline || record.miss_reason == MissReason::kShardFailed;
  return has_absent_shards && record.sufficient_after ? MissReason::kEnoughReplies
                                                      : record.miss_reason;
}

// Whether the job got all that it required, before the deadline.
inline bool IsSuccess(const OutcomeRecord& record) {
  return record.status == Status::kComplete ||
         GetCountedReason(record) == MissReason::kEnoughReplies;
}

}  // namespace coflow
