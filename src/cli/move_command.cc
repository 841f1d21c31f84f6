#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/error.h"
#include "cli/coflow_command.h"

namespace coflow {
namespace {

class MoveCommand final : public CoflowCommand {
 public:
  void AddOptions(CLI::App& app) override {
    CoflowCommand::AddOptions(app);
    app.add_option("FROM", from_hosts_, "The receivers that are lost, separated by commas")
        ->required();
    app.add_option("TO", to_hosts_, "The host that receives their flows instead, or one for each")
        ->required();
    app.footer(
        "Run it on the lead. Then send the moved flows again, with `coflow send --to TO`.\n"
        "After an error some of the moves can have been made, and a repetition is harmless.");
  }

 private:
  static Result<std::vector<HostId>> ResolveHosts(const HostNames& names, const std::string& list) {
    std::vector<HostId> hosts;
    for (const absl::string_view name : absl::StrSplit(list, ',')) {
      const Result<HostId> host = names.Resolve(std::string(name));
      if (!host) return tl::unexpected(host.error());
      hosts.push_back(*host);
    }
    return hosts;
  }

  Result<ExitCode> RunOnCoflow(const Connection& connection, const CoflowSpec& spec,
                               const Output& output) override {
    const auto from = ResolveHosts(connection.hosts, from_hosts_);
    if (!from) return tl::unexpected(from.error());
    const auto to = ResolveHosts(connection.hosts, to_hosts_);
    if (!to) return tl::unexpected(to.error());
    if (to->size() != 1 && to->size() != from->size()) {
      return MakeError(ErrorCode::kInvalidArgument, "TO must have 1 or {} hosts, got {}",
                       from->size(), to->size());
    }
    nlohmann::json moves = nlohmann::json::array();
    std::string text;
    for (size_t index = 0; index < from->size(); ++index) {
      const HostId from_host = (*from)[index];
      const HostId to_host = (*to)[index % to->size()];
      if (auto moved = connection.client->MoveReceiver(spec, from_host, to_host); !moved)
        return tl::unexpected(moved.error());
      const std::string from_name = connection.hosts.GetName(from_host);
      const std::string to_name = connection.hosts.GetName(to_host);
      moves.push_back({{"from", from_name}, {"to", to_name}});
      text +=
          fmt::format("coflow {}: {} now receives the flows of {}\n", spec.id, to_name, from_name);
    }
    output.PrintResult({{"id", spec.id}, {"receiver", moves.front()["to"]}, {"moves", moves}},
                       text);
    return ExitCode::kSuccess;
  }

  std::string from_hosts_;
  std::string to_hosts_;
};

const CommandRegistrar<MoveCommand> kMove("move", CommandGroup::kTransfer,
                                          "Give the flows of lost receivers to other hosts");

}  // namespace
}  // namespace coflow
