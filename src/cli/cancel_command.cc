#include "cli/coflow_command.h"
#include "cli/description.h"

namespace coflow {
namespace {

class CancelCommand final : public CoflowCommand {
 public:
  void AddOptions(CLI::App& app) override {
    CoflowCommand::AddOptions(app);
    app.footer(
        "Prints the final status. A coflow that had already completed stays complete, and keeps "
        "its\n"
        "flows until `coflow release`; the exit status is then 8.");
  }

 private:
  Result<ExitCode> RunOnCoflow(const Connection& connection, const CoflowSpec& spec,
                               const Output& output) override {
    return connection.client->Cancel(spec).map([&](const StatusUpdate& update) {
      PrintStatus(output, spec, update, connection.hosts);
      return update.status == Status::kComplete ? ExitCode::kConflict : ExitCode::kSuccess;
    });
  }
};

const CommandRegistrar<CancelCommand> kCancel("cancel", CommandGroup::kTransfer,
                                              "End an unfinished coflow, from any host");

}  // namespace
}  // namespace coflow
