// Delivers an owner's changes to one witness, in order, with go-back-N retransmission. Changes that
// nobody waits for share datagrams and syncs with those that a coflow's completion waits for.
#pragma once

#include "core/peer/peers.h"
#include "core/peer/retry.h"
#include "core/peer/transmitter.h"
#include "core/replication/fact_table.h"

namespace coflow {

class ChangeStream {
 public:
  ChangeStream(NodeServices& services, Transmitter& transmitter, Peers& peers, const LogWriter& log,
               const FactTable& table, HostId owner, HostId witness);

  // Discards the queued changes. Session 0 is none.
  void StartSession(uint64_t session);
  [[nodiscard]] uint64_t GetSession() const { return session_; }

  void AppendChange(FactChange change);
  // Sends the queued changes now, and has the witness sync them within `sync_delay`.
  void RequestSync(Duration sync_delay);
  void HandleAck(const WitnessAckFrame& frame);

  // The highest FactChange::sequence that the witness has synced.
  [[nodiscard]] uint64_t GetDurableSequence() const { return durable_sequence_; }
  // Positions in the session: of the first change that is not durable, and of the next new one.
  [[nodiscard]] uint64_t GetDurableIndex() const { return first_index_; }
  [[nodiscard]] uint64_t GetEndIndex() const { return first_index_ + changes_.size(); }
  // Whether the queue has a change other than an erasure or a heartbeat.
  [[nodiscard]] bool HasUnsyncedValue() const {
    return std::ranges::any_of(changes_,
                               [](const FactChange& change) { return change.value != nullptr; });
  }
  [[nodiscard]] size_t GetQueueLength() const { return changes_.size(); }

 private:
  static constexpr size_t kMaxWindowSize = 2048;

  void SendChanges();
  void AwaitAck();
  void HandleTimeout();

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  const LogWriter& log_;
  const FactTable& table_;
  HostId owner_;
  HostId witness_;
  uint64_t session_ = 0;
  std::deque<FactChange> changes_;  // Unacknowledged.
  // Positions in the session: of the first queued change, of the first unsent one, and of the first
  // that needs no prompt sync.
  uint64_t first_index_ = 0;
  uint64_t send_index_ = 0;
  uint64_t sync_index_ = 0;
  Time sync_time_;
  size_t unsent_bytes_ = 0;
  // The most unacknowledged changes. A gap halves it, and each acknowledged change adds one.
  size_t window_size_ = kMaxWindowSize;
  uint64_t durable_sequence_ = 0;
  Time next_burst_time_;
  Timer send_timer_;
  Retry retry_;
};

}  // namespace coflow
