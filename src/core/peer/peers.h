// The incarnations and the reachability of peers. An incarnation is one run of a node, and is named
// by its boot id.
//
// Boot ids are random, so they cannot be ordered. An incarnation counts only once it is verified:
// it has answered a Ping with a fresh nonce, which a delayed or replayed datagram cannot do. That
// Pong also starts the replay window, so a datagram that an earlier incarnation of this host
// accepted is never accepted again. A handshake verifies both directions in three datagrams: a
// Ping, a Pong with a Ping, and a Pong. After a restart, a fourth confirms that the peer knows.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "base/host_id_hash.h"
#include "core/peer/handshake_pacer.h"
#include "core/peer/loss_meter.h"
#include "core/peer/path_mtu_prober.h"
#include "core/peer/peer_clock.h"
#include "core/peer/queue_meter.h"
#include "core/peer/replay_window.h"
#include "core/peer/retry_limiter.h"
#include "core/peer/source_port_selector.h"

namespace coflow {

class Peers final : private HandshakePacer::Delegate {
 public:
  // Runs when an incarnation is verified. `has_restarted`: this host had verified another one.
  // Otherwise an earlier one may still have existed, and received what this host sent.
  using IncarnationCallback = std::function<void(HostId peer, bool has_restarted)>;

  struct HeldDatagram {
    DatagramOrigin origin;
    Time expiry;
    std::vector<std::byte> plaintext;
  };

  Peers(NodeServices& services, Transmitter& transmitter, IncarnationCallback on_incarnation);

  // Returns true if the caller must dispatch the datagram's frames. A replay is dropped, and a
  // datagram of an unverified incarnation is held during a handshake.
  bool AcceptDatagram(const DatagramOrigin& origin, Bytes plaintext);
  // The next held datagram that has since been accepted. Call it after AcceptDatagram.
  std::optional<HeldDatagram> TakeAcceptedDatagram();
  void HandlePing(const DatagramOrigin& origin, const PingFrame& frame);
  void HandlePong(const DatagramOrigin& origin, const PongFrame& frame);
  void HandlePortProbe(HostId peer, const PortProbeFrame& frame) {
    port_selector_.HandleProbe(peer, frame);
  }
  // Returns false if the frame is a repetition.
  bool HandleShutdown(HostId peer);

  // Sends a ShutdownFrame to every verified peer.
  void AnnounceShutdown();
  // Tells every peer that does not know this incarnation about it.
  void StartHandshakes() { handshake_pacer_.Start(); }
  // Call after the cluster file has changed. It forgets the joiners whose ids the file now has.
  void HandleMembership();
  // Erases the state of a joiner that has left, unless it has just been heard.
  void ForgetPeer(HostId peer);
  // Full datagrams to `peer` keep getting lost: finds out whether their size is the cause, or
  // segmentation offload.
  void CheckPathMtu(HostId peer);
  // Sends a Ping, unless one was sent within `interval`. GetLastHeardTime then shows the response.
  void ProbePeer(HostId peer, Duration interval);
  // Sends a Ping soon. IsConfirmed is false from now until `peer` is heard.
  void RequestConfirmation(HostId peer);
  [[nodiscard]] bool IsConfirmed(HostId peer) const;
  // The same, for a role that needs no disk.
  [[nodiscard]] bool IsConfirmedRunning(HostId peer) const {
    const auto found = peers_.find(peer);
    return IsConfirmed(peer) || found->second.last_datagram_time > found->second.confirmation_time;
  }

  // While it is set, every peer that sends a datagram is told so.
  void SetDiskFailed(bool has_failed) { has_failed_disk_ = has_failed; }
  [[nodiscard]] bool HasFailedDisk() const { return has_failed_disk_; }

