#include <algorithm>

#include "base/error.h"
#include "cli/description.h"
#include "cli/file_io.h"
#include "cli/open_options.h"
#include "cli/quantity.h"
#include "cli/transfer_monitor.h"

namespace coflow {
namespace {

class RecvCommand final : public Command {
 public:
  void AddOptions(CLI::App& app) override {
    CLI::Option* coflow = AddCoflowArgument(app, coflow_);
    app.add_option("-o,--output", output_directory_, "Write each flow to DIRECTORY/flow-<id>")
        ->type_name("DIRECTORY")
        ->required();
    app.add_option("--only", only_, "Read only these flows: 7 or 0-9. Repeatable")
        ->type_name("IDS")
        ->allow_extra_args(false)
        ->needs(coflow);
    app.add_flag("--partial", partial_,
                 "Write the verified flows of a coflow that missed or whose outcome is unknown");
    app.add_flag("--overwrite", overwrite_, "Replace existing files");
    app.add_flag("--keep", keep_, "Do not release the flows; see `coflow release`");
    AddSocketOption(app, socket_path_);
    open_options_ = options_.AddOptions(app);
    for (CLI::Option* option : open_options_) option->group("Without COFLOW");
    app.footer(
        "Without COFLOW, opens a coflow and prints its spec as the first line of stdout. Flows "
        "are\n"
        "released only after their files are synced, so an interrupted `recv` can be repeated as\n"
        "`coflow recv SPEC -o DIRECTORY`.\n"
        "Example:\n"
        "  host0$ coflow recv --flows 2 --timeout 1m -o results\n"
        "  host1$ coflow send SPEC 0 a.bin\n"
        "  host2$ coflow send SPEC 1 b.bin");
    coflow_option_ = coflow;
  }

  Result<ExitCode> Run(const Output& output) override {
    const bool has_coflow = coflow_option_->count() > 0;
    for (const CLI::Option* option : open_options_) {
      if (has_coflow && option->count() > 0) {
        return MakeError(ErrorCode::kInvalidArgument,
                         "{} describes a new coflow, so it excludes COFLOW", option->get_name());
      }
    }
    const auto flow_ids = ParseFlowIds("--only", only_);
    if (!flow_ids) return tl::unexpected(flow_ids.error());
    const auto connection = Connection::Open(socket_path_);
    if (!connection) return tl::unexpected(connection.error());
    const Result<CoflowSpec> spec =
        has_coflow ? JoinCoflow(*connection) : OpenNewCoflow(*connection, output);
    if (!spec) return tl::unexpected(spec.error());

    const auto promise = std::make_shared<std::promise<Result<ReadResult>>>();
    auto future = promise->get_future();
    connection->client->ReadAsync(
        *spec, *flow_ids,
        [promise](Result<ReadResult> read) { promise->set_value(std::move(read)); },
        {.allow_unknown_status = partial_, .use_readers = true});
    TransferMonitor monitor(*connection, *spec, PortSide::kIngress, output);
    const Result<ReadResult> read = monitor.WaitFor(std::move(future));
    if (!read) return tl::unexpected(read.error());
    if (read->status == Status::kComplete && read->readers.empty() && spec->flow_count > 0) {
      return MakeError(
          ErrorCode::kNotFound,
          "coflow {} is complete, but host {} holds none of its flows; run `recv` on a receiver",
          spec->id, connection->hosts.GetName(connection->client->GetHostId()));
    }
    return Deliver(*connection, *spec, *read, output);
  }

 private:
  [[nodiscard]] std::filesystem::path GetFlowPath(FlowId id) const {
    return std::filesystem::path(output_directory_) / fmt::format("flow-{}", id);
  }

  Result<CoflowSpec> JoinCoflow(const Connection& connection) const {
    return connection.ResolveCoflow(coflow_).and_then([&](const CoflowSpec& spec) {
      return CreateOutputDirectory(output_directory_).map([&] { return spec; });
    });
  }

  // Checks the output first, so that no sender transfers bytes that cannot be written.
  Result<CoflowSpec> OpenNewCoflow(const Connection& connection, const Output& output) const {
    const Result<CoflowOptions> options = options_.Resolve(connection.hosts);
    if (!options) return tl::unexpected(options.error());
    std::vector<FlowId> local_ids;
    for (const ExpectedFlow& flow : options->flows) {
      if (flow.receiver != kUnknownHost && flow.receiver != connection.client->GetHostId())
        continue;
      local_ids.push_back(flow.id);
      std::error_code ignored;
      if (!overwrite_ && exists(std::filesystem::symlink_status(GetFlowPath(flow.id), ignored))) {
        return MakeError(ErrorCode::kConflict, "{} exists; pass --overwrite or another --output",
                         GetFlowPath(flow.id).string());
      }
    }
    if (local_ids.empty() && !options->flows.empty()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "no --flow has this host as its receiver; use `coflow open`");
    }
    if (auto created = CreateOutputDirectory(output_directory_); !created) {
      return tl::unexpected(created.error());
    }
    Result<CoflowSpec> spec = OpenCoflow(connection, *options, output);
    if (spec && !local_ids.empty()) {
      output.PrintNotice(fmt::format(
          "coflow {}: waiting {} for flows {}; send each with: coflow send SPEC FLOW_ID FILE",
          spec->id, FormatDuration(spec->timeout), DescribeIds(std::move(local_ids))));
    }
    return spec;
  }

