// Looks for the flows that this host lacks and that their holders do not return. A mirror or a
// replaced holder can have left a copy on any host, so every host is asked to offer its copies. A
// flow that is still absent when all have done so is lost.
#pragma once

#include <set>

#include "core/retention/scrubber.h"

namespace coflow {

// Of the hosts that are listed or declared removed. It is never 0.
uint64_t ComputeMembershipDigest(const Membership& membership);

class CopySearch {
 public:
  CopySearch(NodeServices& services, Transmitter& transmitter, Peers& peers,
             const PeerMonitor& holder_monitor, Inventory& inventory, Scrubber& scrubber);

  // Call after any change of the holding. While flows are absent, an overdue holder starts a
  // search.
  void HandleChange(const Holding& holding);
  // Does nothing if a search has begun since the last call of Invalidate.
  void Start();
  // Call when a flow becomes missing, because this host has declined the earlier offers of it.
  void Invalidate() { is_current_ = false; }
  void HandleAck(HostId peer, const CopySearchFrame& frame);
  // The new incarnation can have another disk.
  void HandleIncarnation(HostId peer);
  void HandleMembership();

  [[nodiscard]] bool HasAbsentFlows() const { return !reported_loss_counts_.empty(); }
  // Whether every host has offered its copies, or has been silent for outcome_timeout.
  [[nodiscard]] bool IsSettled() const;
  // `host` was the holder of a flow that is now sought.
  void AddHolder(HostId host) { unsearched_holders_.insert(host); }
  // A host that has not offered all its copies. That can be a holder that the cluster file omits
  // without listing it in removed_host_ids, since the file may be outdated.
  [[nodiscard]] std::optional<HostId> FindPendingHost() const;
  // Whether `host` has responded, but may know of hosts that this search does not ask.
  [[nodiscard]] bool HasOtherClusterFile(HostId host) const;
  // The lost flows that a pending host may have.
  [[nodiscard]] size_t CountSoughtFlows() const;

 private:
  struct Request {
    Request(CopySearch& search, HostId host);

    Time start_time;
    bool has_other_cluster_file = false;
    Retry retry;
  };

  void AskHost(HostId host, Duration delay);
  void HandleTick();

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  const PeerMonitor& holder_monitor_;
  Inventory& inventory_;
  Scrubber& scrubber_;

  // The holdings with absent flows, and how many of those the counter flows_lost includes.
  absl::btree_map<CoflowKey, size_t> reported_loss_counts_;
  uint64_t search_id_ = 0;  // 0 if there is no search.
  uint64_t membership_digest_ = 0;
  bool is_current_ = false;
  bool was_settled_ = false;  // At the last tick.
  std::map<HostId, Request> requests_;
  std::set<HostId> unsearched_holders_;
  Timer timer_;
};

}  // namespace coflow
