// The frames of a gather. A *call* is the request for one shard at one host. Bytes beyond the first
// datagram of a request or a reply move in the frames of transfer_frames.h.
#pragma once

#include <absl/container/inlined_vector.h>

#include "base/shedding_rank.h"
#include "base/tree_version.h"
#include "coflow/gather.h"
#include "wire/transfer_frames.h"

namespace coflow {

// The flow id of a reply is its shard's index. That of a request is this number plus the index of
// the first target of its RequestFrame.
inline constexpr FlowId kFirstRequestFlowId = kMaxShardCount;
inline constexpr size_t kMaxTargetCount = 48;
// The failovers after errors that one shard and the gathers nested in its calls have together.
inline constexpr int kMaxFailoverCount = 4;

struct CallTarget {
  HostId host = kUnknownHost;
  uint16_t shard_index = 0;
  uint64_t shard_id = 0;  // Only in a RequestFrame whose body is by id.

  bool operator==(const CallTarget& other) const {
    return host == other.host && shard_index == other.shard_index;
  }
};

// The calls that a frame concerns. Those of one host are adjacent. A host that gets the frame from
// the lead acts as a relay: it forwards the frame to the other hosts in the list.
using TargetList = absl::InlinedVector<CallTarget, kMaxTargetCount>;

template <typename Codec>
void SerializeTargets(Codec& codec, TargetList& targets) {
  size_t count = targets.size();
  codec(count);
  codec.Require(count >= 1 && count <= kMaxTargetCount);
  if constexpr (Codec::kIsDecoder) targets.resize(std::min(count, kMaxTargetCount));
  for (CallTarget& target : targets) {
    codec(target.host, target.shard_index);
    codec.Require(target.shard_index < kMaxShardCount);
  }
}

// Identifies a gather in the cluster.
struct GatherId {
  HostId lead = kUnknownHost;
  BootId lead_boot_id = 0;
  uint64_t sequence = 0;  // Counts the gathers of that incarnation.

  // Boot ids are random and users cannot choose either term, so the sum needs no hash.
  [[nodiscard]] CoflowKey GetKey() const { return lead_boot_id + sequence; }

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(lead, Fixed64{lead_boot_id}, sequence);
  }
};

// Describes a request payload that follows in DataFrames.
struct PayloadOffer {
  uint64_t size = 0;
  uint64_t checksum = 0;
  uint64_t unscheduled_size = 0;  // The prefix that follows without a grant.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(size, Fixed64{checksum}, unscheduled_size);
    codec.Require(size >= 1 && size <= kMaxRequestBytes && unscheduled_size <= size);
  }
};

enum class CostSource : uint8_t {
  kUnknown,
  kHint,     // The caller's `expected_handler_time`.
  kReplies,  // The lead's estimate from the gather's first replies.
};

// The expected time of one handler of a gather.
struct HandlerCost {
  CostSource source = CostSource::kUnknown;
  uint32_t time_us = 0;

  [[nodiscard]] Duration GetTime() const { return std::chrono::microseconds(time_us); }
  bool operator==(const HandlerCost&) const = default;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(source);
    if (source != CostSource::kUnknown) codec(time_us);
    codec.Require(source <= CostSource::kReplies && GetTime() <= 2 * kMaxGatherTimeout);
  }
};

// Which registrations of the service may get a call.
enum class Addressing : uint8_t {
  // Those without a version, unless the body's `tree_version` has one and does not bind the service
  // to none; see ReadCallAddress.
  kByHost,
  kByHostAndVersion,  // Those of the body's version.
  kById,              // Those of the body's version that have declared the target's shard id.
};

// What a host needs to start a call. It is the last field of its datagram.
struct RequestBody {
  // False if a relay of 0.6.0 has dropped the fields that say whom the call is for.
  [[nodiscard]] bool IsComplete() const { return !service.empty(); }

