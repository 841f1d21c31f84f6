#include "sim/settings.h"

#include <absl/strings/numbers.h>

#include <variant>

#include "base/error.h"

namespace coflow {
namespace {

// A Duration is set in microseconds.
struct Setting {
  std::string_view name;
  std::variant<double*, uint32_t*, uint64_t*, bool*, Duration*> field;
  double minimum = 0;
  double maximum = 1e9;
};

std::vector<Setting> ListSettings(SimulatedClusterOptions& cluster, PolicyOptions& policy) {
#define COFLOW_SETTING(options, name) Setting{#name, &(options).name}
  TransportOptions& transport = cluster.node.transport;
  return {
      COFLOW_SETTING(transport, unscheduled_timeout_share),
      COFLOW_SETTING(transport, unscheduled_buffer_count),
      COFLOW_SETTING(transport, spread_port_share),
      COFLOW_SETTING(transport, spread_timeout_share),
      COFLOW_SETTING(transport, window_buffer_share),
      COFLOW_SETTING(transport, overcommit_flow_count),
      {"bulk_queue_delay_us", &transport.bulk_queue_delay, 10, 1e6},
      {"shared_queue_delay_us", &transport.shared_queue_delay, 10, 1e6},
      COFLOW_SETTING(cluster.node.gather, sample_size),
      COFLOW_SETTING(cluster.node.gather, min_relayed_datagram_count),
      COFLOW_SETTING(cluster.node.gather, hedge_share),
      COFLOW_SETTING(cluster.node.gather, hedge_burst_count),
      COFLOW_SETTING(policy, admission_remaining_share),
      COFLOW_SETTING(policy, bulk_admission_share),
      COFLOW_SETTING(cluster.node, socket_buffer_bytes),
      COFLOW_SETTING(cluster.node, ingress_limit_mbps),
      {"shedding", &cluster.node.is_shedding_enabled, 0, 1},
      {"mtu", &cluster.fabric.mtu, 576, 9000},
      COFLOW_SETTING(cluster.fabric, egress_mbps),
      COFLOW_SETTING(cluster.fabric, ingress_mbps),
      {"rate_spread", &cluster.fabric.rate_spread, 0, 0.99},
      {"egress_buffer_bytes", &cluster.fabric.egress_buffer_bytes, 20'000},
      {"ingress_buffer_bytes", &cluster.fabric.ingress_buffer_bytes, 20'000},
      {"ignores_dscp", &cluster.fabric.ignores_dscp, 0, 1},
      {"jitter_us", &cluster.fabric.jitter},
      {"rack_size", &cluster.fabric.rack_size, 0, kUnknownHost},
      {"rack_oversubscription", &cluster.fabric.rack_oversubscription, 1, 1000},
      {"initial_rtt_us", &cluster.node.initial_rtt, 1, 1e6},
      COFLOW_SETTING(cluster, random_stream),
      {"max_clock_skew", &cluster.max_clock_skew, 0, 0.1},
      {"max_steal_share", &cluster.max_steal_share, 0, 0.9},
      {"steal_period_us", &cluster.steal_period, 1},
      {"hosts_per_vm", &cluster.hosts_per_vm, 1, kUnknownHost},
      {"max_wake_up_delay_us", &cluster.max_wake_up_delay},
      {"poll_interval_us", &cluster.poll_interval},
      {"datagram_cpu_us", &cluster.datagram_cpu_time},
      {"byte_cpu_ns", &cluster.byte_cpu_ns, 0, 1e6},
      {"first_slow_host", &cluster.first_slow_host, 0, kUnknownHost},
      {"last_slow_host", &cluster.last_slow_host, 0, kUnknownHost},
      {"slow_cpu_factor", &cluster.slow_cpu_factor, 0, 1e6},
      {"sync_latency_us", &cluster.disk.sync_latency},
      {"disk_bytes_per_second", &cluster.disk.bytes_per_second, 1e3, 1e12},
  };
#undef COFLOW_SETTING
}

void Assign(Duration* field, double value) { *field = Duration(std::llround(value * 1e3)); }

template <typename Number>
void Assign(Number* field, double value) {
  *field = static_cast<Number>(value);
}

}  // namespace

Result<> ApplySetting(std::string_view assignment, SimulatedClusterOptions& cluster,
                      PolicyOptions& policy) {
  const std::string_view name = assignment.substr(0, assignment.find('='));
  const std::string text(assignment.substr(std::min(name.size() + 1, assignment.size())));
  std::vector<std::string_view> names;
  for (const Setting& setting : ListSettings(cluster, policy)) {
    names.push_back(setting.name);
    if (setting.name != name) continue;
    double value = 0;
    if (!absl::SimpleAtod(text, &value) || !(value >= setting.minimum) || value > setting.maximum) {
      return MakeError(ErrorCode::kInvalidArgument, "{} must be a number from {} to {}, got \"{}\"",
                       name, setting.minimum, setting.maximum, text);
    }
    std::visit([value](auto* field) { Assign(field, value); }, setting.field);
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument, "unknown setting \"{}\"; expected one of: {}", name,
                   fmt::join(names, ", "));
}

}  // namespace coflow
