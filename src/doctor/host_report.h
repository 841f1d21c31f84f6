// What `coflow drain` and `coflow doctor` learn of one daemon, which can be on another host.
#pragma once

#include <nlohmann/json.hpp>

#include "base/codec.h"
#include "ipc/admin.h"

namespace coflow {

// What a daemon does before it reports. The values are the wire format: append only.
enum class HostAction : uint8_t {
  kNone,  // It sends no report.
  kReport,
  kConfirmPeers,  // These three are as in AdminCommand.
  kDrain,
  kUndrain,
};

constexpr std::optional<AdminCommand> GetAdminCommand(HostAction action) {
  if (action == HostAction::kConfirmPeers) return AdminCommand::kConfirmPeers;
  if (action == HostAction::kDrain) return AdminCommand::kDrain;
  if (action == HostAction::kUndrain) return AdminCommand::kUndrain;
  return std::nullopt;
}

// The gauges have the names of NodeMetrics. They cover every user's coflows.
struct HostReport {
  bool is_draining = false;
  int64_t uptime_ns = 0;
  int64_t earliest_gather_start_ns = INT64_MAX;  // On the scale of uptime_ns.
  uint64_t labels_digest = 0;                    // See ComputeLabelsDigest.
  uint64_t running_lead_coflows = 0;
  uint64_t unrecorded_outcomes = 0;
  uint64_t inbound_coflows = 0;
  uint64_t outbound_coflows = 0;
  uint64_t sending_coflows = 0;
  uint64_t required_copies = 0;
  uint64_t stored_bytes = 0;
  uint64_t witnessed_hosts = 0;
  uint64_t catching_up = 0;  // Until then, the host does not know what it holds.
  uint64_t running_gathers = 0;
  uint64_t orphaned_flows = 0;  // Included in the coflows and the copies.
  uint64_t unanswered_calls = 0;
  uint64_t unrepaired_flows = 0;
  uint64_t lagging_witnesses = 0;
  uint64_t rack_exposed_flows = 0;
  // At most one of these is set.
  std::string fencing_error;
  std::string drain_error;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(is_draining, uptime_ns, earliest_gather_start_ns, Fixed64{labels_digest},
          running_lead_coflows, unrecorded_outcomes, inbound_coflows, outbound_coflows,
          sending_coflows, required_copies, stored_bytes, witnessed_hosts, catching_up,
          running_gathers, orphaned_flows, unanswered_calls, unrepaired_flows, lagging_witnesses,
          rack_exposed_flows, fencing_error, drain_error);
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    HostReport, is_draining, uptime_ns, earliest_gather_start_ns, labels_digest,
    running_lead_coflows, unrecorded_outcomes, inbound_coflows, outbound_coflows, sending_coflows,
    required_copies, stored_bytes, witnessed_hosts, catching_up, running_gathers, orphaned_flows,
    unanswered_calls, unrepaired_flows, lagging_witnesses, rack_exposed_flows, fencing_error,
    drain_error)

// From the result of AdminCommand::kGetInfo.
inline HostReport MakeHostReport(const nlohmann::json& info) {
  auto report = info.at("node").get<HostReport>();
  report.is_draining = info.at("is_draining");
  report.uptime_ns = info.at("uptime_ns");
  report.earliest_gather_start_ns = info.value("earliest_gather_start_ns", INT64_MAX);
  report.labels_digest = info.value<uint64_t>("labels_digest", 0);
  for (const nlohmann::json& service : info.at("services")) {
    report.unanswered_calls +=
        service.at("running_calls").get<uint64_t>() + service.at("queued_calls").get<uint64_t>();
  }
  report.fencing_error = info.value("fencing_error", "");
  if (report.fencing_error.empty()) report.drain_error = info.value("drain_error", "");
  return report;
}

}  // namespace coflow
