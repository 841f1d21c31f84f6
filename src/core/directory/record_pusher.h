// Passes each new version of a record on to this host's successors, once; see
// SuccessorMonitor. A change leaves at once unless changes are frequent; those leave in batches.
#pragma once

#include "core/directory/gossip_rings.h"
#include "core/directory/record_transport.h"

namespace coflow {

// The pause between the batches of frequent changes; see journal/directory-dissemination.md.
inline constexpr Duration kPushInterval = 150ms;

class RecordPusher {
 public:
  RecordPusher(NodeServices& services, RecordStore& store, RecordTransport& transport,
               std::function<void()> on_push);

  // Ignores a version that it has already queued. `source` has sent it, and does not get it back
  // unless it is the record's own host.
  void QueueRecord(HostId host, HostId source);
  // A new successor also gets the last changes, which its previous sources may not have sent. A
  // displaced one still gets them for a short time, since its new sources may not know it yet.
  void SetSuccessors(const GossipRings::Neighbours& successors);
  // A successor that has restarted gets the last changes again. It drops the datagrams that precede
  // its handshake, since they could be replays.
  void HandleRestart(HostId peer);
  // Sends one record to the successors now.
  void PostRecord(HostId host);
  // Whether a change may have to wait for a batch, here and so at other hosts too.
  [[nodiscard]] bool IsBatching() const;

 private:
  struct Change {
    Time time;
    HostId host = kUnknownHost;
    HostId source = kUnknownHost;
  };
  struct Successor {
    HostId host = kUnknownHost;
    uint64_t next_position = 0;
    Time expiry = kNever;  // Set once it is displaced.
  };

  [[nodiscard]] uint64_t GetEndPosition() const { return first_position_ + log_.size(); }
  [[nodiscard]] uint64_t FindReplayPosition() const;
  void RemoveExpiredSuccessors();
  void ScheduleBatch();
  void SendBatch();

  NodeServices& services_;
  RecordStore& store_;
  RecordTransport& transport_;
  std::function<void()> on_push_;  // Runs after each batch.
  const Duration max_credit_;
  std::deque<Change> log_;
  uint64_t first_position_ = 1;
  std::vector<Successor> successors_;
  Time full_credit_time_ = services_.now;  // When the credit for a burst of batches is full again.
  Timer timer_{services_.timers, [this] { SendBatch(); }};
};

}  // namespace coflow
