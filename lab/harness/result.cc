#include "harness/result.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <set>

#include "base/error.h"
#include "harness/gather_replay.h"

namespace coflow {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxTimelineLength = 100;

Json Divide(double numerator, double denominator) {
  return denominator > 0 ? Json(numerator / denominator) : Json();
}

Json GetQuantile(std::vector<double>& values, double quantile) {
  if (values.empty()) return {};
  const auto rank =
      static_cast<ptrdiff_t>(std::ceil(quantile * static_cast<double>(values.size())));
  const auto position = values.begin() + std::max<ptrdiff_t>(rank - 1, 0);
  std::ranges::nth_element(values, position);
  return *position;
}

Json SummarizeValues(std::vector<double> values) {
  return {{"p50", GetQuantile(values, 0.5)},
          {"p90", GetQuantile(values, 0.9)},
          {"p99", GetQuantile(values, 0.99)},
          {"max", GetQuantile(values, 1)}};
}

Json SummarizeLag(const DurationHistogram& histogram) {
  return {{"p50", ToMilliseconds(histogram.GetQuantile(0.5))},
          {"p99", ToMilliseconds(histogram.GetQuantile(0.99))},
          {"max", ToMilliseconds(histogram.GetQuantile(1))}};
}

struct Tally {
  uint64_t offered = 0;
  uint64_t on_time = 0;

  void Add(bool is_on_time, uint64_t weight = 1) {
    offered += weight;
    on_time += is_on_time ? weight : 0;
  }
  [[nodiscard]] Json GetShare() const { return Divide(on_time, offered); }
  // Appends the counts to the object `row`.
  [[nodiscard]] Json ToJson(Json row) const {
    row.update({{"offered", offered}, {"on_time", on_time}, {"on_time_share", GetShare()}});
    return row;
  }
};

// Each range includes its upper bound.
class RangeTally {
 public:
  explicit RangeTally(std::vector<double> bounds)
      : bounds_(std::move(bounds)), tallies_(bounds_.size() + 1) {}

  void Add(double value, bool is_on_time) {
    tallies_[std::ranges::lower_bound(bounds_, value) - bounds_.begin()].Add(is_on_time);
  }
  [[nodiscard]] Json ToJson(const std::string& unit) const {
    Json rows = Json::array();
    for (size_t index = 0; index < tallies_.size(); ++index) {
      if (tallies_[index].offered == 0) continue;
      rows.push_back(tallies_[index].ToJson(
          {{"min_" + unit, index == 0 ? 0 : bounds_[index - 1]},
           {"max_" + unit, index < bounds_.size() ? Json(bounds_[index]) : Json()}}));
    }
    return rows;
  }

