#include "core/gather/host_prober.h"

namespace coflow {
namespace {

// The interval between two Pings is the length of the silence so far, within these bounds.
constexpr Duration kMinPingInterval = 20ms;
constexpr Duration kMaxPingInterval = 200ms;

}  // namespace

bool HostProber::IsAwaited(HostId host) {
  if (probes_.empty()) return false;
  const auto found = probes_.find(host);
  if (found == probes_.end()) return false;
  if (peers_.GetLastPongTime(host) <= found->second.start_time) return true;
  // A zone whose hosts all seem late gets no calls, so only its Pongs can show its distance.
  if (zone_distances_.IsUsed() && zone_distances_.IsInOtherZone(host))
    zone_distances_.AddSample(host, peers_.GetLastPongDelay(host));
  if (peers_.GetLastPongDelay(host) <=
      delays_.GetOutlierDelay() + zone_distances_.GetRoundTrip(host)) {
    late_hosts_.erase(host);
  } else if (found->second.are_others_timely) {
    late_hosts_.insert(host);
  }
  probes_.erase(found);
  return false;
}

std::optional<Outlier> HostProber::FindLateness(HostId host) const {
  if (late_hosts_.empty() || !late_hosts_.contains(host)) return std::nullopt;
  // Its age stops before the host would get its turns back.
  constexpr Duration kLifetime = kGatherTuning.health.max_outlier_lifetime;
  return Outlier{std::min(services_.now - peers_.GetLastPongTime(host), kLifetime / 2), kLifetime,
                 std::max<Duration>(peers_.GetLastPongDelay(host), 1us)};
}

bool HostProber::IsSilent(HostId host) {
  // A host that exited before this one started has sent it no ShutdownFrame.
  return host != services_.options.host &&
         (IsAwaited(host) || peers_.HasShutDown(host) || peers_.GetBootId(host) == 0);
}

void HostProber::ProbeHost(HostId host, bool are_others_timely) {
  if (host == services_.options.host) return;
  const Time now = services_.now;
  const bool is_awaited = IsAwaited(host);
  Probe& probe = probes_.try_emplace(host, Probe{now, now}).first->second;
  probe.are_others_timely |= are_others_timely;
  const Duration interval =
      std::clamp(probe.ping_time - probe.start_time, kMinPingInterval, kMaxPingInterval);
  if (is_awaited && now < probe.ping_time + interval) return;
  probe.ping_time = now;
  peers_.ProbePeer(host, Duration::zero());
  pings_.emplace_back(now, host);
  timer_.SetIfEarlier(now + delays_.GetSilenceTimeout());
}

void HostProber::AccuseSilentHosts() {
  for (; !pings_.empty(); pings_.pop_front()) {
    const auto [ping_time, host] = pings_.front();
    const Duration timeout = delays_.GetSilenceTimeout() + zone_distances_.GetRoundTrip(host);
    if (ping_time + timeout > services_.GetReadTime()) {
      return timer_.Set(
          std::max(ping_time + timeout, services_.now + kGatherTuning.recovery.min_check_interval));
    }
    if (!IsAwaited(host)) continue;
    const Probe& probe = probes_.at(host);
    if (!probe.are_others_timely || probe.start_time > ping_time) continue;
    // The Pong of a host that is known to be late may still come.
    const Duration delay = outliers_.FindRecentDelay({host}).value_or(kNoAnswer);
    const bool may_answer = services_.now < probe.start_time + timeout + 2 * delay;
    outliers_.Accuse({host}, may_answer ? delay : kNoAnswer);
  }
}

}  // namespace coflow
