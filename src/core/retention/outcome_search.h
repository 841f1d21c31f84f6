// Asks the witnesses of a silent lead whether it has committed the success of a coflow, of which
// this host has a sealed manifest.
//
// The lead's next incarnation could supersede a success that is not committed. So a write quorum
// must have synced it in a session of the lead itself, since a deputy also spreads uncommitted
// facts. And because the lead's own disk may lack it, it must be on every witness, and on at least
// two, to survive the loss of a disk. A lead that is declared removed has no next incarnation, so
// its newest version counts. So does the newest one if the lead has announced a success to another
// receiver, or a receiver to a holder, because the commit precedes that.
#pragma once

#include <deque>

#include "core/retention/inventory.h"
#include "core/status/follower.h"

namespace coflow {

class OutcomeSearch {
 public:
  OutcomeSearch(NodeServices& services, Transmitter& transmitter, FactLog& facts,
                Follower& follower, Inventory& inventory);

  // Call after any change of the view or the holding.
  void HandleChange(CoflowKey key);
  // Searches now, unless `holding` cannot be part of a committed success. The end of a search
  // counts as a change of the holding.
  void StartSearch(const Holding& holding);
  [[nodiscard]] bool IsSearching(CoflowKey key) const { return searches_.contains(key); }
  void HandleResponse(HostId peer, const LeadFactFrame& frame);
  void HandleCheck(HostId peer, const OutcomeCheckFrame& frame);

 private:
  struct Search {
    HostId lead = kUnknownHost;
    int round_count = 0;
    WitnessSet witnesses;  // The newest set in `responses`.
    absl::btree_map<HostId, LeadFactFrame> responses;
    // Other receivers and holders. They are asked once a witness has shown a success.
    absl::btree_set<HostId> participants;
    absl::btree_set<HostId> checking_hosts;  // Each has sent an OutcomeCheckFrame.
  };

  [[nodiscard]] bool IsEligible(const Holding* holding) const;
  // The newest version in the responses, if that is a success which the lead has not erased.
  static const LeadFactFrame* FindSuccess(const Search& search);
  [[nodiscard]] bool IsSuccessFinal(const Search& search, const Voters& voters) const;
  // Whether a deputy can make the success final, by copying it to the other witnesses.
  static bool AwaitsDeputy(const Search& search);
  void QueryParticipants(CoflowKey key, Search& search, std::vector<HostId> receivers);
  void SendQueries(CoflowKey key, const Search& search);
  void AdvanceSearches();
  void FinishSearch(CoflowKey key);
  void StartQueuedSearches();

  NodeServices& services_;
  Transmitter& transmitter_;
  FactLog& facts_;
  Follower& follower_;
  Inventory& inventory_;
  std::map<CoflowKey, Search> searches_;
  // The holdings that have been queued, and whether their lead was declared removed by then.
  absl::btree_map<CoflowKey, bool> was_lead_removed_;
  std::deque<CoflowKey> queued_keys_;
  absl::btree_set<CoflowKey> retry_keys_;  // They are queued again by retry_timer_.
  Timer round_timer_;
  Timer retry_timer_;
};

}  // namespace coflow
