// Builds the frames that the lead of one gather sends to its shards, and chooses their relays.
#pragma once

#include "core/gather/gather_version.h"
#include "core/gather/request_router.h"
#include "core/gather/shard_table.h"

namespace coflow {

// What a request permits its sender to do with the reply; see RequestFrame.
struct ReplyGrant {
  uint32_t size = 0;
  ServiceClass service_class = ServiceClass::kDeadline;
  uint32_t min_announced_size = 0;
  bool is_direct = false;  // The requests use no relays, unless their payload spans datagrams.
};

class RequestWriter {
 public:
  // `demand` and `version` supply the gather's current status and version.
  RequestWriter(Ports& ports, RequestRouter& router, ReplicaSelector& selector,
                const Demand& demand, const GatherId& id, const GatherRequest& request,
                const ShardTable& table, uint32_t caller_uid, const GatherVersion& version);
  RequestWriter(const RequestWriter&) = delete;
  RequestWriter& operator=(const RequestWriter&) = delete;
  ~RequestWriter() { router_.StopUploads(id_.GetKey()); }

  // The frames have a body if the first shard needs one. The other shards must agree with it.
  void SendRequests(std::span<Shard* const> shards, const ReplyGrant& grant);
  // A retry never uses a relay, which may be what failed.
  void SendRetry(Shard& shard, const ReplyGrant& grant);
  // A hedge grants what the last first request did, without a reservation at the port.
  void SendHedge(const Shard& shard, HostId host);
  // Later requests and statuses carry `cost`.
  void SetCost(HandlerCost cost) { body_.cost = cost; }
  // Call before the first request.
  void SetDelays(const DelayModel& delays, Duration ack_delay);
  // Later requests are no hedges. Returns true if the earlier ones were.
  bool ClearHedge() { return std::exchange(is_hedge_, false); }
  // Later requests carry all that the tree has bound.
  void RecordVersionConflict() { has_version_conflict_ = true; }
  // Call before the first request; see SharedTree.
  void ForbidPartialVersion() {
    body_.forbids_partial_version = true;
    UpdateMaxTargetCount();
  }
  void SendStatus(std::span<const CallTarget> targets, Status status);
  // `rival_time` is that of the handler that has answered the shard, or 0.
  void SendCancellation(CallTarget target, Duration rival_time, Duration silence);

  [[nodiscard]] CoflowSpec MakeSpec() const;
  // The most shards that one relay serves; 1 if the gather uses no relays.
  [[nodiscard]] size_t GetRelayGroupSize() const { return relay_group_size_; }
  // How long the payloads of all requests take to reach their senders, if they span datagrams.
  [[nodiscard]] Duration GetUploadTime() const { return upload_time_; }
  [[nodiscard]] bool IsUploadQueued(const Shard& shard) const {
    return upload_time_ > Duration::zero() &&
           router_.IsUploadQueued(id_.GetKey(), shard.relays[0], shard.group_index);
  }

 private:
  // How many of `targets`, from the first on, can share a frame.
  [[nodiscard]] size_t CountGroup(std::span<const CallTarget> targets, size_t group_size) const;
  HostId ChooseRelay(const TargetList& targets);
  [[nodiscard]] RequestFrame MakeFrame(const ReplyGrant& grant) const;
  [[nodiscard]] GatherStatusFrame MakeStatusFrame(Status status) const;
  [[nodiscard]] bool NeedsTreeVersion() const;
  void UpdateMaxTargetCount();
  RequestBody& AddBody(RequestFrame& frame) const;
  // Returns the host to which it went.
  HostId SendFrame(RequestFrame& frame);
  [[nodiscard]] bool CanAcknowledge(HostId host) const {
    return peers_.HasCapability(host, Capability::kHostHealth);
  }
  [[nodiscard]] const PayloadRef& GetPayload(uint16_t shard_index) const {
    return request_.requests[request_.requests.size() > 1 ? shard_index : 0];
  }

  NodeServices& services_;
  Transmitter& transmitter_;
  const Peers& peers_;
  const ShardTable& table_;
  RequestRouter& router_;
  ReplicaSelector& selector_;
  const Demand& demand_;
  const GatherId id_;
  const GatherRequest& request_;
  const GatherVersion& version_;
  RequestBody body_;  // Without a payload.
  size_t max_target_count_ = kMaxTargetCount;
  uint64_t max_shard_id_ = 0;
  bool has_version_conflict_ = false;
  bool is_hedge_ = request_.is_hedge;
  ReplyGrant last_grant_;
  size_t relay_group_size_ = 1;
  Duration upload_time_{};
  std::vector<CallTarget> targets_;
};

}  // namespace coflow
