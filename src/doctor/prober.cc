#include "doctor/prober.h"

#include <algorithm>

#include "base/codec.h"
#include "base/error.h"
#include "base/options.h"
#include "base/queues.h"
#include "base/units.h"

namespace coflow {
namespace {

constexpr uint8_t kProbeVersion = 1;
constexpr size_t kMaxStoredReplyCount = 4096;
// A reply then fits the smallest MTU.
constexpr size_t kMaxReportedErrorSize = 160;

// Follows the tag. After it come the keys' fingerprints, which 0.5.0 omits, the members from
// `action` on, which 0.6.0 omits, and zeros as padding.
struct ProbeMessage {
  uint8_t version = kProbeVersion;
  bool is_reply = false;
  uint64_t token = 0;
  Time send_time;  // On the requester's clock.
  uint8_t queue = 0;
  uint8_t received_dscp = 0;
  HostSettings settings;
  HostAction action = HostAction::kNone;
  std::optional<HostReport> report;
  std::optional<ServiceQuery> query;
  std::optional<ServiceSnapshot> state;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(version, is_reply, Fixed64{token}, send_time, queue, received_dscp, settings.mtu,
          settings.host_count, settings.key_mask, settings.active_key_id, settings.dscp_map);
    codec.Require(version == kProbeVersion && queue < kQueueCount);
  }
};

void SendMessage(Link& link, HostId peer, const ProbeMessage& message, size_t min_size) {
  std::vector<std::byte> plaintext =
      Encode(Prober::kTag, message, message.settings.key_fingerprints, message.action,
             message.report, message.query, message.state);
  const MutableBytes output = link.ReserveDatagram();
  plaintext.resize(std::clamp(min_size, plaintext.size(), output.size()));
  CopyBytes(plaintext, output.data());
  link.CommitDatagram({.peer = peer, .queue = message.queue}, plaintext.size());
}

}  // namespace

void HostSettings::SetKeys(const Keyring& keyring) {
  key_mask = 0;
  active_key_id = keyring.active_id;
  key_fingerprints.clear();
  for (uint8_t id = 0; id < kKeyIdCount; ++id) {
    const ClusterKey* key = keyring.FindKey(id);
    if (key == nullptr) continue;
    key_mask |= 1U << id;
    key_fingerprints.push_back(ComputeKeyFingerprint(*key));
  }
}

void Prober::Configure(const LinkOptions& options) {
  const uint32_t extra_bytes = GetExtraIpHeaderBytes(options.bind_address);
  overhead_bytes_ = kIpUdpBytes + extra_bytes + kEnvelopeBytes;
  settings_ = {.mtu = options.mtu + extra_bytes,
               .dscp_map = {&options.dscp_map.values[kDemotedQueue],
                            &options.dscp_map.values[kControlQueue + 1]}};
  SetPeers(options.peers);
}

void Prober::SetPeers(const LinkPeers& peers) {
  settings_.SetKeys(peers.keyring);
  settings_.host_count = 0;
  is_member_.clear();
  for (const auto& address : peers.addresses) {
    is_member_.push_back(address.has_value());
    settings_.host_count += address.has_value();
  }
}

void Prober::HandleDatagram(Link& link, const ReceivedDatagram& datagram,
                            absl::FunctionRef<HostReport(HostAction)> take_action,
                            absl::FunctionRef<ServiceSnapshot(const ServiceQuery&)> get_state) {
  ProbeMessage message;
  Decoder decoder(datagram.plaintext.subspan(1));
  decoder(message);
  SerializeTrailingFields(decoder, message.settings.key_fingerprints);
  SerializeTrailingFields(decoder, message.action);
  SerializeTrailingFields(decoder, message.report);
  SerializeTrailingFields(decoder, message.query);
  SerializeTrailingFields(decoder, message.state);
  if (!decoder.IsValid() || message.action > HostAction::kUndrain) return;
  if (message.is_reply) {
    if (replies_.size() == kMaxStoredReplyCount) replies_.pop_front();
    replies_.emplace_back(
        message.token,
        ProbeReply{datagram.peer, (datagram.arrival - message.send_time).count(),
                   message.received_dscp, datagram.dscp, message.settings,
                   message.report.has_value(), message.report.value_or(HostReport{}),
                   message.state.has_value(), message.state.value_or(ServiceSnapshot{})});
    return;
  }
  message.is_reply = true;
  message.received_dscp = datagram.dscp;
  message.settings = settings_;
  message.report.reset();
  if (message.action != HostAction::kNone) {
    HostReport& report = message.report.emplace(take_action(message.action));
    for (std::string* error : {&report.fencing_error, &report.drain_error})
      error->resize(std::min(error->size(), kMaxReportedErrorSize));
  }
  message.state.reset();
  if (const auto query = std::exchange(message.query, std::nullopt)) {
    message.state = get_state(*query);
    message.state->hold_time_ns = (Clock::now() - datagram.arrival).count();
  }
  SendMessage(link, datagram.peer, message, datagram.plaintext.size());
}

Result<ProbeResult> Prober::Probe(Link& link, const ProbeRequest& request) {
  if (request.hosts.size() > kMaxProbeHostCount || request.queue >= kQueueCount ||
      request.packet_bytes > settings_.mtu) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "a probe takes at most {} hosts, queue {} and packet_bytes {}; got {}, {} and {}",
        kMaxProbeHostCount, kQueueCount - 1, settings_.mtu, request.hosts.size(), request.queue,
        request.packet_bytes);
  }
  if (request.query &&
      (request.query->name.size() > kMaxServiceNameBytes || request.action != HostAction::kNone)) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "a query takes a name of at most {} bytes and no action; got {} bytes and action {}",
        kMaxServiceNameBytes, request.query->name.size(), static_cast<int>(request.action));
  }
  for (const HostId host : request.hosts) {
    if (!is_member_.empty() && host < kFirstJoinerId &&
        (host >= is_member_.size() || !is_member_[host])) {
      return MakeError(ErrorCode::kInvalidArgument, "host {} is not in the cluster file", host);
    }
  }
  const ProbeMessage message{.token = request.token,
                             .send_time = Clock::now(),
                             .queue = static_cast<uint8_t>(request.queue),
                             .settings = settings_,
                             .action = request.action,
                             .query = request.query};
  const size_t size = std::max(request.packet_bytes, overhead_bytes_) - overhead_bytes_;
  for (const HostId host : request.hosts) SendMessage(link, host, message, size);

  ProbeResult result{.settings = settings_};
  for (const auto& [token, reply] : replies_) {
    if (token == request.token) result.replies.push_back(reply);
  }
  std::erase_if(replies_, [&](const auto& entry) { return entry.first == request.token; });
  return result;
}

}  // namespace coflow
