// Chooses the source port of the datagrams to each peer.
//
// Switches choose among equal-cost paths by a hash of the ports, so a path that has failed is left
// by another source port. A host still receives on one port only, and sends from that one unless a
// test has shown that another delivers more. So a firewall or a NAT that passes only that port
// changes nothing.
//
// A test has rounds. In each, both hosts send one probe from their current port and one from the
// next candidate. Every probe reports what its sender has received from each port of the other
// host, so each host decides for its own direction. See journal/source-ports.md.
#pragma once

#include <unordered_map>

#include "core/peer/transmitter.h"

namespace coflow {

class Peers;

class SourcePortSelector {
 public:
  SourcePortSelector(NodeServices& services, Transmitter& transmitter, Peers& peers)
      : services_(services), transmitter_(transmitter), peers_(peers) {}

  // Call with each Ping to a peer that has answered none since `ping_time`. A search starts only
  // if the peer is silent for much longer than it has lagged, and its rounds are ever further
  // apart.
  void NoteUnansweredPing(HostId peer, Time ping_time);
  void NotePong(HostId peer);
  // The path from `peer` loses some of its datagrams.
  void NoteLosses(HostId peer);
  void HandleProbe(HostId peer, const PortProbeFrame& frame);
  // A new incarnation of `peer` cannot tell this host's other ports from its address.
  void Reset(HostId peer);

  // When a probe of `peer` last arrived, or Time::min(). The probes from its failed ports leave
  // gaps in its sequence numbers.
  [[nodiscard]] Time GetLastProbeTime(HostId peer) const;
  // Whether `peer` takes part in a test, and so may have changed its port.
  [[nodiscard]] bool IsTesting(HostId peer) const;

 private:
  enum class Symptom : uint8_t {
    kNone,
    kSilence,    // Nothing returns, so the peer may be slow or dead.
    kLostPings,  // Probes return, and Pings do not.
    kLosses,     // Some datagrams from the peer are lost.
  };
  struct Test {
    Test(SourcePortSelector& owner, HostId peer)
        : timer(owner.services_.timers, [&owner, peer] { owner.RunRound(peer); }) {}

    Symptom symptom = Symptom::kNone;  // For which this host leads a test.
    uint64_t nonce = 0;
    uint8_t round = 0;
    uint8_t last_candidate = 0;
    uint8_t best_candidate = 0;
    bool is_best_next = true;
    int unanswered_count = 0;  // Of rounds.
    Time next_search_time = Time::min();
    Timer timer;

    uint64_t peer_nonce = 0;
    uint8_t peer_round = 0;  // The last one that this host has responded to.
    PortProbeFrame::Counts received_counts{};
    Time last_probe_time = Time::min();
  };

  Test& GetTest(HostId peer) { return tests_.try_emplace(peer, *this, peer).first->second; }
  [[nodiscard]] Duration GetRoundInterval() const;
  [[nodiscard]] Duration GetSearchDelay(HostId peer) const;
  [[nodiscard]] Duration GetMinSearchInterval() const;
  void RefillTokens();
  bool TryStartRound(HostId peer, bool is_repeated_search);
  void StartTest(Test& test, Symptom symptom);
  void RunSearchRound(HostId peer, Test& test);
  void RunRound(HostId peer);
  static uint8_t TakeCandidate(Test& test, uint8_t current_index);
  // `round` is 0 for a response.
  void SendProbes(HostId peer, Test& test, uint8_t round);
  void ChoosePort(HostId peer, Test& test, const PortProbeFrame::Counts& delivered_counts);

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  std::unordered_map<HostId, Test> tests_;
  Time loss_test_time_ = Time::min();  // Of the last one, with any peer.
  Duration loss_test_interval_{};
  double spent_token_count_ = 0;  // One for each round, with any peer.
  Time refill_time_ = services_.now;
  uint64_t refill_datagram_count_ = 0;
};

}  // namespace coflow
