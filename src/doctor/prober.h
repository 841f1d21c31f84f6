// The daemon's part of `coflow doctor`, `peers` and `drain --rack`: echo datagrams on the real
// link, beside the protocol core. It has no timers; the doctor paces, repeats and collects probes
// through AdminCommand::kProbe.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "doctor/host_report.h"
#include "doctor/service_reports.h"
#include "net/link.h"

namespace coflow {

inline constexpr size_t kMaxProbeHostCount = 16;

// The settings that all hosts of a cluster must agree on.
struct HostSettings {
  uint32_t mtu = 0;
  uint32_t host_count = 0;  // In the cluster file; 0 on a joiner.
  uint32_t key_mask = 0;    // Bit i: the host accepts key i.
  uint32_t active_key_id = 0;
  std::vector<uint8_t> dscp_map;  // From kDemotedQueue to kControlQueue.
  // Of the keys in `key_mask`, by ascending id. Empty for a host that runs 0.5.0.
  std::vector<uint64_t> key_fingerprints;

  void SetKeys(const Keyring& keyring);
  bool operator==(const HostSettings&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HostSettings, mtu, host_count, key_mask,
                                                active_key_id, dscp_map, key_fingerprints)

struct ProbeRequest {
  uint64_t token = 0;         // Selects the replies that are returned.
  std::vector<HostId> hosts;  // At most kMaxProbeHostCount; empty to collect replies only.
  uint32_t queue = 0;
  uint32_t packet_bytes = 0;              // The IP size, in both directions; 0 for the smallest.
  HostAction action = HostAction::kNone;  // Of each of `hosts`.
  std::optional<ServiceQuery> query;
};

inline void to_json(nlohmann::json& json,
                    const ProbeRequest& request) {  // NOLINT: nlohmann's name.
  json = {{"token", request.token},
          {"hosts", request.hosts},
          {"queue", request.queue},
          {"packet_bytes", request.packet_bytes},
          {"action", request.action}};
  if (request.query) json["query"] = *request.query;
}

// The command of release 0.6.0 sends no action.
inline void from_json(const nlohmann::json& json, ProbeRequest& request) {  // NOLINT: the same.
  request = {json.at("token"), json.at("hosts").get<std::vector<HostId>>(), json.at("queue"),
             json.at("packet_bytes"), json.value("action", HostAction::kNone)};
  if (json.contains("query")) request.query = json.at("query").get<ServiceQuery>();
}

struct ProbeReply {
  HostId host = kUnknownHost;
  int64_t rtt_ns = 0;
  uint8_t outbound_dscp = 0;  // Of the probe, at the peer.
  uint8_t inbound_dscp = 0;   // Of the reply, at this host.
  HostSettings settings;
  bool has_report = false;  // The request had an action, and the host does not run 0.6.0.
  HostReport report;
  bool has_state = false;  // The same for a query.
  ServiceSnapshot state;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ProbeReply, host, rtt_ns, outbound_dscp,
                                                inbound_dscp, settings, has_report, report,
                                                has_state, state)

struct ProbeResult {
  HostSettings settings;            // This host's.
  std::vector<ProbeReply> replies;  // Since the last request with this token.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProbeResult, settings, replies)

class Prober {
 public:
  // The first plaintext byte of a probe. The core's frame tags are smaller.
  static constexpr std::byte kTag{0x7F};
  static bool IsProbe(Bytes plaintext) { return !plaintext.empty() && plaintext.front() == kTag; }

  void Configure(const LinkOptions& options);
  // Call at each reload.
  void SetPeers(const LinkPeers& peers);
  // For a datagram that IsProbe, and that has passed Node::AcceptDatagram. Its sender has the
  // cluster key, and so may request any action.
  void HandleDatagram(Link& link, const ReceivedDatagram& datagram,
                      absl::FunctionRef<HostReport(HostAction)> take_action,
                      absl::FunctionRef<ServiceSnapshot(const ServiceQuery&)> get_state);
  // Sends only to hosts in the cluster file or in the directory.
  Result<ProbeResult> Probe(Link& link, const ProbeRequest& request);

 private:
  HostSettings settings_;
  uint32_t overhead_bytes_ = 0;                          // Of an IP packet around a plaintext.
  std::vector<bool> is_member_;                          // Empty on a joiner.
  std::deque<std::pair<uint64_t, ProbeReply>> replies_;  // With their tokens; oldest first.
};

}  // namespace coflow