 private:
  std::vector<double> bounds_;
  std::vector<Tally> tallies_;
};

// Spreads each coflow's wire bytes evenly from its start to its deadline.
Json BuildPortLoad(const Trace& trace, double link_mbps, const std::vector<bool>& is_on_time) {
  const Duration end = trace.GetLastStart() + std::chrono::milliseconds(1);
  const Duration width =
      std::max<Duration>(end / kMaxTimelineLength + Duration(1), std::chrono::milliseconds(50));
  const size_t length = end / width + 1;
  struct PortLoad {
    float ingress = 0;
    float egress = 0;
    float on_time_ingress = 0;
  };
  std::vector<PortLoad> loads(length * trace.host_count);
  std::vector<Tally> tallies(length);
  const double capacity_bytes = link_mbps * 1e6 / 8 * ToSeconds(width);
  for (CoflowIndex index = 0; index < trace.coflows.size(); ++index) {
    const TraceCoflow& coflow = trace.coflows[index];
    tallies[coflow.start / width].Add(is_on_time[index]);
    for (int64_t bucket = coflow.start / width;
         bucket < static_cast<int64_t>(length) && bucket * width < coflow.GetDeadline(); ++bucket) {
      const Duration overlap = std::min(coflow.GetDeadline(), (bucket + 1) * width) -
                               std::max(coflow.start, bucket * width);
      const double scale = ToSeconds(overlap) / ToSeconds(coflow.timeout) / capacity_bytes;
      PortLoad* ports = &loads[bucket * trace.host_count];
      for (const TraceFlow& flow : trace.GetFlows(index)) {
        const auto load = static_cast<float>(scale * EstimateWireBytes(flow.bytes));
        ports[flow.sender].egress += load;
        ports[flow.receiver].ingress += load;
        if (is_on_time[index]) ports[flow.receiver].on_time_ingress += load;
      }
    }
  }
  Json rows = Json::array();
  for (size_t bucket = 0; bucket < length; ++bucket) {
    const auto ports = std::span(loads).subspan(bucket * trace.host_count, trace.host_count);
    const PortLoad busiest = std::ranges::max(ports, {}, &PortLoad::ingress);
    const auto round = [](double load) { return std::round(load * 1e4) / 1e4; };
    rows.push_back({{"time_s", round(ToSeconds(width) * bucket)},
                    {"offered", tallies[bucket].offered},
                    {"on_time", tallies[bucket].on_time},
                    {"ingress_load", round(busiest.ingress)},
                    {"on_time_ingress_load", round(busiest.on_time_ingress)},
                    {"egress_load", round(std::ranges::max(ports, {}, &PortLoad::egress).egress)}});
  }
  return rows;
}

// Shares of the workers' capacity during the arrivals, in which a slow host counts for less.
Json BuildWorkerLoad(const WorkloadOptions& workload, const Trace& trace,
                     const std::vector<bool>& is_on_time) {
  const auto worker_count = GetWorkerCount(trace, workload.job);
  if (!worker_count) return {};
  double capacity_s = 0;
  for (uint32_t host = 0; host < trace.host_count; ++host) {
    capacity_s += *worker_count * ToSeconds(trace.GetLastStart()) /
                  GetSlowdown(workload.job.handler, workload.seed, host);
  }
  double offered_s = 0;
  double on_time_s = 0;
  for (CoflowIndex index = 0; index < trace.coflows.size(); ++index) {
    if (!trace.coflows[index].is_gather) continue;
    const double work_s = ToSeconds(trace.SumWork(index)) +
                          trace.coflows[index].flow_count * workload.job.handler.time_ms / 1e3;
    offered_s += work_s;
    on_time_s += is_on_time[index] ? work_s : 0;
  }
  return {{"count", *worker_count},
          {"capacity_s", capacity_s},
          {"offered_utilization", Divide(offered_s, capacity_s)},
          {"useful_utilization", Divide(on_time_s, capacity_s)}};
}

// A fault of several hosts has one record for each.
uint64_t CountFaults(const std::vector<FaultRecord>& faults) {
  std::set<std::pair<Duration, FaultKind>> distinct;
  for (const FaultRecord& fault : faults) distinct.emplace(fault.interval.start, fault.kind);
  return distinct.size();
}

bool IsOnTime(const TraceCoflow& coflow, const CoflowRecord& record) {
  return record.lead && record.lead->completed && *record.lead->completed <= coflow.GetDeadline() &&
         record.verified_receiver_count >= coflow.receiver_count;
}

// Totals over the coflows, as their leads' watchers saw them.
struct Outcomes {
  void Add(const TraceCoflow& coflow, const CoflowRecord& record, bool touches_fault,
           bool has_failed_lead) {
    const bool on_time = IsOnTime(coflow, record);
    is_on_time.push_back(on_time);
    all.Add(on_time);
    weighted.Add(on_time, coflow.weight);
    if (coflow.IsBulk()) bulk.Add(on_time);
    if (!touches_fault) uninvolved.Add(on_time);
    if (!has_failed_lead) of_live_leads.Add(on_time);
    bytes.Add(on_time, coflow.total_bytes);
    by_user[coflow.user].Add(on_time);
    on_time_by_read += on_time && record.last_read_time <= coflow.GetDeadline();
    gather_count += coflow.is_gather;
    by_size.Add(static_cast<double>(coflow.total_bytes), on_time);
    by_deadline.Add(ToMilliseconds(coflow.timeout), on_time);
    const bool was_demoted = record.first_demoted_stamp || (record.observations & kSawDemoted) != 0;
    const bool has_reverted = (record.observations & kSawPriorityRevert) != 0;
    priority_changes_max = std::max(priority_changes_max, has_reverted ? 2 : was_demoted ? 1 : 0);
    if (!record.lead) {
      ++not_opened;
      return;
    }
    const LeadObservation& lead = *record.lead;
    const auto get_remaining_share = [&](Duration time) {
      return ToSeconds(coflow.GetDeadline() - time) / ToSeconds(coflow.timeout);
    };
    if (lead.admitted) admission_notices.push_back(get_remaining_share(*lead.admitted));
    if (lead.demoted) demotion_notices.push_back(get_remaining_share(*lead.demoted));
    if (lead.completed) latencies_ms.push_back(ToMilliseconds(*lead.completed - coflow.start));
    if (lead.is_missed) ++miss_reasons[std::string(GetName(lead.miss_reason))];
    missed += lead.is_missed;
    admitted_missed += lead.admitted && lead.is_missed;
    demoted_on_time += lead.demoted && on_time;
    at_risk += lead.is_at_risk;
    outcome_unknown += lead.is_outcome_unknown;
    refused += lead.is_refused;
  }

