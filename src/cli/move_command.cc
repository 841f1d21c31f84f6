#include <fmt/format.h>

#include "cli/coflow_command.h"

namespace coflow {
namespace {

class MoveCommand final : public CoflowCommand {
 public:
  void AddOptions(CLI::App& app) override {
    CoflowCommand::AddOptions(app);
    app.add_option("FROM", from_host_, "The receiver that is lost")->required();
    app.add_option("TO", to_host_, "The host that receives its flows instead")->required();
    app.footer("Run it on the lead. Then send the moved flows again, with `coflow send --to TO`.");
  }

 private:
  Result<ExitCode> RunOnCoflow(const Connection& connection, const CoflowSpec& spec,
                               const Output& output) override {
    const Result<HostId> from = connection.hosts.Resolve(from_host_);
    if (!from) return tl::unexpected(from.error());
    const Result<HostId> to = connection.hosts.Resolve(to_host_);
    if (!to) return tl::unexpected(to.error());
    return connection.client->MoveReceiver(spec, *from, *to).map([&] {
      const std::string receiver = connection.hosts.GetName(*to);
      output.PrintResult({{"id", spec.id}, {"receiver", receiver}},
                         fmt::format("coflow {}: {} now receives the flows of {}", spec.id,
                                     receiver, connection.hosts.GetName(*from)));
      return ExitCode::kSuccess;
    });
  }

  std::string from_host_;
  std::string to_host_;
};

const CommandRegistrar<MoveCommand> kMove("move", CommandGroup::kTransfer,
                                          "Give the flows of a lost receiver to another host");

}  // namespace
}  // namespace coflow
