// Incarnations and reachability of peers.
//
// Boot ids are random, so they cannot be ordered. A new one counts only once it has answered a
// fresh challenge, which a delayed or replayed datagram cannot do.
#pragma once

#include <unordered_map>

#include "core/peer/peer_clock.h"
#include "core/peer/retry_limiter.h"

namespace coflow {

class Peers {
 public:
  // Runs when an incarnation is verified. `has_restarted`: this host has heard from another one.
  // Otherwise an earlier one may still have existed, and received what this host sent.
  using IncarnationCallback = std::function<void(HostId peer, bool has_restarted)>;

  Peers(NodeServices& services, Transmitter& transmitter, IncarnationCallback on_incarnation);

  // Returns false if the datagram's other frames must be ignored.
  bool AcceptDatagram(HostId peer, BootId boot_id);
  void HandlePing(HostId peer, BootId boot_id, const PingFrame& frame);
  void HandlePong(HostId peer, BootId boot_id, const PongFrame& frame);

  // Tells every peer that has not yet answered this incarnation about it.
  void StartGreeting();
  // Full datagrams to `peer` keep getting lost: finds out whether their size is the cause.
  void CheckPathMtu(HostId peer);

  // The verified incarnation of `peer`, or 0.
  [[nodiscard]] BootId GetBootId(HostId peer) const {
    const auto found = peers_.find(peer);
    return found == peers_.end() ? 0 : found->second.boot_id;
  }
  // True if a later incarnation of `peer` has replaced `boot_id`. Only the last one is remembered.
  [[nodiscard]] bool IsReplaced(HostId peer, BootId boot_id) const {
    const auto found = peers_.find(peer);
    return found != peers_.end() && found->second.previous_boot_id == boot_id;
  }
  // `peer` sent a frame of this coflow with `time_left`. If it is the lead, that shows its clock.
  void NoteTimeLeft(HostId peer, const CoflowSpec& spec, Duration time_left);
  // The coflow's deadline on this host's clock. It is never early; see journal/late-sends.md.
  [[nodiscard]] Time BoundDeadline(const CoflowSpec& spec) const;
  [[nodiscard]] bool IsUnreachable(HostId peer) const { return retry_limiter_.IsUnreachable(peer); }
  [[nodiscard]] Time GetLastHeardTime(HostId peer) { return peers_[peer].last_heard_time; }
  RetryLimiter& GetRetryLimiter() { return retry_limiter_; }
  PingFrame MakePing(HostId peer);
  // Up to `count` other hosts in an order given by `seed`; reachable ones first.
  [[nodiscard]] std::vector<HostId> ChooseHosts(uint64_t seed, size_t count) const;

 private:
  struct Peer {
    BootId boot_id = 0;
    BootId previous_boot_id = 0;
    uint64_t nonce = 0;
    Time last_heard_time;
    Time last_challenge_time = Time::min();
    PeerClock clock;
    bool is_verified = false;
  };
  struct MtuProbe {
    MtuProbe(Peers& owner, HostId peer)
        : timer(owner.services_.timers, [&owner, peer] { owner.SendMtuProbe(peer); }) {}

    int round_count = 0;
    Time round_time;
    int small_answer_count = 0;
    bool has_passed = false;
    bool is_round_padded = false;
    bool is_round_answered = false;
    Timer timer;
  };

  // Tries the next larger size after a reduction.
  struct MtuRecheck {
    MtuRecheck(Peers& owner, HostId peer)
        : timer(owner.services_.timers, [&owner, peer] { owner.SendMtuRecheck(peer); }) {}

    uint32_t mtu = 0;
    int attempt_count = 0;
    Time ping_time = kNever;
    Timer timer;
  };

  void SendPaddedPing(HostId peer, const PingFrame& ping, uint32_t mtu);
  void SetPathMtu(HostId peer, uint32_t mtu);
  void SendMtuRecheck(HostId peer);
  void Challenge(HostId peer);
  void ContinueGreeting();
  void SendMtuProbe(HostId peer);

  NodeServices& services_;
  Transmitter& transmitter_;
  IncarnationCallback on_incarnation_;
  absl::flat_hash_map<HostId, Peer> peers_;
  RetryLimiter retry_limiter_;
  std::unordered_map<HostId, MtuProbe> mtu_probes_;
  std::unordered_map<HostId, MtuRecheck> mtu_rechecks_;
  Timer greeting_timer_;
  size_t greeting_index_ = 0;
  int greeting_round_ = 0;
};

}  // namespace coflow
