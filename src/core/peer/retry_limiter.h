// Congestion control for retransmissions, so that they cannot keep an overloaded peer overloaded.
//
// Retransmissions to a peer go in rounds. A round starts with a Ping and has a bounded size, and
// only its Pong starts the next. A timely Pong doubles the size; a late or missing one resets it
// and spaces the Pings. So a peer in trouble gets a few datagrams from each host, however many
// flows are overdue. The Pings back off until their sum at that peer is bounded, however many hosts
// wait for it. journal/overload.md and journal/probe-intervals.md have the measurements.
#pragma once

#include <absl/container/btree_map.h>

#include "core/peer/retry.h"
#include "core/peer/transmitter.h"

namespace coflow {

class RetryLimiter {
 public:
  RetryLimiter(NodeServices& services, Transmitter& transmitter, Peers& peers)
      : services_(services), transmitter_(transmitter), peers_(peers) {}

  // `peer` answered the Ping that this host sent at `ping_time`.
  void HandlePong(HostId peer, Time ping_time);
  // A datagram of `peer` has arrived after a silence, so an outage may have ended.
  void HandleReturn(HostId peer);

  // Retransmissions wait for `peer`, and nothing has come from it for several Pings.
  [[nodiscard]] bool IsUnreachable(HostId peer) const;
  // The last Pong of `peer` was late, or the next is overdue.
  [[nodiscard]] bool IsCongested(HostId peer) const;
  // The largest recent delay of a Pong from `peer`, or the usual one of other peers.
  [[nodiscard]] Duration GetLag(HostId peer) const;
  // By how much the interval between the background Pings to `peer` exceeds a second.
  [[nodiscard]] Duration GetAddedBackoff(HostId peer) const;

 private:
  friend class Retry;
  static constexpr int kMinRoundSize = 4;

  // The largest recent delay of an answer.
  struct Lag {
    [[nodiscard]] Duration Get(Time now) const;

    Duration peak{};
    Time time;
  };
  using WaitKey = std::tuple<bool, Time, uint64_t>;
  struct Window {
    Window(RetryLimiter& owner, HostId peer)
        : timer(owner.services_.timers, [this, &owner, peer] { owner.Serve(peer, *this); }) {}

    [[nodiscard]] bool IsUnreachable() const { return is_silent && !waiting.empty(); }

    // Demotions first, then by the end of the urgency, latest first, then in order of arrival.
    absl::btree_map<WaitKey, Retry*, std::greater<>> waiting;
    int round_size = kMinRoundSize;
    int credit = kMinRoundSize;
    int ping_count = 0;  // Of this round; 0 between rounds.
    Time round_time;
    Time backoff_start_time = kNever;  // Of the first round since a timely Pong.
    Time ping_time;
    // When the next Ping is due, for an urgent retry and for another.
    Time urgent_ping_time;
    Time background_ping_time;
    Duration interval{};  // After the last Ping, for a retry that is not urgent.
    float jitter = 1;     // Scales the intervals that exceed an urgent backoff.
    size_t background_credit = 0;
    Time background_time;  // Of the next refill.
    bool is_late = false;
    bool is_silent = false;
    Lag lag;
    Timer timer;
  };

  // Returns the time for a retransmission to this host itself.
  Time ReserveLocalAttempt(Urgency urgency);
  static WaitKey GetWaitKey(const Retry& retry) {
    return {retry.urgency_.has_demotion, retry.urgency_.end, retry.wait_sequence_};
  }
  void Add(Retry& retry);
  void Remove(Retry& retry);
  void Serve(HostId peer, Window& window);
  [[nodiscard]] Duration GetMaxPingInterval() const;
  [[nodiscard]] Time GetNextPingTime(HostId peer, const Window& window, Urgency urgency) const;
  void SendPing(HostId peer, Window& window);
  void AdvanceAllPings();
  void RecordLag(HostId peer, Window& window, Duration sample);
  // How much longer than usual to wait for an answer.
  [[nodiscard]] Duration GetLagAllowance(HostId peer, bool is_urgent) const;
  [[nodiscard]] Duration ComputeBackoff(HostId peer, bool is_urgent, int attempt_count) const;
  Duration DrawBackoff(HostId peer, bool is_urgent, int attempt_count) {
    return services_.AddJitter(ComputeBackoff(peer, is_urgent, attempt_count));
  }

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  absl::flat_hash_map<HostId, std::unique_ptr<Window>> windows_;
  size_t busy_window_count_ = 0;           // Of those in which a retry waits.
  uint64_t wait_sequence_ = ~uint64_t{0};  // Counts down.
  // The peers that answered last, newest first. Their median lag is that of the fabric or of this
  // host, and holds for all peers; one slow peer does not change it.
  std::vector<std::pair<HostId, const Lag*>> recent_lags_;
  Time local_attempt_time_ = Time::min();
  Time next_advance_time_ = Time::min();  // For AdvanceAllPings.
  Lag common_lag_;
};

}  // namespace coflow
