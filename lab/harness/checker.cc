#include "harness/checker.h"

#include <fmt/format.h>

#include <algorithm>

namespace coflow {
namespace {

constexpr uint64_t kMinProgressSampleCount = 20;

bool Overlaps(Interval first, Interval second) {
  return first.start <= second.end && second.start <= first.end;
}

class Checker {
 public:
  Checker(const Trace& trace, const RunSummary& summary)
      : trace_(trace), summary_(summary), host_faults_(trace.host_count) {
    for (const FaultRecord& fault : summary.faults) host_faults_[fault.host].push_back(fault);
    for (const FailedRead& read : summary.failed_reads) ++failed_read_counts_[read.coflow];
    for (const BackupInterval& backup : summary.backup_intervals) {
      backup_intervals_[backup.coflow].push_back(backup);
    }
    verdict_.violations = summary.violations;
    if (!summary.faults.empty()) verdict_.convergence_max = Duration{};
  }

  Verdict Check(const CheckOptions& options) {
    for (CoflowIndex coflow = 0; coflow < trace_.coflows.size(); ++coflow) {
      const TraceCoflow& entry = trace_.coflows[coflow];
      verdict_.touches_fault.push_back(
          !FindFaults(coflow, {entry.start, entry.GetDeadline()}).empty());
      CheckStatuses(coflow);
      CheckDelivery(coflow);
      CheckPriorities(coflow);
    }
    for (const FailedRead& read : summary_.failed_reads) CheckFailedRead(read);
    for (const LateNotice& notice : summary_.late_notices) CheckLateNotice(notice);
    if (summary_.faults.empty()) {
      CheckProgress(Duration::min(), options.min_complete_share, "in the run");
    } else {
      const double share = options.min_complete_share_with_faults;
      Duration last_heal = Duration::min();
      for (const FaultRecord& fault : summary_.faults) {
        last_heal = std::max(last_heal, fault.interval.end);
      }
      CheckProgress(Duration::min(), share, "in the run");
      CheckProgress(last_heal, share, "after the last heal");
    }
    return std::move(verdict_);
  }

 private:
  void AddViolation(const std::string& promise, CoflowIndex coflow, std::string_view description) {
    verdict_.violations.Add(promise, fmt::format("coflow {}: {}", coflow, description));
  }

  [[nodiscard]] bool HasObserved(CoflowIndex coflow, uint16_t observations) const {
    return (summary_.coflows[coflow].observations & observations) == observations;
  }

  // The faults of the coflow's hosts and of `other_host` that overlap `window`, by start; with
  // repetitions.
  [[nodiscard]] std::vector<FaultRecord> FindFaults(CoflowIndex coflow, Interval window,
                                                    std::optional<HostId> other_host = {}) const {
    std::vector<FaultRecord> faults;
    if (summary_.faults.empty()) return faults;
    const auto add_faults = [&](HostId host) {
      for (const FaultRecord& fault : host_faults_[host]) {
        if (Overlaps(fault.interval, window)) faults.push_back(fault);
      }
    };
    for (const TraceFlow& flow : trace_.GetFlows(coflow)) {
      add_faults(flow.sender);
      add_faults(flow.receiver);
    }
    if (other_host) add_faults(*other_host);
    std::ranges::sort(faults, {}, [](const FaultRecord& fault) { return fault.interval.start; });
    return faults;
  }

