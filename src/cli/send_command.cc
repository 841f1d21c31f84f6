#include <fmt/format.h>
#include <unistd.h>

#include "base/error.h"
#include "cli/description.h"
#include "cli/file_io.h"
#include "cli/transfer_monitor.h"

namespace coflow {
namespace {

class SendCommand final : public Command {
 public:
  void AddOptions(CLI::App& app) override {
    app.add_option("SPEC", spec_, "The string that `open` or `recv` printed")->required();
    app.add_option("FLOW_ID", flow_id_, "The flow; `--flows N` expects ids 0 to N-1")
        ->type_name("UINT")
        ->required();
    app.add_option("FILE", file_, "A regular file (default, or -: stdin)")->type_name("PATH");
    app.add_option("--to", receiver_, "The receiving host (default: the lead)")->type_name("HOST");
    size_option_ = AddSizeOption(app, "--size", size_, "Send only this many bytes of FILE");
    AddSizeOption(app, "--offset", offset_, "Where those bytes start (default: 0)")
        ->needs(size_option_);
    AddSocketOption(app, socket_path_);
    app.footer(
        "Waits until the whole coflow is complete, so start its other flows concurrently. Success\n"
        "means that the receiver has verified and synced these bytes. FILE must not change until\n"
        "the command returns. Repeating the command is harmless.");
  }

  Result<ExitCode> Run(const Output& output) override {
    const Result<CoflowSpec> spec = DecodeSpec(spec_);
    if (!spec) return tl::unexpected(spec.error());
    const Result<FlowId> flow_id = ParseUnsigned("FLOW_ID", flow_id_);
    if (!flow_id) return tl::unexpected(flow_id.error());
    const auto connection = Connection::Open(socket_path_);
    if (!connection) return tl::unexpected(connection.error());
    const Result<HostId> receiver = connection->hosts.Resolve(receiver_);
    if (!receiver) return tl::unexpected(receiver.error());
    Result<FlowSource> source = OpenSource(output);
    if (!source) return tl::unexpected(source.error());

    auto result = connection->client->Send(*spec, *flow_id, std::move(*source), *receiver);
    TransferMonitor monitor(*connection, *spec, PortSide::kEgress, output);
    if (const Result<> sent = monitor.WaitFor(std::move(result)); !sent) {
      return tl::unexpected(sent.error());
    }
    const std::string host =
        connection->hosts.GetName(*receiver == kUnknownHost ? spec->lead : *receiver);
    output.PrintResult({{"id", spec->id}, {"flow_id", *flow_id}, {"receiver", host}},
                       fmt::format("coflow {}: flow {} delivered to {}", spec->id, *flow_id, host));
    return ExitCode::kSuccess;
  }

 private:
  [[nodiscard]] Result<FlowSource> OpenSource(const Output& output) const {
    const bool has_range = size_option_->count() > 0;
    if (file_ != "-") {
      return has_range ? FlowSource::OpenFileRange(file_, offset_, size_)
                       : FlowSource::OpenFile(file_);
    }
    if (has_range) return MakeError(ErrorCode::kInvalidArgument, "--size needs a FILE, got stdin");
    if (isatty(STDIN_FILENO) == 1)
      output.PrintNotice("reading the flow from stdin; end it with Ctrl-D");
    return ReadFlowSource(STDIN_FILENO);
  }

  std::string spec_;
  std::string flow_id_;
  std::string file_ = "-";
  std::string receiver_;
  std::string socket_path_;
  uint64_t offset_ = 0;
  uint64_t size_ = 0;
  CLI::Option* size_option_ = nullptr;
};

const CommandRegistrar<SendCommand> kSend("send", CommandGroup::kTransfer,
                                          "Send a file or stdin as one flow of a coflow");

}  // namespace
}  // namespace coflow
