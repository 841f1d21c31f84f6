// Chooses this host's witnesses, keeps a session with each, and replaces a lost one.
//
// The witnesses are the next hosts by id that have a store and are not lost. A starting node does
// not trust its own record of them: it queries them, follows the set with the highest epoch, and
// has a write quorum store that set under a higher epoch, which only this incarnation then uses.
// One witness is replaced at a time, and both others store the new set before the new witness
// counts. So a quorum of an outdated set always includes a host that names the next set.
#pragma once

#include <absl/container/btree_set.h>

#include <list>

#include "core/status/change_stream.h"
#include "core/status/fact_table.h"

namespace coflow {

enum class WitnessState : uint8_t {
  kQuerying,  // Its latest witness set has been requested.
  kIdle,      // It waits for the other witnesses.
  kOpening,   // It has been asked to store the current set.
  kScanning,  // It has a session, and its replica is being compared with this host's.
  kScanned,
};

constexpr bool IsValidTransition(WitnessState from, WitnessState to) {
  return to == WitnessState::kOpening || static_cast<int>(to) == static_cast<int>(from) + 1;
}

class WitnessGroup;

struct WitnessLink {
  WitnessLink(WitnessGroup& group, HostId witness);

  [[nodiscard]] bool HasSession() const { return state >= WitnessState::kScanning; }
  // `time` on the witness's clock. It errs on the early side, also if that clock is the slower one.
  [[nodiscard]] Time ConvertTime(Time time, Time now) const;

  const HostId host;
  WitnessState state = WitnessState::kQuerying;
  uint64_t request_id = 0;
  Time request_time;
  WitnessStateFrame response;
  Duration clock_offset{};  // A recent lower bound on the witness's clock less this host's.
  Time clock_offset_time;
  Duration first_clock_offset{};  // The same, just after `request_time`.
  int silent_tick_count = 0;
  FactId scan_cursor;                               // The facts before it have been compared.
  absl::btree_map<FactId, FactChange> differences;  // The witness's values, until the scan ends.
  ChangeStream stream;
  Retry retry;  // Of the request that the state waits for.
};

class WitnessGroup {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;
    virtual void HandleSession(WitnessLink& link) = 0;
    // The witness's facts in the page's range differ from this host's.
    virtual void HandleDifference(WitnessLink& link, const WitnessPageFrame& page) = 0;
    virtual void HandleScanEnd(WitnessLink& link) = 0;
    // The epoch, a quorum, or a link's state or durable sequence may have changed.
    virtual void HandleProgress() = 0;
    // The last version, once this host has caught up; until then, zero.
    [[nodiscard]] virtual FactVersion GetCompleteVersion() const = 0;
  };

  WitnessGroup(NodeServices& services, Transmitter& transmitter, Peers& peers, LogWriter& log,
               FactTable& table, Delegate& delegate);

  // Call once the table is restored.
  void Start();
  // Monitors the witnesses until the table is empty.
  void StartHeartbeats();
  // A coflow waits for a commit, so requests for a session should not wait for their backoff.
  void RepeatRequests();
  void HandleState(HostId peer, const WitnessStateFrame& frame);
  void HandleAck(HostId peer, const WitnessAckFrame& frame);
  void HandlePage(HostId peer, const WitnessPageFrame& frame);
  void HandleIncarnation(HostId peer, bool has_restarted);
  void HandleMembership();

  [[nodiscard]] std::list<WitnessLink>& GetLinks() { return links_; }
  [[nodiscard]] const std::list<WitnessLink>& GetLinks() const { return links_; }
  // The epoch for new versions; 0 until the first is stored.
  [[nodiscard]] uint64_t GetEpoch() const { return epoch_; }
  // Every read quorum of witnesses intersects every write quorum.
  [[nodiscard]] size_t GetWriteQuorum() const;
  [[nodiscard]] size_t GetReadQuorum() const;

 private:
  friend struct WitnessLink;

  WitnessLink* FindLink(HostId host);
  [[nodiscard]] size_t GetDistance(HostId host) const;
  // The nearest hosts that could be added to the set.
  [[nodiscard]] std::vector<HostId> ListCandidates(size_t count) const;
  // Removes the hosts that cannot be witnesses from `witnesses_`, fills it, and updates the links.
  // Returns true if they changed.
  bool UpdateLinks();
  // The hosts that may have been witnesses, while nearer ones were lost or not yet members.
  [[nodiscard]] absl::btree_set<HostId> ListFormerCandidates() const;
  void QueryHosts(const absl::btree_set<HostId>& hosts);
  void FinishQueryIfReady();
  // Returns true once the search for an earlier set is over.
  bool FinishSearch();
  // Stores the set under the next epoch. `new_host` gets it only once the others have.
  void StartEpoch(HostId new_host = kUnknownHost);
  void AdoptEpochIfStored();
  void OpenSession(WitnessLink& link);
  void StartRequest(WitnessLink& link);
  void SendRequest(WitnessLink& link);
  void HandleTick();
  void QueryCandidates();
  void HandleCandidate(HostId host);
  void SendDismissal(HostId host);

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  LogWriter& log_;
  FactTable& table_;
  Delegate& delegate_;
  WitnessSet witnesses_;
  std::list<WitnessLink> links_;
  bool is_querying_ = true;
  uint64_t durable_epoch_ = 0;  // On this host's disk.
  uint64_t epoch_ = 0;
  uint64_t candidate_request_id_;
  absl::btree_set<HostId> storeless_hosts_;
  Time next_repeat_time_;
  absl::btree_set<HostId> searched_hosts_;  // That have not responded.
  int search_round_count_ = 0;
  Timer search_timer_;
  Timer silence_timer_;  // Searches while the queried hosts are silent, as they may be replaced.
  Timer tick_timer_;
};

}  // namespace coflow
