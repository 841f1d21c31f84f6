// `peers`, which lists the hosts that slow a service down.
#include <fmt/format.h>
#include <unistd.h>

#include <set>

#include "base/error.h"
#include "base/queues.h"
#include "cli/description.h"
#include "cli/host_records.h"
#include "cli/host_reports.h"
#include "cli/outlier_diagnosis.h"
#include "cli/quantity.h"

namespace coflow {
namespace {

// The shortest round trip of these is free of most scheduling delays.
constexpr int kProbeRoundCount = 5;

std::string FormatTime(int64_t time_ns) {
  return time_ns < 0 ? "-" : FormatDuration(Duration(time_ns));
}

std::string DescribeGathers(const StragglerSummary& summary, const std::string& lead) {
  if (summary.gather_count == 0)
    return fmt::format("{} has led none of your gathers in the last 10 s.\n", lead);
  return fmt::format(
      "{} has led {} in the last {}, of which {} failed ({} refused).\nAt the median, a reply took "
      "{}, a "
      "gather {}, and the caller {} more.\n",
      lead, DescribeCount(summary.gather_count, "gather"), FormatTime(summary.period_ns),
      summary.failure_count, summary.refused_count, FormatTime(summary.typical_reply_ns),
      FormatTime(summary.latency_ns), FormatTime(summary.callback_delay_ns));
}

std::string DescribeFindings(const std::vector<OutlierFinding>& findings, const HostNames& names) {
  if (findings.empty()) return "No host is an outlier.\n";
  std::vector<std::vector<std::string>> rows{{"HOST", "CAUSE", "EVIDENCE"}};
  for (const OutlierFinding& finding : findings) {
    for (const std::string& evidence : finding.evidence) {
      const bool is_first = &evidence == &finding.evidence.front();
      rows.push_back({is_first ? names.GetName(finding.host) : "",
                      std::string(is_first ? GetName(finding.cause) : ""), evidence});
    }
  }
  return FormatTable(rows);
}

std::string DescribeHosts(const Observations& observations, const HostNames& names) {
  std::vector<std::vector<std::string>> rows{{"HOST", "ROUND TRIP", "NODE DELAY", "BUSY WORKERS",
                                              "QUEUED", "QUEUE TIME", "HANDLER TIME",
                                              "CALLBACK DELAY"}};
  for (const auto& [host, seen] : observations.hosts) {
    auto& row = rows.emplace_back(std::vector{
        names.GetName(host),
        seen.is_silent ? "silent" : FormatTime(seen.round_trip.value_or(Duration(-1)).count())});
    if (const std::optional<ServiceSnapshot>& state = seen.state) {
      row.push_back(FormatTime(state->node_delay_ns));
      if (state->worker_count > 0) {
        row.insert(row.end(),
                   {fmt::format("{}/{}", state->running_count, state->worker_count),
                    std::to_string(state->queued_count), FormatTime(state->queue_time_ns),
                    FormatTime(state->handler_time_ns)});
      }
      row.resize(rows.front().size() - 1, "-");
      row.push_back(FormatTime(state->callback_delay_ns));
    }
    row.resize(rows.front().size(), "-");
  }
  return FormatTable(rows);
}

nlohmann::json ConvertReport(const Observations& observations,
                             const std::vector<OutlierFinding>& findings, const HostNames& names) {
  nlohmann::json gathers = observations.lead_report.summary;
  for (nlohmann::json& straggler : gathers["stragglers"])
    straggler["host"] = names.GetName(straggler["host"]);
  nlohmann::json report{{"lead", names.GetName(observations.lead)},
                        {"gathers", std::move(gathers)},
                        {"outliers", nlohmann::json::array()},
                        {"hosts", nlohmann::json::array()}};
  for (const OutlierFinding& finding : findings) {
    report["outliers"].push_back({{"host", names.GetName(finding.host)},
                                  {"cause", GetName(finding.cause)},
                                  {"is_avoided", finding.is_avoided},
                                  {"late_gather_count", finding.late_gather_count},
                                  {"evidence", finding.evidence}});
  }
  for (const auto& [host, seen] : observations.hosts) {
    report["hosts"].push_back(
        {{"host", names.GetName(host)},
         {"is_silent", seen.is_silent},
         {"round_trip_ns", seen.round_trip ? nlohmann::json(seen.round_trip->count()) : nullptr},
         {"state", seen.state ? nlohmann::json(*seen.state) : nullptr}});
  }
  return report;
}

class PeersCommand final : public DaemonCommand {
  void AddOptions(CLI::App& app) override {
    app.add_option("--service", query_.name, "Also judge this service's handlers and queues")
        ->type_name("NAME");
    app.add_option("--owner", owner_uid_, "Only the service of this user")->type_name("UID");
    app.add_flag("-a,--all", lists_all_, "Also print the figures of every host");
    AddDurationOption(app, "-t,--timeout", timeout_, "How long each probe waits for its answers");
    DaemonCommand::AddOptions(app);
    app.footer(
        "Run it while the queries are slow, on a host that starts them. It uses that host's "
        "gathers\n"
        "of the last 10 s. For root and the daemon's user it also asks every host for its state.");
  }