  Bytes service;
  uint32_t service_owner_uid = 0;
  uint32_t caller_uid = 0;
  CoflowId coflow_id = 0;
  Duration timeout{};
  uint32_t weight = 1;
  uint32_t shard_count = 1;
  // The product of the shard counts of the gathers that this one is nested in.
  uint32_t sibling_count = 1;
  SheddingRank shedding_rank;
  HandlerCost cost;
  // What the network and the hosts have added to the slowest response of the lead's recent gathers.
  uint32_t reply_delay_us = 0;
  std::optional<PayloadOffer> offer;  // Absent if `payload` is the whole request.
  // A call that has not ended this long after its arrival is acknowledged. It is 0, and the next
  // three fields are absent, if the lead or the relay lacks Capability::kHostHealth.
  uint32_t ack_delay_us = 0;
  // The delay that the network and the hosts add to few of the lead's responses.
  uint32_t usual_delay_us = 0;
  // Bit i is set if the frame's target i may be declined, because it has another replica.
  uint64_t declinable_targets = 0;
  // The failovers after errors that have led to this call, in all tiers.
  uint8_t failover_count = 0;
  Addressing addressing = Addressing::kByHost;
  std::string version;
  std::optional<TreeVersion> tree_version;  // See RequestWriter::NeedsTreeVersion.
  bool forbids_partial_version = false;     // See SharedTree.
  Bytes payload;

  template <typename Codec>
  void Serialize(Codec& codec, TargetList& targets) {
    // A host of 0.6.0 drops or ignores the addressing. It then sees an empty service name, which
    // nobody can register, so it cannot run the call for another shard or version.
    Bytes empty_name;
    codec(addressing == Addressing::kByHost ? service : empty_name, service_owner_uid, caller_uid,
          coflow_id, timeout, weight, shard_count, cost, sibling_count, shedding_rank,
          reply_delay_us, offer);
    const bool has_addressing =
        addressing != Addressing::kByHost || tree_version || forbids_partial_version;
    if (Codec::kIsDecoder || ack_delay_us > 0 || has_addressing) {
      SerializeTrailingFields(codec, ack_delay_us, usual_delay_us, declinable_targets,
                              failover_count);
    }
    if (Codec::kIsDecoder || has_addressing)
      SerializeTrailingFields(codec, addressing, tree_version);
    if (addressing != Addressing::kByHost) codec(service, version);
    if (addressing == Addressing::kById) {
      for (CallTarget& target : targets) codec(target.shard_id);
    }
    if (Codec::kIsDecoder || forbids_partial_version)
      SerializeTrailingFields(codec, forbids_partial_version);
    codec.Require(addressing <= Addressing::kById && version.size() <= kMaxVersionBytes);
    SerializeTail(codec, payload);
    codec.Require(service.size() <= kMaxServiceNameBytes && timeout > Duration::zero() &&
                  timeout <= kMaxGatherTimeout && weight >= 1 && weight <= kMaxWeight &&
                  shard_count >= 1 && shard_count <= kMaxShardCount && sibling_count >= 1 &&
                  sibling_count <= kMaxShardCount && failover_count <= kMaxFailoverCount);
  }
};

// The spec by which ports plan a gather. `deadline` is on the lead's clock.
inline CoflowSpec MakeGatherSpec(const GatherId& gather, const RequestBody& body, Time deadline) {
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

// Lead to sender, possibly through a relay: starts calls, and grants the first bytes of their
// replies. Without a body it only grants, to calls that an earlier frame started.
struct RequestFrame {
  GatherId gather;
  Time issue_time;       // On the lead's clock.
  Duration time_left{};  // From `issue_time` to the deadline.
  Status status = Status::kPending;
  ServiceClass service_class = ServiceClass::kDeadline;
  uint32_t granted_size = 0;  // The prefix of each reply that may be sent.
  // A smaller reply is not announced until another RequestFrame grants it.
  uint32_t min_announced_size = 0;
  bool is_retry = false;  // The lead expects a response at once, even if the handler still runs.
  bool is_hedge = false;  // The calls may run only on spare workers.
  TargetList targets;
  std::optional<RequestBody> body;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(gather, issue_time, time_left, status, service_class, granted_size, min_announced_size,
          is_retry, is_hedge);
    SerializeTargets(codec, targets);
    bool has_body = body.has_value();
    codec(has_body);
    if (has_body) (body ? *body : body.emplace()).Serialize(codec, targets);
    codec.Require(time_left <= kMaxGatherTimeout && status <= Status::kDemoted &&
                  service_class >= ServiceClass::kDeadline &&
                  service_class <= ServiceClass::kScavenger);
  }
};

