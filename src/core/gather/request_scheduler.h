// Decides when each request of one gather leaves its lead, and how many bytes it grants.
//
// A request's grant takes effect when its handler ends, which the lead can neither choose nor
// foresee. So the *reply window* bounds the bytes that requests have granted and that have not
// arrived: to a part of the port buffer, plus what the port drains while the replies are spread
// out.
//
// 1. If all replies fit in the window, all requests leave at once. Otherwise only a sample does.
//    If they only fit unless they are unusually large, and a sample takes little time, the sample
//    is as large as the window allows.
// 2. The other requests are held, and leave at the port's rate in the gather's time slots, so that
//    each is the only grant that its reply needs.
// 3. If the window stays full, they grant at most one datagram. A larger reply then announces
//    itself when it is ready, and its transfer grants the rest.
// 4. A held request hides a slow handler or a very large reply until it may be too late. So those
//    that are still held at the *release time* leave without a grant, and get one by rules 2 and 3.
//
// See journal/gather-requests.md and journal/reply-window.md.
#pragma once

#include "core/gather/reply_sample.h"
#include "core/gather/request_writer.h"
#include "core/gather/service_history.h"

namespace coflow {

class RequestScheduler {
 public:
  RequestScheduler(Ports& ports, const GatherRequest& request, ShardTable& table,
                   RequestWriter& writer, ServiceHistory& history, HostId first_host);

  // `network_deviation` is the mean deviation of the network's delay. `batch_time` is the port time
  // of the gather's batch, or zero if it is alone.
  void Start(Duration network_deviation, Duration batch_time);
  // Sends the requests that need no time slot. A member of a batch sends none.
  void SendFirstRequests();
  // The time at which to call ReleaseHeldRequests, or kNever.
  [[nodiscard]] Time ComputeReleaseTime() const;
  void ReleaseHeldRequests();
  void QueueRetry(Shard& shard);

  // The time from which GrantNext has something to do, or kNever.
  [[nodiscard]] Time GetNextGrantTime() const;
  // Takes one time slot at the ingress port. Returns false if the port has no room. If it requests
  // shards with full grants, so do the `followers`, for each of which CanFollow must hold.
  bool GrantNext(ServiceClass service_class, std::span<RequestScheduler* const> followers);
  // Whether the next requests are those that another member of the batch sends next.
  [[nodiscard]] bool CanFollow(const RequestScheduler& leader) const {
    return next_index_ == leader.next_index_ && table_.GetCount(ShardState::kHeld) > 0 &&
           table_.GetCount(ShardState::kHeld) == leader.table_.GetCount(ShardState::kHeld);
  }

  // Call before the shard's state changes.
  void RecordAnnouncement(const Shard& shard, uint64_t size, Duration handler_time);
  // Call when the gather ends.
  void UpdateHistory();
  // The work of `reply_count` unannounced replies. Without a sample it is the least possible,
  // because a demotion is final, and earlier gathers may have been unlike this one.
  [[nodiscard]] PortWork EstimateWork(uint32_t reply_count) const;
  // True if the port's planned work leaves the gather little slack.
  [[nodiscard]] bool IsPortBusy() const { return ComputePortLoad() > 1; }
  // True if the lead's event loop is saturated, so that any further datagram delays its replies.
  [[nodiscard]] bool IsCpuSaturated() const {
    return ingress_.GetCapacity().GetCpuTime(ComputeReplyWork(services_, 0)) > Duration::zero();
  }
  // True if a reply that is this much later than its grant misses the port time reserved for it.
  [[nodiscard]] bool IsSlowHandler(Duration handler_time) const;
  [[nodiscard]] Duration GetUploadTime() const { return writer_.GetUploadTime(); }
  [[nodiscard]] bool IsUploadQueued(const Shard& shard) const {
    return writer_.IsUploadQueued(shard);
  }
  [[nodiscard]] const ReplySample& GetSample() const { return sample_; }

