#include <fmt/format.h>

#include "base/error.h"
#include "base/foreign_flow.h"
#include "cli/coflow_command.h"
#include "cli/description.h"
#include "cli/open_options.h"

namespace coflow {
namespace {

// The library's Release also succeeds on a host that receives nothing. A Read tells them apart.
Result<> CheckIsReceiver(const Connection& connection, const CoflowSpec& spec) {
  const auto report = connection.FindReport(spec);
  if (spec.flow_count == 0 || (report && report->inbound_flow_count > 0)) return {};
  const auto read = connection.client->Read(spec, {}, {.use_readers = true});
  if (!read || !read->readers.empty() || !read->missing_flows.empty()) return {};
  return MakeError(ErrorCode::kNotFound,
                   "host {} receives no flow of coflow {}; run the command on its receivers",
                   connection.hosts.GetName(connection.client->GetHostId()), spec.id);
}

// Release ignores the flows that this host has released or has never had, but a Read names one.
std::optional<std::string> ExplainAbsentFlow(const Connection& connection, const CoflowSpec& spec,
                                             std::vector<FlowId> flow_ids) {
  if (flow_ids.empty()) return std::nullopt;
  // The Read of a missed coflow names no such flow.
  const auto report = connection.FindReport(spec);
  if (report && report->update.status == Status::kMissed && !spec.finish_late) return std::nullopt;
  // A last id that the host lacks fails the Read before it transfers any payload.
  constexpr FlowId kSentinelId = std::numeric_limits<FlowId>::max();
  const bool has_sentinel = std::ranges::count(flow_ids, kSentinelId) == 0;
  if (has_sentinel) flow_ids.push_back(kSentinelId);
  const auto read = connection.client->Read(spec, std::move(flow_ids), {.use_readers = true});
  if (read || read.error().code != ErrorCode::kNotFound ||
      (has_sentinel && read.error().message.starts_with(fmt::format("flow {} ", kSentinelId)))) {
    return std::nullopt;
  }
  return read.error().message;
}

class ReleaseCommand final : public CoflowCommand {
 public:
  void AddOptions(CLI::App& app) override {
    CoflowCommand::AddOptions(app);
    app.add_option("--only", only_, "Release only these flows: 7 or 0-9. Repeatable")
        ->type_name("IDS")
        ->allow_extra_args(false);
    app.footer(
        "Run it on the receiving host. It deletes the daemon's and the senders' copies, and "
        "cannot\n"
        "be undone. `coflow recv` releases by itself, unless it is given --keep.");
  }

 private:
  Result<ExitCode> RunOnCoflow(const Connection& connection, const CoflowSpec& spec,
                               const Output& output) override {
    const auto flow_ids = ParseFlowIds("--only", only_);
    if (!flow_ids) return tl::unexpected(flow_ids.error());
    if (auto checked = CheckIsReceiver(connection, spec); !checked)
      return tl::unexpected(checked.error());
    const auto absence = ExplainAbsentFlow(connection, spec, *flow_ids);
    if (auto released = connection.client->Release(spec, *flow_ids); !released)
      return tl::unexpected(released.error());
    if (absence && absence->ends_with(kForeignFlowMessage)) {
      return MakeError(ErrorCode::kNotFound,
                       "{}; any others of --only that this host had are released", *absence);
    }
    const std::string host = connection.hosts.GetName(connection.client->GetHostId());
    const std::string flows = flow_ids->empty() ? "all flows" : "flows " + DescribeIds(*flow_ids);
    output.PrintResult({{"id", spec.id}, {"host", host}, {"released", true}},
                       absence
                           ? fmt::format("coflow {}: {} now has none of {}", spec.id, host, flows)
                           : fmt::format("coflow {}: released {} on {}", spec.id, flows, host));
    return ExitCode::kSuccess;
  }

  std::vector<std::string> only_;
};

const CommandRegistrar<ReleaseCommand> kRelease("release", CommandGroup::kTransfer,
                                                "Free the flows that this host received");

}  // namespace
}  // namespace coflow
