// Finds the calls of one gather that are much later than the others, and decides when each needs
// another replica. It also tells the OutlierTable what it has seen.
//
// A late call on a known outlier moves at once, and so does one whose host is silent. Any other is
// hedged. If many are late, the cause is probably the query or the lead, so only a sample is hedged
// until other replicas have proven to be faster. See journal/gather-hedging.md.
#pragma once

#include "core/gather/replica_switcher.h"
#include "core/gather/response_timer.h"

namespace coflow {

class StragglerMonitor {
 public:
  StragglerMonitor(Ports& ports, const Demand& demand, ShardTable& table,
                   const RequestScheduler& scheduler, const ResponseTimer& timer,
                   ReplicaSwitcher& switcher, ResponseModel& model)
      : ports_(ports),
        services_(ports.GetServices()),
        demand_(demand),
        table_(table),
        scheduler_(scheduler),
        timer_(timer),
        switcher_(switcher),
        model_(model) {}

  // Returns the time of the next check.
  Time CheckShards();
  // Call for the first datagram of a reply, before the shard's state changes. Returns true if
  // `host` is an outlier, or has just behaved like one.
  bool RecordAnnouncement(const Shard& shard, HostId host);
  // Call when a reply of several datagrams has arrived whole.
  void RecordTransfer(const Shard& shard, uint64_t size);
  // A replica other than the shard's host has acknowledged its hedge.
  void RecordHedgeAcknowledgement() { has_reached_other_replica_ = true; }

  // As of the last check.
  [[nodiscard]] uint32_t GetSilentCount() const { return silent_count_; }

 private:
  // Whether other hosts have responded in time, so that a silence is not the fault of the lead.
  [[nodiscard]] bool AreOthersTimely() const;
  [[nodiscard]] bool HasFewLateShards(const ResponseTimeouts& timeouts) const;
  // When the shard's host counts as silent; kNever if it owes no response.
  [[nodiscard]] Time ComputeSilenceTime(const Shard& shard, Duration ack_delay) const;
  // When the bytes of the shard's reply count as slow.
  [[nodiscard]] Time ComputeSlowTransferTime(const Shard& shard) const;
  // These two return when the shard needs its next check.
  Time CheckSilence(Shard& shard, Duration ack_delay);
  Time CheckLateness(Shard& shard, const ResponseTimeouts& timeouts, bool has_few_late_shards);

  Ports& ports_;
  NodeServices& services_;
  const Demand& demand_;
  ShardTable& table_;
  const RequestScheduler& scheduler_;
  const ResponseTimer& timer_;
  ReplicaSwitcher& switcher_;
  ResponseModel& model_;
  uint32_t timely_count_ = 0;  // Of the announcements.
  uint32_t silent_count_ = 0;
  uint32_t sample_hedge_count_ = 0;
  // The sums over the transfers that have ended.
  Duration transfer_time_{};
  uint64_t transfer_size_ = 0;
  bool has_reached_other_replica_ = false;
};

}  // namespace coflow
