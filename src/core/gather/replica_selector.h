// Chooses among the replicas of a shard, and among the relays of a group, for all gathers of one
// lead.
//
// Replicas take turns, so equal ones share the load equally. An outlier loses its turns for the
// first half of its entry's lifetime, and gets them back gradually in the second. See
// journal/replica-choice.md and journal/outlier-table.md.
#pragma once

#include <bitset>

#include "base/gather_requests.h"
#include "core/gather/host_prober.h"

namespace coflow {

// What the choice of a replica depends on in one gather.
struct SelectionTerms {
  ServiceKey service = 0;
  // The mean wait for a worker on the service's healthy hosts. An outlier that is less late
  // than that is needed, since the others have no spare capacity.
  Duration queue_time{};
  // Whether the gather has time for a second call, if a returning outlier is still late.
  bool has_spare_time = true;
  // Whether most replicas of the gather's first shards were outliers when it started.
  bool are_most_avoided = false;
  // False while the replicas in the lead's zone lack the capacity for all of its gathers.
  bool prefers_own_zone = true;
  // The calls of the gather that a host gets before others are spread to further replicas.
  uint32_t concurrent_call_count = 1;
};

class ReplicaSelector {
 public:
  // A superset of some hosts: each has the bit of its id, modulo the size.
  using HostFilter = std::bitset<256>;

  ReplicaSelector(NodeServices& services, Peers& peers, OutlierTable& outliers, HostProber& prober)
      : services_(services), peers_(peers), outliers_(outliers), prober_(prober) {}

  // The replica index, modulo the replica count, at which the shards of a new gather start. One
  // offset for all keeps shards with shifted replica lists on different hosts.
  uint32_t TakeOffset(ServiceKey service, const ReplicaList& first_shard, bool has_given_hosts);
  // The index of the replica to use, starting from `offset`; absent if all are in `excluded`.
  std::optional<uint8_t> Select(const SelectionTerms& terms, const ReplicaList& replicas,
                                uint32_t offset, ReplicaSet excluded);
  // The same among the replicas in `preferred`; absent unless one is healthy enough for this turn.
  std::optional<uint8_t> SelectPreferred(const SelectionTerms& terms, const ReplicaList& replicas,
                                         uint32_t offset, ReplicaSet preferred);
  // False if `host` is silent. The caller then skips it, so it is probed instead.
  bool CheckReachable(HostId host);
  // Such a host counts as silent too, although it may only not have been asked yet.
  [[nodiscard]] bool LacksHandshake(HostId host) const { return peers_.GetBootId(host) == 0; }

  // Whether a replica outside `excluded` is healthy, or is at least much better than `host`.
  bool HasBetterReplica(const SelectionTerms& terms, const ReplicaList& replicas, HostId host,
                        ReplicaSet excluded);

  // Whether `host` is silent, or it or `service` on it is in the OutlierTable.
  bool IsOutlier(ServiceKey service, HostId host) { return IsAvoided({service}, host); }
  // The same, unless the other hosts lack the capacity to do without it.
  bool IsAvoided(const SelectionTerms& terms, HostId host) {
    return GetStanding(terms, host).turn_share < 1;
  }
  bool IsLessHealthy(const SelectionTerms& terms, HostId host, HostId other_host) {
    return GetStanding(terms, host).turn_share < GetStanding(terms, other_host).turn_share;
  }
  // Whether the table says that `host`, or `service` on it, answers but is late.
  [[nodiscard]] bool IsSlow(ServiceKey service, HostId host) const {
    return GetDelay(service, host) > Duration::zero();
  }
  // By how much the table says that `host`, or `service` on it, is late.
  [[nodiscard]] Duration GetDelay(ServiceKey service, HostId host) const;

  // The host with the least penalty is the best relay for `targets`.
  Duration GetRelayPenalty(HostId host, const HostFilter& targets);
  // A request that `relay` was to forward to `target` has not arrived.
  void RecordRelayLoss(HostId relay, HostId target);
  // A restarted host drops datagrams from hosts with which it has had no handshake, and they drop
  // its datagrams.
  [[nodiscard]] bool NeedsDirectFrames(HostId host) const {
    return peers_.HasRecentlyRestarted(host);
  }
  ZoneDistances& GetZoneDistances() { return prober_.GetZoneDistances(); }

 private:
  struct Standing {
    // The share of its turns that the host keeps beside a healthy replica. It is never 0, so that
    // it also orders the replicas of a shard that has only outliers.
    double turn_share = 1;
    double progress = 0;  // Of its youngest entry; see Outlier.
    Duration age{};
  };
  struct RelayLosses {
    Time expiry = Time::min();
    HostFilter targets;
  };
  using Standings = absl::InlinedVector<Standing, kMaxReplicaCount>;

  // The entry for the whole host, or else what this lead's own Pings have shown.
  [[nodiscard]] std::optional<Outlier> FindHostOutlier(HostId host) const;
  Standing GetStanding(const SelectionTerms& terms, HostId host);
  Standings ListStandings(const SelectionTerms& terms, const ReplicaList& replicas);
  // Sends a Ping in place of a call that `host` does not get, if its state needs a confirmation.
  void ProbeSkippedHost(HostId host);

  NodeServices& services_;
  Peers& peers_;
  OutlierTable& outliers_;
  HostProber& prober_;
  absl::flat_hash_map<HostId, RelayLosses> relay_losses_;
  // Indexed by a hash of the service and the gather's first shard.
  std::array<std::optional<uint32_t>, 256> next_turns_;
  uint32_t used_counter_count_ = 0;
};

}  // namespace coflow
