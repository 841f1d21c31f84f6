// A coordinator's connection to one host: it has the host store the ballot and the witness set, and
// keeps a session in which it compares and updates the host's replica.
#pragma once

#include "core/replication/change_stream.h"
#include "core/replication/witness_set.h"

namespace coflow {

enum class WitnessState : uint8_t {
  kOpening,   // The host has been asked to store the ballot.
  kVoted,     // It has, and has no session.
  kScanning,  // It has a session, and its replica is being compared with this host's.
  kScanned,
};

constexpr bool IsValidTransition(WitnessState from, WitnessState to) {
  using enum WitnessState;
  return to == kOpening || (to == kScanned ? from == kScanning : from == kOpening);
}

// What the links of one coordinator share.
struct Coordination {
  NodeServices& services;
  Transmitter& transmitter;
  Peers& peers;
  LogWriter& log;
  const HostId owner;
  const FactTable& table;
  Ballot ballot;
  WitnessSet witnesses;
};

class WitnessLink {
 public:
  WitnessLink(const Coordination& coordination, HostId peer);

  [[nodiscard]] bool HasSession() const { return state >= WitnessState::kScanning; }
  // Whether the host has stored the ballot and the current witness set.
  [[nodiscard]] bool HasStoredSet() const;
  // Whether its replica has every change that was made before the last call of MarkFillIndex.
  [[nodiscard]] bool IsFilled() const;
  // Whether a request or a change has no response yet.
  [[nodiscard]] bool IsWaiting() const;
  // When the session began, or the host last acknowledged a change.
  [[nodiscard]] Time GetResponseTime() const { return clock_offset_time_; }
  // At most this share of this host's time does not pass on the host's clock.
  [[nodiscard]] double BoundClockLagRate() const;
  // `time` on the host's clock. It errs on the early side, also if that clock is the slower one.
  [[nodiscard]] Time ConvertTime(Time time, Time now) const;

  // Ends the session, and starts again with the current ballot.
  void Open(bool with_session);
  // Sends the current witness set and requests the host's state, in the same session.
  void RequestState();
  // Sends the requests that have no response, and restarts their backoff, unless the last ones may
  // still be in a queue.
  void RepeatRequests();
  void StopRetries();
  void ResumeRetries();
  void MarkFillIndex() { fill_index_ = stream.GetEndIndex(); }

  // `frame` must have this link's request id and the current ballot. Returns true if it starts a
  // session.
  bool HandleState(const WitnessStateFrame& frame);
  void HandleAck(const WitnessAckFrame& frame);
  // Returns the host's values of the facts that differ, in the order of SortChanges, once the
  // whole replica has been compared. A status depends on the facts before it, so a replica is
  // merged whole or not at all.
  std::optional<std::vector<FactChange>> HandlePage(const WitnessPageFrame& frame);

  const HostId host;
  WitnessState state = WitnessState::kOpening;
  bool needs_session = false;
  bool has_voted = false;      // For any ballot of this coordinator.
  bool was_scanned = false;    // In any session.
  bool has_watermark = false;  // By the first response of the session, or a later acknowledgement.
  // These four are from the last WitnessStateFrame.
  DirectoryId directory_id = 0;
  bool is_draining = false;
  bool is_leaving = false;
  bool may_erase_facts = false;
  bool is_irreplaceable = false;  // See WitnessOpenFrame.
  int silent_tick_count = 0;
  uint64_t request_id = 0;
  Time request_time;
  WitnessStateFrame response;  // The first one since Open.
  Duration clock_offset{};     // A recent lower bound on the host's clock less this host's.
  FactId scan_cursor;          // The facts before it have been compared.
  absl::btree_map<FactId, FactChange> differences;  // The host's values, until the scan ends.
  ChangeStream stream;

 private:
  void AwaitResponse(Retry& retry, Duration sync_time);
  void SendOpen();
  void RequestPage();
  void SendScan();
  void RecordDifferences(const WitnessPageFrame& page, const std::vector<Fact>& facts);

  const Coordination& coordination_;
  bool needs_state_ = false;
  FactVersion stored_set_version_;
  uint64_t fill_index_ = 0;
  Time repeat_time_;  // Of the last RepeatRequests.
  Time clock_offset_time_;
  Time first_reading_time_;
  Duration max_first_offset_{};  // An upper bound on the offset at that time.
  Retry open_retry_;
  Retry scan_retry_;
};

}  // namespace coflow
