// Asks the hosts of the cluster for an owner's witness set, in the order of their distance from the
// owner. It changes nothing on them. Most searches are stopped after the nearest hosts; one that
// finds nothing visits them all.
#pragma once

#include <map>

#include "core/peer/transmitter.h"
#include "core/replication/host_order.h"
#include "core/replication/registrars.h"
#include "core/replication/witness_set.h"

namespace coflow {

class WitnessSearch {
 public:
  // `stored_set` is this host's own, if it has one. `on_progress` runs when the results of the
  // const methods may have changed with time.
  WitnessSearch(NodeServices& services, Transmitter& transmitter, HostId owner,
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
  [[nodiscard]] bool HasAllResponses() const { return HasVisitedAllHosts() && queries_.empty(); }
  [[nodiscard]] bool HasStore(HostId host) const;  // False unless it has responded.
  // Those that were queried, and have neither responded nor had time to.
  [[nodiscard]] size_t CountAwaitedHosts() const;
  // The nearest of the hosts that have not responded.
  [[nodiscard]] std::vector<HostId> ListSilentHosts() const;
  // Whether half of the candidate voters have responded, and the others have missed a query.
  [[nodiscard]] bool HasCandidateQuorum() const;
  // Voters for a first set: the nearest hosts that have responded with a store.
  [[nodiscard]] Voters ChooseFirstVoters() const;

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

  void AddSet(const WitnessSet& set, bool is_backup);
  void SendQuery(HostId host, Query& query);
  void SendBatch();

  NodeServices& services_;
  Transmitter& transmitter_;
  HostId owner_;
  std::function<void()> on_progress_;
  uint64_t request_id_;
  size_t offset_ = 1;
  size_t batch_count_ = 0;
  bool is_accelerated_ = false;
  std::map<HostId, WitnessStateFrame> responses_;
  std::map<HostId, Query> queries_;  // Without a response.
  std::map<HistoryId, WitnessSet> sets_;
  std::set<HistoryId> live_histories_;  // Shown by this host, or by a replica that is no backup.
  Timer timer_;
};

}  // namespace coflow