  Result<> WriteFlows(std::span<const FlowReader> flows, const Output& output) const {
    ProgressDisplay progress(output);
    for (size_t index = 0; index < flows.size(); ++index) {
      const std::filesystem::path path = GetFlowPath(flows[index].GetId());
      progress.Update(static_cast<double>(index) / static_cast<double>(flows.size()),
                      "writing " + path.filename().string());
      if (auto written = WriteOutputFile(path, flows[index], overwrite_); !written) {
        return written;
      }
    }
    return SyncDirectory(output_directory_);
  }

  // A ReadResult has neither the reason of a miss nor `finished_late`.
  [[nodiscard]] Result<StatusUpdate> FindOutcome(const Connection& connection,
                                                 const CoflowSpec& spec,
                                                 const ReadResult& read) const {
    const StatusUpdate update{.status = read.status.value_or(Status::kPending)};
    if (read.status != Status::kMissed) return update;
    const Result<CoflowReport> report = connection.FindReport(spec);
    if (report && report->update.status == Status::kMissed) return report->update;
    const bool may_be_whole =
        spec.finish_late && read.missing_flows.empty() && !read.readers.empty();
    if (partial_ || !may_be_whole) return update;
    const Error error =
        report ? Error{ErrorCode::kOutcomeUnknown, "this host has no outcome"} : report.error();
    return MakeError(error.code,
                     "cannot tell whether coflow {} finished late: {}. No flow was written or "
                     "released; retry with: coflow recv {} -o DIRECTORY",
                     spec.id, error.message, EncodeSpec(spec));
  }

  Result<ExitCode> Deliver(const Connection& connection, const CoflowSpec& spec,
                           const ReadResult& read, const Output& output) const {
    const Result<StatusUpdate> outcome = FindOutcome(connection, spec, read);
    if (!outcome) return tl::unexpected(outcome.error());
    const StatusUpdate& update = *outcome;
    const bool is_whole = read.status == Status::kComplete || update.finished_late;
    const auto flows =
        is_whole || partial_ ? std::span(read.readers) : std::span<const FlowReader>();
    if (auto written = WriteFlows(flows, output); !written) {
      return MakeError(written.error().code,
                       "{}. No flow was released; retry with: coflow recv {} -o DIRECTORY",
                       written.error().message, EncodeSpec(spec));
    }

    std::vector<FlowId> written_ids;
    uint64_t written_bytes = 0;
    nlohmann::json files = nlohmann::json::array();
    for (const FlowReader& flow : flows) {
      written_ids.push_back(flow.GetId());
      written_bytes += flow.GetSize();
      files.push_back({{"id", flow.GetId()},
                       {"path", GetFlowPath(flow.GetId()).string()},
                       {"bytes", flow.GetSize()}});
    }
    // To Release, an empty list means every flow.
    if (!keep_ && !written_ids.empty()) {
      if (auto released = connection.client->Release(spec, written_ids); !released) {
        return MakeError(released.error().code, "the files are written, but the release failed: {}",
                         released.error().message);
      }
    }

    nlohmann::json json = ToJson(spec, update, connection.hosts);
    json.update({{"flows", std::move(files)}, {"missing_flows", read.missing_flows}});
    if (!read.status) json["status"] = nullptr;
    std::string text = fmt::format("coflow {}: {}; wrote {} ({}) to {}", spec.id,
                                   read.status ? DescribeStatus(update) : "outcome unknown",
                                   DescribeCount(flows.size(), "flow"), FormatSize(written_bytes),
                                   output_directory_);
    if (!read.missing_flows.empty()) text += "; missing flows: " + DescribeIds(read.missing_flows);
    output.PrintResult(json, text);
    if (flows.size() < read.readers.size()) {
      output.PrintNotice(fmt::format("--partial would have written {}",
                                     DescribeCount(read.readers.size(), "verified flow")));
    }
    if (!read.status) return ExitCode::kOutcomeUnknown;
    return read.status == Status::kComplete ? ExitCode::kSuccess : ExitCode::kMissed;
  }

  std::string coflow_;
  std::string output_directory_;
  std::vector<std::string> only_;
  bool partial_ = false;
  bool overwrite_ = false;
  bool keep_ = false;
  std::string socket_path_;
  OpenOptions options_;
  CLI::Option* coflow_option_ = nullptr;
  std::vector<CLI::Option*> open_options_;
};

const CommandRegistrar<RecvCommand> kRecv("recv", CommandGroup::kTransfer,
                                          "Receive a new or an existing coflow into a directory");

}  // namespace
}  // namespace coflow
