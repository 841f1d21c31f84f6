// Keeps replicas of other hosts' facts. A witness never interprets, expires or refuses a fact: each
// owner bounds its own table, and erases what it no longer needs.
#pragma once

#include <map>

#include "core/peer/peers.h"
#include "core/peer/transmitter.h"
#include "core/status/fact_table.h"

namespace coflow {

class Witness {
 public:
  Witness(NodeServices& services, Transmitter& transmitter, Peers& peers, LogWriter& log)
      : services_(services), transmitter_(transmitter), peers_(peers), log_(log) {}

  // For the replay of the log.
  FactTable& GetTable(HostId owner) { return GetReplica(owner).table; }

  void HandleOpen(HostId owner, const WitnessOpenFrame& frame);
  void HandleWrite(HostId owner, const WitnessWriteFrame& frame);
  void HandleScan(HostId owner, const WitnessScanFrame& frame);
  void HandleRefill(HostId peer, const WitnessRefillFrame& frame);

  [[nodiscard]] size_t CountFacts() const;

 private:
  // Sessions are in memory only. So an owner notices every restart of its witness, and a delayed
  // write of an earlier session cannot undo a later one.
  struct Session {
    uint64_t id = 0;
    uint64_t request_id = 0;  // Of the frame that started it.
    uint64_t applied_count = 0;
    uint64_t durable_count = 0;
    std::optional<uint64_t> reported_gap;
  };
  // The progress of sending a replica to one incarnation of another witness.
  struct Refill {
    BootId boot_id = 0;
    FactId cursor;
  };
  struct Replica {
    Replica(Witness& witness, HostId owner);

    FactTable table;
    Session session;
    bool is_verified = false;  // See WitnessStateFrame.
    Timer ack_timer;           // Lets the writes of one sync share an acknowledgement.
    Timer idle_timer;          // Finds out whether the owner has replaced this witness.
    Timer discard_timer;
    std::map<HostId, Refill> refills;
    Timer refill_timer;  // Runs while the owner is silent.
  };

  Replica& GetReplica(HostId owner);
  // Returns null, and tells the owner, unless `session` is current.
  Replica* FindSession(HostId owner, uint64_t session);
  void SendState(HostId owner, uint64_t request_id);
  void HandleIdleTimeout(HostId owner, Replica& replica);
  // A silent owner cannot repair the replica of a witness that restarts, so the others do.
  void RefillWitnesses(HostId owner, Replica& replica);
  void SendRefill(HostId owner, Replica& replica, HostId peer);
  // Returns the facts in [begin, end) that fit in a frame to `peer`, and lowers `end` accordingly.
  std::vector<Fact> ReadPage(const Replica& replica, HostId peer, const FactId& begin,
                             FactId& end) const;
  // Erases the facts of an owner that has replaced this witness.
  void DiscardFacts(Replica& replica);

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  LogWriter& log_;
  std::map<HostId, Replica> replicas_;
};

// An upper bound on the encoded size of `fact`.
size_t BoundEncodedSize(const Fact& fact);
// The room for facts in a frame to `peer`. A frame may always carry one fact.
size_t GetFactCapacity(const Transmitter& transmitter, HostId peer);

}  // namespace coflow