// The waits of a call that its queue time omits. They are only reported, and decide nothing.
struct HostDelays {
  // A smaller sum is sent as 0, so that the reply of a healthy host needs no bytes for it.
  static constexpr uint32_t kMinSumMicroseconds = 500;

  [[nodiscard]] bool IsZero() const { return dispatch_us == 0 && node_us == 0; }

  uint32_t dispatch_us = 0;  // From the node's queue to the start of the handler.
  uint32_t node_us = 0;      // The request waited in the node's socket, or the answer for the node.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(dispatch_us, node_us);
  }
};

// What a host reports about a call that its handler has answered.
struct CallTimes {
  uint32_t handler_time_us = 0;  // These two are those of a ReplyFrame.
  uint32_t queue_time_us = 0;
  HostDelays delays;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(handler_time_us, queue_time_us, delays);
  }
};

// Which registration has answered a call of Addressing::kByHost.
enum class RegistrationKind : uint8_t {
  kUnversioned,                // Also for any other addressing, and from hosts of 0.7.0 or earlier.
  kUnversionedBesideVersions,  // The host also has versions of the service.
  kVersioned,                  // One of the tree's version.
  kAny,                        // One of kAnyVersion, in a tree that has not bound the service.
};

// Sender to lead: the first datagram of a reply. It is the last frame of its datagram.
struct ReplyFrame {
  CoflowKey key = 0;
  uint16_t shard_index = 0;
  Status status = Status::kPending;  // The status by which the sender schedules the gather.
  uint64_t size = 0;
  uint64_t checksum = 0;
  uint64_t ungranted_size = 0;   // The suffix that waits for GrantFrames.
  uint32_t handler_time_us = 0;  // From the start of the handler to its answer.
  uint32_t queue_time_us = 0;    // How long the call waited in the node's queue for a worker.
  // The part of the handler's time in which a nested gather awaited only optional replies.
  uint32_t optional_wait_us = 0;
  Bytes payload;
  std::optional<TreeVersion> tree_version;  // What the gathers nested in the call have used.
  HostDelays delays;
  RegistrationKind registration = RegistrationKind::kUnversioned;
  VersionFinality finality = VersionFinality::kFinal;  // Of `registration` and `tree_version`.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, shard_index, status, size, Fixed64{checksum}, ungranted_size,
          handler_time_us, queue_time_us);
    const bool has_registration = finality != VersionFinality::kFinal || Codec::kIsDecoder ||
                                  registration != RegistrationKind::kUnversioned;
    const bool has_versions = has_registration || tree_version;
    if (has_versions || optional_wait_us > 0 || !delays.IsZero())
      SerializeTrailingFields(codec, optional_wait_us);
    if (has_versions || !delays.IsZero()) SerializeTrailingFields(codec, delays);
    if (has_versions) SerializeTrailingFields(codec, tree_version);
    if (has_registration) SerializeTrailingFields(codec, registration, finality);
    SerializeTail(codec, payload);
    codec.Require(status <= Status::kMissed && size <= kMaxReplyBytes && ungranted_size <= size &&
                  payload.size() <= size - ungranted_size &&
                  registration <= RegistrationKind::kAny && finality <= VersionFinality::kPartial);
  }
};

// An upper bound on the encoded size of a ReplyFrame that a whole reply follows, unless it has
// trailing fields.
inline constexpr size_t kMaxReplyHeaderBytes = 33;

