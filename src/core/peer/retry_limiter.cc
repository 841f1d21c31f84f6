#include "core/peer/retry_limiter.h"

#include "core/peer/peers.h"

namespace coflow {
namespace {

constexpr int kMaxRoundSize = 256;
constexpr int kPingsBeforeSilence = 2;
// The limit of an urgent backoff, unless the peer lags or is far.
constexpr Duration kUrgentBackoff = 40ms;
constexpr Duration kMinBackgroundBackoff = 40ms;
// A host that waits for many peers sends them about 10 Pings a second in all, but asks each
// at least this often.
constexpr Duration kPingIntervalPerPeer = 100ms;
constexpr Duration kMaxSharedPingInterval = 10s;
// All senders have a backlog after an outage, so each sends only a part of it in an interval.
constexpr Duration kBackgroundInterval = 40ms;
constexpr size_t kMinBackgroundBatchSize = 2;
constexpr size_t kBackgroundBacklogDivisor = 8;
constexpr int kUrgentQueueIntervalDivisor = 8;
constexpr Duration kLagHalfLife = 500ms;
constexpr size_t kRecentPeerCount = 5;

}  // namespace

Duration RetryLimiter::Lag::Get(Time now) const {
  return peak / (int64_t{1} << std::min<int64_t>((now - time) / kLagHalfLife, 32));
}

bool RetryLimiter::IsUnreachable(HostId peer) const {
  const auto found = windows_.find(peer);
  return found != windows_.end() && found->second->IsUnreachable();
}

bool RetryLimiter::IsCongested(HostId peer) const {
  const auto found = windows_.find(peer);
  if (found == windows_.end()) return false;
  const Window& window = *found->second;
  return (window.is_late || window.ping_count > 1) && services_.now < window.background_ping_time;
}

Duration RetryLimiter::GetLag(HostId peer) const {
  const Duration lag = common_lag_.Get(services_.now);
  const auto found = windows_.find(peer);
  return found == windows_.end() ? lag : std::max(lag, found->second->lag.Get(services_.now));
}

Duration RetryLimiter::GetAddedBackoff(HostId peer) const {
  const auto found = windows_.find(peer);
  if (found == windows_.end()) return 0s;
  const Window& window = *found->second;
  const Duration interval = std::max(window.interval, peers_.GetQueuePingInterval(peer));
  if (services_.now >= window.ping_time + 2 * interval) return 0s;
  return std::max<Duration>(interval - kMaxBackgroundBackoff, 0s);
}

Duration RetryLimiter::GetLagAllowance(HostId peer, bool is_urgent) const {
  return std::min(2 * GetLag(peer), is_urgent ? kMaxUrgentBackoff : kMaxBackgroundBackoff);
}

Duration RetryLimiter::ComputeBackoff(HostId peer, bool is_urgent, int attempt_count) const {
  const Duration timeout = std::max(transmitter_.GetRtt().GetRetransmissionTimeout(),
                                    is_urgent ? 0ms : kMinBackgroundBackoff);
  const Duration limit =
      is_urgent ? std::clamp(4 * transmitter_.GetRtt().GetBase(), kUrgentBackoff, kMaxUrgentBackoff)
                : kMaxBackgroundBackoff;
  return std::max(std::min(timeout * (1 << std::min(attempt_count, 10)), limit),
                  GetLagAllowance(peer, is_urgent));
}

// A local frame is never lost, so its retransmission only polls a role that is behind. Without a
// limit, the polls of many waiting coflows would take the time that this role needs.
Time RetryLimiter::ReserveLocalAttempt(Urgency urgency) {
  constexpr Duration kInterval = 100us;
  constexpr Duration kMaxDelay = 2s;  // A stopped retry does not return its reservation.
  const Time now = services_.now;
  if (now < urgency.end && urgency.end <= now + kBulkTimeout) return now;
  local_attempt_time_ =
      std::clamp(local_attempt_time_, now - kMaxRoundSize * kInterval, now + kMaxDelay) + kInterval;
  return local_attempt_time_;
}

void RetryLimiter::Add(Retry& retry) {
  std::unique_ptr<Window>& window = windows_[retry.peer_];
  if (!window) window = std::make_unique<Window>(*this, retry.peer_);
  retry.wait_sequence_ = wait_sequence_--;
  // An urgency that has ended must not precede the background for ever.
  if (retry.urgency_.end <= services_.now) retry.urgency_ = Urgency::kBackground;
  busy_window_count_ += window->waiting.empty();
  window->waiting.emplace(GetWaitKey(retry), &retry);
  window->timer.Set(services_.now);
}

void RetryLimiter::Remove(Retry& retry) {
  Window& window = *windows_.at(retry.peer_);
  window.waiting.erase(GetWaitKey(retry));
  retry.wait_sequence_ = 0;
  if (!window.waiting.empty()) return;
  --busy_window_count_;
  window.timer.Stop();
}

Duration RetryLimiter::GetMaxPingInterval() const {
  return std::max({kMaxBackgroundBackoff, peers_.GetFleetInterval(),
                   std::min(kPingIntervalPerPeer * static_cast<int64_t>(busy_window_count_),
                            kMaxSharedPingInterval)});
}

Time RetryLimiter::GetNextPingTime(HostId peer, const Window& window, Urgency urgency) const {
  if (urgency.has_demotion) return window.urgent_ping_time;
  // A slow peer gets retransmissions besides the Pings, so its limit is twice that of a silent one.
  const auto get_time = [&](Duration interval) {
    return window.ping_time + Scale(std::min(interval, 2 * GetMaxPingInterval()), window.jitter);
  };
  const Duration queue_interval = peers_.GetQueuePingInterval(peer);
  // An urgency ends soon, so it needs less of the backoff.
  if (services_.now < urgency.end)
    return std::max(window.urgent_ping_time,
                    get_time(queue_interval / kUrgentQueueIntervalDivisor));
  // One late Pong can be due to a pause that has ended, unless the next is overdue too, or
  // those of other peers were late as well.
  const bool is_queue_confirmed = window.ping_count > 1 || peers_.GetCommonQueueDelay() > 0s;
  return std::max({window.background_ping_time, get_time(queue_interval),
                   get_time(is_queue_confirmed ? peers_.GetMinRepeatInterval(peer) : 0s)});
}

void RetryLimiter::Serve(HostId peer, Window& window) {
  const Time now = services_.now;
  while (!window.waiting.empty()) {
    Retry& retry = *window.waiting.begin()->second;
    const bool is_urgent = now < retry.urgency_.end;
    if (!is_urgent && retry.urgency_.has_demotion) {  // It would hide the urgent retries.
      Remove(retry);
      Add(retry);
      continue;
    }
    const Time next_ping_time = GetNextPingTime(peer, window, retry.urgency_);
    if (window.ping_count == 0 && window.is_late && now < next_ping_time) {
      return window.timer.Set(next_ping_time);
    }
    if (!is_urgent && now >= window.background_time) {
      window.background_time = now + services_.AddJitter(kBackgroundInterval);
      window.background_credit =
          kMinBackgroundBatchSize + window.waiting.size() / kBackgroundBacklogDivisor;
    }
    if (!is_urgent && window.background_credit == 0) {
      return window.timer.Set(window.background_time);
    }
    if (window.ping_count == 0 || now >= next_ping_time) {
      SendPing(peer, window);
    } else if (window.credit == 0) {
      return window.timer.Set(next_ping_time);
    } else {
      --window.credit;
      window.background_credit -= !is_urgent;
      Remove(retry);
      retry.RunAttempt();
    }
  }
}

void RetryLimiter::SendPing(HostId peer, Window& window) {
  if (window.ping_count == 0) {
    window.round_time = services_.now;
    if (window.backoff_start_time == kNever ||
        services_.now > window.ping_time + 2 * GetMaxPingInterval())
      window.backoff_start_time = services_.now;
  } else {
    window.round_size = kMinRoundSize;
    window.credit = std::min(window.credit, kMinRoundSize - 1) / 2;
    window.is_silent = window.ping_count >= kPingsBeforeSilence &&
                       peers_.GetLastDatagramTime(peer) < window.ping_time;
  }
  window.ping_time = services_.now;
  window.ping_count = std::min(window.ping_count + 1, 100);
  window.urgent_ping_time =
      services_.now + DrawBackoff(peer, /*is_urgent=*/true, window.ping_count);
  window.jitter = std::chrono::duration<float>(services_.AddJitter(1s)).count();
  // The interval is a multiple of the time since the last timely Pong. It grows the faster, the
  // more hosts may be asking.
  const double growth =
      std::clamp(std::chrono::duration<double>(peers_.GetFleetInterval()) / 750ms, 0.125, 2.0);
  window.interval = std::max(
      std::min(Scale(services_.now - window.backoff_start_time, growth), GetMaxPingInterval()),
      ComputeBackoff(peer, /*is_urgent=*/false, 1));
  window.background_ping_time = services_.now + Scale(window.interval, window.jitter);
  transmitter_.PostProbe(peer, peers_.MakePing(peer));
}

void RetryLimiter::HandlePong(HostId peer, Time ping_time) {
  const auto found = windows_.find(peer);
  if (found == windows_.end() || ping_time < found->second->round_time) return;
  Window& window = *found->second;
  const Duration rtt = services_.now - ping_time;
  RecordLag(peer, window, rtt);
  window.is_late = rtt > transmitter_.GetRtt().GetRetransmissionTimeout();
  const bool was_silent = std::exchange(window.is_silent, false);
  if (peers_.GetQueueDelay(peer) == 0s) {
    window.backoff_start_time = kNever;
    if (was_silent) AdvanceAllPings();
  }
  if (std::exchange(window.ping_count, 0) > 0) {
    if (window.credit == 0) window.round_size = std::min(2 * window.round_size, kMaxRoundSize);
    if (window.is_late) window.round_size = kMinRoundSize;
    window.credit = window.round_size;
  }
  if (window.is_late) {
    window.urgent_ping_time = window.ping_time + DrawBackoff(peer, /*is_urgent=*/true, 2);
    window.background_ping_time = services_.now + DrawBackoff(peer, /*is_urgent=*/false, 2);
  }
  if (!window.waiting.empty()) window.timer.Set(services_.now);
}

void RetryLimiter::HandleReturn(HostId peer) {
  const auto found = windows_.find(peer);
  if (found == windows_.end() || found->second->ping_count == 0) return;
  Window& window = *found->second;
  window.background_ping_time = std::min(
      window.background_ping_time, window.ping_time + ComputeBackoff(peer, /*is_urgent=*/false, 1));
  if (!window.waiting.empty()) window.timer.Set(services_.now);
}

// A silent peer has answered, so the outage may have been this host's own, or that of many peers.
void RetryLimiter::AdvanceAllPings() {
  constexpr Duration kPingSpacing = 200us;
  if (services_.now < next_advance_time_) return;
  next_advance_time_ = services_.now + std::max(kMaxBackgroundBackoff, peers_.GetFleetInterval());
  // The order of a hash table would differ from run to run.
  std::vector<HostId> silent_peers;
  for (const auto& [peer, window] : windows_) {
    if (window->IsUnreachable()) silent_peers.push_back(peer);
  }
  std::ranges::sort(silent_peers);
  Time time = services_.now;
  for (const HostId peer : silent_peers) {
    Window& window = *windows_.at(peer);
    time += kPingSpacing;
    window.background_ping_time = std::min(window.background_ping_time, time);
    window.timer.SetIfEarlier(time);
  }
}

void RetryLimiter::RecordLag(HostId peer, Window& window, Duration sample) {
  sample = std::min(sample, kMaxBackgroundBackoff);
  if (sample >= window.lag.Get(services_.now)) window.lag = {sample, services_.now};
  std::erase_if(recent_lags_, [&](const auto& entry) { return entry.first == peer; });
  recent_lags_.emplace(recent_lags_.begin(), peer, &window.lag);
  if (recent_lags_.size() > kRecentPeerCount) recent_lags_.pop_back();
  std::array<Duration, kRecentPeerCount> lags{};
  std::ranges::transform(recent_lags_, lags.begin(),
                         [&](const auto& entry) { return entry.second->Get(services_.now); });
  std::ranges::sort(lags);
  common_lag_ = {lags[kRecentPeerCount / 2], services_.now};
}

}  // namespace coflow