  // The owners and the versions whose entries in the table of outliers concern the service.
  [[nodiscard]] nlohmann::json ListVersions(const HostRecords& records) const {
    std::set<std::pair<uint32_t, std::string>> versions{{owner_uid_.value_or(geteuid()), ""}};
    for (const auto& [id, record] : records) {
      for (const nlohmann::json& registration : record.at("registrations")) {
        const uint32_t owner_uid = registration.at("owner_uid");
        if (registration.at("service") == query_.name &&
            owner_uid_.value_or(owner_uid) == owner_uid)
          versions.emplace(owner_uid, registration.at("version"));
      }
    }
    auto list = nlohmann::json::array();
    for (const auto& [owner_uid, version] : versions)
      list.push_back({{"owner_uid", owner_uid}, {"version", version}});
    return list;
  }

  Result<> ProbeHosts(AdminClient& admin, Observations& observations) const {
    std::vector<HostId> hosts;
    for (const auto& [host, seen] : observations.hosts) {
      if (host != observations.lead) hosts.push_back(host);
    }
    ProbeClient client(MakeProbeFunction(admin), timeout_);
    for (int round = 0; round < kProbeRoundCount; ++round) {
      std::vector<HostId> silent_hosts = hosts;
      const ProbeReplies replies =
          client.ProbeHosts(silent_hosts, {.queue = kControlQueue, .query = query_});
      if (const std::optional<Error>& error = client.GetError()) return tl::unexpected(*error);
      for (const auto& [host, reply] : replies) {
        HostObservation& seen = observations.hosts[host];
        const Duration round_trip(std::max<int64_t>(reply.rtt_ns - reply.state.hold_time_ns, 0));
        seen.round_trip = std::min(seen.round_trip.value_or(round_trip), round_trip);
        if (reply.has_state) seen.state = reply.state;
      }
      for (const HostId host : silent_hosts) {
        observations.hosts[host].is_silent = round == 0;
        std::erase(hosts, host);
      }
    }
    return {};
  }

  Result<ExitCode> RunOnDaemon(AdminClient& admin, const nlohmann::json& info,
                               const Output& output) override {
    if (timeout_ == Duration::zero())
      return MakeError(ErrorCode::kInvalidArgument, "--timeout must be positive, got 0");
    if (query_.name.size() > kMaxServiceNameBytes) {
      return MakeError(ErrorCode::kInvalidArgument, "--service must have at most {} bytes, got {}",
                       kMaxServiceNameBytes, query_.name.size());
    }
    if (!info.contains("is_joiner")) {
      return MakeError(ErrorCode::kInvalidArgument, "this command needs coflowd 0.7.0, got {}",
                       info.at("version").get<std::string>());
    }
    if (owner_uid_) query_.owner_uid = *owner_uid_;
    const auto listing = ExecuteAdmin(admin, AdminCommand::kListHosts);
    const HostRecords records = GetKnownHostRecords(admin);
    if (!listing) return tl::unexpected(listing.error());
    HostNames names(ParseHosts(*listing));
    Observations observations{.lead = info.at("host_id")};
    for (const nlohmann::json& host : listing->at("hosts"))
      observations.hosts[host.at("id")].zone = host.value("zone", "");
    for (const auto& [id, record] : records) {
      names.AddHost({id, record.at("name")});
      observations.hosts[id].zone = record.value("zone", "");
    }

    if (const Result<> probed = ProbeHosts(admin, observations); !probed) {
      if (probed.error().code != ErrorCode::kPermissionDenied)
        return tl::unexpected(probed.error());
      output.PrintNotice("only root and the daemon's user can ask the other hosts for their state");
    }
    const auto lead_report = ExecuteAdmin(admin, AdminCommand::kListOutliers,
                                          {{"query", query_}, {"versions", ListVersions(records)}});
    if (!lead_report) return tl::unexpected(lead_report.error());
    observations.lead_report = lead_report->get<LeadReport>();
    observations.hosts[observations.lead].state = observations.lead_report.state;

    const std::vector<OutlierFinding> findings = FindOutliers(observations);
    std::string text =
        DescribeGathers(observations.lead_report.summary, names.GetName(observations.lead));
    if (!query_.name.empty()) {
      const auto count = std::ranges::count_if(observations.hosts, [](const auto& entry) {
        return entry.second.state && entry.second.state->worker_count > 0;
      });
      text = fmt::format("{} reported workers of service {:?}.\n{}", DescribeCount(count, "host"),
                         query_.name, text);
    }
    text += '\n' + DescribeFindings(findings, names);
    if (lists_all_) text += '\n' + DescribeHosts(observations, names);
    output.PrintResult(ConvertReport(observations, findings, names), text);
    return ExitCode::kSuccess;
  }

  ServiceQuery query_;
  std::optional<uint32_t> owner_uid_;
  bool lists_all_ = false;
  Duration timeout_ = std::chrono::seconds(2);
};

const CommandRegistrar<PeersCommand> kPeers("peers", CommandGroup::kInspection,
                                            "List the hosts that slow a service down, and why");

}  // namespace
}  // namespace coflow