enum class CallProgress : uint8_t {
  kUnknown,  // The host has no such call, and needs the request's body.
  kStarted,  // A retry has started the call, so the first request was lost or is delayed.
  kRunning,  // The request is arriving, or is being handled.
  kQueued,   // The reply waits for its turn at the egress port, or for a GrantFrame.
  kFailed,
  kWaiting,  // The call waits for a worker.
  // Only a lead with Capability::kHostHealth gets the next three.
  kDeclined,  // The host cannot start the call in time, and has forgotten it.
  kRepeated,  // The reply that follows had been sent before the retry arrived.
  kTrial,  // The same as kDeclined, but the host runs the call like a hedge, to test its service.
};

// What a call that has failed has cost its host.
enum class FailedRun : uint8_t {
  kNone,      // No handler has worked on it, or the host lacks Capability::kHostHealth.
  kReturned,  // The handler has returned the error.
  kCrashed,   // The handler's process has died.
};

// Sender to lead: the response for a call that has no reply.
struct CallProgressFrame {
  CoflowKey key = 0;
  uint16_t shard_index = 0;
  CallProgress progress = CallProgress::kUnknown;
  ErrorCode error_code = ErrorCode::kInternal;  // These two are present only for kFailed.
  Bytes error_message;
  bool is_port_uncontended = false;   // For kQueued: the reply waits for no other coflow.
  FailedRun run = FailedRun::kNone;   // For kFailed.
  uint8_t nested_failover_count = 0;  // For kFailed: those of a failed shard of a nested gather.
  uint32_t remaining_time_us = 0;     // For kRunning and kWaiting: few such calls need longer.
  bool is_acknowledgement = false;  // For those two and kQueued: no retry has asked for the frame.
  std::optional<CallTimes> times;   // For kFailed, if `run` is kReturned.
  // For kFailed: the host lacks the tree's version, but could answer without one.
  bool has_unversioned_match = false;
  uint32_t idle_worker_count = 0;  // For kRunning and kWaiting: of the service on that host.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, shard_index, progress);
    if (progress == CallProgress::kFailed) codec(error_code, error_message);
    if (progress == CallProgress::kQueued) {
      SerializeTrailingFields(codec, is_port_uncontended);
      if (Codec::kIsDecoder || is_acknowledgement)
        SerializeTrailingFields(codec, is_acknowledgement);
    }
    if (progress == CallProgress::kFailed &&
        (Codec::kIsDecoder || run != FailedRun::kNone || has_unversioned_match)) {
      SerializeTrailingFields(codec, run, nested_failover_count, times);
      if (Codec::kIsDecoder || has_unversioned_match)
        SerializeTrailingFields(codec, has_unversioned_match);
    }
    if ((progress == CallProgress::kRunning || progress == CallProgress::kWaiting) &&
        (Codec::kIsDecoder || remaining_time_us > 0 || is_acknowledgement ||
         idle_worker_count > 0)) {
      SerializeTrailingFields(codec, remaining_time_us, is_acknowledgement);
      if (Codec::kIsDecoder || idle_worker_count > 0)
        SerializeTrailingFields(codec, idle_worker_count);
    }
    codec.Require(progress <= CallProgress::kTrial && run <= FailedRun::kCrashed &&
                  error_code >= ErrorCode::kInvalidArgument && error_code <= ErrorCode::kInternal &&
                  error_message.size() <= kMaxShardErrorBytes &&
                  nested_failover_count <= kMaxFailoverCount);
  }
};