  // The verified incarnation of `peer`, or 0.
  [[nodiscard]] BootId GetBootId(HostId peer) const;
  // Whether that incarnation has announced `capability`. False until it is verified.
  [[nodiscard]] bool HasCapability(HostId peer, Capability capability) const;
  void AddCapability(Capability capability) { capabilities_ |= GetCapabilityBit(capability); }
  // See PongFrame::continuity_id.
  void SetContinuityId(uint64_t continuity_id) { continuity_id_ = continuity_id; }
  [[nodiscard]] uint64_t GetContinuityId(HostId peer) const {
    const auto found = peers_.find(peer);
    if (found != peers_.end() && found->second.continuity_id) return *found->second.continuity_id;
    const auto& get_verified_directory_id = services_.options.get_verified_directory_id;
    return get_verified_directory_id ? get_verified_directory_id(peer) : 0;
  }
  // Whether `peer` knows this host by another address than its cluster file has, as behind a NAT.
  [[nodiscard]] bool HasAdoptedOwnAddress(HostId peer) const {
    const auto found = peers_.find(peer);
    return found != peers_.end() && found->second.has_other_address;
  }
  // True if a later incarnation of `peer` has replaced `boot_id`. Only the last one is remembered.
  [[nodiscard]] bool IsReplaced(HostId peer, BootId boot_id) const {
    const auto found = peers_.find(peer);
    return found != peers_.end() && found->second.previous_boot_id == boot_id;
  }
  // Whether the current incarnation of `peer` had been replaced, by one that may still run.
  [[nodiscard]] bool HasReturned(HostId peer) const {
    const auto found = peers_.find(peer);
    return found != peers_.end() && found->second.has_returned;
  }
  // True from the ShutdownFrame of `peer` until its next incarnation is verified.
  [[nodiscard]] bool HasShutDown(HostId peer) const {
    const auto found = peers_.find(peer);
    return found != peers_.end() && found->second.has_shut_down;
  }
  // Whether `peer` has restarted so recently that other hosts may lack a handshake with it.
  [[nodiscard]] bool HasRecentlyRestarted(HostId peer) const;
  // The clock of incarnation `boot_id` has reached `peer_time`. Ignored unless that is current.
  void NoteClock(HostId peer, BootId boot_id, Time peer_time);
  // The same, if that clock showed `peer_time` no earlier than the local `start_time`.
  void NoteRoundTrip(HostId peer, BootId boot_id, Time start_time, Time peer_time);
  // Call for each new reply to the gather `spec`. Returns true if this host has certainly had no
  // earlier reply to it, which it may since have forgotten.
  bool NoteReply(const CoflowSpec& spec);
  // For a `peer_time` that has passed: a local time that is not after it, if one is known.
  std::optional<Time> ConvertToEarliestTime(HostId peer, BootId boot_id, Time peer_time);
  // A local time at which the clock of `boot_id` has certainly reached `peer_time`; kNever if it is
  // unknown.
  [[nodiscard]] Time ConvertToLocalTime(HostId peer, BootId boot_id, Time peer_time) const;
  // The deadline on this host's clock if the lead's runs at the same rate, and has been read.
  [[nodiscard]] std::optional<Time> EstimateDeadline(const CoflowSpec& spec) const;
  // `peer` sent a frame of this coflow with `time_left`. If it is the lead, that shows its clock.
  void NoteTimeLeft(HostId peer, const CoflowSpec& spec, Duration time_left);
  // The coflow's deadline on this host's clock. It is never early; see journal/late-sends.md.
  [[nodiscard]] Time BoundDeadline(const CoflowSpec& spec) const;
  [[nodiscard]] bool IsUnreachable(HostId peer) const { return retry_limiter_.IsUnreachable(peer); }
  // Also counts the peers that have left recent Pings unanswered, although nothing waits for them.
  [[nodiscard]] size_t CountUnreachablePeers() const;
  // A peer whose disk has failed is not heard, so that it is replaced like a lost host.
  [[nodiscard]] Time GetLastHeardTime(HostId peer) { return GetPeer(peer).last_heard_time; }
  // The same whatever the state of its disk, for work that needs none.
  [[nodiscard]] Time GetLastDatagramTime(HostId peer) { return GetPeer(peer).last_datagram_time; }
  // Unlike other datagrams, a Pong shows that the path works in both directions.
  [[nodiscard]] Time GetLastPongTime(HostId peer) { return GetPeer(peer).last_pong_time; }
  // From the Ping of that Pong to the Pong's arrival in the socket.
  [[nodiscard]] Duration GetLastPongDelay(HostId peer) { return GetPeer(peer).last_pong_delay; }
  [[nodiscard]] Time GetLastPingTime(HostId peer) { return GetPeer(peer).last_ping_time; }
  // The recent delay in a queue on the paths to all peers; 0 if there is none.
  [[nodiscard]] Duration GetCommonQueueDelay() const;
  // The same, or on the path to `peer`.
  [[nodiscard]] Duration GetQueueDelay(HostId peer) {
    return std::max(GetPeer(peer).queue.GetDelay(services_.now), GetCommonQueueDelay());
  }
  // The least time between two repetitions of an unanswered request, other than a demotion.
  [[nodiscard]] Duration GetMinRepeatInterval(HostId peer) {
    return std::min<Duration>(QueueMeter::kDelaysPerInterval * GetQueueDelay(peer), 4s);
  }
  // See QueueMeter.
  [[nodiscard]] Duration GetQueuePingInterval(HostId peer) {
    return GetPeer(peer).queue.GetPingInterval(services_.now);
  }
  // If every host sends one datagram to a silent peer in this interval, that peer gets 125 a
  // second.
  [[nodiscard]] Duration GetFleetInterval() const {
    constexpr Duration kIntervalPerHost = 8ms;
    return kIntervalPerHost * static_cast<int64_t>(std::max(
                                  listed_host_count_, services_.published_hosts.ListIds().size()));
  }
  // Whether `peer` has sent a datagram after `time`, or after a recent Ping of ProbePeer.
  [[nodiscard]] bool IsResponsive(HostId peer, Time time);
  [[nodiscard]] uint64_t GetReceivedDatagramCount() const { return datagram_count_; }
  // The datagrams of all peers that later ones have passed, and that have not arrived since. They
  // are lost or wait in a lower queue, however slow their senders are.
  [[nodiscard]] int64_t GetMissingCount() const { return missing_count_; }
  // The same without the gaps that followed a silence of their peer. Those are from an outage of
  // that peer, or from some earlier time.
  [[nodiscard]] int64_t GetFreshMissingCount() const { return fresh_missing_count_; }
  void ListHotState(CacheLineList& list) const {
    list.AddRange(this, 1);
    list.AddMembers(peers_, held_datagrams_);
    list.AddObjects(retry_limiter_, has_failed_disk_);
  }
  void PrefetchPeer(HostId peer) const {
    peers_.prefetch(peer);
    const std::vector<double>& rates = services_.options.membership->link_mbps;
    if (peer < rates.size()) PrefetchObject(rates[peer]);
  }
  RetryLimiter& GetRetryLimiter() { return retry_limiter_; }
  PingFrame MakePing(HostId peer);
  // A random other host, of this host's zone if possible, since the delay to another would look
  // like a queue. A joiner prefers the few that it has met: a probe of any other waits for a
  // handshake.
  [[nodiscard]] std::optional<HostId> ChooseProbedPeer() const;
  // Up to `count` other hosts for which `is_eligible` holds; reachable ones first. They are in the
  // hash order, from the id `seed` modulo the number of ids.
  [[nodiscard]] std::vector<HostId> ChooseHosts(
      uint64_t seed, size_t count,
      absl::FunctionRef<bool(HostId)> is_eligible = [](HostId /*host*/) { return true; }) const;

