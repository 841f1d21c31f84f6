// The state of each shard of one gather, at its lead.
#pragma once

#include <array>
#include <bit>
#include <utility>

#include "core/gather/message_receiver.h"
#include "core/gather/replica_selector.h"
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
  [[nodiscard]] bool IsAnnounced() const {
    return receiver && receiver->GetTransfer().GetSender() == host;
  }

  // When the response of `host` is due if the call takes `call_time` there. It includes the waits
  // that the lead's plans chose, and retries do not move it. Requires a state after kUngranted.
  [[nodiscard]] Time GetDueTime(Duration call_time) const {
    return std::max(delivery_time + call_time, grant_time);
  }

  uint16_t index = 0;
  uint16_t group_index = 0;    // The first shard of the frame that carried the first grant.
  HostId host = kUnknownHost;  // The replica that gets the next request, or sends the reply.
  ShardState state = ShardState::kHeld;
  HostId first_host = kUnknownHost;
  // The destinations of the first frame with the body, and of a separate first grant.
  std::array<HostId, 2> relays{kUnknownHost, kUnknownHost};
  ReplicaSet chosen_replicas = 0;     // All that have been `host`, or have had a hedge.
  ReplicaSet rejecting_replicas = 0;  // Those whose plan has rejected the call.
  bool is_hedged = false;
  bool is_dropped = false;  // The gather does not count on its reply.
  ReplicaSet failed_replicas = 0;
  bool has_second_pass = false;  // Replicas that had failed have been asked again.
  bool is_relayed = false;       // The first grant went through another host.
  bool needs_body = true;        // `host` is not known to have been sent the request's body.
  CallProgress last_progress = CallProgress::kUnknown;  // What `host` has last said.
  uint8_t request_count = 0;                            // Saturates.
  uint8_t timeout_count = 0;      // Since `host` was chosen or last responded; saturates.
  uint8_t mixed_reply_count = 0;  // Replies that were requested again after a checksum error.
  Time start_time;                // When `host` was sent the body.
  Time delivery_time;             // The same, plus the time that the upload of the body takes.
  Time grant_time;                // When the port planned to receive the first grant's bytes.
  Duration lateness{};            // Of the announcement, after GetDueTime.
  Time progress_time;             // Of the last new bytes or CallProgressFrame.
  Time silence_time;              // When `host` was sent the first retry that it has not answered.
  Time wait_time;                 // When the wait for a response, or for more bytes, began.
  PortWork reservation;           // At the ingress port, for granted bytes that have not arrived.
  // From the request to its response, less the wait that the workers' plan chose.
  Duration response_delay{};
  uint64_t failed_checksum = 0;  // Of the last `mixed_reply_count` replies.
  Duration optional_wait{};      // See ReplyFrame.
  Duration handler_time{};
  std::unique_ptr<MessageReceiver> receiver;
  // These three are only for `coflow explain`.
  HostId progress_host = kUnknownHost;  // The last replica that reported progress.
  FlowStage progress_stage = FlowStage::kNoResponse;
  std::unique_ptr<Error> last_error;
};

class ShardTable {
 public:
  // Chooses a replica for each shard.
  ShardTable(ServiceKey service, std::vector<ReplicaList> replicas, ReplicaSelector& selector,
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
  // Reserves more port time if the shard has less than `work`.
  void ExtendReservation(Shard& shard, PortWork work);
  // Ends the shard's reservation except for `kept_work`.
  void ReleaseReservation(Shard& shard, bool has_arrived, PortWork kept_work = {});

  std::span<Shard> GetShards() { return shards_; }
  [[nodiscard]] std::span<const Shard> GetShards() const { return shards_; }
  [[nodiscard]] ServiceKey GetServiceKey() const { return service_; }
  [[nodiscard]] uint32_t GetSize() const { return shards_.size(); }
  [[nodiscard]] uint32_t GetCount(ShardState state) const {
    return counts_[static_cast<size_t>(state)];
  }
  // The set that holds only `host`; empty if it is no replica of the shard.
  [[nodiscard]] ReplicaSet GetReplicaSet(const Shard& shard, HostId host) const;
  [[nodiscard]] ReplicaList ListReplicas(const Shard& shard, ReplicaSet set) const;
  // For `coflow explain`. The gather started at `start_time`.
  [[nodiscard]] SlowFlow DescribeShard(const Shard& shard, Time start_time) const;
  [[nodiscard]] bool HasReplicaOutside(const Shard& shard, ReplicaSet excluded) const {
    return std::cmp_less(std::popcount(excluded), replicas_[shard.index].size());
  }
  // Whether the shard's host, or the service on it, is an outlier or silent.
  [[nodiscard]] bool IsOnOutlier(const Shard& shard) const {
    return selector_.IsOutlier(service_, shard.host);
  }
  // Whether another replica is no outlier, and has neither failed nor rejected the call.
  [[nodiscard]] bool HasHealthyAlternative(const Shard& shard) const;

 private:
  const ServiceKey service_;
  const std::vector<ReplicaList> replicas_;
  const uint32_t replica_offset_;
  ReplicaSelector& selector_;
  IngressPort& ingress_;
  std::vector<Shard> shards_;
  std::array<uint32_t, static_cast<size_t>(ShardState::kFailed) + 1> counts_{};
};

}  // namespace coflow