// Lead to unfinished senders, possibly through a relay: the gather's status and cost. With kMissed,
// the lead no longer needs these calls. Before a demotion it also revokes a sender's rejection of a
// call whose cost it corrects, and renews the grants of unanswered calls. It is not acknowledged,
// because grants expire.
struct GatherStatusFrame {
  GatherId gather;
  Status status = Status::kDemoted;
  TargetList targets;
  HandlerCost cost;
  Time issue_time;                // On the lead's clock.
  bool is_caller_paused = false;  // The lead grants nothing until its caller reads again.
  // With kMissed, unless it is 0: another replica's handler has answered the call in this time.
  uint32_t rival_time_us = 0;
  // With that, unless it is 0: unlike its peers, the host has not responded for this long.
  uint32_t silence_us = 0;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(gather, status, cost, issue_time);
    SerializeTargets(codec, targets);
    if (Codec::kIsDecoder || is_caller_paused || rival_time_us > 0)
      SerializeTrailingFields(codec, is_caller_paused);
    if (Codec::kIsDecoder || rival_time_us > 0)
      SerializeTrailingFields(codec, rival_time_us, silence_us);
    codec.Require(status <= Status::kDemoted || status == Status::kMissed);
  }
};

// Sender to lead: the sender's Moore-Hodgson pass has rejected the gather, or a gather that is
// nested in one of its calls has been demoted.
struct GatherProposalFrame {
  CoflowKey key = 0;
  DemotionCause cause;
  // These two are present only if IsForCall: the call, and the cost by which the sender planned it.
  uint16_t shard_index = 0;
  HandlerCost cost;
  bool is_nested = false;  // `cause` is that of the nested gather.

  [[nodiscard]] bool IsForCall() const {
    return is_nested || cause.bottleneck == Bottleneck::kHandler;
  }

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, cause, cause.bottleneck, is_nested);
    if (IsForCall()) codec(shard_index, cost);
    codec.Require(cause.bottleneck <= Bottleneck::kHandler);
  }
};

// Sender to lead: a call of the gather's sample has run for longer than the service's calls usually
// do, while others wait. It is sent again whenever that time has doubled.
struct HandlerOverrunFrame {
  CoflowKey key = 0;
  uint16_t shard_index = 0;
  uint32_t handler_time_us = 0;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, shard_index, handler_time_us);
  }
};

// Evidence that a host, or one service on it, is much later than its peers.
struct OutlierRecord {
  HostId host = kUnknownHost;
  std::optional<uint64_t> service;  // A hash of its owner and name. Absent for the whole host.
  // The one lead that says so. Absent if the host itself does, or leads in three racks.
  std::optional<HostId> witness;
  uint16_t age_ms = 0;       // Of the evidence, at the frame's `sent_time`.
  uint16_t lifetime_ms = 0;  // The age at which it expires.
  uint16_t delay_ms = 0;  // By how much it is late; 0 if it does not answer, or only with errors.

  template <typename Codec>
  void Serialize(Codec& codec) {
    bool has_service = service.has_value();
    bool has_witness = witness.has_value();
    SerializeFlags(codec, has_service, has_witness);
    codec(host, age_ms, lifetime_ms, delay_ms);
    if (has_service) codec(Fixed64{service ? *service : service.emplace()});
    if (has_witness) codec(witness ? *witness : witness.emplace());
  }
};

inline constexpr size_t kMaxOutlierRecordCount = 64;
// Upper bounds on the encoded sizes of an OutlierFrame without records, and of a record.
inline constexpr size_t kMaxOutlierHeaderBytes = 14;
inline constexpr size_t kMaxOutlierRecordBytes = 24;

// Any host to any other, in a datagram that is sent anyway: a part of its OutlierTable.
struct OutlierFrame {
  Time sent_time;
  absl::InlinedVector<OutlierRecord, kMaxOutlierRecordCount> records;

  template <typename Codec>
  void Serialize(Codec& codec) {
    size_t count = records.size();
    codec(sent_time, count);
    codec.Require(count <= kMaxOutlierRecordCount);
    if constexpr (Codec::kIsDecoder) records.resize(std::min(count, kMaxOutlierRecordCount));
    for (OutlierRecord& record : records) codec(record);
  }
};

inline Bytes AsBytes(std::string_view text) { return std::as_bytes(std::span(text)); }
inline std::string_view AsText(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace coflow
