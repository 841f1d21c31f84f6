#include "cli/coflow_command.h"
#include "cli/description.h"
#include "cli/explanation.h"

namespace coflow {
namespace {

class ExplainCommand final : public CoflowCommand {
 public:
  void AddOptions(CLI::App& app) override {
    CoflowCommand::AddOptions(app);
    app.footer(
        "Run it on the coflow's lead, the host that opened it. The lead keeps the record for\n"
        "retry_period (default 60 s) after the deadline.");
  }

 private:
  Result<ExitCode> RunOnCoflow(const Connection& connection, const CoflowSpec& spec,
                               const Output& output) override {
    const Result<CoflowReport> report = connection.FindReport(spec);
    if (!report) return tl::unexpected(report.error());
    std::vector<CoflowReport> competitors;
    for (const CoflowId id : report->demotion_cause.value_or(DemotionCause()).competitors) {
      const auto reports = connection.client->ListCoflows(id);
      if (reports && reports->size() == 1) competitors.push_back(reports->front());
    }
    output.PrintResult(ToJson(*report, connection.hosts),
                       ExplainCoflow(*report, competitors, connection.hosts));
    return ExitCode::kSuccess;
  }
};

const CommandRegistrar<ExplainCommand> kExplain(
    "explain", CommandGroup::kInspection,
    "Show a coflow's timeline and why it was demoted or missed");

}  // namespace
}  // namespace coflow