  void CheckStatuses(CoflowIndex coflow) {
    if (HasObserved(coflow, kSawComplete | kSawMissed)) {
      AddViolation("P2", coflow, "one client saw complete and another saw missed");
    }
    if (HasObserved(coflow, kSawAdmitted | kSawDemoted)) {
      AddViolation("P2", coflow, "one client saw admitted and another saw demoted");
    }
    if (HasObserved(coflow, kSawComplete | kSawSendAfterDeadline)) {
      AddViolation("P2", coflow, "complete, although a flow was sent after the deadline");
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
    if (std::ranges::none_of(FindFaults(coflow, {entry.start, Duration::max()}),
                             stops_receiving_job)) {
      AddViolation("P1", coflow,
                   fmt::format("complete, but only {} of {} receivers read their flows", read_count,
                               entry.receiver_count));
    } else {
      ++verdict_.unread_complete_count;
    }
  }

  // Acknowledged data must survive any crashes with intact disks, and the loss of any one host.
  [[nodiscard]] bool LostBothCopies(const FailedRead& read) const {
    const Interval window{trace_.coflows[read.coflow].start, read.time};
    const auto has_fault = [&](HostId host, bool (*is_relevant)(FaultKind)) {
      return std::ranges::any_of(host_faults_[host], [&](const FaultRecord& fault) {
        return is_relevant(fault.kind) && Overlaps(fault.interval, window);
      });
    };
    if (!has_fault(read.host, LosesDisk)) return false;
    return std::ranges::any_of(trace_.GetFlows(read.coflow), [&](const TraceFlow& flow) {
      if (flow.receiver != read.host) return false;
      if (flow.sender != read.host) return has_fault(flow.sender, KillsDaemon);
      // The copy of a flow within one host can be on any other host.
      return std::ranges::any_of(summary_.faults, [&](const FaultRecord& fault) {
        return fault.host != read.host && has_fault(fault.host, KillsDaemon);
      });
    });
  }

  void CheckFailedRead(const FailedRead& read) {
    if (!HasObserved(read.coflow, kSawComplete)) return;
    if (!read.claimed_complete && LostBothCopies(read)) {
      ++verdict_.excused_read_failure_count;
      return;
    }
    AddViolation("P1", read.coflow,
                 fmt::format("complete, but Read on host {} {} at {:.6f} s", read.host,
                             read.claimed_complete ? "lacked flows" : "failed or lacked a status",
                             ToSeconds(read.time)));
  }

  void CheckLateNotice(const LateNotice& notice) {
    if (notice.time - notice.deadline <= notice.stall) {
      ++verdict_.stalled_watcher_count;
      return;
    }
    AddViolation("P2", notice.coflow,
                 fmt::format("the watcher on host {} was told {:.3f} ms after the deadline at "
                             "{:.6f} s, and was not running for only {:.3f} ms",
                             notice.host, ToMilliseconds(notice.time - notice.deadline),
                             ToSeconds(notice.deadline), ToMilliseconds(notice.stall)));
  }

  // Measures the times without a fault in which one sender stamped normal after another's demoted.
  // The fault of a backup's host excuses only that host's own stamps.
  void CheckPriorities(CoflowIndex coflow) {
    const CoflowRecord& record = summary_.coflows[coflow];
    if (!record.first_demoted_stamp) return;
    Interval longest;
    const auto measure_split = [&](Interval normal, std::optional<HostId> backup_host) {
      const Interval split{std::max(normal.start, *record.first_demoted_stamp), normal.end};
      if (split.end <= split.start) return;
      Duration start = split.start;
      const auto measure_until = [&](Duration end) {
        if (end - start > longest.end - longest.start) longest = {start, end};
        if (start > split.start) {
          verdict_.convergence_max = std::max(verdict_.convergence_max, std::optional(end - start));
        }
      };
      for (const FaultRecord& fault : FindFaults(coflow, split, backup_host)) {
        if (fault.kind == FaultKind::kClientRestart) continue;  // The daemon does the stamping.
        measure_until(fault.interval.start);
        start = std::max(start, fault.interval.end);
      }
      measure_until(split.end);
    };
    for (const Interval normal : record.normal_intervals) measure_split(normal, std::nullopt);
    for (const BackupInterval& backup : backup_intervals_[coflow]) {
      measure_split(backup.interval, backup.host);
    }
    const Duration duration = longest.end - longest.start;
    verdict_.split_priority_max = std::max(verdict_.split_priority_max, duration);
    if (duration > kConvergenceLimit) {
      AddViolation("P3", coflow,
                   fmt::format("senders stamped both priorities for {:.1f} ms from {:.6f} s",
                               ToMilliseconds(duration), ToSeconds(longest.start)));
    }
  }

  void CheckProgress(Duration since, double min_share, std::string_view period) {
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
    verdict_.violations.Add(
        "progress", fmt::format("{} of {} coflows completed {}; expected a share of at least {}",
                                complete_count, offered_count, period, min_share));
  }

  const Trace& trace_;
  const RunSummary& summary_;
  std::vector<std::vector<FaultRecord>> host_faults_;
  absl::flat_hash_map<CoflowIndex, uint32_t> failed_read_counts_;
  absl::flat_hash_map<CoflowIndex, std::vector<BackupInterval>> backup_intervals_;
  Verdict verdict_;
};

}  // namespace

Verdict CheckPromises(const Trace& trace, const RunSummary& summary, const CheckOptions& options) {
  return Checker(trace, summary).Check(options);
}

}  // namespace coflow
