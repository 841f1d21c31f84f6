// Retransmission with backoff. retry_limiter.h decides when a peer can take one.
#pragma once

#include "core/services.h"

namespace coflow {

class Peers;
class RetryLimiter;

// P3 allows 200 ms from a heal to one priority. So nothing that can bring a demotion waits longer
// than this for a retransmission, which leaves time for the exchanges after it...
inline constexpr Duration kMaxUrgentBackoff = 100ms;
// ...and an answer that is held for kMaxSharingDelay is awaited for at most this long.
inline constexpr Duration kMaxUrgentTimeout = kMaxUrgentBackoff * 3 / 2;
// The limit for any other retransmission to a peer that responds.
inline constexpr Duration kMaxBackgroundBackoff = 1s;

// The limit of a backoff before a deadline. It is longer where healthy hosts respond late.
inline Duration GetUrgentBackoffLimit(Duration retransmission_timeout) {
  return std::clamp<Duration>(4 * retransmission_timeout, 40ms, kMaxUrgentBackoff);
}

// Until `end`, a retransmission precedes others, and silence delays it only as far as P3 allows.
// Thousands of hosts can wait for one peer, so `end` must be near unless the frame has a demotion.
struct Urgency {
  Time end;
  bool has_demotion = false;  // Then a queue on the path does not delay it either.

  static const Urgency kBackground;
};
inline constexpr Urgency Urgency::kBackground{Time::min()};

// For an exchange that a coflow needs in order to meet `deadline`.
inline Urgency GetUrgency(const CoflowSpec& spec, Time deadline) {
  return IsBulk(spec) ? Urgency::kBackground : Urgency{deadline};
}

// For a frame that lowers the priority of a coflow whose senders stop by themselves at `end`.
inline Urgency GetDemotionUrgency(Time end) { return {end, /*has_demotion=*/true}; }

// Calls a callback with jittered backoff until it is stopped. The calls wait while the peer is
// silent or lags.
class Retry {
 public:
  Retry(Peers& peers, std::function<void()> callback);
  Retry(const Retry&) = delete;
  Retry& operator=(const Retry&) = delete;
  ~Retry() { Stop(); }

  // The first call comes after exactly `delay`.
  void Start(HostId peer, Duration delay, Urgency urgency);
  // The first call is already a retransmission: an answer of a healthy peer takes up to `timeout`.
  // The later calls are about `min_interval` apart at least, which doubles with each, within
  // GetUrgentBackoffLimit until the urgency ends.
  void AwaitAnswer(HostId peer, Duration timeout, Urgency urgency, Duration min_interval = {});
  void Stop();
  [[nodiscard]] Urgency GetUrgency() const { return urgency_; }
  [[nodiscard]] bool IsRunning() const { return timer_.IsSet() || wait_sequence_ != 0; }
  // Whether a call is due, and waits for the peer.
  [[nodiscard]] bool IsWaiting() const { return wait_sequence_ != 0; }
  // The calls since the start.
  [[nodiscard]] int GetAttemptCount() const { return attempt_count_; }

 private:
  friend class RetryLimiter;
  void HandleTimeout();
  void RunAttempt();

  RetryLimiter& limiter_;
  std::function<void()> callback_;
  Timer timer_;
  Urgency urgency_ = Urgency::kBackground;
  Duration min_interval_{};
  uint64_t wait_sequence_ = 0;  // Nonzero while it waits in the limiter.
  HostId peer_ = 0;
  uint8_t attempt_count_ = 0;
  bool is_retransmission_ = false;
};

}  // namespace coflow
