#include "runtime/metrics_server.h"

#include <prometheus/collectable.h>
#include <prometheus/exposer.h>
#include <prometheus/metric_family.h>

#include "base/error.h"

namespace coflow {
namespace {

// Follows the Prometheus conventions: seconds, and "_total" for a counter.
prometheus::MetricFamily ConvertMetric(const Metric& metric) {
  const bool has_section_prefix = metric.section == "store" || metric.section == "process";
  std::string name = has_section_prefix ? fmt::format("coflow_{}_{}", metric.section, metric.name)
                                        : fmt::format("coflow_{}", metric.name);
  auto value = static_cast<double>(metric.value);
  if (name.ends_with("_ns")) {
    name.replace(name.size() - 2, 2, "seconds");
    value /= 1e9;
  }
  if (metric.is_counter) name += "_total";
  prometheus::ClientMetric sample;
  (metric.is_counter ? sample.counter.value : sample.gauge.value) = value;
  return {name,
          std::string(metric.help),
          metric.is_counter ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge,
          {sample}};
}

class Collector final : public prometheus::Collectable {
 public:
  explicit Collector(MetricsSource source) : source_(std::move(source)) {}

  [[nodiscard]] std::vector<prometheus::MetricFamily> Collect() const override {
    const std::vector<Metric> metrics = source_();
    std::vector families{ConvertMetric(
        {"process", "is_responsive", "1 if the event loop answered", false, !metrics.empty()})};
    for (const Metric& metric : metrics) families.push_back(ConvertMetric(metric));
    return families;
  }

 private:
  MetricsSource source_;
};

struct Server {
  Server(const std::string& address, MetricsSource source)
      : collector(std::make_shared<Collector>(std::move(source))),
        exposer({"listening_ports", address, "num_threads", "2", "request_timeout_ms", "2000"}) {
    exposer.RegisterCollectable(collector);
  }

  std::shared_ptr<Collector> collector;
  prometheus::Exposer exposer;
};

}  // namespace

Result<std::shared_ptr<void>> StartMetricsServer(const std::string& address, MetricsSource source) {
  const auto resolved = ParseEndpoint(address).and_then(ResolveEndpoint);
  if (!resolved) {
    return MakeError(resolved.error().code, "metrics_address {}: {}", address,
                     resolved.error().message);
  }
  try {
    return std::make_shared<Server>(FormatAddress(*resolved), std::move(source));
  } catch (const std::exception& error) {
    return MakeError(ErrorCode::kUnavailable, "cannot listen on metrics_address {}: {}", address,
                     error.what());
  }
}

}  // namespace coflow
