// Asks the hosts of the cluster for an owner's witness set, in their CandidateOrder.
// It changes nothing on them. Most searches are stopped after the first hosts; one of an
// owner that finds nothing visits them all.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>

#include "core/peer/peers.h"
#include "core/replication/candidate_order.h"
#include "core/replication/registrars.h"
#include "core/replication/witness_set.h"

namespace coflow {

class WitnessSearch {
 public:
  // `stored_set` is this host's own, if it has one. `on_progress` runs when the results of the
  // const methods may have changed with time.
  WitnessSearch(NodeServices& services, Transmitter& transmitter, Peers& peers, HostId owner,
                const WitnessSet& stored_set, std::function<void()> on_progress);

  [[nodiscard]] uint64_t GetRequestId() const { return request_id_; }
  // Queries `host` out of order, or again.
  void QueryHost(HostId host);
  // Queries the voters and the registrars of `set`.
  void QueryMembers(const WitnessSet& set);
  void HandleResponse(HostId host, const WitnessStateFrame& frame);
  // A restarted host may have another directory, so its response no longer counts.
  void HandleIncarnation(HostId host, bool has_restarted);
  // Visits the hosts that have not responded once more.
  void HandleMembership();
  // Until this call, the search goes at the pace of the handshakes.
  void Accelerate();

  [[nodiscard]] const std::map<HostId, WitnessStateFrame>& GetResponses() const {
    return responses_;
  }
  [[nodiscard]] const WitnessStateFrame* FindResponse(HostId host) const;
  [[nodiscard]] bool HasResponded(HostId host) const { return responses_.contains(host); }
  [[nodiscard]] bool HasVisitedAllHosts() const;
  [[nodiscard]] bool HasAllResponses() const {
    return HasVisitedAllHosts() && queries_.empty() && silent_times_.empty();
  }
  [[nodiscard]] bool HasStore(HostId host) const;  // False unless it has responded.
  // Those that were queried, and have neither responded nor had time to.
  [[nodiscard]] size_t CountAwaitedHosts() const { return queries_.size(); }
  [[nodiscard]] const CandidateOrder& GetOrder() const { return order_; }
  // The first of the hosts that have not responded.
  [[nodiscard]] std::vector<HostId> ListSilentHosts() const;
  // Whether half of the candidate voters have responded, and the others and the candidate
  // registrars have missed a query.
  [[nodiscard]] bool HasCandidateQuorum() const;
  // Voters for a first set: the first hosts that have responded with a store.
  [[nodiscard]] Voters ChooseFirstVoters() const;

  // Whether half of each list of `set` have responded with their recorded directories, and would
  // store `recovered_set`.
  [[nodiscard]] bool CanTellRegistrars(const WitnessSet& set,
                                       const WitnessSet& recovered_set) const;
  // The registrars that may know of a recovery from `set`, unless the others rule one out.
  [[nodiscard]] std::vector<HostId> ListUnconfirmedRegistrars(const WitnessSet& set) const;

  // The newest set of each history that it has found.
  [[nodiscard]] const std::map<HistoryId, WitnessSet>& GetSets() const { return sets_; }
  // That includes a history that only backups have shown, if another one overrides them.
  [[nodiscard]] bool IsSuperseded(HistoryId history) const;
  // The set of the only history that is not superseded. Null if there is none, or a conflict.
  [[nodiscard]] const WitnessSet* FindCurrentSet() const;

 private:
  struct Query {
    int attempt_count = 0;
    Time retry_time;
  };

  // Whether `registrar` has responded with its recorded directory.
  [[nodiscard]] bool IsUnchanged(const Registrar& registrar) const;
  void AddSet(const WitnessSet& set, bool is_backup);
  [[nodiscard]] bool IsPending(HostId host) const {
    return queries_.contains(host) || silent_times_.contains(host);
  }
  [[nodiscard]] bool IsOwner() const { return owner_ == services_.options.host; }
  [[nodiscard]] bool HasMoreHostsToVisit() const;
  [[nodiscard]] Duration GetSilentQueryInterval() const;
  void SendQuery(HostId host);
  void ForgetQuery(HostId host);
  // Returns false if more are due.
  bool RepeatQueries();
  void SendBatch();

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  HostId owner_;
  std::function<void()> on_progress_;
  uint64_t request_id_;
  CandidateOrder order_;
  size_t offset_ = 0;
  size_t batch_count_ = 0;
  bool is_accelerated_ = false;
  std::map<HostId, WitnessStateFrame> responses_;
  std::map<HostId, Query> queries_;  // The awaited hosts.
  // The other hosts without a response, and when each was last queried.
  absl::flat_hash_map<HostId, Time> silent_times_;
  absl::btree_set<std::pair<Time, HostId>> silent_queue_;
  Time acceleration_time_ = Time::min();  // The queries before it are due.
  std::map<HistoryId, WitnessSet> sets_;
  std::set<HistoryId> live_histories_;  // Shown by this host, or by a replica that is no backup.
  Timer timer_;
};

}  // namespace coflow
