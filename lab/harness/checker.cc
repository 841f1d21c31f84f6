#include "harness/checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <set>

#include "net/port.h"

namespace coflow {
namespace {

constexpr uint64_t kMinProgressSampleCount = 20;

class Checker {
 public:
  Checker(const Trace& trace, const RunSummary& summary, const CheckOptions& options)
      : trace_(trace),
        summary_(summary),
        options_(options),
        timeline_(trace, summary.faults, options.repair) {
    for (const FailedRead& read : summary.failed_reads) ++failed_read_counts_[read.coflow];
    for (const UnlistedInterval& entry : summary.unlisted_intervals) {
      unlisted_intervals_[entry.coflow].push_back(entry);
    }
    for (const CopyHolder& holder : summary.copy_holders) {
      copy_holders_[{holder.coflow, holder.flow_id}].push_back(holder);
    }
    result_.violations = summary.violations;
    if (!summary.faults.empty()) result_.convergence_max = Duration{};
  }

  CheckResult Check() {
    for (CoflowIndex coflow = 0; coflow < trace_.coflows.size(); ++coflow) {
      const TraceCoflow& entry = trace_.coflows[coflow];
      result_.touches_fault.push_back(
          !timeline_.FindFaults(coflow, {entry.start, entry.GetDeadline()}).empty());
      CheckStatuses(coflow);
      CheckDelivery(coflow);
      CheckQueues(coflow);
      CheckPriorities(coflow);
    }
    std::map<FlowKey, std::vector<AttemptRecord>> attempts;
    for (const AttemptRecord& attempt : summary_.attempts) {
      const FlowKey key(attempt.coflow, attempt.flow_id);
      attempts[key].push_back(attempt);
      if (attempt.kind == AttemptRecord::Kind::kAccepted)
        accepted_checksums_[key] = attempt.checksum;
    }
    for (const auto& [flow, records] : attempts) CheckAttempts(flow.first, flow.second, records);
    for (const FailedRead& read : summary_.failed_reads) CheckFailedRead(read);
    for (const LateNotice& notice : summary_.late_notices) CheckLateNotice(notice);
    CheckProgress();
    return std::move(result_);
  }

 private:
  using FlowKey = std::pair<CoflowIndex, FlowId>;

  void AddViolation(const std::string& check, CoflowIndex coflow, std::string_view description,
                    HostId host = kUnknownHost) {
    result_.violations.Add(
        {check, coflow, host, fmt::format("coflow {}: {}", coflow, description)});
  }

  // Whether there was any of `observations`.
  [[nodiscard]] bool HasObserved(CoflowIndex coflow, uint16_t observations) const {
    return (summary_.coflows[coflow].observations & observations) != 0;
  }

  [[nodiscard]] bool IsAcknowledged(CoflowIndex coflow) const {
    return HasObserved(coflow, kSawComplete | kSawFinished);
  }

  void CheckStatuses(CoflowIndex coflow) {
    const bool is_complete = HasObserved(coflow, kSawComplete);
    if (is_complete && HasObserved(coflow, kSawMissed | kSawRunningLate)) {
      AddViolation("P2/conflict", coflow, "one client saw complete and another saw missed");
    }
    if (HasObserved(coflow, kSawAdmitted) && HasObserved(coflow, kSawDemoted)) {
      AddViolation("P2/conflict", coflow, "one client saw admitted and another saw demoted");
    }
    if (HasObserved(coflow, kSawFinished) && HasObserved(coflow, kSawMissed)) {
      AddViolation("P4/false-success", coflow, "one client saw it finish and another saw it fail");
    }
    if (is_complete && HasObserved(coflow, kSawSendAfterDeadline)) {
      AddViolation("P2/late-complete", coflow, "complete, but a flow was sent after the deadline");
    }
    const CoflowRecord& record = summary_.coflows[coflow];
    if (!record.lead || !record.first_direct_watch) return;
    const std::optional<Duration> decided = std::max(record.lead->admitted, record.lead->demoted);
    if (decided && *record.first_direct_watch < *decided) {
      AddViolation("P2/skipped-step", coflow,
                   fmt::format("the watch that began at {:.6f} s was never told {}",
                               ToSeconds(*record.first_direct_watch),
                               record.lead->admitted ? "admitted" : "demoted"));
    }
  }

