// Chooses among the replicas of a shard, for all gathers of one lead.
//
// Replicas take turns, so equal ones share the load equally. A lead's knowledge of a host is too
// old to balance load by it; senders do that, by rejecting calls. The lead only skips a host that
// is silent or has shut down, and, for a bounded share of its turns, one whose calls of the service
// other replicas have had to answer. See journal/replica-choice.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/gather_requests.h"
#include "core/peer/peers.h"

namespace coflow {

// A set of indexes in a ReplicaList, with the first replica in the lowest bit.
using ReplicaSet = uint8_t;
static_assert(kMaxReplicaCount <= 8);

// A hash of a service's owner and name.
using ServiceKey = uint64_t;

inline ServiceKey ComputeServiceKey(uint32_t owner_uid, std::string_view name) {
  return ComputeChecksum(std::as_bytes(std::span(name))) + owner_uid;
}

class ReplicaSelector {
 public:
  ReplicaSelector(NodeServices& services, Peers& peers) : services_(services), peers_(peers) {}

  // The replica index, modulo the replica count, at which the shards of a new gather start. One
  // offset for all keeps shards with shifted replica lists on different hosts.
  uint32_t TakeOffset(ServiceKey service, const ReplicaList& first_shard);
  // The index of the replica to use, starting from `offset`; absent if all are in `excluded`.
  std::optional<uint8_t> Select(ServiceKey service, const ReplicaList& replicas, uint32_t offset,
                                ReplicaSet excluded);
  bool IsOutlier(ServiceKey service, HostId host) {
    return IsSilent(host) || GetSkipShare(service, host) > 0;
  }
  // `host` answered a call of `service`; or it had the call, and another replica answered.
  void RecordSuccess(ServiceKey service, HostId host);
  void RecordLoss(ServiceKey service, HostId host, double weight);

  // How much later than other hosts `host` is expected to forward a frame; very large if it is
  // silent. Relays are chosen by it.
  Duration GetPenalty(HostId host);
  // A restarted host drops datagrams from hosts with which it has had no handshake, and they drop
  // its datagrams.
  [[nodiscard]] bool NeedsDirectFrames(HostId host) const {
    return peers_.HasRecentlyRestarted(host);
  }
  // The network delayed a response of `host` by `lateness` more than those of other hosts.
  void RecordResponse(HostId host, Duration lateness);
  // `host` is avoided until it is heard from.
  void RecordSilence(HostId host);

 private:
  struct HostRecord {
    Duration lateness{};  // A moving average, as of `sample_time`.
    Time sample_time;
    bool is_silent = false;
  };
  struct SkipRecord {
    double share = 0;  // Of the host's turns, as of `time`.
    Time time;
  };

  HostRecord& GetHostRecord(HostId host);
  bool IsSilent(HostId host);
  [[nodiscard]] double GetDecayFactor(Time since) const;
  [[nodiscard]] double GetSkipShare(ServiceKey service, HostId host) const;

  NodeServices& services_;
  Peers& peers_;
  std::vector<HostRecord> hosts_;  // Indexed by HostId.
  absl::flat_hash_map<std::pair<ServiceKey, HostId>, SkipRecord> skips_;
  // Indexed by a hash of the service and the gather's first shard.
  std::array<std::optional<uint32_t>, 256> next_turns_;
  uint32_t used_counter_count_ = 0;
};

}  // namespace coflow
