// Asks the hosts of the cluster for an owner's witness set, in the order of their distance from the
// owner. Most searches are stopped after the nearest hosts; one that finds nothing visits them all.
#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "core/peer/transmitter.h"
#include "wire/witness_frames.h"

namespace coflow {

// The hosts after `owner` by id, cyclically, have increasing distances.
inline size_t GetRingDistance(HostId owner, HostId host) {
  return static_cast<HostId>(host - owner);
}

// The number of ids. A removed owner can have a higher one than every member.
inline size_t GetRingSize(const Membership& membership, HostId owner) {
  return std::max(membership.link_mbps.size(), size_t{owner} + 1);
}

// Calls `visit` for the other members in that order, from `offset` ids after `owner`, until it
// returns false. Returns the offset of that host, or GetRingSize.
template <typename Visitor>
size_t VisitRing(const Membership& membership, HostId owner, size_t offset, Visitor visit) {
  const size_t id_count = GetRingSize(membership, owner);
  for (; offset < id_count; ++offset) {
    const auto host = static_cast<HostId>((owner + offset) % id_count);
    if (membership.Contains(host) && !visit(host)) break;
  }
  return offset;
}

class WitnessSearch {
 public:
  // `on_progress` runs when the results of the const methods may have changed with time.
  WitnessSearch(NodeServices& services, Transmitter& transmitter, HostId owner,
                std::function<void()> on_progress);

  [[nodiscard]] uint64_t GetRequestId() const { return request_id_; }
  // Queries `host` out of order, unless it has responded.
  void QueryHost(HostId host);
  void HandleResponse(HostId host, const WitnessStateFrame& frame);
  // Visits the hosts that have not responded once more, because the membership has changed.
  void RestartWalk() { offset_ = 1; }
  // Until this call, the search goes at the pace of the handshakes.
  void Accelerate();
  // No commit waits for the silent hosts any more.
  void Decelerate() { is_decelerated_ = true; }

  [[nodiscard]] bool HasResponded(HostId host) const {
    return host < has_responded_.size() && has_responded_[host];
  }
  [[nodiscard]] bool HasAllResponses() const;
  [[nodiscard]] bool IsQueried(HostId host) const { return queries_.contains(host); }
  // Whether `host` has neither responded nor had time to.
  [[nodiscard]] bool IsAwaited(HostId host) const;
  // Whether it has visited every host, and too few are silent to hide a witness set or it has
  // timed out.
  [[nodiscard]] bool IsFinished() const;
  [[nodiscard]] bool HasTimedOut() const;
  // Whether it has timed out although a commit waits for it.
  [[nodiscard]] bool IsOverdue() const { return is_accelerated_ && HasTimedOut(); }
  // Whether most hosts saw the owner being added, and no earlier search by it.
  [[nodiscard]] bool IsOwnerNew() const;
  // Whether the silent hosts may be all the voters of a set that no other host knows.
  [[nodiscard]] bool MaySilentHostsHaveSet() const;
  // Up to `count` of the queried hosts that have not responded.
  [[nodiscard]] std::vector<HostId> ListSilentHosts(size_t count) const;

 private:
  struct Query {
    int attempt_count = 0;
    Time retry_time;
  };

  [[nodiscard]] size_t CountAwaitedHosts() const;
  [[nodiscard]] Duration GetSilentQueryInterval() const;
  void SendQuery(HostId host, Query& query);
  void SendBatch();

  NodeServices& services_;
  Transmitter& transmitter_;
  HostId owner_;
  std::function<void()> on_progress_;
  uint64_t request_id_;
  Time start_time_;
  size_t offset_ = 1;
  size_t batch_count_ = 0;
  bool is_accelerated_ = false;
  bool is_decelerated_ = false;
  std::vector<bool> has_responded_;  // By host id.
  std::map<HostId, Query> queries_;  // Without a response.
  // From the responses; see WitnessStateFrame.
  size_t store_count_ = 0;
  size_t new_owner_count_ = 0;
  absl::btree_set<HostId> known_owners_;
  Timer timer_;
};

}  // namespace coflow
