// `init` and `recover`, with which an operator starts a host's history of facts.
#include <fmt/format.h>

#include "base/error.h"
#include "cli/admin.h"
#include "cli/description.h"

namespace coflow {
namespace {

// The daemon replies only when it has asked the other hosts and caught up.
class HistoryCommand : public DaemonCommand {
 protected:
  void AddOptions(CLI::App& app) override {
    AddDurationOption(app, "-t,--timeout", timeout_,
                      "How long to wait; the daemon continues afterwards");
    DaemonCommand::AddOptions(app);
  }

  Result<nlohmann::json> ExecuteWithTimeout(AdminCommand command, const nlohmann::json& arguments) {
    if (timeout_ == Duration::zero())
      return MakeError(ErrorCode::kInvalidArgument, "--timeout must be positive, got 0");
    return AdminClient::Connect(socket_path_, timeout_).and_then([&](AdminClient admin) {
      return ExecuteAdmin(admin, command, arguments);
    });
  }

 private:
  Duration timeout_ = std::chrono::minutes(2);
};

class InitCommand final : public HistoryCommand {
  void AddOptions(CLI::App& app) override {
    HistoryCommand::AddOptions(app);
    app.footer(
        "A host with an empty data directory starts by itself once every listed host has\n"
        "responded. While some are down, this command asserts that the host has never run. Do not\n"
        "use it after the loss of a disk. The exit status is 8 if any host knows an earlier data\n"
        "directory of this one, and 5 unless most hosts respond. It changes nothing on a host\n"
        "that is ready. Needs root or the daemon's user.");
  }

  Result<ExitCode> RunOnDaemon(AdminClient& /*admin*/, const nlohmann::json& info,
                               const Output& output) override {
    return ExecuteWithTimeout(AdminCommand::kInitializeHistory, nlohmann::json::object())
        .map([&](const nlohmann::json& /*result*/) {
          const std::string host = info.at("host_name");
          output.PrintResult({{"host", host}, {"state", "ready"}}, host + ": ready");
          return ExitCode::kSuccess;
        });
  }
};

class RecoverCommand final : public HistoryCommand {
  void AddOptions(CLI::App& app) override {
    app.add_flag("--assume-current", assumes_current_,
                 "Deliver the inherited and the quarantined flows, although a job may have "
                 "released and replaced them");
    HistoryCommand::AddOptions(app);
    app.footer(
        "Use it when the hosts that this one waits for have lost their disks, or will not return.\n"
        "The host starts a new history from the replicas that respond, and resumes no running\n"
        "coflow. It quarantines the flows that it inherits: `coflow recv` fails with\n"
        "outcome_unknown, and returns them with --partial. A host that has a quorum\n"
        "keeps its history. If silent hosts could later outvote the recovery, the exit status is\n"
        "5, and the error gives a recovery_id for the cluster file. Needs root or the daemon's\n"
        "user.");
  }

  Result<ExitCode> RunOnDaemon(AdminClient& admin, const nlohmann::json& info,
                               const Output& output) override {
    const Result<HostNames> names = LoadHostNames(admin);
    if (!names) return tl::unexpected(names.error());
    Result<nlohmann::json> summary =
        ExecuteWithTimeout(AdminCommand::kRecoverHistory, {{"assume_current", assumes_current_}});
    if (!summary) return tl::unexpected(summary.error());
    for (const char* key : {"source_hosts", "silent_hosts", "witnesses"}) {
      for (nlohmann::json& host : summary->at(key)) host = names->GetName(host);
    }
    (*summary)["host"] = info.at("host_name");
    output.PrintResult(*summary, DescribeSummary(*summary));
    return ExitCode::kSuccess;
  }

  [[nodiscard]] std::string DescribeSummary(const nlohmann::json& summary) const {
    const std::string host = summary.at("host");
    if (summary.at("is_new_history") == false) {
      return fmt::format("{}: has a quorum, and keeps its history{}", host,
                         assumes_current_ ? "; no flow is quarantined" : "");
    }
    const auto join_hosts = [&](const char* key) {
      const auto hosts = summary.at(key).get<std::vector<std::string>>();
      return hosts.empty() ? "none" : fmt::format("{}", fmt::join(hosts, ", "));
    };
    return fmt::format(
        "{}: started a new history with {}\nreplicas used: {}\nsilent hosts: {}\nwitnesses: {}{}",
        host, DescribeCount(summary.at("fact_count"), "fact"), join_hosts("source_hosts"),
        join_hosts("silent_hosts"), join_hosts("witnesses"),
        summary.at("is_quarantined") == true
            ? "\nThe inherited flows are quarantined. Read them with `coflow recv "
              "--partial`, or run `coflow recover --assume-current`."
            : "");
  }

  bool assumes_current_ = false;
};

const CommandRegistrar<InitCommand> kInit("init", CommandGroup::kAdministration,
                                          "Start a new host while other hosts are down");
const CommandRegistrar<RecoverCommand> kRecover(
    "recover", CommandGroup::kAdministration,
    "Resume a host that has lost the quorum of its witnesses");

}  // namespace
}  // namespace coflow
