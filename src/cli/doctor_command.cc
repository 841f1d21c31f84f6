#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/error.h"
#include "cli/admin.h"
#include "cli/connection.h"
#include "cli/host_records.h"
#include "cli/host_reports.h"

namespace coflow {
namespace {

constexpr std::array kSeverityNames{"ok", "warning", "failure"};

ExitCode PrintFindings(const std::vector<Finding>& findings, const Output& output) {
  nlohmann::json items = nlohmann::json::array();
  std::string text;
  Severity worst = Severity::kOk;
  for (const Finding& finding : findings) {
    const char* severity = kSeverityNames.at(static_cast<size_t>(finding.severity));
    worst = std::max(worst, finding.severity);
    items.push_back({{"check", finding.check},
                     {"severity", severity},
                     {"message", finding.message},
                     {"remedy", finding.remedy}});
    text += fmt::format("{:<8} {:<15} {}\n", severity, finding.check, finding.message);
    if (!finding.remedy.empty()) text += fmt::format("{:<24} {}\n", "", finding.remedy);
  }
  output.PrintResult(
      {{"severity", kSeverityNames.at(static_cast<size_t>(worst))}, {"findings", std::move(items)}},
      text);
  return worst == Severity::kFailure ? ExitCode::kCheckFailed : ExitCode::kSuccess;
}

class DoctorCommand final : public DaemonCommand {
  void AddOptions(CLI::App& app) override {
    app.add_option("-c,--cluster", cluster_file_,
                   "Also validate this cluster file and its key, and probe only hosts in it")
        ->type_name("PATH");
    app.add_option("--peer", peers_, "Probe only this host. Repeatable")->type_name("HOST");
    AddDurationOption(app, "-t,--timeout", timeout_, "How long each probe waits for its answers");
    DaemonCommand::AddOptions(app);
    app.footer(
        "The local daemon sends about ten datagrams to each host in its cluster file and to each\n"
        "joiner, over the path and with the key that coflows use. Needs root or the daemon's "
        "user.\n"
        "The exit status is 11 after a failure; warnings leave it 0.");
  }

  Result<std::vector<HostInfo>> SelectPeers(AdminClient& admin, HostId local_host,
                                            std::vector<Finding>& findings) const {
    const auto listing =
        ExecuteAdmin(admin, AdminCommand::kListHosts, {{"with_configuration", true}});
    if (!listing) return tl::unexpected(listing.error());
    std::vector<HostInfo> hosts = ParseHosts(*listing);
    HostNames names(hosts);
    if (!cluster_file_.empty()) {
      const auto local = ExecuteAdmin(admin, AdminCommand::kProbe, ProbeRequest{});
      if (!local) return tl::unexpected(local.error());
      findings.push_back(
          CheckClusterFile(cluster_file_, *listing, local->get<ProbeResult>().settings, hosts));
    }
    for (const auto& [id, record] : GetKnownHostRecords(admin)) {
      if (!record.at("is_joiner") || record.at("is_suspected") || names.Contains(id)) continue;
      names.AddHost(hosts.emplace_back(HostInfo{id, record.at("name")}));
    }
    std::set<HostId> selected;
    for (const std::string& name : peers_) {
      const Result<HostId> host = names.Resolve(name);
      if (!host) return tl::unexpected(host.error());
      selected.insert(*host);
    }
    std::erase_if(hosts, [&](const HostInfo& host) {
      return host.id == local_host || (!selected.empty() && !selected.contains(host.id));
    });
    return hosts;
  }

  Result<std::vector<Finding>> CheckClusterRacks(AdminClient& admin, HostId local_host) const {
    const auto hosts = ListLabelledHosts(admin);
    if (!hosts) return tl::unexpected(hosts.error());
    std::vector<HostId> ids;
    std::ranges::transform(*hosts, std::back_inserter(ids), &LabelledHost::id);
    HostReporter reporter(admin, local_host, timeout_);
    return (HasRackLabels(*hosts) ? reporter.CollectConfirmedReports(ids)
                                  : reporter.CollectReports(ids, HostAction::kReport))
        .map([&](const HostReports& reports) { return CheckRacks(*hosts, reports, local_host); });
  }

  Result<ExitCode> RunOnDaemon(AdminClient& admin, const nlohmann::json& info,
                               const Output& output) override {
    if (timeout_ == Duration::zero()) {
      return MakeError(ErrorCode::kInvalidArgument, "--timeout must be positive, got 0");
    }
    std::vector<Finding> findings = CheckDaemon(info);
    const bool stores_data = !info.value("is_joiner", false);
    if (stores_data) std::ranges::copy(CheckDurability(info), std::back_inserter(findings));
    std::ranges::copy(CheckServices(info), std::back_inserter(findings));
    std::ranges::copy(CheckNetwork(info), std::back_inserter(findings));
    const auto peers = SelectPeers(admin, info.at("host_id"), findings);
    if (!peers) return tl::unexpected(peers.error());
    auto peer_findings = CheckPeers(*peers, MakeProbeFunction(admin), timeout_);
    if (!peer_findings) return tl::unexpected(peer_findings.error());
    if (!stores_data && peers_.empty() && peers->empty() &&
        info.at("node").value("unreachable_peers", 0) > 0) {
      *peer_findings = {
          {"peers", Severity::kFailure, "neither its seeds nor any other host responds",
           "Check that a seed runs, and that the UDP ports are open in both directions."}};
    }
    if (stores_data)
      std::ranges::copy(CheckDisk(info.at("data_directory").get<std::string>()),
                        std::back_inserter(findings));
    std::ranges::copy(CheckCapacity(info), std::back_inserter(findings));
    std::ranges::copy(*peer_findings, std::back_inserter(findings));
    // A check of some hosts says nothing about the cluster.
    if (peers_.empty() && stores_data) {
      const auto rack_findings = CheckClusterRacks(admin, info.at("host_id"));
      if (!rack_findings) return tl::unexpected(rack_findings.error());
      std::ranges::copy(*rack_findings, std::back_inserter(findings));
    }
    return PrintFindings(findings, output);
  }

  std::string cluster_file_;
  std::vector<std::string> peers_;
  Duration timeout_ = std::chrono::seconds(1);
};

const CommandRegistrar<DoctorCommand> kDoctor(
    "doctor", CommandGroup::kInspection,
    "Check the services, quorum, racks, peers, keys, MTU, DSCP, buffers and the disk");

}  // namespace
}  // namespace coflow