 private:
  enum class HandshakeState : uint8_t {
    kUnverified,
    kVerified,     // The peer may still take an earlier incarnation of this host for current.
    kEstablished,  // It does not.
  };
  // The fields that every datagram needs come first.
  struct Peer {
    BootId boot_id = 0;
    ReplayWindow window;
    Time last_heard_time;
    Time last_datagram_time;
    bool has_failed_disk = false;
    bool has_shut_down = false;
    bool had_gap = false;  // Before the last datagram.
    uint64_t capabilities = 0;
    PeerClock clock;
    std::optional<uint64_t> continuity_id;  // From the last Pong.
    BootId previous_boot_id = 0;
    BootId first_answered_boot_id = 0;  // The first incarnation that got a Pong from this node.
    uint64_t nonce = 0;
    Time last_probe_time = Time::min();
    Time silence_start_time;  // Of the first Ping since a datagram arrived.
    Time last_ping_time;
    Time unanswered_ping_time;                // Of the first Ping since a Pong arrived.
    Time other_port_ping_time = Time::min();  // Of the last Ping from another source port.
    Time last_pong_time;                      // Of a response to this host's Ping.
    Duration last_pong_delay{};
    QueueMeter queue;
    Time handshake_end_time = Time::min();   // See HasRecentlyRestarted.
    std::optional<Time> address_probe_time;  // Of the first unanswered Ping to both addresses.
    Time last_disk_notice_time = Time::min();
    Time confirmation_time = Time::min();  // Of the last RequestConfirmation.
    uint8_t unanswered_ping_count = 0;
    HandshakeState state = HandshakeState::kUnverified;
    bool has_answered_other_incarnation = false;
    bool has_returned = false;       // See HasReturned.
    bool has_other_address = false;  // See PongFrame.
  };

