#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/failure_domains.h"
#include "coflow/types.h"

namespace coflow {

// Names one life of a data directory: a copied, restored or emptied directory gets a new one.
// Random, and 0 for none.
using DirectoryId = uint64_t;

// The `recovery_id` of a host's entry in the cluster file, or 0; see core/replication/registrars.h.
// The range is above every HistoryId, and fits a varint of 4 bytes.
using RecoveryId = uint32_t;
inline constexpr RecoveryId kMinRecoveryId = 1 << 24;
inline constexpr RecoveryId kMaxRecoveryId = (1 << 28) - 1;

// Joiners take their ids from here to kUnknownHost, apart from those that the cluster file lists.
inline constexpr HostId kFirstJoinerId = 0x8000;

// What a host says about itself in the directory.
struct HostIdentity {
  std::string name;
  std::string address;  // "host:port".
  HostLabels labels;
};

// The hosts and users of a cluster; shared between nodes in the simulator.
struct Membership {
  // Indexed by HostId; 0 for an id that is not in the cluster.
  std::vector<double> link_mbps;
  // By uid. Users share each port in proportion to these; a user that is not listed has 1.
  std::map<uint32_t, double> share_weights;
  // The hosts that an operator has declared gone for good. None of them is in the cluster.
  std::set<HostId> removed_hosts;
  FailureDomains domains;
  std::map<HostId, RecoveryId> recovery_ids;

  [[nodiscard]] bool Contains(HostId host) const {
    return host < link_mbps.size() && link_mbps[host] > 0;
  }
  // A host that is neither contained nor removed may be missing from an outdated cluster file, so
  // its absence must not erase or acknowledge anything.
  [[nodiscard]] bool IsRemoved(HostId host) const { return removed_hosts.contains(host); }
  [[nodiscard]] RecoveryId GetRecoveryId(HostId host) const {
    const auto found = recovery_ids.find(host);
    return found == recovery_ids.end() ? 0 : found->second;
  }
  // No joiner may have such an id.
  [[nodiscard]] bool IsReserved(HostId host) const { return Contains(host) || IsRemoved(host); }
  [[nodiscard]] double GetShareWeight(uint32_t uid) const {
    const auto found = share_weights.find(uid);
    return found == share_weights.end() ? 1 : found->second;
  }
};

// Transport parameters; journal/ records what each one gains.
struct TransportOptions {
  // A coflow may send this share of its timeout, in port time, to one receiver without grants (at
  // least 0.7 ms)...
  double unscheduled_timeout_share = 0.005;
  // ...but no more than this many port buffers.
  double unscheduled_buffer_count = 6;
  // First datagrams are spread so that they use this share of the receiver's port, or more if the
  // spread would exceed spread_timeout_share of the timeout.
  double spread_port_share = 0.3;
  double spread_timeout_share = 0.2;
  // Granted bytes may exceed the bandwidth-delay product by this share of the port buffer.
  double window_buffer_share = 0.6;
  // The window is divided among at most this many flows of a coflow.
  uint32_t overcommit_flow_count = 8;
  // The queueing delay that bulk coflows may cause for other traffic...
  Duration bulk_queue_delay = std::chrono::milliseconds(15);
  // ...and, unless they are behind schedule, on a host that has deadline traffic too.
  Duration shared_queue_delay = std::chrono::milliseconds(1);
};

// The pace of a starting node's handshakes; see journal/replay-and-handshake.md.
struct HandshakeOptions {
  // This many start at once, which covers a small cluster.
  uint32_t burst_size = 64;
  // After them, a batch starts in each `interval`, so that at most `window_size` are unanswered.
  uint32_t window_size = 8;
  Duration interval = std::chrono::milliseconds(16);
  // An unanswered handshake leaves the window after this time. It is also how long a datagram from
  // an unverified incarnation is held.
  Duration timeout = std::chrono::milliseconds(100);
  // Silent peers are tried until they respond, because they may not know this host's address. The
  // pause between two rounds doubles up to `interval` times 2 to this power.
  int max_backoff_exponent = 8;
};

// The parameters of gathers that the simulator varies. Their constants are in GatherTuning.
struct GatherParameters {
  // At least this many requests leave at once, and their replies estimate the gather's size.
  uint32_t sample_size = 16;
  // The ingress port plans at most this many new gathers; the others wait in deadline order...
  uint32_t max_planned_count = 256;
  // ...and beyond this many, it does not plan those that only await small replies.
  uint32_t max_idle_planned_count = 64;
  // A gather uses relays if its requests would otherwise take at least this many datagrams.
  uint32_t min_relayed_datagram_count = 48;
  // A lead hedges at most this share of its requests, and saves up at most this many hedges.
  double hedge_share = 0.08;
  uint32_t hedge_burst_count = 256;
};

struct NodeOptions {
  HostId host = 0;
  BootId boot_id = 1;
  DirectoryId directory_id = 0;  // Of the store; nonzero if the node has one.
  // Equal between incarnations exactly if the monotonic clock is: a hash of the kernel's boot id.
  uint64_t clock_id = 1;
  // The wall clock at the start. Only a lower bound for epochs, so any value is safe.
  int64_t start_unix_seconds = 0;
  std::shared_ptr<const Membership> membership;
  // If set, this node has already completed a handshake with that incarnation of each peer. It
  // lets a simulation of thousands of hosts begin in the steady state.
  std::function<BootId(HostId)> get_verified_boot_id;
  std::function<DirectoryId(HostId)> get_verified_directory_id;  // Of those incarnations.
  // Set with it: what the clock of any host, this one included, showed during those handshakes.
  std::function<Time(HostId)> get_handshake_time;

