// Lets a lead's gathers to the same hosts share datagrams, by group commit.
//
// A wake-up and a datagram cost a shard far more than a call does. So a gather is held while
// earlier ones still wait in the queues of its hosts, and then leaves in one *batch* with the
// others that have arrived meanwhile. The members of a batch request their shards in the same
// order, through the same relays and in the same Poll. The hold ends once no earlier batch is
// overdue. So batches grow with the load, and an idle lead holds nothing. See
// journal/request-batches.md.
#pragma once

#include <absl/container/node_hash_map.h>

#include "core/gather/shard_table.h"

namespace coflow {

class Gather;

struct RequestBatch {
  uint64_t host_set_key = 0;
  HostId first_host = 0;         // It determines the order of the requests.
  std::vector<Gather*> members;  // Those that have not ended.
  bool is_held = false;
  Time start_time = kNever;       // Of its first request.
  uint32_t unanswered_count = 0;  // The members of which many shards have not responded.
  Time release_time = kNever;     // Its hold ends then at the latest.
  PortWork work;                  // Expected, of all replies.
  Duration max_port_time = Duration::max();
};

// What a lead expects of a new gather.
struct BatchTerms {
  uint32_t uid = 0;
  Time deadline;
  // The time that its responses take if they meet no queue. Without it, the gather leaves alone.
  std::optional<Duration> latency;
  PortWork reply_work;  // Of one shard.
};

class RequestBatcher {
 public:
  explicit RequestBatcher(Ports& ports)
      : services_(ports.GetServices()), ingress_(ports.GetIngress()) {}

  // A member of a batch that is held must not be activated until TakeReleasedBatches returns it.
  std::shared_ptr<RequestBatch> AddGather(Gather& gather, const ShardTable& table,
                                          const BatchTerms& terms);
  // Call when a member has sent requests. The batch then takes no further members.
  void RecordRequests(const std::shared_ptr<RequestBatch>& batch);
  // Call once for each member, when most of its shards have responded or when it ends.
  void RecordAnswer(RequestBatch& batch);
  std::vector<std::shared_ptr<RequestBatch>> TakeReleasedBatches() {
    return std::exchange(released_batches_, {});
  }

 private:
  // The gathers of one user that call the same hosts for one service.
  struct HostSet {
    explicit HostSet(RequestBatcher& owner)
        : timer(owner.services_.timers, [this, &owner] { owner.UpdateHold(*this); }) {}

    std::shared_ptr<RequestBatch> open_batch;                       // It has sent no request.
    std::vector<std::shared_ptr<RequestBatch>> unanswered_batches;  // By start time.
    Duration latency{};
    Time arrival_time = Time::min();  // Of the last gather.
    Timer timer;
  };

  [[nodiscard]] bool NeedsHold(const HostSet& hosts) const;
  void UpdateHold(HostSet& hosts);
  void ReleaseOpenBatch(HostSet& hosts);

  NodeServices& services_;
  IngressPort& ingress_;
  absl::node_hash_map<uint64_t, HostSet> host_sets_;  // Only those that have a batch.
  std::vector<std::shared_ptr<RequestBatch>> released_batches_;
};

}  // namespace coflow
