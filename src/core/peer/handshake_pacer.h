// Starts a handshake with every peer, slowly enough that a restart disturbs no traffic.
//
// Nothing waits for this: a peer with a datagram to send or to receive shakes hands at once. These
// handshakes tell idle peers of the restart, and save later coflows a round trip.
#pragma once

#include "core/services.h"

namespace coflow {

class HandshakePacer {
 public:
  class Delegate {
   public:
    [[nodiscard]] virtual bool IsEstablished(HostId peer) const = 0;
    // The least time between two rounds, since every host sends to a silent one.
    [[nodiscard]] virtual Duration GetMinHandshakeInterval() const = 0;
    virtual void SendHandshake(HostId peer) = 0;

   protected:
    ~Delegate() = default;
  };

  HandshakePacer(NodeServices& services, Delegate& delegate)
      : services_(services),
        delegate_(delegate),
        timer_(services.timers, [this] { SendBatch(); }) {}

  // Call at the node's start, and when the membership changes.
  void Start();

 private:
  void SendBatch();

  NodeServices& services_;
  Delegate& delegate_;
  Timer timer_;
  std::vector<std::pair<HostId, Time>> unanswered_;  // With the time of each Ping.
  size_t next_offset_ = 1;                           // From this host's id to the next peer's.
  size_t burst_credit_ = 0;
  int round_count_ = 0;
  bool has_sent_in_round_ = false;
};

}  // namespace coflow
