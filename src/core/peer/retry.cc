#include "core/peer/retry.h"

#include "core/peer/peers.h"

namespace coflow {

Retry::Retry(Peers& peers, std::function<void()> callback)
    : limiter_(peers.GetRetryLimiter()),
      callback_(std::move(callback)),
      timer_(limiter_.services_.timers, [this] { HandleTimeout(); }) {}

void Retry::Start(HostId peer, Duration delay, Urgency urgency) {
  if (wait_sequence_ != 0) limiter_.Remove(*this);
  peer_ = peer;
  urgency_ = urgency;
  min_interval_ = {};
  attempt_count_ = 0;
  is_retransmission_ = false;
  timer_.Set(limiter_.services_.now + delay);
}

void Retry::AwaitAnswer(HostId peer, Duration timeout, Urgency urgency, Duration min_interval) {
  const bool is_urgent = limiter_.services_.now < urgency.end;
  Duration delay = timeout + limiter_.GetLagAllowance(peer, is_urgent);
  if (is_urgent) delay = std::max(timeout, std::min(delay, kMaxUrgentTimeout));
  Start(peer, delay, urgency);
  min_interval_ = min_interval;
  is_retransmission_ = true;
}

void Retry::Stop() {
  if (wait_sequence_ != 0) limiter_.Remove(*this);
  timer_.Stop();
}

void Retry::HandleTimeout() {
  const NodeServices& services = limiter_.services_;
  // The last attempt may still wait in this host's own queue; another would only lengthen that.
  const Duration backlog = limiter_.transmitter_.GetLinkBacklog();
  if (backlog > limiter_.transmitter_.GetRtt().GetRetransmissionTimeout()) {
    timer_.Set(services.now + backlog);
  } else if (is_retransmission_ && peer_ != services.options.host) {
    limiter_.Add(*this);
  } else if (const Time time =
                 is_retransmission_ ? limiter_.ReserveLocalAttempt(urgency_) : services.now;
             time > services.now) {
    is_retransmission_ = false;
    timer_.Set(time);
  } else {
    RunAttempt();
  }
}

void Retry::RunAttempt() {
  NodeServices& services = limiter_.services_;
  attempt_count_ = std::min(attempt_count_ + 1, 100);
  is_retransmission_ = true;
  Duration backoff = limiter_.DrawBackoff(peer_, services.now < urgency_.end, attempt_count_);
  if (min_interval_ > 0s) {
    min_interval_ = std::min(2 * min_interval_, kMaxBackgroundBackoff);
    const Duration limit =
        services.now < urgency_.end
            ? GetUrgentBackoffLimit(limiter_.transmitter_.GetRtt().GetRetransmissionTimeout())
            : min_interval_;
    backoff = std::max(backoff, services.AddJitter(std::min(min_interval_, limit)));
  }
  timer_.Set(services.now + backoff);
  const auto callback = callback_;  // It may destroy this object.
  callback();
}

}  // namespace coflow
