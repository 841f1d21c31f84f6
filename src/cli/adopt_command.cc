#include <fmt/format.h>

#include <filesystem>

#include "base/error.h"
#include "cli/command.h"
#include "store/directory_id.h"

namespace coflow {
namespace {

class AdoptCommand final : public Command {
  void AddOptions(CLI::App& app) override {
    app.add_option("DIRECTORY", directory_, "The data directory at its new location")->required();
    app.footer(
        "A copied data directory gets a new id, and votes only after it has caught up. This\n"
        "command asserts that the copy is the host's latest state, so that it keeps its id. Stop\n"
        "the daemon cleanly, copy the directory, and run the command before the next start. Never\n"
        "adopt a backup, and never start the original again. The exit status is 8 if the stop was\n"
        "not clean. Needs root or the daemon's user.");
  }

  Result<ExitCode> Run(const Output& output) override {
    // OpenPosixFileSystem would create it.
    std::error_code error;
    if (!std::filesystem::is_directory(directory_, error) &&
        error != std::errc::permission_denied) {
      return MakeError(ErrorCode::kNotFound, "DIRECTORY must be a data directory, got {:?}",
                       directory_);
    }
    return OpenPosixFileSystem(directory_)
        .and_then([](const auto& file_system) { return AdoptDirectory(*file_system); })
        .map([&](uint64_t id) {
          const std::string id_text = fmt::format("{:016x}", id);
          output.PrintResult({{"directory", directory_}, {"directory_id", id_text}},
                             fmt::format("{} keeps the id {}", directory_, id_text));
          return ExitCode::kSuccess;
        });
  }

  std::string directory_;
};

const CommandRegistrar<AdoptCommand> kAdopt("adopt", CommandGroup::kAdministration,
                                            "Keep the id of a data directory that you have moved");

}  // namespace
}  // namespace coflow
