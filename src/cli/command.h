// The interface between `coflow` and its subcommands.
//
// A subcommand is one file, src/cli/<name>_command.cc, that defines a Command and registers it:
//
//   const CommandRegistrar<ExampleCommand> kExample("example", CommandGroup::kTesting, "Help");
#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/command_line.h"
#include "coflow/types.h"

namespace coflow {

// The process's exit status; docs/cli.md documents each value.
enum class ExitCode : int {
  kSuccess = 0,
  kFailure = 1,
  kUsage = 2,
  kMissed = 3,
  kOutcomeUnknown = 4,
  kUnavailable = 5,
  kPermissionDenied = 6,
  kNotFound = 7,
  kConflict = 8,
  kResourceExhausted = 9,
  kDataLoss = 10,
  kCheckFailed = 11,  // `doctor` or a history checker found a fault, or `drain` timed out.
};

ExitCode GetExitCode(ErrorCode code);

// Writes a command's results to stdout: text, or with --json one JSON object per line.
class Output {
 public:
  explicit Output(bool is_json) : is_json_(is_json) {}

  [[nodiscard]] bool IsJson() const { return is_json_; }
  // Prints one of the two forms, followed by a newline, and flushes. Empty `text` prints nothing.
  void PrintResult(const nlohmann::ordered_json& json, std::string_view text) const;
  // Prints a line for the user to stderr, except with --json.
  void PrintNotice(std::string_view text) const;
  // Prints to stderr, and with --json also {"error": {"code", "message"}} to stdout.
  void PrintError(const Error& error) const;

 private:
  bool is_json_;
};

class Command {
 public:
  virtual ~Command() = default;
  // Binds options to members. --json is already defined.
  virtual void AddOptions(CLI::App& app) = 0;
  // An error is printed by the caller, and selects the exit code through GetExitCode.
  virtual Result<ExitCode> Run(const Output& output) = 0;
};

// The sections of `coflow --help`, in order.
enum class CommandGroup : uint8_t { kTransfer, kInspection, kAdministration, kTesting };

struct CommandEntry {
  std::string name;  // A space nests it: "key add" is a subcommand of "key".
  CommandGroup group;
  std::string description;
  // Empty for an entry that only groups subcommands.
  std::function<std::unique_ptr<Command>()> create;
};

std::vector<CommandEntry>& GetCommandRegistry();

// CommandRegistrar<void> registers the parent of nested subcommands.
template <typename T>
struct CommandRegistrar {
  CommandRegistrar(const char* name, CommandGroup group, const char* description) {
    CommandEntry entry{name, group, description, {}};
    if constexpr (!std::is_void_v<T>) entry.create = [] { return std::make_unique<T>(); };
    GetCommandRegistry().push_back(std::move(entry));
  }
};

// Options that accept the syntax of ParseDuration and ParseSize. A nonzero initial `value` is shown
// as the default.
CLI::Option* AddDurationOption(CLI::App& app, const std::string& name, Duration& value,
                               const std::string& description);
CLI::Option* AddSizeOption(CLI::App& app, const std::string& name, uint64_t& value,
                           const std::string& description);

}  // namespace coflow
