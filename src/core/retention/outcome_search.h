// Asks the witnesses of a silent lead whether it has committed the success of a coflow, of which
// this host has a sealed manifest.
//
// A success on a single replica may yet be superseded by the lead's next incarnation. It is final
// once a write quorum has synced it in a session of the lead itself, since a deputy also spreads
// uncommitted facts. If the lead is declared removed, it has no next incarnation.
#pragma once

#include <deque>

#include "core/retention/inventory.h"
#include "core/status/follower.h"

namespace coflow {

class OutcomeSearch {
 public:
  OutcomeSearch(NodeServices& services, Transmitter& transmitter, Follower& follower,
                Inventory& inventory);

  // Call after any change of the view or the holding.
  void HandleChange(CoflowKey key);
  // Searches now, unless `holding` cannot be part of a committed success. The end of a search
  // counts as a change of the holding.
  void StartSearch(const Holding& holding);
  [[nodiscard]] bool IsSearching(CoflowKey key) const { return searches_.contains(key); }
  void HandleResponse(HostId peer, const LeadFactFrame& frame);

 private:
  struct Search {
    HostId lead = kUnknownHost;
    int round_count = 0;
    WitnessSet witnesses;  // The newest set in `responses`.
    absl::btree_map<HostId, LeadFactFrame> responses;
  };

  [[nodiscard]] bool IsEligible(const Holding* holding) const;
  [[nodiscard]] std::optional<Outcome> FindFinalSuccess(const Search& search) const;
  void SendQueries(CoflowKey key, const Search& search);
  void AdvanceSearches();
  void FinishSearch(CoflowKey key);
  void StartQueuedSearches();

  NodeServices& services_;
  Transmitter& transmitter_;
  Follower& follower_;
  Inventory& inventory_;
  std::map<CoflowKey, Search> searches_;
  // The holdings that have been queued, and whether their lead was declared removed by then.
  absl::btree_map<CoflowKey, bool> was_lead_removed_;
  std::deque<CoflowKey> queued_keys_;
  absl::btree_set<CoflowKey> timed_out_keys_;  // They are queued again by retry_timer_.
  Timer round_timer_;
  Timer retry_timer_;
};

}  // namespace coflow
