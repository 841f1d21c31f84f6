#include "runtime/prometheus_text.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <filesystem>
#include <limits>

namespace coflow {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

class FamilyList {
 public:
  // Follows the Prometheus conventions: seconds, and "_total" for a counter.
  void AddMetric(const Metric& metric, Labels labels = {}) {
    const bool has_section_prefix = metric.section != "node" && metric.section != "link";
    std::string name = has_section_prefix ? fmt::format("coflow_{}_{}", metric.section, metric.name)
                                          : fmt::format("coflow_{}", metric.name);
    auto value = static_cast<double>(metric.value);
    if (name.ends_with("_ns")) {
      name.replace(name.size() - 2, 2, "seconds");
      value /= 1e9;
    }
    // The suffix "_count" is reserved for histograms and summaries.
    if (!metric.is_counter && name.ends_with("_count")) name.replace(name.size() - 6, 6, "s");
    prometheus::ClientMetric sample{
        .label = std::move(labels), .counter = {value}, .gauge = {value}};
    AddSample(metric.is_counter ? name + "_total" : name, metric.help,
              metric.is_counter ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge,
              std::move(sample));
  }

  void AddHistogram(const std::string& name, std::string_view help, const Histogram& histogram,
                    Labels labels = {}) {
    prometheus::ClientMetric sample{.label = std::move(labels)};
    const std::span<const double> bounds = histogram.GetUpperBounds();
    for (size_t index = 0; index <= bounds.size(); ++index) {
      sample.histogram.sample_count += histogram.GetCounts()[index];
      sample.histogram.bucket.push_back(
          {sample.histogram.sample_count,
           index < bounds.size() ? bounds[index] : std::numeric_limits<double>::infinity()});
    }
    sample.histogram.sample_sum = histogram.GetSum();
    AddSample(name, help, prometheus::MetricType::Histogram, std::move(sample));
  }

  [[nodiscard]] std::string Serialize() const {
    return prometheus::TextSerializer().Serialize(families_);
  }

 private:
  void AddSample(const std::string& name, std::string_view help, prometheus::MetricType type,
                 prometheus::ClientMetric sample) {
    const auto [entry, is_new] = index_by_name_.try_emplace(name, families_.size());
    if (is_new) families_.push_back({name, std::string(help), type, {}});
    families_[entry->second].metric.push_back(std::move(sample));
  }

  std::vector<prometheus::MetricFamily> families_;
  std::map<std::string, size_t> index_by_name_;
};

void AddGatherMetrics(FamilyList& families, const OutcomeGroup& group, const Labels& labels) {
  families.AddHistogram("coflow_coverage_ratio", "Share of a gather's shards that replied",
                        group.coverage, labels);
  families.AddHistogram("coflow_callback_delay_seconds",
                        "How long results waited for the caller and its callbacks",
                        group.callback_delay, labels);
  const TimingSums& sums = group.last_replies;
  families.AddMetric({"node", "last_replies", "Gathers that had a reply", true, sums.count},
                     labels);
  for (const auto& [part, time_us] : {std::pair("request_delay", sums.request_delay_us),
                                      {"network", sums.network_time_us},
                                      {"host_delay", sums.host_delay_us},
                                      {"queue", sums.queue_time_us},
                                      {"handler", sums.handler_time_us}}) {
    Labels part_labels = labels;
    part_labels.push_back({"part", part});
    families.AddMetric({"node", "last_reply_ns", "Where the time of their last replies went", true,
                        1000 * time_us},
                       std::move(part_labels));
  }
}

void AddOutcomeGroup(FamilyList& families, const OutcomeGroup& group) {
  // A service's name may be any bytes, and one label that is not UTF-8 fails a whole scrape.
  const Labels labels{{"api", group.is_gather ? "gather" : "stored"},
                      {"user", group.uid ? std::to_string(*group.uid) : "other"},
                      {"service", absl::CHexEscape(group.service)}};
  for (const auto& [reason, count] : group.count_by_reason) {
    Labels reason_labels = labels;
    reason_labels.push_back({"miss_reason", std::string(GetName(reason))});
    families.AddMetric({"node", "outcomes", "Coflows that this lead ended", true, count},
                       reason_labels);
  }
  const auto add_counter = [&](std::string_view name, std::string_view help, uint64_t value) {
    families.AddMetric({"node", name, help, true, value}, labels);
  };
  add_counter("outcomes_demoted", "Ended coflows that had been demoted", group.demoted_count);
  add_counter("outcomes_admitted_late", "Admitted coflows that missed their deadline",
              group.admitted_late_count);
  add_counter("outcome_bytes", "Bytes that the ended coflows delivered", group.delivered_bytes);
  families.AddHistogram("coflow_latency_seconds", "Duration of successful coflows", group.latency,
                        labels);
  families.AddHistogram("coflow_slack_ratio",
                        "Share of the timeout that successful coflows had left", group.slack,
                        labels);
  if (group.is_gather) AddGatherMetrics(families, group, labels);
}

// A gauge that holds a Bottleneck becomes one series for each resource, of which one is 1.
void AddBottleneck(FamilyList& families, const Metric& gauge) {
  const std::string side(gauge.name.substr(0, gauge.name.find('_')));
  for (const Bottleneck resource :
       {Bottleneck::kLink, Bottleneck::kPath, Bottleneck::kDisk, Bottleneck::kCpu}) {
    families.AddMetric({"node", "bottleneck", "1 for the resource that limits the port", false,
                        gauge.value == static_cast<uint64_t>(resource)},
                       {{"side", side}, {"resource", std::string(GetName(resource))}});
  }
}

uint64_t CountDescriptors() {
  std::error_code error;
  uint64_t count = 0;
  for (std::filesystem::directory_iterator entry("/proc/self/fd", error), end; entry != end;
       entry.increment(error)) {
    ++count;
  }
  return count > 0 ? count - 1 : 0;  // Without the directory's own.
}

}  // namespace

std::string FormatPrometheusText(const std::optional<MetricsSnapshot>& snapshot) {
  FamilyList families;
  families.AddMetric(
      {"process", "is_responsive", "1 if the event loop answered", false, snapshot.has_value()});
  families.AddMetric(
      {"process", "descriptor_count", "Open file descriptors", false, CountDescriptors()});
  if (snapshot) {
    for (const Metric& metric : snapshot->metrics) {
      metric.name.ends_with("_bottleneck") ? AddBottleneck(families, metric)
                                           : families.AddMetric(metric);
    }
    for (const OutcomeGroup& group : snapshot->outcomes) AddOutcomeGroup(families, group);
    for (const ServiceReport& service : snapshot->services) {
      Labels labels{{"user", std::to_string(service.owner_uid)},
                    {"service", absl::CHexEscape(service.name)}};
      if (!service.version.empty())
        labels.insert(labels.end(), {"version", absl::CHexEscape(service.version)});
      for (const Metric& metric : ListServiceMetrics(service)) families.AddMetric(metric, labels);
      families.AddHistogram("coflow_service_queue_time_seconds", "Calls' wait for a worker",
                            service.queue_seconds, labels);
      families.AddHistogram("coflow_service_handler_time_seconds", "Calls' time on a worker",
                            service.handler_seconds, labels);
    }
    families.AddHistogram("coflow_event_loop_iteration_seconds",
                          "Duration of the iterations of the event loop",
                          snapshot->iterations.GetDurations());
    families.AddHistogram("coflow_event_loop_iteration_cpu_seconds",
                          "CPU time of the iterations of the event loop",
                          snapshot->iterations.GetCpuTimes());
  }
  return families.Serialize();
}

}  // namespace coflow
