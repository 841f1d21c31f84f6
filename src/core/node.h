// The sans-IO protocol core of one host: its sender, receiver and lead. The daemon and the
// simulator both drive it. It reads no clock, and its behaviour depends only on its inputs.
// Single-threaded.
//
// A driver hands over a batch of inputs, calls Poll, and sleeps until the next input, a completion
// in the store, or the time that Poll returned. `now` never decreases.
#pragma once

#include "base/options.h"
#include "base/registration_locks.h"
#include "base/working_set.h"
#include "core/counters.h"
#include "core/directory/directory_page.h"
#include "core/environment.h"
#include "core/history.h"
#include "core/orphan_report.h"
#include "core/outlier_report.h"
#include "sched/policy.h"
#include "store/store.h"

namespace coflow {

class Node {
 public:
  // Replays `store`. Without one, the node runs only gathers. The arguments must outlive the node.
  Node(NodeOptions options, Environment& environment, Store* store, Policy& policy, Time now);
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;
  ~Node();

  // `plaintext` is authenticated as coming from `origin`, for this host. It may be a duplicate or a
  // replay. If it ends with a whole reply whose checksum the driver has verified, `verified_reply`
  // may hold those bytes, which saves a copy.
  void HandleDatagram(Time now, const DatagramOrigin& origin, Bytes plaintext,
                      PayloadRef verified_reply = nullptr);
  // For an authenticated datagram that the driver handles itself. Returns false if the driver must
  // drop it, because it is a replay or comes from an incarnation that is not yet verified.
  [[nodiscard]] bool AcceptDatagram(Time now, const DatagramOrigin& origin);
  // `uid` is the caller's, from the kernel; 0 may act on any coflow.
  void HandleRequest(Time now, RequestHandle handle, uint32_t uid, ClientRequest request);
  // Forgets the client's requests. Its coflows and flows keep running.
  void HandleDisconnect(ClientId client);
  // While a client is slow to read its replies, its gathers get no grants.
  void SetClientSlow(ClientId client, bool is_slow);

  // Runs timers and schedulers, and sends what is due. Returns the next timeout, or kNever.
  Time Poll(Time now);
  // The same, if the only inputs since the last Poll were datagrams and requests, and so no
  // completion in the store. It skips the layers of stored coflows if none of those concerned them.
  Time PollAfterMessages(Time now);
  // Call after each iteration of the event loop, with the time that it took, including any wait for
  // a core. The ports then plan with the rate that the CPU sustains.
  void NoteBusyTime(Duration time);
  // A datagram from `peer` will probably follow.
  void PrefetchPeer(HostId peer) const;
  // Lists the state that a call needs; see base/working_set.h.
  void ListHotState(CacheLineList& list) const;
  // Call before HandleDatagram, with the time for which the datagram waited in the socket.
  void NoteSocketDelay(Time now, Duration delay);

  // Takes effect at once; new hosts get a handshake.
  void SetMembership(Time now, std::shared_ptr<const Membership> membership);
  // The rack and the zone that this host publishes in the directory.
  void SetLabels(Time now, const HostLabels& labels);
  // For a joiner: `seed` has answered a JoinRequest, and the driver has its address. Report the
  // first seeds before the first Poll; without one, this host starts a new cluster.
  void HandleSeed(Time now, HostId seed);
  // What the processes of earlier incarnations have yet to renew. Call it before the first Poll,
  // and after each change.
  void SetPendingRenewals(Time now, PendingRenewals renewals);
  // An id for a host that joins at `address`; absent if nearly all are taken. See ComputeJoinerId.
  std::optional<HostId> OfferId(Time now, std::string_view address, uint64_t first_attempt);
  // A few hosts that are probably running, as the seeds of the node that replaces this one.
  [[nodiscard]] std::vector<HostId> ListContacts() const;
  [[nodiscard]] bool HasLiveRecord(HostId host) const;
  // Until this time, readers of the directory should wait for its load.
  [[nodiscard]] Time GetDirectoryLoadDeadline() const;
  // Whether the other hosts very probably find the shards of `service` here.
  [[nodiscard]] bool IsServicePublished(std::string_view service) const;
  // The first page has the cursor 0.
  [[nodiscard]] DirectoryPage ListDirectory(HostId cursor) const;
  // While draining, Open fails with kUnavailable, and new inbound coflows and calls are refused.
  // The node still leads gathers, which leave nothing behind on it.
  void SetDraining(bool is_draining);
  // Set while the drain cannot end, because a witness set would keep fewer than two directories.
  [[nodiscard]] std::optional<Error> GetDrainError() const;
  // Sends a Ping to each host that shares flows or facts with this one. Until it responds, they
  // count in the gauges unrepaired_flows and lagging_witnesses, which otherwise show a loss only
  // when a heartbeat is overdue.
  void ConfirmPeers(Time now);
  // The part of draining that concerns calls.
  void RefuseNewCalls();
  // These two tell a driver when a graceful stop may end. They visit every call or gather.
  // True while a call is queued or running, or its reply has yet to be sent.
  [[nodiscard]] bool HasUnfinishedCalls();
  // Absent if no gather is running.
  [[nodiscard]] std::optional<Time> GetLatestGatherDeadline() const;
  // kNever if no gather is running.
  [[nodiscard]] Time GetEarliestGatherStartTime() const;
  // Set for good once this node knows that another daemon has run with its host id.
  [[nodiscard]] std::optional<Error> GetFencingError() const;
  // `coflow init`: starts this host's first history although hosts are silent. Fails if any host
  // knows an earlier one, or unless most hosts and most of its candidate voters respond.
  // The callbacks of these two run once, from Poll, or at once on a node without a store.
  void InitializeHistory(Time now, InitializationCallback callback);
  // `coflow recover`: if this host has no quorum, starts a new history from the replicas that
  // respond. The inherited flows are quarantined unless `assume_current`.
  void RecoverHistory(Time now, bool assume_current, RecoveryCallback callback);
  [[nodiscard]] HistoryStatus GetHistoryStatus() const;
  // Requests a sync, and tells the peers of the exit. Call before a clean exit, then send the
  // datagrams and wait until the store is durable.
  void PrepareShutdown(Time now);

  // The next kMaxOrphanPageSize orphans after the one with id `after`. Those of one coflow and
  // receiver are adjacent.
  [[nodiscard]] std::vector<OrphanReport> ListOrphans(Time now, const std::optional<CopyId>& after);
  // The receivers, this host included, for which ListOrphans is not yet complete.
  [[nodiscard]] std::vector<HostId> ListReceiversInOrphanReview() const;
  // Whether this host holds the second copy `id`. For the simulator's checks.
  [[nodiscard]] bool HasCopy(const CopyId& id);
  // The bytes are on the disk. They are intact only if their checksum is `id.checksum`.
  [[nodiscard]] Result<PayloadRef> GetOrphanPayload(const CopyId& id);
  // Starts to erase the orphans of one coflow and receiver. Returns false if there are none.
  bool PruneOrphans(Time now, CoflowKey key, HostId receiver);

  [[nodiscard]] NodeMetrics GetMetrics() const;
  // The next two reports are as of the last input or Poll, or of this call.
  void AdvanceTime(Time now);
  [[nodiscard]] std::vector<ServiceReport> ListServices() const;
  // See OutlierTable::ListOutliers.
  [[nodiscard]] std::vector<OutlierReport> ListOutliers(
      std::span<const ServiceIdentity> services) const;

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace coflow