  // Only a failed receiver's job may leave a complete coflow unread.
  void CheckDelivery(CoflowIndex coflow) {
    const TraceCoflow& entry = trace_.coflows[coflow];
    const auto failed = failed_read_counts_.find(coflow);
    const uint32_t read_count = summary_.coflows[coflow].verified_receiver_count +
                                (failed == failed_read_counts_.end() ? 0 : failed->second);
    if (!HasObserved(coflow, kSawComplete) || read_count >= entry.receiver_count) return;
    const auto stops_receiving_job = [&](const FaultRecord& fault) {
      const auto flows = trace_.GetFlows(coflow);
      return (KillsDaemon(fault.kind) || fault.kind == FaultKind::kClientRestart) &&
             std::ranges::find(flows, fault.host, &TraceFlow::receiver) != flows.end();
    };
    if (options_.do_jobs_resume ||
        std::ranges::none_of(timeline_.FindFaults(coflow, {entry.start, Duration::max()}),
                             stops_receiving_job)) {
      AddViolation("P1/incomplete", coflow,
                   fmt::format("complete, but only {} of {} receivers read their flows", read_count,
                               entry.receiver_count));
    } else {
      ++result_.unread_complete_count;
    }
  }

  void CheckAttempts(CoflowIndex coflow, FlowId flow_id,
                     const std::vector<AttemptRecord>& records) {
    using Kind = AttemptRecord::Kind;
    const auto count_checksums = [&](Kind first_kind, Kind last_kind) {
      std::set<uint64_t> checksums;
      for (const AttemptRecord& record : records) {
        if (first_kind <= record.kind && record.kind <= last_kind)
          checksums.insert(record.checksum);
      }
      return checksums.size();
    };
    const auto add_violation = [&](const std::string& check, std::string_view description) {
      AddViolation(check, coflow, fmt::format("flow {} {}", flow_id, description));
    };
    // A partial result of a missed coflow can be any attempt.
    const Kind last_accepted_kind = IsAcknowledged(coflow) ? Kind::kDelivered : Kind::kAccepted;
    if (count_checksums(Kind::kAccepted, last_accepted_kind) > 1) {
      add_violation("P1/two-attempts", "was acknowledged or delivered with two different attempts");
    }
    if (HasObserved(coflow, kSawComplete) && count_checksums(Kind::kSent, Kind::kSent) == 0) {
      add_violation("P2/late-complete", "was not sent before the deadline, but is complete");
    }
    if (count_checksums(Kind::kConflict, Kind::kConflict) > 0 &&
        count_checksums(Kind::kSent, Kind::kSentLate) < 2) {
      add_violation("api/unexpected-error", "has only one attempt, whose Send got conflict");
    }
  }

  [[nodiscard]] bool HasLostBothCopies(const FailedRead& read, FlowId flow_id) const {
    const TraceFlow& flow = trace_.GetFlows(read.coflow)[flow_id];
    const FlowKey key(read.coflow, flow_id);
    std::vector<CopyHolder> holders;
    if (const auto entry = copy_holders_.find(key); entry != copy_holders_.end())
      holders = entry->second;
    // A host stops being the second holder when the receiver offers the copy to another.
    const auto has_failed = [&](HostId host, Duration since) {
      Duration end = read.time;
      for (const CopyHolder& next : holders) {
        if (next.checksum == 0 && next.time > since && next.host != host &&
            next.host != read.host) {
          end = std::min(end, next.time);
        }
      }
      return timeline_.HasLostBothCopies(read.host, host, {since, read.time}, end);
    };
    // Without recorded attempts, the sender in the trace has sent the only one.
    const bool has_attempts =
        std::ranges::any_of(holders, [](const CopyHolder& holder) { return holder.checksum != 0; });
    if (!has_attempts && has_failed(flow.sender, trace_.coflows[read.coflow].start)) return true;
    const auto accepted = accepted_checksums_.find(key);
    return std::ranges::any_of(holders, [&](const CopyHolder& holder) {
      const bool is_rejected = holder.checksum != 0 && accepted != accepted_checksums_.end() &&
                               holder.checksum != accepted->second;
      return !is_rejected && has_failed(holder.host, holder.time);
    });
  }

  // A receiver needs its own memory, and the lead's until it has the outcome.
  [[nodiscard]] bool HasLostRecomputableFlows(const FailedRead& read) const {
    const TraceCoflow& entry = trace_.coflows[read.coflow];
    const Interval window{read.last_complete_time.value_or(entry.start), read.time};
    const bool needs_lead = !read.last_complete_time && read.error != ErrorCode::kDataLoss;
    return entry.is_recomputable &&
           std::ranges::any_of(
               timeline_.FindFaults(read.coflow, window), [&](const FaultRecord& fault) {
                 return KillsDaemon(fault.kind) &&
                        (fault.host == read.host || (needs_lead && fault.host == entry.lead));
               });
  }

