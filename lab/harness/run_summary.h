// The summary of a history. Its size depends on the number of coflows, not of flows, and the
// summaries of different machines merge. The checker and the result read only this and the trace.
#pragma once

#include <functional>
#include <map>

#include "harness/history.h"

namespace coflow {

// What any client or sender observed of a coflow.
enum Observation : uint16_t {
  kSawComplete = 1 << 0,  // A status, or a successful Send.
  kSawMissed = 1 << 1,    // A final status, or a Send that failed with kMissed.
  kSawDemoted = 1 << 2,
  kSawAdmitted = 1 << 3,
  kSawOutcomeUnknown = 1 << 4,
  kSawSendAfterDeadline = 1 << 5,
  kSawPriorityRevert = 1 << 6,  // One incarnation of a sender stamped normal after demoted.
  kSawRunningLate = 1 << 7,     // With finish_late: missed, but it can still finish or has done so.
  kSawFinished = 1 << 8,        // With finish_late: a successful Send, or finished_late.
};

struct Interval {
  Duration start{};
  Duration end{};

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(start, end);
  }
};

// What the lead's watcher, or the caller of a gather, saw and when.
struct LeadObservation {
  Duration opened{};
  Duration deadline{};  // When the lead's clock reaches the deadline.
  std::optional<Duration> admitted;
  std::optional<Duration> demoted;
  std::optional<Duration> completed;
  std::optional<Duration> ended;  // Complete or missed.
  MissReason miss_reason = MissReason::kNone;
  bool is_missed = false;
  bool is_at_risk = false;
  bool is_outcome_unknown = false;
  bool is_refused = false;  // The watch ended with another error.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(opened, deadline, admitted, demoted, completed, ended, miss_reason);
    SerializeFlags(codec, is_missed, is_at_risk, is_outcome_unknown, is_refused);
  }
};

// A bit for each switch queue.
using QueueSet = uint8_t;

struct CoflowRecord {
  uint16_t observations = 0;
  uint32_t verified_receiver_count = 0;  // Receivers that read all their flows.
  Duration last_read_time{};             // When the last of those had its bytes.
  std::optional<LeadObservation> lead;
  // The start of the first watch that went from pending to a terminal status without any warning.
  std::optional<Duration> first_direct_watch;
  QueueSet normal_queues = 0;  // The queues that carried payload.
  QueueSet demoted_queues = 0;
  uint64_t arrived_dscps = 0;  // A bit for each DSCP with which payload reached a receiver.
  std::optional<Duration> first_demoted_stamp;
  std::vector<Interval> normal_intervals;  // When a sender stamped normal; none contains another.

  void AddNormalInterval(Interval interval);
  void Merge(const CoflowRecord& other);

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(observations, verified_receiver_count, last_read_time, lead, first_direct_watch,
          normal_queues, demoted_queues, arrived_dscps, first_demoted_stamp, normal_intervals);
  }
};

// When a host that is not in the coflow's trace stamped normal, for example for a second attempt.
struct UnlistedInterval {
  CoflowIndex coflow = 0;
  HostId host = 0;
  Interval interval;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(coflow, host, interval);
  }
};

// The last try of a read, if it lacked flows that the job had not released.
struct FailedRead {
  CoflowIndex coflow = 0;
  HostId host = 0;
  Duration time{};
  std::optional<FlowId> flow_id;  // Absent: the job read all the flows of its host.
  std::optional<Status> status;   // Absent after an error, or with allow_unknown_status.
  std::optional<ErrorCode> error;
  bool allows_unknown_status = false;
  // For a recomputable coflow: when a read on this host last returned `complete`.
  std::optional<Duration> last_complete_time;
  std::vector<FlowId> released_flow_ids;  // Those that a Release of single flows may have freed.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(coflow, host, time, flow_id, status, error, allows_unknown_status, last_complete_time,
          released_flow_ids);
  }
};

// An update that came after it was due.
struct LateNotice {
  CoflowIndex coflow = 0;
  HostId host = 0;
  Duration due_time{};
  Duration time{};
  // A status that must not come after the deadline. Absent: the watcher's first notice was late.
  std::optional<Status> status;
  Duration stall{};  // How long the watcher's whole job was stopped around that time.
  // Only if the notice came while the library may still have waited for the lead's response.
  std::optional<Duration> watch_start;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(coflow, host, due_time, time, status, stall, watch_start);
  }
};

// What happened to one attempt of a flow. Only jobs that send several attempts record these.
struct AttemptRecord {
  enum class Kind : uint8_t {
    kSent,
    kSentLate,   // After the deadline.
    kAccepted,   // Its Send succeeded, or a Read with the status complete returned it.
    kDelivered,  // Another Read returned it.
    kConflict,   // Its Send failed with kConflict.
  };

  CoflowIndex coflow = 0;
  FlowId flow_id = 0;
  uint64_t checksum = 0;
  Kind kind = Kind::kSent;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(coflow, flow_id, checksum, kind);
  }
};

// At `time`, `host` sent an attempt of a flow or was offered a copy of it.
struct CopyHolder {
  CoflowIndex coflow = 0;
  FlowId flow_id = 0;
  HostId host = 0;
  Duration time{};
  uint64_t checksum = 0;  // Of the attempt; 0 for a copy.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(coflow, flow_id, host, time, checksum);
  }
};

struct FaultRecord {
  FaultKind kind = FaultKind::kKill;
  HostId host = 0;
  Interval interval;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(kind, host, interval);
  }
};

struct Violations {
  static constexpr size_t kMaxExampleCount = 3;
  static constexpr size_t kMaxSubjectCount = 10'000;

  struct Subject {
    std::string check;
    CoflowIndex coflow = 0;
    HostId host = kUnknownHost;
    std::string description;
  };

  // By the name of the check, which begins with its promise, as in "P2/late-notice".
  std::map<std::string, uint64_t> counts;
  std::vector<std::string> examples;
  std::vector<Subject>
      subjects;  // Of the first violations that concern one coflow. Merge omits them.

  void Add(const std::string& check, std::string_view description);
  void Add(const std::string& check, const Event& event, std::string_view description);
  void Add(Subject subject);
  void RemoveIf(const std::function<bool(const Subject&)>& predicate);
  void Merge(const Violations& other);
  [[nodiscard]] uint64_t CountAll() const;
  [[nodiscard]] std::map<std::string, uint64_t> CountByPromise() const;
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
  std::vector<AttemptRecord> attempts;
  std::vector<CopyHolder> copy_holders;
  std::vector<FaultRecord> faults;
  std::vector<UnlistedInterval> unlisted_intervals;
  // Notices after the deadline, to watches that began too late to learn it; see WatchLedger.
  uint64_t late_watch_count = 0;
  Violations violations;  // Those that one host's events prove.
  DurationHistogram open_lag;
  DurationHistogram send_lag;

  void Merge(const RunSummary& other);
  // Whether each host and coflow that an entry names exists.
  [[nodiscard]] bool HasValidIndices(uint32_t host_count) const;

  // Leaves out `coflows` and `violations.counts`.
  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(failed_reads, late_notices, attempts, copy_holders, faults, unlisted_intervals,
          late_watch_count, violations.examples, open_lag, send_lag);
  }
};

// Sets `earliest` to `time` if that is earlier, or if `earliest` is absent.
inline void KeepEarliest(std::optional<Duration>& earliest, std::optional<Duration> time) {
  if (time && (!earliest || *time < *earliest)) earliest = time;
}

}  // namespace coflow