  std::vector<bool> is_on_time;
  Tally all, weighted, bulk, uninvolved, of_live_leads, bytes;
  std::map<uint16_t, Tally> by_user;
  RangeTally by_size{{3e4, 1e5, 3e5, 1e6, 3e6, 1e7, 1e8, 1e9}};
  RangeTally by_deadline{{10, 20, 30, 50, 100, 200, 300, 1000}};
  std::vector<double> admission_notices, demotion_notices, latencies_ms;
  std::map<std::string, uint64_t> miss_reasons;
  uint64_t not_opened = 0, missed = 0, admitted_missed = 0, demoted_on_time = 0, at_risk = 0;
  uint64_t outcome_unknown = 0, refused = 0, gather_count = 0, on_time_by_read = 0;
  int priority_changes_max = 0;
};

std::string FormatNumber(const Json& value, double scale = 1, int precision = 1) {
  return value.is_number() ? fmt::format("{:.{}f}", value.get<double>() * scale, precision) : "-";
}

}  // namespace

Json BuildResult(const WorkloadOptions& workload, const Trace& trace, const RunSummary& summary,
                 const TransportTotals& totals, const CheckOptions& check_options) {
  const CheckResult check = CheckPromises(trace, summary, check_options);
  std::vector<bool> has_fault(trace.host_count);
  for (const FaultRecord& fault : summary.faults) has_fault[fault.host] = true;
  Outcomes outcomes;
  for (CoflowIndex index = 0; index < trace.coflows.size(); ++index) {
    outcomes.Add(trace.coflows[index], summary.coflows[index], check.touches_fault[index],
                 has_fault[trace.coflows[index].lead]);
  }
  Json by_user = Json::array();
  for (const auto& [user, tally] : outcomes.by_user)
    by_user.push_back(tally.ToJson({{"user", user}}));
  const uint64_t flow_count = trace.CountFlows();
  const uint64_t datagram_count = totals.data_datagrams + totals.control_datagrams;
  Json result{
      {"workload", workload.trace_path.empty() ? workload.name : workload.trace_path},
      {"hosts", workload.host_count},
      {"link_mbps", workload.link_mbps},
      {"seed", workload.seed},
      {"recomputable", workload.job.recomputable},
      {"flows", flow_count},
      {"offered", outcomes.all.offered},
      {"gathers", outcomes.gather_count},
      {"on_time", outcomes.all.on_time},
      {"on_time_by_read", outcomes.on_time_by_read},
      {"on_time_bytes", outcomes.bytes.on_time},
      {"on_time_share", outcomes.all.GetShare()},
      {"weighted_on_time_share", outcomes.weighted.GetShare()},
      {"bulk_offered", outcomes.bulk.offered},
      {"bulk_on_time", outcomes.bulk.on_time},
      {"complete", outcomes.latencies_ms.size()},
      {"missed", outcomes.missed},
      {"miss_reasons", outcomes.miss_reasons},
      {"refused", outcomes.refused},
      {"not_opened", outcomes.not_opened},
      {"admitted", outcomes.admission_notices.size()},
      {"admitted_missed", outcomes.admitted_missed},
      {"demoted", outcomes.demotion_notices.size()},
      {"demoted_on_time", outcomes.demoted_on_time},
      {"at_risk", outcomes.at_risk},
      {"outcome_unknown", outcomes.outcome_unknown},
      {"demotion_notice_p50", GetQuantile(outcomes.demotion_notices, 0.5)},
      {"admission_notice_p50", GetQuantile(outcomes.admission_notices, 0.5)},
      {"latency_ms", SummarizeValues(outcomes.latencies_ms)},
      {"violations", check.violations.CountAll()},
      {"violations_by_promise", check.violations.CountByPromise()},
      {"violations_by_check", check.violations.counts},
      {"violation_examples", check.violations.examples},
      {"stalled_watchers", check.stalled_watcher_count},
      {"late_watches", summary.late_watch_count},
      {"exempt_read_failures", check.exempt_read_failure_count},
      {"unread_complete", check.unread_complete_count},
      {"faults", CountFaults(summary.faults)},
      {"uninvolved_offered", outcomes.uninvolved.offered},
      {"uninvolved_on_time_share", outcomes.uninvolved.GetShare()},
      {"live_lead_on_time_share", outcomes.of_live_leads.GetShare()},
      {"convergence_ms_max",
       check.convergence_max ? Json(ToMilliseconds(*check.convergence_max)) : Json()},
      {"split_priority_ms_max", ToMilliseconds(check.split_priority_max)},
      {"priority_changes_max", outcomes.priority_changes_max},
      {"control_datagrams_per_flow", Divide(totals.control_datagrams, flow_count)},
      {"datagrams_per_flow", Divide(datagram_count, flow_count)},
      {"drop_share", Divide(totals.dropped_datagrams, std::max<uint64_t>(datagram_count, 1))},
      {"cpu_us_per_flow",
       totals.daemon_cpu ? Divide(ToSeconds(*totals.daemon_cpu) * 1e6, flow_count) : Json()},
      {"workers", BuildWorkerLoad(workload, trace, outcomes.is_on_time)},
      {"open_lag_ms", SummarizeLag(summary.open_lag)},
      {"send_lag_ms", SummarizeLag(summary.send_lag)},
      {"by_size", outcomes.by_size.ToJson("bytes")},
      {"by_deadline", outcomes.by_deadline.ToJson("ms")},
      {"by_user", by_user},
      {"port_load", BuildPortLoad(trace, workload.link_mbps, outcomes.is_on_time)}};
  return result;
}

