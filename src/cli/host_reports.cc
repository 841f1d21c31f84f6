#include "cli/host_reports.h"

#include <thread>

#include "base/queues.h"
#include "cli/admin.h"

namespace coflow {

ProbeFunction MakeProbeFunction(AdminClient& admin) {
  return [&admin](const ProbeRequest& request) {
    return ExecuteAdmin(admin, AdminCommand::kProbe, request).map([](const nlohmann::json& result) {
      return result.get<ProbeResult>();
    });
  };
}

Result<std::vector<LabelledHost>> ListLabelledHosts(AdminClient& admin) {
  return ExecuteAdmin(admin, AdminCommand::kListHosts).map([](const nlohmann::json& listing) {
    return listing.at("hosts").get<std::vector<LabelledHost>>();
  });
}

Result<HostReport> HostReporter::GetLocalReport(HostAction action) {
  if (const std::optional<AdminCommand> command = GetAdminCommand(action)) {
    if (const auto done = ExecuteAdmin(admin_, *command); !done)
      return tl::unexpected(done.error());
  }
  return ExecuteAdmin(admin_, AdminCommand::kGetInfo).map(MakeHostReport);
}

Result<HostReports> HostReporter::CollectReports(std::vector<HostId> hosts, HostAction action) {
  HostReports reports;
  if (std::erase(hosts, local_host_) > 0) {
    Result<HostReport> report = GetLocalReport(action);
    if (!report) return tl::unexpected(report.error());
    reports[local_host_] = std::move(*report);
  }
  for (const auto& [host, reply] :
       client_.ProbeHosts(hosts, {.queue = kControlQueue, .action = action})) {
    if (reply.has_report) reports[host] = reply.report;
  }
  if (const std::optional<Error>& error = client_.GetError()) return tl::unexpected(*error);
  return reports;
}

Result<HostReports> HostReporter::CollectConfirmedReports(const std::vector<HostId>& hosts) {
  Result<HostReports> reports = CollectReports(hosts, HostAction::kConfirmPeers);
  if (!reports) return reports;
  std::vector<HostId> confirming_hosts;
  for (const auto& [host, report] : *reports) confirming_hosts.push_back(host);
  const auto is_repaired = [](const auto& entry) {
    return entry.second.unrepaired_flows == 0 && entry.second.lagging_witnesses == 0;
  };
  const Time deadline = Clock::now() + kConfirmationTimeout;
  while (reports && !std::ranges::all_of(*reports, is_repaired) && Clock::now() < deadline) {
    std::this_thread::sleep_for(kConfirmationPollInterval);
    reports = CollectReports(confirming_hosts, HostAction::kReport);
  }
  return reports;
}

}  // namespace coflow
