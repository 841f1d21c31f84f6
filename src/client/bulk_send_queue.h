// Keeps the bytes of bulk Sends from delaying the queries of the same client.
//
// A connection is a FIFO queue, and a shuffle submits hundreds of megabytes at once. So while the
// client takes part in queries, its bulk Sends wait here, and leave in bursts. Only the requests of
// queries overtake them. The time that the node needs to read a burst sets the pause before the
// next, so a slow host gets less. See journal/shuffle-start.md.
#pragma once

#include <atomic>
#include <deque>
#include <optional>
#include <vector>

#include "base/requests.h"
#include "base/units.h"

namespace coflow {

class BulkSendQueue {
 public:
  // These two run on any thread.
  void RecordRequest(Time now, const ClientRequest& request);
  [[nodiscard]] bool ShouldQueue(Time now, const ClientRequest& request) const;

  // The others run on the loop's thread.
  void AddRequest(uint64_t request_id, const ClientRequest& request);
  // Returns the ids of the requests to write; none during a pause.
  std::vector<uint64_t> TakeBurst(Time now);
  // Call it whenever the connection has written everything.
  void EndBurst(Time now);
  [[nodiscard]] Time GetNextBurstTime() const { return entries_.empty() ? kNever : next_time_; }
  [[nodiscard]] bool IsActive() const { return !entries_.empty() || burst_start_time_; }
  void StopPausing() {
    next_time_ = {};
    max_pause_ = {};
  }
  // For a close, which fails the Sends anyway, and writes only what the socket takes at once.
  void MoveSendsToEnd();
  void Clear();

 private:
  struct Entry {
    uint64_t request_id;
    uint64_t size;
    Duration timeout;
    bool is_send = false;
  };

  std::atomic<Time> query_time_ = Time::min();
  std::atomic<bool> has_entries_ = false;
  std::deque<Entry> entries_;
  uint64_t queued_bytes_ = 0;
  std::optional<Time> burst_start_time_;  // Of the burst that the connection is writing.
  Duration max_pause_{};                  // After that burst.
  Time next_time_;
};

}  // namespace coflow
