#include "cli/description.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/spec.h"
#include "cli/quantity.h"
#include "ipc/report_json.h"

namespace coflow {
namespace {

constexpr size_t kMaxListedRangeCount = 12;

}  // namespace

bool IsRunning(const CoflowReport& report) {
  return !report.outcome_unknown && !IsFinalUpdate(report.spec, report.update);
}

std::optional<Duration> GetRemainingTime(const StatusUpdate& update) {
  if (IsTerminal(update.status) || !update.deadline) return std::nullopt;
  return std::max(*update.deadline - Clock::now(), Duration::zero());
}

std::string DescribeStatus(std::string_view status, std::string_view miss_reason,
                           bool finished_late, bool at_risk) {
  std::string text(status);
  if (miss_reason != GetName(MissReason::kNone)) text += fmt::format(" ({})", miss_reason);
  if (finished_late) text += ", finished late";
  if (at_risk && status != GetName(Status::kComplete) && status != GetName(Status::kMissed))
    text += ", at risk";
  return text;
}

std::string DescribeStatus(const StatusUpdate& update) {
  return DescribeStatus(GetName(update.status), GetName(update.miss_reason), update.finished_late,
                        update.at_risk);
}

std::string DescribeIds(std::vector<uint64_t> ids) {
  std::ranges::sort(ids);
  std::vector<std::string> ranges;
  size_t index = 0;
  while (index < ids.size() && ranges.size() < kMaxListedRangeCount) {
    const uint64_t first = ids[index];
    uint64_t last = first;
    for (++index; index < ids.size() && ids[index] == last + 1; ++index) ++last;
    ranges.push_back(first == last ? std::to_string(first) : fmt::format("{}-{}", first, last));
  }
  if (index < ids.size()) ranges.push_back(fmt::format("and {} more", ids.size() - index));
  return fmt::format("{}", fmt::join(ranges, ", "));
}

std::string DescribeCount(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string DescribeCapacity(const nlohmann::json& info, PortSide side) {
  const std::string prefix = side == PortSide::kIngress ? "ingress_" : "egress_";
  const nlohmann::json& node = info.at("node");
  return fmt::format("{:.0f} Mbps, limited by the {}",
                     node.at(prefix + "capacity_bytes_per_second").get<double>() * 8e-6,
                     GetName(node.at(prefix + "bottleneck").get<Bottleneck>()));
}

std::string FormatTable(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const auto& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      text += fmt::format("{:<{}}", row[column], column + 1 < row.size() ? widths[column] + 2 : 0);
    }
    text += '\n';
  }
  return text;
}

nlohmann::json ToJson(const CoflowSpec& spec, const HostNames& hosts) {
  return {{"spec", EncodeSpec(spec)},
          {"id", spec.id},
          {"lead", hosts.GetName(spec.lead)},
          {"owner_uid", spec.owner_uid},
          {"timeout_ms", ConvertToMilliseconds(spec.timeout)},
          {"weight", spec.weight},
          {"flow_count", spec.flow_count},
          {"recomputable", spec.recomputable},
          {"finish_late", spec.finish_late},
          {"retention_ms", ConvertToMilliseconds(spec.retention)}};
}

nlohmann::json ToJson(const CoflowSpec& spec, const StatusUpdate& update, const HostNames& hosts) {
  const auto get_name = [&](HostId host) {
    return host == kUnknownHost ? nlohmann::json() : nlohmann::json(hosts.GetName(host));
  };
  nlohmann::json late_flows = nlohmann::json::array();
  for (const ExpectedFlow& flow : update.late_flows) {
    late_flows.push_back(
        {{"id", flow.id},
         {"receiver", get_name(flow.receiver == kUnknownHost ? spec.lead : flow.receiver)},
         {"sender", get_name(flow.sender)}});
  }
  nlohmann::json json = ToJson(spec, hosts);
  json.update({{"status", GetName(update.status)},
               {"miss_reason", GetName(update.miss_reason)},
               {"at_risk", update.at_risk},
               {"unreachable_host", get_name(update.unreachable_host)},
               {"finished_late", update.finished_late},
               {"remaining_ms", ConvertToMilliseconds(GetRemainingTime(update))},
               {"late_flows", std::move(late_flows)}});
  return json;
}

nlohmann::json ToJson(const CoflowReport& report, const HostNames& hosts) {
  nlohmann::json json = ToJson(report.spec, report.update, hosts);
  json.update({{"is_lead", report.is_lead},
               {"outcome_unknown", report.outcome_unknown},
               {"inbound_flow_count", report.inbound_flow_count},
               {"verified_flow_count", report.verified_flow_count},
               {"announced_bytes", report.announced_bytes},
               {"received_bytes", report.received_bytes},
               {"outbound_flow_count", report.outbound_flow_count},
               {"outbound_bytes", report.outbound_bytes},
               {"sent_bytes", report.sent_bytes},
               {"age_ms", ConvertToMilliseconds(report.age)},
               {"opened_after_ms", ConvertToMilliseconds(report.opened_after)},
               {"admitted_after_ms", ConvertToMilliseconds(report.admitted_after)},
               {"demoted_after_ms", ConvertToMilliseconds(report.demoted_after)},
               {"finished_after_ms", ConvertToMilliseconds(report.finished_after)},
               {"demotion_cause", ConvertDemotionCause(report.demotion_cause)}});
  nlohmann::json& receivers = json["late_receivers"] = nlohmann::json::array();
  for (const auto& [host, stage] : report.late_receivers) {
    receivers.push_back({{"host", hosts.GetName(host)}, {"stage", GetStageName(stage)}});
  }
  if (const auto& cause = report.demotion_cause) {
    json["demotion_cause"]["host"] = hosts.GetName(cause->host);
  }
  return json;
}

ExitCode PrintStatus(const Output& output, const CoflowSpec& spec, const StatusUpdate& update,
                     const HostNames& hosts) {
  std::string text = fmt::format("coflow {}: {}", spec.id, DescribeStatus(update));
  if (const auto remaining = GetRemainingTime(update)) {
    text += fmt::format(", {} until the deadline", FormatDuration(*remaining));
  }
  if (update.unreachable_host != kUnknownHost) {
    text += fmt::format("; receiver {} is unreachable", hosts.GetName(update.unreachable_host));
  }
  std::vector<FlowId> late_ids;
  late_ids.reserve(update.late_flows.size());
  for (const ExpectedFlow& flow : update.late_flows) late_ids.push_back(flow.id);
  if (!late_ids.empty()) text += "; late flows: " + DescribeIds(std::move(late_ids));
  output.PrintResult(ToJson(spec, update, hosts), text);
  return update.status == Status::kMissed ? ExitCode::kMissed : ExitCode::kSuccess;
}

}  // namespace coflow
