#include "core/peer/peers.h"

#include <fmt/format.h>

namespace coflow {
namespace {

constexpr Duration kChallengeInterval = 5ms;
// Greetings stop after these rounds: a peer that starts later greets this host, and a sender that
// missed them all finds the new incarnation when it next asks about its flow.
constexpr int kGreetingRoundCount = 6;
constexpr Duration kFirstGreetingInterval = 20ms;
constexpr int kGreetingsPerBatch = 32;
constexpr Duration kGreetingBatchInterval = 2ms;
// A slower answer waited behind other greetings, for seconds if thousands of hosts start together.
// Few samples follow, so it would stay in the estimate; see journal/separate-machines.md.
constexpr Duration kMaxGreetingRtt = 10ms;
// This many small answers without a large one are evidence of a smaller MTU.
constexpr int kSmallAnswersBeforeReduction = 4;
constexpr int kMaxMtuProbeRounds = 12;
// A full port buffer also drops only large datagrams, so a reduction is checked again, at intervals
// that double. See journal/promise-check-processes.md.
constexpr Duration kFirstMtuRecheckInterval = 50ms;
constexpr int kMaxMtuRecheckCount = 10;
constexpr std::array<uint32_t, 3> kFallbackMtus{1500, 1280, 576};

}  // namespace

Peers::Peers(NodeServices& services, Transmitter& transmitter, IncarnationCallback on_incarnation)
    : services_(services),
      transmitter_(transmitter),
      on_incarnation_(std::move(on_incarnation)),
      retry_limiter_(services, transmitter, *this),
      greeting_timer_(services.timers, [this] { ContinueGreeting(); }) {}

bool Peers::AcceptDatagram(HostId peer, BootId boot_id) {
  Peer& state = peers_[peer];
  // If the first datagram is from an earlier incarnation, it is merely a delayed one.
  if (state.boot_id == 0) state.boot_id = boot_id;
  if (state.boot_id == boot_id) {
    state.last_heard_time = services_.now;
    return true;
  }
  Challenge(peer);
  return false;
}

PingFrame Peers::MakePing(HostId peer) {
  Peer& state = peers_[peer];
  if (state.nonce == 0) state.nonce = services_.random();
  return {.nonce = state.nonce, .sent_time = services_.now};
}

void Peers::Challenge(HostId peer) {
  Peer& state = peers_[peer];
  if (services_.now < state.last_challenge_time + kChallengeInterval) return;
  state.last_challenge_time = services_.now;
  transmitter_.SendAlone(peer, MakePing(peer), /*to_source_address=*/true);
}

void Peers::HandlePing(HostId peer, BootId boot_id, const PingFrame& frame) {
  // A greeting is answered only once it has had its effect, so that it is repeated until then.
  Peer& state = peers_[peer];
  if (state.boot_id == boot_id) state.clock.AddSample(services_.now, frame.sent_time);
  if (!state.is_verified) Challenge(peer);
  if (state.boot_id != boot_id && state.is_verified) return;
  const PongFrame pong{frame.nonce, frame.sent_time, !frame.padding.empty()};
  if (state.is_verified) return transmitter_.PostProbe(peer, pong);
  transmitter_.SendAlone(peer, pong, /*to_source_address=*/true);
}

void Peers::HandlePong(HostId peer, BootId boot_id, const PongFrame& frame) {
  Peer& state = peers_[peer];
  if (state.nonce == 0 || frame.nonce != state.nonce) return;
  const bool has_restarted = state.boot_id != boot_id;
  if (has_restarted || !state.is_verified) {
    // A new nonce keeps this answer, and any from an earlier incarnation, from counting again.
    state = {.boot_id = boot_id,
             .previous_boot_id = has_restarted ? state.boot_id : 0,
             .last_heard_time = services_.now,
             .clock = has_restarted ? PeerClock() : state.clock,
             .is_verified = true};
    services_.environment.AdoptSourceAddress(peer);
    const Duration rtt = services_.now - frame.ping_time;
    const Duration max_rtt = std::max(kMaxGreetingRtt, 2 * services_.options.initial_rtt);
    if (rtt >= Duration::zero() && rtt <= max_rtt) transmitter_.GetRtt().AddSample(rtt);
    services_.metrics.peer_restarts += has_restarted;
    on_incarnation_(peer, has_restarted);
  }
  if (const auto found = mtu_probes_.find(peer); found != mtu_probes_.end()) {
    found->second.has_passed |= frame.was_padded;
    // A late answer shows congestion, or belongs to a Ping that had no padded companion.
    MtuProbe& probe = found->second;
    if (frame.ping_time == probe.round_time && !std::exchange(probe.is_round_answered, true)) {
      probe.small_answer_count += probe.is_round_padded;
    }
  }
  if (const auto found = mtu_rechecks_.find(peer); found != mtu_rechecks_.end() &&
                                                   frame.was_padded &&
                                                   frame.ping_time == found->second.ping_time) {
    services_.environment.LogWarning(
        fmt::format("the path to host {} passes {}-byte packets again", peer, found->second.mtu));
    SetPathMtu(peer, found->second.mtu);
  }
  retry_limiter_.HandlePong(peer, frame.ping_time);
}

// Only the lead's own time_left is exact: another host's depends on the rank, which a job can
// forge.
void Peers::NoteTimeLeft(HostId peer, const CoflowSpec& spec, Duration time_left) {
  if (peer != spec.lead || time_left > spec.timeout || IsBulk(spec)) return;
  Peer& state = peers_[peer];
  if (state.boot_id != spec.lead_boot_id) return;
  state.clock.AddSample(services_.now, Time(Duration(spec.rank)) - time_left);
}

Time Peers::BoundDeadline(const CoflowSpec& spec) const {
  const Time deadline = services_.now + spec.timeout;
  const auto found = peers_.find(spec.lead);
  if (found == peers_.end() || found->second.boot_id != spec.lead_boot_id) return deadline;
  return std::min(deadline, found->second.clock.ConvertToLocalTime(Time(Duration(spec.rank))));
}

void Peers::StartGreeting() {
  greeting_index_ = 0;
  greeting_round_ = 0;
  greeting_timer_.Set(services_.now);
}

void Peers::ContinueGreeting() {
  const Membership& membership = *services_.options.membership;
  const size_t host_count = membership.link_mbps.size();
  for (int sent_count = 0; greeting_index_ < host_count; ++greeting_index_) {
    const auto peer = static_cast<HostId>((services_.options.host + greeting_index_) % host_count);
    if (greeting_index_ == 0 || !membership.Contains(peer) || peers_[peer].is_verified) continue;
    if (sent_count++ == kGreetingsPerBatch) {
      greeting_timer_.Set(services_.now + kGreetingBatchInterval);
      return;
    }
    transmitter_.SendAlone(peer, MakePing(peer));
  }
  greeting_index_ = 0;
  if (++greeting_round_ < kGreetingRoundCount) {
    greeting_timer_.Set(services_.now + kFirstGreetingInterval * (1 << (greeting_round_ - 1)));
  }
}

void Peers::CheckPathMtu(HostId peer) {
  if (peer != services_.options.host && !retry_limiter_.IsCongested(peer) &&
      mtu_probes_.try_emplace(peer, *this, peer).second) {
    SendMtuProbe(peer);
  }
}

// A finished probe stays for a second, which limits the rate of probes.
void Peers::SendMtuProbe(HostId peer) {
  MtuProbe& probe = mtu_probes_.at(peer);
  if (probe.round_count > kMaxMtuProbeRounds) {
    mtu_probes_.erase(peer);
    return;
  }
  const uint32_t mtu = transmitter_.GetPathMtu(peer);
  if (probe.has_passed || probe.round_count == kMaxMtuProbeRounds || mtu <= kFallbackMtus.back()) {
    probe.round_count = kMaxMtuProbeRounds + 1;
    probe.timer.Set(services_.now + (probe.has_passed ? 1s : 0s));
    return;
  }
  if (probe.small_answer_count >= kSmallAnswersBeforeReduction) {
    const uint32_t reduced = *std::ranges::find_if(kFallbackMtus, [&](auto x) { return x < mtu; });
    SetPathMtu(peer, reduced);
    services_.environment.LogWarning(fmt::format(
        "the path to host {} drops {}-byte packets; using an MTU of {}", peer, mtu, reduced));
    probe.round_count = 0;
    probe.small_answer_count = 0;
  }
  ++probe.round_count;
  probe.round_time = services_.now;
  probe.timer.Set(services_.now + transmitter_.GetRtt().GetRetransmissionTimeout() / 2);
  PingFrame ping = MakePing(peer);
  // A congested port drops offers too, and padded Pings from all their senders would swamp it. So
  // one is sent only if the last small Ping came back in time.
  probe.is_round_padded = std::exchange(probe.is_round_answered, false);
  if (!probe.is_round_padded) return transmitter_.SendAlone(peer, ping);
  SendPaddedPing(peer, ping, mtu);
  transmitter_.SendAlone(peer, ping);
}

void Peers::SendPaddedPing(HostId peer, const PingFrame& ping, uint32_t mtu) {
  constexpr size_t kExtraLengthBytes = 2;
  const std::vector<std::byte> padding(mtu - kIpUdpBytes - kEnvelopeBytes -
                                       transmitter_.EncodeFrame(ping).size() - kExtraLengthBytes);
  transmitter_.SendAlone(peer, PingFrame{ping.nonce, ping.sent_time, padding});
}

void Peers::SetPathMtu(HostId peer, uint32_t mtu) {
  transmitter_.SetPathMtu(peer, mtu);
  mtu_rechecks_.erase(peer);
  if (mtu == services_.options.mtu) return;
  MtuRecheck& recheck = mtu_rechecks_.try_emplace(peer, *this, peer).first->second;
  recheck.mtu = services_.options.mtu;
  for (const uint32_t fallback : kFallbackMtus) {
    if (fallback > mtu) recheck.mtu = std::min(recheck.mtu, fallback);
  }
  recheck.timer.Set(services_.now + services_.AddJitter(kFirstMtuRecheckInterval));
}

void Peers::SendMtuRecheck(HostId peer) {
  MtuRecheck& recheck = mtu_rechecks_.at(peer);
  if (++recheck.attempt_count > kMaxMtuRecheckCount) {
    mtu_rechecks_.erase(peer);
    return;
  }
  recheck.timer.Set(services_.now +
                    services_.AddJitter(kFirstMtuRecheckInterval * (1 << recheck.attempt_count)));
  PingFrame ping = MakePing(peer);
  // The time tells its Pong from that of a smaller probe in the same Poll.
  recheck.ping_time = ping.sent_time -= 1ns;
  SendPaddedPing(peer, ping, recheck.mtu);
}

std::vector<HostId> Peers::ChooseHosts(uint64_t seed, size_t count) const {
  const Membership& membership = *services_.options.membership;
  const size_t host_count = membership.link_mbps.size();
  std::vector<HostId> hosts;
  for (const bool is_unreachable : {false, true}) {
    for (size_t index = 0; index < host_count && hosts.size() < count; ++index) {
      const auto host = static_cast<HostId>((seed % host_count + index) % host_count);
      if (host != services_.options.host && membership.Contains(host) &&
          IsUnreachable(host) == is_unreachable) {
        hosts.push_back(host);
      }
    }
  }
  return hosts;
}

}  // namespace coflow
