#pragma once

#include "cli/connection.h"

namespace coflow {

// A command whose first argument names a coflow.
class CoflowCommand : public Command {
 public:
  void AddOptions(CLI::App& app) override {
    AddCoflowArgument(app, coflow_)->required();
    AddSocketOption(app, socket_path_);
  }

  Result<ExitCode> Run(const Output& output) final {
    const auto connection = Connection::Open(socket_path_);
    if (!connection) return tl::unexpected(connection.error());
    return connection->ResolveCoflow(coflow_).and_then(
        [&](const CoflowSpec& spec) { return RunOnCoflow(*connection, spec, output); });
  }

 protected:
  virtual Result<ExitCode> RunOnCoflow(const Connection& connection, const CoflowSpec& spec,
                                       const Output& output) = 0;

 private:
  std::string coflow_;
  std::string socket_path_;
};

}  // namespace coflow
