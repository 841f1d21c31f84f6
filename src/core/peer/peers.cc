#include "core/peer/peers.h"

#include <fmt/format.h>

#include "core/hash_order.h"

namespace coflow {
namespace {

constexpr Duration kChallengeInterval = 5ms;
// A slower Pong waited behind other handshakes, for seconds if thousands of hosts start together.
// Few samples follow, so it would stay in the estimate; see journal/separate-machines.md.
constexpr Duration kMaxHandshakeRtt = 10ms;
constexpr int kPingsBeforeAddressRefresh = 3;
constexpr size_t kMaxHeldDatagramCount = 1024;
constexpr Duration kDuplicateReportInterval = 10s;
constexpr Duration kDiskNoticeInterval = 1s;
// An exiting node cannot wait for acknowledgements, so it repeats its ShutdownFrame.
constexpr int kShutdownFrameCount = 3;
// A datagram after this long a gap can be the first since an outage.
constexpr Duration kMinOutageTime = 80ms;
constexpr Duration kMaxPathRtt = 100ms;  // Unless `initial_rtt` is longer.

size_t CountListedHosts(const Membership& membership) {
  return std::ranges::count_if(membership.link_mbps, [](double mbps) { return mbps > 0; });
}

}  // namespace

Peers::Peers(NodeServices& services, Transmitter& transmitter, IncarnationCallback on_incarnation)
    : services_(services),
      transmitter_(transmitter),
      on_incarnation_(std::move(on_incarnation)),
      retry_limiter_(services, transmitter, *this),
      path_mtu_prober_(services, transmitter, [this](HostId peer) { return MakePing(peer); }),
      port_selector_(services, transmitter, *this),
      handshake_pacer_(services, *this),
      listed_host_count_(CountListedHosts(*services.options.membership)) {
  transmitter.SetCoalescingCheck(
      [this](HostId peer) { return HasCapability(peer, Capability::kCoalescing); });
  if (!services.options.get_verified_boot_id) StartHandshakes();
}

Peers::Peer& Peers::GetPeer(HostId peer) {
  const auto [position, is_new] = peers_.try_emplace(peer);
  Peer& entry = position->second;
  if (is_new && services_.options.get_verified_boot_id) {
    entry.boot_id = entry.first_answered_boot_id = services_.options.get_verified_boot_id(peer);
    entry.state = HandshakeState::kEstablished;
    entry.capabilities = kOwnCapabilities;
    const auto& get_time = services_.options.get_handshake_time;
    const Time local_time = get_time(services_.options.host);
    entry.clock.AddRoundTrip(local_time, local_time, get_time(peer));
  }
  return entry;
}

BootId Peers::GetBootId(HostId peer) const {
  if (const auto found = peers_.find(peer); found != peers_.end()) return found->second.boot_id;
  const auto& get_verified_boot_id = services_.options.get_verified_boot_id;
  return get_verified_boot_id ? get_verified_boot_id(peer) : 0;
}

bool Peers::HasCapability(HostId peer, Capability capability) const {
  if (peer == services_.options.host) return true;
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return GetBootId(peer) != 0;
  return (found->second.capabilities & GetCapabilityBit(capability)) != 0;
}

bool Peers::IsEstablished(HostId peer) const {
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return GetBootId(peer) != 0;
  // A peer that crashes forgets the address that it has adopted, so its handshakes continue.
  return found->second.state == HandshakeState::kEstablished && !found->second.has_other_address;
}

bool Peers::AcceptDatagram(const DatagramOrigin& origin, Bytes plaintext) {
  Peer& entry = GetPeer(origin.peer);
  if (entry.boot_id != origin.boot_id) {
    HandleUnverifiedDatagram(origin, plaintext);
    return false;
  }
  const auto skipped_count = static_cast<int64_t>(origin.sequence - entry.window.GetNextSequence());
  if (!entry.window.Accept(services_.now, origin.sequence)) {
    ++services_.metrics.replayed_datagrams;
    return false;
  }
  // The first gap holds what the peer has sent to earlier incarnations of this host.
  if (skipped_count != 0 && std::cmp_not_equal(skipped_count, origin.sequence))
    HandleSequenceGap(origin.peer, skipped_count);
  // Merged datagrams follow the first, and fill a gap only if they have been overtaken.
  for (uint32_t index = 1; index < origin.datagram_count; ++index) {
    const bool is_late = origin.sequence + index < entry.window.GetNextSequence();
    if (entry.window.Accept(services_.now, origin.sequence + index) && is_late)
      HandleSequenceGap(origin.peer, -1);
  }
  datagram_count_ += origin.datagram_count;
  loss_meter_.AddDatagram(services_.now, skipped_count,
                          std::exchange(entry.had_gap, skipped_count > 0));
  if (services_.now > std::exchange(entry.last_datagram_time, services_.now) + kMinOutageTime)
    retry_limiter_.HandleReturn(origin.peer);
  if (entry.has_failed_disk) {
    ProbePeer(origin.peer, kDiskNoticeInterval);  // The Pong shows a recovery.
  } else {
    entry.last_heard_time = services_.now;
  }
  // A peer that gets other datagrams sends no heartbeat, so it would not ask for this Pong.
  if (has_failed_disk_ && services_.now >= entry.last_disk_notice_time + kDiskNoticeInterval) {
    entry.last_disk_notice_time = services_.now;
    transmitter_.PostProbe(origin.peer, PongFrame{.nonce = services_.random(),
                                                  .has_failed_disk = true,
                                                  .sent_time = services_.now,
                                                  .continuity_id = continuity_id_});
  }
  return true;
}

void Peers::HandleSequenceGap(HostId peer, int64_t skipped_count) {
  // The envelope's counter jumps to the next epoch when a key is used up.
  constexpr int64_t kMaxSkippedCount = 1 << 16;
  if (skipped_count > kMaxSkippedCount || port_selector_.IsTesting(peer)) return;
  constexpr Duration kMaxSilence = 20ms;
  const Peer& entry = GetPeer(peer);
  const int64_t change = std::max<int64_t>(skipped_count, -1);
  missing_count_ += change;
  if (change < 0 || services_.now < entry.last_datagram_time + kMaxSilence)
    fresh_missing_count_ += change;
  if (skipped_count > 0 &&
      entry.window.HasFrequentGaps(services_.now, port_selector_.GetLastProbeTime(peer))) {
    port_selector_.NoteLosses(peer);
  }
}

// A peer that has left its own port does not receive at the source.
template <typename Message>
void Peers::RespondToUnverified(HostId peer, const Message& frame) {
  transmitter_.SendAlone(peer, frame, /*to_source_address=*/true);
  if (port_selector_.GetLastProbeTime(peer) != Time::min() &&
      !services_.environment.IsFromConfiguredAddress(peer)) {
    transmitter_.SendAlone(peer, frame);
  }
}

void Peers::HandleUnverifiedDatagram(const DatagramOrigin& origin, Bytes plaintext) {
  bool has_other_frames = false;
  const bool is_valid = DecodeFrames(plaintext, [&]<typename Message>(const Message& frame) {
    if constexpr (std::is_same_v<Message, PingFrame>) {
      HandlePing(origin, frame);
    } else if constexpr (std::is_same_v<Message, PongFrame>) {
      HandlePong(origin, frame);
    } else if constexpr (std::is_same_v<Message, PortProbeFrame>) {
      HandlePortProbe(origin.peer, frame);
    } else {
      has_other_frames = true;
    }
  });
  services_.metrics.malformed_datagrams += !is_valid;
  if (has_other_frames) HoldDatagram(origin, plaintext);
  Peer& entry = GetPeer(origin.peer);
  if (entry.boot_id == origin.boot_id) {
    AcceptHeldDatagrams(origin.peer);
    entry.window.Accept(services_.now, origin.sequence);
  } else if (services_.now >= entry.last_probe_time + kChallengeInterval) {
    entry.last_probe_time = services_.now;
    RespondToUnverified(origin.peer, MakePing(origin.peer));
  }
}

void Peers::HoldDatagram(const DatagramOrigin& origin, Bytes plaintext) {
  ++services_.metrics.stale_datagrams;
  // A merged datagram takes the memory of all its parts.
  if (held_datagrams_.size() * origin.datagram_count > kMaxHeldDatagramCount) return;
  while (!held_datagrams_.empty() && (held_datagrams_.front().expiry <= services_.now ||
                                      held_datagrams_.size() >= kMaxHeldDatagramCount)) {
    held_datagrams_.pop_front();
  }
  held_datagrams_.push_back({origin,
                             services_.now + services_.options.handshake.timeout,
                             {plaintext.begin(), plaintext.end()}});
}

void Peers::AcceptHeldDatagrams(HostId peer) {
  const BootId boot_id = GetBootId(peer);
  for (HeldDatagram& held : held_datagrams_) {
    if (held.origin.peer == peer && held.origin.boot_id == boot_id && services_.now < held.expiry &&
        AcceptDatagram(held.origin, held.plaintext)) {
      accepted_datagrams_.push_back({held.origin, held.expiry, std::move(held.plaintext)});
    }
  }
  std::erase_if(held_datagrams_,
                [&](const HeldDatagram& held) { return held.origin.peer == peer; });
}

std::optional<Peers::HeldDatagram> Peers::TakeAcceptedDatagram() {
  if (accepted_datagrams_.empty()) return std::nullopt;
  HeldDatagram datagram = std::move(accepted_datagrams_.front());
  accepted_datagrams_.pop_front();
  return datagram;
}

PingFrame Peers::MakePing(HostId peer) {
  Peer& entry = GetPeer(peer);
  if (entry.silence_start_time <= entry.last_datagram_time)
    entry.silence_start_time = services_.now;
  entry.last_ping_time = services_.now;
  return MakeChallenge(peer);
}

PingFrame Peers::MakeChallenge(HostId peer) {
  Peer& entry = GetPeer(peer);
  if (entry.nonce == 0) entry.nonce = services_.random();
  const PingFrame ping{.nonce = entry.nonce, .sent_time = services_.now};
  if (entry.unanswered_ping_count == 0) entry.unanswered_ping_time = services_.now;
  port_selector_.NoteUnansweredPing(peer, entry.unanswered_ping_time);
  if (transmitter_.UseSourcePort(peer) != 0) entry.other_port_ping_time = services_.now;
  if (entry.unanswered_ping_count < kPingsBeforeAddressRefresh) {
    ++entry.unanswered_ping_count;
  } else if (services_.environment.RefreshAddress(peer)) {
    if (!entry.address_probe_time) entry.address_probe_time = services_.now;
    // The source address of a Pong does not show which address the Ping has reached.
    DatagramHeader header = transmitter_.MakeHeader(peer);
    header.to_configured_address = true;
    transmitter_.SendProbe(header, PingFrame{.nonce = ~ping.nonce, .sent_time = ping.sent_time});
  }
  return ping;
}

size_t Peers::CountUnreachablePeers() const {
  constexpr Duration kMinSilence = 1s;
  return std::ranges::count_if(peers_, [&](const auto& item) {
    const auto& [peer, entry] = item;
    if (!services_.options.membership->Contains(peer) && !services_.published_hosts.Contains(peer))
      return false;
    return IsUnreachable(peer) ||
           (entry.unanswered_ping_count == kPingsBeforeAddressRefresh &&
            entry.last_datagram_time < entry.silence_start_time &&
            entry.last_ping_time >= entry.silence_start_time + kMinSilence &&
            services_.now < entry.last_ping_time + services_.options.host_loss_timeout);
  });
}

void Peers::ProbePeer(HostId peer, Duration interval) {
  Peer& entry = GetPeer(peer);
  if (peer == services_.options.host || services_.now < entry.last_probe_time + interval) return;
  entry.last_probe_time = services_.now;
  transmitter_.PostProbe(peer, MakePing(peer));
}

bool Peers::HasRecentlyRestarted(HostId peer) const {
  if (services_.now >= last_handshake_end_time_) return false;
  const auto found = peers_.find(peer);
  return found != peers_.end() && services_.now < found->second.handshake_end_time;
}

bool Peers::HandleShutdown(HostId peer) {
  Peer& entry = GetPeer(peer);
  if (std::exchange(entry.has_shut_down, true)) return false;
  // The next incarnation will not know an address of this host that this one had adopted.
  entry.state = HandshakeState::kVerified;
  StartHandshakes();
  return true;
}

void Peers::AnnounceShutdown() {
  const Membership& membership = *services_.options.membership;
  std::vector<HostId> hosts(membership.link_mbps.size());
  std::iota(hosts.begin(), hosts.end(), 0);
  for (const HostId host : services_.published_hosts.ListIds()) {
    if (!membership.Contains(host)) hosts.push_back(host);
  }
  for (size_t index = 0; index < kShutdownFrameCount * hosts.size(); ++index) {
    const HostId peer = hosts[index % hosts.size()];
    if (peer == services_.options.host || GetBootId(peer) == 0 || HasShutDown(peer)) continue;
    transmitter_.Post(peer, ShutdownFrame{});
    transmitter_.FlushPosted();
  }
}

void Peers::RequestConfirmation(HostId peer) {
  if (peer == services_.options.host) return;
  GetPeer(peer).confirmation_time = services_.now;
  if (std::ranges::count(unprobed_peers_, peer) == 0) unprobed_peers_.push_back(peer);
  if (!confirmation_timer_.IsSet()) confirmation_timer_.Set(services_.now);
}

// In batches, so that the responses of many hosts do not arrive together.
void Peers::SendConfirmationProbes() {
  constexpr size_t kBatchSize = 4;
  if (unprobed_peers_.empty()) return;
  for (size_t count = 0; count < kBatchSize && !unprobed_peers_.empty(); ++count) {
    if (services_.options.membership->Contains(unprobed_peers_.front()))
      ProbePeer(unprobed_peers_.front(), 0s);
    unprobed_peers_.pop_front();
  }
  confirmation_timer_.Set(services_.now + 500us);
}

bool Peers::IsConfirmed(HostId peer) const {
  const auto found = peers_.find(peer);
  return found == peers_.end() || found->second.last_heard_time > found->second.confirmation_time;
}

bool Peers::IsResponsive(HostId peer, Time time) {
  const Peer& entry = GetPeer(peer);
  return peer == services_.options.host || entry.last_datagram_time > time ||
         (entry.last_probe_time > services_.now - 1s &&
          entry.last_datagram_time > entry.last_probe_time);
}

void Peers::CheckPathMtu(HostId peer) {
  if (peer != services_.options.host && !retry_limiter_.IsCongested(peer)) {
    path_mtu_prober_.StartProbe(peer);
  }
}

void Peers::HandlePing(const DatagramOrigin& origin, const PingFrame& frame) {
  Peer& entry = GetPeer(origin.peer);
  if (entry.first_answered_boot_id == 0) entry.first_answered_boot_id = origin.boot_id;
  entry.has_answered_other_incarnation |= entry.first_answered_boot_id != origin.boot_id;
  const bool is_verified = entry.boot_id == origin.boot_id;
  PongFrame pong{
      .nonce = frame.nonce,
      .ping_time = frame.sent_time,
      .was_padded = !frame.padding.empty(),
      .is_first_contact = !entry.has_answered_other_incarnation && !IsForgotten(origin.peer),
      .has_other_incarnation = !is_verified && entry.boot_id != 0,
      .is_host_duplicated = IsDuplicated(origin.peer),
      .has_failed_disk = has_failed_disk_,
      .has_other_address = !services_.environment.IsFromConfiguredAddress(origin.peer),
      .sent_time = services_.now,
      .hold_time = services_.socket_delay,
      .capabilities = capabilities_,
      .continuity_id = continuity_id_};
  if (!is_verified || entry.state != HandshakeState::kEstablished) {
    entry.last_probe_time = services_.now;
    pong.ping = MakePing(origin.peer);
  }
  pong.is_from_other_port = transmitter_.UseSourcePort(origin.peer) != 0;
  if (!is_verified) return RespondToUnverified(origin.peer, pong);
  entry.clock.AddSample(services_.now, frame.sent_time);
  transmitter_.PostProbe(origin.peer, pong);
}

void Peers::HandlePong(const DatagramOrigin& origin, const PongFrame& frame) {
  Peer& entry = GetPeer(origin.peer);
  const bool answers_configured_address = frame.nonce == ~entry.nonce;
  const bool is_fresh =
      entry.nonce != 0 && (frame.nonce == entry.nonce || answers_configured_address);
  const bool is_new_incarnation = entry.boot_id != origin.boot_id;
  if (is_new_incarnation && !is_fresh) return;
  if (is_new_incarnation && HasReservedId(origin.peer, frame.capabilities))
    return RefuseJoiner(origin, frame);
  const bool has_restarted = is_new_incarnation && entry.boot_id != 0;
  if (is_new_incarnation) AdoptIncarnation(origin, frame);
  if (is_fresh && entry.address_probe_time && frame.ping_time >= *entry.address_probe_time) {
    entry.address_probe_time.reset();
    if (answers_configured_address) {
      services_.environment.RestoreConfiguredAddress(origin.peer);
    } else if (!frame.is_from_other_port) {
      services_.environment.AdoptSourceAddress(origin.peer);
    }
  }
  entry.state =
      frame.has_other_incarnation ? HandshakeState::kVerified : HandshakeState::kEstablished;
  entry.unanswered_ping_count = 0;
  entry.has_failed_disk = frame.has_failed_disk;
  entry.continuity_id = frame.continuity_id;
  if (!entry.has_failed_disk) entry.last_heard_time = services_.now;
  entry.clock.AddSample(services_.now, frame.sent_time);
  if (is_fresh) {
    entry.last_pong_time = services_.now;
    entry.last_pong_delay = services_.now - services_.socket_delay - frame.ping_time;
    entry.queue.AddSample(services_.now, frame.ping_time,
                          std::max(kMaxPathRtt, 2 * services_.options.initial_rtt),
                          loss_meter_.IsCongested(services_.now));
    RecordQueueDelay(entry.queue.GetDelay(services_.now));
    port_selector_.NotePong(origin.peer);
    // A Ping from another source port says nothing about this host's address.
    if (frame.ping_time > entry.other_port_ping_time &&
        !std::exchange(entry.has_other_address, frame.has_other_address) && frame.has_other_address)
      StartHandshakes();
    entry.clock.AddRoundTrip(frame.ping_time + Scale(frame.hold_time, 1 - kClockRateTolerance),
                             services_.now, frame.sent_time);
  }
  if (frame.is_host_duplicated) ReportDuplicateHost(services_.options.host);
  if (frame.ping) HandlePing(origin, *frame.ping);
  if (is_new_incarnation) on_incarnation_(origin.peer, has_restarted);
  path_mtu_prober_.HandlePong(origin.peer, frame, is_fresh);
  if (is_fresh) retry_limiter_.HandlePong(origin.peer, frame.ping_time);
}

void Peers::RecordQueueDelay(Duration delay) {
  common_queue_delay_ = queued_pong_count_ == 0 ? delay : std::min(common_queue_delay_, delay);
  queued_pong_count_ = delay > 0s ? queued_pong_count_ + 1 : 0;
  queued_pong_time_ = services_.now;
}

Duration Peers::GetCommonQueueDelay() const {
  constexpr int64_t kMinQueuedPongCount = 4;
  constexpr Duration kCommonDelayLifetime = 4s;
  const bool has_common_queue = queued_pong_count_ >= kMinQueuedPongCount &&
                                services_.now < queued_pong_time_ + kCommonDelayLifetime;
  return has_common_queue ? common_queue_delay_ : 0s;
}

bool Peers::HasReservedId(HostId peer, uint64_t capabilities) const {
  return (capabilities & GetCapabilityBit(Capability::kJoiner)) != 0 &&
         services_.options.membership->IsReserved(peer);
}

// The joiner accepts the refusal only from a host that it has verified.
void Peers::RefuseJoiner(const DatagramOrigin& origin, const PongFrame& frame) {
  if (frame.ping) HandlePing(origin, *frame.ping);
  transmitter_.SendAlone(
      origin.peer,
      RecordFrame{origin.peer, {.boot_id = origin.boot_id, .state = RecordState::kRefused}},
      /*to_source_address=*/true);
}

void Peers::HandleMembership() {
  listed_host_count_ = CountListedHosts(*services_.options.membership);
  for (auto& [peer, entry] : peers_) {
    if (!HasReservedId(peer, entry.capabilities)) continue;
    --services_.metrics.verified_peers;
    entry = Peer();
    entry.has_answered_other_incarnation = true;
  }
  StartHandshakes();
}

void Peers::ForgetPeer(HostId peer) {
  const auto found = peers_.find(peer);
  if (found == peers_.end() || services_.options.membership->Contains(peer) ||
      services_.now < found->second.last_datagram_time + 1s) {
    return;
  }
  services_.metrics.verified_peers -= found->second.boot_id != 0;
  peers_.erase(found);
  std::erase(met_peers_, peer);
  if (peer >= is_forgotten_.size()) is_forgotten_.resize(peer + 1);
  is_forgotten_[peer] = true;
}

void Peers::AdoptIncarnation(const DatagramOrigin& origin, const PongFrame& frame) {
  Peer& entry = GetPeer(origin.peer);
  // An incarnation that answers a fresh nonce after it was replaced is running beside the other.
  const bool has_returned = origin.boot_id == entry.previous_boot_id;
  if (has_returned) ReportDuplicateHost(origin.peer);
  // An idle daemon may still run at the old address. Its response shows the duplicate id.
  if (entry.boot_id != 0 && !has_returned && !entry.has_shut_down && !frame.is_from_other_port &&
      services_.options.membership->Contains(origin.peer) &&
      (!services_.environment.IsFromConfiguredAddress(origin.peer) ||
       services_.environment.RefreshAddress(origin.peer))) {
    transmitter_.SendAlone(origin.peer,
                           PingFrame{.nonce = services_.random(), .sent_time = services_.now});
  }
  ++(entry.boot_id == 0 ? services_.metrics.verified_peers : services_.metrics.peer_restarts);
  if (entry.boot_id == 0 && services_.options.joiner_link_mbps) met_peers_.push_back(origin.peer);
  entry.previous_boot_id = std::exchange(entry.boot_id, origin.boot_id);
  const bool is_first_contact =
      frame.is_first_contact && !has_returned && !IsForgotten(origin.peer);
  entry.window = ReplayWindow(is_first_contact ? 0 : origin.sequence);
  entry.last_datagram_time = services_.now;
  entry.capabilities = frame.capabilities;
  entry.has_returned = has_returned;
  entry.has_shut_down = false;
  if (entry.previous_boot_id != 0) {
    const HandshakeOptions& options = services_.options.handshake;
    const auto batch_count =
        static_cast<int64_t>(services_.options.membership->link_mbps.size() / options.window_size);
    last_handshake_end_time_ = entry.handshake_end_time =
        services_.now + options.timeout + options.interval * batch_count;
  }
  entry.clock = {};
  // A new nonce keeps this Pong, and any from an earlier incarnation, from counting again.
  entry.nonce = 0;
  if (!frame.is_from_other_port) services_.environment.AdoptSourceAddress(origin.peer);
  if (!HasCapability(origin.peer, Capability::kSourcePorts)) port_selector_.Reset(origin.peer);
  const Duration rtt = services_.now - frame.ping_time;
  const Duration max_rtt = std::max(kMaxHandshakeRtt, 2 * services_.options.initial_rtt);
  if (rtt >= Duration::zero() && rtt <= max_rtt) transmitter_.GetRtt().AddSample(rtt);
}

bool Peers::IsDuplicated(HostId host) const {
  const auto found = duplicate_report_times_.find(host);
  return found != duplicate_report_times_.end() &&
         services_.now < found->second + kDuplicateReportInterval;
}

void Peers::ReportDuplicateHost(HostId host) {
  if (IsDuplicated(host)) return;
  duplicate_report_times_[host] = services_.now;
  ++services_.metrics.duplicate_host_reports;
  services_.environment.LogWarning(
      fmt::format("two running nodes use host id {}, so its coflows fail; stop one of them, or "
                  "give it another id",
                  host));
}

void Peers::NoteClock(HostId peer, BootId boot_id, Time peer_time) {
  Peer& entry = GetPeer(peer);
  if (entry.boot_id == boot_id) entry.clock.AddSample(services_.now, peer_time);
}

void Peers::NoteRoundTrip(HostId peer, BootId boot_id, Time start_time, Time peer_time) {
  Peer& entry = GetPeer(peer);
  if (entry.boot_id == boot_id) entry.clock.AddRoundTrip(start_time, services_.now, peer_time);
}

bool Peers::NoteReply(const CoflowSpec& spec) {
  Peer& entry = GetPeer(spec.lead);
  return entry.boot_id == spec.lead_boot_id &&
         entry.clock.AdvanceGatherStart(Time(Duration(spec.rank)) - spec.timeout);
}

std::optional<Time> Peers::ConvertToEarliestTime(HostId peer, BootId boot_id, Time peer_time) {
  if (boot_id == services_.options.boot_id) return std::min(peer_time, services_.now);
  Peer& entry = GetPeer(peer);
  if (entry.boot_id != boot_id) return std::nullopt;
  entry.clock.LimitOffset(services_.now, peer_time);
  return entry.clock.ConvertToEarliestTime(peer_time);
}

Time Peers::ConvertToLocalTime(HostId peer, BootId boot_id, Time peer_time) const {
  const auto found = peers_.find(peer);
  const bool is_known = found != peers_.end() && found->second.boot_id == boot_id;
  return is_known ? found->second.clock.ConvertToLocalTime(peer_time) : kNever;
}

std::optional<Time> Peers::EstimateDeadline(const CoflowSpec& spec) const {
  const auto found = peers_.find(spec.lead);
  if (found == peers_.end() || found->second.boot_id != spec.lead_boot_id) return std::nullopt;
  return found->second.clock.ConvertToEarliestTime(Time(Duration(spec.rank)));
}

// Only the lead's own time_left is exact: another host's depends on the rank, which a job can
// forge.
void Peers::NoteTimeLeft(HostId peer, const CoflowSpec& spec, Duration time_left) {
  if (peer != spec.lead || time_left > spec.timeout || IsBulk(spec)) return;
  NoteClock(peer, spec.lead_boot_id, Time(Duration(spec.rank)) - time_left);
}

Time Peers::BoundDeadline(const CoflowSpec& spec) const {
  return std::min(services_.now + spec.timeout,
                  ConvertToLocalTime(spec.lead, spec.lead_boot_id, Time(Duration(spec.rank))));
}

std::optional<HostId> Peers::ChooseProbedPeer() const {
  constexpr int kMaxDrawCount = 64;
  const HostId self = services_.options.host;
  const bool has_zone = services_.ShareZone(self, self);
  std::optional<HostId> peer;
  for (int count = 0; count < kMaxDrawCount; ++count) {
    if (count < kMaxDrawCount / 2 && !met_peers_.empty()) {
      peer = met_peers_[services_.random() % met_peers_.size()];
      if (!services_.published_hosts.Contains(*peer) || HasShutDown(*peer)) continue;
    } else {
      peer = services_.ChooseRandomPeer();
    }
    if (!peer || !has_zone || services_.ShareZone(*peer, self)) break;
  }
  return peer;
}

std::vector<HostId> Peers::ChooseHosts(uint64_t seed, size_t count,
                                       absl::FunctionRef<bool(HostId)> is_eligible) const {
  const Membership& membership = *services_.options.membership;
  const HashOrder order(membership, static_cast<HostId>(seed % membership.link_mbps.size()));
  std::vector<HostId> hosts;
  for (const bool is_unreachable : {false, true}) {
    order.VisitHosts(0, [&](HostId host) {
      if (hosts.size() == count) return false;
      if (host != services_.options.host && IsUnreachable(host) == is_unreachable &&
          is_eligible(host)) {
        hosts.push_back(host);
      }
      return true;
    });
  }
  return hosts;
}

}  // namespace coflow