  [[nodiscard]] ReadFailureCause FindFailureCause(const FailedRead& read, FlowId flow_id) const {
    using enum ReadFailureCause;
    const auto accepted = accepted_checksums_.find({read.coflow, flow_id});
    const auto checksum =
        accepted == accepted_checksums_.end() ? std::nullopt : std::optional(accepted->second);
    const ReadFailureCause cause = options_.find_failure_cause
                                       ? options_.find_failure_cause(read, flow_id, checksum)
                                       : kDestroyed;
    if (cause != kDestroyed || options_.may_destroy_flows) return cause;
    return HasLostBothCopies(read, flow_id) ? kDestroyed : kNone;
  }

  // Acknowledged data must survive unless both holders of one flow fail within the repair time.
  // Even then the read must fail with an error.
  void CheckFailedRead(const FailedRead& read) {
    if (!IsAcknowledged(read.coflow)) return;
    if (read.error == ErrorCode::kNotFound) {
      return AddViolation("P1/false-release", read.coflow,
                          fmt::format("Read on host {} got not_found at {:.6f} s, but no job had "
                                      "released its flows",
                                      read.host, ToSeconds(read.time)),
                          read.host);
    }
    if (!read.status && HasLostRecomputableFlows(read)) return;
    const std::span<const TraceFlow> flows = trace_.GetFlows(read.coflow);
    bool is_expected = false;
    for (FlowId id = 0; !read.status && id < flows.size(); ++id) {
      if (read.flow_id.value_or(id) != id || flows[id].receiver != read.host) continue;
      const ReadFailureCause cause = FindFailureCause(read, id);
      if (std::ranges::binary_search(read.released_flow_ids, id)) {
        is_expected |= cause == ReadFailureCause::kLostHistory;
        continue;
      }
      is_expected |= cause != ReadFailureCause::kNone;
      if (cause != ReadFailureCause::kErased) continue;
      // The flows of a miss expire, so the erasure then only follows from the loss of the success.
      const bool is_missed = HasObserved(read.coflow, kSawMissed);
      return AddViolation(is_missed ? "P1/lost-data" : "P1/erased-data", read.coflow,
                          fmt::format("acknowledged, but a daemon erased the last copy of flow {} "
                                      "of host {} by {:.6f} s",
                                      id, read.host, ToSeconds(read.time)),
                          read.host);
    }
    if (is_expected) {
      ++result_.exempt_read_failure_count;
      return;
    }
    AddViolation(
        read.status == Status::kComplete ? "P1/incomplete" : "P1/lost-data", read.coflow,
        fmt::format("acknowledged, but Read of {} on host {} {} at {:.6f} s",
                    read.flow_id ? fmt::format("flow {}", *read.flow_id) : "all flows", read.host,
                    read.status ? "lacked flows" : "failed", ToSeconds(read.time)),
        read.host);
  }

  void CheckLateNotice(const LateNotice& notice) {
    if (notice.watch_start &&
        !timeline_
             .FindFaults(notice.coflow, {*notice.watch_start - kConvergenceLimit, notice.time},
                         notice.host)
             .empty()) {
      return;
    }
    const Duration lateness = notice.time - notice.due_time;
    if (lateness < notice.stall) {
      ++result_.stalled_watcher_count;
      return;
    }
    AddViolation(
        fmt::format("P2/late-{}", notice.status ? GetName(*notice.status) : "notice"),
        notice.coflow,
        fmt::format("the watcher on host {} was told {:.3f} ms after {:.6f} s, and its job "
                    "was stopped for only {:.3f} ms",
                    notice.host, ToMilliseconds(lateness), ToSeconds(notice.due_time),
                    ToMilliseconds(notice.stall)));
  }

  // The queue of payload depends only on the priority and on the class, and the DSCP that reaches
  // the receiver must be that of a queue that a sender chose.
  void CheckQueues(CoflowIndex coflow) {
    const CoflowRecord& record = summary_.coflows[coflow];
    if (std::popcount(record.normal_queues) > 1 || std::popcount(record.demoted_queues) > 1) {
      AddViolation("P3/mixed-queues", coflow,
                   fmt::format("payload used the queue mask {:#010b} when normal and {:#010b} when "
                               "demoted",
                               record.normal_queues, record.demoted_queues));
    }
    uint64_t expected_dscps = 0;
    for (uint8_t queue = 0; queue < kQueueCount; ++queue) {
      if (((record.normal_queues | record.demoted_queues) >> queue & 1) != 0)
        expected_dscps |= uint64_t{1} << ConvertQueueToDscp(queue);
    }
    if (const uint64_t other_dscps = record.arrived_dscps & ~expected_dscps; other_dscps != 0) {
      AddViolation("P3/wrong-dscp", coflow,
                   fmt::format("payload arrived with DSCP {}, whose queue no sender chose",
                               std::countr_zero(other_dscps)));
    }
  }

