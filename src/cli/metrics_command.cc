#include <map>

#include "cli/admin.h"
#include "cli/description.h"
#include "core/counters.h"
#include "net/link.h"

namespace coflow {
namespace {

class MetricsCommand final : public DaemonCommand {
  void AddOptions(CLI::App& app) override {
    DaemonCommand::AddOptions(app);
    app.footer(
        "Counters start at zero with the daemon. The hosts that share flows or facts with it get\n"
        "a heartbeat first, so unrepaired_flows and lagging_witnesses count every earlier loss.\n"
        "For Prometheus, set metrics_address in the cluster file.");
  }

  Result<ExitCode> RunOnDaemon(AdminClient& admin, const nlohmann::json& /*info*/,
                               const Output& output) override {
    const Result<nlohmann::json> info = GetConfirmedInfo(admin);
    if (!info) return tl::unexpected(info.error());
#define COFLOW_HELP_ENTRY(name, help) {#name, help},
    std::map<std::string, std::string> help_by_name{
        COFLOW_NODE_COUNTERS(COFLOW_HELP_ENTRY) COFLOW_NODE_GAUGES(COFLOW_HELP_ENTRY)
            COFLOW_LINK_COUNTERS(COFLOW_HELP_ENTRY)};
#undef COFLOW_HELP_ENTRY
    std::vector<std::vector<std::string>> rows{{"METRIC", "VALUE", "MEANING"}};
    for (const char* section : {"node", "link", "store", "process"}) {
      for (const auto& [name, value] : info->at(section).items()) {
        rows.push_back({section + ("." + name), value.dump()});
        if (help_by_name.contains(name)) rows.back().push_back(help_by_name[name]);
      }
    }
    output.PrintResult(*info, FormatTable(rows));
    return ExitCode::kSuccess;
  }
};

const CommandRegistrar<MetricsCommand> kMetrics("metrics", CommandGroup::kInspection,
                                                "Print the daemon's counters and gauges");

}  // namespace
}  // namespace coflow