  [[nodiscard]] bool IsEstablished(HostId peer) const override;
  [[nodiscard]] Duration GetMinHandshakeInterval() const override { return GetFleetInterval(); }
  void SendHandshake(HostId peer) override { transmitter_.SendAlone(peer, MakeChallenge(peer)); }

  Peer& GetPeer(HostId peer);
  [[nodiscard]] bool IsForgotten(HostId peer) const {
    return peer < is_forgotten_.size() && is_forgotten_[peer];
  }
  // As MakePing, but CountUnreachablePeers ignores it. If an adopted address has stopped
  // responding, it sends a copy to the configured one.
  PingFrame MakeChallenge(HostId peer);
  // A datagram has skipped `skipped_count` sequence numbers, or is late if that is negative.
  void HandleSequenceGap(HostId peer, int64_t skipped_count);
  // Sends a frame of the handshake to the source of the datagram being handled.
  template <typename Message>
  void RespondToUnverified(HostId peer, const Message& frame);
  void HandleUnverifiedDatagram(const DatagramOrigin& origin, Bytes plaintext);
  void HoldDatagram(const DatagramOrigin& origin, Bytes plaintext);
  void AcceptHeldDatagrams(HostId peer);
  // Whether `peer` is a joiner, but its id belongs to a host of the cluster file.
  [[nodiscard]] bool HasReservedId(HostId peer, uint64_t capabilities) const;
  void RefuseJoiner(const DatagramOrigin& origin, const PongFrame& frame);
  void AdoptIncarnation(const DatagramOrigin& origin, const PongFrame& frame);
  void RecordQueueDelay(Duration delay);
  void SendConfirmationProbes();
  void ReportDuplicateHost(HostId host);
  [[nodiscard]] bool IsDuplicated(HostId host) const;

  NodeServices& services_;
  Transmitter& transmitter_;
  IncarnationCallback on_incarnation_;
  absl::flat_hash_map<HostId, Peer, HostIdHash> peers_;
  uint64_t datagram_count_ = 0;
  LossMeter loss_meter_;
  std::deque<HeldDatagram> held_datagrams_;
  std::deque<HeldDatagram> accepted_datagrams_;
  absl::flat_hash_map<HostId, Time> duplicate_report_times_;
  RetryLimiter retry_limiter_;
  PathMtuProber path_mtu_prober_;
  SourcePortSelector port_selector_;
  HandshakePacer handshake_pacer_;
  size_t listed_host_count_ = 0;
  int64_t queued_pong_count_ = 0;  // Since the last timely Pong.
  Time queued_pong_time_;
  Duration common_queue_delay_{};  // The least of those Pongs' delays.
  int64_t missing_count_ = 0;
  int64_t fresh_missing_count_ = 0;
  bool has_failed_disk_ = false;
  uint64_t capabilities_ = kOwnCapabilities;
  uint64_t continuity_id_ = 0;
  Time last_handshake_end_time_ = Time::min();  // Of all peers.
  std::vector<HostId> met_peers_;               // Only on a joiner.
  // By id. A handshake with such a peer is no first contact, which would accept replays.
  std::vector<bool> is_forgotten_;
  std::deque<HostId> unprobed_peers_;  // Of RequestConfirmation.
  Timer confirmation_timer_{services_.timers, [this] { SendConfirmationProbes(); }};
};

}  // namespace coflow