  // Measures the times without a fault in which a sender stamped normal although the coflow had
  // been demoted or had ended. The fault of an unlisted host exempts only that host's own stamps.
  void CheckPriorities(CoflowIndex coflow) {
    const CoflowRecord& record = summary_.coflows[coflow];
    std::optional<Duration> change_time = record.first_demoted_stamp;
    if (record.lead) {
      KeepEarliest(change_time, record.lead->demoted);
      KeepEarliest(change_time, record.lead->ended);
    }
    if (!change_time) return;
    Interval longest;
    const auto measure_split = [&](Interval normal, std::optional<HostId> unlisted_host) {
      const Interval split{std::max(normal.start, *change_time), normal.end};
      if (split.end <= split.start) return;
      Duration start = split.start;
      const auto measure_until = [&](Duration end) {
        if (end - start > longest.end - longest.start) longest = {start, end};
        if (start > split.start) {
          result_.convergence_max = std::max(result_.convergence_max, std::optional(end - start));
        }
      };
      for (const FaultRecord& fault : timeline_.FindFaults(coflow, split, unlisted_host)) {
        if (fault.kind == FaultKind::kClientRestart) continue;  // The daemon does the stamping.
        measure_until(fault.interval.start);
        start = std::max(start, fault.interval.end);
      }
      measure_until(split.end);
    };
    for (const Interval normal : record.normal_intervals) measure_split(normal, std::nullopt);
    if (const auto entries = unlisted_intervals_.find(coflow);
        entries != unlisted_intervals_.end()) {
      for (const UnlistedInterval& entry : entries->second)
        measure_split(entry.interval, entry.host);
    }
    const Duration duration = longest.end - longest.start;
    result_.split_priority_max = std::max(result_.split_priority_max, duration);
    if (duration > kConvergenceLimit) {
      AddViolation("P3/split", coflow,
                   fmt::format("a sender kept the normal priority for {:.1f} ms from {:.6f} s",
                               ToMilliseconds(duration), ToSeconds(longest.start)));
    }
  }

  void CheckProgress() {
    for (const CoflowIndex coflow : options_.required_coflows) {
      if (HasObserved(coflow, kSawComplete)) continue;
      AddViolation("progress", coflow, "started on a healthy cluster and did not complete");
    }
    if (summary_.faults.empty()) {
      return CheckCompleteShare(Duration::min(), options_.min_complete_share, "in the run");
    }
    const double share = options_.min_complete_share_with_faults;
    Duration last_heal = Duration::min();
    for (const FaultRecord& fault : summary_.faults) {
      last_heal = std::max(last_heal, fault.interval.end);
    }
    CheckCompleteShare(Duration::min(), share, "in the run");
    CheckCompleteShare(last_heal, share, "after the last heal");
  }

  void CheckCompleteShare(Duration since, double min_share, std::string_view period) {
    uint64_t offered_count = 0;
    uint64_t complete_count = 0;
    for (CoflowIndex coflow = 0; coflow < trace_.coflows.size(); ++coflow) {
      if (trace_.coflows[coflow].start <= since) continue;
      ++offered_count;
      complete_count += HasObserved(coflow, kSawComplete) ? 1 : 0;
    }
    if (offered_count < kMinProgressSampleCount ||
        static_cast<double>(complete_count) >= min_share * static_cast<double>(offered_count)) {
      return;
    }
    result_.violations.Add(
        "progress", fmt::format("{} of {} coflows completed {}; expected a share of at least {}",
                                complete_count, offered_count, period, min_share));
  }

  const Trace& trace_;
  const RunSummary& summary_;
  const CheckOptions& options_;
  FaultTimeline timeline_;
  absl::flat_hash_map<CoflowIndex, uint32_t> failed_read_counts_;
  absl::flat_hash_map<CoflowIndex, std::vector<UnlistedInterval>> unlisted_intervals_;
  absl::flat_hash_map<FlowKey, std::vector<CopyHolder>> copy_holders_;
  absl::flat_hash_map<FlowKey, uint64_t> accepted_checksums_;
  CheckResult result_;
};

}  // namespace

CheckResult CheckPromises(const Trace& trace, const RunSummary& summary,
                          const CheckOptions& options) {
  return Checker(trace, summary, options).Check();
}

}  // namespace coflow
