// `list` and `prune`, which select stored coflows by owner and age.
#include <fmt/format.h>

#include "cli/description.h"
#include "cli/quantity.h"

namespace coflow {
namespace {

class ListCoflowsCommand : public Command {
 public:
  void AddOptions(CLI::App& app) override {
    app.add_option("--owner", filter_.owner_uid, "Only the coflows of this user")->type_name("UID");
    age_option_ = AddDurationOption(app, "--older-than", min_age_,
                                    "Only unreleased coflows that ended at least this long ago");
    AddSocketOption(app, socket_path_);
    app.footer("It covers the caller's coflows (root: everyone's) on this host only.");
  }

  Result<ExitCode> Run(const Output& output) final {
    const auto connection = Connection::Open(socket_path_);
    if (!connection) return tl::unexpected(connection.error());
    if (age_option_->count() > 0) filter_.min_age = min_age_;
    return ApplyFilter(*connection->client, filter_).map([&](const auto& reports) {
      PrintReports(reports, connection->hosts, output);
      return ExitCode::kSuccess;
    });
  }

 private:
  virtual Result<std::vector<CoflowReport>> ApplyFilter(Client& client,
                                                        const CoflowFilter& filter) {
    return client.FindCoflows(filter);
  }

  static void PrintReports(const std::vector<CoflowReport>& reports, const HostNames& hosts,
                           const Output& output) {
    if (output.IsJson()) {
      for (const CoflowReport& report : reports) output.PrintResult(ToJson(report, hosts), "");
      return;
    }
    std::vector<std::vector<std::string>> rows{
        {"ID", "OWNER", "STATUS", "LEAD", "AGE", "RECEIVED"}};
    for (const CoflowReport& report : reports) {
      rows.push_back({std::to_string(report.spec.id), std::to_string(report.spec.owner_uid),
                      report.outcome_unknown ? "outcome unknown" : DescribeStatus(report.update),
                      hosts.GetName(report.spec.lead),
                      report.age ? FormatDuration(*report.age) : "-",
                      FormatSize(report.received_bytes)});
    }
    output.PrintResult({}, FormatTable(rows));
  }

  CoflowFilter filter_;
  Duration min_age_{};
  CLI::Option* age_option_ = nullptr;
  std::string socket_path_;
};

class PruneCommand final : public ListCoflowsCommand {
  void AddOptions(CLI::App& app) override {
    ListCoflowsCommand::AddOptions(app);
    app.get_option("--older-than")->required();
    // CLI11 would take an empty value, as from an unset shell variable, for no filter at all.
    app.get_option("--owner")->check(CLI::NonNegativeNumber.description(""));
  }

  Result<std::vector<CoflowReport>> ApplyFilter(Client& client,
                                                const CoflowFilter& filter) override {
    return client.ReleaseCoflows(filter);
  }
};

const CommandRegistrar<ListCoflowsCommand> kListCoflows("list", CommandGroup::kInspection,
                                                        "List stored coflows by owner and age");
const CommandRegistrar<PruneCommand> kPrune("prune", CommandGroup::kAdministration,
                                            "Release the stored coflows that `list` selects");

}  // namespace
}  // namespace coflow
