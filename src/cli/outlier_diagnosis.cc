#include "cli/outlier_diagnosis.h"

#include <fmt/format.h>

#include <algorithm>

#include "cli/quantity.h"

namespace coflow {
namespace {

using std::chrono::milliseconds;

// Smaller differences between hosts are noise.
constexpr Duration kMinExcessTime = milliseconds(2);
constexpr Duration kMinLateness = milliseconds(10);
constexpr Duration kMinSinglePause = milliseconds(500);
// If every host of its zone is this far from the lead, the lead's own link is slow.
constexpr Duration kMaxZoneRoundTrip = milliseconds(5);
// A host that only the lead's gathers accuse must have held up this many, and several times as many
// as the median host. Unless the lead avoids it, it must also have held up this share of them.
constexpr uint32_t kMinLateGatherCount = 3;
constexpr double kMinLateGatherShare = 0.05;

std::string FormatNanoseconds(int64_t time_ns) { return FormatDuration(Duration(time_ns)); }

// The lower one of an even count, so that one of two hosts can be an outlier.
template <typename Value>
Value ComputeMedian(std::vector<Value> values) {
  if (values.empty()) return {};
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

bool IsMuchLonger(int64_t time_ns, int64_t median_ns, Duration min_excess) {
  return time_ns >= median_ns + std::max(2 * median_ns, min_excess.count());
}

// What the lead knows about one host.
struct Accusations {
  uint32_t gather_count = 0;
  const Straggler* main_straggler = nullptr;
  const AvoidedHost* avoided = nullptr;
};

struct Verdict {
  OutlierCause cause;
  std::string evidence;
};

std::string DescribeStraggler(const Straggler& straggler, uint32_t gather_count) {
  constexpr std::array kReasons{"it had not answered yet",        "its node was late",
                                "it returned an error",           "its handler was slow",
                                "it queued or declined the call", "the network was slow"};
  return fmt::format(
      "it held up {} of {} gathers by {} on average, because {}", straggler.gather_count,
      gather_count,
      FormatNanoseconds(straggler.total_delay_ns / std::max(straggler.gather_count, 1U)),
      kReasons.at(static_cast<size_t>(straggler.reason)));
}

std::string DescribeAvoidance(const AvoidedHost& avoided) {
  return fmt::format("{} {} where another replica exists, as {}",
                     avoided.is_shared ? "all leads avoid" : "this lead avoids",
                     avoided.is_service ? "the service on it" : "it",
                     avoided.delay_ns != 0 ? "late by " + FormatNanoseconds(avoided.delay_ns)
                     : avoided.is_service  ? "failing"
                                           : "silent");
}

class OutlierFinder {
 public:
  explicit OutlierFinder(const Observations& observations);

  [[nodiscard]] std::vector<OutlierFinding> ListFindings() const;

 private:
  void ComputeMedians();
  [[nodiscard]] std::optional<Verdict> JudgeState(const ServiceSnapshot& state,
                                                  const Accusations& accusations) const;
  [[nodiscard]] std::optional<Verdict> JudgeLink(HostId host, const HostObservation& seen) const;
  [[nodiscard]] std::optional<Verdict> JudgeAccusations(const HostObservation& seen,
                                                        const Accusations& accusations) const;
  [[nodiscard]] std::optional<Verdict> JudgeHost(HostId host, const HostObservation& seen) const;
  [[nodiscard]] std::optional<std::string> JudgeCallers(const ServiceSnapshot& state) const;
  [[nodiscard]] bool IsOftenLate(const Accusations& accusations) const;

  const HostId lead_;
  const StragglerSummary& summary_;
  std::map<HostId, HostObservation> hosts_;
  std::map<HostId, Accusations> accusations_;  // Of each of `hosts_`.
  ServiceSnapshot median_;                     // Its node delays, queue time and handler time.
  std::map<std::string, Duration> round_trips_by_zone_;  // The medians.
  uint32_t median_late_count_ = 0;
  uint32_t max_late_count_ = 0;
};

OutlierFinder::OutlierFinder(const Observations& observations)
    : lead_(observations.lead),
      summary_(observations.lead_report.summary),
      hosts_(observations.hosts) {
  for (const Straggler& straggler : summary_.stragglers) {
    Accusations& accusations = accusations_[straggler.host];
    accusations.gather_count =
        std::min(accusations.gather_count + straggler.gather_count, summary_.gather_count);
    if (accusations.main_straggler == nullptr ||
        straggler.gather_count > accusations.main_straggler->gather_count)
      accusations.main_straggler = &straggler;
  }
  for (const AvoidedHost& avoided : observations.lead_report.avoided_hosts) {
    const AvoidedHost*& entry = accusations_[avoided.host].avoided;
    if (entry == nullptr || !avoided.is_service) entry = &avoided;
  }
  for (const auto& [host, accusations] : accusations_) hosts_.try_emplace(host);
  for (const auto& [host, seen] : hosts_) accusations_.try_emplace(host);
  ComputeMedians();
}

void OutlierFinder::ComputeMedians() {
  std::vector<int64_t> node_delays;
  std::vector<int64_t> max_node_delays;
  std::vector<int64_t> queue_times;
  std::vector<int64_t> handler_times;
  std::vector<uint32_t> late_counts;
  std::map<std::string, std::vector<Duration>> round_trips;
  for (const auto& [host, seen] : hosts_) {
    if (seen.round_trip) round_trips[seen.zone].push_back(*seen.round_trip);
    const uint32_t late_count = accusations_.at(host).gather_count;
    if (late_count > 0) late_counts.push_back(late_count);
    max_late_count_ = std::max(max_late_count_, late_count);
    if (!seen.state) continue;
    // An idle node has nothing to be late for.
    if (seen.state->worker_count > 0 || seen.state->callback_delay_ns >= 0) {
      node_delays.push_back(seen.state->node_delay_ns);
      max_node_delays.push_back(seen.state->max_node_delay_ns);
    }
    if (seen.state->handler_time_ns == 0) continue;
    queue_times.push_back(seen.state->queue_time_ns);
    handler_times.push_back(seen.state->handler_time_ns);
  }
  median_ = {.node_delay_ns = ComputeMedian(node_delays),
             .max_node_delay_ns = ComputeMedian(max_node_delays),
             .queue_time_ns = ComputeMedian(queue_times),
             .handler_time_ns = ComputeMedian(handler_times)};
  for (const auto& [zone, times] : round_trips) round_trips_by_zone_[zone] = ComputeMedian(times);
  // The hosts of the other shards have held up no gather.
  late_counts.resize(
      std::max(late_counts.size(), std::min<size_t>(summary_.max_shard_count, hosts_.size())));
  median_late_count_ = late_counts.size() > 1 ? ComputeMedian(late_counts) : 0;
}

std::optional<Verdict> OutlierFinder::JudgeState(const ServiceSnapshot& state,
                                                 const Accusations& accusations) const {
  using enum OutlierCause;
  if (IsMuchLonger(state.node_delay_ns, median_.node_delay_ns, kMinLateness) ||
      IsMuchLonger(state.max_node_delay_ns, median_.node_delay_ns, kMinSinglePause)) {
    return Verdict{
        kPausedHost,
        fmt::format(
            "its node was up to {} late in the last 10 s, and repeatedly {} (median host: {})",
            FormatNanoseconds(state.max_node_delay_ns), FormatNanoseconds(state.node_delay_ns),
            FormatNanoseconds(median_.node_delay_ns))};
  }
  if (state.stuck_worker_count > 0) {
    return Verdict{kStuckService, fmt::format("{} of {} workers run calls that have expired",
                                              state.stuck_worker_count, state.worker_count)};
  }
  const AvoidedHost* avoided = accusations.avoided;
  const Straggler* straggler = accusations.main_straggler;
  if (state.is_faulty && ((avoided != nullptr && avoided->is_service && avoided->delay_ns == 0) ||
                          (straggler != nullptr && straggler->reason == LateReason::kError))) {
    return Verdict{kErrors, "its handler fails calls that other replicas answer"};
  }
  if (IsMuchLonger(state.handler_time_ns, median_.handler_time_ns, kMinExcessTime)) {
    return Verdict{kSlowHandler, fmt::format("its handler takes {} (median host: {})",
                                             FormatNanoseconds(state.handler_time_ns),
                                             FormatNanoseconds(median_.handler_time_ns))};
  }
  if (state.is_faulty)
    return Verdict{kSlowHandler,
                   "other replicas answer its calls in under half of its handler's time"};
  if (IsMuchLonger(state.queue_time_ns, median_.queue_time_ns,
                   std::max(kMinExcessTime, Duration(median_.handler_time_ns)))) {
    return Verdict{kFullQueue,
                   fmt::format("calls wait {} for a worker (median host: {}); {} of {} workers are "
                               "busy, and {} calls are queued",
                               FormatNanoseconds(state.queue_time_ns),
                               FormatNanoseconds(median_.queue_time_ns), state.running_count,
                               state.worker_count, state.queued_count)};
  }
  return std::nullopt;
}

std::optional<Verdict> OutlierFinder::JudgeLink(HostId host, const HostObservation& seen) const {
  const auto zone = round_trips_by_zone_.find(seen.zone);
  const Duration median = zone != round_trips_by_zone_.end() ? zone->second : Duration{};
  if (host == lead_ && median > kMaxZoneRoundTrip) {
    return Verdict{OutlierCause::kSlowLink,
                   fmt::format("a round trip from here to most hosts takes at least {}",
                               FormatDuration(median))};
  }
  if (seen.round_trip && IsMuchLonger(seen.round_trip->count(), median.count(), kMinExcessTime)) {
    return Verdict{OutlierCause::kSlowLink,
                   fmt::format("a round trip to it takes {} (median host: {})",
                               FormatDuration(*seen.round_trip), FormatDuration(median))};
  }
  if (seen.state && seen.state->path_mbps > 0 && accusations_.at(host).gather_count > 0) {
    return Verdict{OutlierCause::kSlowLink,
                   fmt::format("its path carries only {} Mbps", seen.state->path_mbps)};
  }
  return std::nullopt;
}

// The group of a slow relay is late too, but less often than the relay itself.
bool OutlierFinder::IsOftenLate(const Accusations& accusations) const {
  const uint32_t count = accusations.gather_count;
  return count >= kMinLateGatherCount &&
         (accusations.avoided != nullptr || count >= kMinLateGatherShare * summary_.gather_count) &&
         count >= 4 * median_late_count_ && 4 * count >= max_late_count_;
}

std::optional<Verdict> OutlierFinder::JudgeAccusations(const HostObservation& seen,
                                                       const Accusations& accusations) const {
  using enum OutlierCause;
  // A host that reports a timely node and a healthy service is late only on its way to the lead.
  const Verdict unexplained = seen.state
                                  ? Verdict{kSlowLink, "its node and its workers are on time"}
                                  : Verdict{kLateResponses, ""};
  if (IsOftenLate(accusations)) {
    switch (accusations.main_straggler->reason) {
      case LateReason::kNoResponse:
        return unexplained;
      case LateReason::kHostDelay:
        return Verdict{kPausedHost, ""};
      case LateReason::kError:
        return Verdict{kErrors, ""};
      case LateReason::kHandler:
        return Verdict{kSlowHandler, ""};
      case LateReason::kQueue:
        return Verdict{kFullQueue, ""};
      case LateReason::kNetwork:
        return Verdict{kSlowLink, ""};
    }
  }
  const AvoidedHost* avoided = accusations.avoided;
  if (avoided == nullptr) return std::nullopt;
  if (avoided->is_service && avoided->delay_ns == 0) return Verdict{kErrors, ""};
  return Verdict{kLateResponses, ""};
}

std::optional<Verdict> OutlierFinder::JudgeHost(HostId host, const HostObservation& seen) const {
  if (seen.is_silent)
    return Verdict{OutlierCause::kNoResponse,
                   "it answers no probe, so it is paused, down or cut off"};
  const Accusations& accusations = accusations_.at(host);
  std::optional<Verdict> verdict = seen.state ? JudgeState(*seen.state, accusations) : std::nullopt;
  if (!verdict) verdict = JudgeLink(host, seen);
  return verdict ? verdict : JudgeAccusations(seen, accusations);
}

// Few of a job's pauses coincide with a short gather, so one severe delay counts too.
std::optional<std::string> OutlierFinder::JudgeCallers(const ServiceSnapshot& state) const {
  const bool recurs = IsMuchLonger(state.callback_delay_ns, median_.node_delay_ns, kMinLateness);
  if (!recurs &&
      !IsMuchLonger(state.max_callback_delay_ns, median_.max_node_delay_ns, kMinLateness))
    return std::nullopt;
  return fmt::format(
      "results have waited {} {} for a job there: its callbacks are slow, or it was paused",
      FormatNanoseconds(recurs ? state.callback_delay_ns : state.max_callback_delay_ns),
      recurs ? "repeatedly" : "at least once");
}

std::vector<OutlierFinding> OutlierFinder::ListFindings() const {
  std::vector<OutlierFinding> findings;
  for (const auto& [host, seen] : hosts_) {
    const auto& [late_count, straggler, avoided] = accusations_.at(host);
    const std::optional<Verdict> verdict = JudgeHost(host, seen);
    if (verdict) {
      OutlierFinding& finding = findings.emplace_back(
          OutlierFinding{host, verdict->cause, avoided != nullptr, late_count});
      if (!verdict->evidence.empty()) finding.evidence.push_back(verdict->evidence);
      if (straggler != nullptr)
        finding.evidence.push_back(DescribeStraggler(*straggler, summary_.gather_count));
      if (avoided != nullptr) finding.evidence.push_back(DescribeAvoidance(*avoided));
    }
    // A pause of the host delays its callers too.
    if (!seen.state || (verdict && verdict->cause == OutlierCause::kPausedHost)) continue;
    if (std::optional<std::string> evidence = JudgeCallers(*seen.state))
      findings.push_back(
          {.host = host, .cause = OutlierCause::kSlowCaller, .evidence = {std::move(*evidence)}});
  }
  std::ranges::stable_sort(findings, {}, [](const OutlierFinding& finding) {
    return std::pair(finding.cause == OutlierCause::kLateResponses,
                     -int64_t{finding.late_gather_count});
  });
  return findings;
}

}  // namespace

std::string_view GetName(OutlierCause cause) {
  constexpr std::array kNames{"no_response", "paused_host",  "stuck_service",
                              "errors",      "slow_handler", "full_queue",
                              "slow_link",   "slow_caller",  "late_responses"};
  return kNames.at(static_cast<size_t>(cause));
}

std::vector<OutlierFinding> FindOutliers(const Observations& observations) {
  return OutlierFinder(observations).ListFindings();
}

}  // namespace coflow
