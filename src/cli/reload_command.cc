#include <fmt/format.h>

#include "cli/admin.h"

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
    return ExecuteAdmin(admin, AdminCommand::kReload)
        .and_then([&](const auto&) { return ExecuteAdmin(admin, AdminCommand::kGetInfo); })
        .map([&](const nlohmann::json& info) {
          const std::string host = info.at("host_name");
          const size_t host_count = info.at("host_count");
          output.PrintResult(
              {{"host", host}, {"host_count", host_count}},
              fmt::format("{}: reloaded; the cluster has {} hosts", host, host_count));
          return ExitCode::kSuccess;
        });
  }
};

const CommandRegistrar<ReloadCommand> kRegistrar(
    "reload", CommandGroup::kAdministration,
    "Make the daemon read its cluster and key files again");

}  // namespace
}  // namespace coflow
