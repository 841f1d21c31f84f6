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

// Until `end`, a retransmission precedes others and backs off only as far as P3 allows.
struct Urgency {
  Time end;

  static const Urgency kUrgent;
  static const Urgency kBackground;
};
inline constexpr Urgency Urgency::kUrgent{Time::max()};
inline constexpr Urgency Urgency::kBackground{Time::min()};

// After the deadline an exchange only establishes the outcome.
inline Urgency GetUrgency(const CoflowSpec& spec, Time deadline) {
  return spec.finish_late ? Urgency::kUrgent : Urgency{deadline};
}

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
  void AwaitAnswer(HostId peer, Duration timeout, Urgency urgency);
  void Stop();
  // For use in the callback; applies from the next call on.
  void SetUrgency(Urgency urgency) { urgency_ = urgency; }
  [[nodiscard]] Urgency GetUrgency() const { return urgency_; }
  [[nodiscard]] bool IsRunning() const { return timer_.IsSet() || wait_sequence_ != 0; }
  // The calls since the start.
  [[nodiscard]] int GetAttemptCount() const { return attempt_count_; }

 private:
  friend class RetryLimiter;
  void HandleTimeout();
  void RunAttempt();

  RetryLimiter& limiter_;
  std::function<void()> callback_;
  Timer timer_;
  Urgency urgency_ = Urgency::kUrgent;
  uint64_t wait_sequence_ = 0;  // Nonzero while it waits in the limiter.
  HostId peer_ = 0;
  uint8_t attempt_count_ = 0;
  bool is_retransmission_ = false;
};

}  // namespace coflow
