#include <fmt/format.h>

#include "cli/admin.h"
#include "cli/description.h"

namespace coflow {
namespace {

class ReloadCommand final : public DaemonCommand {
  void AddOptions(CLI::App& app) override {
    DaemonCommand::AddOptions(app);
    app.footer(
        "Applies changes to the hosts and the keys; running coflows continue. After an error the "
        "old\n"
        "configuration stays in use. Needs root or the daemon's user.");
  }

  Result<ExitCode> RunOnDaemon(AdminClient& admin, const nlohmann::json& /*info*/,
                               const Output& output) override {
    const auto reloaded = ExecuteAdmin(admin, AdminCommand::kReload);
    if (!reloaded) return tl::unexpected(reloaded.error());
    const auto info = ExecuteAdmin(admin, AdminCommand::kGetInfo);
    if (!info) return tl::unexpected(info.error());
    const std::string host = info->at("host_name");
    const size_t host_count = info->at("host_count");
    const bool needs_restart = reloaded->at("needs_restart");
    output.PrintResult(
        {{"host", host}, {"host_count", host_count}, {"needs_restart", needs_restart}},
        fmt::format("{}: reloaded the keys and {}{}", host, DescribeCount(host_count, "host"),
                    needs_restart ? "; the file's other changes need a restart" : ""));
    return ExitCode::kSuccess;
  }
};

const CommandRegistrar<ReloadCommand> kReload(
    "reload", CommandGroup::kAdministration,
    "Make the daemon read its cluster and key files again");

}  // namespace
}  // namespace coflow
