// The second copies that this host holds for receivers: its own flows after their Send has ended,
// and flows that a receiver has copied here. A copy stays until the receiver releases it.
//
// A sender's copy starts in memory, or is the job's file, and is lost at a crash; the receiver then
// replaces it. So it is written to the log only to free memory, or at a clean stop.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "core/peer/transmitter.h"
#include "core/status/coflow_listing.h"
#include "core/status/log_writer.h"
#include "core/status/peer_monitor.h"

namespace coflow {

Group GetCopyGroup(CoflowKey key, HostId receiver, const Attempt& attempt);

class CopyStore {
 public:
  struct Position {
    CoflowKey key = 0;
    std::optional<std::pair<FlowId, uint64_t>> last_copy;
  };

  // `monitor` monitors the receivers of idle copies.
  CopyStore(NodeServices& services, Transmitter& transmitter, LogWriter& log, PeerMonitor& monitor)
      : services_(services),
        transmitter_(transmitter),
        log_(log),
        monitor_(monitor),
        heartbeat_timer_(services.timers, [this] { SendHeartbeat(); }) {}

  void AddSentCopy(CoflowKey key, const CopyRecord& record, PayloadRef payload);
  // The copy is in `group`: `payload`, or the blob if that is null.
  void AddLoggedCopy(CoflowKey key, const CopyRecord& record, Group group, PayloadRef payload);
  // Writes a payload that is in memory to the log, and returns its replacement.
  PayloadRef SpillCopy(CoflowKey key, const CopyRecord& record, PayloadRef payload);
  void SpillAllCopies();

  [[nodiscard]] PayloadRef FindPayload(CoflowKey key, HostId receiver, const Attempt& attempt);
  // Advances `position` to the next idle copy for `receiver`, and returns that copy.
  std::optional<CopyRecord> TakeNextIdleCopy(HostId receiver, Position& position);
  void EraseCopy(CoflowKey key, HostId receiver, FlowId flow_id, uint64_t checksum);
  void HandleReceipt(HostId receiver, const ReceiptFrame& frame);
  void HandleObsoleteCopies(HostId receiver, const ObsoleteCopiesFrame& frame);

  [[nodiscard]] bool IsFull() const;
  [[nodiscard]] size_t GetCoflowCount() const { return sets_.size(); }
  void Describe(CoflowListing& listing) const;

 private:
  struct Copy {
    uint64_t size = 0;
    PayloadRef payload;  // Null for a blob.
    std::optional<uint64_t> group_key;
  };
  // The copies of one coflow for one receiver.
  struct CopySet {
    CopySet(CopyStore& store, CoflowKey key, HostId receiver, const CoflowSpec& coflow_spec);

    CoflowSpec spec;
    Outcome outcome;                                            // Only for listings.
    absl::btree_map<std::pair<FlowId, uint64_t>, Copy> copies;  // By flow id and checksum.
    uint64_t total_size = 0;
    Time change_time;  // Of the last new copy.
    std::pair<FlowId, uint64_t> spill_cursor;
    Timer timer;
  };

  [[nodiscard]] CopySet* FindSet(CoflowKey key, HostId receiver);
  // Returns the copy, and whether it is new.
  std::pair<Copy&, bool> InsertCopy(CoflowKey key, const CopyRecord& record);
  void Spill(CoflowKey key, const CopyRecord& record, Copy& copy);
  // Returns true if the set is done.
  bool SpillSlice(CoflowKey key, HostId receiver, CopySet& set);
  void HandleTimeout(CoflowKey key, HostId receiver);
  // Erases a slice of the copies of the sets that are older than `max_change_time`, if there are
  // any.
  bool EraseSets(HostId receiver, std::span<const CoflowKey> keys, Time max_change_time);
  void SendHeartbeat();
  void SendHeldCopies(HostId receiver);

  // The coflows whose copies a receiver has not released promptly.
  struct IdleSets {
    absl::btree_set<CoflowKey> keys;
    CoflowKey next_key = 0;  // To be named in a heartbeat.
    Time heartbeat_time;
  };

  NodeServices& services_;
  Transmitter& transmitter_;
  LogWriter& log_;
  PeerMonitor& monitor_;
  std::map<CoflowKey, std::map<HostId, CopySet>> sets_;
  uint64_t logged_bytes_ = 0;
  std::map<HostId, IdleSets> idle_sets_;
  HostId next_receiver_ = 0;
  Timer heartbeat_timer_;
};

}  // namespace coflow