 private:
  [[nodiscard]] uint32_t GetSampleSize() const {
    return std::min(services_.options.gather.sample_size, table_.GetSize());
  }
  [[nodiscard]] bool HasSample() const { return 2 * sample_.GetCount() >= GetSampleSize(); }
  [[nodiscard]] size_t CountUngranted() const {
    return table_.GetCount(ShardState::kHeld) + table_.GetCount(ShardState::kUngranted);
  }
  [[nodiscard]] bool IsSizeKnown() const {
    return HasSample() || history_.GetReplySize().IsStable();
  }
  [[nodiscard]] double GetMeanSize() const {
    return HasSample() ? sample_.GetMeanSize() : history_.GetReplySize().Get();
  }
  // Whether the remaining replies should only announce themselves; see IngressPort::CanStream.
  [[nodiscard]] bool ShouldStreamReplies() const;
  // The bytes to grant to each reply while the window has room, and while it is full.
  [[nodiscard]] uint32_t ComputeGrantSize() const;
  [[nodiscard]] uint32_t ComputeSmallGrantSize() const;
  // The expected work of one reply's first `granted_size` bytes.
  [[nodiscard]] PortWork EstimateGrantWork(uint32_t granted_size) const;
  // The same, but until the size is known, a reply may use its whole grant.
  [[nodiscard]] PortWork ComputeReservation(uint32_t granted_size) const;
  [[nodiscard]] uint32_t GetDatagramCapacity() const {
    return services_.GetMaxPlaintextSize() - kMaxReplyHeaderBytes;
  }

  // The port's planned work, as a multiple of that of a busy port.
  [[nodiscard]] double ComputePortLoad() const;
  // The port time that the other coflows in the plan still need.
  [[nodiscard]] Duration ComputeOtherPlannedTime() const;
  // The network's delay includes up to this much queueing at this port, which spreads no arrivals.
  [[nodiscard]] Duration GetBufferTime() const;
  // The time over which replies arrive if they are requested together.
  [[nodiscard]] Duration ComputeSpread() const;
  // The part of it that the network's jitter causes.
  [[nodiscard]] Duration ComputeNetworkSpread() const;
  // The wire bytes of such replies that the port can take.
  [[nodiscard]] double ComputeWindowSize() const;
  [[nodiscard]] double ComputeWindowRoom() const;
  // The wire bytes by which the grants of a whole gather may exceed the window.
  [[nodiscard]] double ComputeOvercommitment() const;
  [[nodiscard]] bool IsWindowFull() const { return ComputeWindowRoom() <= 0; }
  [[nodiscard]] bool IsCpuLimited() const;
  // The end of a wait for replies that starts now.
  [[nodiscard]] Time ComputeWaitEnd() const;
  // The spare port time to leave after a grant, as a multiple of its expected `work`.
  [[nodiscard]] double ComputeHeadroom(PortWork work) const;
  [[nodiscard]] double ConvertToBytes(Duration port_time) const;
  // The payload of each of `reply_count` replies that share `wire_bytes`.
  [[nodiscard]] uint32_t DivideBudget(double wire_bytes, size_t reply_count) const;

  // Returns false unless a sample is worth its time. `share` is what the window has for each reply.
  bool TryRequestLargeSample(double window_room, uint32_t share);
  void RequestSampleOnContendedPort(double window_room);
  // Sends `count` requests without waiting for a time slot.
  void GrantImmediately(size_t count, uint32_t granted_size);
  // How many of the next shards, whose replies take `work` each, get their grants in one frame.
  [[nodiscard]] size_t CountFrameShards(PortWork work, Duration spread) const;
  bool GrantRetry(ServiceClass service_class);
  // Sends the next `count` requests or grants, for each of which `work` is reserved.
  void GrantShards(size_t count, const ReplyGrant& grant, PortWork work, Duration port_delay);
  void MarkSent(Shard& shard, ShardState state, PortWork work, Time wait_time);

  NodeServices& services_;
  IngressPort& ingress_;
  const GatherRequest& request_;
  ShardTable& table_;
  RequestWriter& writer_;
  ServiceHistory& history_;
  ReplySample sample_;
  // Shards are requested and granted in this order, in which those of one host are adjacent.
  std::vector<Shard*> order_;
  size_t next_index_ = 0;
  std::vector<Shard*> retries_;      // Includes shards that have left kRetrying since.
  uint32_t initial_grant_size_ = 0;  // For each reply, until the size is known.
  Duration network_deviation_{};
  Time min_release_time_;
  Time ungranted_ready_time_;  // When most replies to the released requests will be ready.
  // Until these times, grants wait for the sample, and for room in the window.
  Time sample_wait_end_;
  std::optional<Time> window_wait_end_;
  uint32_t short_call_count_ = 0;
  uint64_t max_reply_size_ = 0;
  Duration max_handler_time_{};
};

}  // namespace coflow
