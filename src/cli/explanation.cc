#include "cli/explanation.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cli/description.h"
#include "cli/quantity.h"
#include "sched/policy.h"

namespace coflow {
namespace {

constexpr size_t kMaxListedSenderCount = 20;

std::string DescribeTimeline(const CoflowReport& report) {
  std::vector<std::pair<Duration, std::string>> events{{Duration::zero(), "spec created"}};
  if (report.opened_after) events.emplace_back(*report.opened_after, "opened");
  if (report.admitted_after) events.emplace_back(*report.admitted_after, "admitted");
  if (report.demoted_after) events.emplace_back(*report.demoted_after, "demoted");
  if (report.finished_after) {
    events.emplace_back(*report.finished_after, DescribeStatus(report.update));
  }
  events.emplace_back(report.spec.timeout, "deadline");
  std::ranges::stable_sort(events, {}, [](const auto& event) { return event.first; });
  std::string text = "\nTimeline\n";
  for (const auto& [time, name] : events) {
    text += fmt::format("  {:>9}  {}\n", FormatDuration(time), name);
  }
  return text;
}

std::string DescribeDemotion(const CoflowSpec& spec, const DemotionCause& cause,
                             std::span<const CoflowReport> competitors, const HostNames& hosts) {
  std::string text = fmt::format(
      "\nDemotion\n  The {} port of {} could not fit it before the deadline.\n",
      cause.side == PortSide::kEgress ? "egress" : "ingress", hosts.GetName(cause.host));
  if (IsBulk(spec)) {
    text +=
        fmt::format("  Coflows with a timeout above {} together reserve at most {:g}% of a port.\n",
                    FormatDuration(kBulkTimeout), 100 * PolicyOptions().bulk_share);
  }
  if (cause.competitors.empty()) {
    return text +
           "  It lost to no other coflow. Raise the timeout, or move fewer bytes through that "
           "port.\n";
  }
  text += "  It lost to:\n";
  for (const CoflowId id : cause.competitors) {
    text += fmt::format("    coflow {}", id);
    const auto found =
        std::ranges::find(competitors, id, [](const CoflowReport& other) { return other.spec.id; });
    if (found != competitors.end()) {
      text += fmt::format(" (weight {}, timeout {}, {})", found->spec.weight,
                          FormatDuration(found->spec.timeout), DescribeStatus(found->update));
    }
    text += '\n';
  }
  return text + "  Raise its weight or timeout, or move load off that port.\n";
}

std::string DescribeLateFlows(const CoflowReport& report, const HostNames& hosts) {
  std::map<std::pair<HostId, HostId>, std::vector<FlowId>> ids_by_path;
  for (const ExpectedFlow& flow : report.update.late_flows) {
    const HostId receiver = flow.receiver == kUnknownHost ? report.spec.lead : flow.receiver;
    ids_by_path[{flow.sender, receiver}].push_back(flow.id);
  }
  std::vector<std::vector<std::string>> rows{{"  SENDER", "RECEIVER", "FLOWS"}};
  for (const auto& [path, ids] : ids_by_path) {
    if (rows.size() > kMaxListedSenderCount) break;
    rows.push_back({"  " + (path.first == kUnknownHost ? "(unknown)" : hosts.GetName(path.first)),
                    hosts.GetName(path.second), DescribeIds(ids)});
  }
  std::string text = fmt::format("\nLate flows: {} of {}\n{}", report.update.late_flows.size(),
                                 report.spec.flow_count, FormatTable(rows));
  if (ids_by_path.size() > kMaxListedSenderCount) {
    text += fmt::format("  and {} more pairs of hosts; --json lists all\n",
                        ids_by_path.size() - kMaxListedSenderCount);
  }
  return text;
}

std::string_view DescribeMiss(const CoflowReport& report) {
  switch (report.update.miss_reason) {
    case MissReason::kCancelled:
      return "A client cancelled it.";
    case MissReason::kFlowFailed:
      return "A flow was still absent copy_retention after the deadline. See its sender's error,\n"
             "  and run `coflow doctor` on the sender.";
    case MissReason::kRefused:
      return "A receiver refused it: its quota or disk is full, or it is draining. Run\n"
             "  `coflow status` on the receivers.";
    default:
      break;
  }
  if (report.opened_after && *report.opened_after >= report.spec.timeout) {
    return "It was opened after its deadline. The timeout counts from the creation of the spec.";
  }
  if (report.demotion_cause) return "It was demoted, and leftover bandwidth did not suffice.";
  if (report.update.late_flows.empty()) {
    return "No flow is listed as late, so the last sync or confirmation did not fit before the\n"
           "  deadline. Run `coflow doctor` on the receivers.";
  }
  return "No port rejected it, so the late flows were sent late or never, or their hosts were "
         "slow\n"
         "  or unreachable. Check the senders' jobs, and run `coflow doctor`.";
}

}  // namespace

std::string ExplainCoflow(const CoflowReport& report, std::span<const CoflowReport> competitors,
                          const HostNames& hosts) {
  const CoflowSpec& spec = report.spec;
  std::string text =
      fmt::format("coflow {}: {}\n  lead {}, {}, timeout {}, weight {}\n", spec.id,
                  report.outcome_unknown ? "outcome unknown" : DescribeStatus(report.update),
                  hosts.GetName(spec.lead), DescribeCount(spec.flow_count, "flow"),
                  FormatDuration(spec.timeout), spec.weight);
  if (report.inbound_flow_count > 0) {
    text +=
        fmt::format("  this host verified {} of {}, and received {} of {} announced\n",
                    report.verified_flow_count, DescribeCount(report.inbound_flow_count, "flow"),
                    FormatSize(report.received_bytes), FormatSize(report.announced_bytes));
  }
  if (report.outbound_flow_count > 0) {
    text += fmt::format("  this host sent {} of {} in {}\n", FormatSize(report.sent_bytes),
                        FormatSize(report.outbound_bytes),
                        DescribeCount(report.outbound_flow_count, "flow"));
  }
  if (report.is_lead) text += DescribeTimeline(report);
  if (report.demotion_cause)
    text += DescribeDemotion(spec, *report.demotion_cause, competitors, hosts);
  if (!report.update.late_flows.empty()) text += DescribeLateFlows(report, hosts);
  if (!report.is_lead) {
    text += fmt::format("\nThe lead has the timeline and the late flows: run this command on {}.\n",
                        hosts.GetName(spec.lead));
  } else if (report.update.status == Status::kMissed) {
    text += fmt::format("\nCause\n  {}\n", DescribeMiss(report));
  }
  return text;
}

}  // namespace coflow
