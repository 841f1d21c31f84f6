#include "core/peer/path_mtu_prober.h"

#include <fmt/core.h>

namespace coflow {
namespace {

// This many small Pongs without a large one are evidence of a smaller MTU.
constexpr int kSmallPongsBeforeReduction = 4;
constexpr int kMaxMtuProbeRounds = 12;
// A full port buffer also drops only large datagrams, so a reduction is checked again, at intervals
// that double. See journal/promise-check-processes.md.
constexpr Duration kFirstMtuRecheckInterval = 50ms;
constexpr int kMaxMtuRecheckCount = 10;

}  // namespace

PathMtuProber::PathMtuProber(NodeServices& services, Transmitter& transmitter,
                             std::function<PingFrame(HostId)> make_ping)
    : services_(services),
      transmitter_(transmitter),
      make_ping_(std::move(make_ping)),
      fallback_mtus_{1500 - services.options.extra_ip_header_bytes,
                     1280 - services.options.extra_ip_header_bytes, 576},
      segmented_nonce_(~services.options.boot_id),
      segmentation_timer_(services.timers, [this] { RecheckSegmentation(); }) {}

void PathMtuProber::HandlePong(HostId peer, const PongFrame& frame, bool is_fresh) {
  if (frame.nonce == segmented_nonce_) {
    if (const auto found = mtu_probes_.find(peer); found != mtu_probes_.end())
      found->second.has_segmented_passed = true;
    if (peer != segmentation_peer_ || transmitter_.UsesSegmentation()) return;
    services_.environment.LogWarning(
        fmt::format("segmented sends reach host {} again; using segmentation offload", peer));
    transmitter_.SetSegmentation(true);
    return segmentation_timer_.Stop();
  }
  if (!is_fresh) return;
  if (const auto found = mtu_probes_.find(peer); found != mtu_probes_.end()) {
    MtuProbe& probe = found->second;
    probe.has_passed |= frame.was_padded;
    // A late Pong shows congestion, or belongs to a Ping that had no padded companion.
    if (frame.ping_time == probe.round_time && !std::exchange(probe.is_round_answered, true)) {
      probe.small_pong_count += probe.is_round_padded;
    }
    if (frame.was_padded && frame.ping_time >= probe.segmented_time) {
      ++probe.single_pong_count;
      probe.is_round_answered = true;
    }
  }
  if (const auto found = mtu_rechecks_.find(peer); found != mtu_rechecks_.end() &&
                                                   frame.was_padded &&
                                                   frame.ping_time == found->second.ping_time) {
    services_.environment.LogWarning(fmt::format("the path to host {} passes {}-byte packets again",
                                                 peer, GetPacketSize(found->second.mtu)));
    SetPathMtu(peer, found->second.mtu);
  }
}

void PathMtuProber::StartProbe(HostId peer) {
  if (mtu_probes_.try_emplace(peer, *this, peer).second) {
    SendMtuProbe(peer);
  }
}

// A finished probe stays for a second, which limits the rate of probes.
void PathMtuProber::SendMtuProbe(HostId peer) {
  MtuProbe& probe = mtu_probes_.at(peer);
  if (probe.round_count > kMaxMtuProbeRounds) {
    mtu_probes_.erase(peer);
    return;
  }
  const uint32_t mtu = transmitter_.GetPathMtu(peer);
  if (probe.single_pong_count >= kSmallPongsBeforeReduction && !probe.has_segmented_passed)
    DisableSegmentation(peer);
  const bool is_size_settled = probe.has_passed || mtu <= fallback_mtus_.back();
  if ((is_size_settled && (probe.has_segmented_passed || !transmitter_.UsesSegmentation())) ||
      probe.round_count == kMaxMtuProbeRounds) {
    probe.round_count = kMaxMtuProbeRounds + 1;
    probe.timer.Set(services_.now + (probe.has_passed ? 1s : 0s));
    return;
  }
  if (!is_size_settled && probe.small_pong_count >= kSmallPongsBeforeReduction) {
    const uint32_t reduced = *std::ranges::find_if(fallback_mtus_, [&](auto x) { return x < mtu; });
    SetPathMtu(peer, reduced);
    services_.environment.LogWarning(
        fmt::format("the path to host {} drops {}-byte packets; using an MTU of {}", peer,
                    GetPacketSize(mtu), GetPacketSize(reduced)));
    probe.round_count = 0;
    probe.small_pong_count = 0;
  }
  ++probe.round_count;
  probe.round_time = services_.now;
  probe.timer.Set(services_.now + transmitter_.GetRtt().GetRetransmissionTimeout() / 2);
  PingFrame ping = make_ping_(peer);
  // A congested port drops offers too, and padded Pings from all their senders would swamp it. So
  // one is sent only if the last small Ping came back in time.
  probe.is_round_padded = std::exchange(probe.is_round_answered, false);
  if (!probe.is_round_padded) return transmitter_.SendAlone(peer, ping);
  if (is_size_settled) {
    probe.segmented_time = std::min(probe.segmented_time, services_.now);
    SendSegmentedPings(peer);
  }
  SendPaddedPing(peer, ping, mtu);
  if (!is_size_settled) transmitter_.SendAlone(peer, ping);
}

void PathMtuProber::SendPaddedPing(HostId peer, const PingFrame& ping, uint32_t mtu,
                                   bool may_be_segmented) {
  std::vector<std::byte> padding(mtu - kIpUdpBytes - kEnvelopeBytes);
  const size_t header_size =
      transmitter_.EncodeFrame(PingFrame{ping.nonce, ping.sent_time, padding}).size() -
      padding.size();
  padding.resize(padding.size() - header_size);
  DatagramHeader header = transmitter_.MakeHeader(peer);
  header.may_be_segmented = may_be_segmented;
  transmitter_.SendProbe(header, PingFrame{ping.nonce, ping.sent_time, padding});
}

// A faulty device may deliver the first segment of a send, so only the second one counts.
void PathMtuProber::SendSegmentedPings(HostId peer) {
  for (const uint64_t nonce : {segmented_nonce_ + 1, segmented_nonce_}) {
    SendPaddedPing(peer, {.nonce = nonce, .sent_time = services_.now},
                   transmitter_.GetPathMtu(peer), /*may_be_segmented=*/true);
  }
}

void PathMtuProber::DisableSegmentation(HostId peer) {
  if (!transmitter_.UsesSegmentation()) return;
  transmitter_.SetSegmentation(false);
  services_.environment.LogWarning(fmt::format(
      "single datagrams reach host {} and segmented sends do not; not using segmentation offload",
      peer));
  segmentation_peer_ = peer;
  segmentation_recheck_count_ = 0;
  segmentation_timer_.Set(services_.now + services_.AddJitter(kFirstMtuRecheckInterval));
}

void PathMtuProber::RecheckSegmentation() {
  SendSegmentedPings(segmentation_peer_);
  if (++segmentation_recheck_count_ == kMaxMtuRecheckCount) return;
  segmentation_timer_.Set(services_.now + services_.AddJitter(kFirstMtuRecheckInterval *
                                                              (1 << segmentation_recheck_count_)));
}

void PathMtuProber::SetPathMtu(HostId peer, uint32_t mtu) {
  transmitter_.SetPathMtu(peer, mtu);
  mtu_rechecks_.erase(peer);
  if (mtu == services_.options.mtu) return;
  MtuRecheck& recheck = mtu_rechecks_.try_emplace(peer, *this, peer).first->second;
  recheck.mtu = services_.options.mtu;
  for (const uint32_t fallback : fallback_mtus_) {
    if (fallback > mtu) recheck.mtu = std::min(recheck.mtu, fallback);
  }
  recheck.timer.Set(services_.now + services_.AddJitter(kFirstMtuRecheckInterval));
}

void PathMtuProber::SendMtuRecheck(HostId peer) {
  MtuRecheck& recheck = mtu_rechecks_.at(peer);
  if (++recheck.attempt_count > kMaxMtuRecheckCount) {
    mtu_rechecks_.erase(peer);
    return;
  }
  recheck.timer.Set(services_.now +
                    services_.AddJitter(kFirstMtuRecheckInterval * (1 << recheck.attempt_count)));
  PingFrame ping = make_ping_(peer);
  // The time tells its Pong from that of a smaller probe in the same Poll.
  recheck.ping_time = ping.sent_time -= 1ns;
  SendPaddedPing(peer, ping, recheck.mtu);
}

}  // namespace coflow
