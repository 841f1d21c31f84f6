#include "cli/open_options.h"

namespace coflow {
namespace {

class OpenCommand final : public Command {
 public:
  void AddOptions(CLI::App& app) override {
    options_.AddOptions(app);
    AddSocketOption(app, socket_path_);
    app.footer(
        "This host becomes the coflow's lead. The coflow keeps running after the command exits.\n"
        "Example, two receivers:\n"
        "  SPEC=$(coflow open --flow 0:host1 --flow 1:host2 --timeout 30s)\n"
        "  coflow send $SPEC 0 a.bin --to host1 & coflow send $SPEC 1 b.bin --to host2 &\n"
        "  coflow recv $SPEC -o results    # on host1 and on host2");
  }

  Result<ExitCode> Run(const Output& output) override {
    const auto connection = Connection::Open(socket_path_);
    if (!connection) return tl::unexpected(connection.error());
    return options_.Resolve(connection->hosts)
        .and_then([&](const auto& options) { return OpenCoflow(*connection, options, output); })
        .map([](const CoflowSpec&) { return ExitCode::kSuccess; });
  }

 private:
  OpenOptions options_;
  std::string socket_path_;
};

const CommandRegistrar<OpenCommand> kOpen("open", CommandGroup::kTransfer,
                                          "Open a coflow and print its spec");

}  // namespace
}  // namespace coflow
