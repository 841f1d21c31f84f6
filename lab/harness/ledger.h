// Folds a history into a summary whose size depends on the coflows, not on the flows. Summaries of
// different machines merge. The checker and the result read only this and the trace.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>

#include "harness/history.h"

namespace coflow {

// What any client or sender observed of a coflow.
enum Observation : uint16_t {
  kSawComplete = 1 << 0,  // A status, or a successful Send.
  kSawMissed = 1 << 1,    // A status, or a Send that failed with kMissed.
  kSawDemoted = 1 << 2,
  kSawAdmitted = 1 << 3,
  kSawOutcomeUnknown = 1 << 4,
  kSawSendAfterDeadline = 1 << 5,
  kSawPriorityRevert = 1 << 6,  // One incarnation of a sender stamped normal after demoted.
};

struct Interval {
  Duration start{};
  Duration end{};
};

// What the lead's watcher saw, and when.
struct LeadObservation {
  Duration opened{};
  std::optional<Duration> admitted;
  std::optional<Duration> demoted;
  std::optional<Duration> completed;
  MissReason miss_reason = MissReason::kNone;
  bool is_missed = false;
  bool is_at_risk = false;
  bool is_outcome_unknown = false;
  bool is_refused = false;  // The watch ended with another error.
};

struct CoflowRecord {
  uint16_t observations = 0;
  uint32_t verified_receiver_count = 0;  // Receivers that read all their flows.
  std::optional<LeadObservation> lead;
  std::optional<Duration> first_demoted_stamp;
  std::vector<Interval> normal_intervals;  // When a sender stamped normal; none contains another.

  void AddNormalInterval(Interval interval);
  void AddDemotedStamp(Duration time);
};

// When a host that is not in the coflow's trace stamped normal: it sent back its backup of a flow
// within one host.
struct BackupInterval {
  CoflowIndex coflow = 0;
  HostId host = 0;
  Interval interval;
};

// A last read that lacked flows and did not say missed.
struct FailedRead {
  CoflowIndex coflow = 0;
  HostId host = 0;
  Duration time{};
  bool claimed_complete = false;
};

// A watcher whose first complete, demoted, missed or at_risk came after the deadline.
struct LateNotice {
  CoflowIndex coflow = 0;
  HostId host = 0;
  Duration deadline{};
  Duration time{};
  Duration stall{};  // How long the watcher was not registered, or did not run.
};

struct FaultRecord {
  FaultKind kind = FaultKind::kKill;
  HostId host = 0;
  Interval interval;
};

struct Violations {
  static constexpr size_t kMaxExampleCount = 20;

  std::map<std::string, uint64_t> counts;  // By promise: "P1" to "P4", and "progress".
  std::vector<std::string> examples;

  void Add(const std::string& promise, std::string_view description);
  void Merge(const Violations& other);
  [[nodiscard]] uint64_t CountAll() const;
};

// Counts of durations, in buckets that are 6% wide.
class DurationHistogram {
 public:
  void Add(Duration duration);
  void Merge(const DurationHistogram& other);
  [[nodiscard]] Duration GetQuantile(double quantile) const;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(counts_);
  }

 private:
  std::vector<uint64_t> counts_;
};

struct RunSummary {
  std::vector<CoflowRecord> coflows;  // Indexed by CoflowIndex.
  std::vector<FailedRead> failed_reads;
  std::vector<LateNotice> late_notices;
  std::vector<FaultRecord> faults;
  std::vector<BackupInterval> backup_intervals;
  Violations violations;  // Those that one host's events prove.
  DurationHistogram open_lag;
  DurationHistogram send_lag;

  void Merge(const RunSummary& other);
};

class Ledger final : public EventSink {
 public:
  explicit Ledger(const Trace& trace);

  void Record(const Event& event) override;
  // Ends the history at `end_time`: unfinished requests become violations. Call once.
  RunSummary Finish(Duration end_time);

 private:
  struct Watcher {
    Duration deadline{};
    Duration registration_lag{};
    Status status = Status::kPending;
    bool needs_notice = true;
    bool has_update = false;  // Since the last registration.
  };
  struct HostState {
    absl::flat_hash_map<CoflowIndex, int64_t> request_counts;
    absl::flat_hash_map<CoflowIndex, Watcher> watchers;
    absl::flat_hash_map<CoflowIndex, Duration> normal_since;
    absl::flat_hash_set<CoflowIndex> stamped_demoted;
    std::vector<Interval> stalls;
    std::vector<size_t> open_faults;
  };

  void AddViolation(const std::string& promise, const Event& event, std::string_view description);
  void CountRequest(const Event& event, int change);
  void RecordWatch(const Event& event);
  void RecordNotice(const Event& event);
  void RecordUpdate(const Event& event);
  void RecordSend(const Event& event);
  void RecordReadResult(const Event& event);
  void RecordStampEvent(const Event& event);
  void RecordFaultEvent(const Event& event);
  void ObserveReply(const Event& event);
  void CloseNormalInterval(CoflowIndex coflow, HostId host, Interval interval);
  void CloseStamps(HostId host_id, Duration time);
  [[nodiscard]] Duration MeasureStall(const LateNotice& notice) const;

  const Trace& trace_;
  RunSummary summary_;
  std::vector<HostState> hosts_;
  std::vector<Interval> process_stalls_;
};

}  // namespace coflow
