// The state of each shard of one gather, at its lead.
#pragma once

#include <array>
#include <bit>
#include <functional>
#include <utility>

#include "core/gather/replica_selector.h"
#include "core/gather/reply_receiver.h"
#include "core/gather/shard_resolver.h"
#include "core/outcome_record.h"

namespace coflow {

enum class ShardState : uint8_t {
  kHeld,       // No request has been sent.
  kUngranted,  // The request had no grant, so the sender is silent unless its reply is large.
  kAwaited,    // A response is due.
  kRunning,    // The sender has said that its handler still runs.
  kQueued,     // The sender has said that the reply waits for its egress port.
  kRetrying,   // Another request waits for the gather's turn at the port.
  kReceiving,  // The reply is announced, and some of its bytes are missing.
  kDelivered,
  kFailed,  // No replica is left that could answer.
};

constexpr bool IsValidTransition(ShardState from, ShardState to) {
  using enum ShardState;
  if (from == kHeld) return to == kUngranted || to == kAwaited;
  return from < kDelivered && to >= kAwaited;
}

struct Shard {
  [[nodiscard]] bool HasResult() const { return state >= ShardState::kDelivered; }
  // The reply that is being received is that of `host`, and not of an earlier replica.
  [[nodiscard]] bool IsAnnounced() const { return receiver && receiver->GetSender() == host; }

  [[nodiscard]] bool IsAwaitingResponse() const {
    return state >= ShardState::kAwaited && state != ShardState::kRetrying && !HasResult();
  }
  // `host` has not responded, and will do so by the ack delay if it has the request.
  [[nodiscard]] bool OwesAcknowledgement() const {
    return expects_ack && last_progress == CallProgress::kUnknown && !IsAnnounced();
  }
  [[nodiscard]] bool IsKnownToRun() const {
    return last_progress == CallProgress::kRunning && !receiver;
  }
  [[nodiscard]] bool HasResponded(ReplicaSet replica) const {
    return ((responding_replicas | failed_replicas | declining_replicas) & replica) != 0;
  }
  [[nodiscard]] int CountFailovers() const { return failover_count + nested_failover_count; }
  // `host` has been heard, or has been replaced.
  void EndSilence() {
    timeout_count = 0;
    retry_time = kNever;
    is_silent = false;
  }
  // The destination of the frame that carried the first grant.
  [[nodiscard]] HostId GetRelay() const { return relays[relays[1] != kUnknownHost ? 1 : 0]; }
  // When the response of `host` is due if the call takes `call_time` there. It includes the waits
  // that the lead's plans chose, and retries do not move it. Requires a state after kUngranted.
  [[nodiscard]] Time GetDueTime(Duration call_time) const {
    return std::max(delivery_time + call_time, grant_time) + zone_round_trip;
  }

