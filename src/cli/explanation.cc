#include "cli/explanation.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cli/description.h"
#include "cli/quantity.h"

namespace coflow {
namespace {

// The functions take a mutable reference because operator[] then reads an absent key as null.
using CoflowJson = nlohmann::json;

constexpr size_t kMaxListedSenderCount = 20;
// A lead that was stalled for this share of the timeout is named as a cause of the miss.
constexpr double kMinStalledShare = 0.1;
// So is a caller that was behind by that share, or by this much and the gather's own duration.
constexpr double kMinCallbackDelayMs = 5;

std::string GetText(const CoflowJson& value) {
  return value.is_null()     ? "(unknown)"
         : value.is_string() ? value.get<std::string>()
                             : value.dump();
}

std::string FormatMilliseconds(double milliseconds) {
  return FormatDuration(
      std::chrono::round<Duration>(std::chrono::duration<double, std::milli>(milliseconds)));
}

bool IsGather(CoflowJson& coflow) { return coflow["service"].is_string(); }

bool IsDemotionInherited(CoflowJson& coflow) { return coflow["is_demotion_inherited"] == true; }

std::string DescribeJsonStatus(const CoflowJson& coflow) {
  if (coflow.value("outcome_unknown", false)) return "outcome unknown";
  return DescribeStatus(GetText(coflow["status"]), GetText(coflow["miss_reason"]),
                        coflow.value("finished_late", false), coflow.value("at_risk", false));
}

// Most retries only ask a slow host for its progress. A daemon of 0.6.0 does not count the losses.
std::string DescribeRetries(CoflowJson& coflow) {
  if (coflow["retry_count"] == 0) return "";
  std::string text = fmt::format("  {} repeated for an overdue response",
                                 DescribeCount(coflow["retry_count"], "request"));
  if (coflow["loss_count"] == 0) {
    text += "; none proved a loss";
  } else if (!coflow["loss_count"].is_null()) {
    text += fmt::format("; {} proved a loss", GetText(coflow["loss_count"]));
  }
  return text + '\n';
}

// The parts of a reply's latency, in the order of the columns.
struct TimingPart {
  const char* key;
  const char* heading;
  const char* cause;  // Its argument is the replica.
};
constexpr std::array<TimingPart, 6> kTimingParts{{
    {"request_delay_ms", "REQUEST", "passed before the request left for {}"},
    {"network_time_ms", "NETWORK", "was spent on the path to {} and back"},
    {"host_delay_ms", "HOST", "passed while the node of {} was paused or short of CPU"},
    {"queue_time_ms", "QUEUE", "was spent waiting for a worker on {}"},
    {"handler_time_ms", "HANDLER", "was spent in the handler on {}"},
    {"lead_delay_ms", "LEAD", "passed while the lead's node was too late to read the reply of {}"},
}};

std::string DescribeReplies(CoflowJson& coflow) {
  if (coflow["last_reply"].is_null()) return "";
  std::vector<std::vector<std::string>> rows{{"  REPLY", "SHARD", "FROM", "TOTAL"}};
  for (const TimingPart& part : kTimingParts) rows.front().emplace_back(part.heading);
  rows.front().insert(rows.front().end(), {"ATTEMPTS", "RETRIES"});
  for (const std::string name : {"typical", "last"}) {
    CoflowJson& reply = coflow[name + "_reply"];
    if (name == "typical" && coflow["delivered_flow_count"] == 1) continue;
    auto& row =
        rows.emplace_back(std::vector{"  " + name, GetText(reply["id"]), GetText(reply["sender"]),
                                      FormatMilliseconds(reply["latency_ms"])});
    for (const TimingPart& part : kTimingParts)
      row.push_back(reply[part.key].is_null() ? "-" : FormatMilliseconds(reply[part.key]));
    row.insert(row.end(), {GetText(reply["attempt_count"]), GetText(reply["retry_count"])});
  }
  return "\nReplies\n" + FormatTable(rows);
}

std::string DescribeLastReply(CoflowJson& reply) {
  const auto get_time = [&](const TimingPart& part) {
    return reply[part.key].is_null() ? 0 : reply[part.key].get<double>();
  };
  const TimingPart& part = *std::ranges::max_element(kTimingParts, {}, get_time);
  return fmt::format("Of the last reply's {}, {} {}.", FormatMilliseconds(reply["latency_ms"]),
                     FormatMilliseconds(get_time(part)),
                     fmt::format(fmt::runtime(part.cause), GetText(reply["sender"])));
}

// The node's times end when it has the replies. The job can get them much later.
std::optional<std::string> DescribeSlowCaller(CoflowJson& coflow) {
  if (!IsGather(coflow) || coflow["callback_delay_ms"].is_null()) return std::nullopt;
  const double delay_ms = coflow["callback_delay_ms"];
  const double timeout_ms = coflow["timeout_ms"];
  const double finished_after_ms = coflow["finished_after_ms"];
  if (delay_ms <
      std::min(std::max(finished_after_ms, kMinCallbackDelayMs), kMinStalledShare * timeout_ms))
    return std::nullopt;
  return fmt::format(
      "The caller on {} was slow: at that time, results waited about {} for the job. Its callbacks "
      "were slow, or it was short of CPU.{}",
      GetText(coflow["lead"]), FormatMilliseconds(delay_ms),
      coflow["status"] == "complete" && finished_after_ms + delay_ms >= timeout_ms
          ? " So the job has probably seen a miss."
          : "");
}

std::string DescribeProgress(CoflowJson& coflow) {
  if (IsGather(coflow)) {
    return fmt::format("  service {:?}: {} replied with {}; {} hedged\n{}",
                       GetText(coflow["service"]),
                       DescribeCount(coflow["delivered_flow_count"], "shard"),
                       FormatSize(coflow["delivered_bytes"]),
                       DescribeCount(coflow["hedge_count"], "request"), DescribeRetries(coflow));
  }
  std::string text;
  if (coflow["inbound_flow_count"] > 0) {
    text += fmt::format(
        "  this host verified {} of {}, and received {} of {} announced\n",
        GetText(coflow["verified_flow_count"]), DescribeCount(coflow["inbound_flow_count"], "flow"),
        FormatSize(coflow["received_bytes"]), FormatSize(coflow["announced_bytes"]));
  }
  if (coflow["outbound_flow_count"] > 0) {
    text += fmt::format("  this host sent {} of {} in {}\n", FormatSize(coflow["sent_bytes"]),
                        FormatSize(coflow["outbound_bytes"]),
                        DescribeCount(coflow["outbound_flow_count"], "flow"));
  }
  return text;
}

std::string DescribeTimeline(CoflowJson& coflow) {
  std::multimap<double, std::string> events{{0, IsGather(coflow) ? "started" : "spec created"}};
  const auto add_event = [&](const CoflowJson& time, std::string name) {
    if (!time.is_null()) events.emplace(time.get<double>(), std::move(name));
  };
  add_event(coflow["opened_after_ms"], "opened");
  add_event(coflow["admitted_after_ms"], "admitted");
  add_event(coflow["demoted_after_ms"], "demoted");
  if (coflow["status"] != "complete")
    add_event(coflow["sufficient_after_ms"], "had the required replies");
  add_event(coflow["finished_after_ms"], DescribeJsonStatus(coflow));
  add_event(coflow["timeout_ms"], "deadline");
  std::string text = "\nTimeline\n";
  for (const auto& [time, name] : events)
    text += fmt::format("  {:>9}  {}\n", FormatMilliseconds(time), name);
  return text;
}

std::string DescribeDemotion(CoflowJson& cause, const std::vector<CoflowJson>& competitors) {
  const std::string bottleneck = cause.value("bottleneck", "link");
  const bool is_of_workers = bottleneck == "handler";
  if (bottleneck == GetName(Bottleneck::kUnplanned)) {
    return fmt::format(
        "\nDemotion\n  It was shed before it started, because earlier queries that involved {} "
        "expired.\n  Lower the load, or raise the weight.\n",
        GetText(cause["host"]));
  }
  std::string text =
      fmt::format("\nDemotion\n  The {} of {} could not fit it before the deadline.\n",
                  is_of_workers ? "service's workers" : GetText(cause["side"]) + " port",
                  GetText(cause["host"]));
  if (!is_of_workers && bottleneck != "link") {
    text +=
        fmt::format("  That port was limited by the host's {}, not by link_mbps.\n", bottleneck);
  }
  const std::string_view remedy =
      is_of_workers ? "add workers or replicas" : "move load off that port";
  if (cause["competitors"].empty())
    return text + fmt::format("  Raise the timeout, or {}.\n", remedy);
  text += "  It lost to:\n";
  for (const CoflowJson& id : cause["competitors"]) {
    text += "    coflow " + GetText(id);
    const auto found = std::ranges::find_if(
        competitors, [&](const CoflowJson& other) { return other["id"] == id; });
    if (found != competitors.end()) {
      text += fmt::format(" (weight {}, timeout {}, {})", GetText(found->at("weight")),
                          FormatMilliseconds(found->at("timeout_ms")), DescribeJsonStatus(*found));
    }
    text += '\n';
  }
  return text + fmt::format("  Raise its weight or timeout, or {}.\n", remedy);
}

std::string DescribeLateFlows(CoflowJson& coflow) {
  std::map<std::pair<std::string, std::string>, std::vector<FlowId>> ids_by_path;
  for (CoflowJson& flow : coflow["late_flows"]) {
    ids_by_path[{GetText(flow["sender"]), GetText(flow["receiver"])}].push_back(flow["id"]);
  }
  std::vector<std::vector<std::string>> rows{{"  SENDER", "RECEIVER", "FLOWS"}};
  for (const auto& [path, ids] : ids_by_path) {
    if (rows.size() > kMaxListedSenderCount) break;
    rows.push_back({"  " + path.first, path.second, DescribeIds(ids)});
  }
  std::string text = fmt::format("\nLate flows: {} of {}\n{}", coflow["late_flows"].size(),
                                 GetText(coflow["flow_count"]), FormatTable(rows));
  if (ids_by_path.size() > kMaxListedSenderCount) {
    text += fmt::format("  and {} more pairs of hosts; --json lists all\n",
                        ids_by_path.size() - kMaxListedSenderCount);
  }
  return text;
}

// Says what the stage that a shard had reached implies about the cause.
std::string DescribeStage(CoflowJson& flow) {
  const std::string stage = flow["stage"];
  const std::string sender = GetText(flow["sender"]);
  const std::string receiver = GetText(flow["receiver"]);
  if (stage == "delivered") return "it arrived last";
  if (stage == "failed") return "it failed, and the job got the error";
  if (flow["is_host_unreachable"]) return "the host was unreachable; run `coflow doctor`";
  if (stage == "not_requested")
    return fmt::format("the ingress port of {} had no time to request it", receiver);
  if (stage == "queued_for_worker") return "the request was still waiting for a worker";
  if (stage == "handler_running") return "the handler was still running";
  if (stage == "queued_at_sender")
    return fmt::format("the egress port of {} served other coflows first", sender);
  if (stage == "transferring")
    return fmt::format("the path from {} to {} did not deliver its bytes in time", sender,
                       receiver);
  if (!flow["other_replicas"].empty()) return "it had not answered when the gather ended";
  return "nothing came back, so the node was down or short of CPU, or the path lost datagrams";
}

std::string DescribeLateReceiver(CoflowJson& receiver) {
  const std::string host = GetText(receiver["host"]);
  if (receiver["stage"] == "syncing") {
    return fmt::format(
        "Every flow had arrived, but the disk of {}, or its witnesses, had not synced.", host);
  }
  if (receiver["stage"] == "transferring") {
    return fmt::format(
        "The flows to {} were sent, but the ports or the path did not deliver them in time.", host);
  }
  return fmt::format("No sender announced some flows to {}. Check the senders' jobs and nodes.",
                     host);
}

std::string DescribeOtherReplica(CoflowJson& replica, bool has_shard_replied) {
  const std::string outcome = replica["outcome"];
  if (outcome == "silent" && has_shard_replied)
    return fmt::format("Replica {} was asked too, and was slower.", GetText(replica["host"]));
  return fmt::format("Replica {} {}.", GetText(replica["host"]),
                     outcome == "silent" ? "was asked too, and did not answer; see `coflow peers`"
                     : outcome == "overloaded" ? "had no worker for it in time"
                                               : "refused it or failed");
}

std::string DescribeSlowShard(CoflowJson& flow) {
  const bool has_host = !flow["sender"].is_null();
  std::string text =
      "Shard " + GetText(flow["id"]) +
      (has_host ? fmt::format(" on {}: {}", GetText(flow["sender"]), DescribeStage(flow))
                : ": no host was known to serve it");
  if (has_host && !flow["requested_after_ms"].is_null()) {
    text += fmt::format(" ({}, from {})", DescribeCount(flow["request_count"], "request"),
                        FormatMilliseconds(flow["requested_after_ms"]));
  }
  text += '.';
  for (CoflowJson& replica : flow["other_replicas"])
    text += "\n    " + DescribeOtherReplica(replica, flow["stage"] == "delivered");
  if (CoflowJson& error = flow["error"]; !error.is_null()) {
    text += fmt::format("\n    Last error: {}: {:?}", GetText(error["code"]),
                        GetText(error["message"]));
  }
  return text;
}

std::string DescribeHostAndStage(CoflowJson& flow) {
  return (flow["sender"].is_null() ? "no host" : GetText(flow["sender"])) + ", " +
         GetText(flow["stage"]);
}

std::vector<std::string> ListCauses(CoflowJson& coflow) {
  const std::string reason = coflow["miss_reason"];
  if (reason == "cancelled") return {"A client cancelled it."};
  const std::optional<std::string> slow_caller = DescribeSlowCaller(coflow);
  if (reason == "refused" && coflow["demotion_cause"].is_null()) {
    if (IsGather(coflow))
      return {"Its lead refused it, because too many gathers or bytes of requests were pending."};
    return {"Its lead or a receiver refused it: its quota or disk is full, or it is draining.",
            "Run `coflow status` on those hosts."};
  }
  if (reason == "refused" && slow_caller && coflow["demotion_cause"]["host"] == coflow["lead"])
    return {*slow_caller, "Its node refuses gathers until it has caught up."};
  if (reason == "refused")
    return {"It was refused while a host was overloaded. Run `coflow status` on that host."};
  if (coflow["opened_after_ms"] >= coflow["timeout_ms"]) {
    return {"It was opened after its deadline. The timeout counts from the creation of the spec."};
  }
  std::vector<std::string> causes;
  if (!coflow["unreachable_host"].is_null()) {
    causes.push_back(fmt::format("Receiver {} is unreachable. If it is lost, see `coflow move`.",
                                 GetText(coflow["unreachable_host"])));
  }
  if (slow_caller) causes.push_back(*slow_caller);
  if (reason == "enough_replies") {
    causes.emplace_back("It stopped at its minimum reply count.");
  } else if (coflow["status"] == "missed" && !coflow["sufficient_after_ms"].is_null()) {
    causes.emplace_back("It had its required replies, so the metrics count it as a success.");
  }
  if (reason == "flow_failed")
    causes.emplace_back("A flow could not be delivered. See its sender's error.");
  if (coflow["lead_stalled_ms"] >= kMinStalledShare * coflow["timeout_ms"].get<double>()) {
    causes.push_back(fmt::format(
        "The node of {} ran {} behind its timers: its CPU was busy or throttled, or it was paused.",
        GetText(coflow["lead"]), FormatMilliseconds(coflow["lead_stalled_ms"])));
  }
  if (reason == "deadline" &&
      (!coflow["demotion_cause"].is_null() || IsDemotionInherited(coflow))) {
    causes.emplace_back("It was demoted, and leftover capacity did not suffice.");
  }
  for (CoflowJson& flow : coflow["slow_flows"]) {
    if (IsGather(coflow)) {
      causes.push_back(DescribeSlowShard(flow));
    } else if (flow["is_host_unreachable"]) {
      causes.push_back(fmt::format("Flow {} from {} to {}: a host was unreachable.",
                                   GetText(flow["id"]), GetText(flow["sender"]),
                                   GetText(flow["receiver"])));
    }
  }
  if (coflow["status"] == "complete" && !coflow["last_reply"].is_null())
    causes.push_back(DescribeLastReply(coflow["last_reply"]));
  for (CoflowJson& receiver : coflow["late_receivers"])
    causes.push_back(DescribeLateReceiver(receiver));
  if (reason == "deadline" && causes.empty()) {
    causes.emplace_back(
        IsGather(coflow)
            ? "The last reply arrived just after the deadline."
            : "The lead has no report from the receivers. Run `coflow doctor` on them.");
  }
  return causes;
}

}  // namespace

std::string ExplainCoflow(CoflowJson coflow, const std::vector<CoflowJson>& competitors) {
  const bool is_gather = IsGather(coflow);
  std::string text = fmt::format("{} {}: {}\n  lead {}, {}, timeout {}, weight {}\n{}",
                                 is_gather ? "gather" : "coflow", GetText(coflow["id"]),
                                 DescribeJsonStatus(coflow), GetText(coflow["lead"]),
                                 DescribeCount(coflow["flow_count"], is_gather ? "shard" : "flow"),
                                 FormatMilliseconds(coflow["timeout_ms"]),
                                 GetText(coflow["weight"]), DescribeProgress(coflow));
  if (coflow["is_lead"]) text += DescribeTimeline(coflow) + DescribeReplies(coflow);
  if (!coflow["demotion_cause"].is_null())
    text += DescribeDemotion(coflow["demotion_cause"], competitors);
  if (IsDemotionInherited(coflow))
    text += "\nDemotion\n  Its parent call was demoted. Explain the root gather on its lead.\n";
  if (!coflow["late_flows"].empty()) text += DescribeLateFlows(coflow);
  if (!coflow["is_lead"]) {
    text += fmt::format("\nThe lead has the timeline and the late flows: run this command on {}.\n",
                        GetText(coflow["lead"]));
  } else if (const std::vector<std::string> causes = ListCauses(coflow); !causes.empty()) {
    text += fmt::format("\n{}\n  {}\n", coflow["status"] == "missed" ? "Cause" : "Notes",
                        fmt::join(causes, "\n  "));
  }
  return text;
}

std::string SummarizeOutcomes(const std::vector<CoflowJson>& outcomes) {
  std::vector<std::vector<std::string>> rows{
      {"ID", "AGE", "SERVICE", "REASON", "DELIVERED", "FIRST LATE FLOW"}};
  for (CoflowJson outcome : outcomes) {
    CoflowJson& flows = outcome["slow_flows"];
    rows.push_back({GetText(outcome["id"]), FormatMilliseconds(outcome["age_ms"]),
                    IsGather(outcome) ? fmt::format("{:?}", GetText(outcome["service"])) : "-",
                    GetText(outcome["miss_reason"]),
                    GetText(outcome["delivered_flow_count"]) + "/" + GetText(outcome["flow_count"]),
                    flows.empty() ? "-" : DescribeHostAndStage(flows[0])});
  }
  return FormatTable(rows);
}

}  // namespace coflow
