// Decides when each request of one gather leaves its lead, and how many bytes it grants.
//
// The first requests leave at once, with as many bytes as the port can take unscheduled. Their
// replies are a sample of the sizes. The other requests are held, and leave at the port's rate in
// the gather's turn, so that each is the only grant that its reply needs.
//
// A held request hides a slow handler or a very large reply until it may be too late. So requests
// that are still held at the *release time* leave without a grant, and get one in the gather's
// turn. See journal/gather-requests.md.
#pragma once

#include "core/gather/request_writer.h"
#include "core/gather/service_history.h"
#include "core/gather/size_sample.h"

namespace coflow {

class RequestScheduler {
 public:
  RequestScheduler(Ports& ports, const GatherRequest& request, ShardTable& table,
                   RequestWriter& writer, ServiceHistory& history);

  // `response_deviation` is the mean deviation of the service's response times.
  void SendFirstRequests(Duration response_deviation);
  // The time at which to call ReleaseHeldRequests, or kNever.
  [[nodiscard]] Time ComputeReleaseTime() const;
  void ReleaseHeldRequests();
  void QueueRetry(Shard& shard);

  // The time from which GrantNext has something to do, or kNever.
  [[nodiscard]] Time GetNextGrantTime() const;
  // Takes one turn at the ingress port. Returns false if the port has no room.
  bool GrantNext(ServiceClass service_class);

  // Call before the shard's state changes.
  void NoteAnnouncement(const Shard& shard, uint64_t size, Duration handler_time);
  // Call when the gather ends.
  void UpdateHistory();
  // The work of `reply_count` unannounced replies. Without a sample it is the least possible,
  // because a demotion is final.
  [[nodiscard]] PortWork EstimateWork(uint32_t reply_count) const;
  // True if the port's planned work, when the gather's size became known, left it little slack.
  [[nodiscard]] bool IsPortBusy() const { return is_port_busy_; }
  // True if a reply that is this much later than its grant misses the port time reserved for it.
  [[nodiscard]] bool IsSlowHandler(Duration handler_time) const;

 private:
  [[nodiscard]] uint32_t GetSampleSize() const {
    return std::min(services_.options.gather.sample_size, table_.GetSize());
  }
  [[nodiscard]] bool HasSample() const;
  [[nodiscard]] size_t CountUngranted() const {
    return table_.GetCount(ShardState::kHeld) + table_.GetCount(ShardState::kUngranted);
  }
  [[nodiscard]] bool IsSizeKnown() const { return HasSample() || history_.HasStableSize(); }
  // The bytes to grant to each reply.
  [[nodiscard]] uint32_t ComputeGrantSize() const;
  [[nodiscard]] double GetMeanSize() const {
    return HasSample() ? sample_.GetMeanSize() : history_.GetTypicalSize();
  }
  // The expected work of one reply's first `granted_size` bytes.
  [[nodiscard]] PortWork EstimateGrantWork(uint32_t granted_size) const;
  // The spare port time to leave after a grant, as a multiple of its expected `work`.
  [[nodiscard]] double ComputeHeadroom(PortWork work) const;
  [[nodiscard]] double ConvertToBytes(Duration port_time) const;
  // The payload of each of `reply_count` replies that share `wire_bytes`.
  [[nodiscard]] uint32_t DivideBudget(double wire_bytes, size_t reply_count) const;
  void RequestSampleOnContendedPort(double burst_size);
  void GrantOutOfTurn(size_t count, uint32_t granted_size);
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
  SizeSample sample_;
  // Shards are requested and granted in this order, in which those of one host are adjacent.
  std::vector<Shard*> order_;
  size_t next_index_ = 0;
  Time sample_due_time_;           // Until then, further grants wait for the sample.
  Time ungranted_ready_time_;      // When most replies to the released requests will be ready.
  std::vector<Shard*> retries_;    // Includes shards that have left kRetrying since.
  uint32_t blind_grant_size_ = 0;  // For each reply, until the size is known.
  bool is_port_busy_ = false;
  uint64_t max_reply_size_ = 0;
  Duration max_handler_time_{};
  Time first_request_time_ = kNever;
  Time first_answer_time_ = kNever;  // When the first and the last handler ended.
  Time last_answer_time_;
};

}  // namespace coflow