  uint16_t index = 0;
  uint16_t group_index = 0;    // The first shard of the frame that carried the first grant.
  HostId host = kUnknownHost;  // The replica that gets the next request, or sends the reply.
  ShardState state = ShardState::kHeld;
  HostId first_host = kUnknownHost;
  // The destinations of the first frame with the body, and of a separate first grant.
  std::array<HostId, 2> relays{kUnknownHost, kUnknownHost};
  ReplicaSet chosen_replicas = 0;     // All that have been `host`, or have had a hedge.
  ReplicaSet rejecting_replicas = 0;  // Those that have rejected or declined the call.
  ReplicaSet declining_replicas = 0;
  ReplicaSet left_replicas = 0;  // Those that were left as outliers, as silent or after a decline.
  ReplicaSet responding_replicas = 0;  // Those that have said that they have the call.
  ReplicaSet crashed_replicas = 0;     // Those that it may have killed or stalled.
  HostId hedge_host = kUnknownHost;
  bool is_hedged = false;
  uint8_t failover_count = 0;         // After handlers' errors.
  uint8_t nested_failover_count = 0;  // Of the gathers that were nested in its failed calls.
  bool has_had_loss = false;       // A retry has proven one, so its lateness is no fault of a host.
  bool is_relay_bypassed = false;  // It was asked directly, because its group was silent.
  bool expects_ack = false;        // `host` and its relay know RequestBody::ack_delay_us.
  bool is_silent = false;          // `host` has owed a response for the silence timeout.
  bool is_transfer_slow = false;   // Another replica's reply may replace the arriving one.
  bool is_unserved = false;        // It has no replica, and the lead has refused it instead.
  bool is_dropped = false;         // The gather does not count on its reply.
  ReplicaSet failed_replicas = 0;
  uint8_t replaced_count = 0;    // Of the failed replicas that have given their index to new ones.
  bool has_second_pass = false;  // Replicas that had failed have been asked again.
  bool is_relayed = false;       // The first grant went through another host.
  bool needs_body = true;        // `host` is not known to have been sent the request's body.
  CallProgress last_progress = CallProgress::kUnknown;  // What `host` has last said.
  uint8_t request_count = 0;                            // Saturates.
  uint8_t timeout_count = 0;      // Since `host` was chosen or last responded; saturates.
  uint8_t mixed_reply_count = 0;  // Replies that were requested again after a checksum error.
  uint8_t retry_count = 0;        // Saturates.
  Time start_time;                // When `host` was sent the body.
  Time delivery_time;             // The same, plus the time that the upload of the body takes.
  Time grant_time;                // When the port planned to receive the first grant's bytes.
  Duration zone_round_trip{};     // To `host`; see ZoneDistances.
  Duration lateness{};            // Of the announcement, after GetDueTime.
  Duration socket_delay{};        // The part of `lateness` that passed in the lead's socket.
  Time progress_time;             // Of the last new bytes or CallProgressFrame.
  Time first_start_time;          // When `first_host` was sent the body.
  Time hedge_time;                // When `hedge_host` was.
  Time first_late_time = kNever;  // From then a silence of `first_host` is that host's own fault.
  Time retry_time = kNever;       // When `host` was sent the first retry that it has not answered.
  Time expected_end_time;         // Of the call, as `host` has estimated it.
  Time announcement_time;
  Time wait_time;                // When the wait for a response, or for more bytes, began.
  PortWork reservation;          // At the ingress port, for granted bytes that have not arrived.
  uint64_t failed_checksum = 0;  // Of the last `mixed_reply_count` replies.
  Duration optional_wait{};      // See ReplyFrame.
  Duration handler_time{};
  ShardTiming
      timing;  // Of the announced reply, or of the last error; see core/gather/reply_timing.h.
  std::optional<ReplyReceiver> receiver;
  // These three are only for `coflow explain`.
  HostId progress_host = kUnknownHost;  // The last replica that reported progress.
  FlowStage progress_stage = FlowStage::kNoResponse;
  std::unique_ptr<Error> last_error;
};

class ShardTable {
 public:
  // Chooses a replica for each shard.
  ShardTable(const SelectionTerms& terms, std::vector<ReplicaList> replicas,
             std::vector<ReplicaPreference> preferences, ReplicaSelector& selector,
             IngressPort& ingress);
  ShardTable(const ShardTable&) = delete;
  ShardTable& operator=(const ShardTable&) = delete;
  ~ShardTable();

  // The shard that a frame from `host` concerns, or null if it has a result or `host` was not
  // asked.
  Shard* FindUnfinished(uint64_t index, HostId host);
  void SetState(Shard& shard, ShardState state);
  // Chooses a replica outside `excluded`, if there is one, whose reply the shard then accepts.
  std::optional<HostId> AddReplica(Shard& shard, ReplicaSet excluded);
  // The same, but that replica also becomes the shard's `host`.
  bool SwitchReplica(Shard& shard, ReplicaSet excluded);
  // `host` has announced its reply `round_trip` after the request, not counting the call's time.
  void RecordRoundTrip(Shard& shard, HostId host, Duration round_trip) {
    if (!preferences_.empty() && host == shard.host) UpdateZoneRoundTrip(shard, round_trip);
  }
  // Call when a replica has failed the shard, which may have moved since the gather started.
  void AddNewReplicas(Shard& shard, ShardResolver& resolver, const GatherRequest& request);
  // `host` has said that it has the call.
  void RecordResponse(Shard& shard, HostId host) {
    responded_count_ += shard.responding_replicas == 0;
    shard.responding_replicas |= GetReplicaSet(shard, host);
  }
  // Keeps what `host` has said about its call, for DescribeShard.
  static void RecordProgress(Shard& shard, HostId host, const CallProgressFrame& frame, Time now);
  // Reserves more port time if the shard has less than `work`.
  void ExtendReservation(Shard& shard, PortWork work);
  // Ends the shard's reservation except for `kept_work`.
  void ReleaseReservation(Shard& shard, bool has_arrived, PortWork kept_work = {});

  // Leaves in the list of GetUnfinished the shards that are requested and have no result, by index.
  void PruneUnfinished();