Result<> WriteOutcomes(const Trace& trace, const RunSummary& summary, const std::string& path) {
  if (path.empty()) return {};
  std::ofstream output(path);
  output << "start_ms,timeout_ms,api,lead,flows,receivers,bytes,on_time,end_ms,miss_reason\n";
  for (CoflowIndex index = 0; index < trace.coflows.size(); ++index) {
    const TraceCoflow& coflow = trace.coflows[index];
    const LeadObservation lead = summary.coflows[index].lead.value_or(LeadObservation{});
    output << fmt::format(
        "{:.1f},{:.1f},{},{},{},{},{},{:d},{},{}\n", ToMilliseconds(coflow.start),
        ToMilliseconds(coflow.timeout), coflow.is_gather ? "gather" : "stored", coflow.lead,
        coflow.flow_count, coflow.receiver_count, coflow.total_bytes,
        IsOnTime(coflow, summary.coflows[index]),
        lead.ended ? fmt::format("{:.1f}", ToMilliseconds(*lead.ended - coflow.start)) : "",
        lead.is_missed ? GetName(lead.miss_reason) : "");
  }
  if (output.flush()) return {};
  return MakeError(ErrorCode::kInternal, "cannot write {}: {}", path, std::strerror(errno));
}

std::string FormatResult(const Json& result) {
  const auto count = [&](const char* key) { return FormatNumber(result.value(key, Json()), 1, 0); };
  const auto percent = [&](const char* key) {
    return FormatNumber(result.value(key, Json()), 100);
  };
  std::string text;
  const auto add_line = [&](std::string_view label, const std::string& value) {
    text += fmt::format("{:<12}{}\n", label, value);
  };
  add_line("offered", fmt::format("{} coflows, {} flows, on {} hosts at {} Mbps", count("offered"),
                                  count("flows"), count("hosts"), count("link_mbps")));
  if (result.value("recomputable", false)) add_line("storage", "recomputable: one copy, no syncs");
  add_line("on time", fmt::format("{} ({}%; by weight {}%)", count("on_time"),
                                  percent("on_time_share"), percent("weighted_on_time_share")));
  if (result.at("bulk_offered") != 0) {
    add_line("bulk", fmt::format("{} of {} on time", count("bulk_on_time"), count("bulk_offered")));
  }
  add_line("demoted",
           result.at("demoted") == 0
               ? "0"
               : fmt::format("{} (median notice: {}% of the timeout left; {} still on time)",
                             count("demoted"), percent("demotion_notice_p50"),
                             count("demoted_on_time")));
  add_line("missed",
           fmt::format("{} ({} after admission); at risk {}, outcome unknown {}, refused {}, not "
                       "opened {}",
                       count("missed"), count("admitted_missed"), count("at_risk"),
                       count("outcome_unknown"), count("refused"), count("not_opened")));
  add_line("latency", fmt::format("p50 {} ms, p99 {} ms", FormatNumber(result["latency_ms"]["p50"]),
                                  FormatNumber(result["latency_ms"]["p99"])));
  add_line("transport", fmt::format("{} datagrams per flow, {}% of them dropped",
                                    FormatNumber(result["datagrams_per_flow"], 1, 2),
                                    FormatNumber(result["drop_share"], 100, 3)));
  if (const Json workers = result.value("workers", Json()); workers.is_object()) {
    const auto get_percent = [&](const char* key) {
      return FormatNumber(workers.value(key, Json()), 100);
    };
    add_line("workers",
             fmt::format("{}% of their time offered, {}% useful, {}% wasted",
                         get_percent("offered_utilization"), get_percent("useful_utilization"),
                         get_percent("wasted_utilization")));
  }
  if (result.at("faults") != 0) {
    add_line("faults", fmt::format("{}; one priority {} ms after a heal; uninvolved {}% on time",
                                   count("faults"), FormatNumber(result["convergence_ms_max"]),
                                   percent("uninvolved_on_time_share")));
  }
  if (result.contains("cpu_busy_share")) {
    add_line("machine", fmt::format("{} us of CPU per flow; CPUs {}% busy; p99 start lag {} ms",
                                    count("total_cpu_us_per_flow"), percent("cpu_busy_share"),
                                    FormatNumber(result["open_lag_ms"]["p99"], 1, 2)));
    constexpr double kMaxTimelyStartLagMs = 10;  // Half of the workloads' usual shortest timeout.
    if (result["open_lag_ms"]["p99"] > kMaxTimelyStartLagMs)
      add_line("", "The jobs started late, so this machine lacks the CPU time for this run.");
  }
  add_line("violations", count("violations"));
  for (const Json& example : result.at("violation_examples")) add_line("", example);
  return text;
}

}  // namespace coflow