  // Sizes in the core assume an IPv4 header. With IPv6, `mtu` is the configured value less the
  // `extra_ip_header_bytes`.
  uint32_t mtu = 1500;
  uint32_t extra_ip_header_bytes = 0;
  uint64_t port_buffer_bytes = 128 << 10;
  // The wire bytes of full datagrams that the receive socket can hold.
  uint64_t socket_buffer_bytes = 4 << 20;
  // What the disk or the CPU sustains, if less than the link; 0 for the link rate.
  double ingress_limit_mbps = 0;
  Duration initial_rtt = std::chrono::microseconds(100);

  uint64_t storage_quota_bytes = uint64_t{1} << 40;  // Received and unreleased.
  // A user's new coflows are refused once that user holds this share of the storage quota, or of
  // the limit on the number of unreleased coflows.
  double user_quota_share = 0.75;
  uint64_t memory_quota_bytes = 256 << 20;  // Each of: senders' copies, and reassembly buffers.
  uint32_t max_coflow_count = 200'000;      // Running ones, for each role.
  uint32_t max_flow_count = 4'000'000;      // Of running coflows, for each role.

  // A finished coflow answers retries for this long after the deadline.
  Duration retry_period = std::chrono::seconds(60);
  // Verified flows of a missed coflow stay readable for this long, or for its timeout if that is
  // longer.
  Duration missed_retention = std::chrono::seconds(10);
  // Bounds that extension, the time by which a coflow can finish late, and how long the copies for
  // a receiver outlast its removal from the cluster.
  Duration copy_retention = std::chrono::hours(1);
  // A host that is silent for this long is replaced as a witness and as a holder of copies.
  Duration host_loss_timeout = std::chrono::seconds(30);
  // How long bytes are kept for which there is neither a manifest nor evidence of a release.
  Duration orphan_retention = std::chrono::hours(7 * 24);
  // Whether stored coflows may complete although no other host can keep a second copy.
  bool allow_single_copy = false;
  // The bounded wait for evidence before kOutcomeUnknown.
  Duration outcome_timeout = std::chrono::seconds(2);

  // Only the simulator clears this, to measure what shedding gains; see journal/shedding.md.
  bool is_shedding_enabled = true;
  // Only simulations clear this, so that a test can name a host's voters: the next ids. Hosts with
  // consecutive ids then fail together; see journal/voter-placement.md.
  bool is_hash_order_enabled = true;

  HostIdentity identity;
  // Set if this host has joined without a cluster file. Its membership then has no hosts.
  std::optional<double> joiner_link_mbps;

  HandshakeOptions handshake;
  TransportOptions transport;
  GatherParameters gather;

  [[nodiscard]] double GetOwnLinkMbps() const {
    return joiner_link_mbps ? *joiner_link_mbps : membership->link_mbps[host];
  }
};

}  // namespace coflow