  [[nodiscard]] std::span<const std::reference_wrapper<Shard>> GetUnfinished() const {
    return unfinished_;
  }
  std::span<Shard> GetShards() { return shards_; }
  [[nodiscard]] std::span<const Shard> GetShards() const { return shards_; }
  [[nodiscard]] ServiceKey GetServiceKey() const { return terms_.service; }
  [[nodiscard]] Duration GetQueueTime() const { return terms_.queue_time; }
  [[nodiscard]] uint32_t GetSize() const { return shards_.size(); }
  [[nodiscard]] uint32_t GetCount(ShardState state) const {
    return counts_[static_cast<size_t>(state)];
  }
  // The shards that have been granted, and those of which a replica has responded.
  [[nodiscard]] uint32_t GetRequestedCount() const {
    return GetSize() - GetCount(ShardState::kHeld) - GetCount(ShardState::kUngranted);
  }
  [[nodiscard]] uint32_t GetRespondedCount() const { return responded_count_; }
  // Whether `matches` is true for a replica of any shard.
  template <typename Predicate>
  [[nodiscard]] bool HasReplica(Predicate matches) const {
    return std::ranges::any_of(
        replicas_, [&](const ReplicaList& hosts) { return std::ranges::any_of(hosts, matches); });
  }
  // Whether any shard has several.
  [[nodiscard]] bool HasReplicas() const { return has_replicas_; }
  // The set that holds only `host`; empty if it is no replica of the shard.
  [[nodiscard]] ReplicaSet GetReplicaSet(const Shard& shard, HostId host) const;
  [[nodiscard]] ReplicaList ListReplicas(const Shard& shard, ReplicaSet set) const;
  // For `coflow explain`. The gather started at `start_time`.
  [[nodiscard]] SlowFlow DescribeShard(const Shard& shard, Time start_time) const;
  [[nodiscard]] bool HasReplicaOutside(const Shard& shard, ReplicaSet excluded) const {
    return std::cmp_less(std::popcount(excluded), replicas_[shard.index].size());
  }
  // Whether the shard has a replica that it has not left, apart from its host.
  [[nodiscard]] bool HasOtherReplica(const Shard& shard) const {
    return has_replicas_ && HasReplicaOutside(shard, shard.left_replicas | shard.failed_replicas |
                                                         GetReplicaSet(shard, shard.host));
  }
  // Whether `host` is silent, or it or the service on it is an outlier that the others can replace.
  [[nodiscard]] bool IsAvoided(HostId host) const { return selector_.IsAvoided(terms_, host); }
  [[nodiscard]] bool IsOnOutlier(const Shard& shard) const { return IsAvoided(shard.host); }
  // Whether another replica is healthy or much better, and has neither failed nor rejected the
  // call.
  [[nodiscard]] bool HasBetterReplica(const Shard& shard) const;
  // The same, unless the shard's host is an outlier that the others lack the capacity to replace.
  [[nodiscard]] bool IsDeclinable(const Shard& shard) const {
    return HasBetterReplica(shard) &&
           (!selector_.IsOutlier(terms_.service, shard.host) || IsOnOutlier(shard));
  }
  // By how much the shard's host is known to be late.
  [[nodiscard]] Duration GetHostDelay(const Shard& shard) const {
    return selector_.GetDelay(terms_.service, shard.host);
  }

 private:
  // Counts a call, and returns the index of its replica: the one of `candidates` on which this
  // gather's calls queue least, unless it is less healthy than the one at `selected_index`.
  uint8_t SpreadCall(const ReplicaList& replicas, uint8_t selected_index, ReplicaSet candidates);
  // Gives the index of a replica that has failed the call to `host`, if there is one.
  void ReplaceFailedReplica(Shard& shard, HostId host);
  void UpdateZoneRoundTrip(Shard& shard, std::optional<Duration> sample);

  SelectionTerms terms_;
  std::vector<ReplicaList> replicas_;
  const std::vector<ReplicaPreference> preferences_;  // Empty, or one for each shard.
  const uint32_t replica_offset_;
  ReplicaSelector& selector_;
  IngressPort& ingress_;
  std::vector<Shard> shards_;
  absl::flat_hash_map<HostId, uint32_t> call_counts_;  // Empty unless `has_replicas_`.
  std::vector<std::reference_wrapper<Shard>> unfinished_;
  bool is_unfinished_sorted_ = true;
  uint32_t responded_count_ = 0;
  bool has_replicas_ = false;
  std::array<uint32_t, static_cast<size_t>(ShardState::kFailed) + 1> counts_{};
};

}  // namespace coflow
